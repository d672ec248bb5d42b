//! A keep is confirmed once its blocks are on a node, and have the copies that they asked for.

use super::*;
use crate::prompts::LENT;

/// So many blocks lie on a lent disk, beside one node that may keep 16.
fn lent(blocks: u128) -> Stage {
    let mut stage = Stage::with_nodes(1);
    stage.flood(200);
    stage.lend();
    for key in 0..blocks {
        let own = Reserve { own_disk: Some(LENT.into()), ..stage.wanted(key, SMALL) };
        assert_eq!(stage.save(CLIENT, &own)[0].namespace, LENT.into());
    }
    stage
}

/// Asks again as a client does, for four seconds at most.
pub(super) fn keep_in_time(stage: &mut Stage, keys: Range<u128>) -> bool {
    let all = [(Yes, keys.clone().count() as u32)];
    (0..80).any(|_| {
        stage.pass_ms(50);
        keep(stage, keys.clone(), 600) == all
    })
}

/// K4.
#[test]
fn blocks_that_lay_on_a_lent_disk_are_on_a_node_when_their_keep_is_confirmed() {
    for restarts in [false, true] {
        let mut stage = lent(10);
        stage.node(0).slow_copies = Some(Vec::new());
        assert_eq!(keep(&mut stage, 0..10, 600), [(Later, 1)]);
        if restarts {
            stage.restart();
        }
        stage.end_slow_copies(0);
        stage.node(0).slow_copies = None;
        assert!(keep_in_time(&mut stage, 0..10));
        assert!((0..10).all(|key| stage.homes(key) == [0.into()]));
        stage.set_beating(&[LENT.into()], false);
        flood(&mut stage);
        assert_eq!((stage.hits(0..10), kept_blocks(&stage)), (10, 10));
    }
}

#[test]
fn kept_blocks_move_to_the_nodes_from_the_head_on_and_only_within_their_bound() {
    let mut stage = lent(30);
    assert!(keep_in_time(&mut stage, 0..30));
    stage.pass_ms(3000);
    assert!(keep_in_time(&mut stage, 0..30));
    assert!((0..30).all(|key| stage.homes(key) == [if key < 16 { 0 } else { LENT }.into()]));
}

#[test]
fn blocks_that_no_node_fetches_are_kept_on_their_lent_disk_and_hold_no_room_elsewhere() {
    for refuses in [true, false] {
        let mut stage = lent(16);
        (stage.node(0).refuses_copies, stage.node(0).slow_copies) = (refuses, (!refuses).then(Vec::new));
        assert!(keep_in_time(&mut stage, 0..16));
        stage.pass_ms(if refuses { 3000 } else { 35_000 });
        put_and_keep(&mut stage, 100..116, 600);
        assert_eq!((stage.hits(0..16), stage.master.status().problems), (16, Vec::new()));
    }
}

/// B765.
#[test]
fn a_keep_waits_for_a_missing_copy_unless_that_cannot_be_made_and_status_says_so() {
    for has_host in [true, false] {
        let mut stage = Stage::with_nodes(1 + u128::from(has_host));
        flood(&mut stage);
        stage.lend();
        stage.leave_copies_short(|stage| {
            for key in 0..1000 {
                let own =
                    Reserve { copies: 1 + u8::from(key == 0), own_disk: Some(LENT.into()), ..stage.wanted(key, SMALL) };
                stage.save(CLIENT, &own);
            }
        });
        assert_eq!(stage.homes(0).len(), 1);
        assert_eq!(keep(&mut stage, 0..1, 600), [(Later, 1)]);
        assert!(keep_in_time(&mut stage, 0..1));
        assert_eq!(stage.homes(0).len(), 1 + usize::from(has_host));
        for _ in 0..30 {
            stage.pass_ms(1000);
            assert_eq!(stage.master.status().problems.is_empty(), has_host);
        }
    }
}

