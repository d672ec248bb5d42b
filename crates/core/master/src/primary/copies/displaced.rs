//! The objects that lack a copy which was evicted alone. They are reported, and repaired once there is free room, or puts have paid for that.

use std::{collections::BTreeSet, ops::Bound};

use kvkeep_catalog::Name;
use kvkeep_protocol::admin::Problem;

use super::MAX_UNCHECKED;

const TRIED_PER_ROUND: usize = 16;

#[derive(Default)]
pub(super) struct Displaced {
    names: BTreeSet<Name>,
    last_tried: Option<Name>,
}

impl Displaced {
    pub fn insert(&mut self, name: Name) {
        if self.names.len() < MAX_UNCHECKED {
            self.names.insert(name);
        }
    }

    pub fn remove(&mut self, name: Name) {
        self.names.remove(&name);
    }

    /// A few of them, in turn.
    pub fn next_to_try(&mut self) -> Vec<Name> {
        let rest = self.names.range((self.last_tried.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        let names = Vec::from_iter(rest.take(TRIED_PER_ROUND).copied());
        self.last_tried = names.last().copied();
        names
    }

    pub fn problem(&self) -> Option<Problem> {
        let count = Some(self.names.len()).filter(|&count| count > 0)?;
        let message = format!(
            "{count} of the objects lack a copy that was evicted, and there is no free room to make it again. Add disks, or raise the quota."
        );
        Some(Problem::new("copies_short", "cluster", message))
    }
}
