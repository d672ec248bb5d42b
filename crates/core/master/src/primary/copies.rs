//! Copying objects between nodes. One rule serves repair and draining: an object should have as many lasting copies as
//! were asked for, in as many racks. [`extras`] and [`relief`] add more than those, [`kept`] and [`rebalancing`] move some,
//! and [`gate`] finds room for them all. [`audits`] finds the objects to check, [`jobs`] says whose turn it is, and [`orders`] sees each through.
//!
//! Invariant: a copy is dropped only while enough others are readable, or the one that replaces it, and the state machine checks that again.
//!
//! An object that a node holds is never repaired or drained onto a lent disk. After a loss, its lent copy also moves to
//! a node if there is a host for it. A hidden copy and its stand-in count once toward a quota and the record limit.
//! When the hidden one returns, the surplus is dropped before anything is evicted.

mod audits;
pub(super) mod extras;
mod found;
mod gate;
mod jobs;
pub(super) mod kept;
mod moves;
mod orders;
mod rebalancing;
pub(super) mod relief;
mod relocating;
mod sources;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use kvkeep_catalog::{Absence, Catalog, Cause, Command, CopyName, Name, NamespaceNumber, ObjectCommand, Removal, Slot};
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{NamespaceId, Time, admin::Problem, objects::NoRoom, probe};

use self::{
    audits::{Audits, Urgency},
    extras::Extras,
    found::{Found, cannot_open, count_racks, disk_of},
    gate::{Gate, NotAdmitted},
    jobs::{Jobs, Queue, Reason},
    kept::KeptCopies,
    moves::Moves,
    orders::Plan,
    rebalancing::Rebalancing,
    sources::Sources,
};
pub(super) use self::{gate::Parts, orders::CopyOutcome};
use super::room::{
    eviction::{Charge, Evictions},
    reservations::{Reservation, Reservations},
};
use crate::{context::Context, job::Filter};

/// A node answers each order, and gives up on a silent source by itself. So a copy may take any time, unless its disk has
/// written nothing for this long.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(30);
const CHECKS_PER_FLUSH: usize = 256;
/// Past this many on a list, a key waits for an audit of every disk.
const MAX_UNCHECKED: usize = 1 << 20;
/// No further disk is scanned while this many keys wait for their turns: 256 MiB.
const MAX_QUEUED: usize = 8 * MAX_UNCHECKED;
/// How soon copies that could not be made are tried again, if a disk has changed or a node has failed to make one.
const SHORT_RETRY_GAP: Duration = Duration::from_millis(500);
/// And otherwise.
const RETRY_GAP: Duration = Duration::from_secs(5);

/// A spell in which copies keep failing, and none is made.
struct Failure {
    since: Time,
    latest: Time,
    why: String,
}

#[derive(Default)]
pub(super) struct Copies {
    gate: Gate,
    pub extras: Extras,
    /// The latest object that was found with copies in one rack, for want of another.
    lacks_rack: Option<Name>,
    jobs: Jobs,
    moves: Moves,
    pub kept: KeptCopies,
    rebalancing: Rebalancing,
    sources: Sources,
    unchecked: VecDeque<Name>,
    audits: Audits,
    /// The objects that were last found with fewer copies than they asked for.
    lacking: BTreeSet<Name>,
    /// The objects whose repair could not be made. What a drain could not move is found on its disk again.
    failed: BTreeSet<Name>,
    /// Since when keys have been postponed for disks that are away, with no copy ordered.
    awaits_disks_since: Option<Time>,
    /// Keys whose hidden copies may have come back.
    untrimmed: Vec<Name>,
    trim_due: bool,
    /// Whether every disk must be scanned.
    full_audit_due: bool,
    is_retry_early: bool,
    last_retry: Time,
    failure: Option<Failure>,
    /// Draining disks with an object that no other host can take, and when that was last found. Any change of the disks
    /// clears it.
    hostless: BTreeMap<NamespaceNumber, Time>,
}

