//! What a node is started with.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket},
    path::PathBuf,
};

use kvkeep_net::Endpoint;
use kvkeep_protocol::Address;

pub(crate) const DEFAULT_CACHE_BYTES: u64 = 256 << 20;

#[derive(Clone, Debug)]
pub struct Config {
    /// A node's, or a tenant's. A tenant's disks hold only that tenant's objects.
    pub endpoint: Endpoint,
    pub masters: Vec<Address>,
    pub disks: Vec<DiskConfig>,
    /// `host:port`. The default is a free port on the interface that leads to the masters.
    pub listen: Option<String>,
    /// What clients dial. The default is the address listened on.
    pub advertise: Option<Address>,
    /// Copies of one object go to different hosts. The default is the machine's host name.
    pub host: Option<String>,
    /// Drive writes a day, for each disk.
    pub write_budget: Option<f64>,
    /// RAM for chunks that are read often. None of it is taken until it is needed.
    pub cache_bytes: u64,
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
    pub fn new(endpoint: Endpoint, masters: Vec<Address>, disks: Vec<DiskConfig>) -> Self {
        Self {
            endpoint,
            masters,
            disks,
            listen: None,
            advertise: None,
            host: None,
            write_budget: None,
            cache_bytes: DEFAULT_CACHE_BYTES,
            bandwidth: None,
        }
    }

    pub(crate) fn listen_address(&self) -> String {
        self.listen.clone().unwrap_or_else(|| {
            let towards_masters = self.masters.iter().find_map(local_ip_towards);
            SocketAddr::new(towards_masters.unwrap_or(Ipv4Addr::LOCALHOST.into()), 0).to_string()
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
