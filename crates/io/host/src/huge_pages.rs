//! Asks Linux to keep a file that is in memory in 2 MiB pages. In 4 KiB ones, finding the pages costs more than copying
//! them. It is only a hint: the file works the same where it is refused.
#![allow(unsafe_code)]

use std::{fs::File, io, os::fd::AsRawFd};

use memmap2::MmapOptions;
use rustix::fs::{FallocateFlags, fallocate, fstatfs};

pub const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Since Linux 6.1. Unlike other advice, it also works on a `/dev/shm` that was mounted without huge pages. The `libc`
/// crate has it only for glibc.
const MADV_COLLAPSE: libc::c_int = 25;

pub fn is_in_memory(file: &File) -> bool {
    fstatfs(file).is_ok_and(|system| system.f_type == libc::TMPFS_MAGIC)
}

/// Makes the huge page of this number, and extends the file to hold it. Its contents stay.
pub fn make_huge_page(file: &File, number: u64) -> io::Result<()> {
    let offset = number * HUGE_PAGE_BYTES as u64;
    // The page must lie within the file, and not be all hole.
    fallocate(file, FallocateFlags::empty(), offset + HUGE_PAGE_BYTES as u64 - 1, 1)?;
    let mut reserved = MmapOptions::new().len(2 * HUGE_PAGE_BYTES).no_reserve_swap().map_anon()?;
    let aligned = reserved.as_mut_ptr().map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES)).cast();
    let flags = libc::MAP_SHARED | libc::MAP_FIXED;
    // SAFETY: the file replaces only part of `reserved`, which is unmapped on return. That memory is never read or
    // written, so a file that is cut short raises no signal.
    let is_huge = unsafe {
        libc::mmap(aligned, HUGE_PAGE_BYTES, libc::PROT_READ, flags, file.as_raw_fd(), offset as i64) == aligned
            && libc::madvise(aligned, HUGE_PAGE_BYTES, MADV_COLLAPSE) == 0
    };
    if is_huge { Ok(()) } else { Err(io::Error::last_os_error()) }
}
