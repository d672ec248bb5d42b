//! The core thread. It owns the [`Master`], feeds it events a batch at a time, and hands its effects to other threads.
//!
//! Invariant: it touches no socket and no file, and decides nothing.

use std::{
    collections::BTreeMap,
    mem, thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::Context;
use borsh::BorshDeserialize;
use kvkeep_master::{Effect, Master};
use kvkeep_net::Endpoint;
use kvkeep_protocol::{Address, ConnectionId, Time, control::ToMaster};

use crate::{
    background::{Background, SnapshotTask},
    event::{Event, Events},
    inbox::Batch,
    peers::Peers,
    sealer::Sealer,
    shards::{Outgoing, Replies},
    station::{NAP, Rush, Sleepers},
};

/// A batch that takes this long is logged.
const LONG_PAUSE: Duration = Duration::from_millis(50);

pub struct Driver {
    pub master: Master,
    /// When the master's clock read zero.
    pub started: Instant,
    pub tick: Duration,
    pub events: Events,
    pub endpoint: Endpoint,
    pub rush: Rush,
    pub replies: Replies,
    pub sealer: Sealer,
    pub peers: Peers,
    pub background: Background,
    /// The connection that each peer last spoke on. The end of one that it has replaced says nothing of the peer.
    pub peer_connections: BTreeMap<Address, ConnectionId>,
}

pub fn unix_seconds() -> u32 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs().try_into().unwrap_or(u32::MAX))
}

impl Driver {
    /// Returns only with an error.
    pub fn run(mut self) -> anyhow::Result<()> {
        kvkeep_host::run_promptly();
        let busy = metrics::counter!("kvkeep_master_busy_microseconds_total");
        let (mut urgent, mut batches) = (Vec::new(), Default::default());
        let (mut last_tick, mut next_tick, mut requests) = (Instant::now(), Instant::now(), 0);
        loop {
            let rush = self.rush.is_on();
            self.events.take(if rush { last_tick } else { next_tick }, &mut urgent, &mut batches);
            let began = Instant::now();
            if urgent.is_empty() && batches.iter().all(Vec::is_empty) && began < next_tick {
                thread::sleep(NAP);
                continue;
            }
            let now = Time(began - self.started);
            let [lookups, others] = &mut batches;
            let answers_due = !urgent.is_empty() && !others.is_empty();
            urgent.drain(..).for_each(|event| self.handle(now, event, &mut &[][..]));
            requests += self.handle_all(now, lookups);
            if rush && answers_due {
                // So that confirmed lookups, and the next quorum check, do not wait for this turn's puts.
                self.flush(now, Sleepers::default())?;
            }
            requests += self.handle_all(now, others);
            let mut sleepers = Sleepers::default();
            if began >= next_tick {
                self.rush.observe(mem::take(&mut requests), began - last_tick);
                (last_tick, next_tick) = (began, began + self.tick);
                self.on_tick(now, &mut sleepers);
            }
            self.flush(now, sleepers)?;
            if self.master.consensus().has_backlog() {
                next_tick = began;
            }
            let took = began.elapsed();
            busy.increment(took.as_micros() as u64);
            if took >= LONG_PAUSE {
                metrics::counter!("kvkeep_master_long_pauses_total").increment(1);
                tracing::warn!(?took, "requests waited for a long pause");
            }
        }
    }

    /// Returns how many events there were.
    fn handle_all(&mut self, now: Time, batches: &mut Vec<Batch<Event>>) -> usize {
        let mut count = 0;
        batches.iter().take(32).for_each(Batch::warm);
        for batch in batches.drain(..) {
            count += batch.events.len();
            let mut bytes = &batch.bytes[..];
            batch.events.into_iter().for_each(|event| self.handle(now, event, &mut bytes));
        }
        count
    }

    fn handle(&mut self, now: Time, event: Event, bytes: &mut &[u8]) {
        match event {
            Event::TenantName(name) => self.master.learn_tenant_name(name),
            Event::Connected(connection, principal) => self.master.connected(connection, principal),
            Event::Request(connection, principal) => {
                let message = ToMaster::deserialize(bytes).expect("a reader checked it");
                self.master.receive_from(now, connection, &principal, message);
            }
            Event::Node(connection, message) => self.master.receive(now, connection, *message),
            Event::Closed(connection) => self.master.closed(connection),
            Event::Peer(connection, from, message) => {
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
            Event::SnapshotWritten(written) => self.master.snapshot_written(*written),
            Event::SnapshotLoaded(state) => {
                let replaced = self.master.snapshot_loaded(*state);
                _ = self.background.snapshots.send(SnapshotTask::Discard(replaced.into()));
            }
            Event::SnapshotWanted => self.master.snapshot_now(),
            Event::Status(asker) => _ = asker.try_send(self.master.status()),
            Event::Marker(connection, reader) => self.replies.push(connection, Outgoing::Reached(reader)),
            Event::PeerMarker(reader) => _ = reader.send(()),
        }
    }

    fn on_tick(&mut self, now: Time, sleepers: &mut Sleepers) {
        self.master.tick(now, unix_seconds());
        self.peers.keep_only(self.master.consensus().peers(), sleepers);
        if let Some(cluster) = self.master.announced().cluster {
            self.endpoint.set_cluster(cluster);
        }
    }

    /// A send fails only if its thread has ended, and that thread has already asked the process to stop.
    fn flush(&mut self, now: Time, mut sleepers: Sleepers) -> anyhow::Result<()> {
        let Self { replies, sealer, peers, background, .. } = self;
        for effect in self.master.flush(now).context("cannot apply the log, so this master stops")? {
            match effect {
                Effect::Send(connection, message) => replies.send(connection, &message),
                Effect::SendFrames(frames) => replies.send_frames(frames),
                Effect::SendGrants(grants) => sealer.send(grants, replies, &mut sleepers),
                Effect::Dump { connection, request, image } => {
                    replies.push(connection, Outgoing::Dump(request, image.into()));
                }
                Effect::SendToPeer { to, message } => peers.send(to, message, &mut sleepers),
                Effect::Store(batch) => background.log.post(batch, &mut sleepers),
                Effect::Transfer(job) => _ = background.transfers.send(job),
                Effect::Run(job) => _ = background.jobs.send(job),
                Effect::WriteSnapshot(job) => _ = background.snapshots.send(SnapshotTask::Write(job)),
                Effect::LoadSnapshot(job) => _ = background.snapshots.send(SnapshotTask::Load(job)),
            }
        }
        replies.flush(&mut sleepers);
        Ok(())
    }
}
