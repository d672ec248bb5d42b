//! What a caller asks, and what it is told. A fault in the cluster is a [`Status`], and a mistake is a [`CallError`].

use std::{fmt, time::Duration};

use kvkeep_protocol::{
    Blocks, ClusterId, Identity, KeyDigest, MAX_RUN_BLOCKS, ObjectId,
    data::Refusal,
    limits::{MAX_COPIES, MAX_KEEP, MAX_OBJECT_BYTES},
    objects::{CopyAt, Lead, NoRoom, NotKept, Stored},
};

use crate::{
    Stream,
    choice::{Chosen, Prompt},
    encryption::{self, MAX_ENCRYPTED_BYTES, Secret},
};

/// A call, with the sizes of its buffers. The buffers stay with the driver.
#[derive(Clone, Debug)]
pub enum Call {
    /// Which keys are cached, or with `prefix`, which leading keys. Does not count as a use.
    Exists {
        keys: Vec<KeyDigest>,
        prefix: bool,
    },
    /// As `Exists`, but gives each object's location.
    Identify {
        keys: Vec<KeyDigest>,
        prefix: bool,
        /// How many clients would load each key. Each counts its hit, so a miss counts this many times.
        readers: u16,
    },
    /// As `Exists`, for the sizes of a load's buffers. So it ends when that load would.
    Sizes {
        keys: Vec<KeyDigest>,
    },
    /// The lookup of a prefix's load, whose reads follow as `ReadPrefix`.
    LocatePrefix {
        keys: Vec<KeyDigest>,
        /// A new one, if those reads are to be one call with this lookup.
        stream: Option<Stream>,
    },
    /// Reads some blocks of a load that is under way, if their keys still hold them.
    ReadPrefix {
        locations: Vec<Location>,
        capacities: Vec<u64>,
        /// With the place of the first location in it. The keys then need no further lookup.
        stream: Option<(Stream, usize)>,
    },
    /// A prefix's load whose buffers take objects of any size. It gives their locations.
    Prefetch {
        keys: Vec<KeyDigest>,
    },
    Locate {
        key: KeyDigest,
    },
    /// With `prefix`, each buffer must be exactly its object's size, and nothing after the first gap is a hit.
    Get {
        keys: Vec<KeyDigest>,
        capacities: Vec<u64>,
        prefix: bool,
    },
    Read {
        location: Location,
        capacity: u64,
        /// It is the second half of a get, which asks for the key. Otherwise it asks for that one object.
        ends_a_get: bool,
    },
    /// With `prefix`, `keys` is a chain and `sizes` describes its last blocks.
    Put {
        keys: Vec<KeyDigest>,
        /// So many leading keys of the chain are left out.
        skipped: usize,
        /// The block in whose rack the chain should go on.
        beside: Option<Lead>,
        sizes: Vec<u64>,
        prefix: bool,
        options: PutOptions,
        /// A block is `Saved` or `Exists` only if neither it nor any before it will be evicted for this long.
        keep: Option<Duration>,
    },
    /// From every group.
    Remove {
        keys: Vec<KeyDigest>,
    },
    /// The groups in which to load and to save this prompt. Does not count as a use.
    Choose(Prompt),
}

