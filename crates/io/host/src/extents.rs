//! Asks a file system how it has stored a file.
#![allow(unsafe_code)]

use std::{fs::File, io, ops::Range, os::fd::AsRawFd};

const FS_IOC_FIEMAP: u32 = 0xC020_660B;
const FIEMAP_FLAG_SYNC: u32 = 1;
const FIEMAP_EXTENT_UNWRITTEN: u32 = 0x800;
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

/// The blocks that a file shares with another, as `cp` leaves them on XFS. A write to one needs new space.
/// A file system that can't say shares none.
pub fn shared_ranges(file: &File) -> io::Result<Vec<Range<u64>>> {
    Ok(ranges(file, 0..u64::MAX, 0, |flags| flags & FIEMAP_EXTENT_SHARED != 0)?.unwrap_or_default())
}

/// The parts of a range that are neither holes nor reserved and never written. That is all of it if the file system can't say.
pub fn written_ranges(file: &File, within: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    let is_written = |flags| flags & FIEMAP_EXTENT_UNWRITTEN == 0;
    Ok(ranges(file, within.clone(), FIEMAP_FLAG_SYNC, is_written)?.unwrap_or_else(|| vec![within]))
}

fn ranges(
    file: &File,
    within: Range<u64>,
    flags: u32,
    is_wanted: impl Fn(u32) -> bool,
) -> io::Result<Option<Vec<Range<u64>>>> {
    let (mut found, mut start) = (Vec::new(), within.start);
    while start < within.end {
        let (length, capacity) = (within.end - start, EXTENTS_AT_ONCE as u32);
        let mut map = Map { start, length, flags, capacity, ..Map::default() };
        // SAFETY: `map` has the kernel's layout, with room for as many extents as it says.
        if unsafe { libc::ioctl(file.as_raw_fd(), FS_IOC_FIEMAP as _, &raw mut map) } != 0 {
            let error = io::Error::last_os_error();
            return if error.raw_os_error() == Some(libc::EOPNOTSUPP) { Ok(None) } else { Err(error) };
        }
        if map.mapped == 0 {
            break;
        }
        for extent in &map.extents[..map.mapped as usize] {
            let part = extent.logical.max(start)..within.end.min(extent.logical + extent.length);
            start = part.end;
            found.extend(is_wanted(extent.flags).then_some(part));
        }
    }
    Ok(Some(found))
}
