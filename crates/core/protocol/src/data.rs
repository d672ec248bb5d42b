//! The data path, between a client and a node.
//!
//! A **session** is the connections, or lanes, of one client to one node, and carries many transfers at once. Chunks
//! may take any lane, and every other message takes lane 0. The loss of one lane ends the session.
//!
//! ```text
//! read    client: Begin ─▶ node, at its turn: Chunk, on any lanes ─▶ client: End
//! write   client: Begin ─▶ node, at its turn: Credit ─▶ client: Chunk, in order on one lane ─▶ node, once durable: Ended
//! ```
//!
//! A large write may go in [`Part`]s instead, each in order on a lane of its own.
//!
//! A transfer moves a range of one run's [`Blocks`], and a read may ask for only [some of their chunks](Begin::range).
//! Either end may end a transfer early, and the other ignores whatever more it hears of it.
//!
//! A busy node may answer a read with [`FromNode::Referred`], which names **peers**: workers that have the object in their
//! local caches. A peer serves it as a node would, over a session of its own.

use std::{hash::Hasher, ops::Range, time::Duration};

use siphasher::sip128::{Hasher128, SipHasher24};

use crate::{
    Address, Blocks, Extent, ExtentGeneration, Few, MountGeneration, NamespaceId, ObjectId, RackId, TenantId,
    limits::{CHUNK_BYTES, MAX_OBJECT_BYTES},
    wire::{self, Reader, Wire, Writer},
};

/// The most peers that a node remembers and names for one object.
pub const MAX_PEERS: usize = 4;

/// Chosen by the client, and never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Wire)]
pub struct TransferId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
#[wire(ignore_unknown)]
pub enum ToNode {
    /// The first message of every lane. A peer's lanes that give the same random number are one session.
    Join {
        session: u128,
        lane: u8,
    },
    /// From now on, chunks of reads may take this many lanes, from lane 0 up. At first they take one.
    Width(u8),
    Begin(Begin),
    /// Its bytes follow the frame.
    Chunk(ChunkHeader),
    /// The client has all of this read, or no longer wants this transfer.
    End(TransferId),
    /// Asks for a [`FromNode::Pong`] on the same lane. [`PING_PADDING`] follows the frame.
    Ping,
    Holders(HolderNews),
    /// Sent only if the write's [credit](FromNode::Credit) allowed it.
    Part(Part),
    /// Answers [`FromNode::AreYouThere`]. Only a client that has sent it once unasked is asked.
    Here,
}

/// Says that the next chunks of a write on this lane are these. A write that has parts has each of its chunks in exactly one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct Part {
    pub transfer: TransferId,
    pub first: u32,
    pub count: u32,
    /// The sum of the lengths of the chunks before `first`, as they are stored.
    pub at: u64,
}

/// A [`ToNode`] as a node reads it. A transfer that only a later release knows is refused, and the session goes on.
pub enum Incoming {
    Known(ToNode),
    UnknownBegin(TransferId, String),
}

impl Wire for Incoming {
    const SHAPE: wire::Shape = ToNode::SHAPE;

    fn write_to(&self, _: &mut Writer) {
        unreachable!("it is only read")
    }

    fn read_from(input: &mut Reader) -> wire::Result<Self> {
        let read = |input: &mut Reader| ToNode::read_from(input).map(Self::Known);
        match begun(&mut input.clone()) {
            Some(id) => input.known_or(read, |why| Self::UnknownBegin(id, why)),
            None => read(input),
        }
    }
}

/// The transfer's id, if this is a [`ToNode::Begin`].
fn begun(message: &mut Reader) -> Option<TransferId> {
    const BEGIN: u8 = 2;
    message.kind().ok()?;
    message.integer().ok().filter(|tag: &u8| *tag == BEGIN)?;
    message.array().and_then(|_| TransferId::read_from(message)).ok()
}

/// What a client has learnt of the local caches that hold some blocks of one of the node's objects.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct HolderNews {
    pub object: ObjectId,
    /// The place in the run of the first of the blocks.
    pub first: u16,
    pub count: u16,
    /// Where they are served. The likeliest to keep the object comes first.
    pub holding: Vec<Holder>,
    /// Peers that were asked for it in vain.
    pub gone: Vec<Address>,
}

/// A worker that serves its local cache.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct Holder {
    pub address: Address,
    /// Only the holder itself says.
    pub rack: RackId,
}

impl From<Address> for Holder {
    fn from(address: Address) -> Self {
        Self { address, rack: RackId::NONE }
    }
}

impl HolderNews {
    pub fn new(blocks: &Blocks, holding: Vec<Holder>, gone: Vec<Address>) -> Self {
        Self { object: blocks.object, first: blocks.first, count: blocks.count() as u16, holding, gone }
    }