impl Call {
    pub(crate) fn check(&self) -> Result<(), CallError> {
        let storable = |size: &u64| match size {
            1..=MAX_OBJECT_BYTES => Ok(()),
            _ => Err(CallError::ObjectSize(*size)),
        };
        match self {
            Call::Get { keys, capacities, .. } if keys.len() != capacities.len() => {
                Err(CallError::Counts { keys: keys.len(), buffers: capacities.len() })
            }
            Call::Put { keys, sizes, prefix, .. }
                if keys.len() < sizes.len() || !prefix && keys.len() > sizes.len() =>
            {
                Err(CallError::Counts { keys: keys.len(), buffers: sizes.len() })
            }
            Call::Put { options, .. } if !(1..=MAX_COPIES).contains(&options.copies.into()) => Err(CallError::Copies),
            Call::Put { keep: Some(keep), .. } if keep.is_zero() || *keep > MAX_KEEP => Err(CallError::Keep),
            Call::Put { keys, sizes, keep: Some(_), .. } if sizes.is_empty() && !keys.is_empty() => {
                Err(CallError::KeepWithoutBuffer)
            }
            Call::Put { keys, skipped: 1.., sizes, options, keep, .. }
                if keys.len() == sizes.len() || options.pin || keep.is_some() =>
            {
                Err(CallError::Skipped)
            }
            Call::Put { sizes, .. } => sizes.iter().try_for_each(storable),
            Call::ReadPrefix { locations, capacities, .. } if locations.len() != capacities.len() => {
                Err(CallError::Counts { keys: locations.len(), buffers: capacities.len() })
            }
            Call::ReadPrefix { locations, capacities, .. } => {
                for (index, (location, &buffer)) in locations.iter().zip(capacities).enumerate() {
                    if buffer != location.size {
                        return Err(CallError::BufferSize { index, buffer, object: location.size });
                    }
                }
                Ok(())
            }
            Call::Read { location, capacity, .. } if *capacity < location.size => {
                Err(CallError::BufferSize { index: 0, buffer: *capacity, object: location.size })
            }
            Call::Read { location, .. } if usize::from(location.place) >= MAX_RUN_BLOCKS => {
                Err(CallError::Refused(format!("no run has a block {}", location.place)))
            }
            Call::Read { location, .. } => storable(&location.size),
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PutOptions {
    /// How many copies, each on a different host. A put is saved when all are durable.
    pub copies: u8,
    /// How long the object may live, rounded up to whole seconds.
    pub ttl: Option<Duration>,
    /// Asks eviction to spare the object, within the cluster's bound on pins.
    pub pin: bool,
    /// The key space under which the object is counted and purged. By default, the one that its client has named.
    pub key_space: Option<kvkeep_protocol::key_spaces::KeySpaceTag>,
}

impl Default for PutOptions {
    fn default() -> Self {
        Self { copies: 1, ttl: None, pin: false, key_space: None }
    }
}

/// Where one object was. It may be held for any time, and never reads as another object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location {
    /// Only a client of this cluster can read it.
    pub cluster: Option<ClusterId>,
    pub key: KeyDigest,
    pub object: ObjectId,
    pub size: u64,
    /// Among the blocks that share the object.
    pub place: u16,
    /// Whether other blocks share the object.
    pub is_packed: bool,
    pub copies: Vec<CopyAt>,
    /// If the object is encrypted. Whoever holds the location can read it.
    pub secret: Option<Secret>,
}

impl Location {
    pub(crate) fn is_followed_by(&self, next: &Self) -> bool {
        (self.object, self.size, self.place.checked_add(1)) == (next.object, next.size, Some(next.place))
    }

    /// This block, and so many after it in its run, with no copy to read.
    pub(crate) fn with_next(&self, more: usize) -> Stored {
        let (&Self { object, size, place, is_packed, .. }, copies) = (self, Vec::new());
        Stored {
            object,
            size,
            first: place,
            count: 1 + more as u16,
            copies,
            has_hidden_copies: false,
            is_packed,
            slow_copies: 0,
        }
    }

    pub fn blocks(&self) -> Blocks {
        Blocks { first: self.place, ..self.identity().into() }
    }

    /// As servers know it.
    pub fn identity(&self) -> Identity {
        let size = if self.secret.is_some() { encryption::stored_size(self.size) } else { self.size };
        Identity { key: self.key, object: self.object, size }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// One for each buffer, or for each key of a call without buffers.
    Answers(Vec<Answer>),
    /// The end of a [`Call::Locate`] that hit.
    Located(Location),
    /// For each key, its object, or why there is none.
    Identified(Vec<Result<Location, Answer>>),
    /// `None` if there is only one group.
    Chosen(Option<Chosen>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Status {
    /// Every copy is durable and the record is committed.
    Saved,
    /// The key keeps its earlier bytes.
    Exists,
    /// Another put of this key is under way.
    Busy,
    /// Not stored, to stay within a disk's write budget, because links or disks are full of likelier blocks, or as the
    /// tail of a prompt larger than the cache. With a keep, not kept, though it may be stored.
    Declined,
    Hit,
    Miss,
    Removed,
    /// No answer could be had. A put or a remove may or may not have taken effect.
    Unavailable,
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_uppercase())
    }
}

/// What became of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Answer {
    pub status: Status,
    /// The object's size on a hit, and otherwise zero.
    pub size: u64,
    /// Why, if the status is [`Status::Unavailable`], or a keep or a save behind a gap was [`Status::Declined`].
    pub cause: Option<Cause>,
}

impl Answer {
    pub fn hit(size: u64) -> Self {
        Self { size, ..Status::Hit.into() }
    }

    pub fn is_hit(&self) -> bool {
        self.status == Status::Hit
    }
}

impl From<Status> for Answer {
    fn from(status: Status) -> Self {
        Self { status, size: 0, cause: None }
    }
}

impl From<Cause> for Answer {
    fn from(cause: Cause) -> Self {
        let status = if matches!(cause, Cause::NotKept(_) | Cause::NotWritten | Cause::ParentGone) {
            Status::Declined
        } else {
            Status::Unavailable
        };
        Self { status, size: 0, cause: Some(cause) }
    }
}

/// Where an object's bytes come from, nearest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[non_exhaustive]
pub enum Origin {
    /// This machine's local cache.
    Local = 1,
    /// Another worker's local cache. Only a read can tell, since it is a busy node that names peers.
    Peer,
    /// Also what came through the local cache while another worker was fetching it, as that took the network's time.
    Node,
}

/// Why a key was unavailable, or was not kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Cause {
    #[error("no primary answered before the deadline")]
    NoPrimary,
    #[error(
        "the masters are not of the cluster that the settings name, or that cluster is pending: the log says which"
    )]
    Disputed,
    #[error("it was found in another cluster than the one that the client now uses")]
    OtherCluster,
    #[error("the settings list no such group, or it is pending or retired")]
    NoGroup,
    #[error("no disk for it was open, or had room, for as long as the call could wait")]
    NotReady,
    #[error("it is held only on disks that are offline")]
    Offline,
    #[error("the transfer did not finish in time")]
    Slow,
    #[error("the node could not be reached")]
    Unreachable,
    #[error(transparent)]
    Node(Refusal),
    #[error(transparent)]
    NoRoom(NoRoom),
    #[error(transparent)]
    NotKept(NotKept),
    #[error("the cache had no room or no time to write it")]
    NotWritten,
    #[error("the block before it is no longer stored")]
    ParentGone,
    #[error("it was written, but an earlier block of its prompt was then declined")]
    BehindGap,
    #[error("the answer to the commit was lost, as when the primary or the way to it changes")]
    CommitLost,
    #[error("too few nodes are up to witness that the key's earlier value is gone")]
    NoWitness,
    #[error("the key was given another value during the read")]
    Replaced,
    #[error("its buffer has the wrong size, which was learned only after other buffers had been written")]
    DoesNotFit,
    #[error("the buffer changed while it was being saved")]
    Changed,
    #[error("its load had been closed, or had ended at an earlier block")]
    Ended,
    #[error("the call was cancelled")]
    Cancelled,
    #[error("the client and the masters run different releases, and one lacks what this needs: the log names it")]
    Unsupported,
}

/// The caller's mistake.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error("{keys} keys do not go with {buffers} buffers")]
    Counts { keys: usize, buffers: usize },
    #[error("an object must be 1 to {MAX_OBJECT_BYTES} bytes, and this one is {0}")]
    ObjectSize(u64),
    #[error("an encrypted object must be 1 to {MAX_ENCRYPTED_BYTES} bytes, and this one is {0}")]
    EncryptedSize(u64),
    #[error("buffer {index} is {buffer} bytes, but its object is {object}")]
    BufferSize { index: usize, buffer: u64, object: u64 },
    #[error("copies must be 1 to {MAX_COPIES}")]
    Copies,
    #[error("keep must be more than zero, and at most {} seconds", MAX_KEEP.as_secs())]
    Keep,
    #[error("a save with keep needs the buffer of its last block, whose status is its answer")]
    KeepWithoutBuffer,
    #[error("a save that has skipped keys must name the one before its first buffer, and cannot pin or keep")]
    Skipped,
    #[error("{0}")]
    Credential(String),
    #[error("the cluster refused the request: {0}")]
    Refused(String),
}
