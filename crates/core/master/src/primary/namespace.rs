//! The primary's view of each namespace.
//!
//! Only a [`Serving`] namespace can allocate or locate, and the only way to get one is to hand a [`Quarantined`] the
//! free map that was rebuilt from its records. Each epoch and each mount begins in quarantine.

mod table;

use std::mem;

use kvkeep_catalog::{Mounted, Place, Record};
use kvkeep_eviction::WriteBudget;
use kvkeep_protocol::{
    ConnectionId, Extent, ExtentGeneration, MountGeneration, NamespaceId, Time,
    data::GrantKey,
    limits::MAX_EXTENTS,
    mount::{CopyId, Health},
    objects::CopyAt,
};
use kvkeep_space::{FreeMap, Headroom};

pub(super) use self::table::Namespaces;
use super::sights::Shown;
use crate::job::{JobId, Report};

pub(super) enum State {
    Quarantined(Quarantined),
    Serving(Serving),
    Dormant,
}

/// No record can be added in quarantine: every grant from before it is of another epoch or mount.
pub(super) enum Quarantined {
    /// Until the node has mounted and answered the fence.
    Fencing,
    /// Its report has not been asked for yet.
    Queued,
    Reporting(Report),
    Merging(JobId),
    /// Until the drops that it needs, and then `Reported`, have committed.
    Dropping,
    Rebuilding(Rebuilding),
}

pub(super) struct Rebuilding {
    pub job: JobId,
    /// Of records that went after the job's view was frozen.
    freed: Vec<Extent>,
}

impl Rebuilding {
    pub fn new(job: JobId) -> Self {
        Self { job, freed: Vec::new() }
    }

    pub fn open(
        &mut self,
        mut free: FreeMap,
        last_grant: ExtentGeneration,
        mount: MountGeneration,
        key: GrantKey,
    ) -> Serving {
        self.freed.drain(..).for_each(|extent| free.release(extent));
        Serving {
            free,
            mount,
            key,
            last_grant,
            oldest_grant: last_grant,
            granted_extents: 0,
            headroom: Headroom::default(),
            freeing: Freeing::default(),
            waiting_bytes: 0,
            awaits_review: false,
        }
    }
}

/// Victims whose removal has not committed yet.
#[derive(Clone, Copy, Default)]
pub(super) struct Freeing {
    pub bytes: u64,
    pub extents: u64,
}

pub(super) struct Serving {
    free: FreeMap,
    mount: MountGeneration,
    last_grant: ExtentGeneration,
    /// Of grants that are not records yet.
    granted_extents: u64,
    headroom: Headroom,
    pub key: GrantKey,
    /// No grant below this is live.
    pub oldest_grant: ExtentGeneration,
    pub freeing: Freeing,
    /// Of puts turned away since eviction last ran.
    pub waiting_bytes: u64,
    /// It is listed for eviction to look at.
    pub awaits_review: bool,
}

impl Serving {
    pub fn locate(&self, mounted: &Mounted, record: &Record) -> CopyAt {
        CopyAt { namespace: mounted.id, address: mounted.disk.address.clone(), generation: record.generation }
    }

    pub fn mount(&self) -> MountGeneration {
        self.mount
    }

    pub fn free_bytes(&self) -> u64 {
        self.free.free_bytes()
    }

    pub fn next_generation(&self) -> ExtentGeneration {
        self.last_grant.next()
    }

    /// How many more extents the disk's index can take.
    pub fn index_room(&self, logged: &kvkeep_catalog::Namespace) -> u64 {
        logged.mounted.disk.geometry.max_extents.saturating_sub(logged.usage.extents + self.granted_extents)
    }

    fn extent_limit(&self, logged: &kvkeep_catalog::Namespace) -> usize {
        self.index_room(logged).min(MAX_EXTENTS as u64) as usize
    }

    pub fn can_allocate(&self, logged: &kvkeep_catalog::Namespace, bytes: u64) -> bool {
        self.free.can_take(bytes, self.extent_limit(logged))
    }

    pub fn allocate(&mut self, logged: &kvkeep_catalog::Namespace, bytes: u64) -> Option<Place> {
        let extents = self.free.take(bytes, self.extent_limit(logged))?;
        let generation = self.next_generation();
        self.last_grant = generation;
        self.granted_extents += extents.len() as u64;
        self.headroom.saw_put(bytes);
        Some(Place { namespace: logged.mounted.id, mount: self.mount, generation, extents })
    }

    pub fn take_bytes_to_evict(&mut self) -> u64 {
        self.headroom.bytes_to_evict(&self.free, self.freeing.bytes, mem::take(&mut self.waiting_bytes))
    }

    pub fn release(&mut self, extents: impl IntoIterator<Item = Extent>) {
        extents.into_iter().for_each(|extent| self.free.release(extent));
    }
}

pub(super) struct Namespace {
    pub id: NamespaceId,
    is_lent: bool,
    pub state: State,
    /// The connection that the current instance last mounted on.
    pub link: Option<ConnectionId>,
    pub heard: Time,
    /// Its link has closed, or its heartbeats have stopped.
    pub silent: bool,
    pub health: Health,
    /// Since when it has been in quarantine.
    pub since: Time,
    /// An expiry or a forgetting has been proposed.
    pub leaving: bool,
    pub budget: Option<WriteBudget>,
    /// Copies whose index entries the node has yet to be told to drop.
    unreleased: Vec<CopyId>,
    /// So many are told at once. Fewer wait for the next round, unless the disk's index is too small to spare them.
    release_batch: usize,
}

/// How a namespace's records look to a client.
pub(super) enum Visibility<'a> {
    Visible(&'a Serving),
    Soon,
    Hidden,
}

impl Namespace {
    fn new(now: Time, mounted: &Mounted) -> Self {
        let capacity = mounted.disk.geometry.data.length;
        Self {
            id: mounted.id,
            is_lent: mounted.owner.is_some(),
            state: if mounted.is_dormant() { State::Dormant } else { State::Quarantined(Quarantined::Fencing) },
            link: None,
            heard: now,
            silent: mounted.is_dormant(),
            health: Health::Good,
            since: now,
            leaving: false,
            unreleased: Vec::new(),
            release_batch: (mounted.disk.geometry.max_extents / 4096).clamp(1, 1024) as usize,
            budget: mounted
                .disk
                .write_budget
                .map(|bytes| WriteBudget::new(now, capacity, bytes as f64 / capacity as f64)),
        }
    }

    #[inline]
    pub fn visibility(&self) -> Visibility<'_> {
        match (&self.state, self.health) {
            _ if self.silent => Visibility::Hidden,
            (State::Serving(serving), Health::Good | Health::ReadOnly) => Visibility::Visible(serving),
            // A disk that can't write can't persist a fence either.
            (State::Quarantined(_), Health::Good) => Visibility::Soon,
            _ => Visibility::Hidden,
        }
    }

    fn shown(&self) -> Shown {
        match self.visibility() {
            Visibility::Visible(_) => Shown::Visible,
            Visibility::Soon => Shown::Soon,
            Visibility::Hidden if self.is_lent && self.health == Health::Good => Shown::Unmounted,
            Visibility::Hidden => Shown::Hidden,
        }
    }

    pub fn writable(&self, mounted: &Mounted) -> Option<&Serving> {
        match self.visibility() {
            Visibility::Visible(serving) if self.health == Health::Good && !mounted.draining => Some(serving),
            _ => None,
        }
    }
}
