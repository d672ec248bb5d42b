//! The primary dies, freezes or is cut off, and nothing acknowledged is lost.

use std::{
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use kvkeep_cluster::{Cluster, PATIENCE};
use kvkeep_net::{Endpoint, LinkEvent, MasterLinks};
use kvkeep_protocol::{admin::Role, control::FromMaster, mount::NodeMessage};

use crate::support::*;

const LARGE: [usize; 4] = [2 * MB, 40 * MB, 5 * MB, 13 * MB];

fn half_fill_then_fail_over_and_remount(freeze: bool) -> Result<()> {
    let mut rig = Rig::with(Spec { disk_size: 256 << 20, ..spec(3) })?;
    let old = rig.put("old", 24, &LARGE)?;
    let (load, client) = (Load::start(&rig)?, rig.new_client()?);
    let during = Objects::new("during", 16, &[2 * MB, 3 * MB]);
    thread::scope(|scope| {
        let primary = rig.primary_process()?;
        let writer = scope.spawn(|| (0..during.len()).try_for_each(|number| during.numbered([number]).put(&client)));
        if freeze {
            primary.freeze()
        } else {
            primary.kill()
        }
        for node in 0..rig.nodes.len() {
            rig.nodes[node].restart()?;
            load.goes_on()?;
        }
        writer.join().unwrap()
    })?;
    rig.wait_ready()?;
    let new = rig.put("new", 8, &LARGE)?;

    let loaded = load.end_intact(&rig)?;
    [&old, &during, &new].into_iter().try_for_each(|objects| rig.all_hit(objects))?;
    assert!(rig.status()?.objects as usize >= old.len() + during.len() + new.len() + loaded.len());
    rig.finish()
}

#[test]
fn half_full_disks_survive_a_killed_primary_and_restarted_nodes() -> Result<()> {
    half_fill_then_fail_over_and_remount(false)
}

#[test]
fn half_full_disks_survive_a_frozen_primary_and_restarted_nodes() -> Result<()> {
    half_fill_then_fail_over_and_remount(true)
}

#[test]
fn a_primarys_lifelines_close_when_it_is_killed_and_not_before() -> Result<()> {
    let mut rig = Rig::with(spec(1))?;
    let objects = rig.put("before", 8, &[MB])?;
    let primary = rig.primary()?;
    let said = format!("lifeline has closed master={}", rig.masters[primary].address);
    let count = |rig: &Rig, said: &str| rig.masters.iter().filter(|it| it.log_tail(1000).contains(said)).count();
    eventually("the lifelines to open", || Ok(count(&rig, &said.replace("has closed", "is open")) == 2))?;
    assert_eq!(count(&rig, &said), 0);
    rig.masters[primary].kill();
    eventually("both standbys to notice", || Ok(count(&rig, &said) == 2))?;
    rig.all_hit(&objects)
}

#[test]
fn a_namespace_that_is_not_rebuilt_neither_allocates_nor_serves_while_others_do() -> Result<()> {
    hold_a_namespace_in_quarantine(without_extras(spec(2)))
}

#[test]
fn no_standby_names_a_quarantined_record() -> Result<()> {
    hold_a_namespace_in_quarantine(crowded(without_extras(spec(2))))
}

fn hold_a_namespace_in_quarantine(spec: Spec) -> Result<()> {
    let mut cluster = Cluster::plan(spec)?;
    let board = Switchboard::install(&mut cluster)?;
    let mut rig = Rig::start(cluster)?;
    let old = rig.put("old", 64, &[100 * KB])?;
    let held = rig.disk_of(0)?;
    let (there, elsewhere) = rig.split(&old, held.id)?;
    let location = rig.locate(&there.keys()[0])?;

    // Held once at a promotion, and once at a remount.
    for promotion in [true, false] {
        board.hold(move |disk, message| match message {
            NodeMessage::Fenced { .. } => disk == held.id && promotion,
            NodeMessage::Report { .. } => disk == held.id,
            _ => false,
        });
        if promotion { rig.primary_process()? } else { &mut rig.nodes[0] }.restart()?;
        board.wait_holding(1)?;
        rig.wait_state(held.id, Quarantined)?;

        rig.all_hit(&elsewhere)?;
        let new = rig.put(&format!("new-{promotion}"), 32, &[100 * KB])?;
        rig.all_hit(&new)?;
        let impatient = rig.client.with_timeout(BRIEFLY);
        assert_eq!(count(&there.try_get(&impatient)?, Status::Unavailable), there.len());
        // These ask no node, which would refuse a read by itself.
        let lookups = impatient.run(kvkeep::Operation::exists(&there.keys()))?.answers?;
        assert_eq!(count(&lookups, Status::Unavailable), there.len());
        assert_eq!(count(&there.version(1).try_put(&impatient)?, Status::Unavailable), there.len());
        let mut buffer = vec![7; 100 * KB];
        assert_eq!(impatient.read_into(&location, &mut buffer)?.status, Status::Unavailable);
        let from_node = impatient.run(kvkeep::Operation::finish_get(&location, &mut buffer))?.answers?;
        assert_eq!(from_node[0].status, Status::Unavailable);
        assert_eq!(buffer, [7; 100 * KB]);
        let still = rig.wait_state(held.id, Quarantined)?;
        assert_eq!((still.objects, still.used), (held.objects, held.used));

        board.release();
        rig.wait_ready()?;
        rig.all_hit(&old)?;
    }
    rig.finish()
}

/// Judged only by what a client reads, since a master that lost records would also count fewer.
#[test]
fn a_failover_in_a_full_cache_costs_no_more_than_its_puts_evict() -> Result<()> {
    const SIZE: usize = 120 * KB;
    let mut rig = Rig::with(Spec { disk_size: 16 << 20, ..spec(2) })?;
    let (client, series) = (rig.new_client()?, Objects::new("churn", 0, &[SIZE]));
    let pinned = Objects::new("pinned", 20, &[SIZE]);
    pinned.put(&client.with_options(kvkeep::PutOptions { pin: true, ..Default::default() }))?;
    let put = |from: usize, to: usize| (from..to).try_for_each(|number| series.numbered([number]).put(&client));
    let room = 2 * (16 << 20) / SIZE;
    for round in 1..=4 {
        // Each round reuses every slot, and the primary dies during its last few puts.
        let (end, few) = (round * 2 * room, 5 * round);
        put(end - 2 * room, end - few)?;
        let before = series.numbered(0..end - few).hits(&client)?;
        assert!(before.len() + pinned.len() > room * 3 / 4, "{} objects in room for {room}", before.len());
        thread::scope(|scope| {
            let primary = rig.primary_process()?;
            let writer = scope.spawn(|| put(end - few, end));
            primary.restart()?;
            writer.join().unwrap()
        })?;
        rig.wait_ready()?;
        // Eviction works ahead of need, by up to a twentieth of a disk.
        let after = series.numbered(0..end).hits(&client)?;
        assert!(after.len() + room / 20 >= before.len(), "{} objects, and then {}", before.len(), after.len());
        rig.all_hit(&pinned)?;
    }
    rig.finish()
}

#[test]
fn failovers_during_churn_lose_only_what_was_evicted() -> Result<()> {
    let mut rig = Rig::with(Spec { disk_size: 16 << 20, ..spec(2) })?;
    let client = rig.new_client()?;
    for round in 0..4 {
        // Each round writes twice the capacity, and the primary dies at another point of it.
        let churn = Objects::new(&format!("churn{round}"), 240, &[20 * KB, 700 * KB, 130 * KB]);
        let put = |numbers: std::ops::Range<usize>| {
            numbers.step_by(8).try_for_each(|first| churn.numbered(first..first + 8).put(&client))
        };
        let split = 40 * (round + 1);
        put(0..split)?;
        thread::scope(|scope| {
            let primary = rig.primary_process()?;
            let writer = scope.spawn(|| put(split..240));
            primary.restart()?;
            writer.join().unwrap()
        })?;
        rig.wait_ready()?;
        assert_eq!(kvkeep_cluster::overlaps(&rig.dump()?), []);
    }
    let survivors = || -> Result<usize> {
        let round = |round| Objects::new(&format!("churn{round}"), 240, &[20 * KB, 700 * KB, 130 * KB]);
        (0..4).map(|number| Ok(round(number).hits(&client)?.len())).sum()
    };
    // Eviction works ahead of need, so it may still be finishing.
    eventually("every record to be a hit", || Ok(survivors()? == rig.status()?.objects as usize))?;
    let status = rig.wait_for("a primary", |_| true)?;
    assert!(status.namespaces.iter().all(|disk| disk.used > disk.capacity / 2), "{status:?}");
    assert_eq!((status.totals.lost, status.totals.corrupt), (0, 0));
    rig.finish()
}

#[test]
fn every_client_recovers_when_the_primary_is_silently_cut_off() -> Result<()> {
    let mut cluster = Cluster::plan(spec(2))?;
    let board = Switchboard::install(&mut cluster)?;
    let mut rig = Rig::start(cluster)?;
    let loads = (0..4).map(|_| Load::start(&rig)).collect::<Result<Vec<_>>>()?;
    let before = rig.wait_for("a primary", |_| true)?;

    board.cut_off(before.primary.clone());
    rig.wait_for("another primary", |now| now.primary != before.primary && now.epoch > before.epoch)?;
    loads.iter().try_for_each(Load::goes_on)?;

    board.cut_off(None);
    rig.wait_ready()?;
    loads.into_iter().try_for_each(|load| load.end_intact(&rig).map(drop))?;
    rig.finish()
}

#[test]
fn nodes_and_clients_that_cannot_reach_the_primary_go_through_a_standby() -> Result<()> {
    let mut cluster = Cluster::plan(spec(2))?;
    let keeper = Gatekeeper::install(&mut cluster)?;
    let rig = Rig::start(cluster)?;
    let old = rig.put("old", 50, &[KB])?;
    let epoch = rig.status()?.epoch;
    keeper.admit_only_masters(&rig, rig.primary()?);

    let new = rig.put("new", 50, &[KB])?;
    rig.all_hit(&old)?;
    old.remove(&rig.new_client()?)?;
    rig.all_miss(&old)?;
    keeper.admit_all();
    rig.all_hit(&new)?;
    assert_eq!(rig.status()?.epoch, epoch, "a failover needs no tunnel");
    rig.finish()
}

/// K19. To give the link up and then fail to dial it again takes at least nine seconds here.
#[test]
fn a_call_that_begins_as_the_primary_is_cut_off_is_answered_through_a_standby() -> Result<()> {
    let mut cluster = Cluster::plan(spec(1))?;
    let keeper = Gatekeeper::install(&mut cluster)?;
    let rig = Rig::start(cluster)?;
    rig.put("old", 1, &[KB])?;
    keeper.admit_only_servers(&rig, rig.primary()?);
    assert_eq!(rig.client.with_timeout(Duration::from_secs(8)).put("new", b"x")?, Status::Saved.into());
    keeper.admit_all();
    rig.finish()
}

#[test]
fn a_standby_says_when_it_is_cut_off_and_when_it_is_back() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let [primary, standby, other] = rig.roles()?;
    let (address, (sender, words)) = (rig.masters[standby].address.clone(), mpsc::channel());
    let endpoint = Endpoint::new(&rig.security(), kvkeep_net::Role::Operator)?;
    let _links = MasterLinks::start(endpoint, &rig.addresses(), move |_, event| match event {
        LinkEvent::Message(_, FromMaster::Announce(it)) if it.sender == address => _ = sender.send(it.abstains),
        _ => {}
    })?;
    let says = |abstains| std::iter::from_fn(|| words.recv_timeout(PATIENCE).ok()).any(|word| word == abstains);
    assert!(says(false));
    [primary, other].into_iter().for_each(|master| rig.masters[master].freeze());
    assert!(says(true));
    [primary, other].into_iter().for_each(|master| rig.masters[master].wake());
    assert!(says(false));
    rig.finish()
}

