//! What a process asks of the machine that it shares with others: its limits, huge pages, and a predecessor's port
//! and locks.

mod huge_pages;
mod predecessor;

pub use huge_pages::{HUGE_PAGE_BYTES, is_in_memory, make_huge_page};
pub use predecessor::{after_predecessor, lock_after_predecessor};
use rustix::process::{Resource, getrlimit};

/// How many descriptors this process may have open.
pub fn open_file_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}
