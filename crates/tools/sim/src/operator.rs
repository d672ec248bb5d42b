//! What an operator does: routine changes, waiting for a drain, and going on after most masters are lost.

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

    /// Once a run, since a survivor that missed one recovery would use its epochs again.
    pub fn lose_history(&mut self) -> Option<()> {
        (self.masters_are_sound() && !self.oracle.has_lost_history()).then_some(())?;
        let (survivor, node) = (self.rng.random_range(self.master_hosts()), self.rng.random_range(self.node_hosts()));
        for host in [survivor, node] {
            self.kill(host, false);
            self.same_process(host).for_each(|host| self.hosts[host].lost = true);
        }
        let missed = self.up_to(Duration::from_secs(1));
        self.later(missed, move |world| {
            world.oracle.lose_history();
            world.hosts.iter_mut().for_each(|host| host.lost = false);
            for host in world.master_hosts().filter(|&host| host != survivor) {
                world.kill(host, false);
                world.hosts[host].lost = true;
                world.masters.insert(host, Default::default());
            }
            world.masters.entry(survivor).or_default().backup = None;
            world.start(node);
            world.force_recovery(survivor);
        });
        Some(())
    }

    fn force_recovery(&mut self, survivor: HostId) {
        if self.oracle.is_blind() {
            self.start(survivor);
            self.start_new_cluster(survivor);
            return self.later(POLL * 4, move |world| world.force_recovery(survivor));
        }
        self.oracle.upset(self.plan.lease);
        for host in self.master_hosts() {
            self.hosts[host].lost = false;
            self.start(host);
        }
    }
}
