//! AES-GCM from the library that is fastest on this CPU. Both give the same bytes. See journal/aes-library.md.

use aws_lc_rs::aead as aws_lc;
use ring::aead as ring_aead;

pub const NONCE_BYTES: usize = 12;
pub const TAG_BYTES: usize = 16;

/// A key must never seal twice with the same one.
pub type Nonce = [u8; NONCE_BYTES];
pub type Tag = [u8; TAG_BYTES];

/// The tag is wrong, and the output may hold anything.
#[derive(Debug, PartialEq, Eq)]
pub struct WrongTag;

#[derive(Clone, Copy, Debug)]
pub enum Library {
    AwsLc,
    Ring,
}

impl Library {
    pub const ALL: [Self; 2] = [Self::AwsLc, Self::Ring];

    /// AWS-LC has vector AES only for AVX-512, and ring only for AVX2.
    pub fn fastest() -> Self {
        #[cfg(target_arch = "x86_64")]
        if !*OLD && is_x86_feature_detected!("vaes")
            && is_x86_feature_detected!("vpclmulqdq")
            && !is_x86_feature_detected!("avx512f")
        {
            return Self::Ring;
        }
        Self::AwsLc
    }
}

pub struct Key(Expanded);

enum Expanded {
    AwsLc(aws_lc::LessSafeKey),
    Ring(Box<ring_aead::LessSafeKey>),
}

impl Key {
    /// AES-128 for 16 bytes, and AES-256 for 32.
    pub fn new<const BYTES: usize>(bytes: &[u8; BYTES]) -> Self {
        Self::in_library(Library::fastest(), bytes)
    }

    pub fn in_library<const BYTES: usize>(library: Library, bytes: &[u8; BYTES]) -> Self {
        const { assert!(BYTES == 16 || BYTES == 32) };
        Self(match library {
            Library::AwsLc => {
                let algorithm = if BYTES == 16 { &aws_lc::AES_128_GCM } else { &aws_lc::AES_256_GCM };
                let key = aws_lc::UnboundKey::new(algorithm, bytes).expect("the length fits");
                Expanded::AwsLc(aws_lc::LessSafeKey::new(key))
            }
            Library::Ring => {
                let algorithm = if BYTES == 16 { &ring_aead::AES_128_GCM } else { &ring_aead::AES_256_GCM };
                let key = ring_aead::UnboundKey::new(algorithm, bytes).expect("the length fits");
                Expanded::Ring(Box::new(ring_aead::LessSafeKey::new(key)))
            }
        })
    }

    pub fn seal_in_place(&self, nonce: Nonce, associated: &[u8], text: &mut [u8]) -> Tag {
        let tag = match &self.0 {
            Expanded::AwsLc(key) => {
                let (nonce, associated) = (aws_lc::Nonce::assume_unique_for_key(nonce), aws_lc::Aad::from(associated));
                key.seal_in_place_separate_tag(nonce, associated, text).expect("it is under 64 GB").as_ref().try_into()
            }
            Expanded::Ring(key) => {
                let (nonce, associated) =
                    (ring_aead::Nonce::assume_unique_for_key(nonce), ring_aead::Aad::from(associated));
                key.seal_in_place_separate_tag(nonce, associated, text).expect("it is under 64 GB").as_ref().try_into()
            }
        };
        tag.expect("a tag has 16 bytes")
    }

    /// `out` must be as long as `plain`.
    pub fn seal(&self, nonce: Nonce, associated: &[u8], plain: &[u8], out: &mut [u8]) -> Tag {
        let Expanded::AwsLc(key) = &self.0 else {
            // ring works only in place.
            out.copy_from_slice(plain);
            return self.seal_in_place(nonce, associated, out);
        };
        let (nonce, mut tag) = (aws_lc::Nonce::assume_unique_for_key(nonce), [0; TAG_BYTES]);
        key.seal_out_of_place_scatter(nonce, aws_lc::Aad::from(associated), plain, out, &[], &mut tag)
            .expect("the lengths fit");
        tag
    }

    pub fn open_in_place(&self, nonce: Nonce, associated: &[u8], text: &mut [u8], tag: &Tag) -> Result<(), WrongTag> {
        let is_right = match &self.0 {
            Expanded::AwsLc(key) => {
                let nonce = aws_lc::Nonce::assume_unique_for_key(nonce);
                key.open_in_place_separate_tag(nonce, aws_lc::Aad::from(associated), tag, text).is_ok()
            }
            Expanded::Ring(key) => {
                let (nonce, tag) = (ring_aead::Nonce::assume_unique_for_key(nonce), ring_aead::Tag::from(*tag));
                key.open_in_place_separate_tag(nonce, ring_aead::Aad::from(associated), tag, text, 0..).is_ok()
            }
        };
        is_right.then_some(()).ok_or(WrongTag)
    }

    /// `out` must be as long as `sealed`.
    pub fn open(
        &self,
        nonce: Nonce,
        associated: &[u8],
        sealed: &[u8],
        tag: &Tag,
        out: &mut [u8],
    ) -> Result<(), WrongTag> {
        let Expanded::AwsLc(key) = &self.0 else {
            out.copy_from_slice(sealed);
            return self.open_in_place(nonce, associated, out, tag);
        };
        let nonce = aws_lc::Nonce::assume_unique_for_key(nonce);
        key.open_separate_gather(nonce, aws_lc::Aad::from(associated), sealed, tag, out).map_err(|_| WrongTag)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NONCE: Nonce = *b"twelve bytes";

    /// For each length of key, that key in each library.
    fn keys() -> [[Key; 2]; 2] {
        [Library::ALL.map(|it| Key::in_library(it, &[1; 16])), Library::ALL.map(|it| Key::in_library(it, &[2; 32]))]
    }

    #[test]
    fn both_libraries_seal_to_the_same_bytes_and_open_them() {
        for length in (0..600).chain([4095, 65_537, 256 << 10]) {
            let plain = Vec::from_iter((0..length).map(|at| (at % 251) as u8));
            for keys in keys() {
                let mut sealed = plain.clone();
                let tag = keys[0].seal_in_place(NONCE, b"place", &mut sealed);
                for key in keys {
                    let mut out = vec![0; length];
                    assert!(key.seal(NONCE, b"place", &plain, &mut out) == tag && out == sealed);
                    assert!(key.open_in_place(NONCE, b"place", &mut out, &tag).is_ok() && out == plain);
                    assert!(key.seal_in_place(NONCE, b"place", &mut out) == tag && out == sealed);
                    assert!(key.open(NONCE, b"place", &sealed, &tag, &mut out).is_ok() && out == plain);
                }
            }
        }
    }

    #[test]
    fn neither_opens_anything_that_was_altered() {
        for key in keys().as_flattened() {
            let mut sealed = *b"state";
            let tag = key.seal_in_place(NONCE, b"place", &mut sealed);
            let whole = [&NONCE[..], &tag, b"place", &sealed].concat();
            for at in 0..whole.len() {
                let mut altered = whole.clone();
                altered[at] ^= 1;
                let (nonce, rest) = altered.split_first_chunk_mut().unwrap();
                let (tag, rest) = rest.split_first_chunk_mut().unwrap();
                let (associated, text) = rest.split_at_mut(5);
                assert_eq!(key.open(*nonce, associated, text, tag, &mut [0; 5]), Err(WrongTag));
                assert_eq!(key.open_in_place(*nonce, associated, text, tag), Err(WrongTag));
            }
        }
    }
}

static OLD: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var_os("TRIAL_OLD").is_some());
