//! The schedulers of a node's drives, and the load that they and the drives' queues show.
//!
//! A session's lock and a scheduler's are never held together.

use std::{
    sync::{Arc, Mutex},
    time::Instant,
};

use kvkeep_node::{Decision, Direction, Scheduler};
use kvkeep_protocol::{Time, data::Refusal, mount::Load};

use crate::{session::Session, shared::Shared};

const DIRECTIONS: [Direction; 2] = [Direction::Read, Direction::Write];

/// Names one scheduler: a drive's place among the node's, and a direction.
pub(crate) type Line = (usize, Direction);

pub(crate) struct Turns {
    origin: Instant,
    by_drive: Vec<[Mutex<Scheduler<Arc<Session>>>; 2]>,
}

impl Turns {
    pub fn new(drives: usize) -> Self {
        Self { origin: Instant::now(), by_drive: (0..drives).map(|_| Default::default()).collect() }
    }

    fn now(&self) -> Time {
        Time(self.origin.elapsed())
    }

    pub fn transfers(&self) -> usize {
        self.by_drive.iter().flatten().map(|scheduler| scheduler.lock().unwrap().transfers()).sum()
    }

    /// Runs one step of a scheduler, and carries out what it decides.
    pub fn step(&self, (drive, direction): Line, step: impl FnOnce(&mut Scheduler<Arc<Session>>, Time)) {
        let mut scheduler = self.by_drive[drive][direction as usize].lock().unwrap();
        step(&mut scheduler, self.now());
        let decisions = scheduler.take_decisions();
        drop(scheduler);
        for decision in decisions {
            match decision {
                Decision::Start(session, id, due, pace) => session.start(id, due, pace),
                Decision::Refuse(session, id) => _ = session.remove(id, Some(Err(Refusal::Overloaded))),
            }
        }
    }

    pub fn step_all(&self, step: impl Fn(&mut Scheduler<Arc<Session>>, Time)) {
        for drive in 0..self.by_drive.len() {
            DIRECTIONS.into_iter().for_each(|direction| self.step((drive, direction), &step));
        }
    }

    /// Each drive's load since the last call. A backlog is its drive's if that was full, and otherwise the link's.
    pub fn measure(&self, shared: &Shared) -> Vec<Load> {
        let now = self.now();
        let mut link_backlogs = [0; 2];
        let mut drives = Vec::new();
        for (volume, schedulers) in shared.volumes.iter().zip(&self.by_drive) {
            drives.push(DIRECTIONS.map(|direction| {
                let backlog = schedulers[direction as usize].lock().unwrap().backlog(now);
                let (mut gauge, was_full) = volume.threads.measure(direction);
                if was_full {
                    gauge.queued += backlog;
                } else {
                    link_backlogs[direction as usize] += backlog;
                }
                gauge
            }));
        }
        let send = shared.sending.measure(now, link_backlogs[Direction::Read as usize]);
        let receive = shared.receiving.measure(now, link_backlogs[Direction::Write as usize]);
        drives.into_iter().map(|[read, write]| Load { send, receive, read, write }).collect()
    }
}
