//! Reserve, commit and abort.
//!
//! A commit is proposed only by consuming a live reservation. From then on nothing but the log's verdict frees the key
//! or the range: no abort, disconnect or deadline does.

use std::{collections::HashMap, time::Duration};

use foldhash::fast::FixedState;
use kvkeep_catalog::{
    Catalog, Command, Few, Held, MAX_TENANTS, Name, NamespaceNumber, Save, Standing, TenantNumber, Terms,
};
use kvkeep_eviction::{Hint, Rank};
use kvkeep_protocol::{
    ConnectionId, Identity, KeyDigest, ObjectId, TenantId, Time, footprint,
    limits::{MAX_COPIES, MAX_OBJECT_BYTES, MAX_RESERVATION},
    objects::{Committed, Found, Reply, Reserve, Reserved, Wanted},
    probe,
};
use kvkeep_space::outgrows;
use smallvec::SmallVec;

use super::{
    Primary, Waiter,
    namespace::Hold,
    placement::{Need, Unplaced},
    reads::{Read, in_groups},
};
use crate::{
    WARMED_KEYS,
    retention::ranked,
    turn::{Caller, Turn},
};

/// Over half a second of the fleet's peak, in about 100 MB.
const MAX_RESERVATIONS: usize = 1 << 18;
/// How long a reservation outlasts its caller's deadline.
const GRACE: Duration = Duration::from_millis(250);
const MAX_AVOIDED: usize = 64;

pub(super) struct Reservation {
    pub connection: ConnectionId,
    identity: Identity,
    holds: Few<Hold>,
    replaces: Option<ObjectId>,
    standing: Standing,
    terms: Terms,
    /// The tenant whose quota it counts against.
    charged: Option<TenantNumber>,
    deadline: Time,
    proposed: bool,
}

pub(super) struct Reservations(HashMap<Name, Reservation, FixedState>);

impl Reservations {
    pub fn new(hash_seed: u64) -> Self {
        Self(HashMap::with_hasher(FixedState::with_seed(hash_seed)))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn holds(&self, name: Name) -> bool {
        self.0.contains_key(&name)
    }

    /// Reads these reservations in a loop so tight that their cache misses overlap.
    pub fn warm(&self, names: impl Iterator<Item = Name>) {
        let found: SmallVec<[_; WARMED_KEYS]> = names.filter_map(|name| self.0.get(&name)).collect();
        let read = |held: &Reservation| {
            held.identity.size ^ held.connection.0 ^ held.holds[0].place.generation.0 ^ u64::from(held.proposed)
        };
        std::hint::black_box(found.into_iter().fold(0, |sum, held| sum ^ read(held)));
    }
}

/// One request, part way through being granted.
struct Granting<'a> {
    caller: Caller,
    tenant: TenantId,
    request: &'a Reserve,
    held: Held<'a>,
    /// The namespaces of this chain's first blocks, which its later blocks reuse in turn.
    stripe: SmallVec<[NamespaceNumber; 32]>,
    granted: usize,
    /// A block was declined, so nobody could reach those after it.
    cut: bool,
    /// The footprint of this chain's smallest block, which stands for those before it.
    smallest: u64,
}

fn mistake(turn: &Turn, tenant: TenantId, request: &Reserve) -> Option<String> {
    if !(1..=MAX_COPIES).contains(&request.copies.into()) {
        Some(format!("a put takes 1 to {MAX_COPIES} copies"))
    } else if request.objects.iter().any(|wanted| !(1..=MAX_OBJECT_BYTES).contains(&wanted.identity.size)) {
        Some(format!("an object takes 1 to {MAX_OBJECT_BYTES} bytes"))
    } else if turn.catalog.tenant_number(tenant).is_none() && turn.catalog.tenants().len() >= MAX_TENANTS {
        Some(format!("the cluster already has {MAX_TENANTS} tenants"))
    } else {
        None
    }
}

fn deadline(now: Time, request: &Reserve) -> Time {
    now + MAX_RESERVATION.min(Duration::from_millis(request.hold_ms.into()) + GRACE)
}

fn follows(before: &Wanted, after: &Wanted) -> bool {
    before.link.is_some() && after.link.is_some_and(|link| link.parent == Some(before.identity.key))
}

