//! Which disk takes a copy, and which evicts for it.
//!
//! Disks form pools: the nodes', and each tenant's lent ones. A lent disk leaves with its worker, so it takes other
//! clients' puts only when no node can, and never the repair or drain of an object that a node holds.
//!
//! Invariants: while a pool has room, nothing in it is evicted for a put that some disk could take, unless that room is
//! on a few disks that could not carry all of the traffic. A put that must wait claims its room on one disk, and however often it asks
//! again, evicts only there.

mod clearing;
mod pools;
mod reachability;
mod room;
mod search;

use kvkeep_catalog::{Name, NamespaceNumber};
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{ConnectionId, KeyedHash, KeyedMap, NamespaceId, TenantId, Time, objects::Reserved};
use kvkeep_space::Next;

pub(in crate::primary) use self::{
    clearing::Clearing,
    pools::{Debt, NodeNumber},
    reachability::Reachability,
};
use self::{
    clearing::{Clearings, Turn},
    pools::Pools,
    room::{Claim, make_room},
    search::{Choice, Search},
};
use super::{
    eviction::Evictions,
    loads::{DiskLoad, Loads},
};
use crate::context::Context;

/// A chain keeps to its stripe until it would take one part in this many of those nodes.
const CHAIN_PART: u64 = 4;

pub(crate) struct Placement {
    pub reachability: Reachability,
    pub loads: Loads,
    pub clearings: Clearings,
    pools: Pools,
    /// By key and by which of its copies.
    claims: KeyedMap<(Name, usize), Claim>,
}

#[derive(Clone, Copy)]
pub(crate) struct Need<'a> {
    pub name: Name,
    pub bytes: u64,
    /// `None` for a copy between nodes.
    pub writer: Option<ConnectionId>,
    /// The object's other copies. This one goes to another host.
    pub beside: &'a [NamespaceNumber],
    /// Passed over, unless no other disk has room.
    pub avoid: &'a [NamespaceId],
    pub prefer: Prefer<'a>,
    /// For the write budget: from 0 for the copies that matter most, to 1.
    pub standing: f64,
    pub nodes_only: bool,
    /// For a copy between nodes that is of no use on a disk that clients can't reach.
    pub needs_reach: bool,
}

#[derive(Clone, Copy)]
pub(crate) enum Prefer<'a> {
    /// The disk that the writer lends, which evicts for it whatever room the others have. Or the one that lacks this copy.
    OwnDisk(NamespaceNumber),
    /// The node that is next in its prefix's stripe.
    Node(NodeNumber),
    /// Any node but these.
    Apart(&'a [NodeNumber]),
}

impl<'a> From<Next<'a, NodeNumber>> for Prefer<'a> {
    fn from(next: Next<'a, NodeNumber>) -> Self {
        match next {
            Next::On(node) => Self::Node(node),
            Next::Apart(nodes) => Self::Apart(nodes),
        }
    }
}

impl<'a> Need<'a> {
    /// Of a put's first copy, gives the need of the one that follows those on `homes`.
    pub fn after(self, homes: &'a [NamespaceNumber]) -> Self {
        Self { beside: homes, prefer: if homes.is_empty() { self.prefer } else { Prefer::Apart(&[]) }, ..self }
    }

    fn is_own(&self, disk: NamespaceNumber) -> bool {
        matches!(self.prefer, Prefer::OwnDisk(own) if own == disk)
    }
}

pub(crate) enum Placed {
    /// With what to [owe](Placement::owe) once it has committed.
    Now(NamespaceNumber, Debt),
    /// Once an eviction has committed, holes have been joined, or the puts under way have ended.
    Soon(NamespaceNumber),
    /// Others wait there already. It has no claim yet.
    Queued(NamespaceNumber),
}

impl Placement {
    pub fn new(hash_seed: u64) -> Self {
        Self {
            reachability: Reachability::default(),
            loads: Loads::default(),
            clearings: Clearings::default(),
            pools: Pools::default(),
            claims: KeyedHash::map(hash_seed),
        }
    }

    /// Brings the list of disks and their shares up to date, if it may be behind.
    pub fn refresh(&mut self, cx: &Context, namespaces: &Namespaces, evictions: &Evictions) {
        if self.pools.is_stale(namespaces) {
            self.pools.refresh(cx, namespaces, evictions, &self.reachability, &self.loads, &self.clearings);
        }
    }

    /// How many nodes there were at the last [`Self::refresh`], lenders apart.
    pub fn node_count(&self) -> usize {
        self.pools.node_count()
    }

    /// How many nodes a chain of this size must lie on, if it is not to evict itself there.
    pub fn nodes_to_hold(&self, chain_bytes: u64) -> usize {
        let nodes = self.pools.mean_node_bytes().and_then(|bytes| chain_bytes.checked_div(bytes / CHAIN_PART));
        nodes.map_or(0, |nodes| (nodes as usize + 1).min(self.node_count()))
    }

    /// The node of a disk that existed at the last [`Self::refresh`].
    pub fn node_of(&self, disk: NamespaceNumber) -> NodeNumber {
        self.pools[disk].node
    }

