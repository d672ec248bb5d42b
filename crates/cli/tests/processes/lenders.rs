//! Clients that lend a disk restart, die and freeze, and their objects stay.

use std::thread;

use kvkeep::{Client, Config, Disk};
use kvkeep_cluster::{Cluster, Process};
use kvkeep_protocol::{NamespaceId, limits::REPORT_PAGE, mount::NodeMessage};

use crate::support::*;

/// A lender whose disk holds all of its objects. The node is down meanwhile, or it would take them whenever a sync is slow.
fn full_lender(rig: &mut Rig, count: usize) -> Result<(Process, Objects, NamespaceId)> {
    rig.nodes[0].kill();
    let (lender, lent) = rig.lender("worker", count)?;
    rig.revive()?;
    let disk = rig.locate(&lent.keys()[0])?.copies[0].namespace;
    assert_eq!(rig.wait_state(disk, Open)?.objects, count as u64);
    Ok((lender, lent, disk))
}

/// Other clients' puts go to the node, since the lender's disk may be away.
fn behind_a_switchboard() -> Result<(Rig, Switchboard)> {
    let mut cluster = Cluster::plan(spec(1))?;
    let board = Switchboard::install(&mut cluster)?;
    Ok((Rig::start(cluster)?, board))
}

fn hold_last_page(board: &Switchboard, disk: NamespaceId) {
    board.hold(move |from, message| {
        from == disk
            && match message {
                NodeMessage::Digests { ranges, .. } => ranges.last().is_some_and(|range| range.last.0 == u64::MAX),
                _ => matches!(message, NodeMessage::Report { next: None, .. }),
            }
    });
}

#[test]
fn a_lender_killed_within_its_lease_and_again_mid_report_keeps_100_000_keys() -> Result<()> {
    let (mut rig, board) = behind_a_switchboard()?;
    let (mut lender, lent, disk) = full_lender(&mut rig, 100_000)?;
    let load = Load::start(&rig)?;

    hold_last_page(&board, disk);
    lender.restart()?;
    board.wait_holding(1)?;
    let interrupted = rig.wait_state(disk, Quarantined)?;
    lender.kill();
    board.hold_no_more();
    lender.start()?;
    assert!(rig.wait_state(disk, Open)?.generation > interrupted.generation);
    // The dead instance's last page arrives late, and then both earlier leases end.
    board.release();
    thread::sleep(2 * LEASE);

    let loaded = load.end_intact(&rig)?;
    rig.all_hit(&lent)?;
    let status = rig.wait_for("a primary", |_| true)?;
    assert_eq!(status.namespaces.iter().map(|disk| disk.objects).sum::<u64>(), status.objects);
    assert!(rig.wait_state(disk, Open)?.objects >= 100_000 && status.objects as usize >= 100_000 + loaded.len());
    rig.finish()
}

#[test]
fn a_report_that_the_primary_dies_in_is_made_again() -> Result<()> {
    let (mut rig, board) = behind_a_switchboard()?;
    let (mut lender, lent, disk) = full_lender(&mut rig, REPORT_PAGE + 1000)?;
    let load = Load::start(&rig)?;

    hold_last_page(&board, disk);
    lender.restart()?;
    board.wait_holding(1)?;
    board.hold_no_more();
    rig.primary_process()?.kill();

    rig.all_hit(&lent)?;
    load.end_intact(&rig)?;
    rig.finish()
}

fn with_only_a_witness() -> Result<Rig> {
    let mut cluster = kvkeep_cluster::Cluster::plan(spec(0))?;
    cluster.plan_witness(kvkeep_cluster::Port::free()?);
    Rig::start(cluster)
}

