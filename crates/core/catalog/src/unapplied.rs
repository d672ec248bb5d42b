//! Which answers the entries that a master holds but has not applied could change.

use kvkeep_protocol::TenantId;
use rustc_hash::FxHashSet;

use crate::{Command, Name, Record};

#[derive(Default)]
pub struct Unapplied {
    names: FxHashSet<Name>,
    purged: FxHashSet<TenantId>,
    clock_unix_s: u32,
    forgets: bool,
}

impl Unapplied {
    pub fn add(&mut self, command: &Command) {
        match *command {
            Command::Clock(unix_s) => self.clock_unix_s = self.clock_unix_s.max(unix_s),
            Command::Purge { tenant, .. } => _ = self.purged.insert(tenant),
            Command::Recover | Command::Forget { .. } | Command::Doubt | Command::HistoryLost { .. } => {
                self.forgets = true
            }
            Command::AddCopy { name, .. } => _ = self.names.insert(name),
            _ => command.names(|name| _ = self.names.insert(name)),
        }
    }

    /// Whether the key, which now has this record, may come to hold another object, other copies or none.
    pub fn may_change(&self, name: Name, holder: Option<&Record>) -> bool {
        self.forgets
            || self.names.contains(&name)
            || self.purged.contains(&name.tenant)
            || holder.is_some_and(|record| record.terms().expired(self.clock_unix_s))
    }
}
