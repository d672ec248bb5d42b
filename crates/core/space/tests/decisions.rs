//! When to evict, and where to write.

use kvkeep_space::{Headroom, Turns, is_full, outgrows};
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
    assert!(!outgrows(9_000, [4_000, 6_000]) && outgrows(9_001, [4_000, 6_000]) && !outgrows(1, []));
}

#[test]
fn turns_follow_size_and_free_space_whatever_is_written_out_of_turn() {
    let (mut turns, rng) = (Turns::default(), &mut SmallRng::seed_from_u64(1));
    turns.set_disks([(0, 100, 0), (1, 400, 0), (2, 100, 100), (3, 200, 0)]);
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
    turns.set_disks([(0, 100, 0), (1, 100, 0)]);
    (0..1000).for_each(|_| turns.take(1, 1, true, rng));
    let mut next = || {
        let disk = turns.iter().next().unwrap();
        turns.take(disk, 1, true, rng);
        disk
    };
    assert!((0..100).filter(|_| next() == 0).count() < 55);
}
