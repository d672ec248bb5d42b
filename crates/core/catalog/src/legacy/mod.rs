//! What only reads the formats of earlier releases.

mod commands;
mod lacking;
mod pins;
mod replay;
mod snapshots;
mod witnesses;

pub use commands::LegacyCommand;
pub(crate) use pins::{OldPins, old_pin};
pub(crate) use replay::OldDoubts;
pub(crate) use snapshots::{PACKED_SECTIONS, read_if, read_lone_shape, read_plain_section, read_preamble};
pub use witnesses::{OutcomeV7, PanelV7};
