//! A client's connections to nodes: how few it makes, and what it does when they lead nowhere.

use std::{thread, time::Duration};

use kvkeep::{Client, Config, Disk, PutOptions, Settings};
use kvkeep_cluster::{Cluster, PATIENCE, Port, Process, Value, usage::Resources};
use kvkeep_protocol::admin::ClusterStatus;

use crate::{
    common::{PROGRAM, Starvation},
    support::*,
};

fn behind_firewalls(mut cluster: Cluster) -> Result<(Rig, Vec<Firewall>)> {
    let firewalls = cluster.nodes.iter_mut().map(Firewall::install).collect::<Result<_>>()?;
    let mut rig = Rig::start(cluster)?;
    rig.client = rig.client.with_timeout(PATIENCE);
    Ok((rig, firewalls))
}

/// Several threads of the rig's client read them all. No first try fails, unless a node was starved.
fn read_at_once(rig: &Rig, objects: &Objects, times: usize) -> Result<()> {
    let starvation = Starvation::watch(rig);
    let read = || {
        (0..times).try_for_each(|_| {
            while starvation.spoiled(&objects.try_get(&rig.client)?) {}
            Ok(())
        })
    };
    thread::scope(|scope| [(); 8].map(|()| scope.spawn(read)).into_iter().try_for_each(|reader| reader.join().unwrap()))
}

#[test]
fn a_warm_client_opens_no_connection() -> Result<()> {
    const NODES: usize = 24;
    // On one host nothing gains copies when its reads are late, so the nodes don't dial each other.
    let mut cluster = Cluster::plan(Spec { disk_size: 32 << 20, ..spec(NODES) })?;
    for node in &mut cluster.nodes {
        node.argv.iter_mut().filter(|word| **word == *node.name).for_each(|word| *word = "one-host".into());
    }
    let (rig, firewalls) = behind_firewalls(cluster)?;
    let dialled = || firewalls.iter().map(|firewall| firewall.flows().dialled).sum::<usize>();
    let series = Objects::new("small", 0, &[512]);
    (0..100).try_for_each(|call| series.numbered(8 * call..8 * call + 8).put(&rig.client))?;
    read_at_once(&rig, &series.numbered(0..800), 10)?;
    assert!(firewalls.iter().filter(|firewall| firewall.flows().bytes > 0).count() > NODES / 2);
    // A node that a busy machine starves for a second is dialled again.
    assert!(dialled() <= 2 * NODES, "{} connections for 64,000 small reads", dialled());

    read_at_once(&rig, &rig.put("large", 8, &[2 * MB])?, 10)?;
    assert!(dialled() <= 2 * (NODES + 8 * Settings::default().streams_per_node), "{} connections", dialled());
    rig.finish()
}

#[test]
fn flows_that_a_firewall_has_forgotten_delay_one_call_and_fail_none() -> Result<()> {
    let (rig, firewalls) = behind_firewalls(Cluster::plan(spec(1))?)?;
    let (firewall, objects) = (&firewalls[0], rig.put("large", 8, &[2 * MB])?);
    for is_put in [false, true] {
        read_at_once(&rig, &objects, 2)?;
        eventually("several connections", || Ok(firewall.flows().open.len() > 1))?;
        let forgotten = firewall.forget();
        match is_put {
            true => assert_eq!(Objects::new("later", 1, &[2 * MB]).try_put(&rig.client)?[0].status, Status::Saved),
            false => assert_eq!(objects.numbered([0]).try_get(&rig.client)?[0].status, Status::Hit),
        }
        // So none is left to delay the next call.
        eventually("the client to close them all", || Ok(firewall.flows().open.iter().all(|&flow| flow >= forgotten)))?;
    }
    rig.finish()
}

/// B1855.
#[test]
fn a_node_that_is_slow_to_answer_as_its_forgotten_flows_are_replaced_fails_no_call() -> Result<()> {
    let (rig, firewalls) = behind_firewalls(Cluster::plan(spec(1))?)?;
    let (firewall, objects) = (&firewalls[0], rig.put("small", 1, &[KB])?);
    firewall.forget();
    firewall.flows().opens_after = Duration::from_millis(300);
    assert_eq!(objects.try_get(&rig.client)?[0].status, Status::Hit);
    rig.finish()
}

