//! What only reads the formats of earlier releases.

mod commands;

pub use commands::LegacyCommand;
