//! Which pins end: those that have lapsed, and those that a bound no longer has room for. Either way they go in the order
//! of their ends, and a chain from its tail.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
};

use kvkeep_catalog::{Catalog, Name};
use kvkeep_protocol::TenantId;

use super::bounds::{Bound, Bounds, Charges, Room};
use crate::context::Context;

/// A few milliseconds of work. The rest waits for the next round.
const PINS_PER_ROUND: usize = 4096;

enum Verdict {
    End,
    Spare,
    Stop,
}

/// The pins to end now, each before the block that it follows. Those that are `being_renewed` stay, with their chains.
pub(super) fn due(cx: &Context, being_renewed: impl Fn(Name) -> bool) -> Vec<Name> {
    let (catalog, mut ended) = (cx.catalog, Vec::new());
    for (tenant, _) in catalog.pins().tenants() {
        walk(catalog, tenant, &mut ended, |name, end_unix_s| match being_renewed(name) {
            _ if end_unix_s > cx.unix_s => Verdict::Stop,
            true => Verdict::Spare,
            false => Verdict::End,
        });
    }
    if !ended.is_empty() || catalog.pinned().records == 0 {
        return ended;
    }
    // A bound that only kept objects pass has to wait for them, and must not hold up the others.
    let bounds = Bounds::lazy(cx);
    let mut each = bounds.excesses().map(|(bound, excess)| past_bound(catalog, bound, excess, &being_renewed));
    each.find(|ended| !ended.is_empty()).unwrap_or_default()
}

/// The objects whose keeps are over.
pub(super) fn kept_long_enough(cx: &Context, being_renewed: impl Fn(Name) -> bool) -> Vec<Name> {
    let (pins, now_s) = (cx.catalog.pins(), cx.catalog.pins().keep_time());
    let over = pins.tenants().flat_map(|(tenant, _)| {
        pins.keeps(tenant).take_while(|&(until_s, _)| until_s <= now_s).map(move |(_, key)| Name { tenant, key })
    });
    over.filter(|&name| !being_renewed(name)).take(PINS_PER_ROUND).collect()
}

fn past_bound(catalog: &Catalog, bound: Bound, mut excess: Room, being_renewed: impl Fn(Name) -> bool) -> Vec<Name> {
    let mut ended = Vec::new();
    // Under a bound that they share, the tenant with the most goes first.
    let mut tenants = Vec::from_iter(catalog.pins().tenants().filter(|&(id, _)| match bound {
        Bound::Tenant(only) => id == only,
        Bound::LentDisk(number) => catalog.namespace(number).mounted.owner == Some(id),
        _ => true,
    }));
    tenants.sort_by_key(|(_, held)| Reverse(if excess.bytes > 0 { held.bytes } else { held.records }));
    let frees = |name| Charges::of_stored(catalog, catalog.copies(name)).0.remove(&bound);
    for (tenant, _) in tenants {
        walk(catalog, tenant, &mut ended, |name, _| {
            if excess == Room::NONE {
                return Verdict::Stop;
            } else if being_renewed(name) || catalog.pins().leading_to(name).all(|it| frees(it).is_none()) {
                return Verdict::Spare;
            }
            excess = excess.less(frees(name).unwrap_or_default());
            Verdict::End
        });
    }
    ended
}

/// Offers each of the tenant's pins, with its end, once all that follow it have been ended.
fn walk(catalog: &Catalog, tenant: TenantId, ended: &mut Vec<Name>, mut judge: impl FnMut(Name, u32) -> Verdict) {
    let (pins, mut tails) = (catalog.pins(), catalog.pins().tails(tenant));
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
                if let Some((parent, pin)) = pins.leading_to(name).nth(1).and_then(|it| Some((it, pins.get(it)?))) {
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
