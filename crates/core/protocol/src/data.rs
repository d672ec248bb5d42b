//! The data path, between a client and a node. A connection answers its requests in order.
//!
//! A read is a [`DataRequest::Read`] frame. For each chunk the node sends a [`ChunkHeader`] and the chunk, and a
//! refusal in place of a header ends the reply.
//!
//! A write is a [`DataRequest::Write`] frame, then a header and a chunk for every chunk. The node answers with a
//! [`WriteReply`] frame. If it refuses, it may answer early and close the connection.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Address, Extent, ExtentGeneration, Identity, MountGeneration, NamespaceId, TenantId};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DataRequest {
    Read(Read),
    Write(Write),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Read {
    pub namespace: NamespaceId,
    pub identity: Identity,
    pub generation: ExtentGeneration,
    pub first_chunk: u32,
    pub chunks: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Write {
    pub identity: Identity,
    pub grant: Grant,
}

pub type WriteReply = Result<(), Refusal>;

/// The primary's permission to write one copy, once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    pub namespace: NamespaceId,
    pub address: Address,
    pub mount: MountGeneration,
    /// Holds the epoch that it was granted in.
    pub generation: ExtentGeneration,
    /// Their lengths add up to the footprint that was asked for.
    pub extents: Vec<Extent>,
    /// From [`GrantKey::seal`], so that a client can neither forge nor alter a grant.
    pub seal: [u8; 16],
    /// Higher for an object that is likelier to be read again. A hint, which the seal does not cover.
    pub priority: u8,
}

/// A secret that the primary shares with one node in its fence.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GrantKey(pub [u8; 32]);

impl std::fmt::Debug for GrantKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("GrantKey(..)")
    }
}

impl GrantKey {
    /// Covers everything in the grant but its address, its priority and the seal itself.
    pub fn seal(&self, tenant: TenantId, identity: &Identity, grant: &Grant) -> [u8; 16] {
        let mut message = smallvec::SmallVec::<[u8; 128]>::new();
        let sealed = (tenant, identity, grant.namespace, grant.mount, grant.generation, &grant.extents);
        sealed.serialize(&mut message).expect("writing to memory cannot fail");
        let mut seal = [0; 16];
        seal.copy_from_slice(&blake3::keyed_hash(&self.0, &message).as_bytes()[..16]);
        seal
    }

    pub fn accepts(&self, tenant: TenantId, identity: &Identity, grant: &Grant) -> bool {
        u128::from_le_bytes(self.seal(tenant, identity, grant)) == u128::from_le_bytes(grant.seal)
    }
}

/// Why a node did not read or write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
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
    #[error("the node is shedding load")]
    Overloaded,
    #[error("the disk failed")]
    DiskFailed,
    #[error("the node does not export this namespace")]
    UnknownNamespace,
    #[error("the request is malformed")]
    Malformed,
}

/// Goes before each chunk: the chunk's checksum, or why there is no chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChunkHeader(pub Result<u64, Refusal>);

impl ChunkHeader {
    pub const BYTES: usize = 9;

    pub fn encode(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        self.0.serialize(&mut &mut bytes[..]).expect("a header fits");
        bytes
    }

    pub fn decode(bytes: [u8; Self::BYTES]) -> Self {
        Self(BorshDeserialize::deserialize(&mut &bytes[..]).unwrap_or(Err(Refusal::Malformed)))
    }
}
