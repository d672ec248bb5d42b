//! The events that wait for the core thread.
//!
//! Invariant: each turn takes every urgent event and a bounded amount from each lane. So a heartbeat waits for no queue,
//! a lookup waits for no queue of puts, and an event in a lane is never handled before an urgent one that came earlier.

use std::{
    collections::VecDeque,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Instant,
};

use kvkeep_protocol::{prefetch, prefetch_whole};
use parking_lot::{Condvar, Mutex};

/// Work is counted in keys looked up. This much takes about a millisecond.
pub const BATCH_WORK: u32 = 8192;
/// With this much work in a lane, new requests are shed.
const MAX_LANE_WORK: u64 = 64 * BATCH_WORK as u64;
/// A shard keeps no larger buffer than this.
const KEPT_BYTES: usize = 256 << 10;

#[derive(Clone, Copy)]
pub enum Lane {
    Lookups,
    Others,
}

pub struct Inbox<E> {
    queues: Mutex<Queues<E>>,
    filled: Condvar,
    /// Read for every request, so kept off the cache line that the lock is on.
    full: Box<Full>,
}

#[derive(Default)]
#[repr(align(128))]
struct Full([AtomicBool; 2]);

struct Queues<E> {
    urgent: Vec<E>,
    lanes: [VecDeque<Batch<E>>; 2],
    work: [u64; 2],
}

pub struct Batch<E> {
    pub events: Vec<E>,
    /// The events' bytes, back to back. One buffer crosses between cores far faster than many small allocations.
    pub bytes: Vec<u8>,
    work: u32,
}

impl<E> Default for Batch<E> {
    fn default() -> Self {
        Self { events: Vec::new(), bytes: Vec::new(), work: 0 }
    }
}

impl<E> Batch<E> {
    pub fn is_empty(&self) -> bool {
        self.events.is_empty()
    }

    /// Starts to fetch its beginning from the cache of the core that filled it.
    pub fn warm(&self) {
        self.events.iter().take(16).for_each(prefetch_whole);
        self.bytes.iter().step_by(64).take(16).for_each(prefetch);
    }

    /// Returns the work that it now holds.
    pub fn push(&mut self, work: u32, event: E, bytes: &[u8]) -> u32 {
        self.events.push(event);
        self.bytes.extend_from_slice(bytes);
        self.work += work;
        self.work
    }
}

impl<E> Inbox<E> {
    pub fn new() -> Self {
        let queues = Queues { urgent: Vec::new(), lanes: Default::default(), work: [0; 2] };
        Self { queues: Mutex::new(queues), filled: Condvar::new(), full: Box::default() }
    }

    pub fn urgent(&self, event: E) {
        self.queues.lock().urgent.push(event);
        self.filled.notify_one();
    }

    /// Whether requests that can be shed should be.
    pub fn is_full(&self, lane: Lane) -> bool {
        self.full.0[lane as usize].load(Relaxed)
    }

    /// Empties `staged`, which keeps its buffers.
    pub fn push(&self, lane: Lane, staged: &mut Batch<E>) {
        if staged.is_empty() {
            return;
        }
        let batch = Batch { events: staged.events.drain(..).collect(), bytes: staged.bytes.clone(), work: staged.work };
        staged.work = 0;
        staged.bytes.clear();
        staged.bytes.shrink_to(KEPT_BYTES);
        let mut queues = self.queues.lock();
        queues.work[lane as usize] += u64::from(batch.work);
        queues.lanes[lane as usize].push_back(batch);
        self.note_fullness(&queues);
        drop(queues);
        self.filled.notify_one();
    }

    /// Takes one turn's events, waiting until `deadline` if there are none.
    pub fn take(&self, deadline: Instant, urgent: &mut Vec<E>, batches: &mut [Vec<Batch<E>>; 2]) {
        let mut queues = self.queues.lock();
        let is_empty = |queues: &mut Queues<E>| queues.urgent.is_empty() && queues.lanes.iter().all(VecDeque::is_empty);
        if is_empty(&mut queues) && Instant::now() < deadline {
            self.filled.wait_while_until(&mut queues, is_empty, deadline);
        }
        urgent.append(&mut queues.urgent);
        let Queues { lanes, work, .. } = &mut *queues;
        for ((lane, waiting), batches) in lanes.iter_mut().zip(work).zip(batches) {
            let mut taken = 0;
            while let Some(batch) = lane.pop_front_if(|_| taken < BATCH_WORK) {
                taken += batch.work;
                batches.push(batch);
            }
            *waiting -= u64::from(taken);
        }
        self.note_fullness(&queues);
    }

    fn note_fullness(&self, queues: &Queues<E>) {
        for (full, work) in self.full.0.iter().zip(queues.work) {
            if full.load(Relaxed) != (work > MAX_LANE_WORK) {
                full.store(work > MAX_LANE_WORK, Relaxed);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heartbeat_and_a_lookup_pass_a_full_queue_of_puts() {
        let inbox = Inbox::new();
        let push = |lane, work, event, bytes: &[u8]| {
            let mut staged = Batch::default();
            staged.push(work, event, bytes);
            inbox.push(lane, &mut staged);
        };
        let take = || {
            let (mut events, mut batches) = (Vec::new(), Default::default());
            inbox.take(Instant::now(), &mut events, &mut batches);
            events.extend(batches.iter().flatten().flat_map(|batch| &batch.events));
            (events, batches.into_iter().flatten().flat_map(|batch| batch.bytes).collect::<Vec<_>>())
        };
        while !inbox.is_full(Lane::Others) {
            push(Lane::Others, BATCH_WORK / 2, "reserve", b"key");
        }
        push(Lane::Others, 1, "commit", b"");
        assert!(!inbox.is_full(Lane::Lookups));
        push(Lane::Lookups, 1, "lookup", b"");
        inbox.urgent("heartbeat");

        assert_eq!(take(), (vec!["heartbeat", "lookup", "reserve", "reserve"], b"keykey".to_vec()));
        while *take().0.last().unwrap() != "commit" {}
        assert!(!inbox.is_full(Lane::Others));
    }
}