impl Primary {
    pub(super) fn reserve_all(&mut self, turn: &mut Turn) {
        if !self.unreserved.is_empty() {
            in_groups(turn, std::mem::take(&mut self.unreserved), |turn, read, held| {
                let Read::Reserve(caller, tenant, request) = read else { unreachable!("only these are put off") };
                self.reserve(turn, caller, tenant, request, held);
            });
        }
    }

    fn reserve(&mut self, turn: &mut Turn, caller: Caller, tenant: TenantId, mut request: Reserve, held: Held) {
        if let Some(mistake) = mistake(turn, tenant, &request) {
            return turn.out.reply(caller, Reply::Invalid(mistake));
        }
        request.avoid.truncate(MAX_AVOIDED);
        // A deposed primary's grants are harmless, but its "exists" could be of a key that has since been removed.
        if held.any() {
            self.confirm_first(turn, Read::Reserve(caller, tenant, request))
        } else {
            self.grant(turn, caller, tenant, &request, held)
        }
    }

    pub(super) fn grant(&mut self, turn: &mut Turn, caller: Caller, tenant: TenantId, request: &Reserve, held: Held) {
        if turn.out.is_backed_up() || self.reservations.0.len() >= MAX_RESERVATIONS {
            return turn.out.reply(caller, Reply::Overloaded);
        }
        let mut granting =
            Granting { caller, tenant, request, held, stripe: SmallVec::new(), granted: 0, cut: false, smallest: 0 };
        let mut answers = Vec::with_capacity(request.objects.len());
        for chain in request.objects.chunk_by(follows) {
            granting.stripe.clear();
            granting.cut = false;
            granting.smallest = footprint(chain.iter().map(|wanted| wanted.identity.size).min().unwrap_or(0));
            self.grant_chain(turn, &mut granting, chain, &mut answers);
        }
        turn.out.reply(caller, Reply::Reserved(answers));
    }

    fn grant_chain(&mut self, turn: &mut Turn, granting: &mut Granting, chain: &[Wanted], answers: &mut Vec<Reserved>) {
        let (tenant, pinned) = (granting.tenant, granting.request.pin);
        let keys: SmallVec<[_; 4]> = chain.iter().map(|wanted| wanted.identity.key).collect();
        let (head, tail) = (chain[0].link, chain[chain.len() - 1].link);
        let mut parent = head
            .and_then(|link| link.parent)
            .and_then(|key| turn.catalog.copies(Name { tenant, key }).next())
            .map(ranked);
        let (depth, ends_chain) = (head.map_or(0, |link| link.depth.into()), tail.is_none_or(|link| link.is_last));
        let ranks = turn
            .retention
            .policy
            .assess(turn.now, &kvkeep_eviction::Save { keys: &keys, parent, depth, ends_chain, pinned });
        let mut used = Vec::new();
        // The leading blocks that exist count as used, and so do their copies.
        let (mut existing, mut leading_copies) = (0, 0);
        for (at, (wanted, rank)) in chain.iter().zip(ranks).enumerate() {
            let key = wanted.identity.key;
            let copies = granting.held.copies(answers.len());
            let found = self.view(turn).find(copies, &mut used);
            let hint = Hint { key, rank, parent: parent.take() };
            answers.push(match found {
                Ok(()) => {
                    if existing == at {
                        (existing, leading_copies) = (at + 1, used.len());
                    }
                    parent = used.last().copied();
                    Reserved::Exists
                }
                Err(Found::Later) => Reserved::Later,
                Err(_) => {
                    let replaces = copies.first().map(|&slot| turn.catalog.record(slot).object);
                    let answer = match self.grant_one(turn, granting, wanted, replaces, &hint) {
                        Ok(answer) => answer,
                        Err(Unplaced::Later) => Reserved::Later,
                        Err(Unplaced::Never(why)) => Reserved::Refused(why),
                    };
                    if let (Reserved::Granted(_) | Reserved::Later, Some(key)) =
                        (&answer, wanted.link.and_then(|link| link.parent))
                    {
                        self.growing.expect_successor(Name { tenant, key }, deadline(turn.now, granting.request));
                    }
                    answer
                }
            });
        }
        self.note_use(turn, tenant, &keys[..existing], &used[..leading_copies], pinned);
    }

