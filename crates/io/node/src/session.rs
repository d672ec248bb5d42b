//! One peer's transfers, which all its lanes share, and their way through the schedulers.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet, HashMap},
    io, mem,
    ops::Range,
    pin::pin,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures_util::future::poll_immediate;
use kvkeep_node::Direction;
use kvkeep_protocol::{
    Principal, TenantId, Time,
    data::{Backlog, Begin, DataRequest, FromNode, HolderNews, Part, Refusal, TransferId, Write, WriteReply},
    limits::{BULK_BYTES, CHUNK_BYTES, SILENT_AFTER},
};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::{
    buffer::{LONG_SPAN, SPAN},
    peer_cache::CachedReading,
    read::Reading,
    shared::Shared,
    source::Source,
    turns::{Line, Turns},
    write::{Admitted, Writing},
};

/// A peer that leaves this many short messages unread loses its session.
const MAX_UNSENT: usize = 1 << 18;

/// The full chunks that a lane claims at once of a disk in memory. Few, so that the lanes finish a load together.
const MEMORY_SPAN: u32 = 2;

/// The full chunks in each I/O of a transfer. One I/O should be on its way while another is sent.
fn span_for(read_ahead: u32, most: u32) -> u32 {
    (read_ahead / 2).clamp(1, most)
}

/// A peer's tenant, or `None` for a node, and the number that its lanes gave.
pub(crate) type SessionName = (Option<TenantId>, u128);

pub(crate) struct Session {
    shared: Arc<Shared>,
    turns: Arc<Turns>,
    pub name: SessionName,
    peer: Principal,
    state: Mutex<State>,
    pub closed: CancellationToken,
    /// Set whenever any bytes arrive.
    pub heard: Arc<AtomicBool>,
    /// How many lanes are not being read, since their last chunk waits for the drive or the link's budget.
    held_up: AtomicUsize,
    /// Whether its latest transfer is a node's that yields to loads. Such a session has one at a time.
    is_in_background: AtomicBool,
    is_silent: AtomicBool,
}

struct State {
    transfers: HashMap<TransferId, Transfer>,
    /// For each drive, the reads that have started and have chunks that no lane has claimed, by when they are due.
    sending: BTreeMap<usize, BTreeMap<(Time, TransferId), Unclaimed>>,
    unsent: Vec<FromNode>,
    /// Each lane's signal that there may be something for it to send.
    lanes: BTreeMap<u8, Arc<Notify>>,
    /// The lanes that wait for the peer to take what they are sending, and since when.
    blocked: BTreeMap<u8, Instant>,
    /// The lanes with nothing on its way, and those of them that have been woken for a read and have yet to claim.
    idle: BTreeSet<u8>,
    called: BTreeSet<u8>,
    /// The further lanes that owe a pong.
    pinged: BTreeSet<u8>,
    /// The lanes below this one may carry chunks.
    width: u8,
    last_busy: Instant,
    has_been_used: bool,
    /// Of its reads that have not ended.
    unread_bytes: u64,
    /// How many transfers have started and not ended.
    running: usize,
    said_alive_last_tick: bool,
    /// Whether its peer answers [`FromNode::AreYouThere`], and whether it owes an answer.
    answers: bool,
    owes_answer: bool,
}

impl State {
    fn wake(&self, lanes: u8) {
        self.lanes.range(..lanes).for_each(|(_, work)| work.notify_one());
    }

    /// Wakes so many idle lanes. False if there are fewer.
    fn call(&mut self, count: usize) -> bool {
        (0..count).all(|_| {
            let Some(lane) = self.idle.range(..self.width).next().copied() else { return false };
            self.idle.remove(&lane);
            self.called.insert(lane);
            self.lanes[&lane].notify_one();
            true
        })
    }
}

struct Unclaimed {
    source: Arc<dyn Source>,
    chunks: Range<u32>,
    read_ahead: u32,
    span: u32,
}

