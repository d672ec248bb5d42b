//! Asks Linux to keep a file that is in memory in 2 MiB pages. In 4 KiB ones, finding the pages costs three times as
//! much as copying them. It is only a hint: the cache works the same where it is refused.
#![allow(unsafe_code)]

use std::{collections::HashSet, fs::File, io, ops::Range, os::fd::AsRawFd, ptr};

use parking_lot::Mutex;
use rustix::fs::FallocateFlags;

const HUGE_BYTES: u64 = 2 << 20;
/// Since Linux 6.1. Unlike other advice, it also works on a `/dev/shm` that was mounted without huge pages.
const MADV_COLLAPSE: i32 = 25;

/// The huge pages of one file that have been asked for. `None` if there is no use in asking.
pub struct HugePages(Mutex<Option<HashSet<u64>>>);

impl HugePages {
    pub fn new(file: &File) -> Self {
        let is_in_memory = rustix::fs::fstatfs(file).is_ok_and(|system| system.f_type == libc::TMPFS_MAGIC);
        Self(Mutex::new(is_in_memory.then(HashSet::new)))
    }

    /// Call it before writing `range`. The file grows to no more than `most_bytes`.
    pub fn prepare(&self, file: &File, range: Range<u64>, most_bytes: u64) {
        let mut asked = self.0.lock();
        for page in range.start / HUGE_BYTES..range.end.div_ceil(HUGE_BYTES).min(most_bytes / HUGE_BYTES) {
            if asked.as_mut().is_some_and(|asked| asked.insert(page))
                && let Err(error) = collapse(file, page * HUGE_BYTES)
                // That only means that another sharer is using the page. A search for memory that fails is slow.
                && error.kind() != io::ErrorKind::WouldBlock
            {
                *asked = None;
            }
        }
    }
}

fn collapse(file: &File, offset: u64) -> io::Result<()> {
    // The page must lie within the file, and not be all hole.
    rustix::fs::fallocate(file, FallocateFlags::empty(), offset + HUGE_BYTES - 1, 1)?;
    let len = HUGE_BYTES as usize;
    // SAFETY: the file is mapped at an aligned address inside a reservation that nothing else knows of. The memory is
    // never touched, so a file that is cut short raises no signal.
    unsafe {
        let reserved =
            libc::mmap(ptr::null_mut(), 2 * len, libc::PROT_NONE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1, 0);
        if reserved == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        let (aligned, flags) = (reserved.map_addr(|at| at.next_multiple_of(len)), libc::MAP_SHARED | libc::MAP_FIXED);
        let is_mapped = libc::mmap(aligned, len, libc::PROT_READ, flags, file.as_raw_fd(), offset as i64) == aligned;
        let is_huge = is_mapped && libc::madvise(aligned, len, MADV_COLLAPSE) == 0;
        let outcome = if is_huge { Ok(()) } else { Err(io::Error::last_os_error()) };
        libc::munmap(reserved, 2 * len);
        outcome
    }
}
