//! The master process: sockets, threads and files round [`kvkeep_master::Master`].
//!
//! ```text
//! connections ─▶ lookups, which poll other masters over the peer links
//! connections ──────┐                  ┌─▶ connections
//! peer links ───────┼─▶ inbox ─▶ core ─┼─▶ peer links
//! background ───────┘                  └─▶ background: log, snapshots, transfers, jobs
//! ```
//!
//! | Threads | Job |
//! |---|---|
//! | `accept` | Accept connections and do handshakes |
//! | `io` | Serve clients and nodes, and answer lookups. There are three for every four cores, and at most 12 |
//! | `core` | Grants every put and applies the log. A lookup waits only for the entries that it is applying |
//! | `policy` | Ranks blocks and chooses victims. Only a put that finds no room waits for it |
//! | `peer`, `pulse` | Keep the links to other masters, and repeat heartbeats. They run at a higher priority if that is allowed |
//! | `log`, `snapshot`, `load`, `transfer`, `job`, `dump` | Disk work, and whatever walks a whole namespace |
//! | `memory` | Gives free memory back to the kernel |

mod args;
mod background;
mod busy;
mod connections;
mod driver;
mod dumps;
mod event;
mod folder;
#[doc(hidden)]
pub mod identity;
mod inbox;
mod large_replies;
mod listener;
mod lookups;
mod memory;
mod peers;
mod places;
mod pulse;
mod relay;
mod spinning;
mod threads;
mod uptime;

use std::{
    convert::Infallible,
    io,
    os::fd::RawFd,
    sync::{Arc, mpsc::sync_channel},
    thread,
    time::{Duration, Instant},
};

pub use args::Args;
pub use kvkeep_master::quotas_in_backup;
use kvkeep_master::{Config, Master};
use kvkeep_net::{Endpoint, Role};
use kvkeep_protocol::Time;
pub use memory::Allocator;
pub use peers::Frame as PeerFrame;
use rustix::io::fcntl_dupfd_cloexec;
use signal_hook::{
    consts::{SIGINT, SIGTERM, SIGUSR1},
    iterator::Signals,
};
use tokio::{
    net::TcpListener,
    runtime::{Builder, Handle, Runtime},
    sync::{mpsc::unbounded_channel, oneshot},
    task::JoinSet,
};

use crate::{
    background::Background,
    connections::Connections,
    driver::Driver,
    dumps::Dumps,
    event::{Event, Events},
    inbox::SharedInbox,
    listener::{Listener, SPARE_CONNECTIONS},
    lookups::LookupService,
    peers::Peers,
    places::Places,
    pulse::Progress,
    relay::Relay,
    spinning::Batch,
    threads::Threads,
};

/// Descriptors kept for files, runtimes and dials, so that no number of connections can keep the log from a new file.
const OWN_DESCRIPTORS: usize = 80;
const MOST_LOADERS: usize = 16;
const CLOSING_TIME: Duration = Duration::from_millis(100);
/// Several rounds of the other masters' dials. Every start of a sole master waits this long.
const DIALLED_WITHIN: Duration = Duration::from_millis(300);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// Runs until SIGTERM or SIGINT, or a failure. The process must exit afterwards: some threads are left running.
pub fn run(args: Args) -> anyhow::Result<()> {
    let config = Config { run_all: background::run_all, ..args.config()? };
    let cores = thread::available_parallelism()?.get();
    let share = |eighths: usize| (cores * eighths / 8).clamp(1, 2 * eighths);
    // The first is for handshakes, so that a storm of them delays no request, and no request delays the last.
    let [accept, io, peer] = [("accept", share(2)), ("io", share(6)), ("peer", 1)].map(start_runtime);
    let (runtime, io, peer) = (accept?, io?, peer?);
    // A master that is loading has nothing else to do. This fails only if the pool exists, as it may in a test.
    let _ = rayon::ThreadPoolBuilder::new()
        .num_threads(cores.min(MOST_LOADERS))
        .thread_name(|_| "load".into())
        .build_global();
    let (events, (threads, mut failures)): (Events, _) = (Arc::new(SharedInbox::new()), Threads::new());
    let stop = watch_signals(&threads, events.clone())?;
    let batch = Batch::default();
    busy::start(&threads, events.clone(), cores, spinning::Watch::new(batch.clone()))?;
    let outcome = runtime.block_on(async {
        tokio::select! {
            Err(error) = serve(args, config, threads.clone(), events, batch, io.handle(), peer.handle()) => return Err(error),
            Some(error) = failures.recv() => return Err(error),
            Ok(()) = stop => {}
        }
        tracing::info!("stopping");
        Ok(())
    });
    // A closed link is what starts the election, and the kernel would free gigabytes before it closed any.
    [peer, io].into_iter().for_each(|runtime| runtime.shutdown_timeout(CLOSING_TIME));
    runtime.shutdown_background();
    outcome
}

