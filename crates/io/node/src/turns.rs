//! A node's schedulers of reads and of writes, and the load that they and the drives' queues show.
//!
//! A session's lock and a scheduler's are never held together.

use std::{
    ops::Range,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use kvkeep_node::{Decision, Direction, Scheduler};
use kvkeep_protocol::{
    Time,
    data::{Backlog, Refusal},
    mount::Load,
};

use crate::{disk_threads::DiskThreads, session::Session, shared::Shared};

const DIRECTIONS: [Direction; 2] = [Direction::Read, Direction::Write];

/// Copies wait while the loads that have yet to be sent would take longer than this.
const YIELD_FROM: Duration = Duration::from_millis(5);
/// They still get one part in this many of the link, so that a repair ends.
const LEAST_PART: f64 = 8.0;
const LONGEST_YIELD: Duration = Duration::from_millis(200);
const YIELD_STEP: Duration = Duration::from_millis(2);

/// Where a transfer waits: a drive's place among the node's, and a direction.
pub(crate) type Line = (usize, Direction);

pub(crate) struct Turns {
    origin: Instant,
    /// By [`Direction`].
    schedulers: [Mutex<Scheduler<Arc<Session>>>; 2],
    /// Of the drives that are disks. A local cache comes after them, and has none.
    device_queues: Vec<Arc<DiskThreads>>,
    /// By drive, as of the last step or tick.
    unread_bytes: Vec<AtomicU64>,
    /// Bytes a second as last measured, or zero: each drive's reads, and the link's sends.
    read_rates: Vec<AtomicU64>,
    send_rate: AtomicU64,
    /// The most that the link has lately sent in a second, whether or not it was full.
    peak_rate: AtomicU64,
    /// When the next chunk of a copy may pass though loads wait.
    next_forced: Mutex<Instant>,
}

impl Turns {
    pub fn new(shared: &Shared) -> Self {
        let drives = shared.volumes.places() + usize::from(shared.peer_cache.is_some());
        let zeros = || (0..drives).map(|_| AtomicU64::new(0)).collect();
        Self {
            origin: Instant::now(),
            schedulers: DIRECTIONS.map(|_| Mutex::new(Scheduler::new(drives))),
            device_queues: shared.volumes.queues.clone(),
            unread_bytes: zeros(),
            read_rates: zeros(),
            send_rate: AtomicU64::new(0),
            peak_rate: AtomicU64::new(0),
            next_forced: Mutex::new(Instant::now()),
        }
    }

    pub fn now(&self) -> Time {
        Time(self.origin.elapsed())
    }

    pub fn transfers(&self) -> usize {
        self.schedulers.iter().map(|scheduler| scheduler.lock().unwrap().transfers()).sum()
    }

    /// Runs a step that concerns one drive.
    pub fn step(&self, (drive, direction): Line, step: impl FnOnce(&mut Scheduler<Arc<Session>>, Time)) {
        self.step_for(drive..drive + 1, direction, step);
    }

    /// Runs a step that concerns every drive, in each direction.
    pub fn step_all(&self, step: impl Fn(&mut Scheduler<Arc<Session>>, Time)) {
        for direction in DIRECTIONS {
            self.step_for(0..self.unread_bytes.len(), direction, &step);
        }
    }

    /// Call it at each [`TRANSFER_TICK`](kvkeep_protocol::limits::TRANSFER_TICK).
    pub fn tick(&self, shared: &Shared) {
        for drive in 0..shared.volumes.places() {
            let Some(volume) = shared.volumes.get(drive).filter(|volume| !volume.is_broken()) else { continue };
            let has_paused = volume.step(|node, now| DIRECTIONS.map(|direction| node.has_paused(now, direction)));
            for direction in DIRECTIONS.into_iter().filter(|direction| has_paused[*direction as usize]) {
                self.step((drive, direction), |scheduler, now| scheduler.paused(now, drive));
            }
        }
        self.step_all(Scheduler::tick);
    }

    /// Tells a scheduler how these drives are doing, runs one step of it, and carries out what it decides.
    fn step_for(
        &self,
        drives: Range<usize>,
        direction: Direction,
        step: impl FnOnce(&mut Scheduler<Arc<Session>>, Time),
    ) {
        let mut scheduler = self.schedulers[direction as usize].lock().unwrap();
        let now = self.now();
        for drive in drives.clone() {
            let is_behind = self.device_queues.get(drive).is_some_and(|queue| queue.is_behind(direction));
            scheduler.set_behind(now, drive, is_behind);
        }
        step(&mut scheduler, now);
        if direction == Direction::Read {
            for drive in drives {
                self.unread_bytes[drive].store(scheduler.unfinished_bytes(now, drive), Relaxed);
            }
        }
        let decisions = scheduler.take_decisions();
        drop(scheduler);
        for decision in decisions {
            match decision {
                Decision::Start(session, id, due, read_ahead) => session.start(id, due, read_ahead),
                Decision::Refuse(session, id) => _ = session.remove(id, Some(Err(Refusal::Overloaded))),
            }
        }
    }

    /// For a read of so many bytes that has just joined a drive's queue. `None` until the drive or link has shown its rate.
    pub fn backlog(&self, drive: usize, bytes: u64) -> Option<Backlog> {
        let on_drive = (self.unread_bytes[drive].load(Relaxed), self.read_rates[drive].load(Relaxed));
        let on_link = (self.all_unread_bytes(), self.send_rate.load(Relaxed));
        let backlogs = [on_drive, on_link].into_iter().filter(|&(_, rate)| rate > 0).map(|(unread, rate)| {
            let micros = |bytes: u64| (bytes as f64 / rate as f64 * 1e6) as u32;
            Backlog { micros: micros(unread), own_micros: micros(bytes) }
        });
        backlogs.max_by_key(|backlog| backlog.micros)
    }

    /// Holds back so many bytes of a copy that nobody waits for, while loads need the link or the drive.
    pub async fn yield_to_loads(&self, drive: usize, bytes: usize) {
        loop {
            let (rate, loads) = (self.peak_rate.load(Relaxed).max(1) as f64, self.all_unread_bytes() as f64);
            let is_behind = || self.device_queues.get(drive).is_some_and(|queue| queue.is_behind(Direction::Read));
            if loads <= rate * YIELD_FROM.as_secs_f64() && (loads == 0.0 || !is_behind()) {
                return;
            }
            {
                let (now, mut next) = (Instant::now(), self.next_forced.lock().unwrap());
                if now >= *next {
                    let gap = Duration::from_secs_f64(LEAST_PART * bytes as f64 / rate).min(LONGEST_YIELD);
                    *next = (*next).max(now - YIELD_STEP) + gap;
                    return;
                }
            }
            tokio::time::sleep(YIELD_STEP).await;
        }
    }

    pub fn all_unread_bytes(&self) -> u64 {
        self.unread_bytes.iter().map(|bytes| bytes.load(Relaxed)).sum()
    }

    /// Each drive's load since the last call. A backlog is its drive's if that was full, and otherwise the link's.
    pub fn measure(&self, shared: &Shared) -> Vec<Load> {
        let now = self.now();
        let mut link_backlogs = [0; 2];
        let mut drives = Vec::new();
        let backlog_of = |drive, direction| self.schedulers[direction as usize].lock().unwrap().backlog(now, drive);
        for (drive, queue) in self.device_queues.iter().enumerate() {
            drives.push(DIRECTIONS.map(|direction| {
                let backlog = backlog_of(drive, direction);
                let (mut gauge, was_full) = queue.measure(direction);
                if was_full {
                    gauge.queued += backlog;
                } else {
                    link_backlogs[direction as usize] += backlog;
                }
                gauge
            }));
        }
        if shared.peer_cache.is_some() {
            link_backlogs[Direction::Read as usize] += backlog_of(shared.cache_drive(), Direction::Read);
        }
        let send = shared.sending.measure(now, link_backlogs[Direction::Read as usize]);
        let receive = shared.receiving.measure(now, link_backlogs[Direction::Write as usize]);
        self.send_rate.store(send.rate, Relaxed);
        let peak = self.peak_rate.load(Relaxed);
        self.peak_rate.store(if send.rate > 0 { send.rate } else { send.moved.max(peak - peak / 64) }, Relaxed);
        self.read_rates.iter().zip(&drives).for_each(|(rate, [read, _])| rate.store(read.rate, Relaxed));
        drives.into_iter().map(|[read, write]| Load { send, receive, read, write, ..Load::default() }).collect()
    }
}
