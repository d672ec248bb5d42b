//! Disks that are slow, unreachable or about to stop, though the masters hear them.

use std::ops::Range;

use kvkeep_protocol::{control::ToMaster, mount::*, objects::*, *};

use crate::{placement::fleet, stage::*};

const MB: u64 = 1_000_000;

fn named(stage: &Stage, kind: &str) -> Vec<u128> {
    let problems = stage.master.status().problems;
    let is_named =
        |&id: &u128| problems.iter().any(|it| it.kind == kind && it.subject == NamespaceId::from(id).to_string());
    (0..stage.nodes.len() as u128).filter(is_named).collect()
}

/// In MB a second, and MB.
fn gauge(rate: u64, queued: u64) -> Gauge {
    Gauge { rate: rate * MB, moved: 0, queued: queued * MB }
}

fn client(stage: &mut Stage, number: u64) -> ConnectionId {
    stage.master.connected(ConnectionId(1 << 32 | number), Principal::Tenant(tenant()));
    ConnectionId(1 << 32 | number)
}

/// How many of so many new puts go to these disks.
fn puts_to(stage: &mut Stage, client: ConnectionId, disks: Range<u128>, count: usize) -> usize {
    let went_there = |_: &_| {
        let key = stage.fresh().into();
        let put = stage.wanted(key, SMALL);
        let home = stage.save(client, &put)[0].namespace;
        disks.clone().any(|disk| home == disk.into())
    };
    (0..count).filter(went_there).count()
}

#[test]
fn slow_drives_are_named_together_and_busy_or_idle_ones_are_not() {
    let mut stage = Stage::with_nodes(6);
    let loads = [(50, 100), (50, 100), (50, 100), (50, 0), (3000, 9000), (3000, 0)];
    (0..).zip(loads).for_each(|(disk, (rate, queued))| stage.node(disk).load.read = gauge(rate, queued));
    stage.pass_ms(4000);
    assert_eq!(named(&stage, "drive_slow"), []);
    stage.pass_ms(2000);
    assert_eq!(named(&stage, "drive_slow"), [0, 1, 2]);
    (0..6).for_each(|disk| stage.node(disk).load.read.queued = 0);
    stage.pass_ms(34_000);
    assert_eq!(named(&stage, "drive_slow"), []);
}

#[test]
fn an_empty_node_with_a_slow_link_gets_a_share_by_its_rate_until_it_is_mended() {
    let mut stage = fleet(4, 1, 500 * 4096, |_| {});
    puts_to(&mut stage, CLIENT, 0..0, 2500);
    stage.add_disk(4.into(), 500 * 4096, 1 << 16);
    // The others' links have never been full, so only what they have moved shows their rates.
    (0..4).for_each(|disk| stage.node(disk).load.send = Gauge { rate: 0, moved: 100 * MB, queued: 0 });
    stage.node(4).load.send = gauge(10, 1);
    stage.pass_ms(6000);
    assert_eq!(named(&stage, "disk_slow"), [4]);
    let taken = puts_to(&mut stage, CLIENT, 4..5, 820);
    assert!((10..=30).contains(&taken), "it took {taken}, where its share is 20");

    stage.node(4).load.send = gauge(100, 0);
    stage.pass_ms(1500);
    assert!(puts_to(&mut stage, CLIENT, 4..5, 100) >= 20 && named(&stage, "disk_slow").is_empty());
}

/// Each reader finds reads of these disks late, once a second for so long. Disk `n` holds the key `n`.
fn report_late(stage: &mut Stage, readers: &[ConnectionId], disks: Range<u128>, each: usize, seconds: u32) {
    let read = |disk: u128| (disk.into(), disk.into());
    for _ in 0..seconds {
        for &reader in readers {
            stage.try_ask(reader, Request::Slow(disks.clone().flat_map(|disk| vec![read(disk); each]).collect()));
        }
        stage.pass_ms(1000);
    }
}

fn eight_nodes() -> Stage {
    let mut stage = fleet(8, 1, 1 << 30, |_| {});
    for key in 0..8 {
        let others = (0..8).filter(|&disk| disk != key).map(Into::into).collect();
        let put = Reserve { avoid: others, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &put);
    }
    stage
}

#[test]
fn late_reads_name_a_disk_when_they_recur_and_lower_its_share_once_two_clients_agree() {
    let mut stage = eight_nodes();
    report_late(&mut stage, &[CLIENT], 1..2, 100, 1);
    report_late(&mut stage, &[CLIENT], 0..1, 1, 4);
    assert_eq!(named(&stage, "disk_slow"), []);
    report_late(&mut stage, &[CLIENT], 0..1, 1, 10);
    assert_eq!(named(&stage, "disk_slow"), [0]);
    assert!(puts_to(&mut stage, CLIENT, 0..1, 160) >= 15);

    let second = client(&mut stage, 1);
    report_late(&mut stage, &[CLIENT, second], 0..1, 1, 2);
    assert!(puts_to(&mut stage, CLIENT, 0..1, 160) <= 3);
    stage.pass_ms(32_000);
    assert!(puts_to(&mut stage, CLIENT, 0..1, 160) >= 15 && named(&stage, "disk_slow").is_empty());
}

