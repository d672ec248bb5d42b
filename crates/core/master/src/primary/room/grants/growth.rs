//! Whether the cache can hold a chain. It holds the whole of each run that it passes through, however few of the blocks are its own.

use std::{
    cell::{Cell, OnceCell},
    collections::BTreeSet,
};

use kvkeep_catalog::Name;
use kvkeep_protocol::objects::Wanted;
use kvkeep_space::longest_chain;

use super::{
    Granting,
    ancestors::{Ancestor, Reach, ancestors},
    capacity::{Capacity, Size},
};
use crate::context::Context;

/// The runs that are walked to size all of a request's chains, in about a millisecond.
const MAX_WALKED: usize = 4096;

/// What sizing a request's earlier chains has left for the later ones.
#[derive(Default)]
pub(in crate::primary) struct Sizing {
    walked: Cell<usize>,
    /// The pinned runs that the request names as leading to it.
    named: OnceCell<Size>,
}

/// A chain that may come to outgrow the cache, or its writer's own disk.
pub(super) struct Growth {
    so_far: Size,
    copies: u64,
    most_in_limits: Size,
    most_on_disks: Size,
    most_on_own_disk: Size,
}

fn blocks(run: &Wanted) -> u64 {
    run.keys().len() as u64
}

impl Growth {
    /// For `runs`, which follow each other and whatever is stored or reserved before the first.
    pub fn before(cx: &Context, granting: &Granting, runs: &[Wanted]) -> Option<Self> {
        let Granting { ref placement, ref sizing, tenant, request, .. } = *granting;
        let (head, last, copies) = (&runs[0], &runs[runs.len() - 1], u64::from(request.copies));
        let mut earlier = ancestors(cx, granting, head.link?.parent, Reach::Head).peekable();
        let sizes = runs.iter().map(|run| Size::of_run(run.footprint, blocks(run), copies));
        let largest = sizes.clone().chain(earlier.peek().map(Ancestor::size)).reduce(|a, b| a.zip(b, u64::max))?;
        let at_most = largest.map(|it| it.saturating_mul(u64::from(request.depth(last)) + blocks(last)));
        let capacity = Capacity { cx, tenant, request, has_racks: placement.has_racks() };
        let left = granting.evictions.left_by_others(cx, tenant).map_or(Size::ANY, |it| capacity.beside_others(it));
        let limits @ [in_limits, on_disks, most_on_own_disk] =
            [capacity.in_limits().least(left), capacity.on_disks(at_most), capacity.on_own_disk()];
        if !limits.into_iter().any(|most| at_most.exceeds(most)) {
            return None;
        }

        let is_pinned_on_a_node =
            |it: &Ancestor| it.is_pinned() && cx.catalog.namespace(it.disk).mounted.owner.is_none();
        let (depth, mut found_blocks, mut found, mut pinned) =
            (request.depth(head).into(), 0, Size::default(), Size::default());
        // A key that is repeated closes a ring.
        let mut seen = BTreeSet::new();
        let earlier = earlier.take_while(|it| seen.insert(it.id()));
        for ancestor in earlier.take(MAX_WALKED.saturating_sub(sizing.walked.get()).max(1).min(depth as usize)) {
            (found_blocks, found) = (found_blocks + ancestor.blocks(), found.plus(ancestor.size()));
            pinned = pinned.plus(if is_pinned_on_a_node(&ancestor) { ancestor.size() } else { Size::default() });
        }
        sizing.walked.set(sizing.walked.get() + found.runs as usize);
        // Links can be missing. The rest are taken to be like the found blocks or like the new ones, whichever are smaller.
        let unknown = u64::saturating_sub(depth, found_blocks);
        let like =
            |size: Size, blocks| size.map(|it| it.saturating_mul(unknown).checked_div(blocks).unwrap_or(u64::MAX));
        let rest = like(found, found_blocks).least(like(sizes.reduce(Size::plus)?, runs.iter().map(blocks).sum()));

        // Its pinned ancestors are among the pins, whose room has been left out already. A save with `pin` names them all.
        let named = sizing.named.get_or_init(|| {
            let slots = request.leading.iter().filter_map(|&key| cx.catalog.copies(Name { tenant, key }).next());
            let named = BTreeSet::from_iter(slots).into_iter().map(|slot| Ancestor::stored(cx.catalog, slot));
            named.filter(is_pinned_on_a_node).map(|it| it.size()).fold(Size::default(), Size::plus)
        });
        let pinned = pinned.zip(*named, u64::max).map(longest_chain);
        let (most_in_limits, most_on_disks) = (in_limits.plus(pinned), on_disks.plus(pinned));
        Some(Self { so_far: found.plus(rest), copies, most_in_limits, most_on_disks, most_on_own_disk })
    }

    /// Counts the next run. If storing it would evict its own head, without which nobody could reach it, gives how many of its
    /// blocks fit.
    pub fn outgrows_with(&mut self, run: &Wanted) -> Option<usize> {
        let (size, most) =
            (Size::of_run(run.footprint, blocks(run), self.copies), self.most_in_limits.least(self.most_on_disks));
        let room = most.zip(self.so_far, u64::saturating_sub).least(size);
        self.so_far = self.so_far.plus(size);
        let Size { bytes, runs, records } = room.zip(size, |room, size| room * blocks(run) / size);
        let fitting = bytes.min(runs).min(records).max(run.link.is_none_or(|link| link.depth == 0).into());
        (fitting < blocks(run)).then_some(fitting as usize)
    }

    pub fn has_outgrown_own_disk(&self) -> bool {
        self.so_far.exceeds(self.most_on_own_disk)
    }

    /// The bytes of all its copies so far, if only the disks lack room for it.
    pub fn bytes_if_disks_lack_room(&self) -> Option<u64> {
        let is_for_disks = self.so_far.exceeds(self.most_on_disks) && !self.so_far.exceeds(self.most_in_limits);
        is_for_disks.then(|| self.so_far.bytes.saturating_mul(self.copies))
    }
}
