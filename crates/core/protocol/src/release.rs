//! Releases, and the levels that let two of them serve one cluster.
//!
//! **Nothing of a level is logged, written to a disk or sent until the log holds that level.** Until then, the release
//! before it can be put back. A field that an earlier release may skip belongs to no level.
//!
//! To add something that the last release can't read, raise [`Level::SUPPORTED`], and use it only once `Catalog::level`
//! or `Node::level` has got there. The feature `next-release` shows how.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Address, NamespaceId, limits::MAX_VERSION_BYTES, wire::Wire};

/// This release. Releases that share a version of the wire may run together.
pub const VERSION: &str = if cfg!(feature = "next-release") {
    concat!(env!("CARGO_PKG_VERSION"), "+next")
} else {
    env!("CARGO_PKG_VERSION")
};

/// Counts the releases that store or send something which the one before can't follow.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Wire, Serialize, Deserialize,
)]
pub struct Level(pub u32);

impl Level {
    /// The log says which copies are spares.
    pub const SPARES: Self = Self(2);
    /// Snapshots hold each record's parent. No master can be recovered, so a primary needs no lease on its witnesses.
    pub const ONE_HISTORY: Self = Self(3);
    /// The newest that this build can follow.
    pub const SUPPORTED: Self = Self(Self::ONE_HISTORY.0 + cfg!(feature = "next-release") as u32);
}

/// Of a log that has never been raised.
impl Default for Level {
    fn default() -> Self {
        Self(1)
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "level {}", self.0)
    }
}

/// What a process says that it runs.
#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Wire, Serialize, Deserialize,
)]
pub struct Release {
    /// The newest that it supports.
    pub level: Level,
    pub version: String,
}

impl Release {
    pub fn current() -> Self {
        Self { level: Level::SUPPORTED, version: VERSION.into() }
    }

    pub fn is_valid(&self) -> bool {
        self.version.len() <= MAX_VERSION_BYTES && self.version.bytes().all(|byte| byte.is_ascii_graphic())
    }
}

/// Why a server of this release may not run in a cluster at that level.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire, thiserror::Error)]
#[error(
    "the cluster has finished its upgrade to {0}, which kvkeep {VERSION} does not support; install the later release"
)]
pub struct TooOld(pub Level);

/// Who runs which release, as the primary sees it.
#[derive(Clone, Debug, PartialEq, Wire, Serialize, Deserialize)]
pub struct UpgradeStatus {
    /// What the log holds.
    pub level: Level,
    /// What finishing would raise it to: the newest that a running master or node supports.
    pub target: Level,
    pub servers: Vec<Server>,
    /// Those that are connected, lenders included.
    pub clients: Vec<Clients>,
}

/// A master, or one disk of a node or a lender.
#[derive(Clone, Debug, PartialEq, Wire, Serialize, Deserialize)]
pub struct Server {
    pub role: ServerRole,
    pub address: Address,
    pub disk: Option<NamespaceId>,
    /// For a dormant disk, what last served it. `None` for a master that can't be heard, or a disk that has not said.
    pub release: Option<Release>,
    pub dormant: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Wire, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ServerRole {
    Master,
    Node,
    Lender,
}

#[derive(Clone, Debug, PartialEq, Wire, Serialize, Deserialize)]
pub struct Clients {
    pub release: Release,
    pub count: u64,
}

impl UpgradeStatus {
    /// The servers that keep the upgrade from being finished.
    pub fn behind(&self) -> impl Iterator<Item = &Server> {
        let supports = |server: &Server| server.release.as_ref().is_some_and(|it| it.level >= self.target);
        self.servers.iter().filter(move |server| self.level < self.target && !supports(server))
    }
}

/// A line for each of the first few.
pub fn list_servers<'a>(mut servers: impl Iterator<Item = &'a Server>) -> String {
    const MOST_NAMED: usize = 20;
    let named: String = servers.by_ref().take(MOST_NAMED).map(|server| format!("\n  {server}")).collect();
    match servers.count() {
        0 => named,
        more => format!("{named}\n  and {more} more, which `kvkeep upgrade status --json` lists"),
    }
}

impl fmt::Display for ServerRole {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}

impl fmt::Display for Server {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.role, self.address.as_str().escape_debug())?;
        self.disk.iter().try_for_each(|disk| write!(f, " (disk {disk})"))?;
        match (&self.release, self.dormant) {
            (Some(release), false) => write!(f, " runs {}", release.version),
            (Some(release), true) => write!(f, " is dormant, and last ran {}", release.version),
            (None, false) => write!(f, " can't be heard"),
            (None, true) => write!(f, " is dormant, and its release is not known"),
        }
    }
}
