//! Random bytes for object ids, session numbers and nonces.

use rustix::rand::{GetRandomFlags, getrandom};

/// From the kernel each time, since workers that are restored from one checkpoint share every counter and seed.
pub(crate) fn fill(bytes: &mut [u8]) {
    let length = bytes.len();
    assert_eq!(getrandom(bytes, GetRandomFlags::empty()), Ok(length), "the kernel gives up to 256 bytes whole");
}

pub(crate) fn bytes<const LENGTH: usize>() -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    fill(&mut bytes);
    bytes
}
