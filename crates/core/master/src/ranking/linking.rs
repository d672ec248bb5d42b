//! Builds the policy's tree from the records of a snapshot, with a task for each disk.

use std::cmp::Reverse;

use kvkeep_catalog::{Catalog, Name, NamespaceNumber, Record, Slot};
use kvkeep_eviction::{Branches, Policy};
use kvkeep_protocol::{
    Few, KeyDigest,
    probe::{self, Guard},
    tasks::{RunAll, map_all},
};

use super::orphans::{MAX_PARENTS, Orphans};

/// So many keys are looked up at once, so that their cache misses overlap.
const BATCH: usize = 64;

/// The policy holds every record, and none is linked yet.
pub(super) fn link_all(policy: &mut Policy, orphans: &mut Orphans, catalog: &Catalog, run_all: RunAll) {
    let disks = catalog.namespaces().map(|(number, _)| number);
    let (branches, unlinked): (Vec<_>, Vec<_>) =
        map_all(run_all, disks, |disk| link_disk(policy, catalog, disk)).into_iter().unzip();
    policy.add_branches(&branches, |slot| catalog.record(slot).generation.0, run_all);
    let mut unlinked = unlinked.concat();
    keep_newest(&mut unlinked);
    unlinked.sort_unstable();
    for (_, slot, key) in unlinked.into_iter().rev() {
        orphans.add(Name { key, ..catalog.name_of(slot) }, catalog.record(slot).key);
    }
}

/// An object, by its generation and slot, and the parent that it names.
type Unlinked = (Reverse<u64>, Slot, KeyDigest);

fn keep_newest(unlinked: &mut Vec<Unlinked>) {
    if unlinked.len() > MAX_PARENTS {
        unlinked.select_nth_unstable(MAX_PARENTS);
        unlinked.truncate(MAX_PARENTS);
    }
}

/// Links the objects whose oldest copies lie on this disk.
fn link_disk(policy: &Policy, catalog: &Catalog, disk: NamespaceNumber) -> (Branches, Vec<Unlinked>) {
    let (mut branches, mut unlinked) = (Branches::default(), Vec::new());
    let name = |record: &Record, key| Name { tenant: catalog.tenant(record.tenant).id, key };
    let oldest = |copies: &[Slot]| copies.iter().copied().min_by_key(|&slot| (catalog.record(slot).generation, slot));
    let frozen = catalog.freeze(disk);
    let (mut records, mut batch, mut children) = (frozen.records().peekable(), Vec::new(), Vec::new());
    while records.peek().is_some() {
        batch.clear();
        batch.extend(records.by_ref().take(BATCH));
        let has_copies = catalog.records() > catalog.objects();
        let copies = catalog.find_all(batch.iter().filter(|_| has_copies).map(|&(_, it)| name(it, it.key)));
        children.clear();
        for (at, &(slot, record)) in batch.iter().enumerate() {
            let mut parent = record.parent();
            if let copies @ [_, _, ..] = copies.copies(at) {
                if oldest(copies) != Some(slot) {
                    continue;
                }
                let further = copies.iter().copied().filter(|&copy| copy != slot);
                policy.load_copies(&Few::from_iter([slot].into_iter().chain(further)));
                parent = catalog.parent_of(record);
            }
            children
                .extend(parent.filter(|_| !probe::broken(Guard::SnapshotsHoldLinks)).map(|key| (slot, record, key)));
        }
        let parents = catalog.find_all(children.iter().map(|&(_, record, key)| name(record, key)));
        policy.prefetch(parents.all().iter().copied());
        for (at, &(slot, record, key)) in children.iter().enumerate() {
            match oldest(parents.copies(at)) {
                Some(parent) if parent == slot => {}
                Some(parent) => policy.load_link(&mut branches, parent, slot),
                None => unlinked.push((Reverse(record.generation.0), slot, key)),
            }
        }
        if unlinked.len() > 2 * MAX_PARENTS {
            keep_newest(&mut unlinked);
        }
    }
    (branches, unlinked)
}
