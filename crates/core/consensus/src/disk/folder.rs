//! The only way this crate reaches a disk.

use std::io;

/// A flat folder. A name that was created, renamed or removed may revert at a power loss until `sync` returns.
pub trait Folder: Send + Sync {
    fn list(&self) -> io::Result<Vec<String>>;
    /// Makes an empty file, in place of any with that name.
    fn create(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// The file is only read and synced, and stays readable if its name is removed.
    fn open(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Atomic, in place of any file named `to`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    /// How many more bytes its files may take.
    fn room(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }
}

/// Any part of what was appended may be lost at a power loss until `sync` returns.
pub trait File: Send + Sync {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()>;
    fn sync(&mut self) -> io::Result<()>;
    fn truncate(&mut self, size: u64) -> io::Result<()>;
    /// Makes later reads come from the disk. After a failed sync, a cache may hold bytes that the disk never got.
    fn forget_cached(&self) -> io::Result<()> {
        Ok(())
    }
    fn size(&self) -> io::Result<u64>;
    /// Fills the whole buffer or fails.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
}
