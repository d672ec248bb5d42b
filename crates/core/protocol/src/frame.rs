//! Frames: a little-endian `u32` length, then one message in Borsh encoding.

use borsh::{BorshDeserialize, BorshSerialize};

/// The version of every message in this crate. The handshake carries it.
pub const WIRE_VERSION: u16 = 6;
pub const PREFIX_BYTES: usize = 4;

#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    #[error("a frame of {length} bytes is over the limit of {limit}")]
    TooLarge { length: usize, limit: usize },
    #[error("malformed frame: {0}")]
    Malformed(std::io::Error),
}

/// Appends one frame to `out`. Its reader refuses one over [`MAX_FRAME_BYTES`], which ends that connection and no more.
///
/// [`MAX_FRAME_BYTES`]: crate::limits::MAX_FRAME_BYTES
pub fn encode(message: &impl BorshSerialize, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend_from_slice(&[0; PREFIX_BYTES]);
    message.serialize(out).expect("writing to memory cannot fail");
    let length = u32::try_from(out.len() - start - PREFIX_BYTES).unwrap_or(u32::MAX);
    out[start..start + PREFIX_BYTES].copy_from_slice(&length.to_le_bytes());
}

/// The length of the body that follows this prefix. Check it before reserving memory.
pub fn body_length(prefix: [u8; PREFIX_BYTES], limit: usize) -> Result<usize, FrameError> {
    let length = u32::from_le_bytes(prefix) as usize;
    if length > limit { Err(FrameError::TooLarge { length, limit }) } else { Ok(length) }
}

pub fn decode<M: BorshDeserialize>(body: &[u8]) -> Result<M, FrameError> {
    borsh::from_slice(body).map_err(FrameError::Malformed)
}
