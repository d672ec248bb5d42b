//! Tells a file that a backup has been written over in place, which keeps its birth time.
//!
//! The name of an extended attribute holds a sequence number that both superblocks have reached. `cp` and `dd` leave that
//! attribute, and `cp -a` only adds the backup's beside it. A second holds the file's last mount under 0.4.0, which keeps neither.
//!
//! Invariant: the number is never above either superblock's, so no crash makes a file look written over. An attribute that is
//! lost, or can't be stored, only lets a backup pass for a snapshot of the drive.

use std::{
    fs::File,
    io,
    time::{Duration, Instant},
};

use rustix::fs::{XattrFlags, flistxattr, fremovexattr, fsetxattr};

pub(crate) const REACHED: Attribute = Attribute("user.kvkeep.reached.");
pub(crate) const UPGRADED_FROM: Attribute = Attribute("user.kvkeep.upgraded-from.");
/// Linux lists no more.
const LIST_BYTES: usize = 64 << 10;
/// Each change may cost the next sync a write to the file system's journal, so a period has only a few.
const PERIOD: Duration = Duration::from_secs(1);
const CHANGES_IN_A_PERIOD: u32 = 8;

/// By what its name has before the number.
pub(crate) struct Attribute(&'static str);

impl Attribute {
    fn numbers(&self, file: &File) -> Vec<u64> {
        let mut names = vec![0; LIST_BYTES];
        let length = flistxattr(file, &mut names[..]).unwrap_or(0);
        let number = |name| str::from_utf8(name).ok()?.strip_prefix(self.0)?.parse().ok().filter(|&it| it < 1 << 62);
        names[..length].split(|&byte| byte == 0).filter_map(number).collect()
    }

    pub fn read(&self, file: &File) -> Option<u64> {
        self.numbers(file).into_iter().max()
    }

    pub fn clear(&self, file: &File) -> io::Result<()> {
        Ok(self.numbers(file).into_iter().try_for_each(|number| fremovexattr(file, format!("{}{number}", self.0)))?)
    }

    pub fn write(&self, file: &File, number: u64) -> io::Result<()> {
        self.clear(file)?;
        Ok(fsetxattr(file, format!("{}{number}", self.0), &[], XattrFlags::empty())?)
    }
}

/// When to write the next number. On a quiet disk that is at once.
pub(crate) struct Pace {
    noted: u64,
    period_ends: Instant,
    changes_left: u32,
}

impl Pace {
    /// Each `sequence` is that of the later durable superblock.
    pub fn new(now: Instant, sequence: u64) -> Self {
        Self { noted: sequence, period_ends: now, changes_left: 0 }
    }

    pub fn due(&mut self, now: Instant, sequence: u64) -> Option<u64> {
        if self.wait(now, sequence) > Duration::ZERO {
            return None;
        }
        if now >= self.period_ends {
            (self.period_ends, self.changes_left) = (now + PERIOD, CHANGES_IN_A_PERIOD);
        }
        (self.noted, self.changes_left) = (sequence, self.changes_left - 1);
        Some(sequence - 1)
    }

    pub fn wait(&self, now: Instant, sequence: u64) -> Duration {
        match self.changes_left {
            _ if sequence <= self.noted => Duration::MAX,
            0 => self.period_ends - now,
            _ => Duration::ZERO,
        }
    }
}

/// B1759.
#[test]
fn a_burst_is_noted_as_it_begins_and_again_once_it_is_over() {
    let now = Instant::now();
    let mut pace = Pace::new(now, 0);
    for (second, first) in [(10, 0), (20, 100)] {
        let now = now + second * PERIOD;
        assert!((first + 1..=first + 100).filter_map(|sequence| pace.due(now, sequence)).eq(first..first + 8));
        assert_eq!(pace.wait(now, first + 100), PERIOD);
        assert_eq!([(); 2].map(|()| pace.due(now + PERIOD, first + 100)), [Some(first + 99), None]);
    }
}
