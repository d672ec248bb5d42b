//! The files in the folder, and the order of events that every sharer follows.
//!
//! The kernel puts appends to one file in one order, and no process holds anything between its calls. So the log
//! needs no lock, and a sharer that is killed or frozen blocks no one.
//!
//! `log-v1.N` is generation `N`: a header, a snapshot of the ledger, and then records. A generation ends where it is
//! full or damaged. Records past its end do not count, and their authors append them again. Whoever reaches the end
//! writes the next generation, unless another was quicker. The highest in the folder is the one that counts.

use std::{
    collections::HashMap,
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use borsh::BorshDeserialize;
use rustix::fs::{Mode, OFlags};
use twox_hash::XxHash3_64;

use crate::{
    huge_pages::HugePages,
    ledger::{Event, Ledger, Sharer},
    pages::PAGE_BYTES,
};

const DATA_FILE: &str = "data-v1";
const LOG_PREFIX: &str = "log-v1.";
/// A record never straddles a page of memory, so no reader sees a part of one.
const RECORD_BYTES: usize = 64;
const CHECKSUM_BYTES: usize = 8;
/// A generation takes as many bytes of records as its snapshot has, to spread the snapshot's cost, or else these many
/// for each page, up to `LARGE_BYTES`.
const RECORD_BYTES_PER_PAGE: u64 = 64;
const LARGE_BYTES: u64 = 4 << 20;
/// How often in a row a sharer starts over because the folder changed under it.
const ATTEMPTS: usize = 16;

/// The pages of a cache of this many bytes in all. A generation takes at most 170 bytes for each page, and the next at
/// most 85 for each sharer that is writing it. The rest of the allowance is for the file system's own blocks.
pub fn pages_within(bytes: u64) -> u32 {
    (bytes.saturating_sub(2 * PAGE_BYTES) / (PAGE_BYTES + 1024)).try_into().unwrap_or(u32::MAX)
}

type Record = [u8; RECORD_BYTES];

fn seal(value: impl borsh::BorshSerialize) -> Record {
    let mut record = [0; RECORD_BYTES];
    let (checksum, body) = record.split_at_mut(CHECKSUM_BYTES);
    value.serialize(&mut &mut *body).expect("it fits a record");
    checksum.copy_from_slice(&XxHash3_64::oneshot(body).to_le_bytes());
    record
}

fn unseal<T: BorshDeserialize>(record: &Record) -> Option<T> {
    let (checksum, mut body) = record.split_at(CHECKSUM_BYTES);
    (checksum == XxHash3_64::oneshot(body).to_le_bytes()).then(|| T::deserialize(&mut body).ok())?
}

/// One sharer's view of the folder.
pub struct Log {
    folder: PathBuf,
    /// The size to give a cache that has to be made anew.
    pages: u32,
    pub me: Sharer,
    pub ledger: Ledger,
    pub data: Arc<Data>,
    /// When this sharer last read a record by each of the others. It is never earlier than the truth.
    pub heard: HashMap<Sharer, Instant>,
    /// Every record from before this moment has been read.
    read_at: Instant,
    generation: Option<Generation>,
}

pub struct Data {
    pub file: File,
    pub huge_pages: HugePages,
}

struct Generation {
    number: u64,
    file: File,
    /// The records before this offset are in the ledger.
    applied: u64,
    /// The one just before it. If that changes, the file was cut short and has grown again.
    last: Option<Record>,
    end: u64,
}

impl Log {
    pub fn open(folder: &Path, pages: u32, me: Sharer) -> io::Result<Self> {
        let (folder, ledger, heard) = (std::path::absolute(folder)?, Ledger::default(), HashMap::new());
        let mut log = Self {
            data: open_data(&folder)?,
            folder,
            pages,
            me,
            ledger,
            heard,
            read_at: Instant::now(),
            generation: None,
        };
        log.catch_up()?;
        if log.ledger.pages() != pages || log.data.file.metadata()?.len() > u64::from(pages) * PAGE_BYTES {
            log.resize(pages)?;
        }
        Ok(log)
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// How long a sharer is known to have appended nothing, as of the last look at the log.
    pub fn silence(&mut self, sharer: Sharer) -> Duration {
        self.read_at.saturating_duration_since(*self.heard.entry(sharer).or_insert_with(Instant::now))
    }

    /// It cuts the file first, since the log too needs room in a file system that is full.
    pub fn resize(&mut self, pages: u32) -> io::Result<()> {
        let cut = |data: &File| data.set_len(data.metadata()?.len().min(u64::from(pages) * PAGE_BYTES));
        cut(&self.data.file)?;
        self.append(Event::Resize { pages })?;
        cut(&self.data.file)?;
        // The present generation has the length that suited the old size.
        self.move_on(false)
    }

    /// On return the ledger holds the event's outcome.
    pub fn append(&mut self, event: Event) -> io::Result<()> {
        let record = seal((self.me, event));
        for _ in 0..ATTEMPTS {
            if let Some(generation) = &self.generation {
                (&generation.file).write_all(&record)?;
                if self.replay()?.found_own {
                    return Ok(());
                }
            }
            self.move_on(false)?;
            self.catch_up()?;
        }
        Err(unsettled())
    }

    /// Brings the ledger up to date with what the others have appended.
    pub fn catch_up(&mut self) -> io::Result<()> {
        for _ in 0..ATTEMPTS {
            let wiped = self.data.file.metadata()?.nlink() == 0;
            if !wiped && !self.replay()?.ended {
                return Ok(());
            }
            self.move_on(wiped)?;
        }
        Err(unsettled())
    }

    fn replay(&mut self) -> io::Result<Replayed> {
        let mut replayed = Replayed { found_own: false, ended: true };
        let Some(generation) = &mut self.generation else { return Ok(replayed) };
        self.read_at = Instant::now();
        let metadata = generation.file.metadata()?;
        let Some(unread) = metadata.len().min(generation.end).checked_sub(generation.applied) else {
            return Ok(replayed);
        };
        let mut bytes = vec![0; RECORD_BYTES + unread as usize];
        let read = generation.file.read_at(&mut bytes, generation.applied - RECORD_BYTES as u64)?;
        let (mut records, now) = (bytes[..read].as_chunks().0.iter(), Instant::now());
        if records.next().is_none_or(|last| generation.last.is_some_and(|known| known != *last)) {
            return Ok(replayed);
        }
        for (record, (author, event)) in records.map_while(|record| Some((record, unseal(record)?))) {
            generation.last = Some(*record);
            self.ledger.apply(event);
            self.heard.insert(author, now);
            replayed.found_own |= author == self.me;
            generation.applied += RECORD_BYTES as u64;
        }
        replayed.ended =
            generation.applied != metadata.len() || generation.applied == generation.end || metadata.nlink() == 0;
        Ok(replayed)
    }

    /// Leaves the present generation for the newest, which it writes first if no one else has.
    fn move_on(&mut self, wiped: bool) -> io::Result<()> {
        self.data = open_data(&self.folder)?;
        // After a wipe, a newcomer may have begun to count again.
        let is_listed = |generation: &&Generation| generation.file.metadata().is_ok_and(|file| file.nlink() > 0);
        let mut spent = self.generation.as_ref().filter(is_listed).map(|generation| generation.number);
        if wiped || self.generation.is_none() {
            self.ledger = Ledger::default();
            self.ledger.apply(Event::Resize { pages: self.pages });
        }
        for _ in 0..ATTEMPTS {
            let newest = self.generations()?.iter().filter(|file| !file.is_draft).map(|file| file.number).max();
            let Some(number) = newest.filter(|_| newest > spent) else {
                self.write_generation(spent.map_or(0, |spent| spent.saturating_add(1)))?;
                continue;
            };
            let Some((generation, ledger)) = self.read_generation(number)? else {
                spent = newest;
                continue;
            };
            for old in self.generations()? {
                if old.number < number || old.number == number && old.is_draft {
                    // Another sharer may have been quicker.
                    drop(fs::remove_file(old.path));
                }
            }
            (self.generation, self.ledger) = (Some(generation), ledger);
            // Records may have been missed, so nothing is known of who has been silent.
            self.heard.clear();
            return Ok(());
        }
        Err(unsettled())
    }

    fn generations(&self) -> io::Result<Vec<LogFile>> {
        let parse = |path: PathBuf| {
            let mut parts = path.file_name()?.to_str()?.strip_prefix(LOG_PREFIX)?.split('.');
            Some(LogFile { number: parts.next()?.parse().ok()?, is_draft: parts.next().is_some(), path })
        };
        fs::read_dir(&self.folder)?.filter_map(|entry| entry.map(|entry| parse(entry.path())).transpose()).collect()
    }

    fn write_generation(&self, number: u64) -> io::Result<()> {
        let snapshot = self.ledger.snapshot();
        let mut bytes = [&seal((snapshot.len() as u64, XxHash3_64::oneshot(&snapshot)))[..], &snapshot].concat();
        bytes.resize(bytes.len().next_multiple_of(RECORD_BYTES), 0);
        let name = format!("{LOG_PREFIX}{number}");
        let mut draft = tempfile::Builder::new().prefix(&format!("{name}.")).tempfile_in(&self.folder)?;
        draft.write_all(&bytes)?;
        match draft.persist_noclobber(self.folder.join(name)) {
            // Another sharer was quicker, and may have removed this draft too.
            Err(failed) if !matches!(failed.error.kind(), ErrorKind::AlreadyExists | ErrorKind::NotFound) => {
                Err(failed.error)
            }
            _ => Ok(()),
        }
    }

    /// `None` if it is damaged or gone.
    fn read_generation(&self, number: u64) -> io::Result<Option<(Generation, Ledger)>> {
        let file = match open_own(&self.folder.join(format!("{LOG_PREFIX}{number}")), OFlags::APPEND) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let file_len = file.metadata()?.len();
        let read = || {
            let mut header = [0; RECORD_BYTES];
            file.read_exact_at(&mut header, 0).ok()?;
            let (len, checksum) = unseal(&header).filter(|&(len, _): &(u64, u64)| len < file_len)?;
            let mut snapshot = vec![0; len as usize];
            file.read_exact_at(&mut snapshot, RECORD_BYTES as u64).ok()?;
            (XxHash3_64::oneshot(&snapshot) == checksum).then(|| Some((len, Ledger::restore(&snapshot)?)))?
        };
        let Some((len, ledger)) = read() else { return Ok(None) };
        let padded = len.next_multiple_of(RECORD_BYTES as u64);
        let room = padded.max(LARGE_BYTES.min(u64::from(ledger.pages()) * RECORD_BYTES_PER_PAGE));
        let applied = RECORD_BYTES as u64 + padded;
        Ok(Some((Generation { number, file, applied, last: None, end: applied + room }, ledger)))
    }
}

struct Replayed {
    found_own: bool,
    ended: bool,
}

struct LogFile {
    path: PathBuf,
    number: u64,
    is_draft: bool,
}

fn unsettled() -> io::Error {
    io::Error::other("its files keep changing")
}

fn open_data(folder: &Path) -> io::Result<Arc<Data>> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let file = open_own(&folder.join(DATA_FILE), OFlags::CREATE)?;
    Ok(Arc::new(Data { huge_pages: HugePages::new(&file), file }))
}

/// Checksums stop accidents, not forgery. So a file that another user has planted, as anyone can in `/dev/shm`, is refused.
fn open_own(path: &Path, flags: OFlags) -> io::Result<File> {
    let flags = flags | OFlags::RDWR | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?);
    let metadata = file.metadata()?;
    if !metadata.is_file() || metadata.uid() != rustix::process::geteuid().as_raw() {
        return Err(io::Error::new(ErrorKind::PermissionDenied, format!("{} is not this user's file", path.display())));
    }
    Ok(file)
}
