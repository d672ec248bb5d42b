//! Some of a master's threads are held up, as by a long apply, a lock or a CPU's interrupts, while the others run.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    ptr::null_mut,
    thread::{self, sleep},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use kvkeep_cluster::Process;

use crate::support::*;

/// Several election timeouts.
const LONG_PAUSE: Duration = Duration::from_millis(1500);

/// A thread of one of this test's masters, stopped until this is dropped.
struct Held(i32);

fn threads_named(master: &Process, name: &str) -> Result<Vec<PathBuf>> {
    let tasks = fs::read_dir(format!("/proc/{}/task", master.pid().context("it is not running")?))?;
    let is_named = |task: &PathBuf| fs::read_to_string(task.join("comm")).is_ok_and(|it| it.trim_end() == name);
    Ok(tasks.flatten().map(|task| task.path()).filter(is_named).collect())
}

#[expect(unsafe_code, reason = "only a debugger's calls can stop one thread of a process")]
impl Held {
    /// The first of that name.
    fn of(master: &Process, name: &str) -> Result<Self> {
        let task =
            threads_named(master, name)?.into_iter().next().with_context(|| format!("it has no {name} thread"))?;
        let held = Self(task.file_name().context("no id")?.to_string_lossy().parse()?);
        ensure!(held.trace(libc::PTRACE_SEIZE) && held.trace(libc::PTRACE_INTERRUPT), "cannot stop the {name} thread");
        // SAFETY: the status may be null.
        unsafe { libc::waitpid(held.0, null_mut(), libc::__WALL) };
        Ok(held)
    }

    fn trace(&self, request: libc::c_uint) -> bool {
        // SAFETY: none of the requests made here reads or writes memory.
        unsafe { libc::ptrace(request, self.0, null_mut::<u8>(), null_mut::<u8>()) == 0 }
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.trace(libc::PTRACE_DETACH);
    }
}

#[test]
fn a_long_pause_of_the_primary_or_of_both_standbys_causes_no_election() -> Result<()> {
    pause_and_see_no_election(&["core"])
}

#[test]
fn a_long_pause_of_the_thread_of_the_links_causes_no_election() -> Result<()> {
    pause_and_see_no_election(&["peer"])
}

#[test]
fn a_long_pause_of_every_thread_that_may_share_one_cpu_causes_no_election() -> Result<()> {
    pause_and_see_no_election(&["pulse", "core", "peer"])
}

#[test]
fn the_threads_that_repeat_heartbeats_share_no_cpu() -> Result<()> {
    let rig = Rig::new(1)?;
    let cpus = |task: &Path| -> Result<BTreeSet<usize>> {
        let status = fs::read_to_string(task.join("status"))?;
        let mask = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed:")).context("no mask")?;
        let digits = mask.chars().rev().filter_map(|digit| digit.to_digit(16)).enumerate();
        Ok(digits
            .flat_map(|(at, bits)| (0..4).filter(move |bit| bits >> bit & 1 == 1).map(move |bit| 4 * at + bit))
            .collect())
    };
    let [one, other] = &threads_named(&rig.masters[0], "pulse")?[..] else { bail!("there are not two") };
    let (one, other, all) = (cpus(one)?, cpus(other)?, cpus("/proc/self".as_ref())?);
    assert!(one.is_disjoint(&other) || all.len() == 1, "{one:?} and {other:?}");
    assert_eq!(&one | &other, all);
    rig.finish()
}

fn pause_and_see_no_election(threads: &[&str]) -> Result<()> {
    let rig = Rig::new(1)?;
    let objects = rig.put("old", 4, &[KB])?;
    let epoch = rig.status()?.epoch;
    let [primary, standbys @ ..] = rig.roles()?;
    for paused in [&[primary][..], &standbys] {
        let each = paused.iter().flat_map(|&master| threads.iter().map(move |name| (master, name)));
        let held = each.map(|(master, name)| Held::of(&rig.masters[master], name)).collect::<Result<Vec<_>>>()?;
        sleep(LONG_PAUSE);
        drop(held);
        rig.all_hit(&objects)?;
        rig.put(&format!("after-{paused:?}"), 4, &[KB])?;
        assert_eq!(rig.status()?.epoch, epoch);
    }
    rig.finish()
}

/// For 2 s after a pause a remove that misses may wait for two entries, and after them for one.
#[test]
fn removes_that_miss_on_either_side_of_the_end_of_a_thaw_are_both_answered() -> Result<()> {
    let rig = Rig::new(1)?;
    rig.put("old", 1, &[KB])?;
    let client = rig.new_client()?;
    let remove = || client.remove("absent");
    assert_eq!(remove()?.status, kvkeep::Status::Miss);
    let paused = Held::of(&rig.masters[rig.primary()?], "core")?;
    sleep(Duration::from_millis(600));
    drop(paused);
    sleep(Duration::from_millis(1600));
    let logs = rig.masters.iter().map(|master| Held::of(master, "log")).collect::<Result<Vec<_>>>()?;
    thread::scope(|scope| -> Result<()> {
        let first = scope.spawn(remove);
        sleep(Duration::from_millis(550));
        let second = scope.spawn(remove);
        sleep(Duration::from_millis(100));
        drop(logs);
        for call in [first, second] {
            assert_eq!(call.join().unwrap()?.status, kvkeep::Status::Miss);
        }
        Ok(())
    })?;
    rig.finish()
}

