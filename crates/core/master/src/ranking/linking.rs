//! Builds the policy's tree from the records of a snapshot, with a task for each disk.

use std::cmp::Reverse;

use kvkeep_catalog::{Catalog, Name, NamespaceNumber, Record, Slot};
use kvkeep_eviction::{Branches, Policy};
use kvkeep_protocol::{
    KeyDigest,
    probe::{self, Guard},
    tasks::{RunAll, map_all},
};

use super::orphans::{MAX_PARENTS, Orphans};

/// So many keys are looked up at once, so that their cache misses overlap.
const BATCH: usize = 64;

/// The policy holds every record, and none is linked yet.
pub(super) fn link_all(policy: &mut Policy, orphans: &mut Orphans, catalog: &Catalog, run_all: RunAll) {
    let disks = || catalog.namespaces().map(|(number, _)| number);
    if catalog.records() > catalog.objects() {
        map_all(run_all, disks(), |disk| join_copies(policy, catalog, disk));
    }
    let (branches, unlinked): (Vec<_>, Vec<_>) =
        map_all(run_all, disks(), |disk| link_disk(policy, catalog, disk)).into_iter().unzip();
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

fn in_batches<'a>(records: impl Iterator<Item = (Slot, &'a Record)>, mut visit: impl FnMut(&[(Slot, &'a Record)])) {
    let mut batch = Vec::with_capacity(BATCH);
    records.for_each(|record| {
        batch.push(record);
        if batch.len() == BATCH {
            visit(&batch);
            batch.clear();
        }
    });
    visit(&batch);
}

/// Of the records that share a hash, the one in the lowest slot makes the rings of all.
fn join_copies(policy: &Policy, catalog: &Catalog, disk: NamespaceNumber) {
    let (mut alike, mut ring) = (Vec::new(), Vec::new());
    in_batches(catalog.freeze(disk).records(), |batch| {
        let likely = catalog.find_likely(batch.iter().map(|(_, it)| (it.tenant, it.key)));
        let groups = (0..batch.len()).map(|at| (likely.copies(at), batch[at].0));
        let groups = groups.filter_map(|(group, slot)| (group.len() > 1 && group[0] == slot).then_some(group));
        let others = groups.clone().flat_map(|group| &group[1..]).copied();
        policy.prefetch(others.clone());
        catalog.prefetch_records(others);
        for group in groups {
            // The anchor is the oldest copy, of those that know the parent.
            let in_order = |&slot: &Slot| {
                let record = catalog.record(slot);
                ((record.tenant, u128::from_ne_bytes(record.key.0)), !record.knows_parent(), record.generation, slot)
            };
            alike.clear();
            alike.extend(group.iter().map(in_order));
            alike.sort_unstable();
            for copies in alike.chunk_by(|a, b| a.0 == b.0) {
                ring.clear();
                ring.extend(copies.iter().map(|it| it.3));
                policy.load_copies(&ring);
            }
        }
    });
}

/// Links the objects whose anchors lie on this disk.
fn link_disk(policy: &Policy, catalog: &Catalog, disk: NamespaceNumber) -> (Branches, Vec<Unlinked>) {
    let (mut branches, mut unlinked, frozen) = (Branches::default(), Vec::new(), catalog.freeze(disk));
    let is_child = |&(slot, record): &(Slot, &Record)| {
        record.parent().is_some() && policy.is_anchor(slot) && !probe::broken(Guard::SnapshotsHoldLinks)
    };
    in_batches(frozen.records().filter(is_child), |batch| {
        let keys = batch.iter().map(|(_, it)| (it.tenant, it.parent().unwrap_or_default()));
        // A lone match is not checked. So of 100,000 objects whose parents are gone, one or two get a wrong link, which is only a hint.
        let parents = match catalog.packed_blocks() {
            0 => catalog.find_likely(keys.clone()),
            _ => catalog.find_all(keys.clone().map(|(tenant, key)| Name { tenant: catalog.tenant(tenant).id, key })),
        };
        policy.prefetch(parents.all().iter().copied());
        for (at, (&(slot, record), (tenant, key))) in batch.iter().zip(keys).enumerate() {
            let mut anchors = parents.copies(at).iter().copied().filter(|&it| policy.is_anchor(it));
            let parent = match (anchors.next(), anchors.next()) {
                (only, None) => only,
                _ => catalog.copies_of_block(tenant, key).find(|&it| policy.is_anchor(it)),
            };
            match parent {
                Some(parent) if parent == slot => {}
                Some(parent) => policy.load_link(&mut branches, parent, slot),
                None => unlinked.push((Reverse(record.generation.0), slot, key)),
            }
        }
        if unlinked.len() > 2 * MAX_PARENTS {
            keep_newest(&mut unlinked);
        }
    });
    (branches, unlinked)
}
