//! Which disk takes a copy, and which evicts for it.
//!
//! Disks form pools: the nodes', and each tenant's lent ones. A lent disk leaves with its worker, so it takes other
//! clients' puts only when no node can.
//!
//! Invariants: while a pool has room, nothing in it is evicted for a put that some disk could take. A put that must wait
//! claims its room on one disk, and however often it asks again, evicts only there.

mod pools;
mod reachability;

use std::{collections::HashMap, time::Duration};

use foldhash::fast::FixedState;
use kvkeep_catalog::{Catalog, Mounted, Name, NamespaceNumber};
use kvkeep_namespace::{Namespaces, Serving, Visibility};
use kvkeep_protocol::{
    ConnectionId, NamespaceId, Time,
    limits::MAX_EXTENTS,
    mount::Health,
    objects::{NoRoom, Reserved},
    probe,
};

use self::pools::Pools;
pub(super) use self::reachability::Reachability;
use super::eviction::{Amount, Cleared, Effort, Evictions};
use crate::{context::Context, ranking::Scope};

/// A put that has not asked again for this long has given up.
const CLAIM_LIFETIME: Duration = Duration::from_secs(1);
/// Bounds the work of one put where most disks have nothing to give up. Its next try starts at another.
const DISKS_TRIED: usize = 8;

pub(super) struct Placement {
    pub reachability: Reachability,
    pools: Pools,
    /// By key and by which of its copies.
    claims: HashMap<(Name, usize), Claim, FixedState>,
}

/// Room that is being freed for a put that waits.
#[derive(Clone, Copy)]
struct Claim {
    home: NamespaceNumber,
    bytes: u64,
    /// Whether whole windows of the disk have been evicted for it.
    has_windows: bool,
    until: Time,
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
    /// The disk that its chain runs on.
    Run(NamespaceNumber),
    /// A disk on another node than these, to start a run on.
    Apart(&'a [NamespaceNumber]),
}

pub(super) enum Placed {
    Now(NamespaceNumber),
    /// Once an eviction has committed.
    Soon(NamespaceNumber),
}

/// A need, beside all that decides which disks suit it.
struct Search<'a> {
    need: &'a Need<'a>,
    now: Time,
    catalog: &'a Catalog,
    namespaces: &'a Namespaces,
    /// `None` once no disk is left that the writer is known to reach.
    reachability: Option<&'a Reachability>,
}

impl Search<'_> {
    fn mounted(&self, number: NamespaceNumber) -> &Mounted {
        &self.catalog.namespace(number).mounted
    }

    /// Whether the disk could ever take the copy.
    fn allows(&self, mounted: &Mounted) -> bool {
        let Need { name, bytes, beside, .. } = *self.need;
        bytes <= mounted.disk.geometry.data.length
            && mounted.owner.is_none_or(|owner| owner == name.tenant)
            && beside.iter().all(|&other| self.mounted(other).disk.host != mounted.disk.host)
            && !mounted.draining
    }

    /// The disk, if it can take the copy once it has room.
    fn open(&self, number: NamespaceNumber) -> Option<&Serving> {
        let serving = self.namespaces.get(number)?.writable(self.mounted(number))?;
        let is_cut_off = (self.reachability.zip(self.need.writer))
            .is_some_and(|(reach, writer)| reach.excludes(self.now, writer, self.need.name.tenant, number));
        (self.allows(self.mounted(number)) && !is_cut_off).then_some(serving)
    }

    /// Whether it can take the copy now, and leave `claimed` bytes for others.
    fn has_room(&self, number: NamespaceNumber, claimed: u64) -> bool {
        self.open(number).is_some_and(|serving| {
            serving.free_bytes() >= self.need.bytes + claimed
                && serving.can_allocate(self.catalog.namespace(number), self.need.bytes)
        })
    }

    fn is_welcome(&self, number: NamespaceNumber) -> bool {
        self.open(number).is_some() && !self.need.avoid.contains(&self.mounted(number).id)
    }

    /// Whether a disk that is in quarantine will take the copy when it opens, with this many bytes to spare.
    fn awaits_opening(&self, spare: impl Fn(u64) -> bool) -> bool {
        self.namespaces.iter().any(|(number, namespace)| {
            let logged = self.catalog.namespace(number);
            matches!(namespace.visibility(), Visibility::Soon)
                && self.allows(&logged.mounted)
                && spare(logged.mounted.disk.geometry.data.length.saturating_sub(logged.usage.bytes))
        })
    }

    /// The answer when no disk is open to the copy.
    fn why_nowhere(&self) -> Reserved {
        // A node that is restarting, or only starved of CPU or I/O, is usually back within the put's deadline.
        let is_returning = self.namespaces.iter().any(|(number, namespace)| {
            (namespace.silent || matches!(namespace.health, Health::Stalled | Health::Behind))
                && !self.mounted(number).is_dormant()
                && self.allows(self.mounted(number))
        });
        let any_size = Search { need: &Need { bytes: 0, ..*self.need }, ..*self };
        if is_returning || self.awaits_opening(|_| true) || self.catalog.namespaces().len() == 0 {
            Reserved::Later
        } else if self.namespaces.iter().any(|(number, _)| any_size.open(number).is_some()) {
            Reserved::Refused(NoRoom::LargerThanDisks)
        } else {
            Reserved::Refused(NoRoom::TooFewHosts)
        }
    }
}

