//! What a master answers lookups from, beside its catalog.

use std::sync::{Arc, OnceLock};

use kvkeep_catalog::{Catalog, Name, NamespaceNumber, Slot, Stretch, Unapplied};
use kvkeep_consensus::{Bytes, Consensus};
use kvkeep_eviction::Used;
use kvkeep_namespace::Directory;
use kvkeep_protocol::{
    TenantId,
    objects::{Found, Lookup, Stored},
    probe::{self, Guard},
};

use crate::{serve::briefing::Briefed, serve::saving::Saving};

/// A standby further behind than this answers nothing, rather than decode its backlog.
const MAX_UNAPPLIED_BYTES: usize = 2 << 20;

#[derive(Default)]
pub(crate) enum Source {
    /// The primary applies each entry before anyone hears that it has committed, so its catalog is the newest.
    Primary {
        directory: Arc<Directory>,
        saving: Saving,
    },
    Standby(Standby),
    #[default]
    Abstaining,
}

pub(crate) struct Standby {
    briefed: Briefed,
    /// The entries that may have committed without its knowing. It can't answer for a key that they bear on.
    backlog: Vec<Arc<Entry>>,
}

struct Entry {
    bytes: Bytes,
    hash_seed: u64,
    /// Decoded by the first lookup that needs it. `None` if it can't be.
    decoded: OnceLock<Option<Unapplied>>,
}

impl Source {
    /// A standby's source as it is now. It keeps whatever this one has decoded.
    pub(super) fn next_of_standby(&self, consensus: &Consensus, catalog: &Catalog, briefed: Option<&Briefed>) -> Self {
        // The next primary will forget every record, since a forced recovery may have lost its removal.
        if catalog.times_forced() != Some(consensus.last_recovery().number) {
            return Self::Abstaining;
        }
        let (Some(unapplied), Some(briefed)) = (consensus.unapplied(), briefed) else { return Self::Abstaining };
        let mut known = if let Self::Standby(earlier) = self { earlier.backlog.iter() } else { [].iter() };
        let mut backlog = Vec::new();
        let mut backlog_bytes = 0;
        for bytes in unapplied {
            backlog_bytes += bytes.len();
            if backlog_bytes > MAX_UNAPPLIED_BYTES {
                return Self::Abstaining;
            }
            let entry = known.find(|entry| std::ptr::eq(&*entry.bytes, &**bytes)).cloned();
            backlog.push(entry.unwrap_or_else(|| {
                Arc::new(Entry { bytes: bytes.clone(), hash_seed: catalog.hash_seed(), decoded: OnceLock::new() })
            }));
        }
        Self::Standby(Standby { briefed: briefed.clone(), backlog })
    }

    /// Adds the copies of each hit to `used`, unless the lookup is a probe. `None` if this master abstains.
    pub(super) fn find_all(
        &self,
        catalog: &Catalog,
        tenant: TenantId,
        lookup: &Lookup,
        unix_s: u32,
        used: &mut Vec<Used>,
    ) -> Option<Vec<Found>> {
        let saving = match self {
            Self::Primary { saving, .. } => saving,
            Self::Standby(standby) => &standby.briefed.saving,
            Self::Abstaining => return None,
        };
        let mut answers = Vec::new();
        catalog.find_stretches(tenant, &lookup.keys, |stretch| {
            let name = Name { tenant, key: stretch.keys[0] };
            match self.find(catalog, name, &stretch, unix_s) {
                Found::Hit(stored) => {
                    let copies = stretch.copies.iter().filter(|_| !lookup.probe);
                    used.extend(copies.map(|&slot| Used::led_by(stretch.lead, catalog, slot)));
                    answers.push(Found::Hit(Stored {
                        first: stretch.first as u16,
                        count: stretch.keys.len() as u16,
                        ..stored
                    }));
                    return true;
                }
                Found::Miss if lookup.prefix && !lookup.probe && saving.has(name) => answers.extend(Found::EXPECTED),
                found => answers.extend(std::iter::repeat_n(found, if lookup.prefix { 1 } else { stretch.keys.len() })),
            }
            !lookup.prefix
        });
        Some(answers)
    }

