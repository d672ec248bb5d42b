//! A master's folder: log segments, snapshots, and increments to the newest snapshot.
//!
//! A file gets its real name only once its beginning (a segment) or all of it (a snapshot) is durable. Opening returns
//! the longest history that the files can vouch for, and says so when that is less than they once held.
//!
//! Integers are little-endian, checksums are XXH3-64, and structures are borsh. Each file begins with an 8-byte magic,
//! a 32-bit version and a checksum of the two.
//!
//! | Name | Magic | After the header |
//! |---|---|---|
//! | `log-NUMBER` | `kvkeepLG` | One frame for each sync, with a list of [`Record`]s and then a [`Memo`]. See [`segment`] |
//! | `snapshot-TERM-INDEX` | `kvkeepSN` | Blocks of a length, a checksum and up to 1 MiB. See [`snapshot`] |
//! | `increment-AFTER-TERM-INDEX` | `kvkeepIN` | The same, for what the entries after index `AFTER` changed |
//! | `*.partial` | | Unfinished, and deleted at the next start |
//!
//! A start skips unreadable log bytes with a warning, and a bad snapshot gives way to the older one. If that leaves a
//! gap, the log is kept up to the gap, and the folder counts as damaged until its master has recovered. If a read error
//! may have cost history and the log names no other voter, the start fails instead, since the fault may pass. The
//! newest segment is read from the drive, because the page cache may hold writes whose sync failed.

mod backup;
#[cfg(test)]
mod faulty_tests;
mod folder;
mod frames;
mod increment;
mod memory;
pub(crate) mod recovery;
mod segment;
mod snapshot;
mod sparing;
mod store;
#[cfg(test)]
mod tests;
mod transfer;

use std::{io, sync::Arc};

pub use backup::BackupReader;
pub use folder::{File, Folder};
pub use increment::Span;
use kvkeep_protocol::{
    probe,
    tasks::{RunAll, run_in_turn},
};
pub use memory::MemoryFolder;
pub(crate) use segment::{HardState, Memo, Record};
pub use snapshot::{SnapshotReader, SnapshotStore, SnapshotWriter};
pub use store::{LogStore, StoreBatch, Stored};
pub(crate) use transfer::{Done, Job};
pub use transfer::{TransferDone, TransferJob};
use twox_hash::XxHash3_64;

use crate::{
    Bytes,
    entry::{DiskState, Payload, Position, SnapshotMeta},
    log::Log,
};

/// Of snapshots and increments. In version 1 a forced recovery has no id.
const FORMAT_VERSION: u32 = 2;
const FILE_HEADER_BYTES: usize = 20;
const PARTIAL: &str = ".partial";
/// The last snapshot that failed its checksums is kept under this name, for inspection.
const DAMAGED_SNAPSHOT: &str = "damaged-snapshot";

