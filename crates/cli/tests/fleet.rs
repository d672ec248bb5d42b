//! Real masters under a small bodiless fleet: what must hold at any size. How fast it holds is for `bench fleet`.
//!
//! The fleet's nodes are tasks of this process. Beside the other process tests their heartbeats left up to a second late,
//! and on a busy machine their leases really ran out, so these tests have a program to themselves.

use std::{path::Path, process::Command, sync::Arc, thread::sleep, time::Duration};

use anyhow::Result;
use kvkeep_cluster::usage::Resources;
use kvkeep_fleet::{Findings, Fleet, Load, Shape, Stream};
use kvkeep_protocol::{Epoch, admin::NamespaceState};

const PROGRAM: &str = env!("CARGO_BIN_EXE_kvkeep");
const RECORDS: u64 = 20_000;
const LEASE: Duration = Duration::from_secs(3);

fn shape(nodes: usize) -> Shape {
    kvkeep_cluster::set_program(Path::new(PROGRAM));
    // The long election timeout keeps a starved test machine from causing failovers that the tests would blame on load.
    let master_args =
        ["--lease", "3s", "--snapshot-after", "256KiB", "--election-timeout", "2s"].map(Into::into).into();
    Shape {
        records: RECORDS,
        masters: 3,
        nodes,
        clients: 16,
        disk_bytes: 1 << 40,
        scratch: None,
        tls: false,
        master_args,
    }
}

fn started(shape: Shape) -> Result<Fleet> {
    let mut fleet = Fleet::start(shape)?;
    fleet.mount(fleet.nodes());
    fleet.wait_open(Epoch(0))?;
    Ok(fleet)
}

fn traffic(fleet: &Fleet, puts_per_s: f64) -> Arc<Load> {
    let puts = if puts_per_s > 0.0 { Stream::per_second(puts_per_s, 4) } else { Stream::default() };
    fleet.set_load(Load::new(Stream::per_second(2000.0, 8), puts))
}

fn wait_for_hits(fleet: &mut Fleet, load: &Load) -> Result<()> {
    let before = load.total().hits;
    fleet.wait("more hits", |_| Ok(load.total().hits >= before + 100))
}

fn assert_sound(fleet: &mut Fleet, load: &Load) -> Result<()> {
    assert_eq!(fleet.audit()?, Findings::default());
    assert_eq!((load.total().wrong, fleet.false_expiries()), (0, 0));
    Ok(())
}

#[test]
fn a_join_storm_and_a_frozen_primary_cost_no_healthy_node_its_keys() -> Result<()> {
    let mut fleet = Fleet::start(shape(220))?;
    fleet.mount(0..20);
    fleet.wait_open(Epoch(0))?;
    fleet.save(RECORDS / 2)?;
    let (objects, (primary, epoch)) = (fleet.status()?.objects, fleet.primary()?);
    let load = traffic(&fleet, 0.0);

    fleet.mount(20..220);
    fleet.wait_open(Epoch(0))?;
    assert_eq!(fleet.primary()?, (primary, epoch));

    fleet.cluster.masters[primary].freeze();
    sleep(3 * LEASE);
    fleet.wait_open(epoch)?;
    let successor = fleet.primary()?;
    fleet.cluster.masters[primary].wake();
    fleet.wait_caught_up()?;
    wait_for_hits(&mut fleet, &load)?;

    let status = fleet.status()?;
    assert_eq!((fleet.primary()?, status.objects), (successor, objects));
    assert!(status.namespaces.iter().all(|namespace| namespace.state == NamespaceState::Open));
    assert_sound(&mut fleet, &load)
}

#[test]
fn the_expiry_of_a_tenth_of_the_nodes_touches_nothing_else() -> Result<()> {
    let mut fleet = started(shape(40))?;
    fleet.save(RECORDS / 2)?;
    let (objects, primary, load) = (fleet.status()?.objects, fleet.primary()?, traffic(&fleet, 0.0));
    let dormant = |fleet: &mut Fleet| {
        Ok(fleet.status()?.namespaces.iter().filter(|namespace| namespace.state == NamespaceState::Dormant).count())
    };

    fleet.kill_members(0..4);
    fleet.wait_slowly("four expiries", |fleet| dormant(fleet).map(|dormant| dormant >= 4))?;
    sleep(LEASE);
    wait_for_hits(&mut fleet, &load)?;
    assert_eq!((dormant(&mut fleet)?, fleet.primary()?, fleet.status()?.objects), (4, primary, objects));

    fleet.forget(0)?;
    assert_eq!(fleet.status()?.objects, objects - fleet.copies(0..1));
    assert_sound(&mut fleet, &load)
}

