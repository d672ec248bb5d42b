//! The puts, repairs and drains that wait for room, in the order of their tickets.
//!
//! A waiter with a plan holds its room. Of those without, the largest in each line is next there, and younger ones leave it
//! its room too, which any older one may take. So none starves, and no two wait for each other. A waiter is known by its key, and keeps its place and its
//! plan while its client asks again. Large puts at a quota go one or two at a time, so there it keeps its turn too.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_catalog::{Name, NamespaceNumber, TenantNumber};
use kvkeep_protocol::{Few, KeyedHash, KeyedMap, TenantId, Time};
use rustc_hash::FxHashMap;

/// A waiter that has not asked again for this long, or for half of its time, has given up. A client backs off for half as long at most.
const LONGEST_ABSENCE: Duration = Duration::from_secs(1);
/// A chain that has waited this long for room to begin may be let through without.
const LONGEST_CHAIN_WAIT: Duration = Duration::from_millis(500);
/// The next chain is let through only once the last has not asked for this long.
const CHAIN_GAP: Duration = Duration::from_millis(100);
/// In about 50 MB. Past this, one that holds nothing keeps no place.
const MAX_WAITERS: usize = 1 << 18;

/// The lowest goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::primary) struct Ticket {
    /// A copy that may evict nothing, and waits for holes to be joined, goes after all puts.
    yields: bool,
    /// Its own number, or that of the ticket behind which it has joined the queue.
    place: u64,
    number: u64,
}

impl Ticket {
    pub const FIRST: Self = Self { yields: false, place: 0, number: 0 };
    pub const LAST: Self = Self { yields: true, place: u64::MAX, number: u64::MAX };

    pub fn behind(self, other: Self) -> Self {
        Self { place: other.place, ..self }
    }
}

/// What puts compete for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(in crate::primary) enum Line {
    /// The nodes' disks, or a tenant's lent ones.
    Pool(Option<TenantId>),
    /// The nodes' disks, for [slow tenants](super::stalls).
    Slow,
    Disk(NamespaceNumber),
    Index(NamespaceNumber),
    /// A disk joins its holes for one put at a time.
    Holes(NamespaceNumber),
    Quota(TenantNumber),
    /// For puts that are larger than the quota's headroom, which so hold up no smaller ones.
    LargeInQuota(TenantNumber),
    Records,
}

/// Where one copy is to go.
#[derive(Clone, Copy)]
pub(in crate::primary) struct Step {
    pub home: NamespaceNumber,
    pub has_evicted: bool,
    /// Whether whole windows of the disk have been evicted for it.
    pub has_windows: bool,
    /// Whether pinned objects are left in those, which the disk must move.
    pub has_pins_to_move: bool,
}

impl Step {
    pub fn to(home: NamespaceNumber) -> Self {
        Self { home, has_evicted: false, has_windows: false, has_pins_to_move: false }
    }
}

#[derive(Clone)]
pub(in crate::primary) struct Waiter {
    pub ticket: Ticket,
    /// Of one copy.
    pub bytes: u64,
    /// What it takes of a quota.
    pub in_quota: Option<(Line, u64)>,
    /// One for each copy if it has a plan. Otherwise they are only the disks to try first.
    pub steps: Few<Step>,
    pub has_plan: bool,
    /// The lines in which it is next.
    pub next_in: Few<Line>,
    /// Whether it waits for its turn among the large puts of its quota.
    pub awaits_large_turn: bool,
    /// The disks that could not join enough holes for it.
    pub unjoinable: Few<NamespaceNumber>,
    /// Whether its writer's own disk has declined it, so that it waits for the others.
    pub has_left_own_disk: bool,
    /// `None` once it has waited for half of its time. It then stops waiting for absent disks and for sweeps. It also goes to
    /// the back, or under overload every turn would go to a put that is about to time out.
    patient_until: Option<Time>,
    lapses: Time,
    pub since: Time,
}

