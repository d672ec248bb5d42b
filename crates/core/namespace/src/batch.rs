//! Taking and releasing a whole batch's ranges, in a task for each share of the disks.

use kvkeep_catalog::{Catalog, NamespaceNumber, Removal};
use kvkeep_protocol::{
    Identity, TenantId,
    data::Grant,
    tasks::{RunAll, map_all},
};
use kvkeep_space::FreeMap;

use crate::{Hold, Namespace, Namespaces, Serving, namespace::State};

const PREFETCHED: usize = 32;

/// One copy that has been placed.
pub struct Take {
    pub home: NamespaceNumber,
    pub tenant: TenantId,
    pub identity: Identity,
    pub bytes: u64,
}

fn serving_mut(namespace: &mut Option<Namespace>) -> Option<&mut Serving> {
    match &mut namespace.as_mut()?.state {
        State::Serving(serving) => Some(serving),
        _ => None,
    }
}

impl Namespaces {
    /// [`Self::free_record`], which leaves the free map to the next [`Self::take_all`].
    pub fn free_record_later(&mut self, removal: &Removal) {
        let Some(serving) = self.serving(removal.namespace) else { return self.free_record(removal) };
        serving.unreleased.extend(&removal.extents);
        self.release(removal.namespace, removal.record.generation);
    }

    /// Gives `None` for a copy whose disk turns out to have no room.
    pub fn take_all(
        &mut self,
        catalog: &Catalog,
        takes: &[Take],
        tasks: usize,
        run_all: RunAll,
    ) -> Vec<Option<(Hold, Grant)>> {
        let per_task = self.all.len().div_ceil(tasks).max(1);
        let work = |(nth, share): (usize, &mut [Option<Namespace>])| {
            release_all(share);
            let is_ours = |take: &&Take| take.home.0 as usize / per_task == nth;
            let place = |take: &Take| take.home.0 as usize % per_task;
            let ours = Vec::from_iter(takes.iter().filter(is_ours));
            let mut taken = Vec::with_capacity(ours.len());
            for group in ours.chunks(PREFETCHED) {
                let wanted = |take: &&Take| Some((&share[place(take)].as_ref()?.serving()?.free, take.bytes));
                FreeMap::prefetch_takes(&Vec::from_iter(group.iter().filter_map(wanted)));
                for take in group {
                    let serving = serving_mut(&mut share[place(take)]);
                    taken.push(serving.and_then(|it| it.allocate(catalog, take.tenant, &take.identity, take.bytes)));
                }
            }
            taken.into_iter()
        };
        let mut by_task = map_all(run_all, self.all.chunks_mut(per_task).enumerate(), work);
        takes.iter().map(|take| by_task[take.home.0 as usize / per_task].next().flatten()).collect()
    }
}

fn release_all(share: &mut [Option<Namespace>]) {
    let mut releases = Vec::new();
    for (place, namespace) in share.iter_mut().enumerate() {
        if let Some(serving) = serving_mut(namespace) {
            releases.extend(serving.unreleased.drain(..).map(|extent| (place, extent)));
        }
    }
    for group in releases.chunks(PREFETCHED) {
        let release = |&(place, extent): &(usize, _)| Some((&share[place].as_ref()?.serving()?.free, extent));
        FreeMap::prefetch_releases(&Vec::from_iter(group.iter().filter_map(release)));
        for &(place, extent) in group {
            serving_mut(&mut share[place]).expect("it was just seen").free.release(extent);
        }
    }
}