impl Copies {
    pub fn new(now: Time) -> Self {
        Self { last_retry: now, ..Self::default() }
    }

    pub fn check(&mut self, name: Name) {
        if self.unchecked.len() < MAX_UNCHECKED { self.unchecked.push_back(name) } else { self.full_audit_due = true }
    }

    pub fn disks_changed(&mut self, catalog: &Catalog, namespaces: &Namespaces) {
        self.hostless.clear();
        self.audits.note_changes(catalog, namespaces);
        self.is_retry_early = true;
    }

    pub fn next_audit(&mut self, catalog: &Catalog) -> Option<(NamespaceId, Filter)> {
        self.audits.next(catalog, |urgency| match urgency {
            Urgency::Lost => self.unchecked.len() + self.jobs.queued(Queue::Repairs) < MAX_QUEUED,
            Urgency::Draining => self.jobs.all_queued() < MAX_QUEUED,
            Urgency::Routine => self.unchecked.is_empty() && self.jobs.all_queued() < MAX_QUEUED,
        })
    }

    /// An audit has listed these copies of one disk.
    pub fn audited(&mut self, catalog: &Catalog, disk: NamespaceId, found: Vec<CopyName>) {
        let Some(number) = catalog.namespace_number(disk).filter(|_| !found.is_empty()) else { return };
        let names = found.into_iter().map(|it| it.name);
        self.jobs.clear_queue(Queue::Drain(number));
        if self.audits.is_lost(number) {
            names.rev().for_each(|name| self.unchecked.push_front(name));
        } else if catalog.namespace(number).mounted.draining {
            self.jobs.waiting_in(Queue::Drain(number)).extend(names);
        } else {
            self.unchecked.extend(names);
        }
    }

    /// How many objects are known to lack a copy that they asked for.
    pub fn count_lacking(&self) -> u64 {
        self.lacking.len() as u64
    }

    /// A disk has opened, so the stand-ins for its copies are surplus.
    pub fn trim_soon(&mut self) {
        self.trim_due = true;
    }

    /// Whether room may be about to come free with no eviction.
    pub fn is_trimming(&self) -> bool {
        self.trim_due || !self.untrimmed.is_empty()
    }

    /// A put has stored this much.
    pub fn put_committed(&mut self, bytes: u64) {
        self.gate.put_committed(bytes);
    }

    /// Sees to the racks of a put that has been stored, and of the blocks before it.
    pub fn check_racks(&mut self, cx: &Context, reservations: &Reservations, put: &Reservation) {
        let (catalog, name) = (cx.catalog, cx.catalog.object_name(put.name()));
        let disks = || put.homes(catalog).map(|home| &catalog.namespace(home).mounted);
        if disks().count() > 1 {
            if count_racks(disks()) < disks().count() {
                self.check(name);
            }
            return;
        }
        let (Some(key), Some(home)) = (put.save.hint.parent, put.homes(catalog).next()) else { return };
        let parent = Name { key, ..name };
        let stored = catalog.copies(parent).map(|slot| catalog.namespace_of(slot));
        let mut parents = stored.chain(reservations.get(parent).into_iter().flat_map(|it| it.homes(catalog)));
        if parents.any(|it| catalog.namespace(it).mounted.rack() != catalog.namespace(home).mounted.rack()) {
            self.extras.forked(catalog.object_name(parent));
        }
    }

    /// An object of several copies has been stored while the disks in service have one label, or none.
    pub fn note_one_rack(&mut self, catalog: &Catalog, name: Name) {
        if shares_a_rack(catalog, name) {
            self.lacks_rack = Some(name);
        }
    }