/// B1740.
#[test]
fn blocks_whose_node_stops_or_refuses_them_move_to_another_before_their_keep_is_confirmed() {
    for stops in [true, false] {
        let mut stage = lent(12);
        (1..3u128).for_each(|node| stage.add_node(node.into()));
        stage.pass_ms(1000);
        let node = stage.node(1);
        (node.beating, node.refuses_copies, node.slow_copies) = (!stops, !stops, stops.then(Vec::new));
        assert!(keep_in_time(&mut stage, 0..12));
        assert_eq!((stage.namespace(LENT).objects, stage.hits(0..12)), (0, 12));
    }
}

/// B1742.
#[test]
fn a_lender_that_nodes_once_failed_to_fetch_from_has_its_later_keeps_moved() {
    for (is_paused, later_ms) in [(true, 500), (false, 11_000)] {
        let mut stage = lent(12);
        stage.node(0).slow_copies = Some(Vec::new());
        assert_eq!(keep(&mut stage, 0..12, 600), [(Later, 1)]);
        stage.set_beating(&[LENT.into()], !is_paused);
        stage.node(0).refuses_copies = true;
        stage.end_slow_copies(0);
        (stage.node(0).refuses_copies, stage.node(0).slow_copies, stage.node(LENT).beating) = (false, None, true);
        stage.pass_ms(later_ms);
        assert!(keep_in_time(&mut stage, 0..12));
        assert_eq!((stage.namespace(LENT).objects, stage.hits(0..12)), (0, 12));
    }
}

/// B1870.
#[test]
fn a_keep_waits_for_a_stand_in_for_a_dormant_copy_on_full_disks_if_there_is_a_host_for_it() {
    for (hosts, is_lent) in [(2, true), (2, false), (1, true), (1, false)] {
        let mut stage = Stage::with_nodes(hosts);
        flood(&mut stage);
        if is_lent {
            stage.lend()
        } else {
            stage.add_node(LENT.into())
        }
        save_six_twice(&mut stage, is_lent);
        stage.node(LENT).beating = false;
        stage.pass_ms(15_000);
        assert!((0..6).any(|key| stage.homes(key).len() == 1));
        let asked = stage.now;
        assert!(keep_in_time(&mut stage, 0..6) && (stage.now - asked).as_millis() < 1000);
        assert!((0..6).all(|key| stage.homes(key).len() as u128 == hosts));
    }
}

/// B1871.
#[test]
fn kept_blocks_move_to_a_full_node_while_the_one_with_room_is_away() {
    let mut stage = lent(10);
    stage.add_node(1.into());
    stage.set_beating(&[1.into()], false);
    // It may wait until that node's lease has ended.
    assert!((0..3).any(|_| keep_in_time(&mut stage, 0..10)));
    assert!((0..10).all(|key| stage.homes(key) == [0.into()]));
}

/// B1871.
#[test]
fn kept_blocks_wait_for_a_nodes_write_budget_before_their_keep_is_confirmed() {
    let mut stage = lent(4);
    // A block in a minute, so two are in hand.
    stage.node(0).mount.disk.write_budget = Some(4096 * 1440);
    stage.restart_node(0.into());
    assert!((0..60).any(|_| keep_in_time(&mut stage, 0..4)));
    assert!((0..4).all(|key| stage.homes(key) == [0.into()]));
}

/// Two full nodes, and six blocks of two copies. Some or all have one of them on the disk `LENT`, which may be a third node's.
fn twice_on_full_disks(is_lent: bool) -> Stage {
    let mut stage = Stage::with_nodes(2);
    flood(&mut stage);
    if is_lent {
        stage.lend()
    } else {
        stage.add_node(LENT.into())
    }
    save_six_twice(&mut stage, is_lent);
    stage
}

fn save_six_twice(stage: &mut Stage, is_lent: bool) {
    let save = |stage: &mut Stage| {
        for key in 0..6 {
            let twice = Reserve { copies: 2, own_disk: is_lent.then_some(LENT.into()), ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &twice);
        }
    };
    if is_lent { stage.on_one_host(save) } else { save(stage) }
}

