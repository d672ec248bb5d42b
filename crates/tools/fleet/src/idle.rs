//! Connections that ask for nothing, as most of a fleet's do at any moment. They share one thread, unlike real clients.

use anyhow::Result;
use kvkeep_cluster::Cluster;
use kvkeep_net::{Endpoint, Role};
use kvkeep_protocol::{Address, control::FromMaster};
use tokio::runtime::{Builder, Runtime};

use crate::fleet::TENANT;

/// They last until the result is dropped.
pub fn connect(cluster: &Cluster, master: &Address, count: usize) -> Result<Runtime> {
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let endpoint = Endpoint::new(&cluster.security(), Role::Tenant(TENANT.into()))?;
    for _ in 0..count {
        let link = runtime.block_on(endpoint.connect_master(master))?;
        runtime.spawn(async move {
            let mut link = link;
            while link.reader.next::<FromMaster>().await.is_ok() {}
        });
    }
    Ok(runtime)
}
