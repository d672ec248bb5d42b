//! Moving objects within their disk, to clear its emptiest windows for a put. The node copies each from itself, and the log
//! swaps the two.
//!
//! The windows are set aside, so nothing comes into them and each plan leaves less to move than the last. Each disk has its
//! own rounds of moves, one at a time.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use kvkeep_catalog::{Catalog, CopyName, NamespaceNumber, Slot};
use kvkeep_namespace::Serving;
use kvkeep_protocol::{ConnectionId, Time, limits::MAX_EXTENTS, probe};

use super::{Copies, Parts, Plan, Reason, gate::Admitted};
use crate::{
    context::Context,
    primary::room::{
        eviction::{Charge, Grid, REST_PER_RECORD, TooFew},
        queue::{Line, Next},
    },
};

const MOVES_PER_ROUND: usize = 256;
/// How long rounds may move nothing on a node that answers. One that has just woken refuses orders until its old ones end.
const PATIENCE: Duration = Duration::from_secs(3);
const RETRY_GAP: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Moves {
    disks: BTreeMap<NamespaceNumber, Moving>,
    next_scan: Time,
}

#[derive(Default)]
struct Moving {
    /// The connection that its orders went on.
    link: Option<ConnectionId>,
    /// The put that windows are set aside for, and their copies that have not been ordered yet.
    plan: Option<(Next, Vec<CopyName>)>,
    round: Option<Round>,
    /// The time that rounds have taken since one last moved anything.
    wasted: Duration,
    idle_until: Time,
}

struct Round {
    began: Time,
    /// As they were before. They are taken off as they end.
    copies: Vec<CopyName>,
    has_moved: bool,
}

impl Copies {
    /// Unless it `may_order`, it only ends what is over.
    pub fn advance_moves(&mut self, cx: &mut Context, parts: &mut Parts, may_order: bool) {
        for home in BTreeSet::from_iter(parts.placement.queue.joining().chain(self.moves.disks.keys().copied())) {
            let mut moving = self.moves.disks.remove(&home).unwrap_or_default();
            let link = writable_link(cx.catalog, parts, home);
            if mem::replace(&mut moving.link, link) != link || link.is_none() {
                // Its moves are cancelled, or wait for its drive, which says nothing of whether it can make any.
                (moving.round, moving.wasted) = (None, Duration::ZERO);
                moving.drop_plan(parts, home);
            }
            self.end_round(cx, parts, home, &mut moving);
            let put = parts.placement.queue.next(Line::Holes(home));
            if moving.plan.as_ref().is_some_and(|&(planned_for, _)| Some(planned_for) != put) {
                moving.drop_plan(parts, home);
            }
            if let Some(put) = put
                && link.is_some()
                && may_order
                && moving.round.is_none()
                && cx.now >= moving.idle_until
            {
                self.begin_round(cx, parts, home, put, &mut moving);
            }
            parts.placement.joining.set_moving(home, moving.round.is_some());
            if put.is_some() || moving.round.is_some() || !moving.wasted.is_zero() {
                self.moves.disks.insert(home, moving);
            }
        }
    }

    fn end_round(&self, cx: &Context, parts: &mut Parts, home: NamespaceNumber, moving: &mut Moving) {
        let Some(round) = &mut moving.round else { return };
        while let Some(copy) = round.copies.pop_if(|copy| !self.is_being_copied(copy.name)) {
            round.has_moved |= cx.catalog.find_copy(home, copy).is_none();
        }
        let Some(round) = moving.round.take_if(|round| round.copies.is_empty()) else { return };
        if round.has_moved {
            moving.wasted = Duration::ZERO;
            return;
        }
        moving.idle_until = cx.now + RETRY_GAP;
        moving.wasted += moving.idle_until - round.began;
        if moving.wasted >= PATIENCE {
            give_up(cx, parts, home);
            parts.placement.joining.rest(cx.now, home);
        }
    }

