//! A master's core thread is held up, as by a long apply or a lock, while its other threads run.

use std::{fs, ptr::null_mut, thread::sleep, time::Duration};

use anyhow::{Context, ensure};
use kvkeep_cluster::Process;

use crate::support::*;

/// Several election timeouts.
const LONG_PAUSE: Duration = Duration::from_millis(1500);

/// The core thread of one of this test's masters, stopped until this is dropped.
struct HeldCore(i32);

#[expect(unsafe_code, reason = "only a debugger's calls can stop one thread of a process")]
impl HeldCore {
    fn of(master: &Process) -> Result<Self> {
        let tasks = fs::read_dir(format!("/proc/{}/task", master.pid().context("it is not running")?))?;
        let is_core = |task: &fs::DirEntry| fs::read(task.path().join("comm")).is_ok_and(|name| name == b"core\n");
        let core = tasks.flatten().find(is_core).context("it has no core thread")?;
        let held = Self(core.file_name().to_string_lossy().parse()?);
        ensure!(held.trace(libc::PTRACE_SEIZE) && held.trace(libc::PTRACE_INTERRUPT), "cannot stop the core thread");
        // SAFETY: the status may be null.
        unsafe { libc::waitpid(held.0, null_mut(), libc::__WALL) };
        Ok(held)
    }

    fn trace(&self, request: libc::c_uint) -> bool {
        // SAFETY: none of the requests made here reads or writes memory.
        unsafe { libc::ptrace(request, self.0, null_mut::<u8>(), null_mut::<u8>()) == 0 }
    }
}

impl Drop for HeldCore {
    fn drop(&mut self) {
        self.trace(libc::PTRACE_DETACH);
    }
}

#[test]
fn a_long_pause_of_the_primary_or_of_both_standbys_causes_no_election() -> Result<()> {
    let rig = Rig::new(1)?;
    let objects = rig.put("old", 4, &[KB])?;
    let epoch = rig.status()?.epoch;
    let [primary, standbys @ ..] = rig.roles()?;
    for paused in [&[primary][..], &standbys] {
        let held = paused.iter().map(|&master| HeldCore::of(&rig.masters[master])).collect::<Result<Vec<_>>>()?;
        sleep(LONG_PAUSE);
        drop(held);
        rig.all_hit(&objects)?;
        rig.put(&format!("after-{paused:?}"), 4, &[KB])?;
        assert_eq!(rig.status()?.epoch, epoch);
    }
    rig.finish()
}

#[test]
fn a_primary_whose_core_thread_is_stuck_is_replaced() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let primary = rig.primary()?;
    let held = HeldCore::of(&rig.masters[primary])?;
    let objects = Objects::new("meanwhile", 4, &[KB]);
    objects.put(&rig.client.with_timeout(kvkeep_cluster::PATIENCE))?;
    rig.all_hit(&objects)?;
    drop(held);
    rig.wait_ready()?;
    rig.finish()
}
