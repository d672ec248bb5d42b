//! An extra in another rack is never taken for the copy that it relieves.

use kvkeep_master::Config;

use super::*;

/// The first blocks of 12 conversations lie on disk 0, which has had the most grants, and have extras in the other racks.
fn hot_conversations(configure: fn(&mut Config)) -> (Stage, Vec<Prompt>) {
    let mut stage = Stage::new(0, configure);
    let add = |stage: &mut Stage, node: u128| {
        stage.add_disk(node.into(), ROOMY, 1 << 16);
        label(stage, node, Some(node));
        stage.pass_ms(500);
    };
    add(&mut stage, 0);
    (0..100).for_each(|key| put(&mut stage, key, 1));
    let prompts = Vec::from_iter((0..12).map(|chain| Prompt { chain, system_prompts: 0 }));
    prompts.iter().for_each(|prompt| prompt.save(&mut stage, 0..1, 1));
    (1..3).for_each(|node| add(&mut stage, node));
    stage.node(0).most_read = prompts.iter().map(|prompt| (prompt.key(0), 100)).collect();
    stage.node(0).load.send = used(200);
    while stage.master.status().totals.copied < 12 {
        assert!(stage.now.as_secs() < 60);
        stage.pass_ms(10);
    }
    stage.node(0).most_read.clear();
    stage.node(0).load = Default::default();
    stage.pass_ms(3000);
    assert!(prompts.iter().all(|prompt| spread(&mut stage, prompt.key(0)) == (2, 2)));
    (stage, prompts)
}

#[track_caller]
fn assert_extras_go(stage: &mut Stage, prompts: &[Prompt]) {
    stage.take_back_extras();
    // One of them fits in the eighth by which they may pass a quota.
    assert_eq!(stage.master.status().extra_copies, 1);
    assert!(prompts.iter().all(|prompt| disks_of(stage, prompt.key(0)).contains(&0.into())));
}

fn restart(stage: &mut Stage, from_snapshot: bool) {
    if from_snapshot {
        stage.master.snapshot_now();
        stage.pass_ms(500);
    }
    stage.restart();
    stage.pass_ms(3000);
}

#[test]
fn extras_in_another_rack_still_go_after_every_master_has_restarted() {
    for from_snapshot in [false, true] {
        let (mut stage, prompts) = hot_conversations(|_| {});
        restart(&mut stage, from_snapshot);
        assert_extras_go(&mut stage, &prompts);
    }
}

#[test]
fn a_conversations_next_turn_stays_in_its_rack_and_follows_no_extra() {
    for restarts in [false, true] {
        let (mut stage, prompts) = hot_conversations(|_| {});
        if restarts {
            restart(&mut stage, true);
        }
        for prompt in prompts {
            prompt.save(&mut stage, 1..2, 1);
            assert_eq!(disks_of(&mut stage, prompt.key(1)), [0.into()]);
        }
    }
}

#[test]
fn an_extra_that_was_needed_while_its_original_was_away_goes_once_that_is_back() {
    let (mut stage, prompts) = hot_conversations(|config| config.max_records = 128);
    for key in 0..100 {
        let Found::Hit(stored) = stage.find(key) else { panic!() };
        stage.try_ask(CLIENT, Request::Remove { key: key.into(), object: Some(stored.object) });
    }
    for prompt in &prompts {
        let pin = Reserve { pin: true, ..stage.wanted(prompt.key(0), 2 * MIB) };
        stage.reserve(CLIENT, &pin);
    }
    lose(&mut stage, 0);
    stage.pass_ms(12_000);
    // At the record limit every extra is tried.
    (200..320).for_each(|key| put(&mut stage, key, 1));
    assert!(prompts.iter().all(|prompt| disks_of(&mut stage, prompt.key(0)).len() == 1));
    bring_back(&mut stage, 0);
    assert!(prompts.iter().all(|prompt| disks_of(&mut stage, prompt.key(0)) == [0.into()]));
}
