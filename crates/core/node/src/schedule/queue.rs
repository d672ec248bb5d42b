//! The flows of one pace. They wait in a line for each drive, and the link's queue is those lines merged.
//!
//! A flow needs a turn on its drive and one on the link, and takes both at once, so it never holds one while it waits for
//! the other. A drive that is behind sends too little to fill the link, so its flows need no turn there.
//!
//! All tenants share those turns, or enough tenants would leave everything half done again. [`Shares`] orders the tenants, and
//! ranks order each one's transfers.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    time::Duration,
};

use kvkeep_protocol::Time;

use super::{
    Owner, TARGET,
    drive::Drive,
    flow::{Company, Flow, Lesson, Rank},
    shares::Shares,
    turns::{Running, Turns},
};

pub(super) struct Queue<P> {
    /// By drive.
    lines: Vec<Line<P>>,
    link: Turns,
}

struct Line<P> {
    turns: Turns,
    running: Running,
    tenants: BTreeMap<Owner, Waiting<P>>,
    /// The tenants that have a flow ready, by their [places](Shares::place).
    order: BTreeSet<(u64, Owner)>,
    waiting_bytes: u64,
}

/// One tenant's part of a line.
struct Waiting<P> {
    /// The flows that have room to start a transfer, by that transfer's rank, with when it arrived.
    ready: BTreeMap<(Rank, P), Time>,
    /// By the priority of each flow's first.
    bytes: BTreeMap<Reverse<u8>, u64>,
}

/// Why a transfer was late, as far as the number of turns could help.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Crowding {
    /// It was on time, or its own peer was slow.
    None,
    /// Its drive was behind.
    Drive,
    /// Either may have been full.
    DriveOrLink,
}

impl<P: Ord> Line<P> {
    fn new() -> Self {
        let (turns, running, tenants, order) = Default::default();
        Self { turns, running, tenants, order, waiting_bytes: 0 }
    }

    /// The bytes that a new call would wait behind. A line that has only just formed says nothing of its rate, and gives `None`.
    fn bytes_ahead(&self, now: Time, shares: &Shares, tenant: Owner, priority: Reverse<u8>) -> Option<u64> {
        let waiting = self.tenants.get(&tenant)?;
        let ((first, _), arrived) = waiting.ready.first_key_value()?;
        if first.0 > priority || now < *arrived + TARGET {
            return None;
        }
        let own: u64 = waiting.bytes.range(..=priority).map(|(_, bytes)| bytes).sum();
        let rivals = if shares.is_light(tenant) { 0 } else { self.order.len() as u64 - 1 };
        Some(own + (own * rivals).min(self.waiting_bytes - self.waiting_bytes_of(tenant)))
    }

    fn waiting_bytes_of(&self, tenant: Owner) -> u64 {
        self.tenants.get(&tenant).map_or(0, |waiting| waiting.bytes.values().sum())
    }
}

impl<P: Ord + Clone> Queue<P> {
    pub fn new(drives: usize) -> Self {
        Self { lines: (0..drives).map(|_| Line::new()).collect(), link: Turns::default() }
    }

    pub fn enter(&mut self, shares: &Shares, drive: usize, peer: &P, flow: &Flow) {
        let line = &mut self.lines[drive];
        if flow.has_turn() {
            line.running.flows += 1;
            line.running.bytes += flow.running_bytes;
        }
        let Some(first) = flow.first_in_line() else { return };
        let new = || Waiting { ready: BTreeMap::new(), bytes: BTreeMap::new() };
        let waiting = line.tenants.entry(flow.tenant).or_insert_with(new);
        *waiting.bytes.entry(first.rank.0).or_default() += flow.waiting_bytes;
        line.waiting_bytes += flow.waiting_bytes;
        if let Some(next) = flow.next() {
            waiting.ready.insert((next.rank, peer.clone()), next.arrived);
            line.order.insert((shares.place(flow.tenant), flow.tenant));
        }
    }

    /// Undoes [`Self::enter`], of a flow that has not changed since.
    pub fn withdraw(&mut self, shares: &Shares, drive: usize, peer: &P, flow: &Flow) {
        let line = &mut self.lines[drive];
        if flow.has_turn() {
            line.running.flows -= 1;
            line.running.bytes -= flow.running_bytes;
        }
        let Some(first) = flow.first_in_line() else { return };
        let waiting = line.tenants.get_mut(&flow.tenant).expect("it has entered");
        if let Entry::Occupied(mut bytes) = waiting.bytes.entry(first.rank.0) {
            *bytes.get_mut() -= flow.waiting_bytes;
            if *bytes.get() == 0 {
                bytes.remove();
            }
        }
        line.waiting_bytes -= flow.waiting_bytes;
        if let Some(next) = flow.next() {
            waiting.ready.remove(&(next.rank, peer.clone()));
        }
        if waiting.ready.is_empty() {
            line.order.remove(&(shares.place(flow.tenant), flow.tenant));
        }
    }

    /// The tenant's place has changed.
    pub fn reorder(&mut self, shares: &Shares, tenant: Owner, before: u64) {
        for line in &mut self.lines {
            if line.order.remove(&(before, tenant)) {
                line.order.insert((shares.place(tenant), tenant));
            }
        }
    }

