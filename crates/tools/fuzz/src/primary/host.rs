//! One real master on a folder in memory, whose log, jobs and eviction policy can each be held up.

use std::{mem, sync::Arc, time::Duration};

use kvkeep_consensus::{LogStore, MemoryFolder, Opened, SnapshotStore, StoreBatch};
use kvkeep_master::{Config, Effect, Job, Master, PolicyTurn};
use kvkeep_protocol::{ConnectionId, Time, control::FromMaster};

/// Which of the master's other threads are stuck.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stuck {
    pub log: bool,
    pub jobs: bool,
    pub policy: bool,
}

pub struct Host {
    pub master: Master,
    pub now: Time,
    pub stuck: Stuck,
    config: Config,
    folder: MemoryFolder,
    log: LogStore,
    snapshots: SnapshotStore,
    unstored: Vec<StoreBatch>,
    jobs: Vec<Job>,
    policy_turns: Vec<PolicyTurn>,
}

fn wall(now: Time) -> Duration {
    Duration::from_secs(1_800_000_000) + now.0
}

impl Host {
    pub fn start(config: Config, folder: MemoryFolder, now: Time) -> Self {
        let Opened { log, snapshots, restored } =
            kvkeep_consensus::open(Arc::new(folder.clone())).expect("its files open");
        let mut seed = [0; 32];
        seed[..16].copy_from_slice(&now.0.as_nanos().to_le_bytes());
        Self {
            master: Master::new(config.clone(), restored, seed, now, wall(now)),
            now,
            stuck: Stuck::default(),
            config,
            folder,
            log,
            snapshots,
            unstored: Vec::new(),
            jobs: Vec::new(),
            policy_turns: Vec::new(),
        }
    }

    /// Whatever has not reached the log's disk is lost.
    pub fn restart(&mut self) {
        *self = Self::start(self.config.clone(), self.folder.clone(), self.now + Duration::from_millis(1));
    }

    pub fn tick(&mut self, elapsed: Duration) {
        self.now = self.now + elapsed;
        self.master.tick(self.now, wall(self.now));
    }

    /// Lets each thread that is not stuck take a step, and then flushes. Gives what the master sent, or `None` if there
    /// was nothing to do. `watch` sees each entry as it is applied.
    pub fn turn(&mut self, watch: &mut impl FnMut(u64, &[u8])) -> Option<Vec<(ConnectionId, FromMaster)>> {
        let mut is_busy = self.run_threads();
        let effects: Vec<_> = self.master.flush_watching(self.now, watch).expect("it reads its own log").collect();
        let mut sent = Vec::new();
        for effect in effects {
            is_busy = true;
            match effect {
                Effect::Send(connection, message) => sent.push((connection, message)),
                Effect::Store(batch) => self.unstored.push(batch),
                Effect::Run(job) => self.jobs.push(*job),
                Effect::RunPolicy(turn) => self.policy_turns.push(turn),
                Effect::WriteSnapshot(job) => self.master.snapshot_written(job.run(&self.snapshots)),
                Effect::WriteIncrement(job) => {
                    job.run(&self.snapshots);
                    self.master.increment_written();
                }
                Effect::LoadSnapshot(job) => {
                    self.master.snapshot_loaded(job.run(&self.snapshots).expect("it reads its own snapshot"));
                }
                _ => {}
            }
        }
        is_busy.then_some(sent)
    }

    fn run_threads(&mut self) -> bool {
        let batches = if self.stuck.log { Vec::new() } else { mem::take(&mut self.unstored) };
        let jobs = if self.stuck.jobs { Vec::new() } else { mem::take(&mut self.jobs) };
        let turns = if self.stuck.policy { Vec::new() } else { mem::take(&mut self.policy_turns) };
        let has_work = batches.len() + jobs.len() + turns.len() > 0;
        if !batches.is_empty() {
            self.master.stored(self.now, self.log.write(&batches).expect("the folder works"));
        }
        jobs.into_iter().for_each(|job| self.master.finished(self.now, job.run()));
        turns.into_iter().for_each(|turn| self.master.policy_ran(self.now, turn.run()));
        has_work
    }
}
