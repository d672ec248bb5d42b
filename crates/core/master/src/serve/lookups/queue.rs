//! The lookups that wait at a master: for a poll, and then in their [`Lines`].

use std::{collections::VecDeque, time::Duration};

use kvkeep_consensus::{LogEnd, PollReply, Polls, Round};
use kvkeep_protocol::{Address, TenantId, Time, limits::MAX_LOOKUP_WAIT, objects::Lookup};

use super::{
    Lookups, Source,
    lines::{Class, Lines},
    pauses::Pauses,
};

/// By [`Lookup::weight`]: a fraction of a millisecond of work, after which newer lookups get their chance.
const TURN_WEIGHT: usize = 256;
/// A master that has other lookups to get on with polls no more often than this.
const BUSY_POLL_PERIOD: Duration = Duration::from_millis(1);
/// The weight of one connection's unanswered lookups: 256 lone keys, or two prompts of 1,024 blocks.
const EXCESS_FROM: usize = 2048;
/// How often the lookups that are too late are dropped.
const SWEEP_PERIOD: Duration = Duration::from_millis(1);
/// How often a lookup that was put off is tried again.
const PUT_OFF_FOR: Duration = Duration::from_millis(3);

/// `T` is whatever the driver needs to reply.
pub struct LookupQueue<T> {
    lookups: Lookups,
    polls: Polls,
    pauses: Pauses,
    /// In order of arrival.
    unconfirmed: VecDeque<Waiting<T>>,
    confirmed: Lines<T>,
    next_sweep: Time,
    /// With when to try each again.
    put_off: VecDeque<(Time, Waiting<T>)>,
}

pub struct Waiting<T> {
    pub caller: T,
    pub tenant: TenantId,
    pub lookup: Lookup,
    pub arrived: Time,
    round: Round,
    is_excess: bool,
}

/// What to do now.
pub struct Turn<T> {
    /// Send each to that master, or drop it.
    pub polls: Vec<(Address, Round)>,
    /// Pass each to [`Lookups::answer`].
    pub cleared: Vec<Waiting<T>>,
    /// Tell each that the master is overloaded.
    pub dropped: Vec<Waiting<T>>,
}

impl<T> Waiting<T> {
    pub(super) fn is_too_late(&self, now: Time) -> bool {
        now - self.arrived >= MAX_LOOKUP_WAIT.min(Duration::from_millis(self.lookup.wait_ms.into()))
    }
}

impl<T> LookupQueue<T> {
    /// `random` must be new at each start.
    pub fn new(lookups: Lookups, random: u64) -> Self {
        Self {
            lookups,
            polls: Polls::new(random),
            pauses: Pauses::default(),
            unconfirmed: VecDeque::new(),
            confirmed: Lines::new(),
            next_sweep: Time::default(),
            put_off: VecDeque::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.unconfirmed.is_empty() && !self.has_confirmed() && self.put_off.is_empty()
    }

    /// Whether any lookup waits only for a turn.
    pub fn has_cleared(&self) -> bool {
        self.lookups.can_answer() && self.has_confirmed()
    }

    fn has_confirmed(&self) -> bool {
        !self.confirmed.is_empty()
    }

    /// Whether a turn might give more now than the last did, if this master's log has grown.
    pub fn awaits_log(&self) -> bool {
        self.polls.awaits_log()
    }

    /// Call it several times a second, or never. A longer gap shows that the master was [paused](Pauses).
    pub fn awake(&mut self, now: Time) {
        self.pauses.awake(now);
    }

    pub fn push(&mut self, now: Time, caller: T, tenant: TenantId, lookup: Lookup) {
        self.push_beside(0, now, caller, tenant, lookup);
    }

    /// For a lookup whose connection has `others` of this weight unanswered.
    pub fn push_beside(&mut self, others: usize, now: Time, caller: T, tenant: TenantId, mut lookup: Lookup) {
        self.pauses.discount(now, &mut lookup);
        let (round, is_excess) = (self.polls.next_round(), others >= EXCESS_FROM);
        self.unconfirmed.push_back(Waiting { caller, tenant, lookup, arrived: now, round, is_excess });
    }

    /// Takes back a lookup that could not be answered yet.
    pub fn put_off(&mut self, now: Time, waiting: Waiting<T>) {
        self.put_off.push_back((now + PUT_OFF_FOR, waiting));
    }

    pub fn poll_replied(&mut self, from: &Address, reply: PollReply) {
        self.polls.replied(from, reply);
    }

    /// Call after each push or reply, after a turn that cleared any, and every few milliseconds while any wait.
    pub fn take_turn(&mut self, now: Time) -> Turn<T> {
        let mut turn = Turn { polls: Vec::new(), cleared: Vec::new(), dropped: Vec::new() };
        turn.dropped.extend(std::iter::from_fn(|| self.unconfirmed.pop_front_if(|oldest| oldest.is_too_late(now))));
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_PERIOD;
            self.confirmed.take_too_late(now, &mut turn.dropped);
        }
        let published = self.lookups.published();
        let can_answer = !matches!(published.source, Source::Abstaining);
        if let Some(log) = published.log.as_ref().filter(|_| can_answer) {
            self.admit_confirmed(log);
            let is_due = |oldest: &Waiting<T>| !self.has_cleared() || now - oldest.arrived >= BUSY_POLL_PERIOD;
            if self.unconfirmed.front().is_some_and(is_due) {
                turn.polls = self.polls.begin(now, log);
                // A sole voter's round is over as soon as it has begun.
                self.admit_confirmed(log);
            }
        }

        let mut weight = 0;
        while weight < TURN_WEIGHT
            && let Some(waiting) = self.take_next(now, can_answer)
        {
            if waiting.is_too_late(now) {
                turn.dropped.push(waiting);
            } else {
                weight += waiting.lookup.weight();
                turn.cleared.push(waiting);
            }
        }
        turn
    }

    fn admit_confirmed(&mut self, log: &LogEnd) {
        let confirmed = self.polls.confirmed(log);
        while let Some(waiting) = self.unconfirmed.pop_front_if(|waiting| waiting.round <= confirmed) {
            match (waiting.is_excess, waiting.lookup.yields) {
                (true, _) => self.confirmed.push(Class::Excess, waiting),
                (false, true) => self.confirmed.push(Class::Yielding, waiting),
                (false, false) => self.confirmed.push(Class::Timely, waiting),
            }
        }
    }

    fn take_next(&mut self, now: Time, can_answer: bool) -> Option<Waiting<T>> {
        let due = self.put_off.pop_front_if(|(until, _)| *until <= now).map(|(_, waiting)| waiting);
        if due.is_some() || !can_answer {
            return due;
        }
        self.confirmed.pop()
    }
}
