//! Copying objects between nodes. One rule serves repair and draining: an object should have as many lasting copies as
//! were asked for, in as many racks. [`relief`] and [`heads`] ask for more than those, [`kept`] and [`evening`] move some,
//! and [`gate`] finds room for them all.
//!
//! Invariant: a copy is dropped only while enough others are readable, or the one that replaces it, and the state machine checks that again.
//!
//! An object that a node holds is never repaired or drained onto a lent disk. After a loss, its lent copy also moves to
//! a node if there is a host for it. A hidden copy and its stand-in count once toward a quota and the record limit.
//! When the hidden one returns, the surplus is dropped before anything is evicted.

mod displaced;
mod errands;
mod evening;
mod found;
mod gate;
mod heads;
pub(super) mod kept;
mod moves;
pub(super) mod relief;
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
    errands::Errand,
    evening::Evening,
    found::{Found, cannot_open, count_racks, disk_of},
    gate::{Admitted, Gate, NotAdmitted, admit_spare},
    heads::Heads,
    kept::KeptCopies,
    moves::Moves,
    sources::{SLOW_FAILURE, Sources},
};
use super::room::{
    eviction::{Charge, Evictions, count_hosts},
    grants::allocate,
    loads::DiskLoad,
    reservations::{Reservation, Reservations},
};
use crate::context::Context;

