//! Which answers the entries that a master holds but has not applied could change.

use std::collections::BTreeSet;

use kvkeep_protocol::{NamespaceId, TenantId};
use rustc_hash::FxHashSet;

use crate::{CallOutcome, Catalog, Command, Name, Slot};

#[derive(Default)]
pub struct Unapplied {
    /// Not hashed, since clients choose the keys.
    names: BTreeSet<Name>,
    /// The keys whose object may gain a copy, and lose none by that.
    copied: BTreeSet<Name>,
    purged: FxHashSet<TenantId>,
    clock_unix_s: u32,
    /// The namespaces that go into quarantine. A promotion does that to all.
    mounted: Vec<NamespaceId>,
    promotes: bool,
    forgets: bool,
}

impl Unapplied {
    pub fn add(&mut self, command: &Command) {
        match *command {
            Command::Clock(unix_s) => self.clock_unix_s = self.clock_unix_s.max(unix_s),
            Command::Purge { tenant, .. } => _ = self.purged.insert(tenant),
            Command::Recover
            | Command::Forget { .. }
            | Command::ForgetV4 { .. }
            | Command::Doubt
            | Command::HistoryLost { .. }
            | Command::Called { outcome: CallOutcome::Abandoned { .. }, .. } => self.forgets = true,
            Command::Promote { .. } => self.promotes = true,
            Command::Mount { namespace, .. } => self.mounted.push(namespace),
            Command::AddCopy { name, .. } => _ = self.copied.insert(name),
            Command::MoveCopy { name, .. } => _ = self.names.insert(name),
            Command::Reinstate { ref copy, .. } => {
                _ = self.names.insert(Name { tenant: copy.tenant, key: copy.identity.key })
            }
            _ => command.names(|name| _ = self.names.insert(name)),
        }
    }

    pub fn may_add_copy(&self, name: Name) -> bool {
        self.copied.contains(&name)
    }

    /// Whether the key, which now has these copies, may come to hold another object, lose a copy, or go into quarantine.
    pub fn may_change(&self, catalog: &Catalog, name: Name, copies: &[Slot]) -> bool {
        let affects = |&slot: &Slot| {
            let home = || catalog.namespace(catalog.namespace_of(slot)).mounted.id;
            self.promotes
                || catalog.record(slot).terms().expired(self.clock_unix_s)
                || !self.mounted.is_empty() && self.mounted.contains(&home())
        };
        self.forgets || self.names.contains(&name) || self.purged.contains(&name.tenant) || copies.iter().any(affects)
    }
}
