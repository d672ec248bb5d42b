//! Real masters under a small fleet: what must hold at any size. How fast it holds is for `bench fleet`.
//!
//! Those that start hundreds of processes at once would starve other tests, so .config/nextest.toml runs them alone, by name.

use std::{
    path::Path,
    process::Command,
    sync::Barrier,
    thread::{self, sleep},
    time::Duration,
};

use anyhow::Result;
use kvkeep_cluster::{Cluster, Spec, usage::Resources};
use kvkeep_fleet::{
    Findings, Fleet,
    Kind::{Get, Lookup, Put},
    Shape, Stream, Traffic, disk_bytes,
};
use kvkeep_protocol::{
    Epoch,
    admin::{ClusterStatus, NamespaceState},
};
use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_kvkeep");
const RECORDS: u64 = 20_000;
/// Shorter than the shipped one, so that an audit catches a healthy node that went unheard for this long.
const LEASE: Duration = Duration::from_secs(3);

/// Each disk has room for `objects`.
fn shape(nodes: usize, objects: u64) -> Shape {
    kvkeep_cluster::set_program(Path::new(PROGRAM));
    let master_args = ["--lease", "3s", "--snapshot-after", "256KiB"].map(Into::into).into();
    Shape {
        groups: 1,
        records: RECORDS,
        ballast: 0,
        ballast_run: 1,
        ballast_disks: 0,
        masters: 3,
        nodes,
        disks_per_node: 1,
        disk_bytes: disk_bytes(objects),
        clients: 4,
        tls: false,
        masters_dir: None,
        disks_dir: None,
        master_args,
    }
}

fn started(shape: Shape) -> Result<Fleet> {
    let mut fleet = Fleet::start(shape)?;
    fleet.start_nodes(0..fleet.shape.nodes)?;
    fleet.wait_open(Epoch(0))?;
    Ok(fleet)
}

fn traffic(fleet: &Fleet, puts_per_s: f64) -> Traffic {
    fleet.worker.offer(&[Stream::prefixes(Get, 2000.0), Stream::prefixes(Put, puts_per_s)])
}

fn wait_for_hits(fleet: &mut Fleet, traffic: &Traffic) -> Result<()> {
    let hits = || traffic.so_far().of(Get).total().done();
    let before = hits();
    fleet.wait("more hits", |_| Ok(hits() >= before + 100))
}

/// An election is rare and hard to repeat, so a failure shows what the masters said of it.
fn assert_same_primary(fleet: &mut Fleet, before: (usize, Epoch)) -> Result<()> {
    let log = |master: &kvkeep_cluster::Process| {
        let tail = master.log_tail(2000);
        Vec::from_iter(tail.lines().filter(|line| !line.contains("namespace="))).join("\n")
    };
    assert_eq!(fleet.primary()?, before, "{}", Vec::from_iter(fleet.cluster.masters.iter().map(log)).join("\n---\n"));
    Ok(())
}

fn assert_sound(fleet: &mut Fleet, traffic: Traffic) -> Result<()> {
    assert_eq!(traffic.end()?.wrong_bytes, 0);
    assert_eq!(fleet.audit(true)?, Findings::default());
    Ok(())
}

#[test]
fn a_join_storm_and_a_frozen_primary_cost_no_healthy_node_its_keys() -> Result<()> {
    let mut fleet = Fleet::start(shape(220, RECORDS / 32))?;
    fleet.start_nodes(0..20)?;
    fleet.wait_open(Epoch(0))?;
    fleet.worker.fill(RECORDS / 2)?;
    let (objects, (primary, epoch)) = (fleet.status()?.objects, fleet.primary()?);
    let traffic = traffic(&fleet, 0.0);

    fleet.start_nodes(20..220)?;
    fleet.wait_open(Epoch(0))?;
    assert_eq!(fleet.primary()?, (primary, epoch));

    fleet.cluster.masters[primary].freeze();
    sleep(3 * LEASE);
    fleet.wait_open(epoch)?;
    let successor = fleet.primary()?;
    fleet.cluster.masters[primary].wake();
    fleet.wait_caught_up()?;
    wait_for_hits(&mut fleet, &traffic)?;

    let status = fleet.status()?;
    assert_eq!((fleet.primary()?, status.objects), (successor, objects));
    assert!(status.namespaces.iter().all(|namespace| namespace.state == NamespaceState::Open));
    assert_sound(&mut fleet, traffic)
}