impl Waiter {
    /// With no `time_left` it waits for as long as it takes.
    pub fn new(now: Time, ticket: Ticket, bytes: u64, time_left: Option<Duration>) -> Self {
        let patient_until = Some(time_left.map_or(Time(Duration::MAX), |left| now + left / 2));
        let (steps, next_in, unjoinable) = Default::default();
        Self {
            ticket,
            bytes,
            in_quota: None,
            steps,
            has_plan: false,
            next_in,
            awaits_large_turn: false,
            unjoinable,
            has_left_own_disk: false,
            patient_until,
            lapses: now,
            since: now,
        }
    }

    pub fn is_patient(&self) -> bool {
        self.patient_until.is_some()
    }

    fn large_turn(&self, name: Name) -> Option<(Line, Ticket, Option<Name>)> {
        self.in_quota.filter(|_| self.awaits_large_turn).map(|(line, _)| (line, self.ticket, Some(name)))
    }

    fn held(&self) -> impl Iterator<Item = (Line, u64)> {
        let on_disks = self.steps.iter().map(|step| (Line::Disk(step.home), self.bytes));
        on_disks.chain(self.in_quota).filter(|_| self.has_plan)
    }
}

/// The waiter that is next in a line.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::primary) struct Next {
    pub name: Name,
    pub bytes: u64,
    pub ticket: Ticket,
}

pub(in crate::primary) struct Queue {
    waiters: KeyedMap<Name, Waiter>,
    /// The bytes that plans hold.
    planned: FxHashMap<Line, u64>,
    next: BTreeMap<Line, Next>,
    large_turns: BTreeSet<(Line, Ticket, Option<Name>)>,
    /// The chain that each line last let through, and when it last asked.
    let_through: BTreeMap<Line, (Ticket, Time)>,
    last_ticket: u64,
}

impl Queue {
    pub fn new(hash_seed: u64) -> Self {
        Self {
            waiters: KeyedHash::map(hash_seed),
            planned: FxHashMap::default(),
            next: BTreeMap::new(),
            large_turns: BTreeSet::new(),
            let_through: BTreeMap::new(),
            last_ticket: 0,
        }
    }

    pub fn new_ticket(&mut self, yields: bool) -> Ticket {
        self.last_ticket += 1;
        Ticket { yields, place: self.last_ticket, number: self.last_ticket }
    }

    pub fn get(&self, name: Name) -> Option<&Waiter> {
        self.waiters.get(&name)
    }

    pub fn planned(&self, line: Line) -> u64 {
        self.planned.get(&line).copied().unwrap_or(0)
    }

    pub fn next(&self, line: Line) -> Option<Next> {
        self.next.get(&line).copied()
    }

    /// Whether an older large put waits for its turn in this line, even if its client has yet to ask again.
    pub fn is_behind(&self, line: Line, ticket: Ticket) -> bool {
        !self.large_turns.is_empty()
            && self.large_turns.range((line, Ticket::FIRST, None)..(line, ticket, None)).next().is_some()
    }

    /// Whether a chain may go on block by block, since smaller puts leave no more room than that. One does at a time, so that few are
    /// half saved. Nothing is held for it, so it costs the others nothing if its client does not come back.
    pub fn lets_through(&mut self, now: Time, line: Line, chain: &Waiter) -> bool {
        let may_go_on = match self.let_through.get(&line) {
            Some(&(ticket, _)) if ticket == chain.ticket => true,
            Some(&(_, asked)) if now < asked + CHAIN_GAP => false,
            _ => now >= chain.since + LONGEST_CHAIN_WAIT,
        };
        self.let_through.extend(may_go_on.then_some((line, (chain.ticket, now))));
        may_go_on
    }

    /// The bytes that a put with this ticket must leave to others.
    pub fn held(&self, line: Line, ticket: Ticket) -> u64 {
        // Usually nobody waits.
        if self.waiters.is_empty() {
            return 0;
        }
        let for_next = |line| self.next(line).filter(|next| next.ticket < ticket).map_or(0, |next| next.bytes);
        let for_holes = if let Line::Disk(disk) = line { for_next(Line::Holes(disk)) } else { 0 };
        self.planned(line) + for_next(line) + for_holes
    }

