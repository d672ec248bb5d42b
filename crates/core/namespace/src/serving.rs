//! An open namespace: its free map, and the grants that are not records yet.

use std::collections::VecDeque;

use kvkeep_catalog::{Namespace as Logged, Place, Record};
use kvkeep_protocol::{
    Address, ExtentGeneration, MountGeneration, NamespaceId, data::GrantKey, limits::MAX_EXTENTS, objects::CopyAt,
};
use kvkeep_space::FreeMap;

use crate::rebuild::Rebuilding;

/// Where an open namespace is read.
#[derive(Clone)]
pub(crate) struct Site {
    pub namespace: NamespaceId,
    pub address: Address,
}

pub struct Serving {
    pub(crate) free: FreeMap,
    pub(crate) site: Site,
    pub(crate) last_grant: ExtentGeneration,
    mount: MountGeneration,
    key: GrantKey,
    /// The live grants, oldest first.
    grants: VecDeque<ExtentGeneration>,
    granted_extents: u64,
}

impl Serving {
    pub(crate) fn new(mut free: FreeMap, rebuilding: Rebuilding, site: Site, last_grant: ExtentGeneration) -> Self {
        let Rebuilding { mount, key, freed, .. } = rebuilding;
        freed.into_iter().for_each(|extent| free.release(extent));
        Self { free, site, last_grant, mount, key, grants: VecDeque::new(), granted_extents: 0 }
    }

    pub fn locate(&self, record: &Record) -> CopyAt {
        CopyAt { namespace: self.site.namespace, address: self.site.address.clone(), generation: record.generation }
    }

    pub fn mount(&self) -> MountGeneration {
        self.mount
    }

    /// Seals its grants.
    pub fn key(&self) -> GrantKey {
        self.key
    }

    pub fn free_map(&self) -> &FreeMap {
        &self.free
    }

    pub fn free_bytes(&self) -> u64 {
        self.free.free_bytes()
    }

    pub fn live_grants(&self) -> usize {
        self.grants.len()
    }

    /// No grant below this can still commit.
    pub fn oldest_grant(&self) -> ExtentGeneration {
        self.grants.front().copied().unwrap_or_else(|| self.last_grant.next())
    }

    /// How many more extents the disk's index can take.
    pub fn index_room(&self, logged: &Logged) -> u64 {
        logged.mounted.disk.geometry.max_extents.saturating_sub(logged.usage.extents + self.granted_extents)
    }

    fn extent_limit(&self, logged: &Logged) -> usize {
        self.index_room(logged).min(MAX_EXTENTS as u64) as usize
    }

    pub fn can_allocate(&self, logged: &Logged, bytes: u64) -> bool {
        self.free.can_take(bytes, self.extent_limit(logged))
    }

    /// Every grant must be ended once, with [`Namespaces::end_hold`](crate::Namespaces::end_hold).
    pub fn allocate(&mut self, logged: &Logged, bytes: u64) -> Option<Place> {
        let extents = self.free.take(bytes, self.extent_limit(logged))?;
        self.last_grant = self.last_grant.next();
        self.grants.push_back(self.last_grant);
        self.granted_extents += extents.len() as u64;
        Some(Place { namespace: logged.mounted.id, mount: self.mount, generation: self.last_grant, extents })
    }

    pub(crate) fn end_grant(&mut self, place: &Place, recorded: bool) {
        self.grants.remove(self.grants.binary_search(&place.generation).expect("a grant ends once"));
        self.granted_extents -= place.extents.len() as u64;
        if !recorded {
            place.extents.iter().for_each(|&extent| self.free.release(extent));
        }
    }
}
