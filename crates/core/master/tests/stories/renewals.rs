//! A renewable time to live counts from the last use, and a plain one from the save.

use kvkeep_protocol::{admin::AdminRequest, objects::*, *};

use crate::stage::*;

/// Block `key` follows block `key - 1`.
fn save(stage: &mut Stage, key: u128, ttl_s: u32, is_renewable: bool) {
    let mut reserve = Reserve { ttl_s, is_renewable, ..stage.wanted(key, SMALL) };
    reserve.objects[0].link =
        Some(Link { parent: key.checked_sub(1).map(Into::into), depth: key as u16, is_last: true });
    stage.save(CLIENT, &reserve);
}

fn renew(stage: &mut Stage, key: u128, with_ancestors: bool, is_exact: bool) -> Option<Reply> {
    stage.try_ask(CLIENT, Request::Renew(Renew { keys: vec![(key.into(), with_ancestors)], is_exact }))
}

fn held(stage: &mut Stage, keys: u128) -> Vec<u128> {
    (0..keys).filter(|&key| stage.hits(key..key + 1) == 1).collect()
}

fn cluster() -> Stage {
    let mut stage = Stage::with_nodes(1);
    stage.pass_ms(500);
    assert!(stage.master.catalog().level() >= Level::ONE_HISTORY);
    stage
}

#[test]
fn a_renewal_covers_the_chain_outlasts_a_restart_and_spares_a_plain_ttl() {
    let mut stage = cluster();
    for (key, ttl_s, is_renewable) in [(0, 10, true), (1, 10, false), (2, 0, true), (3, 20, true), (4, 10, true)] {
        save(&mut stage, key, ttl_s, is_renewable);
    }
    stage.pass_ms(8000);
    assert_eq!(renew(&mut stage, 3, true, false), Some(Reply::Renewed));
    stage.restart();
    stage.pass_ms(9900);
    assert_eq!(held(&mut stage, 5), [0, 2, 3]);
    stage.pass_ms(1300);
    assert_eq!(held(&mut stage, 5), [2, 3], "each has its own time to live, and a plain get renews none");
    renew(&mut stage, 0, true, false);
    stage.pass_ms(8600);
    assert_eq!(held(&mut stage, 5), [2, 3]);
    stage.pass_ms(1400);
    assert_eq!(held(&mut stage, 5), [2]);
}

#[test]
fn a_key_that_is_used_alone_renews_no_other() {
    let mut stage = cluster();
    (0..2).for_each(|key| save(&mut stage, key, 10, true));
    stage.pass_ms(8000);
    renew(&mut stage, 1, false, false);
    stage.pass_ms(4000);
    assert_eq!(held(&mut stage, 2), [1]);
}

#[test]
fn a_renewal_that_would_gain_little_is_logged_only_for_a_keep() {
    let mut stage = cluster();
    (0..2).for_each(|key| save(&mut stage, key, 1000, true));
    let expiry = |stage: &Stage| {
        let head = kvkeep_catalog::Name { tenant: tenant(), key: 0.into() };
        stage.master.catalog().holder(head).unwrap().terms().expires_unix_s
    };
    let saved = expiry(&stage);
    stage.pass_ms(5000);
    assert_eq!((renew(&mut stage, 1, true, false), expiry(&stage)), (Some(Reply::Renewed), saved));
    assert_eq!((renew(&mut stage, 1, true, true), expiry(&stage)), (Some(Reply::Renewed), saved + 5));
    stage.pass_ms(11_000);
    assert_eq!((renew(&mut stage, 1, true, false), expiry(&stage)), (Some(Reply::Renewed), saved + 16));
}

#[test]
fn until_the_upgrade_is_finished_every_ttl_is_a_hard_limit() {
    let mut stage = Stage::new(1, |config| config.release.level = Level::SPARES);
    save(&mut stage, 0, 10, true);
    assert!(
        matches!(renew(&mut stage, 0, true, false), Some(Reply::Unsupported(why)) if why.contains("upgrade finish"))
    );
    stage.configure = |_| {};
    stage.restart();
    stage.admin(AdminRequest::FinishUpgrade { skip_dormant: false });
    save(&mut stage, 1, 10, true);
    stage.pass_ms(8000);
    assert_eq!(renew(&mut stage, 1, true, false), Some(Reply::Renewed));
    stage.pass_ms(4000);
    assert_eq!(held(&mut stage, 2), [1]);
}