#[test]
fn one_lane_that_drops_large_packets_fails_no_call() -> Result<()> {
    let (rig, firewalls) = behind_firewalls(Cluster::plan(spec(1))?)?;
    let (firewall, objects) = (&firewalls[0], rig.put("large", 4, &[4 * MB])?);
    eventually("several connections", || Ok(firewall.flows().open.len() > 1))?;
    let second = firewall.flows().open[1];
    firewall.flows().narrow = Some(second);
    let mut round = 0;
    eventually("the client to leave that lane", || {
        round += 1;
        assert_eq!(Objects::new(&round.to_string(), 1, &[MB]).try_put(&rig.client)?[0].status, Status::Saved);
        assert_eq!(count(&objects.try_get(&rig.client)?, Status::Hit), objects.len());
        Ok(!firewall.flows().open.contains(&second))
    })?;
    rig.finish()
}

#[test]
fn one_lane_that_drops_large_packets_only_toward_the_node_fails_no_call() -> Result<()> {
    let (rig, firewalls) = behind_firewalls(Cluster::plan(spec(1))?)?;
    let firewall = &firewalls[0];
    rig.put("large", 4, &[4 * MB])?;
    eventually("several connections", || Ok(firewall.flows().open.len() > 1))?;
    firewall.flows().chokes_next = true;
    let later = Objects::new("later", 1, &[MB]);
    assert_eq!(later.try_put(&rig.client)?[0].status, Status::Saved);
    rig.all_hit(&later)?;
    let choked = firewall.flows().choked.expect("the put took some lane");
    eventually("the client to leave that lane", || Ok(!firewall.flows().open.contains(&choked)))?;
    rig.finish()
}

#[test]
fn a_node_that_heartbeats_but_cannot_be_reached_is_avoided_and_named_until_it_can() -> Result<()> {
    let (rig, firewalls) = behind_firewalls(Cluster::plan(spec(3))?)?;
    let (disk, series) = (rig.disk_of(0)?, Objects::new("block", 0, &[20 * KB]));
    let mut numbers = 0..;
    let mut save = || {
        let object = series.numbered(numbers.next());
        assert_eq!(object.try_put(&rig.client)?[0].status, Status::Saved);
        anyhow::Ok(rig.locate(&object.keys()[0])?.copies[0].namespace)
    };
    let names_it = |status: &ClusterStatus| status.problems.iter().any(|it| it.message.contains(disk.address.as_str()));

    firewalls[0].flows().lost_below = usize::MAX;
    eventually("the warning", || Ok(save()? != disk.id && names_it(&rig.status()?)))?;
    assert!(rig.run(&["status"]).succeeds().contains("is unreachable for some clients"));
    thread::scope(|scope| {
        let saver = scope.spawn(|| (0..100).try_for_each(|_| save().map(drop)));
        // A write that was sent there would hold its grant until the client gave the node up.
        while !saver.is_finished() {
            assert!(rig.status()?.namespaces.iter().all(|it| it.id != disk.id || it.writing == 0));
        }
        saver.join().unwrap()
    })?;

    firewalls[0].forget();
    eventually("a put to land there", || Ok(save()? == disk.id))?;
    rig.wait_for("the warning to go", |status| !names_it(status))?;
    rig.finish()
}

#[test]
fn a_path_that_drops_only_large_packets_is_avoided_and_named_until_it_is_mended() -> Result<()> {
    for drops_large in [[true, true], [false, true], [true, false]] {
        let (rig, firewalls) = behind_firewalls(Cluster::plan(spec(3))?)?;
        let (disk, series) = (rig.disk_of(0)?, Objects::new("block", 0, &[MB / 2]));
        let everywhere = Objects::new("everywhere", 12, &[MB / 2]);
        everywhere.put(&rig.client.with_options(PutOptions { copies: 3, ..PutOptions::default() }))?;
        let mut numbers = 0..;
        // Each call has one try, and so must itself find another way. Says whether the save went to the disk.
        let mut load_and_save = || {
            assert_eq!(count(&everywhere.try_get(&rig.client)?, Status::Hit), everywhere.len());
            let object = series.numbered(numbers.next());
            assert_eq!(object.try_put(&rig.client)?[0].status, Status::Saved);
            anyhow::Ok(rig.locate(&object.keys()[0])?.copies[0].namespace == disk.id)
        };
        let names_it = |status: &ClusterStatus| status.problems.iter().any(|it| it.kind == "disk_unreachable");
        eventually("a put to land there", &mut load_and_save)?;
        let mut only_there = (0..).map(|number| series.numbered([number]));
        let only_there =
            only_there.find(|it| rig.locate(&it.keys()[0]).unwrap().copies[0].namespace == disk.id).unwrap();

        firewalls[0].flows().drops_large = drops_large;
        eventually("the warning", || {
            load_and_save()?;
            only_there.try_get(&rig.client)?;
            Ok(names_it(&rig.status()?))
        })?;
        let printed = rig.run(&["status"]).succeeds();
        assert!(printed.contains(&format!("is unreachable for some clients at {}", disk.address)), "{printed}");
        // New sessions open all the while, and must not be taken for a cure.
        let dialled = firewalls[0].flows().dialled;
        while firewalls[0].flows().dialled < dialled + 3 {
            assert!(!load_and_save()? && names_it(&rig.status()?));
            thread::sleep(Duration::from_millis(50));
        }

        firewalls[0].flows().drops_large = [false; 2];
        eventually("a put to land there again", &mut load_and_save)?;
        rig.wait_for("the warning to go", |status| !names_it(status))?;
        rig.finish()?;
    }
    Ok(())
}

