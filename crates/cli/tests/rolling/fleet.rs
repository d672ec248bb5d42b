//! A cluster with credentials and its workers, each of which may run either release.

use std::{
    env,
    ffi::OsString,
    fs::File,
    net::TcpStream,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
    time::Instant,
};

use anyhow::Result;
use kvkeep::{Client, Config};
use kvkeep_cluster::{Cluster, PATIENCE, Port, Process, Spec, eventually};
use kvkeep_protocol::{Address, release::UpgradeStatus};
use rustix::process::Signal;

use crate::common::{PROGRAM, Ran, get};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Build {
    Released,
    This,
    Next,
}

impl Build {
    pub fn program(self) -> PathBuf {
        let built = |folder| Path::new(&env::var_os(folder).expect("run scripts/test-upgrade")).join("kvkeep");
        match self {
            Self::Released => built("LAST_RELEASE"),
            Self::This => PROGRAM.into(),
            Self::Next => built("NEXT_RELEASE"),
        }
    }

    pub fn version(self) -> String {
        match self {
            Self::Released => "0.5.0".into(),
            Self::This => kvkeep_protocol::VERSION.into(),
            Self::Next => format!("{}+next", kvkeep_protocol::VERSION),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Member {
    Master(usize),
    Node(usize),
    Worker(usize),
}

pub struct Fleet {
    pub workers: Vec<Process>,
    pub cluster: Cluster,
}

impl Drop for Fleet {
    fn drop(&mut self) {
        for process in self.cluster.processes().chain(&mut self.workers).filter(|_| thread::panicking()) {
            println!("--- {}\n{}", process.name, process.log_tail(10));
        }
    }
}

impl Fleet {
    /// Starts nothing.
    pub fn plan(spec: Spec) -> Result<Self> {
        kvkeep_cluster::set_program(PROGRAM.as_ref());
        let spec = Spec { tenants: vec!["acme".into()], disk_size: 96 << 20, ..spec };
        Ok(Self { cluster: Cluster::plan(spec)?, workers: Vec::new() })
    }

    /// Makes a cluster with the last release's servers and its own `init`.
    pub fn released(spec: Spec) -> Result<Self> {
        let mut fleet = Self::plan(spec)?;
        fleet.start_released()?;
        Ok(fleet)
    }

    pub fn start_released(&mut self) -> Result<()> {
        self.cluster.is_new = false;
        self.cluster.processes().for_each(|process| process.argv[0] = Build::Released.program().into());
        self.cluster.start_all()?;
        self.run(Build::Released, "init --timeout=60s").succeeds();
        self.cluster.wait_ready()?;
        self.cluster.wait_for("the witnesses", |status| status.namespaces.iter().any(|disk| disk.seated)).map(drop)
    }

    /// The first step of the upgrade. This release's `init` only records the id of a cluster that runs.
    pub fn record_id(&mut self) -> Result<()> {
        let id = self.cluster.id;
        self.cluster.init(None)?;
        assert_eq!(self.cluster.id, id);
        Ok(())
    }

    /// What a node or worker is given. The last release has no id in its settings, and can't read a cluster file.
    fn masters_for(&self, build: Build, has_rolled: bool) -> OsString {
        match build {
            Build::Released if has_rolled => self.cluster.masters_flag().into(),
            Build::Released => Vec::from_iter(self.cluster.addresses().iter().map(Address::as_str)).join(",").into(),
            _ if self.cluster.cluster_file().exists() => self.cluster.cluster_file().into(),
            _ => self.cluster.masters_flag().into(),
        }
    }

    pub fn credentials(&self) -> PathBuf {
        self.cluster.credentials().expect("it has a tenant")
    }

    pub fn config(&self) -> Config {
        self.cluster.client_config("acme")
    }

    pub fn client(&self) -> Result<Client> {
        Ok(Client::new(self.config())?)
    }

    pub fn history(&self) -> PathBuf {
        self.cluster.dir().join("history")
    }

    /// It makes every kind of call, and records them. All workers share one local cache.
    pub fn start_worker(&mut self, build: Build, lends: bool) -> Result<()> {
        let (name, port) = (format!("worker-{}", self.workers.len()), Port::free()?);
        let disk = self.cluster.dir().join(format!("{name}.disk"));
        let words = "chaos load --tenants=acme --keys=256 --threads=1 --duration=1h --usual-timeout=1s";
        let mut argv = Vec::from_iter([build.program().into()].into_iter().chain(words.split(' ').map(OsString::from)));
        let mut flag = |name: &str, value: OsString| argv.extend([name.into(), value]);
        flag("--masters", self.masters_for(build, false));
        flag("--credentials", self.credentials().into());
        flag("--out", self.history().into());
        flag("--local-cache", self.cluster.dir().join("cache").into());
        if lends {
            flag("--disk", disk.clone().into());
            flag("--listen", port.address().as_str().into());
        }
        self.workers.push_mut(Process::new(name, port, disk, argv)).start()
    }

    /// Three workers, of which the first lends a disk.
    pub fn start_load(&mut self, build: Build) -> Result<()> {
        [true, false, false].into_iter().try_for_each(|lends| self.start_worker(build, lends))?;
        eventually("the workers", || Ok(self.history().read_dir().is_ok_and(|files| files.count() == 3)))
    }

    /// Reads every key back, stops the workers, and judges all that they recorded.
    pub fn check_load(&mut self) -> Result<()> {
        let history = self.history().display().to_string();
        let read_back = "chaos load --tenants=acme --keys=256 --duration=100ms --read-back=60s --dumps --out";
        self.run(Build::This, &format!("{read_back} {history}")).succeeds();
        (0..3).for_each(|worker| self.stop(Member::Worker(worker)));
        println!("{}", self.run(Build::This, &format!("chaos check {history}")).succeeds());
        self.cluster.check_alive()
    }

    pub fn process(&mut self, member: Member) -> &mut Process {
        match member {
            Member::Master(index) => &mut self.cluster.masters[index],
            Member::Node(index) => &mut self.cluster.nodes[index],
            Member::Worker(index) => &mut self.workers[index],
        }
    }

    pub fn run(&self, build: Build, words: &str) -> Ran {
        let mut command = Command::new(build.program());
        command.args(words.split(' ')).env_clear().stdout(Stdio::piped()).stderr(Stdio::piped());
        command.env("KVKEEP_MASTERS", self.cluster.masters_flag()).env("KVKEEP_CREDENTIALS", self.credentials());
        Ran::to_the_end(command)
    }

    pub fn status(&self) -> UpgradeStatus {
        serde_json::from_value(self.run(Build::This, "upgrade status --json --timeout=60s").json()).unwrap()
    }

    pub fn stop(&mut self, member: Member) {
        let process = self.process(member);
        if process.pid().is_some() {
            process.signal(Signal::TERM);
            let status = process.finish(Instant::now() + PATIENCE);
            assert!(status.is_some_and(|it| it.success()), "{member:?}: {status:?}");
        }
    }

    /// Restarts it with that program, and waits as docs/upgrades.md says.
    pub fn roll(&mut self, member: Member, build: Build) -> Result<()> {
        println!("{member:?} to {build:?}");
        self.stop(member);
        let files = || self.history().read_dir().map_or(0, Iterator::count);
        let (histories, history) = (files(), self.history());
        let masters = self.masters_for(build, true);
        let process = self.process(member);
        process.argv[0] = build.program().into();
        if !matches!(member, Member::Master(_)) {
            process.set_masters(masters);
        }
        process.start()?;
        let (address, serves) = (process.address.clone(), process.data.exists());
        eventually("it to be ready", || {
            assert!(process.is_running(), "{member:?} has ended");
            Ok(match member {
                Member::Worker(_) => history.read_dir()?.count() > histories,
                _ => TcpStream::connect(address.as_str()).is_ok() && get(&address, "/readyz").0 == 200,
            })
        })?;
        eventually("the primary to know its release", || {
            let mut releases = self.status().servers.into_iter().filter(|it| it.address == address && !it.dormant);
            Ok(!serves || releases.any(|it| it.release.is_some_and(|release| release.version == build.version())))
        })
    }

    /// Rolls every master and node to this release.
    pub fn roll_servers(&mut self) -> Result<()> {
        let (masters, nodes) = (0..self.cluster.masters.len(), 0..self.cluster.nodes.len());
        masters.map(Member::Master).chain(nodes.map(Member::Node)).try_for_each(|member| self.roll(member, Build::This))
    }

    /// Starts it with this release, which must exit. Gives its last words.
    pub fn refusal(&mut self, member: Member) -> Result<String> {
        self.stop(member);
        let process = self.process(member);
        process.argv[0] = PROGRAM.into();
        process.start()?;
        assert_eq!(process.finish(Instant::now() + PATIENCE).and_then(|it| it.code()), Some(1), "{member:?}");
        Ok(process.log_tail(3))
    }

    pub fn take_snapshots(&mut self) -> Result<()> {
        for master in &mut self.cluster.masters {
            let earlier = master.snapshots()?.finished.pop_last();
            eventually("a snapshot", || {
                master.ask_for_snapshot();
                Ok(master.snapshots()?.finished.pop_last() > earlier)
            })?;
        }
        Ok(())
    }

    /// The higher of its two superblocks' versions.
    pub fn disk_format(&mut self, member: Member) -> Result<u8> {
        let mut blocks = [0; 8192];
        File::open(&self.process(member).data)?.read_exact_at(&mut blocks, 0)?;
        Ok(blocks[12].max(blocks[4096 + 12]))
    }
}
