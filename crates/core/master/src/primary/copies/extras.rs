//! Extra copies, which hide the loss of a disk or rack from loads. Nobody asked for them, so they take only free room.
//!
//! An object earns one when it is read, when it carries on a conversation, or when many prompts begin with it. Each disk gives its objects one at a time, the
//! most promising first, while it has time. Once the room is used up, a new extra takes the place of one that promises far fewer hits.
//! [`Evictions`](crate::primary::room::eviction::Evictions) takes their room back for puts. See journal/extra-copies.md.
//!
//! Invariant: what a client says of a disk changes only when its objects are copied, and never which copy is dropped for them.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter, mem,
    time::Duration,
};

use kvkeep_catalog::{Amount, Catalog, Mounted, Name, NamespaceNumber, Slot};
use kvkeep_eviction::{Candidates, Rank, Used};
use kvkeep_namespace::Visibility;
use kvkeep_protocol::{
    Level, TenantId, Time,
    limits::MAX_COPIES,
    probe::{self, Guard},
};

use super::{
    Copies, Parts, awaits_witnesses,
    found::{Found, disk_of},
    gate::{NoRoomForExtra, admit_extra},
    jobs::{Queue, Reason},
    orders::Plan,
};
use crate::{
    context::Context,
    primary::room::{
        loads::{DiskLoad, SATURATED},
        reservations::Reservation,
    },
};

/// Of the copies that lookups name: 160,000 a second. Objects that are read often are sure to be among them.
const LOOKS_PER_ROUND: usize = 8192;
/// 5,000 a second. Each costs the primary about as much as a put.
const TRIES_PER_ROUND: usize = 256;
/// Past a burst, disks in no trouble get 640 a second. All of the tries made a busy group's loads late (journal/slice-of-the-fleet.md).
const ROUTINE_TRIES_PER_ROUND: usize = 32;
const ROUTINE_BURST: usize = 4096;
/// Bounds the primary's memory.
const MOST_UNDER_WAY: usize = 16_384;
/// Each snapshot and increment lists them, in 48 bytes each.
const MOST_EXTRAS: u64 = 1 << 20;
/// A disk with more load than this gives no objects, unless it is being covered or relieved.
const BUSY: f64 = 0.6;
const COVERED_AT_ONCE: usize = 4;
const COVER_LASTS: Duration = Duration::from_secs(2);
/// An extra makes way for one that promises this many times its hits.
const BETTER: f32 = 2.0;
/// Making extras again wears the drives. So for each byte that is dropped, for any cause, this many must be read.
const READ_PER_REPLACED: u64 = 8;
/// It takes a round, so it is done for this many objects at once.
const REPLACED_AT_ONCE: usize = 8;
/// Clients can make a ring of blocks.
const LONGEST_HEAD: usize = 4096;

#[derive(Default)]
pub(in crate::primary) struct Extras {
    /// For each node's disk, its objects that were read lately and have no other copy.
    candidates: BTreeMap<NamespaceNumber, Candidates>,
    /// The disks that may have a place for the next.
    due: BTreeSet<NamespaceNumber>,
    last_served: Option<NamespaceNumber>,
    /// The disks that are being covered, and until when.
    covered: BTreeMap<NamespaceNumber, Time>,
    /// While any is covered, the disks that lookups leave out.
    hidden: BTreeSet<NamespaceNumber>,
    /// The blocks from which a chain has gone on in another rack in this round.
    forks: BTreeSet<Name>,
    /// The objects that are about to lose their extras to a drain.
    drained: BTreeSet<Name>,
    looks_left: usize,
    tries_left: usize,
    /// How much of the [`ROUTINE_BURST`] is used.
    routine_tries: usize,
    /// The bytes of extras that may still be dropped. Below zero, reads earn no new ones.
    replaceable: i64,
    /// The most bytes of extras on the nodes, and with the lent disks.
    pub most_bytes: [u64; 2],
}

enum Outcome {
    Ordered,
    Needless,
    /// Other extras are making way for it.
    RoomIsComing,
    NoRoom,
}

impl Extras {
    /// Copies this disk's lately read and saved objects at once, since it is slow, unreachable or about to restart. Call it again while that lasts.
    pub fn cover(&mut self, cx: &Context, disk: NamespaceNumber) {
        if self.covered.insert(disk, cx.now + COVER_LASTS).is_none() {
            let mut list = self.candidates.remove(&disk).unwrap_or_else(|| Candidates::new(cx.catalog.hash_seed()));
            let worth = |name| {
                let copies = cx.catalog.copies(cx.catalog.object_name(name));
                self.only_copy(cx.catalog, copies).map(|slot| cx.ranking.view.worth(slot))
            };
            list.keep_promising(cx.now, worth);
            self.candidates.insert(disk, list);
            self.due.insert(disk);
        }
    }