    /// Whether a disk's records can be read, or soon will be.
    pub(super) fn shows(&self, catalog: &Catalog, disk: NamespaceNumber) -> bool {
        match self {
            Self::Primary { directory, .. } => directory.shows(disk),
            Self::Standby(standby) => standby.briefed.directory.shows(catalog, disk),
            Self::Abstaining => !catalog.namespace(disk).mounted.is_dormant(),
        }
    }

    fn find(&self, catalog: &Catalog, name: Name, &Stretch { keys, copies, .. }: &Stretch, unix_s: u32) -> Found {
        let found = match self {
            Self::Primary { directory, .. } => directory.look_up(catalog, copies),
            Self::Standby(standby) if standby.may_have(|entry| entry.ends_any(name.tenant, keys)) => Found::Later,
            Self::Standby(standby) => standby.find(
                catalog,
                copies.first().map_or(name, |&slot| Name { key: catalog.record(slot).key, ..name }),
                copies,
            ),
            Self::Abstaining => Found::Later,
        };
        // Only the log's clock makes a miss, which no master can then take back. It stands still without a primary.
        let is_overdue = || catalog.record(copies[0]).terms().expired(unix_s);
        match found {
            Found::Hit(_) if is_overdue() && probe::broken(Guard::LoggedClock) => Found::Miss,
            Found::Hit(_) if is_overdue() => Found::Later,
            found => found,
        }
    }
}

impl Standby {
    fn find(&self, catalog: &Catalog, name: Name, copies: &[Slot]) -> Found {
        if self.may_have(|entry| entry.may_change(catalog, name, copies)) {
            return Found::Later;
        }
        let entries = self.backlog.iter().filter_map(|entry| entry.decoded());
        let directory = &self.briefed.directory;
        Unapplied::allow_for(entries, name, directory.look_up(catalog, copies), |place| {
            directory.locate(catalog, place).filter(|_| !self.may_have(|entry| entry.remounts(place.namespace)))
        })
    }

    /// Whether such an entry may have committed.
    fn may_have(&self, is_such: impl Fn(&Unapplied) -> bool) -> bool {
        let may_be_such = |entry: &Arc<Entry>| entry.decoded().is_none_or(&is_such);
        self.backlog.iter().any(may_be_such) && !probe::broken(Guard::UnappliedEntries)
    }
}

impl Entry {
    fn decoded(&self) -> Option<&Unapplied> {
        self.decoded.get_or_init(|| Unapplied::of_entry(&self.bytes, self.hash_seed)).as_ref()
    }
}

#[cfg(test)]
mod tests {
    use kvkeep_catalog::{
        Allocation, Cause, Command, CopyName, DiskCommand, ObjectCommand, PolicyHint, Save, StorageOptions, TermCommand,
    };
    use kvkeep_protocol::{
        Epoch, Extent, ExtentGeneration, Geometry, Identity, MountGeneration, NamespaceId,
        mount::{CopyId, Disk},
        wire,
    };

    use super::*;
    use crate::{serve::briefing::Briefing, serve::saving::SavingLog};

    const NONCE: u64 = 7;
    /// How a briefing lists a disk.
    const OPEN: u8 = 0;
    const OPENING: u8 = 1;
    const SILENT: u8 = 2;

    fn place(disk: u64) -> Allocation {
        Allocation {
            namespace: u128::from(disk).into(),
            mount: MountGeneration(disk),
            generation: ExtentGeneration::new(Epoch(1), 1),
            extents: [Extent { offset: 4096, length: 4096 }].into_iter().collect(),
        }
    }

