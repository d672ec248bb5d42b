//! Takes over the pins of an earlier release, which stored neither their chains nor the pins of the blocks that lead to them.
//!
//! First all that it marked is pinned, whatever the bounds. Then each is covered as a read would cover it, along the links that the
//! policy has from the log. No pin ends until both are applied, so a bound that is passed takes chains from their tails.

use std::collections::BTreeSet;

use kvkeep_catalog::{Command, Name, PinCommand};

use super::{Charges, Pins, Promise, RENEWAL_S, Reservations, in_order, new_end};
use crate::context::Context;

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
                self.link_old(cx, reservations);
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

    fn link_old(&mut self, cx: &mut Context, reservations: &mut Reservations) {
        let (catalog, bounds, mut seen) = (cx.catalog, self.bounds(cx), BTreeSet::new());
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
        }
    }
}