#[test]
fn one_slow_node_cuts_no_prefix_short_while_there_is_time() -> Result<()> {
    let mut cluster = Cluster::plan(spec(4))?;
    cluster.nodes[0].argv.push("--bandwidth=10MB".into());
    let rig = Rig::start(cluster)?;
    let (client, slow, series) =
        (rig.client.with_timeout(PATIENCE), rig.disk_of(0)?.id, Objects::new("b", 0, &[4 * MB]));
    let (mut blocks, mut on_slow) = (0, 0);
    while blocks < 8 || on_slow < 2 {
        let block = series.numbered([blocks]);
        block.put(&client)?;
        on_slow += usize::from(rig.locate(&block.keys()[0])?.copies[0].namespace == slow);
        blocks += 1;
    }
    let (keys, mut buffers) = (series.numbered(0..blocks).keys(), vec![vec![0; 4 * MB]; blocks]);
    for _ in 0..3 {
        assert_eq!(client.load_prefix(&keys, &mut buffers)?, blocks);
    }
    assert!(keys.iter().zip(&buffers).all(|(key, buffer)| Value::new(key.as_bytes(), 0).matches(buffer)));
    rig.finish()
}

#[test]
fn a_lender_reads_its_own_disk_with_no_socket() -> Result<()> {
    let rig = Rig::new(1)?;
    // It stands for the lender's port, and is never started.
    let mut lender = Process::new("lender".into(), Port::free()?, rig.path("lent.disk"), Vec::new());
    let (listen, firewall) = (lender.address.clone(), Firewall::install(&mut lender)?);
    let disk =
        Disk { listen: Some(listen), advertise: Some(lender.address.clone()), ..Disk::new(&lender.data, 64 << 20) };
    let client = Client::new(Config { disk: Some(disk), timeout: PATIENCE, ..Config::new(rig.addresses(), TENANT) })?;
    let objects = Objects::new("own", 12, &[1, 40 * KB, 3 * MB]);
    objects.put(&client)?;

    firewall.flows().lost_below = usize::MAX;
    assert_eq!(count(&objects.try_get(&client)?, Status::Hit), objects.len());
    firewall.flows().lost_below = 0;
    let before = firewall.flows().bytes;
    rig.all_hit(&objects)?;
    assert!(firewall.flows().bytes > before, "the objects are not on the lent disk");
    rig.finish()
}

#[test]
fn a_clients_descriptors_and_threads_stay_bounded_through_failovers_and_restarts() -> Result<()> {
    const NODES: usize = 8;
    let mut rig = Rig::with(Spec { disk_size: 32 << 20, ..spec(NODES) })?;
    let (masters, out) = (rig.masters_flag(), rig.path("history").display().to_string());
    let words = [PROGRAM, "chaos", "load", "--tenants=acme", "--duration=1h", "--masters", &masters, "--out", &out];
    let mut worker = Process::new("worker".into(), Port::free()?, rig.path("worker"), words.map(Into::into).into());
    worker.start()?;
    let (Settings { streams, streams_per_node }, spare) = (Settings::default(), 24);
    for _ in 0..8 {
        rig.wait_for("loads and saves", |status| status.totals.hits > 200 && status.totals.saved > 50)?;
        let used = Resources::of(&worker)?;
        assert!(used.descriptors as usize <= NODES * (1 + streams_per_node) + spare, "{used:?}");
        assert!(used.threads as usize <= streams + spare / 2, "{used:?}");
        rig.primary_process()?.kill();
        rig.nodes.iter_mut().for_each(Process::kill);
        rig.revive()?;
    }
    rig.nodes.iter_mut().for_each(Process::kill);
    eventually("the connections to close", || Ok(Resources::of(&worker)?.descriptors as usize <= spare))?;
    assert!(worker.is_running(), "{}", worker.log_tail(5));
    rig.finish()
}
