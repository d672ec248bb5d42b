//! Keeps: pins whose ends are fixed. A client asks for them once its blocks are stored. See journal/keeps.md.
//!
//! They share the [`bounds`](super::bounds) of other pins, but are never ended to make room. So while a bound is passed, nothing
//! under it is extended either.
//!
//! Invariant: a block is said to be kept only if the applied log shows that, behind all that was proposed for its request.
//! If it has several copies, the [`Reserve`] must be free by then too.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use kvkeep_catalog::{Catalog, Command, Name, PinCommand, Record, Slot, Stretch};
use kvkeep_namespace::{Directory, Namespaces};
use kvkeep_protocol::{
    KeyedHash, KeyedMap, NamespaceId, ObjectId, TenantId,
    limits::{MAX_KEEP, MAX_KEEP_LEAD},
    objects::{Found, Keep, Kept, NotKept, Reply},
    probe::{self, Guard},
};

use super::{Barriers, Bound, Bounds, Charges, Pins, Reservations, Room};
use crate::{
    context::{Caller, Context},
    primary::{
        copies::kept::{KeptCopies, Lack, awaits_lender},
        room::placement::{Placement, Reserve},
    },
};

/// The keys of requests that wait for the log: 16 MiB.
const MAX_WAITING_KEYS: usize = 1 << 20;
/// A longer request is mostly of runs, whose pins are not under their blocks' keys.
const PINS_READ_AHEAD: usize = 64;
/// For a second that is logged ahead of a keep. If there are more, its client is told to ask again.
const MARGIN_S: u32 = 1;
/// A primary's clock may run fast by one part in this many.
const DRIFT_PART: u32 = 1024;
/// An end is rounded up by at most this part of the lifetime, so a head that many saves share is logged only so often.
const ROUNDING_PART: u32 = 32;
/// A longer gap between two rounds may have been a jump of this master's clock.
const LONGEST_GAP: Duration = Duration::from_millis(250);
const SECOND: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Keeps {
    /// Granted and not yet applied, each with its latest end.
    granted: KeyedMap<Name, (ObjectId, u32)>,
    unproposed: Vec<Keeping>,
    in_log: Barriers<Vec<Keeping>>,
    waiting_keys: usize,
    /// The time that this primary has seen pass, and not yet logged.
    uncounted: Duration,
}

/// A request that waits for the log.
struct Keeping {
    caller: Caller,
    tenant: TenantId,
    request: Keep,
    until_s: u32,
    /// The objects that it has to log, and the room of those that had no pin.
    granted: Vec<(Name, ObjectId)>,
    charges: Charges,
    /// The objects that did not fit.
    refused: BTreeMap<Name, NotKept>,
}

impl Keeps {
    pub fn new(hash_seed: u64) -> Self {
        Self { granted: KeyedHash::map(hash_seed), ..Self::default() }
    }

    pub fn is_in_log(&self, name: Name) -> bool {
        self.granted.contains_key(&name)
    }

    pub fn names(&self) -> impl Iterator<Item = &Name> {
        self.granted.keys()
    }
}

/// The most bytes that each tenant can have kept or pinned.
pub(crate) fn keep_limits(
    catalog: &Catalog,
    max_records: u64,
    departed: &BTreeSet<NamespaceId>,
) -> BTreeMap<TenantId, u64> {
    let bounds = Bounds::of(catalog, max_records, departed);
    let most_for = bounds.most_for();
    catalog.known_tenants().map(|(_, tenant)| (tenant.id, most_for(tenant.id))).collect()
}

/// The present second may be all but over.
fn earliest_end(catalog: &Catalog, seconds: u32) -> u32 {
    catalog.pins().keep_time().saturating_add(1 + seconds + seconds / DRIFT_PART)
}

fn end_after(catalog: &Catalog, seconds: u32) -> u32 {
    let step = 1 << (seconds / ROUNDING_PART).max(1).ilog2();
    earliest_end(catalog, seconds).saturating_add(MARGIN_S).checked_next_multiple_of(step).unwrap_or(u32::MAX)
}

fn kept_until(catalog: &Catalog, name: Name) -> u32 {
    catalog.pins().get(name).map_or(0, |pin| pin.kept_until_s)
}

fn is_kept(catalog: &Catalog, name: Name) -> bool {
    kept_until(catalog, name) > 0
}

/// Whether a drain or repair of this object must wait for keeps to end, so that puts are left their part of the nodes' disks.
/// It waits only once the bound is passed, when no keep is extended, and so not for ever.
pub(crate) fn copy_awaits_keeps(cx: &Context, name: Name) -> bool {
    is_kept(cx.catalog, name)
        && !Bounds::of(cx.catalog, cx.config.max_records, &BTreeSet::new()).has_room(Bound::NodesInService, Room::NONE)
}

