//! The cluster's level, and the release that serves each disk.
//!
//! A mount and a raise are decided by their order in the log. A new instance's release is not known until it is logged, so
//! a raise that follows its mount is void. A mount that follows the raise is judged by the new level, before it is fenced.

use std::{collections::BTreeMap, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{
    InstanceId, Level, NamespaceId, Release,
    probe::{self, Guard},
};

use crate::{Catalog, Change, FIRST_LEVEL_VERSION, FORMAT_VERSION, Mounted, extras::Extras, legacy::read_if};

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Levels {
    cluster: Level,
    /// With the instance that said so.
    releases: Arc<BTreeMap<NamespaceId, (InstanceId, Release)>>,
    #[cfg(feature = "next-release")]
    #[borsh(skip)]
    pub note: Option<u64>,
}

impl Levels {
    /// The newest that every release of this level reads.
    pub fn snapshot_version(&self) -> u8 {
        if self.cluster < Level::SPARES {
            FIRST_LEVEL_VERSION
        } else if self.cluster < Level::ONE_HISTORY {
            Extras::VERSION
        } else {
            FORMAT_VERSION + u8::from(cfg!(feature = "next-release") && self.cluster == Level::SUPPORTED)
        }
    }

    pub fn write(&self, out: &mut impl io::Write) -> io::Result<()> {
        #[cfg(feature = "next-release")]
        if self.snapshot_version() > FORMAT_VERSION {
            return (self, self.note).serialize(out);
        }
        self.serialize(out)
    }

    pub fn read(input: &mut impl io::Read, version: u8) -> io::Result<Self> {
        #[cfg(feature = "next-release")]
        if version > FORMAT_VERSION {
            return BorshDeserialize::deserialize_reader(input).map(|(levels, note)| Self { note, ..levels });
        }
        read_if(version >= 10, input)
    }

    pub fn forget(&mut self, disk: NamespaceId) {
        Arc::make_mut(&mut self.releases).remove(&disk);
    }
}

impl Catalog {
    /// Nothing of a higher one may be logged, written to a disk or sent.
    pub fn level(&self) -> Level {
        self.levels.cluster
    }

    /// Reads none of its records.
    pub fn level_of_snapshot(input: &mut impl io::Read) -> io::Result<Level> {
        Ok(crate::load::Preamble::read(input)?.levels.cluster)
    }

    #[cfg(feature = "next-release")]
    pub fn note(&self) -> Option<u64> {
        self.levels.note
    }

    /// What the disk's latest instance runs, once it has said.
    pub fn release_of(&self, mounted: &Mounted) -> Option<&Release> {
        let (instance, release) = self.levels.releases.get(&mounted.id)?;
        (*instance == mounted.instance).then_some(release)
    }

    pub(crate) fn set_release(&mut self, disk: NamespaceId, instance: InstanceId, release: &Release) {
        if self.mounted_mut(disk, None).is_some_and(|(_, it)| it.instance == instance) {
            Arc::make_mut(&mut self.levels.releases).insert(disk, (instance, release.clone()));
        }
    }

    pub(crate) fn raise_level(&mut self, to: Level, skip_dormant: bool, changes: &mut Vec<Change>) {
        if to <= self.level() {
            return;
        }
        let counts = |it: &&Mounted| !(it.forgetting || skip_dormant && it.is_dormant());
        let is_behind = |it| self.release_of(it).is_none_or(|release| release.level < to);
        let disks = self.namespaces().map(|(_, namespace)| &namespace.mounted);
        if disks.filter(counts).any(is_behind) && !probe::broken(Guard::RaiseChecksMounts) {
            probe::reached("catalog: a mount overtook a raise of the level");
        } else {
            self.levels.cluster = to;
            changes.push(Change::LevelRaised);
        }
    }
}
