//! Decides which transfers run now.
//!
//! Reads and writes have separate streams, so a load never waits for a save's. Each node may hold only some of them,
//! and a transfer that is overdue stops counting, so frozen nodes delay only the calls that need them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_protocol::{Address, NamespaceId, Time, data::DataRequest, limits::CHUNK_BYTES};

use crate::{
    CallId, Effect, Failure, Job, JobId, Settings,
    lag::Lags,
    timing::{Typical, WATCH_PERIOD},
    window::Window,
};

const READ: usize = 0;
const WRITE: usize = 1;
/// The least time that a read may take, and that a write may make no progress, before it is overdue.
const MIN_PATIENCE: [Duration; 2] = [Duration::from_millis(40), Duration::from_millis(500)];
/// How long a node that failed or was slow is the last choice.
const SUSPECT_FOR: Duration = Duration::from_secs(1);
/// Streams in use, overdue ones included, as a multiple of the setting. It bounds the driver's threads.
const OVERDUE_FACTOR: usize = 4;
/// A node with this many overdue reads gets no more. They would only share its bandwidth more thinly, so that none
/// finished in time, and nor would a copy to another node.
const MAX_OVERDUE_READS: usize = 2;
/// A read that takes this long makes its load late, however used to that the client has become.
const CRAWLING_AFTER: Duration = Duration::from_millis(100);
/// Longer than any backlog of reads that are not postponed.
const POSTPONED_BY: Duration = Duration::from_secs(3600);
/// Saves keep this many streams while loads wait for theirs, or for the same node.
const WRITES_UNDER_LOAD: usize = 2;
/// Small reads share a stream up to the size of the least piece, since a round trip costs more than their bytes.
const MAX_SHARED_READS: usize = 64;
/// A read is outpaced once it has taken this many times as long, for its size, as one from another node.
const OUTPACED_BY: f64 = 8.0;
/// How much longer a read may run before it shows crowding, while most are prompt. It covers a few resent packets.
const STRAGGLER_FACTOR: u32 = 3;
/// A watch that comes this late shows that the client's own machine is busy.
const LATE_WATCH: Duration = Duration::from_millis(5);

pub(crate) struct Streams {
    settings: Settings,
    jobs: BTreeMap<JobId, Transfer>,
    /// Only nodes with transfers.
    nodes: BTreeMap<Address, Node>,
    suspects: BTreeMap<Address, Time>,
    lags: Lags,
    window: Window,
    /// The streams in use, each named by its first job.
    running: BTreeMap<JobId, Stream>,
    /// For reads and for writes: the streams in use that are not overdue.
    counted: [usize; 2],
    typical: [Typical; 2],
    last_id: u64,
    watch_at: Option<Time>,
}

struct Transfer {
    call: CallId,
    buffer: usize,
    address: Address,
    namespace: NamespaceId,
    kind: usize,
    due: Time,
    /// Its place in the queue: when it is due, unless it was postponed.
    turn: Time,
    bytes: u64,
    /// Its node's `blamed` when it was queued.
    blamed_before: Duration,
    /// `None` while it is queued.
    stream: Option<JobId>,
}

struct Stream {
    address: Address,
    kind: usize,
    jobs: usize,
    began: Time,
    /// When a read began, or a write last moved.
    since: Time,
    overdue: bool,
    bytes: u64,
    /// Seconds a byte, of the last transfer of its kind with another node to end while this one ran.
    rival_pace: Option<f64>,
}

#[derive(Default)]
struct Node {
    queued: [BTreeMap<(Time, JobId), DataRequest>; 2],
    running: [usize; 2],
    overdue: [usize; 2],
    bytes: u64,
    last_written: Time,
    /// When it last sent part of a read.
    last_heard: Time,
    /// For how long it has had a read overdue through its own fault.
    blamed: Duration,
}

impl Node {
    fn is_behind_with_reads(&self) -> bool {
        self.overdue[READ] > 0 || !self.queued[READ].is_empty()
    }

    fn is_clogged(&self, kind: usize, streams_per_node: usize) -> bool {
        self.overdue[kind] >= if kind == READ { MAX_OVERDUE_READS.min(streams_per_node) } else { streams_per_node }
    }
}

