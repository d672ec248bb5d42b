//! Takes over the pins of an earlier release, which stored neither their chains nor the pins of the blocks that lead to them.
//!
//! First all that it marked is pinned, whatever the bounds. Then each is covered as a read would cover it, along the links that the
//! policy has from the log. No pin ends until both are applied, so a bound that is passed takes chains from their tails.
//!
//! A snapshot of that release has no links, so nothing says which blocks lead to a pin in it. The tenant's objects that were saved
//! shortly before are pinned in their place, in up to half of the room that is left. Like any pins, they end unless they are read.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_catalog::{Command, Name, PinCommand, Slot, TenantNumber};
use kvkeep_protocol::{ExtentGeneration, tasks::map_all};

use super::{Charges, Pins, Promise, RENEWAL_S, Reservations, in_order, new_end};
use crate::context::Context;

/// Of the objects that may lead to an old pin. They are logged at once, which takes a fraction of a second.
const MAX_POSSIBLE_HEADS: usize = 32_768;

/// By tenant, and in order, the generations of the pinned objects whose parents are not known.
type Unlinked = BTreeMap<TenantNumber, BTreeSet<ExtentGeneration>>;

#[derive(Default)]
pub(super) enum Upgrade {
    #[default]
    Due,
    Pinning,
    Done,
}

impl Pins {
    /// Call before this primary evicts anything, and at each flush.
    pub fn take_over(&mut self, cx: &mut Context, reservations: &mut Reservations) {
        let catalog = cx.catalog;
        let is_in_log = || catalog.old_pins().any(|(name, _)| self.promises.contains_key(&name));
        match self.upgrade {
            Upgrade::Due if catalog.old_pins().next().is_none() => self.upgrade = Upgrade::Done,
            Upgrade::Due => {
                self.pin_old(cx);
                self.flush(cx);
                self.upgrade = Upgrade::Pinning;
            }
            Upgrade::Pinning if !cx.ranking.is_away() && !is_in_log() => {
                let unlinked = self.link_old(cx, reservations);
                self.pin_possible_heads(cx, &unlinked);
                self.flush(cx);
                cx.out.propose(&Command::Pin(PinCommand::ClearOldPins));
                self.upgrade = Upgrade::Done;
            }
            Upgrade::Pinning | Upgrade::Done => {}
        }
    }

    /// The ends say which go first if a bound is passed: those that had probably lapsed, and then the latest saved. A snapshot
    /// has no links, but a head was saved before its tail.
    fn pin_old(&mut self, cx: &mut Context) {
        const SPREAD_S: u32 = RENEWAL_S / 2;
        let catalog = cx.catalog;
        let stored = catalog.old_pins().filter_map(|(name, is_held)| {
            let record = catalog.copies(name).map(|slot| catalog.record(slot)).min_by_key(|it| it.generation)?;
            Some((is_held, record.generation, name, record.object))
        });
        let mut stored = Vec::from_iter(stored);
        stored.sort_unstable_by_key(|&(is_held, generation, ..)| (is_held, generation));
        for alike in stored.chunk_by(|a, b| a.0 == b.0) {
            for (at, &(is_held, _, name, object)) in alike.iter().enumerate() {
                let sooner_s = (at * SPREAD_S as usize / alike.len()) as u32 + if is_held { 0 } else { SPREAD_S };
                let promise = Promise { follows: None, charges: Charges::default(), awaited_until: None };
                self.log(cx, name, object, promise, new_end(cx.time.latest_unix_s) - sooner_s);
            }
        }
    }

    fn link_old(&mut self, cx: &mut Context, reservations: &mut Reservations) -> Unlinked {
        let (catalog, bounds, mut seen) = (cx.catalog, self.bounds(cx), BTreeSet::new());
        let mut unlinked = Unlinked::new();
        cx.ranking.catch_up(cx.now);
        for (mut name, _) in catalog.old_pins() {
            let mut keys = vec![name.key];
            while seen.insert(name)
                && let Some(parent) = catalog.copies(name).find_map(|slot| cx.ranking.view.follows(slot))
            {
                name = Name { key: catalog.record(parent).key, ..name };
                keys.push(name.key);
            }
            if keys.len() > 1 {
                self.cover(cx, &bounds, reservations, in_order(name.tenant, None, keys.into_iter().rev()));
            }
            if let Some(first) = catalog.holder(name).filter(|it| !it.knows_parent()) {
                unlinked.entry(first.tenant).or_default().insert(first.generation);
            }
        }
        unlinked
    }

    fn pin_possible_heads(&mut self, cx: &mut Context, unlinked: &Unlinked) {
        let (catalog, bounds, mut taken) = (cx.catalog, self.bounds(cx), super::Account::default());
        for slot in possible_heads(cx, unlinked) {
            let (name, record) = (catalog.name_of(slot), catalog.record(slot));
            let charges = Charges::of_stored(catalog, catalog.copies(name));
            // Counted twice, they leave as much room again for the pins and keeps that are asked for.
            let fits =
                charges.0.iter().all(|&(it, room)| self.has_room(&bounds, it, room.times(2).plus(taken.under(it))));
            if fits && !self.promises.contains_key(&name) {
                taken.add(&charges);
                let promise = Promise { follows: None, charges, awaited_until: None };
                self.log(cx, name, record.object, promise, new_end(cx.time.latest_unix_s) - RENEWAL_S);
            }
        }
    }
}

/// The unpinned records that were saved before one of these pins, nearest first.
fn possible_heads(cx: &Context, unlinked: &Unlinked) -> Vec<Slot> {
    let keep_nearest = |mut found: Vec<(u64, Slot)>| {
        if found.len() > MAX_POSSIBLE_HEADS {
            found.select_nth_unstable(MAX_POSSIBLE_HEADS);
            found.truncate(MAX_POSSIBLE_HEADS);
            found.shrink_to_fit();
        }
        found
    };
    let catalog = cx.catalog;
    let on_disk = |disk| {
        let frozen = catalog.freeze(disk);
        let unpinned = frozen.records().filter(|(_, it)| !it.is_pinned() && !frozen.is_dead(it));
        let distances = unpinned.filter_map(|(slot, it)| {
            Some((unlinked.get(&it.tenant)?.range(it.generation..).next()?.0 - it.generation.0, slot))
        });
        keep_nearest(distances.collect())
    };
    let disks = catalog.namespaces().map(|(disk, _)| disk).filter(|_| !unlinked.is_empty());
    let mut nearest = keep_nearest(map_all(cx.config.run_all, disks, on_disk).concat());
    nearest.sort_unstable();
    nearest.into_iter().map(|(_, slot)| slot).collect()
}