fn lie_on_both_nodes(stage: &mut Stage) -> bool {
    (0..6).all(|key| [0, 1].iter().all(|&node: &u128| stage.homes(key).contains(&node.into())))
}

/// B1945.
#[test]
fn a_keep_counts_no_copy_of_a_lender_that_has_fallen_silent() {
    for returns in [false, true] {
        let mut stage = twice_on_full_disks(true);
        stage.set_beating(&[LENT.into()], false);
        assert_eq!(keep(&mut stage, 0..6, 600), [(Later, 1)]);
        stage.node(LENT).beating = returns;
        assert!((0..3).any(|_| keep_in_time(&mut stage, 0..6)));
        assert!((0..6).all(|key| stage.homes(key).len() == 2));
        assert_eq!(lie_on_both_nodes(&mut stage), !returns);
    }
}

/// B2075.
#[test]
fn a_reboot_evicts_nothing_for_a_kept_object_though_its_copy_is_made_again_and_its_keep_extended() {
    for (is_lent, stops_first) in [(true, false), (false, false), (false, true)] {
        let mut stage = twice_on_full_disks(is_lent);
        stage.set_beating(&[LENT.into()], !stops_first);
        assert!(keep_in_time(&mut stage, 0..6));
        stage.node(LENT).beating = false;
        stage.restart();
        stage.pass_ms(1000);
        let evicted = stage.master.status().totals.evicted;
        stage.pass_ms(20_000);
        assert!(lie_on_both_nodes(&mut stage) && keep_in_time(&mut stage, 0..6));
        assert_eq!(stage.master.status().totals.evicted, evicted);
    }
}

/// B1945.
#[test]
fn a_keep_waits_for_the_write_budget_or_the_restarting_node_that_its_missing_copy_needs() {
    for has_budget in [true, false] {
        let mut stage = Stage::with_nodes(1);
        stage.lend();
        for key in 0..6 {
            let twice = Reserve { copies: 2, own_disk: Some(LENT.into()), ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &twice);
        }
        stage.add_node(1.into());
        if has_budget {
            // A block in a minute, so two are in hand.
            stage.node(1).mount.disk.write_budget = Some(4096 * 1440);
            stage.restart_node(1.into());
        }
        stage.node(LENT).beating = false;
        stage.pass_ms(7000);
        stage.node(1).beating = has_budget;
        stage.pass_ms(4000);
        assert!(!keep_in_time(&mut stage, 0..6));
        stage.node(1).beating = true;
        assert!((0..90).any(|_| keep_in_time(&mut stage, 0..6)));
        assert!(lie_on_both_nodes(&mut stage));
    }
}

/// B1976.
#[test]
fn blocks_that_were_kept_while_the_nodes_were_dormant_move_to_them_later_within_their_bound() {
    for (blocks, restarts) in [(10, false), (10, true), (30, false)] {
        let mut stage = lent(blocks);
        crate::witnesses::add_witness(&mut stage);
        stage.node(0).beating = false;
        stage.pass_ms(15_000);
        assert!(keep_in_time(&mut stage, 0..blocks));
        stage.pass_ms(10_000);
        stage.node(0).beating = true;
        if restarts {
            stage.restart()
        } else {
            stage.restart_node(0.into())
        }
        stage.pass_ms(5000);
        assert_eq!((0..blocks).filter(|&key| stage.homes(key) == [0.into()]).count() as u128, blocks.min(16));
        assert_eq!((stage.hits(0..blocks), stage.master.status().problems), (blocks as usize, Vec::new()));
    }
}