const CONCURRENT_COPIES: usize = 32;
/// Bounds the primary's memory. Each disk's load sets how many it sheds.
const CONCURRENT_SPARES: usize = 16_384;
/// A node answers each order, and gives up on a silent source by itself. So a copy may take any time, unless its disk has
/// written nothing for this long.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(30);
const CHECKS_PER_FLUSH: usize = 256;
/// Past this, a key waits for the next audit.
const MAX_UNCHECKED: usize = 1 << 20;
const AUDIT_GAP: Duration = Duration::from_millis(500);
/// How soon copies that could not be made are tried again, if no disk changes meanwhile.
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
    /// Those of both that are spares, with the disk that each relieves.
    spares: BTreeMap<Name, NamespaceNumber>,
    /// Those of both that are moves within a disk.
    moved_keys: BTreeSet<Name>,
    moves: Moves,
    /// And those that are errands.
    errands: BTreeMap<Name, Errand>,
    pub kept: KeptCopies,
    evening: Evening,
    sources: Sources,
    unchecked: VecDeque<Name>,
    /// Found no room. Checked again next round.
    postponed: Vec<Name>,
    /// Since when keys have been postponed for disks that are away, with no copy ordered.
    awaits_disks_since: Option<Time>,
    /// Keys whose hidden copies may have come back.
    untrimmed: Vec<Name>,
    trim_due: bool,
    audit_due: bool,
    last_audit: Time,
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
            spares: BTreeMap::new(),
            moved_keys: BTreeSet::new(),
            moves: Moves::default(),
            errands: BTreeMap::new(),
            kept: KeptCopies::default(),
            evening: Evening::default(),
            sources: Sources::default(),
            unchecked: VecDeque::new(),
            postponed: Vec::new(),
            awaits_disks_since: None,
            untrimmed: Vec::new(),
            trim_due: false,
            audit_due: true,
            last_audit: now,
            failure: None,
            hostless: BTreeMap::new(),
        }
    }

    pub fn check(&mut self, name: Name) {
        if self.unchecked.len() < MAX_UNCHECKED { self.unchecked.push_back(name) } else { self.audit_due = true }
    }

    pub fn audit_soon(&mut self) {
        self.hostless.clear();
        self.audit_due = true;
    }

    /// A disk has opened, so the stand-ins for its copies are surplus.
    pub fn trim_soon(&mut self) {
        self.trim_due = true;
    }

    /// Whether room may be about to come free with no eviction.
    pub fn is_trimming(&self) -> bool {
        self.trim_due || !self.untrimmed.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        self.unchecked.is_empty()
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
        self.audit_due |= self.evening.take_census(cx, namespaces);
        // It stood for any others, which an audit will find.
        if self.lacks_rack.is_some() && self.lack_of_racks(cx.catalog, namespaces).is_none() {
            (self.lacks_rack, self.audit_due) = (None, true);
        }
    }

    /// A record has gone, for any cause.
    pub fn removed(
        &mut self,
        catalog: &Catalog,
        evictions: &mut Evictions,
        removal @ Removal { record, heir, .. }: &Removal,
    ) {
        if record.copies_asked() > 1 {
            let name = Name { tenant: catalog.tenant(record.tenant).id, key: record.key };
            let is_left_short = |heir| {
                removal.cause == Cause::Evicted
                    && !evictions.is_victim(heir)
                    && catalog.copies(name).filter(|&slot| catalog.is_in_service(slot)).count() < record.copies_asked()
            };
            let was_on_a_node =
                || catalog.get_namespace(removal.namespace).is_some_and(|it| it.mounted.owner.is_none());
            if heir.is_some_and(is_left_short) && was_on_a_node() {
                self.gate.await_puts(name);
            }
            if heir.is_none() {
                self.gate.forget(name);
            } else if removal.bereaves() || heir.is_some_and(is_left_short) || shares_a_rack(catalog, name) {
                self.check(name);
            }
            if removal.bereaves() && catalog.copies(name).count() < record.copies_asked() {
                self.charge_stand_in(evictions, name, Charge::of(catalog, name.tenant, record.footprint(), 1));
            }
        }
    }

    /// A copy under way counted once with one that is now gone for good, so puts must leave it that one's part of the limits.
    fn charge_stand_in(&mut self, evictions: &mut Evictions, name: Name, charge: Charge) {
        let ordered = self.ordered.get_mut(&name).map(|ordered| &mut ordered.room);
        if let Some(room) = ordered.or(self.in_log.get_mut(&name).map(|(_, room)| room))
            && room.charge == Charge::NONE
            && !self.moved_keys.contains(&name)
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
            let was_relocating = self.end_in_vain(now, name);
            if self.spares.remove(&name).is_none() {
                self.check(name);
                if !self.moved_keys.remove(&name) && !was_relocating && is_stalled(&ordered) {
                    self.failed(
                        now,
                        format!("disk {} takes orders to copy, and writes nothing", ordered.hold.namespace()),
                    );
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
        self.awaits_disks_since.take_if(|_| self.postponed.is_empty() && self.failure.is_none());
        self.audit_due |= self.failure.is_some() && now - self.last_audit >= RETRY_GAP;
    }

    /// Calls `begin`, which says whether it could, if every replicated or draining record should be checked again. Then
    /// queues the postponed keys, which so hold up no audit.
    pub fn audit_if_due(&mut self, now: Time, begin: impl FnOnce() -> bool) {
        if self.audit_due && self.is_idle() && now - self.last_audit >= AUDIT_GAP && begin() {
            (self.audit_due, self.last_audit) = (false, now);
        }
        if self.is_idle() {
            self.unchecked.extend(self.gate.displaced.next_to_try());
        }
        self.postponed.drain(..).for_each(|name| self.unchecked.push_front(name));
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
        for _ in 0..CHECKS_PER_FLUSH {
            if self.under_way() + self.postponed.len() >= CONCURRENT_COPIES || cx.out.is_backed_up() {
                break;
            }
            let tried = self.has_place_for_trial().then(|| self.sources.waiting.pop_first()).flatten();
            let Some(name) = tried.or_else(|| self.gate.next_paid(cx)).or_else(|| self.unchecked.pop_front()) else {
                break;
            };
            // It is checked when its copy ends, which from now on holds for a spare too.
            if self.is_being_copied(name) {
                self.spares.remove(&name);
                continue;
            }
            let mut settled = self.settle(cx, parts, name);
            if settled.is_ok() && self.heads.wants(name) && !self.is_being_copied(name) {
                settled = self.copy_head(cx, parts, name);
            }
            if !matches!(settled, Err(NotAdmitted::RoomIsComing | NotAdmitted::AwaitsTrial)) {
                self.heads.forget(name);
                match settled {
                    Err(NotAdmitted::OverBudget) => self.kept.ask_again(cx.now, name),
                    Err(NotAdmitted::DisksAreAway) if self.kept.awaits_disks(cx, name) => {}
                    _ if !self.is_being_copied(name) => self.kept.was_not_repaired(cx.now, name),
                    _ => {}
                }
            }
            match settled {
                Ok(()) => {}
                Err(NotAdmitted::AwaitsTrial) if self.sources.waiting.len() < MAX_UNCHECKED => {
                    _ = self.sources.waiting.insert(name)
                }
                Err(NotAdmitted::AwaitsTrial) => self.audit_due = true,
                Err(NotAdmitted::Displaced) => self.gate.displaced.insert(name),
                Err(NotAdmitted::DisksAreAway)
                    if cx.now - *self.awaits_disks_since.get_or_insert(cx.now) > RETRY_GAP =>
                {
                    self.failed(
                        cx.now,
                        "the disks that could take the object are away, behind, or unreachable for clients".into(),
                    );
                }
                Err(NotAdmitted::RoomIsComing | NotAdmitted::DisksAreAway) => self.postponed.push(name),
                Err(NotAdmitted::TooFewHosts(draining)) => {
                    self.hostless.extend(draining.into_iter().map(|disk| (disk, cx.now)));
                    self.failed(cx.now, NoRoom::TooFewHosts.to_string());
                }
                Err(NotAdmitted::TooLarge) => self.failed(cx.now, NoRoom::LargerThanDisks.to_string()),
                Err(NotAdmitted::OverBudget) => self.failed(cx.now, gate::OVER_BUDGET.into()),
                Err(NotAdmitted::Stuck(why)) => self.failed(cx.now, why),
            }
        }
    }

    /// The next audit tries again.
    fn failed(&mut self, now: Time, why: String) {
        self.failure = Some(Failure { since: self.failure.take().map_or(now, |it| it.since), latest: now, why });
    }

    pub fn problems(&self, catalog: &Catalog, namespaces: &Namespaces, problems: &mut Vec<Problem>) {
        problems.extend(self.failure_problem().filter(|_| self.hostless.is_empty()));
        problems.extend(self.gate.displaced.problem());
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
    fn settle(&mut self, cx: &mut Context, parts: &mut Parts, name: Name) -> Result<(), NotAdmitted> {
        let catalog = cx.catalog;
        let Some(record) = catalog.holder(name) else {
            self.gate.forget(name);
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
        let must_move = found.drains_second_rack(cx, parts, name);
        if must_move && !parts.has_another_rack(cx, name, &found) {
            return Err(NotAdmitted::DisksAreAway);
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
            return Err(NotAdmitted::Stuck("the object can't be copied until more witnesses are up".into()));
        }
        let is_trial = self.is_trial(cx, &found)?;
        if is_trial && !self.has_place_for_trial() {
            return Err(NotAdmitted::AwaitsTrial);
        }
        let room = match self.gate.admit(cx, parts, name, &found, self.kept.is_wanted(name), 0.0) {
            Err(NotAdmitted::TooLarge)
                if !record.is_pinned() && fits_no_staying_disk(catalog, name, record.footprint()) =>
            {
                found.draining.into_iter().for_each(|slot| propose_drop(cx, slot, Cause::Evicted));
                return Ok(());
            }
            admitted => admitted?,
        };
        self.awaits_disks_since = None;
        if self.order(cx, parts, name, found.sources, room) && is_trial {
            self.errands.insert(name, Errand::Trial);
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
            && !self.are_failing(&found)
            && !awaits_witnesses(cx.catalog, name);
        if can_be_copied && parts.has_another_rack(cx, name, &found) {
            match self.gate.admit(cx, parts, name, &found, false, 0.0) {
                Ok(room) => {
                    probe::reached("master: copied a shared head to a second rack");
                    self.order(cx, parts, name, found.sources, room);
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
        let is_allowed = self.spares.len() < CONCURRENT_SPARES
            && !self.is_being_copied(name)
            && !cx.out.is_backed_up()
            && !cx.catalog.doubts().concern_all()
            && !awaits_witnesses(cx.catalog, name);
        if is_wanted
            && is_allowed
            && let Some(room) = admit_spare(cx, parts, name, &found, has_time)
            && self.order(cx, parts, name, found.sources, room)
        {
            probe::reached("master: a saturated disk shed an object");
            self.spares.insert(name, source);
        }
    }

    pub fn disks_being_relieved(&self) -> BTreeSet<NamespaceNumber> {
        self.spares.values().copied().collect()
    }

    /// Tells the node that has the room to fetch the object. Says whether it could be told.
    fn order(&mut self, cx: &mut Context, parts: &mut Parts, name: Name, sources: Vec<CopyAt>, room: Admitted) -> bool {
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
            ordered.sources.iter().for_each(|&disk| self.audit_due |= self.sources.clear(disk));
        }
        let replaced = match self.is_relocating(name) {
            true => cx.catalog.copies(name).find(|&it| Some(cx.catalog.namespace_of(it)) == ordered.room.stands_in_for),
            false => ordered.room.replaces(cx.catalog, parts.evictions, name),
        };
        // The key may hold a later object by now.
        let replaced = replaced.filter(|&slot| cx.catalog.record(slot).object == copy.object);
        let (proposed, place) = ordered.hold.propose();
        self.in_log.insert(name, (proposed, ordered.room));
        let (object, namespace, entry) = (copy.object, place.namespace, cx.out.open_entry());
        let made = match self.moved_keys.contains(&name) {
            true => ObjectCommand::MoveCopy { name, object, place },
            false => ObjectCommand::AddCopy { name, object, place },
        };
        Command::Object(made).append_to(entry);
        // In the same entry, so that no failover parts them.
        if self.spares.contains_key(&name) && cx.catalog.level() >= Level::SPARES {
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
        let was_move = self.moved_keys.remove(&name) || self.is_relocating(name);
        if self.errands.remove(&name) == Some(Errand::Evening) {
            self.evening.moved();
        }
        self.kept.made(cx.now, name);
        room.debt.into_iter().for_each(|debt| parts.placement.owe(parts.evictions, debt));
        // A check would drop a spare at once. But its disk may have begun to drain, and been scanned, since the order.
        if self.spares.remove(&name).is_some() && draining_copy(cx.catalog, name, room.home).is_none() {
            cx.catalog.holder(name).into_iter().for_each(|record| parts.evictions.made_spare(name, room.home, record));
        } else {
            self.failure.iter_mut().filter(|_| !was_move).for_each(|failure| failure.since = cx.now);
            self.unchecked.push_front(name);
        }
    }

    /// Says whether the copy was to [take another's place](Self::is_relocating).
    fn end_in_vain(&mut self, now: Time, name: Name) -> bool {
        let was_relocating = self.is_relocating(name);
        match self.errands.remove(&name) {
            Some(Errand::Evening) => self.evening.rest(now),
            Some(Errand::ToNode) => self.kept.move_again(now, name),
            Some(Errand::Trial) | None => self.kept.was_not_repaired(now, name),
        }
        was_relocating
    }

    fn not_made(&mut self, now: Time, name: Name, source: Option<NamespaceId>) {
        self.heads.forget(name);
        if self.end_in_vain(now, name) || self.moved_keys.remove(&name) {
            self.check(name);
        } else if self.spares.remove(&name).is_none() {
            self.failed(now, cannot_fetch(source));
            self.audit_soon();
        }
    }

    fn is_being_copied(&self, name: Name) -> bool {
        self.ordered.contains_key(&name) || self.in_log.contains_key(&name)
    }

    /// Spares, moves and errands do not count, so that they never hold up a repair.
    fn under_way(&self) -> usize {
        self.ordered.len() + self.in_log.len() - self.spares.len() - self.moved_keys.len() - self.errands.len()
    }
}

impl Ordered {
    fn cancel(self, parts: &mut Parts) {
        parts.namespaces.cancel(self.hold);
        parts.evictions.refund(self.room.charge);
    }
}

fn cannot_fetch(source: Option<NamespaceId>) -> String {
    match source {
        Some(disk) => format!("the nodes fail to copy the object from disk {disk}, so check that they can reach it"),
        None => "the nodes fail to copy the object between them".into(),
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