    fn grant_one(
        &mut self,
        turn: &mut Turn,
        granting: &mut Granting,
        wanted: &Wanted,
        replaces: Option<ObjectId>,
        hint: &Hint,
    ) -> Result<Reserved, Unplaced> {
        let (Granting { caller, tenant, request, .. }, identity) = (&*granting, wanted.identity);
        let (connection, tenant, request) = (caller.connection, *tenant, *request);
        let (name, bytes) = (Name { tenant, key: identity.key }, footprint(identity.size));
        if self.reservations.0.contains_key(&name) {
            return Ok(Reserved::Busy);
        }
        if turn.now < self.handover.no_grants_until {
            return Ok(Reserved::Later);
        }
        let depth = wanted.link.map_or(0, |link| link.depth.into());
        granting.cut |= outgrows_room(turn.catalog, tenant, depth, granting.smallest * u64::from(request.copies));
        if granting.cut {
            return Ok(decline(turn, hint));
        }
        let charged = self.evictions.quota_room(turn, tenant, bytes * u64::from(request.copies))?;
        let spread = turn.config.spread.max(1);
        // Few disks need no stripe, and repeating a lopsided one would fill a disk while the chain goes on elsewhere.
        let is_striped = turn.catalog.namespaces().len() > spread;
        let preferred = granting.stripe.len().checked_sub(spread).filter(|_| is_striped).map(|at| granting.stripe[at]);
        let turn_in_request = granting.granted % spread;
        let preferred = preferred.or_else(|| self.runs.unfinished(turn_in_request, turn.catalog));
        let mut homes = Few::new();
        for copy in 0..request.copies {
            let (own_disk, preferred) = if copy == 0 { (request.own_disk, preferred) } else { (None, None) };
            homes.push(
                self.choose(turn, &Need { tenant, bytes, beside: &homes, avoid: &request.avoid, own_disk, preferred })?,
            );
        }
        let within_budget = |&home: &NamespaceNumber| {
            (self.namespaces[home].budget.as_mut())
                .is_none_or(|budget| turn.retention.policy.admit(turn.now, budget, hint, bytes))
        };
        if !homes.iter().all(within_budget) {
            granting.cut = true;
            turn.out.totals.declined += 1;
            return Ok(Reserved::Declined);
        }
        granting.stripe.push(homes[0]);
        granting.granted += 1;
        if request.own_disk.is_none() {
            self.runs.extend(turn_in_request, homes[0]);
        }
        let (holds, grants) = homes.into_iter().map(|home| self.hold(turn.catalog, home, tenant, &identity)).unzip();
        let expires_unix_s =
            if request.ttl_s == 0 { 0 } else { turn.unix_s.saturating_add(request.ttl_s).saturating_add(1) };
        let Rank(rank) = hint.rank;
        let reservation = Reservation {
            connection,
            identity,
            holds,
            replaces,
            standing: Standing { rank, parent: wanted.link.and_then(|link| link.parent) },
            terms: Terms { expires_unix_s, copies: request.copies, pinned: request.pin },
            charged,
            deadline: deadline(turn.now, request),
            proposed: false,
        };
        if let Some(tenant) = charged {
            self.evictions.charge(tenant, reservation.bytes());
        }
        self.reservations.0.insert(name, reservation);
        Ok(Reserved::Granted(grants))
    }

    pub(super) fn commit(
        &mut self,
        turn: &mut Turn,
        caller: Caller,
        tenant: TenantId,
        objects: Vec<(KeyDigest, ObjectId)>,
    ) {
        self.reservations.warm(objects.iter().map(|&(key, _)| Name { tenant, key }));
        let mut in_log = false;
        for &(key, object) in &objects {
            let reservation = self.reservations.0.get_mut(&Name { tenant, key });
            let Some(reservation) = reservation.filter(|reservation| reservation.identity.object == object) else {
                probe::reached("master: a commit had no reservation");
                continue;
            };
            in_log = true;
            if !std::mem::replace(&mut reservation.proposed, true) {
                let &mut Reservation { identity, replaces, standing, terms, .. } = reservation;
                let places = reservation.holds.iter().map(|hold| hold.place.clone()).collect();
                turn.out.propose(&Command::Save(Save { tenant, identity, replaces, places, standing, terms }));
            }
        }
        if in_log {
            self.once_applied(turn, Waiter::Commit { caller, tenant, objects })
        } else {
            answer_commit(turn, caller, tenant, &objects)
        }
    }

