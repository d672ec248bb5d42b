//! One object in the data file: a table of its chunks, and then the chunks as they travel, in the order they came.
//! It holds a range of a run's blocks. The table ends with their digests and a checksum of those, unless its name says as much.
//!
//! Its pages may be given to another object at any moment. Each chunk's checksum is bound to its block and its
//! position, and is checked on a private copy, so that is a miss.

use std::{
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::FileExt,
    sync::{Arc, Mutex, OnceLock},
};

use kvkeep_protocol::{Blocks, Few, KeyDigest, Shape, limits::CHUNK_BYTES};
use twox_hash::XxHash3_64;

use crate::{
    Shared,
    files::Data,
    ledger::{Event, Name, Ticket},
    log::Log,
    names::Part,
    pages::{PAGE_BYTES, Run},
};

/// Writes cover whole blocks of the file system, which would otherwise read the rest from the drive first.
const BLOCK_BYTES: usize = 4096;

/// Blocks shorter than this are copied end to end and written together, which costs less than writing each.
const GATHERED_BELOW: u64 = 64 << 10;

/// A chunk's row in the table: its offset in the object, its length and its checksum.
type Row = (u32, u32, u64);
const ROW_BYTES: usize = 16;

const DIGEST_BYTES: usize = size_of::<KeyDigest>();

fn rows_bytes(shape: Shape) -> usize {
    shape.chunks() as usize * ROW_BYTES
}

fn table_bytes(shape: Shape) -> usize {
    rows_bytes(shape) + usize::from(shape.blocks) * DIGEST_BYTES + size_of::<u64>()
}

fn pages_for(bytes: u64) -> u32 {
    bytes.div_ceil(PAGE_BYTES).try_into().unwrap_or(u32::MAX)
}

/// The room that an object needs if it does not shrink.
pub fn most_pages(shape: Shape) -> u32 {
    let blocks = shape.block_size.next_multiple_of(BLOCK_BYTES as u64) * u64::from(shape.blocks);
    pages_for(table_bytes(shape).next_multiple_of(BLOCK_BYTES) as u64 + blocks)
}

/// How many blocks, up to `most`, an object of so many pages is sure to hold.
pub fn blocks_within(block_size: u64, most: usize, pages: u32) -> usize {
    (1..=most).rfind(|&blocks| most_pages(Shape { block_size, blocks: blocks as u16 }) <= pages).unwrap_or(0)
}

/// Some blocks in an entry of the ledger, as that was when it was looked up.
pub(crate) struct Place {
    shared: Arc<Shared>,
    data: Arc<Data>,
    most_bytes: u64,
    blocks: Blocks,
    /// Of all that the entry holds.
    places: Range<u16>,
    name: Name,
    ticket: Ticket,
    runs: Vec<Run>,
}

impl Place {
    pub fn new(shared: &Arc<Shared>, log: &Log, blocks: Blocks, Part { name, places, entry }: &Part) -> Self {
        let (shared, data, runs) = (shared.clone(), log.data.clone(), entry.runs.clone());
        let most_bytes = u64::from(log.ledger.pages()) * PAGE_BYTES;
        Self { shared, data, most_bytes, blocks, places: places.clone(), name: *name, ticket: entry.ticket, runs }
    }

    /// Of the whole entry.
    fn shape(&self) -> Shape {
        Shape { block_size: self.blocks.block_size, blocks: self.places.len() as u16 }
    }

    fn has_digests(&self) -> bool {
        self.places != (0..1)
    }

    fn checksum_of(&self, digests: &[u8]) -> [u8; 8] {
        XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(&self.name), digests).to_le_bytes()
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

/// Blocks that the cache holds. Any threads may read their chunks, in any order.
pub struct Hit {
    place: Place,
    /// Of those chunks alone.
    rows: OnceLock<Result<Vec<u8>, Miss>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Miss {
    /// Or evicted since the lookup.
    Damaged,
    /// The object is sound, but its digests are not the reader's.
    OtherBlocks,
}

impl Hit {
    pub(crate) fn new(place: Place) -> Self {
        Self { place, rows: OnceLock::new() }
    }

    /// Chunks are numbered from the first of these.
    pub fn blocks(&self) -> &Blocks {
        &self.place.blocks
    }

    /// A chunk's stored bytes, verified, at the front of `staging`, which has room for the whole chunk.
    ///
    /// `None` is a miss. The cache forgets an object that was damaged.
    pub fn read<'a>(&self, index: u32, staging: &'a mut [u8]) -> Option<&'a [u8]> {
        let (stored, _) = self.read_span(index..index + 1, staging)?.pop()?;
        Some(&staging[stored])
    }

    /// The same for several chunks, for all of which `staging` has room. Gives each one's place there, and its
    /// [`Blocks::checksum`]. Chunks that lie end to end are read together.
    pub fn read_span(&self, span: Range<u32>, staging: &mut [u8]) -> Option<Few<(Range<usize>, u64)>> {
        let rows = self.rows.get_or_init(|| self.read_rows()).as_ref().map_err(|miss| *miss);
        let chunks = rows.and_then(|rows| self.read_verified(rows, span, staging).ok_or(Miss::Damaged));
        if chunks == Err(Miss::Damaged) {
            self.place.discard();
        }
        chunks.ok()
    }

