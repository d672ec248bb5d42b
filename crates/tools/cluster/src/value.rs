//! Values that a reader can check from their key and version alone, at the speed of memory.
//!
//! A value is an arithmetic series of 64-bit words. Its start and its step both depend on the key and the version, so
//! a word of another value, or one from another place in this value, differs.

use twox_hash::XxHash3_64;

/// Fills a buffer before a get, so that what the get wrote can be told from what it left.
pub const MARKER: u8 = 0xA5;
const WORD: usize = 8;

/// Whether every byte is the [`MARKER`].
pub fn is_blank(bytes: &[u8]) -> bool {
    bytes.iter().fold(0, |difference, byte| difference | (byte ^ MARKER)) == 0
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Value {
    pub(crate) first: u64,
    pub(crate) step: u64,
}

impl Value {
    pub fn new(key: &[u8], version: u64) -> Self {
        let first = XxHash3_64::oneshot(key).wrapping_add(version);
        Self { first, step: XxHash3_64::oneshot_with_seed(first, key) | 1 }
    }

    /// Which version of this key the bytes are, if they are one. It takes at least 16 bytes to tell.
    pub fn version_of(key: &[u8], bytes: &[u8]) -> Option<u64> {
        let version = u64::from_le_bytes(*bytes.first_chunk()?).wrapping_sub(XxHash3_64::oneshot(key));
        (bytes.len() >= 2 * WORD && Self::new(key, version).matches(bytes)).then_some(version)
    }

    pub fn fill(self, buffer: &mut [u8]) {
        let (words, tail) = buffer.as_chunks_mut::<WORD>();
        let mut word = self.first;
        for slot in words {
            *slot = word.to_le_bytes();
            word = word.wrapping_add(self.step);
        }
        tail.copy_from_slice(&word.to_le_bytes()[..tail.len()]);
    }

    pub fn to_vec(self, size: usize) -> Vec<u8> {
        let mut bytes = vec![0; size];
        self.fill(&mut bytes);
        bytes
    }

    /// Whether these are the value's first bytes. The caller checks the length.
    pub fn matches(self, bytes: &[u8]) -> bool {
        let (words, tail) = bytes.as_chunks::<WORD>();
        // No early exit, so that the loop is vectorised.
        let (mut word, mut difference) = (self.first, 0);
        for slot in words {
            difference |= u64::from_le_bytes(*slot) ^ word;
            word = word.wrapping_add(self.step);
        }
        difference == 0 && *tail == word.to_le_bytes()[..tail.len()]
    }

    /// How many bytes differ from the value's.
    pub fn wrong_bytes(self, bytes: &[u8]) -> u64 {
        if self.matches(bytes) { 0 } else { self.bytes().zip(bytes).filter(|(own, byte)| own != *byte).count() as u64 }
    }

    /// How many bytes are neither the value's nor the [`MARKER`]. After a failed get into a blank buffer, none.
    pub fn foreign_bytes(self, bytes: &[u8]) -> u64 {
        if is_blank(bytes) {
            return 0;
        }
        self.bytes().zip(bytes).filter(|&(own, &byte)| byte != own && byte != MARKER).count() as u64
    }

    fn bytes(self) -> impl Iterator<Item = u8> {
        (0u64..).flat_map(move |index| self.first.wrapping_add(self.step.wrapping_mul(index)).to_le_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_changed_byte_is_noticed() {
        let value = Value::new(b"key", 3);
        for size in [1, 7, 8, 9, 100] {
            let good = value.to_vec(size);
            assert!(value.matches(&good));
            for index in 0..size {
                let mut bad = good.clone();
                bad[index] ^= 1;
                assert_eq!(value.wrong_bytes(&bad), 1);
            }
        }
    }

    #[test]
    fn other_keys_versions_and_positions_differ() {
        let bytes = Value::new(b"key", 3).to_vec(4096);
        assert_eq!(Value::version_of(b"key", &bytes), Some(3));
        assert_eq!(Value::version_of(b"other", &bytes), None);
        assert_eq!(Value::version_of(b"key", &bytes[8..]), None);
        assert!(!Value::new(b"key", 4).matches(&bytes));
    }

    #[test]
    fn a_partly_filled_buffer_holds_nothing_foreign() {
        let (value, mut buffer) = (Value::new(b"key", 0), [MARKER; 64]);
        value.fill(&mut buffer[..20]);
        assert_eq!(value.foreign_bytes(&buffer), 0);
        Value::new(b"other", 0).fill(&mut buffer[32..]);
        assert!(value.foreign_bytes(&buffer) > 0);
    }
}