    fn mount(namespace: NamespaceId, instance: u128, replaces: Option<MountGeneration>) -> Command {
        let geometry = Geometry { data: Extent { offset: 4096, length: 1 << 20 }, max_extents: 100 };
        let disk = Disk { address: "node:1".into(), host: namespace.to_string(), geometry, write_budget: None };
        Command::Disk(DiskCommand::Mount { namespace, instance: instance.into(), replaces, disk, owner: None })
    }

    fn standby(listed: &[(u64, u8)], unapplied: &[Command]) -> Standby {
        let briefing = wire::to_vec(&(NONCE, 1u64, true, listed.to_vec(), SavingLog::new(0).take_changes()));
        let (mut briefed, mut bytes) = (None, Vec::new());
        wire::from_slice::<Briefing>(&briefing).unwrap().add_to(&mut briefed);
        unapplied.iter().for_each(|command| command.append_to(&mut bytes));
        let entry = Entry { bytes: bytes.into(), hash_seed: 1, decoded: OnceLock::new() };
        assert!(entry.decoded().is_some());
        Standby { briefed: briefed.unwrap(), backlog: vec![Arc::new(entry)] }
    }

    #[test]
    fn a_standby_gives_no_hit_while_the_only_copy_moves_to_a_disk_that_is_not_open() {
        let (name, object) = (Name { tenant: TenantId::of("acme"), key: 1.into() }, 2.into());
        let [from, to] = [1, 2].map(place);
        let mut applied = vec![Command::Term(TermCommand::Promote { nonce: NONCE, at_least: Epoch(0) })];
        for it in [&from, &to] {
            applied.push(mount(it.namespace, 1, None));
            applied.push(Command::Disk(DiskCommand::Reported { namespace: it.namespace, mount: it.mount }));
        }
        applied.push(Command::Object(ObjectCommand::Save(Save {
            tenant: name.tenant,
            identity: Identity { key: name.key, object, size: 100 },
            run_keys: Vec::new(),
            replaces: Default::default(),
            places: vec![from.clone()].into(),
            hint: PolicyHint { rank: 0, parent: None },
            terms: StorageOptions { expires_unix_s: 0, renews_for_s: 0, copies: 1, pinned: false },
        })));
        let copies = vec![CopyName { name, copy: CopyId { generation: from.generation, object } }];
        let moves = [
            Command::Object(ObjectCommand::AddCopy { name, object, place: to.clone() }),
            Command::Object(ObjectCommand::Drop {
                namespace: from.namespace,
                cause: Cause::MovedTo(to.namespace),
                copies,
            }),
        ];
        // The disks that a hit names, or `None` for "later".
        let named = |applied: &[Command], listed: &[(u64, u8)], unapplied: &[Command]| {
            let mut catalog = Catalog::new(1);
            (1..).zip(applied).for_each(|(position, command)| catalog.apply(position, command, &mut Vec::new()));
            match standby(listed, unapplied).find(&catalog, name, &Vec::from_iter(catalog.copies(name))) {
                Found::Hit(stored) => Some(Vec::from_iter(stored.copies.iter().map(|copy| copy.namespace))),
                Found::Later => None,
                other => panic!("{other:?}"),
            }
        };
        let both_open = [(1, OPEN), (2, OPEN)];
        assert_eq!(named(&applied, &both_open, &moves), Some(vec![from.namespace, to.namespace]));
        for listed in [&[(1, OPEN), (2, OPENING)][..], &[(1, OPEN), (2, SILENT)], &[(1, OPEN)]] {
            assert_eq!(named(&applied, listed, &moves[..1]), Some(vec![from.namespace]));
            assert_eq!(named(&applied, listed, &moves), None);
        }
        // The disk's node restarts behind the move, and the last briefing is from before that.
        let then_remounts = [&moves[..], &[mount(to.namespace, 2, Some(to.mount))]].concat();
        assert_eq!(named(&applied, &both_open, &then_remounts), None);
    }
}
