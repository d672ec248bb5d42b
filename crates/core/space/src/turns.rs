//! Whose turn it is to be written.
//!
//! Invariant: full disks that are equally busy are written in proportion to their size, so that all keep a block about
//! equally long. An empty disk gets at most [`EMPTY_WEIGHT`] times its share, and a busier one gets less.

use std::{collections::BTreeSet, hash::Hash};

use rand::Rng;
use rustc_hash::FxHashMap;

/// A write to a disk with room evicts nothing, so such a disk should fill sooner. But the newest blocks are the most
/// read, so one that took every write would soon serve most reads too.
const EMPTY_WEIGHT: f64 = 3.0;
/// A disk with no time to spare keeps this part of its share, so that it goes on being measured.
const LEAST_SHARE: f64 = 1.0 / 16.0;
/// The clock stays this many fills behind the racks' level. Half of the disks are a little behind that, and are owed their turns.
const MOST_LAG: f64 = 0.01;

/// A disk's share of the writes, relative to the others'. `busy` is the used part of its drive or link, from 0 to 1.
pub fn weight(capacity_bytes: u64, free_bytes: u64, busy: f64) -> f64 {
    let by_size = capacity_bytes as f64 + (EMPTY_WEIGHT - 1.0) * free_bytes as f64;
    // Below half, queues are too short to matter.
    let by_load = (2.0 * (1.0 - busy)).clamp(LEAST_SHARE, 1.0);
    by_size * by_load
}

/// The part of a disk's free bytes that [`weight`] may count, if the pool is this `busy` on average, and an empty disk's greater
/// share is to bring it no more than the `most_busy`.
pub fn counted_room(busy: f64, most_busy: f64) -> f64 {
    ((most_busy / busy - 1.0) / (EMPTY_WEIGHT - 1.0)).clamp(0.0, 1.0)
}

/// Start-time fair queueing among disks. Unlike a random draw it evens out whatever is written out of turn, as the later
/// blocks of a chain are.
#[derive(Clone, Debug)]
pub struct Turns<Id> {
    disks: FxHashMap<Id, Disk>,
    /// By the bits of `due`, which order as a positive float does.
    order: BTreeSet<(u64, Id)>,
    /// When the latest turn was due. A disk that was passed over for long earns no burst of turns.
    clock: f64,
    /// Where newcomers start, if that is later. Writes that all stay in their racks are out of turn, and don't move the clock.
    level: f64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Disk {
    weight: f64,
    /// Bytes written over weight.
    written: f64,
    /// A random part of its last turn, so that disks do not fall in step with the traffic.
    jitter: f64,
    /// `written` less `jitter`, as of when it took its place in the order.
    due: f64,
}

impl<Id> Default for Turns<Id> {
    fn default() -> Self {
        Self { disks: FxHashMap::default(), order: BTreeSet::new(), clock: 0.0, level: 0.0 }
    }
}

impl<Id: Copy + Ord + Hash> Turns<Id> {
    /// Each with its [`weight`]. Those already known keep their place.
    pub fn set_disks(&mut self, disks: impl IntoIterator<Item = (Id, f64)>) {
        let start = self.clock.max(self.level);
        let newcomer = Disk { written: start, ..Disk::default() };
        let disks = disks.into_iter().map(|(id, weight)| {
            let Disk { mut written, mut jitter, weight: before, .. } = *self.disks.get(&id).unwrap_or(&newcomer);
            // A disk that has been mended does not sit out the long turn that it took while it was slow.
            if weight > before / LEAST_SHARE && written > start {
                (written, jitter) = (start, 0.0);
            }
            // Writes out of turn count from here.
            (id, Disk { weight, written, jitter, due: written - jitter })
        });
        self.disks = disks.collect();
        self.order = self.disks.iter().map(|(&id, disk)| (disk.due.to_bits(), id)).collect();
    }

    /// The disk whose turn it is comes first.
    pub fn iter(&self) -> impl Iterator<Item = Id> + Clone {
        self.order.iter().map(|&(_, id)| id)
    }

    /// Of these disks, the one that is furthest behind its share.
    pub fn earliest(&self, ids: impl Iterator<Item = Id>) -> Option<Id> {
        let written = ids.filter_map(|id| Some((self.disks.get(&id)?.written.to_bits(), id)));
        written.min().map(|(_, id)| id)
    }

    /// Bytes over weight for these disks together, and their mean weight. `None` if none of them can be written.
    pub(crate) fn means(&self, ids: &[Id]) -> Option<(f64, f64)> {
        let disks = || ids.iter().filter_map(|id| self.disks.get(id));
        let weight = Some(disks().map(|disk| disk.weight).sum::<f64>()).filter(|&weight| weight > 0.0)?;
        Some((disks().map(|disk| disk.written * disk.weight).sum::<f64>() / weight, weight / disks().count() as f64))
    }

    /// Counts these disks as written by so much more, and starts newcomers at `level`. Follow it with [`Self::set_disks`].
    pub(crate) fn shift(&mut self, ids: &[Id], by: f64, level: f64) {
        ids.iter().for_each(|id| self.disks.get_mut(id).into_iter().for_each(|disk| disk.written += by));
        (self.level, self.clock) = (level, self.clock.max(level - MOST_LAG));
    }

    /// Notes a write. It is `in_turn` if it went to the first disk of [`Self::iter`] that suited it.
    pub fn take(&mut self, id: Id, bytes: u64, in_turn: bool, rng: &mut impl Rng) {
        let Some(disk) = self.disks.get_mut(&id) else { return };
        let cost = bytes as f64 / disk.weight;
        // A write out of turn is the common one, and moves the disk only at its next turn or [`Self::set_disks`].
        if !in_turn {
            return disk.written += cost;
        }
        self.clock = self.clock.max(disk.due);
        self.order.remove(&(disk.due.to_bits(), id));
        disk.written = disk.written.max(self.clock) + cost;
        disk.jitter = cost * rng.random::<f64>();
        disk.due = disk.written - disk.jitter;
        self.order.insert((disk.due.to_bits(), id));
    }
}
