//! An engine saves again whatever it could not load. That takes nothing from a kept or pinned prompt.

use kvkeep_protocol::{NamespaceId, admin::AdminRequest, objects::*};

use crate::{prompts::LENT, stage::*};

/// Most of the witnesses are left when two nodes are away.
fn with_witnesses(nodes: u128) -> Stage {
    let mut stage = Stage::with_nodes(nodes + 3);
    for witness in nodes..nodes + 3 {
        stage.node(witness).mount.disk.write_budget = Some(0);
        stage.restart_node(witness.into());
    }
    stage
}

/// Saves the blocks, and keeps them or else pins them.
fn protect(stage: &mut Stage, prompt: Reserve, is_kept: bool) {
    let blocks = prompt.keys().count() as u32;
    stage.offer(&Reserve { pin: !is_kept, will_keep: is_kept, ..prompt });
    assert!(!is_kept || stage.keep(0..blocks.into()) == blocks);
}

/// Gives the disks of this key, which have gone silent.
fn hide(stage: &mut Stage, key: u128) -> Vec<NamespaceId> {
    let homes = stage.homes(key);
    stage.set_beating(&homes, false);
    assert!(matches!(stage.find(key), Found::Hidden | Found::Unmounted(_)));
    homes
}

/// B1101.
#[test]
fn a_pin_passes_to_the_blocks_that_are_saved_again_however_they_are_cut() {
    for step in [12, 4, 3, 1] {
        let mut stage = Stage::with_nodes(5);
        let prompt = stage.prompt(0..12, 4, SMALL);
        protect(&mut stage, prompt, false);
        let away = hide(&mut stage, 11);
        for first in (0..12).step_by(step) {
            let again = stage.prompt(first..first + step as u128, if step == 3 { 1 } else { 4 }, SMALL);
            stage.offer(&again);
        }
        assert_eq!(stage.hits(0..12), 12, "{step}");
        stage.set_beating(&away, true);
        stage.restart();
        stage.flood(1000);
        assert_eq!(stage.hits(0..12), 12, "{step}");
    }
}

/// B1101.
#[test]
fn a_lender_that_saves_a_protected_prompt_again_leaves_it_on_the_nodes() {
    for (is_kept, nodes) in [(true, 3), (false, 3), (true, 1), (false, 1)] {
        let mut stage = with_witnesses(nodes);
        let prompt = stage.prompt(0..4, 4, SMALL);
        protect(&mut stage, prompt, is_kept);
        stage.lend();
        stage.pass_ms(3000);
        let away = hide(&mut stage, 0);
        // Before the lease ends, and after.
        for _ in 0..2 {
            let again = Reserve { own_disk: Some(LENT.into()), ..stage.prompt(0..4, 4, SMALL) };
            stage.offer(&again);
            assert_eq!(stage.hits(0..4), if nodes > 1 { 4 } else { 0 });
            stage.pass_ms(10_000);
        }
        stage.set_beating(&away, true);
        stage.set_beating(&[LENT.into()], false);
        stage.flood(1000);
        assert_eq!(stage.hits(0..4), 4, "{is_kept}, {nodes}");
    }
}

/// B1101. With three nodes, the second copy has to wait for a host.
#[test]
fn a_protected_prompt_that_is_saved_again_with_one_copy_still_has_two() {
    for (is_kept, nodes) in [(true, 4), (false, 4), (true, 3), (false, 3)] {
        let mut stage = with_witnesses(nodes);
        stage.flood(1000);
        let prompt = Reserve { copies: 2, ..stage.prompt(0..1, 1, SMALL) };
        protect(&mut stage, prompt, is_kept);
        stage.pass_ms(3000);
        let away = hide(&mut stage, 0);
        stage.put(0);
        assert_eq!(stage.homes(0).len() as u128, nodes - 2);
        stage.restart();
        stage.set_beating(&away, true);
        assert_eq!(stage.homes(0).len(), 2, "{is_kept}, {nodes}");
        stage.flood(1000);
        assert_eq!(stage.homes(0).len(), 2);
    }
}

