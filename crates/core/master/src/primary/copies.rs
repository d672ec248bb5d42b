//! Copying objects between nodes. One rule serves repair and draining: an object should have as many lasting copies as
//! were asked for, in as many racks. [`relief`] and [`heads`] ask for more than those, [`kept`] and [`evening`] move some,
//! and [`gate`] finds room for them all. [`audits`] finds the objects to check, and [`jobs`] says whose turn it is.
//!
//! Invariant: a copy is dropped only while enough others are readable, or the one that replaces it, and the state machine checks that again.
//!
//! An object that a node holds is never repaired or drained onto a lent disk. After a loss, its lent copy also moves to
//! a node if there is a host for it. A hidden copy and its stand-in count once toward a quota and the record limit.
//! When the hidden one returns, the surplus is dropped before anything is evicted.

mod audits;
mod evening;
mod found;
mod gate;
mod heads;
mod jobs;
pub(super) mod kept;
mod moves;
pub(super) mod relief;
mod relocating;
mod sources;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque, btree_map::Entry},
    mem,
    time::Duration,
};

use kvkeep_catalog::{
    Absence, Catalog, Cause, Command, CopyName, Name, NamespaceNumber, ObjectCommand, Removal, Slot, Verdict, run_name,
};
use kvkeep_namespace::{Hold, Namespaces, Proposed};
use kvkeep_protocol::{
    ConnectionId, Few, Level, NamespaceId, Time,
    admin::Problem,
    limits::MAX_COPIES,
    mount::{CopyId, NodeOrder},
    objects::{CopyAt, NoRoom},
    probe,
};

pub(super) use self::gate::Parts;
use self::{
    audits::{Audits, Urgency},
    evening::Evening,
    found::{Found, cannot_open, count_racks, disk_of},
    gate::{Admitted, Gate, NotAdmitted, admit_spare},
    heads::Heads,
    jobs::{Jobs, Reason},
    kept::KeptCopies,
    moves::Moves,
    sources::{SLOW_FAILURE, Sources, cannot_fetch},
};
use super::room::{
    eviction::{Charge, Evictions, count_hosts},
    grants::allocate,
    loads::DiskLoad,
    reservations::{Reservation, Reservations},
};
use crate::{context::Context, job::Filter};

/// Bounds the primary's memory. Each disk's load sets how many it sheds.
const CONCURRENT_SPARES: usize = 16_384;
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

/// A node's answer to an order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CopyOutcome {
    Durable,
    /// It may have been written in part.
    Failed,
    NotBegun,
}

/// A copy that a node has been ordered to make.
struct Ordered {
    hold: Hold,
    bytes: u64,
    /// The order or its answer may be lost with this connection.
    link: ConnectionId,
    room: Admitted,
    last_progress: Time,
    began: Time,
    /// Empty for a move within a disk.
    sources: Few<NamespaceId>,
}

