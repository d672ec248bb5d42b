//! What clients that encrypt hand to nodes and local caches. Nothing else ever writes a body, so nothing else can rest there.

use std::collections::BTreeMap;

use kvkeep_catalog::Name;
use kvkeep_client_core::encryption;
use kvkeep_protocol::{Blocks, ObjectId, probe};

use super::{Oracle, Promise};

/// Fewer bytes than this may be equal by chance.
const TELLING_BYTES: usize = 8;

/// The first stored bytes of every chunk, by the block and object that its key comes from, and by its nonce.
#[derive(Default)]
pub(super) struct Sealed(BTreeMap<(Name, ObjectId), BTreeMap<[u8; 12], u64>>);

impl Sealed {
    pub fn starts(&self, name: Name, object: ObjectId) -> impl Iterator<Item = u64> {
        self.0.get(&(name, object)).into_iter().flat_map(|chunks| chunks.values().copied())
    }
}

impl Oracle {
    /// A client has encrypted a chunk.
    pub fn sealed(&mut self, name: Name, object: ObjectId, encoded: &[u8], stored: &[u8]) {
        let (ciphertext, nonce, _) = encryption::parts(stored).expect("it has a nonce and a tag");
        let mut words = encoded.chunks_exact(TELLING_BYTES).zip(ciphertext.chunks_exact(TELLING_BYTES));
        self.require(words.all(|(plain, sealed)| plain != sealed), Promise::Private, || {
            format!("bytes of {name:?} left the client in the clear")
        });
        let start = u64::from_le_bytes(*stored.first_chunk().expect("a nonce is longer"));
        let earlier = self.sealed.0.entry((name, object)).or_default().insert(nonce, start);
        self.require(earlier.is_none(), Promise::Private, || format!("a nonce of {name:?} was used twice in {object}"));
        probe::reached("oracle: a chunk was encrypted");
    }

    /// Whether this is an encrypted chunk of one of the run's blocks that were not asked for.
    pub(super) fn is_sealed_for_another(&self, asked: &Blocks, stored: &[u8]) -> bool {
        let others = self.runs[&asked.object].iter().filter(|value| !asked.keys.contains(&value.name.key));
        let mut others = others.filter_map(|value| self.sealed.0.get(&(value.name, asked.object)));
        encryption::parts(stored).is_some_and(|(_, nonce, _)| others.any(|chunks| chunks.contains_key(&nonce)))
    }
}
