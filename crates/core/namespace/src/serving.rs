//! An open namespace: its free map, and the grants that are not records yet.

use std::collections::VecDeque;

use kvkeep_catalog::{Allocation, Catalog, Name, Namespace as Logged, NamespaceNumber, Record};
use kvkeep_protocol::{
    Address, Blocks, Extent, ExtentGeneration, MountGeneration, NamespaceId, RackId,
    data::{Grant, GrantKey},
    limits::MAX_EXTENTS,
    objects::CopyAt,
    prefetch,
    probe::{self, Guard},
};
use kvkeep_space::FreeMap;

use crate::{Hold, aside::Aside, rebuild::Occupancy};

/// Where an open namespace is read.
#[derive(Clone)]
pub(crate) struct Site {
    pub namespace: NamespaceId,
    pub address: Address,
}

pub struct Serving {
    pub(crate) free: FreeMap,
    aside: Option<Box<Aside>>,
    pub(crate) site: Site,
    pub(crate) last_grant: ExtentGeneration,
    number: NamespaceNumber,
    mount: MountGeneration,
    key: GrantKey,
    /// The live grants, oldest first.
    grants: VecDeque<ExtentGeneration>,
    granted_extents: u64,
}

impl Serving {
    pub(crate) fn new(mut free: FreeMap, occupancy: Occupancy, site: Site, last_grant: ExtentGeneration) -> Self {
        let Occupancy { mount, rebuild, freed, .. } = occupancy;
        let (ticket, key) = rebuild.expect("the free map came from its rebuild");
        freed.into_iter().for_each(|extent| free.release(extent));
        let (number, grants) = (ticket.number, VecDeque::new());
        Self { free, aside: None, site, last_grant, number, mount, key, grants, granted_extents: 0 }
    }

    /// For a node that is to copy it, and takes no heed of racks.
    pub fn locate(&self, record: &Record) -> CopyAt {
        CopyAt {
            namespace: self.site.namespace,
            address: self.site.address.clone(),
            generation: record.generation,
            rack: RackId::NONE,
        }
    }

    pub fn mount(&self) -> MountGeneration {
        self.mount
    }

    /// Without what is set aside.
    pub fn free_map(&self) -> &FreeMap {
        &self.free
    }

    /// With what is set aside.
    pub fn free_bytes(&self) -> u64 {
        self.free.free_bytes() + self.aside.as_ref().map_or(0, |aside| aside.kept_bytes)
    }

    /// Asks for what a grant touches when it begins or ends, beside the free map.
    pub(crate) fn prefetch_grants(&self) {
        self.grants.back().into_iter().for_each(prefetch);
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

    /// Takes ranges for one copy of an object, and seals the permission to write them, at the highest priority. Any room
    /// that was set aside for it went by this `name`.
    pub fn allocate(&mut self, catalog: &Catalog, name: Name, blocks: &Blocks, bytes: u64) -> Option<(Hold, Grant)> {
        let logged = catalog.namespace(self.number);
        let leaves_out_records = self.free_bytes() + logged.usage.bytes <= logged.mounted.disk.geometry.data.length;
        assert!(
            leaves_out_records || probe::broken(Guard::RebuildFromRecords) || probe::broken(Guard::FreeAfterCommit),
            "a free map holds the ranges of records"
        );
        let limit = self.extent_limit(logged);
        let extents = match self.aside.take_if(|aside| aside.can_take(name, bytes, limit)) {
            Some(aside) => aside.take(bytes, &mut self.free),
            None => self.free.take(bytes, limit)?,
        };
        self.last_grant = self.last_grant.next();
        self.grants.push_back(self.last_grant);
        self.granted_extents += extents.len() as u64;

        let Site { namespace, address } = self.site.clone();
        let place = Allocation { namespace, mount: self.mount, generation: self.last_grant, extents };
        let mark = catalog.mark();
        let mut grant = Grant {
            namespace,
            address,
            mount: place.mount,
            generation: place.generation,
            extents: place.extents.clone(),
            committed: mark.position,
            mark_signature: mark.signature,
            seal: [0; 16],
            priority: u8::MAX,
        };
        grant.seal = self.key.seal(name.tenant, blocks, &grant);
        Some((Hold { home: self.number, place, object: blocks.object }, grant))
    }

    /// Keeps these windows for the put of this key, until it is granted them or [`Self::end_aside`] is called.
    pub fn set_aside(&mut self, name: Name, windows: Vec<Extent>) {
        self.end_aside();
        self.aside = Some(Box::new(Aside::new(name, windows, &mut self.free)));
    }

    pub fn end_aside(&mut self) {
        self.aside.take().into_iter().for_each(|aside| aside.give_back(&mut self.free));
    }

    /// Whether windows are set aside, and hold nothing.
    pub fn is_aside_clear(&self) -> bool {
        self.aside.as_ref().is_some_and(|aside| aside.is_clear())
    }

    /// Whether [`Self::allocate`] would give this key what is set aside.
    pub fn can_allocate_aside(&self, logged: &Logged, name: Name, bytes: u64) -> bool {
        self.aside.as_ref().is_some_and(|aside| aside.can_take(name, bytes, self.extent_limit(logged)))
    }

    pub(crate) fn release(&mut self, extent: Extent) {
        self.free.release(extent);
        if let Some(aside) = &mut self.aside {
            aside.keep(extent, &mut self.free);
        }
    }

    pub(crate) fn end_grant(&mut self, place: &Allocation, recorded: bool) {
        self.grants.remove(self.grants.binary_search(&place.generation).expect("a grant ends once"));
        self.granted_extents -= place.extents.len() as u64;
        if !recorded {
            place.extents.iter().for_each(|&extent| self.release(extent));
        }
    }
}