pub(super) struct Copies {
    gate: Gate,
    heads: Heads,
    /// The latest object that was found with copies in one rack, for want of another.
    lacks_rack: Option<Name>,
    ordered: BTreeMap<Name, Ordered>,
    /// Made, and waiting for the log's verdict.
    in_log: BTreeMap<Name, (Proposed, Admitted)>,
    jobs: Jobs,
    moves: Moves,
    pub kept: KeptCopies,
    evening: Evening,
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
        Self {
            gate: Gate::default(),
            heads: Heads::default(),
            lacks_rack: None,
            ordered: BTreeMap::new(),
            in_log: BTreeMap::new(),
            jobs: Jobs::default(),
            moves: Moves::default(),
            kept: KeptCopies::default(),
            evening: Evening::default(),
            sources: Sources::default(),
            unchecked: VecDeque::new(),
            audits: Audits::default(),
            lacking: BTreeSet::new(),
            failed: BTreeSet::new(),
            awaits_disks_since: None,
            untrimmed: Vec::new(),
            trim_due: false,
            full_audit_due: false,
            is_retry_early: false,
            last_retry: now,
            failure: None,
            hostless: BTreeMap::new(),
        }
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
            Urgency::Lost => self.unchecked.len() + self.jobs.queued(Reason::Repair) < MAX_QUEUED,
            Urgency::Draining => self.jobs.all_queued() < MAX_QUEUED,
            Urgency::Routine => self.unchecked.is_empty() && self.jobs.all_queued() < MAX_QUEUED,
        })
    }

    /// An audit has listed these copies of one disk.
    pub fn audited(&mut self, catalog: &Catalog, disk: NamespaceId, found: Vec<CopyName>) {
        let Some(number) = catalog.namespace_number(disk).filter(|_| !found.is_empty()) else { return };
        let names = found.into_iter().map(|it| it.name);
        self.jobs.clear_queue(Reason::Drain(number));
        if self.audits.is_lost(number) {
            names.rev().for_each(|name| self.unchecked.push_front(name));
        } else if catalog.namespace(number).mounted.draining {
            self.jobs.queue(Reason::Drain(number)).extend(names);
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
        for parents_home in stored.chain(reservations.get(parent).into_iter().flat_map(|it| it.homes(catalog))) {
            self.heads.follows(cx, catalog.object_name(parent), parents_home, home);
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
        self.full_audit_due |= self.evening.take_census(cx, namespaces);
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
        let ordered = self.ordered.get_mut(&name).map(|ordered| &mut ordered.room);
        if let Some(room) = ordered.or(self.in_log.get_mut(&name).map(|(_, room)| room))
            && room.charge == Charge::NONE
            && self.jobs.reason(name) != Some(Reason::Holes)
        {
            room.charge = charge;
            evictions.charge(charge);
        }
    }

    pub fn review(&mut self, cx: &mut Context, parts: &mut Parts) {
        let now = cx.now;
        let is_stalled = |ordered: &Ordered| now - ordered.last_progress >= LONGEST_STANDSTILL;
        let is_over = |&name: &Name, ordered: &mut Ordered| {
            let Some(home) = ordered.hold.home(cx.catalog) else { return true };
            if parts.placement.loads.is_being_written(home) {
                ordered.last_progress = now;
                self.kept.progressed(now, name);
            }
            is_stalled(ordered) || parts.namespaces[home].silent || parts.namespaces[home].link != Some(ordered.link)
        };
        let failed: Vec<_> = self.ordered.extract_if(.., is_over).collect();
        for (name, ordered) in failed {
            if self.end_in_vain(now, name) {
                self.check(name);
                if is_stalled(&ordered) {
                    let disk = ordered.hold.namespace();
                    self.failed(now, format!("disk {disk} takes orders to copy, and writes nothing"));
                    self.failure.iter_mut().for_each(|failure| failure.since = ordered.last_progress);
                }
            }
            ordered.cancel(parts);
        }
        self.kept.review(now);
        // So a head is copied from its first block on, and waits for no audit.
        self.heads.review(cx, parts.evictions).into_iter().for_each(|name| self.unchecked.push_front(name));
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
            if [Reason::Drain(number), Reason::Repair, Reason::Trial].iter().all(|&it| self.jobs.queued(it) == 0) {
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

    /// Goes over some objects with extra copies, after a disk has come back, and drops what is surplus.
    pub fn trim(&mut self, cx: &mut Context, parts: &mut Parts) {
        if self.untrimmed.is_empty() && mem::take(&mut self.trim_due) {
            self.untrimmed.extend(cx.catalog.keys_with_extra_copies());
        }
        for name in self.untrimmed.split_off(self.untrimmed.len().saturating_sub(CHECKS_PER_FLUSH)) {
            let Some(record) = cx.catalog.holder(name) else { continue };
            parts.evictions.list_twins(cx.catalog, name);
            if !parts.evictions.has_spare(name) {
                let found = Found::of(cx.catalog, parts.namespaces, name);
                found.drop_surplus(cx, parts, name, record.copies_asked());
            }
        }
    }

    /// Checks some of the keys that wait for it.
    pub fn flush(&mut self, cx: &mut Context, parts: &mut Parts) {
        if !cx.out.is_backed_up() {
            self.serve_keeps(cx, parts);
            self.even_out(cx, parts);
        }
        for turn in 0..CHECKS_PER_FLUSH {
            if cx.out.is_backed_up() {
                break;
            }
            // A long drain whose copies all fail at once must not keep the lost ones from being found.
            let next = self.unchecked.pop_front_if(|_| turn % 2 == 1);
            let next = next.or_else(|| self.gate.next_paid(cx)).or_else(|| self.jobs.next());
            let Some(name) = next.or_else(|| self.unchecked.pop_front()) else { break };
            match self.jobs.reason(name) {
                // It is checked when its copy ends, which from now on holds for a spare too.
                Some(Reason::Spare(_)) => self.jobs.begin(name, Reason::Rack),
                Some(_) => {}
                None => self.check_now(cx, parts, name),
            }
        }
    }

    fn check_now(&mut self, cx: &mut Context, parts: &mut Parts, name: Name) {
        probe::reached("master: checked an object's copies");
        let mut settled = self.settle(cx, parts, name);
        if settled.is_ok() && self.heads.wants(name) && !self.is_being_copied(name) {
            settled = self.copy_head(cx, parts, name).map_err(|why| (Reason::Rack, why));
        }
        if !matches!(settled, Err((_, NotAdmitted::RoomIsComing | NotAdmitted::AwaitsPlace))) {
            self.heads.forget(name);
            match settled {
                Err((_, NotAdmitted::OverBudget)) => self.kept.ask_again(cx.now, name),
                Err((_, NotAdmitted::DisksAreAway)) if self.kept.awaits_disks(cx, name) => {}
                _ if !self.is_being_copied(name) => self.kept.was_not_repaired(cx.now, name),
                _ => {}
            }
        }
        let Err((reason, why)) = settled else { return };
        let why = match why {
            NotAdmitted::AwaitsPlace => {
                let is_pinned = reason == Reason::Repair && cx.catalog.pins().get(name).is_some();
                let (goes_first, queue) = (is_pinned || self.kept.is_wanted(name), self.jobs.queue(reason));
                return if goes_first { queue.push_front(name) } else { queue.push_back(name) };
            }
            NotAdmitted::DisksAreAway if cx.now - *self.awaits_disks_since.get_or_insert(cx.now) > RETRY_GAP => {
                let since = self.awaits_disks_since.unwrap_or(cx.now);
                self.failure.get_or_insert(Failure { since, latest: since, why: String::new() });
                "the disks that could take the object are away, behind, or unreachable for clients".into()
            }
            NotAdmitted::RoomIsComing | NotAdmitted::DisksAreAway => return self.jobs.postpone(name, reason),
            NotAdmitted::TooFewHosts(draining) => {
                self.hostless.extend(draining.into_iter().map(|disk| (disk, cx.now)));
                NoRoom::TooFewHosts.to_string()
            }
            NotAdmitted::TooLarge => NoRoom::LargerThanDisks.to_string(),
            NotAdmitted::OverBudget => gate::OVER_BUDGET.into(),
            NotAdmitted::Stuck(why) => why,
        };
        self.try_again_later(name, reason);
        self.failed(cx.now, why);
    }

    fn try_again_later(&mut self, name: Name, reason: Reason) {
        match reason {
            Reason::Drain(_) => {}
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
    fn settle(&mut self, cx: &mut Context, parts: &mut Parts, name: Name) -> Result<(), (Reason, NotAdmitted)> {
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
        // Spares go by themselves, once nobody reads them.
        let others = catalog.copies(name).filter(|&slot| !parts.evictions.is_spare(name, catalog.namespace_of(slot)));
        if others.count() != record.copies_asked() || !catalog.copies(name).all(|slot| catalog.is_in_service(slot)) {
            found.drop_surplus(cx, parts, name, record.copies_asked());
        }
        let is_short = found.lasting.len() + found.leaving < record.copies_asked() && !catalog.is_dead(record);
        let reason = match found.draining.first() {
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
        let must_move = found.drains_second_rack(cx, parts, name);
        if must_move && !parts.has_another_rack(cx, name, &found) {
            let why = if self.jobs.has_place(reason) { NotAdmitted::DisksAreAway } else { NotAdmitted::AwaitsPlace };
            return Err((reason, why));
        }
        let mut is_whole = found.lasting.len() >= record.copies_asked() && !must_move;
        if is_whole && found.racks(catalog) < record.copies_asked() {
            is_whole = !parts.has_another_rack(cx, name, &found);
            if is_whole {
                self.lacks_rack = Some(name);
            } else {
                probe::reached("master: two copies shared a rack");
            }
        }
        if is_whole || catalog.is_dead(record) {
            self.evening.consider(catalog, name, &found);
            self.kept.consider(catalog, name, &found);
            self.gate.forget(name);
            return Ok(());
        }
        if found.sources.is_empty() {
            return Ok(());
        }
        if awaits_witnesses(catalog, name) {
            return Err((reason, NotAdmitted::Stuck("the object can't be copied until more witnesses are up".into())));
        }
        let is_trial = self.sources.is_trial(cx.now, catalog, &found).map_err(|why| (reason, why))?;
        let reason = if is_trial { Reason::Trial } else { reason };
        if !self.jobs.has_place(reason) {
            return Err((reason, NotAdmitted::AwaitsPlace));
        }
        let room = match self.gate.admit(cx, parts, name, &found, self.kept.is_wanted(name), 0.0) {
            Err(NotAdmitted::TooLarge)
                if !record.is_pinned() && fits_no_staying_disk(catalog, name, record.footprint()) =>
            {
                if cx.ranking.is_away() {
                    return Err((reason, NotAdmitted::RoomIsComing));
                }
                found.draining.into_iter().for_each(|slot| parts.evictions.evict(cx, slot));
                return Ok(());
            }
            admitted => admitted.map_err(|why| (reason, why))?,
        };
        self.awaits_disks_since = None;
        if !self.order(cx, parts, (name, reason), found.sources, room) {
            self.try_again_later(name, reason);
        }
        Ok(())
    }

    /// Starts a shared head's copy in a second rack. Nobody asked for it, so one that can't be made is no problem.
    fn copy_head(&mut self, cx: &mut Context, parts: &mut Parts, name: Name) -> Result<(), NotAdmitted> {
        let found = Found::of(cx.catalog, parts.namespaces, name);
        if found.racks(cx.catalog) > 1 {
            found.lasting.iter().for_each(|&home| parts.evictions.keep_spare(cx, name, home));
            return Ok(());
        }
        let can_be_copied = cx.catalog.live_holder(name).is_some_and(|record| record.copies_asked() == 1)
            && !found.sources.is_empty()
            && !self.sources.are_failing(&found)
            && !awaits_witnesses(cx.catalog, name);
        if can_be_copied && parts.has_another_rack(cx, name, &found) {
            if !self.jobs.has_place(Reason::Rack) {
                return Err(NotAdmitted::AwaitsPlace);
            }
            match self.gate.admit(cx, parts, name, &found, false, 0.0) {
                Ok(room) => {
                    probe::reached("master: copied a shared head to a second rack");
                    self.order(cx, parts, (name, Reason::Rack), found.sources, room);
                }
                Err(NotAdmitted::RoomIsComing) => return Err(NotAdmitted::RoomIsComing),
                Err(_) => {}
            }
        }
        Ok(())
    }

    /// Starts one more copy of an object on `source`, if a disk that `has_time` has free room for it.
    pub fn add_spare(
        &mut self,
        cx: &mut Context,
        parts: &mut Parts,
        name: Name,
        source: NamespaceNumber,
        has_time: impl Fn(DiskLoad) -> bool,
    ) {
        let Some(record) = cx.catalog.live_holder(name) else { return };
        let found = Found::of(cx.catalog, parts.namespaces, name);
        // An object that lacks a copy is for repair to mend.
        let is_wanted = !found.sources.is_empty()
            && found.lasting.len() >= record.copies_asked()
            && cx.catalog.copies(name).count() < MAX_COPIES;
        let is_allowed = self.jobs.len() < CONCURRENT_SPARES
            && !self.is_being_copied(name)
            && !cx.out.is_backed_up()
            && !cx.catalog.doubts().concern_all()
            && !awaits_witnesses(cx.catalog, name);
        if is_wanted
            && is_allowed
            && let Some(room) = admit_spare(cx, parts, name, &found, has_time)
            && self.order(cx, parts, (name, Reason::Spare(source)), found.sources, room)
        {
            probe::reached("master: a saturated disk shed an object");
        }
    }

    pub fn disks_being_relieved(&self) -> BTreeSet<NamespaceNumber> {
        self.jobs
            .active_reasons()
            .filter_map(|it| if let Reason::Spare(disk) = it { Some(disk) } else { None })
            .collect()
    }

    /// Tells the node that has the room to fetch the object. Says whether it could be told.
    fn order(
        &mut self,
        cx: &mut Context,
        parts: &mut Parts,
        (name, reason): (Name, Reason),
        sources: Vec<CopyAt>,
        room: Admitted,
    ) -> bool {
        let Some(link) = parts.namespaces[room.home].link else { return false };
        let record = cx.catalog.holder(name).expect("it has sources");
        let (tenant, blocks, bytes) = (name.tenant, cx.catalog.blocks_of(record), record.footprint());
        let (hold, grant) = allocate(parts.namespaces, cx.catalog, room.home, name, &blocks, bytes);
        let disks = Few::from_iter(sources.iter().map(|it| it.namespace));
        if disks.iter().all(|&disk| self.sources.is_failing(disk)) {
            disks.iter().for_each(|&disk| self.sources.doubt(cx.now, disk));
        }
        cx.out.order(link, hold.namespace(), NodeOrder::Copy { tenant, blocks, sources, grant });
        parts.placement.spend(cx.now, room.home, bytes);
        parts.evictions.charge(room.charge);
        self.jobs.begin(name, reason);
        self.ordered
            .insert(name, Ordered { hold, bytes, link, room, last_progress: cx.now, began: cx.now, sources: disks });
        true
    }

    /// A node has made a copy, or failed to.
    pub fn copied(
        &mut self,
        cx: &mut Context,
        parts: &mut Parts,
        home: NamespaceNumber,
        name: Name,
        copy: CopyId,
        outcome: CopyOutcome,
    ) {
        let name = Some(Name { key: run_name(copy.object), ..name })
            .filter(|run| self.ordered.get(run).is_some_and(|it| it.hold.copy_id() == copy))
            .unwrap_or(name);
        let Entry::Occupied(entry) = self.ordered.entry(name) else { return };
        if entry.get().hold.home(cx.catalog) != Some(home) || entry.get().hold.copy_id() != copy {
            return;
        }
        let ordered = entry.remove();
        if outcome == CopyOutcome::NotBegun {
            parts.placement.refund(cx.now, home, ordered.bytes);
        }
        if outcome != CopyOutcome::Durable {
            let slow = if cx.now - ordered.began >= SLOW_FAILURE { &ordered.sources[..] } else { &[] };
            // Silence explains a failure, and is noticed anyway.
            let is_heard =
                |disk: &&_| cx.catalog.namespace_number(**disk).is_some_and(|it| !parts.namespaces[it].silent);
            slow.iter().filter(is_heard).for_each(|&disk| self.sources.doubt(cx.now, disk));
            self.not_made(cx.now, name, ordered.sources.first().copied().filter(|&it| self.sources.is_failing(it)));
            return ordered.cancel(parts);
        }
        // The node fetched from the first that answered, which may be any that is not doubted.
        if ordered.sources.iter().all(|&disk| self.sources.is_doubted(cx.catalog, disk)) {
            ordered.sources.iter().for_each(|&disk| self.is_retry_early |= self.sources.clear(disk));
        }
        let reason = self.jobs.reason(name).expect("an order has a reason");
        let replaced = match reason.relocates() {
            true => cx.catalog.copies(name).find(|&it| Some(cx.catalog.namespace_of(it)) == ordered.room.stands_in_for),
            false => ordered.room.replaces(cx.catalog, parts.evictions, name),
        };
        // The key may hold a later object by now.
        let replaced = replaced.filter(|&slot| cx.catalog.record(slot).object == copy.object);
        let (proposed, place) = ordered.hold.propose();
        self.in_log.insert(name, (proposed, ordered.room));
        let (object, namespace, entry) = (copy.object, place.namespace, cx.out.open_entry());
        let made = match reason == Reason::Holes {
            true => ObjectCommand::MoveCopy { name, object, place },
            false => ObjectCommand::AddCopy { name, object, place },
        };
        Command::Object(made).append_to(entry);
        // In the same entry, so that no failover parts them.
        if matches!(reason, Reason::Spare(_)) && cx.catalog.level() >= Level::SPARES {
            Command::Object(ObjectCommand::SetSpare { name, object, namespace, on: true }).append_to(entry);
        }
        // With nothing in between, so that the tenant is never seen to hold both. It is void if the new copy is refused.
        if let Some(slot) = replaced {
            propose_drop(cx, slot, Cause::MovedTo(cx.catalog.namespace(home).mounted.id));
        } else if let Some(slot) =
            draining_copy(cx.catalog, name, home).filter(|_| has_its_hosts(cx.catalog, name, home))
        {
            probe::reached("master: dropped a surplus copy");
            propose_drop(cx, slot, Cause::Surplus);
        }
    }

    /// The log's verdict on a copy.
    pub fn stored(&mut self, cx: &mut Context, parts: &mut Parts, verdict: &Verdict) {
        let name = verdict.name;
        let (proposed, room) = self.in_log.remove(&name).expect("a copy is kept until its verdict");
        parts.namespaces.settle(proposed, verdict);
        parts.evictions.refund(room.charge);
        if !verdict.accepted {
            return self.not_made(cx.now, name, None);
        }
        probe::reached("master: made a further copy");
        cx.out.totals.copied += 1;
        let reason = self.jobs.end(name).expect("a copy has a reason");
        if reason == Reason::Evening {
            self.evening.moved();
        }
        if cx.catalog.holder(name).is_some_and(|it| it.is_pinned() && cx.catalog.has_extra_copies(it)) {
            parts.placement.count_reserve_again();
        }
        self.kept.made(cx.now, name);
        room.debt.into_iter().for_each(|debt| parts.placement.owe(parts.evictions, debt));
        // A check would drop a spare at once. But its disk may have begun to drain, and been scanned, since the order.
        if matches!(reason, Reason::Spare(_)) && draining_copy(cx.catalog, name, room.home).is_none() {
            cx.catalog.holder(name).into_iter().for_each(|record| parts.evictions.made_spare(name, room.home, record));
        } else {
            let was_move = reason == Reason::Holes || reason.relocates();
            self.failure.iter_mut().filter(|_| !was_move).for_each(|failure| failure.since = cx.now);
            self.unchecked.push_front(name);
        }
    }

    /// Says whether the object needed that copy.
    fn end_in_vain(&mut self, now: Time, name: Name) -> bool {
        let reason = self.jobs.end(name).expect("a copy has a reason");
        match reason {
            Reason::Evening => self.evening.rest(now),
            Reason::ToNode => self.kept.move_again(now, name),
            _ => self.kept.was_not_repaired(now, name),
        }
        let is_move = reason == Reason::Holes || reason.relocates();
        if is_move {
            self.check(name);
        }
        !is_move && !matches!(reason, Reason::Spare(_))
    }

    fn not_made(&mut self, now: Time, name: Name, source: Option<NamespaceId>) {
        self.heads.forget(name);
        if let Some(reason) = self.jobs.reason(name)
            && self.end_in_vain(now, name)
        {
            self.try_again_later(name, reason);
            self.failed(now, cannot_fetch(source));
            self.hostless.clear();
            self.is_retry_early = true;
        }
    }

    fn is_being_copied(&self, name: Name) -> bool {
        self.jobs.reason(name).is_some()
    }
}

impl Ordered {
    fn cancel(self, parts: &mut Parts) {
        parts.namespaces.cancel(self.hold);
        parts.evictions.refund(self.room.charge);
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

/// Whether the object is in service on as many hosts as it asked for, once it has a copy on `new`. The log counts only copies.
fn has_its_hosts(catalog: &Catalog, name: Name, new: NamespaceNumber) -> bool {
    let homes = catalog.copies(name).filter(|&slot| catalog.is_in_service(slot)).map(|slot| catalog.namespace_of(slot));
    catalog.holder(name).is_some_and(|record| count_hosts(catalog, homes.chain([new])) >= record.copies_asked())
}

/// One in the rack of `near`, if there is one. Any other may still give the object a rack.
fn draining_copy(catalog: &Catalog, name: Name, near: NamespaceNumber) -> Option<Slot> {
    let draining = catalog.copies(name).filter(|&slot| disk_of(catalog, slot).draining);
    draining.min_by_key(|&slot| disk_of(catalog, slot).rack() != catalog.namespace(near).mounted.rack())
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
