//! Choosing victims ahead of need.

use std::collections::BTreeSet;

use kvkeep_eviction::{Hint, Policy, Queue, Rank, Save, Slot};
use kvkeep_protocol::{KeyDigest, TenantId, Time};

const NOW: Time = Time(std::time::Duration::ZERO);
const ALL: [Queue; 4] = [Queue(0), Queue(1), Queue(2), Queue(3)];

fn key(block: u32) -> KeyDigest {
    KeyDigest::of(TenantId::default(), &block.to_le_bytes())
}

fn assess(policy: &mut Policy, keys: &[KeyDigest], pinned: bool) -> Vec<Rank> {
    policy.assess(&Save { keys, parent: None, depth: 0, ends_chain: true, pinned })
}

/// Chains of one length, oldest first, striped over all queues. A block's slot is its number.
fn filled(blocks: u32, chain: u32, is_pinned: impl Fn(u32) -> bool) -> Policy {
    let mut policy = Policy::new(1);
    for head in (0..blocks).step_by(chain as usize) {
        let keys: Vec<_> = (head..head + chain).map(key).collect();
        for (block, rank) in (head..).zip(assess(&mut policy, &keys, is_pinned(head))) {
            let hint = Hint { key: key(block), rank, parent: (block > head).then(|| Slot(block - 1)) };
            policy.insert(NOW, Slot(block), ALL[block as usize % ALL.len()], 1 << 20, &hint);
        }
    }
    policy
}

fn pop(policy: &mut Policy, queues: &[Queue], count: usize) -> Vec<u32> {
    let mut victims = Vec::new();
    policy.pop_doomed(queues, count, &mut victims);
    victims.into_iter().map(|slot| slot.0).collect()
}

#[test]
fn every_want_is_met_from_its_own_queues_and_old_blocks() {
    let mut policy = filled(40_000, 1, |_| false);
    assert_eq!(pop(&mut policy, &ALL, 1), []);
    policy.stock(NOW, &[(&ALL[..1], 500), (&ALL[1..3], 30), (&[Queue(9)], 5)], |_| false);
    let [first, middle, last] = [&ALL[..1], &ALL[1..3], &ALL[3..]].map(|queues| pop(&mut policy, queues, usize::MAX));
    assert!((500..550).contains(&first.len()) && (30..60).contains(&middle.len()) && last.is_empty());
    assert!(first.iter().all(|block| block % 4 == 0) && middle.iter().all(|block| [1, 2].contains(&(block % 4))));
    assert!(first.iter().chain(&middle).all(|&block| block < 10_000));
}

#[test]
fn a_stocked_block_takes_the_rest_of_its_chain_and_goes_after_it() {
    let mut policy = filled(32_000, 32, |_| false);
    policy.stock(NOW, &[(&ALL[..1], 40)], |_| false);
    let victims = ALL.map(|queue| pop(&mut policy, &[queue], usize::MAX));
    let all: BTreeSet<_> = victims.iter().flatten().copied().collect();
    assert!(victims[0].len() >= 40 && all.iter().all(|block| block % 32 == 31 || all.contains(&(block + 1))));
    for victims in victims {
        assert!(victims.windows(2).all(|pair| pair[0] / 32 != pair[1] / 32 || pair[0] > pair[1]), "{victims:?}");
    }
}

#[test]
fn a_growing_chain_is_neither_stocked_nor_left_spared() {
    let mut policy = filled(800, 8, |_| false);
    policy.stock(NOW, &[(&ALL, usize::MAX)], |slot| slot.0 < 400 && slot.0 % 8 == 7);
    assert_eq!(BTreeSet::from_iter(pop(&mut policy, &ALL, usize::MAX)), (400..800).collect());
    policy.stock(NOW, &[(&ALL, usize::MAX)], |_| false);
    assert_eq!(BTreeSet::from_iter(pop(&mut policy, &ALL, usize::MAX)), (0..400).collect());
}

#[test]
fn a_read_takes_a_block_out_of_the_stock() {
    let mut policy = filled(100, 1, |_| false);
    policy.stock(NOW, &[(&ALL, 100)], |_| false);
    policy.touch_chain(NOW, &[Slot(7)]);
    let victims = pop(&mut policy, &ALL, 100);
    assert!(victims.len() == 99 && !victims.contains(&7));
}

#[test]
fn a_stock_spares_pins_unless_they_are_too_many() {
    let pins_stocked = |pins| {
        let mut policy = filled(8000, 1, |block| block < pins);
        policy.stock(NOW, &[(&ALL, 400)], |_| false);
        pop(&mut policy, &ALL, 400).into_iter().filter(|&block| block < pins).count()
    };
    assert!(pins_stocked(1600) == 0 && pins_stocked(6000) > 300);
}

#[test]
fn the_memory_of_evicted_blocks_grows_in_small_steps_and_then_works() {
    let mut policy = filled(400_000, 1, |_| false);
    let unseen = assess(&mut policy, &[key(0)], false);
    let before = policy.memory_bytes();
    policy.evicted(Slot(0), &key(0));
    assert!(policy.memory_bytes() < before + 4096);
    (1..20_000).for_each(|block| policy.evicted(Slot(block), &key(block)));
    assert!((19_900..20_000).all(|block| assess(&mut policy, &[key(block)], false) != unseen));
}
