//! A namespace opens only through quarantine, whatever became of its last mount.

use kvkeep_consensus::MemoryFolder;
use kvkeep_protocol::{admin::*, control::ToMaster, mount::*, objects::*, wire, *};

use crate::stage::*;

#[test]
fn a_held_rebuild_neither_allocates_nor_serves_while_others_do() {
    let mut stage = Stage::with_nodes(2);
    let grants: Vec<_> = (0..30).map(|key| stage.put(key)).collect();
    stage.hold_jobs = true;
    stage.restart();
    assert_eq!(stage.held.len(), 2);
    let finished = stage.held.remove(1).run();
    stage.master.finished(Time(stage.now), finished);
    stage.pass_ms(3000);
    assert_eq!([0, 1].map(|id| stage.namespace(id).state), [NamespaceState::Quarantined, NamespaceState::Open]);

    let held = |key: &u128| grants[*key as usize].namespace == 0.into();
    let (waiting, served): (Vec<_>, Vec<_>) = (0..30).partition(held);
    assert!(waiting.len() > 1 && !served.is_empty());
    assert!(served.iter().all(|&key| matches!(stage.find(key), Found::Hit(_))));
    for &key in &waiting {
        let again = stage.wanted(key, SMALL);
        assert_eq!((stage.find(key), stage.reserve(CLIENT, &again)), (Found::Later, Reserved::Later));
    }
    assert!((100..120).all(|key| stage.put(key).namespace == 1.into()));

    // A removal works meanwhile, and its range is free once the map opens.
    let key = waiting[0].into();
    let Some(Reply::Removed(Removed::Holds(object))) = stage.try_ask(CLIENT, Request::Remove { key, object: None })
    else {
        panic!()
    };
    assert_eq!(
        stage.try_ask(CLIENT, Request::Remove { key, object: Some(object) }),
        Some(Reply::Removed(Removed::Done))
    );
    stage.release_jobs();
    assert_eq!(stage.hits(0..30), 29);
    let mut all_the_rest = stage.wanted(200, (BLOCKS + 1 - waiting.len() as u64) * 4096 - 8);
    all_the_rest.avoid = vec![1.into()];
    assert!(
        matches!(stage.reserve(CLIENT, &all_the_rest), Reserved::Granted(grants) if grants[0].namespace == 0.into())
    );
}

#[test]
fn a_report_replaces_the_old_instances_entries_and_creates_none() {
    let mut stage = Stage::with_nodes(1);
    (0..10).for_each(|key| _ = stage.put(key));
    let stranger = CopyId { generation: ExtentGeneration(7), object: 7.into() };
    let (old_link, old_mount) = (stage.node(0).link, stage.node(0).mount.replaces.unwrap());
    let kept = stage.node(0).copies[0];
    stage.node(0).copies.truncate(6);
    stage.node(0).copies.push(stranger);
    stage.restart_node(0.into());
    assert_eq!((stage.hits(0..6), stage.hits(6..10), stage.master.status().objects), (6, 0, 6));
    assert!(!stage.node(0).copies.contains(&stranger));

    stage.send(
        old_link,
        ToMaster::Node(
            0.into(),
            NodeMessage::Lost { mount: old_mount, tenant: tenant(), key: 0.into(), copy: kept, is_corrupt: true },
        ),
    );
    stage.send(
        old_link,
        ToMaster::Node(
            0.into(),
            NodeMessage::Report { mount: old_mount, from: 0, copies: Default::default(), next: None },
        ),
    );
    stage.master.closed(old_link);
    stage.pass_ms(25_000);
    assert_eq!(stage.hits(0..6), 6);
}

/// An index entry that outlived a crash may cover a purged tenant's bytes, and the eraser passes over every entry.
#[test]
fn a_disk_opens_only_once_its_node_has_dropped_the_copies_that_have_no_record() {
    let lose_the_link = |stage: &mut Stage| {
        let link = stage.node(0).link;
        stage.master.closed(link);
        stage.connect(0.into());
    };
    for interrupt in [lose_the_link, Stage::restart] {
        let mut stage = Stage::new(1, |config| config.report_page = 16);
        stage.put(0);
        let stale = (1..=5).map(|number| CopyId { generation: ExtentGeneration(number), object: 7.into() });
        stage.node(0).copies.extend(stale);
        stage.node(0).is_deaf = true;
        stage.restart_node(0.into());
        assert_eq!(stage.namespace(0).state, NamespaceState::Quarantined);

        stage.node(0).is_deaf = false;
        interrupt(&mut stage);
        assert_eq!((stage.node(0).copies.len(), stage.hits(0..1)), (1, 1));
    }
}

