//! One peer's transfers, which all its lanes share, and their way through the node's two schedulers.
//!
//! A session's lock and a scheduler's are never held together.

use std::{
    cmp::Ordering,
    collections::BTreeMap,
    io, mem,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use kvkeep_node::{Decision, Scheduler};
use kvkeep_protocol::{
    Principal, TenantId, Time,
    data::{Begin, DataRequest, FromNode, Refusal, TransferId, Write, WriteReply},
    limits::BULK_BYTES,
};
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::{disk_threads::Direction, read::Reading, shared::Shared, write::Writing};

/// A peer that leaves this many short messages unread loses its session.
const MAX_UNSENT: usize = 1 << 18;

pub(crate) struct Schedulers {
    origin: Instant,
    by_direction: [Mutex<Scheduler<Arc<Session>>>; 2],
}

impl Default for Schedulers {
    fn default() -> Self {
        Self { origin: Instant::now(), by_direction: Default::default() }
    }
}

impl Schedulers {
    pub fn transfers(&self) -> usize {
        self.by_direction.iter().map(|scheduler| scheduler.lock().unwrap().transfers()).sum()
    }

    /// Runs one step of a scheduler, and carries out what it decides.
    fn step(&self, direction: Direction, step: impl FnOnce(&mut Scheduler<Arc<Session>>, Time)) {
        let mut scheduler = self.by_direction[direction as usize].lock().unwrap();
        step(&mut scheduler, Time(self.origin.elapsed()));
        let decisions = scheduler.take_decisions();
        drop(scheduler);
        for decision in decisions {
            match decision {
                Decision::Start(session, id, due) => session.start(id, due),
                Decision::Refuse(session, id) => _ = session.remove(id, Some(Err(Refusal::Overloaded))),
            }
        }
    }

    pub fn tick(&self) {
        for direction in [Direction::Read, Direction::Write] {
            let has_moved = |session: &Arc<Session>| session.moved[direction as usize].swap(false, Relaxed);
            self.step(direction, |scheduler, now| scheduler.tick(now, has_moved));
        }
    }
}

/// A peer's tenant, or `None` for a node, and the number that its lanes gave.
pub(crate) type SessionName = (Option<TenantId>, u128);

pub(crate) struct Session {
    shared: Arc<Shared>,
    schedulers: Arc<Schedulers>,
    pub name: SessionName,
    peer: Principal,
    state: Mutex<State>,
    pub closed: CancellationToken,
    /// Set whenever any bytes arrive.
    pub heard: Arc<AtomicBool>,
    /// For each direction, whether a chunk has moved since the last tick.
    moved: [AtomicBool; 2],
}

struct State {
    transfers: FxHashMap<TransferId, Transfer>,
    /// The reads that have started, by when they are due, with the next chunk of each.
    sending: BTreeMap<(Time, TransferId), (Arc<Reading>, u32)>,
    unsent: Vec<FromNode>,
    /// Each lane's signal that there may be something for it to send.
    lanes: BTreeMap<u8, Arc<Notify>>,
    /// The lanes below this one may carry chunks.
    width: u8,
    last_busy: Instant,
}

impl State {
    fn wake(&self, lanes: u8) {
        self.lanes.range(..lanes).for_each(|(_, work)| work.notify_one());
    }
}

enum Transfer {
    /// With when it is due, once it has started.
    Read(Arc<Reading>, Option<Time>),
    WaitingWrite(Box<Write>, Instant),
    /// Empty while a lane has it, and from its last chunk on.
    Write(Option<Box<Writing>>, Instant),
}

impl Session {
    pub fn new(shared: Arc<Shared>, schedulers: Arc<Schedulers>, name: SessionName, peer: Principal) -> Self {
        let (transfers, sending, unsent, lanes) = Default::default();
        let state = Mutex::new(State { transfers, sending, unsent, lanes, width: 1, last_busy: Instant::now() });
        Self {
            shared,
            schedulers,
            name,
            peer,
            state,
            closed: CancellationToken::new(),
            heard: Arc::default(),
            moved: Default::default(),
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

    pub fn pong(&self) {
        self.say(self.state(), FromNode::Pong);
    }

    pub fn set_width(&self, width: u8) {
        let mut state = self.state();
        state.width = width.max(1);
        state.wake(state.width);
    }

    pub fn begin(self: &Arc<Self>, begin: &Begin) -> io::Result<()> {
        let (direction, bytes, transfer) = match &begin.request {
            DataRequest::Read(read) => match Reading::begin(&self.shared, &self.peer, read) {
                Ok(reading) => (Direction::Read, reading.footprint(), Transfer::Read(reading, None)),
                Err(refusal) => {
                    count_refusal("read", refusal);
                    self.say(self.state(), FromNode::Ended(begin.id, Err(refusal)));
                    return Ok(());
                }
            },
            DataRequest::Write(write) => {
                let transfer = Transfer::WaitingWrite(Box::new(write.clone()), Instant::now());
                (Direction::Write, write.grant.footprint(), transfer)
            }
        };
        let replaced = self.state().transfers.insert(begin.id, transfer);
        if replaced.is_some() {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a transfer's id was used twice"));
        }
        self.schedulers.step(direction, |scheduler, now| scheduler.begin(now, self.name.0, self, begin, bytes));
        Ok(())
    }

    fn start(self: &Arc<Self>, id: TransferId, due: Time) {
        let mut state = self.state();
        let State { transfers, sending, .. } = &mut *state;
        match transfers.get_mut(&id) {
            Some(Transfer::Read(reading, started @ None)) => {
                *started = Some(due);
                sending.insert((due, id), (reading.clone(), 0));
                let is_bulk = reading.footprint() >= BULK_BYTES;
                state.wake(if is_bulk { state.width } else { 1 });
            }
            Some(transfer @ &mut Transfer::WaitingWrite(_, began)) => {
                let Transfer::WaitingWrite(write, _) = mem::replace(transfer, Transfer::Write(None, began)) else {
                    return;
                };
                drop(state);
                match Writing::begin(&self.shared, &self.peer, &write) {
                    Ok(writing) => {
                        self.put_back(id, Box::new(writing));
                        self.say(self.state(), FromNode::Credit(id));
                    }
                    // Ending it here would start the next from inside this one, and a fence refuses a whole queue.
                    Err(refusal) => {
                        let session = self.clone();
                        tokio::spawn(async move { session.end(id, Some(Err(refusal))) });
                    }
                }
            }
            _ => {}
        }
    }

    /// Ends a transfer, if it has not ended. `reply` is what to tell the peer, unless it is the peer that ended it.
    pub fn end(self: &Arc<Self>, id: TransferId, reply: Option<WriteReply>) {
        if let Some(direction) = self.remove(id, reply) {
            self.end_turn(direction, id);
        }
    }

    /// Lets other transfers have this one's part of the window.
    pub fn end_turn(self: &Arc<Self>, direction: Direction, id: TransferId) {
        self.schedulers.step(direction, |scheduler, now| scheduler.end(now, self.name.0, self, id));
    }

    fn remove(&self, id: TransferId, reply: Option<WriteReply>) -> Option<Direction> {
        let mut state = self.state();
        let transfer = state.transfers.remove(&id)?;
        if let Transfer::Read(_, Some(due)) = transfer {
            state.sending.remove(&(due, id));
        }
        match reply {
            Some(reply) => self.say(state, FromNode::Ended(id, reply)),
            None => drop(state),
        }
        let is_read = matches!(transfer, Transfer::Read(..));
        match (transfer, reply) {
            (_, Some(Err(refusal))) => count_refusal(if is_read { "read" } else { "write" }, refusal),
            (Transfer::Read(reading, _), _) => reading.record_time(),
            (Transfer::Write(_, began), Some(Ok(()))) => self.shared.write_seconds.record(began.elapsed()),
            _ => {}
        }
        Some(if is_read { Direction::Read } else { Direction::Write })
    }

    pub fn has(&self, id: TransferId) -> bool {
        self.state().transfers.contains_key(&id)
    }

    pub fn moved(&self, direction: Direction) {
        self.moved[direction as usize].store(true, Relaxed);
    }

    /// Lends a write to the lane that its next chunk is arriving on.
    pub fn take_writing(&self, id: TransferId) -> Option<Box<Writing>> {
        match self.state().transfers.get_mut(&id)? {
            Transfer::Write(writing, _) => writing.take(),
            _ => None,
        }
    }

    pub fn put_back(&self, id: TransferId, writing: Box<Writing>) {
        if let Some(Transfer::Write(place @ None, _)) = self.state().transfers.get_mut(&id) {
            *place = Some(writing);
        }
    }

    pub fn take_unsent(&self) -> Vec<FromNode> {
        mem::take(&mut self.state().unsent)
    }

    /// The next chunk of the most urgent read, for a lane that has `ahead` chunks on their way from the disks.
    pub fn claim_chunk(&self, lane: u8, ahead: usize) -> Option<(TransferId, Arc<Reading>, u32)> {
        let mut state = self.state();
        let may_carry = lane < state.width;
        let mut first = state.sending.first_entry().filter(|first| may_carry && ahead < first.get().0.depth())?;
        let (id, (reading, index)) = (first.key().1, first.get().clone());
        first.get_mut().1 += 1;
        if index + 1 == reading.chunks() {
            first.remove();
        }
        Some((id, reading, index))
    }

    /// Tells a peer with transfers that the node is alive. Gives how long the session has had none.
    pub fn tick(&self, now: Instant) -> Duration {
        let mut state = self.state();
        if state.transfers.is_empty() {
            // A burst may have left the table large.
            state.transfers.shrink_to(16);
            return now - state.last_busy;
        }
        state.last_busy = now;
        if state.unsent.is_empty() {
            self.say(state, FromNode::Alive { has_heard: self.heard.swap(false, Relaxed) });
        }
        Duration::ZERO
    }

    /// Every lane calls this as it ends, so nothing that a lane begins can outlive it.
    pub fn close(self: &Arc<Self>) {
        self.closed.cancel();
        let mut state = self.state();
        let ended = (mem::take(&mut state.transfers), mem::take(&mut state.sending));
        drop((state, ended));
        for direction in [Direction::Read, Direction::Write] {
            self.schedulers.step(direction, |scheduler, now| scheduler.leave(now, self.name.0, self));
        }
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

fn count_refusal(of: &'static str, refusal: Refusal) {
    let reason = match refusal {
        Refusal::Absent => "absent",
        Refusal::Corrupt => "corrupt",
        Refusal::NotOpen => "not_open",
        Refusal::Fenced => "fenced",
        Refusal::Overloaded => "overloaded",
        Refusal::DiskFailed => "disk_failed",
        Refusal::UnknownNamespace => "unknown_namespace",
        Refusal::Malformed => "malformed",
    };
    metrics::counter!("kvkeep_node_refusals_total", "of" => of, "reason" => reason).increment(1);
}
