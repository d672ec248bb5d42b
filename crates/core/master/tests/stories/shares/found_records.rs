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
