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
        let (Role::Primary(_), Some(&Principal::Tenant(tenant))) = (&self.role, self.connections.get(&connection))
        else {
            return;
        };
        let purge = self.lookups.read().purged_below(tenant);
        if purge > ExtentGeneration(0) {
            self.out.send(connection, FromMaster::Purged(purge));
        }
    }
}
