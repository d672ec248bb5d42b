//! A sole master's downtime is counted once, and in full.

use std::time::Duration;

use kvkeep_master::Boot;
use kvkeep_protocol::{admin::NamespaceState, objects::Reserve};

use crate::stage::*;

fn put_for(stage: &mut Stage, key: u128, ttl_s: u32) {
    let brief = Reserve { ttl_s, ..stage.wanted(key, SMALL) };
    stage.save(CLIENT, &brief);
}

#[test]
fn without_a_reboot_the_uptime_outweighs_every_wall_clock() {
    let mut stage = Stage::with_nodes(1);
    stage.boot = Some(Boot { id: 1, monotonic: Duration::from_secs(500) });
    stage.restart();
    put_for(&mut stage, 0, 60);
    put_for(&mut stage, 1, 3600);
    stage.now += Duration::from_secs(100);
    (stage.wall_skew_s, stage.nodes_wall_skew_s) = (7200, 7200);
    stage.restart();
    stage.pass_ms(2000);
    assert_eq!((stage.hits(0..1), stage.hits(1..2)), (0, 1));

    stage.boot = Some(Boot { id: 2, monotonic: Duration::ZERO });
    (stage.wall_skew_s, stage.nodes_wall_skew_s) = (14_400, 14_400);
    stage.restart();
    assert_eq!(stage.hits(1..2), 0, "after a reboot there are only the wall clocks");
}

#[test]
fn short_outages_are_counted_in_full() {
    let mut stage = Stage::with_nodes(1);
    put_for(&mut stage, 0, 60);
    let saved = stage.now;
    for _ in 0..10 {
        stage.now += Duration::from_millis(3700);
        stage.restart();
        stage.pass_ms(300);
    }
    stage.pass_ms(59_900 - (stage.now - saved).as_millis() as u64);
    assert_eq!(stage.hits(0..1), 1);
    stage.pass_ms(1300);
    assert_eq!(stage.hits(0..1), 0);
}

#[test]
fn a_disk_that_is_given_up_before_any_clock_is_heard_is_still_awaited() {
    let mut stage = Stage::with_nodes(2);
    let mut nodes = std::mem::take(&mut stage.nodes);
    stage.now += Duration::from_secs(7200);
    stage.restart();
    stage.pass_ms(12_000);
    stage.nodes.extend(nodes.pop_first());
    stage.restart_node(0.into());
    stage.pass_ms(100);
    let dead = stage.master.status().namespaces.pop().unwrap();
    assert_eq!((dead.state, dead.departed), (NamespaceState::Dormant, false));
}

#[test]
fn a_group_that_was_shrunk_to_one_awaits_a_disk_for_the_whole_retention_after_an_outage() {
    for was_dormant in [false, true] {
        let mut stage = Stage::with_nodes(3);
        (0..30).for_each(|key| _ = stage.put(key));
        let late = stage.nodes.remove(&2.into()).unwrap();
        stage.pass_ms(if was_dormant { 12_000 } else { 0 });
        // Its log names one voter, and its command line still all three.
        stage.configure = |config| {
            config.consensus.masters.extend(["master:2".into(), "master:3".into()]);
            config.retention = Duration::from_secs(140);
        };
        let nodes = std::mem::take(&mut stage.nodes);
        stage.now += Duration::from_secs(7200);
        stage.restart();
        stage.pass_ms(12_000);
        stage.nodes = nodes;
        (0..2).for_each(|node| stage.restart_node(node.into()));
        stage.pass_ms(100_000);
        assert!(stage.hits(0..30) < 30);
        stage.nodes.insert(2.into(), late);
        stage.restart_node(2.into());
        stage.pass_ms(1000);
        assert_eq!(stage.hits(0..30), 30, "{was_dormant}");
    }
}