    /// The disks that the tenant's next lone puts will probably go to.
    pub fn next_in_turn(&self, tenant: TenantId) -> impl Iterator<Item = NamespaceNumber> {
        self.pools.in_turn(tenant)
    }

    /// Where a copy would go, or why it can go nowhere. Nothing is evicted.
    pub fn foresee(
        &mut self,
        cx: &mut Context,
        namespaces: &Namespaces,
        evictions: &Evictions,
        need: &Need,
    ) -> Result<NamespaceNumber, Reserved> {
        self.refresh(cx, namespaces, evictions);
        let claim = self.claims.get(&(need.name, need.beside.len())).copied();
        let choice = Search::new(cx, namespaces, &self.pools, &self.reachability, need).choose(claim)?;
        let disk = choice.room.unwrap_or(choice.first);
        if self.pools[disk].is_within_budget(cx.now, need) { Ok(disk) } else { Err(self.decline(cx, disk, need)) }
    }

    /// The disk is over its write budget, and the next put tries another.
    fn decline(&mut self, cx: &mut Context, disk: NamespaceNumber, need: &Need) -> Reserved {
        self.pools.take_turn(disk, need, &mut cx.out.rng);
        Reserved::Declined
    }

    /// The disk for a copy. If none has room, one starts to join its holes or to evict. Follow a grant with [`Self::release_claim`] and
    /// [`Self::spend`].
    pub fn place(
        &mut self,
        cx: &mut Context,
        namespaces: &Namespaces,
        evictions: &mut Evictions,
        need: &Need,
    ) -> Result<Placed, Reserved> {
        self.refresh(cx, namespaces, evictions);
        let claim = self.take_claim(need.name, need.beside.len());
        let mut search = Search::new(cx, namespaces, &self.pools, &self.reachability, need);
        let Choice { first, claim, room, awaits_room } = search.choose(claim)?;
        let wanted = room.unwrap_or(first);
        if !self.pools[wanted].is_within_budget(cx.now, need) {
            return Err(self.decline(cx, wanted, need));
        }
        if let Some(home) = room {
            let claim = claim.filter(|claim| claim.home == home);
            match claim {
                // It keeps its claim, in case another of its copies has to wait.
                Some(claim) => self.add_claim(need, claim.renewed(cx.now)),
                None => self.pools.take_turn(home, need, &mut cx.out.rng),
            }
            return Ok(Placed::Now(home, self.pools.debt(first, need, claim.is_some_and(|it| it.has_evicted))));
        }

        let earlier = claim.filter(|claim| claim.bytes == need.bytes);
        match self.clearings.take_turn(cx, &search, first, false) {
            Some(turn) => return Ok(self.wait_for_clearing(cx, need, turn, earlier)),
            None if awaits_room => return Err(Reserved::Later),
            None => {}
        }
        let can_ask = cx.ranking.is_at_hand();
        match make_room(cx, evictions, &search, first, earlier) {
            Ok(Some(claim)) => {
                if earlier.is_none() {
                    self.pools.take_turn(claim.home, need, &mut cx.out.rng);
                }
                self.add_claim(need, claim);
                Ok(Placed::Soon(claim.home))
            }
            Ok(None) => Ok(Placed::Queued(first)),
            Err(answer) => {
                // So that the next try starts at another disk, unless this one could not be asked.
                if can_ask {
                    self.pools.take_turn(first, need, &mut cx.out.rng);
                }
                Err(answer)
            }
        }
    }

    fn wait_for_clearing(&mut self, cx: &mut Context, need: &Need, turn: Turn, earlier: Option<Claim>) -> Placed {
        let (home, displaced) = match turn {
            Turn::On(home, displaced) => (home, displaced),
            Turn::Later(home) => return Placed::Queued(home),
        };
        displaced.into_iter().for_each(|other| self.release_claim(other.name, other.copy));
        let earlier = earlier.filter(|claim| claim.home == home);
        if earlier.is_none() {
            self.pools.take_turn(home, need, &mut cx.out.rng);
        }
        self.add_claim(need, earlier.unwrap_or(Claim::new(home, need.bytes)).renewed(cx.now));
        Placed::Soon(home)
    }

    /// A disk that can take the copy now and still be short of where eviction starts.
    pub fn place_in_free_room(
        &mut self,
        cx: &mut Context,
        namespaces: &Namespaces,
        evictions: &Evictions,
        need: &Need,
        has_time: impl Fn(DiskLoad) -> bool,
    ) -> Option<NamespaceNumber> {
        self.refresh(cx, namespaces, evictions);
        let search = Search::new(cx, namespaces, &self.pools, &self.reachability, need);
        let suits = |disk| has_time(self.loads.of(disk)) && self.pools[disk].is_within_budget(cx.now, need);
        let home = self.pools.in_turn(need.name.tenant).find(|&disk| suits(disk) && search.has_room_to_spare(disk))?;
        self.pools.take_turn(home, need, &mut cx.out.rng);
        Some(home)
    }

