//! The flags with which a benchmark measures a cluster as users deploy it.

use anyhow::Result;
use clap::value_parser;
use kvkeep::{Client, Config};
use kvkeep_units::parse_size;

use crate::{BodyKind, Cluster, Machine, Racks, Spec, Topology, Visit};

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "As deployed")]
pub struct Deployment {
    /// Give each master, node and worker machine a network namespace, use TLS, and store attention state. Takes root.
    /// A link's speed implies it
    #[arg(long)]
    deployed: bool,
    /// The link between all of the nodes and the rest, each way, such as 10Gbit [default: no limit]
    #[arg(long, value_name = "SPEED", value_parser = parse_speed)]
    link: Option<u64>,
    /// That link's speed toward the nodes, if it differs
    #[arg(long, value_name = "SPEED", value_parser = parse_speed, requires = "link")]
    uplink: Option<u64>,
    /// Each node's own link [default: no limit]
    #[arg(long, value_name = "SPEED", value_parser = parse_speed)]
    node_link: Option<u64>,
    /// Each worker machine's link [default: no limit]
    #[arg(long, value_name = "SPEED", value_parser = parse_speed)]
    worker_link: Option<u64>,
    /// Racks, to which the masters, the nodes and the worker machines are each dealt in turn
    #[arg(long, value_parser = value_parser!(u16).range(1..=1024))]
    pub racks: Option<u16>,
    /// The link between each rack and the others, each way [default: no limit]
    #[arg(long, value_name = "SPEED", value_parser = parse_speed, requires = "racks", conflicts_with = "link")]
    rack_uplink: Option<u64>,
    /// Keep the racks, but tell no process which one it is in
    #[arg(long, requires = "racks")]
    no_rack_labels: bool,
    /// Worker machines, to which the clients are dealt in turn
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u16).range(1..=1024))]
    pub machines: u16,
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..=64))]
    pub disks_per_node: u16,
    /// `random`, `bfloat16` or `fp8` for generated attention state, or a file of real state [default: bfloat16 if deployed]
    #[arg(long, value_name = "KIND")]
    bodies: Option<BodyKind>,
    /// The cache that the clients of each worker machine share [default: none]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub local_cache_size: Option<u64>,
    /// Whether the clients serve their local caches to each other
    #[arg(long, value_name = "BOOL", default_value_t = true, action = clap::ArgAction::Set)]
    serve_peers: bool,
    /// Whether the clients encrypt each body under its key
    #[arg(long, value_name = "BOOL", default_value_t = false, action = clap::ArgAction::Set)]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    pub encrypt: bool,
}

/// Bits a second.
pub fn parse_speed(text: &str) -> Result<u64, String> {
    let text = text.to_ascii_lowercase();
    let in_unit = |(unit, bits): (&str, f64)| Some(text.strip_suffix(unit)?.trim().parse::<f64>().ok()? * bits);
    let bits = [("gbit", 1e9), ("mbit", 1e6)].into_iter().find_map(in_unit).filter(|bits| (1e6..=1e12).contains(bits));
    bits.map(|bits| bits as u64).ok_or("expected a speed from 1Mbit to 1000Gbit".into())
}

impl Deployment {
    /// The flags that can't apply to a running cluster.
    pub const NEED_OWN_CLUSTER: [&str; 7] =
        ["deployed", "link", "node_link", "worker_link", "racks", "disks_per_node", "local_cache_size"];

    /// `None` for loopback.
    pub fn topology(&self) -> Option<Topology> {
        let Self { link, uplink, node_link, worker_link, .. } = *self;
        let wanted = self.deployed || link.or(node_link).or(worker_link).or(self.rack_uplink).is_some();
        let racks = self.racks.zip(self.rack_uplink).map(|(count, uplink)| Racks { count: count.into(), uplink });
        wanted.then_some(Topology { workers: self.machines.into(), link, uplink, node_link, worker_link, racks })
    }

    /// A cluster of default size, which has TLS if it is deployed.
    pub fn spec(&self, tenant: &str) -> Spec {
        let (topology, disks_per_node) = (self.topology(), self.disks_per_node.into());
        let racks = self.racks.filter(|_| !self.no_rack_labels).map_or(0, usize::from);
        Spec {
            topology,
            racks,
            disks_per_node,
            tenants: Vec::from_iter(topology.map(|_| tenant.into())),
            ..Spec::default()
        }
    }

    /// The client of this number, on its machine if the cluster is deployed.
    pub fn worker(&self, mut config: Config, cluster: Option<&Cluster>, number: usize) -> Result<Worker> {
        if let Some((size, cluster)) = self.local_cache_size.zip(cluster) {
            let folder = cluster.dir().join(format!("local-cache-{}", number % usize::from(self.machines)));
            config.local_cache =
                Some(kvkeep::LocalCache { serve_peers: self.serve_peers, ..kvkeep::LocalCache::new(folder, size) });
        }
        config.rack =
            cluster.and_then(|cluster| cluster.spec.rack_of(number % usize::from(self.machines))).or(config.rack);
        config.encrypt = self.encrypt;
        Worker::new(config, cluster.and_then(|cluster| cluster.machine_of(number)))
    }

    pub fn bodies(&self) -> BodyKind {
        self.bodies.clone().unwrap_or(if self.topology().is_some() { BodyKind::Bfloat16 } else { BodyKind::Random })
    }
}

/// A client, and the machine that it is on.
#[derive(Clone)]
pub struct Worker {
    client: Client,
    machine: Option<Machine>,
}

/// A worker's client, for the thread that asked for it.
pub struct OnMachine<'a> {
    client: &'a Client,
    _visit: Option<Visit>,
}

impl Worker {
    pub fn new(config: Config, machine: Option<&Machine>) -> Result<Self> {
        let _visit = machine.map(Machine::visit).transpose()?;
        Ok(Self { client: Client::new(config)?, machine: machine.cloned() })
    }

    pub fn map(self, change: impl FnOnce(Client) -> Client) -> Self {
        Self { client: change(self.client), ..self }
    }

    /// A call may dial or start threads, and those belong to the machine that the calling thread is on.
    pub fn client(&self) -> Result<OnMachine<'_>> {
        Ok(OnMachine { client: &self.client, _visit: self.machine.as_ref().map(Machine::visit).transpose()? })
    }
}

impl std::ops::Deref for OnMachine<'_> {
    type Target = Client;

    fn deref(&self) -> &Client {
        self.client
    }
}

impl Cluster {
    pub fn client_config(&self, tenant: &str) -> Config {
        let cluster_file = (self.spec.groups > 1).then(|| self.cluster_file());
        Config {
            credentials: self.credentials(),
            cluster_id: self.id,
            cluster_file,
            ..Config::new(self.addresses(), tenant)
        }
    }

    /// Where the client of this number runs. `None` on loopback.
    pub fn machine_of(&self, client: usize) -> Option<&Machine> {
        self.network.as_ref().map(|network| network.worker(client))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_speed_is_in_bits() {
        assert_eq!(
            ["10Gbit", "2.5 gbit", "640mbit"].map(parse_speed),
            [10e9, 2.5e9, 640e6].map(|bits| Ok(bits as u64))
        );
        for bad in ["", "10", "10GB", "0Gbit", "-1Gbit", "nanGbit"] {
            assert!(parse_speed(bad).is_err(), "{bad}");
        }
    }
}