#[test]
fn snapshots_finish_under_puts_and_a_cold_start_loses_nothing() -> Result<()> {
    let mut fleet = started(shape(8))?;
    fleet.save(RECORDS)?;
    let ((primary, epoch), load) = (fleet.primary()?, traffic(&fleet, 4000.0));
    for _ in 0..3 {
        let snapshots = |fleet: &Fleet| fleet.cluster.masters[primary].snapshots().map(|found| found.finished);
        let (before, saved) = (snapshots(&fleet)?, load.total().saved);
        fleet.cluster.masters[primary].ask_for_snapshot();
        fleet.wait("a snapshot", |fleet| Ok(!snapshots(fleet)?.is_subset(&before) && load.total().saved > saved))?;
    }
    assert_eq!(fleet.primary()?, (primary, epoch));
    assert_sound(&mut fleet, &load)?;

    let objects = fleet.status()?.objects;
    fleet.cluster.kill_all();
    fleet.cluster.start_all()?;
    fleet.wait_open(epoch)?;
    fleet.note_evictions()?;
    assert_eq!(fleet.status()?.objects, objects);
    assert_sound(&mut fleet, &load)
}

#[test]
fn memory_and_log_level_off_with_a_standby_down_and_it_catches_up() -> Result<()> {
    let mut fleet = started(shape(8))?;
    // Huge pages, and the allocator's delay in giving memory back, would each hide tens of megabytes either way.
    fleet.cluster.stop_all();
    for master in &mut fleet.cluster.masters {
        master.env = ["MIMALLOC_ALLOW_THP", "MIMALLOC_PURGE_DELAY"].map(|name| (name.into(), "0".into())).into();
    }
    fleet.cluster.start_all()?;
    fleet.cluster.wait_ready()?;
    let (primary, _) = fleet.primary()?;
    let standby = (primary + 1) % 3;
    fleet.cluster.masters[standby].kill();

    let mut sizes = Vec::new();
    for _ in 0..20 {
        fleet.restart_members(fleet.clients(), false);
        fleet.save(RECORDS)?;
        assert!(fleet.status()?.objects <= RECORDS * 11 / 10);
        let master = &fleet.cluster.masters[primary];
        sizes.push((Resources::of(master)?.resident_bytes, master.folder_bytes()?));
    }
    // Without a limit, the second half would add 25 MB of records, and 30 MB of log.
    let most = |sizes: &[(u64, u64)]| sizes.iter().fold((0, 0), |most, size| (size.0.max(most.0), size.1.max(most.1)));
    let (early, late) = (most(&sizes[..10]), most(&sizes[10..]));
    assert!(late.0 < early.0 + (12 << 20) && late.1 < early.1 + (12 << 20), "{sizes:?}");
    assert_eq!(fleet.audit()?, Findings::default());

    fleet.cluster.masters[standby].start()?;
    fleet.note_evictions()?;
    let (objects, epoch) = (fleet.status()?.objects, fleet.primary()?.1);
    fleet.hand_over(standby)?;
    fleet.wait_open(epoch)?;
    assert_eq!((fleet.primary()?.0, fleet.status()?.objects), (standby, objects));
    assert_eq!(fleet.audit()?, Findings::default());
    Ok(())
}

#[test]
fn at_the_record_limit_a_new_disk_takes_its_room_from_the_old() -> Result<()> {
    let mut fleet = started(shape(8))?;
    fleet.save(RECORDS)?;
    let lender = fleet.clients().start;
    fleet.mount(lender..lender + 1);
    fleet.wait_open(Epoch(0))?;
    fleet.fill(1, RECORDS / 4)?;
    assert_eq!(fleet.audit()?, Findings::default());
    assert!(fleet.copies(lender..lender + 1) > RECORDS / 8);
    Ok(())
}

