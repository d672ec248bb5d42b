//! What each key space holds, what it is called, and when it was last purged.
//!
//! A record's key space is in its [object's id](kvkeep_protocol::ObjectId::key_space). A purge of one is a purge of its tenant in
//! all else: the same sweeps, erasures and notices follow. It only kills fewer records.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{
    ExtentGeneration, Level, ObjectId, TenantId,
    key_spaces::{KeySpace, KeySpaceTag},
    probe::{self, Guard},
};
use rustc_hash::FxHashMap;

use crate::{Catalog, Record, TenantNumber};

/// Names take 1.6 MB at most. At either limit, those of key spaces that hold nothing are forgotten.
const MAX_NAMES: usize = 4096;
const MAX_NAMES_OF_TENANT: usize = 256;
/// Beyond so many purges, those that every disk has finished are forgotten.
const MAX_PURGES: usize = 4096;

/// A snapshot's part.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeySpaces {
    names: BTreeMap<TenantId, BTreeMap<KeySpaceTag, KeySpace>>,
    pub purges: KeySpacePurges,
    /// Each tenant's latest. It outlives the others, since a worker that starts later must still empty its local cache.
    pub last_purges: BTreeMap<TenantId, ExtentGeneration>,
}

impl KeySpaces {
    /// The first version of snapshots that has them.
    pub const VERSION: u8 = 12;
}

/// A key space's copies below its generation are dead.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeySpacePurges(Arc<BTreeMap<(KeySpaceTag, TenantId), ExtentGeneration>>);

impl KeySpacePurges {
    #[inline]
    pub fn kill(&self, tenant: TenantId, object: ObjectId, generation: ExtentGeneration) -> bool {
        let kills = |tag| match probe::broken(Guard::OtherKeySpacesStay) {
            true => self.0.iter().any(|(&(_, whose), &below)| whose == tenant && generation < below),
            false => self.0.get(&(tag, tenant)).is_some_and(|&below| generation < below),
        };
        !self.0.is_empty() && object.key_space().is_some_and(kills)
    }
}

/// The parts of each tenant's [counted bytes](Catalog::counted_bytes). It follows from the records, so no snapshot has it.
#[derive(Debug, Default)]
pub(crate) struct KeySpaceBytes(FxHashMap<(TenantNumber, KeySpaceTag), i64>);

impl KeySpaceBytes {
    /// Counts so many more copies of this record's object, or fewer.
    #[inline]
    pub fn count(&mut self, record: &Record, copies: i64) {
        let Some(whose) = record.object.key_space().map(|tag| (record.tenant, tag)) else { return };
        let sum = self.0.entry(whose).or_default();
        *sum += copies * record.footprint() as i64;
        if *sum == 0 {
            self.0.remove(&whose);
        }
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(whose, bytes)| *self.0.entry(whose).or_default() += bytes);
    }
}

impl Catalog {
    pub fn key_space_bytes(&self, tenant: TenantId, tag: KeySpaceTag) -> u64 {
        let bytes = self.tenant_number(tenant).and_then(|number| self.key_space_bytes.0.get(&(number, tag)));
        bytes.map_or(0, |&bytes| bytes as u64)
    }

    /// Those that the log has names for, each with its bytes.
    pub fn key_spaces(&self, tenant: TenantId) -> impl Iterator<Item = (&KeySpace, u64)> {
        let names = self.key_spaces.names.get(&tenant).into_iter().flatten();
        names.map(move |(&tag, name)| (name, self.key_space_bytes(tenant, tag)))
    }

    pub fn lacks_name(&self, tenant: TenantId, tag: KeySpaceTag) -> bool {
        let is_named = self.key_spaces.names.get(&tenant).is_some_and(|names| names.contains_key(&tag));
        !is_named && self.level() >= Level::ONE_HISTORY
    }

    /// Whether the log has this name, and the key space holds anything.
    pub fn lists(&self, tenant: TenantId, key_space: &KeySpace) -> bool {
        let is_named = |tag: &_| self.key_spaces.names.get(&tenant).is_some_and(|names| names.contains_key(tag));
        Some(key_space.tag()).filter(is_named).is_some_and(|tag| self.key_space_bytes(tenant, tag) > 0)
    }

    pub fn has_room_for_name(&self, tenant: TenantId) -> bool {
        let names = &self.key_spaces.names;
        names.get(&tenant).is_none_or(|own| own.len() < MAX_NAMES_OF_TENANT)
            && names.values().map(BTreeMap::len).sum::<usize>() < MAX_NAMES
    }

    pub(crate) fn name_key_space(&mut self, tenant: TenantId, key_space: &KeySpace) {
        if !self.lacks_name(tenant, key_space.tag()) {
            return;
        }
        if !self.has_room_for_name(tenant) {
            let mut names = std::mem::take(&mut self.key_spaces.names);
            names.iter_mut().for_each(|(&whose, own)| own.retain(|&tag, _| self.key_space_bytes(whose, tag) > 0));
            names.retain(|_, own| !own.is_empty());
            self.key_spaces.names = names;
        }
        if self.has_room_for_name(tenant) {
            self.key_spaces.names.entry(tenant).or_default().insert(key_space.tag(), key_space.clone());
        }
    }

    /// Whether a purge of its tenant or its key space has killed a copy with this grant.
    pub fn is_purged(&self, tenant: TenantId, object: ObjectId, generation: ExtentGeneration) -> bool {
        generation < self.purged_below(tenant) || self.key_spaces.purges.kill(tenant, object, generation)
    }

    /// The bound of this tenant's last purge, of all its objects or of a key space's.
    pub fn last_purge_of(&self, tenant: TenantId) -> ExtentGeneration {
        self.purged_below(tenant).max(self.key_spaces.last_purges.get(&tenant).copied().unwrap_or_default())
    }

    /// The last of each key space. Any that is left out has been finished by every disk.
    pub fn key_space_purges(&self) -> impl Iterator<Item = (TenantId, KeySpaceTag, ExtentGeneration)> {
        self.key_spaces.purges.0.iter().map(|(&(tag, tenant), &below)| (tenant, tag, below))
    }

    pub(crate) fn purge_key_space(&mut self, tenant: TenantId, tag: KeySpaceTag, below: ExtentGeneration) {
        if self.level() < Level::ONE_HISTORY || self.tenant_number(tenant).is_none() {
            return;
        }
        if self.key_spaces.purges.0.len() >= MAX_PURGES {
            self.forget_finished_purges();
        }
        self.last_purge = self.last_purge.max(below);
        Arc::make_mut(&mut self.key_spaces.purges.0).insert((tag, tenant), self.last_purge);
        self.key_spaces.last_purges.insert(tenant, self.last_purge);
    }

    fn forget_finished_purges(&mut self) {
        // For the nodes' disks, and for each lender's.
        let mut erased = BTreeMap::new();
        for (_, disk) in self.namespaces() {
            let least = erased.entry(disk.mounted.owner).or_insert(disk.mounted.erased_below);
            *least = disk.mounted.erased_below.min(*least);
        }
        Arc::make_mut(&mut self.key_spaces.purges.0).retain(|&(_, tenant), below| {
            [None, Some(tenant)].iter().filter_map(|owner| erased.get(owner)).any(|erased| erased < below)
        });
    }
}
