//! Finding room for every copy of a put, a repair or a drain.
//!
//! Invariant: victims are proposed only as part of a whole plan, which gives each copy a disk and keeps to the quota. So a
//! put that is refused, declined or told to wait for its turn has evicted nothing. A plan holds its room in the
//! [queue](crate::primary::room::queue), and is drawn up again from there each time that its put is tried.

use std::time::Duration;

use kvkeep_catalog::NamespaceNumber;
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{
    Few,
    objects::{NoRoom, Reserved},
    probe::{self, Guard},
};
use kvkeep_space::allowance;

use super::{
    Placement,
    disk_room::DiskRoom,
    need::{Need, Prefer, Unplaced},
    pools::Debt,
    search::{Choice, Search},
};
use crate::{
    context::Context,
    primary::room::{
        eviction::{Amount, Charge, Effort, Evictions},
        parked::Wait,
        queue::{Line, Step, Ticket, Waiter},
    },
    ranking::Scope,
    ranking::record_limit::keeps_fill_records,
};

/// One object that needs room.
pub(in crate::primary) struct Put<'a> {
    /// That of its first copy.
    pub need: Need<'a>,
    pub copies: usize,
    pub charge: Charge,
    /// Unless it has one in the queue already.
    pub ticket: Ticket,
    /// `None` for a copy between nodes.
    pub time_left: Option<Duration>,
    pub position: Position,
}

/// Where a put stands among the blocks of its chain that are asked for with it.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::primary) enum Position {
    /// It is the first, and those after it take so many bytes.
    Leads(u64),
    /// A block before it waits for room. So that a chain is granted from its head, it gets only a plan.
    Follows,
    Alone,
}

/// A plan, as far as it has been drawn up.
#[derive(Default)]
struct Draft {
    steps: Few<Step>,
    /// Whether some of its room is not free yet.
    waits: bool,
    /// The disks that are to join their holes for it. They may fail, so until they have, it is no plan.
    joining: Few<NamespaceNumber>,
    /// The line in which it must be next before it can go on.
    next_in: Option<Line>,
}

impl Placement {
    /// Gives each copy's disk, with what to [owe](Self::owe) once it has committed. Follow that with [`Self::spend`].
    /// A put that does not fit among the pins on its writer's own disk goes elsewhere.
    pub fn plan(
        &mut self,
        cx: &mut Context,
        namespaces: &Namespaces,
        evictions: &mut Evictions,
        put: &Put,
    ) -> Result<Few<(NamespaceNumber, Debt)>, Unplaced> {
        let Prefer::OwnDisk(own) = put.need.prefer else {
            return self.plan_as_preferred(cx, namespaces, evictions, put, false);
        };
        if !self.queue.get(put.need.name).is_some_and(|it| it.has_left_own_disk && it.bytes == put.need.bytes) {
            match self.plan_as_preferred(cx, namespaces, evictions, put, false) {
                Err(Unplaced::Answer(Reserved::Declined))
                    if cx.catalog.namespace(own).usage.pinned.bytes > 0
                        && self.pools[own].is_within_budget(cx.now, &put.need) => {}
                placed => return placed,
            }
        }
        let avoid = [put.need.avoid, &[cx.catalog.namespace(own).mounted.id]].concat();
        let need = Need { prefer: Prefer::Apart(&[]), avoid: &avoid, ..put.need };
        self.plan_as_preferred(cx, namespaces, evictions, &Put { need, ..*put }, true)
    }