#[test]
fn a_report_replaces_the_old_instances_entries() -> Result<()> {
    let rig = with_only_a_witness()?;
    let (path, copy) = (rig.path("lent.disk"), rig.path("older.disk"));
    let lend =
        || Client::new(Config { disk: Some(Disk::new(&path, 32 << 20)), ..Config::new(rig.addresses(), TENANT) });
    let [kept, removed, lost] = ["kept", "removed", "lost"].map(|name| Objects::new(name, 100, &[10 * KB]));

    let first = lend()?;
    kept.put(&first)?;
    removed.put(&first)?;
    kvkeep_cluster::copy_data(&path, &copy)?;
    lost.put(&first)?;
    removed.remove(&first)?;
    first.close();
    kvkeep_cluster::copy_data(&copy, &path)?;

    let second = lend()?;
    assert_eq!(kept.hits(&second)?, kept);
    rig.all_miss(&removed)?;
    // The older copy is another disk, and the original keeps its records in case it returns.
    assert_eq!(count(&lost.try_get(&second)?, kvkeep::Status::Unavailable), lost.len());
    assert_eq!(rig.status()?.objects, 200);
    lost.version(1).put(&second)?;
    rig.all_hit(&lost.version(1))?;
    rig.finish()
}

#[test]
fn a_lender_frozen_past_its_lease_wakes_warm() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let (mut lender, lent, disk) = full_lender(&mut rig, 1000)?;
    let load = Load::start(&rig)?;

    lender.freeze();
    rig.wait_state(disk, Dormant)?;
    load.goes_on()?;
    lender.wake();

    let woke = rig.all_hit(&lent);
    woke.inspect_err(|_| eprintln!("--- the lender, with exit {:?}\n{}", lender.exit_status(), lender.log_tail(25)))?;
    load.end_intact(&rig)?;
    rig.finish()
}

#[test]
fn an_old_instance_that_was_only_frozen_changes_nothing_when_it_wakes() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let (mut old, lent, disk) = full_lender(&mut rig, 1000)?;
    let before = rig.wait_state(disk, Open)?;

    // A frozen process keeps its lock, so its successor can only run on a copy, as after a machine's migration.
    old.freeze();
    let lend =
        |path| Client::new(Config { disk: Some(Disk::new(path, 1 << 20)), ..Config::new(rig.addresses(), TENANT) });
    assert!(lend(old.data.clone()).err().unwrap().to_string().contains("locked"));
    old.save_copy(&rig.path("moved.disk"))?;
    forge_stamp(&rig.path("moved.disk"))?;
    let successor = lend(rig.path("moved.disk"))?;
    let load = Load::through(successor.clone())?;
    let taken_over = rig.wait_state(disk, Open)?;
    assert!(taken_over.generation > before.generation);

    old.wake();
    thread::sleep(2 * LEASE);
    assert_eq!(rig.wait_state(disk, Open)?.address, taken_over.address);
    rig.all_hit(&lent)?;
    load.end_intact(&rig)?;
    rig.finish()
}

#[test]
fn a_lender_whose_disk_has_stopped_for_good_puts_on_a_node() -> Result<()> {
    let (ours, theirs) = (Rig::with(spec(1))?, Rig::with(Spec { masters: 1, ..spec(1) })?);
    let lend = |rig: &Rig| {
        let disk = Some(Disk::new(ours.path("lent.disk"), 16 << 20));
        Client::new(Config { disk, ..Config::new(rig.addresses(), TENANT) })
    };
    let objects = Objects::new("key", 5, &[KB]);
    objects.version(7).put(&lend(&theirs)?)?;

    objects.put(&lend(&ours)?)?;
    assert_eq!(ours.status()?.namespaces.len(), 1);
    ours.all_hit(&objects)?;
    theirs.finish()?;
    ours.finish()
}

#[test]
fn many_lenders_restart_at_once() -> Result<()> {
    let rig = with_only_a_witness()?;
    let mut workers = (0..12).map(|index| rig.lender(&format!("worker{index}"), 500)).collect::<Result<Vec<_>>>()?;
    let load = Load::start(&rig)?;
    workers.iter_mut().for_each(|(process, _)| process.kill());
    workers.iter_mut().try_for_each(|(process, _)| process.start())?;
    thread::sleep(LEASE + LEASE / 2);

    workers.iter().try_for_each(|(_, lent)| rig.all_hit(lent))?;
    load.end_intact(&rig)?;
    assert_eq!(rig.status()?.namespaces.len(), 12);
    rig.finish()
}
