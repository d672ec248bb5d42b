//! What a node is started with.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket},
    path::PathBuf,
};

use kvkeep_net::Endpoint;
use kvkeep_protocol::Address;

use crate::ServedCache;

pub(crate) const DEFAULT_CACHE_BYTES: u64 = 256 << 20;

#[derive(Clone, Debug)]
pub struct Config {
    /// A node's, or a tenant's. A tenant's disks hold only that tenant's objects.
    pub endpoint: Endpoint,
    pub masters: Vec<Address>,
    pub disks: Vec<DiskConfig>,
    /// How many more disks it can take while it runs.
    pub spare_places: usize,
    /// A worker's local cache, to serve to its tenant's other workers.
    pub local_cache: Option<ServedCache>,
    /// `host:port`. The default is a free port on the interface that leads to the masters.
    pub listen: Option<String>,
    /// What clients dial. The default is the address listened on.
    pub advertise: Option<Address>,
    /// Copies of one object go to different hosts. The default is the machine's host name.
    pub host: Option<String>,
    pub rack: Option<String>,
    /// Drive writes a day, for each disk.
    pub write_budget: Option<f64>,
    /// RAM for chunks that are read often. None of it is taken until it is needed.
    pub cache_bytes: u64,
    /// The most RAM for one drive's chunks that wait to be sent. It must hold the largest I/O, which is 2 MiB.
    pub unsent_bytes: usize,
    /// Bytes of bodies a second, each way.
    pub bandwidth: Option<u64>,
}

#[derive(Clone, Debug)]
pub struct DiskConfig {
    pub path: PathBuf,
    /// Needed to make a file that is missing or empty. A smaller disk is grown to it. A device's default is all of it.
    pub size: Option<u64>,
}

impl Config {
    /// Two chunks for each of 1,500 slow readers.
    pub const UNSENT_BYTES: usize = 768 << 20;

    pub fn new(endpoint: Endpoint, masters: Vec<Address>, disks: Vec<DiskConfig>) -> Self {
        Self {
            endpoint,
            masters,
            disks,
            spare_places: 0,
            local_cache: None,
            listen: None,
            advertise: None,
            host: None,
            rack: None,
            write_budget: None,
            cache_bytes: DEFAULT_CACHE_BYTES,
            unsent_bytes: Self::UNSENT_BYTES,
            bandwidth: None,
        }
    }

    /// `None` while the way to the masters is unknown.
    pub(crate) fn listen_address(&self) -> Option<String> {
        self.listen.clone().or_else(|| {
            let masters = self.endpoint.masters(&self.masters);
            let routes: Vec<_> = masters.iter().map(|master| (master, local_ip_towards(master))).collect();
            Some(SocketAddr::new(choose_route(&routes)?, 0).to_string())
        })
    }

    pub(crate) fn host_label(&self) -> String {
        self.host.clone().unwrap_or_else(|| rustix::system::uname().nodename().to_string_lossy().into_owned())
    }
}

/// Connecting a datagram socket asks the routing table, and sends nothing.
fn local_ip_towards(master: &Address) -> Option<IpAddr> {
    let master = master.as_str().to_socket_addrs().ok()?.min_by_key(SocketAddr::is_ipv6)?;
    let any: IpAddr = if master.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0)).ok()?;
    socket.connect(master).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

/// A machine's own name often resolves to loopback, so that shows a local cluster only if no other name may yet resolve.
fn choose_route(routes: &[(&Address, Option<IpAddr>)]) -> Option<IpAddr> {
    let is_literal = |master: &Address| master.as_str().parse::<SocketAddr>().is_ok();
    let all_known = routes.iter().all(|(_, ip)| ip.is_some());
    let known =
        routes.iter().filter_map(|&(master, ip)| ip.filter(|ip| !ip.is_loopback() || all_known || is_literal(master)));
    known.min_by_key(IpAddr::is_loopback)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loopback_is_never_a_guess() {
        let (name, literal) = (&Address::from("master:1"), &Address::from("127.0.0.1:1"));
        let [local, remote] = ["127.0.0.1", "10.0.0.5"].map(|ip| ip.parse().ok());
        assert_eq!(choose_route(&[(name, None)]), None);
        assert_eq!(choose_route(&[(name, local), (name, None)]), None);
        assert_eq!(choose_route(&[(name, local), (name, None), (name, remote)]), remote);
        assert_eq!(choose_route(&[(name, local), (name, local)]), local);
        assert_eq!(choose_route(&[(literal, local), (name, None)]), local);
    }
}
