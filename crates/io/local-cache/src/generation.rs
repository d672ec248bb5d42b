//! One file of the log: a header, perhaps a snapshot of the ledger, and then records.
//!
//! A generation ends where it is full or damaged. Records past its end do not count. The one after a full generation
//! holds no snapshot, so it is made at once, and sharers keep their ledgers. Its maker then writes its snapshot to a
//! file of its own, in the background and from the files alone. Until that is done, newcomers replay the full one.

use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::{FileExt, MetadataExt},
};

use borsh::{BorshDeserialize, BorshSerialize};
use twox_hash::XxHash3_64;

use crate::{
    MIN_BYTES,
    files::Folder,
    ledger::{Event, Ledger, Sharer},
    log::pages_within,
};

/// A record never straddles a page of memory, so no reader sees a part of one.
const RECORD_BYTES: usize = 64;
const CHECKSUM_BYTES: usize = 8;
/// A generation takes as many bytes of records as its snapshot has, to spread the snapshot's cost, or else these many
/// for each page, up to `LARGE_BYTES`.
const RECORD_BYTES_PER_PAGE: u64 = 64;
const LARGE_BYTES: u64 = 4 << 20;

type Record = [u8; RECORD_BYTES];

fn seal(value: impl BorshSerialize) -> Record {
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

/// A running hash of a snapshot and every record since. Sharers whose digests are equal have equal ledgers.
type Digest = u64;

/// The first record of a log or a snapshot file.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Header {
    /// Zero if no snapshot follows.
    snapshot_bytes: u64,
    snapshot_checksum: u64,
    /// Of the ledger at which the generation starts.
    digest: Digest,
}

impl Header {
    fn read(file: &File) -> Option<Self> {
        let mut record = [0; RECORD_BYTES];
        file.read_exact_at(&mut record, 0).ok()?;
        unseal(&record)
    }

    fn read_snapshot(self, file: &File) -> Option<Ledger> {
        if self.snapshot_bytes >= file.metadata().ok()?.len() {
            return None;
        }
        let mut snapshot = vec![0; self.snapshot_bytes as usize];
        file.read_exact_at(&mut snapshot, RECORD_BYTES as u64).ok()?;
        (XxHash3_64::oneshot(&snapshot) == self.snapshot_checksum).then(|| Ledger::restore(&snapshot))?
    }
}

/// A header and a snapshot, padded to whole records. Without a `digest`, a new chain of digests begins.
fn encode(ledger: &Ledger, digest: Option<Digest>) -> Vec<u8> {
    let snapshot = ledger.snapshot();
    let snapshot_checksum = XxHash3_64::oneshot(&snapshot);
    let digest = digest.unwrap_or(snapshot_checksum);
    let header = Header { snapshot_bytes: snapshot.len() as u64, snapshot_checksum, digest };
    let mut bytes = [&seal(header)[..], &snapshot].concat();
    bytes.resize(bytes.len().next_multiple_of(RECORD_BYTES), 0);
    bytes
}

/// A generation whose records can't be read yet, since that takes the ledger at which it starts.
pub struct Start {
    number: u64,
    file: File,
    header: Header,
}

impl Start {
    /// `None` if it is damaged or gone.
    pub fn open(folder: &Folder, number: u64) -> io::Result<Option<Self>> {
        let Some(file) = folder.open_log(number)? else { return Ok(None) };
        Ok(Header::read(&file).map(|header| Self { number, file, header }))
    }

    /// Makes a generation that begins with this ledger, unless another sharer was quicker.
    pub fn create(folder: &Folder, number: u64, ledger: &Ledger) -> io::Result<()> {
        folder.create_log(number, &encode(ledger, None)).map(drop)
    }

    /// Whether it starts at the ledger that has been read from `earlier`.
    pub fn follows(&self, earlier: &Generation) -> bool {
        self.header.digest == earlier.digest
    }

    /// Whether it can be read without the generation before it.
    pub fn stands_alone(&self, folder: &Folder) -> io::Result<bool> {
        Ok(self.header.snapshot_bytes > 0 || self.snapshot_file(folder)?.is_some())
    }

    /// The ledger at which it starts. `None` if a file that this needs is damaged or gone.
    pub fn restore(&self, folder: &Folder) -> io::Result<Option<Ledger>> {
        if let Some(ledger) = self.read_snapshot(folder)? {
            return Ok(Some(ledger));
        }
        if let Some(ledger) = self.replay_previous(folder)? {
            return Ok(Some(ledger));
        }
        // The previous generation is removed once the snapshot is written, which may have happened meanwhile.
        self.read_snapshot(folder)
    }