    /// The tenant's last peer has gone.
    pub fn forget(&mut self, tenant: Owner) {
        self.lines.iter_mut().for_each(|line| drop(line.tenants.remove(&tenant)));
    }

    /// The drive and peer of the next transfer to start. Nobody passes the first in a line until it has a turn there, nor
    /// the first on the link until it has one there. So the others' turns soon end.
    pub fn next(&self, shares: &Shares, drives: &[Drive], has_turn: impl Fn(usize, &P) -> bool) -> Option<(usize, P)> {
        let mut first_on_link: Option<(_, usize, &P, bool)> = None;
        for (drive, line) in self.lines.iter().enumerate() {
            let Some(&(place, tenant)) = line.order.first() else { continue };
            let ((rank, peer), _) = line.tenants[&tenant].ready.first_key_value().expect("it is in the order");
            let is_light = shares.is_light(tenant);
            if !line.turns.has_room_beside(line.running, is_light) && !has_turn(drive, peer) {
                continue;
            }
            if drives[drive].is_behind {
                return Some((drive, peer.clone()));
            }
            if first_on_link.is_none_or(|(first, ..)| (place, rank) < first) {
                first_on_link = Some(((place, rank), drive, peer, is_light));
            }
        }
        let (_, drive, peer, is_light) = first_on_link?;
        let may_start = self.link.has_room_beside(self.running_on_link(drives), is_light) || has_turn(drive, peer);
        may_start.then(|| (drive, peer.clone()))
    }

    /// The flows that have turns now.
    pub fn company(&self, drives: &[Drive], drive: usize) -> Company {
        Company { on_drive: self.lines[drive].running.flows, on_link: self.running_on_link(drives).flows }
    }

    /// How long a drive's transfers have run for lately. One drive of many may have had too few to show that the link is full.
    pub fn typical(&self, drives: &[Drive], drive: usize) -> Duration {
        let own = self.lines[drive].turns.typical;
        if drives[drive].is_behind { own } else { own.max(self.link.typical) }
    }

    pub fn running_bytes(&self, drive: usize) -> u64 {
        self.lines[drive].running.bytes
    }

    pub fn waiting_bytes(&self, drive: usize) -> u64 {
        self.lines[drive].waiting_bytes
    }

    /// How long a new call would wait for its turns and then take.
    pub fn expected_wait(
        &self,
        now: Time,
        shares: &Shares,
        drives: &[Drive],
        drive: usize,
        tenant: Owner,
        priority: Reverse<u8>,
    ) -> Duration {
        let bytes_ahead = |line: &Line<P>| line.bytes_ahead(now, shares, tenant, priority);
        let line = &self.lines[drive];
        let for_drive = bytes_ahead(line).map_or(Duration::ZERO, |bytes| line.turns.time_behind(bytes));
        if drives[drive].is_behind || self.link.has_room_beside(self.running_on_link(drives), false) {
            return for_drive;
        }
        let ahead = self.lines_on_link(drives).filter_map(bytes_ahead);
        let for_link = ahead.reduce(u64::saturating_add).map_or(Duration::ZERO, |bytes| self.link.time_behind(bytes));
        for_drive.max(for_link)
    }

    /// A transfer has ended.
    pub fn learn(&mut self, drives: &[Drive], drive: usize, lesson: &Lesson, crowding: Crowding) {
        let line = &mut self.lines[drive];
        line.turns.record(lesson, line.running);
        if crowding != Crowding::Drive {
            self.link.record(lesson, self.running_on_link(drives));
        }
        self.adjust_turns(drives, drive, lesson.company, crowding);
    }

    /// A flow is about to lose its turn.
    pub fn overstayed(&mut self, drives: &[Drive], drive: usize, crowding: Crowding) {
        self.adjust_turns(drives, drive, self.company(drives, drive), crowding);
    }

    fn adjust_turns(&mut self, drives: &[Drive], drive: usize, company: Company, crowding: Crowding) {
        let line = &mut self.lines[drive];
        if crowding != Crowding::None {
            line.turns.shrink_from(company.on_drive);
        } else if !line.order.is_empty() {
            line.turns.grow_from(company.on_drive);
        }

        let is_link_wanted = self.lines_on_link(drives).any(|line| !line.order.is_empty());
        match crowding {
            Crowding::DriveOrLink => self.link.shrink_from(company.on_link),
            Crowding::None if is_link_wanted => self.link.grow_from(company.on_link),
            Crowding::None | Crowding::Drive => {}
        }
    }

    fn lines_on_link<'a>(&'a self, drives: &'a [Drive]) -> impl Iterator<Item = &'a Line<P>> {
        self.lines.iter().zip(drives).filter(|(_, drive)| !drive.is_behind).map(|(line, _)| line)
    }

    fn running_on_link(&self, drives: &[Drive]) -> Running {
        let mut total = Running::default();
        for line in self.lines_on_link(drives) {
            total.flows += line.running.flows;
            total.bytes += line.running.bytes;
        }
        total
    }
}
