//! The threads that do the master's disk work and its long walks, so that the core thread never waits for either.
//!
//! The master's logic bounds how much of each it asks for, so these queues need no limit of their own.

use std::{io, sync::mpsc::Sender, time::Instant};

use anyhow::Context;
use kvkeep_consensus::{LogStore, SnapshotStore, StoreBatch, TransferJob};
use kvkeep_master::{Job, LoadJob, SnapshotJob, State};
use tokio::runtime::Builder;

use crate::{
    event::{Event, Events},
    station::{Mailbox, Rush},
    threads::Threads,
};

pub enum SnapshotTask {
    Write(SnapshotJob),
    Load(LoadJob),
    /// Freeing gigabytes takes time.
    Discard(Box<State>),
}

pub struct Background {
    pub log: Mailbox<StoreBatch>,
    pub transfers: Sender<TransferJob>,
    pub snapshots: Sender<SnapshotTask>,
    pub jobs: Sender<Job>,
}

impl Background {
    pub fn start(
        threads: &Threads,
        events: &Events,
        rush: Rush,
        log: LogStore,
        store: SnapshotStore,
        job_threads: usize,
    ) -> io::Result<Self> {
        let transfer = {
            let (events, mut store) = (events.clone(), store.clone());
            move |job| {
                events.urgent(Event::Transferred(store.transfer(job).into()));
                Ok(())
            }
        };
        let snapshot = {
            let events = events.clone();
            move |task| run_snapshot_task(task, &store, &events, job_threads)
        };
        let run = {
            let events = events.clone();
            move |job: Job| {
                events.urgent(Event::Finished(job.run().into()));
                Ok(())
            }
        };
        Ok(Self {
            log: start_log(threads, events.clone(), rush, log)?,
            transfers: threads.pool("transfer", 1, transfer)?,
            // Two, so that a snapshot from the primary need not wait for one of this master's own.
            snapshots: threads.pool("snapshot", 2, snapshot)?,
            jobs: threads.pool("job", job_threads, run)?,
        })
    }
}

fn start_log(threads: &Threads, events: Events, rush: Rush, mut log: LogStore) -> io::Result<Mailbox<StoreBatch>> {
    let seconds = metrics::histogram!("kvkeep_master_log_write_seconds");
    let write = move |batches: &mut Vec<StoreBatch>| {
        if !batches.is_empty() {
            let began = Instant::now();
            // After a failed sync nothing says what the file holds, so trying again could acknowledge a lost write.
            let stored = log.write(batches).context("cannot write the log, so this master stops")?;
            events.urgent(Event::Stored(stored));
            seconds.record(began.elapsed());
        }
        Ok(())
    };
    let mailbox = Mailbox::new();
    mailbox.serve("log", threads, &mut Builder::new_current_thread(), rush, write)?;
    Ok(mailbox)
}

fn run_snapshot_task(task: SnapshotTask, store: &SnapshotStore, events: &Events, threads: usize) -> anyhow::Result<()> {
    let began = Instant::now();
    match task {
        SnapshotTask::Write(job) => events.urgent(Event::SnapshotWritten(job.run(store).into())),
        SnapshotTask::Load(job) => {
            let crew = rayon::ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "load".into()).build()?;
            let store = store.clone();
            let state =
                crew.install(move || job.run(&store)).context("cannot load the snapshot, so this master stops")?;
            tracing::info!(took = ?began.elapsed(), "loaded a snapshot");
            events.urgent(Event::SnapshotLoaded(state.into()));
        }
        SnapshotTask::Discard(state) => drop(state),
    }
    Ok(())
}
