//! The puts under way, from grant to commit: one reservation a key at a time. A run's goes by the key of its first block.
//!
//! A commit is proposed only by consuming a live reservation. From then on nothing but the log's verdict frees the key
//! or the range: no abort, disconnect or deadline does.

mod later_blocks;

use std::{
    collections::{BTreeSet, VecDeque, hash_map::Entry},
    mem,
};

use kvkeep_catalog::{Catalog, Command, Name, NamespaceNumber, PinCommand, Save, Verdict};
use kvkeep_namespace::{Hold, Namespaces, Proposed};
use kvkeep_protocol::{
    ConnectionId, ExtentGeneration, Few, KeyDigest, KeyedHash, KeyedMap, NamespaceId, ObjectId, TenantId, Time,
    mount::CopyId,
    objects::{Committed, Written},
    prefetch_whole, probe,
};

use self::later_blocks::LaterBlocks;
use super::{
    eviction::{Charge, Evictions, InChain, records_in_hand},
    placement::Debt,
    queue::Line,
    stalls::{STALL, Stalls},
};
use crate::{
    context::{Caller, Context},
    primary::{
        barriers::Barriers,
        history::witnesses::{Answer, Witnesses},
        pin_lifetime::new_end,
        pinning::Pins,
    },
    serve::saving::SavingLog,
};

/// About as many as one batch ends, and 1 MB.
const MAX_SPARE: usize = 2048;

pub(crate) struct Reservation {
    /// What its commit will propose. It has no places until then.
    pub save: Save,
    /// One for each copy, until its commit is proposed.
    pub holds: Few<Hold>,
    /// The same, from then on.
    pub proposed: Few<Proposed>,
    pub connection: ConnectionId,
    pub charge: Charge,
    /// What its commit lets disks evict.
    pub debts: Few<Debt>,
    pub granted: Time,
    pub deadline: Time,
    /// Its call's own, which may be later. It lasts until then while its disks are being written.
    pub call_deadline: Time,
    /// The block after it in its request, unless that commits along with it.
    pub next: Option<KeyDigest>,
    /// Whether it takes over the keep or the pin of a hidden block.
    pub is_heir: bool,
    /// The end of that keep, or zero.
    pub kept_until_s: u32,
}

impl Reservation {
    pub fn name(&self) -> Name {
        Name { tenant: self.save.tenant, key: self.save.identity.key }
    }

    pub fn in_chain(&self) -> InChain {
        let name = Name { key: self.save.keys()[self.save.keys().len() - 1], ..self.name() };
        InChain {
            name,
            first: self.name().key,
            parent: self.save.hint.parent,
            next: self.next,
            deadline: self.deadline,
        }
    }

    fn copies(&self) -> impl Iterator<Item = &Hold> {
        self.holds.iter().chain(self.proposed.iter().map(Proposed::hold))
    }

    fn first_copy(&self) -> &Hold {
        self.copies().next().expect("a put has a copy")
    }

    /// Bytes of disk for each copy.
    pub fn footprint(&self) -> u64 {
        self.first_copy().footprint()
    }

    /// The disks of its copies, less any that has since been mounted again or forgotten.
    pub fn homes(&self, catalog: &Catalog) -> impl Iterator<Item = NamespaceNumber> {
        self.copies().filter_map(|hold| hold.home(catalog))
    }

    pub fn has_lapsed(&self, cx: &Context, being_written: &BTreeSet<NamespaceNumber>) -> bool {
        self.call_deadline <= cx.now
            || self.deadline <= cx.now && !self.homes(cx.catalog).any(|home| being_written.contains(&home))
    }

    pub fn is_proposed(&self) -> bool {
        !self.proposed.is_empty()
    }

    fn is_for(&self, written: &Written) -> bool {
        let first = self.first_copy();
        first.namespace() == written.namespace
            && first.copy_id() == CopyId { generation: written.generation, object: written.object }
    }

    fn propose(&mut self, cx: &mut Context) {
        for hold in self.holds.drain(..) {
            let (proposed, place) = hold.propose();
            self.proposed.push(proposed);
            self.save.places.push(place);
        }
        log_save(cx, &mut self.save, self.kept_until_s);
    }

    /// Gives back what it holds, since it will never be committed.
    pub fn cancel(self, namespaces: &mut Namespaces, evictions: &mut Evictions, pins: &mut Pins) {
        pins.cancelled(&self);
        evictions.refund(self.charge);
        self.holds.into_iter().for_each(|hold| namespaces.cancel(hold));
    }
}

/// Logs a save. If it was promised a pin or a keep, that goes into the same entry, so that no failover parts them.
fn log_save(cx: &mut Context, save: &mut Save, kept_until_s: u32) {
    let (is_pinned, entry) = (mem::take(&mut save.terms.pinned), cx.out.open_entry());
    save.append_to(entry);
    let (name, object) = (Name { tenant: save.tenant, key: save.identity.key }, save.identity.object);
    if kept_until_s > 0 {
        Command::Pin(PinCommand::Keep { name, object, until_s: kept_until_s }).append_to(entry);
    }
    if is_pinned {
        let pin =
            PinCommand::Pin { name, object, follows: save.hint.parent, end_unix_s: new_end(cx.time.latest_unix_s) };
        Command::Pin(pin).append_to(entry);
    }
}

