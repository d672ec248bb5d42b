//! The oracle's account of keeps, which it has from the clients' answers and the true time alone.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_catalog::{Absence, Cause, Name, Record, Removal};
use kvkeep_protocol::{ObjectId, probe};

use super::{Moment, Oracle, Promise};

#[derive(Default)]
pub(super) struct Keeps {
    /// By block, so a value that replaces a hidden one is owed the same.
    until: BTreeMap<Name, Duration>,
    evicted: BTreeSet<ObjectId>,
    /// When the call began that gave each block its time.
    asked: BTreeMap<Name, Moment>,
    /// When each master's steady clock jumped, and how far.
    jumps: Vec<(Moment, Duration)>,
}

impl Oracle {
    /// A call that `began` then has been told that this block is kept.
    pub fn kept(&mut self, name: Name, began: Moment, until: Duration) {
        let mut tenures = self.tenures.get(&name).into_iter().flatten();
        let may_have_ended = tenures.any(|it| it.until > Some(began) && !self.keeps.evicted.contains(&it.object));
        if self.now < until && !may_have_ended && !self.is_blind() && !self.is_forked() {
            probe::reached("oracle: a block was kept");
            let is_stored = self.catalog.live_holder(name).is_some();
            self.require(is_stored, Promise::Kept, || format!("{name:?} was said to be kept, and is not stored"));
            if self.keeps.until.get(&name) < Some(&until) {
                self.keeps.until.insert(name, until);
                self.keeps.asked.insert(name, began);
            }
        }
    }

    /// A master can't tell that from a pause, so it must end a time to live, even a kept block's.
    pub fn masters_steady_clock_jumped(&mut self, by: Duration) {
        let now = self.moment();
        self.keeps.jumps.push((now, by));
    }

    /// Whether the jumps since its keep was asked for reach the end of that keep. They never reach that of a long life.
    fn has_jumped_past(&self, name: Name) -> bool {
        let since = self.keeps.jumps.iter().filter(|(at, _)| *at >= self.keeps.asked[&name]);
        let has_jumped_past = self.now + since.map(|&(_, by)| by).sum() >= self.keeps.until[&name];
        has_jumped_past && self.catalog.holder(name).is_some_and(|it| self.expires(it.object))
    }

    pub(super) fn is_kept(&self, name: Name) -> bool {
        self.keeps.until.get(&name).is_some_and(|&until| self.now < until)
    }

    pub(super) fn check_not_kept(&mut self, gone: &Removal) {
        if gone.cause != Cause::Evicted || self.catalog.is_dead(&gone.record) {
            return;
        }
        for &key in gone.blocks() {
            self.keeps.evicted.insert(gone.record.object);
            let name = Name { key, ..self.runs[&gone.record.object][0].name };
            let is_due = self.keeps.until.get(&name).is_none_or(|&until| until <= self.now) || self.is_blind();
            self.require(is_due, Promise::Kept, || format!("{name:?} was evicted while it was kept"));
        }
    }

    /// A command has been applied. Each other way for a block to end is judged where it is seen.
    pub(super) fn end_keeps(&mut self) {
        let (catalog, now, is_owed) = (&self.catalog, self.now, !self.is_blind());
        self.keeps.until.retain(|_, until| is_owed && now < *until);
        let has_expired =
            |&name: &Name| catalog.holder(name).is_some_and(|it| it.terms().expired(catalog.clock_unix_s()));
        let expired = self.keeps.until.keys().copied().filter(has_expired).find(|&name| !self.has_jumped_past(name));
        // Damage ends a keep, though the record stays.
        let is_intact = |slot| catalog.absence(slot) != Some(Absence::Damaged);
        self.keeps.until.retain(|&name, _| catalog.live_holder(name).is_some() && catalog.copies(name).any(is_intact));
        self.require(expired.is_none(), Promise::Kept, || format!("{expired:?} expired while it was kept"));
    }

    /// An entry has been applied. A block with no pin is a violation whether or not a flood then comes for it.
    pub(super) fn check_keeps(&mut self) {
        let is_exposed = |&name: &Name| !self.catalog.holder(name).is_some_and(Record::is_pinned);
        let exposed = self.keeps.until.keys().copied().find(is_exposed);
        self.require(exposed.is_none(), Promise::Kept, || format!("{exposed:?} is kept, and has no pin"));
    }
}
