//! The first two blocks of a disk file, each a whole superblock. Updates go to them in turn, so a torn one leaves the
//! other. After them come the index slots, and then the bodies. Bodies never move, so a disk that has grown has its
//! index after them.
//!
//! | Part of the file | Holds |
//! |---|---|
//! | Two superblocks of 4 KiB | [`MAGIC`], the version, a [`Superblock`] and a checksum, in one sector. Then the [recent writes](crate::recent) |
//! | [Index slots](crate::index) of 128 bytes | A copy's identity, up to seven of its extents, and a checksum |
//! | [Bodies](crate::body), in blocks of 4 KiB | Each copy's chunks, and a table of their checksums |
//!
//! Numbers are little-endian, and checksums are XXH3-64. A start reads the used part of the index, and no bodies. A
//! file of an earlier version opens in place, and becomes the current version.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{
    ClusterId, Extent, ExtentGeneration, Geometry, MountGeneration, NamespaceId,
    limits::{BLOCK_BYTES, MAX_DISK_BYTES},
    mount::{Mark, Recovery},
    probe,
};
use twox_hash::XxHash3_64;

use crate::{
    Disk,
    recent::{RECENT_BYTES, Recent},
    salvage::{self, Unreadable},
};

pub const FORMAT_VERSION: u32 = 6;
pub const MIN_DISK_BYTES: u64 = 64 << 10;
const SUPERBLOCKS_BYTES: u64 = 2 * BLOCK_BYTES;
pub(crate) const SLOT_BYTES: usize = 128;
/// The index is read in pieces of this many slots: 1 MiB.
pub(crate) const SEGMENT_SLOTS: u32 = 8192;
/// The `whole_through` of a file that has been given nothing. Zero would say that it is too old to know.
const BEFORE_ANY_GRANT: ExtentGeneration = ExtentGeneration(1);

const MAGIC: &[u8; 12] = b"kvkeep disk\n";
/// The magic and the version. Every later format must keep these where they are.
const HEADER_BYTES: usize = 16;
/// A superblock fits one sector, and ends with its checksum. Every later format must keep that too.
const CHECKED_BYTES: usize = 504;
const BLOCK: usize = BLOCK_BYTES as usize;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("it is not a kvkeep disk file, and was left untouched")]
    NotOurs,
    #[error("it has disk format version {0}, and this kvkeep reads versions up to {FORMAT_VERSION}")]
    UnknownVersion(u32),
    #[error("both of its superblocks are damaged; delete it to start with an empty disk")]
    Damaged,
    #[error("it is truncated: {actual} bytes of {expected}; delete it to start with an empty disk")]
    Truncated { expected: u64, actual: u64 },
    #[error("it has not been formatted")]
    Unformatted,
    #[error("a disk of {0} bytes is outside the limits of 64 KiB and 64 TiB")]
    BadSize(u64),
    #[error("it must grow to at least {0} bytes, to make room for a new index")]
    GrowsTooLittle(u64),
    #[error("part of its index can't be read, and a new index would lose the entries there")]
    IndexUnreadable,
    #[error(transparent)]
    Io(#[from] io::Error),
}

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Superblock {
    /// The higher of the two is current. Zero means that formatting has begun and not ended.
    pub sequence: u64,
    pub namespace: NamespaceId,
    pub size: u64,
    pub slots: u32,
    /// The index is read at least this far, whatever holes damage has left in it.
    pub used_slots: u32,
    pub cluster: Option<ClusterId>,
    /// Its signature is stored after the other fields. Before version 5, padding reads as none.
    #[borsh(serialize_with = "write_unsigned", deserialize_with = "read_unsigned")]
    pub mark: Option<Mark>,
    pub mount: Option<MountGeneration>,
    /// Where the bodies start, once the index has moved to the end. Version 1's padding reads as `None`.
    pub grown_data_offset: Option<u64>,
    /// Every slot below this has been written, so zeros there are damage. Before version 3, padding reads as zero.
    pub written_slots: u32,
    /// The highest generation that has been written here.
    pub newest: ExtentGeneration,
    /// The bound of the last erasure that has finished. Before version 4, padding reads as zero.
    pub erased_below: ExtentGeneration,
    /// Every copy that was saved up to here has been written to this file. Before version 5 it is zero.
    pub whole_through: ExtentGeneration,
    /// The file's first id and its last before this one. Both are zero until it has been found to be behind.
    pub first: NamespaceId,
    pub former: NamespaceId,
    /// The latest that a master has ordered. Before version 5, padding reads as none.
    pub recovery: Recovery,
    /// The [stamp](crate::Config::stamp) of the file that took this id or stored this fence. It is stored after the mark's
    /// signature, where 0.4.0 writes zeros.
    #[borsh(skip)]
    pub stamp: u64,
    /// It has taken a new id, and has yet to open under it. This follows the stamp.
    #[borsh(skip)]
    pub is_adopting: bool,
    #[borsh(skip)]
    pub recent: Recent,
    #[cfg(feature = "next-release")]
    #[borsh(skip)]
    pub note: Option<u64>,
}

