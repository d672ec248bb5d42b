//! Which answers the entries that a master holds but has not applied could change.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use kvkeep_protocol::{
    KeyDigest, KeyedHash, NamespaceId, ObjectId, TenantId,
    objects::{CopyAt, Found, Stored},
};
use rustc_hash::FxHashSet;

use crate::{
    Allocation, Catalog, Cause, ClockCommand, Command, DiskCommand, LegacyCommand, Name, ObjectCommand, Slot,
    TenantCommand, TermCommand, WitnessCommand, run_name,
};

/// What may become of the copies of an object.
enum Shift {
    /// This copy is durable, and waits only for its record.
    Written(ObjectId, Allocation),
    /// Void unless the object can do without the one on this disk.
    Dropped(NamespaceId),
}

#[derive(Default)]
pub struct Unapplied {
    names: HashSet<Name, KeyedHash>,
    /// Those of them that may end while the rest of their run stays.
    ended: BTreeSet<Name>,
    /// The keys whose copies may change, while their object stays.
    shifts: BTreeMap<Name, Vec<Shift>>,
    purged: FxHashSet<TenantId>,
    clock_unix_s: u32,
    /// The namespaces that go into quarantine. A promotion quarantines all.
    mounted: Vec<NamespaceId>,
    /// Those whose copies all go.
    forgotten: Vec<NamespaceId>,
    promotes: bool,
    forgets: bool,
}

impl Unapplied {
    /// `None` if it can't be decoded.
    pub fn of_entry(entry: &[u8], hash_seed: u64) -> Option<Self> {
        let commands = Command::decode_entry(entry).ok()?;
        let (keys, hash) = (commands.iter().map(|it| it.weight() + 1).sum(), KeyedHash::new(hash_seed));
        let mut unapplied = Self { names: HashSet::with_capacity_and_hasher(keys, hash), ..Self::default() };
        commands.iter().for_each(|command| unapplied.add(command));
        Some(unapplied)
    }

    pub fn add(&mut self, command: &Command) {
        match *command {
            Command::Clock(ClockCommand::Clock(unix_s)) => self.clock_unix_s = self.clock_unix_s.max(unix_s),
            Command::Tenant(TenantCommand::Purge { tenant, .. } | TenantCommand::PurgeKeySpace { tenant, .. }) => {
                _ = self.purged.insert(tenant)
            }
            Command::Term(TermCommand::Recover)
            | Command::Witness(WitnessCommand::Doubt { .. })
            | Command::Witness(WitnessCommand::HistoryLost { .. })
            | Command::Witness(WitnessCommand::GiveUp { .. })
            | Command::Witness(WitnessCommand::Upgrade { .. }) => self.forgets = true,
            Command::Term(TermCommand::Promote { .. }) => self.promotes = true,
            Command::Disk(DiskCommand::Mount { namespace, .. } | DiskCommand::SetApart { namespace, .. }) => {
                self.mounted.push(namespace)
            }
            Command::Disk(DiskCommand::Forget { namespace, .. })
            | Command::Legacy(LegacyCommand::ForgetV4 { namespace, .. }) => self.forgotten.push(namespace),
            Command::Object(ObjectCommand::AddCopy { name, object, ref place })
            | Command::Object(ObjectCommand::MoveCopy { name, object, ref place }) => {
                self.shift(name, Shift::Written(object, place.clone()))
            }
            Command::Object(ObjectCommand::Drop { namespace, cause: Cause::Surplus | Cause::MovedTo(_), .. }) => {
                command.names(|name| self.shift(name, Shift::Dropped(namespace)))
            }
            Command::Object(ObjectCommand::Drop { namespace, cause: Cause::Forgotten, .. }) => {
                command.names(|name| self.shift(name, Shift::Dropped(namespace)))
            }
            Command::Disk(DiskCommand::Adopt { ref copy, .. }) => {
                let keys = [copy.identity.key, run_name(copy.identity.object)];
                self.names.extend(keys.map(|key| Name { tenant: copy.tenant, key }));
            }
            Command::Object(ObjectCommand::Save(ref save)) if save.replaces.is_empty() => {
                command.names(|name| _ = self.names.insert(name))
            }
            Command::Object(ObjectCommand::Save(_) | ObjectCommand::Remove { .. }) => command.names(|name| {
                self.names.insert(name);
                self.ended.insert(name);
            }),
            _ => command.names(|name| _ = self.names.insert(name)),
        }
    }

    fn shift(&mut self, name: Name, shift: Shift) {
        self.shifts.entry(name).or_default().push(shift);
    }

    /// What to say of a key that none of these entries [may change](Self::may_change). Hot prefixes, drains and the joining
    /// of holes shift copies all the time. A hit stays true if it names one that is there whether or not they have committed.
    pub fn allow_for<'a>(
        entries: impl Iterator<Item = &'a Self> + Clone,
        name: Name,
        found: Found,
        locate: impl Fn(&Allocation) -> Option<CopyAt>,
    ) -> Found {
        let shifts = Vec::from_iter(entries.clone().filter_map(|entry| entry.shifts.get(&name)).flatten());
        let is_forgotten = |copy: &&CopyAt| entries.clone().any(|entry| entry.forgotten.contains(&copy.namespace));
        let mut leaving = match &found {
            Found::Hit(stored) => Vec::from_iter(stored.copies.iter().filter(is_forgotten).cloned()),
            _ => Vec::new(),
        };
        if shifts.is_empty() && leaving.is_empty() {
            return found;
        }
        let Found::Hit(mut stored) = found else { return Found::Later };
        for shift in shifts {
            let disk = match shift {
                Shift::Written(_, place) => place.namespace,
                Shift::Dropped(disk) => *disk,
            };
            // A new copy takes the place of any other on its disk.
            leaving.extend(stored.copies.iter().filter(|copy| copy.namespace == disk).cloned());
            if let Shift::Written(object, place) = shift {
                stored.copies.extend(locate(place).filter(|_| *object == stored.object));
            }
        }
        if stored.copies.iter().all(|copy| leaving.contains(copy)) {
            return Found::Later;
        }
        Found::Hit(Stored { has_hidden_copies: true, ..stored })
    }

    /// Whether any of these blocks may end, whatever becomes of its run.
    pub fn ends_any(&self, tenant: TenantId, keys: &[KeyDigest]) -> bool {
        !self.ended.is_empty() && keys.iter().any(|&key| self.ended.contains(&Name { tenant, key }))
    }

    /// Whether this disk goes into quarantine with a new mount, or is forgotten.
    pub fn remounts(&self, disk: NamespaceId) -> bool {
        self.mounted.contains(&disk) || self.forgotten.contains(&disk)
    }

    /// Whether the key, which now has these copies, may come to hold another object, lose a copy that it needs, or go into quarantine.
    pub fn may_change(&self, catalog: &Catalog, name: Name, copies: &[Slot]) -> bool {
        let home = |slot| catalog.namespace(catalog.namespace_of(slot)).mounted.id;
        let is_forgotten = |&slot: &Slot| !self.forgotten.is_empty() && self.forgotten.contains(&home(slot));
        let affects = |&slot: &Slot| {
            self.promotes
                || catalog.record(slot).terms().expired(self.clock_unix_s)
                || !self.mounted.is_empty() && self.mounted.contains(&home(slot))
        };
        self.forgets
            || self.names.contains(&name)
            || self.purged.contains(&name.tenant)
            || copies.iter().any(affects)
            || !copies.is_empty() && copies.iter().all(is_forgotten)
    }
}
