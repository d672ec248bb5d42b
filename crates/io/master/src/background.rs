//! The threads that do the master's disk work and its long walks, so that the core thread never waits for either.
//!
//! The master's logic bounds how much of each it asks for, so these queues need no limit of their own.

use std::{
    io, iter,
    sync::{
        Arc,
        mpsc::{Sender, channel},
    },
    time::Instant,
};

use anyhow::Context;
use kvkeep_consensus::{LogStore, SnapshotStore, StoreBatch, TransferJob};
use kvkeep_master::{IncrementJob, Job, LoadJob, PolicyTurn, SnapshotJob, State, Task};
use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};

use crate::{
    event::{Event, Events},
    threads::Threads,
};

const MOST_JOB_THREADS: usize = 8;
/// One writes a snapshot while the other encodes it. More would take cores from the lookups in bursts.
const SNAPSHOT_WRITERS: usize = 2;

pub enum SnapshotTask {
    Write(Box<SnapshotJob>),
    Increment(Box<IncrementJob>),
    Load(Box<LoadJob>),
    /// Freeing gigabytes takes time.
    Discard(Box<State>),
}

pub struct Background {
    pub log: Sender<StoreBatch>,
    pub transfers: Sender<TransferJob>,
    pub snapshots: Sender<SnapshotTask>,
    pub jobs: Sender<Job>,
    pub policy: Sender<PolicyTurn>,
}

/// For opening the folder, and for writing and loading snapshots.
pub fn run_all(tasks: &mut [Task]) {
    tasks.par_iter_mut().with_max_len(1).for_each(|task| task());
}

impl Background {
    pub fn start(threads: &Threads, events: &Events, log: LogStore, store: SnapshotStore) -> io::Result<Self> {
        let transfer = {
            let (events, mut store) = (events.clone(), store.clone());
            move |job| {
                events.urgent(Event::Transferred(store.transfer(job).into()));
                Ok(())
            }
        };
        let snapshot = {
            let events = events.clone();
            let writers = ThreadPoolBuilder::new().num_threads(SNAPSHOT_WRITERS).thread_name(|_| "snapshot".into());
            let writers = Arc::new(writers.build().map_err(io::Error::other)?);
            move |task| run_snapshot_task(task, &store, &writers, &events)
        };
        let run = {
            let events = events.clone();
            move |job: Job| {
                events.urgent(Event::Finished(job.run().into()));
                Ok(())
            }
        };
        let run_policy = {
            let events = events.clone();
            move |turn: PolicyTurn| {
                events.urgent(Event::PolicyRan(turn.run().into()));
                Ok(())
            }
        };
        Ok(Self {
            policy: threads.pool("policy", 1, run_policy)?,
            log: start_log(threads, events.clone(), log)?,
            transfers: threads.pool("transfer", 1, transfer)?,
            // Two, so that neither an increment nor a snapshot from the primary waits for one of this master's own.
            snapshots: threads.pool("snapshot", 2, snapshot)?,
            jobs: threads.pool("job", rayon::current_num_threads().min(MOST_JOB_THREADS), run)?,
        })
    }
}

fn start_log(threads: &Threads, events: Events, mut log: LogStore) -> io::Result<Sender<StoreBatch>> {
    let ((sender, batches), seconds) = (channel(), metrics::histogram!("kvkeep_master_log_write_seconds"));
    threads.spawn("log", move || {
        for first in &batches {
            let (began, waiting) = (Instant::now(), Vec::from_iter(iter::once(first).chain(batches.try_iter())));
            // After a failed sync nothing says what the file holds, so trying again could acknowledge a lost write.
            let stored = log.write(&waiting).context("cannot write the log, so this master stops")?;
            events.urgent(Event::Stored(stored));
            seconds.record(began.elapsed());
        }
        Ok(())
    })?;
    Ok(sender)
}

fn run_snapshot_task(
    task: SnapshotTask,
    store: &SnapshotStore,
    writers: &ThreadPool,
    events: &Events,
) -> anyhow::Result<()> {
    let began = Instant::now();
    match task {
        SnapshotTask::Write(job) => events.urgent(Event::SnapshotWritten(writers.install(|| job.run(store)).into())),
        SnapshotTask::Increment(job) => {
            job.run(store);
            events.urgent(Event::IncrementWritten);
        }
        SnapshotTask::Load(job) => {
            let state = job.run(store).context("cannot load the snapshot, so this master stops")?;
            tracing::info!(took = ?began.elapsed(), "loaded a snapshot");
            events.urgent(Event::SnapshotLoaded(state.into()));
        }
        SnapshotTask::Discard(state) => drop(state),
    }
    Ok(())
}
