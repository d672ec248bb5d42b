//! What the policy keeps, told as stories, and its bookkeeping against a model.

use std::{collections::BTreeMap, iter, ops::Range, time::Duration};

use kvkeep_eviction::{Hint, PIN_LIFETIME, PinBound, Policy, Queue, Rank, Save, Slot, WriteBudget};
use kvkeep_protocol::{KeyDigest, TenantId, Time};
use proptest::{collection::vec, prelude::*};

const QUEUE: Queue = Queue(0);
const BYTES: u64 = 2 << 20;

fn key(block: u32) -> KeyDigest {
    KeyDigest::of(TenantId::default(), &block.to_le_bytes())
}

fn used(block: u32, slot: Slot) -> kvkeep_eviction::Used {
    kvkeep_eviction::Used { key: key(block), slot, size: BYTES as u32, is_pinned: false }
}

/// As a primary does, with room for 50 pinned blocks.
fn pop(policy: &mut Policy, now: Time, queues: &[Queue]) -> Option<Slot> {
    policy.limit_pins(now, queues, PinBound::Bytes(56 * BYTES), |_| true);
    policy.victims(queues, |_| false).next()
}

/// A cache of one queue, with a standby that sees only its log and its reads.
struct Cache {
    policy: Policy,
    standby: Policy,
    now: Time,
    /// The block in each slot.
    slots: Vec<Option<u32>>,
    stored: BTreeMap<u32, Slot>,
}

impl Cache {
    fn new(capacity: usize) -> Self {
        let (policy, standby) = (Policy::new(1), Policy::new(2));
        Self { policy, standby, now: Time::default(), slots: vec![None; capacity], stored: BTreeMap::new() }
    }

    fn evict(&mut self) -> u32 {
        let slot = pop(&mut self.policy, self.now, &[QUEUE]).unwrap();
        let block = self.slots[slot.0 as usize].take().unwrap();
        self.stored.remove(&block);
        [&mut self.policy, &mut self.standby].into_iter().for_each(|policy| policy.evicted(slot, &key(block)));
        block
    }

    fn request(&mut self, chain: Range<u32>, pinned: bool) {
        let hits: Vec<_> = chain.clone().map_while(|block| Some(used(block, *self.stored.get(&block)?))).collect();
        [&mut self.policy, &mut self.standby].into_iter().for_each(|policy| policy.touch_chain(self.now, &hits));
        let missing = chain.start + hits.len() as u32..chain.end;
        let keys: Vec<_> = missing.clone().map(key).collect();
        let save = Save {
            keys: &keys,
            parent: hits.last().map(|hit| hit.slot),
            depth: hits.len() as u32,
            ends_chain: true,
            pinned,
        };
        let ranks = self.policy.assess(&save);
        while self.stored.len() + keys.len() > self.slots.len() {
            self.evict();
        }
        for (block, rank) in missing.zip(ranks) {
            let slot = Slot(self.slots.iter().position(Option::is_none).unwrap() as u32);
            let parent = (block > chain.start).then(|| self.stored.get(&(block - 1)).copied()).flatten();
            for policy in [&mut self.policy, &mut self.standby] {
                policy.insert(self.now, slot, QUEUE, BYTES, &Hint { key: key(block), rank, parent });
            }
            self.slots[slot.0 as usize] = Some(block);
            assert_eq!(self.stored.insert(block, slot), None, "an orphan outlived its parent");
        }
    }

    /// Asks for each block alone.
    fn scan(&mut self, blocks: Range<u32>) {
        blocks.for_each(|block| self.request(block..block + 1, false));
    }

    fn held(&self, blocks: Range<u32>) -> usize {
        self.stored.range(blocks).count()
    }

    fn with_hot_set() -> Self {
        let mut cache = Self::new(400);
        for round in 1..40 {
            cache.scan(0..100);
            cache.scan(round * 1000..round * 1000 + 100);
        }
        cache
    }
}

#[test]
fn a_chain_goes_tail_first() {
    let mut cache = Cache::new(200);
    cache.request(0..200, false);
    assert!((0..200).rev().all(|block| cache.evict() == block));
}

#[test]
fn what_is_never_read_goes_oldest_first() {
    let mut cache = Cache::new(300);
    for end in (300..6000).step_by(100) {
        cache.scan(end - 300..end - 200);
    }
    assert_eq!(cache.held(5550..5700), 150);
}