    /// The disks that are to join their holes.
    pub fn joining(&self) -> impl Iterator<Item = NamespaceNumber> {
        self.next.keys().filter_map(|line| if let Line::Holes(disk) = *line { Some(disk) } else { None })
    }

    /// It holds nothing until it is [kept](Self::keep) again.
    pub fn take(&mut self, name: Name) -> Option<Waiter> {
        if self.waiters.is_empty() {
            return None;
        }
        let mut waiter = self.waiters.remove(&name)?;
        if let Some(turn) = waiter.large_turn(name) {
            self.large_turns.remove(&turn);
        }
        for (line, bytes) in waiter.held() {
            self.planned.entry(line).and_modify(|planned| *planned -= bytes);
        }
        waiter
            .next_in
            .retain(|line| self.next(*line).is_some_and(|it| it.name == name) && self.next.remove(line).is_some());
        Some(waiter)
    }

    /// It becomes next in those of its lines in which no larger one is, and for holes, no older one.
    pub fn keep(&mut self, now: Time, name: Name, waiter: Waiter, time_left: Option<Duration>) {
        let lapses = now + time_left.map_or(LONGEST_ABSENCE, |left| LONGEST_ABSENCE.min(left / 2));
        if waiter.has_plan || !waiter.next_in.is_empty() || self.waiters.len() < MAX_WAITERS {
            self.insert(name, Waiter { lapses, ..waiter });
        }
    }

    fn insert(&mut self, name: Name, waiter: Waiter) {
        waiter.held().for_each(|(line, bytes)| *self.planned.entry(line).or_default() += bytes);
        self.large_turns.extend(waiter.large_turn(name));
        for &line in &waiter.next_in {
            let bytes = waiter.in_quota.filter(|&(it, _)| it == line).map_or(waiter.bytes, |(_, bytes)| bytes);
            let rank = |bytes, ticket| (Reverse(if matches!(line, Line::Holes(_)) { 0 } else { bytes }), ticket);
            if self.next(line).is_none_or(|next| rank(bytes, waiter.ticket) < rank(next.bytes, next.ticket)) {
                self.next.insert(line, Next { name, bytes, ticket: waiter.ticket });
            }
        }
        self.waiters.insert(name, waiter);
    }

    /// The disk can't join enough holes for the waiter that is next there, which so tries another.
    pub fn fail_to_join(&mut self, disk: NamespaceNumber) {
        if let Some(waiter) = self.next.remove(&Line::Holes(disk)).and_then(|next| self.waiters.get_mut(&next.name)) {
            waiter.unjoinable.push(disk);
        }
    }

    pub fn review(&mut self, now: Time) {
        let is_due = |waiter: &Waiter| waiter.lapses <= now || waiter.patient_until.is_some_and(|until| until <= now);
        let mut due =
            Vec::from_iter(self.waiters.iter().filter(|(_, it)| is_due(it)).map(|(&name, it)| (it.ticket, name)));
        due.sort_unstable();
        for (ticket, name) in due {
            let Some(mut waiter) = self.take(name).filter(|waiter| now < waiter.lapses) else { continue };
            waiter.patient_until = None;
            if !waiter.has_plan && waiter.next_in.is_empty() {
                waiter.ticket = self.new_ticket(ticket.yields);
            }
            self.insert(name, waiter);
        }
        self.let_through.retain(|_, &mut (_, asked)| now < asked + LONGEST_ABSENCE);
        self.planned.retain(|_, &mut bytes| bytes > 0);
        self.waiters.shrink_to(4 * self.waiters.len() + 1024);
    }

    /// The disk has been mounted again or forgotten. Its number may go to another disk, or to none.
    pub fn forget(&mut self, disk: NamespaceNumber) {
        let is_there = |waiter: &Waiter| waiter.steps.iter().any(|step| step.home == disk);
        for name in Vec::from_iter(self.waiters.iter().filter(|(_, it)| is_there(it)).map(|(&name, _)| name)) {
            let waiter = self.take(name).expect("it was just listed");
            self.insert(name, Waiter { steps: Few::new(), has_plan: false, next_in: Few::new(), ..waiter });
        }
    }
}
