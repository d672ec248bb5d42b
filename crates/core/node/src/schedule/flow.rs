//! One peer's transfers on one drive, and what has been learnt of that peer's speed.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_protocol::{Time, data::TransferId, time_for};

use super::{Owner, TARGET, drive::Drive};

/// Two of the smallest blocks that engines save, so that one moves while the other's end is on its way.
pub(super) const MIN_WINDOW: u64 = 4 << 20;

/// A fast peer counts as slow once it has stayed late for this long while others were quick. The way back leads through the
/// slow peers' queue, which hardly moves unless some peer is fast. So peers that are all late together must not go there.
const BENEFIT_OF_DOUBT: Duration = Duration::from_secs(1);

/// How a peer's transfers have run lately. It moves one step at a time, so one stall makes nobody slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Pace {
    Fast,
    /// It has been quick before, and so does not queue with a crowd of newcomers that may all be slow.
    Doubted,
    New,
    Slow,
}

/// The writes likeliest to be read go first. Otherwise the earliest due does.
pub(super) type Rank = (Reverse<u8>, Time, TransferId);

pub(super) struct Transfer {
    pub rank: Rank,
    pub arrived: Time,
    pub deadline: Time,
    pub bytes: u64,
    start: Option<Start>,
}

/// How many flows of one queue have turns.
#[derive(Clone, Copy)]
pub(super) struct Company {
    pub on_drive: usize,
    pub on_link: usize,
}

#[derive(Clone, Copy)]
struct Start {
    at: Time,
    pace: Pace,
    queue: Pace,
    /// Its flow's, at that time.
    delivered: (u64, Time),
    /// Its own flow included.
    company: Company,
    /// All that its flow then had running, itself included.
    bytes_running: u64,
}

impl Transfer {
    pub fn new(rank: Rank, bytes: u64, arrived: Time, deadline: Time) -> Self {
        Self { rank, arrived, deadline, bytes: bytes.max(1), start: None }
    }

    pub fn started_after(&self, time: Time) -> bool {
        self.start.is_some_and(|start| start.at > time)
    }

    /// A queue that has just formed says nothing yet about the rate that it drains at.
    pub fn has_waited(&self, now: Time) -> bool {
        self.arrived + TARGET <= now
    }
}

/// What a transfer that has ended tells the queue that started it.
pub(super) struct Lesson {
    pub started_as: Pace,
    pub company: Company,
    pub bytes: u64,
    pub took: Duration,
    pub started: Time,
    /// Its flow was, when it started.
    pub was_fast: bool,
    pub was_late: bool,
    /// Its flow's bytes a second meanwhile. Zero if it was cut short.
    pub rate: f64,
}

pub(super) struct Flow {
    pub tenant: Owner,
    pub pace: Pace,
    /// The queue that it stands in. On a full node this follows `pace` only between calls, or a call that one queue had
    /// admitted would be cut short at the back of another.
    pub queue: Pace,
    pub is_silent: bool,
    pub waiting_bytes: u64,
    pub running_bytes: u64,
    /// How long its transfers have run for lately.
    pub typical: Option<Duration>,
    /// The mean size of those transfers.
    typical_bytes: u64,
    admitted_call: Option<u64>,
    /// The last call that was refused, and when.
    refused_call: Option<(u64, Time)>,
    transfers: BTreeMap<TransferId, Transfer>,
    waiting: BTreeSet<Rank>,
    /// It starts no transfer while it has this many bytes running.
    window: u64,
    /// The bytes of all its whole transfers, and when the last ended or it last began to move.
    delivered: (u64, Time),
    /// If it has a turn: when it took that, or last ended a transfer.
    turn: Option<Time>,
    /// The transfers that were running then share that one fault.
    demoted_at: Option<Time>,
}

/// What one of a peer's flows passes on to its flows on other drives.
#[derive(Clone, Copy)]
pub(super) struct Reputation {
    pace: Pace,
    typical: Option<Duration>,
    typical_bytes: u64,
    demoted_at: Option<Time>,
    admitted_call: Option<u64>,
    refused_call: Option<(u64, Time)>,
}