#[test]
fn three_join_storms_at_once_cause_no_election() -> Result<()> {
    // At about 28 threads each, all of them take under half of the 32,768 that Linux may allow.
    const NODES: usize = 140;
    let storm = |fleet: &mut Fleet, all_ready: &Barrier| {
        let before = fleet.primary();
        let traffic = traffic(fleet, 0.0);
        all_ready.wait();
        fleet.start_nodes(20..NODES)?;
        fleet.wait_open(Epoch(0))?;
        wait_for_hits(fleet, &traffic)?;
        assert_same_primary(fleet, before?)?;
        assert_sound(fleet, traffic)
    };
    let mut fleets = Vec::new();
    for _ in 0..3 {
        let mut fleet = Fleet::start(shape(NODES, RECORDS / 32))?;
        fleet.start_nodes(0..20)?;
        fleet.wait_open(Epoch(0))?;
        fleet.worker.fill(RECORDS / 2)?;
        fleets.push(fleet);
    }
    let all_ready = Barrier::new(fleets.len());
    thread::scope(|scope| {
        let storms = Vec::from_iter(fleets.iter_mut().map(|fleet| scope.spawn(|| storm(fleet, &all_ready))));
        storms.into_iter().try_for_each(|storm| storm.join().unwrap())
    })
}

#[test]
fn the_expiry_of_a_tenth_of_the_nodes_touches_nothing_else() -> Result<()> {
    let mut fleet = started(shape(40, RECORDS / 32))?;
    fleet.worker.fill(RECORDS / 2)?;
    let (objects, primary, traffic) = (fleet.status()?.objects, fleet.primary()?, traffic(&fleet, 0.0));
    let dormant = |status: &ClusterStatus| {
        Vec::from_iter(
            status.namespaces.iter().filter(|disk| disk.state == NamespaceState::Dormant).map(|disk| disk.id),
        )
    };

    fleet.kill_nodes(0..4);
    fleet.wait_for("four expiries", |status| dormant(status).len() >= 4)?;
    sleep(LEASE);
    wait_for_hits(&mut fleet, &traffic)?;
    let status = fleet.status()?;
    assert_eq!((dormant(&status).len(), fleet.primary()?, status.objects), (4, primary, objects));

    let forgotten = fleet.forget(dormant(&status)[0])?;
    assert_eq!(fleet.status()?.objects, objects - forgotten);
    fleet.start_nodes(0..4)?;
    assert_sound(&mut fleet, traffic)
}

#[test]
fn snapshots_finish_under_puts_and_a_cold_start_loses_nothing() -> Result<()> {
    let mut fleet = started(shape(8, RECORDS / 6))?;
    fleet.worker.fill(RECORDS)?;
    let ((primary, epoch), traffic) = (fleet.primary()?, traffic(&fleet, 4000.0));
    for _ in 0..3 {
        let snapshots = |fleet: &Fleet| fleet.cluster.masters[primary].snapshots().map(|found| found.finished);
        let saved = || traffic.so_far().of(Put).total().done();
        let before = (snapshots(&fleet)?, saved());
        fleet.cluster.masters[primary].ask_for_snapshot();
        fleet.wait("a snapshot", |fleet| Ok(!snapshots(fleet)?.is_subset(&before.0) && saved() > before.1))?;
    }
    assert_eq!(fleet.primary()?, (primary, epoch));
    assert_sound(&mut fleet, traffic)?;

    let objects = fleet.status()?.objects;
    fleet.cluster.masters.iter_mut().for_each(|master| master.kill());
    fleet.cluster.masters.iter_mut().try_for_each(|master| master.start())?;
    fleet.wait_open(epoch)?;
    assert_eq!((fleet.status()?.objects, fleet.audit(true)?), (objects, Findings::default()));
    Ok(())
}