    /// The log's verdict on a put or a further copy.
    pub(super) fn stored(&mut self, turn: &mut Turn, name: Name, object: ObjectId, accepted: bool) {
        match self.reservations.0.get(&name) {
            Some(reservation) if reservation.proposed && reservation.identity.object == object => {
                turn.out.totals.saved += u64::from(accepted);
                // Its disk may have begun to drain, and been scanned, since the grant.
                let draining = |hold: &Hold| turn.catalog.namespace(hold.home).mounted.draining;
                if accepted && reservation.holds.iter().any(draining) {
                    self.copies.check(name);
                }
                if let Some(key) = reservation.standing.parent {
                    self.growing.successor_stored(Name { key, ..name });
                }
                self.end_reservation(name, accepted);
            }
            _ => self.copy_stored(turn, name, accepted),
        }
    }

    pub(super) fn abort(&mut self, tenant: TenantId, objects: &[(KeyDigest, ObjectId)]) {
        for &(key, object) in objects {
            let name = Name { tenant, key };
            if self.reservations.0.get(&name).is_some_and(|held| !held.proposed && held.identity.object == object) {
                self.end_reservation(name, false);
            }
        }
    }

    pub(super) fn cancel_reservations(&mut self, over: impl Fn(&Reservation) -> bool) {
        let cancelled =
            self.reservations.0.iter().filter(|(_, reservation)| !reservation.proposed && over(reservation));
        let mut names: Vec<_> = cancelled.map(|(&name, _)| name).collect();
        names.sort_unstable();
        for name in names {
            probe::reached("master: a reservation lapsed");
            self.end_reservation(name, false);
        }
    }

    fn end_reservation(&mut self, name: Name, recorded: bool) {
        let reservation = self.reservations.0.remove(&name).expect("the caller found it");
        if let Some(tenant) = reservation.charged {
            self.evictions.refund(tenant, reservation.bytes());
        }
        for hold in reservation.holds {
            self.namespaces.end_hold(hold, reservation.identity.object, recorded);
        }
    }

    /// Ends those past their deadline, and finds each namespace's oldest live grant.
    pub(super) fn review_reservations(&mut self, turn: &Turn) {
        // A table left large by a burst would miss the CPU's cache at every step.
        if self.reservations.0.capacity() > 8 * self.reservations.len() + 1024 {
            self.reservations.0.shrink_to(2 * self.reservations.len() + 256);
        }
        self.cancel_reservations(|reservation| reservation.deadline <= turn.now);
        self.growing.expire(turn.now);
        for (_, namespace) in self.namespaces.iter_mut() {
            if let super::namespace::State::Serving(serving) = &mut namespace.state {
                serving.oldest_grant = serving.next_generation();
            }
        }
        for hold in self.reservations.0.values().flat_map(|reservation| &reservation.holds).chain(self.copies.holds()) {
            if let Some(serving) = self.namespaces.granter(hold) {
                serving.oldest_grant = serving.oldest_grant.min(hold.place.generation);
            }
        }
    }
}

impl Reservation {
    fn bytes(&self) -> u64 {
        footprint(self.identity.size) * self.holds.len() as u64
    }
}

/// Disks count whether or not they are open, so that a failover declines nothing.
fn outgrows_room(catalog: &Catalog, tenant: TenantId, depth: u32, bytes: u64) -> bool {
    let quota = || catalog.tenant_number(tenant).and_then(|number| catalog.tenant(number).quota);
    let disks = catalog.namespaces().map(|(_, namespace)| &namespace.mounted);
    let usable = disks.filter(|mounted| mounted.owner.is_none_or(|owner| owner == tenant));
    depth > 0
        && (outgrows(depth, bytes, usable.map(|mounted| mounted.disk.geometry.data.length))
            || outgrows(depth, bytes, quota()))
}

fn decline(turn: &mut Turn, hint: &Hint) -> Reserved {
    turn.retention.policy.decline(turn.now, hint);
    turn.out.totals.declined += 1;
    Reserved::Declined
}

/// What is applied is committed, so even a deposed primary's "saved" is true.
pub(super) fn answer_commit(turn: &mut Turn, caller: Caller, tenant: TenantId, objects: &[(KeyDigest, ObjectId)]) {
    let verdict = |&(key, object): &(KeyDigest, ObjectId)| match turn.catalog.holder(Name { tenant, key }) {
        Some(record) if record.object == object => Committed::Saved,
        _ => Committed::Gone,
    };
    let verdicts = objects.iter().map(verdict).collect();
    turn.out.reply(caller, Reply::Committed(verdicts));
}