#[test]
fn lookups_that_are_never_read_do_not_keep_full_disks_from_taking_puts() -> Result<()> {
    // Room for about 2,700 objects, so it is space that runs out.
    let mut fleet = started(Shape { disk_bytes: 4 << 30, ..shape(8) })?;
    fleet.save(4000)?;
    assert!(fleet.status()?.totals.evicted > 0);

    let load = fleet.set_load(Load::new(Stream::per_second(50_000.0, 1024), Stream::flat_out(4, 4)));
    fleet.wait("the disks to be rewritten twice", |_| Ok(load.total().saved >= 6000 && load.total().hits >= 6000))?;
    assert_sound(&mut fleet, &load)?;
    assert_eq!(load.total().unsaved, 0);
    Ok(())
}

#[test]
fn descriptors_and_threads_stay_bounded_through_failovers() -> Result<()> {
    let mut fleet = started(shape(100))?;
    fleet.save(RECORDS)?;
    for _ in 0..4 {
        let ((primary, epoch), load) = (fleet.primary()?, traffic(&fleet, 2000.0));
        fleet.cluster.masters[primary].kill();
        fleet.mount(0..50);
        fleet.wait_open(epoch)?;
        fleet.cluster.masters[primary].start()?;
        wait_for_hits(&mut fleet, &load)?;
        assert_sound(&mut fleet, &load)?;
    }
    for master in &fleet.cluster.masters {
        let used = Resources::of(master)?;
        assert!(used.descriptors < 116 + 64 && used.threads < 64, "{used:?}");
    }
    Ok(())
}

#[test]
fn masters_short_of_descriptors_keep_their_group_and_recover_unaided() -> Result<()> {
    let mut fleet = Fleet::start(shape(200))?;
    fleet.cluster.stop_all();
    for master in &mut fleet.cluster.masters {
        master.argv.splice(..0, ["sh", "-c", "ulimit -n 160 && exec \"$@\"", "sh"].map(Into::into));
    }
    fleet.cluster.start_all()?;
    fleet.cluster.wait_ready()?;
    let primary = fleet.primary()?;

    fleet.mount(fleet.nodes());
    let complains = |master: &kvkeep_cluster::Process| master.log_tail(100).contains("turning connections away");
    fleet.wait("connections to be turned away", |fleet| Ok(fleet.cluster.masters.iter().all(complains)))?;
    fleet.kill_members(20..200);
    fleet.wait_open(Epoch(0))?;
    fleet.save(RECORDS)?;
    assert_eq!((fleet.primary()?, fleet.audit()?), (primary, Findings::default()));
    Ok(())
}

fn bench(flags: &str) -> Result<serde_json::Value> {
    let output = Command::new(PROGRAM).args(["bench", "fleet", "--json"]).args(flags.split(' ')).output()?;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(serde_json::from_slice(&output.stdout)?)
}

#[test]
fn the_benchmark_gives_every_figure() -> Result<()> {
    let figures = bench("--records 20000 --nodes 20 --clients 40 --restarts 10 --load 0.005 --duration 200ms")?;
    let positive = "records bytes_per_record lookup_p99_ms puts_per_s lookups_per_s first_hit_ms all_open_ms \
                    rereport_s cold_start_s";
    for key in positive.split_whitespace() {
        assert!(figures[key].as_f64().is_some_and(|figure| figure > 0.0), "{key} in {figures}");
    }
    assert_eq!((&figures["lost"], &figures["overlaps"]), (&0.into(), &0.into()));
    Ok(())
}

#[test]
fn the_benchmark_with_one_master_skips_only_what_needs_a_standby() -> Result<()> {
    let figures =
        bench("--masters 1 --only failover,chores,cold --records 20000 --nodes 20 --clients 40 --load 0.005")?;
    assert!(figures["forget_pause_ms"].is_number() && figures["cold_start_s"].is_number(), "{figures}");
    assert!(figures["first_hit_ms"].is_null() && figures["catch_up_pause_ms"].is_null(), "{figures}");
    Ok(())
}

#[test]
fn real_nodes_keep_every_byte_through_failovers_and_remounts() -> Result<()> {
    let figures = bench("--real --nodes 8")?;
    assert!(figures["records"].as_u64() >= Some(400), "{figures}");
    for key in ["lost", "overlaps", "wrong_bytes"] {
        assert_eq!(figures[key], 0, "{figures}");
    }
    Ok(())
}
