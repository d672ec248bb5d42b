//! What a process asks of the machine that it shares with others: a predecessor's port and locks.

mod predecessor;

pub use predecessor::{after_predecessor, lock_after_predecessor};
