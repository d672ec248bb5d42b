//! Finds the blocks that a file shares with another, as `cp` leaves them on XFS. A write to one needs new space.
#![allow(unsafe_code)]

use std::{fs::File, io, ops::Range, os::fd::AsRawFd};

const FS_IOC_FIEMAP: u32 = 0xC020_660B;
const FIEMAP_EXTENT_SHARED: u32 = 0x2000;
const EXTENTS_AT_ONCE: usize = 32;

/// Linux's `struct fiemap`.
#[derive(Default)]
#[repr(C)]
struct Map {
    start: u64,
    length: u64,
    flags: u32,
    mapped: u32,
    capacity: u32,
    reserved: u32,
    extents: [MappedExtent; EXTENTS_AT_ONCE],
}

/// Linux's `struct fiemap_extent`.
#[derive(Default)]
#[repr(C)]
struct MappedExtent {
    logical: u64,
    physical: u64,
    length: u64,
    reserved_words: [u64; 2],
    flags: u32,
    reserved: [u32; 3],
}

/// A file system that can't say shares none.
pub fn shared_ranges(file: &File) -> io::Result<Vec<Range<u64>>> {
    let (mut shared, mut start) = (Vec::new(), 0);
    loop {
        let mut map = Map { start, length: u64::MAX - start, capacity: EXTENTS_AT_ONCE as u32, ..Map::default() };
        // SAFETY: `map` has the kernel's layout, with room for as many extents as it says.
        if unsafe { libc::ioctl(file.as_raw_fd(), FS_IOC_FIEMAP as _, &raw mut map) } != 0 {
            let error = io::Error::last_os_error();
            return if error.raw_os_error() == Some(libc::EOPNOTSUPP) { Ok(shared) } else { Err(error) };
        }
        if map.mapped == 0 {
            return Ok(shared);
        }
        for extent in &map.extents[..map.mapped as usize] {
            start = extent.logical + extent.length;
            shared.extend((extent.flags & FIEMAP_EXTENT_SHARED != 0).then_some(extent.logical..start));
        }
    }
}