/// Answers for each of the request's keys. `judge` does so for the objects that can be read, and will live long enough.
fn survey(
    (catalog, unix_s): (&Catalog, u32),
    directory: &Directory,
    reservations: &Reservations,
    (tenant, request): (TenantId, &Keep),
    mut judge: impl FnMut(Name, &Record, &[Slot]) -> Kept,
) -> Vec<(Kept, u32)> {
    let last_second = unix_s.saturating_add(request.least_life_ms.div_ceil(1000));
    let mut readable = Vec::new();
    let mut of_object = |copies: &[Slot]| match directory.find(catalog, copies, &mut readable) {
        Ok(()) => match catalog.record(copies[0]) {
            record if record.terms().expired(last_second) => Kept::No(NotKept::Expires),
            record => judge(Name { tenant, key: record.key }, record, copies),
        },
        Err(Found::Later) => Kept::Later,
        Err(Found::Miss) => Kept::No(NotKept::Missing),
        Err(_) => Kept::No(NotKept::Offline),
    };
    catalog.pins().prefetch(request.keys.iter().take(PINS_READ_AHEAD).map(|&key| Name { tenant, key }));
    let mut answers = Vec::new();
    let mut add = |answer, keys: usize| {
        match answers.last_mut() {
            Some((same, count)) if *same == answer => *count += keys as u32,
            _ => answers.push((answer, keys as u32)),
        }
        answer == Kept::Yes || !request.prefix
    };
    catalog.find_stretches(tenant, &request.keys, |Stretch { keys, copies, .. }| {
        let answer = of_object(copies);
        if !copies.is_empty() && !reservations.may_replace_any() {
            return add(answer, keys.len());
        }
        keys.iter()
            .all(|&key| add(if reservations.get(Name { tenant, key }).is_some() { Kept::Later } else { answer }, 1))
    });
    answers
}

impl Pins {
    pub fn keep(
        &mut self,
        cx: &mut Context,
        directory: &Directory,
        reservations: &Reservations,
        (caller, tenant): (Caller, TenantId),
        request: Keep,
    ) {
        if !(1..=(MAX_KEEP + MAX_KEEP_LEAD).as_secs()).contains(&request.seconds.into()) {
            return cx.out.reply(caller, Reply::Invalid(format!("a keep takes 1 to {} seconds", MAX_KEEP.as_secs())));
        }
        if cx.out.is_backed_up() || self.keeps.waiting_keys > MAX_WAITING_KEYS {
            return cx.out.reply(caller, Reply::Overloaded);
        }
        let (catalog, bounds, until_s) = (cx.catalog, self.bounds(cx), end_after(cx.catalog, request.seconds));
        let (mut granted, mut charges, mut refused) = (Vec::new(), Charges::default(), BTreeMap::new());
        survey((catalog, cx.unix_s), directory, reservations, (tenant, &request), |name, record, copies| {
            self.expected.remove((tenant, record.object));
            let in_log = self.keeps.granted.get(&name).filter(|it| it.0 == record.object).map(|it| it.1);
            if in_log.unwrap_or_else(|| kept_until(catalog, name)) >= until_s {
                return Kept::Yes;
            }
            let mut needed = Charges::of_stored(catalog, copies.iter().copied());
            if in_log.is_some() || self.is_pinned(catalog, name) {
                // Any worker that lends a disk can lower this one.
                needed.0.retain(|&(bound, _)| bound != Bound::TenantOnNodes(tenant));
                needed.0.iter_mut().for_each(|(_, room)| *room = Room::NONE);
            }
            if in_log.is_none() && !is_kept(catalog, name) {
                let asked = catalog.asked_first(copies.iter().copied()).into_iter().take(record.copies_asked());
                let bytes = if record.is_pinned() { 0 } else { record.footprint() };
                needed.add_node_disks(catalog, bytes, asked.map(|slot| catalog.namespace_of(slot)));
            }
            if let Some(why) = self.lack_of_room(&bounds, &needed, &charges) {
                refused.insert(name, why);
                return Kept::No(why);
            }
            if !probe::broken(Guard::PolicyHearsPinsFirst) {
                cx.ranking.set_pin(catalog, name, true);
            }
            charges.add(&needed);
            self.keeps.granted.insert(name, (record.object, until_s));
            granted.push((name, record.object));
            Kept::Yes
        });
        self.charge(&charges);
        if request.prefix && !refused.is_empty() {
            let rest = request.keys.iter().filter_map(|&key| catalog.holder(Name { tenant, key }));
            rest.for_each(|record| self.expected.remove((tenant, record.object)));
        }
        self.keeps.waiting_keys += request.keys.len() + 1;
        self.keeps.unproposed.push(Keeping { caller, tenant, request, until_s, granted, charges, refused });
    }

