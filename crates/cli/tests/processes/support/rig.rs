//! A cluster and a client of it. When a test fails, the end of each process's log is shown.

use std::{
    ops::{Deref, DerefMut},
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, Result, ensure};
use kvkeep::{Client, Config};
use kvkeep_cluster::{Cluster, Process, Spec, overlaps};
use kvkeep_protocol::{
    NamespaceId,
    admin::{NamespaceState, NamespaceStatus, StoredExtent},
};
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use super::{Objects, Ran, eventually, kvkeep};
use crate::common::PROGRAM;

pub const TENANT: &str = "default";

/// Three masters that take snapshots often, and this many nodes.
pub fn spec(nodes: usize) -> Spec {
    kvkeep_cluster::set_program(Path::new(PROGRAM));
    let master_args = ["--snapshot-after", "64KiB"].map(Into::into).into();
    Spec { nodes, disk_size: 96 << 20, master_args, ..Spec::default() }
}

/// Masters with no setting changed.
pub fn as_shipped(masters: usize, nodes: usize) -> Spec {
    Spec { masters, master_args: Vec::new(), ..spec(nodes) }
}

/// For a scene in which each object must lie only where it was put.
pub fn without_extras(mut spec: Spec) -> Spec {
    spec.master_args.push("--extra-copies=0".into());
    spec
}

/// Has clients use the standbys, as those of a large cluster do.
pub fn crowded(mut spec: Spec) -> Spec {
    spec.master_args.push("--direct-connections=0".into());
    spec
}

pub struct Rig {
    pub client: Client,
    cluster: Cluster,
    finished: bool,
}

impl Rig {
    pub fn new(nodes: usize) -> Result<Self> {
        Self::with(spec(nodes))
    }

    pub fn with(spec: Spec) -> Result<Self> {
        Self::start(Cluster::plan(spec)?)
    }

    pub fn start(cluster: Cluster) -> Result<Self> {
        // Only a rig shows the logs if the start fails, so it has a client before the cluster has an id.
        let mut rig = Self { client: Client::new(Config::new(cluster.addresses(), TENANT))?, cluster, finished: false };
        rig.revive()?;
        rig.client = rig.new_client()?;
        Ok(rig)
    }

    pub fn new_client(&self) -> Result<Client> {
        Ok(Client::new(self.client_config(TENANT))?)
    }

    /// Starts whatever is not running, and waits until the cluster is ready.
    pub fn revive(&mut self) -> Result<()> {
        self.start_all()?;
        self.wait_ready()
    }

    pub fn primary_process(&mut self) -> Result<&mut Process> {
        let primary = self.primary()?;
        Ok(&mut self.masters[primary])
    }

    /// The indexes of the primary and the two standbys.
    pub fn roles(&self) -> Result<[usize; 3]> {
        let primary = self.primary()?;
        Ok([0, 1, 2].map(|step| (primary + step) % 3))
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir().join(name)
    }

    /// Runs a command against this cluster.
    pub fn run(&self, arguments: &[&str]) -> Ran {
        kvkeep([arguments, &["--masters", &self.masters_flag(), "--timeout", "60s"]].concat())
    }

    /// Makes a successor, and hands its id to the client and the nodes. Those that are down stay so. Gives the notes of `init`.
    pub fn make_new_cluster(&mut self) -> Result<String> {
        self.give_nodes_the_file();
        let Cluster { nodes, witnesses, .. } = &mut self.cluster;
        nodes.iter_mut().chain(witnesses).filter(|node| node.pid().is_some()).try_for_each(Process::restart)?;
        let notes = self.make_successor()?;
        self.client = self.new_client()?;
        self.wait_ready()?;
        Ok(notes)
    }

    /// For a client that follows the cluster file.
    pub fn config_from_file(&self) -> Result<Config> {
        let list = self.cluster_file().display().to_string().parse()?;
        Ok(Config { credentials: self.credentials(), ..Config::from_list(list, TENANT) })
    }

    /// Puts new objects.
    pub fn put(&self, name: &str, count: usize, sizes: &[usize]) -> Result<Objects> {
        let objects = Objects::new(name, count, sizes);
        objects.put(&self.client)?;
        Ok(objects)
    }

    #[track_caller]
    pub fn all_hit(&self, objects: &Objects) -> Result<()> {
        assert!(!objects.is_empty(), "there is nothing to check");
        assert_eq!(objects.hits(&self.client)?.len(), objects.len(), "hits");
        Ok(())
    }

    #[track_caller]
    pub fn all_miss(&self, objects: &Objects) -> Result<()> {
        assert!(!objects.is_empty(), "there is nothing to check");
        assert_eq!(objects.hits(&self.client)?.len(), 0, "hits");
        Ok(())
    }

    /// The disk that a node has open.
    pub fn disk_of(&self, node: usize) -> Result<NamespaceStatus> {
        let own = |disk: &NamespaceStatus| {
            disk.address == self.nodes[node].address && disk.state == NamespaceState::Open && !disk.silent
        };
        let status = self.wait_for("the node's disk", |status| status.namespaces.iter().any(own))?;
        Ok(status.namespaces.into_iter().find(own).expect("it was just seen"))
    }

    pub fn wait_state(&self, id: NamespaceId, state: NamespaceState) -> Result<NamespaceStatus> {
        let met = |disk: &NamespaceStatus| disk.id == id && disk.state == state;
        let status = self.wait_for(&format!("{id} to be {state:?}"), |status| status.namespaces.iter().any(met))?;
        Ok(status.namespaces.into_iter().find(met).expect("it was just seen"))
    }

    pub fn locate(&self, key: &str) -> Result<kvkeep::Location> {
        let mut location = None;
        eventually(&format!("{key} to be found"), || {
            location = self.client.locate(key)?;
            Ok(location.is_some())
        })?;
        location.context("it was just found")
    }

    /// The objects with a copy on this disk, and the rest. Neither is empty.
    pub fn split(&self, objects: &Objects, disk: NamespaceId) -> Result<(Objects, Objects)> {
        let is_there = |key: &String| Ok(self.locate(key)?.copies.iter().any(|copy| copy.namespace == disk));
        let there: Vec<bool> = objects.keys().iter().map(is_there).collect::<Result<_>>()?;
        ensure!(there.contains(&true) && there.contains(&false), "the objects are not spread");
        Ok((objects.chosen(there.iter().copied()), objects.chosen(there.iter().map(|there| !there))))
    }

    pub fn extents_of(&self, key: &str) -> Result<Vec<StoredExtent>> {
        let object = self.locate(key)?.object;
        Ok(self.dump()?.into_iter().filter(|extent| extent.object == object).collect())
    }

    /// Makes a running process's writes fail at and beyond this offset of any file, or with `None`, work again.
    pub fn limit_writes(process: &Process, offset: Option<u64>) -> Result<()> {
        let pid = process.pid().and_then(|pid| Pid::from_raw(pid as i32)).context("it is not running")?;
        prlimit(Some(pid), Resource::Fsize, Rlimit { current: offset, maximum: None })?;
        Ok(())
    }

    /// What every test ends with: no process has crashed, and no records overlap.
    pub fn finish(mut self) -> Result<()> {
        self.check_alive()?;
        assert_eq!(overlaps(&self.dump()?), []);
        self.finished = true;
        Ok(())
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        if !self.finished || thread::panicking() {
            for process in self.cluster.processes() {
                let ended = process.exit_status().map_or(String::new(), |status| format!(", ENDED with {status}"));
                eprintln!("--- {} at {}{ended}\n{}", process.name, process.address, process.log_tail(25));
            }
        }
    }
}

impl Deref for Rig {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for Rig {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}
