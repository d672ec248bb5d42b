//! What the blocks before a new one say about it: which node it should go to, and whether the cache can hold them all.

use std::collections::BTreeSet;

use kvkeep_catalog::{Catalog, Name, NamespaceNumber, Record, Slot};
use kvkeep_eviction::View;
use kvkeep_protocol::{
    KeyDigest, TenantId,
    objects::{Lead, Wanted},
    probe::{self, Guard},
};
use kvkeep_space::{longest_chain, stripe_width};

use super::{Granting, capacity::Capacity, cuts::Stored};
use crate::{
    context::Context,
    primary::room::{
        placement::{NodeNumber, Prefer, RackStripe},
        reservations::{Reservation, Reservations},
    },
};

/// The most that are walked to learn a chain's size.
const MAX_ANCESTORS: usize = 512;

pub(super) fn depth(wanted: &Wanted) -> u32 {
    wanted.link.map_or(0, |link| link.depth.into())
}

pub(super) fn parent(wanted: &Wanted) -> Option<KeyDigest> {
    wanted.link?.parent
}

/// Whether this block's run goes on after it. A last block does not count, since it may be a partial one.
fn is_midway(catalog: &Catalog, tenant: TenantId, key: Option<KeyDigest>) -> bool {
    let run = key.and_then(|key| catalog.run_of(catalog.tenant_number(tenant)?, key));
    run.is_some_and(|(table, position)| position + 2 < table.keys().len())
}

/// A chain, as far as it has been placed.
pub(super) struct Chain {
    stripe: RackStripe,
    /// If it may come to outgrow the cache or its writer's own disk.
    size: Option<Size>,
}

struct Size {
    /// The footprint of its blocks so far.
    bytes: u64,
    most_in_cache: u64,
    most_on_own_disk: u64,
}

impl Chain {
    /// For `blocks`, which follow each other and whatever is stored or reserved before the first.
    pub fn before(cx: &Context, granting: &Granting, blocks: &[Wanted], stored: &Stored) -> Self {
        let Granting { ref reservations, ref evictions, ref placement, tenant, request, .. } = *granting;
        let head = &blocks[0];
        // A lone key has no blocks before or after it.
        if head.link.is_none() {
            return Self { stripe: RackStripe::new(1, 0, None, std::iter::empty()), size: None };
        }
        let disk_of = |key| ancestors(cx, reservations, tenant, key).next().map(|it| it.disk);
        let ancestors = || parent(head).into_iter().flat_map(|key| ancestors(cx, reservations, tenant, key));

        // A branch off a shared prompt goes its own way, or every conversation would lie beside the system prompt.
        let is_parent = |block: Lead, is_shared: fn(&View, Slot) -> bool| {
            block.parent.is_some_and(|key| {
                cx.catalog.copies(Name { tenant, key }).any(|slot| is_shared(&cx.ranking.view, slot))
                    || evictions.growing.expected_after(key).is_some_and(|other| other != block.key)
            })
        };
        let branches = |block| is_parent(block, View::is_shared) || is_midway(cx.catalog, tenant, block.parent);
        let own = Lead { key: head.identity.key, parent: parent(head) };
        let is_branch = branches(own);
        let earlier = (!is_branch).then(ancestors).into_iter().flatten().map(|it| placement.node_of(it.disk));
        // But it leaves that prompt's rack only if so many share the prompt that it is worth a copy in a second.
        let stays_by = |block: Lead| {
            block.parent.filter(|_| !(branches(block) && is_parent(block, View::is_shared_by_many))).and_then(disk_of)
        };
        // A chain that begins or branches goes where its lead is, or would.
        let led = || {
            let lead = request.beside.as_ref().filter(|_| !probe::broken(Guard::FollowsLead));
            let lead = **lead.filter(|_| is_branch || ancestors().next().is_none())?;
            let noted = placement.leads.disk_of(cx, Name { tenant, key: lead.key });
            noted.or_else(|| disk_of(lead.key)).or_else(|| stays_by(lead))
        };
        // Blocks that are saved again stay with the rest of their prompt.
        let beside = || led().or_else(|| stays_by(own)).or_else(|| stored.first_home(blocks));
        let beside = placement.has_racks().then(beside).flatten();
        let beside = beside.map(|disk| placement.node_of(disk));
        let largest =
            blocks.iter().map(|block| block.footprint).chain(ancestors().take(1).map(|it| it.footprint())).max();
        let (last, count) = (&blocks[blocks.len() - 1], |run: &Wanted| run.keys().len() as u64);
        let block_bytes = blocks.iter().map(|run| run.footprint.div_ceil(count(run)));
        let block_bytes = block_bytes.chain(ancestors().take(1).map(|it| it.footprint() / it.blocks())).max();
        let at_most = (u64::from(depth(last)) + count(last)) * block_bytes.unwrap_or(0);
        let width = stripe_width(placement.node_count(), largest.unwrap_or(0));

        let capacity = Capacity { cx, tenant, request, footprint: largest.unwrap_or(0) };
        let (most_in_cache, most_on_own_disk) = (capacity.in_cache(at_most), capacity.on_own_disk());
        let size = (at_most > most_in_cache.min(most_on_own_disk)).then(|| {
            // The ancestors that can be found stand for the rest.
            let (found, sum) =
                ancestors().take(MAX_ANCESTORS).fold((0, 0), |(n, sum), it| (n + it.blocks(), sum + it.footprint()));
            let bytes = u64::from(depth(head)) * sum.checked_div(found).unwrap_or(head.footprint / count(head));
            // Its pinned ancestors are among the pins, whose room has been left out already.
            let is_on_a_node = |disk| cx.catalog.namespace(disk).mounted.owner.is_none();
            let linked = ancestors()
                .take(MAX_ANCESTORS)
                .filter(|it| it.is_pinned() && is_on_a_node(it.disk))
                .map(|it| it.footprint())
                .sum();
            // Links can be missing, but a save with `pin` names its whole chain.
            let named = request.leading.iter().filter_map(|&key| cx.catalog.copies(Name { tenant, key }).next());
            let named = BTreeSet::from_iter(named)
                .into_iter()
                .filter(|&slot| cx.catalog.record(slot).is_pinned() && is_on_a_node(cx.catalog.namespace_of(slot)));
            let pinned = longest_chain(named.map(|slot| cx.catalog.record(slot).footprint()).sum::<u64>().max(linked));
            Size { bytes, most_in_cache: most_in_cache.saturating_add(pinned), most_on_own_disk }
        });
        let mut stripe = RackStripe::new(width, placement.nodes_to_hold(at_most), beside, earlier);
        if head.keys().len() > 1 {
            stripe.take_turns();
        }
        Self { stripe, size }
    }