#[test]
fn a_new_primary_asks_again_for_an_unfinished_report() {
    let mut stage = Stage::with_nodes(1);
    (0..4).for_each(|key| _ = stage.put(key));
    stage.node(0).copies.pop();
    stage.node(0).reports = false;
    stage.restart_node(0.into());
    stage.restart();
    assert_eq!(stage.find(0), Found::Later);
    stage.node(0).reports = true;
    stage.restart();
    assert_eq!((stage.hits(0..3), stage.find(3)), (3, Found::Miss));
}

#[test]
fn a_page_that_was_on_its_way_when_a_report_started_over_loses_nothing() {
    let mut stage = Stage::with_nodes(1);
    (0..4).for_each(|key| _ = stage.put(key));
    stage.node(0).reports = false;
    stage.restart_node(0.into());
    let (link, mount, epoch) = (stage.node(0).link, stage.namespace(0).generation, stage.master.status().epoch);
    let all: Vec<_> = stage.node(0).copies.iter().map(|copy| copy.generation).collect();
    let page = |from: usize| NodeMessage::Report {
        mount,
        from: from as u64,
        copies: Generations(all[from..from + 2].to_vec()),
        next: (from == 0).then_some(2),
    };
    // A node that had sent its mount twice answers two fences.
    for message in [page(0), NodeMessage::Fenced { epoch, mount }, page(2), page(0), page(2)] {
        stage.send(link, ToMaster::Node(0.into(), message));
    }
    assert_eq!(stage.hits(0..4), 4);
}

#[test]
fn generations_keep_rising_across_a_remount() {
    let mut stage = Stage::with_nodes(1);
    let before = (0..5).map(|key| stage.put(key).generation).max().unwrap();
    stage.restart_node(0.into());
    assert!(stage.put(5).generation > before);
}

#[test]
fn a_dormant_disk_comes_back_warm_without_what_was_replaced() {
    let mut stage = Stage::with_nodes(1);
    (0..3).for_each(|key| _ = stage.put(key));
    stage.add_node(1.into());
    stage.node(0).beating = false;
    stage.pass_ms(1000);
    assert_eq!((stage.find(0), stage.namespace(0).state), (Found::Hidden, NamespaceState::Open));
    stage.pass_ms(10_000);
    assert_eq!(stage.namespace(0).state, NamespaceState::Dormant);
    assert_eq!(stage.put(0).namespace, 1.into());

    stage.node(0).beating = true;
    stage.pass_ms(200);
    assert_eq!((stage.hits(0..3), stage.namespace(0).objects, stage.node(0).copies.len()), (3, 2, 2));
}

#[test]
fn a_primary_that_was_stalled_expires_no_one() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    stage.now += std::time::Duration::from_secs(60);
    stage.pass_ms(50);
    assert_eq!((stage.hits(0..1), stage.namespace(0).generation), (1, MountGeneration(1)));
}

#[test]
fn a_disk_can_be_forgotten_as_soon_as_its_node_hangs_up() {
    let mut stage = Stage::with_nodes(1);
    assert!(matches!(stage.admin(AdminRequest::Forget(0.into())), AdminReply::Refused(_)));
    stage.node(0).beating = false;
    let link = stage.node(0).link;
    stage.master.closed(link);
    stage.pass_ms(20);
    assert_eq!(stage.admin(AdminRequest::Forget(0.into())), AdminReply::Done);
}

#[test]
fn a_disk_is_forgotten_by_an_operator_or_after_the_retention() {
    let mut stage = Stage::new(3, |config| config.retention = std::time::Duration::from_secs(30));
    stage.add_node(9.into());
    (0..40).for_each(|key| _ = stage.put(key));
    assert!(matches!(stage.admin(AdminRequest::Forget(0.into())), AdminReply::Refused(_)));
    stage.add_node(3.into());
    [0, 1, 3].into_iter().for_each(|id| stage.node(id).beating = false);
    stage.pass_ms(1000);
    for id in [0, 3] {
        assert_eq!(stage.admin(AdminRequest::Forget(id.into())), AdminReply::Done);
    }
    stage.pass_ms(30_000);
    assert_eq!(stage.master.status().namespaces.len(), 3);
    stage.pass_ms(12_000);
    let left = stage.namespace(2).objects + stage.namespace(9).objects;
    assert_eq!((stage.master.status().namespaces.len(), stage.master.status().objects), (2, left));
    assert_eq!(stage.hits(0..40) as u64, left);
}