impl Unclaimed {
    fn new(source: Arc<dyn Source>, chunks: Range<u32>, read_ahead: u32) -> Self {
        if source.is_in_memory() {
            return Self { source, chunks, read_ahead: 0, span: span_for(read_ahead, MEMORY_SPAN) };
        }
        let is_long = chunks.len() as u32 > source.shape().chunks_within(LONG_SPAN as usize * CHUNK_BYTES);
        Self { source, chunks, read_ahead, span: span_for(read_ahead, if is_long { LONG_SPAN } else { SPAN }) }
    }

    /// The chunks in one claim.
    fn at_once(&self) -> u32 {
        self.source.shape().chunks_within(self.span as usize * CHUNK_BYTES)
    }
}

/// Chunks that one lane has undertaken to send.
pub(crate) struct Claim {
    pub drive: usize,
    pub transfer: TransferId,
    pub source: Arc<dyn Source>,
    pub span: Range<u32>,
    /// What each counts for in the lane's read-ahead. An I/O counts as whole chunks, however short it is.
    pub bytes_each: usize,
    /// What all count for in their drive's budget.
    pub bytes: u32,
}

struct Transfer {
    line: Line,
    began: Instant,
    /// Zero for a write.
    read_bytes: u64,
    stage: Stage,
}

enum Stage {
    /// With the chunks that are wanted.
    WaitingRead(Arc<dyn Source>, Range<u32>),
    Read {
        due: Time,
        /// The chunks that no lane has begun to send.
        unsent: u32,
    },
    WaitingWrite(Box<Write>),
    /// Empty until it has been admitted. With each lane's unfinished part, unless that lane has it now.
    Write(Option<Arc<Admitted>>, BTreeMap<u8, Box<Writing>>),
}