#[test]
fn a_pin_at_its_bound_passes_to_a_whole_run_and_a_part_waits_only_for_a_reboot() {
    for (blocks, away_ms, is_saved) in [(8, 0, true), (4, 0, false), (4, 400_000, true)] {
        let mut stage = Stage::with_nodes(3);
        let prompt = stage.prompt(0..8, 8, SMALL);
        protect(&mut stage, prompt, false);
        let pinned = stage.pinned_bytes();
        stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(4 * pinned) });
        let away = hide(&mut stage, 0);
        stage.pass_ms(away_ms);
        let again = stage.prompt(0..blocks, 8, SMALL);
        assert_eq!(stage.offer(&again) != [Reserved::Declined], is_saved);
        assert_eq!((stage.hits(0..4), stage.pinned_bytes()), (if is_saved { 4 } else { 0 }, pinned));
        if away_ms == 0 {
            stage.set_beating(&away, true);
            stage.flood(1000);
            assert_eq!(stage.hits(0..8), 8);
        }
    }
}

#[test]
fn a_pinned_block_is_not_replaced_by_one_that_expires_sooner_and_an_expired_one_hands_down_nothing() {
    let mut stage = Stage::with_nodes(3);
    let prompt = Reserve { ttl_s: 10, ..stage.prompt(0..1, 1, SMALL) };
    protect(&mut stage, prompt, false);
    hide(&mut stage, 0);
    let brief = Reserve { ttl_s: 1, ..stage.prompt(0..1, 1, SMALL) };
    assert_eq!(stage.offer(&brief), [Reserved::Declined]);
    stage.pass_ms(11_000);
    stage.put(0);
    assert_eq!(stage.pinned_bytes(), 0);
}

/// B1102.
#[test]
fn a_keep_or_a_pin_waits_for_the_nodes_to_open_after_a_failover() {
    for (is_kept, own_disk) in [(true, None), (true, Some(LENT.into())), (false, None)] {
        let mut stage = Stage::with_nodes(3);
        stage.lend();
        stage.put(7);
        for node in 0..3 {
            stage.node(node).reports = false;
            stage.restart_node(node.into());
        }
        stage.restart();
        stage.pass_ms(200);
        assert_eq!(stage.put(8).namespace, LENT.into(), "only the lent disk is open");
        let put = Reserve { will_keep: is_kept, pin: !is_kept, own_disk, ..stage.wanted(0, SMALL) };
        assert_eq!(stage.reserve(CLIENT, &put), Reserved::Later);
        stage.node(1).reports = true;
        stage.restart_node(1.into());
        assert_eq!(stage.save(CLIENT, &put)[0].namespace, 1.into());
    }
}

/// B1118.
#[test]
fn a_put_that_cannot_take_over_a_keep_evicts_nothing_and_cuts_its_prompt_only_until_the_disk_is_back() {
    let mut stage = Stage::with_nodes(3);
    stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(40 * 4096) });
    let prompt = stage.prompt(0..1, 1, SMALL);
    protect(&mut stage, prompt, true);
    stage.flood(200);
    let (away, records) = (hide(&mut stage, 0), stage.master.catalog().records());
    for (ttl_s, size) in [(60, 8 * SMALL), (0, 15 * SMALL)] {
        let again = Reserve { ttl_s, ..stage.prompt(0..1, 1, size) };
        let answers = stage.offer(&again);
        stage.pass_ms(100);
        assert_eq!((answers, stage.master.catalog().records()), (vec![Reserved::Declined], records));
    }
    stage.set_beating(&away, true);
    let next = stage.prompt(1..2, 1, SMALL);
    stage.save(CLIENT, &next);
}

/// B1112.
#[test]
fn a_prompt_that_is_saved_again_stays_in_its_rack() {
    let mut stage = Stage::with_nodes(0);
    for node in 0..6 {
        stage.add_disk(node.into(), 1 << 26, 10_000);
        stage.node(node).mount.rack = Some((node / 2).to_string());
        stage.restart_node(node.into());
    }
    stage.pass_ms(3000);
    let heads = || (0..30).map(|prompt| prompt * 1_000_000);
    for is_away in [false, true] {
        stage.set_beating(&[0.into()], !is_away);
        for head in heads() {
            let prompt = stage.prompt(head..head + 16, 4, SMALL);
            stage.offer(&prompt);
        }
    }
    for head in heads() {
        let homes = Vec::from_iter((head..head + 16).map(|key| stage.homes(key)[0]));
        assert!(homes.iter().all(|home| stage.nodes[home].mount.rack == stage.nodes[&homes[0]].mount.rack));
    }
}