    pub fn take_census(&mut self, cx: &Context, namespaces: &Namespaces) {
        self.sources.take_census(cx.now, cx.catalog);
        self.extras.take_census(cx);
        self.full_audit_due |= self.rebalancing.take_census(cx, namespaces);
        // It stood for any others, which an audit will find.
        if self.lacks_rack.is_some() && self.lack_of_racks(cx.catalog, namespaces).is_none() {
            (self.lacks_rack, self.full_audit_due) = (None, true);
        }
    }

    /// A record has gone, for any cause.
    pub fn removed(
        &mut self,
        catalog: &Catalog,
        evictions: &mut Evictions,
        removal @ Removal { record, survivor, .. }: &Removal,
    ) {
        let disk = catalog.get_namespace(removal.namespace);
        if removal.was_extra && disk.is_some_and(|it| it.mounted.is_in_service()) {
            self.extras.dropped(record.footprint());
        }
        if record.copies_asked() > 1 {
            let name = Name { tenant: catalog.tenant(record.tenant).id, key: record.key };
            let is_short =
                || catalog.copies(name).filter(|&it| catalog.is_in_service(it)).count() < record.copies_asked();
            match *survivor {
                None => self.needs_no_copy(name),
                Some(other) if evictions.is_victim(other) && !removal.is_loss() => {}
                Some(_) if removal.is_loss() || is_short() || shares_a_rack(catalog, name) => self.check(name),
                Some(_) => {}
            }
            if removal.is_loss() && catalog.copies(name).count() < record.copies_asked() {
                self.charge_stand_in(evictions, name, Charge::of(catalog, name.tenant, record.footprint(), 1));
            }
        } else if survivor.is_none() && !self.lacking.is_empty() {
            self.lacking.remove(&Name { tenant: catalog.tenant(record.tenant).id, key: record.key });
        }
    }

    fn needs_no_copy(&mut self, name: Name) {
        self.gate.forget(name);
        self.lacking.remove(&name);
    }

    /// A copy under way counted once with one that is now gone for good, so puts must leave it that one's part of the limits.
    fn charge_stand_in(&mut self, evictions: &mut Evictions, name: Name, charge: Charge) {
        if let Some(job) = self.jobs.get_mut(name)
            && job.room.charge == Charge::NONE
            && job.reason != Reason::Defragment
        {
            job.room.charge = charge;
            evictions.charge(charge);
        }
    }

    pub fn review(&mut self, cx: &mut Context, parts: &mut Parts) {
        let now = cx.now;
        self.review_orders(cx, parts);
        self.kept.review(now);
        self.extras.review(cx, parts);
        self.failure.take_if(|failure| now - failure.latest > 3 * RETRY_GAP);
        self.hostless.retain(|_, &mut found| now - found <= 2 * RETRY_GAP);
        self.awaits_disks_since.take_if(|_| !self.jobs.has_postponed() && self.failure.is_none());
        self.jobs.resume_postponed();
        let gap = if self.is_retry_early || self.full_audit_due { SHORT_RETRY_GAP } else { RETRY_GAP };
        if now - self.last_retry >= gap && self.unchecked.is_empty() {
            (self.is_retry_early, self.last_retry) = (false, now);
            self.retry(cx, parts);
        }
    }

    /// Checks again what could not be copied.
    fn retry(&mut self, cx: &Context, parts: &mut Parts) {
        let catalog = cx.catalog;
        self.unchecked.extend(mem::take(&mut self.failed));
        for (number, _) in catalog.namespaces().filter(|(_, it)| it.mounted.draining) {
            // Some of its objects may wait for a repair or a trial, and would be queued twice.
            if [Queue::Drain(number), Queue::Repairs, Queue::Trials].iter().all(|&it| self.jobs.queued(it) == 0) {
                self.audits.add(number);
            }
        }
        // It stands for any others, which only an audit can find.
        let may_part =
            |name: &mut Name| parts.has_another_rack(cx, *name, &Found::of(catalog, parts.namespaces, *name));
        if self.lacks_rack.take_if(may_part).is_some() | mem::take(&mut self.full_audit_due) {
            self.audits.add_all(catalog);
        }
    }