impl Placement {
    pub fn new(hash_seed: u64) -> Self {
        let claims = HashMap::with_hasher(FixedState::with_seed(hash_seed));
        Self { reachability: Reachability::default(), pools: Pools::default(), claims }
    }

    /// The disk for a copy. If none has room, one starts to evict. Follow a grant with [`Self::release_claim`].
    pub fn place(
        &mut self,
        cx: &mut Context,
        namespaces: &Namespaces,
        evictions: &mut Evictions,
        need: &Need,
    ) -> Result<Placed, Reserved> {
        self.pools.refresh_if_stale(cx, namespaces, evictions, &self.reachability);
        let Self { reachability, pools, claims } = self;
        let mut search =
            Search { need, now: cx.now, catalog: cx.catalog, namespaces, reachability: Some(reachability) };
        let id = (need.name, need.beside.len());
        let claim = if claims.is_empty() { None } else { claims.remove(&id) };
        claim.iter().for_each(|claim| pools[claim.home].claimed -= claim.bytes);
        let claim = claim.filter(|claim| search.open(claim.home).is_some());

        let first = claim.map(|claim| claim.home).or_else(|| first_choice(pools, &search)).or_else(|| {
            search.reachability = None;
            first_choice(pools, &search)
        });
        let first = first.ok_or_else(|| search.why_nowhere())?;
        let has_room = |pools: &Pools, number| search.has_room(number, pools[number].claimed);
        let placed = if has_room(pools, first) || claim.is_some() && search.has_room(first, 0) {
            Placed::Now(first)
        } else {
            let (pool, is_own) = (pools.beside(first), matches!(need.prefer, Prefer::OwnDisk(own) if own == first));
            // In a full pool the gaps elsewhere are only headroom, and not worth scattering a chain for.
            let stays = is_own || pool.is_full && (claim.is_some() || matches!(need.prefer, Prefer::Run(_)));
            let roomy = pool.in_turn().take_while(|_| !stays).filter(|&number| has_room(pools, number));
            let other = roomy.clone().find(|&it| search.is_welcome(it)).or(roomy.take_while(|_| !pool.is_full).next());
            if let Some(other) = other {
                Placed::Now(other)
            } else if !is_own && !pool.is_full && search.awaits_opening(|spare| spare >= need.bytes) {
                return Err(Reserved::Later);
            } else {
                let others = pool.in_turn().take_while(|_| !is_own).filter(|&it| it != first && search.is_welcome(it));
                let claim = claim.filter(|claim| claim.bytes == need.bytes);
                let made = make_room(cx, evictions, pools, &search, [first].into_iter().chain(others), claim);
                if made.is_err() && cx.ranking.is_at_hand() {
                    pools.take_turn(first, need, &mut cx.out.rng);
                }
                let made = made?;
                if claim.is_none() {
                    pools.take_turn(made.home, need, &mut cx.out.rng);
                }
                pools[made.home].claimed += made.bytes;
                claims.insert(id, made);
                return Ok(Placed::Soon(made.home));
            }
        };
        let (Placed::Now(home) | Placed::Soon(home)) = placed;
        match claim {
            // It keeps its claim, in case another of its copies has to wait.
            Some(claim) if claim.home == home => {
                pools[home].claimed += claim.bytes;
                claims.insert(id, Claim { until: cx.now + CLAIM_LIFETIME, ..claim });
            }
            _ => {
                pools.take_turn(home, need, &mut cx.out.rng);
                pools.owe_eviction(first, need.bytes, matches!(need.prefer, Prefer::OwnDisk(own) if own == first));
            }
        }
        Ok(placed)
    }

    /// A disk that has room now, for a copy that is not worth an eviction.
    pub fn place_in_free_room(
        &mut self,
        cx: &mut Context,
        namespaces: &Namespaces,
        evictions: &Evictions,
        need: &Need,
        suits: impl Fn(&Mounted) -> bool,
    ) -> Option<NamespaceNumber> {
        self.pools.refresh_if_stale(cx, namespaces, evictions, &self.reachability);
        let search = Search { need, now: cx.now, catalog: cx.catalog, namespaces, reachability: None };
        let has_room =
            |&number: &_| search.has_room(number, self.pools[number].claimed) && suits(search.mounted(number));
        let home = self.pools.usable_by(need.name.tenant).flat_map(|pool| pool.in_turn()).find(has_room)?;
        self.pools.take_turn(home, need, &mut cx.out.rng);
        Some(home)
    }

