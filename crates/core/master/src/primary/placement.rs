//! Which disk takes a copy, and which evicts for it.
//!
//! Disks form pools: the nodes', and each tenant's lent ones. A lent disk leaves with its worker, so it takes other
//! clients' puts only when no node can.
//!
//! Invariants: while a pool has room, nothing in it is evicted for a put that some disk could take, unless that room is
//! on a few disks that could not carry all of the traffic. A put that must wait claims its room on one disk, and however often it asks
//! again, evicts only there.

mod pools;
mod reachability;
mod room;
mod search;

use std::collections::HashMap;

use foldhash::fast::FixedState;
use kvkeep_catalog::{Name, NamespaceNumber};
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{ConnectionId, NamespaceId, TenantId, Time, objects::Reserved};
use kvkeep_space::Next;

pub(super) use self::{pools::NodeNumber, reachability::Reachability};
use self::{
    pools::Pools,
    room::{Claim, make_room},
    search::Search,
};
use super::{
    eviction::Evictions,
    loads::{DiskLoad, Loads},
};
use crate::context::Context;

pub(super) struct Placement {
    pub reachability: Reachability,
    pub loads: Loads,
    pools: Pools,
    /// By key and by which of its copies.
    claims: HashMap<(Name, usize), Claim, FixedState>,
}

#[derive(Clone, Copy)]
pub(super) struct Need<'a> {
    pub name: Name,
    pub bytes: u64,
    /// `None` for a copy between nodes.
    pub writer: Option<ConnectionId>,
    /// The object's other copies. This one goes to another host.
    pub beside: &'a [NamespaceNumber],
    /// Passed over, unless no other disk has room.
    pub avoid: &'a [NamespaceId],
    pub prefer: Prefer<'a>,
}

#[derive(Clone, Copy)]
pub(super) enum Prefer<'a> {
    /// The disk that the writer lends, which evicts for it whatever room the others have.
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

impl Need<'_> {
    fn is_own(&self, disk: NamespaceNumber) -> bool {
        matches!(self.prefer, Prefer::OwnDisk(own) if own == disk)
    }
}

pub(super) enum Placed {
    Now(NamespaceNumber),
    /// Once an eviction has committed.
    Soon(NamespaceNumber),
}

impl Placement {
    pub fn new(hash_seed: u64) -> Self {
        Self {
            reachability: Reachability::default(),
            loads: Loads::default(),
            pools: Pools::default(),
            claims: HashMap::with_hasher(FixedState::with_seed(hash_seed)),
        }
    }

    /// Brings the list of disks and their shares up to date, if it may be behind.
    pub fn refresh(&mut self, cx: &Context, namespaces: &Namespaces, evictions: &Evictions) {
        if self.pools.is_stale(namespaces) {
            self.pools.refresh(cx, namespaces, evictions, &self.reachability, &self.loads);
        }
    }

    /// How many nodes there were at the last [`Self::refresh`], lenders apart.
    pub fn node_count(&self) -> usize {
        self.pools.node_count()
    }

    /// The node of a disk that existed at the last [`Self::refresh`].
    pub fn node_of(&self, disk: NamespaceNumber) -> NodeNumber {
        self.pools[disk].node
    }

    /// The disks that the tenant's next lone puts will probably go to.
    pub fn next_in_turn(&self, tenant: TenantId) -> impl Iterator<Item = NamespaceNumber> {
        self.pools.in_turn(tenant)
    }

    /// The disk for a copy. If none has room, one starts to evict. Follow a grant with [`Self::release_claim`].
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
        let claim = claim.filter(|claim| search.open(claim.home).is_some());

        // A put that has been waiting goes back to the disk that is making room for it.
        let first = match claim {
            Some(claim) => claim.home,
            None => search.first_choice()?,
        };
        if let Some(home) = search.free_room(first, claim.is_some()) {
            match claim.filter(|claim| claim.home == home) {
                // It keeps its claim, in case another of its copies has to wait.
                Some(claim) => self.add_claim(need, claim.renewed(cx.now)),
                None => {
                    self.pools.take_turn(home, need, &mut cx.out.rng);
                    self.pools.owe_eviction(first, need.bytes, need.is_own(first));
                }
            }
            return Ok(Placed::Now(home));
        }
        if search.is_room_opening(first) {
            return Err(Reserved::Later);
        }

        let earlier = claim.filter(|claim| claim.bytes == need.bytes);
        match make_room(cx, evictions, &search, first, earlier) {
            Ok(claim) => {
                if earlier.is_none() {
                    self.pools.take_turn(claim.home, need, &mut cx.out.rng);
                }
                self.add_claim(need, claim);
                Ok(Placed::Soon(claim.home))
            }
            Err(answer) => {
                // So that the next try starts at another disk, unless this one could not be asked.
                if cx.ranking.is_at_hand() {
                    self.pools.take_turn(first, need, &mut cx.out.rng);
                }
                Err(answer)
            }
        }
    }

    /// A disk that has room now, for a copy that is not worth an eviction.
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
        let suits = |disk| has_time(self.loads.of(disk)) && !self.reachability.is_in_doubt(cx.now, disk);
        let home = self.pools.in_turn(need.name.tenant).find(|&disk| suits(disk) && search.has_room(disk))?;
        self.pools.take_turn(home, need, &mut cx.out.rng);
        Some(home)
    }

    /// Charges the disk's write budget, if it has one, and says whether that allows a save of this standing.
    pub fn spend(&mut self, now: Time, home: NamespaceNumber, standing: f64, bytes: u64) -> bool {
        self.pools[home].budget.as_mut().is_none_or(|budget| budget.spend(now, standing, bytes))
    }

    /// This copy of the key needs no more room: it has been granted, or declined.
    pub fn release_claim(&mut self, name: Name, copy: usize) {
        if let Some(claim) = self.take_claim(name, copy) {
            // Any put frees one and a half times its size. This one has freed its size while it waited, and a third of
            // its size makes up the other half.
            self.pools.owe_eviction(claim.home, claim.bytes / 3, false);
        }
    }

    /// Wins back the headroom that the puts since the last call have used.
    pub fn evict_ahead(&mut self, cx: &mut Context, namespaces: &Namespaces, evictions: &mut Evictions) {
        self.pools.evict_ahead(cx, namespaces, evictions);
    }

    pub fn review(&mut self, now: Time) {
        for (_, claim) in self.claims.extract_if(|_, claim| claim.until <= now) {
            self.pools[claim.home].claimed -= claim.bytes;
        }
        self.reachability.review(now);
        self.pools.mark_stale();
    }

    /// The disk has been mounted again, perhaps elsewhere, or forgotten.
    pub fn forget(&mut self, disk: NamespaceNumber) {
        self.reachability.forget(disk);
        self.loads.forget(disk);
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
