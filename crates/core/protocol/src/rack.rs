//! The label of the rack that a node, master or worker stands in.

use crate::wire::Wire;

const MAX_BYTES: usize = 255;

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("a rack's label takes at most {MAX_BYTES} bytes, with no control character and no space at either end")]
pub struct BadRack;

/// An empty label is none, since that is what a template gives for a machine that has no label.
pub fn parse_rack(label: &str) -> Result<Option<String>, BadRack> {
    if label.len() > MAX_BYTES || label.trim() != label || label.contains(char::is_control) {
        return Err(BadRack);
    }
    Ok(Some(label.to_owned()).filter(|label| !label.is_empty()))
}

/// A hash of a label, by which a reader tells what is near. A collision only makes it prefer a far source.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub struct RackId(u32);

impl RackId {
    pub const NONE: Self = Self(0);

    /// FNV-1a, since a lookup computes it for each copy.
    #[inline]
    pub fn of(label: Option<&str>) -> Self {
        let hash = |label: &str| {
            label.bytes().fold(0x811c_9dc5, |hash: u32, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
        };
        label.filter(|label| !label.is_empty()).map_or(Self::NONE, |label| Self(hash(label)))
    }

    /// Whether both have labels, and those differ.
    pub fn is_far(self, other: Self) -> bool {
        self != other && self != Self::NONE && other != Self::NONE
    }

    pub fn is_near(self, other: Self) -> bool {
        self == other && self != Self::NONE
    }
}
