//! Room for puts. Each part uses only those before it here: the [`queue`] and the [`parked`] reserves, [`eviction`],
//! [`placement`] with its planner, [`reservations`], and [`grants`].

pub(super) mod eviction;
pub(super) mod grants;
pub(super) mod loads;
pub(super) mod parked;
pub(super) mod placement;
pub(super) mod queue;
pub(super) mod reservations;
pub(super) mod stalls;
