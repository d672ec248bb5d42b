//! What only reads the formats of earlier releases.

mod commands;
mod lacking;
mod pins;
mod snapshots;
mod witnesses;

pub use commands::LegacyCommand;
pub(crate) use pins::{OldPins, old_pin};
pub(crate) use snapshots::{PACKED_SECTIONS, read_if, read_plain_section, read_preamble};
pub(crate) use witnesses::OldCalls;
pub use witnesses::{OutcomeV7, PanelV7};