    /// `ledger` is the one at which it starts.
    pub fn begin(self, ledger: &Ledger) -> Generation {
        let whole_records = |bytes: u64| bytes.next_multiple_of(RECORD_BYTES as u64);
        // A ledger has no pages in the middle of an erasure, and the record that gives them back needs room.
        let pages = ledger.pages().max(pages_within(MIN_BYTES));
        let least_room = LARGE_BYTES.min(u64::from(pages) * RECORD_BYTES_PER_PAGE);
        let room = whole_records(ledger.least_snapshot_bytes()).max(least_room);
        let applied = RECORD_BYTES as u64 + whole_records(self.header.snapshot_bytes);
        Generation { digest: self.header.digest, start: self, applied, last: None, end: applied + room }
    }

    fn snapshot_file(&self, folder: &Folder) -> io::Result<Option<(File, Header)>> {
        let Some(file) = folder.open_snapshot(self.number)? else { return Ok(None) };
        let header = Header::read(&file).filter(|header| header.digest == self.header.digest);
        Ok(header.map(|header| (file, header)))
    }

    fn read_snapshot(&self, folder: &Folder) -> io::Result<Option<Ledger>> {
        if self.header.snapshot_bytes > 0 {
            return Ok(self.header.read_snapshot(&self.file));
        }
        Ok(self.snapshot_file(folder)?.and_then(|(file, header)| header.read_snapshot(&file)))
    }

    fn replay_previous(&self, folder: &Folder) -> io::Result<Option<Ledger>> {
        let Some(number) = self.number.checked_sub(1) else { return Ok(None) };
        let Some(previous) = Self::open(folder, number)? else { return Ok(None) };
        let Some(mut ledger) = previous.read_snapshot(folder)? else { return Ok(None) };
        let mut previous = previous.begin(&ledger);
        previous.replay(|_, event| ledger.apply(event))?;
        Ok(self.follows(&previous).then_some(ledger))
    }
}

/// Writes the snapshot of a generation that has none, and removes the files that this makes needless.
pub fn write_snapshot(folder: &Folder, number: u64) -> io::Result<()> {
    let Some(start) = Start::open(folder, number)? else { return Ok(()) };
    let Some(ledger) = start.restore(folder)? else { return Ok(()) };
    folder.write_snapshot(number, &encode(&ledger, Some(start.header.digest)))?;
    folder.remove_before(number)
}

/// A generation, and how far one sharer has read it.
pub struct Generation {
    start: Start,
    /// The records before this offset are in the ledger.
    applied: u64,
    /// The one just before it. If that changes, the file was cut short and has grown again.
    last: Option<Record>,
    digest: Digest,
    end: u64,
}

impl Generation {
    /// Its number, unless its file has been removed.
    pub fn listed_number(&self) -> Option<u64> {
        self.start.file.metadata().is_ok_and(|file| file.nlink() > 0).then_some(self.start.number)
    }

    pub fn append(&self, author: Sharer, event: Event) -> io::Result<()> {
        (&self.start.file).write_all(&seal((author, event)))
    }

    /// Gives each new record's author and event to `apply`, and says whether the generation has ended.
    pub fn replay(&mut self, mut apply: impl FnMut(Sharer, Event)) -> io::Result<bool> {
        let metadata = self.start.file.metadata()?;
        let Some(unread) = metadata.len().min(self.end).checked_sub(self.applied) else { return Ok(true) };
        let mut bytes = vec![0; RECORD_BYTES + unread as usize];
        let read = self.start.file.read_at(&mut bytes, self.applied - RECORD_BYTES as u64)?;
        let Some((last, records)) = bytes[..read].as_chunks().0.split_first() else { return Ok(true) };
        if self.last.is_some_and(|known| known != *last) {
            return Ok(true);
        }
        for record in records {
            let Some((author, event)) = unseal(record) else { break };
            apply(author, event);
            self.applied += RECORD_BYTES as u64;
            self.last = Some(*record);
            self.digest = XxHash3_64::oneshot_with_seed(self.digest, record);
        }
        Ok(self.applied != metadata.len() || self.applied == self.end || metadata.nlink() == 0)
    }

    /// Whether the next generation may start without a snapshot. Two in a row may not, which bounds the folder's size.
    pub fn can_be_continued(&self, folder: &Folder) -> io::Result<bool> {
        Ok(self.applied == self.end && self.start.stands_alone(folder)?)
    }

    /// Makes generation `number` with no snapshot. False if another sharer was quicker.
    pub fn continue_as(&self, folder: &Folder, number: u64) -> io::Result<bool> {
        folder.create_log(number, &seal(Header { snapshot_bytes: 0, snapshot_checksum: 0, digest: self.digest }))
    }
}
