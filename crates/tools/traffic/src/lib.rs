//! Requests for benchmarks, read from a trace or generated.

mod generate;
mod schedule;
mod sessions;
mod trace;

use std::time::Duration;

pub use generate::{Generator, Kind, Shape};
pub use trace::{TimeUnit, TraceError, parse_trace, read_trace, read_trace_order};

/// One prompt: load its longest cached prefix, then save the rest.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Request {
    /// When it is due, after the first request of a trace or the start of generated traffic. Never decreases.
    pub at: Duration,
    /// Its chain, head first. Equal numbers are the same block, and generated tenants share none.
    pub blocks: Vec<u64>,
    /// Zero unless the traffic has many tenants.
    pub tenant: u32,
    /// Equal in the turns of one conversation.
    pub session: u64,
}
