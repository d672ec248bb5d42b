//! What a process asks of the machine that it shares with others: a predecessor's port and locks, and a core soon.

mod predecessor;
mod scheduling;

pub use predecessor::{after_predecessor, lock_after_predecessor};
pub use scheduling::run_promptly;