    /// A lookup has hit these copies, head first.
    pub fn read(&mut self, cx: &Context, tenant: TenantId, chain: &[Used]) {
        let objects = || chain.chunk_by(|a, b| a.key == b.key);
        let bytes: u64 = objects().map(|copies| u64::from(copies[0].size)).sum();
        self.replaceable = (self.replaceable + (bytes / READ_PER_REPLACED) as i64).min(self.most_bytes[1] as i64);
        // A copy costs the same messages however small it is.
        if bytes < cx.config.least_covered_bytes || self.most_bytes[0] == 0 {
            return;
        }
        for copies in objects() {
            let Some(left) = self.looks_left.checked_sub(copies.len()) else { return };
            self.looks_left = left;
            self.consider(cx, Name { tenant, key: copies[0].key }, copies.iter().map(|it| it.slot));
        }
    }

    fn consider(&mut self, cx: &Context, name: Name, copies: impl Iterator<Item = Slot>) {
        if let Some(slot) = self.only_copy(cx.catalog, copies) {
            self.candidates_of(cx, cx.catalog.namespace_of(slot))
                .add(cx.now, name, || cx.ranking.view.worth_once_read(slot));
        }
    }

    /// If only one of these copies is on a disk that stays, and that is a node's. A silent disk usually returns, so its copy
    /// counts, unless the other's disk is in trouble too.
    fn only_copy(&self, catalog: &Catalog, copies: impl Iterator<Item = Slot>) -> Option<Slot> {
        let present = copies.filter(|&slot| catalog.is_occupied(slot) && stays(disk_of(catalog, slot)));
        let mut has_hidden = false;
        let mut heard = present.filter(|&slot| {
            let is_hidden = self.hidden.contains(&catalog.namespace_of(slot));
            has_hidden |= is_hidden;
            !is_hidden
        });
        let slot = heard.next().filter(|&slot| heard.next().is_none() && disk_of(catalog, slot).owner.is_none())?;
        (!has_hidden || self.covered.contains_key(&catalog.namespace_of(slot))).then_some(slot)
    }

    /// A put has been stored. Most are never read, and so get an extra only if their disk must be covered soon.
    pub fn saved(&mut self, cx: &Context, put: &Reservation) {
        let (name, is_large) = (put.save.name(), put.footprint() >= cx.config.least_covered_bytes);
        let disk = put.homes(cx.catalog).next().filter(|_| put.save.places.len() == 1);
        if let Some(disk) = disk.filter(|&it| cx.catalog.namespace(it).mounted.owner.is_none()) {
            match is_large.then(|| cx.ranking.view.worth_of_sequel(Rank(put.save.hint.rank))).flatten() {
                Some(worth) => self.candidates_of(cx, disk).add(cx.now, name, || worth),
                None => self.candidates_of(cx, disk).pass_over(name),
            }
        }
    }

    fn candidates_of(&mut self, cx: &Context, disk: NamespaceNumber) -> &mut Candidates {
        self.candidates.entry(disk).or_insert_with(|| Candidates::new(cx.catalog.hash_seed()))
    }

    /// A chain has gone on from this block in another rack. Its engine may hold the head itself, and never read it.
    pub(super) fn forked(&mut self, parent: Name) {
        self.forks.extend((self.forks.len() < LOOKS_PER_ROUND).then_some(parent));
    }

    /// The object gets another once its copies have left the draining disks.
    pub(super) fn renew(&mut self, name: Name) {
        self.drained.extend((self.drained.len() < TRIES_PER_ROUND).then_some(name));
    }

    /// An extra has gone. Many go at once when a cache fills or is purged, and that debt is soon forgiven.
    pub(super) fn dropped(&mut self, bytes: u64) {
        self.replaceable = (self.replaceable - bytes as i64).max(-((self.most_bytes[1] / 20) as i64));
    }

    /// One of the disk's copies has ended.
    pub(super) fn go_on(&mut self, disk: NamespaceNumber) {
        self.due.insert(disk);
    }

