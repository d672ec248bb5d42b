//! What the cache holds, and where. Every sharer keeps a copy, and applies the same events in the same order.
//!
//! It decides only what is a hit. Should two copies ever differ, sharers overwrite each other's pages, and checksums
//! turn that into misses until the next snapshot. Any sequence of events is valid.
//!
//! Eviction is a segmented LRU with a memory of evicted names. An object starts on probation, and is protected once it
//! is used again. Victims come from probation, so a scan passes through without touching what is reused.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::RangeInclusive,
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::pages::{self, FreePages, Run};

/// Evicted names remembered for each object held.
const GHOSTS_PER_OBJECT: usize = 2;

/// Says whose blocks an object holds, and which.
pub type Name = [u8; 16];

/// One opening of the cache, for as long as it has claims. Drawn at random.
pub type Sharer = u64;

/// Tells one filling of a name from the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Ticket {
    pub sharer: Sharer,
    pub serial: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Event {
    /// Takes room for an object and the duty to fill it, unless the name is taken or claims hold the room.
    Claim {
        name: Name,
        ticket: Ticket,
        pages: u32,
    },
    /// The object is whole, in the first `pages` of its claim.
    Finish {
        name: Name,
        ticket: Ticket,
        pages: u32,
    },
    /// Gives up a claim, or forgets an object that was found damaged.
    Discard {
        name: Name,
        ticket: Ticket,
    },
    Use {
        name: Name,
    },
    /// Discards the claims of a sharer that has fallen silent.
    Dismiss {
        sharer: Sharer,
    },
    Resize {
        pages: u32,
    },
    /// Only shows that its author is running.
    Pulse,
    /// An object that is being filled comes from another machine's cache. It starts on probation even if it was evicted
    /// before, or every machine would come to protect the same objects, and peers would have nothing to give each other.
    Borrow {
        name: Name,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Segment {
    Probation,
    Protected,
    /// Being filled, and so never evicted.
    Claimed,
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub ticket: Ticket,
    pub runs: Vec<Run>,
    pub segment: Segment,
}

#[derive(Clone, Copy, Debug)]
pub struct Moment(u64);

/// Names in the order of their last insertion, each with a value.
struct Recency<T> {
    values: HashMap<Name, (u64, T)>,
    order: BTreeMap<u64, Name>,
    clock: u64,
}

impl<T> Default for Recency<T> {
    fn default() -> Self {
        Self { values: HashMap::new(), order: BTreeMap::new(), clock: 0 }
    }
}

impl<T> Recency<T> {
    fn push(&mut self, name: Name, value: T) {
        self.remove(&name);
        self.clock += 1;
        self.values.insert(name, (self.clock, value));
        self.order.insert(self.clock, name);
    }

    fn remove(&mut self, name: &Name) -> Option<T> {
        let (at, value) = self.values.remove(name)?;
        self.order.remove(&at);
        Some(value)
    }

    fn oldest(&self) -> Option<Name> {
        self.order.values().next().copied()
    }

    fn iter(&self) -> impl Iterator<Item = (Name, &T)> {
        self.order.values().map(|name| (*name, &self.values[name].1))
    }
}

#[derive(Default)]
pub struct Ledger {
    pages: u32,
    free: FreePages,
    /// By [`Segment`].
    segments: [Recency<Entry>; 3],
    segment_pages: [u32; 3],
    ghosts: Recency<()>,
    /// Of every entry.
    names: BTreeSet<Name>,
}

type Snapshot = (u32, Vec<(Name, Entry)>, Vec<Name>);

impl Ledger {
    pub fn pages(&self) -> u32 {
        self.pages
    }

    /// The room that new objects can take without evicting a protected one.
    pub fn unprotected_pages(&self) -> u32 {
        self.pages - self.segment_pages[Segment::Protected as usize]
    }

    /// The present moment, in this copy of the ledger.
    pub fn moment(&self) -> Moment {
        Moment(self.segments[Segment::Probation as usize].clock)
    }

    /// Whether a claim would evict only what has been on probation since before that moment.
    pub fn has_room_from_before(&self, pages: u32, Moment(moment): Moment) -> bool {
        let Recency { order, values, .. } = &self.segments[Segment::Probation as usize];
        let victims = order.range(..=moment).map(|(_, name)| pages::count(&values[name].1.runs));
        let mut room = 0;
        [self.free.total()].into_iter().chain(victims).any(|more| {
            room += more;
            room >= pages
        })
    }

    pub fn get(&self, name: &Name) -> Option<&Entry> {
        self.segments.iter().find_map(|segment| Some(&segment.values.get(name)?.1))
    }

    pub fn names_in(&self, range: RangeInclusive<Name>) -> impl Iterator<Item = Name> {
        self.names.range(range).copied()
    }

    pub fn claims(&self) -> impl Iterator<Item = (Name, Ticket)> {
        self.segments[Segment::Claimed as usize].iter().map(|(name, entry)| (name, entry.ticket))
    }

    /// Claims can't be evicted, so a long prefix's would push out the protected objects if nothing bounded them. They
    /// may take `1 / share` of the other room. A lone one may take all that it needs.
    pub fn has_room_for(&self, pages: u32, share: u32) -> bool {
        match self.segment_pages {
            [_, _, 0] => pages <= self.pages,
            [_, protected, claimed] => pages <= ((self.pages - protected) / share).saturating_sub(claimed),
        }
    }

    pub fn apply(&mut self, event: Event) {
        match event {
            Event::Claim { name, ticket, pages } => {
                if self.get(&name).is_none() && pages > 0 && self.has_room_for(pages, 1) {
                    while self.free.total() < pages {
                        self.evict();
                    }
                    let runs = self.free.take(pages);
                    self.names.insert(name);
                    self.insert(name, Entry { ticket, runs, segment: Segment::Claimed });
                }
            }
            Event::Finish { name, ticket, pages } => {
                let is_its = |entry: &Entry| (entry.ticket, entry.segment) == (ticket, Segment::Claimed);
                if let Some(mut entry) = self.remove_if(&name, is_its) {
                    self.trim(&mut entry.runs, pages.max(1));
                    let returned = self.ghosts.remove(&name).is_some();
                    self.insert(
                        name,
                        Entry { segment: if returned { Segment::Protected } else { Segment::Probation }, ..entry },
                    );
                }
            }
            Event::Discard { name, ticket } => self.discard_if(&name, |entry| entry.ticket == ticket),
            Event::Use { name } => {
                if let Some(entry) = self.remove_if(&name, |entry| entry.segment != Segment::Claimed) {
                    self.insert(name, Entry { segment: Segment::Protected, ..entry });
                }
            }
            Event::Dismiss { sharer } => {
                for (name, _) in self.claims().collect::<Vec<_>>() {
                    self.discard_if(&name, |entry| entry.ticket.sharer == sharer);
                }
            }
            Event::Resize { pages } => {
                for name in self.entries().map(|(name, _)| name).collect::<Vec<_>>() {
                    self.discard_if(&name, |entry| entry.runs.iter().any(|run| run.end() > pages.into()));
                }
                let used = self.entries().flat_map(|(_, entry)| entry.runs.clone()).collect();
                (self.pages, self.free) = (pages, FreePages::excluding(pages, used).expect("the rest fit"));
            }
            Event::Borrow { name } => _ = self.ghosts.remove(&name),
            Event::Pulse => {}
        }
        self.rebalance();
    }

    /// Keeps a quarter of the pages for newcomers, and bounds the memory of evicted names.
    fn rebalance(&mut self) {
        while self.segment_pages[Segment::Protected as usize] > self.pages - self.pages / 4 {
            let name = self.segments[Segment::Protected as usize].oldest().expect("it has pages");
            let entry = self.remove_if(&name, |_| true).expect("just found");
            self.insert(name, Entry { segment: Segment::Probation, ..entry });
        }
        while self.ghosts.values.len() > GHOSTS_PER_OBJECT * self.objects() {
            self.ghosts.remove(&self.ghosts.oldest().expect("it has names"));
        }
    }

    fn objects(&self) -> usize {
        self.segments.iter().map(|segment| segment.values.len()).sum()
    }

    fn evict(&mut self) {
        let [probation, protected, _] = &self.segments;
        let name = probation.oldest().or(protected.oldest()).expect("claims do not hold the room");
        self.discard_if(&name, |_| true);
        self.ghosts.push(name, ());
    }

    /// Frees all but the first `keep` pages.
    fn trim(&mut self, runs: &mut Vec<Run>, mut keep: u32) {
        runs.retain_mut(|run| {
            let kept = run.len.min(keep);
            if kept < run.len {
                self.free.give_back(Run { start: run.start + kept, len: run.len - kept });
            }
            (run.len, keep) = (kept, keep - kept);
            kept > 0
        });
    }

    fn discard_if(&mut self, name: &Name, test: impl FnOnce(&Entry) -> bool) {
        if let Some(mut entry) = self.remove_if(name, test) {
            self.trim(&mut entry.runs, 0);
            self.names.remove(name);
        }
    }

    fn insert(&mut self, name: Name, entry: Entry) {
        self.segment_pages[entry.segment as usize] += pages::count(&entry.runs);
        self.segments[entry.segment as usize].push(name, entry);
    }

    fn remove_if(&mut self, name: &Name, test: impl FnOnce(&Entry) -> bool) -> Option<Entry> {
        let entry = self.get(name)?;
        let segment = test(entry).then_some(entry.segment as usize)?;
        let entry = self.segments[segment].remove(name)?;
        self.segment_pages[segment] -= pages::count(&entry.runs);
        Some(entry)
    }

    fn entries(&self) -> impl Iterator<Item = (Name, &Entry)> {
        self.segments.iter().flat_map(Recency::iter)
    }

    /// The size of the snapshot if each object lay in one run.
    pub fn least_snapshot_bytes(&self) -> u64 {
        const ENTRY_BYTES: usize = 45;
        (self.objects() * ENTRY_BYTES + self.ghosts.values.len() * size_of::<Name>()) as u64
    }

    /// At most 85 bytes for each page in use, and 12 more.
    pub fn snapshot(&self) -> Vec<u8> {
        let ghosts: Vec<_> = self.ghosts.iter().map(|(name, ())| name).collect();
        borsh::to_vec(&(self.pages, self.entries().collect::<Vec<_>>(), ghosts)).expect("writing to memory cannot fail")
    }

    pub fn restore(snapshot: &[u8]) -> Option<Self> {
        let (pages, entries, ghosts): Snapshot = borsh::from_slice(snapshot).ok()?;
        let free = FreePages::excluding(pages, entries.iter().flat_map(|(_, entry)| entry.runs.clone()).collect())?;
        let mut ledger = Self { pages, free, ..Self::default() };
        for (name, entry) in entries {
            if !ledger.names.insert(name) {
                return None;
            }
            ledger.insert(name, entry);
        }
        ghosts.into_iter().for_each(|name| ledger.ghosts.push(name, ()));
        Some(ledger)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn events() -> impl Strategy<Value = Event> {
        let fields = (0..40, 0..12u8, 0..2u64, prop_oneof![9 => 0..12u32, 1 => 0..70u32]);
        fields.prop_map(|(kind, name, sharer, pages)| {
            let (name, ticket) = ([name; 16], Ticket { sharer, serial: 0 });
            match kind {
                0 => Event::Resize { pages: pages * 4 },
                1 => Event::Dismiss { sharer },
                2..4 => Event::Discard { name, ticket },
                4 => Event::Borrow { name },
                5..12 => Event::Use { name },
                12..28 => Event::Finish { name, ticket, pages },
                _ => Event::Claim { name, ticket, pages },
            }
        })
    }

    #[test]
    fn an_evicted_object_that_returns_is_protected_unless_it_is_borrowed() {
        for (is_borrowed, segment) in [(false, Segment::Protected), (true, Segment::Probation)] {
            let mut ledger = Ledger::default();
            ledger.apply(Event::Resize { pages: 4 });
            for (number, serial) in [0, 1, 2, 3, 4, 0].into_iter().zip(0..) {
                let (name, ticket) = ([number; 16], Ticket { sharer: 0, serial });
                ledger.apply(Event::Claim { name, ticket, pages: 1 });
                if is_borrowed {
                    ledger.apply(Event::Borrow { name });
                }
                ledger.apply(Event::Finish { name, ticket, pages: 1 });
            }
            assert_eq!(ledger.get(&[0; 16]).unwrap().segment, segment);
        }
    }

    proptest! {
        /// Restoring checks that no pages overlap, and rebuilds the free pages from the entries.
        #[test]
        fn a_copy_restored_at_any_moment_stays_the_same(events in prop::collection::vec(events(), 0..400)) {
            let mut ledger = Ledger::default();
            ledger.apply(Event::Resize { pages: 40 });
            for event in events {
                let mut copy = Ledger::restore(&ledger.snapshot()).unwrap();
                prop_assert_eq!((&copy.free, &copy.names), (&ledger.free, &ledger.names));
                ledger.apply(event);
                copy.apply(event);
                prop_assert_eq!(copy.snapshot(), ledger.snapshot());
                prop_assert!(ledger.snapshot().len() <= 12 + 85 * ledger.pages as usize);
            }
        }
    }
}
