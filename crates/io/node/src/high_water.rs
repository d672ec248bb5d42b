//! Tells a file that a backup has been written over in place, which keeps its birth time.
//!
//! The name of an extended attribute holds a sequence number that both superblocks have reached. `cp` and `dd` leave that
//! attribute, and `cp -a` only adds the backup's beside it.
//!
//! Invariant: the number is never above either superblock's, so no crash makes a file look written over. An attribute that is
//! lost, or can't be stored, only lets a backup pass for a snapshot of the drive.

use std::{
    fs::File,
    io,
    time::{Duration, Instant},
};

use rustix::fs::{XattrFlags, flistxattr, fremovexattr, fsetxattr};

const PREFIX: &str = "user.kvkeep.reached.";
/// Linux lists no more.
const LIST_BYTES: usize = 64 << 10;
/// Each change may cost the next sync a write to the file system's journal.
const RAISE_EVERY: Duration = Duration::from_secs(1);
/// So many are noted at once, since most backups are taken while the node is stopped.
const FIRST_UPDATES: u64 = 8;

fn numbers(file: &File) -> Vec<u64> {
    let mut names = vec![0; LIST_BYTES];
    let length = flistxattr(file, &mut names[..]).unwrap_or(0);
    let number = |name| str::from_utf8(name).ok()?.strip_prefix(PREFIX)?.parse().ok();
    names[..length].split(|&byte| byte == 0).filter_map(number).collect()
}

pub(crate) fn read(file: &File) -> u64 {
    numbers(file).into_iter().max().unwrap_or(0)
}

pub(crate) fn clear(file: &File) -> io::Result<()> {
    Ok(numbers(file).into_iter().try_for_each(|number| fremovexattr(file, format!("{PREFIX}{number}")))?)
}

pub(crate) fn write(file: &File, number: u64) -> io::Result<()> {
    clear(file)?;
    Ok(fsetxattr(file, format!("{PREFIX}{number}"), &[], XattrFlags::empty())?)
}

/// When to write the next number.
pub(crate) struct Pace {
    at_start: u64,
    last: (u64, Instant),
}

impl Pace {
    pub fn new(sequence: u64) -> Self {
        Self { at_start: sequence, last: (sequence, Instant::now()) }
    }

    /// Takes the sequence of the later durable superblock.
    pub fn due(&mut self, sequence: u64) -> Option<u64> {
        let is_time = sequence <= self.at_start + FIRST_UPDATES || self.last.1.elapsed() >= RAISE_EVERY;
        (sequence > self.last.0 && is_time).then(|| {
            self.last = (sequence, Instant::now());
            sequence - 1
        })
    }
}
