//! Pins. An object is pinned exactly when the log says so, with its chain. A run is pinned whole.
//!
//! A save with `pin` pins its blocks and those that lead to them, head first, while they fit the [`bounds`]. The rest is saved
//! unpinned. Each pin has an end, which reads move on. The log also says when a pin [ends](ending).
//! A save with `keep` gives its pins a [fixed end](keeping). A put that replaces a hidden object [takes over](terms) both.
//!
//! Invariant: no eviction follows its object's pin in the log. For that the policy hears of a pin as soon as it is granted,
//! and the pin is proposed behind the victims that were chosen before then.

mod bounds;
mod ending;
mod expected;
mod keeping;
mod moving;
mod terms;
mod upgrade;

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::Duration,
};

use kvkeep_catalog::{Catalog, Command, Name, NamespaceNumber, Pin, PinCommand, Removal, Slot};
use kvkeep_eviction::Used;
use kvkeep_protocol::{
    KeyDigest, NamespaceId, ObjectId, TenantId, Time,
    objects::{BlockState, Reserve, Reserved, Wanted},
    probe::{self, Guard},
};
use rustc_hash::FxHashSet;

pub(crate) use self::keeping::{copy_awaits_keeps, keep_limits};
use self::{
    bounds::{Account, Bound, Bounds, Charges, Disks, Room},
    expected::ExpectedKeeps,
    keeping::Keeps,
    upgrade::Upgrade,
};
pub(super) use self::{
    moving::{keep_would_end_pins, may_take_copy},
    terms::{Inheritance, Prospects, Terms},
};
use super::{
    barriers::Barriers,
    pin_lifetime::{LIFETIME_S, RENEWAL_S, new_end},
    room::reservations::{Reservation, Reservations},
};
use crate::{context::Context, recovery::departures::departed};

/// The ends of a chain that is read over and over are looked at once in this time.
const READ_PERIOD_S: u32 = 10;
/// A block that was told to ask again keeps its room among the pins for this long.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Pins {
    /// Granted, and not yet applied.
    promises: BTreeMap<Name, Promise>,
    /// The room of the stored objects whose pins are in the log. A put of such a key is promised its own.
    logged: BTreeMap<Name, Charges>,
    /// The room of each put that takes over a keep or a pin.
    inherited: BTreeMap<Name, Charges>,
    /// The room on the nodes of each kept object that is moving there.
    moving: BTreeMap<Name, Charges>,
    /// What all of those will hold.
    promised: Account,
    unproposed: Vec<(Name, Command)>,
    in_log: Barriers<Vec<Name>>,
    /// The pins whose ends are in the log, in order of name.
    ending: Barriers<Vec<Name>>,
    search: ending::Search,
    may_end_more: bool,
    /// The last pinned block of each chain that was read in this period.
    read: FxHashSet<Slot>,
    next_period_unix_s: u32,
    upgrade: Upgrade,
    keeps: Keeps,
    expected: ExpectedKeeps,
    census: Arc<Census>,
    departed_unix_s: u32,
}

#[derive(Default)]
struct Census {
    /// The disks that had departed in this second, if any node's disk was dormant.
    departed: BTreeSet<NamespaceId>,
    /// As of so many applied commands.
    disks: Mutex<Option<(u64, Disks)>>,
}

struct Promise {
    follows: Option<KeyDigest>,
    charges: Charges,
    /// For a block that is not stored yet. It is kept until then, and while a put has its key.
    awaited_until: Option<Time>,
}

/// A block of a chain that is to be pinned.
#[derive(Clone, Copy)]
struct Block {
    name: Name,
    follows: Option<KeyDigest>,
    /// The disk that its save's worker lends.
    own_disk: Option<NamespaceNumber>,
    /// The footprint, the blocks and the copies that it asked for, if it was told to ask again.
    waiting: Option<((u64, u64), u8)>,
}

/// Blocks of a request that are pinned together: a run that is new, or else one block.
struct Part<'a> {
    /// Which of its chain's runs it is in, and where.
    run: usize,
    position: usize,
    keys: &'a [KeyDigest],
    follows: Option<KeyDigest>,
    exists: bool,
    /// Its footprint, if it will be asked for again.
    awaited_bytes: Option<u64>,
}

