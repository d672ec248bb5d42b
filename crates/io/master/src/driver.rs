//! The core thread. It owns the [`Master`], feeds it events a batch at a time, and hands its effects to other threads.
//!
//! Invariant: it decides nothing, and touches no socket. It writes a file only once, to adopt a copied folder.

use std::{
    collections::BTreeMap,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::Context;
use kvkeep_master::{Effect, Master};
use kvkeep_net::Endpoint;
use kvkeep_protocol::{Address, ConnectionId, Time};
use tokio::sync::mpsc::UnboundedSender;

use crate::{
    background::{Background, SnapshotTask},
    event::{Event, Events, Received},
    identity::Renewer,
    lookups::LookupService,
    peers::Peers,
    pulse::Progress,
    spinning::Batch,
    uptime::time_suspended,
};

/// A batch costs a log entry, messages to the standbys and several wake-ups, however small it is. So when one has more
/// than a lone caller's few events, the next is left to gather until this long after it began. No lookup waits for that.
const BATCH_PERIOD: Duration = Duration::from_micros(500);
const FEW_EVENTS: usize = 2;
/// A batch that takes this long is logged.
const LONG_PAUSE: Duration = Duration::from_millis(50);

pub struct Driver {
    pub master: Master,
    /// When the master's clock read zero.
    pub started: Instant,
    pub tick: Duration,
    pub events: Events,
    pub endpoint: Endpoint,
    /// To the task that sends to clients, nodes and operators.
    pub replies: UnboundedSender<Vec<Effect>>,
    pub peers: Arc<Peers>,
    pub lookups: Arc<LookupService>,
    pub progress: Progress,
    pub batch: Batch,
    pub background: Background,
    /// The connection that each peer last spoke on. The end of one that it has replaced says nothing of the peer.
    pub peer_connections: BTreeMap<Address, ConnectionId>,
    pub identity: Renewer,
}

impl Driver {
    /// Returns only with an error.
    pub fn run(mut self) -> anyhow::Result<()> {
        let busy = metrics::counter!("kvkeep_master_busy_microseconds_total");
        let (mut events, mut next_tick) = (Vec::new(), Instant::now());
        loop {
            let has_more = self.events.take(next_tick, &mut events);
            let waited = self.progress.wait_for_links();
            if waited >= LONG_PAUSE {
                tracing::warn!(?waited, "the links to the other masters were held up");
            }
            self.batch.begin(self.master.announced().leads.is_some());
            let began = Instant::now();
            let (now, wall) = (Time(began - self.started), kvkeep_host::wall_clock());
            self.master.set_time_suspended(now, time_suspended());
            self.master.set_wall_clock(now, wall);
            let count = events.len();
            events.drain(..).for_each(|event| self.handle(now, event));
            let is_tick_due = began >= next_tick;
            if is_tick_due {
                next_tick = began + self.tick;
                self.on_tick(now, wall);
            }
            self.flush(now)?;
            if is_tick_due {
                self.progress.note_tick(began);
            }
            if self.master.consensus().has_backlog() {
                next_tick = began;
            }
            let took = began.elapsed();
            busy.increment(took.as_micros() as u64);
            if took >= LONG_PAUSE {
                metrics::counter!("kvkeep_master_long_pauses_total").increment(1);
                tracing::warn!(?took, "requests waited for a long pause");
            }
            if count > FEW_EVENTS && !has_more && next_tick > began {
                thread::sleep(BATCH_PERIOD.saturating_sub(took));
            }
        }
    }

    fn handle(&mut self, now: Time, event: Event) {
        match event {
            Event::Process(connection, process) => self.master.learn_process(connection, process),
            Event::TenantName(name) => self.master.learn_tenant_name(name),
            Event::Release(connection, peer, release) => self.master.learn_release(connection, peer, release),
            Event::Connected(connection, principal) => self.master.connected(connection, principal),
            Event::Message(Received { connection, from, message, arrived, .. }) => {
                let waited = now - Time(arrived - self.started);
                self.master.receive_from(now, connection, &from, message, waited);
            }
            Event::Closed(connection) => self.master.closed(connection),
            Event::Peer(connection, from, message, _) => {
                self.master.peer_message(now, &from, *message);
                self.peer_connections.insert(from, connection);
            }
            Event::PeerClosed(connection, from) => {
                if self.peer_connections.get(&from) == Some(&connection) {
                    self.peer_connections.remove(&from);
                    self.master.peer_closed(now, &from);
                }
            }
            Event::Stored(stored) => self.master.stored(now, stored),
            Event::Transferred(done) => self.master.transferred(now, *done),
            Event::Finished(finished) => self.master.finished(now, *finished),
            Event::PolicyRan(done) => self.master.policy_ran(now, *done),
            Event::SnapshotWritten(written) => self.master.snapshot_written(*written),
            Event::IncrementWritten => self.master.increment_written(),
            Event::SnapshotLoaded(state) => {
                let replaced = self.master.snapshot_loaded(*state);
                _ = self.background.snapshots.send(SnapshotTask::Discard(replaced.into()));
            }
            Event::SnapshotWanted => self.master.snapshot_now(),
            Event::Busy(busy, stolen) => self.master.set_busy(now, busy, stolen),
            Event::Status(asker) => _ = asker.try_send(self.master.status()),
        }
    }

    fn on_tick(&mut self, now: Time, wall: Duration) {
        self.master.tick(now, wall);
        // If it serves, the log has committed whatever doubt this folder gave rise to.
        if !self.master.announced().abstains {
            self.identity.caught_up(self.master.catalog().doubts().names_witnesses());
        }
        self.peers.keep_only(self.master.consensus().peers());
        self.peers.note_lag(|master| self.master.consensus().lags(master));
        if let Some(cluster) = self.master.announced().cluster {
            self.endpoint.set_cluster(cluster);
        }
    }

    /// A send fails only if its thread has ended, and that thread has already asked the process to stop.
    fn flush(&mut self, now: Time) -> anyhow::Result<()> {
        let (peers, background) = (&self.peers, &self.background);
        let effects = Vec::from_iter(self.master.flush(now).context("cannot apply the log, so this master stops")?);
        if !self.master.consensus().is_copied() {
            self.identity.adopt_copy().context("cannot renew the data directory's identity, so this master stops")?;
        }
        let mut replies = Vec::with_capacity(effects.len());
        for effect in effects {
            match effect {
                Effect::Send(..) | Effect::Dump { .. } => replies.push(effect),
                Effect::SendToPeer { to, message } => peers.send(to, message),
                Effect::Store(batch) => _ = background.log.send(batch),
                Effect::Transfer(job) => _ = background.transfers.send(*job),
                Effect::Run(job) => _ = background.jobs.send(*job),
                Effect::RunPolicy(turn) => _ = background.policy.send(turn),
                Effect::WriteSnapshot(job) => _ = background.snapshots.send(SnapshotTask::Write(job)),
                Effect::WriteIncrement(job) => _ = background.snapshots.send(SnapshotTask::Increment(job)),
                Effect::LoadSnapshot(job) => _ = background.snapshots.send(SnapshotTask::Load(job)),
            }
        }
        self.lookups.log_grew();
        if !replies.is_empty() {
            _ = self.replies.send(replies);
        }
        Ok(())
    }
}
