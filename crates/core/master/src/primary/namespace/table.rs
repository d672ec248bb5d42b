//! Every namespace, by the catalog's numbers.
//!
//! Invariant: whatever hands out a whole [`Namespace`] to change marks its sight as stale, so no lookup sees an old one.

use std::{collections::BTreeSet, mem, sync::Arc};

use kvkeep_catalog::{Catalog, Gone, Mounted, NamespaceNumber, Place};
use kvkeep_eviction::WriteBudget;
use kvkeep_protocol::{
    ConnectionId, Extent, NamespaceId, ObjectId, Site, Time, mount::CopyId, prefetch, prefetch_whole,
};
use kvkeep_space::FreeMap;
use smallvec::SmallVec;

use super::{Namespace, Quarantined, Serving, State};
use crate::{
    WARMED_KEYS,
    primary::sights::{Shown, Sight, Sights},
};

/// What a namespace gathers in a round, on a busy master.
const USUAL_RELEASES: usize = 64;

#[derive(Default)]
pub(in crate::primary) struct Namespaces {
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
