//! One object in the data file: a table of its chunks, and then the chunks as they travel, in the order they came.
//!
//! Its pages may be given to another object at any moment. Each chunk's checksum is bound to the object and the
//! position, and is checked on a private copy, so that is a miss.

use std::{
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::FileExt,
    sync::{Arc, Mutex, OnceLock},
};

use kvkeep_protocol::{Identity, chunk_count, limits::CHUNK_BYTES};

use crate::{
    Shared,
    files::Data,
    ledger::{Entry, Event, Name, Ticket},
    log::Log,
    pages::{PAGE_BYTES, Run},
};

/// Writes cover whole blocks of the file system, which would otherwise read the rest from the drive first.
const BLOCK_BYTES: usize = 4096;

/// A chunk's row in the table: its offset in the object, its length and its checksum.
type Row = (u32, u32, u64);
const ROW_BYTES: usize = 16;

fn row_count(identity: &Identity) -> usize {
    chunk_count(identity.size) as usize
}

fn table_bytes(identity: &Identity) -> usize {
    (row_count(identity) * ROW_BYTES).next_multiple_of(BLOCK_BYTES)
}

/// The size of a chunk's own bytes, which bounds its stored length.
fn chunk_bytes(identity: &Identity, index: u32) -> usize {
    identity.size.saturating_sub(u64::from(index) * CHUNK_BYTES as u64).min(CHUNK_BYTES as u64) as usize
}

fn pages_for(bytes: u64) -> u32 {
    bytes.div_ceil(PAGE_BYTES).try_into().unwrap_or(u32::MAX)
}

/// The room that an object needs if it does not shrink.
pub fn most_pages(identity: &Identity) -> u32 {
    pages_for(identity.size.saturating_add(table_bytes(identity) as u64))
}

/// An entry of the ledger, as it was when it was looked up.
pub(crate) struct Place {
    shared: Arc<Shared>,
    data: Arc<Data>,
    most_bytes: u64,
    identity: Identity,
    name: Name,
    ticket: Ticket,
    runs: Vec<Run>,
}

impl Place {
    pub fn new(shared: &Arc<Shared>, log: &Log, identity: &Identity, name: Name, entry: &Entry) -> Self {
        let (shared, data, runs) = (shared.clone(), log.data.clone(), entry.runs.clone());
        let most_bytes = u64::from(log.ledger.pages()) * PAGE_BYTES;
        Self { shared, data, most_bytes, identity: *identity, name, ticket: entry.ticket, runs }
    }

    /// Calls `access` for each part of `len` bytes at `offset`, with its range among them and its offset in the file.
    fn parts(
        &self,
        offset: usize,
        len: usize,
        mut access: impl FnMut(Range<usize>, u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let (mut skip, mut done) = (offset as u64, 0);
        for run in &self.runs {
            let run_bytes = u64::from(run.len) * PAGE_BYTES;
            let part = run_bytes.saturating_sub(skip).min((len - done) as u64) as usize;
            if part > 0 {
                access(done..done + part, u64::from(run.start) * PAGE_BYTES + skip)?;
            }
            (skip, done) = (skip.saturating_sub(run_bytes), done + part);
        }
        if done == len { Ok(()) } else { Err(ErrorKind::UnexpectedEof.into()) }
    }

    fn read(&self, offset: usize, out: &mut [u8]) -> io::Result<()> {
        self.parts(offset, out.len(), |range, at| self.data.file.read_exact_at(&mut out[range], at))
    }

    fn write(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let (blocks, rest) = bytes.as_chunks::<BLOCK_BYTES>();
        let mut last = [0; BLOCK_BYTES];
        last[..rest.len()].copy_from_slice(rest);
        let write = |offset, bytes: &[u8]| {
            self.parts(offset, bytes.len(), |range, at| {
                self.data.huge_pages.prepare(&self.data.file, at..at + range.len() as u64, self.most_bytes);
                self.data.file.write_all_at(&bytes[range], at)
            })
        };
        write(offset, blocks.as_flattened())?;
        write(offset + size_of_val(blocks), &last[..rest.len().next_multiple_of(BLOCK_BYTES)])
    }

    fn discard(&self) {
        self.shared.with(|state| state.log.append(Event::Discard { name: self.name, ticket: self.ticket }));
    }
}

/// An object that the cache holds. Any threads may read its chunks, in any order.
pub struct Hit {
    place: Place,
    table: OnceLock<Option<Vec<u8>>>,
}

impl Hit {
    pub(crate) fn new(place: Place) -> Self {
        Self { place, table: OnceLock::new() }
    }

