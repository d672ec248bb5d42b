//! A prototype of parity. See journal/parity.md.
//!
//! Each node's drive is cut into equal parts. The first is an ordinary disk, whose allocator is that of a **set**: its grants also
//! hold on one further part on each of several other nodes. So the masters keep one record for an object, and evict it once.
//!
//! A block's chunks are cut into consecutive **slices**, one for each member but the one that takes the parity. The chunks at the
//! same place in each slice are a **row**, and a row's parity is the XOR of its chunks as they are stored. A member stores the block in the
//! usual format, with filler in place of the chunks that are not its own.

use std::{
    ops::Range,
    sync::{
        RwLock,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
};

use crate::{Address, NamespaceId, ObjectId, chunk_count, data::ChunkRange, limits::CHUNK_BYTES};

/// Gives a server the number of slices.
pub const VARIABLE: &str = "PARITY_SLICES";
/// A smaller block may share a run, and lies whole on the set's first member.
const LEAST_BYTES: u64 = 1 << 20;
/// The most rows in one read, which is then as long as a range of a large block.
const BAND_ROWS: u32 = 8;
/// How many nodes after the first member each member is. They part a set over four or eight racks as far as possible, and give a
/// node most others as partners.
const OFFSETS: [usize; 5] = [0, 1, 6, 11, 4];

static SLICES: AtomicU32 = AtomicU32::new(0);
/// Clients only cut blocks, and neither write nor read the parity. That shows what the cut gains by itself.
pub static ONLY_CUTS: AtomicBool = AtomicBool::new(false);
static NODES: RwLock<Vec<Address>> = RwLock::new(Vec::new());

/// For the whole process. Only clients need the nodes.
pub fn turn_on(slices: u32, nodes: Vec<Address>) {
    SLICES.store(slices, Relaxed);
    *NODES.write().unwrap() = nodes;
}

/// Zero without parity.
pub fn slices() -> u32 {
    SLICES.load(Relaxed)
}

pub fn is_on() -> bool {
    slices() > 0
}

/// Which part of a node's drive this names, unless it is an ordinary disk.
pub fn part_of(namespace: NamespaceId) -> Option<usize> {
    (1..=slices() as usize).find(|&part| namespace == NamespaceId::from(part as u128))
}

/// The slice that this member holds. The parity counts as one more slice, after the others.
pub fn slice_on(member: NamespaceId, object: ObjectId) -> u32 {
    (part_of(member).unwrap_or(0) as u32 + u32::from(object.0[0])) % (slices() + 1)
}

/// The members of the set that this disk leads, in the order of the object's slices.
pub fn members(leader: NamespaceId, at: &Address, object: ObjectId) -> Vec<(NamespaceId, Address)> {
    let nodes = NODES.read().unwrap();
    let first = nodes.iter().position(|node| node == at).expect("the client was given every node");
    let member = |part: usize| {
        let namespace = if part == 0 { leader } else { NamespaceId::from(part as u128) };
        (namespace, nodes[(first + OFFSETS[part]) % nodes.len()].clone())
    };
    let mut members = Vec::from_iter((0..=slices() as usize).map(member));
    members.sort_by_key(|&(member, _)| slice_on(member, object));
    members.truncate(members.len() - usize::from(ONLY_CUTS.load(Relaxed)));
    members
}

/// How one block is cut.
#[derive(Clone, Copy, Debug)]
pub struct Cut {
    pub slices: u32,
    pub chunks: u32,
}

impl Cut {
    pub fn of(block_size: u64) -> Option<Self> {
        (is_on() && block_size >= LEAST_BYTES).then(|| Self { slices: slices(), chunks: chunk_count(block_size) })
    }

    pub fn rows(self) -> u32 {
        self.chunks.div_ceil(self.slices)
    }

    /// The parity is stored as the block's first chunks.
    pub fn chunks_of(self, slice: u32) -> Range<u32> {
        let start = |slice| self.chunks * slice / self.slices;
        if slice == self.slices { 0..self.rows() } else { start(slice)..start(slice + 1) }
    }

    /// A short slice has no chunk in the last row.
    pub fn chunk_at(self, slice: u32, row: u32) -> Option<u32> {
        self.chunks_of(slice).nth(row as usize)
    }

    /// A chunk's slice and row.
    pub fn place_of(self, chunk: u32) -> (u32, u32) {
        let slice = (0..self.slices).find(|&slice| self.chunks_of(slice).contains(&chunk)).expect("it is the block's");
        (slice, chunk - self.chunks_of(slice).start)
    }

    /// A **band** is the rows that are read together.
    pub fn bands(self) -> u32 {
        self.rows().div_ceil(BAND_ROWS)
    }

    pub fn range(self, band: u32, slice: u32) -> ChunkRange {
        let chunks = self.chunks_of(slice);
        let edge = |band| chunks.end.min(chunks.start + self.rows() * band / self.bands());
        ChunkRange { start: edge(band), end: edge(band + 1) }
    }

    /// The bytes of the block's earlier bands.
    pub fn bytes_before(self, range: ChunkRange) -> u64 {
        u64::from(self.place_of(range.start).1 * self.slices) * CHUNK_BYTES as u64
    }
}