    fn begin_round(
        &mut self,
        cx: &mut Context,
        parts: &mut Parts,
        home: NamespaceNumber,
        put: Next,
        moving: &mut Moving,
    ) {
        let (catalog, logged) = (cx.catalog, cx.catalog.namespace(home));
        let serving = parts.namespaces.serving(home).expect("it is writable");
        if moving.plan.is_some() && serving.is_aside_clear() {
            if !serving.can_allocate_aside(logged, put.name, put.bytes) {
                // Its index is full.
                give_up(cx, parts, home);
            }
            return;
        }
        let is_new_plan = moving.plan.as_ref().is_none_or(|(_, unordered)| unordered.is_empty());
        // Whether a plan that moves nothing now may do better in a moment.
        let (mut copies, mut may_change) = (Vec::new(), false);
        if is_new_plan {
            if cx.now < self.moves.next_scan {
                return;
            }
            self.moves.next_scan = cx.now + 2 * REST_PER_RECORD * logged.usage.records as u32;
            let planned = plan(catalog, home, serving, put);
            may_change =
                serving.is_aside_clear() || matches!(planned, Err(TooFew::AreSettled)) || catalog.doubts().is_calling();
            moving.plan = planned.ok().map(|copies| (put, copies));
        }
        while copies.len() < MOVES_PER_ROUND
            && let Some(copy) = moving.plan.as_mut().and_then(|(_, unordered)| unordered.pop())
        {
            let Some(slot) = catalog.find_copy(home, copy) else { continue };
            if !catalog.is_live(slot) || self.is_being_copied(copy.name) {
                may_change = true;
            } else if self.order_move(cx, parts, slot) {
                copies.push(copy);
            }
        }
        if !copies.is_empty() {
            moving.round = Some(Round { began: cx.now, copies, has_moved: false });
        } else if is_new_plan && may_change {
            moving.idle_until = cx.now + RETRY_GAP;
        } else if is_new_plan {
            give_up(cx, parts, home);
        }
    }

    /// Says whether the disk has room for it outside the windows.
    fn order_move(&mut self, cx: &mut Context, parts: &mut Parts, slot: Slot) -> bool {
        let catalog = cx.catalog;
        let (record, name, home) = (catalog.record(slot), catalog.name_of(slot), catalog.namespace_of(slot));
        let serving = parts.namespaces.serving(home).expect("it is writable");
        let Some(granted) = serving.allocate(catalog, name, &catalog.blocks_of(record), record.footprint()) else {
            return false;
        };
        probe::reached("master: moved an object within its disk");
        let room = Admitted { home, charge: Charge::NONE, debt: None, stands_in_for: None };
        let plan = Plan::new(name, Reason::Defragment, vec![serving.locate(record)], room);
        self.send_order(cx, parts, plan, granted);
        true
    }
}

impl Moving {
    fn drop_plan(&mut self, parts: &mut Parts, home: NamespaceNumber) {
        self.plan = None;
        parts.namespaces.serving(home).into_iter().for_each(Serving::end_aside);
    }
}

/// The cause may be this put's size, so the disk goes on joining holes for others.
fn give_up(cx: &Context, parts: &mut Parts, home: NamespaceNumber) {
    if let Some(put) = parts.placement.queue.next(Line::Holes(home)) {
        parts.placement.joining.note_failure(cx.now, home, put.bytes);
    }
    parts.placement.queue.fail_to_join(home);
}

fn writable_link(catalog: &Catalog, parts: &Parts, home: NamespaceNumber) -> Option<ConnectionId> {
    let namespace = parts.namespaces.get(home)?;
    namespace.writable(&catalog.get_namespace(home)?.mounted).and(namespace.link)
}

/// Sets aside the windows that have the least to move, and lists their copies.
fn plan(catalog: &Catalog, home: NamespaceNumber, serving: &mut Serving, put: Next) -> Result<Vec<CopyName>, TooFew> {
    serving.end_aside();
    let (grid, free) = (Grid::of(catalog.namespace(home), put.bytes), serving.free_map());
    let emptiest = |most_bytes| {
        let can_move = |slot| {
            catalog.record(slot).footprint() <= most_bytes
                && catalog.absence(slot).is_none()
                && !catalog.is_in_doubt(slot)
        };
        grid.emptiest(catalog, home, free, |slot| !catalog.is_live(slot) || can_move(slot))
    };
    // An object that fits in no holes can't be moved, and one that only just fits may not once the windows are set aside.
    let most = free.most_to_take(MAX_EXTENTS);
    let (windows, records): (_, Vec<_>) = emptiest(most / 2).or_else(|_| emptiest(most))?.into_iter().unzip();
    serving.set_aside(put.name, windows);
    let name = |slot| CopyName { name: catalog.name_of(slot), copy: catalog.record(slot).copy_id() };
    Ok(BTreeSet::from_iter(records.into_iter().flatten()).into_iter().map(name).collect())
}