    /// A chunk's stored bytes, verified, at the front of `staging`, which has room for a whole chunk.
    ///
    /// `None` if the object was damaged or has been evicted since the lookup. The cache then forgets it.
    pub fn read<'a>(&self, index: u32, staging: &'a mut [u8]) -> Option<&'a [u8]> {
        self.read_with_checksum(index, staging).map(|(stored, _)| stored)
    }

    /// The same, with its [`Identity::checksum`].
    pub fn read_with_checksum<'a>(&self, index: u32, staging: &'a mut [u8]) -> Option<(&'a [u8], u64)> {
        let stored = self.read_verified(index, staging);
        if stored.is_none() {
            self.place.discard();
        }
        stored
    }

    fn read_verified<'a>(&self, index: u32, staging: &'a mut [u8]) -> Option<(&'a [u8], u64)> {
        let Place { identity, .. } = &self.place;
        let table = self.table.get_or_init(|| {
            let mut table = vec![0; row_count(identity) * ROW_BYTES];
            self.place.read(0, &mut table).ok().map(|()| table)
        });
        let row = table.as_ref()?.chunks(ROW_BYTES).nth(index as usize)?;
        let (offset, len, checksum): Row = borsh::from_slice(row).ok()?;
        let stored = staging[..chunk_bytes(identity, index)].get_mut(..len as usize)?;
        self.place.read(offset as usize, stored).ok()?;
        (identity.checksum(index, stored) == checksum).then_some((stored, checksum))
    }
}

/// The duty to put an object in the cache. Others wait for it, so it should be dropped as soon as it is given up.
///
/// Any threads may write its chunks, in any order and more than once. The last one makes the object a hit.
pub struct Fill {
    place: Place,
    progress: Mutex<Progress>,
}

struct Progress {
    /// Of the chunks that have been begun.
    rows: Vec<Option<Row>>,
    unwritten: usize,
    /// The offset of the next chunk.
    end: usize,
}

impl Fill {
    pub(crate) fn new(place: Place) -> Self {
        let (unwritten, end) = (row_count(&place.identity), table_bytes(&place.identity));
        Self { place, progress: Mutex::new(Progress { rows: vec![None; unwritten], unwritten, end }) }
    }

    /// Keeps a chunk's stored bytes, and their [`Identity::checksum`]. If that fails, the object is not cached.
    pub fn write(&self, index: u32, stored: &[u8], checksum: u64) {
        assert!(stored.len() <= chunk_bytes(&self.place.identity, index), "a chunk is never stored longer than it is");
        if let Err(error) = self.try_write(index, stored, checksum) {
            self.place.shared.state.lock().unwrap().failed(&error);
            self.release();
        }
    }

    /// Says that its chunks come from another machine's cache, which makes it less worth keeping. Call it before the last.
    pub fn mark_borrowed(&self) {
        self.place.shared.with(|state| state.log.append(Event::Borrow { name: self.place.name }));
    }

    fn try_write(&self, index: u32, stored: &[u8], checksum: u64) -> io::Result<()> {
        let Place { shared, name, ticket, .. } = &self.place;
        // The pages of a claim that was dismissed may be another object's by now.
        if shared.with(|state| state.still_holds(name, *ticket)) != Some(true) {
            return Ok(());
        }
        let offset = {
            let mut progress = self.progress.lock().unwrap();
            let offset = progress.end;
            let row @ None = &mut progress.rows[index as usize] else { return Ok(()) };
            *row = Some((offset as u32, stored.len() as u32, checksum));
            progress.end += stored.len().next_multiple_of(BLOCK_BYTES);
            offset
        };
        shared.without_pulse(|| self.place.write(offset, stored))?;

        let mut progress = self.progress.lock().unwrap();
        progress.unwritten -= 1;
        if progress.unwritten == 0 {
            let rows = progress.rows.iter().flatten().map(borsh::to_vec).collect::<io::Result<Vec<_>>>()?;
            shared.without_pulse(|| self.place.write(0, &rows.concat()))?;
            let finish = Event::Finish { name: *name, ticket: *ticket, pages: pages_for(progress.end as u64) };
            shared.with(|state| state.end_claim(*ticket, finish));
        }
        Ok(())
    }

    fn release(&self) {
        let Place { shared, name, ticket, .. } = &self.place;
        shared.with(|state| state.end_claim(*ticket, Event::Discard { name: *name, ticket: *ticket }));
    }
}

impl Drop for Fill {
    fn drop(&mut self) {
        self.release();
    }
}
