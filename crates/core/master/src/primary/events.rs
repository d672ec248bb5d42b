//! Which parts of the [`Primary`](super::Primary) each event goes to, in a file for each source of events.

mod clients;
mod log;
mod nodes;
mod operators;
mod prefetch;
mod upkeep;