    fn plan_as_preferred(
        &mut self,
        cx: &mut Context,
        namespaces: &Namespaces,
        evictions: &mut Evictions,
        put: &Put,
        has_left_own_disk: bool,
    ) -> Result<Few<(NamespaceNumber, Debt)>, Unplaced> {
        self.refresh(cx, namespaces, evictions);
        let Need { name, bytes, .. } = put.need;
        let earlier = self.queue.take(name).filter(|it| (it.bytes, it.in_quota) == (bytes, put.charge.in_quota()));
        let has_waited = earlier.is_some();
        let mut waiter = earlier.unwrap_or_else(|| Waiter::new(cx.now, put.ticket, bytes, put.time_left));
        (waiter.in_quota, waiter.has_left_own_disk) = (put.charge.in_quota(), has_left_own_disk);
        waiter.has_plan &= waiter.steps.len() == put.copies;
        let victims = evictions.begin_plan();
        let placed = self.place(cx, namespaces, evictions, put, &mut waiter, has_waited);
        if evictions.begin_plan() != victims && !matches!(placed, Ok(_) | Err(Unplaced::Waits(Wait::Room))) {
            probe::reached("master: a put with no plan evicted");
        }
        waiter.awaits_large_turn = !waiter.has_plan
            && matches!(
                placed,
                Err(Unplaced::Waits(Wait::Turn(Line::LargeInQuota(_)) | Wait::Policy(Line::LargeInQuota(_))))
            );
        if matches!(placed, Err(Unplaced::Waits(_) | Unplaced::Answer(Reserved::Later))) {
            self.queue.keep(cx.now, name, waiter, put.time_left);
        }
        match placed {
            Err(Unplaced::Waits(Wait::Turn(line))) => Err(Wait::Turn(self.stalls.line_for(name.tenant, line)).into()),
            placed => placed,
        }
    }

    fn place(
        &mut self,
        cx: &mut Context,
        namespaces: &Namespaces,
        evictions: &mut Evictions,
        put: &Put,
        waiter: &mut Waiter,
        has_waited: bool,
    ) -> Result<Few<(NamespaceNumber, Debt)>, Unplaced> {
        let (mut homes, mut placed, mut is_free) = (Few::new(), Few::new(), true);
        while homes.len() < put.copies {
            let need = put.need.after(&homes);
            let Choice { first, room, earlier, .. } = self.choose(cx, namespaces, &need, waiter, homes.len())?;
            let home = room.unwrap_or(first);
            placed.push((
                home,
                self.pools.debt(first, &need, earlier.is_some_and(|it| it.home == home && it.has_evicted)),
            ));
            is_free &= room.is_some();
            homes.push(home);
        }
        self.wait_for_turn(cx, evictions, put, waiter, homes[0])?;
        if has_waited
            && !waiter.has_plan
            && waiter.is_patient()
            && let Err(line) = self.admit_chain(cx, namespaces, evictions, put, homes[0])
            && !self.queue.lets_through(cx.now, line, waiter)
        {
            return Err(Wait::Turn(line).into());
        }
        let follows = put.position == Position::Follows;
        if is_free && !follows && evictions.fits_quota(cx.catalog, put.charge, self.quota_held(waiter)) {
            self.take_turns(cx, put, waiter, &homes);
            return Ok(placed);
        }

        probe::reached("master: a put waited for an eviction");
        let (mut draft, victims) = (Draft { waits: follows, ..Draft::default() }, evictions.begin_plan());
        let drawn = self.draw_up(cx, namespaces, evictions, put, waiter, &mut draft);
        let is_plan = drawn.is_ok() && draft.joining.is_empty();
        if !is_plan && !probe::broken(Guard::PlanBeforeEvicting) {
            evictions.take_back(cx, victims);
        }
        let homes = Few::from_iter(draft.steps.iter().map(|step| step.home));
        match drawn {
            Ok(()) => self.take_turns(cx, put, waiter, &homes),
            Err(Unplaced::Waits(Wait::Turn(..) | Wait::Pong(_))) => {}
            Err(why) => return Err(why),
        }
        if is_plan && !draft.waits {
            let debt = |(copy, &home)| (home, self.pools.debt(home, &put.need.after(&homes[..copy]), false));
            return Ok(homes.iter().enumerate().map(debt).collect());
        }
        waiter.follow(draft, is_plan);
        Err(drawn.err().unwrap_or(Unplaced::Waits(Wait::Room)))
    }

