//! Room for puts: grants, reservations, placement and eviction.

pub(super) mod eviction;
pub(super) mod grants;
pub(super) mod loads;
pub(super) mod placement;
pub(super) mod reservations;