#[test]
fn an_orphan_goes_before_anything_reachable_in_any_queue() {
    let (mut policy, now) = (Policy::new(1), Time::default());
    for slot in 0..100 {
        let parent = (slot > 96).then(|| Slot(slot - 1));
        policy.insert(now, Slot(slot), Queue(slot % 2), BYTES, &Hint { key: key(slot), rank: Rank::default(), parent });
    }
    policy.remove(Slot(96), &key(96));
    let victims = [1, 1, 0].map(|queue| pop(&mut policy, now, &[Queue(queue)]).unwrap());
    assert_eq!(victims, [99, 97, 98].map(Slot));
}

#[test]
fn every_branch_goes_before_the_block_that_it_forks_from() {
    for (seed, remove_root) in (0..20).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut policy, now) = (Policy::new(seed), Time::default());
        let parent = |slot: u32| (slot > 50).then(|| Slot(50 + (slot - 51) / 3));
        for slot in 0..150 {
            policy.insert(now, Slot(slot), QUEUE, BYTES, &Hint { key: key(slot), rank: Rank(0), parent: parent(slot) });
        }
        if remove_root {
            policy.remove(Slot(50), &key(50));
        }
        let mut gone = Vec::new();
        while let Some(victim) = pop(&mut policy, now, &[QUEUE]) {
            assert!(parent(victim.0).is_none_or(|parent| !gone.contains(&parent)), "{victim:?} outlived its parent");
            policy.evicted(victim, &key(victim.0));
            gone.push(victim);
        }
        assert!(!remove_root || gone[..99].iter().all(|&slot| slot > Slot(50)), "{gone:?}");
    }
}

#[test]
fn one_tenants_scan_spares_many_small_tenants() {
    let (mut policy, now) = (Policy::new(1), Time::default());
    let queues: Vec<_> = (0..=100).map(Queue).collect();
    for slot in 0..1000 {
        policy.insert(
            now,
            Slot(slot),
            Queue(slot.min(100)),
            BYTES,
            &Hint { key: key(slot), rank: Rank(0), parent: None },
        );
    }
    (0..100).for_each(|slot| policy.touch_chain(now, &[used(slot, Slot(slot))]));
    assert!((0..700).all(|_| pop(&mut policy, now, &queues).unwrap() >= Slot(100)));
    assert_eq!(iter::from_fn(|| pop(&mut policy, now, &queues)).count(), 300);
}

#[test]
fn a_chain_survives_the_loss_of_a_spare_copy() {
    let mut cache = Cache::new(20);
    cache.scan(100..110);
    (0..3).for_each(|_| cache.request(0..3, false));
    let (first, spare) = (cache.stored[&1], Slot(19));
    cache.policy.load(spare, Queue(1), BYTES, cache.policy.rank(first));
    cache.policy.hand_over(first, spare);
    cache.policy.remove(first, &key(1));
    assert_eq!(cache.evict(), 100);
}

#[test]
fn a_head_stays_while_only_its_tail_is_read() {
    let mut cache = Cache::new(20);
    cache.request(0..4, false);
    for block in 100..300 {
        cache.policy.touch_chain(cache.now, &[used(3, cache.stored[&3])]);
        cache.scan(block..block + 1);
    }
    assert_eq!(cache.held(0..4), 4);
}

#[test]
fn a_scan_of_twice_the_cache_spares_the_hot_set() {
    let mut cache = Cache::with_hot_set();
    cache.scan(100_000..100_800);
    assert!(cache.held(0..100) >= 95, "{}", cache.held(0..100));
}

#[test]
fn a_hot_set_that_cools_makes_way() {
    let mut cache = Cache::new(200);
    (0..30).for_each(|_| cache.scan(0..200));
    (0..15).for_each(|_| cache.scan(1000..1150));
    assert!(cache.held(1000..1150) >= 140, "{}", cache.held(1000..1150));
}

#[test]
fn an_evicted_block_returns_with_its_history() {
    let mut cache = Cache::new(10);
    (0..5).for_each(|_| cache.scan(0..1));
    assert_eq!(cache.evict(), 0);
    cache.scan(0..3);
    assert_eq!([cache.evict(), cache.evict(), cache.evict()], [1, 2, 0]);
}

#[test]
fn the_hot_set_survives_a_promotion_and_a_snapshot() {
    for from_snapshot in [false, true] {
        let mut cache = Cache::with_hot_set();
        if from_snapshot {
            cache.standby = Policy::new(3);
            for &slot in cache.stored.values().rev() {
                cache.standby.load(slot, QUEUE, BYTES, cache.policy.rank(slot));
            }
        }
        std::mem::swap(&mut cache.policy, &mut cache.standby);
        cache.scan(100_000..100_400);
        assert!(cache.held(0..100) >= 95, "{from_snapshot}: {}", cache.held(0..100));
    }
}

