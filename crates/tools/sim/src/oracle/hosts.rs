//! The copies that a put asks for lie on nodes, if those have the hosts for them.

use std::collections::BTreeSet;

use kvkeep_catalog::{Command, ObjectCommand};
use kvkeep_protocol::{limits::MAX_COPIES, probe};

use super::{Oracle, Promise};

/// For each number of hosts, the position in the log since which the nodes have had at least so many.
#[derive(Default)]
pub(super) struct Hosts([Option<u64>; MAX_COPIES + 1]);

impl Oracle {
    /// Call after each command.
    pub(super) fn check_hosts(&mut self, index: u64, command: &Command) {
        if let Command::Object(ObjectCommand::Save(save)) = command {
            let since = self.hosts.0[save.places.len()].filter(|_| save.places.len() > 1);
            let Some(since) = since else { return };
            for place in &save.places {
                let is_granted_since = self.grant_marks.get(&(place.namespace, place.generation)) > Some(&since);
                probe::reached("oracle: a put of several copies had the hosts for them");
                self.require(!is_granted_since || !self.is_lent(place.namespace), Promise::NoLoss, || {
                    format!("{:?} has a copy on a lent disk, though the nodes had the hosts", save.identity.object)
                });
            }
        } else {
            let disks = self.catalog.namespaces().map(|(_, it)| &it.mounted);
            let nodes = disks.filter(|it| it.owner.is_none() && !it.is_dormant() && !it.draining);
            let hosts = BTreeSet::from_iter(nodes.map(|it| &it.disk.host)).len();
            for (count, since) in self.hosts.0.iter_mut().enumerate() {
                *since = since.or(Some(index)).filter(|_| count <= hosts);
            }
        }
    }
}
