//! What a process asks of the machine that it shares with others: its limits, its clock, huge pages, files' extents, a
//! predecessor's port and locks, and what a forked child or a hung thread must not keep.

mod extents;
mod fork;
mod huge_pages;
mod memory;
mod own_table;
mod predecessor;

use std::{
    io,
    time::{Duration, SystemTime},
};

pub use extents::{shared_ranges, written_ranges};
pub use fork::{ClosedInChild, ParentOnly};
pub use huge_pages::{HUGE_PAGE_BYTES, is_in_memory, make_huge_page};
pub use memory::memory_limit_bytes;
pub use own_table::{OwnTable, hold_open};
pub use predecessor::{after_predecessor, lock_after_predecessor};
use rustix::process::{Resource, getrlimit};

/// How many descriptors this process may have open.
pub fn open_file_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Whether the system has refused a thread, a descriptor or memory.
pub fn is_shortage(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::EMFILE | libc::ENFILE | libc::ENOMEM))
}

/// The time since 1970.
pub fn wall_clock() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub fn unix_seconds() -> u32 {
    wall_clock().as_secs().try_into().unwrap_or(u32::MAX)
}
