//! An entry that evicts an object evicts all that follows it, and no write that begins after that is stored behind it.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    rc::Rc,
    time::Duration,
};

use kvkeep_catalog::{Cause, Change, Name, PolicyHint};
use kvkeep_master::Master;
use kvkeep_protocol::{Epoch, Level, ObjectId, probe};

use super::{Moment, Oracle, Promise, Value};

/// The masters remember an eviction for half a minute by their own clocks, which may run fast.
const REMEMBERED: Duration = Duration::from_secs(20);
/// How long after its call's deadline a request may still count at the primary.
const LINGERS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Subtrees {
    /// By their parent, the objects that were saved after it, each with its entry.
    children: BTreeMap<Name, Vec<(Name, ObjectId, u64)>>,
    /// The entry that last stored each block.
    stored_at: BTreeMap<Name, u64>,
    evicted: BTreeMap<Name, (Duration, Moment, Epoch)>,
    evicted_by_entry: Vec<Name>,
    /// By a primary's epoch and the end of its log, the last entry that its policy then knew of.
    known: BTreeMap<(Epoch, u64), u64>,
    /// The values that calls have brought for each block, with their deadlines.
    offers: BTreeMap<Name, Vec<(Rc<Value>, Duration)>>,
    /// The blocks that any call has asked to pin or keep, and those that were pinned because a save put them before such a block.
    protected: BTreeSet<Name>,
    /// For each block, those that any call has named just before it.
    named_before: BTreeMap<Name, BTreeSet<Name>>,
    /// Whether any object was stored below the level at which snapshots hold parents.
    may_lack_parents: bool,
}

impl Oracle {
    pub fn offering(&mut self, values: &[Rc<Value>], timeout: Duration) {
        for value in values {
            let offers = self.subtrees.offers.entry(value.name).or_default();
            offers.retain(|(_, deadline)| self.now < *deadline + LINGERS + REMEMBERED);
            offers.push((value.clone(), self.now + timeout));
        }
    }

    pub fn protecting(&mut self, names: impl Iterator<Item = Name>) {
        self.subtrees.protected.extend(names);
    }

    /// A call has named these as a chain.
    pub fn chaining(&mut self, chain: &[Name]) {
        chain.windows(2).for_each(|pair| _ = self.subtrees.named_before.entry(pair[1]).or_default().insert(pair[0]));
    }

    /// The log has changed this object's pin. That is in order only if it holds a protected block, or one that leads to such a block.
    fn pinning(&mut self, name: Name) {
        let Some(record) = self.catalog.holder(name).filter(|record| record.is_pinned()) else { return };
        let blocks = Vec::from_iter(self.runs[&record.object].iter().map(|value| value.name));
        let Subtrees { protected, named_before, .. } = &mut self.subtrees;
        let (mut leading, mut unvisited) = (protected.clone(), Vec::from_iter(protected.iter().copied()));
        while let Some(block) = unvisited.pop() {
            unvisited.extend(named_before.get(&block).into_iter().flatten().filter(|&&it| leading.insert(it)));
        }
        let has_cause = blocks.iter().any(|block| leading.contains(block));
        protected.extend(blocks);
        self.require(has_cause, Promise::Pinned, || format!("{name:?} was pinned without cause"));
    }

    /// After a primary's flush. Its policy can't know of a child that is stored while victims are being chosen.
    pub fn note_known_links(&mut self, primary: &Master) {
        if let Some(end) = primary.consensus().log_end().filter(|_| primary.settled_policy().is_some()) {
            let catalog = primary.catalog();
            self.subtrees.known.insert((catalog.epoch(), end.index()), catalog.mark().position);
        }
    }

    /// Call before the change is accounted for.
    pub(super) fn follow_chains(&mut self, index: u64, change: &Change) {
        match *change {
            Change::Inserted { slot, hint: Some(PolicyHint { parent, .. }) } => {
                let (record, name) = (*self.catalog.record(slot), self.catalog.name_of(slot));
                self.subtrees.may_lack_parents |= self.catalog.level() < Level::ONE_HISTORY;
                for value in self.runs[&record.object].iter() {
                    self.subtrees.stored_at.insert(value.name, index);
                    self.subtrees.evicted.remove(&value.name);
                }
                let Some(parent) = parent.map(|key| Name { key, ..name }) else { return };
                self.subtrees.children.entry(parent).or_default().push((name, record.object, index));
                let home = self.catalog.namespace(self.catalog.namespace_of(slot)).mounted.id;
                if let Some(&(at, moment, epoch)) = self.subtrees.evicted.get(&parent) {
                    let should_know = epoch == self.catalog.epoch() && self.now < at + REMEMBERED;
                    let began_after = self.written.get(&(home, record.copy_id())).is_some_and(|&it| moment < it);
                    let is_wrong = should_know && began_after && !self.may_return(parent, at);
                    self.require(!is_wrong, Promise::Chains, || {
                        format!("{} was stored behind {parent:?}, which was evicted at {at:?}", record.object)
                    });
                }
            }
            Change::Removed(ref gone) if gone.cause == Cause::Evicted => {
                let (tenant, now) = (self.catalog.tenant(gone.record.tenant).id, self.moment());
                for name in gone.blocks().iter().map(|&key| Name { tenant, key }) {
                    self.subtrees.evicted.insert(name, (self.now, now, self.catalog.epoch()));
                    self.subtrees.evicted_by_entry.push(name);
                }
            }
            Change::Pin(name) => self.pinning(name),
            _ => {}
        }
    }

    /// Whether some call may have been about to store this block again, at that time or since.
    fn may_return(&self, block: Name, since: Duration) -> bool {
        let mut offers = self.subtrees.offers.get(&block).into_iter().flatten();
        offers.any(|(value, deadline)| !value.stored.get() && since <= *deadline + LINGERS)
    }

    /// At the end of each entry.
    pub(super) fn check_subtrees(&mut self, index: u64) {
        let epoch = self.catalog.epoch();
        let known = self.subtrees.known.range((epoch, 0)..(epoch, index)).next_back().map_or(0, |(_, &it)| it);
        let is_unsure = self.subtrees.may_lack_parents;
        for parent in mem::take(&mut self.subtrees.evicted_by_entry).into_iter().filter(|_| !is_unsure) {
            let Some(children) = self.subtrees.children.get_mut(&parent) else { continue };
            probe::reached("oracle: a block with followers was evicted");
            children.retain(|&(name, object, _)| self.catalog.holder(name).is_some_and(|it| it.object == object));
            let is_left = |&&(_, object, stored_at): &&(Name, ObjectId, u64)| {
                stored_at.max(self.subtrees.stored_at[&parent]) <= known
                    && !self.runs[&object].iter().any(|value| self.subtrees.protected.contains(&value.name))
            };
            // A save that replaces a hidden block unlinks those after it.
            let left = self.subtrees.children[&parent].iter().find(is_left).copied();
            if let Some((_, object, _)) = left.filter(|_| !self.may_return(parent, self.now)) {
                self.violate(Promise::Chains, format!("{parent:?} was evicted, and {object} stays behind it"));
            }
        }
    }
}
