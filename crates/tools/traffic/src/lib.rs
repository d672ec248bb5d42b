//! Requests for benchmarks, read from a trace or generated.

mod generate;
mod schedule;
mod sessions;
mod trace;

use std::{sync::Arc, time::Duration};

use twox_hash::XxHash3_64;

pub use generate::{Generator, Kind, Shape, TooMuchTraffic};
pub use trace::{TimeUnit, Trace, TraceError, examine_trace, parse_trace, read_trace};

/// One prompt: load its longest cached prefix, then save the rest.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Request {
    /// When it is due, after the first request of a trace or the start of generated traffic. Never decreases.
    pub at: Duration,
    /// Its chain, head first. Equal numbers are the same block, so they have one tenant and one size.
    pub blocks: Vec<u64>,
    /// The tenant as which it is made, if the traffic names one.
    pub tenant: Option<Arc<str>>,
    /// The size of each of its blocks, if the traffic gives one.
    pub block_bytes: Option<u32>,
    /// Equal in the turns of one conversation.
    pub session: u64,
}

impl Request {
    /// What its tenant calls each block. Another tenant may give the same names to blocks of its own.
    pub fn block_names(&self) -> impl Iterator<Item = u64> {
        let salt = tenant_salt(self.tenant.as_deref());
        self.blocks.iter().map(move |block| block ^ salt)
    }
}

/// By which a block's number differs from its name.
fn tenant_salt(tenant: Option<&str>) -> u64 {
    tenant.map_or(0, |name| XxHash3_64::oneshot(name.as_bytes()))
}