fn start_runtime((name, threads): (&str, usize)) -> io::Result<Runtime> {
    Builder::new_multi_thread().thread_name(name).worker_threads(threads).max_blocking_threads(8).enable_all().build()
}

async fn serve(
    args: Args,
    mut config: Config,
    threads: Threads,
    events: Events,
    batch: Batch,
    io: &Handle,
    peer: &Handle,
) -> anyhow::Result<Infallible> {
    let security = args.security.security().with_cluster_name(config.consensus.name);
    let endpoint = Endpoint::new(&security, Role::Master(config.consensus.me.clone()))?;
    config.consensus.name = endpoint.given_name();
    let places = connection_limit(args.max_connections)?;
    let socket = endpoint.bind(args.listen.as_str())?;
    socket.set_nonblocking(true)?;
    // These threads end with their work. The runtime's would linger.
    let (dir, (done, opening)) = (args.dir.clone(), oneshot::channel());
    thread::Builder::new().spawn(move || make_room_for_descriptors(places))?;
    thread::Builder::new().spawn(move || drop(done.send(folder::open(&dir))))?;
    let (opened, is_copied) = opening.await??;
    config.consensus.is_copied = is_copied;
    config.consensus.dialled_within = DIALLED_WITHIN;
    tracing::info!(listen = %args.listen, name = %config.consensus.me, max_connections = places, "master started");

    memory::start(&threads)?;
    let (replies, turns) = unbounded_channel();
    let progress = Progress::new(config.consensus.timings);
    let peers = Peers::new(endpoint.clone(), peer.clone(), progress.clone());
    peer.spawn(progress.clone().watch_links());
    let repeating = peers.clone();
    pulse::start(&threads, config.consensus.timings.heartbeat, move || repeating.repeat_heartbeats())?;
    let tick = config.consensus.timings.tick();
    let mut master = Master::new(config, opened.restored, rand::random(), Time::default(), kvkeep_host::wall_clock());
    let started = Instant::now();
    uptime::boot().into_iter().for_each(|boot| master.set_boot(boot));
    let lookups = LookupService::new(master.lookups(), peers.clone(), started);
    let driver = Driver {
        tick,
        master,
        started,
        lookups: lookups.clone(),
        events: events.clone(),
        endpoint: endpoint.clone(),
        replies,
        peers: peers.clone(),
        progress,
        batch,
        background: Background::start(&threads, &events, opened.log, opened.snapshots)?,
        peer_connections: Default::default(),
        identity: identity::Renewer::start(&threads, args.dir, is_copied)?,
    };
    if let Some(cluster) = driver.master.announced().cluster {
        if let Some(given) = endpoint.given_name().filter(|&given| given != cluster.name()) {
            let own = cluster.name();
            anyhow::bail!(
                "the data directory belongs to the cluster named {own}, but --masters or the credential names {given}. If the \
                 directory is the right one, list the masters as {own}@HOST:PORT,... or run `kvkeep credentials renew --cluster {own}`"
            );
        }
        endpoint.set_cluster(cluster);
    }
    let relay = Relay::new(peers.clone());
    let connections = Connections::new(events.clone(), lookups.clone(), peers.clone(), relay.clone());
    let mut tasks = JoinSet::new();
    tasks.spawn_on(relay.run(), io);
    tasks.spawn_on(connections.clone().send_all(turns, Dumps::start_threads(&threads)?), io);
    for _ in 0..io.metrics().num_workers() {
        tasks.spawn_on(lookups.clone().run(), io);
    }
    threads.spawn("core", move || driver.run())?;

    let asked = events.clone();
    let _web = kvkeep_telemetry::serve_master(&endpoint, move || {
        let (asker, answer) = sync_channel(1);
        asked.urgent(Event::Status(asker));
        answer.recv_timeout(STATUS_TIMEOUT).ok()
    })?;
    let (io_runtime, peer_runtime, places) = (io.clone(), peer.clone(), Places::new(places));
    let peers =
        Arc::new(peers::Receiver { events, peers, lookups, connections: connections.clone(), io_runtime: io.clone() });
    let listener = Listener { endpoint, peers, connections, io_runtime, peer_runtime, places };
    tokio::select! {
        never = listener.run(TcpListener::from_std(socket)?) => Ok(never),
        Some(Err(panic)) = tasks.join_next() => Err(panic.into()),
    }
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
    let files = kvkeep_host::open_file_limit();
    let reserved = OWN_DESCRIPTORS + SPARE_CONNECTIONS + kvkeep_telemetry::web_descriptors();
    anyhow::ensure!(files > reserved, "a master needs more than {reserved} open files: raise `ulimit -n`");
    Ok((files - reserved).min(wanted as usize))
}