    /// Where a copy would go, or why it can go nowhere.
    fn choose(
        &mut self,
        cx: &mut Context,
        namespaces: &Namespaces,
        need: &Need,
        waiter: &Waiter,
        copy: usize,
    ) -> Result<Choice, Reserved> {
        let choice = self.search(cx, namespaces, need).of(waiter).choose(waiter.steps.get(copy).copied())?;
        let disk = choice.room.unwrap_or(choice.first);
        if !self.pools[disk].is_within_budget(cx.now, need) {
            // So that the next put tries another.
            self.pools.take_turn(disk, need, &mut cx.out.rng);
            return Err(Reserved::Declined);
        }
        Ok(choice)
    }

    /// Why no disk could take a copy between nodes, even by evicting.
    pub fn obstacle(&mut self, cx: &mut Context, namespaces: &Namespaces, need: &Need) -> Option<Reserved> {
        let waiter = self.queue.get(need.name).cloned().unwrap_or(Waiter::new(cx.now, Ticket::LAST, need.bytes, None));
        self.choose(cx, namespaces, need, &waiter, 0).err()
    }

    /// A put with no plan passes no older one that is parked, nor a large put an older large one. At the record limit, commits make the room.
    fn wait_for_turn(
        &self,
        cx: &Context,
        evictions: &mut Evictions,
        put: &Put,
        waiter: &Waiter,
        home: NamespaceNumber,
    ) -> Result<(), Unplaced> {
        if put.charge.exceeds_quota(cx.catalog) {
            return Err(Reserved::Refused(NoRoom::LargerThanQuota).into());
        }
        let on_disks = if put.need.is_own(home) { Line::Disk(home) } else { self.pools.line(home) };
        let mut lines = [on_disks, self.stalls.line_for(put.need.name.tenant, on_disks), Line::Records]
            .into_iter()
            .chain(waiter.in_quota.map(|(line, _)| line));
        let is_behind = |line| self.parked.is_behind(line, waiter.ticket) || self.queue.is_behind(line, waiter.ticket);
        if let Some(line) = lines.find(|&line| !waiter.has_plan && is_behind(line)) {
            return Err(Wait::Turn(line).into());
        }
        match evictions.await_records(cx, put.charge) {
            true if keeps_fill_records(cx.catalog, cx.config.max_records) => {
                Err(Reserved::Refused(NoRoom::Pinned).into())
            }
            true => Err(Wait::Turn(Line::Records).into()),
            false => Ok(()),
        }
    }

    /// Once puts have to wait, a chain begins only when the allowance has room for all of it, or is half free. If each took the
    /// little that had just come free, the cache would fill with half-saved chains, which can't be evicted.
    /// Gives the line in which it must wait.
    fn admit_chain(
        &mut self,
        cx: &Context,
        namespaces: &Namespaces,
        evictions: &Evictions,
        put: &Put,
        home: NamespaceNumber,
    ) -> Result<(), Line> {
        let Position::Leads(rest @ 1..) = put.position else { return Ok(()) };
        let bytes = (put.need.bytes + rest) * put.copies as u64;
        let admits = |allowed: u64, under_way: u64| under_way + bytes.min(allowed / 2) <= allowed;
        if let Some((line @ Line::Quota(tenant), _)) = put.charge.in_quota()
            && !evictions.fits_quota(cx.catalog, put.charge, bytes)
        {
            let quota = cx.catalog.tenant(tenant).quota.unwrap_or(u64::MAX);
            let under_way =
                self.stalls.counted(cx.now, line, quota, evictions.reserved_in(line) + self.queue.planned(line));
            if !admits(allowance(quota), under_way) {
                return Err(line);
            }
        }
        let pool = self.pools.beside(home);
        if put.need.is_own(home) || !pool.is_full {
            return Ok(());
        }
        let (allowances, mut allowed, mut under_way) = (1 + self.stalls.further_allowances(put.need.name.tenant), 0, 0);
        for (disk, serving) in pool.in_turn().filter_map(|disk| Some((disk, namespaces.get(disk)?.serving()?))) {
            let (logged, line) = (cx.catalog.namespace(disk), Line::Disk(disk));
            let capacity = logged.mounted.disk.geometry.data.length;
            let held = capacity.saturating_sub(serving.free_bytes() + logged.usage.bytes) + self.queue.planned(line);
            allowed += allowances * allowance(capacity);
            under_way += self.stalls.counted(cx.now, line, capacity, held).min(allowances * allowance(capacity));
        }
        if admits(allowed, under_way) { Ok(()) } else { Err(self.pools.line(home)) }
    }

