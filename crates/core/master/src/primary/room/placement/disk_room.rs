//! Choosing the disk that evicts for one copy, and its victims.
//!
//! Invariant: the puts that have plans on a disk or are under way there have together evicted no more than would leave it
//! full, or else there is only one. As much again may have stalled. So those that give up cost little, however many there are.

use kvkeep_catalog::{Namespace, NamespaceNumber, Record, TenantNumber};
use kvkeep_protocol::{
    limits::{BLOCK_BYTES, MAX_EXTENTS, MAX_OBJECT_BYTES},
    objects::{NoRoom, Reserved},
};
use kvkeep_space::exceeds_allowance;

use super::{
    joining::Joining,
    need::Unplaced,
    pings::Pings,
    search::{DISKS_TRIED, Search},
};
use crate::{
    context::Context,
    primary::room::{
        eviction::{Amount, Effort, Evictions},
        parked::Wait,
        queue::{Line, Step, Waiter},
        stalls::Stalls,
    },
    ranking::Scope,
};

pub(super) struct DiskRoom<'a> {
    pub evictions: &'a mut Evictions,
    pub stalls: &'a mut Stalls,
    pub search: &'a Search<'a>,
    pub joining: &'a Joining,
    pub pings: &'a mut Pings,
    pub waiter: &'a Waiter,
    pub has_policy: bool,
    pub may_scan: bool,
    /// The first disk that had too few windows clear of pins, and could move them. It does if it is tried again.
    pub could_move_pins: Option<NamespaceNumber>,
}

/// Why a disk can't make the room. The last of these that any disk gives decides the answer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lack {
    /// The writer or another tenant is over its share, and only tenants within theirs could make the room.
    OwnVictims,
    Victims,
    /// The rest of the disk is an idle tenant's, and a node is away.
    Sheltered,
    /// Puts under way or victims that are leaving hold it.
    NotYet,
    BesidePins,
    Windows,
}

/// Whose objects a disk may evict.
#[derive(Clone, Copy)]
enum Whose {
    Only(TenantNumber),
    /// Those of the tenants that are over their shares, and then anyone's, unless the writer is one of them.
    ByShares,
    /// In the same order, for when no disk has the writer's.
    Anyones,
}