#[test]
fn memory_and_log_level_off_with_a_standby_down_and_it_catches_up() -> Result<()> {
    // Huge pages, and the allocator's delay in giving memory back, would each hide tens of megabytes either way.
    level_off(&["MIMALLOC_ALLOW_THP", "MIMALLOC_PURGE_DELAY"], 12 << 20)
}

#[test]
fn memory_levels_off_with_the_allocator_as_it_is_shipped() -> Result<()> {
    level_off(&[], 64 << 20)
}

fn level_off(turned_off: &[&str], most_growth_bytes: u64) -> Result<()> {
    let mut fleet = Fleet::start_with(shape(8, RECORDS / 4), |master| {
        master.env = turned_off.iter().map(|&name| (name.into(), "0".into())).collect();
    })?;
    fleet.cluster.start_all()?;
    fleet.cluster.wait_ready()?;
    let (primary, _) = fleet.primary()?;
    let standby = (primary + 1) % 3;
    fleet.cluster.masters[standby].kill();

    let mut sizes = Vec::new();
    for _ in 0..20 {
        fleet.worker.restart()?;
        fleet.worker.fill(RECORDS)?;
        assert!(fleet.status()?.objects <= RECORDS * 11 / 10);
        let master = &fleet.cluster.masters[primary];
        sizes.push((Resources::of(master)?.resident_bytes, master.folder_bytes()?));
    }
    // Without a limit, the second half would add 25 MB of records, and 30 MB of log.
    let most = |sizes: &[(u64, u64)]| sizes.iter().fold((0, 0), |most, size| (size.0.max(most.0), size.1.max(most.1)));
    let (early, late) = (most(&sizes[..10]), most(&sizes[10..]));
    println!("memory and log: at most {early:?}, and then {late:?}");
    assert!(late.0 < early.0 + most_growth_bytes && late.1 < early.1 + (12 << 20), "{sizes:?}");
    assert_eq!(fleet.audit(false)?, Findings::default());

    fleet.cluster.masters[standby].start()?;
    fleet.wait_caught_up()?;
    let (objects, epoch) = (fleet.status()?.objects, fleet.primary()?.1);
    fleet.hand_over(standby)?;
    fleet.wait_open(epoch)?;
    assert_eq!((fleet.primary()?.0, fleet.status()?.objects), (standby, objects));
    assert_eq!(fleet.audit(true)?, Findings::default());
    Ok(())
}

#[test]
fn at_the_record_limit_a_new_disk_takes_its_room_from_the_old() -> Result<()> {
    let mut fleet = started(shape(8, RECORDS / 6))?;
    fleet.worker.fill(RECORDS)?;
    // With no budget the old disks decline the lender's puts, which they would take whenever its own sync is slow.
    fleet.cluster.nodes.iter_mut().for_each(|node| node.argv.push("--write-budget=0.000001".into()));
    fleet.start_nodes(0..8)?;
    fleet.start_lenders(1, disk_bytes(RECORDS))?;
    fleet.lenders.as_ref().unwrap().fill(RECORDS / 4)?;
    assert_eq!(fleet.audit(true)?, Findings::default());
    assert!(fleet.status()?.namespaces.iter().any(|disk| disk.owner.is_some() && disk.objects > RECORDS / 8));
    Ok(())
}

#[test]
fn lookups_that_are_never_read_do_not_keep_full_disks_from_taking_puts() -> Result<()> {
    // Room for about 2,700 objects, so it is space that runs out.
    let mut fleet = started(shape(8, 270))?;
    fleet.worker.fill(4000)?;
    assert!(fleet.status()?.totals.evicted > 0);

    // Lookups are always under way. A fixed rate would, on a starved machine, queue in this process ahead of the puts.
    let lone = |kind| Stream { lone: true, ..Stream::flat_out(kind, 16) };
    let traffic = fleet.worker.offer(&[lone(Lookup), Stream::flat_out(Lookup, 8), lone(Put)]);
    let done = |kind| traffic.so_far().of(kind).total().done();
    fleet.wait("the disks to be rewritten twice", |_| Ok(done(Put) >= 6000 && done(Lookup) >= 60_000))?;
    assert_eq!(traffic.end()?.of(Put).total().failed, 0);
    assert_eq!(fleet.audit(true)?, Findings::default());
    Ok(())
}

