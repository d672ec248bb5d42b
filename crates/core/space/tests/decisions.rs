//! When to evict, and where to write.

use kvkeep_space::{Headroom, Next, Stripe, Turns, is_full, longest_chain, room_for_copies, stripe_width, weight};
use rand::{SeedableRng, rngs::SmallRng};

#[test]
fn eviction_starts_above_95_percent_and_leaves_room_for_its_last_victim() {
    let mut headroom = Headroom::default();
    assert!(!is_full(100_000, 5_001) && is_full(100_000, 5_000));
    assert_eq!(headroom.target_bytes(100_000), 4_000);
    headroom.saw_put(3_000);
    assert_eq!(headroom.target_bytes(100_000), 1_700);
}

#[test]
fn a_chain_may_fill_nine_tenths_of_the_disks() {
    assert_eq!(room_for_copies(vec![4_000, 6_000], 1).map(longest_chain), Some(9_000));
    assert_eq!([2, 3].map(|copies| room_for_copies(vec![4_000, 6_000], copies)), [Some(4_000), None]);
}

#[test]
fn turns_follow_size_and_free_space_whatever_is_written_out_of_turn() {
    let (mut turns, rng) = (Turns::default(), &mut SmallRng::seed_from_u64(1));
    turns.set_disks((0..).zip([(100, 0), (400, 0), (100, 100), (200, 0)].map(|(size, free)| weight(size, free, 0.0))));
    let mut counts = [0u32; 4];
    for write in 0..100_000 {
        let disk = if write % 7 == 0 { 3 } else { turns.iter().next().unwrap() };
        turns.take(disk, 1, write % 7 != 0, rng);
        counts[disk] += 1;
    }
    assert_eq!(counts.map(|count| (count + 500) / 1000), [10, 40, 30, 20]);
}

#[test]
fn a_disk_that_was_passed_over_earns_no_burst() {
    let (mut turns, rng) = (Turns::default(), &mut SmallRng::seed_from_u64(1));
    turns.set_disks([(0, 100.0), (1, 100.0)]);
    (0..1000).for_each(|_| turns.take(1, 1, true, rng));
    let mut next = || {
        let disk = turns.iter().next().unwrap();
        turns.take(disk, 1, true, rng);
        disk
    };
    assert!((0..100).filter(|_| next() == 0).count() < 55);
}

/// The nodes of a prefix that is saved `turn` blocks at a time, as letters.
fn stripe(node_count: usize, blocks: usize, turn: usize) -> String {
    let mut nodes = Vec::new();
    while nodes.len() < blocks {
        let mut stripe = Stripe::new(stripe_width(node_count, 2 << 20), nodes.iter().rev().copied());
        for _ in 0..turn {
            let node = match stripe.next() {
                Next::On(node) => node,
                Next::Apart(taken) => ('A'..).find(|node| !taken.contains(node)).unwrap(),
            };
            stripe.push(node);
            nodes.push(node);
        }
    }
    nodes.into_iter().collect()
}

#[test]
fn a_prefix_widens_to_the_root_of_the_nodes_however_it_is_saved() {
    for turn in [1, 3, 24] {
        assert_eq!(stripe(3, 24, turn), "AAAAAAAABBBBBBBBABABABAB");
        assert_eq!(stripe(16, 24, turn), "AAAABBBBCCCCDDDDABCDABCD");
        assert_eq!(stripe(400, 24, turn), "ABCDEFGHIJKLMNOPQRSTABCD");
    }
}

#[test]
fn a_prefix_of_tiny_blocks_keeps_to_few_nodes() {
    assert_eq!([4, 16, 80, 2048].map(|kib| stripe_width(400, kib << 10)), [2, 4, 20, 20]);
    let among = [(0, 4), (1, 4), (2, 4), (4, 4), (8, 3), (8, 9), (8, 50)];
    assert_eq!(
        among.map(|(groups, nodes)| kvkeep_space::stripe_width_among(groups, nodes, 2 << 20)),
        [2, 2, 2, 4, 3, 4, 7]
    );
}
