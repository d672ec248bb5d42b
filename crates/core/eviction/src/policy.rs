//! How saves, reads and removals change what is known of each block.
//!
//! Invariant: the work of a call is bounded by its arguments and [`MAX_WALK`], however many records there are.

mod stock;
mod victims;

use kvkeep_protocol::{KeyDigest, Time};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use stock::Stocking;
use victims::Worth;

use crate::{
    Hint, Queue, Rank, Save, Slot,
    age::MAX_AGE,
    ghosts::{Ghost, Ghosts},
    history::{History, growth},
    model::Model,
    pins::{PinClock, Size},
    table::{Descendant, Entry, Place, Table},
};

/// The most links followed at once. The rest of a longer chain follows as these blocks go.
const MAX_WALK: usize = 512;
const LOOKS_AT_ONCE: u32 = 32;
/// A chain comes back as a whole, so it is one piece of evidence however long it is, and its tip and last block speak
/// for it. Other blocks count this much, which is enough to learn the classes that hold neither.
const BLOCK_WEIGHT: f64 = 1.0 / 128.0;
/// The same for their ghosts, of which only a sample is kept.
const GHOST_WEIGHT: f64 = 0.5;
/// The model forgets over this many ticks for each record, but never faster than it can gather evidence.
const MEMORY_PER_RECORD: f64 = 16.0;
const LEAST_MEMORY: f64 = 100_000.0;

fn weight(history: History, unless_tip: f64) -> f64 {
    if history.tip || history.last { 1.0 } else { unless_tip }
}

/// One master's eviction state.
pub struct Policy {
    table: Table,
    ghosts: Ghosts,
    model: Model,
    pin_clock: PinClock,
    rng: SmallRng,
    tick: u32,
    refitted: u32,
    /// A running mean of the blocks that one choice of a victim dooms.
    doomed_per_choice: f32,
    /// A running mean of the level of those choices, last blocks apart. It stays zero until this master evicts.
    victim_level: u32,
    /// Blocks passed over since the last [`Self::stop_sparing`]. They stand as victims meanwhile, so no sample draws them.
    spared: Vec<Slot>,
    stocking: Stocking,
    /// A buffer for one walk down a chain.
    descendants: Vec<Descendant>,
}

impl Policy {
    pub fn new(seed: u64) -> Self {
        Self {
            table: Table::default(),
            ghosts: Ghosts::default(),
            model: Model::new(),
            pin_clock: PinClock::default(),
            rng: SmallRng::seed_from_u64(seed),
            tick: 0,
            refitted: 0,
            doomed_per_choice: 1.0,
            victim_level: 0,
            spared: Vec::new(),
            stocking: Stocking::default(),
            descendants: Vec::new(),
        }
    }

    /// One rank for each key of a save. Primary only, when the save is reserved.
    pub fn assess(&self, save: &Save) -> Vec<Rank> {
        let mut ranks = Vec::new();
        self.assess_into(save, &mut ranks);
        ranks
    }

    /// Like [`Self::assess`], but appends the ranks to `out`.
    pub fn assess_into(&self, save: &Save, out: &mut Vec<Rank>) {
        let parent = save.parent.and_then(|parent| self.table.stored(parent));
        self.ghosts.warm(save.keys);
        let deepest =
            save.keys.iter().enumerate().rev().find_map(|(index, key)| Some((index + 1, self.ghosts.find(key)?)));
        let returning = deepest.map_or(0, |(count, _)| count);
        // New blocks carry on the count of the conversation that they extend, but not of a prompt that they branch off.
        let extended = match deepest {
            Some((_, ghost)) => ghost.history.tip.then(|| ghost.history.reused()),
            None => parent.and_then(|parent| {
                parent.child().is_none_or(|child| self.table.get(child).history().last).then(|| parent.history())
            }),
        };
        let extended = extended.unwrap_or_default();
        let mut history = History { uses: extended.uses, fresh: true, ..History::default() };
        // A save may come in parts, and the part before this one is then fresh, or not stored yet.
        let growth = match (deepest, parent) {
            (None, None) => growth(save.depth as usize + save.keys.len()),
            (None, Some(parent)) if parent.history().fresh => growth(save.keys.len()).max(parent.history().growth),
            _ => growth(save.keys.len() - returning),
        };
        let start = out.len();
        out.resize(start + save.keys.len(), Rank::default());
        let ranks = &mut out[start..];
        for (from_end, index) in (0..save.keys.len()).rev().enumerate() {
            let ghost = save.keys[..returning].get(index).and_then(|key| self.ghosts.find(key));
            if let Some(ghost) = ghost.filter(|ghost| history.fresh || ghost.history.uses >= history.uses) {
                history = ghost.history.reused();
            }
            let is_head = index == 0 && save.depth == 0;
            let last = save.ends_chain && from_end == 0 && !is_head && history.fresh;
            let tip = if save.ends_chain && !(is_head && from_end == 0) { from_end == 1 } else { from_end == 0 };
            ranks[index] = Rank::new(History { growth, last, tip, pinned: save.pinned, ..history }, 0);
        }
    }

