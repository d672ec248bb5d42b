//! Copy jobs: why each object is being copied, how far that has got, and which may be next.
//!
//! Repairs have places of their own, so nothing else holds them up. Draining disks take turns at the other places, and so do the
//! copies that only add a rack. Those get just a few while any object waits for a repair, since they share the nodes' links and drives.
//! Extras come last. See journal/repairs-before-drains.md.

use std::collections::{BTreeMap, VecDeque};

use kvkeep_catalog::{Name, NamespaceNumber};
use kvkeep_namespace::{Hold, Proposed};
use kvkeep_protocol::{
    ConnectionId, Few, NamespaceId, Time,
    mount::CopyId,
    probe::{self, Guard},
};

use super::gate::Admitted;

/// For repairs, and as many again for the queues that take turns.
const PLACES: usize = 32;
const PLACES_BESIDE_REPAIRS: usize = 4;
/// Half of the copies that one node makes at a time.
pub(super) const PLACES_FOR_TRIALS: usize = 4;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Reason {
    /// A keep waits for a copy that its object lacks.
    Keep,
    /// The object lacks a copy that will not come back.
    Repair,
    /// It lacks one whose disk may return.
    StandIn,
    Drain(NamespaceNumber),
    /// Its copies share a rack.
    Rack,
    /// A [kept](super::kept) object leaves a lent disk.
    ToNode,
    /// A copy leaves a [crowded](super::rebalancing) disk.
    Rebalance,
    /// A copy [moves](super::moves) within its disk.
    Defragment,
    /// An [extra](super::extras) copy of an object that was read lately from this disk.
    Read(NamespaceNumber),
    /// The same, since this disk is [saturated](super::relief).
    Relief(NamespaceNumber),
    /// The same, since this disk is slow, unreachable or about to restart. A popular object's own loads would hold its copy up.
    Cover {
        disk: NamespaceNumber,
        is_popular: bool,
    },
}

/// Jobs of one queue share their places. The earlier queue goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Queue {
    Repairs,
    /// Any repair or drain from [sources](super::sources) that may fail.
    Trials,
    Racks,
    Drain(NamespaceNumber),
    ToNodes,
    Rebalancing,
    Defragmenting,
    Relief(NamespaceNumber),
    Extras(NamespaceNumber),
}

/// Whether a copy that finds no free room may evict for it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Evicts {
    AtOnce,
    /// Unless a disk that is away has the room.
    AsAPut,
    /// A byte for each byte that puts commit while it waits.
    AsPutsPay,
    Never,
}

/// What a copy's room counts against.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Payer {
    /// Its tenant's quota, unless it counts once with a hidden or draining copy. It is tried until it is made.
    Tenant,
    /// The copy that it replaces, which could as well stay. Its failure is no problem.
    OldCopy,
    /// The room for extras, which puts take back. Its failure is no problem either.
    Extras,
}

pub(super) struct Rules {
    pub queue: Queue,
    pub evicts: Evicts,
    pub payer: Payer,
    /// Whether loads go first on its source's link and drive. It does not if a client waits for it, or it is to relieve that source.
    pub yields: bool,
}

impl Reason {
    #[rustfmt::skip]
    pub fn rules(self) -> Rules {
        let (queue, evicts, payer, yields) = match self {
            Self::Keep         => (Queue::Repairs,       Evicts::AtOnce,    Payer::Tenant,  false),
            Self::Repair       => (Queue::Repairs,       Evicts::AsAPut,    Payer::Tenant,  true),
            Self::StandIn      => (Queue::Repairs,       Evicts::AsPutsPay, Payer::Tenant,  true),
            Self::Drain(disk)  => (Queue::Drain(disk),   Evicts::AsAPut,    Payer::Tenant,  true),
            Self::Rack         => (Queue::Racks,         Evicts::AsPutsPay, Payer::Tenant,  true),
            Self::ToNode       => (Queue::ToNodes,       Evicts::AtOnce,    Payer::OldCopy, false),
            Self::Rebalance    => (Queue::Rebalancing,   Evicts::Never,     Payer::OldCopy, true),
            Self::Defragment   => (Queue::Defragmenting, Evicts::Never,     Payer::OldCopy, false),
            Self::Relief(disk) => (Queue::Relief(disk),  Evicts::Never,     Payer::Extras,  false),
            Self::Read(disk)   => (Queue::Extras(disk),  Evicts::Never,     Payer::Extras,  true),
            Self::Cover { disk, is_popular } => (Queue::Extras(disk), Evicts::Never, Payer::Extras, !is_popular),
        };
        Rules { queue, evicts, payer, yields }
    }
}

impl Queue {
    fn takes_turns(self) -> bool {
        matches!(self, Self::Racks | Self::Drain(_))
    }
}

/// One object's copy, from its order until the log's verdict.
pub(super) struct CopyJob {
    pub reason: Reason,
    pub stage: Stage,
    /// That of its reason, unless it is a trial.
    pub queue: Queue,
    pub room: Admitted,
    pub bytes: u64,
    pub copy: CopyId,
    /// Whether the object's copies must be checked when it ends.
    pub is_check_due: bool,
}

pub(super) enum Stage {
    /// A node has been told to make it.
    Ordered(Ordered),
    InLog(Proposed),
}

