//! Reading ahead for a group of requests or commands. It changes nothing.
//!
//! A lone put visits some forty cache lines that no recent put has touched, most of them of its disk. Fetched for a
//! group at once they overlap, whichever clients its requests came from.

use kvkeep_catalog::{Command, Name, NamespaceNumber, ObjectCommand, Prefetch};
use kvkeep_protocol::{
    objects::{Request, Reserve},
    prefetch,
};
use kvkeep_space::WIDENING_BLOCKS;
use smallvec::SmallVec;

use crate::{context::Context, primary::Primary, serve::requests::Asked};

impl Primary {
    pub(super) fn prefetch_requests(&self, cx: &Context, group: &[Asked]) {
        // Another thread has just decoded them.
        for asked in group {
            match &asked.request {
                Request::Reserve(reserve) => prefetch(&*reserve.objects),
                Request::Commit(objects) => prefetch(&**objects),
                _ => {}
            }
        }
        let (mut wanted, mut parents, mut written) = (Vec::new(), Vec::new(), Vec::new());
        for &Asked { tenant, ref request, .. } in group {
            match request {
                Request::Reserve(it) => {
                    it.keys().for_each(|key| cx.ranking.view.prefetch(&key));
                    parents
                        .extend(it.objects.first().and_then(|head| head.link?.parent).map(|key| Name { tenant, key }));
                    let lone = it.objects.iter().filter(|run| run.keys.is_empty());
                    wanted.extend(lone.map(|run| Name { tenant, key: run.identity.key }));
                }
                Request::Commit(objects) => written.extend(objects.iter().map(|it| Name { tenant, key: it.key })),
                _ => {}
            }
        }
        cx.catalog.prefetch_index(wanted.iter().copied());
        wanted.into_iter().for_each(cx.catalog.doubts().unwitnessed.prefetcher());
        self.reservations.prefetch(written.into_iter());
        if parents.len() > 1 {
            let walked = kvkeep_space::stripe_width(self.placement.node_count(), u64::MAX).max(WIDENING_BLOCKS);
            cx.ranking.view.prefetch_branches(cx.catalog.find_stored(&parents).collect(), walked);
        }

        let grants = self.likely_grants(cx, group);
        grants.iter().for_each(|&(home, _)| cx.catalog.prefetch_namespace(home));
        self.namespaces.prefetch_grants(&grants);
    }

    /// A guess at the disk of each block, with its footprint.
    fn likely_grants(&self, cx: &Context, group: &[Asked]) -> Vec<(NamespaceNumber, u64)> {
        let mut in_turn = self.placement.next_in_turn(group[0].tenant);
        let mut grants = Vec::new();
        for asked in group {
            let Request::Reserve(Reserve { objects, own_disk, .. }) = &asked.request else { continue };
            let footprint = objects.first().map_or(0, |head| head.footprint);
            let width = kvkeep_space::stripe_width(self.placement.node_count(), footprint);
            // Each block of a new prefix goes to the next disk of its stripe.
            let homes: SmallVec<[_; 32]> = match own_disk {
                Some(id) => cx.catalog.namespace_number(*id).into_iter().collect(),
                None => in_turn.by_ref().take(objects.len().min(width)).collect(),
            };
            grants.extend(homes.iter().cycle().zip(objects).map(|(&home, wanted)| (home, wanted.footprint)));
        }
        grants.dedup();
        grants
    }

    /// For commands that are about to be applied, and the ranges that the catalog has found them to touch.
    pub fn prefetch_commands(&self, commands: &[Command], ranges: &Prefetch) {
        self.reservations.prefetch(commands.iter().filter_map(|command| match command {
            Command::Object(ObjectCommand::Save(save)) => Some(Name { tenant: save.tenant, key: save.identity.key }),
            _ => None,
        }));
        self.namespaces.prefetch_holds(ranges.arriving.iter().map(|&(home, _)| home));
        self.namespaces.prefetch_releases(&ranges.leaving);
    }
}
