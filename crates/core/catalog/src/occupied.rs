//! The ranges that a namespace's records cover.

pub(crate) use kvkeep_space::Occupied;