impl Streams {
    pub fn new(settings: Settings) -> Self {
        Self {
            settings,
            jobs: BTreeMap::new(),
            nodes: BTreeMap::new(),
            suspects: BTreeMap::new(),
            lags: Lags::default(),
            window: Window::new(settings.streams),
            running: BTreeMap::new(),
            counted: [0; 2],
            typical: Default::default(),
            last_id: 0,
            watch_at: None,
        }
    }

    pub fn queue(&mut self, call: CallId, buffer: usize, address: Address, request: DataRequest, due: Time) -> JobId {
        self.last_id += 1;
        let id = JobId(self.last_id);
        let (kind, namespace, bytes) = match &request {
            DataRequest::Read(read) => {
                (READ, read.namespace, read.identity.size.min(u64::from(read.chunks) * CHUNK_BYTES as u64))
            }
            DataRequest::Write(write) => (WRITE, write.grant.namespace, write.identity.size),
        };
        let node = self.nodes.entry(address.clone()).or_default();
        node.queued[kind].insert((due, id), request);
        node.bytes += bytes;
        let blamed_before = node.blamed;
        self.jobs.insert(
            id,
            Transfer { call, buffer, address, namespace, kind, due, turn: due, bytes, blamed_before, stream: None },
        );
        id
    }

    /// Starts queued transfers, the earliest due first, while there are streams for them.
    pub fn dispatch(&mut self, now: Time, out: &mut Vec<Effect>) {
        let Settings { streams, streams_per_node, .. } = self.settings;
        let mut limit = streams;
        for kind in [READ, WRITE] {
            if kind == WRITE {
                limit = limit.min(self.window.size());
            }
            while self.running.len() < 2 * streams * OVERDUE_FACTOR {
                let must_yield = kind == WRITE && self.counted[WRITE] >= WRITES_UNDER_LOAD;
                let ready = self.nodes.values().filter(|node| {
                    let has_room = node.running[kind] < streams_per_node && !node.is_clogged(kind, streams_per_node);
                    has_room && !(must_yield && node.is_behind_with_reads())
                });
                let Some(&(_, first)) = ready.filter_map(|node| node.queued[kind].keys().next()).min() else { break };
                if self.counted[kind] >= limit {
                    limit = WRITES_UNDER_LOAD.min(streams);
                    break;
                }
                self.start_stream(now, first, out);
            }
        }
    }

    /// Starts the job at the head of a node's queue, and any small reads right behind it.
    fn start_stream(&mut self, now: Time, first: JobId, out: &mut Vec<Effect>) {
        let Transfer { kind, ref address, .. } = self.jobs[&first];
        let mut stream = Stream {
            address: address.clone(),
            kind,
            jobs: 0,
            began: now,
            since: now,
            overdue: false,

            bytes: 0,
            rival_pace: None,
        };
        let node = self.nodes.get_mut(address).expect("every transfer has its node");
        while let Some(head) = node.queued[kind].first_entry() {
            let id = head.key().1;
            let transfer = self.jobs.get_mut(&id).expect("it is queued");
            let fits = stream.bytes + transfer.bytes <= u64::from(self.settings.min_piece_chunks) * CHUNK_BYTES as u64;
            if id != first && !(kind == READ && fits && stream.jobs < MAX_SHARED_READS) {
                break;
            }
            transfer.stream = Some(first);
            stream.jobs += 1;
            stream.bytes += transfer.bytes;
            let (call, buffer, address) = (transfer.call, transfer.buffer, stream.address.clone());
            out.push(Effect::Start(Job { id, stream: first, call, buffer, address, request: head.remove() }));
        }
        node.running[kind] += 1;
        self.counted[kind] += 1;
        self.running.insert(first, stream);
        self.watch_at.get_or_insert(now + WATCH_PERIOD);
    }

    /// Puts a queued transfer behind all that are not postponed.
    pub fn postpone(&mut self, id: JobId) {
        let Some(transfer) = self.jobs.get_mut(&id) else { return };
        let queued = &mut self.nodes.get_mut(&transfer.address).expect("every transfer has its node").queued;
        if let Some(request) = queued[transfer.kind].remove(&(transfer.turn, id)) {
            transfer.turn = transfer.due + POSTPONED_BY;
            queued[transfer.kind].insert((transfer.turn, id), request);
        }
    }

    pub fn is_running(&self, id: JobId) -> bool {
        self.stream_of(id).is_some()
    }