    /// Goes over some objects with more copies than they asked for, after a disk has come back, and drops what is surplus.
    pub fn trim(&mut self, cx: &mut Context, parts: &mut Parts) {
        if self.untrimmed.is_empty() && mem::take(&mut self.trim_due) {
            self.untrimmed.extend(cx.catalog.keys_with_surplus());
        }
        for name in self.untrimmed.split_off(self.untrimmed.len().saturating_sub(CHECKS_PER_FLUSH)) {
            let Some(record) = cx.catalog.holder(name) else { continue };
            parts.evictions.list_twins(cx.catalog, name);
            Found::of(cx.catalog, parts.namespaces, name).drop_surplus(cx, parts, record.copies_asked());
        }
    }

    /// Checks some of the keys that wait for it.
    pub fn flush(&mut self, cx: &mut Context, parts: &mut Parts) {
        if !cx.out.is_backed_up() {
            self.serve_keeps(cx, parts);
            self.rebalance(cx, parts);
        }
        for turn in 0..CHECKS_PER_FLUSH {
            if cx.out.is_backed_up() {
                break;
            }
            // A long drain whose copies all fail at once must not keep the lost ones from being found.
            let next = self.unchecked.pop_front_if(|_| turn % 2 == 1);
            let next = next.or_else(|| self.gate.next_paid(cx)).or_else(|| self.jobs.next());
            let Some(name) = next.or_else(|| self.unchecked.pop_front()) else { break };
            match self.jobs.get_mut(name) {
                Some(job) => job.is_check_due = true,
                None => self.check_now(cx, parts, name),
            }
        }
        if !cx.out.is_backed_up() {
            self.start_extras(cx, parts);
        }
    }

    fn check_now(&mut self, cx: &mut Context, parts: &mut Parts, name: Name) {
        probe::reached("master: checked an object's copies");
        let settled = self.settle(cx, parts, name);
        if !matches!(settled, Err((_, NotAdmitted::RoomIsComing | NotAdmitted::AwaitsPlace))) {
            match settled {
                Err((_, NotAdmitted::OverBudget)) => self.kept.ask_again(cx.now, name),
                Err((_, NotAdmitted::DisksAreAway)) if self.kept.awaits_disks(cx, name) => {}
                _ if !self.is_being_copied(name) => self.kept.was_not_repaired(cx.now, name),
                _ => {}
            }
        }
        let Err((queue, why)) = settled else { return };
        let why = match why {
            NotAdmitted::AwaitsPlace => {
                let is_pinned = queue == Queue::Repairs && cx.catalog.pins().get(name).is_some();
                let (goes_first, waiting) = (is_pinned || self.kept.is_wanted(name), self.jobs.waiting_in(queue));
                return if goes_first { waiting.push_front(name) } else { waiting.push_back(name) };
            }
            NotAdmitted::DisksAreAway if cx.now - *self.awaits_disks_since.get_or_insert(cx.now) > RETRY_GAP => {
                let since = self.awaits_disks_since.unwrap_or(cx.now);
                self.failure.get_or_insert(Failure { since, latest: since, why: String::new() });
                "the disks that could take the object are away, behind, or unreachable for clients".into()
            }
            NotAdmitted::RoomIsComing | NotAdmitted::DisksAreAway => return self.jobs.postpone(name, queue),
            NotAdmitted::TooFewHosts(draining) => {
                self.hostless.extend(draining.into_iter().map(|disk| (disk, cx.now)));
                NoRoom::TooFewHosts.to_string()
            }
            NotAdmitted::TooLarge => NoRoom::LargerThanDisks.to_string(),
            NotAdmitted::OverBudget => gate::OVER_BUDGET.into(),
            NotAdmitted::Stuck(why) => why,
        };
        self.try_again_later(name, queue);
        self.failed(cx.now, why);
    }