impl DiskRoom<'_> {
    /// Evicts on the first disk, from `first` on, that can give up enough.
    pub fn make(&mut self, cx: &mut Context, first: NamespaceNumber, earlier: Option<Step>) -> Result<Step, Unplaced> {
        let (search, need) = (self.search, self.search.need);
        let whose = match search.is_room_disputed(first) {
            true => Whose::Only(cx.catalog.tenant_number(need.name.tenant).ok_or(Reserved::Declined)?),
            false => Whose::ByShares,
        };
        for effort in [Effort::Usual, Effort::LastResort] {
            let (mut lack, mut tried, mut of_others) = (Lack::Victims, 0, Vec::new());
            for home in search.evicting_from(first) {
                // Disks that are mostly pinned seldom take their turn, and so gather at the front.
                tried += usize::from(!is_mostly_pinned(cx.catalog.namespace(home)));
                if tried > DISKS_TRIED {
                    break;
                }
                match self.make_on(cx, home, earlier.filter(|step| step.home == home), whose, effort)? {
                    Ok(step) => return Ok(step),
                    Err(Lack::OwnVictims) => of_others.push(home),
                    Err(here) => lack = lack.max(here),
                }
            }
            for home in of_others {
                match self.make_on(cx, home, earlier.filter(|step| step.home == home), Whose::Anyones, effort)? {
                    Ok(step) => return Ok(step),
                    Err(here) => lack = lack.max(here),
                }
            }
            if let Some(home) = self.could_move_pins
                && let Ok(step) = self.make_on(cx, home, earlier.filter(|step| step.home == home), whose, effort)?
            {
                return Ok(step);
            }
            match lack {
                Lack::Windows => return Err(Reserved::Declined.into()),
                Lack::BesidePins => return Err(Reserved::Refused(NoRoom::Pinned).into()),
                Lack::NotYet => return Err(Wait::Turn(self.line(cx, first)).into()),
                Lack::Sheltered if effort == Effort::LastResort => return Err(Reserved::Declined.into()),
                Lack::OwnVictims | Lack::Victims | Lack::Sheltered => {}
            }
        }
        Err(if matches!(whose, Whose::Only(_)) { Reserved::Declined } else { Reserved::Refused(NoRoom::Pinned) }.into())
    }

    /// A put holds up its whole pool only if the next room on any disk would do for it.
    fn line(&self, cx: &Context, first: NamespaceNumber) -> Line {
        let (need, capacity) = (self.search.need, cx.catalog.namespace(first).mounted.disk.geometry.data.length);
        let is_particular =
            need.is_own(first) || !need.avoid.is_empty() || exceeds_allowance(capacity, need.bytes, need.bytes);
        if is_particular { Line::Disk(first) } else { self.search.pools.line(first) }
    }

    fn make_on(
        &mut self,
        cx: &mut Context,
        home: NamespaceNumber,
        earlier: Option<Step>,
        whose: Whose,
        effort: Effort,
    ) -> Result<Result<Step, Lack>, Unplaced> {
        let (search, bytes, scope) = (self.search, self.search.need.bytes, Scope::Namespace(home));
        let (serving, logged) = (search.open(home).expect("it was just checked"), cx.catalog.namespace(home));
        let (free, geometry, freeing) =
            (serving.free_bytes(), logged.mounted.disk.geometry, self.evictions.freeing(scope));
        let (held, step) = (search.held(home), earlier.unwrap_or(Step::to(home)));
        let being_written = geometry.data.length.saturating_sub(free + logged.usage.bytes);
        let extents = bytes.div_ceil(mean_footprint(logged)).min(MAX_EXTENTS as u64);
        let granted_extents = geometry.max_extents.saturating_sub(serving.index_room(logged) + logged.usage.extents);
        let planned_extents = held.div_ceil(bytes.max(mean_footprint(logged)));

        let allowances = search.need.allowances() + self.stalls.further_allowances(search.need.name.tenant);
        let mut must_wait = |line, capacity: u64, under_way, more| {
            self.stalls.must_wait(cx.now, line, capacity * allowances, under_way, more)
        };
        if !(self.waiter.has_plan && earlier.is_some())
            && (must_wait(Line::Disk(home), geometry.data.length, being_written + held, bytes)
                || must_wait(Line::Index(home), geometry.max_extents, granted_extents + planned_extents, extents))
        {
            return Ok(Err(Lack::NotYet));
        }
        let is_changing = being_written > 0 || effort == Effort::LastResort && (freeing != Amount::NONE || held > 0);
        let lack = if is_changing { Lack::NotYet } else { Lack::Victims };
        let needed = Amount { bytes: bytes + held, extents: extents + planned_extents }.plus(search.reserved(home));
        let wanted = needed.less(Amount { bytes: free, extents: serving.index_room(logged) }.plus(freeing));
        if wanted.bytes > logged.usage.bytes - freeing.bytes {
            return Ok(Err(lack));
        }
        let is_in_pieces = wanted == Amount::NONE && freeing == Amount::NONE && !serving.can_allocate(logged, bytes);
        let needs_windows = is_in_pieces || !step.has_evicted && bytes > MAX_EXTENTS as u64 * mean_footprint(logged);
        if wanted == Amount::NONE && (!needs_windows || serving.can_allocate(logged, bytes)) {
            return Ok(Ok(step));
        }
        if self.waiter.is_patient() && self.evictions.unswept.holds_up(cx.catalog, scope) {
            return Err(Wait::Sweep.into());
        }
        if !self.has_policy {
            return Err(Wait::Policy(self.line(cx, home)).into());
        }
        if needs_windows {
            // Extras go before any object. If their room is then in pieces, the disk joins it or evicts windows after all.
            if (1..=cx.catalog.extras_on(home).bytes).contains(&wanted.bytes)
                && self.evictions.drop_extras(cx, scope, wanted) == Amount::NONE
            {
                return Ok(Ok(Step { has_evicted: true, ..step }));
            }
            if step.has_windows || matches!(whose, Whose::Only(_)) {
                return Err(Reserved::Declined.into());
            }
            if bytes + logged.usage.pinned.bytes > geometry.data.length {
                return Ok(Err(Lack::BesidePins));
            }
            if !self.pings.has_answered(cx, home, &search.namespaces[home], self.waiter.since) {
                return Err(Wait::Pong(home).into());
            }
            return Ok(match self.evict_windows(cx, home)? {
                Some(has_pins_to_move) => Ok(Step { has_evicted: true, has_windows: true, has_pins_to_move, ..step }),
                None => Err(if being_written > 0 { Lack::NotYet } else { Lack::Windows }),
            });
        }
        let over =
            self.evictions.over_share(cx.catalog, home, wanted, search.need.writer.and(Some(search.need.name.tenant)));
        let lack = if over.has_sheltered { lack.max(Lack::Sheltered) } else { lack };
        let (scopes, lack) = match whose {
            Whose::Only(tenant) => ([Scope::TenantOn(home, tenant)].into(), lack),
            Whose::ByShares if over.is_writer_at_its_wall && (effort == Effort::Usual || is_changing) => {
                (over.scopes, lack)
            }
            Whose::ByShares if over.is_elsewhere => return Ok(Err(Lack::OwnVictims)),
            Whose::ByShares if over.has_writer => (over.scopes, Lack::OwnVictims),
            Whose::Anyones if over.has_writer => {
                let others = self.evictions.over_share(cx.catalog, home, wanted, None);
                (others.scopes.into_iter().chain(over.rest).collect(), lack)
            }
            Whose::ByShares | Whose::Anyones => (over.scopes.into_iter().chain(over.rest).collect(), lack),
        };
        let has_evicted = scopes.into_iter().any(|scope| self.evictions.evict_all_of(cx, scope, wanted, effort));
        Ok(if has_evicted { Ok(Step { has_evicted, ..step }) } else { Err(lack) })
    }

    fn evict_windows(&mut self, cx: &mut Context, home: NamespaceNumber) -> Result<Option<bool>, Reserved> {
        if !self.may_scan {
            return Err(Reserved::Later);
        }
        // While the disks have room, a quota keeps its tenant and the others from taking each other's.
        let (search, catalog) = (self.search, cx.catalog);
        let (has_room, own) = (search.has_room_in_reach(home), catalog.tenant_number(search.need.name.tenant));
        let has_quota = |tenant| catalog.tenant(tenant).quota.is_some();
        let may_move = self.could_move_pins == Some(home);
        let walled = self.evictions.walled_off(catalog, home, own);
        let stays = |record: &Record| record.is_pinned() || walled.contains(&record.tenant);
        let spares = |record: &Record| {
            if stays(record) {
                return !may_move;
            }
            has_room && Some(record.tenant) != own && (has_quota(record.tenant) || own.is_some_and(has_quota))
        };
        let free = search.open(home).expect("it was just checked").free_map();
        let evicted = self.evictions.evict_windows(cx, home, free, search.need.bytes, spares, stays);
        let can_move = self.waiter.unjoinable.is_empty() && self.joining.may_move_pins(home, search.need.bytes);
        if evicted.is_none() && can_move && (catalog.namespace(home).usage.pinned.bytes > 0 || !walled.is_empty()) {
            self.could_move_pins.get_or_insert(home);
        }
        Ok(evicted)
    }
}

fn is_mostly_pinned(disk: &Namespace) -> bool {
    let (pins, geometry) = (disk.usage.pinned, disk.mounted.disk.geometry);
    pins.bytes > geometry.data.length / 2 || pins.extents > geometry.max_extents / 2
}

/// That of the largest object, if the disk is empty.
fn mean_footprint(logged: &Namespace) -> u64 {
    logged.usage.bytes.checked_div(logged.usage.records).unwrap_or(MAX_OBJECT_BYTES).max(BLOCK_BYTES)
}
