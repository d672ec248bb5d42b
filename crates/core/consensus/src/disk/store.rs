//! The log on disk. Segments are only ever appended to or deleted, and each start begins a new one.
//!
//! Every record names the position that its entries follow. So one kind of record appends, truncates and restarts
//! the log after a snapshot, and a missing stretch shows as a record that follows nothing.

use std::{io, sync::Arc};

use kvkeep_protocol::{
    limits::BLOCK_BYTES,
    probe::{self, Guard},
    tasks::{RunAll, map_all},
};

use super::{
    File, Folder, PARTIAL, file_header,
    frames::Frames,
    segment::{self, FrameAddress, HardState, Record},
};
use crate::{LOG_MEMORY_BYTES, LogIndex, log::Log};

const SEGMENT_BYTES: u64 = 64 << 20;
/// A start reads this many side by side, and holds them in memory meanwhile.
const SEGMENTS_AT_ONCE: usize = 8;

/// One write to the log.
#[derive(Debug)]
pub struct StoreBatch {
    pub(crate) number: u64,
    pub(crate) record: Record,
    /// A durable snapshot covers the entries up to here.
    pub(crate) discard_through: LogIndex,
}

/// Says that a batch and all before it are durable.
#[derive(Clone, Copy, Debug)]
pub struct Stored(pub(crate) u64);

pub struct LogStore {
    folder: Arc<dyn Folder>,
    /// Oldest first: each segment's number, and the index that its first record follows.
    segments: Vec<(u64, LogIndex)>,
    /// The last segment and its size, once this process has written to it.
    current: Option<(Box<dyn File>, u64)>,
    pub(super) frames: Frames,
    discarded_through: LogIndex,
    buffer: Vec<u8>,
}

/// An unbroken stretch of the log.
#[derive(Default)]
pub(super) struct Run {
    pub log: Log,
    pub commit: LogIndex,
    pub frames: Frames,
}

#[derive(Default)]
pub(super) struct Replayed {
    pub hard: Option<HardState>,
    /// The one that was written to last comes last.
    pub runs: Vec<Run>,
    /// Why some bytes could not be read.
    pub unreadable: Option<io::Error>,
    /// No record follows some of those bytes, so they may have held the newest.
    pub ends_unreadable: bool,
    /// Not even the first frame of the last segment could be read, and that was once durable.
    pub lacks_last_segment: bool,
}

impl Replayed {
    fn add(&mut self, record: Record, place: FrameAddress) {
        // Runs that share a position agree on all before it. One that begins after damage must not take what mends that.
        let sharing = (0..self.runs.len()).rev().filter(|&at| self.runs[at].log.contains(record.after));
        let mut run = match sharing.min_by_key(|&at| self.runs[at].log.base().index) {
            Some(found) => self.runs.remove(found),
            None => Run { log: Log::starting_after(record.after), ..Run::default() },
        };
        run.frames.note(&record, place);
        run.log.replace_after(record.after.index, record.entries);
        run.log.cool(LogIndex::MAX, LOG_MEMORY_BYTES);
        run.commit = record.hard.commit;
        self.runs.push(run);
        self.hard = Some(record.hard);
    }
}

struct Segment {
    records: Vec<(Record, FrameAddress)>,
    /// Where the last block that could not be read ends, and why.
    unreadable: Option<(u64, io::Error)>,
}

/// Blocks that can't be read are left as zeros, which no checksum passes.
fn read_around_faults(file: &dyn File, bytes: &mut [u8]) -> Option<(u64, io::Error)> {
    file.read_at(0, bytes).err()?;
    let read = |(offset, block): (u64, &mut [u8])| {
        let error = file.read_at(offset, block).err()?;
        block.fill(0);
        Some((offset + block.len() as u64, error))
    };
    (0..).step_by(BLOCK_BYTES as usize).zip(bytes.chunks_mut(BLOCK_BYTES as usize)).filter_map(read).last()
}