#[test]
fn a_pin_holds_until_it_lapses() {
    let mut cache = Cache::new(100);
    cache.request(0..10, true);
    for minute in 1..30 {
        cache.now = Time(Duration::from_secs(60 * u64::from(minute)));
        cache.scan(minute * 100..minute * 100 + 100);
    }
    assert_eq!(cache.held(0..10), 10);
    cache.now = Time(PIN_LIFETIME + Duration::from_secs(120));
    cache.scan(10_000..10_200);
    assert_eq!(cache.held(0..10), 0);
}

#[test]
fn a_pin_that_lapses_ends_none_that_is_still_read() {
    let (mut policy, mut now) = (Policy::new(0), Time::default());
    for block in 0..1000u32 {
        let parent = block.checked_sub(1).filter(|_| block % 10 > 0).map(Slot);
        policy.insert(now, Slot(block), QUEUE, BYTES, &Hint { key: key(block), rank: Rank(0).with_pin(true), parent });
    }
    // Each engine holds its prompt's head itself.
    let ends = || (9..1000).step_by(10);
    for _ in 0..35 {
        now = now + Duration::from_secs(60);
        ends().for_each(|block| policy.touch_chain(now, &[used(block, Slot(block))]));
        policy.limit_pins(now, &[QUEUE], PinBound::Bytes(u64::MAX), |_| true);
    }
    assert_eq!(Vec::from_iter((0..1000).filter(|&block| policy.has_pin(Slot(block)))), Vec::from_iter(ends()));
}

#[test]
fn a_block_that_inherits_a_pin_shortens_none() {
    let (mut policy, minute) = (Policy::new(0), |minutes: u64| Time(Duration::from_secs(60 * minutes)));
    for block in 0..3u32 {
        let hint = Hint { key: key(block), rank: Rank(0).with_pin(block > 0), parent: block.checked_sub(1).map(Slot) };
        policy.insert(minute(0), Slot(block), QUEUE, BYTES, &hint);
    }
    (1..20).for_each(|at| policy.touch_chain(minute(at), &[]));
    policy.touch_chain(minute(20), &[0, 1].map(|block| used(block, Slot(block))));
    assert_eq!(pop(&mut policy, minute(20), &[QUEUE]), None);
    (21..40).for_each(|at| policy.touch_chain(minute(at), &[]));
    assert_eq!([0, 1, 2].map(|block| policy.has_pin(Slot(block))), [true, true, false]);
}

#[test]
fn a_pin_that_follows_a_quiet_spell_has_its_whole_lifetime() {
    let minute = Duration::from_secs(60);
    for quiet in [minute * 20, minute * 40] {
        let (mut policy, hint) = (Policy::new(0), Hint { key: key(0), rank: Rank(0).with_pin(true), parent: None });
        policy.insert(Time::default(), Slot(0), QUEUE, BYTES, &hint);
        policy.pin(Time(quiet), Slot(0));
        let mut has_pin_after = |time| {
            policy.touch_chain(Time(quiet + time), &[]);
            policy.has_pin(Slot(0))
        };
        assert_eq!([PIN_LIFETIME - minute, PIN_LIFETIME + 2 * minute].map(&mut has_pin_after), [true, false]);
    }
}

#[test]
fn pins_cannot_take_the_whole_cache() {
    let mut cache = Cache::new(200);
    (0..100).for_each(|chain| cache.request(chain * 5..chain * 5 + 5, true));
    cache.scan(1000..3000);
    assert!((35..=50).contains(&cache.held(0..500)), "{}", cache.held(0..500));
}

#[test]
fn a_few_large_pins_cannot_take_the_space_of_many_small_blocks() {
    const DISK: u64 = 2000 * BYTES;
    let (mut policy, now) = (Policy::new(1), Time::default());
    let (mut stored, mut used) = (BTreeMap::new(), 0);
    for block in 0..30_000 {
        // Large pins are a hundredth of the records and half of the bytes. Ten small ones come first.
        let large = block % 100 == 99;
        let (bytes, pinned) = (if large { 100 * BYTES } else { BYTES }, large || block < 10);
        while used + bytes > DISK {
            policy.limit_pins(now, &[QUEUE], PinBound::Bytes(DISK / 4), |_| true);
            let victim = policy.victims(&[QUEUE], |_| false).next().unwrap();
            policy.evicted(victim, &key(victim.0));
            used -= stored.remove(&victim.0).unwrap();
        }
        let save = Save { keys: &[key(block)], parent: None, depth: 0, ends_chain: true, pinned };
        let rank = policy.assess(&save)[0];
        policy.insert(now, Slot(block), QUEUE, bytes, &Hint { key: key(block), rank, parent: None });
        stored.insert(block, bytes);
        used += bytes;
    }
    // What outlasts two diskfuls of other blocks is pinned.
    let old = |blocks: &BTreeMap<u32, u64>| blocks.range(..30_000 - 4000).map(|(_, bytes)| bytes).sum::<u64>();
    assert!(old(&stored) <= DISK / 4, "{} of {DISK}", old(&stored));
    assert!(stored.range(..10).count() >= 5);
}