    fn try_again_later(&mut self, name: Name, queue: Queue) {
        match queue {
            Queue::Drain(_) => {}
            _ if self.failed.len() < MAX_UNCHECKED => _ = self.failed.insert(name),
            _ => self.full_audit_due = true,
        }
    }

    fn failed(&mut self, now: Time, why: String) {
        self.failure = Some(Failure { since: self.failure.take().map_or(now, |it| it.since), latest: now, why });
    }

    pub fn problems(&self, catalog: &Catalog, namespaces: &Namespaces, problems: &mut Vec<Problem>) {
        problems.extend(self.failure_problem().filter(|_| self.hostless.is_empty()));
        if let count @ 1.. = self.count_lacking() {
            let message =
                format!("{count} of the objects lack a copy that they asked for, so one more fault may hide them.");
            problems.push(Problem::new("copies_short", "cluster", message));
        }
        if let Some((asked, racks)) = self.lack_of_racks(catalog, namespaces) {
            let message = format!(
                "Objects with {asked} copies have them in only {racks} of the racks, since no other is in service. A rack's loss takes several copies."
            );
            problems.push(Problem::new("too_few_racks", "cluster", message));
        }
        for (number, logged) in catalog.namespaces().filter(|(_, it)| it.mounted.draining && it.usage.records > 0) {
            let id = logged.mounted.id;
            let why = if cannot_open(&namespaces[number]) {
                "its drive takes no writes, so it can't open"
            } else if self.hostless.contains_key(&number) {
                "too few hosts are left for its objects' copies"
            } else if catalog.count_absent(id, Absence::Unreadable) == logged.usage.records {
                "its last objects can't be read. If they never will be, stop its node and `kvkeep forget` it"
            } else {
                continue;
            };
            problems.push(Problem::new("copies_stuck", id, format!("Disk {id} can't be drained: {why}.")));
        }
    }

    /// The copies that an object asked for, and the fewer racks that it has.
    fn lack_of_racks(&self, catalog: &Catalog, namespaces: &Namespaces) -> Option<(usize, usize)> {
        let asked = catalog.live_holder(self.lacks_rack?)?.copies_asked();
        let racks = Found::of(catalog, namespaces, self.lacks_rack?).racks(catalog);
        (1..asked).contains(&racks).then_some((asked, racks))
    }

    fn failure_problem(&self) -> Option<Problem> {
        let Failure { why, .. } = self.failure.as_ref().filter(|it| it.latest >= it.since + RETRY_GAP)?;
        Some(Problem::new("copies_stuck", "cluster", format!("A drain or repair can't be made: {why}.")))
    }

