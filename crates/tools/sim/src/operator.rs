//! What an operator does: routine changes, and waiting for a drain.

use std::time::Duration;

use kvkeep_protocol::{
    ConnectionId, Principal, RequestId,
    admin::{AdminReply, AdminRequest},
    control::{FromMaster, ToMaster},
};
use rand::{Rng, seq::IteratorRandom};

use crate::world::{HostId, World};

/// An operator's connection.
pub const OPERATOR: ConnectionId = ConnectionId(u64::MAX);
const POLL: Duration = Duration::from_millis(50);

impl World {
    pub fn operate(&mut self) -> Option<()> {
        let namespace = self.oracle.catalog.namespaces().choose(&mut self.rng)?.1.mounted.id;
        let request = match self.rng.random_range(0..6) {
            0 => AdminRequest::HandOver(None),
            1 => {
                self.oracle.may_forget(namespace);
                AdminRequest::Forget(namespace)
            }
            2 => AdminRequest::SetQuota {
                tenant: 0.into(),
                bytes: self.rng.random::<bool>().then_some(self.plan.disk_bytes / 2),
            },
            3 => AdminRequest::Purge(self.rng.random_range(0..2).into()),
            _ => AdminRequest::Drain { namespace, on: self.rng.random() },
        };
        self.ask_primary(request)
    }

    pub fn ask_primary(&mut self, request: AdminRequest) -> Option<()> {
        self.ask(self.primary()?.0, request)
    }

    pub fn ask(&mut self, host: HostId, request: AdminRequest) -> Option<()> {
        tracing::info!(host, ?request);
        let id = RequestId(self.purges_asked.len() as u64);
        let purged = if let AdminRequest::Purge(tenant) = request { Some(tenant) } else { None };
        self.purges_asked.push(purged.map(|tenant| (tenant, self.oracle.moment())));
        (self.hosts[host].up && !self.hosts[host].frozen).then(|| {
            self.drive_master(host, |master, now| {
                master.connected(OPERATOR, Principal::Operator);
                master.receive(now, OPERATOR, ToMaster::Admin(id, request));
            })
        })
    }

    pub fn answered(&mut self, message: &FromMaster) {
        if let FromMaster::Admin(id, AdminReply::Done) = message
            && let Some((tenant, asked)) = self.purges_asked[id.0 as usize]
        {
            self.oracle.retire(|name| name.tenant == tenant, asked);
        }
    }

    /// As `kvkeep drain` does.
    pub fn watch_drains(&mut self) {
        self.later(POLL, World::watch_drains);
        let catalog = &self.oracle.catalog;
        let is_any = !self.oracle.is_blind() && catalog.namespaces().any(|(_, namespace)| namespace.mounted.draining);
        if let Some((_, master)) = self.primary().filter(|(_, it)| is_any && it.catalog().mark() == catalog.mark()) {
            for disk in master.status().namespaces.into_iter().filter(|disk| disk.draining && disk.is_empty()) {
                self.oracle.drained(disk.id);
            }
        }
    }
}
