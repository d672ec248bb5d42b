//! Which pins end: those that have lapsed, and those that a bound no longer has room for. Either way they go in the order
//! of their ends, and a chain from its tail.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
    time::Duration,
};

use kvkeep_catalog::{Catalog, Name, Removal};
use kvkeep_protocol::{KeyDigest, NamespaceId, TenantId, Time};

use super::bounds::{Bound, Bounds, Charges, Room};
use crate::context::Context;

/// A few milliseconds of work. The rest waits for the next round.
const PINS_PER_ROUND: usize = 4096;
/// Likewise, the pins that are looked at in search of those that count toward a bound.
const STEPS_PER_ROUND: usize = 2 * PINS_PER_ROUND;
/// Pins end for this long after a put has asked for their room, and puts wait meanwhile.
const YIELD_FOR: Duration = Duration::from_secs(1);
/// If that was in vain, as among keeps, puts are refused at once until this long after.
const YIELD_PERIOD: Duration = Duration::from_secs(3);

/// A pin's end, and its key.
type Tail = (u32, KeyDigest);

/// How far the search for pins that are past a bound has come. Among many or long chains it takes several rounds.
#[derive(Default)]
pub(super) struct Search {
    /// Where it has found nothing to end.
    done: BTreeSet<(Bound, TenantId)>,
    /// Where it has run out of steps: at which tail, and at which of the pins that lead to that.
    paused: BTreeMap<(Bound, TenantId), (Tail, Name)>,
    steps_left: usize,
    /// What each tenant's pins have brought to the nodes from lent disks, since those last had room for all.
    moved: BTreeMap<TenantId, Room>,
    /// The bytes by which keeps held the nodes past their bound when this primary began. It can't tell who moved them there.
    standing: Option<u64>,
    /// When a put last found no room beside the pins, unless some have ended since.
    asked: Option<Time>,
    yields_until: Time,
}

enum Verdict {
    End,
    Spare,
    Stop,
}

/// The pins to end now, each before the block that it follows. Those that are `being_renewed` stay, with their chains.
pub(super) fn due(
    cx: &Context,
    departed: &BTreeSet<NamespaceId>,
    search: &mut Search,
    being_renewed: impl Fn(Name) -> bool,
) -> Vec<Name> {
    let (catalog, mut ended) = (cx.catalog, Vec::new());
    for (tenant, _) in catalog.pins().tenants() {
        walk(catalog, tenant, Tail::default(), &mut ended, |name, end_unix_s| match being_renewed(name) {
            _ if end_unix_s > cx.unix_s => Verdict::Stop,
            true => Verdict::Spare,
            false => Verdict::End,
        });
    }
    if !ended.is_empty() || catalog.pinned().records == 0 {
        return ended;
    }
    // A bound that only kept objects pass has to wait for them, and must not hold up the others.
    let bounds = Bounds::of(catalog, cx.config.max_records, departed);
    let bounds = if cx.now < search.yields_until { bounds } else { bounds.awaiting_disks() };
    search.review_moves(catalog, bounds.excess(Bound::Nodes));
    search.steps_left = STEPS_PER_ROUND;
    let each = bounds.excesses().map(|(bound, excess)| search.past_bound(catalog, bound, excess, &being_renewed));
    let ended = { each }.find(|ended| !ended.is_empty());
    if ended.is_some() || search.steps_left > 0 {
        (search.done, search.paused) = Default::default();
    }
    search.asked.take_if(|_| ended.is_some());
    ended.unwrap_or_default()
}

/// The objects whose keeps are over.
pub(super) fn kept_long_enough(cx: &Context, being_renewed: impl Fn(Name) -> bool) -> Vec<Name> {
    let (pins, now_s) = (cx.catalog.pins(), cx.catalog.pins().keep_time());
    let over = pins.tenants().flat_map(|(tenant, _)| {
        pins.keeps(tenant).take_while(|&(until_s, _)| until_s <= now_s).map(move |(_, key)| Name { tenant, key })
    });
    over.filter(|&name| !being_renewed(name)).take(PINS_PER_ROUND).collect()
}

impl Search {
    /// A put does not fit beside pins that have more than their part of the nodes in service. Says whether it should wait.
    pub fn ask_for_room(&mut self, now: Time) -> bool {
        if self.asked.is_none_or(|asked| asked + YIELD_PERIOD <= now) {
            (self.asked, self.yields_until) = (Some(now), now + YIELD_FOR);
        }
        now < self.yields_until
    }

    pub fn is_busy(&self, now: Time) -> bool {
        now < self.yields_until || !self.paused.is_empty()
    }

    fn review_moves(&mut self, catalog: &Catalog, excess: Room) {
        if excess == Room::NONE {
            (self.moved, self.standing) = (BTreeMap::new(), Some(0));
        } else {
            let kept = catalog.pins().tenants().map(|(tenant, _)| catalog.pins().kept_bytes(tenant)).sum();
            self.standing = Some(self.standing.unwrap_or(u64::MAX).min(excess.bytes).min(kept));
        }
    }