#[test]
fn descriptors_and_threads_stay_bounded_through_failovers() -> Result<()> {
    let mut fleet = started(shape(100, RECORDS / 64))?;
    fleet.worker.fill(RECORDS)?;
    for _ in 0..4 {
        let ((primary, epoch), traffic) = (fleet.primary()?, traffic(&fleet, 2000.0));
        fleet.cluster.masters[primary].kill();
        fleet.start_nodes(0..50)?;
        fleet.wait_open(epoch)?;
        fleet.cluster.masters[primary].start()?;
        wait_for_hits(&mut fleet, &traffic)?;
        assert_sound(&mut fleet, traffic)?;
    }
    for master in &fleet.cluster.masters {
        let used = Resources::of(master)?;
        assert!(used.descriptors < 104 + 64 && used.threads < 64, "{used:?}");
    }
    Ok(())
}

#[test]
fn masters_short_of_descriptors_keep_their_group_and_recover_unaided() -> Result<()> {
    let mut fleet = Fleet::start_with(shape(200, RECORDS / 32), |master| {
        master.argv.splice(..0, ["sh", "-c", "ulimit -n 160 && exec \"$@\"", "sh"].map(Into::into));
    })?;
    let primary = fleet.primary()?;

    fleet.start_nodes(0..200)?;
    let complains = |master: &kvkeep_cluster::Process| master.log_tail(100).contains("turning connections away");
    fleet.wait("connections to be turned away", |fleet| Ok(fleet.cluster.masters.iter().all(complains)))?;
    fleet.kill_nodes(20..200);
    fleet.wait_open(Epoch(0))?;
    fleet.worker.fill(RECORDS)?;
    assert_same_primary(&mut fleet, primary)?;
    assert_eq!(fleet.audit(true)?, Findings::default());
    Ok(())
}

/// The figures, and whether it succeeded.
fn bench(flags: &str) -> Result<(Value, bool)> {
    let output =
        Command::new(PROGRAM).args(["bench", "fleet"]).args(flags.split_whitespace()).arg("--json").output()?;
    let figures = serde_json::from_slice(&output.stdout);
    Ok((figures.unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr))), output.status.success()))
}

fn small_bench(flags: &str) -> Result<Value> {
    let (small, dir) =
        ("--records 20000 --nodes 4 --disks 3 --clients 8 --load 0.005 --duration 200ms", std::env::temp_dir());
    let (figures, succeeded) = bench(&format!("{small} --disks-dir {} {flags}", dir.display()))?;
    assert!(succeeded, "{figures}");
    Ok(figures)
}

#[test]
fn the_benchmark_gives_every_figure() -> Result<()> {
    let figures = small_bench("--restarts 4")?;
    let is_over = |key: &str, least| figures[key].as_f64().is_some_and(|figure| figure > least);
    let positive = "records bytes_per_record fill_keys_per_s lone_lookup_p99_ms lone_busiest_thread_share all_open_ms \
                    rereport_s cold_start_s";
    for key in positive.split_whitespace() {
        assert!(is_over(key, 0.0), "{key} in {figures}");
    }
    // A rate counts the calls that end within its phase of 200 ms. If none did, the one that began it took as long.
    let figure = |key: &str| figures[key].as_f64().unwrap_or_else(|| panic!("{key} in {figures}"));
    let has_rate = |calls| figure(&format!("{calls}_keys_per_s")) > 0.0 || figure(&format!("{calls}_max_ms")) >= 200.0;
    for calls in ["steady_get", "busy_put", "flat_out_lookup", "killed_get"] {
        assert!(has_rate(calls) && figure(&format!("{calls}_p50_ms")) > 0.0, "{calls} in {figures}");
    }
    let best = figure("busy_put_keys_per_s");
    if best > 0.0 {
        assert!(has_rate("overload_4x_put"), "{figures}");
        let share = figure("overload_4x_put_keys_per_s") / best;
        assert!((figure("overload_4x_share_of_best") - share).abs() < 0.01 * (1.0 + share), "{figures}");
    }
    Ok(())
}

