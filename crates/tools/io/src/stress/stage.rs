//! A scenario's cluster and its workers.

use std::ops::Deref;

use anyhow::Result;
use kvkeep::{Config, Status};
use kvkeep_cluster::{Cluster, PATIENCE, Spec, Worker, eventually, in_parallel};

use super::{Args, prefixes::Prefixes};

pub const TENANTS: [&str; 2] = ["busy", "quiet"];

pub struct Stage<'a> {
    pub cluster: Cluster,
    prefixes: Prefixes<'a>,
}

impl<'a> Deref for Stage<'a> {
    type Target = Prefixes<'a>;

    fn deref(&self) -> &Prefixes<'a> {
        &self.prefixes
    }
}

impl<'a> Stage<'a> {
    pub fn start(args: &'a Args) -> Result<Self> {
        Self::start_with(args, |_| Ok(()))
    }

    /// `change` gets the cluster before it starts.
    pub fn start_with(args: &'a Args, change: impl FnOnce(&mut Cluster) -> Result<()>) -> Result<Self> {
        let mut spec = args.deployment.spec(TENANTS[0]);
        spec.tenants.extend(spec.topology.map(|_| TENANTS[1].to_owned()));
        let (nodes, scratch, node_args) = (args.nodes.into(), args.dir.clone(), args.node_arg.clone());
        let mut cluster = Cluster::plan(Spec { nodes, disk_size: args.disk_size, scratch, node_args, ..spec })?;
        for (node, cap) in cluster.nodes.iter_mut().zip(caps(args)) {
            node.argv.extend(cap.map(|cap| format!("--bandwidth={cap}").into()));
        }
        if !args.disks.is_empty() {
            let argv = &mut cluster.nodes[0].argv;
            while let Some(flag) = argv.iter().position(|word| word == "--disk") {
                argv.drain(flag..flag + 2);
            }
            argv.extend(args.disks.iter().flat_map(|disk| ["--disk".into(), disk.into()]));
        }
        if let Some((name, network)) = args.congestion_control.as_ref().zip(cluster.network.as_ref()) {
            for machine in network.nodes.iter().chain(&network.workers) {
                machine.configure("ip", &format!("route change default dev uplink congctl lock {name}\n"))?;
            }
        }
        change(&mut cluster)?;
        cluster.start_all()?;
        cluster.wait_ready()?;
        Ok(Self { cluster, prefixes: Prefixes::new(args)? })
    }

    /// The bytes a second that the links and the nodes' caps let pass, each way.
    pub fn allowed(&self) -> Option<u64> {
        let links = self.cluster.network.as_ref().and_then(|network| network.speed());
        [links, caps(self.args).sum()].into_iter().flatten().min()
    }

    /// Connected to the masters.
    pub fn worker(&self, tenant: &str, number: usize) -> Result<Worker> {
        let config = Config { timeout: self.args.timeout, ..self.cluster.client_config(tenant) };
        let worker = self.args.deployment.worker(config, Some(&self.cluster), number)?;
        worker.client()?.with_timeout(PATIENCE).match_prefix(&["connect"])?;
        Ok(worker)
    }

    pub fn workers(&self, count: u16) -> Result<Vec<Worker>> {
        (0..count.into()).map(|number| self.worker(TENANTS[0], number)).collect()
    }

    /// Stores the prefixes from 0 on, from a client that has no local cache.
    pub fn store(&self, tenant: &str, prefixes: u32) -> Result<()> {
        const SAVERS: usize = 4;
        let config = Config { encrypt: self.args.deployment.encrypt, ..self.cluster.client_config(tenant) };
        let worker = Worker::new(config, self.cluster.machine_of(0))?;
        let (blocks, turn) = (self.args.blocks.into(), self.args.turn.unwrap_or(self.args.blocks).into());
        let save_share = |saver: usize| {
            let client = worker.client()?.with_timeout(PATIENCE);
            for start in (0..blocks).step_by(turn) {
                for prefix in (saver as u64..prefixes.into()).step_by(SAVERS) {
                    let keys = &self.keys(prefix)[..usize::min(start + turn, blocks)];
                    eventually("a prefix to be saved", || {
                        let answers = self.with_bodies(&keys[start..], |bodies| client.save_prefix(keys, bodies))?;
                        Ok(answers.iter().all(|answer| matches!(answer.status, Status::Saved | Status::Exists)))
                    })?;
                }
            }
            anyhow::Ok(())
        };
        let store = || in_parallel(0..SAVERS, save_share).map(drop);
        self.cluster.network.as_ref().map_or_else(store, |network| network.without_limits(store))
    }
}

fn caps(args: &Args) -> impl Iterator<Item = Option<u64>> {
    (0..args.nodes).map(|node| args.slow_node.filter(|_| node == 0).or(args.bandwidth))
}