impl Flow {
    pub fn new(tenant: Owner) -> Self {
        Self {
            tenant,
            pace: Pace::New,
            queue: Pace::New,
            delivered: (0, Time::default()),
            admitted_call: None,
            refused_call: None,
            is_silent: false,
            waiting_bytes: 0,
            running_bytes: 0,
            typical: None,
            typical_bytes: 0,
            transfers: BTreeMap::new(),
            waiting: BTreeSet::new(),
            window: MIN_WINDOW,
            turn: None,
            demoted_at: None,
        }
    }

    pub fn reputation(&self) -> Reputation {
        let Self { pace, typical, typical_bytes, demoted_at, admitted_call, refused_call, .. } = *self;
        Reputation { pace, typical, typical_bytes, demoted_at, admitted_call, refused_call }
    }

    /// A flow that has transfers keeps its pace, since it is still showing it.
    pub fn adopt(&mut self, reputation: Reputation) {
        self.admitted_call = reputation.admitted_call;
        self.refused_call = reputation.refused_call;
        if self.transfers.is_empty() {
            self.pace = reputation.pace;
            self.typical = reputation.typical;
            self.typical_bytes = reputation.typical_bytes;
            self.demoted_at = reputation.demoted_at;
        }
    }

    pub fn has(&self, id: TransferId) -> bool {
        self.transfers.contains_key(&id)
    }

    pub fn ids(&self) -> Vec<TransferId> {
        self.transfers.keys().copied().collect()
    }

    pub fn transfers(&self) -> usize {
        self.transfers.len()
    }

    pub fn has_turn(&self) -> bool {
        self.turn.is_some()
    }

    pub fn turn_since(&self) -> Option<Time> {
        self.turn
    }

    pub fn first_waiting(&self) -> Option<&Transfer> {
        self.waiting.first().filter(|_| !self.is_silent).map(|(_, _, id)| &self.transfers[id])
    }

    /// A flow that has lost its turn with its window full waits only for its own peer, and is in nobody's way.
    pub fn first_in_line(&self) -> Option<&Transfer> {
        self.first_waiting().filter(|_| self.has_turn() || self.running_bytes < self.window)
    }

    /// The transfer to start, if the window has room for one.
    pub fn next(&self) -> Option<&Transfer> {
        self.first_waiting().filter(|_| self.running_bytes < self.window)
    }

    /// How long a new call would wait for this peer's own earlier ones, by Little's law.
    pub fn expected_wait(&self, now: Time, priority: Reverse<u8>) -> Duration {
        if !self.first_waiting().is_some_and(|first| first.rank.0 <= priority && first.has_waited(now)) {
            return Duration::ZERO;
        }
        // A block that is larger than the window has moved all of its bytes in its time, and not just one window's.
        let window = self.running_bytes.max(self.window).max(self.typical_bytes);
        let windows_ahead = self.waiting_bytes as f64 / window as f64;
        self.typical.unwrap_or_default().mul_f64(1.0 + windows_ahead)
    }

    /// A call's transfers are admitted or refused together, so that prefixes come whole. A later retry is judged afresh.
    pub fn verdict_on(&self, now: Time, call: u64) -> Option<bool> {
        if self.admitted_call == Some(call) {
            return Some(true);
        }
        self.refused_call.is_some_and(|(refused, at)| refused == call && now - at < TARGET).then_some(false)
    }

    pub fn refuse_call(&mut self, now: Time, call: u64) {
        if self.verdict_on(now, call).is_none() {
            self.refused_call = Some((call, now));
        }
        self.leave_the_newcomers();
    }

    pub fn add(&mut self, call: u64, transfer: Transfer) {
        self.admitted_call = Some(call);
        self.waiting.insert(transfer.rank);
        self.waiting_bytes += transfer.bytes;
        self.transfers.insert(transfer.rank.2, transfer);
    }

    pub fn start(&mut self, now: Time, id: TransferId, company: Company) {
        let transfer = self.transfers.get_mut(&id).expect("it is waiting");
        self.waiting.remove(&transfer.rank);
        self.waiting_bytes -= transfer.bytes;
        if self.running_bytes == 0 {
            self.delivered.1 = now;
        }
        self.running_bytes += transfer.bytes;
        transfer.start = Some(Start {
            at: now,
            pace: self.pace,
            queue: self.queue,
            delivered: self.delivered,
            company,
            bytes_running: self.running_bytes,
        });
        self.turn.get_or_insert(now);
    }

