//! A reserve on its way to being granted: checked when it comes, and ranked at the next flush that has the eviction
//! policy at hand.

use std::mem;

use kvkeep_catalog::{Few, MAX_TENANTS, Name};
use kvkeep_eviction::{Rank, Save};
use kvkeep_protocol::{
    KeyDigest, TenantId, is_footprint,
    limits::{MAX_COPIES, MAX_OBJECT_BYTES},
    objects::{Reply, Reserve, Wanted},
};

use super::Primary;
use crate::{
    WARMED_KEYS,
    retention::ranked,
    turn::{Caller, Turn},
};

const MAX_AVOIDED: usize = 64;

pub(super) struct Reserving {
    pub caller: Caller,
    pub tenant: TenantId,
    pub request: Reserve,
    /// What the eviction policy makes of each object, once it has been asked.
    pub prospects: Few<Prospect>,
}

#[derive(Clone, Copy)]
pub(super) struct Prospect {
    pub rank: Rank,
    /// Against a write budget.
    pub standing: f32,
}

impl Reserving {
    pub fn keys(&self) -> impl Iterator<Item = KeyDigest> {
        self.request.objects.iter().map(|wanted| wanted.identity.key)
    }

    pub fn chains(&self) -> impl Iterator<Item = &[Wanted]> {
        self.request.objects.chunk_by(|before, after| {
            before.link.is_some() && after.link.is_some_and(|link| link.parent == Some(before.identity.key))
        })
    }
}

fn mistake(turn: &Turn, tenant: TenantId, request: &Reserve) -> Option<String> {
    if !(1..=MAX_COPIES).contains(&request.copies.into()) {
        Some(format!("a put takes 1 to {MAX_COPIES} copies"))
    } else if request.objects.iter().any(|wanted| !(1..=MAX_OBJECT_BYTES).contains(&wanted.identity.size)) {
        Some(format!("an object takes 1 to {MAX_OBJECT_BYTES} bytes"))
    } else if request.objects.iter().any(|wanted| !is_footprint(wanted.identity.size, wanted.footprint)) {
        Some("an object's footprint is whole blocks: at least one, and no more than it takes uncompressed".into())
    } else if turn.catalog.tenants().len() >= MAX_TENANTS && turn.catalog.tenant_number(tenant).is_none() {
        Some(format!("the cluster already has {MAX_TENANTS} tenants"))
    } else {
        None
    }
}

pub(super) fn depth(wanted: &Wanted) -> u32 {
    wanted.link.map_or(0, |link| link.depth.into())
}

impl Primary {
    /// It waits for the flush, so that a batch of requests can be read ahead for together.
    pub(super) fn reserve(&mut self, turn: &mut Turn, caller: Caller, tenant: TenantId, mut request: Reserve) {
        if let Some(mistake) = mistake(turn, tenant, &request) {
            return turn.out.reply(caller, Reply::Invalid(mistake));
        }
        request.avoid.truncate(MAX_AVOIDED);
        self.unreserved.push(Reserving { caller, tenant, request, prospects: Few::new() });
    }

    /// The one step of a put that needs the eviction policy at hand.
    pub(super) fn assess_unreserved(&mut self, turn: &mut Turn) {
        if self.unreserved.is_empty() {
            return;
        }
        let (policy, mut ranks) = (turn.retention.policy(turn.now), Vec::new());
        let keys: Vec<_> = self.unreserved.iter().flat_map(Reserving::keys).collect();
        let (mut done, mut warmed) = (0, 0);
        for asked in &mut self.unreserved {
            ranks.clear();
            for chain in asked.chains() {
                if warmed < done + chain.len() {
                    let from = mem::replace(&mut warmed, keys.len().min(done + chain.len() + WARMED_KEYS));
                    policy.warm(&[], &keys[from..warmed]);
                }
                let (head, tail, tenant) = (&chain[0], &chain[chain.len() - 1], asked.tenant);
                let parent = head.link.and_then(|link| turn.catalog.copies(Name { tenant, key: link.parent? }).next());
                let save = Save {
                    keys: &keys[done..][..chain.len()],
                    parent: parent.map(ranked),
                    depth: depth(head),
                    ends_chain: tail.link.is_none_or(|link| link.is_last),
                    pinned: asked.request.pin,
                };
                policy.assess_into(&save, &mut ranks);
                done += chain.len();
            }
            asked.prospects =
                ranks.iter().map(|&rank| Prospect { rank, standing: policy.standing(rank) as f32 }).collect();
        }
    }

    pub(super) fn grant_unreserved(&mut self, turn: &mut Turn) {
        let mut unreserved = mem::take(&mut self.unreserved);
        self.grant_all(turn, &mut unreserved, false);
        self.unreserved = unreserved;
    }
}
