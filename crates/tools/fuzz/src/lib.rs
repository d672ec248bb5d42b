//! Every decoder of bytes from a peer or a disk, and the primary itself, as a fuzz target.
//!
//! Invariant: whatever the input, a target neither panics nor holds more than [`MEMORY_CAP`]. Targets repair checksums
//! first, so that mutations reach the code behind them.

mod chunks;
mod disks;
mod draw;
mod local_cache;
mod memory;
mod messages;
mod mutate;
pub mod primary;
mod records;
mod wire;

pub use draw::Draw;
pub use memory::{Capped, MEMORY_CAP, peak_of};
pub use messages::encodings;
pub use mutate::mutate;

pub struct Target {
    pub name: &'static str,
    /// Inputs that `run` accepts.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// Returns whether the decoder accepted the input.
    pub run: fn(&[u8]) -> bool,
}

pub const TARGETS: [Target; 10] = [
    wire::FRAMES,
    wire::HANDSHAKE,
    records::ENTRIES,
    records::SNAPSHOTS,
    disks::MASTER_FOLDER,
    disks::NODE_DISK,
    disks::NODE_RUN,
    chunks::CHUNKS,
    local_cache::LEDGER,
    primary::PRIMARY,
];

pub fn target(name: &str) -> &'static Target {
    TARGETS.iter().find(|target| target.name == name).expect("the name of a fuzz target")
}