fn write_unsigned(mark: &Option<Mark>, out: &mut impl io::Write) -> io::Result<()> {
    mark.map(|mark| (mark.epoch, mark.position, mark.nonce)).serialize(out)
}

fn read_unsigned(input: &mut impl io::Read) -> io::Result<Option<Mark>> {
    Ok(Option::deserialize_reader(input)?.map(|(epoch, position, nonce)| Mark { epoch, position, nonce, signature: 0 }))
}

impl Superblock {
    /// Small disks get a slot for almost every block, at 2.9% of their size. Large ones hold large objects and runs. They
    /// get 8 million slots, which are 1 GiB, or one for each MiB if that is more. Only the used ones take memory.
    fn slots_for(size: u64) -> u32 {
        let slots = (size / 4400)
            .min((256 << 10) + size / (128 << 10))
            .min(8 << 20)
            .max(size >> 20)
            .min(Geometry::MOST_EXTENTS);
        slots.next_multiple_of(BLOCK_BYTES / SLOT_BYTES as u64) as u32
    }

    fn index_bytes(&self) -> u64 {
        (u64::from(self.slots) * SLOT_BYTES as u64).next_multiple_of(BLOCK_BYTES)
    }

    fn end(&self) -> u64 {
        self.size / BLOCK_BYTES * BLOCK_BYTES
    }

    pub fn index_offset(&self) -> u64 {
        self.grown_data_offset.map_or(SUPERBLOCKS_BYTES, |_| self.end().saturating_sub(self.index_bytes()))
    }

    pub fn index(&self) -> Extent {
        Extent { offset: self.index_offset(), length: self.index_bytes() }
    }

    /// A new disk of this cluster, in the same file.
    pub fn emptied(&self, namespace: NamespaceId, cluster: ClusterId) -> Self {
        let Self { sequence, size, slots, grown_data_offset, .. } = *self;
        let (cluster, whole_through) = (Some(cluster), BEFORE_ANY_GRANT);
        Self { sequence, namespace, size, slots, grown_data_offset, cluster, whole_through, ..Self::default() }
    }

    pub fn geometry(&self) -> Geometry {
        let (offset, end) = match self.grown_data_offset {
            None => (SUPERBLOCKS_BYTES + self.index_bytes(), self.end()),
            Some(offset) => (offset.max(SUPERBLOCKS_BYTES), self.index_offset()),
        };
        let length = end.saturating_sub(offset);
        // The last sixteenth is for copies that the primary has dropped and not yet released.
        Geometry { data: Extent { offset, length }, max_extents: u64::from(self.slots) / 16 * 15 }
    }

    /// Where this superblock goes, and its bytes.
    pub fn encode(&self) -> (u64, Vec<u8>) {
        let mut block = [MAGIC.as_slice(), &FORMAT_VERSION.to_le_bytes()].concat();
        let signature = self.mark.map_or(0, |mark| mark.signature);
        (self, signature, self.stamp, self.is_adopting).serialize(&mut block).expect("writing to memory cannot fail");
        #[cfg(feature = "next-release")]
        if let Some(note) = self.note {
            block.splice(
                MAGIC.len()..HEADER_BYTES,
                (FORMAT_VERSION + 1).to_le_bytes().into_iter().chain(note.to_le_bytes()),
            );
        }
        block.resize(CHECKED_BYTES, 0);
        block.extend(XxHash3_64::oneshot(&block).to_le_bytes());
        block.extend(self.recent.encode(self.first_id(), self.sequence));
        block.resize(BLOCK, 0);
        (self.sequence % 2 * BLOCK_BYTES, block)
    }