/// B2047.
#[test]
fn a_keep_waits_behind_no_moves_of_blocks_that_were_kept_earlier() {
    let mut stage = Stage::with_nodes(0);
    stage.add_disk(0.into(), 1024 * 4096, 10_000);
    crate::witnesses::add_witness(&mut stage);
    stage.lend();
    for key in 0..46 {
        let own = Reserve { own_disk: Some(LENT.into()), ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &own);
    }
    stage.node(0).beating = false;
    stage.pass_ms(15_000);
    assert!(keep_in_time(&mut stage, 0..45));
    (stage.node(0).beating, stage.node(0).slow_copies) = (true, Some(Vec::new()));
    stage.restart_node(0.into());
    stage.pass_ms(1500);
    // One of those, and a new one.
    assert_eq!(keep(&mut stage, 44..46, 600), [(Later, 1)]);
    stage.end_slow_copies(0);
    assert_eq!(keep(&mut stage, 44..46, 600), [(Yes, 2)]);
    assert!((44..46).all(|key| stage.homes(key) == [0.into()]));
    (0..46).for_each(|_| stage.end_slow_copies(0));
    assert!((0..46).all(|key| stage.homes(key) == [0.into()]));
}

/// B2048.
#[test]
fn moves_that_no_client_waits_for_end_if_they_keep_failing() {
    let mut stage = Stage::with_nodes(0);
    stage.add_disk(0.into(), 8192 * 4096, 10_000);
    crate::witnesses::add_witness(&mut stage);
    stage.lent.push(LENT.into());
    stage.add_disk(LENT.into(), 1024 * 4096, 10_000);
    for key in 0..600 {
        let own = Reserve { own_disk: Some(LENT.into()), ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &own);
    }
    stage.node(0).beating = false;
    stage.pass_ms(15_000);
    assert!(keep_in_time(&mut stage, 0..600));
    let node = stage.node(0);
    (node.beating, node.refuses_copies, node.slow_copies) = (true, true, Some(Vec::new()));
    stage.restart_node(0.into());
    let mut orders_in = |steps| {
        let step = |_| {
            stage.pass_ms(20);
            let orders = stage.node(0).slow_copies.as_ref().unwrap().len();
            stage.end_slow_copies(0);
            orders
        };
        (0..steps).map(step).sum::<usize>()
    };
    assert!(orders_in(10_000) >= 600);
    assert_eq!(orders_in(1000), 0);
    assert_eq!(stage.hits(0..600), 600);

    // B2083. A client's keep starts afresh.
    stage.node(0).slow_copies = None;
    stage.restart_node(0.into());
    stage.pass_ms(2000);
    stage.node(0).refuses_copies = false;
    assert!(keep_in_time(&mut stage, 0..600));
    assert!((0..600).all(|key| stage.homes(key) == [0.into()]));
}

/// B2080.
#[test]
fn moves_that_no_client_waits_for_leave_the_write_budget_to_puts() {
    let mut stage = Stage::with_nodes(0);
    stage.add_disk(0.into(), 1024 * 4096, 10_000);
    crate::witnesses::add_witness(&mut stage);
    stage.lend();
    for key in 0..45 {
        let own = Reserve { own_disk: Some(LENT.into()), ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &own);
    }
    stage.node(0).beating = false;
    stage.pass_ms(15_000);
    assert!(keep_in_time(&mut stage, 0..45));
    // A block in six seconds, so 20 are in hand.
    (stage.node(0).beating, stage.node(0).mount.disk.write_budget) = (true, Some(4096 * 14_400));
    stage.restart_node(0.into());
    for key in 100..110 {
        stage.pass_ms(30_000);
        let put = Reserve { avoid: vec![LENT.into()], ..stage.wanted(key, SMALL) };
        assert_eq!(stage.save(CLIENT, &put)[0].namespace, 0.into());
    }
    stage.pass_ms(60_000);
    assert!((0..45).all(|key| stage.homes(key) == [0.into()]));
}

