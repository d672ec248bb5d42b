//! Makes a block's [parity](kvkeep_protocol::parity) as it is written, and mends a missing slice as it is read.
//!
//! ```text
//! a parity chunk   each slice's length and checksum | the XOR of the row's chunks
//! ```

use std::{
    mem,
    sync::{Arc, Mutex},
};

use kvkeep_client_core::{Failure, chunks::Encoding};
use kvkeep_protocol::{
    Blocks, Shape,
    data::{ChunkHeader, Refusal, TransferId},
    parity::Cut,
};

use crate::local_cache::Filler;

const ENTRY_BYTES: usize = 12;

/// One transfer's part in a block that has parity.
pub(crate) enum Share {
    /// With its slice, and the length of each chunk that its member stores.
    Write(Arc<Writing>, u32, Vec<usize>),
    /// With whether it reads the parity.
    Read(Arc<Reading>, bool),
}

fn xor_into(sum: &mut Vec<u8>, chunk: &[u8]) {
    let (both, rest) = chunk.split_at(chunk.len().min(sum.len()));
    sum.iter_mut().zip(both).for_each(|(sum, byte)| *sum ^= byte);
    sum.extend_from_slice(rest);
}

fn own_length(cut: Cut, encoding: &Encoding, slice: u32, chunk: u32) -> usize {
    if slice < cut.slices {
        return encoding.stored_length(chunk);
    }
    let row = (0..cut.slices).filter_map(|slice| cut.chunk_at(slice, chunk));
    ENTRY_BYTES * cut.slices as usize + row.map(|chunk| encoding.stored_length(chunk)).max().unwrap_or(0)
}

/// What every member stores, which is what the parity takes with a byte for each other chunk.
pub(crate) fn stored_bytes(cut: Cut, encoding: &Encoding) -> usize {
    let parity: usize = (0..cut.rows()).map(|row| own_length(cut, encoding, cut.slices, row)).sum();
    parity + (cut.chunks - cut.rows()) as usize
}

/// Of all the chunks that a slice's member stores. The filler makes them add up to [`stored_bytes`].
pub(crate) fn lengths(cut: Cut, shape: Shape, encoding: &Encoding, slice: u32) -> Vec<usize> {
    let own = cut.chunks_of(slice);
    let least = |chunk| if own.contains(&chunk) { own_length(cut, encoding, slice, chunk) } else { 1 };
    let mut lengths = Vec::from_iter((0..cut.chunks).map(least));
    let mut short = stored_bytes(cut, encoding) - lengths.iter().sum::<usize>();
    for chunk in (0..cut.chunks).filter(|chunk| !own.contains(chunk)) {
        let more = short.min(shape.chunk(chunk).bytes.len() - 1);
        lengths[chunk as usize] += more;
        short -= more;
    }
    lengths
}

/// One try at writing a block. A chunk is sealed under a fresh nonce, so its row is encoded once, and held until it is sent.
pub(crate) struct Writing {
    pub cut: Cut,
    pub fillers: Vec<Option<Arc<Filler>>>,
    rows: Vec<Mutex<Vec<Vec<u8>>>>,
}

impl Writing {
    pub fn new(cut: Cut, fillers: Vec<Option<Arc<Filler>>>) -> Self {
        Self { cut, fillers, rows: (0..cut.rows()).map(|_| Mutex::default()).collect() }
    }

    /// Gives a slice's chunk in this row. `encode` puts any of the block's chunks in `staging`.
    pub fn take(
        &self,
        (slice, row): (u32, u32),
        staging: &mut [u8],
        encode: impl Fn(u32, &mut [u8]) -> Result<ChunkHeader, Failure>,
    ) -> Result<Vec<u8>, Failure> {
        let mut held = self.rows[row as usize].lock().unwrap();
        if held.is_empty() {
            let (mut chunks, mut entries, mut sum) = (Vec::new(), Vec::new(), Vec::new());
            for slice in 0..self.cut.slices {
                let header = self.cut.chunk_at(slice, row).map(|chunk| encode(chunk, staging)).transpose()?;
                let (length, checksum) = header.map_or((0, 0), |header| (header.length, header.checksum));
                entries.extend(length.to_le_bytes().into_iter().chain(checksum.to_le_bytes()));
                xor_into(&mut sum, &staging[..length as usize]);
                chunks.push(staging[..length as usize].to_vec());
            }
            chunks.push([entries, sum].concat());
            *held = chunks;
        }
        Ok(mem::take(&mut held[slice as usize]))
    }
}

/// One load's reads of a block. Every chunk that comes is added to its row's sum, so the parity can stand in for any slice at any time.
pub(crate) struct Reading {
    cut: Cut,
    rows: Vec<Mutex<Row>>,
}

#[derive(Default)]
struct Row {
    /// A bit for each slice whose chunk is not yet in the caller's buffer.
    missing: u32,
    sum: Vec<u8>,
    /// Once the parity has come.
    entries: Option<Vec<u8>>,
}

impl Reading {
    pub fn new(cut: Cut) -> Self {
        let missing = |row| (0..cut.slices).filter(|&it| cut.chunk_at(it, row).is_some()).map(|it| 1 << it).sum();
        Self {
            cut,
            rows: (0..cut.rows()).map(|row| Mutex::new(Row { missing: missing(row), ..Row::default() })).collect(),
        }
    }

    /// Takes a chunk that has passed its checksum. `deliver` gets each of the block's chunks once, and a mended one only after it has
    /// passed its own checksum.
    pub fn add(
        &self,
        blocks: &Blocks,
        (header, stored, is_parity): (&ChunkHeader, &[u8], bool),
        deliver: impl Fn(&ChunkHeader, &[u8]) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let corrupt = Failure::Refused(Refusal::Corrupt);
        let (slice, number) = if is_parity { (self.cut.slices, header.index) } else { self.cut.place_of(header.index) };
        let row = &mut *self.rows[number as usize].lock().unwrap();
        if is_parity && row.entries.is_none() && row.missing != 0 {
            let (entries, sum) = stored.split_at_checked(ENTRY_BYTES * self.cut.slices as usize).ok_or(corrupt)?;
            xor_into(&mut row.sum, sum);
            row.entries = Some(entries.to_vec());
        } else if row.missing & 1 << slice != 0 {
            deliver(header, stored)?;
            row.missing ^= 1 << slice;
            if row.missing != 0 {
                xor_into(&mut row.sum, stored);
            }
        }
        if let Some(entries) = row.entries.as_ref().filter(|_| row.missing.is_power_of_two()) {
            let slice = row.missing.trailing_zeros();
            let (length, checksum) = entries[ENTRY_BYTES * slice as usize..].split_first_chunk().ok_or(corrupt)?;
            let mended = row.sum.get(..u32::from_le_bytes(*length) as usize).ok_or(corrupt)?;
            let index = self.cut.chunk_at(slice, number).expect("it was missing");
            let header = ChunkHeader::new(TransferId(0), blocks, index, mended);
            if Some(&header.checksum.to_le_bytes()) != checksum.first_chunk() {
                return Err(corrupt);
            }
            deliver(&header, mended)?;
            crate::MENDED_BYTES.fetch_add(mended.len() as u64, std::sync::atomic::Ordering::Relaxed);
            row.missing = 0;
        }
        if row.missing == 0 {
            *row = Row::default();
        }
        Ok(())
    }
}
