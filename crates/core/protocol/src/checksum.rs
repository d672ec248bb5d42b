//! Chunk checksums. Each is bound to a key, an object and a position, so an intact chunk of anything else fails.

use borsh::{BorshDeserialize, BorshSerialize};
use twox_hash::XxHash3_64;

use crate::{KeyDigest, ObjectId, wire::Wire};

/// What a body is. The writer, the node and the reader each check chunks against their own copy of this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Wire)]
pub struct Identity {
    pub key: KeyDigest,
    pub object: ObjectId,
    pub size: u64,
}

impl Identity {
    pub fn checksum(&self, index: u32, chunk: &[u8]) -> u64 {
        let mut binding = [0; 44];
        binding[..16].copy_from_slice(&self.key.0);
        binding[16..32].copy_from_slice(&self.object.0);
        binding[32..40].copy_from_slice(&self.size.to_le_bytes());
        binding[40..].copy_from_slice(&index.to_le_bytes());
        XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(&binding), chunk)
    }
}