fn read_segment(folder: &dyn Folder, number: u64, is_last: bool) -> io::Result<Segment> {
    let name = segment::name(number);
    let mut file = folder.open(&name)?;
    // A killed process may have left frames that only the page cache holds, and we are about to vouch for them.
    file.sync()?;
    // A process stops at its first failed sync, so only the last segment can have had one.
    if is_last {
        file.forget_cached()?;
    }
    let mut bytes = vec![0; file.size()? as usize];
    let unreadable = read_around_faults(&*file, &mut bytes);
    let mut records = Vec::new();
    let skipped = segment::read(&bytes, number, |record, place| records.push((record, place)));
    if skipped > 0 {
        probe::reached("consensus: unreadable log bytes skipped");
        tracing::warn!(file = name, skipped, "skipped log bytes that a crash tore or the disk damaged");
    }
    Ok(Segment { records, unreadable })
}

impl LogStore {
    pub(super) fn replay(folder: Arc<dyn Folder>, numbers: &[u64], run_all: RunAll) -> io::Result<(Self, Replayed)> {
        let (mut replayed, mut segments) = (Replayed::default(), Vec::new());
        let last = numbers.last();
        for numbers in numbers.chunks(SEGMENTS_AT_ONCE) {
            let read = map_all(run_all, numbers, |number| read_segment(&*folder, *number, Some(number) == last));
            for (&number, segment) in numbers.iter().zip(read) {
                let Segment { records, unreadable } = segment?;
                let last_offset = records.last().map(|(_, place)| place.offset);
                replayed.ends_unreadable = unreadable.as_ref().is_some_and(|&(end, _)| last_offset < Some(end));
                replayed.lacks_last_segment = replayed.ends_unreadable && records.is_empty();
                replayed.unreadable = unreadable.map(|(_, error)| error).or(replayed.unreadable);
                segments.push((number, records.first().map_or(LogIndex::MAX, |(record, _)| record.after.index)));
                records.into_iter().for_each(|(record, place)| replayed.add(record, place));
            }
        }
        Ok((
            Self {
                folder,
                segments,
                current: None,
                frames: Frames::default(),
                discarded_through: 0,
                buffer: Vec::new(),
            },
            replayed,
        ))
    }

    /// Makes the batches durable with one sync. After an error the store must not be used again.
    pub fn write(&mut self, batches: &[StoreBatch]) -> io::Result<Stored> {
        let Some(last) = batches.last() else { return Ok(Stored(0)) };
        let records: Vec<_> = batches.iter().map(|batch| &batch.record).collect();
        let number = self.segments.last().map_or(0, |(number, _)| *number);
        // A new segment at each snapshot lets a small log be deleted in small pieces.
        let discards = last.discard_through != self.discarded_through;
        self.buffer.clear();
        let place = match &mut self.current {
            Some((file, size)) if *size < SEGMENT_BYTES && !discards => {
                let place = FrameAddress { segment: number, offset: *size };
                segment::put_frame(&mut self.buffer, place, &records);
                let written = file
                    .append(&self.buffer)
                    .and_then(|()| if probe::broken(Guard::LogSync) { Ok(()) } else { file.sync() });
                // A failed write may leave blocks that can't be read, which the next start would take for lost history.
                written.inspect_err(|_| _ = file.truncate(*size))?;
                *size += self.buffer.len() as u64;
                place
            }
            _ => self.begin_segment(number + 1, &records)?,
        };
        records.iter().for_each(|record| self.frames.note(record, place));
        if discards {
            self.discard(last.discard_through)?;
        }
        Ok(Stored(last.number))
    }

    fn begin_segment(&mut self, number: u64, records: &[&Record]) -> io::Result<FrameAddress> {
        self.buffer = file_header(segment::MAGIC, segment::VERSION);
        let place = FrameAddress { segment: number, offset: self.buffer.len() as u64 };
        segment::put_frame(&mut self.buffer, place, records);
        let name = segment::name(number);
        let partial = name.clone() + PARTIAL;
        let mut file = self.folder.create(&partial)?;
        file.append(&self.buffer)?;
        file.sync()?;
        self.folder.rename(&partial, &name)?;
        self.folder.sync()?;
        self.segments.push((number, records[0].after.index));
        self.current = Some((file, self.buffer.len() as u64));
        Ok(place)
    }

    fn discard(&mut self, through: LogIndex) -> io::Result<()> {
        self.discarded_through = through;
        let needed_from = self.segments.iter().rposition(|(_, start)| *start <= through).unwrap_or(0);
        self.frames.forget_before(self.segments[needed_from].0);
        self.segments.drain(..needed_from).try_for_each(|(number, _)| self.folder.remove(&segment::name(number)))
    }
}