    /// A node keeps these addresses and passes them on, so it takes only a few, and only real ones.
    pub fn is_well_formed(&self) -> bool {
        let is_address =
            |Holder { address, .. }: &Holder| address.as_str().parse().is_ok_and(|parsed: Address| parsed == *address);
        self.holding.len() <= MAX_PEERS && self.gone.len() <= MAX_PEERS && self.holding.iter().all(is_address)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
#[wire(ignore_unknown)]
pub enum FromNode {
    /// Its bytes follow the frame.
    Chunk(ChunkHeader),
    /// The client may now send this write's chunks. The flag says that it may send them in [`Part`]s.
    Credit(TransferId, #[wire(added)] bool),
    /// This large read has to wait, so its client may prefer another copy. Sent at once, if the node knows its own speed.
    Queued(TransferId, Backlog),
    /// A write is durable, or any transfer is refused.
    Ended(TransferId, WriteReply),
    /// Sent at each [`TRANSFER_TICK`](crate::limits::TRANSFER_TICK) while the session has transfers, so that its client
    /// can tell a busy node from a dead one. While all of them wait for their turns, it is sent at every other tick.
    Alive {
        /// Whether any bytes have come from the client since the last tick, or the node itself is holding them up.
        has_heard: bool,
    },
    /// [`PING_PADDING`] follows the frame.
    Pong,
    /// Ends a read that [may be referred](Begin::may_refer). With how long it would have waited here.
    Referred(TransferId, Backlog, Vec<Holder>),
    /// Follows `Alive` while all of the session's transfers wait. A client that does not answer gets no turn until it does.
    AreYouThere,
}

/// The reads that a drive or its node's link has yet to serve, whichever will take longer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct Backlog {
    /// Until the last of them is done.
    pub micros: u32,
    /// The part of that for the read that this answers.
    pub own_micros: u32,
}

impl Backlog {
    /// Whether the read should move to where it would wait for this long. The gain must exceed the read's own time, or
    /// readers would chase each other between servers that are about as busy.
    pub fn is_worse_than(self, wait: Duration) -> bool {
        let [here, own] = [self.micros, self.own_micros].map(|micros| Duration::from_micros(micros.into()));
        wait + 2 * own < here
    }
}

/// More than a jumbo frame holds. A path that drops large packets passes every other short message, and so looks well.
pub const PING_PADDING: &[u8] = &[0; 9216];

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct Begin {
    pub id: TransferId,
    /// The transfers of one call are admitted together.
    pub call: u64,
    /// The bytes before this object in its call. A head goes before its tail, and a short call passes a long one.
    ///
    /// The transfer is due after [`time_for`](crate::time_for) them. So a caller that knows when it is due gives the bytes for that time.
    pub bytes_ahead: u64,
    /// Until the transfer is of no more use.
    pub time_left_ms: u32,
    /// A busy node may name peers instead of serving this read. It then does not check that it has the object.
    pub may_refer: bool,
    pub request: DataRequest,
    /// A read of one block may ask for only these of its chunks. They keep their numbers, and so their checksums.
    #[wire(required)]
    pub range: Option<ChunkRange>,
}

/// The chunks from `start` up to, and not including, `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct ChunkRange {
    pub start: u32,
    pub end: u32,
}

impl Begin {
    /// The time left of a node's read for a copy that nobody waits for. It yields to loads.
    pub const IN_BACKGROUND: u32 = u32::MAX;

    /// Check this of any that another process has sent, before the methods below are used.
    pub fn has_valid_range(&self) -> bool {
        let (blocks, is_write) = (self.request.blocks(), matches!(self.request, DataRequest::Write(_)));
        self.range.is_none_or(|ChunkRange { start, end }| {
            !is_write && blocks.count() == 1 && blocks.is_valid() && start < end && end <= blocks.chunks()
        })
    }

    /// The chunks that it moves.
    pub fn chunks(&self) -> Range<u32> {
        self.range.map_or_else(|| 0..self.request.blocks().chunks(), |range| range.start..range.end)
    }

