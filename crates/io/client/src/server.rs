//! The client's own server, for the disk that it lends and the local cache that it serves to its peers.
//!
//! It is the same node that `kvkeep node` runs, so a lender's restart is an ordinary remount.

use std::{io, thread};

use kvkeep_host::is_shortage;
use kvkeep_net::Endpoint;
use kvkeep_node_server::{DiskConfig, Node};
use kvkeep_protocol::{Address, parse_rack};

use crate::{Config, Error, local_cache::Local};

/// Added to the niceness of threads that only serve peers. Where cores are short, they get a third of another's share.
const SERVING_NICENESS: i32 = 5;

/// `None` if the client has nothing to serve.
pub(crate) fn start(config: &Config, endpoint: &Endpoint, local: Option<&Local>) -> Result<Option<Node>, Error> {
    let rack = parse_rack(config.rack.as_deref().unwrap_or_default()).map_err(|why| Error::Config(why.to_string()))?;
    let (disk, cache) = (config.disk.as_ref(), config.served_cache());
    let disks = disk.map(|disk| DiskConfig { path: disk.path.clone(), size: disk.size });
    let group = config.disk_group();
    let masters = if group == 0 { config.masters.clone() } else { endpoint.groups().line(group).addresses };
    let mut node = kvkeep_node_server::Config::new(endpoint.in_group(group), masters, Vec::from_iter(disks));
    let listen = disk.and_then(|disk| disk.listen.as_ref()).or(cache.and_then(|cache| cache.listen.as_ref()));
    let advertise = disk.and_then(|disk| disk.advertise.as_ref()).or(cache.and_then(|cache| cache.advertise.as_ref()));
    node.rack = rack;
    node.listen = listen.map(Address::to_string);
    node.advertise = advertise.cloned();
    node.local_cache = cache.and(local).map(Local::to_serve);

    if disk.is_some() {
        return Node::start(node).map(Some).map_err(|error| name_failure(error, Error::Disk));
    }
    if cache.is_none() {
        return Ok(None);
    }
    if listen.is_none() && config.credentials.is_none() {
        node.listen = Some("127.0.0.1:0".into());
    }
    // Threads inherit the niceness of the one that starts them, and Linux keeps it for each thread.
    let starter = thread::Builder::new().spawn(|| {
        _ = rustix::process::nice(SERVING_NICENESS);
        Node::start(node)
    })?;
    let started = starter.join().expect("starting a node does not panic");
    started.map(Some).map_err(|error| {
        name_failure(error, |why| Error::Config(format!("the local cache can't be served to peers: {why}")))
    })
}

fn name_failure(error: kvkeep_node_server::Error, otherwise: fn(String) -> Error) -> Error {
    match error.io() {
        Some(cause) if is_shortage(cause) => Error::System(io::Error::new(cause.kind(), error.to_string())),
        _ => otherwise(error.to_string()),
    }
}