    fn stream_of(&self, id: JobId) -> Option<&Stream> {
        self.running.get(&self.jobs.get(&id)?.stream?)
    }

    pub fn progressed(&mut self, now: Time, id: JobId) {
        let Some(stream) = self.jobs.get(&id).and_then(|job| self.running.get_mut(&job.stream?)) else { return };
        match stream.kind {
            WRITE => stream.since = now,
            _ => self.nodes.get_mut(&stream.address).expect("every stream has its node").last_heard = now,
        }
    }

    /// The call and buffer of a transfer that has ended, unless it was stopped first.
    pub fn finished(
        &mut self,
        now: Time,
        id: JobId,
        result: Result<(), Failure>,
        own_disk: Option<NamespaceId>,
    ) -> Option<(CallId, usize)> {
        let &Stream { began, since, bytes, overdue, .. } = self.stream_of(id)?;
        let took = now - since;
        let transfer = self.remove(id)?;
        match result {
            Ok(()) => {
                // Capped, so that one node waking from a freeze does not teach the client to wait that long.
                let sample = took.min(self.patience(transfer.kind));
                self.typical[transfer.kind].observe(sample);
                if let Some(node) = self.nodes.get_mut(&transfer.address) {
                    *if transfer.kind == WRITE { &mut node.last_written } else { &mut node.last_heard } = now;
                }
                if transfer.kind == WRITE {
                    self.window.written(now);
                } else if !overdue {
                    self.lags.credit(&transfer.address);
                }
                // The client's own disk is no measure of a node across a network, and nor is a body that fits in a burst.
                if Some(transfer.namespace) != own_disk && bytes > CHUNK_BYTES as u64 {
                    let others = self
                        .running
                        .values_mut()
                        .filter(|other| other.kind == transfer.kind && other.address != transfer.address);
                    others.for_each(|other| other.rival_pace = Some((now - began).as_secs_f64() / bytes as f64));
                }
            }
            Err(Failure::Broken) => self.suspect(now, transfer.address),
            Err(Failure::Refused(_)) => {}
        }
        Some((transfer.call, transfer.buffer))
    }

    pub fn stop(&mut self, id: JobId, out: &mut Vec<Effect>) {
        if self.stream_of(id).is_some() {
            out.push(Effect::Stop(id));
        }
        self.remove(id);
    }

    fn remove(&mut self, id: JobId) -> Option<Transfer> {
        let transfer = self.jobs.remove(&id)?;
        let node = self.nodes.get_mut(&transfer.address).expect("every transfer has its node");
        node.bytes -= transfer.bytes;
        if let Some(first) = transfer.stream {
            let stream = self.running.get_mut(&first).expect("a stream lasts as long as its jobs");
            stream.jobs -= 1;
            if stream.jobs == 0 {
                node.running[stream.kind] -= 1;
                node.overdue[stream.kind] -= usize::from(stream.overdue);
                self.counted[stream.kind] -= usize::from(!stream.overdue);
                self.running.remove(&first);
            }
        } else {
            node.queued[transfer.kind].remove(&(transfer.turn, id));
        }
        if node.running == [0; 2] && node.queued.iter().all(BTreeMap::is_empty) {
            self.nodes.remove(&transfer.address);
        }
        Some(transfer)
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.watch_at
    }

    /// Finds the transfers that have become overdue.
    pub fn tick(&mut self, now: Time) {
        let Some(due) = self.watch_at.filter(|at| *at <= now) else { return };
        self.watch_at = (!self.running.is_empty()).then(|| now + WATCH_PERIOD);
        let overdue = self.running.iter().filter(|(_, stream)| self.has_outlasted(now, stream, 0));
        let mut blamed = BTreeSet::new();
        for first in overdue.map(|(first, _)| *first).collect::<Vec<_>>() {
            let stream = self.running.get_mut(&first).expect("just listed");
            if !std::mem::replace(&mut stream.overdue, true) {
                self.counted[stream.kind] -= 1;
                self.nodes.get_mut(&stream.address).expect("every stream has its node").overdue[stream.kind] += 1;
            }
            let address = stream.address.clone();
            if now - due < LATE_WATCH && stream.kind == READ && self.is_to_blame(now, &self.running[&first]) {
                let node = self.nodes.get_mut(&address).expect("every stream has its node");
                if blamed.insert(address.clone()) {
                    node.blamed += WATCH_PERIOD;
                }
                // A read also waits in the queue, behind others that are overdue.
                let waited = |job: &Transfer| (node.blamed - job.blamed_before).min(now - job.due);
                self.lags.blame(now, address.clone(), self.jobs.get(&first).map(waited).unwrap_or_default());
            }
            self.suspect(now, address);
        }
    }