    /// How many bytes of its blocks it moves.
    pub fn bytes(&self) -> u64 {
        let all = self.request.blocks().bytes();
        self.range.map_or(all, |range| range.bytes(all).end - range.bytes(all).start)
    }
}

impl ChunkRange {
    /// Where it lies in a block of this size.
    pub fn bytes(self, block_size: u64) -> Range<u64> {
        let offset = |chunk: u32| block_size.min(u64::from(chunk) * CHUNK_BYTES as u64);
        offset(self.start)..offset(self.end)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub enum DataRequest {
    Read(Read),
    Write(Write),
    /// A read from a peer's local cache.
    Cached(Blocks),
}

impl DataRequest {
    pub fn blocks(&self) -> &Blocks {
        match self {
            Self::Read(Read { blocks, .. }) | Self::Write(Write { blocks, .. }) | Self::Cached(blocks) => blocks,
        }
    }

    pub fn priority(&self) -> u8 {
        if let Self::Write(write) = self { write.grant.priority } else { 0 }
    }

    pub fn namespace(&self) -> Option<NamespaceId> {
        match self {
            Self::Read(read) => Some(read.namespace),
            Self::Write(write) => Some(write.grant.namespace),
            Self::Cached(_) => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct Read {
    pub namespace: NamespaceId,
    pub blocks: Blocks,
    pub generation: ExtentGeneration,
}

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct Write {
    /// The whole run.
    pub blocks: Blocks,
    pub grant: Grant,
}

impl Write {
    pub fn is_compressed(&self) -> bool {
        self.grant.footprint() < self.blocks.shape().footprint()
    }
}

pub type WriteReply = Result<(), Refusal>;

/// The primary's permission to write one copy, once.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct Grant {
    pub namespace: NamespaceId,
    pub address: Address,
    pub mount: MountGeneration,
    /// Holds the epoch that it was granted in.
    pub generation: ExtentGeneration,
    /// Their lengths add up to the footprint that was asked for.
    pub extents: Few<Extent>,
    /// How far the log had committed, in that epoch. The node stores this with the write, and so becomes a witness of
    /// whatever removed the key's earlier value.
    pub committed: u64,
    /// The masters' signature of that point in history.
    pub mark_signature: u64,
    /// From [`GrantKey::seal`], so that a client can neither forge nor alter a grant.
    pub seal: [u8; 16],
    /// Higher for an object that is likelier to be read again. A hint, which the seal does not cover.
    pub priority: u8,
}

impl Grant {
    pub fn footprint(&self) -> u64 {
        // A node asks before it has checked the seal.
        self.extents.iter().fold(0, |sum: u64, extent| sum.saturating_add(extent.length)).min(2 * MAX_OBJECT_BYTES)
    }
}

/// A secret that the primary shares with one node in its fence.
#[derive(Clone, Copy, PartialEq, Eq, Wire)]
pub struct GrantKey(pub [u8; 16]);

impl std::fmt::Debug for GrantKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("GrantKey(..)")
    }
}

impl GrantKey {
    /// SipHash-2-4 of everything in the grant but its address, its priority and the seal itself.
    pub fn seal(&self, tenant: TenantId, blocks: &Blocks, grant: &Grant) -> [u8; 16] {
        let ids = [tenant.0, blocks.object.0, grant.namespace.0];
        let places = u64::from(blocks.first) << 32 | blocks.count() as u64;
        let numbers =
            [blocks.block_size, places, grant.mount.0, grant.generation.0, grant.committed, grant.mark_signature];
        let mut hasher = SipHasher24::new_with_key(&self.0);
        hasher.write(ids.as_flattened());
        hasher.write(numbers.map(u64::to_le_bytes).as_flattened());
        blocks.keys.iter().for_each(|key| hasher.write(&key.0));
        for extent in &grant.extents {
            hasher.write([extent.offset, extent.length].map(u64::to_le_bytes).as_flattened());
        }
        hasher.finish128().as_bytes()
    }

    pub fn accepts(&self, tenant: TenantId, blocks: &Blocks, grant: &Grant) -> bool {
        u128::from_le_bytes(self.seal(tenant, blocks, grant)) == u128::from_le_bytes(grant.seal)
    }
}

/// Why a node did not read or write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire, thiserror::Error)]
pub enum Refusal {
    /// A miss. Another tenant's object looks the same.
    #[error("the node does not hold this object")]
    Absent,
    /// A miss.
    #[error("a chunk failed its checksum")]
    Corrupt,
    /// Ask again shortly.
    #[error("the namespace is not open")]
    NotOpen,
    /// Reserve again.
    #[error("the grant is stale or forged")]
    Fenced,
    #[error("the node could not finish the transfer in time")]
    Overloaded,
    #[error("the disk failed")]
    DiskFailed,
    #[error("the node does not export this namespace")]
    UnknownNamespace,
    #[error("the request is malformed")]
    Malformed,
    #[wire(unknown)]
    #[error("the node runs another release, and does not know the request or gave an unknown reason")]
    Unsupported,
}

/// Goes before a chunk, which travels as it is stored: compressed if it is shorter than its part of the object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct ChunkHeader {
    pub transfer: TransferId,
    /// Counted from the first block of the transfer.
    pub index: u32,
    pub length: u32,
    /// [`Blocks::checksum`] of the bytes that follow.
    pub checksum: u64,
}

impl ChunkHeader {
    pub fn new(transfer: TransferId, blocks: &Blocks, index: u32, stored: &[u8]) -> Self {
        Self { transfer, index, length: stored.len() as u32, checksum: blocks.checksum(index, stored) }
    }
}