    /// Drops the key's surplus copies, and starts one that it lacks.
    fn settle(&mut self, cx: &mut Context, parts: &mut Parts, name: Name) -> Result<(), (Queue, NotAdmitted)> {
        let catalog = cx.catalog;
        let Some(record) = catalog.holder(name) else {
            self.needs_no_copy(name);
            return Ok(());
        };
        let found = Found::of(catalog, parts.namespaces, name);
        if catalog.doubts().is_lost_for(name.tenant) {
            // By its own lender's word, none of this tenant's objects may be served or copied. They must not hold up a drain.
            found.draining.into_iter().for_each(|slot| propose_drop(cx, slot, Cause::Evicted));
            return Ok(());
        }
        let asked = catalog.copies(name).filter(|&slot| !catalog.is_extra(slot));
        if asked.count() != record.copies_asked() || !catalog.copies(name).all(|slot| catalog.is_in_service(slot)) {
            found.drop_surplus(cx, parts, record.copies_asked());
        }
        // A drain drops an extra, or leaves it in the original's place.
        if !found.draining.is_empty() && catalog.copies(name).any(|slot| catalog.is_extra(slot)) {
            self.extras.renew(name);
        }
        let is_short = found.lasting.len() + found.leaving < record.copies_asked() && !catalog.is_dead(record);
        let reason = match found.draining.first() {
            _ if is_short && self.kept.is_wanted(name) => Reason::Keep,
            None if is_short && gate::may_get_its_copy_back(cx, name) => Reason::StandIn,
            _ if is_short => Reason::Repair,
            Some(&slot) => Reason::Drain(catalog.namespace_of(slot)),
            None => Reason::Rack,
        };
        // An object whose every copy is damaged misses already.
        if !is_short || catalog.copies(name).all(|slot| catalog.absence(slot) == Some(Absence::Damaged)) {
            self.lacking.remove(&name);
        } else if self.lacking.len() < MAX_QUEUED {
            self.lacking.insert(name);
        }
        let mut is_whole = found.lasting.len() >= record.copies_asked();
        if is_whole && found.racks(catalog) < record.copies_asked() {
            is_whole = !parts.has_another_rack(cx, name, &found);
            if is_whole {
                self.lacks_rack = Some(name);
            } else {
                probe::reached("master: two copies shared a rack");
            }
        }
        if is_whole || catalog.is_dead(record) {
            self.rebalancing.consider(catalog, name, &found);
            self.kept.consider(catalog, name, &found);
            self.gate.forget(name);
            return Ok(());
        }
        if found.sources.is_empty() {
            return Ok(());
        }
        let queue = reason.rules().queue;
        if awaits_witnesses(catalog, name) {
            return Err((queue, NotAdmitted::Stuck("the object can't be copied until more witnesses are up".into())));
        }
        let is_trial = self.sources.is_trial(cx.now, catalog, &found).map_err(|why| (queue, why))?;
        let queue = if is_trial { Queue::Trials } else { queue };
        if !self.jobs.has_place(queue) {
            return Err((queue, NotAdmitted::AwaitsPlace));
        }
        let room = match self.gate.admit(cx, parts, name, &found, reason, 0.0) {
            Err(NotAdmitted::TooLarge)
                if !record.is_pinned() && fits_no_staying_disk(catalog, name, record.footprint()) =>
            {
                if cx.ranking.is_away() {
                    return Err((queue, NotAdmitted::RoomIsComing));
                }
                found.draining.into_iter().for_each(|slot| parts.evictions.evict(cx, slot));
                return Ok(());
            }
            admitted => admitted.map_err(|why| (queue, why))?,
        };
        self.awaits_disks_since = None;
        if !self.order(cx, parts, Plan { name, reason, queue, sources: found.sources, room }) {
            self.try_again_later(name, queue);
        }
        Ok(())
    }

    fn is_being_copied(&self, name: Name) -> bool {
        self.jobs.get(name).is_some()
    }
}

/// The log takes no copy of an object in doubt.
fn awaits_witnesses(catalog: &Catalog, name: Name) -> bool {
    catalog.copies(name).any(|slot| catalog.is_in_doubt(slot))
}

fn shares_a_rack(catalog: &Catalog, name: Name) -> bool {
    let labelled = || catalog.copies(name).map(|slot| disk_of(catalog, slot)).filter(|disk| disk.rack().is_some());
    count_racks(labelled()) < labelled().count()
}

fn propose_drop(cx: &mut Context, slot: Slot, cause: Cause) {
    let copies = vec![CopyName { name: cx.catalog.name_of(slot), copy: cx.catalog.record(slot).copy_id() }];
    cx.out.propose(&Command::Object(ObjectCommand::Drop { namespace: disk_of(cx.catalog, slot).id, cause, copies }));
}

/// A disk that is away counts too, until it is forgotten.
fn fits_no_staying_disk(catalog: &Catalog, name: Name, bytes: u64) -> bool {
    let disks = catalog.namespaces().map(|(_, it)| &it.mounted);
    let mut staying = disks.filter(|it| !it.draining && it.owner.is_none_or(|owner| owner == name.tenant));
    staying.all(|it| it.disk.geometry.data.length < bytes)
}