    /// The part of its quota that the put must leave to others. One with a plan has made its own room.
    fn quota_held(&self, waiter: &Waiter) -> u64 {
        if waiter.has_plan { 0 } else { self.held_by_others(waiter) }
    }

    fn held_by_others(&self, waiter: &Waiter) -> u64 {
        match waiter.in_quota {
            Some((line @ Line::Quota(it), _)) => {
                self.queue.held(line, waiter.ticket) + self.queue.planned(Line::LargeInQuota(it))
            }
            Some((line @ Line::LargeInQuota(it), _)) => {
                self.queue.held(line, waiter.ticket) + self.queue.planned(Line::Quota(it))
            }
            _ => 0,
        }
    }

    /// Counts each copy toward its disk's share of the puts, once.
    fn take_turns(&mut self, cx: &mut Context, put: &Put, waiter: &Waiter, homes: &[NamespaceNumber]) {
        for (copy, &home) in homes.iter().enumerate() {
            let is_counted = waiter.has_plan || waiter.next_in.contains(&Line::Holes(home));
            if !is_counted || waiter.steps.get(copy).is_none_or(|step| step.home != home) {
                self.pools.take_turn(home, &put.need.after(&homes[..copy]), &mut cx.out.rng);
            }
        }
    }

    /// The quota comes first, since its victims may leave room on the disks, which then take no other tenant's objects.
    fn draw_up(
        &mut self,
        cx: &mut Context,
        namespaces: &Namespaces,
        evictions: &mut Evictions,
        put: &Put,
        waiter: &Waiter,
        draft: &mut Draft,
    ) -> Result<(), Unplaced> {
        // A search that has begun goes on to its end, or it could take being cut short for a lack of victims.
        let (has_policy, may_scan) = (cx.ranking.is_at_hand(), evictions.may_scan(cx.now));
        if !evictions.fits_quota(cx.catalog, put.charge, self.quota_held(waiter)) {
            draft.waits = true;
            let planned = self.plan_quota(cx, evictions, put, waiter, has_policy);
            draft.next_in = planned.is_err().then_some(waiter.in_quota).flatten().map(|(line, _)| line);
            planned?;
        }
        while draft.steps.len() < put.copies {
            let homes = Few::from_iter(draft.steps.iter().map(|step| step.home));
            let need = put.need.after(&homes);
            let mut search = Search::new(cx, namespaces, &self.pools, &self.health, &self.queue, &need).of(waiter);
            let Choice { first, earlier, room, awaits_room } = search.choose(waiter.steps.get(homes.len()).copied())?;
            let step_to = |home| earlier.filter(|step| step.home == home).unwrap_or(Step::to(home));
            if let Some(home) = room {
                draft.steps.push(step_to(home));
                continue;
            }
            // A busy disk always has some victims on their way, so the put waits only for most of its own.
            let has_evicted =
                step_to(first).has_pins_to_move && evictions.freeing(Scope::Namespace(first)).bytes < need.bytes / 2;
            if let Some(joiner) = self.joining.choose(&search, first, waiter, has_evicted) {
                let home = joiner?;
                draft.steps.push(step_to(home));
                draft.joining.push(home);
                continue;
            }
            if awaits_room {
                return Err(Reserved::Later.into());
            }
            let mut disks = DiskRoom {
                evictions,
                stalls: &mut self.stalls,
                search: &search,
                joining: &self.joining,
                pings: &mut self.pings,
                waiter,
                has_policy,
                may_scan,
                could_move_pins: None,
            };
            match disks.make(cx, first, earlier) {
                Ok(step) => {
                    draft.waits |= !search.has_room(step.home);
                    draft.steps.push(step);
                }
                Err(why @ Unplaced::Waits(Wait::Turn(..))) => {
                    draft.steps.push(step_to(first));
                    draft.next_in = Some(Line::Disk(first));
                    return Err(why);
                }
                Err(why @ Unplaced::Waits(Wait::Pong(home))) => {
                    draft.steps.push(step_to(home));
                    return Err(why);
                }
                Err(why @ Unplaced::Waits(_)) => return Err(why),
                Err(why) => {
                    // So that the next try starts at another disk.
                    self.pools.take_turn(first, &need, &mut cx.out.rng);
                    return Err(why);
                }
            }
        }
        Ok(())
    }

