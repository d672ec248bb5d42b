//! Nodes that advertise one address, as when they run from copies of one settings file. Clients reach only one of them.

use std::collections::BTreeMap;

use kvkeep_catalog::{Catalog, Mounted};
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{Address, ConnectionId, admin::Problem};

/// A process mounts all of its disks on one connection, so each live connection stands for one process.
pub(crate) fn problems(catalog: &Catalog, namespaces: &Namespaces) -> impl Iterator<Item = Problem> {
    let mut by_address = BTreeMap::<&Address, BTreeMap<ConnectionId, &Mounted>>::new();
    for (number, namespace) in namespaces.iter().filter(|(_, namespace)| !namespace.silent) {
        let Some(link) = namespace.link else { continue };
        let mounted = &catalog.namespace(number).mounted;
        by_address.entry(&mounted.disk.address).or_default().insert(link, mounted);
    }
    by_address.into_iter().filter(|(_, processes)| processes.len() > 1).map(|(address, processes)| {
        let describe = |mounted: &&Mounted| format!("disk {} on {}", mounted.id, mounted.disk.host);
        let named: Vec<_> = processes.values().take(3).map(describe).collect();
        let message = format!(
            "{} nodes advertise {address}, so clients reach at most one of them. Give each its own --advertise address. \
             They include {}.",
            processes.len(),
            named.join(", ")
        );
        Problem::new("address_clash", address, message)
    })
}
