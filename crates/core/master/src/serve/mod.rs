//! Serving connections: who may ask, what waits, lookups, and what clients and standbys are told.

pub(crate) mod announcer;
pub(crate) mod briefing;
pub(crate) mod groups;
pub mod inbox;
pub(crate) mod lookups;
pub(crate) mod peers;
pub(crate) mod purge_notices;
pub(crate) mod requests;
pub(crate) mod saving;
pub(crate) mod traffic;