impl Session {
    pub fn new(shared: Arc<Shared>, turns: Arc<Turns>, name: SessionName, peer: Principal) -> Self {
        let state = State {
            transfers: HashMap::default(),
            sending: BTreeMap::new(),
            unsent: Vec::new(),
            lanes: BTreeMap::new(),
            blocked: BTreeMap::new(),
            idle: BTreeSet::new(),
            called: BTreeSet::new(),
            pinged: BTreeSet::new(),
            width: 1,
            last_busy: Instant::now(),
            has_been_used: false,
            unread_bytes: 0,
            running: 0,
            said_alive_last_tick: false,
            answers: false,
            owes_answer: false,
        };
        Self {
            shared,
            turns,
            name,
            peer,
            state: Mutex::new(state),
            closed: CancellationToken::new(),
            heard: Arc::default(),
            held_up: AtomicUsize::new(0),
            is_in_background: AtomicBool::new(false),
            is_silent: AtomicBool::new(false),
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    fn say(&self, mut state: MutexGuard<'_, State>, message: FromNode) {
        state.unsent.push(message);
        if state.unsent.len() > MAX_UNSENT {
            self.closed.cancel();
        }
        state.wake(1);
    }

    pub fn join(&self, lane: u8) -> Arc<Notify> {
        self.state().lanes.entry(lane).or_default().clone()
    }

    pub fn pong(&self, lane: u8) {
        let mut state = self.state();
        if lane == 0 {
            return self.say(state, FromNode::Pong);
        }
        state.pinged.insert(lane);
        state.lanes.entry(lane).or_default().notify_one();
    }

    pub fn take_ping(&self, lane: u8) -> bool {
        self.state().pinged.remove(&lane)
    }

    /// A ping may be waiting behind this, and the client must not blame the path. A lane that drops it ends the session.
    pub async fn holding_up_a_lane<T>(&self, work: impl Future<Output = T>) -> T {
        self.held_up.fetch_add(1, Relaxed);
        let outcome = work.await;
        self.held_up.fetch_sub(1, Relaxed);
        outcome
    }

    /// For each write to a lane's socket. A lane that drops it ends the session.
    pub async fn waiting_for_peer<T>(&self, lane: u8, write: impl Future<Output = T>) -> T {
        let mut write = pin!(write);
        if let Some(outcome) = poll_immediate(&mut write).await {
            return outcome;
        }
        self.state().blocked.insert(lane, Instant::now());
        let outcome = write.await;
        self.state().blocked.remove(&lane);
        outcome
    }

    /// Call before sending each chunk.
    pub async fn yield_to_loads(&self, drive: usize, bytes: usize) {
        if self.is_in_background.load(Relaxed) {
            self.turns.yield_to_loads(drive, bytes).await;
        }
    }

    pub fn blocked_since(&self) -> Option<Instant> {
        self.state().blocked.values().min().copied()
    }

    pub fn set_width(&self, width: u8) {
        let mut state = self.state();
        state.width = width.max(1);
        state.wake(state.width);
    }

    pub fn hear_of_holders(&self, news: HolderNews) {
        if let Principal::Tenant(tenant) = self.peer {
            self.shared.holders.lock().unwrap().hear(tenant, news);
        }
    }

    /// The answer to a read that workers' local caches should serve instead, as the node is busy.
    fn referral(&self, begin: &Begin) -> Option<FromNode> {
        let (true, DataRequest::Read(read), &Principal::Tenant(tenant)) = (begin.may_refer, &begin.request, &self.peer)
        else {
            return None;
        };
        let drive =
            self.shared.drive(read.namespace).ok().filter(|_| read.blocks.is_valid() && begin.has_valid_range())?;
        let for_others = self.turns.all_unread_bytes().saturating_sub(self.state().unread_bytes);
        let mut holders = self.shared.holders.lock().unwrap();
        if !holders.is_busy(self.turns.now(), begin.bytes(), for_others) {
            return None;
        }
        let peers = holders.of(tenant, read.blocks.object, read.blocks.places());
        let backlog = self.turns.backlog(drive, begin.bytes()).unwrap_or(Backlog { micros: 0, own_micros: 0 });
        (!peers.is_empty()).then_some(FromNode::Referred(begin.id, backlog, peers))
    }

    pub fn begin(self: &Arc<Self>, begin: &Begin) -> io::Result<()> {
        if let Some(referral) = self.referral(begin) {
            metrics::counter!("kvkeep_node_referrals_total").increment(1);
            self.say(self.state(), referral);
            return Ok(());
        }
        let (transfer, bytes, cached) = match self.admit(begin) {
            Ok(admitted) => admitted,
            Err(refusal) => {
                let is_write = matches!(begin.request, DataRequest::Write(_));
                count_refusal(if is_write { Direction::Write } else { Direction::Read }, refusal);
                self.say(self.state(), FromNode::Ended(begin.id, Err(refusal)));
                return Ok(());
            }
        };
        let line @ (drive, _) = transfer.line;
        self.is_in_background.store(self.name.0.is_none() && begin.time_left_ms == Begin::IN_BACKGROUND, Relaxed);
        self.state().unread_bytes += transfer.read_bytes;
        let replaced = self.state().transfers.insert(begin.id, transfer);
        if replaced.is_some() {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a transfer's id was used twice"));
        }
        self.turns.step(line, |scheduler, now| scheduler.begin(now, self.name.0, self, drive, begin, bytes));
        if let Some(cached) = cached {
            let (session, id) = (Arc::downgrade(self), begin.id);
            cached.if_absent(move || _ = session.upgrade().map(|session| session.end(id, Some(Err(Refusal::Absent)))));
        }
        if bytes >= BULK_BYTES {
            self.say_if_queued(begin.id, bytes);
        }
        Ok(())
    }

    pub fn refuse_unknown(&self, id: TransferId, why: &str) {
        tracing::debug!("refused a transfer: {why}");
        self.say(self.state(), FromNode::Ended(id, Err(Refusal::Unsupported)));
    }

    fn say_if_queued(&self, id: TransferId, bytes: u64) {
        let state = self.state();
        if let Some(&Transfer { line: (drive, _), stage: Stage::WaitingRead(..), .. }) = state.transfers.get(&id)
            && let Some(backlog) = self.turns.backlog(drive, bytes)
        {
            self.say(state, FromNode::Queued(id, backlog));
        }
    }

    /// Gives a request's transfer, its bytes, and its reading if that is of the local cache. A write is checked only at its turn.
    fn admit(&self, begin: &Begin) -> Result<(Transfer, u64, Option<Arc<CachedReading>>), Refusal> {
        let request = Some(&begin.request).filter(|_| begin.has_valid_range()).ok_or(Refusal::Malformed)?;
        let to_read = |source: Arc<dyn Source>| {
            let bytes = source.footprint() * begin.chunks().len() as u64 / u64::from(source.shape().chunks());
            (Direction::Read, bytes, Stage::WaitingRead(source, begin.chunks()))
        };
        let drive = request.namespace().map_or(Ok(self.shared.cache_drive()), |disk| self.shared.drive(disk))?;
        let mut cached = None;
        let (direction, bytes, stage) = match request {
            DataRequest::Read(read) => to_read(Reading::begin_of(&self.shared, &self.peer, read, begin.bytes())?),
            DataRequest::Cached(blocks) => {
                to_read(cached.insert(CachedReading::begin(&self.shared, &self.peer, blocks)?).clone())
            }
            DataRequest::Write(write) => {
                (Direction::Write, write.grant.footprint(), Stage::WaitingWrite(Box::new(write.clone())))
            }
        };
        let read_bytes = if direction == Direction::Read { bytes } else { 0 };
        Ok((Transfer { line: (drive, direction), began: Instant::now(), read_bytes, stage }, bytes, cached))
    }

    /// It is this transfer's turn.
    pub fn start(self: &Arc<Self>, id: TransferId, due: Time, read_ahead: u32) {
        let mut state = self.state();
        let Some(Transfer { line: (drive, _), read_bytes, stage, .. }) = state.transfers.get_mut(&id) else { return };
        let (drive, bytes) = (*drive, *read_bytes);
        let started = match stage {
            Stage::WaitingRead(_, chunks) => Stage::Read { due, unsent: chunks.len() as u32 },
            _ => Stage::Write(None, BTreeMap::new()),
        };
        match mem::replace(stage, started) {
            Stage::WaitingRead(source, chunks) => {
                state.running += 1;
                let read = Unclaimed::new(source, chunks, read_ahead);
                let spans = read.chunks.len().div_ceil(read.at_once() as usize);
                state.sending.entry(drive).or_default().insert((due, id), read);
                if bytes < BULK_BYTES {
                    state.wake(1);
                } else if !state.call(spans) {
                    state.wake(state.width);
                }
            }
            Stage::WaitingWrite(write) => {
                state.running += 1;
                drop(state);
                self.give_credit(id, &write, span_for(read_ahead, SPAN));
            }
            // The peer has ended a transfer and used its id again, as the first one's turn came.
            running => *stage = running,
        }
    }

    fn give_credit(self: &Arc<Self>, id: TransferId, write: &Write, span: u32) {
        match Admitted::new(&self.shared, &self.peer, write, span) {
            Ok(admitted) => {
                let mut state = self.state();
                if let Some(Transfer { stage: Stage::Write(place @ None, _), .. }) = state.transfers.get_mut(&id) {
                    *place = Some(admitted.clone());
                }
                self.say(state, FromNode::Credit(id, true));
            }
            // Ending it here would start the next from inside this one, and a fence refuses a whole queue.
            Err(refusal) => {
                let session = self.clone();
                tokio::spawn(async move { session.end(id, Some(Err(refusal))) });
            }
        }
    }

    /// Ends a transfer, if it has not ended. `reply` is what to tell the peer, unless it is the peer that ended it.
    pub fn end(self: &Arc<Self>, id: TransferId, reply: Option<WriteReply>) {
        if let Some((line @ (drive, _), is_whole)) = self.remove(id, reply) {
            self.turns.step(line, |scheduler, now| scheduler.end(now, self, drive, id, is_whole));
        }
    }

    /// Lets others have the turn of a write whose body has reached the drive.
    pub fn end_turn(self: &Arc<Self>, id: TransferId) {
        let line = self.state().transfers.get(&id).map(|transfer| transfer.line);
        if let Some(line @ (drive, _)) = line {
            self.turns.step(line, |scheduler, now| scheduler.end(now, self, drive, id, true));
        }
    }

    /// [`Self::end`], but for telling the scheduler. Gives its line, and whether this was a read that went out whole.
    pub fn remove(&self, id: TransferId, reply: Option<WriteReply>) -> Option<(Line, bool)> {
        let mut state = self.state();
        let Transfer { line: line @ (drive, direction), began, read_bytes, stage } = state.transfers.remove(&id)?;
        state.unread_bytes -= read_bytes;
        (state.last_busy, state.has_been_used) = (Instant::now(), true);
        state.running -= usize::from(matches!(stage, Stage::Read { .. } | Stage::Write(..)));
        let mut is_whole = false;
        if let Stage::Read { due, unsent } = stage {
            state.sending.get_mut(&drive).and_then(|reads| reads.remove(&(due, id)));
            // A slow peer that gives a read up soon after its start must not pass for one that took it quickly.
            is_whole = unsent == 0 && reply.is_none();
        }
        match reply {
            Some(reply) => self.say(state, FromNode::Ended(id, reply)),
            None => drop(state),
        }
        match (direction, reply) {
            (_, Some(Err(refusal))) => count_refusal(direction, refusal),
            (Direction::Read, _) => self.shared.read_seconds.record(began.elapsed()),
            (Direction::Write, Some(Ok(()))) => self.shared.write_seconds.record(began.elapsed()),
            (Direction::Write, None) => {}
        }
        Some((line, is_whole))
    }

    /// Counts one of a read's chunks as sent. False if the read has ended, and the chunk should be dropped.
    pub fn send_chunk(&self, id: TransferId) -> bool {
        let mut state = self.state();
        let Some(Transfer { stage: Stage::Read { unsent, .. }, .. }) = state.transfers.get_mut(&id) else {
            return false;
        };
        // A peer that used the id again may get chunks of the earlier read too.
        *unsent = unsent.saturating_sub(1);
        true
    }

    /// Gives a lane its part of a write: a new one, or the one that it has put back, or else all of the write.
    /// `None` if there is no such write, or its part has been refused.
    pub fn take_writing(self: &Arc<Self>, id: TransferId, lane: u8, new: Option<Part>) -> Option<Box<Writing>> {
        let mut state = self.state();
        let Stage::Write(Some(admitted), parts) = &mut state.transfers.get_mut(&id)?.stage else { return None };
        if let Some(unfinished) = parts.remove(&lane).filter(|_| new.is_none()) {
            return Some(unfinished);
        }
        let admitted = admitted.clone();
        drop(state);
        admitted.begin_part(new).map(Box::new).inspect_err(|refusal| self.end(id, Some(Err(*refusal)))).ok()
    }

    pub fn put_back(&self, id: TransferId, lane: u8, writing: Box<Writing>) {
        if let Some(Transfer { stage: Stage::Write(_, parts), .. }) = self.state().transfers.get_mut(&id) {
            parts.insert(lane, writing);
        }
    }

    pub fn take_unsent(&self) -> Vec<FromNode> {
        mem::take(&mut self.state().unsent)
    }

    /// The next chunks of the most urgent read, among the drives that this lane may read further ahead on. `ahead` gives
    /// how many bytes it has on their way from a drive, or `None` while it waits for that drive's budget.
    ///
    /// A lane reads ahead only once no other is idle. Otherwise the first would take all of a short read, and one flow carry it.
    pub fn claim(&self, lane: u8, is_idle: bool, ahead: impl Fn(usize) -> Option<usize>) -> Option<Claim> {
        let state = &mut *self.state();
        state.called.remove(&lane);
        _ = if is_idle { state.idle.insert(lane) } else { state.idle.remove(&lane) };
        if lane >= state.width {
            // It may have been woken in another's place.
            state.wake(if state.sending.values().all(BTreeMap::is_empty) { 0 } else { state.width });
            return None;
        }
        let has_unclaimed = state.sending.values().any(|reads| !reads.is_empty());
        let others_come = has_unclaimed && !is_idle && (!state.called.is_empty() || state.call(1));
        let firsts = state.sending.iter_mut().filter_map(|(drive, reads)| Some((*drive, reads.first_entry()?)));
        let has_room = |drive, read: &Unclaimed| {
            let fits = |bytes: usize| !others_come && bytes.div_ceil(CHUNK_BYTES) as u32 + read.span <= read.read_ahead;
            ahead(drive).is_some_and(|bytes| bytes == 0 || fits(bytes))
        };
        let with_room = firsts.filter(|(drive, first)| has_room(*drive, first.get()));
        let (drive, mut first) = with_room.min_by_key(|(_, first)| *first.key())?;
        state.idle.remove(&lane);
        let (_, transfer) = *first.key();
        let read = first.get_mut();
        let source = read.source.clone();
        let shape = source.shape();
        let span = read.chunks.start..read.chunks.end.min(read.chunks.start + read.at_once());
        let bytes = span.len() * CHUNK_BYTES.min(shape.block_size as usize);
        let bytes_each = bytes.next_multiple_of(CHUNK_BYTES) / span.len();
        read.chunks.start = span.end;
        if read.chunks.is_empty() {
            first.remove();
        }
        Some(Claim { drive, transfer, source, span, bytes_each, bytes: bytes as u32 })
    }

    /// Tells a peer with transfers that the node is alive. Gives how long the session has had none.
    pub fn tick(self: &Arc<Self>, now: Instant) -> Duration {
        let mut state = self.state();
        if state.transfers.is_empty() {
            // A burst may have left the table large.
            state.transfers.shrink_to(16);
            return now - state.last_busy;
        }
        state.last_busy = now;
        // Thousands may only be waiting for their turns, and a packet to each at every tick would take a fifth of the node's CPU.
        let may_skip = state.running == 0 && state.said_alive_last_tick;
        state.said_alive_last_tick = state.unsent.is_empty() && !may_skip;
        if state.said_alive_last_tick {
            let has_heard = self.heard.swap(false, Relaxed) || self.held_up.load(Relaxed) > 0;
            // While chunks are being sent, the question could wait behind them for any time.
            let asks = state.answers && state.running == 0;
            let is_silent = asks && mem::replace(&mut state.owes_answer, true) && !has_heard;
            state.unsent.extend(asks.then_some(FromNode::AreYouThere));
            self.say(state, FromNode::Alive { has_heard });
            if is_silent {
                self.set_silent(true);
            }
        }
        Duration::ZERO
    }

    pub fn hear_answer(self: &Arc<Self>) {
        let mut state = self.state();
        (state.answers, state.owes_answer) = (true, false);
        drop(state);
        self.set_silent(false);
    }

    fn set_silent(self: &Arc<Self>, is_silent: bool) {
        if self.is_silent.swap(is_silent, Relaxed) != is_silent {
            // Read again under the scheduler's lock, since a tick and an answer may race.
            self.turns.step_all(|scheduler, now| scheduler.set_silent(now, self, self.is_silent.load(Relaxed)));
        }
    }

    /// When its last transfer ended. `None` if it has one, or its first may still be on its way.
    pub fn idle_since(&self) -> Option<Instant> {
        let state = self.state();
        let is_new = !state.has_been_used && state.last_busy.elapsed() < SILENT_AFTER;
        (state.transfers.is_empty() && state.unsent.is_empty() && !is_new).then_some(state.last_busy)
    }

    /// Every lane calls this as it ends, so nothing that a lane begins can outlive it.
    pub fn close(self: &Arc<Self>) {
        self.closed.cancel();
        let mut state = self.state();
        let ended = (mem::take(&mut state.transfers), mem::take(&mut state.sending));
        drop((state, ended));
        self.turns.step_all(|scheduler, now| scheduler.leave(now, self));
    }
}

// Schedulers know a session by its address, since a name can come back before the last lane that had it has ended.
impl Ord for Session {
    fn cmp(&self, other: &Self) -> Ordering {
        (&raw const *self).cmp(&(&raw const *other))
    }
}

impl PartialOrd for Session {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Session {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

impl Eq for Session {}

fn count_refusal(direction: Direction, refusal: Refusal) {
    let of = if direction == Direction::Read { "read" } else { "write" };
    let reason = match refusal {
        Refusal::Absent => "absent",
        Refusal::Corrupt => "corrupt",
        Refusal::NotOpen => "not_open",
        Refusal::Fenced => "fenced",
        Refusal::Overloaded => "overloaded",
        Refusal::DiskFailed => "disk_failed",
        Refusal::UnknownNamespace => "unknown_namespace",
        Refusal::Malformed => "malformed",
        Refusal::Unsupported => "unsupported",
    };
    metrics::counter!("kvkeep_node_refusals_total", "of" => of, "reason" => reason).increment(1);
}