    pub(super) fn review(&mut self, cx: &Context, parts: &mut Parts) {
        (self.looks_left, self.tries_left) = (LOOKS_PER_ROUND, TRIES_PER_ROUND);
        self.routine_tries = self.routine_tries.saturating_sub(ROUTINE_TRIES_PER_ROUND);
        for fork in mem::take(&mut self.forks) {
            let head = Vec::from_iter(head_ending_at(cx, fork).take(self.looks_left.min(LONGEST_HEAD)));
            self.looks_left -= head.len();
            head.first().into_iter().for_each(|_| probe::reached("master: found a shared head"));
            head.into_iter().rev().for_each(|name| self.consider(cx, name, cx.catalog.copies(name)));
        }
        let has_left = |&name: &Name| cx.catalog.copies(name).all(|slot| !disk_of(cx.catalog, slot).draining);
        for name in Vec::from_iter(self.drained.extract_if(.., has_left)) {
            self.consider(cx, name, cx.catalog.copies(name));
        }
        self.covered.retain(|_, &mut until| cx.now < until);
        let disks = parts.namespaces.iter().take_while(|_| !self.covered.is_empty());
        self.hidden = disks.filter(|(_, it)| matches!(it.visibility(), Visibility::Hidden)).map(|it| it.0).collect();
        self.candidates.retain(|&disk, it| !it.is_empty() && cx.catalog.get_namespace(disk).is_some());
        self.due.extend(self.candidates.keys());
        parts.evictions.shield_extras_of(self.covered.keys().copied().collect());
    }

    pub(super) fn take_census(&mut self, cx: &Context) {
        let disks = || cx.catalog.namespaces().map(|(_, it)| &it.mounted).filter(|it| stays(it));
        let bytes = |with_lent| {
            disks().filter(move |it| with_lent || it.owner.is_none()).map(|it| it.disk.geometry.data.length)
        };
        let percent = if cx.catalog.level() >= Level::SPARES { cx.config.extra_percent } else { 0 };
        self.most_bytes = [false, true].map(|with_lent| bytes(with_lent).sum::<u64>() / 100 * u64::from(percent));
    }

    fn has_tries(&self, disk: NamespaceNumber) -> bool {
        self.tries_left > 0 && (self.routine_tries < ROUTINE_BURST || self.covered.contains_key(&disk))
    }

    /// Disks take turns, since the tries of a round may not reach them all.
    fn next_due(&mut self) -> Option<NamespaceNumber> {
        let after = NamespaceNumber(self.last_served.map_or(0, |it| it.0 + 1));
        let next = self.due.range(after..).next().or(self.due.first()).filter(|&&disk| self.has_tries(disk));
        let covered = || self.covered.keys().find(|&&disk| self.due.contains(&disk) && self.has_tries(disk));
        self.last_served = Some(*next.or_else(covered)?);
        self.last_served.inspect(|disk| _ = self.due.remove(disk))
    }
}

impl Copies {
    /// Whether [`Extras::cover`] has done what it can for this disk.
    pub fn is_covered(&self, disk: NamespaceNumber) -> bool {
        self.extras.candidates.get(&disk).is_none_or(Candidates::is_empty) && self.jobs.count(Queue::Extras(disk)) == 0
    }

    pub(super) fn start_extras(&mut self, cx: &mut Context, parts: &mut Parts) {
        while let Some(disk) = self.extras.next_due() {
            let Some(mut candidates) = self.extras.candidates.remove(&disk) else { continue };
            self.start_extras_of(cx, parts, disk, &mut candidates);
            self.extras.candidates.insert(disk, candidates);
        }
    }

    fn start_extras_of(&mut self, cx: &mut Context, parts: &mut Parts, disk: NamespaceNumber, list: &mut Candidates) {
        let is_covered = self.extras.covered.contains_key(&disk);
        // They would take the room that they have just given up to a repair or a drain.
        let must_wait = self.jobs.queued(Queue::Repairs) > 0 || self.jobs.has_postponed();
        let has_time = parts.placement.loads.of(disk).reading < BUSY && !must_wait && self.extras.replaceable >= 0;
        let places = if is_covered { COVERED_AT_ONCE } else { has_time.into() };
        let worth = |cx: &Context, name| cx.catalog.copies(name).next().map_or(0.0, |it| cx.ranking.view.worth(it));
        while self.jobs.count(Queue::Extras(disk)) < places
            && self.extras.has_tries(disk)
            && let Some(best) = list.take_best(cx.now, is_covered, |name| worth(cx, name))
        {
            self.extras.tries_left -= 1;
            self.extras.routine_tries += usize::from(!is_covered);
            let (name, batch) = (cx.catalog.object_name(best.name), REPLACED_AT_ONCE.min(1 + list.len()));
            let is_popular = cx.catalog.copies(name).next().is_some_and(|it| cx.ranking.view.is_popular(it));
            let reason = if is_covered { Reason::Cover { disk, is_popular } } else { Reason::Read(disk) };
            let has_time = |load: DiskLoad| load.reading < SATURATED && load.writing < SATURATED;
            match self.add_extra(cx, parts, name, reason, (best.worth, batch), has_time) {
                Outcome::Ordered | Outcome::Needless => {}
                Outcome::RoomIsComing => return list.put_back(best),
                Outcome::NoRoom if is_covered => {}
                Outcome::NoRoom => return list.pass_over(best.name),
            }
        }
    }