#[test]
fn a_primary_whose_core_thread_is_stuck_is_replaced() -> Result<()> {
    stick_and_see_it_replaced("core")
}

#[test]
fn a_primary_whose_links_are_stuck_is_replaced() -> Result<()> {
    stick_and_see_it_replaced("peer")
}

#[test]
fn a_primary_whose_links_run_only_for_moments_is_replaced() -> Result<()> {
    stutter_and_see_it_replaced("peer", LONG_PAUSE)
}

#[test]
fn a_primary_whose_core_thread_runs_only_for_moments_is_replaced() -> Result<()> {
    stutter_and_see_it_replaced("core", Duration::from_millis(2500))
}

fn stutter_and_see_it_replaced(thread: &str, pause: Duration) -> Result<()> {
    let mut rig = Rig::new(1)?;
    let (objects, primary, epoch) = (rig.put("old", 4, &[KB])?, rig.primary()?, rig.status()?.epoch);
    for _ in 0..5 {
        let held = Held::of(&rig.masters[primary], thread)?;
        sleep(pause);
        drop(held);
        sleep(Duration::from_millis(5));
    }
    rig.wait_ready()?;
    assert!(rig.status()?.epoch > epoch);
    rig.all_hit(&objects)?;
    rig.finish()
}

fn stick_and_see_it_replaced(thread: &str) -> Result<()> {
    let mut rig = Rig::new(1)?;
    let primary = rig.primary()?;
    let held = Held::of(&rig.masters[primary], thread)?;
    let objects = Objects::new("meanwhile", 4, &[KB]);
    objects.put(&rig.client.with_timeout(kvkeep_cluster::PATIENCE))?;
    rig.all_hit(&objects)?;
    drop(held);
    rig.wait_ready()?;
    rig.finish()
}

#[test]
fn a_drain_beside_slow_logs_cuts_no_prefix_short_at_a_standby() -> Result<()> {
    let rig = Rig::with(crowded(spec(4)))?;
    let objects = rig.put("drained", 100, &[KB])?;
    let (disk, keys, client) = (rig.disk_of(0)?, objects.keys(), rig.client.with_timeout(kvkeep_cluster::PATIENCE));
    rig.split(&objects, disk.id)?;
    thread::scope(|scope| {
        let drain = scope.spawn(|| rig.run(&["drain", &disk.id.to_string()]).succeeds());
        while !drain.is_finished() {
            let held = rig.masters.iter().map(|master| Held::of(master, "log")).collect::<Result<Vec<_>>>()?;
            for _ in 0..10 {
                sleep(Duration::from_millis(10));
                assert_eq!(client.match_prefix(&keys)?, keys.len());
            }
            drop(held);
            // Long enough for one sync, and seldom for the next.
            sleep(Duration::from_micros(200));
        }
        anyhow::Ok(())
    })?;
    rig.all_hit(&objects)?;
    rig.finish()
}

#[test]
fn forgetting_an_empty_disk_beside_slow_logs_cuts_no_prefix_short_at_a_standby() -> Result<()> {
    let mut rig = Rig::with(crowded(spec(4)))?;
    let disk = rig.disk_of(0)?.id;
    rig.run(&["drain", &disk.to_string()]).succeeds();
    rig.nodes[0].stop();
    rig.wait_state(disk, kvkeep_protocol::admin::NamespaceState::Dormant)?;
    let objects = rig.put("elsewhere", 20, &[KB])?;
    rig.all_hit(&objects)?;
    let (keys, client) = (objects.keys(), rig.client.with_timeout(kvkeep_cluster::PATIENCE));
    thread::scope(|scope| {
        let _held = rig.masters.iter().map(|master| Held::of(master, "log")).collect::<Result<Vec<_>>>()?;
        scope.spawn(|| rig.run(&["forget", &disk.to_string()]).succeeds());
        for _ in 0..100 {
            sleep(Duration::from_millis(10));
            assert_eq!(client.match_prefix(&keys)?, keys.len());
        }
        anyhow::Ok(())
    })?;
    rig.all_hit(&objects)?;
    rig.finish()
}

/// B377.
#[test]
fn a_forget_that_waits_for_the_logs_cuts_no_prefix_whose_blocks_have_other_copies() -> Result<()> {
    let mut rig = Rig::with(crowded(spec(3)))?;
    let (objects, disk) = (Objects::new("block", 50, &[KB]), rig.disk_of(0)?.id);
    objects.put(&rig.client.with_options(kvkeep::PutOptions { copies: 3, ..Default::default() }))?;
    // Each chooses a master for its lookups.
    let clients = (0..6).map(|_| rig.new_client()).collect::<Result<Vec<_>>>()?;
    rig.nodes[0].kill();
    rig.wait_state(disk, Dormant)?;
    let match_all = || -> Result<BTreeSet<_>> {
        sleep(Duration::from_millis(100));
        clients.iter().map(|client| Ok(client.match_prefix(&objects.keys())?)).collect()
    };
    eventually("every master to know of that", || Ok(match_all()? == [50].into()))?;
    let logs = rig.masters.iter().map(|master| Held::of(master, "log")).collect::<Result<Vec<_>>>()?;
    thread::scope(|scope| -> Result<()> {
        scope.spawn(|| rig.run(&["forget", &disk.to_string()]).succeeds());
        let lengths = (0..8).map(|_| match_all()).collect::<Result<BTreeSet<_>>>();
        drop(logs);
        assert_eq!(lengths?, [[50].into()].into());
        Ok(())
    })?;
    rig.finish()
}
