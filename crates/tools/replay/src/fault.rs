//! The faults that a replay can strike its own cluster with.

use std::fmt;

use anyhow::Result;
use kvkeep_cluster::{Cluster, Process, in_parallel};

use crate::Args;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    KillPrimary,
    FreezePrimary,
    KillNode,
    FreezeNode,
    /// Restarts a node with its bandwidth capped at --slow-bandwidth
    SlowNode,
    /// Kills a rack's nodes, and its masters unless they are half or more
    KillRack,
    FreezeRack,
    /// Drops every packet to or from those servers
    CutRack,
    /// Kills the primary, and at the same instant restarts every second node
    RestartWave,
    /// Kills the primary and a node, and slows another node as slow-node does
    Compound,
    /// Stops every node in turn as a service manager does, for 3 s or --return-after. The run lasts as long as that takes
    Roll,
    /// The same, but each node is killed with no warning
    RollUnannounced,
}

/// The servers that a fault strikes, by their places in the cluster.
pub struct Victims {
    masters: Vec<usize>,
    nodes: Vec<usize>,
}

impl Fault {
    /// And nothing else.
    pub fn hits_primary(self) -> bool {
        matches!(self, Self::KillPrimary | Self::FreezePrimary)
    }

    pub fn hits_one_node(self) -> bool {
        matches!(self, Self::KillNode | Self::FreezeNode | Self::SlowNode)
    }

    pub fn hits_rack(self) -> bool {
        matches!(self, Self::KillRack | Self::FreezeRack | Self::CutRack)
    }

    pub fn rolls(self) -> bool {
        matches!(self, Self::Roll | Self::RollUnannounced)
    }

    pub fn kills(self) -> bool {
        matches!(self, Self::KillPrimary | Self::KillNode | Self::KillRack | Self::RestartWave | Self::Compound)
    }

    pub fn victims(self, cluster: &Cluster, args: &Args) -> Result<Victims> {
        if let Some(racks) = args.deployment.racks.filter(|_| self.hits_rack()) {
            let in_rack = |all: &[Process]| Vec::from_iter((args.fault_rack.into()..all.len()).step_by(racks.into()));
            let masters = Some(in_rack(&cluster.masters)).filter(|struck| 2 * struck.len() < cluster.masters.len());
            return Ok(Victims { masters: masters.unwrap_or_default(), nodes: in_rack(&cluster.nodes) });
        }
        if self.hits_one_node() {
            return Ok(Victims { masters: Vec::new(), nodes: vec![0] });
        }
        let nodes = match self {
            Self::RestartWave => (0..cluster.nodes.len()).step_by(2).collect(),
            Self::Compound => vec![0, 1],
            _ => Vec::new(),
        };
        Ok(Victims { masters: vec![cluster.primary()?], nodes })
    }

    /// Returns once the fault has taken hold.
    pub fn strike(self, victims: &Victims, cluster: &mut Cluster, args: &Args) -> Result<()> {
        if self == Self::CutRack {
            return victims.set_cut_off(cluster, true);
        }
        let last_node = victims.nodes.last().map(|&node| cluster.nodes[node].address.clone());
        victims.for_each(cluster, |victim, is_node| {
            match self {
                Self::Compound if last_node.as_ref() == Some(&victim.address) => {
                    slow_down(victim, args.slow_bandwidth)?
                }
                Self::RestartWave if is_node => victim.restart()?,
                Self::SlowNode => slow_down(victim, args.slow_bandwidth)?,
                _ if self.kills() => victim.kill(),
                _ => victim.freeze(),
            }
            Ok(())
        })
    }

    /// Brings back the servers that are away. It does not wait for them to serve.
    pub fn undo(self, victims: &Victims, cluster: &mut Cluster, args: &Args) -> Result<()> {
        if self == Self::CutRack {
            return victims.set_cut_off(cluster, false);
        }
        if args.return_empty {
            victims.masters.iter().try_for_each(|&master| cluster.masters[master].wipe())?;
            let dead = victims.nodes.iter().filter(|&&node| cluster.nodes[node].pid().is_none());
            dead.flat_map(|&node| cluster.disks(node)).try_for_each(std::fs::remove_file)?;
        }
        victims.for_each(cluster, |victim, _| {
            victim.wake();
            if victim.pid().is_none() { victim.start() } else { Ok(()) }
        })
    }
}

fn slow_down(node: &mut Process, bandwidth: u64) -> Result<()> {
    if let Some(at) = node.argv.iter().position(|word| word == "--bandwidth") {
        node.argv.drain(at..at + 2);
    }
    node.argv.retain(|word| !word.as_encoded_bytes().starts_with(b"--bandwidth="));
    node.argv.push(format!("--bandwidth={bandwidth}").into());
    node.restart()
}

impl Victims {
    /// All at once. `work` is told whether each is a node.
    fn for_each(&self, cluster: &mut Cluster, work: impl Fn(&mut Process, bool) -> Result<()> + Sync) -> Result<()> {
        let roles = [(&mut cluster.masters, &self.masters, false), (&mut cluster.nodes, &self.nodes, true)];
        let struck = roles.into_iter().flat_map(|(all, places, is_node)| {
            all.iter_mut().enumerate().filter(|(place, _)| places.contains(place)).map(move |(_, one)| (one, is_node))
        });
        in_parallel(struck, |(victim, is_node)| work(victim, is_node)).map(drop)
    }

    fn set_cut_off(&self, cluster: &Cluster, is_cut_off: bool) -> Result<()> {
        let network = cluster.network.as_ref().expect("the flags were checked");
        self.masters.iter().try_for_each(|&master| network.set_master_cut_off(master, is_cut_off))?;
        self.nodes.iter().try_for_each(|&node| network.set_node_cut_off(node, is_cut_off))
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::KillPrimary => "killed the primary",
            Self::FreezePrimary => "froze the primary",
            Self::KillNode => "killed a node",
            Self::FreezeNode => "froze a node",
            Self::SlowNode => "slowed a node",
            Self::KillRack => "killed a rack",
            Self::FreezeRack => "froze a rack",
            Self::CutRack => "cut a rack off",
            Self::RestartWave => "killed the primary and restarted half of the nodes",
            Self::Compound => "killed the primary and a node, and slowed another node",
            Self::Roll => "began to restart every node in turn",
            Self::RollUnannounced => "began to kill and restart every node in turn",
        })
    }
}
