//! Deciding which keys of a reserve may be put, and granting each its ranges.

use std::{mem, time::Duration};

use kvkeep_catalog::{Catalog, Few, Held, Name, NamespaceNumber, Save, Slot, Standing, Terms};
use kvkeep_eviction::Rank;
use kvkeep_namespace::Directory;
use kvkeep_protocol::{
    KeyDigest, ListFrame, ObjectId, TenantId, Time, Unsealed,
    limits::MAX_RESERVATION,
    objects::{Found, Reply, Reserved, Wanted},
    prefetch_room,
};
use kvkeep_space::outgrows;
use smallvec::SmallVec;

use super::{
    Primary,
    placement::{Need, Unplaced},
    reads::Read,
    reservations::Reservation,
    reserves::{Prospect, Reserving, depth},
};
use crate::{
    Effect, Frames, Grants,
    retention::{Use, Uses},
    turn::Turn,
};

/// Over half a second of the fleet's peak, in about 100 MB.
const MAX_RESERVATIONS: usize = 1 << 18;
/// How long a reservation outlasts its caller's deadline.
const GRACE: Duration = Duration::from_millis(250);
/// Enough for a grant of one extent with a short address, in a reply of its own.
const USUAL_GRANT_BYTES: usize = 128;

/// One request, part way through being granted.
struct Granting<'a> {
    asked: &'a Reserving,
    held: Held<'a>,
    /// Where each object should go, if that was planned.
    plan: &'a [Option<NamespaceNumber>],
    sights: &'a Directory,
    deadline: Time,
    frame: ListFrame<'a, Reserved>,
    unsealed: &'a mut Vec<Unsealed>,
    /// The number of the object that is being answered.
    at: usize,
    /// The namespaces of this chain's first blocks, which its later blocks reuse in turn.
    stripe: SmallVec<[NamespaceNumber; 32]>,
    /// A block was declined, so nobody could reach those after it.
    cut: bool,
    /// If this chain may outgrow the room, the footprint of its smallest block, which stands for those before it.
    smallest: Option<u64>,
}

impl Primary {
    /// Empties `requests`. They are `confirmed` if this master is known to have led since they came.
    pub(super) fn grant_all(&mut self, turn: &mut Turn, requests: &mut Vec<Reserving>, confirmed: bool) {
        if requests.is_empty() {
            return;
        }
        let objects: usize = requests.iter().map(|asked| asked.prospects.len()).sum();
        let frames = Frames::with_capacity(requests.len(), objects * USUAL_GRANT_BYTES);
        let mut grants = Grants { frames, unsealed: Vec::with_capacity(objects) };
        let (mut finder, mut plan, mut requests) = (mem::take(&mut self.finder), Vec::new(), requests.drain(..));
        while requests.len() > 0 {
            finder.find_some(turn.catalog, requests.as_slice().iter().map(|asked| (asked.tenant, asked.keys())));
            // A deposed primary's grants are harmless, but its "exists" could be of a key that has since been removed.
            let must_wait = |held: Held| held.any() && !confirmed;
            let ready = finder.held().zip(requests.as_slice()).filter(|&(held, _)| !must_wait(held));
            self.plan_homes(turn, ready, &mut plan);
            let mut plans = &plan[..];
            for (held, asked) in finder.held().zip(&mut requests) {
                if must_wait(held) {
                    self.confirm_first(turn, Read::Reserve(asked));
                } else {
                    let plan = plans.split_off(..asked.prospects.len()).unwrap_or_default();
                    self.grant(turn, &asked, held, plan, &mut grants);
                }
            }
        }
        self.finder = finder;
        turn.out.effects.push(Effect::SendGrants(grants));
    }

    fn grant(
        &mut self,
        turn: &mut Turn,
        asked: &Reserving,
        held: Held,
        plan: &[Option<NamespaceNumber>],
        Grants { frames, unsealed }: &mut Grants,
    ) {
        let Reserving { caller, ref request, .. } = *asked;
        if turn.out.is_backed_up() || self.reservations.len() >= MAX_RESERVATIONS {
            return turn.out.reply(caller, Reply::Overloaded);
        }
        let sights = self.namespaces.directory();
        let mut granting = Granting {
            asked,
            held,
            plan,
            sights: &sights,
            unsealed,
            deadline: turn.now + MAX_RESERVATION.min(Duration::from_millis(request.hold_ms.into()) + GRACE),
            frame: ListFrame::reserved(caller.request, &mut frames.bytes),
            at: 0,
            stripe: SmallVec::new(),
            cut: false,
            smallest: None,
        };
        asked.chains().for_each(|chain| self.grant_chain(turn, &mut granting, chain));
        frames.listed.push((caller.connection, granting.frame.finish()));
    }

