//! Quotas and purges.

use kvkeep::Cause;
use kvkeep_protocol::objects::NoRoom;

use crate::support::*;

fn used(site: &Site, tenant: &str) -> u64 {
    let report = site.run(&["quota", tenant, "--json"]).json();
    report["used"].as_u64().unwrap()
}

#[test]
fn a_flood_under_a_quota_evicts_only_its_own_objects_even_after_a_failover() {
    let mut site = Site::open(spec(3, 1));
    let (quiet, noisy) = (site.client("quiet"), site.client("noisy"));
    let keys: Vec<_> = (0..50).map(|key| format!("quiet {key}")).collect();
    keys.iter().for_each(|key| save(&quiet, key));
    site.run(&["quota", "noisy", "8MiB"]).succeeds();
    let primary = site.cluster.primary().unwrap();
    site.cluster.masters[primary].kill();
    site.cluster.wait_ready().unwrap();

    // More than the whole disk.
    (0..250).for_each(|key| save(&noisy, &format!("noisy {key}")));
    assert!((4 << 20..=8 << 20).contains(&used(&site, "noisy")));
    assert!(keys.iter().all(|key| holds(&quiet, key)));
    assert!(holds(&noisy, "noisy 249"));

    site.run(&["quota", "noisy", "1MiB"]).succeeds();
    eventually("a lowered quota to be met", || used(&site, "noisy") <= 1 << 20);
    assert_eq!(noisy.put("huge", vec![1; 2 << 20]).unwrap().cause, Some(Cause::NoRoom(NoRoom::LargerThanQuota)));
    site.run(&["quota", "noisy", "none"]).succeeds();
    (0..10).for_each(|key| save(&noisy, &format!("free {key}")));
    assert!(used(&site, "noisy") > 10 * SIZE as u64);
}

#[test]
fn a_purge_removes_one_tenants_objects_for_good_even_from_a_node_that_is_down() {
    let mut site = Site::open(spec(3, 2));
    let (kept, gone) = (site.client("kept"), site.client("gone"));
    let keys: Vec<_> = (0..20).map(|key| key.to_string()).collect();
    keys.iter().for_each(|key| [&kept, &gone].into_iter().for_each(|client| save(client, key)));
    site.cluster.nodes[0].kill();
    site.run(&["purge", "gone"]).succeeds();
    assert_eq!(used(&site, "gone"), 0);

    site.cluster.kill_all();
    site.cluster.start_all().unwrap();
    site.cluster.wait_ready().unwrap();
    assert!(keys.iter().all(|key| holds(&kept, key) && !holds(&gone, key)));
    assert_eq!(site.cluster.status().unwrap().objects, 20);
    save(&gone, "0");
}
