//! The clients that are connected, for an operator who looks for the slow one.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::{outcomes::Outcomes, wire::Wire};

/// In a status. `kvkeep clients` asks for all.
pub const LISTED_CLIENTS: usize = 20;

/// Where a client says that it runs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Wire, Serialize, Deserialize)]
pub struct Process {
    pub host: String,
    pub pid: u32,
}

impl Process {
    /// Its host's name ends up on operators' terminals.
    pub fn is_valid(&self) -> bool {
        self.host.len() <= 255 && !self.host.contains(char::is_control)
    }
}

#[derive(Clone, Debug, PartialEq, Wire, Serialize, Deserialize)]
pub struct ClientStatus {
    /// A client of 0.5.0 does not say.
    pub process: Option<Process>,
    pub tenant: String,
    pub version: Option<String>,
    pub key_space: Option<String>,
    /// What it has reported in the last half minute to a minute.
    pub recent: Outcomes,
    /// The time that `recent` covers.
    pub recent_ms: u64,
}

impl ClientStatus {
    /// Those with the most late bytes come first, and then the busiest.
    pub fn rank(recent: &Outcomes) -> impl Ord + use<> {
        Reverse((recent.late_bytes(), recent.found_bytes, recent.saved_blocks))
    }
}