#[test]
fn each_master_in_turn_is_frozen_until_it_loses_its_vote() -> Result<()> {
    let mut rig = Rig::new(2)?;
    let load = Load::start(&rig)?;
    for index in rig.roles()? {
        let began = Instant::now();
        rig.masters[index].freeze();
        load.goes_on()?;
        let frozen = rig.masters[index].address.clone();
        rig.wait_for("the demotion", |status| {
            status.masters.iter().any(|master| master.address == frozen && !master.voter)
        })?;
        assert!(began.elapsed() >= Duration::from_secs(30), "it was only silent");
        rig.masters[index].wake();
        rig.wait_ready()?;
        let status = rig.wait_for("a primary", |_| true)?;
        assert_eq!(status.masters.iter().filter(|master| master.role == Role::Primary).count(), 1);
    }
    load.end_intact(&rig)?;
    rig.finish()
}

#[test]
fn everything_off_for_longer_than_every_lease_comes_back_whole() -> Result<()> {
    let mut rig = Rig::new(3)?;
    let (mut lender, lent) = rig.lender("worker", 500)?;
    let old = rig.put("old", 1000, &[KB, 100 * KB])?;
    let removed = rig.put("removed", 100, &[KB])?;
    let load = Load::start(&rig)?;
    removed.remove(&rig.client)?;

    lender.kill();
    rig.kill_all();
    thread::sleep(LEASE + LEASE / 2);
    lender.start()?;
    rig.revive()?;

    load.end_intact(&rig)?;
    rig.all_hit(&old)?;
    rig.all_hit(&lent)?;
    rig.all_miss(&removed)?;
    rig.finish()
}