#[test]
fn a_disk_that_has_seen_lost_history_serves_nothing_until_it_is_emptied() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    let backup = stage.folder.files();
    let Found::Hit(Stored { object, .. }) = stage.find(0) else { panic!() };
    stage.try_ask(CLIENT, Request::Remove { key: 0.into(), object: Some(object) });
    stage.pass_ms(200);

    // The only master's disk goes back to when the key still held its value.
    stage.folder = MemoryFolder::with_files(backup);
    stage.restart();
    stage.pass_ms(2000);
    assert_eq!((stage.node(0).refusal, stage.find(0)), (Some(MountRefusal::HistoryLost), Found::Miss));
    assert!(stage.namespace(0).ahead);
    assert!(crate::witnesses::problem(&stage, "history_lost").contains(MAKE_A_NEW_CLUSTER));
}

#[test]
fn records_out_of_bounds_are_dropped_and_counted_and_the_rest_open() {
    let mut stage = Stage::with_nodes(1);
    let grants: Vec<_> = (0..10).map(|key| stage.put(key)).collect();
    let data = &mut stage.node(0).mount.disk.geometry.data;
    *data = Extent { offset: data.offset + 6 * 4096, length: data.length - 6 * 4096 };
    let inside = grants.iter().filter(|grant| grant.extents[0].fits(*data)).count();
    stage.restart_node(0.into());
    assert_eq!((inside, stage.hits(0..10), stage.master.status().totals.corrupt), (4, 4, 6));
}

#[test]
fn a_tenant_can_not_take_over_a_nodes_disk_or_act_as_an_operator() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    let mount = Mount { instance: 99.into(), ..stage.node(0).mount.clone() };
    stage.send(CLIENT, ToMaster::Node(0.into(), NodeMessage::Mount(mount)));
    stage.send(CLIENT, ToMaster::Admin(RequestId(0), AdminRequest::Purge(tenant())));
    assert_eq!((stage.namespace(0).generation, stage.hits(0..1)), (MountGeneration(1), 1));
}

#[test]
fn a_grown_disk_keeps_its_objects_and_offers_its_new_room() {
    let mut stage = Stage::with_nodes(1);
    (0..50).for_each(|key| _ = stage.put(key));
    stage.node(0).mount.disk.geometry.data.length *= 4;
    stage.restart_node(0.into());
    (50..200).for_each(|key| _ = stage.put(key));
    assert_eq!((stage.hits(0..200), stage.namespace(0).capacity), (200, 4 * BLOCKS * 4096));
}

/// Starts a node with an empty file, and the same host, path and address as disk 0.
fn start_twin(stage: &mut Stage, id: u128) {
    let mount = Mount { replaces: None, ..stage.node(0).mount.clone() };
    let twin = FakeNode {
        copies: Vec::new(),
        slow_copies: None,
        described: Vec::new(),
        torn: Vec::new(),
        most_read: Vec::new(),
        mount,
        link: ConnectionId(0),
        beating: true,
        ..*stage.node(0)
    };
    stage.nodes.insert(id.into(), twin);
    stage.restart_node(id.into());
}

#[test]
fn a_disk_keeps_its_records_while_another_serves_at_its_host_and_path() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    stage.node(0).beating = false;
    start_twin(&mut stage, 1);
    stage.pass_ms(30_000);
    let away = stage.namespace(0);
    assert_eq!((away.state, away.departed, away.objects), (NamespaceState::Dormant, true, 1));

    stage.node(0).beating = true;
    stage.restart_node(0.into());
    assert_eq!((stage.hits(0..1), stage.namespace(0).departed), (1, false));
}

#[test]
fn a_lent_disk_departs_with_its_lease_and_a_nodes_after_an_hour_and_both_keep_their_records() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    stage.lent.push(1.into());
    stage.add_node(1.into());
    let lent = Reserve { own_disk: Some(1.into()), ..stage.wanted(1, SMALL) };
    stage.save(CLIENT, &lent);
    stage.nodes.values_mut().for_each(|node| node.beating = false);
    stage.pass_ms(11_000);
    assert_eq!([0, 1].map(|disk| stage.namespace(disk).departed), [false, true]);
    stage.now += std::time::Duration::from_secs(3600);
    stage.pass_ms(2000);
    assert_eq!([0, 1].map(|disk| stage.namespace(disk).departed), [true, true]);

    [0, 1].into_iter().for_each(|disk| stage.restart_node(disk.into()));
    assert_eq!(stage.hits(0..2), 2);
}

