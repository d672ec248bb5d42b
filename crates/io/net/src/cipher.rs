//! Protects one direction of a lane, as TLS 1.3's record layer does: AES-128-GCM, with the record's number in the nonce
//! and its length as associated data, under keys exported from the lane's TLS session (RFC 8446, 5.3 and 7.5).
//!
//! A record may be a whole chunk, so it is sealed straight from where it was verified and opened where it will be used.
//! TLS's own records of 16 KiB would cost five more copies.

use std::io;

use aws_lc_rs::hkdf::{HKDF_SHA256, KeyType, Prk};
pub(crate) use kvkeep_aes::TAG_BYTES;
use kvkeep_aes::{Key, NONCE_BYTES, Nonce};
use tokio_rustls::TlsStream;

const KEY_BYTES: usize = 16;
/// At most 2^34 blocks under one key, as in the 2^24 records of 16 KiB that TLS allows.
const RECORDS_PER_KEY: u64 = 1 << 20;

pub(crate) struct Cipher {
    secret: Prk,
    key: Key,
    iv: Nonce,
    records: u64,
}

impl Cipher {
    /// The ciphers for what this end sends, and for what it receives.
    pub fn pair<S>(tls: &TlsStream<S>) -> [Self; 2] {
        const LABEL: &[u8] = b"EXPERIMENTAL kvkeep lane";
        [true, false].map(|sends| {
            let secret = match tls {
                TlsStream::Client(tls) => tls.get_ref().1.export_keying_material([0; 32], LABEL, Some(&[sends.into()])),
                TlsStream::Server(tls) => {
                    tls.get_ref().1.export_keying_material([0; 32], LABEL, Some(&[(!sends).into()]))
                }
            };
            Self::new(secret.expect("the handshake is over"))
        })
    }

    fn new(secret: [u8; 32]) -> Self {
        let secret = Prk::new_less_safe(HKDF_SHA256, &secret);
        let (key, iv) = derive(&secret, 0);
        Self { secret, key, iv, records: 0 }
    }

    fn next_nonce(&mut self) -> Nonce {
        self.records += 1;
        if self.records.is_multiple_of(RECORDS_PER_KEY) {
            (self.key, self.iv) = derive(&self.secret, self.records / RECORDS_PER_KEY);
        }
        let mut nonce = self.iv;
        nonce[4..].iter_mut().zip(self.records.to_be_bytes()).for_each(|(byte, number)| *byte ^= number);
        nonce
    }

    /// Fills `out`, which is [`TAG_BYTES`] longer than `record`.
    pub fn seal(&mut self, record: &[u8], out: &mut [u8]) {
        let (nonce, (sealed, tag)) = (self.next_nonce(), out.split_at_mut(record.len()));
        tag.copy_from_slice(&self.key.seal(nonce, &length_of(record), record, sealed));
    }

    pub fn open(&mut self, record: &mut [u8], tag: &[u8; TAG_BYTES]) -> io::Result<()> {
        let nonce = self.next_nonce();
        let opened = self.key.open_in_place(nonce, &length_of(record), record, tag);
        opened.map(drop).map_err(|_| io::Error::new(io::ErrorKind::InvalidData, "a record failed to authenticate"))
    }
}

fn length_of(record: &[u8]) -> [u8; 4] {
    (record.len() as u32).to_le_bytes()
}

fn derive(secret: &Prk, generation: u64) -> (Key, Nonce) {
    struct KeyAndIv;
    impl KeyType for KeyAndIv {
        fn len(&self) -> usize {
            KEY_BYTES + NONCE_BYTES
        }
    }
    let mut bytes = [0; KEY_BYTES + NONCE_BYTES];
    let expanded = secret.expand(&[&generation.to_be_bytes()], KeyAndIv).and_then(|okm| okm.fill(&mut bytes));
    expanded.expect("the lengths fit");
    let key = bytes.first_chunk::<KEY_BYTES>().expect("the key comes first");
    (Key::new(key), *bytes.last_chunk().expect("the IV follows the key"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seal(cipher: &mut Cipher) -> [u8; 5 + TAG_BYTES] {
        let mut sealed = [0; 5 + TAG_BYTES];
        cipher.seal(b"state", &mut sealed);
        sealed
    }

    fn opens(cipher: &mut Cipher, mut sealed: [u8; 5 + TAG_BYTES]) -> bool {
        let (record, tag) = sealed.split_last_chunk_mut().unwrap();
        cipher.open(record, tag).is_ok() && record == b"state"
    }

    #[test]
    fn a_record_opens_only_unaltered_in_its_place_under_its_secret() {
        let sender = &mut Cipher::new([1; 32]);
        let (first, second) = (seal(sender), seal(sender));
        assert!(opens(&mut Cipher::new([1; 32]), first));
        assert!(!opens(&mut Cipher::new([1; 32]), second) && !opens(&mut Cipher::new([2; 32]), first));
        for at in 0..first.len() {
            let mut altered = first;
            altered[at] ^= 1;
            assert!(!opens(&mut Cipher::new([1; 32]), altered));
        }
    }

    #[test]
    fn both_ends_change_keys_at_the_same_record() {
        let [mut sender, mut receiver, mut first_key] = [(); 3].map(|()| Cipher::new([1; 32]));
        (sender.records, receiver.records, first_key.records) =
            (RECORDS_PER_KEY - 3, RECORDS_PER_KEY - 3, RECORDS_PER_KEY + 2);
        assert!((0..5).all(|_| opens(&mut receiver, seal(&mut sender))));
        assert!(!opens(&mut first_key, seal(&mut sender)));
    }
}