    /// Whether a stream's node is silent, or outpaced by another.
    fn is_to_blame(&self, now: Time, stream: &Stream) -> bool {
        let moved = if stream.kind == READ { self.nodes[&stream.address].last_heard } else { stream.since };
        let is_outpaced = |pace| (now - stream.began).as_secs_f64() > OUTPACED_BY * pace * stream.bytes as f64;
        now - moved > self.patience(stream.kind) || stream.rival_pace.is_some_and(is_outpaced)
    }

    /// Narrows the window of writes if this transfer has run for longer than `limit`, on a node that is no worse than
    /// the others. A full link slows most reads, and lost packets only some, so a read that stands out gets longer.
    pub fn check_crowding(&mut self, now: Time, id: JobId, limit: Duration) {
        let Some(stream) = self.stream_of(id) else { return };
        let stands_out = stream.kind == READ && self.typical[READ].0 < limit;
        let limit = if stands_out { limit * STRAGGLER_FACTOR } else { limit };
        if now - stream.began > limit && !self.is_to_blame(now, stream) {
            self.window.crowded(now);
        }
    }

    /// See [`Lags`].
    pub fn lag(&self, now: Time, node: &Address) -> Duration {
        self.lags.of(now, node)
    }

    fn patience(&self, kind: usize) -> Duration {
        MIN_PATIENCE[kind].max(self.typical[kind].0 * 4)
    }

    /// Whether a running transfer has outlasted the client's patience, which doubles with each earlier try.
    pub fn is_overdue(&self, now: Time, id: JobId, tries: u32) -> bool {
        self.stream_of(id).is_some_and(|stream| self.has_outlasted(now, stream, tries))
    }

    fn has_outlasted(&self, now: Time, stream: &Stream, tries: u32) -> bool {
        let patience = self.patience(stream.kind) * (1 << tries.min(10));
        // A disk that is finishing other writes is busy rather than stalled, and starting over would add to its load.
        let is_busy = stream.kind == WRITE && now - self.nodes[&stream.address].last_written < patience;
        now - stream.since > patience * if is_busy { 4 } else { 1 }
    }

    /// Whether a transfer waits for a stream to a node that has too many overdue ones of that kind.
    pub fn is_stuck_in_queue(&self, id: JobId) -> bool {
        let waiting = self.jobs.get(&id).filter(|transfer| transfer.stream.is_none());
        waiting.is_some_and(|job| self.nodes[&job.address].is_clogged(job.kind, self.settings.streams_per_node))
    }

    /// Whether a read has run for too long by any standard, or waits behind overdue ones and is that far past due.
    pub fn is_crawling(&self, now: Time, id: JobId) -> bool {
        let queued_since = || self.is_stuck_in_queue(id).then(|| self.jobs[&id].due);
        self.stream_of(id).map(|stream| stream.since).or_else(queued_since).is_some_and(|at| at + CRAWLING_AFTER <= now)
    }

    fn suspect(&mut self, now: Time, address: Address) {
        self.suspects.retain(|_, until| *until > now);
        self.suspects.insert(address, now + SUSPECT_FOR);
    }

    pub fn is_suspect(&self, now: Time, address: &Address) -> bool {
        self.suspects.get(address).is_some_and(|until| *until > now)
    }

    /// The bytes that this client has yet to move to or from a node.
    pub fn backlog(&self, address: &Address) -> u64 {
        self.nodes.get(address).map_or(0, |node| node.bytes)
    }

    /// How many chunks one read should ask for, in a call of `bytes`: few enough that the call fills several streams
    /// and a more urgent one soon gets a turn, and enough that the request's round trip is a small part of its time.
    pub fn piece_chunks(&self, bytes: u64) -> u32 {
        let share = bytes.div_ceil((self.settings.streams_per_node * CHUNK_BYTES) as u64);
        (share.min(self.settings.max_piece_chunks.into()) as u32).max(self.settings.min_piece_chunks)
    }
}
