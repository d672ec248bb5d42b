//! Encryption at rest. Servers see only a key's digest, so the key itself protects the body. See journal/encryption-at-rest.md.
//!
//! An encrypted block is stored as an ordinary block that is a little longer, under a digest of another key space. So only
//! the edge of the client knows of it: the [`Machine`](crate::Machine), servers, local caches and peers deal in stored sizes.
//!
//! ```text
//! a stored chunk   AES-256-GCM of up to PLAIN_CHUNK_BYTES, compressed or not | nonce | tag | zeros
//! ```
//!
//! The zeros are only in an uncompressed copy, whose chunks must all be full.
//!
//! - The secret is bytes 0 to 31 of the key's BLAKE3 hash, keyed for the tenant. The digest is bytes 32 to 47.
//! - The cipher's key is the object id's BLAKE3 hash under the secret.
//! - The nonce is 12 random bytes from the kernel, drawn whenever a chunk is sent.
//! - The associated data is the chunk's number and the block's stored size.
//! - The tag has 16 bytes. It is checked before any of the chunk reaches the caller.

use std::fmt;

use kvkeep_aes::{Key, NONCE_BYTES, Nonce, TAG_BYTES, Tag};
use kvkeep_protocol::{
    Blocks, ChunkPlace, KeyDigest, TenantId,
    data::Refusal,
    limits::{CHUNK_BYTES, MAX_OBJECT_BYTES},
    probe::{self, Guard},
};

use crate::{Answer, Call, CallError, Failure, Location, Outcome};

/// What encryption adds to a chunk.
pub(crate) const TRAILER_BYTES: usize = NONCE_BYTES + TAG_BYTES;
/// The caller's bytes in a full chunk. Each chunk must begin on one of the codec's groups, which are up to 64 values of 4 bytes.
const PLAIN_CHUNK_BYTES: usize = CHUNK_BYTES - 256;

pub const MAX_ENCRYPTED_BYTES: u64 = MAX_OBJECT_BYTES / CHUNK_BYTES as u64 * PLAIN_CHUNK_BYTES as u64;

/// The size that servers see of an encrypted block. It rises with the caller's, so sizes compare the same either way.
pub fn stored_size(plain: u64) -> u64 {
    let full_chunks = plain.saturating_sub(1) / PLAIN_CHUNK_BYTES as u64;
    plain.saturating_add(full_chunks * (CHUNK_BYTES - PLAIN_CHUNK_BYTES) as u64 + TRAILER_BYTES as u64)
}

fn plain_size(stored: u64) -> u64 {
    let (full_chunks, rest) = (stored / CHUNK_BYTES as u64, stored as usize % CHUNK_BYTES);
    full_chunks * PLAIN_CHUNK_BYTES as u64 + ciphertext_bytes(rest) as u64
}

fn ciphertext_bytes(stored_chunk: usize) -> usize {
    stored_chunk.saturating_sub(TRAILER_BYTES).min(PLAIN_CHUNK_BYTES)
}

/// Where a chunk of an encrypted block lies in the caller's buffer.
pub fn plain_place(stored: ChunkPlace) -> ChunkPlace {
    let start = stored.index as usize * PLAIN_CHUNK_BYTES;
    ChunkPlace { bytes: start..start + ciphertext_bytes(stored.bytes.len()), ..stored }
}

/// One tenant's key space of encrypted objects.
#[derive(Clone, Copy)]
pub struct EncryptedKeys([u8; 32]);

impl EncryptedKeys {
    pub fn of(tenant: TenantId) -> Self {
        Self(blake3::derive_key("kvkeep encrypted keys 1", &tenant.0))
    }

    /// The digest that servers see, and the secret. They are disjoint parts of one hash, so neither says anything of the other.
    pub fn derive(&self, key: &[u8]) -> (KeyDigest, Secret) {
        let mut hash = [[0; 16]; 3];
        blake3::Hasher::new_keyed(&self.0).update(key).finalize_xof().fill(hash.as_flattened_mut());
        (KeyDigest(hash[2]), Secret(*hash.as_flattened().first_chunk().expect("the hash is longer")))
    }
}

/// What opens the bodies of one key. Nothing prints it, or gives its bytes.
#[derive(Clone, PartialEq, Eq)]
pub struct Secret([u8; 32]);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

impl Secret {
    /// The key binds a chunk to its block and object, and the associated data to its place and its block's size.
    fn cipher(&self, blocks: &Blocks, place: &ChunkPlace) -> (Key, [u8; 16]) {
        let key = Key::new(blake3::keyed_hash(&self.0, &blocks.object.0).as_bytes());
        let position = u128::from(blocks.block_size) << 64 | u128::from(place.index);
        (key, position.to_le_bytes())
    }