    fn grant_chain(&mut self, turn: &mut Turn, granting: &mut Granting, chain: &[Wanted]) {
        let Reserving { tenant, ref request, .. } = *granting.asked;
        let smallest = chain.iter().map(|wanted| wanted.footprint).min().unwrap_or(0);
        let (deepest, bytes) = (chain.iter().map(depth).max().unwrap_or(0), smallest * u64::from(request.copies));
        granting.smallest = outgrows_room(turn.catalog, tenant, deepest, bytes).then_some(bytes);
        granting.stripe.clear();
        granting.cut = false;
        // The leading blocks that exist count as used, and so do their copies.
        let (mut existing, mut leading_copies) = (Vec::new(), 0);
        let mut readable = Vec::new();
        for (in_chain, wanted) in chain.iter().enumerate() {
            let copies = granting.held.copies(granting.at);
            match granting.sights.find(turn.catalog, copies, &mut readable) {
                Ok(()) => {
                    if existing.len() == in_chain {
                        existing.push(wanted.identity.key);
                        leading_copies = readable.len();
                    }
                    granting.frame.push(&Reserved::Exists);
                }
                Err(Found::Later) => granting.frame.push(&Reserved::Later),
                Err(_) => {
                    let replaces = copies.first().map(|&slot| turn.catalog.record(slot).object);
                    let refusal = self.grant_one(turn, granting, wanted, replaces).err();
                    if let (None | Some(Reserved::Later), Some(key)) = (&refusal, wanted.link.and_then(|it| it.parent))
                    {
                        let of_head = || turn.catalog.copies(Name { tenant, key }).collect::<Few<Slot>>();
                        let copies = if in_chain == 0 { &of_head() } else { granting.held.copies(granting.at - 1) };
                        turn.retention.expect_successor(key, copies, granting.deadline);
                    }
                    refusal.iter().for_each(|refusal| granting.frame.push(refusal));
                }
            }
            granting.at += 1;
        }
        let used = Use { tenant: Some(tenant), keys: 0..existing.len(), slots: 0..leading_copies, pin: request.pin };
        if existing.is_empty() {
            turn.retention.missed();
        } else {
            turn.retention.used(Uses { list: vec![used], keys: existing, slots: readable });
        }
    }

    /// Adds the grant to the reply, or gives the answer that should stand in its place.
    fn grant_one(
        &mut self,
        turn: &mut Turn,
        granting: &mut Granting,
        wanted: &Wanted,
        replaces: Option<ObjectId>,
    ) -> Result<(), Reserved> {
        let (&Reserving { caller, tenant, ref request, ref prospects }, identity) = (granting.asked, wanted.identity);
        let (Prospect { rank, standing }, bytes) = (prospects[granting.at], wanted.footprint);
        let name = Name { tenant, key: identity.key };
        if self.reservations.has(name) {
            // It may be held by an earlier sending of this very request.
            self.abort(tenant, &[(identity.key, identity.object)]);
            if self.reservations.has(name) {
                return Err(Reserved::Busy);
            }
        }
        if turn.now < self.handover.no_grants_until {
            return Err(Reserved::Later);
        }
        granting.cut |=
            granting.smallest.is_some_and(|bytes| outgrows_room(turn.catalog, tenant, depth(wanted), bytes));
        if granting.cut {
            return Err(decline(turn, identity.key, rank));
        }
        let charged = self.evictions.quota_room(turn, tenant, bytes * u64::from(request.copies))?;
        let mut homes = Few::new();
        self.choose_homes(turn, granting, bytes, &mut homes)?;
        let within_budget = |&home: &NamespaceNumber| {
            self.evictions
                .room(home)
                .budget
                .as_mut()
                .is_none_or(|budget| budget.spend(turn.now, standing.into(), bytes))
        };
        if !homes.iter().all(within_budget) {
            granting.cut = true;
            return Err(decline(turn, identity.key, rank));
        }
        granting.stripe.push(homes[0]);
        prefetch_room(granting.unsealed);
        granting.frame.begin_granted(homes.len());
        let mut places = Few::new();
        for &home in &homes {
            let (place, key) = self.hold(turn.catalog, home, bytes);
            let (site, at) = (
                (place.namespace, granting.sights.site(home).expect("it is writable")),
                (place.mount, place.generation, &*place.extents),
            );
            granting.unsealed.push(granting.frame.push_grant((key, tenant, identity), site, at));
            places.push(place);
        }
        let expires_unix_s =
            if request.ttl_s == 0 { 0 } else { turn.unix_s.saturating_add(request.ttl_s).saturating_add(1) };
        let standing = Standing { rank: rank.0, parent: wanted.link.and_then(|link| link.parent) };
        let terms = Terms { expires_unix_s, copies: request.copies, pinned: request.pin };
        if let Some(tenant) = charged {
            self.evictions.charge(tenant, bytes * homes.len() as u64);
        }
        self.reservations.insert(Reservation {
            save: Save { tenant, identity, replaces, places, standing, terms },
            homes,
            connection: caller.connection,
            charged,
            deadline: granting.deadline,
            proposed: false,
        });
        Ok(())
    }

    fn choose_homes(
        &mut self,
        turn: &mut Turn,
        granting: &Granting,
        bytes: u64,
        homes: &mut Few<NamespaceNumber>,
    ) -> Result<(), Unplaced> {
        let (&Reserving { tenant, ref request, .. }, spread) = (granting.asked, turn.config.spread.max(1));
        // Few disks need no stripe, and repeating a lopsided one would fill a disk while the chain goes on elsewhere.
        let is_striped = turn.catalog.namespaces().len() > spread;
        let striped = granting.stripe.len().checked_sub(spread).filter(|_| is_striped).map(|at| granting.stripe[at]);
        let preferred = striped.or_else(|| *granting.plan.get(granting.at)?);
        for copy in 0..request.copies {
            let (own_disk, preferred) = if copy == 0 { (request.own_disk, preferred) } else { (None, None) };
            let home =
                self.choose(turn, &Need { tenant, bytes, beside: homes, avoid: &request.avoid, own_disk, preferred })?;
            homes.push(home);
        }
        Ok(())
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

fn decline(turn: &mut Turn, key: KeyDigest, rank: Rank) -> Reserved {
    turn.retention.declined(key, rank);
    turn.out.totals.declined += 1;
    Reserved::Declined
}