#[test]
fn after_a_failover_only_the_holders_lock_proves_that_it_is_dead() {
    for has_its_lock in [false, true] {
        let mut stage = Stage::with_nodes(1);
        stage.put(0);
        let holder = stage.nodes.remove(&0.into()).unwrap();
        stage.restart();
        // It has the holder's host, path and address, as a container made from a copy of the volume may.
        let instance = InstanceId::new(holder.mount.instance.lock() + u64::from(!has_its_lock), 1);
        let link = ConnectionId(5);
        stage.master.connected(link, Principal::Node);
        stage.send(link, ToMaster::Node(0.into(), NodeMessage::Mount(Mount { instance, ..holder.mount.clone() })));
        assert_eq!(matches!(stage.unobeyed[..], [(_, NodeOrder::Fence { .. })]), has_its_lock);
        if !has_its_lock {
            stage.nodes.insert(0.into(), holder);
            stage.connect(0.into());
            assert_eq!(stage.hits(0..1), 1);
        }
    }
}

#[test]
fn a_disk_that_never_reports_is_named_as_a_problem() {
    let mut stage = Stage::with_nodes(1);
    stage.node(0).reports = false;
    stage.restart_node(0.into());
    stage.pass_ms(11_000);
    let problems = stage.master.status().problems;
    assert!(problems.iter().any(|it| it.kind == "disk_not_opening" && it.message.contains("report")), "{problems:?}");
}

#[test]
fn a_node_of_many_full_disks_never_has_much_on_its_link_either_way() {
    // As far apart as they can be, so that none is encoded short.
    mount_many_full_disks(|mount, from, page| {
        let to = COPIES.min(from + u64::from(page));
        let copies = Generations((from..to).map(|at| ExtentGeneration(at | at << 63)).collect());
        NodeMessage::Report { mount, from, copies, next: (to < COPIES).then_some(to) }
    });
}

#[test]
fn a_node_whose_digests_all_differ_never_has_much_on_its_link_either_way() {
    mount_many_full_disks(|mount, from, page| report::page(mount, from, page, sparse_copies(ExtentGeneration(from))));
}

const COPIES: u64 = 150_000;

fn sparse_copies(from: ExtentGeneration) -> impl Iterator<Item = ExtentGeneration> {
    const STEP: u64 = u64::MAX / COPIES;
    (from.0.div_ceil(STEP)..COPIES).map(|at| ExtentGeneration(at * STEP))
}

fn mount_many_full_disks(page_of: fn(MountGeneration, u64, u32) -> NodeMessage) {
    const DISKS: u128 = 28;
    let (mut stage, link) = (Stage::with_nodes(1), ConnectionId(5));
    stage.master.connected(link, Principal::Node);
    for disk in 1..=DISKS {
        let mount = Mount { replaces: None, path: disk.to_string(), ..stage.node(0).mount.clone() };
        stage.send(link, ToMaster::Node(disk.into(), NodeMessage::Mount(mount)));
    }
    // Each turn answers all that the primary has sent, as one round trip of a slow link would.
    let mut released = 0;
    while !stage.unobeyed.is_empty() {
        let (mut answers, mut bytes_down, released_before) = (Vec::new(), 0, released);
        for (id, order) in std::mem::take(&mut stage.unobeyed) {
            bytes_down += wire::to_vec(&order).len();
            let answer = match order {
                NodeOrder::Fence { mark, mount, .. } => NodeMessage::Fenced { epoch: mark.epoch, mount },
                NodeOrder::SendReport { mount, from, page } => page_of(mount, from, page),
                NodeOrder::ListRanges { token, ranges } => report::listing(token, &ranges, sparse_copies).unwrap(),
                NodeOrder::Describe { token, .. } => {
                    NodeMessage::Described(Described { token, ..Described::default() })
                }
                NodeOrder::Ping(ping) => NodeMessage::Pong(ping),
                NodeOrder::Release(copies) => {
                    released += copies.0.len();
                    continue;
                }
                _ => continue,
            };
            answers.push(ToMaster::Node(id, answer));
        }
        assert!(wire::to_vec(&answers).len() < 1_100_000 && bytes_down < 3_000_000);
        // These releases encode short, so their bytes alone would not show a missing window.
        assert!(released - released_before < 125_000, "{} releases in one turn", released - released_before);
        answers.into_iter().for_each(|answer| stage.send(link, answer));
    }
    assert!((1..=DISKS).all(|disk| stage.namespace(disk).state == NamespaceState::Open));
    assert_eq!(released, DISKS as usize * COPIES as usize, "the masters know none of these copies");
}

