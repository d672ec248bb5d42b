//! Which copies the policy holds pinned.
//!
//! A pin is part of the record, so no restart or failover loses it. Only the policy lets one lapse or lifts it.

use kvkeep_catalog::{Catalog, Record, Slot};

/// A pin covers as many copies as were asked for: the oldest first, but a hidden one after its stand-in. One more would
/// count against the pins' bound, and have other pins lifted.
pub(super) fn covers(catalog: &Catalog, slot: Slot, record: &Record) -> bool {
    let is_hidden = |copy| catalog.namespace(catalog.namespace_of(copy)).mounted.is_dormant();
    let order = |copy| (is_hidden(copy), catalog.record(copy).generation, copy);
    let ahead = || catalog.copies_in(record.tenant, record.key).filter(|&other| order(other) < order(slot)).count();
    record.terms().pinned && ahead() < record.copies_asked()
}
