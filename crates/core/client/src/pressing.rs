//! Which nodes and peers have a read under way that has little time to spare.
//!
//! TCP shares a link by the connection, and knows nothing of due times. A load of small blocks comes from many sources at once, and
//! a large block from one. So the first would run far ahead of its time, while the second is late on a fraction of the same links.
//! A **pressing** read therefore comes through several lanes, and gets as many shares of its source's link and of the client's.
//! That needs no link's speed, works between clients that know nothing of each other, and leaves no link idle.
//! See journal/pressing-reads.md.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_protocol::{Address, Time};

use crate::{intake::Place, recompute::ON_TIME};

/// A read is pressing once it is due within this time, which covers a few reads through a crowded link.
const PRESSING_WITHIN: Duration = ON_TIME.saturating_mul(2);
/// The lanes of a source with such a read.
const PRESSING_WIDTH: usize = 4;

/// The reads under way that know when they are due, by their sources.
#[derive(Default)]
pub(crate) struct Pressing(BTreeMap<Address, BTreeSet<Place>>);

impl Pressing {
    pub fn begin(&mut self, source: &Address, place: Place) {
        self.0.entry(source.clone()).or_default().insert(place);
    }

    pub fn end(&mut self, source: &Address, place: Place) {
        if self.0.get_mut(source).is_some_and(|reads| reads.remove(&place) && reads.is_empty()) {
            self.0.remove(source);
        }
    }

    /// The fewest lanes that this source's session should have now.
    pub fn width(&self, now: Time, source: &Address) -> usize {
        let first = self.0.get(source).and_then(BTreeSet::first);
        if first.is_some_and(|(due, _)| *due < now + PRESSING_WITHIN) { PRESSING_WIDTH } else { 1 }
    }

    /// The most urgent read of each source.
    pub fn firsts(&self) -> Vec<Place> {
        self.0.values().filter_map(|reads| reads.first().copied()).collect()
    }
}
