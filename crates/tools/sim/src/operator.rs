//! What an operator does: routine changes, and waiting for a drain.

use std::time::Duration;

use kvkeep_protocol::{
    ConnectionId, ExtentGeneration, Principal, RequestId,
    admin::{AdminReply, AdminRequest},
    control::{FromMaster, ToMaster},
    key_spaces::{KeySpace, KeySpaceTag},
    probe,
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

    pub fn any_key_space(&mut self) -> Option<KeySpaceTag> {
        self.plan.key_spaces.then(|| self.rng.random_range(0..4)).filter(|&tag| tag > 0).map(KeySpaceTag)
    }

    /// About once a second, for as long as faults strike.
    pub fn purge_key_spaces(&mut self) {
        if let Some(tag) = self.any_key_space().filter(|_| self.stormy) {
            probe::reached("sim: asked to purge a key space");
            // No purge lies above this ticket, so none passes for this one.
            let (tenant, ticket) = (self.rng.random_range(0..2).into(), ExtentGeneration(u64::MAX));
            self.ask_primary(AdminRequest::PurgeKeySpace { tenant, tag, ticket, groups: Vec::new() });
        }
        // Puts that name no key space take their client's, which is never purged, and is superseded as the clients move on.
        for host in Vec::from_iter(self.clients.keys().copied()) {
            let key_space = KeySpace { model: "model".into(), id: (self.now.as_secs() / 4).to_string() };
            self.step(host, Duration::ZERO, move |world| {
                world.drive_client(host, |machine, now| machine.set_key_space(now, key_space));
            });
        }
        let gap = Duration::from_millis(self.rng.random_range(0..2000));
        self.later(gap, World::purge_key_spaces);
    }

    pub fn ask_primary(&mut self, request: AdminRequest) -> Option<()> {
        self.ask(self.primary()?.0, request)
    }

    pub fn ask(&mut self, host: HostId, request: AdminRequest) -> Option<()> {
        tracing::info!(host, ?request);
        let id = RequestId(self.purges_asked.len() as u64);
        let purged = match request {
            AdminRequest::Purge(tenant) => Some((tenant, None)),
            AdminRequest::PurgeKeySpace { tenant, tag, .. } => Some((tenant, Some(tag))),
            _ => None,
        };
        self.purges_asked.push(purged.map(|(tenant, tag)| (tenant, tag, self.oracle.moment())));
        (self.hosts[host].up && !self.hosts[host].frozen).then(|| {
            self.drive_master(host, |master, now| {
                master.connected(OPERATOR, Principal::Operator);
                master.receive(now, OPERATOR, ToMaster::Admin(id, request));
            })
        })
    }

    pub fn answered(&mut self, message: &FromMaster) {
        if let FromMaster::Admin(id, AdminReply::Done) = message
            && let Some((tenant, tag, asked)) = self.purges_asked[id.0 as usize]
        {
            self.oracle.retire_in(tag, |name| name.tenant == tenant, asked);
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
