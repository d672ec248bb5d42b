//! Tells a purged tenant's clients, so that they empty their local caches.
//!
//! Only the primary does. A standby that replays its log would name each old purge again.

use kvkeep_protocol::{ConnectionId, ExtentGeneration, Principal, control::FromMaster};

use crate::{Master, role::Role};

impl Master {
    /// Tells every connection, after a promotion or a purge.
    pub(crate) fn notify_all_of_purges(&mut self) {
        let latest = matches!(self.role, Role::Primary(_)).then(|| self.catalog().last_purge_of_any());
        if std::mem::replace(&mut self.notified_purge, latest) != latest {
            let connections = Vec::from_iter(self.connections.keys().copied());
            connections.into_iter().for_each(|connection| self.notify_of_purge(connection));
        }
    }

    pub(crate) fn notify_of_purge(&mut self, connection: ConnectionId) {
        if let Some(purge) = self.last_purge_for(connection) {
            self.out.send(connection, FromMaster::Purged(purge));
        }
    }

    pub(crate) fn last_purge_for(&self, connection: ConnectionId) -> Option<ExtentGeneration> {
        let (Role::Primary(_), &Principal::Tenant(tenant)) = (&self.role, self.connections.get(&connection)?) else {
            return None;
        };
        Some(self.lookups.read().last_purge_of(tenant)).filter(|&purge| purge > ExtentGeneration(0))
    }
}
