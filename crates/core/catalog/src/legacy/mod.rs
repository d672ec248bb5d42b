//! What only reads the formats of earlier releases.

mod commands;
mod pins;

pub use commands::LegacyCommand;
pub(crate) use pins::{OldPins, old_pin};