#[test]
fn a_tenant_that_races_a_nodes_first_mount_with_the_same_ids_gets_no_key_to_the_disk() {
    let (mut stage, node) = (Stage::with_nodes(1), ConnectionId(5));
    stage.master.connected(node, Principal::Node);
    let mount = ToMaster::Node(1.into(), NodeMessage::Mount(Mount { replaces: None, ..stage.node(0).mount.clone() }));
    stage.master.receive(Time(stage.now), node, mount.clone());
    stage.send(CLIENT, mount);
    let orders = Vec::from_iter(stage.unobeyed.iter().map(|(_, order)| order));
    assert!(
        matches!(orders[..], [NodeOrder::Fence { .. }, NodeOrder::Refused(MountRefusal::NotAllowed)]),
        "{orders:?}"
    );
}

#[test]
fn a_tenant_that_lends_disks_without_end_leaves_room_for_others() {
    const ITS_SHARE: u128 = 1 << 15;
    let (mut stage, rival) = (Stage::with_nodes(1), ConnectionId(5));
    stage.master.connected(rival, Principal::Tenant(TenantId::of("rival")));
    let mount = NodeMessage::Mount(Mount { replaces: None, ..stage.node(0).mount.clone() });
    for disk in 0..=ITS_SHARE {
        stage.master.receive(Time(stage.now), rival, ToMaster::Node((100 + disk).into(), mount.clone()));
    }
    stage.settle();
    assert!(stage.unobeyed.contains(&((100 + ITS_SHARE).into(), NodeOrder::Refused(MountRefusal::TooManyDisks))));
    // As the real driver does.
    while stage.master.consensus().has_backlog() {
        stage.pass_ms(10);
    }
    stage.lent.push(1.into());
    [1, 2].into_iter().for_each(|disk: u128| stage.add_node(disk.into()));
    assert!([1, 2].into_iter().all(|disk| stage.namespace(disk).writable));
}

#[test]
fn a_client_is_told_which_of_the_disks_that_it_cannot_reach_are_away() {
    let mut stage = Stage::with_nodes(2);
    let at = |stage: &mut Stage, disk: u128| (disk.into(), stage.node(disk).mount.disk.address.clone());
    let (live, dead) = (at(&mut stage, 0), at(&mut stage, 1));
    let link = stage.nodes.remove(&1.into()).unwrap().link;
    stage.master.closed(link);
    stage.pass_ms(1000);
    let away = vec![dead, (0.into(), "earlier:1".into()), (7.into(), "forgotten:1".into())];
    assert_eq!(stage.try_ask(CLIENT, Request::Unreachable(vec![live.clone()])), None);
    assert_eq!(stage.try_ask(CLIENT, Request::Unreachable([&[live], &away[..]].concat())), Some(Reply::Away(away)));
}

#[test]
fn a_recovery_that_no_master_signed_costs_only_the_disk_that_names_it() {
    let mut stage = Stage::new(2, |config| config.release.level = kvkeep_protocol::Level::SPARES);
    (0..4).for_each(|key| _ = stage.put(key));
    let (liar, mount) = (ConnectionId(5), stage.node(0).mount.clone());
    let latest = kvkeep_protocol::mount::Recovery { number: 9, id: 9 };
    stage.master.connected(liar, Principal::Node);
    stage.send(liar, ToMaster::Node(7.into(), NodeMessage::Recovered { latest, is_durable: true, seen: None }));
    stage.send(liar, ToMaster::Node(7.into(), NodeMessage::Mount(mount)));
    stage.pass_ms(1000);
    assert_eq!((stage.hits(0..4), stage.master.status().namespaces.len()), (4, 2));
}

#[test]
fn a_lookup_that_meets_only_quarantine_is_kept_for_a_moment_unless_its_caller_has_no_time() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    stage.hold_jobs = true;
    stage.restart_node(0.into());
    let lookups = stage.master.lookups();
    let answer = |wait_ms, waited_ms| {
        let lookup = Lookup { keys: vec![0.into()], prefix: true, probe: true, asked: 0, wait_ms, yields: false };
        lookups.answer(tenant(), &lookup, std::time::Duration::from_millis(waited_ms), 0)
    };
    assert_eq!(answer(1000, 20), None);
    for (wait_ms, waited_ms) in [(1000, 25), (20, 5)] {
        assert_eq!(answer(wait_ms, waited_ms), Some(Reply::Found(vec![Found::Later])));
    }
    stage.release_jobs();
    assert!(matches!(answer(1000, 20), Some(Reply::Found(found)) if matches!(found[..], [Found::Hit(_)])));
}
