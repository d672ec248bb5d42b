//! Why objects are being copied, and which may be next.
//!
//! Repairs have places of their own, so nothing else holds them up. Draining disks take turns at the other places, and so do the
//! copies that only add a rack. Those get just a few while any object waits for a repair, since they share the nodes' links and drives.
//! See journal/repairs-before-drains.md.

use std::collections::{BTreeMap, VecDeque};

use kvkeep_catalog::{Name, NamespaceNumber};
use kvkeep_protocol::probe::{self, Guard};

/// For repairs, and as many again for the reasons that take turns.
const PLACES: usize = 32;
const PLACES_BESIDE_REPAIRS: usize = 4;
/// Half of the copies that one node makes at a time.
pub(super) const PLACES_FOR_TRIALS: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reason {
    /// The object lacks a copy that it asked for.
    Repair,
    /// A repair or drain from [sources](super::sources) that may fail.
    Trial,
    /// Its copies share a rack, or it is a [shared head](super::heads).
    Rack,
    Drain(NamespaceNumber),
    /// A [kept](super::kept) object leaves a lent disk.
    ToNode,
    /// A copy leaves a [crowded](super::evening) disk.
    Evening,
    /// A copy [moves](super::moves) within its disk.
    Holes,
    /// It [relieves](super::relief) this disk.
    Spare(NamespaceNumber),
}

impl Reason {
    /// Whether the copy takes the place of one on another disk that could stay. Its failure is then no problem.
    pub fn relocates(self) -> bool {
        matches!(self, Self::ToNode | Self::Evening)
    }

    fn takes_turns(self) -> bool {
        matches!(self, Self::Rack | Self::Drain(_))
    }
}

#[derive(Default)]
pub(super) struct Jobs {
    /// Each object whose copy is under way, from its order until the log's verdict.
    reasons: BTreeMap<Name, Reason>,
    /// These found no room yet. They keep their places, and are tried again next round.
    postponed: Vec<(Name, Reason)>,
    /// The places that both take. No count is zero.
    taken: BTreeMap<Reason, usize>,
    /// The objects that wait for a place. No queue is empty.
    queues: BTreeMap<Reason, VecDeque<Name>>,
    last_served: Option<Reason>,
}

impl Jobs {
    pub fn reason(&self, name: Name) -> Option<Reason> {
        self.reasons.get(&name).copied()
    }

    pub fn len(&self) -> usize {
        self.reasons.len()
    }

    pub fn count(&self, reason: Reason) -> usize {
        self.taken.get(&reason).copied().unwrap_or(0)
    }

    /// Those for which a copy is under way or postponed.
    pub fn active_reasons(&self) -> impl Iterator<Item = Reason> {
        self.taken.keys().copied()
    }

    pub fn begin(&mut self, name: Name, reason: Reason) {
        self.end(name);
        self.reasons.insert(name, reason);
        *self.taken.entry(reason).or_default() += 1;
    }

    pub fn end(&mut self, name: Name) -> Option<Reason> {
        self.reasons.remove(&name).inspect(|&reason| self.free_place(reason))
    }

    fn free_place(&mut self, reason: Reason) {
        let left = self.taken.remove(&reason).expect("it has a place") - 1;
        self.taken.extend((left > 0).then_some((reason, left)));
    }

    pub fn postpone(&mut self, name: Name, reason: Reason) {
        self.postponed.push((name, reason));
        *self.taken.entry(reason).or_default() += 1;
    }

    pub fn has_postponed(&self) -> bool {
        !self.postponed.is_empty()
    }

    pub fn resume_postponed(&mut self) {
        while let Some((name, reason)) = self.postponed.pop() {
            self.free_place(reason);
            self.queue(reason).push_front(name);
        }
    }

    /// The caller must add an object to it.
    pub fn queue(&mut self, reason: Reason) -> &mut VecDeque<Name> {
        self.queues.entry(reason).or_default()
    }

    pub fn queued(&self, reason: Reason) -> usize {
        self.queues.get(&reason).map_or(0, VecDeque::len)
    }

    pub fn all_queued(&self) -> usize {
        self.queues.values().map(VecDeque::len).sum()
    }

    pub fn clear_queue(&mut self, reason: Reason) {
        self.queues.remove(&reason);
    }

    pub fn has_place(&self, reason: Reason) -> bool {
        let in_turns = || self.taken.range(Reason::Rack..Reason::ToNode).map(|it| it.1).sum::<usize>();
        match reason {
            Reason::Trial => self.count(reason) < PLACES_FOR_TRIALS,
            _ if probe::broken(Guard::RepairsBeforeDrains) => self.count(Reason::Repair) + in_turns() < PLACES,
            Reason::Repair => self.count(reason) < PLACES,
            _ => {
                let places = if self.queued(Reason::Repair) > 0 { PLACES_BESIDE_REPAIRS } else { PLACES };
                // A slow disk may hold every place for long, so each of the others may have its part beyond them.
                let rivals = self.queues.range(Reason::Rack..Reason::ToNode).filter(|it| *it.0 != reason).count();
                in_turns() < places || self.count(reason) < places / (rivals + 2)
            }
        }
    }

    /// The next object that there is a place for.
    pub fn next(&mut self) -> Option<Name> {
        let is_last = |it: Reason| it == Reason::Repair && probe::broken(Guard::RepairsBeforeDrains);
        let order =
            |&it: &Reason| (is_last(it), it.takes_turns().then(|| (self.count(it), Some(it) <= self.last_served)));
        let mut reasons = self.queues.keys().copied();
        let in_turn = reasons.clone().filter(|it| it.takes_turns()).min_by_key(order);
        let first = reasons.by_ref().take_while(|it| !it.takes_turns());
        let reason = first.chain(in_turn).filter(|&it| self.has_place(it)).min_by_key(order)?;
        self.last_served = Some(reason).filter(|it| it.takes_turns()).or(self.last_served);
        let name = self.queue(reason).pop_front();
        if self.queued(reason) == 0 {
            self.clear_queue(reason);
        }
        name
    }
}
