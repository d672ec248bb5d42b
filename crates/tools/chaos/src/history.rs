//! The record of a run: one file of JSON lines for each recording process.
//!
//! Invariant: a put or remove is in the file before it is sent, so a recorder that is killed hides no write.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    path::{Path, PathBuf},
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, bail, ensure};
use kvkeep_protocol::{NamespaceId, ObjectId, admin::StoredExtent};
use serde::{Deserialize, Serialize};

pub const VERSION: u32 = 2;

/// Microseconds since 1970, by the recorder's clock.
pub type Micros = u64;

pub fn now() -> Micros {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |time| time.as_micros() as u64)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// The first line. `evicting` says that the cluster may run out of room, so that a miss proves nothing.
    History {
        version: u32,
        evicting: bool,
    },
    /// The value of `keys[i]` is version `id + i`, which no other put shares.
    Put {
        id: u64,
        at: Micros,
        call: Call,
        keys: Vec<String>,
        copies: u8,
        /// Its time to live in seconds, or 0.
        #[serde(default)]
        ttl_s: u8,
        /// The seconds for which it asks to be kept, or 0.
        #[serde(default)]
        keep_s: u8,
    },
    Remove {
        id: u64,
        at: Micros,
        keys: Vec<String>,
    },
    /// The answers to a put or a remove.
    Answered {
        id: u64,
        at: Micros,
        statuses: Vec<Status>,
    },
    Read {
        begin: Micros,
        end: Micros,
        call: Call,
        found: Vec<Found>,
        /// The begin and end of an earlier call that chose the objects. The keys must have held them then too.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        located: Option<(Micros, Micros)>,
    },
    /// So many of the last read's hits came from other workers' local caches.
    FromPeers {
        hits: u64,
    },
    /// A buffer changed while no call had it.
    Touched {
        at: Micros,
    },
    Fault {
        at: Micros,
        what: String,
    },
    /// A disk lost what was written to it from `since` on. Wiping it loses everything since 0.
    DiskLost {
        at: Micros,
        namespace: NamespaceId,
        since: Micros,
    },
    /// Between these times the masters went back in time and were recovered, so any object on these disks may be gone.
    HistoryLost {
        begin: Micros,
        end: Micros,
        namespaces: Vec<NamespaceId>,
    },
    /// Up to this time, objects may have been moved off the disk.
    Drained {
        at: Micros,
        namespace: NamespaceId,
    },
    /// Every key of the tenant was removed at some moment between these times.
    Purged {
        begin: Micros,
        end: Micros,
        tenant: String,
    },
    Dump {
        at: Micros,
        extents: Vec<StoredExtent>,
    },
    /// The primary's counts of evicted copies, and of records that overlapped at a rebuild.
    Totals {
        at: Micros,
        evicted: u64,
        corrupt: u64,
    },
    /// A process ended by itself, or service did not return after a fault was undone.
    Broken {
        at: Micros,
        what: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    PutMany,
    SavePrefix,
    GetManyInto,
    LoadPrefix,
    MatchPrefix,
    Exists,
    ReadInto,
    /// A get once the faults are over, which has been retried for as long as recovery may take.
    ReadBack,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Saved,
    Exists,
    Busy,
    Declined,
    Hit,
    Miss,
    Removed,
    Unavailable,
    /// A block after the first gap in a prefix, of which the call says nothing.
    Unreached,
}

impl From<kvkeep::Status> for Status {
    fn from(status: kvkeep::Status) -> Self {
        match status {
            kvkeep::Status::Saved => Self::Saved,
            kvkeep::Status::Exists => Self::Exists,
            kvkeep::Status::Busy => Self::Busy,
            kvkeep::Status::Declined => Self::Declined,
            kvkeep::Status::Hit => Self::Hit,
            kvkeep::Status::Miss => Self::Miss,
            kvkeep::Status::Removed => Self::Removed,
            kvkeep::Status::Unavailable => Self::Unavailable,
        }
    }
}

/// What a read said of one key, and what it left in the buffer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Found {
    pub key: String,
    pub status: Status,
    /// Absent if the call takes no buffer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub buffer: Option<Contents>,
    /// The disks that a `locate` named.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub homes: Vec<NamespaceId>,
    /// The object that it named, which the blocks of a run share.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub object: Option<ObjectId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Contents {
    Untouched,
    /// All of this version of the key.
    Whole(u64),
    /// Some of this version, and otherwise untouched.
    Part(u64),
    /// Bytes of another key, of two versions, out of place or past the object's end.
    Foreign,
}

pub struct Recorder {
    file: Mutex<File>,
    next_id: AtomicU64,
}

impl Recorder {
    /// Starts a new file in `dir`.
    pub fn create(dir: &Path, evicting: bool) -> anyhow::Result<Self> {
        // A random start keeps the ids of different recorders apart.
        let first_id = rand::random::<u64>() >> 1;
        let path = dir.join(format!("{first_id:016x}.jsonl"));
        let file = fs::create_dir_all(dir).and_then(|()| File::create_new(&path));
        let file = file.with_context(|| format!("cannot create {}", path.display()))?;
        let recorder = Self { file: Mutex::new(file), next_id: first_id.into() };
        recorder.record(&Event::History { version: VERSION, evicting })?;
        Ok(recorder)
    }

    /// The first of `count` unused ids.
    pub fn ids(&self, count: usize) -> u64 {
        self.next_id.fetch_add(count as u64, Relaxed)
    }

    pub fn record(&self, event: &Event) -> anyhow::Result<()> {
        let mut line = serde_json::to_vec(event)?;
        line.push(b'\n');
        self.file.lock().unwrap().write_all(&line).context("cannot write the history")
    }
}

/// Passes on every event in a file, or in the `.jsonl` files anywhere under a directory.
pub fn read(path: &Path, take: &mut impl FnMut(Event)) -> anyhow::Result<()> {
    let unreadable = || format!("cannot read {}", path.display());
    if !path.is_dir() {
        return read_lines(BufReader::new(File::open(path).with_context(unreadable)?), take).with_context(unreadable);
    }
    let entries = fs::read_dir(path).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut paths: Vec<PathBuf> = entries.with_context(unreadable)?;
    paths.retain(|path| path.is_dir() || path.extension().is_some_and(|extension| extension == "jsonl"));
    paths.sort();
    paths.iter().try_for_each(|path| read(path, take))
}

pub(crate) fn read_lines(mut lines: impl BufRead, take: &mut impl FnMut(Event)) -> anyhow::Result<()> {
    let (mut line, mut number, mut begun) = (String::new(), 0, false);
    while lines.read_line(&mut line)? > 0 {
        number += 1;
        let text = line.trim_start_matches('\u{feff}').trim();
        if !text.is_empty() {
            if !begun {
                check_header(text)?;
            }
            match serde_json::from_str(text) {
                Ok(event) => take(event),
                // The recorder was killed in mid-line.
                Err(error) if error.is_eof() && !line.ends_with('\n') => {}
                Err(error) => bail!("line {number}: {error}"),
            }
            begun = true;
        }
        line.clear();
    }
    Ok(())
}

fn check_header(line: &str) -> anyhow::Result<()> {
    let header: serde_json::Value = serde_json::from_str(line).unwrap_or_default();
    let version = header["history"]["version"].as_u64().context("it is not a chaos history")?;
    ensure!(version <= u64::from(VERSION), "it is history version {version}, and this program reads up to {VERSION}");
    Ok(())
}