    /// A copy of a pinned object has gone, and was no extra.
    pub fn removed(&mut self, catalog: &Catalog, Removal { namespace, record, survivor, .. }: &Removal) {
        let was_lent = catalog.get_namespace(*namespace).is_some_and(|it| it.mounted.owner.is_some());
        if was_lent && survivor.is_some() {
            let moved = self.moved.entry(catalog.tenant(record.tenant).id).or_default();
            *moved = moved.plus(Room { bytes: record.footprint(), records: 1 });
        }
    }

    fn past_bound(
        &mut self,
        catalog: &Catalog,
        bound: Bound,
        mut excess: Room,
        being_renewed: impl Fn(Name) -> bool,
    ) -> Vec<Name> {
        let (pins, mut ended) = (catalog.pins(), Vec::new());
        excess.bytes -= self.standing.filter(|_| bound == Bound::Nodes).unwrap_or(0);
        let tenants = match bound {
            Bound::Tenant(only) => vec![only],
            Bound::LentDisk(number) => Vec::from_iter(catalog.namespace(number).mounted.owner),
            // Under a bound that they share, the tenant with the most goes first, after any whose pins have moved there.
            _ => {
                let mut all = Vec::from_iter(pins.tenants());
                all.sort_by_key(|(id, held)| {
                    let has_moved = bound == Bound::Nodes && self.moved.contains_key(id);
                    Reverse((has_moved, if excess.bytes > 0 { held.bytes } else { held.records }))
                });
                all.into_iter().map(|(tenant, _)| tenant).collect()
            }
        };
        let frees = |name| Charges::of_stored(catalog, catalog.copies(name)).get(bound);
        for tenant in tenants {
            // It answers for what it has moved, and no other tenant does, even if all of that is kept.
            let moved = self.moved.get_mut(&tenant).filter(|_| bound == Bound::Nodes);
            let of_others = moved.as_ref().map_or(Room::NONE, |moved| excess.less(**moved));
            let mut own = excess.less(of_others);
            excess = if moved.is_some() { of_others } else { excess };
            if self.steps_left == 0 || self.done.contains(&(bound, tenant)) {
                continue;
            }
            let (paused, mut freed) = (self.paused.remove(&(bound, tenant)), Room::NONE);
            // From a pin to one that leads to it. None before that one frees anything.
            let mut skips = BTreeMap::from_iter(paused.map(|((_, key), at)| (Name { tenant, key }, at)));
            walk(catalog, tenant, paused.map(|it| it.0).unwrap_or_default(), &mut ended, |name, end_unix_s| {
                let mut at = skips.remove(&name).unwrap_or(name);
                while own != Room::NONE && self.steps_left > 0 {
                    self.steps_left -= 1;
                    if being_renewed(name) {
                        return Verdict::Spare;
                    } else if frees(at).is_some() {
                        skips.extend(pins.before(name).filter(|_| at != name).zip(Some(at)));
                        let room = frees(name).unwrap_or_default();
                        (own, freed) = (own.less(room), freed.plus(room));
                        return Verdict::End;
                    }
                    let Some(before) = pins.before(at) else { return Verdict::Spare };
                    at = before;
                }
                self.paused.insert((bound, tenant), ((end_unix_s, name.key), at));
                Verdict::Stop
            });
            self.done.extend(Some((bound, tenant)).filter(|it| !self.paused.contains_key(it)));
            match moved {
                Some(moved) => *moved = moved.less(freed),
                None => excess = own,
            }
        }
        self.moved.retain(|_, moved| moved.bytes > 0);
        ended
    }
}

/// Offers each of the tenant's pins, with its end, once all that follow it have been ended. It begins with the tail `first`.
fn walk(
    catalog: &Catalog,
    tenant: TenantId,
    first: Tail,
    ended: &mut Vec<Name>,
    mut judge: impl FnMut(Name, u32) -> Verdict,
) {
    let (pins, mut tails) = (catalog.pins(), catalog.pins().tails_from(tenant, first));
    let (mut next, mut followers_ended) = (BinaryHeap::new(), BTreeMap::new());
    next.extend(tails.next().map(Reverse));
    while ended.len() < PINS_PER_ROUND
        && let Some(Reverse((end_unix_s, key))) = next.pop()
    {
        let name = Name { tenant, key };
        match judge(name, end_unix_s) {
            Verdict::Stop => return,
            Verdict::Spare => {}
            Verdict::End => {
                ended.push(name);
                if let Some((parent, pin)) = pins.before(name).and_then(|it| Some((it, pins.get(it)?))) {
                    let count = followers_ended.entry(parent).and_modify(|count| *count += 1).or_insert(1);
                    next.extend((*count == pins.followers(parent)).then_some(Reverse((pin.end_unix_s, parent.key))));
                }
            }
        }
        if pins.followers(name) == 0 {
            next.extend(tails.next().map(Reverse));
        }
    }
}
