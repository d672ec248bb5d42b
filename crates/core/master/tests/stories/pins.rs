//! A pin that was confirmed outlasts restarts, gaps in its prefix, and spare copies.

use kvkeep_protocol::{admin::AdminRequest, objects::*};

use crate::stage::*;

fn pinned(stage: &mut Stage, key: u128) -> Reserve {
    Reserve { pin: true, ..stage.wanted(key, SMALL) }
}

fn pin_stored(stage: &mut Stage, key: u128) {
    let request = pinned(stage, key);
    let answer = (0..2).map(|_| stage.reserve(CLIENT, &request)).find(|answer| *answer != Reserved::Later);
    assert_eq!(answer, Some(Reserved::Exists));
}

fn flood(stage: &mut Stage, puts: u128) {
    (10_000..10_000 + puts).for_each(|key| _ = stage.put(key));
    assert!(stage.hits(10_000..10_000 + puts) < puts as usize / 2);
}

fn has_file(stage: &Stage, prefix: &str) -> bool {
    stage.folder.files().keys().any(|name| name.starts_with(prefix))
}

#[test]
fn a_later_pin_outlasts_a_start_from_an_increment() {
    let mut stage = Stage::new(1, |config| config.consensus.snapshot_after_bytes = 20_000);
    (0..5).for_each(|key| _ = stage.put(key));
    stage.master.snapshot_now();
    stage.pass_ms(100);
    (5..10).for_each(|key| _ = stage.put(key));
    (0..10).for_each(|key| pin_stored(&mut stage, key));
    while !has_file(&stage, "increment-") {
        stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: None });
    }
    stage.pass_ms(1000);
    stage.restart();
    flood(&mut stage, 2000);
    assert_eq!(stage.hits(0..10), 10);
}

#[test]
fn a_snapshot_has_the_pins_that_the_policy_has_yet_to_hear_of() {
    let mut stage = Stage::new(1, |config| config.least_policy_turn = 0);
    stage.slow_policy = Some(Vec::new());
    for key in 0..10 {
        let request = pinned(&mut stage, key);
        stage.save(CLIENT, &request);
    }
    stage.master.snapshot_now();
    stage.pass_ms(100);
    assert!(has_file(&stage, "snapshot-"));
    stage.slow_policy = None;
    stage.restart();
    flood(&mut stage, 2000);
    assert_eq!(stage.hits(0..10), 10);
}

#[test]
fn a_key_exists_for_a_pinning_save_only_once_the_log_has_the_pin() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    let request = pinned(&mut stage, 0);
    stage.hold_log = true;
    for _ in 0..3 {
        assert_ne!(
            stage.try_ask(CLIENT, Request::Reserve(request.clone())),
            Some(Reply::Reserved(vec![Reserved::Exists]))
        );
    }
    stage.hold_log = false;
    stage.settle();
    assert_eq!(stage.reserve(CLIENT, &request), Reserved::Exists);
}

#[test]
fn stored_blocks_behind_a_missing_one_are_pinned_too() {
    let mut stage = Stage::with_nodes(1);
    (1..10).for_each(|key| _ = stage.put(key));
    let mut request = pinned(&mut stage, 0);
    request.objects = Vec::from_iter((0..10).map(|key| {
        let link = Link { parent: (key > 0).then(|| (key - 1).into()), depth: key as u16, is_last: key == 9 };
        Wanted { link: Some(link), ..stage.wanted(key, SMALL).objects[0] }
    }));
    stage.reserve(CLIENT, &request);
    flood(&mut stage, 2000);
    assert_eq!(stage.hits(1..10), 9);
}
