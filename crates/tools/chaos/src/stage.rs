//! The processes of a local run: masters, nodes and workers, each behind a relay.

use std::{
    collections::HashSet,
    ffi::OsString,
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use kvkeep_cluster::{Cluster, Port, Process, Spec, program, relay};
use kvkeep_protocol::{
    NamespaceId,
    admin::{ClusterStatus, NamespaceState},
};

use crate::network::Network;

/// Short, so that faults often outlast it.
pub const LEASE: Duration = Duration::from_secs(2);
const NODES: usize = 4;
/// Of the first node, beside the one that faults spoil.
const FURTHER_DISKS: usize = 2;
const WORKERS: usize = 3;
/// The first workers lend a disk.
const LENDERS: usize = 2;
/// The others share a local cache, in this folder of the cluster's.
const WORKER_WITHOUT_CACHE: usize = 0;
pub const LOCAL_CACHE: &str = "local-cache";

pub struct Stage {
    /// Before the cluster, which deletes their directory.
    pub workers: Vec<Process>,
    pub cluster: Cluster,
    pub network: Network,
    /// Namespaces that will not return.
    pub wiped: HashSet<NamespaceId>,
}

impl Stage {
    /// Each worker is `kvkeep chaos load`, with `load_args` added.
    pub fn start(spec: Spec, seed: u64, faketime: Option<&Path>, load_args: &[OsString]) -> Result<Self> {
        // With an even seed clients use the standbys, as those of a large cluster do.
        let direct = format!("--direct-connections={}", if seed.is_multiple_of(2) { 0 } else { u32::MAX });
        let master_args = ["--lease", &format!("{}s", LEASE.as_secs()), "--snapshot-after", "256KiB", &direct];
        let master_args = master_args.map(Into::into).into();
        let Spec { masters, disk_size, .. } = spec;
        let tenants = vec!["acme".into(), "globex".into()];
        let spec = Spec { nodes: NODES, master_args, tenants, ..spec };
        let (mut cluster, network) = (Cluster::plan(spec)?, Network::default());
        relay::before_masters(&mut cluster, |index, master| network.interpose(index, master))?;
        (masters..).zip(&mut cluster.nodes).try_for_each(|(index, node)| network.interpose(index, node))?;
        for disk in 0..FURTHER_DISKS {
            let path = cluster.dir().join(format!("further-{disk}.disk"));
            cluster.nodes[0].argv.extend(["--disk".into(), path.into()]);
        }
        if let Some(library) = faketime {
            cluster.masters.iter_mut().try_for_each(|master| fake_clock(master, library))?;
        }
        cluster.give_nodes_the_file();
        let (file, credentials) = (cluster.cluster_file().display().to_string(), credentials_flag(&cluster));
        let mut workers = Vec::new();
        for worker in 0..WORKERS {
            let (name, port) = (format!("worker-{worker}"), Port::free()?);
            let (disk, listen) = (cluster.dir().join(format!("{name}.disk")), port.address());
            let seed = seed.wrapping_add(worker as u64).to_string();
            let words = ["chaos", "load", "--masters", &file, "--duration", "1year", "--seed", &seed];
            let argv = [&[program().into()], &words.map(OsString::from)[..], &credentials, load_args].concat();
            let mut process = Process::new(name, port, disk.clone(), argv);
            process.argv.extend(cluster.spec.rack_of(worker).map(|rack| format!("--rack={rack}").into()));
            if worker != WORKER_WITHOUT_CACHE {
                process.argv.extend(["--local-cache".into(), cluster.dir().join(LOCAL_CACHE).into()]);
            }
            if worker < LENDERS {
                process.argv.extend(["--disk".into(), disk.into()]);
                process
                    .argv
                    .extend(["--disk-size", &disk_size.to_string(), "--listen", listen.as_str()].map(Into::into));
                network.interpose(masters + NODES + worker, &mut process)?;
            }
            workers.push(process);
        }
        cluster.start_all()?;
        cluster.init(None)?;
        cluster.wait_ready()?;
        let mut stage = Self { workers, cluster, network, wiped: HashSet::new() };
        stage.everyone().try_for_each(|index| stage.revive(index))?;
        Ok(stage)
    }

    pub fn masters(&self) -> Range<usize> {
        0..self.cluster.masters.len()
    }

    /// The nodes and the lenders.
    pub fn disk_holders(&self) -> Range<usize> {
        self.masters().end..self.masters().end + NODES + LENDERS
    }

    pub fn everyone(&self) -> Range<usize> {
        0..self.masters().end + NODES + WORKERS
    }

    /// Its number among the masters, the nodes or the workers.
    pub fn nth_of_its_kind(&self, index: usize) -> usize {
        let nodes = self.masters().end;
        [nodes + NODES, nodes].into_iter().find_map(|first| index.checked_sub(first)).unwrap_or(index)
    }

    fn processes(&self) -> impl Iterator<Item = &Process> {
        self.cluster.masters.iter().chain(&self.cluster.nodes).chain(&self.workers)
    }

    pub fn process(&mut self, index: usize) -> &mut Process {
        self.cluster.processes().chain(&mut self.workers).nth(index).expect("an index from `everyone`")
    }

    /// Wakes a process, or starts it if it was killed.
    pub fn revive(&mut self, index: usize) -> Result<()> {
        let process = self.process(index);
        match process.pid() {
            Some(_) => process.wake(),
            None => process.start()?,
        }
        self.network.set_pids(self.processes().map(Process::pid).collect());
        Ok(())
    }

    /// The namespace in a node's or lender's first file, if it is being served.
    pub fn namespace(&self, index: usize, status: &ClusterStatus) -> Option<NamespaceId> {
        let file = File::open(&self.processes().nth(index)?.data).ok()?;
        let namespace = kvkeep_node::inspect(&ReadOnly(file)).ok()??.namespace;
        self.open_disks(status).find(|&open| open == namespace)
    }

    fn open_disks(&self, status: &ClusterStatus) -> impl Iterator<Item = NamespaceId> {
        let open = status.namespaces.iter().filter(|disk| disk.state == NamespaceState::Open && !disk.silent);
        open.map(|disk| disk.id).filter(|id| !self.wiped.contains(id))
    }

    /// Waits until every master votes and every disk is open.
    pub fn settle(&mut self) -> Result<ClusterStatus> {
        self.cluster.wait_ready()?;
        let all_open = |status: &_| {
            self.open_disks(status).count() == NODES + FURTHER_DISKS + LENDERS
                && self.disk_holders().all(|index| self.namespace(index, status).is_some())
        };
        let status = self.cluster.wait_for("every disk to open", all_open);
        self.check_alive().and(status)
    }

    /// Fails if a process has exited by itself.
    pub fn check_alive(&mut self) -> Result<()> {
        for index in self.everyone() {
            let process = self.process(index);
            if let Some(exit) = process.exit_status() {
                bail!("{} ended ({exit}): {}", process.name, process.log_tail(8));
            }
        }
        Ok(())
    }
}

/// A disk file that its node has locked.
struct ReadOnly(File);

impl kvkeep_node::Disk for ReadOnly {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(into, offset)
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn allocate(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

pub fn credentials_flag(cluster: &Cluster) -> [OsString; 2] {
    ["--credentials".into(), cluster.credentials().expect("it has tenants").into()]
}

/// Holds how many seconds a master's wall clock is ahead, as in `+60`. It exists only if the run has libfaketime.
pub fn clock_file(master: &Process) -> PathBuf {
    master.data.with_extension("clock")
}

fn fake_clock(master: &mut Process, library: &Path) -> Result<()> {
    fs::write(clock_file(master), "+0")?;
    master.env.extend([
        (
            "LD_PRELOAD".into(),
            library.canonicalize().with_context(|| format!("cannot find {}", library.display()))?.into(),
        ),
        ("FAKETIME_TIMESTAMP_FILE".into(), clock_file(master).into()),
        ("FAKETIME_CACHE_DURATION".into(), "1".into()),
        ("FAKETIME_DONT_FAKE_MONOTONIC".into(), "1".into()),
    ]);
    Ok(())
}