/// B1117.
#[test]
fn a_pin_that_is_confirmed_while_another_put_has_its_key_outlasts_a_failover() {
    for (own_disk, commits) in [(None, false), (Some(LENT.into()), true)] {
        let mut stage = Stage::with_nodes(3);
        stage.put(0);
        stage.lend();
        let away = hide(&mut stage, 0);
        let again = Reserve { own_disk, ..stage.prompt(0..1, 1, SMALL) };
        let Reserved::Granted(grants) = stage.reserve(CLIENT, &again) else { panic!() };
        stage.set_beating(&away, true);
        let pin = Reserve { pin: true, ..stage.wanted(0, SMALL) };
        assert!((0..2).any(|_| stage.reserve(CLIENT, &pin) == Reserved::Exists));
        if commits {
            stage.commit(CLIENT, &again, &grants);
        }
        stage.restart();
        stage.set_beating(&[LENT.into()], false);
        stage.flood(1000);
        assert_eq!(stage.hits(0..1), 1);
    }
}

/// B1507.
#[test]
fn a_keep_whose_disk_has_departed_holds_up_a_save_only_for_a_reboot() {
    for is_lent in [true, false] {
        let mut stage = Stage::with_nodes(3);
        stage.lend();
        let prompt = Reserve { own_disk: is_lent.then_some(LENT.into()), ..stage.prompt(0..1, 1, SMALL) };
        stage.offer(&prompt);
        stage.nodes.values_mut().for_each(|node| node.refuses_copies = true);
        assert_eq!(stage.keep(0..1), 1);
        hide(&mut stage, 0);
        for (ms, is_saved) in [(60_000, false), (300_000, is_lent)] {
            stage.pass_ms(ms);
            let brief = Reserve { ttl_s: 60, ..stage.prompt(0..1, 1, SMALL) };
            assert_eq!((stage.offer(&brief) != [Reserved::Declined], stage.hits(0..1)), (is_saved, is_saved.into()));
        }
    }
}

/// B1572.
#[test]
fn blocks_that_are_saved_along_with_a_protected_one_inherit_nothing() {
    use BlockState::{Free, Later};
    for is_kept in [true, false] {
        let mut stage = Stage::with_nodes(3);
        let prompt = stage.prompt(0..2, 2, SMALL);
        protect(&mut stage, prompt, is_kept);
        let pinned = stage.pinned_bytes();
        hide(&mut stage, 0);
        let longer = stage.prompt(0..5, 5, SMALL);
        assert_eq!(stage.offer(&longer), [Reserved::Recut { blocks: vec![Free, Free, Later, Later, Later], most: 5 }]);
        [stage.prompt(0..2, 5, SMALL), stage.prompt(2..5, 5, SMALL)].iter().for_each(|part| _ = stage.offer(part));
        assert_eq!((stage.hits(0..5), stage.pinned_bytes()), (5, pinned));
    }
}

/// B1573.
#[test]
fn a_lender_keeps_on_its_own_disk_only_if_it_can_reach_none_of_the_nodes_that_are_up() {
    for (unreachable, are_up) in [(3, true), (2, true), (3, false)] {
        let mut stage = Stage::with_nodes(3);
        stage.lend();
        stage.set_beating(&[0, 1, 2].map(Into::into), are_up);
        let disks = stage.nodes.iter().take(unreachable).map(|(&id, node)| (id, node.mount.disk.address.clone()));
        stage.try_ask(CLIENT, Request::Unreachable(disks.collect()));
        let put = Reserve { own_disk: Some(LENT.into()), will_keep: true, ..stage.wanted(0, SMALL) };
        stage.offer(&put);
        let home = NamespaceId::from(if unreachable == 3 { LENT } else { 2 });
        assert_eq!((stage.homes(0), stage.keep(0..1)), (Vec::from_iter(are_up.then_some(home)), are_up.into()));
    }
}
