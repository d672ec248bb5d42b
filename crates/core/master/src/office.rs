//! Taking and leaving office. A master leads only from when its own `Promote` is applied, and tells every connection.

use kvkeep_catalog::Command;
use kvkeep_protocol::{
    Epoch, Time,
    control::{Announce, FromMaster},
};
use rand::Rng;

use crate::{Master, lookups::Role, primary::Primary, turn::Turn};

pub(crate) enum Office {
    Standby,
    /// Elected, and waiting for its first entry to commit.
    Promoting {
        reign: u64,
    },
    Primary(Box<Primary>),
}

impl Office {
    /// What lookups may know of the primary, if this is one.
    pub fn role(&mut self) -> Option<Role> {
        if let Self::Primary(primary) = self { Some(primary.role()) } else { None }
    }
}

impl Master {
    pub(crate) fn as_primary<T>(&mut self, now: Time, act: impl FnOnce(&mut Primary, &mut Turn) -> T) -> Option<T> {
        let Office::Primary(primary) = &mut self.office else { return None };
        let (catalog, retention) = (&self.lookups.read().catalog, &mut self.retention);
        Some(act(
            primary,
            &mut Turn {
                now,
                unix_s: self.unix_s.max(catalog.clock_unix_s()),
                config: &self.config,
                catalog,
                retention,
                out: &mut self.out,
            },
        ))
    }

    pub(crate) fn promote(&mut self, now: Time, at_least: Epoch) {
        self.resign(now);
        let reign = self.out.rng.random();
        self.out.propose(&Command::Forced {
            times: self.consensus.forced_recoveries(),
            at_start: self.forced_at_start,
            without_loss: self.consensus.forced_without_loss(),
        });
        self.out.propose(&Command::Promote { reign, at_least });
        self.office = Office::Promoting { reign };
    }

    pub(crate) fn resign(&mut self, now: Time) {
        self.as_primary(now, Primary::resign);
        self.office = Office::Standby;
        self.lookups.write().role = Role::Abstaining;
        self.news = true;
    }

    pub(crate) fn announce(&mut self) {
        let status = self.consensus.status();
        let announce = Announce {
            cluster: status.cluster,
            leads: matches!(self.office, Office::Primary(_)).then(|| self.catalog().epoch()),
            sender: self.config.consensus.me.clone(),
            masters: status.masters.into_iter().map(|master| master.address).collect(),
        };
        if announce != self.announced {
            self.announced = announce;
            for &connection in self.connections.keys() {
                self.out.send(connection, FromMaster::Announce(self.announced.clone()));
            }
        }
    }
}
