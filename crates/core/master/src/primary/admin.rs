//! An operator's requests of the primary.

use kvkeep_catalog::{Catalog, Command, NamespaceNumber};
use kvkeep_protocol::{
    Epoch, MountGeneration, NamespaceId,
    admin::{AdminReply, AdminRequest, NamespaceState, NamespaceStatus, Problem},
    mount::Health,
};

use super::{Primary, Waiter, namespace::State, reads::Read};
use crate::turn::{Caller, Turn};

impl Primary {
    pub fn admin(&mut self, turn: &mut Turn, caller: Caller, request: AdminRequest) {
        if let Err(reason) = self.begin(turn, caller, request) {
            turn.out.answer(caller, AdminReply::Refused(reason));
        }
    }

    fn begin(&mut self, turn: &mut Turn, caller: Caller, request: AdminRequest) -> Result<(), String> {
        let catalog = turn.catalog;
        let known = |id: NamespaceId| catalog.namespace_number(id).ok_or_else(|| format!("there is no namespace {id}"));
        match request {
            AdminRequest::Dump => self.confirm_first(turn, Read::Dump(caller)),
            AdminRequest::Forget(namespace) => {
                let number = known(namespace)?;
                if !self.namespaces[number].silent {
                    return Err(format!("namespace {namespace} is in use: stop its node first"));
                }
                turn.out.propose(&Command::Forget { namespace, mount: catalog.namespace(number).mounted.mount });
                self.once_applied(turn, Waiter::Forget(caller, namespace));
            }
            AdminRequest::Drain { namespace, on } => {
                known(namespace)?;
                turn.out.propose(&Command::Drain { namespace, on });
                self.once_applied(turn, Waiter::Drain(caller));
            }
            AdminRequest::SetQuota { tenant, bytes } => {
                turn.out.propose(&Command::SetQuota { tenant, bytes });
                self.once_applied(turn, Waiter::Admin(caller));
            }
            AdminRequest::HandOver(to) => self.prepare_handover(turn, caller, to)?,
            AdminRequest::Purge(tenant) => self.once_applied(turn, Waiter::Purge(caller, tenant)),
            other => unreachable!("{other:?} is for the master, not the primary"),
        }
        Ok(())
    }

    pub(super) fn forget_decided(&mut self, turn: &mut Turn, caller: Caller, id: NamespaceId) {
        if turn.catalog.namespace_number(id).is_some_and(|number| !turn.catalog.namespace(number).mounted.condemned) {
            turn.out.answer(caller, AdminReply::Refused(format!("namespace {id} has just been mounted again")));
        } else {
            self.sweeps.then_answer(caller);
        }
    }

    /// Forgets the disks that have seen lost history, since their records may be of objects that were removed in it.
    /// Returns an epoch that is new to all of them.
    pub fn accept_lost_history(&mut self, turn: &mut Turn) -> Option<Epoch> {
        for &namespace in self.mounts.ahead.keys() {
            if let Some(number) = turn.catalog.namespace_number(namespace) {
                tracing::warn!(%namespace, "emptying a disk that has seen lost history");
                turn.out.propose(&Command::Forget { namespace, mount: turn.catalog.namespace(number).mounted.mount });
            }
        }
        self.mounts.ahead.values().map(|ahead| Epoch(ahead.seen.epoch.0 + 1)).max()
    }

    /// Adds what only the primary knows.
    pub fn describe(&self, number: NamespaceNumber, status: &mut NamespaceStatus) {
        let namespace = &self.namespaces[number];
        status.state = match namespace.state {
            State::Quarantined(_) => NamespaceState::Quarantined,
            State::Serving(_) => NamespaceState::Open,
            State::Dormant => NamespaceState::Dormant,
        };
        status.silent = namespace.silent || namespace.health == Health::Stalled;
        status.writable = status.state == NamespaceState::Open
            && !status.silent
            && namespace.health == Health::Good
            && !status.draining;
        status.ahead = self.mounts.ahead.contains_key(&namespace.id);
    }

    /// What is wrong now, as far as only the primary can tell.
    pub fn problems(&self, problems: &mut Vec<Problem>) {
        problems.extend(self.mounts.ahead.iter().map(|(id, ahead)| {
            let message = format!(
                "Disk {id} at {} has seen history that the masters have lost, and waits for `kvkeep recover`.",
                ahead.disk.address
            );
            Problem::new("history_lost", id, message)
        }));
    }

    /// The disks that wait for `kvkeep recover` although the log has never heard of them.
    pub fn unknown_and_ahead(&self, catalog: &Catalog) -> impl Iterator<Item = NamespaceStatus> {
        let unknown = self.mounts.ahead.iter().filter(|(id, _)| catalog.namespace_number(**id).is_none());
        unknown.map(|(&id, ahead)| NamespaceStatus {
            id,
            address: ahead.disk.address.clone(),
            host: ahead.disk.host.clone(),
            state: NamespaceState::Quarantined,
            generation: MountGeneration(0),
            capacity: ahead.disk.geometry.data.length,
            used: 0,
            uncompressed: 0,
            objects: 0,
            silent: false,
            writable: false,
            draining: false,
            ahead: true,
            owner: None,
            occupancy: Vec::new(),
        })
    }
}