    /// For a copy that [`Self::place_in_free_room`] could not place, and that may evict nothing. If the free room is in small
    /// holes, it is [`Reserved::Later`] while a disk joins some. Puts go first, since they have deadlines.
    pub fn place_in_joined_holes(
        &mut self,
        cx: &mut Context,
        namespaces: &Namespaces,
        need: &Need,
    ) -> Result<Option<NamespaceNumber>, Reserved> {
        let claim = self.take_claim(need.name, need.beside.len());
        let search = Search::new(cx, namespaces, &self.pools, &self.reachability, need);
        let claim = claim.filter(|claim| claim.bytes == need.bytes && search.open(claim.home).is_some());
        let claim = claim.filter(|claim| !matches!(need.prefer, Prefer::OwnDisk(own) if own != claim.home));
        if let Some(claim) = claim.filter(|claim| search.has_room_beside(claim.home, 0)) {
            return Ok(Some(claim.home));
        }
        let suits = |&disk: &_| search.has_bytes_to_spare(disk) && self.pools[disk].is_within_budget(cx.now, need);
        let first = match need.prefer {
            Prefer::OwnDisk(own) => search.open(own).map(|_| own),
            _ => claim.map(|claim| claim.home).or_else(|| self.pools.in_turn(need.name.tenant).find(suits)),
        };
        let Some(turn) = first.and_then(|first| self.clearings.take_turn(cx, &search, first, true)) else {
            return Ok(None);
        };
        self.wait_for_clearing(cx, need, turn, claim);
        Err(Reserved::Later)
    }

    /// Whether a disk has room to spare for the copy, and no write budget.
    pub fn is_room_over_budget(&self, cx: &Context, namespaces: &Namespaces, need: &Need) -> bool {
        let search = Search::new(cx, namespaces, &self.pools, &self.reachability, need);
        let mut disks = self.pools.in_turn(need.name.tenant);
        disks.any(|disk| !self.pools[disk].is_within_budget(cx.now, need) && search.has_bytes_to_spare(disk))
    }

    /// For a copy that [`Self::place_in_free_room`] could not place: whether a disk has room that it may get by waiting.
    pub fn is_room_out_of_reach(&self, cx: &Context, namespaces: &Namespaces, need: &Need) -> bool {
        Search::new(cx, namespaces, &self.pools, &self.reachability, need).is_room_out_of_reach(cx.unix_s)
    }

    /// Charges the disk's write budget, if it has one.
    pub fn spend(&mut self, now: Time, home: NamespaceNumber, bytes: u64) {
        self.pools[home].budget.iter_mut().for_each(|budget| budget.charge(now, bytes));
    }

    /// Undoes a [`Self::spend`], since nothing was written.
    pub fn refund(&mut self, now: Time, home: NamespaceNumber, bytes: u64) {
        self.pools[home].budget.iter_mut().for_each(|budget| budget.refund(now, bytes));
    }

    /// This copy of the key needs no more room: it has been granted, or declined.
    pub fn release_claim(&mut self, name: Name, copy: usize) {
        self.take_claim(name, copy);
    }

    /// A copy has committed.
    pub fn owe(&mut self, evictions: &mut Evictions, debt: Debt) {
        self.pools.owe(evictions, debt);
    }

    /// Wins back the headroom that the commits since the last call have used.
    pub fn evict_ahead(&mut self, cx: &mut Context, namespaces: &Namespaces, evictions: &mut Evictions) {
        self.pools.evict_ahead(cx, namespaces, evictions);
    }

    pub fn review(&mut self, now: Time) {
        for (_, claim) in self.claims.extract_if(|_, claim| claim.until <= now) {
            self.pools[claim.home].claimed -= claim.bytes;
        }
        self.reachability.review(now);
        self.clearings.review(now);
        self.pools.mark_stale();
    }

    /// No disk goes on clearing for a put that has been granted, has gone elsewhere or has given up.
    pub fn end_unclaimed_clearings(&mut self) {
        self.clearings.retain(|disk, it| self.claims.get(&(it.name, it.copy)).is_some_and(|claim| claim.home == disk));
    }

    /// The disk has been mounted again, perhaps elsewhere, or forgotten.
    pub fn forget(&mut self, disk: NamespaceNumber) {
        self.reachability.forget(disk);
        self.loads.forget(disk);
        self.clearings.forget(disk);
        // Its number may go to another disk, or to none.
        for (_, claim) in self.claims.extract_if(|_, claim| claim.home == disk) {
            self.pools[disk].claimed -= claim.bytes;
        }
    }

    fn add_claim(&mut self, need: &Need, claim: Claim) {
        self.pools[claim.home].claimed += claim.bytes;
        self.claims.insert((need.name, need.beside.len()), claim);
    }

    fn take_claim(&mut self, name: Name, copy: usize) -> Option<Claim> {
        // There usually are none, and this spares the hash.
        if self.claims.is_empty() {
            return None;
        }
        let claim = self.claims.remove(&(name, copy))?;
        self.pools[claim.home].claimed -= claim.bytes;
        Some(claim)
    }
}
