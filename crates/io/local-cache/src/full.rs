//! A cache that is larger than its file system would never evict. So it shrinks when the file system fills, and gets
//! its size back when there is more room. That size is in the folder, so it does not matter which sharer shrank it, or when.

use std::{
    fs::File,
    io,
    os::unix::fs::MetadataExt,
    time::{Duration, Instant},
};

use crate::{
    MIN_BYTES,
    log::{self, Log},
};

/// A user's quota does not show in the free room, so a cache that has met one grows in vain. This bounds how often.
const REGROWTH_PERIOD: Duration = Duration::from_secs(10);

/// Shrinks the cache to a little less than its data file has.
pub fn shrink(log: &mut Log) -> io::Result<()> {
    let pages = log::pages_within(held_bytes(&log.data.file)?.max(MIN_BYTES));
    log.resize(pages.min(log.ledger.pages()))
}

/// Gives the cache its size back once there is room for an eighth more, which is more than the log's files come and go by.
pub fn grow_back(log: &mut Log, grown: &mut Option<Instant>) -> io::Result<()> {
    let (pages, wanted) = (log.ledger.pages(), log.wanted_pages()?);
    if pages < wanted
        && grown.is_none_or(|at| at.elapsed() > REGROWTH_PERIOD)
        && log::pages_within(room_bytes(&log.data.file)?) > pages.saturating_add(pages / 8)
    {
        *grown = Some(Instant::now());
        log.resize(wanted)?;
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The room is back before the shrinking, and then the sharer that did it leaves.
    #[test]
    fn any_sharer_gives_the_size_back_that_was_last_asked_for() {
        let folder = tempfile::tempdir().unwrap();
        let [mut stays, mut leaves] =
            [(400, 1), (200, 2)].map(|(pages, me)| Log::open(folder.path(), pages, me).unwrap());
        shrink(&mut leaves).unwrap();
        drop(leaves);
        stays.catch_up().unwrap();
        assert_eq!(stays.ledger.pages(), log::pages_within(MIN_BYTES));
        grow_back(&mut stays, &mut None).unwrap();
        assert_eq!(stays.ledger.pages(), 200);
    }
}
