//! A spare in another rack is never taken for the copy that it relieves.

use kvkeep_master::Config;

use super::*;

/// The first blocks of 12 conversations lie on disk 0, which has had the most grants, and have spares in the other racks.
fn hot_conversations(configure: fn(&mut Config)) -> (Stage, Vec<Prompt>) {
    let mut stage = Stage::new(0, configure);
    let add = |stage: &mut Stage, node: u128| {
        stage.add_disk(node.into(), ROOMY, 1 << 16);
        label(stage, node, Some(node));
        stage.pass_ms(500);
    };
    add(&mut stage, 0);
    if stage.master.catalog().level() < Level::SUPPORTED {
        stage.configure = |_| {};
        stage.restart();
    }
    (0..100).for_each(|key| put(&mut stage, key, 1));
    let prompts = Vec::from_iter((0..12).map(|chain| Prompt { chain, system_prompts: 0 }));
    prompts.iter().for_each(|prompt| prompt.save(&mut stage, 0..1, 1));
    (1..3).for_each(|node| add(&mut stage, node));
    stage.node(0).most_read = prompts.iter().map(|prompt| (prompt.key(0), 100)).collect();
    stage.node(0).load.send = used(200);
    while stage.master.status().totals.copied < 12 {
        stage.pass_ms(10);
    }
    stage.node(0).most_read.clear();
    stage.node(0).load = Default::default();
    stage.pass_ms(3000);
    assert!(prompts.iter().all(|prompt| spread(&mut stage, prompt.key(0)) == (2, 2)));
    (stage, prompts)
}

fn go_unread(stage: &mut Stage, prompts: &[Prompt]) {
    for node in 1..3 {
        let (link, unread) = (stage.node(node).link, prompts.iter().map(|it| (tenant(), it.key(0).into())).collect());
        stage.send(link, ToMaster::Node(node.into(), NodeMessage::Unread(unread)));
    }
}

#[track_caller]
fn assert_spares_go(stage: &mut Stage, prompts: &[Prompt]) {
    go_unread(stage, prompts);
    assert!(prompts.iter().all(|prompt| disks_of(stage, prompt.key(0)) == [0.into()]));
}

fn restart(stage: &mut Stage, from_snapshot: bool) {
    if from_snapshot {
        stage.master.snapshot_now();
        stage.pass_ms(500);
    }
    stage.restart();
    stage.pass_ms(3000);
}

/// The cluster is made by the last release, and its upgrade is not finished.
fn at_first_level(config: &mut Config) {
    config.release.level = Level::default();
}

#[test]
fn spares_in_another_rack_still_go_after_every_master_has_restarted() {
    for from_snapshot in [false, true] {
        let (mut stage, prompts) = hot_conversations(|_| {});
        restart(&mut stage, from_snapshot);
        assert_spares_go(&mut stage, &prompts);
    }
}

#[test]
fn spares_from_before_an_upgrade_is_finished_are_logged_then() {
    let (mut stage, prompts) = hot_conversations(at_first_level);
    assert_eq!(stage.master.catalog().level(), Level::default());
    assert_eq!(stage.admin(AdminRequest::FinishUpgrade { skip_dormant: false }), AdminReply::Done);
    restart(&mut stage, false);
    assert_spares_go(&mut stage, &prompts);
}

#[test]
fn a_conversations_next_turn_stays_in_its_rack_and_follows_no_spare() {
    let scenes: [(fn(&mut Config), _); 3] = [(at_first_level, false), (|_| {}, false), (|_| {}, true)];
    for (configure, restarts) in scenes {
        let (mut stage, prompts) = hot_conversations(configure);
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
fn a_spare_that_was_needed_while_its_original_was_away_goes_once_that_is_back() {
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
    // At the record limit every spare is tried.
    (200..320).for_each(|key| put(&mut stage, key, 1));
    bring_back(&mut stage, 0);
    assert_spares_go(&mut stage, &prompts);
}

#[test]
fn a_spare_that_has_become_a_shared_heads_copy_stays_through_a_restart() {
    let (mut stage, prompts) = hot_conversations(|_| {});
    for branch in 0..20 {
        let mut block = stage.wanted(5000 + branch, 2 * MIB);
        block.objects[0].link = Some(Link { parent: Some(prompts[0].key(0).into()), depth: 1, is_last: false });
        stage.save(CLIENT, &block);
        stage.pass_ms(100);
    }
    restart(&mut stage, true);
    go_unread(&mut stage, &prompts);
    assert_eq!((spread(&mut stage, prompts[0].key(0)), spread(&mut stage, prompts[1].key(0))), ((2, 2), (1, 1)));
}
