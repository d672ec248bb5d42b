//! Who runs which release, and finishing an upgrade.
//!
//! The log judges the disks. A master's release is what its latest link said, and counts only while it can be heard. One that
//! is put back just as the level rises is like one that returns later: it stops when it comes to that entry.

use std::{collections::BTreeMap, io};

use kvkeep_catalog::{Catalog, TermCommand};
use kvkeep_protocol::{
    Address, ConnectionId, Epoch, Principal, Release, Time,
    admin::{AdminReply, Role},
    release::{Clients, Server, ServerRole, TooOld, UpgradeStatus, list_servers},
};

use crate::{Master, context::Caller};

#[derive(Default)]
pub(crate) struct Releases {
    masters: BTreeMap<Address, Release>,
}

impl Master {
    /// What a connection's handshake said. Call it before any message from there.
    pub fn learn_release(&mut self, connection: ConnectionId, peer: Principal, release: Release) {
        match peer {
            Principal::Master(address) => _ = self.releases.masters.insert(address, release),
            Principal::Tenant(_) => self.clients.entry(connection).release = Some(release),
            Principal::Node | Principal::Operator => {}
        }
    }

    fn masters_releases(&self) -> impl Iterator<Item = Server> {
        self.consensus.status().masters.into_iter().map(|master| {
            let is_me = master.address == self.config.consensus.me;
            let said = if is_me { Some(&self.config.release) } else { self.releases.masters.get(&master.address) };
            let release = said.filter(|_| master.role != Role::Unreachable).cloned();
            Server { role: ServerRole::Master, address: master.address, disk: None, release, dormant: false }
        })
    }

    /// Only the primary's is current.
    pub fn upgrade_status(&self) -> UpgradeStatus {
        let (catalog, mut servers) = (self.catalog(), Vec::from_iter(self.masters_releases()));
        let disks = catalog.namespaces().map(|(_, namespace)| &namespace.mounted).filter(|it| !it.forgetting);
        servers.extend(disks.map(|mounted| Server {
            role: if mounted.owner.is_some() { ServerRole::Lender } else { ServerRole::Node },
            address: mounted.disk.address.clone(),
            disk: Some(mounted.id),
            release: catalog.release_of(mounted).cloned(),
            dormant: mounted.is_dormant(),
        }));
        servers.sort_by_key(|server| (server.dormant, server.role));
        // A tenant's word begins no upgrade.
        let running = servers.iter().filter(|it| !it.dormant && it.role != ServerRole::Lender);
        let target = running.filter_map(|it| Some(it.release.as_ref()?.level)).fold(catalog.level(), Ord::max);
        UpgradeStatus { level: catalog.level(), target, servers, clients: self.clients_by_release() }
    }

    fn clients_by_release(&self) -> Vec<Clients> {
        let mut counts = BTreeMap::new();
        for release in self.connected_clients().filter_map(|(_, client)| client.release.as_ref()) {
            *counts.entry(release).or_default() += 1;
        }
        counts.into_iter().map(|(release, count)| Clients { release: release.clone(), count }).collect()
    }

    /// On the primary. With nothing to raise it still goes through the log, so that no deposed primary confirms it.
    pub(crate) fn finish_upgrade(&mut self, now: Time, caller: Caller, skip_dormant: bool) {
        // At a later level, a restart before the first witnesses sit would cost the cluster.
        if self.catalog().predates_witnesses() {
            let why = "no witness sits yet: first see `kvkeep status`";
            return self.out.answer(caller, AdminReply::Busy(why.into()));
        }
        let status = self.upgrade_status();
        let behind = || status.behind().filter(|server| !(skip_dormant && server.dormant));
        if behind().next().is_none() {
            self.as_primary(now, |primary, cx| primary.raise_level(cx, caller, status.target, skip_dormant));
            return;
        }
        let mut why = format!("not every server is known to support {}:{}", status.target, list_servers(behind()));
        if behind().all(|server| server.dormant) {
            why += "\nStart or forget them. With --skip-dormant they keep their objects, and need the later release to return.";
        }
        self.out.answer(caller, AdminReply::Refused(why));
    }

    /// A new cluster begins at the newest level that the masters which can be heard support. So the order in which they
    /// start does not decide it.
    pub(crate) fn founding_level(&self) -> Option<TermCommand> {
        let is_new = self.catalog().epoch() == Epoch(0) && self.consensus.last_recovery().number == 0;
        let to = self.masters_releases().filter_map(|master| Some(master.release?.level)).min()?;
        (is_new && to > self.catalog().level()).then_some(TermCommand::RaiseLevel { to, skip_dormant: false })
    }

    /// The process must end if this fails.
    pub(crate) fn check_level(&self, catalog: &Catalog) -> io::Result<()> {
        if catalog.level() > self.config.release.level {
            return Err(io::Error::new(io::ErrorKind::Unsupported, TooOld(catalog.level())));
        }
        Ok(())
    }
}