    /// `beside` has been granted, and is not yet among what is promised.
    fn bound_passed(&self, bounds: &Bounds, charges: &Charges, beside: &Charges) -> Option<Bound> {
        // What lies on a draining disk must come to fit on the others.
        let for_drains = charges.get(Bound::Nodes).map(|_| (Bound::NodesInService, Room::NONE));
        let is_passed = |&(bound, room): &(Bound, Room)| {
            !self.has_room(bounds, bound, room.plus(beside.get(bound).unwrap_or_default()))
        };
        charges.0.iter().copied().filter(is_passed).map(|it| it.0).min().or(for_drains.filter(is_passed).map(|it| it.0))
    }

    fn lack_of_room(&self, bounds: &Bounds, charges: &Charges, beside: &Charges) -> Option<NotKept> {
        let bound = self.bound_passed(bounds, charges, beside)?;
        probe::reached("master: a keep did not fit its bound");
        Some(match bound {
            Bound::Tenant(_) | Bound::TenantRecords(_) => NotKept::TenantLimit,
            Bound::Records => NotKept::RecordLimit,
            _ => NotKept::DiskLimit,
        })
    }

    /// Call once every victim so far has been proposed.
    pub fn propose_keeps(&mut self, cx: &mut Context) {
        let requests = mem::take(&mut self.keeps.unproposed);
        for &Keeping { ref granted, until_s, .. } in &requests {
            for &(name, object) in granted {
                cx.out.propose(&Command::Pin(PinCommand::Keep { name, object, until_s }));
            }
        }
        if !requests.is_empty() {
            self.keeps.in_log.push(cx, requests);
        }
    }

    /// Answers the requests that waited for this barrier.
    pub fn answer_keeps(
        &mut self,
        cx: &mut Context,
        namespaces: &mut Namespaces,
        reservations: &Reservations,
        (placement, kept): (&mut Placement, &mut KeptCopies),
        token: u64,
    ) {
        let (catalog, unix_s) = (cx.catalog, cx.unix_s);
        let reserve = LazyCell::new(|| Reserve::of(catalog, unix_s));
        for keeping in self.keeps.in_log.passed(token).into_iter().flatten() {
            let Keeping { caller, tenant, request, until_s, granted, charges, refused } = keeping;
            self.keeps.waiting_keys -= request.keys.len() + 1;
            self.refund(&charges);
            for (name, object) in granted {
                if self.keeps.granted.get(&name) == Some(&(object, until_s)) {
                    self.keeps.granted.remove(&name);
                }
                if catalog.pins().get(name).is_none() {
                    cx.ranking.follow_pin(catalog, name);
                    self.shield(cx, name);
                }
            }
            let until_s = until_s.max(earliest_end(catalog, request.seconds));
            let (now, directory, mut lacking) = ((catalog, cx.unix_s), namespaces.directory(), Vec::new());
            let lacks_reserve = LazyCell::new(|| !reserve.is_free(catalog, namespaces));
            let judge = |name, copies: &[Slot]| match refused.get(&name) {
                Some(&why) if kept_until(catalog, name) < until_s => Kept::No(why),
                _ if kept_until(catalog, name) < until_s || awaits_lender(catalog, namespaces, copies) => Kept::Later,
                _ if catalog.record(copies[0]).copies_asked() > 1 && *lacks_reserve => Kept::Later,
                _ => Kept::Yes,
            };
            let mut answers = survey(now, &directory, reservations, (tenant, &request), |name, _, copies| {
                let verdict = judge(name, copies);
                lacking.extend(Lack::of(catalog, copies).filter(|_| verdict == Kept::Yes).map(|lack| (name, lack)));
                verdict
            });
            if !lacking.is_empty() {
                self.secure(cx, &self.prospects(cx, namespaces, placement, caller.connection), kept, &lacking);
                answers = survey(now, &directory, reservations, (tenant, &request), |name, _, copies| {
                    match judge(name, copies) {
                        Kept::Yes if kept.holds_up(cx.now, name) => Kept::Later,
                        verdict => verdict,
                    }
                });
            }
            if LazyCell::get(&lacks_reserve) == Some(&true) {
                placement.refill.for_keep_of(tenant);
            }
            cx.out.reply(caller, Reply::Kept(answers));
        }
    }

    /// Call each round, with the time since the last.
    pub fn count_time(&mut self, cx: &mut Context, gap: Duration) {
        if (gap <= LONGEST_GAP || probe::broken(Guard::KeepsOutwaitJumps)) && cx.catalog.pins().has_keeps() {
            self.keeps.uncounted += gap;
        }
        while let Some(rest) = self.keeps.uncounted.checked_sub(SECOND) {
            self.keeps.uncounted = rest;
            cx.out.propose(&Command::Pin(PinCommand::KeepSecond));
        }
    }
}