#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    #[error("it holds {0:?}, which is not a kvkeep master's file: give each master a folder of its own")]
    Foreign(String),
    #[error("it holds {0:?}: if that file was renamed, give it its name back, and otherwise move it elsewhere")]
    Renamed(String),
    #[error("{file} has format version {version}, and this kvkeep reads none after version {latest}")]
    UnknownVersion { file: String, version: u32, latest: u32 },
    #[error(
        "part of its history cannot be read ({0}), and the rest names no other master to catch up from: \
         mend or remount the drive, or empty the folder"
    )]
    Unreadable(io::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub struct Opened {
    pub log: LogStore,
    pub snapshots: SnapshotStore,
    pub restored: Restored,
}

/// What a folder held. The default is an empty one.
#[derive(Debug, Default)]
pub struct Restored {
    pub(crate) hard: HardState,
    pub(crate) log: Log,
    /// With its size in bytes.
    pub(crate) snapshot: Option<(SnapshotMeta, u64)>,
    /// Those that lead on from the snapshot, in order.
    pub(crate) increments: Vec<Span>,
}

impl Restored {
    /// The snapshot that a start would load.
    pub fn snapshot(&self) -> Option<&SnapshotMeta> {
        self.snapshot.as_ref().map(|(meta, _)| meta)
    }

    /// The newest proposals after it: those that are held in memory.
    pub fn proposals(&self) -> impl Iterator<Item = &Bytes> {
        let entries = self.log.after(self.log.cold_through().max(self.log.base().index));
        entries.filter_map(|(_, entry)| if let Payload::Proposal(bytes) = &entry.payload { Some(bytes) } else { None })
    }
}

/// Reads and checks a master's folder. A folder that is refused is left as it was.
pub fn open(folder: Arc<dyn Folder>) -> Result<Opened, DiskError> {
    open_with(folder, run_in_turn)
}

/// [`open`], on several threads.
pub fn open_with(folder: Arc<dyn Folder>, run_all: RunAll) -> Result<Opened, DiskError> {
    let (mut segments, mut snapshots, mut partials, mut used) = (Vec::new(), Vec::new(), Vec::new(), false);
    let (mut spans, mut foreign) = (Vec::new(), None);
    for name in folder.list()? {
        if let Some(number) = segment::parse_name(&name) {
            check_version(&*folder, &name, segment::MAGIC, segment::VERSION)?;
            segments.push(number);
        } else if let Some(last) = snapshot::parse_name(&name) {
            check_version(&*folder, &name, snapshot::MAGIC, FORMAT_VERSION)?;
            snapshots.push(last);
        } else if let Some(span) = Span::parse(&name) {
            check_version(&*folder, &name, increment::MAGIC, FORMAT_VERSION)?;
            spans.push(span);
        } else if name.strip_suffix(PARTIAL).is_some_and(is_our_partial) {
            partials.push(name);
        } else if name == DAMAGED_SNAPSHOT {
            used = true;
        } else if name.starts_with("log-") || name.starts_with("snapshot-") {
            // Without it, the rest could pass for the whole history.
            return Err(DiskError::Renamed(name));
        } else if !holds_no_history(&name) {
            foreign.get_or_insert(name);
        }
    }
    // A folder with a log is a master's, whatever else has been put there since, such as a backup.
    if let Some(name) = foreign.filter(|_| segments.is_empty()) {
        return Err(DiskError::Foreign(name));
    }
    used |= !segments.is_empty() || !snapshots.is_empty();
    segments.sort_unstable();
    partials.iter().try_for_each(|name| folder.remove(name))?;

    let mut store = SnapshotStore::new(folder.clone());
    let (mut log_store, mut replayed) = LogStore::replay(folder.clone(), &segments, run_all)?;
    let snapshot = store.newest_sound(snapshots, &mut replayed.unreadable, run_all)?;
    // A killed process may have left names that only the page cache knows.
    folder.sync()?;

    let start = snapshot.as_ref().map_or(Position::default(), |(meta, _)| meta.last);
    let mut hard = replayed.hard.unwrap_or_default();
    let mut runs = replayed.runs;
    let has_gap = runs.last().is_none_or(|run| run.log.base().index > start.index);
    runs.retain(|run| run.log.base().index <= start.index);
    let store::Run { mut log, mut commit, frames } = runs.pop().unwrap_or_default();
    (store.frames, log_store.frames) = (frames.clone(), frames);
    if !log.contains(start) {
        commit = 0;
    }
    if let Some((meta, _)) = &snapshot {
        log.rebase(meta);
    }
    // A sole voter commits without its learners, so the only hope is that the fault passes.
    let has_others = log.membership().is_some_and(|(_, membership)| membership.all_voters().count() > 1);
    if let Some(error) = replayed.unreadable.filter(|_| !has_others && (has_gap || replayed.ends_unreadable)) {
        return Err(DiskError::Unreadable(error));
    }
    if used && (has_gap || replayed.lacks_last_segment) {
        probe::reached("consensus: history lost to damage");
        tracing::error!(
            "this master's files are damaged and part of its log is lost; it must catch up from the others"
        );
        hard.disk = DiskState::Damaged;
    }
    hard.commit = commit.clamp(start.index, log.last().index);
    if hard.term < log.last().term {
        (hard.term, hard.vote) = (log.last().term, 0);
    }
    spans.retain(|_| snapshot.is_some());
    let increments = store.usable_increments(&spans, &log, hard.commit, run_all);
    Ok(Opened { log: log_store, snapshots: store, restored: Restored { hard, log, snapshot, increments } })
}

/// Whether a folder with only such files is a new one.
pub fn holds_no_history(name: &str) -> bool {
    ["lock", "lost+found"].contains(&name)
        || name.starts_with('.')
        || name.strip_suffix(PARTIAL).is_some_and(is_our_partial)
}

fn is_our_partial(stem: &str) -> bool {
    stem == transfer::INCOMING
        || segment::parse_name(stem).is_some()
        || snapshot::parse_name(stem).is_some()
        || Span::parse(stem).is_some()
}

fn file_header(magic: &[u8; 8], version: u32) -> Vec<u8> {
    let mut header = [&magic[..], &version.to_le_bytes()].concat();
    header.extend(XxHash3_64::oneshot(&header).to_le_bytes());
    header
}

/// Refuses a sound header of another version. An unsound or unreadable one is damage, which is dealt with when the rest
/// is read.
fn check_version(folder: &dyn Folder, name: &str, magic: &[u8; 8], latest: u32) -> Result<(), DiskError> {
    let file = folder.open(name)?;
    let mut header = [0; FILE_HEADER_BYTES];
    if file.read_at(0, &mut header).is_err() {
        return Ok(());
    }
    let version = u32::from_le_bytes(header[8..12].try_into().expect("four bytes"));
    if !(1..=latest).contains(&version) && header[..] == file_header(magic, version) {
        return Err(DiskError::UnknownVersion { file: name.to_owned(), version, latest });
    }
    Ok(())
}

fn le_u64(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(bytes[..8].try_into().expect("eight bytes"))
}