/// B2094.
#[test]
fn moves_that_no_client_waits_for_and_puts_that_would_spend_the_write_budget_each_get_half() {
    let mut stage = Stage::with_nodes(0);
    stage.add_disk(0.into(), 1024 * 4096, 10_000);
    crate::witnesses::add_witness(&mut stage);
    stage.lend();
    for key in 0..45 {
        let own = Reserve { own_disk: Some(LENT.into()), ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &own);
    }
    stage.node(0).beating = false;
    stage.pass_ms(15_000);
    assert!(keep_in_time(&mut stage, 0..45));
    // A block in two seconds.
    (stage.node(0).beating, stage.node(0).mount.disk.write_budget) = (true, Some(4096 * 43_200));
    stage.restart_node(0.into());
    for key in 100..900 {
        stage.pass_ms(250);
        let put = Reserve { avoid: vec![LENT.into()], ..stage.wanted(key, SMALL) };
        if let Reserved::Granted(grants) = stage.reserve(CLIENT, &put) {
            stage.commit(CLIENT, &put, &grants);
        }
    }
    assert!((0..45).all(|key| stage.homes(key) == [0.into()]));
    // Of the 80 blocks that the budget earned in these 160 seconds.
    assert!((36..=44).contains(&stage.hits(140..780)), "{}", stage.hits(140..780));
}

/// B2095.
#[test]
fn the_stand_ins_of_kept_objects_get_the_free_room_first_so_that_an_extension_evicts_nothing() {
    let (mut stage, kept) = (Stage::with_nodes(4), 95..110);
    for key in 0..110 {
        let twice = Reserve { copies: 2, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &twice);
    }
    assert_eq!(keep(&mut stage, kept.clone(), 100), [(Yes, 15)]);
    stage.node(0).beating = false;
    stage.pass_ms(20_000);
    assert!((0..110).any(|key| stage.homes(key).len() == 1));
    assert!(kept.clone().all(|key| stage.homes(key).len() == 2));
    assert!(keep_in_time(&mut stage, kept));
    assert_eq!((stage.hits(0..110), stage.master.status().totals.evicted), (110, 0));
}

/// B2096. The reserve is for one host, and two are lost.
#[test]
fn kept_copies_past_the_reserve_evict_on_full_idle_disks_once_their_nodes_are_long_gone_and_no_others_do() {
    let mut stage = Stage::with_nodes(0);
    (0..6u128).for_each(|disk| stage.add_disk(disk.into(), 256 * 4096, 1000));
    stage.flood(3500);
    for key in 0..200 {
        let twice = Reserve { copies: 2, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &twice);
    }
    assert!((0..20).any(|_| keep(&mut stage, 0..150, 7200) == [(Yes, 150)]));
    (0..2).for_each(|disk| stage.node(disk).beating = false);
    let evicted = stage.master.status().totals.evicted;
    let count_short = |stage: &mut Stage, keys: Range<u128>| keys.filter(|&key| stage.homes(key).len() == 1).count();
    stage.pass_ms(3_590_000);
    assert!(count_short(&mut stage, 0..150) > 0 && stage.master.status().totals.evicted == evicted);
    let unkept = Vec::from_iter((150..200).filter(|&key| stage.homes(key).len() == 1));
    stage.hits(150..200);
    stage.pass_ms(40_000);
    assert_eq!(count_short(&mut stage, 0..150), 0);
    assert!(!unkept.is_empty() && unkept.iter().all(|&key| stage.homes(key).len() == 1));

    // The departed copies have their stand-ins, so another node's reboot evicts nothing.
    let evicted = stage.master.status().totals.evicted;
    stage.node(2).beating = false;
    stage.pass_ms(20_000);
    assert_eq!(stage.master.status().totals.evicted, evicted);
}

/// B2160.
#[test]
fn a_disk_that_is_late_while_another_has_its_path_evicts_nothing_for_its_kept_copies() {
    let mut stage = Stage::with_nodes(4);
    flood(&mut stage);
    for key in 0..12 {
        let twice = Reserve { copies: 2, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &twice);
    }
    assert!(keep_in_time(&mut stage, 0..12));
    let (late, evicted) = (stage.node(0).mount.clone(), stage.master.status().totals.evicted);
    stage.node(0).beating = false;
    stage.pass_ms(15_000);
    let other = &mut stage.node(1).mount;
    (other.disk.host, other.disk.address, other.path) = (late.disk.host, late.disk.address, late.path);
    stage.restart_node(1.into());
    stage.pass_ms(20_000);
    assert!(stage.namespace(0).departed);
    assert_eq!((stage.hits(0..12), stage.master.status().totals.evicted), (12, evicted));
}
