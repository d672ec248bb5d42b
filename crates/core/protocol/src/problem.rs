//! What nodes and masters tell an operator is wrong.

use serde::{Deserialize, Serialize};

use crate::wire::Wire;

/// Something that is wrong, or that keeps being tried without progress.
#[derive(Clone, Debug, PartialEq, Wire, Serialize, Deserialize)]
pub struct Problem {
    /// A fixed name in snake case, such as `mount_stuck`.
    pub kind: String,
    /// What it is about: a namespace's id, an address or a path.
    pub subject: String,
    /// A sentence that stands alone.
    pub message: String,
}

impl Problem {
    /// In one mount.
    pub const MOST_PER_NODE: usize = 64;

    pub fn new(kind: &str, subject: impl ToString, message: impl Into<String>) -> Self {
        Self { kind: kind.into(), subject: subject.to_string(), message: message.into() }
    }
}
