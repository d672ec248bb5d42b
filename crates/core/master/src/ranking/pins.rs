//! Which copies the policy holds pinned.
//!
//! A pin is part of the record, so no restart or failover loses it. Only the policy lets one lapse or lifts it.

use kvkeep_catalog::{Catalog, Record, Slot};

/// A pin covers as many copies as were asked for: a node's before a lent disk's, and a hidden one after its stand-in. One more
/// would count against the pins' bound, and have other pins lifted.
pub(super) fn covers(catalog: &Catalog, slot: Slot, record: &Record) -> bool {
    covers_beside(catalog, slot, record, |_| false)
}

/// The same, where the primary knows of more hidden copies than the log tells.
pub(super) fn covers_beside(catalog: &Catalog, slot: Slot, record: &Record, is_hidden: impl Fn(Slot) -> bool) -> bool {
    let order = |copy| {
        let disk = &catalog.namespace(catalog.namespace_of(copy)).mounted;
        let is_hidden = disk.is_dormant() || catalog.absence(copy).is_some() || is_hidden(copy);
        (is_hidden, disk.owner.is_some(), catalog.record(copy).generation, copy)
    };
    let ahead = || catalog.copies_in(record.tenant, record.key).filter(|&other| order(other) < order(slot)).count();
    record.terms().pinned && ahead() < record.copies_asked()
}