impl<'a> Part<'a> {
    fn add_all(run: usize, wanted: &'a Wanted, answer: &Reserved, parts: &mut Vec<Self>) {
        let is_new = matches!(answer, Reserved::Granted(_) | Reserved::Later);
        let (all, mut follows) = (wanted.keys(), wanted.link.and_then(|link| link.parent));
        for (position, keys) in all.chunks(if is_new { all.len() } else { 1 }).enumerate() {
            let (exists, is_awaited) = match answer {
                Reserved::Recut { blocks, .. } => (
                    blocks[position] == BlockState::Exists,
                    matches!(blocks[position], BlockState::Free | BlockState::Later),
                ),
                _ => (*answer == Reserved::Exists, *answer == Reserved::Later),
            };
            let awaited_bytes = is_awaited.then(|| (wanted.footprint * keys.len() as u64).div_ceil(all.len() as u64));
            parts.push(Self { run, position, keys, follows: follows.replace(keys[0]), exists, awaited_bytes });
        }
    }
}

/// What the pin of this block goes by: the put that has it, or else its run.
fn pin_name(catalog: &Catalog, reservations: &Reservations, block: Name) -> Name {
    let stored = || catalog.live_holder(block).map_or(block, |record| Name { key: record.key, ..block });
    reservations.get(block).map_or_else(stored, |put| put.name())
}

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Pinned,
    /// Its pin goes into the log with its save.
    Promised,
    InLog,
    /// It does not fit, or a block before it did not.
    Unpinned,
    Missing,
}

/// Blocks that follow each other, from the head of their chain or from some way along it.
fn in_order(
    tenant: TenantId,
    own_disk: Option<NamespaceNumber>,
    keys: impl Iterator<Item = KeyDigest>,
) -> impl Iterator<Item = Block> {
    keys.scan(None, move |last, key| {
        Some(Block { name: Name { tenant, key }, follows: last.replace(key), own_disk, waiting: None })
    })
}

impl Pins {
    pub fn new(hash_seed: u64) -> Self {
        Self { keeps: Keeps::new(hash_seed), expected: ExpectedKeeps::new(hash_seed), ..Self::default() }
    }