    /// Counts the next run. If storing it would evict its own head, without which nobody could reach it, gives how many of its
    /// blocks fit.
    pub fn outgrows_with(&mut self, run: &Wanted) -> Option<usize> {
        let (size, blocks) = (self.size.as_mut()?, run.keys().len());
        let room = size.most_in_cache.saturating_sub(size.bytes).min(run.footprint);
        size.bytes += run.footprint;
        let fitting = ((room * blocks as u64 / run.footprint) as usize).max((depth(run) == 0).into());
        (fitting < blocks).then_some(fitting)
    }

    /// For the block that was counted last. What the writer's own disk could hold only by evicting the chain's head goes elsewhere.
    pub fn prefer(&self, own_disk: Option<NamespaceNumber>) -> Prefer<'_> {
        let Some(own) = own_disk else { return self.stripe.next() };
        let is_outgrown = self.size.as_ref().is_some_and(|size| size.bytes > size.most_on_own_disk);
        if is_outgrown { Prefer::Apart(&[]) } else { Prefer::OwnDisk(own) }
    }

    pub fn went_to(&mut self, block: &Wanted, node: NodeNumber) {
        // Nothing follows a lone key, and this spares it an allocation.
        if block.link.is_some() {
            self.stripe.push(node);
        }
        if block.keys().len() > 1 {
            self.stripe.take_turns();
        }
    }
}

struct Ancestor<'a> {
    disk: NamespaceNumber,
    /// Most walks want only the disks, and so read no record.
    object: Object<'a>,
}

enum Object<'a> {
    Reserved(&'a Reservation),
    Stored(&'a Record),
}

impl Ancestor<'_> {
    fn footprint(&self) -> u64 {
        match self.object {
            Object::Reserved(held) => held.footprint(),
            Object::Stored(record) => record.footprint(),
        }
    }

    fn blocks(&self) -> u64 {
        match self.object {
            Object::Reserved(held) => held.save.keys().len() as u64,
            Object::Stored(record) => record.blocks(),
        }
    }

    fn is_pinned(&self) -> bool {
        matches!(self.object, Object::Stored(record) if record.is_pinned())
    }
}

/// The run of this block and those before it, whether reserved or stored. Links can be missing, so it may end early.
/// Each step gives one, so it costs no more than is taken of it, even where clients have made a ring.
fn ancestors<'a>(
    cx: &'a Context,
    reservations: &'a Reservations,
    tenant: TenantId,
    key: KeyDigest,
) -> impl Iterator<Item = Ancestor<'a>> {
    let (catalog, mut next, mut branch) = (cx.catalog, Some(key), None);
    let step = move || {
        if let Some(name) = next.take().map(|key| Name { tenant, key }) {
            if let Some((held, disk)) = reservations.get(name).and_then(|it| Some((it, it.homes(catalog).next()?))) {
                next = held.save.hint.parent;
                return Some(Ancestor { disk, object: Object::Reserved(held) });
            }
            // Later copies are not linked to their chain.
            let first = catalog.copies(name).min_by_key(|&slot| catalog.record(slot).generation)?;
            branch = Some(cx.ranking.view.branch(first));
        }
        // The policy may not have heard of the latest removals.
        let slot = branch.as_mut()?.next().filter(|&slot| catalog.is_occupied(slot))?;
        Some(Ancestor { disk: catalog.namespace_of(slot), object: Object::Stored(catalog.record(slot)) })
    };
    std::iter::from_fn(step).take(MAX_ANCESTORS)
}