    /// Charges the disk's write budget, if it has one, and says whether that allows a save of this standing.
    pub fn spend(&mut self, now: Time, home: NamespaceNumber, standing: f64, bytes: u64) -> bool {
        self.pools[home].budget.as_mut().is_none_or(|budget| budget.spend(now, standing, bytes))
    }

    /// This copy of the key needs no more room: it has been granted, or declined.
    pub fn release_claim(&mut self, name: Name, copy: usize) {
        if !self.claims.is_empty()
            && let Some(claim) = self.claims.remove(&(name, copy))
        {
            self.pools[claim.home].claimed -= claim.bytes;
            // It has evicted its own size already.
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
}

/// Where the copy would go if every disk had room.
fn first_choice(pools: &Pools, search: &Search) -> Option<NamespaceNumber> {
    let apart_from = match search.need.prefer {
        Prefer::OwnDisk(home) | Prefer::Run(home) if search.is_welcome(home) => return Some(home),
        Prefer::Apart(others) => others,
        _ => &[],
    };
    let address = |number| &search.mounted(number).disk.address;
    let is_apart = |number| apart_from.iter().all(|&other| address(other) != address(number));
    let find = |suits: &dyn Fn(NamespaceNumber) -> bool| {
        pools.usable_by(search.need.name.tenant).flat_map(|pool| pool.in_turn()).find(|&number| suits(number))
    };
    let in_nodes_first = find(&|number| search.is_welcome(number));
    let welcome = in_nodes_first.map(|first| {
        let pool = pools.beside(first).in_turn();
        pool.filter(|&number| search.is_welcome(number)).find(|&number| is_apart(number)).unwrap_or(first)
    });
    welcome.or_else(|| find(&|number| search.open(number).is_some()))
}

/// Evicts for the copy on the first of these disks that can give up enough.
fn make_room(
    cx: &mut Context,
    evictions: &mut Evictions,
    pools: &Pools,
    search: &Search,
    disks: impl Iterator<Item = NamespaceNumber> + Clone,
    earlier: Option<Claim>,
) -> Result<Claim, Reserved> {
    probe::reached("master: a put waited for an eviction");
    if !cx.ranking.is_at_hand() {
        return earlier.ok_or(Reserved::Later);
    }
    let (bytes, until) = (search.need.bytes, cx.now + CLAIM_LIFETIME);
    // Others' claims give way last, as the later blocks of a chain may hold all the room that an earlier one needs.
    for (effort, heeds_claims) in [(Effort::Usual, true), (Effort::LastResort, true), (Effort::LastResort, false)] {
        let mut is_room_coming = false;
        for home in disks.clone().take(DISKS_TRIED) {
            let (serving, logged) = (search.open(home).expect("it was just checked"), search.catalog.namespace(home));
            let (scope, free) = (Scope::Namespace(home), serving.free_bytes());
            let freeing = evictions.freeing(scope);
            let is_being_written = free + logged.usage.bytes < logged.mounted.disk.geometry.data.length;
            is_room_coming |= is_being_written || effort == Effort::LastResort && freeing != Amount::NONE;
            let claimed = if heeds_claims { pools[home].claimed } else { 0 };
            let wanted = Amount {
                bytes: (bytes + claimed).saturating_sub(free + freeing.bytes),
                extents: bytes
                    .div_ceil(mean_footprint(logged))
                    .min(MAX_EXTENTS as u64)
                    .saturating_sub(serving.index_room(logged) + freeing.extents),
            };
            if wanted.bytes > logged.usage.bytes - freeing.bytes {
                continue;
            }
            let earlier = earlier.filter(|claim| claim.home == home);
            let claim = Claim { home, bytes, until, has_windows: earlier.is_some_and(|claim| claim.has_windows) };
            let is_in_pieces = wanted == Amount::NONE && freeing == Amount::NONE;
            if is_in_pieces && serving.can_allocate(logged, bytes) {
                return Ok(claim);
            }
            if is_in_pieces || earlier.is_none() && bytes > MAX_EXTENTS as u64 * mean_footprint(logged) {
                if claim.has_windows {
                    return Err(Reserved::Declined);
                }
                return match evictions.evict_windows(cx, home, serving.free_map(), bytes) {
                    Cleared::Yes => Ok(Claim { has_windows: true, ..claim }),
                    Cleared::NotYet => Err(Reserved::Later),
                    Cleared::No if is_being_written => continue,
                    Cleared::No => Err(Reserved::Declined),
                    Cleared::TooMuchPinned => Err(Reserved::Refused(NoRoom::Pinned)),
                };
            }
            if evictions.evict_all_of(cx, scope, wanted, effort) {
                return Ok(claim);
            }
        }
        if is_room_coming {
            return Err(Reserved::Later);
        }
    }
    Err(Reserved::Refused(NoRoom::Pinned))
}

/// That of the largest object, if the disk is empty.
fn mean_footprint(logged: &kvkeep_catalog::Namespace) -> u64 {
    logged.usage.bytes.checked_div(logged.usage.records).unwrap_or(kvkeep_protocol::limits::MAX_OBJECT_BYTES)
}
