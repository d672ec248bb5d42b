//! Builds a new file on tmpfs from huge pages. With small ones, a third of a read's CPU time goes on finding them.

#![allow(unsafe_code)]

use std::{fs::File, io, os::fd::AsRawFd};

use memmap2::MmapMut;
use rustix::fs::{FallocateFlags, fallocate};

pub(crate) const HUGE_PAGE: usize = 2 << 20;
/// Mapped at one time, and so counted as this process's memory.
const WINDOW: usize = 16 * HUGE_PAGE;
/// Linux 6.1 and later. The `libc` crate has it only for glibc.
const MADV_COLLAPSE: libc::c_int = 25;

/// Extends `file` towards `size`. After an error, as on an older kernel, small pages can fill the rest.
pub(crate) fn allocate(file: &File, size: u64) -> io::Result<()> {
    let mut reserved = MmapMut::map_anon(WINDOW + HUGE_PAGE)?;
    let window = reserved.as_mut_ptr().wrapping_add(reserved.as_ptr().align_offset(HUGE_PAGE)).cast();
    let whole_pages = size - size % HUGE_PAGE as u64;
    for start in (0..whole_pages).step_by(WINDOW) {
        let end = whole_pages.min(start + WINDOW as u64);
        // The kernel collapses only a range that holds at least one page.
        for page in (start..end).step_by(HUGE_PAGE) {
            fallocate(file, FallocateFlags::empty(), page + HUGE_PAGE as u64 - 1, 1)?;
        }
        let (length, flags) = ((end - start) as usize, libc::MAP_SHARED | libc::MAP_FIXED);
        // SAFETY: this replaces only part of `reserved`, which is never read or written, and is unmapped on return.
        let collapsed = unsafe {
            libc::mmap(window, length, libc::PROT_READ, flags, file.as_raw_fd(), start as i64) == window
                && libc::madvise(window, length, MADV_COLLAPSE) == 0
        };
        if !collapsed {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}