    fn write_and_sync(&self, disk: &impl Disk) -> io::Result<()> {
        let (offset, block) = self.encode();
        disk.write_at(offset, &block)?;
        disk.sync()
    }

    fn decode(block: &[u8]) -> Result<Self, OpenError> {
        block.starts_with(MAGIC).then_some(()).ok_or(OpenError::NotOurs)?;
        let (checked, checksum) = block.split_at(CHECKED_BYTES);
        if !checksum.starts_with(&XxHash3_64::oneshot(checked).to_le_bytes()) {
            return Err(OpenError::Damaged);
        } else if let Some(version) = unknown_version(block) {
            return Err(OpenError::UnknownVersion(version));
        }
        #[cfg(feature = "next-release")]
        if checked[MAGIC.len()..].starts_with(&(FORMAT_VERSION + 1).to_le_bytes()) {
            let (note, found, signature, stamp, is_adopting) =
                <(u64, Self, u64, u64, bool)>::deserialize(&mut &checked[HEADER_BYTES..])?;
            return Ok(Self {
                note: Some(note),
                stamp,
                is_adopting,
                mark: found.mark.map(|mark| Mark { signature, ..mark }),
                ..found
            });
        }
        <(Self, u64, u64, bool)>::deserialize(&mut &checked[HEADER_BYTES..])
            .ok()
            .map(|(found, signature, stamp, is_adopting)| Self {
                stamp,
                is_adopting,
                mark: found.mark.map(|mark| Mark { signature, ..mark }),
                ..found
            })
            .filter(|found| found.written_slots <= found.used_slots)
            .filter(|found| found.geometry().is_valid() && found.used_slots <= found.slots && found.sequence < 1 << 63)
            .ok_or(OpenError::Damaged)
    }

    /// How many of the two can't be used.
    pub fn count_damaged(disk: &impl Disk) -> usize {
        let mut blocks = vec![0; 2 * BLOCK];
        // A block that can't be read fails its checksum.
        _ = salvage::read(disk, 0, &mut blocks);
        blocks.chunks(BLOCK).filter(|block| Self::decode(block).is_err()).count()
    }

    pub fn read(disk: &impl Disk) -> Result<Self, OpenError> {
        let actual = disk.size()?;
        let mut blocks = vec![0; 2 * BLOCK];
        let length = actual.min(SUPERBLOCKS_BYTES);
        if let Err(Unreadable(unread, error)) = salvage::read(disk, 0, &mut blocks[..length as usize])
            && unread.len() as u64 == length.div_ceil(BLOCK_BYTES)
        {
            return Err(error.into());
        }
        // A crash can extend a file without landing the write that did it.
        if (actual == 0 || actual == BLOCK_BYTES) && blocks.iter().all(|byte| *byte == 0) {
            return Err(OpenError::Unformatted);
        }
        let (first, second) = (Self::decode(&blocks[..BLOCK]), Self::decode(&blocks[BLOCK..]));
        let current = match (first, second) {
            // A later kvkeep may have written it, so the other superblock proves nothing.
            (Err(error @ OpenError::UnknownVersion(_)), _) | (_, Err(error @ OpenError::UnknownVersion(_))) => {
                return Err(error);
            }
            (Ok(first), Ok(second)) => std::cmp::max_by_key(first, second, |found| found.sequence),
            (Ok(only), Err(_)) | (Err(_), Ok(only)) => {
                probe::reached("node: one superblock is unreadable");
                only
            }
            (Err(OpenError::NotOurs), Err(error)) | (Err(error), Err(_)) => {
                return Err(unknown_version(&blocks).map_or(error, OpenError::UnknownVersion));
            }
        };
        match current {
            Self { sequence: 0, .. } => Err(OpenError::Unformatted),
            Self { size, .. } if actual < size => Err(OpenError::Truncated { expected: size, actual }),
            current => {
                let stored = [BLOCK, 2 * BLOCK].map(|end| &blocks[end - RECENT_BYTES..end]);
                let recent = Recent::read(current.first_id(), stored);
                Ok(Self { whole_through: current.whole_through.max(recent.whole_through), recent, ..current })
            }
        }
    }
}

fn unknown_version(block: &[u8]) -> Option<u32> {
    let version = u32::from_le_bytes(*block.strip_prefix(MAGIC)?.first_chunk()?);
    (!(1..=FORMAT_VERSION + cfg!(feature = "next-release") as u32).contains(&version)).then_some(version)
}