#[test]
fn ballast_fills_the_masters_evicts_and_outlives_failovers() -> Result<()> {
    let figures = small_bench("--ballast 200000 --only ballast,failover,cold")?;
    assert!(figures["records"].as_u64() > Some(200_000), "{figures}");
    assert!(figures["ballast_evicted_keys_per_s"].is_number() && figures["cold_start_s"].is_number(), "{figures}");
    assert!(figures["records_at_end"].as_u64() > Some(200_000), "{figures}");
    Ok(())
}

#[test]
fn the_benchmark_with_one_master_skips_only_what_needs_a_standby() -> Result<()> {
    let figures = small_bench("--masters 1 --only failover,chores,cold")?;
    assert!(figures["forget_pause_ms"].is_number() && figures["cold_start_s"].is_number(), "{figures}");
    assert!(figures["all_open_ms"].is_null() && figures["catch_up_pause_ms"].is_null(), "{figures}");
    Ok(())
}

#[test]
fn a_crowd_gives_figures_for_each_step_of_load() -> Result<()> {
    let small = "--clients 8 --nodes 2 --records 10000 --duration 2s --lead 10s";
    let dir = std::env::temp_dir();
    let (figures, succeeded) = bench(&format!("crowd {small} --steps 0.002,0.002:kill --dir {}", dir.display()))?;
    assert!(succeeded && figures["step_1_packets_per_s"][0].as_u64() > Some(0), "{figures}");
    assert!(figures["step_2_worst_second"].is_number() && figures["step_3_worst_second"].is_null(), "{figures}");
    Ok(())
}

#[test]
fn workers_load_a_running_cluster_and_notice_a_lost_disk() -> Result<()> {
    kvkeep_cluster::set_program(Path::new(PROGRAM));
    let mut cluster = Cluster::start(Spec { nodes: 2, disk_size: disk_bytes(5000), ..Spec::default() })?;
    let (dir, masters) = (cluster.dir().display().to_string(), cluster.masters_flag());
    let load =
        |worker, flags| bench(&format!("load --masters {masters} --worker {worker} --ledger {dir}/{worker} {flags}"));
    let mut filled = 0;
    for worker in 0..2 {
        let (figures, _) = load(worker, "--fill 2048 --duration 1s --gets 2000 --puts 200 --lone 0.5")?;
        // A prefix that is saved only in part is made up for by a whole one.
        let keys = figures["filled_keys"].as_u64().unwrap_or_default();
        assert!((2048..2048 + 32).contains(&keys), "{figures}");
        filled += keys;
        std::fs::write(format!("{dir}/{worker}.json"), figures.to_string())?;
    }
    let (merged, _) = bench(&format!("merge {dir}/0.json {dir}/1.json"))?;
    assert!(merged["filled_keys"] == filled && merged["get_keys_per_s"].as_f64() > Some(0.0), "{merged}");

    let (figures, is_sound) = load(0, "--verify")?;
    assert!(is_sound && figures["verified_keys"].as_u64() > Some(2048), "{figures}");
    cluster.nodes[0].kill();
    cluster.nodes[0].wipe()?;
    let (figures, is_sound) = load(0, "--verify")?;
    assert!(!is_sound && figures["lost"].as_u64() > Some(0), "{figures}");
    Ok(())
}

#[test]
fn the_benchmarks_run_over_several_groups() {
    let run = |flags: &str| {
        let output =
            std::process::Command::new(env!("CARGO_BIN_EXE_kvkeep")).args(flags.split_whitespace()).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap()
    };
    let saves =
        run("bench fleet saves --json --groups 2 --records 100000 --disks 8 --copies 2 --duration 300ms --cold");
    assert!(saves["evicted_copies_per_s"].as_f64() > Some(0.0) && saves["lost_or_wrong"] == 0, "{saves}");
    let fleet =
        run("bench fleet --json --groups 2 --masters 1 --nodes 6 --disks 1 --records 10000 --clients 2 --load 0.01 \
                     --duration 1s --only steady --plaintext");
    assert!(fleet["steady_get_keys_per_s"].as_f64() > Some(0.0) && fleet["lost"] == 0, "{fleet}");
}