pub(super) struct Ordered {
    pub hold: Hold,
    /// The order or its answer may be lost with this connection.
    pub link: ConnectionId,
    pub began: Time,
    pub last_progress: Time,
    /// Empty for a move within a disk.
    pub sources: Few<NamespaceId>,
}

#[derive(Default)]
pub(super) struct Jobs {
    under_way: BTreeMap<Name, CopyJob>,
    /// The bytes of the extras among them.
    extra_bytes: u64,
    /// These found no room yet. They keep their places, and are tried again next round.
    postponed: Vec<(Name, Queue)>,
    /// The places that both take. No count is zero.
    taken: BTreeMap<Queue, usize>,
    /// The objects that wait for a place. None of these lists is empty.
    waiting: BTreeMap<Queue, VecDeque<Name>>,
    last_served: Option<Queue>,
}

impl CopyJob {
    fn extra_bytes(&self) -> u64 {
        if self.reason.rules().payer == Payer::Extras { self.bytes } else { 0 }
    }
}

impl Jobs {
    pub fn get(&self, name: Name) -> Option<&CopyJob> {
        self.under_way.get(&name)
    }

    pub fn get_mut(&mut self, name: Name) -> Option<&mut CopyJob> {
        self.under_way.get_mut(&name)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (Name, &mut CopyJob)> {
        self.under_way.iter_mut().map(|(&name, job)| (name, job))
    }

    pub fn len(&self) -> usize {
        self.under_way.len()
    }

    pub fn extra_bytes(&self) -> u64 {
        self.extra_bytes
    }

    pub fn count(&self, queue: Queue) -> usize {
        self.taken.get(&queue).copied().unwrap_or(0)
    }

    pub fn begin(&mut self, name: Name, job: CopyJob) {
        *self.taken.entry(job.queue).or_default() += 1;
        self.extra_bytes += job.extra_bytes();
        assert!(self.under_way.insert(name, job).is_none(), "an object is copied once at a time");
    }

    pub fn end(&mut self, name: Name) -> Option<CopyJob> {
        let job = self.under_way.remove(&name)?;
        self.extra_bytes -= job.extra_bytes();
        self.free_place(job.queue);
        Some(job)
    }

    fn free_place(&mut self, queue: Queue) {
        let left = self.taken.remove(&queue).expect("it has a place") - 1;
        self.taken.extend((left > 0).then_some((queue, left)));
    }

    pub fn postpone(&mut self, name: Name, queue: Queue) {
        self.postponed.push((name, queue));
        *self.taken.entry(queue).or_default() += 1;
    }

    pub fn has_postponed(&self) -> bool {
        !self.postponed.is_empty()
    }

    pub fn resume_postponed(&mut self) {
        while let Some((name, queue)) = self.postponed.pop() {
            self.free_place(queue);
            self.waiting_in(queue).push_front(name);
        }
    }

    /// The caller must add an object to it.
    pub fn waiting_in(&mut self, queue: Queue) -> &mut VecDeque<Name> {
        self.waiting.entry(queue).or_default()
    }

    pub fn queued(&self, queue: Queue) -> usize {
        self.waiting.get(&queue).map_or(0, VecDeque::len)
    }

    pub fn all_queued(&self) -> usize {
        self.waiting.values().map(VecDeque::len).sum()
    }

    pub fn clear_queue(&mut self, queue: Queue) {
        self.waiting.remove(&queue);
    }

    pub fn has_place(&self, queue: Queue) -> bool {
        let in_turns = || self.taken.range(Queue::Racks..Queue::ToNodes).map(|it| it.1).sum::<usize>();
        match queue {
            Queue::Trials => self.count(queue) < PLACES_FOR_TRIALS,
            _ if probe::broken(Guard::RepairsBeforeDrains) => self.count(Queue::Repairs) + in_turns() < PLACES,
            Queue::Repairs => self.count(queue) < PLACES,
            _ => {
                let places = if self.queued(Queue::Repairs) > 0 { PLACES_BESIDE_REPAIRS } else { PLACES };
                // A slow disk may hold every place for long, so each of the others may have its part beyond them.
                let rivals = self.waiting.range(Queue::Racks..Queue::ToNodes).filter(|it| *it.0 != queue).count();
                in_turns() < places || self.count(queue) < places / (rivals + 2)
            }
        }
    }

    /// The next object that there is a place for.
    pub fn next(&mut self) -> Option<Name> {
        let is_last = |it: Queue| it == Queue::Repairs && probe::broken(Guard::RepairsBeforeDrains);
        let order =
            |&it: &Queue| (is_last(it), it.takes_turns().then(|| (self.count(it), Some(it) <= self.last_served)));
        let mut queues = self.waiting.keys().copied();
        let in_turn = queues.clone().filter(|it| it.takes_turns()).min_by_key(order);
        let first = queues.by_ref().take_while(|it| !it.takes_turns());
        let queue = first.chain(in_turn).filter(|&it| self.has_place(it)).min_by_key(order)?;
        self.last_served = Some(queue).filter(|it| it.takes_turns()).or(self.last_served);
        let name = self.waiting_in(queue).pop_front();
        if self.queued(queue) == 0 {
            self.clear_queue(queue);
        }
        name
    }
}