#[test]
fn a_lone_master_keeps_everything_across_a_kill() -> Result<()> {
    let mut rig = Rig::with(Spec { masters: 1, ..spec(1) })?;
    let old = rig.put("old", 2000, &[KB])?;
    let load = Load::start(&rig)?;
    rig.masters[0].restart()?;
    load.end_intact(&rig)?;
    rig.all_hit(&old)?;
    rig.finish()
}

#[test]
fn five_masters_survive_two_that_fail_together_and_return_empty() -> Result<()> {
    let mut rig = Rig::with(Spec { masters: 5, ..spec(2) })?;
    let old = rig.put("old", 500, &[KB])?;
    let load = Load::start(&rig)?;
    let primary = rig.primary()?;
    let failed = [primary, (primary + 1) % 5];
    failed.into_iter().for_each(|index| rig.masters[index].kill());
    load.goes_on()?;

    failed.into_iter().try_for_each(|index| rig.masters[index].wipe())?;
    rig.revive()?;
    rig.run(&["handover", "--to", rig.masters[primary].address.as_str()]).succeeds();
    rig.all_hit(&old)?;
    load.end_intact(&rig)?;
    rig.finish()
}

#[test]
fn a_primary_that_only_small_packets_reach_is_replaced_and_named() -> Result<()> {
    let mut cluster = Cluster::plan(spec(2))?;
    let path = NarrowPath::install(&mut cluster)?;
    let mut rig = Rig::start(cluster)?;
    let old = rig.put("old", 8, &[KB])?;
    let primary = rig.primary()?;
    path.narrow_to(Some(primary));

    let keys = Vec::from_iter((0..64).map(|number| format!("block-{number}")));
    let saving = kvkeep::Operation::save_prefix(&keys, vec![vec![7; KB]; keys.len()]);
    let answers = rig.client.with_timeout(kvkeep_cluster::PATIENCE).run(saving)?.answers?;
    assert_eq!(count(&answers, Status::Saved), keys.len());
    rig.all_hit(&old)?;
    let narrow = rig.masters[primary].address.to_string();
    rig.wait_for("the master to be named", |status| {
        status.problems.iter().any(|problem| problem.message.contains(&narrow))
    })?;

    path.narrow_to(None);
    rig.wait_ready()?;
    rig.finish()
}