    /// Starts one more copy of an object that a saturated disk serves, on a disk that `has_time`.
    pub(super) fn relieve(
        &mut self,
        cx: &mut Context,
        parts: &mut Parts,
        name: Name,
        source: NamespaceNumber,
        has_time: impl Fn(DiskLoad) -> bool,
    ) {
        let Some(slot) = cx.catalog.copies(name).next() else { return };
        let worth = cx.ranking.view.worth(slot) / cx.catalog.copies(name).count() as f32;
        if let Outcome::Ordered = self.add_extra(cx, parts, name, Reason::Relief(source), (worth, 1), has_time) {
            probe::reached("master: a saturated disk shed an object");
        }
    }

    /// If there is no room, extras that are far below its `worth` make way for a `batch` of such objects.
    fn add_extra(
        &mut self,
        cx: &mut Context,
        parts: &mut Parts,
        name: Name,
        reason: Reason,
        (worth, batch): (f32, usize),
        has_time: impl Fn(DiskLoad) -> bool,
    ) -> Outcome {
        let (catalog, is_relief) = (cx.catalog, matches!(reason, Reason::Relief(_)));
        let Some(record) = catalog.live_holder(name) else { return Outcome::Needless };
        let found = Found::of(catalog, parts.namespaces, name);
        // An object that lacks a copy is for repair to mend.
        let is_wanted = found.lasting.len() >= record.copies_asked()
            && (is_relief
                || found.lasting.len() == 1
                || matches!(reason, Reason::Cover { .. }) && found.sources.len() == 1)
            && catalog.copies(name).count() < MAX_COPIES
            && !catalog.copies(name).any(|slot| parts.evictions.is_victim(slot))
            && !self.is_being_copied(name);
        if !is_wanted {
            return Outcome::Needless;
        }
        let may_copy = !self.sources.are_failing(&found)
            && self.jobs.len() < MOST_UNDER_WAY
            && !cx.out.is_backed_up()
            && !catalog.doubts().concern_all()
            && !catalog.doubts().is_lost_for(name.tenant)
            && !awaits_witnesses(catalog, name);
        let most = self.extras.most_bytes[usize::from(is_relief)];
        if !may_copy || most == 0 {
            return Outcome::NoRoom;
        }
        // The last twentieth is for a disk in trouble.
        let most = if matches!(reason, Reason::Read(_)) { most - most / 20 } else { most };
        let held =
            catalog.all_extras().plus(Amount { bytes: self.jobs.extra_bytes(), extents: self.jobs.len() as u64 });
        let fits = held.bytes + record.footprint() <= most && held.extents < MOST_EXTRAS
            || probe::broken(Guard::ExtrasKeepToAFifth);
        let takes_it = |disk, load| has_time(load) && !self.extras.covered.contains_key(&disk);
        match admit_extra(cx, parts, name, &found, reason, fits, takes_it) {
            Ok(room) => {
                probe::reached("master: ordered an extra copy");
                self.order(cx, parts, Plan::new(name, reason, found.sources, room));
                Outcome::Ordered
            }
            Err(NoRoomForExtra::BesideExtras(scope))
                if self.extras.replaceable >= (record.footprint() * batch as u64) as i64 =>
            {
                let wanted = Amount { bytes: record.footprint() * batch as u64, extents: 0 };
                if parts.evictions.drop_extras_below(cx, scope, wanted, worth / BETTER) == wanted {
                    Outcome::NoRoom
                } else {
                    Outcome::RoomIsComing
                }
            }
            _ => Outcome::NoRoom,
        }
    }
}

fn stays(disk: &Mounted) -> bool {
    !disk.is_dormant() && !disk.draining
}

/// From this block backwards. It is empty if only one chain goes on from there, as when a conversation's rack was full.
fn head_ending_at(cx: &Context, fork: Name) -> impl Iterator<Item = Name> {
    let (catalog, view): (&Catalog, _) = (cx.catalog, &cx.ranking.view);
    let is_shared = catalog.copies(fork).next().is_some_and(|slot| view.children(slot).nth(1).is_some());
    let before = move |&name: &Name| {
        let key = catalog.parent_of(catalog.holder(name)?)?;
        Some(catalog.object_name(Name { key, ..name }))
    };
    iter::successors(is_shared.then_some(fork), before)
}
