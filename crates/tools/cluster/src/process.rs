//! One process, and the faults that can befall it. Dropping it kills it.

use std::{
    ffi::OsString,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use kvkeep_protocol::Address;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use crate::{Port, files, spawn_tied};

/// How long a process gets to obey SIGTERM.
pub(crate) const GRACE: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub struct Process {
    /// Such as `master-0` or `node-3`.
    pub name: String,
    pub address: Address,
    pub group: usize,
    /// Holds all that the process keeps: a master's directory, or a node's (first) disk file.
    pub data: PathBuf,
    /// Includes the program. A change to this or to `env` applies from the next start.
    pub argv: Vec<OsString>,
    pub env: Vec<(OsString, OsString)>,
    /// Every run appends its standard output and error here.
    pub log: PathBuf,
    port: Port,
    child: Option<Child>,
    frozen: bool,
}

impl Process {
    /// Describes a process without starting it.
    pub fn new(name: String, port: Port, data: PathBuf, argv: Vec<OsString>) -> Self {
        let log = data.with_file_name(format!("{name}.log"));
        Self {
            name,
            address: port.address(),
            group: 0,
            data,
            argv,
            env: Vec::new(),
            log,
            port,
            child: None,
            frozen: false,
        }
    }

    pub(crate) fn in_group(mut self, group: usize) -> Self {
        self.group = group;
        self
    }

    /// Does not wait for it to listen.
    pub fn start(&mut self) -> anyhow::Result<()> {
        ensure!(!self.is_running(), "{} is already running", self.name);
        let log = File::options().create(true).append(true).open(&self.log);
        let log = log.with_context(|| format!("cannot open {}", self.log.display()))?;
        let mut command = Command::new(&self.argv[0]);
        // Settings that the user exported for another cluster are not for this one.
        let inherited = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
        for name in inherited.filter(|name| name.starts_with("KVKEEP_") && !name.starts_with("KVKEEP_LOG")) {
            command.env_remove(name);
        }
        command.args(&self.argv[1..]).envs(self.env.clone()).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        self.child = Some(spawn_tied(command).with_context(|| format!("cannot run {}", self.argv[0].display()))?);
        self.frozen = false;
        Ok(())
    }

    /// SIGKILL, and waits until it is gone.
    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
        if let Some(mut child) = self.child.take() {
            let _ = child.wait();
        }
    }

    /// Kills it if it runs, and starts it again.
    pub fn restart(&mut self) -> anyhow::Result<()> {
        self.kill();
        self.start()
    }

    /// SIGTERM, and waits. Returns its exit status, or `None` if it had to be killed or was not running.
    pub fn stop(&mut self) -> Option<ExitStatus> {
        self.ask_to_stop();
        self.finish(Instant::now() + GRACE)
    }

    pub fn ask_to_stop(&mut self) {
        self.signal(Signal::TERM);
        // Whoever froze it, a frozen process acts on no signal but SIGKILL.
        self.wake();
    }

    /// Waits for it to exit by itself, and kills it at the deadline.
    pub fn finish(&mut self, deadline: Instant) -> Option<ExitStatus> {
        while self.is_running() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(2));
        }
        let status = self.exit_status();
        self.kill();
        status
    }

    /// SIGSTOP, and waits until every thread has stopped.
    pub fn freeze(&mut self) {
        self.signal(Signal::STOP);
        if let Some(child) = &self.child {
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            let _ = waitid(WaitId::Pid(Pid::from_child(child)), options);
        }
        self.frozen = true;
    }

    /// SIGCONT.
    pub fn wake(&mut self) {
        self.signal(Signal::CONT);
        self.frozen = false;
    }

    pub fn signal(&mut self, signal: Signal) {
        // Until a child is reaped, its id cannot name another process.
        if self.is_running()
            && let Some(child) = &self.child
        {
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }

    /// Started, and not since killed or stopped through this handle.
    pub fn pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    pub fn port(&self) -> u16 {
        self.port.number()
    }

    /// A frozen process counts as running.
    pub fn is_running(&mut self) -> bool {
        self.child.is_some() && self.exit_status().is_none()
    }

    pub fn is_frozen(&self) -> bool {
        self.child.is_some() && self.frozen
    }

    /// How it ended, if it ended without being killed or stopped through this handle.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.as_mut()?.try_wait().ok()?
    }

    /// Deletes its data.
    pub fn wipe(&self) -> io::Result<()> {
        files::remove_data(&self.data)
    }

    /// Copies its data aside. Kill or freeze it first, for a copy as of one instant.
    pub fn save_copy(&self, to: &Path) -> io::Result<()> {
        files::copy_data(&self.data, to)
    }

    /// Replaces its data with a copy.
    pub fn restore_copy(&self, from: &Path) -> io::Result<()> {
        files::copy_data(from, &self.data)
    }

    /// The last lines that it logged.
    pub fn log_tail(&self, lines: usize) -> String {
        let bytes = fs::read(&self.log).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        let all: Vec<_> = text.lines().collect();
        all[all.len().saturating_sub(lines)..].join("\n")
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}