    /// What to pass to [`WriteBudget::spend`](crate::WriteBudget::spend): from 0 for the saves likeliest to be read, to 1 for the least likely.
    pub fn standing(&self, rank: Rank) -> f64 {
        if rank.history().pinned { 0.0 } else { self.model.standing(rank.history()) }
    }

    /// Remembers a block that is not saved, so that it stands better if it is offered again. Nobody could reach the
    /// blocks after it, so decline those too.
    pub fn decline(&mut self, now: Time, hint: &Hint) {
        self.offer(now, hint);
        self.remember(&hint.key, Ghost { history: hint.rank.history(), used: self.tick });
    }

    pub fn insert(&mut self, now: Time, slot: Slot, queue: Queue, bytes: u64, hint: &Hint) {
        self.offer(now, hint);
        self.load(slot, queue, bytes, hint.rank);
        if let Some(parent) = hint.parent.filter(|&parent| parent != slot && self.table.stored(parent).is_some()) {
            self.spread_growth(parent, hint.rank.history());
            self.table.link(parent, slot);
            let parent_entry = self.table.get(parent);
            if parent_entry.history().last && parent_entry.place() == Place::Doomed {
                self.table.move_to(parent, Place::Live);
            }
        }
        self.doom_if_worthless(slot);
    }

    /// Tells of a block that was inserted before its parent. Unknown slots are skipped.
    pub fn adopt(&mut self, parent: Slot, child: Slot) {
        if parent != child && self.table.stored(parent).is_some() && self.table.stored(child).is_some() {
            self.table.link(parent, child);
        }
    }

    /// Reads ahead for calls that insert, remove or follow on from these slots, and that assess, insert or evict these
    /// keys, so that their cache misses overlap. Some 64 at a time is best.
    pub fn warm(&self, slots: &[Slot], keys: &[KeyDigest]) {
        self.table.warm_entries(slots);
        self.ghosts.warm(keys);
        if !slots.is_empty() {
            self.table.warm_neighbours(slots);
            self.table.warm_moves(slots, Place::Vacant);
        }
    }

    /// Reads ahead for touches of these slots, which need far less than [`Self::warm`] fetches.
    pub fn warm_reads(&self, slots: &[Slot]) {
        self.table.warm_entries(slots);
    }

    /// Reads ahead for inserts into these queues.
    pub fn warm_queues(&self, queues: &[Queue]) {
        queues.iter().for_each(|&queue| self.table.warm_queue(queue));
        queues.iter().for_each(|&queue| self.table.warm_list_end(queue, Place::Live));
    }

    /// What to store for this slot in a snapshot.
    pub fn rank(&self, slot: Slot) -> Rank {
        self.table.stored(slot).map_or(Rank::default(), |entry| Rank::new(entry.history(), self.age(entry.used)))
    }

    /// Inserts a record of a snapshot. Any order will do.
    pub fn load(&mut self, slot: Slot, queue: Queue, bytes: u64, rank: Rank) {
        self.table.insert(slot, queue, Size::of(bytes), rank.history(), self.tick.wrapping_sub(rank.age()));
    }

    /// Notes a read of consecutive blocks of one chain, head first. Unknown slots are skipped.
    pub fn touch_chain(&mut self, now: Time, chain: &[Slot]) {
        self.advance(now);
        self.table.warm_entries(chain);
        let mut unlinked = None;
        for (index, &slot) in chain.iter().enumerate() {
            let Some(entry) = self.table.stored(slot) else { continue };
            let history = entry.history();
            self.model.saw_reuse(history, self.age(entry.used), weight(history, BLOCK_WEIGHT));
            let tip = history.tip && index + 2 >= chain.len();
            self.table.update(slot, History { tip, pinned: self.is_pinned(entry), ..history.reused() }, self.tick);
            if entry.place() == Place::Doomed {
                self.table.move_to(slot, Place::Live);
            }
            // Snapshots hold no links.
            if let Some(parent) = unlinked.filter(|&parent| parent != slot && entry.is_unlinked()) {
                self.table.link(parent, slot);
            }
            unlinked = entry.child().is_none().then_some(slot);
        }
    }

    /// Whether a block is read so often that further reads are not counted, and only keep it recent.
    pub fn is_popular(&self, slot: Slot) -> bool {
        self.table.get(slot).history().uses == History::MAX_USES
    }

    /// Softly pins blocks that are already stored, head first.
    pub fn pin_chain(&mut self, now: Time, chain: &[Slot]) {
        self.touch_chain(now, chain);
        for &slot in chain {
            if let Some(entry) = self.table.stored(slot) {
                self.table.update(slot, History { pinned: true, ..entry.history() }, entry.used);
            }
        }
    }

    /// Call before a copy goes while `heir`, another copy of the same object, stays: the chain is not broken.
    pub fn hand_over(&mut self, slot: Slot, heir: Slot) {
        if slot != heir && self.table.stored(slot).is_some() && self.table.stored(heir).is_some() {
            self.table.bequeath(slot, heir);
        }
    }

