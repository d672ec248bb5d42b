//! Drives that can't be read, that are nearly full, or whose cache holds what they never stored.

use std::{
    io::Write,
    ops::Range,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use super::{
    tests::{Files, LAST, batch, check, entry, filled, meta},
    *,
};
use crate::{
    entry::{Entry, Payload},
    membership::Membership,
};

#[derive(Clone, Default)]
struct Drive {
    files: MemoryFolder,
    unreadable: Option<(String, Range<u64>)>,
    size: Option<u64>,
    /// This file reads as it should from the cache, and as zeros from this offset once that is dropped.
    never_stored: Option<(String, usize)>,
    is_cache_dropped: Arc<AtomicBool>,
}

struct DriveFile {
    drive: Drive,
    name: String,
    file: Box<dyn File>,
}

impl Drive {
    fn with(files: &Files) -> Self {
        Self { files: MemoryFolder::with_files(files.clone()), ..Self::default() }
    }

    fn start(&self) -> Result<Opened, DiskError> {
        open(Arc::new(self.clone()))
    }
}

impl Folder for Drive {
    fn list(&self) -> io::Result<Vec<String>> {
        self.files.list()
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.files.create(name)?;
        self.open(name)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(DriveFile { drive: self.clone(), name: name.into(), file: self.files.open(name)? }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.files.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.files.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.files.sync()
    }

    fn room(&self) -> io::Result<u64> {
        let used: u64 = self.files.files().values().map(|bytes| bytes.len() as u64).sum();
        Ok(self.size.map_or(u64::MAX, |size| size - used))
    }
}

impl File for DriveFile {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let fitting = bytes.len().min(self.drive.room()? as usize);
        self.file.append(&bytes[..fitting])?;
        if fitting < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.sync()
    }

    fn truncate(&mut self, size: u64) -> io::Result<()> {
        self.file.truncate(size)
    }

    fn forget_cached(&self) -> io::Result<()> {
        self.drive.is_cache_dropped.store(true, SeqCst);
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if let Some((name, bad)) = &self.drive.unreadable
            && (*name == self.name && bad.start < offset + buffer.len() as u64 && offset < bad.end)
        {
            return Err(io::Error::other("Input/output error"));
        }
        self.file.read_at(offset, buffer)?;
        if let Some((name, from)) = &self.drive.never_stored
            && (*name == self.name && self.drive.is_cache_dropped.load(SeqCst))
        {
            buffer.iter_mut().skip(from.saturating_sub(offset as usize)).for_each(|byte| *byte = 0);
        }
        Ok(())
    }
}

fn newest(files: &Files, prefix: &str) -> String {
    files.keys().rfind(|name| name.starts_with(prefix)).unwrap().clone()
}

#[test]
fn an_unreadable_sector_stops_no_start_and_loses_nothing_or_is_reported() {
    let files = filled();
    let mut whole = 0;
    for (name, bytes) in &files {
        for offset in [0, bytes.len() as u64 - 1] {
            let drive = Drive { unreadable: Some((name.clone(), offset..offset + 1)), ..Drive::with(&files) };
            let opened = drive.start().unwrap();
            let is_whole = check(&opened) == LAST;
            assert!(is_whole || opened.restored.hard.disk == DiskState::Damaged, "{name} at {offset}");
            assert_eq!(drive.files.files(), files, "the fault may pass");
            whole += usize::from(is_whole && name.starts_with("snapshot-"));
        }
    }
    assert_eq!(whole, 4, "either snapshot does for the other");
}

#[test]
fn a_master_that_knows_no_other_waits_for_an_unreadable_log() {
    let drive = Drive::default();
    drive.start().unwrap().log.write(&[batch(0, vec![entry(1), entry(2)], 0)]).unwrap();
    let unreadable = Some((newest(&drive.files.files(), "log-"), 0..1));
    assert!(matches!(Drive { unreadable, ..drive.clone() }.start(), Err(DiskError::Unreadable(_))));
    assert_eq!(check(&drive.start().unwrap()), 2);
}

/// The last of its entries lies beyond the first block, which is the only one that can be read.
fn with_unreadable_tail(first: Entry) -> Drive {
    let drive = Drive::default();
    let mut log = drive.start().unwrap().log;
    log.write(&[batch(0, vec![first, entry(2)], 0)]).unwrap();
    log.write(&[batch(2, vec![large_entry(3)], 0)]).unwrap();
    Drive { unreadable: Some((newest(&drive.files.files(), "log-"), 4096..u64::MAX)), ..drive }
}

fn large_entry(index: u64) -> Entry {
    Entry { payload: Payload::Proposal(vec![1; 10_000].into()), ..entry(index) }
}

#[test]
fn an_unreadable_tail_counts_as_torn_only_if_other_masters_have_it() {
    let opened = with_unreadable_tail(entry(1)).start().unwrap();
    assert_eq!((check(&opened), opened.restored.hard.disk), (2, DiskState::Intact));

    for learners in [[].into(), ["b:1".into()].into()] {
        let alone = Membership { voters: ["a:1".into()].into(), learners, ..Membership::default() };
        let drive = with_unreadable_tail(Entry { payload: Payload::Membership(alone.into()), ..entry(1) });
        assert!(matches!(drive.start(), Err(DiskError::Unreadable(_))));
        assert_eq!(Drive { unreadable: None, ..drive }.start().unwrap().restored.log.last().index, 3);
    }
}

#[test]
fn a_failed_write_leaves_no_tail() {
    let drive = Drive { size: Some(5000), ..Drive::default() };
    let mut log = drive.start().unwrap().log;
    log.write(&[batch(0, vec![entry(1), entry(2)], 0)]).unwrap();
    let before = drive.files.files();
    assert!(log.write(&[batch(2, vec![large_entry(3)], 0)]).is_err());
    assert_eq!(drive.files.files(), before);
}

#[test]
fn a_start_builds_on_no_entry_that_only_the_cache_holds() {
    let drive = Drive::default();
    let mut log = drive.start().unwrap().log;
    log.write(&[batch(0, vec![entry(1), entry(2)], 0)]).unwrap();
    let stored = drive.files.files().pop_last().map(|(name, bytes)| (name, bytes.len()));
    log.write(&[batch(2, vec![entry(3)], 0)]).unwrap();
    assert_eq!(check(&Drive { never_stored: stored, ..drive }.start().unwrap()), 2);
}

#[test]
fn a_snapshot_that_does_not_fit_leaves_the_log_room_and_one_that_fits_is_written() {
    let drive = Drive { size: Some(6_000_000), ..Drive::default() };
    let Opened { mut log, snapshots, .. } = drive.start().unwrap();
    let mut writer = snapshots.create(&meta(5)).unwrap();
    assert_eq!(writer.write_all(&vec![1; 9_000_000]).unwrap_err().kind(), io::ErrorKind::StorageFull);
    log.write(&[batch(0, vec![entry(1)], 0)]).unwrap();
    drop(writer);

    let mut writer = snapshots.create(&meta(5)).unwrap();
    writer.write_all(&vec![1; 4_000_000]).unwrap();
    writer.finish().unwrap();
}