#[test]
fn puts_go_through_the_standbys_and_round_one_that_is_frozen() -> Result<()> {
    let mut rig = Rig::with(crowded(spec(2)))?;
    let [primary, standbys @ ..] = rig.roles()?;
    rig.all_hit(&rig.put("relayed", 16, &[KB])?)?;
    assert!(metric(&rig.masters[primary].address, "kvkeep_master_relayed_requests_total") > 0);
    // One of the two is this client's.
    for standby in standbys {
        rig.masters[standby].freeze();
        rig.all_hit(&rig.put(&format!("without-{standby}"), 16, &[KB])?)?;
        rig.masters[standby].wake();
        rig.wait_ready()?;
    }
    rig.finish()
}

#[test]
fn status_says_that_a_failover_worked_what_another_would_do_and_what_each_process_runs() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let old = rig.primary()?;
    rig.masters[old].kill();
    rig.wait_ready()?;
    let new = rig.primary()?;
    let took_over = format!("{} took over from {} ", rig.masters[new].address, rig.masters[old].address);
    let says = |rig: &Rig, words: &str| eventually(words, || Ok(rig.run(&["status"]).succeeds().contains(words)));
    says(&rig, &took_over)?;
    says(&rig, "and is serving. If it fails too, the cache stops until a master returns.")?;

    rig.revive()?;
    says(&rig, "and is serving. If it fails too, another master will take over.")?;
    eventually("three masters and a disk to show their version", || {
        let status = rig.run(&["status"]).succeeds();
        Ok(status.lines().filter(|line| line.trim_end().ends_with(kvkeep_protocol::VERSION)).count() == 4)
    })?;
    rig.finish()
}
