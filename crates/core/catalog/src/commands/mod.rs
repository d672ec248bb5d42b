//! The log's commands by topic, each with its effect on the catalog.
//!
//! New state also needs a place in a snapshot, in `image.rs`, `section.rs` and `load.rs`. A change to records must
//! reach `increment.rs` too. Either takes a new `FORMAT_VERSION`, and like a new command waits for a new level.

mod clock;
mod disks;
mod objects;
mod pins;
mod tenants;
mod terms;
mod witnesses;

pub use clock::ClockCommand;
pub use disks::DiskCommand;
pub use objects::ObjectCommand;
pub use pins::PinCommand;
pub use tenants::TenantCommand;
pub use terms::TermCommand;
pub use witnesses::WitnessCommand;
