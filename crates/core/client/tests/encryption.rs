//! The format of an encrypted chunk, and what it is bound to.

use kvkeep_client_core::encryption::{EncryptedKeys, MAX_ENCRYPTED_BYTES, Secret, plain_place, stored_size};
use kvkeep_protocol::{
    Blocks, Identity, KeyDigest, Shape, TenantId,
    limits::{CHUNK_BYTES, MAX_OBJECT_BYTES},
};

fn derive(tenant: &str, key: &str) -> (KeyDigest, Secret) {
    EncryptedKeys::of(TenantId::of(tenant)).derive(key.as_bytes())
}

fn sealed() -> (Secret, Blocks, Vec<u8>) {
    let (key, secret) = derive("acme", "key");
    let blocks = Blocks::from(Identity { key, object: 7.into(), size: stored_size(1 << 20) });
    let mut staging = [&b"state"[..], &[0xAA; 100]].concat();
    let length = secret.seal((&blocks, &blocks.shape().chunk(1)), true, [9; _], &mut staging, 5);
    staging.truncate(length);
    (secret, blocks, staging)
}

fn opens(secret: &Secret, blocks: &Blocks, index: u32, stored: &[u8]) -> bool {
    secret.open((blocks, &blocks.shape().chunk(index)), stored, &mut [0; 100]).is_ok()
}

/// These were computed apart from this code, with Python's `blake3` and `cryptography`. If they change, stored objects are lost.
#[test]
fn the_digest_and_the_stored_bytes_are_those_of_the_last_release() {
    let (_, blocks, stored) = sealed();
    assert_eq!(blocks.keys[0].to_string(), "4f1e99868e9c85d27accbf846723d0aa");
    assert_eq!(
        String::from_iter(stored.iter().map(|byte| format!("{byte:02x}"))),
        "eeac7dcab2090909090909090909090909972f22fb866d329f9a5f1ca2db540724"
    );
}

#[test]
fn a_chunk_opens_only_unaltered_in_its_place_under_its_key() {
    let (secret, blocks, stored) = sealed();
    assert_eq!(secret.open((&blocks, &blocks.shape().chunk(1)), &stored, &mut [0; 100]), Ok(&b"state"[..]));
    for (digest, other) in [derive("acme", "other"), derive("globex", "key")] {
        assert!(digest != blocks.keys[0] && !opens(&other, &blocks, 1, &stored));
    }
    assert!(!opens(&secret, &blocks, 0, &stored));
    assert!(!opens(&secret, &Blocks { object: 8.into(), ..blocks.clone() }, 1, &stored));
    assert!(!opens(&secret, &Blocks { block_size: 2 * CHUNK_BYTES as u64, ..blocks.clone() }, 1, &stored));
    for at in 0..stored.len() {
        let mut altered = stored.clone();
        altered[at] ^= 1;
        assert!(!opens(&secret, &blocks, 1, &altered) && !opens(&secret, &blocks, 1, &stored[..at]));
    }
}

#[test]
fn a_stored_blocks_chunks_cover_the_callers_buffer_exactly() {
    for size in (0..4).flat_map(|chunks| (chunks * CHUNK_BYTES).saturating_sub(1000) + 1..chunks * CHUNK_BYTES + 100) {
        let (shape, mut end) = (Shape::lone(stored_size(size as u64)), 0);
        assert!(shape.block_size > stored_size(size as u64 - 1));
        for bytes in (0..shape.chunks()).map(|index| plain_place(shape.chunk(index)).bytes) {
            assert!(bytes.start == end && !bytes.is_empty());
            end = bytes.end;
        }
        assert_eq!(end, size);
    }
    assert!(
        stored_size(MAX_ENCRYPTED_BYTES) <= MAX_OBJECT_BYTES && stored_size(MAX_ENCRYPTED_BYTES + 1) > MAX_OBJECT_BYTES
    );
}
