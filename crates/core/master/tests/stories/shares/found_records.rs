//! A master whose default record limit is below what the cache holds, as after an upgrade from a release that allowed more.

use super::*;

#[test]
fn a_cache_over_the_default_limit_opens_whole_takes_puts_and_shrinks_as_they_come() {
    let mut stage = one_disk(100_000, 1 << 16, |config| config.max_records = 1000);
    (0..800).for_each(|key| _ = stage.put(key));
    let keep = Keep { keys: (0..600).map(Into::into).collect(), prefix: false, seconds: 60, least_life_ms: 0 };
    assert_eq!(stage.try_ask(CLIENT, Request::Keep(keep)), Some(Reply::Kept(vec![(Kept::Yes, 600)])));
    stage.configure = |config| (config.max_records, config.spares_found_records) = (500, true);
    stage.restart();
    stage.pass_ms(2000);
    assert_eq!(stage.hits(0..800), 800);

    stage.master.connected(BUSY, Principal::Tenant(TenantId::of("busy")));
    flood(&mut stage);
    assert_eq!((stage.hits(0..600), stage.master.status().problems), (600, Vec::new()));
    assert!((790..=810).contains(&stage.master.status().objects));

    stage.pass_ms(60_000);
    for key in 10_000..14_000 {
        stage.put(key);
        stage.pass_ms(10);
    }
    assert_eq!(stage.master.status().objects, 500);
}

#[test]
fn the_default_limit_is_that_of_the_master_with_the_least_memory() {
    let mut stage =
        one_disk(100_000, 1 << 16, |config| (config.max_records, config.spares_found_records) = (9000, true));
    let (small, mut keys) = (Address::from("small:1"), 0..);
    let mut objects_after = |stage: &mut Stage, puts| {
        stage.master.peer_message(Time(stage.now), &small, kvkeep_master::ToPeer::DefaultRecordLimit(500));
        for key in keys.by_ref().take(puts) {
            stage.pass_ms(10);
            stage.put(key);
        }
        stage.master.status().objects
    };
    assert_eq!(objects_after(&mut stage, 600), 600, "it is no member yet");
    assert_eq!(stage.admin(AdminRequest::AddMaster(small.clone())), AdminReply::Done);
    assert!(objects_after(&mut stage, 10) >= 590, "nothing goes at once");
    assert_eq!(objects_after(&mut stage, 1500), 500);
    assert_eq!(stage.admin(AdminRequest::RemoveMaster(small.clone())), AdminReply::Done);
    assert_eq!(objects_after(&mut stage, 100), 600);
}
