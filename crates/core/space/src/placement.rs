//! Whose turn it is to be written, and how long a chain stays on one disk.
//!
//! Invariant: full disks are written in proportion to their size, so that all keep a block about equally long. An
//! empty disk gets at most [`EMPTY_WEIGHT`] times its share.

use std::{collections::BTreeSet, hash::Hash};

use rand::Rng;
use rustc_hash::FxHashMap;

/// A chain moves to its next node after this much. A shorter prefix loads in time from one node.
pub const RUN_BYTES: u64 = 64 << 20;
/// The nodes that a chain takes turns on, unless the operator says otherwise.
pub const SPREAD: usize = 2;
/// So that the run before can be found again in a short walk.
const MAX_RUN_BLOCKS: u64 = 256;
/// A write to a disk with room evicts nothing, so such a disk should fill sooner. But the newest blocks are the most
/// read, so one that took every write would soon serve most reads too.
const EMPTY_WEIGHT: f64 = 3.0;

/// Whether a block of this size, after `depth` like it, is the first of a run.
pub fn starts_run(depth: u32, size: u64) -> bool {
    u64::from(depth).is_multiple_of((RUN_BYTES / size).clamp(1, MAX_RUN_BLOCKS))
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
        Self { disks: FxHashMap::default(), order: BTreeSet::new(), clock: 0.0 }
    }
}

impl<Id: Copy + Ord + Hash> Turns<Id> {
    /// Each with its capacity and its free bytes. Those already known keep their place.
    pub fn set_disks(&mut self, disks: impl IntoIterator<Item = (Id, u64, u64)>) {
        let disks = disks.into_iter().map(|(id, capacity, free)| {
            // Writes out of turn count from here.
            let known = self.disks.get(&id).map(|&disk| Disk { due: disk.written - disk.jitter, ..disk });
            let weight = capacity as f64 + (EMPTY_WEIGHT - 1.0) * free as f64;
            (id, Disk { weight, ..known.unwrap_or(Disk { weight, written: self.clock, due: self.clock, jitter: 0.0 }) })
        });
        self.disks = disks.collect();
        self.order = self.disks.iter().map(|(&id, disk)| (disk.due.to_bits(), id)).collect();
    }

    /// The disk whose turn it is comes first.
    pub fn iter(&self) -> impl Iterator<Item = Id> + Clone {
        self.order.iter().map(|&(_, id)| id)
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
