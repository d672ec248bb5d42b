//! The processes of a local run: masters, nodes and workers, each behind a relay.

use std::{collections::HashSet, ffi::OsString, ops::Range, path::Path, time::Duration};

use anyhow::{Result, bail};
use kvkeep_cluster::{Cluster, Port, Process, Spec, program, relay};
use kvkeep_protocol::{
    NamespaceId,
    admin::{ClusterStatus, NamespaceState},
};

use crate::network::Network;

/// Short, so that faults often outlast it.
pub const LEASE: Duration = Duration::from_secs(2);
const NODES: usize = 4;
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
    pub fn start(
        masters: usize,
        disk_size: u64,
        dir: Option<&Path>,
        seed: u64,
        load_args: &[OsString],
    ) -> Result<Self> {
        let master_args = ["--lease", &format!("{}s", LEASE.as_secs()), "--snapshot-after", "256KiB"];
        let (master_args, scratch) = (master_args.map(Into::into).into(), dir.map(Path::to_owned));
        let spec = Spec { masters, nodes: NODES, disk_size, master_args, scratch, ..Spec::default() };
        let (mut cluster, network) = (Cluster::plan(spec)?, Network::default());
        relay::before_masters(&mut cluster, |index, master| network.interpose(index, master))?;
        (masters..).zip(&mut cluster.nodes).try_for_each(|(index, node)| network.interpose(index, node))?;
        let relayed = cluster.masters_flag();
        let mut workers = Vec::new();
        for worker in 0..WORKERS {
            let (name, port) = (format!("worker-{worker}"), Port::free()?);
            let (disk, listen) = (cluster.dir().join(format!("{name}.disk")), port.address());
            let seed = seed.wrapping_add(worker as u64).to_string();
            let words = ["chaos", "load", "--masters", &relayed, "--duration", "1year", "--seed", &seed];
            let argv = [&[program().into()], &words.map(OsString::from)[..], load_args].concat();
            let mut process = Process::new(name, port, disk.clone(), argv);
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

    /// The namespace that a node or lender serves now.
    pub fn namespace(&self, index: usize, status: &ClusterStatus) -> Option<NamespaceId> {
        let address = &self.processes().nth(index)?.address;
        let mut disks = status.namespaces.iter().filter(|disk| !self.wiped.contains(&disk.id));
        disks
            .find(|disk| disk.address == *address && disk.state == NamespaceState::Open && !disk.silent)
            .map(|disk| disk.id)
    }

    /// Waits until every master votes and every disk is open.
    pub fn settle(&mut self) -> Result<ClusterStatus> {
        self.cluster.wait_ready()?;
        let all_open = |status: &_| self.disk_holders().all(|index| self.namespace(index, status).is_some());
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
