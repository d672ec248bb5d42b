//! The primary's view of each namespace.
//!
//! Only a [`Serving`] namespace can allocate or locate, and the only way to get one is to hand a [`Quarantined`] the
//! free map that was rebuilt from its records. Each epoch and each mount begins in quarantine.

use std::{collections::BTreeSet, mem, sync::Arc};

use kvkeep_catalog::{Catalog, Gone, Mounted, NamespaceNumber, Place, Record};
use kvkeep_eviction::WriteBudget;
use kvkeep_protocol::{
    ConnectionId, Extent, ExtentGeneration, MountGeneration, NamespaceId, ObjectId, Site, Time,
    data::GrantKey,
    limits::MAX_EXTENTS,
    mount::{CopyId, Health},
    objects::CopyAt,
    prefetch, prefetch_whole,
};
use kvkeep_space::{FreeMap, Headroom};
use smallvec::SmallVec;

use super::sights::{Shown, Sight, Sights};
use crate::{
    WARMED_KEYS,
    job::{JobId, Report},
};

/// What a namespace gathers in a round, on a busy master.
const USUAL_RELEASES: usize = 64;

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

/// By the catalog's numbers. Whatever hands out a whole [`Namespace`] to change marks its sight as stale.
#[derive(Default)]
pub(super) struct Namespaces {
    all: Vec<Option<Namespace>>,
    releases_due: Vec<NamespaceNumber>,
    sights: Arc<Sights>,
    stale: Vec<NamespaceNumber>,
    all_stale: bool,
}

impl Namespaces {
    pub fn quarantine_all(now: Time, catalog: &Catalog) -> Self {
        let mut namespaces = Self::default();
        for (number, logged) in catalog.namespaces() {
            namespaces.replace(number, now, &logged.mounted);
        }
        namespaces
    }

    /// Begins the namespace afresh, and gives what it was.
    pub fn replace(&mut self, number: NamespaceNumber, now: Time, mounted: &Mounted) -> Option<Namespace> {
        let (at, namespace, Sights(sights)) =
            (number.0 as usize, Namespace::new(now, mounted), Arc::make_mut(&mut self.sights));
        if self.all.len() <= at {
            self.all.resize_with(at + 1, || None);
            sights.resize_with(at + 1, Sight::default);
        }
        sights[at] = Sight { site: Site::new(mounted.id, &mounted.disk.address), shown: namespace.shown() };
        self.all[at].replace(namespace)
    }

    /// As the namespaces are now.
    pub fn sights(&mut self) -> Arc<Sights> {
        if mem::take(&mut self.all_stale) {
            self.stale = (0..self.all.len() as u32).map(NamespaceNumber).collect();
        }
        for number in self.stale.drain(..) {
            let shown = self.all[number.0 as usize].as_ref().map_or(Shown::Hidden, Namespace::shown);
            if self.sights[number].shown != shown {
                Arc::make_mut(&mut self.sights).0[number.0 as usize].shown = shown;
            }
        }
        self.sights.clone()
    }

    /// For changes that no lookup can see.
    fn unseen(&mut self, number: NamespaceNumber) -> &mut Namespace {
        self.all[number.0 as usize].as_mut().expect("the primary tracks every namespace in the catalog")
    }

    pub fn budget(&mut self, number: NamespaceNumber) -> Option<&mut WriteBudget> {
        self.unseen(number).budget.as_mut()
    }

    pub fn forget(&mut self, number: NamespaceNumber) {
        self.all[number.0 as usize] = None;
        self.releases_due.retain(|&due| due != number);
    }

    pub fn get(&self, number: NamespaceNumber) -> Option<&Namespace> {
        self.all.get(number.0 as usize)?.as_ref()
    }

