//! Which copies the policy holds pinned.
//!
//! A pin is part of the record, so no restart or failover loses it. Only the policy lets one lapse or lifts it.

use kvkeep_catalog::{Catalog, Record, Slot};

/// A pin covers as many copies as were asked for, the oldest first. A spare would count against the pins' bound, and
/// have other pins lifted.
pub(super) fn covers(catalog: &Catalog, slot: Slot, record: &Record) -> bool {
    let is_older = |&other: &Slot| (catalog.record(other).generation, other) < (record.generation, slot);
    let older = || catalog.copies_in(record.tenant, record.key).filter(is_older).count();
    record.terms().pinned && older() < record.terms().copies.max(1).into()
}
