//! An independent secret for each purpose, so that what one use gives away tells nothing about another.

pub(crate) fn derive<const BYTES: usize>(seed: &[u8; 32], purpose: &str) -> [u8; BYTES] {
    *blake3::keyed_hash(seed, purpose.as_bytes()).as_bytes().first_chunk().expect("no secret is over 32 bytes")
}

pub(crate) fn derive_word(seed: &[u8; 32], purpose: &str) -> u64 {
    u64::from_le_bytes(derive(seed, purpose))
}