    fn read_rows(&self) -> Result<Vec<u8>, Miss> {
        let place @ Place { blocks, .. } = &self.place;
        let (shape, skipped) = (place.shape(), blocks.first - place.places.start);
        let mut table = vec![0; if place.has_digests() { table_bytes(shape) } else { rows_bytes(shape) }];
        place.read(0, &mut table).map_err(|_| Miss::Damaged)?;
        if let Some((digests, checksum)) = table[rows_bytes(shape)..].split_last_chunk() {
            let held = digests.as_chunks::<DIGEST_BYTES>().0.iter().skip(skipped.into());
            if *checksum != place.checksum_of(digests) {
                return Err(Miss::Damaged);
            } else if held.zip(&blocks.keys).any(|(held, key)| *held != key.0) {
                return Err(Miss::OtherBlocks);
            }
        }
        table.drain(..rows_bytes(Shape { blocks: skipped, ..shape }));
        table.truncate(rows_bytes(blocks.shape()));
        Ok(table)
    }

    fn read_verified(&self, rows: &[u8], span: Range<u32>, staging: &mut [u8]) -> Option<Few<(Range<usize>, u64)>> {
        // Each read's offset in the object, and its place in `staging`.
        let (mut chunks, mut reads, mut end) = (Few::new(), Few::<(usize, Range<usize>)>::new(), 0);
        for index in span.clone() {
            let (offset, len, checksum): Row = borsh::from_slice(rows.chunks(ROW_BYTES).nth(index as usize)?).ok()?;
            (len as usize <= self.blocks().shape().chunk(index).bytes.len()).then_some(())?;
            let stored = end..end + len as usize;
            end = stored.end;
            match reads.last_mut() {
                Some((from, place)) if *from + place.len() == offset as usize => place.end = end,
                _ => reads.push((offset as usize, stored.clone())),
            }
            chunks.push((stored, checksum));
        }
        reads.into_iter().try_for_each(|(from, place)| self.place.read(from, &mut staging[place])).ok()?;
        span.zip(&chunks)
            .all(|(index, (stored, checksum))| self.blocks().checksum(index, &staging[stored.clone()]) == *checksum)
            .then_some(chunks)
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
    /// The bytes before `end` that wait to be written together. They begin a block of the file system.
    gathered: Vec<u8>,
    is_reused: bool,
}

impl Fill {
    pub(crate) fn new(place: Place) -> Self {
        let (unwritten, end) =
            (place.shape().chunks() as usize, table_bytes(place.shape()).next_multiple_of(BLOCK_BYTES));
        let progress = Progress { rows: vec![None; unwritten], unwritten, end, gathered: Vec::new(), is_reused: false };
        Self { place, progress: Mutex::new(progress) }
    }

    /// Chunks are numbered from the first of these.
    pub fn blocks(&self) -> &Blocks {
        &self.place.blocks
    }

    /// Keeps a chunk's stored bytes, and their [`Blocks::checksum`]. If that fails, the object is not cached.
    pub fn write(&self, index: u32, stored: &[u8], checksum: u64) {
        assert!(
            stored.len() <= self.place.shape().chunk(index).bytes.len(),
            "a chunk is never stored longer than it is"
        );
        if let Err(error) = self.try_write(index, stored, checksum) {
            self.place.shared.state.lock().unwrap().failed(&error);
            self.release();
        }
    }

    /// Says that its chunks come from another machine's cache, which makes it less worth keeping. Call it before the last.
    pub fn mark_borrowed(&self) {
        self.place.shared.with(|state| state.log.append(Event::Borrow { name: self.place.name }));
    }

    /// Says that other machines' caches have had the object and evicted it before this use. It is then protected at once, as one
    /// is that returns to this cache. Call it before the last chunk.
    pub fn mark_reused(&self) {
        self.progress.lock().unwrap().is_reused = true;
    }

    fn try_write(&self, index: u32, stored: &[u8], checksum: u64) -> io::Result<()> {
        // Linux lets only one buffered write into a file at a time, so holding this costs nothing.
        let Progress { rows, unwritten, end, gathered, is_reused } = &mut *self.progress.lock().unwrap();
        let (offset, row @ None) = (*end, &mut rows[index as usize]) else { return Ok(()) };
        *row = Some((offset as u32, stored.len() as u32, checksum));
        let is_still_held = if self.blocks().block_size >= GATHERED_BELOW {
            *end += stored.len().next_multiple_of(BLOCK_BYTES);
            self.write_if_held(offset, stored)?
        } else {
            *end += stored.len();
            gathered.extend_from_slice(stored);
            let ready = if *unwritten == 1 { gathered.len() } else { gathered.len() / CHUNK_BYTES * CHUNK_BYTES };
            let at = *end - gathered.len();
            ready == 0 || self.write_if_held(at, gathered.drain(..ready).as_slice())?
        };
        *unwritten -= usize::from(is_still_held);
        if *unwritten == 0 { self.finish(rows, *end, *is_reused) } else { Ok(()) }
    }

    /// The pages of a claim that was dismissed may be another object's by now.
    fn write_if_held(&self, offset: usize, bytes: &[u8]) -> io::Result<bool> {
        let Place { shared, name, ticket, .. } = &self.place;
        if shared.with(|state| state.still_holds(name, *ticket)) != Some(true) {
            return Ok(false);
        }
        shared.without_pulse(|| self.place.write(offset, bytes)).map(|()| true)
    }

    fn finish(&self, rows: &[Option<Row>], end: usize, is_reused: bool) -> io::Result<()> {
        let Place { shared, name, ticket, .. } = &self.place;
        let mut table = rows.iter().flatten().map(borsh::to_vec).collect::<io::Result<Vec<_>>>()?.concat();
        if self.place.has_digests() {
            let digests: Vec<_> = self.blocks().keys.iter().flat_map(|key| key.0).collect();
            table.extend(digests.iter().chain(&self.place.checksum_of(&digests)));
        }
        shared.without_pulse(|| self.place.write(0, &table))?;
        let finish = Event::Finish { name: *name, ticket: *ticket, pages: pages_for(end as u64) };
        shared.with(|state| state.end_claim(*ticket, finish));
        if is_reused {
            shared.with(|state| state.log.append(Event::Use { name: *name }));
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