struct Commit {
    caller: Caller,
    tenant: TenantId,
    objects: Vec<Written>,
}

/// The first grants of the saves that the log has refused, until their commits are answered. Another run may have the same id.
type Refused = BTreeSet<(NamespaceId, ExtentGeneration)>;

/// Whoever takes a reservation out must cancel or settle it.
pub(crate) struct Reservations {
    pub saving: SavingLog,
    by_name: KeyedMap<Name, Box<Reservation>>,
    later_blocks: LaterBlocks,
    /// How many of them would replace a stored block.
    replacing: usize,
    /// Those that have just ended. They are still in the CPU's cache, which new memory would not be.
    #[expect(clippy::vec_box, reason = "the boxes are what is kept")]
    spare: Vec<Box<Reservation>>,
    /// Commits that are in the log, oldest first.
    commits: VecDeque<Commit>,
    refused: Refused,
    /// How many of those each barrier follows.
    barriers: Barriers<usize>,
    /// How many have no barrier behind them yet.
    unbarred: usize,
}

impl Reservations {
    pub fn new(hash_seed: u64) -> Self {
        let by_name = KeyedHash::map(hash_seed);
        Self {
            saving: SavingLog::new(hash_seed),
            later_blocks: LaterBlocks::new(*by_name.hasher()),
            by_name,
            replacing: 0,
            spare: Vec::new(),
            commits: VecDeque::new(),
            refused: Refused::new(),
            barriers: Barriers::default(),
            unbarred: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.by_name.len()
    }

    pub fn may_replace_any(&self) -> bool {
        self.replacing > 0
    }

    pub fn iter(&self) -> impl Iterator<Item = &Reservation> {
        self.by_name.values().map(Box::as_ref)
    }

    /// Gives the puts that must start over. The record limit is a bound on memory, so it excuses no stalled put. While it keeps
    /// others waiting, the stalled ones keep half of what may be under way, the oldest first, so that slow ones still end.
    pub fn review_stalls(&self, cx: &Context, evictions: &mut Evictions, stalls: &mut Stalls) -> BTreeSet<Name> {
        stalls.find_slow_tenants(cx.now, self.iter().map(|put| (put.save.tenant, put.granted, put.footprint())));
        let mut stalled = Vec::from_iter(self.iter().filter(|put| put.granted + STALL <= cx.now));
        stalls.recount(stalled.iter().flat_map(|put| {
            let on_disk = |home| [(Line::Disk(home), put.footprint()), (Line::Index(home), 1)];
            let held = put.homes(cx.catalog).flat_map(on_disk).chain(put.charge.in_quota());
            held.map(|(line, amount)| (put.granted, line, amount))
        }));
        if !mem::take(&mut evictions.awaits_records) {
            return BTreeSet::new();
        }
        stalled.sort_unstable_by_key(|put| (put.granted, put.name()));
        let (mut records, most) = (0, records_in_hand(cx) / 2);
        let is_past = |(at, put): (usize, &&Reservation)| {
            records += put.charge.records;
            (at > 0 && records > most).then(|| put.name())
        };
        stalled.iter().enumerate().filter_map(is_past).collect()
    }

    pub fn forget_next(&mut self, name: Name, next: KeyDigest) {
        if let Some(reservation) = self.by_name.get_mut(&self.first_block(name)) {
            reservation.next.take_if(|&mut it| it == next);
        }
    }

    /// Has the put of this key, if there is one, pinned along with its save.
    pub fn pin(&mut self, name: Name) {
        self.by_name.get_mut(&name).into_iter().for_each(|put| put.save.terms.pinned = true);
    }

    /// The one that has this block.
    pub fn get(&self, name: Name) -> Option<&Reservation> {
        self.by_name.get(&self.first_block(name)).map(Box::as_ref)
    }

    fn first_block(&self, name: Name) -> Name {
        let has_it = |first: Name| first.tenant == name.tenant && self.by_name[&first].save.keys().contains(&name.key);
        self.later_blocks.first(name, has_it).unwrap_or(name)
    }

    /// False for nearly every run of which no block is reserved.
    pub fn may_have_any(&self, tenant: TenantId, keys: &[KeyDigest]) -> bool {
        self.later_blocks.may_have_any(tenant, keys)
            || keys.iter().any(|&key| self.by_name.contains_key(&Name { tenant, key }))
    }

    pub fn prefetch(&self, names: impl Iterator<Item = Name>) {
        names.filter_map(|name| self.by_name.get(&name).map(Box::as_ref)).for_each(prefetch_whole);
    }

    pub fn insert(&mut self, reservation: Reservation) {
        let name = reservation.name();
        self.later_blocks.insert(&reservation.save);
        self.replacing += usize::from(!reservation.save.replaces.is_empty());
        let boxed = match self.spare.pop() {
            Some(mut spare) => {
                *spare = reservation;
                spare
            }
            None => Box::new(reservation),
        };
        self.spare.last().map(Box::as_ref).into_iter().for_each(prefetch_whole);
        self.saving.set(name, true);
        assert!(self.by_name.insert(name, boxed).is_none(), "reserved one key twice");
    }

    /// Ends a reservation from [`Self::take_decided`] as the log has decided.
    pub fn settle(
        &mut self,
        mut reservation: Box<Reservation>,
        namespaces: &mut Namespaces,
        evictions: &mut Evictions,
        verdict: &Verdict,
    ) {
        if !verdict.accepted {
            let first = reservation.first_copy();
            self.refused.insert((first.namespace(), first.copy_id().generation));
        }
        evictions.refund(reservation.charge);
        reservation.proposed.drain(..).for_each(|proposed| namespaces.settle(proposed, verdict));
        if self.spare.len() < MAX_SPARE {
            self.spare.push(reservation);
        }
    }

    /// Follow a run of these with [`Self::end_commits`].
    pub fn commit(
        &mut self,
        cx: &mut Context,
        witnesses: &mut Witnesses,
        caller: Caller,
        tenant: TenantId,
        objects: Vec<Written>,
    ) {
        let mut in_log = false;
        for (at, written) in objects.iter().enumerate() {
            let name = Name { tenant, key: written.key };
            let Some(reservation) = self.by_name.get_mut(&name).filter(|held| held.is_for(written)) else {
                probe::reached("master: a commit had no reservation");
                continue;
            };
            in_log = true;
            reservation.next.take_if(|next| objects.get(at + 1).is_some_and(|it| it.key == *next));
            if !reservation.is_proposed() {
                reservation.propose(cx);
            }
        }
        let commit = Commit { caller, tenant, objects };
        if in_log {
            self.commits.push_back(commit);
            self.unbarred += 1;
        } else {
            commit.answer(cx, witnesses, &mut Refused::new());
        }
    }

    /// The commits so far are answered together, once all of them have been applied.
    pub fn end_commits(&mut self, cx: &mut Context) {
        if self.unbarred > 0 {
            self.barriers.push(cx, mem::take(&mut self.unbarred));
        }
    }

    pub fn passed(&mut self, cx: &mut Context, witnesses: &mut Witnesses, token: u64) {
        let Some(count) = self.barriers.passed(token) else { return };
        for commit in self.commits.drain(..count) {
            commit.answer(cx, witnesses, &mut self.refused);
        }
    }

    pub fn take_decided(&mut self, verdict: &Verdict) -> Option<Box<Reservation>> {
        self.take(verdict.name, verdict.object, true)
    }

    pub fn take_aborted(&mut self, name: Name, object: ObjectId) -> Option<Box<Reservation>> {
        self.take(name, object, false)
    }

    fn take(&mut self, name: Name, object: ObjectId, proposed: bool) -> Option<Box<Reservation>> {
        let Entry::Occupied(held) = self.by_name.entry(name) else { return None };
        (held.get().save.identity.object == object && held.get().is_proposed() == proposed).then(|| {
            self.saving.set(name, false);
            self.later_blocks.remove(&held.get().save);
            self.replacing -= usize::from(!held.get().save.replaces.is_empty());
            held.remove()
        })
    }

    /// Those that are `over`, and whose commit has not been proposed.
    pub fn take_lapsed(&mut self, over: impl Fn(&Reservation) -> bool) -> Vec<Reservation> {
        self.by_name.shrink_to(4 * self.by_name.len() + 4096);
        self.later_blocks.shrink();
        let lapsed = self.by_name.extract_if(|_, held| !held.is_proposed() && over(held));
        let take = |(name, held): (Name, Box<Reservation>)| {
            probe::reached("master: a reservation lapsed");
            self.saving.set(name, false);
            self.later_blocks.remove(&held.save);
            self.replacing -= usize::from(!held.save.replaces.is_empty());
            *held
        };
        lapsed.map(take).collect()
    }
}

impl Commit {
    /// What is applied is committed, so even a deposed primary's "saved" is true.
    fn answer(self, cx: &mut Context, witnesses: &mut Witnesses, refused: &mut Refused) {
        let name = |&Written { key, object, .. }| cx.catalog.name_of_object(Name { tenant: self.tenant, key }, object);
        let (mut verdicts, mut withheld) = (Vec::with_capacity(self.objects.len()), Vec::new());
        for (at, written) in self.objects.iter().enumerate() {
            let name = name(written);
            let was_refused = refused.remove(&(written.namespace, written.generation));
            verdicts.push(match cx.catalog.holder(Name { key: written.key, ..name }) {
                Some(record) if record.object == written.object && !was_refused => Committed::Saved,
                _ => Committed::Gone,
            });
            if cx.catalog.doubts().withholds(name) {
                withheld.push((at, name));
            }
        }
        let is_withheld = !withheld.is_empty() || !witnesses.tenure.holds(cx.now);
        let answer = Answer::Committed(verdicts, withheld);
        if is_withheld { witnesses.hold(cx, self.caller, answer) } else { answer.give(cx, self.caller) }
    }
}