    pub fn remove(&mut self, id: TransferId) -> Option<Transfer> {
        let transfer = self.transfers.remove(&id)?;
        if transfer.start.is_some() {
            self.running_bytes -= transfer.bytes;
        } else {
            self.waiting.remove(&transfer.rank);
            self.waiting_bytes -= transfer.bytes;
        }
        if self.running_bytes == 0 {
            self.turn = None;
        }
        Some(transfer)
    }

    /// Whether it has ended nothing for twice as long as it should take. `typical` is that of its queue.
    pub fn has_overstayed(&self, now: Time, typical: Duration) -> bool {
        let expected = (TARGET + time_for(self.running_bytes) / 2).max(typical);
        self.turn.is_some_and(|since| now - since >= 2 * expected)
    }

    /// What it has running goes on, but keeps nobody else waiting.
    pub fn lose_turn(&mut self, now: Time, node_had_room: bool) {
        self.turn = None;
        self.window = MIN_WINDOW;
        self.demote(now, node_had_room);
        self.change_queue();
    }

    pub fn change_queue(&mut self) {
        self.queue = self.pace;
    }

    /// A crowd of peers that never get a turn must not keep every later newcomer from showing its pace.
    pub fn leave_the_newcomers(&mut self) {
        if self.pace == Pace::New && self.typical.is_none() {
            self.pace = Pace::Slow;
        }
    }

    fn demote(&mut self, now: Time, node_had_room: bool) {
        self.pace = match self.pace {
            Pace::Fast => Pace::Doubted,
            Pace::Doubted if !node_had_room => Pace::Doubted,
            Pace::Doubted if self.demoted_at.is_some_and(|at| now - at < BENEFIT_OF_DOUBT) => return,
            _ => Pace::Slow,
        };
        self.demoted_at = Some(now);
    }

    /// Takes account of a transfer that has just been removed. One that was cut short shows nothing by ending soon.
    pub fn learn(&mut self, now: Time, transfer: &Transfer, is_whole: bool, drive: &Drive) -> Option<Lesson> {
        let start = transfer.start?;
        let took = now - start.at;
        let allowed = TARGET + time_for(transfer.bytes);
        if !is_whole && took <= allowed {
            return None;
        }
        self.turn = self.turn.map(|_| now);
        self.typical_bytes = self.typical.map_or(transfer.bytes, |_| (self.typical_bytes * 3 + transfer.bytes) / 4);
        self.typical = Some(self.typical.map_or(took, |typical| (typical * 3 + took) / 4));

        // As in TCP's slow start, the window doubles or halves with each window of bytes.
        if took > allowed {
            self.window = self.window.saturating_sub(transfer.bytes / 2).max(MIN_WINDOW);
        } else if !self.waiting.is_empty() {
            self.window += transfer.bytes;
        }

        // Time spent behind the flow's own transfers says nothing of others, so judge it as if at the smallest window.
        let least_running = start.bytes_running.min(transfer.bytes.max(MIN_WINDOW)) as f64;
        let least_time = took.mul_f64(least_running / start.bytes_running as f64);
        let was_quick = least_time <= allowed && is_whole;
        if was_quick {
            self.pace = if self.pace == Pace::Slow { Pace::Doubted } else { Pace::Fast };
        } else if least_time > 2 * allowed && self.demoted_at.is_none_or(|at| at < start.at) {
            self.demote(now, drive.had_room_since(start.at));
        }

        let mut rate = 0.0;
        if is_whole {
            let (bytes_before, since) = start.delivered;
            self.delivered = (self.delivered.0 + transfer.bytes, now);
            rate = (self.delivered.0 - bytes_before) as f64 / (now - since).as_secs_f64().max(1e-6);
        }
        Some(Lesson {
            started_as: start.queue,
            company: start.company,
            bytes: transfer.bytes,
            took,
            started: start.at,
            was_fast: start.pace == Pace::Fast,
            was_late: !was_quick,
            rate,
        })
    }
}