    /// Most requests never need them. The first that does looks at every disk, for all until the log next changes anything.
    fn bounds<'a>(&self, cx: &Context<'a>) -> LazyCell<Bounds<'a>, impl FnOnce() -> Bounds<'a> + use<'a>> {
        let (catalog, max_records, census) = (cx.catalog, cx.config.max_records, self.census.clone());
        LazyCell::new(move || {
            let mut known = census.disks.lock().expect("only one thread has it");
            known.take_if(|(applied, _)| *applied != catalog.commands_applied());
            let count = || (catalog.commands_applied(), Disks::of(catalog, &census.departed));
            Bounds::over(known.get_or_insert_with(count).1, catalog, max_records)
        })
    }

    pub fn removed(&mut self, catalog: &Catalog, removal: &Removal) {
        self.search.removed(catalog, removal);
        let moved =
            self.moving.remove(&Name { tenant: catalog.tenant(removal.record.tenant).id, key: removal.record.key });
        self.refund(&moved.unwrap_or_default());
    }

    /// Call with each answer to a reserve. A save with `pin` is told that a key exists only once the log has the pins up to there.
    pub fn answer(
        &mut self,
        cx: &mut Context,
        reservations: &mut Reservations,
        tenant: TenantId,
        request: &Reserve,
        mut answers: &mut [Reserved],
    ) {
        let (catalog, pins, name) = (cx.catalog, cx.catalog.pins(), |key| Name { tenant, key });
        if !request.pin && pins.held_by(tenant).records == 0 {
            return;
        }
        let (bounds, own_disk) = (self.bounds(cx), request.own_disk.and_then(|id| cx.catalog.namespace_number(id)));
        let is_ahead =
            |key: &KeyDigest| request.pin && request.objects.first().is_some_and(|first| first.identity.key != *key);
        let leading = in_order(tenant, own_disk, request.leading.iter().copied().take_while(is_ahead));
        let mut is_in_log = self.cover(cx, &bounds, reservations, leading).contains(&Outcome::InLog);
        let follows = |wanted: &Wanted| wanted.link?.parent;
        let is_renewed_by_use = |key| pins.get(catalog.object_name(name(key))).is_some_and(Pin::is_renewed_by_use);
        for chain in request.objects.chunk_by(|a, b| follows(b) == Some(a.last_key())) {
            let answers = answers.split_off_mut(..chain.len()).expect("each run has its answer");
            // The pins before the parent's stay as long as it does.
            let parent = follows(&chain[0]).filter(|&key| !request.pin && is_renewed_by_use(key));
            if let Some(key) = parent
                && reservations.get(name(key)).is_none()
                && self.is_pinned(catalog, catalog.object_name(name(key)))
            {
                self.cover(cx, &bounds, reservations, in_order(tenant, None, [key].into_iter()));
            }
            let mut parts = Vec::new();
            (0..chain.len()).for_each(|run| Part::add_all(run, &chain[run], &answers[run], &mut parts));
            // Any save renews the pins that it meets, and pins a lost block that a pinned one follows.
            let is_due = |part: &Part| {
                request.pin
                    || part.keys.iter().any(|&key| pins.followers(name(key)) > 0)
                    || part.exists && is_renewed_by_use(part.keys[0])
            };
            let Some(last) = parts.iter().rposition(is_due) else { continue };
            let blocks = parts[..=last].iter().map(|part| {
                let waiting = part.awaited_bytes.map(|bytes| ((bytes, part.keys.len() as u64), request.copies));
                Block { name: name(part.keys[0]), follows: part.follows, own_disk, waiting }
            });
            let outcomes = self.cover(cx, &bounds, reservations, blocks);
            for (part, outcome) in parts.iter().zip(outcomes).filter(|_| request.pin) {
                is_in_log |= outcome == Outcome::InLog;
                let answer = &mut answers[part.run];
                match answer {
                    _ if !(is_in_log && part.exists) => {}
                    Reserved::Recut { blocks, .. } => blocks[part.position] = BlockState::Later,
                    _ => *answer = Reserved::Later,
                }
                if outcome == Outcome::Unpinned && (part.exists && !is_in_log || matches!(answer, Reserved::Granted(_)))
                {
                    cx.out.totals.pins_refused += part.keys.len() as u64;
                }
            }
        }
    }

    /// A run that was promised a pin under the name of its first block has been stored under its own.
    pub fn saved(&mut self, first_block: Name, run: Name) {
        if first_block != run
            && let Some(promise) = self.release(first_block)
        {
            self.promise(run, promise);
        }
    }

    /// A client has read these copies of a chain's blocks, head first. That renews the chain as far as its last pin.
    pub fn read(&mut self, cx: &mut Context, reservations: &mut Reservations, tenant: TenantId, chain: &[Used]) {
        let pin = |copy: &Used| cx.catalog.pins().get(cx.catalog.object_name(Name { tenant, key: copy.key }));
        if let Some(last) = chain.iter().rposition(|copy| copy.is_pinned)
            && self.read.insert(chain[last].slot)
            && let Some(last) = chain[..=last].iter().rposition(|copy| pin(copy).is_some_and(Pin::is_renewed_by_use))
        {
            let keys = chain[..=last].chunk_by(|a, b| a.key == b.key).map(|copies| copies[0].key);
            self.cover(cx, &self.bounds(cx), reservations, in_order(tenant, None, keys));
        }
    }

    /// Pins these blocks, head first, until one does not fit. A block that is missing is passed over, as its engine may hold it.
    fn cover<'a>(
        &mut self,
        cx: &mut Context,
        bounds: &LazyCell<Bounds<'a>, impl FnOnce() -> Bounds<'a>>,
        reservations: &mut Reservations,
        blocks: impl Iterator<Item = Block>,
    ) -> Vec<Outcome> {
        let mut blocks = blocks.peekable();
        let before = blocks.peek().and_then(|first| Some(Name { key: first.follows?, ..first.name }));
        let mut is_cut = before.map(|name| pin_name(cx.catalog, reservations, name)).is_some_and(|name| {
            let is_there = cx.catalog.live_holder(name).is_some() || reservations.get(name).is_some();
            is_there && !self.is_pinned(cx.catalog, name) && !self.promises.contains_key(&name)
        });
        let mut last = None;
        let each = |block: Block| {
            let name = pin_name(cx.catalog, reservations, block.name);
            let outcome = match last {
                Some((same, outcome)) if same == name => outcome,
                _ => self.cover_one(cx, bounds, reservations, Block { name, ..block }, is_cut),
            };
            last = Some((name, outcome));
            if outcome == Outcome::Promised {
                reservations.pin(name);
            }
            is_cut = outcome == Outcome::Unpinned || is_cut && outcome == Outcome::Missing;
            outcome
        };
        blocks.map(each).collect()
    }

    fn cover_one<'a>(
        &mut self,
        cx: &mut Context,
        bounds: &LazyCell<Bounds<'a>, impl FnOnce() -> Bounds<'a>>,
        reservations: &Reservations,
        Block { name, follows, own_disk, waiting }: Block,
        is_cut: bool,
    ) -> Outcome {
        let (catalog, put) = (cx.catalog, reservations.get(name));
        let stored = catalog.live_holder(name).filter(|_| put.is_none());
        if self.is_in_log(name) && stored.is_some() {
            return Outcome::InLog;
        }
        if let Some((record, pin)) = stored.zip(catalog.pins().get(name)).filter(|_| self.is_pinned(catalog, name)) {
            let is_linked = pin.follows.is_some() || follows.is_none_or(|key| !catalog.may_follow(name, key));
            if is_linked && pin.end_unix_s >= cx.time.latest_unix_s.saturating_add(LIFETIME_S + READ_PERIOD_S) {
                return Outcome::Pinned;
            }
            self.log(
                cx,
                name,
                record.object,
                Promise { follows, charges: Charges::default(), awaited_until: None },
                new_end(cx.time.latest_unix_s),
            );
            return Outcome::InLog;
        }
        let charges = match (put, stored, waiting) {
            (Some(put), ..) if put.is_heir => Charges::default(),
            (Some(put), ..) => terms::charges_of(catalog, put),
            (_, Some(_), _) => Charges::of_stored(catalog, catalog.copies(name)),
            (.., Some((size, copies))) => {
                // Nothing is promised on nodes that have yet to come.
                let nodes = std::iter::repeat(None).take_while(|_| bounds.has_nodes());
                Charges::of(catalog, name.tenant, size, own_disk.map(Some).into_iter().chain(nodes).take(copies.into()))
            }
            _ => return Outcome::Missing,
        };
        let charges = charges.with_own_disk(own_disk);
        // A promise holds, since the blocks after it may have been pinned on the strength of it. But only for the bounds that it charged.
        let mut promised = Charges::default();
        for &key in put.map_or(std::slice::from_ref(&name.key), |put| put.save.keys()) {
            self.release(Name { key, ..name }).into_iter().for_each(|it| promised.add(&it.charges));
        }
        let is_promised = |bound| {
            put.is_some_and(|put| put.save.terms.pinned)
                || promised.get(bound).zip(charges.get(bound)).is_some_and(|(it, room)| room.less(it) == Room::NONE)
        };
        let fits = charges.0.iter().all(|&(bound, room)| is_promised(bound) || self.has_room(bounds, bound, room));
        if (is_cut && !is_promised(Bound::Records) || !fits) && !probe::broken(Guard::PinsFit) {
            if !is_cut {
                probe::reached("master: a pin did not fit its bound");
            }
            return Outcome::Unpinned;
        }
        if let Some(record) = stored {
            self.log(
                cx,
                name,
                record.object,
                Promise { follows, charges, awaited_until: None },
                new_end(cx.time.latest_unix_s),
            );
            return Outcome::InLog;
        }
        self.promise(name, Promise { follows, charges, awaited_until: Some(cx.now + PATIENCE) });
        // It may be too late for the pin to go with the save.
        if put.is_some_and(Reservation::is_proposed) { Outcome::InLog } else { Outcome::Promised }
    }

    /// Whether a bound has so much room beside what has been promised.
    fn has_room(&self, bounds: &Bounds, bound: Bound, room: Room) -> bool {
        bounds.has_room(bound, room.plus(self.promised.under(bound))) || probe::broken(Guard::PinsFit)
    }

    /// Whether it is, and the log holds nothing that ends it.
    fn is_pinned(&self, catalog: &Catalog, name: Name) -> bool {
        catalog.pins().get(name).is_some() && self.ending.iter().all(|names| names.binary_search(&name).is_err())
    }

    fn promise(&mut self, name: Name, promise: Promise) {
        self.release(name);
        self.charge(&promise.charges);
        self.promises.insert(name, promise);
    }

    fn release(&mut self, name: Name) -> Option<Promise> {
        let promise = self.promises.remove(&name)?;
        self.refund(&promise.charges);
        Some(promise)
    }

    fn charge(&mut self, charges: &Charges) {
        self.promised.add(charges);
    }

    fn refund(&mut self, charges: &Charges) {
        self.promised.take(charges);
    }

    /// Pins a stored object.
    fn log(&mut self, cx: &mut Context, name: Name, object: ObjectId, mut promise: Promise, end_unix_s: u32) {
        if !probe::broken(Guard::PolicyHearsPinsFirst) {
            cx.ranking.set_pin(cx.catalog, name, true);
        }
        self.unproposed
            .push((name, Command::Pin(PinCommand::Pin { name, object, follows: promise.follows, end_unix_s })));
        self.charge(&promise.charges);
        let earlier = self.logged.insert(name, std::mem::take(&mut promise.charges));
        self.refund(&earlier.unwrap_or_default());
        self.promise(name, promise);
    }

    /// Whether this key was promised room for a pin, which a renewal is not.
    pub fn is_new(&self, name: Name) -> bool {
        self.logged.get(&name).or(self.promises.get(&name).map(|it| &it.charges)).is_some_and(|it| !it.0.is_empty())
    }

    /// The log has changed this key's pin.
    pub fn changed(&mut self, cx: &mut Context, name: Name) {
        match (cx.catalog.pins().get(name), self.promises.get(&name).map(|it| it.awaited_until)) {
            (Some(_), Some(Some(_))) if !self.logged.contains_key(&name) => _ = self.release(name),
            (None, _) => self.shield(cx, name),
            _ => {}
        }
    }

    /// Tells the policy again of a pin that is on its way to the log. Call when it has just heard that the log has none.
    fn shield(&self, cx: &mut Context, name: Name) {
        if self.logged.contains_key(&name) || self.is_in_log(name) || self.keeps.is_in_log(name) {
            cx.ranking.set_pin(cx.catalog, name, true);
        }
    }

    fn is_in_log(&self, name: Name) -> bool {
        self.promises.get(&name).is_some_and(|it| it.awaited_until.is_none())
    }

    pub fn passed(&mut self, cx: &mut Context, token: u64) {
        self.ending.passed(token);
        for name in self.in_log.passed(token).into_iter().flatten() {
            let logged = self.logged.remove(&name);
            self.refund(&logged.unwrap_or_default());
            if self.is_in_log(name) {
                self.release(name);
            }
            cx.ranking.follow_pin(cx.catalog, name);
            self.shield(cx, name);
        }
    }

    pub fn review(&mut self, cx: &mut Context, reservations: &Reservations) {
        if cx.unix_s >= self.next_period_unix_s {
            self.next_period_unix_s = cx.unix_s.saturating_add(READ_PERIOD_S);
            self.read.clear();
        }
        self.expected.review(cx.now);
        let awaited = self.promises.iter().filter_map(|(&name, promise)| Some((name, promise.awaited_until?)));
        for (name, until) in Vec::from_iter(awaited.filter(|&(name, _)| reservations.get(name).is_none())) {
            // Its save may have been in the log before it was promised a pin, or another's save may have come first.
            if cx.catalog.live_holder(name).is_some() && self.promises.contains_key(&name) {
                let (follows, run) = (self.promises[&name].follows, cx.catalog.object_name(name));
                if run != name {
                    self.release(name);
                }
                let block = Block { name: run, follows, own_disk: None, waiting: None };
                self.cover_one(cx, &self.bounds(cx), reservations, block, false);
            }
            if until <= cx.now && self.promises.get(&name).is_some_and(|it| it.awaited_until.is_some()) {
                self.release(name);
            }
        }
    }

    pub fn take_census(&mut self, cx: &Context) {
        if std::mem::replace(&mut self.departed_unix_s, cx.unix_s) != cx.unix_s {
            let has_any = cx.catalog.namespaces().any(|(_, it)| it.mounted.is_dormant() && it.mounted.owner.is_none());
            let departed = if has_any { departed(cx.catalog, cx.unix_s) } else { BTreeSet::new() };
            self.census = Arc::new(Census { departed, ..Census::default() });
        }
    }

    /// Call each round. It looks at every tenant, so it begins with a census, and goes on only while it finds work.
    pub fn end_due(&mut self, cx: &mut Context, is_census: bool) {
        self.may_end_more |= is_census || self.search.is_busy(cx.now);
        if self.may_end_more && self.ending.len() == 0 && cx.catalog.old_pins().next().is_none() {
            let being_renewed = |name| self.promises.contains_key(&name) || self.keeps.is_in_log(name);
            let mut names = ending::due(cx, &self.census.departed, &mut self.search, being_renewed);
            names.iter().for_each(|&name| cx.out.propose(&Command::Pin(PinCommand::Unpin(name))));
            for name in ending::kept_long_enough(cx, being_renewed) {
                cx.out.propose(&Command::Pin(PinCommand::EndKeep(name)));
                names.push(name);
            }
            names.sort_unstable();
            self.may_end_more = !names.is_empty();
            if !names.is_empty() {
                self.ending.push(cx, names);
            }
        }
    }

    /// Call once every victim so far has been proposed.
    pub fn flush(&mut self, cx: &mut Context) {
        if !self.unproposed.is_empty() {
            let names = self.unproposed.drain(..).map(|(name, pin)| (cx.out.propose(&pin), name).1).collect();
            self.in_log.push(cx, names);
        }
    }

    /// For a primary that steps down, since its pins may never commit.
    pub fn resign(&self, cx: &mut Context) {
        let names = BTreeSet::from_iter(self.promises.keys().chain(self.keeps.names()));
        names.into_iter().for_each(|&name| cx.ranking.follow_pin(cx.catalog, name));
    }
}