#[test]
fn an_overload_makes_no_disk_ill() {
    let mut stage = eight_nodes();
    let second = client(&mut stage, 1);
    (0..8).for_each(|disk| stage.node(disk).load.send = gauge(100, 100));
    report_late(&mut stage, &[CLIENT, second], 0..8, 20, 20);
    assert_eq!(stage.master.status().problems, []);
}

fn report_node_0(stage: &mut Stage, client: ConnectionId) {
    stage.try_ask(client, Request::Unreachable(vec![(0.into(), "node-0:1".into())]));
}

/// B2100. Each client's try at each of the node's disks held up the others' puts for a second.
#[test]
fn once_two_clients_cannot_reach_a_node_no_third_is_sent_to_any_of_its_disks() {
    let mut stage = fleet(4, 3, 1 << 30, |_| {});
    let [second, third] = [1, 2].map(|number| client(&mut stage, number));
    stage.pass_ms(1000);
    [CLIENT, second].into_iter().for_each(|client| report_node_0(&mut stage, client));
    stage.pass_ms(2000);
    assert_eq!(puts_to(&mut stage, third, 0..3, 60), 0);
    stage.reaching.push(third);
    stage.pass_ms(1000);
    assert!(puts_to(&mut stage, third, 0..3, 60) >= 10);
}

#[test]
fn a_disk_is_hidden_only_while_two_connected_clients_report_it_and_no_other_reaches_it() {
    let mut stage = eight_nodes();
    let [first, again, second, third] = [1, 2, 3, 4].map(|number| client(&mut stage, number));
    let is_hidden_after = |stage: &mut Stage, ms| {
        stage.pass_ms(ms);
        stage.find(0) == Found::Hidden
    };
    // No copy can be made, so the original is all there is.
    (0..8).for_each(|disk| stage.node(disk).refuses_copies = true);
    report_node_0(&mut stage, first);
    stage.master.closed(first);
    report_node_0(&mut stage, again);
    assert!(!is_hidden_after(&mut stage, 5000), "one client that has connected again");

    let everything = (0..8).map(|disk: u128| (disk.into(), format!("node-{disk}:1").as_str().into()));
    stage.try_ask(second, Request::Unreachable(everything.collect()));
    assert!(!is_hidden_after(&mut stage, 5000), "a client that reaches no node");

    report_node_0(&mut stage, second);
    assert!(is_hidden_after(&mut stage, 2000));
    stage.reaching.push(third);
    assert!(!is_hidden_after(&mut stage, 1000));
}

#[test]
fn a_node_that_is_about_to_stop_gets_no_puts_for_as_long_as_it_says_so() {
    let mut stage = eight_nodes();
    let link = stage.node(0).link;
    stage.send(link, ToMaster::Node(0.into(), NodeMessage::Stopping));
    assert_eq!(puts_to(&mut stage, CLIENT, 0..1, 80), 0);
    stage.pass_ms(1000);
    assert!(puts_to(&mut stage, CLIENT, 0..1, 80) >= 8);
}

#[test]
fn a_crowd_hears_of_a_new_primary_once_its_disks_are_open_or_have_taken_too_long() {
    for opens in [true, false] {
        let mut stage = Stage::new(3, |config| config.direct_connections = 0);
        stage.reopen();
        stage.told.clear();
        stage.hold_jobs = true;
        stage.mount_once_it_leads();
        stage.pass_ms(40);
        let node = stage.node(0).link;
        assert!(stage.told.contains(&node) && !stage.told.contains(&CLIENT));
        if opens {
            stage.release_jobs();
        }
        stage.pass_ms(if opens { 10 } else { 50 });
        assert!(stage.told.contains(&CLIENT));
    }
}

#[test]
fn the_first_backlog_on_a_far_slower_link_marks_its_copies_and_lowers_its_share() {
    let mut stage = eight_nodes();
    let is_marked =
        |stage: &mut Stage, key| matches!(stage.find(key), Found::Hit(it) if it.slow_disks().eq([key.into()]));
    (0..8).for_each(|disk| stage.node(disk).load.send = gauge(100, 0));
    stage.pass_ms(2000);
    stage.node(0).load.send = gauge(10, 1);
    stage.node(1).load.send = gauge(100, 50);
    stage.pass_ms(300);
    assert_eq!([0, 1].map(|key| is_marked(&mut stage, key)), [true, false]);
    assert!(puts_to(&mut stage, CLIENT, 0..1, 160) <= 5);

    stage.node(0).load.send = gauge(100, 0);
    stage.pass_ms(1500);
    assert!(!is_marked(&mut stage, 0));
}

#[test]
fn a_link_that_sends_well_is_not_blamed_for_its_writers_pace() {
    let mut stage = eight_nodes();
    for (disk, (rate, queued)) in (0..8).map(|disk| (disk, [(20, 4), (5, 4), (100, 0)][disk.min(2) as usize])) {
        stage.node(disk).load.send = gauge(100, 0);
        stage.node(disk).load.receive = gauge(rate, queued);
    }
    stage.pass_ms(8000);
    assert_eq!(named(&stage, "disk_slow"), [1]);
    assert!(matches!(stage.find(0), Found::Hit(it) if it.slow_copies == 0));
}
