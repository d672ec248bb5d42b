//! What a process asks of the machine that it shares with others: its limits, and a predecessor's port and locks.

mod predecessor;

pub use predecessor::{after_predecessor, lock_after_predecessor};
use rustix::process::{Resource, getrlimit};

/// How many descriptors this process may have open.
pub fn open_file_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}
