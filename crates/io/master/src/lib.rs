//! The master process: sockets, threads and files round [`kvkeep_master::Master`].
//!
//! ```text
//! shards ───────────┐                  ┌─▶ shards ─▶ clients and nodes
//! peer links ───────┼─▶ inbox ─▶ core ─┼─▶ peer links
//! background ───────┘                  └─▶ background: log, snapshots, transfers, jobs
//! ```

mod args;
mod background;
mod crew;
mod driver;
mod dumps;
mod event;
mod folder;
mod inbox;
mod listener;
mod memory;
mod peers;
mod reader;
mod sealer;
mod shards;
mod station;
mod threads;

use std::{
    convert::Infallible,
    io,
    os::fd::RawFd,
    sync::{Arc, mpsc::sync_channel},
    thread,
    time::{Duration, Instant},
};

pub use args::Args;
use kvkeep_master::{Config, Master};
use kvkeep_net::{Endpoint, Role};
use kvkeep_protocol::Time;
pub use memory::Allocator;
use rustix::{
    io::fcntl_dupfd_cloexec,
    process::{Resource, getrlimit},
};
use signal_hook::{
    consts::{SIGINT, SIGTERM, SIGUSR1},
    iterator::Signals,
};
use tokio::{
    net::TcpListener,
    runtime,
    sync::{Semaphore, oneshot},
};

use crate::{
    background::Background,
    driver::{Driver, unix_seconds},
    event::{Event, Events},
    inbox::Inbox,
    listener::{Listener, SPARE_CONNECTIONS},
    peers::Peers,
    sealer::Sealer,
    shards::{Replies, Shards},
    station::Rush,
    threads::Threads,
};

/// Descriptors kept for files, runtimes and dials, so that no number of connections can keep the log from a new file.
const OWN_DESCRIPTORS: u64 = 80;
/// One serves some 60,000 requests a second, and takes three descriptors.
const MAX_SHARDS: usize = 12;
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// Runs until SIGTERM or SIGINT, or a failure. The process must exit afterwards: some threads are left running.
pub fn run(args: Args) -> anyhow::Result<()> {
    let config = Config { run_all: crew::run_all, ..args.config()? };
    let cores = thread::available_parallelism()?.get();
    let runtime = runtime::Builder::new_multi_thread()
        .thread_name("greeter")
        .worker_threads((cores / 8).clamp(1, 4))
        .max_blocking_threads(8)
        .enable_all()
        .build()?;
    let (events, (threads, mut failures)): (Events, _) = (Arc::new(Inbox::new()), Threads::new());
    let stop = watch_signals(&threads, events.clone())?;
    let outcome = runtime.block_on(async {
        tokio::select! {
            Err(error) = serve(args, config, threads.clone(), events, cores) => return Err(error),
            Some(error) = failures.recv() => return Err(error),
            Ok(()) = stop => {}
        }
        tracing::info!("stopping");
        Ok(())
    });
    runtime.block_on(threads.close_sockets());
    runtime.shutdown_background();
    outcome
}

async fn serve(
    args: Args,
    config: Config,
    threads: Threads,
    events: Events,
    cores: usize,
) -> anyhow::Result<Infallible> {
    // How many threads each kind of parallel work gets.
    let share = (cores / 4).clamp(1, 8);
    let endpoint = Endpoint::new(&args.security.security(), Role::Master(config.consensus.me.clone()))?;
    let places = connection_limit(args.max_connections)?;
    let socket = endpoint.bind(args.listen.as_str())?;
    socket.set_nonblocking(true)?;
    tokio::task::spawn_blocking(move || make_room_for_descriptors(places));
    let opened = tokio::task::spawn_blocking(move || folder::open(&args.dir)).await??;
    tracing::info!(listen = %args.listen, name = %config.consensus.me, max_connections = places, "master started");

    let rush = Rush::default();
    memory::start(&threads, rush.clone())?;
    let shards = Shards::start((cores * 3 / 8).clamp(1, MAX_SHARDS), &threads, &events, &rush)?;
    let peers = Peers::start(endpoint.clone(), &threads, rush.clone())?;
    let peer_runtime = peers.runtime.clone();
    let driver = Driver {
        tick: config.consensus.timings.tick(),
        master: Master::new(config, opened.restored, rand::random(), Time::default(), unix_seconds()),
        started: Instant::now(),
        events: events.clone(),
        endpoint: endpoint.clone(),
        replies: Replies::new(shards.clone()),
        sealer: Sealer::start(&threads, shards.clone(), rush.clone())?,
        peers,
        background: Background::start(&threads, &events, rush.clone(), opened.log, opened.snapshots, share)?,
        rush,
        peer_connections: Default::default(),
    };
    if let Some(cluster) = driver.master.announced().cluster {
        endpoint.set_cluster(cluster);
    }
    let lookups = driver.master.lookups();
    crew::spawn_core(&threads, share.min(4), move || driver.run())?;

    let asked = events.clone();
    let _web = kvkeep_telemetry::serve_master(&endpoint, move || {
        let (asker, answer) = sync_channel(1);
        asked.urgent(Event::Status(asker));
        answer.recv_timeout(STATUS_TIMEOUT).ok()
    })?;
    let listener =
        Listener { endpoint, events: events.clone(), shards, lookups, peer_runtime, places: Semaphore::new(places) };
    Ok(listener.run(TcpListener::from_std(socket)?).await)
}

/// SIGUSR1 asks for a snapshot. The receiver hears of a signal to stop.
fn watch_signals(threads: &Threads, events: Events) -> io::Result<oneshot::Receiver<()>> {
    let (mut signals, (stop, stopped)) = (Signals::new([SIGTERM, SIGINT, SIGUSR1])?, oneshot::channel());
    threads.spawn("signals", move || {
        signals.forever().take_while(|&signal| signal == SIGUSR1).for_each(|_| events.urgent(Event::SnapshotWanted));
        let _ = stop.send(());
        Ok(())
    })?;
    Ok(stopped)
}

/// The kernel doubles its table of descriptors on demand, and each time stops whoever asked for tens of milliseconds.
fn make_room_for_descriptors(connections: usize) {
    let _ = fcntl_dupfd_cloexec(io::stderr(), connections.min(1 << 16) as RawFd);
}

/// How many connections the limit on open files leaves room for.
fn connection_limit(wanted: u32) -> anyhow::Result<usize> {
    let reserved = OWN_DESCRIPTORS + SPARE_CONNECTIONS as u64;
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    anyhow::ensure!(files > reserved, "a master needs more than {reserved} open files: raise `ulimit -n`");
    Ok((files - reserved).min(wanted.into()) as usize)
}
