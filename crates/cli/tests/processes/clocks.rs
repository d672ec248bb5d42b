//! One master's wall clock is wrong. It needs libfaketime.

use std::{
    env::consts::ARCH,
    path::Path,
    thread::sleep,
    time::{Duration, Instant},
};

use kvkeep::PutOptions;
use kvkeep_cluster::{Process, Spec};

use crate::support::*;

/// Takes effect when the process next starts.
fn set_clock(process: &mut Process, offset: &str) {
    let library = format!("/usr/lib/{ARCH}-linux-gnu/faketime/libfaketimeMT.so.1");
    assert!(Path::new(&library).exists(), "install libfaketime");
    let settings = [("LD_PRELOAD", library.as_str()), ("FAKETIME", offset), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")];
    process.env = settings.map(|(name, value)| (name.into(), value.into())).into();
}

fn put_for(rig: &Rig, name: &str, seconds: u64) -> Result<Objects> {
    let (objects, ttl) = (Objects::new(name, 10, &[KB]), Some(Duration::from_secs(seconds)));
    objects.put(&rig.client.with_options(PutOptions { ttl, ..PutOptions::default() }))?;
    Ok(objects)
}

fn expire(rig: &Rig, objects: &Objects) -> Result<()> {
    eventually("the expiry", || Ok(count(&objects.try_get(&rig.client)?, Status::Miss) == objects.len()))
}

#[test]
fn a_master_whose_clock_is_an_hour_off_expires_nothing_early_or_late() -> Result<()> {
    for offset in ["+1h", "-1h"] {
        let mut rig = Rig::new(1)?;
        let [right, wrong, _] = rig.roles()?;
        let before = put_for(&rig, "before", 1800)?;
        set_clock(&mut rig.masters[wrong], offset);
        rig.masters[wrong].restart()?;
        rig.wait_ready()?;

        rig.run(&["handover", "--to", rig.masters[wrong].address.as_str()]).succeeds();
        let during = put_for(&rig, "during", 1800)?;
        expire(&rig, &put_for(&rig, "brief", 1)?)?;
        rig.run(&["handover", "--to", rig.masters[right].address.as_str()]).succeeds();
        expire(&rig, &put_for(&rig, "brief again", 1)?)?;
        rig.kill_all();
        rig.revive()?;
        expire(&rig, &put_for(&rig, "brief once more", 1)?)?;
        rig.all_hit(&before)?;
        rig.all_hit(&during)?;
        rig.finish()?;
    }
    Ok(())
}

#[test]
fn the_time_that_every_master_was_off_counts() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let (over, lasting) = (put_for(&rig, "over", 1800)?, put_for(&rig, "lasting", 7200)?);
    rig.kill_all();
    rig.masters.iter_mut().for_each(|master| set_clock(master, "+1h"));
    rig.revive()?;
    rig.all_miss(&over)?;
    rig.all_hit(&lasting)?;
    rig.finish()
}

#[test]
fn a_pause_of_every_master_is_counted_once() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let (objects, saved) = (put_for(&rig, "lasting", 24)?, Instant::now());
    let [primary, first, second] = rig.roles()?;
    rig.masters.iter_mut().for_each(Process::freeze);
    sleep(Duration::from_secs(12));
    rig.masters[primary].wake();
    sleep(Duration::from_secs(1));
    [first, second].into_iter().for_each(|standby| rig.masters[standby].wake());
    expire(&rig, &objects)?;
    assert!(saved.elapsed() >= Duration::from_secs(20), "they expired after {:?}", saved.elapsed());
    rig.finish()
}

#[test]
fn a_jump_of_every_clock_on_a_sole_masters_machine_expires_nothing() -> Result<()> {
    let mut rig = Rig::with(Spec { masters: 1, ..spec(1) })?;
    let lasting = put_for(&rig, "lasting", 1800)?;
    rig.kill_all();
    rig.processes().for_each(|process| set_clock(process, "+2h"));
    rig.revive()?;
    expire(&rig, &put_for(&rig, "brief", 1)?)?;
    rig.all_hit(&lasting)?;
    rig.finish()
}

#[test]
#[ignore = "needs root, to give the master another boot's id"]
fn as_root_a_sole_master_counts_the_time_of_a_reboot_only_if_a_node_agrees() -> Result<()> {
    let mut rig = Rig::with(Spec { masters: 1, ..spec(1) })?;
    let (over, lasting) = (put_for(&rig, "over", 1800)?, put_for(&rig, "lasting", 7200)?);
    rig.kill_all();
    let id = rig.path("boot_id");
    std::fs::write(&id, "another")?;
    let reboot = format!("mount --bind '{}' /proc/sys/kernel/random/boot_id && exec \"$@\"", id.display());
    rig.masters[0].argv.splice(..0, ["unshare", "--mount", "sh", "-c", &reboot, "sh"].map(Into::into));
    set_clock(&mut rig.masters[0], "+1000d");
    set_clock(&mut rig.nodes[0], "+1h");
    rig.revive()?;
    rig.all_miss(&over)?;
    rig.all_hit(&lasting)?;
    rig.finish()
}