    /// Moves all that is known of each first slot to the second, which must be vacant.
    pub fn rename(&mut self, moves: &[(Slot, Slot)]) {
        let sources: Vec<_> = moves.iter().map(|&(from, _)| from).collect();
        self.warm(&sources, &[]);
        moves.iter().for_each(|&(from, to)| self.table.rename(from, to));
    }

    /// Removes a copy whose eviction is being applied, on any master, and remembers its key.
    pub fn evicted(&mut self, slot: Slot, key: &KeyDigest) {
        if let Some(entry) = self.table.stored(slot) {
            self.remember(key, Ghost { history: entry.history(), used: entry.used });
            self.remove(slot);
        }
    }

    /// Removes a copy that goes for any other reason, whether or not it was a victim.
    pub fn remove(&mut self, slot: Slot) {
        self.doom_descendants(slot);
        self.table.remove(slot);
    }

    /// The memory that grows with the records.
    pub fn memory_bytes(&self) -> usize {
        self.table.memory_bytes() + self.ghosts.memory_bytes()
    }

    fn age(&self, used: u32) -> u32 {
        self.tick.wrapping_sub(used)
    }

    fn is_pinned(&self, entry: Entry) -> bool {
        entry.history().pinned && !self.pin_clock.has_lapsed(self.tick, self.age(entry.used))
    }

    fn offer(&mut self, now: Time, hint: &Hint) {
        self.advance(now);
        self.model.saw_offer(hint.rank.history());
        if let Some(ghost) = self.ghosts.take(&hint.key) {
            self.model.saw_reuse(ghost.history, self.age(ghost.used), weight(ghost.history, GHOST_WEIGHT));
        }
    }

    fn remember(&mut self, key: &KeyDigest, mut ghost: Ghost) {
        ghost.history.pinned = false;
        let (model, tick) = (&self.model, self.tick);
        self.ghosts.remember(key, ghost, self.table.records(), |ghost| {
            let age = tick.wrapping_sub(ghost.used);
            Worth::new(model.level(ghost.history, age), age)
        });
    }

    /// A request's read is seen before its save, so its old blocks learn here how much it added.
    fn spread_growth(&mut self, parent: Slot, child: History) {
        let mut next = Some(parent);
        for _ in 0..MAX_WALK {
            let Some((slot, entry)) = next.map(|slot| (slot, self.table.get(slot))) else { break };
            let history = entry.history();
            // A block used more than the conversation is shared with others.
            if history.growth >= child.growth || history.fresh || history.uses > child.uses {
                break;
            }
            self.table.update(slot, History { growth: child.growth, ..history }, entry.used);
            next = self.table.parent(slot);
        }
    }

    fn advance(&mut self, now: Time) {
        self.pin_clock.advance(now, self.tick);
        self.tick = self.tick.wrapping_add(1);
        // A large cache yields plenty of looks, and takes them in runs of neighbours, which share their cache misses.
        let records = self.table.records();
        let period: u32 = 1 << (records >> 17).clamp(1, 8).ilog2();
        let looks = if period == 1 { 1 } else { LOOKS_AT_ONCE };
        if self.tick & (period * looks - 1) == 0 {
            self.take_census(looks, period.into());
        }
        if self.age(self.refitted) as usize >= (records / 8).clamp(512, 65_536) {
            self.refit();
        }
    }

    #[cold]
    fn refit(&mut self) {
        let records = self.table.records() as f64;
        let memory = (records * MEMORY_PER_RECORD).max(LEAST_MEMORY);
        self.model.refit(1.0 - f64::from(self.age(self.refitted)) / memory, (records * 2.0) as u32);
        self.refitted = self.tick;
    }

    /// Looks at slots and ghosts from a random start, each standing for all of its kind for this many ticks.
    #[inline(never)]
    fn take_census(&mut self, looks: u32, ticks: f64) {
        let mut run = |span: u32| {
            let start = self.rng.random_range(0..span.max(1));
            (start..span).chain(0..start).take(looks as usize)
        };
        let (slots, ghosts) = (run(self.table.span()).map(Slot), run(self.ghosts.len() as u32));
        slots.clone().step_by(3).for_each(|slot| self.table.warm_worth(slot));
        let ghost_ticks = self.ghosts.len() as f64 * ticks;
        for Ghost { history, used } in ghosts.filter_map(|index| self.ghosts.at(index as usize)) {
            self.model.saw_waiting(history, self.tick.wrapping_sub(used), ghost_ticks * weight(history, GHOST_WEIGHT));
        }
        for slot in slots {
            if let Some(entry) = self.table.stored(slot) {
                self.count_waiting(slot, entry, ticks);
            }
        }
    }

    /// Also tidies what time alone changes: a lapsed pin, and an age that would wrap.
    fn count_waiting(&mut self, slot: Slot, entry: Entry, ticks: f64) {
        let age = self.age(entry.used);
        let ticks = f64::from(self.table.span()) * ticks;
        self.model.saw_waiting(entry.history(), age, ticks * weight(entry.history(), BLOCK_WEIGHT));
        let history = History { pinned: self.is_pinned(entry), ..entry.history() };
        self.table.update(slot, history, self.tick.wrapping_sub(age.min(MAX_AGE)));
    }
}