    /// Encrypts the first `length` bytes of `staging`, which are an encoded chunk, and gives its stored length.
    ///
    /// `nonce` must be drawn at random for each call. The same chunk is sealed again for each copy, and the caller may have
    /// changed it by then.
    pub fn seal(
        &self,
        (blocks, place): (&Blocks, &ChunkPlace),
        is_compressed: bool,
        nonce: Nonce,
        staging: &mut [u8],
        length: usize,
    ) -> usize {
        let nonce = if probe::broken(Guard::FreshNonces) { [0; _] } else { nonce };
        let stored = if is_compressed { length + TRAILER_BYTES } else { place.bytes.len() };
        let (encoded, trailer) = staging[..stored].split_at_mut(length);
        let (key, position) = self.cipher(blocks, place);
        let tag = key.seal_in_place(nonce, &position, encoded);
        trailer[..NONCE_BYTES].copy_from_slice(&nonce);
        trailer[NONCE_BYTES..TRAILER_BYTES].copy_from_slice(&tag);
        trailer[TRAILER_BYTES..].fill(0);
        stored
    }

    /// Decrypts a stored chunk into `staging`, and gives the encoded chunk there if its tag is right.
    pub fn open<'a>(
        &self,
        (blocks, place): (&Blocks, &ChunkPlace),
        stored: &[u8],
        staging: &'a mut [u8],
    ) -> Result<&'a [u8], Failure> {
        let opened = parts(stored).and_then(|(ciphertext, nonce, tag)| {
            let ((key, position), encoded) = (self.cipher(blocks, place), &mut staging[..ciphertext.len()]);
            let checked = key.open(nonce, &position, ciphertext, tag, encoded);
            (checked.is_ok() || probe::broken(Guard::TagChecked)).then_some(&*encoded)
        });
        opened.ok_or_else(|| {
            probe::reached("client: a chunk failed its tag");
            metrics::counter!("kvkeep_client_checksum_failures_total").increment(1);
            Failure::Refused(Refusal::Corrupt)
        })
    }
}

/// A stored chunk's ciphertext, nonce and tag.
pub fn parts(stored: &[u8]) -> Option<(&[u8], Nonce, &Tag)> {
    let (ciphertext, trailer) = stored.split_at(ciphertext_bytes(stored.len()));
    Some((ciphertext, *trailer.first_chunk()?, trailer[NONCE_BYTES..].first_chunk()?))
}

impl Call {
    /// A call on encrypted objects, in the sizes that they are stored in.
    pub fn encrypted(mut self) -> Result<Self, CallError> {
        self.check()?;
        let (sizes, locations): (&mut [u64], &mut [Location]) = match &mut self {
            Call::Put { sizes, .. } => match sizes.iter().find(|&&size| size > MAX_ENCRYPTED_BYTES) {
                Some(&size) => return Err(CallError::EncryptedSize(size)),
                None => (sizes, &mut []),
            },
            Call::Get { capacities, .. } => (capacities, &mut []),
            Call::ReadPrefix { locations, capacities, .. } => (capacities, locations),
            Call::Read { location, capacity, .. } => (std::slice::from_mut(capacity), std::slice::from_mut(location)),
            Call::Exists { .. }
            | Call::Identify { .. }
            | Call::Sizes { .. }
            | Call::LocatePrefix { .. }
            | Call::Prefetch { .. }
            | Call::Locate { .. }
            | Call::Choose(_)
            | Call::Remove { .. } => (&mut [], &mut []),
        };
        sizes.iter_mut().for_each(|size| *size = stored_size(*size));
        for location in locations {
            (location.size, location.secret) = (stored_size(location.size), None);
        }
        Ok(self)
    }
}

/// The end of a [`Call::encrypted`], in the caller's sizes. `secrets` are those of its keys, and go into its locations.
pub fn decrypted(result: Result<Outcome, CallError>, secrets: Vec<Secret>) -> Result<Outcome, CallError> {
    let mut secrets = secrets.into_iter();
    let located = |stored: Location, secret| Location { size: plain_size(stored.size), secret, ..stored };
    match result {
        Ok(Outcome::Answers(answers)) => {
            let plain = |answer: Answer| Answer { size: plain_size(answer.size), ..answer };
            Ok(Outcome::Answers(answers.into_iter().map(plain).collect()))
        }
        Ok(Outcome::Located(stored)) => Ok(Outcome::Located(located(stored, secrets.next()))),
        Ok(Outcome::Identified(found)) => {
            let plain = |(found, secret): (Result<_, _>, _)| found.map(|stored| located(stored, Some(secret)));
            Ok(Outcome::Identified(found.into_iter().zip(secrets).map(plain).collect()))
        }
        Err(CallError::BufferSize { index, buffer, object }) => {
            Err(CallError::BufferSize { index, buffer: plain_size(buffer), object: plain_size(object) })
        }
        Ok(Outcome::Chosen(_)) | Err(_) => result,
    }
}