#[test]
fn a_budget_holds_and_favours_what_comes_back() {
    let mut cache = Cache::with_hot_set();
    let proven = cache.policy.rank(cache.stored[&0]);
    let mut budget = WriteBudget::new(cache.now, 86_400, 10.0);
    let mut admitted = [0, 0];
    for second in 0..1000 {
        let now = Time(Duration::from_secs(second));
        // The policy goes on learning, so the hot set must go on being read.
        let hot = second as u32 % 10 * 10;
        cache.scan(hot..hot + 10);
        for (kind, rank) in iter::repeat_n((0, Rank::default()), 30).chain([(1, proven)]) {
            let hint = Hint { key: key(u32::MAX - second as u32), rank, parent: None };
            if budget.spend(now, cache.policy.standing(rank), 1) {
                admitted[kind] += 1;
            } else {
                cache.policy.decline(now, &hint);
            }
        }
    }
    assert!((9_900..=11_201).contains(&(admitted[0] + admitted[1])) && admitted[1] > 950, "{admitted:?}");
}

proptest! {
    /// Whatever the calls, rings of parents included, each stored slot is a victim once, and only of its own queue.
    #[test]
    fn any_calls_keep_the_queues_exact(calls in vec((0..10, 0..60u32, 0..60u32, any::<u32>()), 0..700)) {
        let (mut policy, now) = (Policy::new(1), Time::default());
        let mut model = BTreeMap::new();
        let pop = |policy: &mut Policy, model: &mut BTreeMap<Slot, (Queue, bool)>, queue| {
            // The search itself pins blocks, for the sake of pinned descendants in the other queue.
            let victim = (0..60).find_map(|_| {
                policy.limit_pins(now, &[queue], PinBound::Bytes(0), |other| other == queue);
                policy.victims(&[queue], |_| false).next()
            });
            match victim {
                Some(slot) => assert_eq!(model.insert(slot, (queue, true)), Some((queue, false))),
                None => assert!(!model.values().any(|&state| state == (queue, false))),
            }
            victim.is_some()
        };
        for (call, first, second, bits) in calls {
            let (slot, other, queue) = (Slot(first), Slot(second), Queue(bits >> 12 & 1));
            match call {
                0..3 => {
                    policy.insert(now, slot, queue, u64::from(bits), &Hint { key: key(first), rank: Rank(bits), parent: Some(other) });
                    model.insert(slot, (queue, false));
                }
                3 => policy.touch_chain(now, &[used(0, slot), used(bits & 1, other), used(2, slot)]),
                4 if bits & 1 == 0 => policy.adopt(slot, other),
                4 => policy.hand_over(slot, other),
                5 => drop(pop(&mut policy, &mut model, queue)),
                6 => {
                    policy.restore(slot);
                    model.entry(slot).and_modify(|state| state.1 = false);
                }
                9 => policy.pin(now, slot),
                _ => {
                    if call == 7 { policy.remove(slot, &key(first)) } else { policy.evicted(slot, &key(first)) }
                    model.remove(&slot);
                }
            }
        }
        for queue in [Queue(0), Queue(1)] {
            while pop(&mut policy, &mut model, queue) {}
        }
    }
}

#[test]
fn a_chain_of_thousands_of_blocks_goes_tail_first() {
    let mut policy = Policy::new(0);
    for slot in 0..3000u32 {
        let hint = Hint { key: key(slot), rank: Rank(0), parent: slot.checked_sub(1).map(Slot) };
        policy.insert(Time::default(), Slot(slot), QUEUE, BYTES, &hint);
    }
    for slot in (0..3000).rev() {
        assert_eq!(policy.victims(&[QUEUE], |_| false).next(), Some(Slot(slot)));
        policy.evicted(Slot(slot), &key(slot));
    }
}
