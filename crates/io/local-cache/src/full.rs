//! A cache that is larger than its file system would never evict. So it shrinks when the file system fills, and gets
//! its size back when there is more room.

use std::{fs::File, io, os::unix::fs::MetadataExt};

use crate::{
    MIN_BYTES,
    log::{self, Log},
};

/// What the sharer that shrank the cache remembers.
pub struct Shrunk {
    from_pages: u32,
    to_pages: u32,
    /// What the data file had, and could still have got, at that moment.
    room_bytes: u64,
}

/// Shrinks the cache to a little less than its data file has.
pub fn shrink(log: &mut Log, shrunk: &mut Option<Shrunk>) -> io::Result<()> {
    let pages = log.ledger.pages();
    let from_pages = shrunk.as_ref().filter(|it| it.to_pages == pages).map_or(pages, |it| it.from_pages);
    let to_pages = log::pages_within(held_bytes(&log.data.file)?.max(MIN_BYTES)).min(pages);
    let room_bytes = room_bytes(&log.data.file)?;
    log.resize(to_pages)?;
    *shrunk = Some(Shrunk { from_pages, to_pages, room_bytes });
    Ok(())
}

/// Gives the cache its size back once the room has grown by an eighth, which is more than the log's files come and go by.
pub fn grow_back(log: &mut Log, shrunk: &mut Option<Shrunk>) -> io::Result<()> {
    // A size that another sharer has set since stands.
    shrunk.take_if(|it| it.to_pages != log.ledger.pages());
    if let Some(Shrunk { from_pages, room_bytes: earlier, .. }) = *shrunk
        && room_bytes(&log.data.file)? > earlier + earlier / 8
    {
        log.resize(from_pages)?;
        *shrunk = None;
    }
    Ok(())
}

fn held_bytes(data: &File) -> io::Result<u64> {
    Ok(data.metadata()?.blocks() * 512)
}

fn room_bytes(data: &File) -> io::Result<u64> {
    let system = rustix::fs::fstatvfs(data)?;
    Ok(held_bytes(data)? + system.f_bavail * system.f_frsize)
}
