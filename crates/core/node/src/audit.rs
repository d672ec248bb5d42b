//! Checks a whole disk without changing it.

use kvkeep_protocol::{ClusterId, Epoch, Extent, Geometry, NamespaceId, ObjectId, limits::CHUNK_BYTES};

use crate::{Access, BUFFER_BYTES, Disk, OpenError, Pin, Reader, copies::Copies, index::Entry, superblock::Superblock};

#[derive(Clone, Debug, PartialEq)]
pub struct Audit {
    pub namespace: NamespaceId,
    pub cluster: Option<ClusterId>,
    /// The latest that the disk has seen.
    pub epoch: Option<Epoch>,
    pub geometry: Geometry,
    /// Each block of a run counts, also one that has been removed.
    pub objects: u64,
    pub object_bytes: u64,
    /// A node needs only one of the two, and writes the other afresh.
    pub damaged_superblocks: u64,
    pub damaged_index_slots: u64,
    /// Before version 3 a file did not count its written slots, so one that was zeroed passes for one that was never used.
    pub may_hide_zeroed_slots: bool,
    /// Objects with a chunk that fails its checksum or can't be read. A crash leaves some, of puts never acknowledged.
    pub damaged_objects: Vec<ObjectId>,
}

impl Audit {
    pub fn is_clean(&self) -> bool {
        self.damaged_superblocks == 0 && self.damaged_index_slots == 0 && self.damaged_objects.is_empty()
    }
}

/// Reads the index and every body. No node may have the disk open.
pub fn audit(disk: &impl Disk) -> Result<Audit, OpenError> {
    let superblock = Superblock::read(disk)?;
    let copies = Copies::load(disk, &superblock);
    let mut buffer = vec![0; BUFFER_BYTES];
    let damaged = copies.durable_from(0).filter(|entry| read_through(disk, entry, &mut buffer).is_err());
    Ok(Audit {
        namespace: superblock.namespace,
        cluster: superblock.cluster,
        epoch: superblock.mark.map(|mark| mark.epoch),
        geometry: superblock.geometry(),
        objects: copies.durable_from(0).map(|entry| u64::from(entry.blocks)).sum(),
        object_bytes: copies.durable_from(0).map(|entry| entry.shape().bytes()).sum(),
        damaged_superblocks: Superblock::count_damaged(disk) as u64,
        damaged_index_slots: copies.damaged_at_start as u64,
        may_hide_zeroed_slots: superblock.written_slots == 0 && superblock.used_slots > 0,
        damaged_objects: damaged.map(|entry| entry.identity.object).collect(),
    })
}

pub(crate) enum Flaw {
    Damaged,
    /// The drive failed to read this range, which proves nothing about its bytes.
    Unreadable(Extent),
}

pub(crate) fn read_through(disk: &impl Disk, entry: &Entry, buffer: &mut [u8]) -> Result<(), Flaw> {
    let pin = Pin::new(0, entry.extents[..].into());
    let access = Access { generation: entry.generation, serial: 0, extents: entry.extents[..].into(), writes: false };
    let reader = Reader::new(access, entry.identity, entry.blocks, None);
    let (chunks, at_once) = (entry.shape().chunks(), entry.shape().chunks_within(CHUNK_BYTES));
    let is_intact = (0..chunks).step_by(at_once as usize).all(|first| {
        let read = reader.read_span(&pin, disk, first..chunks.min(first + at_once), buffer);
        matches!(read, Ok(Ok(chunks)) if chunks.iter().all(|chunk| reader.verify(chunk, buffer).is_some()))
    });
    if is_intact { Ok(()) } else { Err(pin.failed.into_inner().map_or(Flaw::Damaged, Flaw::Unreadable)) }
}
