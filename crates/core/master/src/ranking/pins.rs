//! Which copies the policy holds pinned.
//!
//! A pin is part of the record, so no restart or failover loses it. Only the policy lets one lapse or lifts it.
//!
//! It covers as many copies as were asked for. One more would count against the pins' bound, and have other pins lifted. It leaves
//! a copy only for a fitter one, so a spare never takes it from its original.

use kvkeep_catalog::{Catalog, Record, Slot};
use kvkeep_eviction::Policy;
use kvkeep_protocol::Time;

/// The lesser is the fitter to hold a pin.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Unfitness {
    is_gone: bool,
    is_hidden: bool,
    is_lent: bool,
}

/// All of one object's copies.
pub(super) struct PinHolders {
    copies: Box<[(Unfitness, Slot)]>,
    asked: usize,
}

impl PinHolders {
    /// `gone` has just been removed, and may have held the pin. The primary knows of more hidden copies than the log tells.
    pub fn of(catalog: &Catalog, record: &Record, gone: Option<Slot>, is_hidden: impl Fn(Slot) -> bool) -> Self {
        let staying = catalog.copies_in(record.tenant, record.key).filter(|&copy| Some(copy) != gone).map(|copy| {
            let disk = &catalog.namespace(catalog.namespace_of(copy)).mounted;
            let is_hidden = disk.is_dormant() || catalog.absence(copy).is_some() || is_hidden(copy);
            (Unfitness { is_gone: false, is_hidden, is_lent: disk.owner.is_some() }, copy)
        });
        let gone = gone.map(|slot| (Unfitness { is_gone: true, is_hidden: true, is_lent: true }, slot));
        Self { copies: staying.chain(gone).collect(), asked: record.copies_asked() }
    }

    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.copies.iter().map(|&(_, slot)| slot)
    }

    /// Whether the pin belongs on this copy, given those that have it now.
    pub fn covers(&self, slot: Slot, has_pin: impl Fn(Slot) -> bool) -> bool {
        let order = |&(unfitness, slot): &(Unfitness, Slot)| (unfitness, !has_pin(slot), slot);
        let own = self.copies.iter().find(|copy| copy.1 == slot).map(order);
        self.copies.iter().filter(|copy| Some(order(copy)) < own).count() < self.asked
    }

    /// Puts the pin on just the copies that it should cover. Unless it `is_new`, one of them must have it.
    pub fn settle(&self, now: Time, policy: &mut Policy, is_new: bool) {
        let holder = self.slots().filter(|&slot| policy.has_pin(slot)).min_by_key(|&slot| !policy.has_own_pin(slot));
        if holder.is_none() && !is_new {
            return;
        }
        let (covered, others): (Vec<_>, Vec<_>) =
            self.slots().partition(|&slot| self.covers(slot, |copy| policy.has_pin(copy)));
        for slot in covered {
            match holder.filter(|_| !is_new) {
                Some(holder) => policy.pass_pin(holder, slot),
                None => policy.pin(now, slot),
            }
        }
        others.into_iter().for_each(|slot| policy.unpin(slot));
    }
}