    pub fn iter(&self) -> impl Iterator<Item = (NamespaceNumber, &Namespace)> {
        (0..).map(NamespaceNumber).zip(&self.all).filter_map(|(number, namespace)| Some((number, namespace.as_ref()?)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (NamespaceNumber, &mut Namespace)> {
        self.all_stale = true;
        self.stale.clear();
        (0..)
            .map(NamespaceNumber)
            .zip(&mut self.all)
            .filter_map(|(number, namespace)| Some((number, namespace.as_mut()?)))
    }

    pub fn serving(&mut self, number: NamespaceNumber) -> Option<&mut Serving> {
        match &mut self.all.get_mut(number.0 as usize)?.as_mut()?.state {
            State::Serving(serving) => Some(serving),
            _ => None,
        }
    }

    pub fn free_map(&self, number: NamespaceNumber) -> Option<&FreeMap> {
        if let State::Serving(serving) = &self.get(number)?.state { Some(&serving.free) } else { None }
    }

    /// The namespace, if it is still under the mount that granted this. Any later one's free map never held the grant.
    pub fn granter(&mut self, home: NamespaceNumber, place: &Place) -> Option<&mut Serving> {
        self.serving(home).filter(|serving| serving.mount == place.mount)
    }

    /// Ends a grant, which has either become a record or never will.
    pub fn end_hold(&mut self, home: NamespaceNumber, place: &Place, object: ObjectId, recorded: bool) {
        let Some(serving) = self.granter(home, place) else { return };
        serving.granted_extents -= place.extents.len() as u64;
        if !recorded {
            serving.release(place.extents.iter().copied());
            self.release(home, CopyId { generation: place.generation, object });
        }
    }

    pub fn warm_releases(&self, extents: &[(NamespaceNumber, Extent)]) {
        let homes = || extents.chunk_by(|a, b| a.0 == b.0).map(|run| &self.all[run[0].0.0 as usize]);
        homes().for_each(prefetch_whole);
        homes().flatten().filter_map(|home| home.unreleased.last()).for_each(prefetch);
        let maps = extents.iter().filter_map(|&(number, extent)| Some((self.free_map(number)?, extent)));
        FreeMap::warm_releases(&maps.collect::<SmallVec<[_; 2 * WARMED_KEYS]>>());
    }

    pub fn free_record(&mut self, gone: &Gone) {
        match &mut self.unseen(gone.namespace).state {
            State::Serving(serving) => serving.release(gone.extents.iter().copied()),
            State::Quarantined(Quarantined::Rebuilding(rebuilding)) => rebuilding.freed.extend(&gone.extents),
            State::Quarantined(_) | State::Dormant => {}
        }
        self.release(gone.namespace, gone.record.copy_id());
    }

    fn release(&mut self, number: NamespaceNumber, copy: CopyId) {
        let namespace = self.unseen(number);
        if namespace.unreleased.is_empty() {
            namespace.unreleased.reserve(USUAL_RELEASES);
        }
        namespace.unreleased.push(copy);
        if namespace.unreleased.len() == namespace.release_batch {
            self.releases_due.push(number);
        }
    }

    pub fn make_releases_due(&mut self) {
        let waiting = self.iter().filter(|(_, namespace)| !namespace.unreleased.is_empty());
        self.releases_due = waiting.map(|(number, _)| number).collect();
    }

    pub fn take_releases(&mut self) -> impl Iterator<Item = (ConnectionId, NamespaceId, Vec<CopyId>)> {
        mem::take(&mut self.releases_due).into_iter().filter_map(|number| {
            let copies = mem::take(&mut self.unseen(number).unreleased);
            Some((self[number].link?, self[number].id, copies)).filter(|(_, _, copies)| !copies.is_empty())
        })
    }

    pub fn unlink(&mut self, closed: &BTreeSet<ConnectionId>) {
        for (_, namespace) in self.iter_mut() {
            namespace.silent |= namespace.link.take_if(|link| closed.contains(link)).is_some();
        }
    }
}

impl std::ops::Index<NamespaceNumber> for Namespaces {
    type Output = Namespace;

    fn index(&self, number: NamespaceNumber) -> &Namespace {
        self.get(number).expect("the primary tracks every namespace in the catalog")
    }
}

impl std::ops::IndexMut<NamespaceNumber> for Namespaces {
    fn index_mut(&mut self, number: NamespaceNumber) -> &mut Namespace {
        if !self.all_stale {
            self.stale.push(number);
        }
        self.unseen(number)
    }
}