/// What a disk was last formatted or grown to, and whose it is.
#[derive(Clone, Copy, Debug)]
pub struct Formatted {
    pub namespace: NamespaceId,
    pub size: u64,
    pub cluster: Option<ClusterId>,
}

/// `None` if the disk is empty, or a crash interrupted its formatting. Anything else that can't be opened is an error.
pub fn inspect(disk: &impl Disk) -> Result<Option<Formatted>, OpenError> {
    match Superblock::read(disk) {
        Ok(Superblock { namespace, size, cluster, .. }) => Ok(Some(Formatted { namespace, size, cluster })),
        Err(OpenError::Unformatted) => Ok(None),
        Err(error) => Err(error),
    }
}

/// For tests that can make no snapshot of a drive.
#[doc(hidden)]
pub fn forge_stamp(disk: &impl Disk, stamp: u64) -> Result<(), OpenError> {
    Ok(Superblock { stamp, ..Superblock::read(disk)? }.write_and_sync(disk)?)
}

/// Whether [`inspect`] finds nothing.
pub fn needs_format(disk: &impl Disk) -> Result<bool, OpenError> {
    Ok(inspect(disk)?.is_none())
}

/// How much of a new disk of this size is taken by its superblocks and its index.
pub fn metadata_bytes(size: u64) -> u64 {
    SUPERBLOCKS_BYTES + u64::from(Superblock::slots_for(size)) * SLOT_BYTES as u64
}

fn check_size(size: u64) -> Result<(), OpenError> {
    if (MIN_DISK_BYTES..=MAX_DISK_BYTES).contains(&size) { Ok(()) } else { Err(OpenError::BadSize(size)) }
}

/// Makes an empty namespace of `size` bytes, on a disk that [`needs_format`] or whose [`metadata_bytes`] are zeros.
pub fn format(disk: &impl Disk, size: u64, namespace: NamespaceId) -> Result<(), OpenError> {
    check_size(size)?;
    let slots = Superblock::slots_for(size);
    let new = Superblock { namespace, size, slots, whole_through: BEFORE_ANY_GRANT, ..Superblock::default() };
    // The file says that it is ours before it grows, so no crash leaves one that a restart must refuse.
    new.write_and_sync(disk)?;
    disk.allocate(size)?;
    disk.sync()?;
    Ok([1, 2].into_iter().try_for_each(|sequence| Superblock { sequence, ..new.clone() }.write_and_sync(disk))?)
}

/// Grows a disk that no node has open, and keeps every object.
///
/// A larger index is built wholly beyond the old end, and one superblock then switches to it. Nothing that the old
/// superblock names is written, so a crash leaves the disk whole at one size or the other.
pub fn grow(disk: &impl Disk, size: u64) -> Result<(), OpenError> {
    check_size(size)?;
    let old = Superblock::read(disk)?;
    let grown_data_offset = Some(old.geometry().data.offset);
    let grown = |size| Superblock { size, slots: Superblock::slots_for(size), grown_data_offset, ..old.clone() };
    let new = grown(size);
    if new.index_offset() < old.end() || new.slots < old.slots {
        // No index takes a sixteenth of its disk.
        let enough = old.size + old.size.div_ceil(15) + 2 * BLOCK_BYTES;
        return Err(OpenError::GrowsTooLittle(old.size + grown(enough).index_bytes() + BLOCK_BYTES));
    }
    disk.allocate(size)?;
    // The unused slots are written too: a device, or a growth that was interrupted, may hold anything there.
    let mut segment = vec![0; SEGMENT_SLOTS as usize * SLOT_BYTES];
    for at in (0..new.index_bytes()).step_by(segment.len()) {
        segment.truncate((new.index_bytes() - at) as usize);
        let kept = segment.len().min(old.index_bytes().saturating_sub(at) as usize);
        segment[kept..].fill(0);
        if kept > 0 && salvage::read(disk, old.index_offset() + at, &mut segment[..kept]).is_err() {
            return Err(OpenError::IndexUnreadable);
        }
        disk.write_at(new.index_offset() + at, &segment)?;
    }
    disk.sync()?;
    // Both, so that damage to one can't bring back the old index.
    let sequences = old.sequence + 1..=old.sequence + 2;
    Ok(sequences.into_iter().try_for_each(|sequence| Superblock { sequence, ..new.clone() }.write_and_sync(disk))?)
}
