//! The kept and pinned copies of one lost host are made again at once, however full the disks, and nothing is evicted for that.

use super::{copies::keep_in_time, *};

const KEPT: Range<u128> = 0..40;
const OTHERS: Range<u128> = 1000..2000;

fn save(stage: &mut Stage, keys: Range<u128>, copies: u8) {
    for key in keys {
        let put = Reserve { copies, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &put);
    }
}

/// Hosts of so many blocks and slots each, which take turns at so many racks.
fn cluster(blocks: &[u64], slots: u64, racks: u128) -> Stage {
    let mut stage = Stage::with_nodes(0);
    for (disk, blocks) in (0u128..).zip(blocks) {
        stage.add_disk(disk.into(), blocks * 4096, slots);
        stage.node(disk).mount.rack = disk.checked_rem(racks).map(|rack| format!("r{rack}"));
        stage.restart_node(disk.into());
    }
    stage
}

fn evicted(stage: &Stage) -> u64 {
    stage.master.status().totals.evicted
}

fn lose(stage: &mut Stage, disk: u128) {
    stage.node(disk).beating = false;
    stage.pass_ms(13_000);
}

fn bring_back(stage: &mut Stage, disk: u128) {
    stage.node(disk).beating = true;
    stage.restart_node(disk.into());
    stage.pass_ms(1000);
}

fn count_whole(stage: &mut Stage, copies: u8) -> usize {
    KEPT.filter(|&key| stage.homes(key).len() == copies.into()).count()
}

/// B2095 and B2096.
#[test]
fn each_node_of_a_full_cluster_can_reboot_with_no_eviction_and_no_kept_object_a_copy_short() {
    let layouts: [(&[u64], u64, u128, u8); 6] = [
        (&[128; 3], 1000, 0, 2),
        (&[128; 4], 1000, 0, 2),
        (&[200, 100, 100, 150], 1000, 0, 2),
        (&[128; 6], 1000, 2, 2),
        (&[128; 5], 1000, 0, 3),
        (&[10_000; 4], 128, 0, 2),
    ];
    for ((blocks, slots, racks, copies), keeps_first) in layouts.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let (mut stage, scene) = (cluster(blocks, slots, racks), format!("{blocks:?} {racks} {copies} {keeps_first}"));
        // With no put after the keep, the keep itself must make the room.
        (!keeps_first).then(|| save(&mut stage, OTHERS, copies));
        save(&mut stage, KEPT, copies);
        assert!(keep_in_time(&mut stage, KEPT), "{scene}");
        keeps_first.then(|| save(&mut stage, OTHERS, copies));
        let before = (stage.hits(OTHERS), evicted(&stage));
        assert!(before.0 > 80 && before.1 > 1000, "{scene}: {before:?}");
        for disk in 0..blocks.len() as u128 {
            lose(&mut stage, disk);
            assert_eq!(count_whole(&mut stage, copies), 40, "{scene}, without {disk}");
            assert_eq!(keep(&mut stage, KEPT, 700), [(Yes, 40)], "{scene}, without {disk}");
            bring_back(&mut stage, disk);
            assert_eq!((stage.hits(OTHERS), evicted(&stage)), before, "{scene}, after {disk}");
        }
    }
}

#[test]
fn puts_leave_the_reserve_free_though_another_disk_has_room() {
    let mut stage = cluster(&[128; 3], 1000, 0);
    save(&mut stage, KEPT, 2);
    assert!(keep_in_time(&mut stage, KEPT));
    for key in OTHERS {
        let put = Reserve { avoid: vec![0.into()], ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &put);
        if stage.namespace(0).objects > 40 {
            break;
        }
    }
    lose(&mut stage, 0);
    assert_eq!((count_whole(&mut stage, 2), evicted(&stage)), (40, 0));
}

#[test]
fn pins_have_the_reserve_too() {
    let mut stage = cluster(&[128; 4], 1000, 0);
    save(&mut stage, OTHERS, 2);
    for key in KEPT {
        let put = Reserve { copies: 2, pin: true, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &put);
        stage.pass_ms(50);
    }
    let before = evicted(&stage);
    lose(&mut stage, 0);
    assert_eq!((count_whole(&mut stage, 2), evicted(&stage)), (40, before));
}

/// B2300. No put follows that could make the room.
#[test]
fn pins_make_their_own_reserve_on_full_and_idle_disks() {
    let mut stage = cluster(&[128; 4], 1000, 0);
    save(&mut stage, OTHERS, 2);
    save(&mut stage, KEPT, 2);
    for key in KEPT {
        let put = Reserve { copies: 2, pin: true, ..stage.wanted(key, SMALL) };
        assert!((0..10).any(|_| stage.reserve(CLIENT, &put) == Reserved::Exists), "{key}");
    }
    stage.pass_ms(2000);
    let before = evicted(&stage);
    for disk in 0..4 {
        lose(&mut stage, disk);
        assert_eq!((count_whole(&mut stage, 2), evicted(&stage)), (40, before), "{disk}");
        bring_back(&mut stage, disk);
    }
}

#[test]
fn the_reserve_is_won_back_on_idle_disks_once_a_host_is_gone_for_good() {
    for is_forgotten in [true, false] {
        let mut stage = cluster(&[128; 5], 1000, 0);
        save(&mut stage, KEPT, 2);
        assert_eq!(keep(&mut stage, KEPT, 7200), [(Yes, 40)]);
        save(&mut stage, OTHERS, 1);
        lose(&mut stage, 0);
        is_forgotten.then(|| stage.admin(AdminRequest::Forget(0.into())));
        stage.pass_ms(if is_forgotten { 2000 } else { 3_610_000 });
        let before = evicted(&stage);
        lose(&mut stage, 1);
        assert_eq!((count_whole(&mut stage, 2), evicted(&stage)), (40, before), "{is_forgotten}");
    }
}

#[test]
fn nothing_is_reserved_for_copies_that_would_have_no_host_to_go_to() {
    for (hosts, copies) in [(2, 2), (3, 3), (4, 1)] {
        let mut stage = cluster(&vec![256; hosts], 1000, 0);
        save(&mut stage, KEPT, copies);
        assert!(keep_in_time(&mut stage, KEPT));
        save(&mut stage, 1000..3000, 1);
        assert!(stage.master.status().used >= hosts as u64 * 256 * 4096 * 95 / 100, "{hosts} {copies}");
    }
}

#[test]
fn a_keep_evicts_from_full_disks_only_if_the_empty_ones_could_not_take_every_stand_in() {
    for (empty, must_evict) in [(1, true), (3, false)] {
        let mut stage = cluster(&[128; 3], 1000, 0);
        save(&mut stage, OTHERS, 2);
        save(&mut stage, KEPT, 2);
        (3..3 + empty).for_each(|disk: u128| stage.add_disk(disk.into(), 128 * 4096, 1000));
        // It asks before copies have moved to the new disks.
        let before = evicted(&stage);
        assert_eq!(stage.keep(KEPT), 40);
        assert_eq!(evicted(&stage) > before, must_evict, "{empty}");
        let before = evicted(&stage);
        lose(&mut stage, 0);
        assert_eq!((count_whole(&mut stage, 2), evicted(&stage)), (40, before), "{empty}");
    }
}