    /// Chooses victims among the tenant's own objects.
    fn plan_quota(
        &mut self,
        cx: &mut Context,
        evictions: &mut Evictions,
        &Put { charge, ref need, .. }: &Put,
        waiter: &Waiter,
        has_policy: bool,
    ) -> Result<(), Unplaced> {
        let Some((line @ (Line::Quota(tenant) | Line::LargeInQuota(tenant)), bytes)) = waiter.in_quota else {
            return Ok(());
        };
        let (scope, quota) = (Scope::Tenant(tenant), cx.catalog.tenant(tenant).quota.unwrap_or(u64::MAX));
        if waiter.is_patient() && evictions.unswept.holds_up(cx.catalog, scope) {
            return Err(Wait::Sweep.into());
        }
        if bytes + cx.catalog.pins().held_by(cx.catalog.tenant(tenant).id).bytes > quota {
            return Err(Reserved::Refused(NoRoom::Pinned).into());
        }
        let ahead = evictions.reserved_in(line) + self.queue.held(line, waiter.ticket);
        let turn = Wait::Turn(line).into();
        if !waiter.has_plan
            && self.stalls.must_wait(cx.now, line, quota.saturating_mul(need.allowances()), ahead, bytes)
        {
            return Err(turn);
        }
        // Any excess from before this put, as when the quota was lowered, goes a flush at a time.
        let excess = evictions.excess(cx.catalog, charge, self.held_by_others(waiter));
        let wanted = Amount { bytes: excess.min(bytes), extents: 0 };
        if wanted != Amount::NONE && !has_policy {
            return Err(Wait::Policy(line).into());
        }
        // Puts that only wait end no save, so they are no reason to spare the chains that fill the quota.
        let is_last_resort = evictions.reserved(tenant) + evictions.freeing(scope).bytes == 0;
        let is_planned = evictions.evict_all_of(cx, scope, wanted, Effort::Usual)
            || is_last_resort && evictions.evict_all_of(cx, scope, wanted, Effort::LastResort);
        if is_planned { Ok(()) } else { Err(turn) }
    }
}

impl Waiter {
    fn follow(&mut self, draft: Draft, is_plan: bool) {
        let Draft { mut steps, joining, next_in, .. } = draft;
        if !is_plan {
            // What the draft evicted has been taken back. The disks of the copies that it did not reach still stand.
            let earlier = |step: &Step| self.steps.iter().find(|it| it.home == step.home).copied();
            steps = steps.iter().map(|step| earlier(step).unwrap_or(Step::to(step.home))).collect();
            steps.extend(self.steps.iter().skip(steps.len()).copied());
        }
        let goes_to = |disk| steps.iter().any(|step| step.home == disk);
        self.next_in.retain(|line| match *line {
            Line::Holes(disk) => goes_to(disk),
            Line::Disk(disk) => goes_to(disk) && !is_plan && !joining.contains(&disk),
            _ => !is_plan && joining.is_empty(),
        });
        for line in joining.into_iter().map(Line::Holes).chain(next_in) {
            if !self.next_in.contains(&line) {
                self.next_in.push(line);
            }
        }
        (self.steps, self.has_plan) = (steps, is_plan);
    }
}
