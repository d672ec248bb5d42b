//! Masters and witnesses that are frozen, slow or unable to write.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use kvkeep_cluster::{Cluster, Process};
use kvkeep_net::Admin;

use crate::support::*;

#[test]
fn the_status_names_a_dead_master_beside_a_frozen_one() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let [primary, frozen, _] = rig.roles()?;
    rig.masters[frozen].freeze();
    rig.masters[primary].kill();
    eventually("the wait to show", || Ok(rig.status().is_ok_and(|status| !status.waiting_for.is_empty())))?;
    let status = Admin::connect(&rig.security(), &rig.addresses())?.status(BRIEFLY)?;
    assert!(status.waiting_for.contains(&rig.masters[primary].address));
    rig.masters[frozen].wake();
    rig.revive()?;
    rig.finish()
}

/// Carries one direction of a link, each piece as much later as `delay_ms` says.
fn carry(mut from: TcpStream, mut to: TcpStream, delay_ms: Arc<AtomicU64>) {
    let (sender, receiver) = mpsc::channel::<(Instant, Vec<u8>)>();
    thread::spawn(move || {
        receiver.into_iter().try_for_each(|(due, bytes)| {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            to.write_all(&bytes)
        })
    });
    thread::spawn(move || {
        let mut buffer = [0; 4096];
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            let _ =
                sender.send((Instant::now() + Duration::from_millis(delay_ms.load(Relaxed)), buffer[..length].into()));
        }
    });
}

#[test]
fn a_primary_that_keeps_stalling_confirms_removes_through_a_slow_witness() -> Result<()> {
    let mut cluster = Cluster::plan(as_shipped(1, 1))?;
    let (listener, master) = (TcpListener::bind("127.0.0.1:0")?, cluster.masters[0].address.to_string());
    let argv = &mut cluster.nodes[0].argv;
    let list = argv.iter().position(|word| word == "--masters").expect("a node has a list") + 1;
    argv[list] = listener.local_addr()?.to_string().into();
    let delay_ms = Arc::new(AtomicU64::new(0));
    let delay = delay_ms.clone();
    thread::spawn(move || {
        for (near, far) in
            listener.incoming().flatten().filter_map(|near| Some((near, TcpStream::connect(&master).ok()?)))
        {
            carry(near.try_clone().unwrap(), far.try_clone().unwrap(), delay.clone());
            carry(far, near, delay.clone());
        }
    });
    let mut rig = Rig::start(cluster)?;
    let objects = rig.put("gone", 1, &[KB])?;
    // By steps, so that the node never counts as silent.
    while delay_ms.fetch_add(100, Relaxed) < 1000 {
        thread::sleep(Duration::from_millis(300));
    }
    let client = rig.client.with_timeout(Duration::from_secs(15));
    let mut stall = || {
        rig.masters[0].freeze();
        thread::sleep(Duration::from_millis(350));
        rig.masters[0].wake();
        thread::sleep(Duration::from_secs(1));
    };
    stall();
    thread::scope(|scope| {
        let remove = scope.spawn(|| objects.remove(&client));
        while !remove.is_finished() {
            stall();
        }
        remove.join().expect("it only removes")
    })?;
    rig.all_miss(&objects)?;
    rig.finish()
}

#[test]
fn a_drive_that_takes_no_writes_does_not_hold_up_the_roll_call() -> Result<()> {
    let mut rig = Rig::with(as_shipped(3, 3))?;
    let objects = rig.put("object", 30, &[KB])?;
    let (_, elsewhere) = rig.split(&objects, rig.disk_of(0)?.id)?;
    rig.masters.iter_mut().for_each(Process::kill);
    Rig::limit_writes(&rig.nodes[0], Some(0))?;
    rig.start_all()?;
    rig.all_hit(&elsewhere)
}
