//! The key spaces that workers say they use. Workers share objects only within one, so a model with several has a split cache.
//! It only informs operators, and steers nothing.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::wire::Wire;

/// How often a worker names its key space, even if it is idle.
pub const KEY_SPACE_PERIOD: Duration = Duration::from_secs(5);
/// The most that one client names. Only a proxy for several workers has more than one.
pub const MAX_KEY_SPACES: usize = 16;
pub const MAX_NAME_BYTES: usize = 200;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Wire, Serialize, Deserialize)]
pub struct KeySpace {
    pub model: String,
    /// Equal for workers that make the same keys.
    pub id: String,
}

impl KeySpace {
    /// Its names end up on operators' terminals.
    pub fn check(&self) -> Result<(), String> {
        let is_sound = |name: &str| (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control);
        match is_sound(&self.model) && is_sound(&self.id) {
            true => Ok(()),
            false => {
                Err(format!("a model and a key space take 1 to {MAX_NAME_BYTES} bytes each, and no control character"))
            }
        }
    }
}

/// Blocks that were looked up, with no load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire, Serialize, Deserialize)]
pub struct Matches {
    pub found: u64,
    pub missed: u64,
}

impl Matches {
    /// It saturates, since a client can report any numbers.
    pub fn plus(self, more: Self) -> Self {
        Self { found: self.found.saturating_add(more.found), missed: self.missed.saturating_add(more.missed) }
    }

    pub fn hit_rate(self) -> Option<f64> {
        (self != Self::default()).then(|| self.found as f64 / (self.found as f64 + self.missed as f64))
    }
}

#[derive(Clone, Debug, PartialEq, Wire, Serialize, Deserialize)]
pub struct KeySpaceStatus {
    #[serde(flatten)]
    pub key_space: KeySpace,
    pub workers: u64,
    /// Of about the last few minutes.
    pub recent: Matches,
    /// How many key spaces its model has, whether or not they are listed.
    pub of_model: u64,
}
