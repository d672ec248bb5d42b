//! Frames: a little-endian `u32` length, then one message in the [`wire`] encoding.

use crate::wire::{self, Wire};

/// The handshake carries it. Messages gain fields and kinds without a new version.
pub const WIRE_VERSION: u16 = 8;
/// Any later peer is accepted, since only that peer can know whether it still speaks this version.
pub const OLDEST_WIRE_VERSION: u16 = 8;
pub const PREFIX_BYTES: usize = 4;

#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    #[error("a frame of {length} bytes is over the limit of {limit}")]
    TooLarge { length: usize, limit: usize },
    #[error(transparent)]
    Unreadable(wire::Error),
}

/// Appends one frame to `out`. Its reader refuses one over [`MAX_FRAME_BYTES`], which ends that connection and no more.
///
/// [`MAX_FRAME_BYTES`]: crate::limits::MAX_FRAME_BYTES
pub fn encode(message: &impl Wire, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend_from_slice(&[0; PREFIX_BYTES]);
    wire::append(message, out);
    let length = u32::try_from(out.len() - start - PREFIX_BYTES).unwrap_or(u32::MAX);
    out[start..start + PREFIX_BYTES].copy_from_slice(&length.to_le_bytes());
}

/// The length of the body that follows this prefix. Check it before reserving memory.
pub fn body_length(prefix: [u8; PREFIX_BYTES], limit: usize) -> Result<usize, FrameError> {
    let length = u32::from_le_bytes(prefix) as usize;
    if length > limit { Err(FrameError::TooLarge { length, limit }) } else { Ok(length) }
}

pub fn decode<M: Wire>(body: &[u8]) -> Result<M, FrameError> {
    wire::from_slice(body).map_err(|error| FrameError::Unreadable(*error))
}
