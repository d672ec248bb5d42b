//! Every master has one tree of objects. An object's copies share one place in it, below the holder of the parent that its save named.

use std::collections::BTreeSet;

use kvkeep_catalog::{Catalog, Record, Slot};
use kvkeep_master::Master;
use kvkeep_protocol::{KeyDigest, Level, probe};

use super::{Oracle, Promise};

/// A check looks at every record, so a large cache is checked only after an entry for each so many.
const RECORDS_PER_ENTRY: u64 = 128;

#[derive(Default)]
pub(super) struct Tree {
    unchecked_entries: u64,
    /// Whether any object was stored below the level at which snapshots hold parents.
    may_lack_parents: bool,
}

impl Oracle {
    /// After a flush in which this master applied so many entries.
    pub fn check_tree(&mut self, master: &Master, entries: usize) {
        let catalog = master.catalog();
        self.tree.unchecked_entries += entries as u64;
        self.tree.may_lack_parents |= catalog.records() > 0 && catalog.level() < Level::ONE_HISTORY;
        let is_due = self.tree.unchecked_entries * RECORDS_PER_ENTRY > catalog.records();
        let Some((policy, awaits_parent)) = master.settled_policy().filter(|_| is_due) else { return };
        self.tree.unchecked_entries = 0;
        probe::reached("oracle: checked a master's tree");
        let object = |slot: Slot| catalog.is_occupied(slot).then(|| catalog.record(slot).object);
        for frozen in catalog.namespaces().map(|(disk, _)| catalog.freeze(disk)) {
            for (slot, record) in frozen.records() {
                let copies = BTreeSet::from_iter(catalog.copies_in(record.tenant, record.key));
                self.require(BTreeSet::from_iter(policy.copies(slot)) == copies, Promise::Chains, || {
                    format!("the copies of {:?} are not one ring", record.object)
                });
                let parent = self.named_parent(&catalog, slot, record);
                let holder = parent.and_then(|key| catalog.copies_of_block(record.tenant, key).next());
                let Some(holder) = holder.filter(|it| !copies.contains(it)) else { continue };
                let linked = policy.follows(slot).and_then(object);
                let is_right = linked == object(holder)
                    || awaits_parent(slot)
                    // `follows` gives up among many siblings.
                    || policy.children(holder).any(|child| copies.contains(&child));
                self.require(is_right, Promise::Chains, || {
                    format!("{:?} follows {:?}, and is linked to {linked:?}", record.object, object(holder))
                });
            }
        }
    }

    /// What the log said, unless this master may rightly have forgotten it.
    fn named_parent(&self, catalog: &Catalog, slot: Slot, record: &Record) -> Option<KeyDigest> {
        let logged = self.catalog.holder(catalog.name_of(slot)).filter(|it| it.object == record.object);
        logged.filter(|_| !self.tree.may_lack_parents).map_or_else(|| catalog.parent_of(record), Record::parent)
    }
}
