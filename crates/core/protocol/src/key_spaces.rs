//! The key spaces that workers say they use. Workers share objects only within one, so a model with several has a split cache.
//!
//! An object's id says in which key space it was saved. Records, disks' indexes and writes all hold that id already, so a key
//! space can be counted and purged with no memory for each object. See journal/key-spaces.md.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{ObjectId, wire::Wire};

/// How often a worker names its key space, even if it is idle.
pub const KEY_SPACE_PERIOD: Duration = Duration::from_secs(5);
/// The most that one client names. Only a proxy for several workers has more than one.
pub const MAX_KEY_SPACES: usize = 16;
pub const MAX_NAME_BYTES: usize = 200;

/// The digest of a key space's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Wire)]
pub struct KeySpaceTag(pub u32);

/// A tagged id keeps this many random bits. Above them lie the tag and then [`TAGGED`].
const RANDOM_BITS: u32 = 72;
/// One untagged id in 16 million has these 24 bits by chance. It then has a random tag, which no key space is likely to have.
const TAGGED: u64 = 0x6b_76_6b;

impl KeySpaceTag {
    pub fn of(id: &str) -> Self {
        let digest = blake3::derive_key("kvkeep key space tag 1", id.as_bytes());
        Self(u32::from_le_bytes(*digest.first_chunk().expect("it has 32 bytes")))
    }
}

impl ObjectId {
    /// This random id, with a tag in place of some of its bits.
    pub fn tagged(self, tag: KeySpaceTag) -> Self {
        let random = u128::from_be_bytes(self.0) & ((1 << RANDOM_BITS) - 1);
        (u128::from((TAGGED << 32 | u64::from(tag.0)) ^ self.mask()) << RANDOM_BITS | random).into()
    }

    #[inline]
    pub fn key_space(self) -> Option<KeySpaceTag> {
        let label = (u128::from_be_bytes(self.0) >> RANDOM_BITS) as u64 ^ self.mask();
        (label >> 32 == TAGGED).then_some(KeySpaceTag(label as u32))
    }

    /// Follows from the random bits, and scrambles the others. Tables that go by a few bytes of an id then stay even.
    #[inline]
    fn mask(self) -> u64 {
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        (u128::from_be_bytes(self.0) as u64).wrapping_mul(GOLDEN_RATIO) >> (RANDOM_BITS - 64)
    }
}

#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Wire, Serialize, Deserialize,
)]
pub struct KeySpace {
    pub model: String,
    /// Equal for workers that make the same keys.
    pub id: String,
}

impl KeySpace {
    pub fn tag(&self) -> KeySpaceTag {
        KeySpaceTag::of(&self.id)
    }

    /// Its names end up on operators' terminals.
    pub fn check(&self) -> Result<(), String> {
        let is_sound = |name: &str| (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control);
        match is_sound(&self.model) && is_sound(&self.id) {
            true => Ok(()),
            false => {
                Err(format!("a model and a key space take 1 to {MAX_NAME_BYTES} bytes each, and no control character"))
            }
        }
    }
}

/// Blocks that were looked up, with no load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire, Serialize, Deserialize)]
pub struct Matches {
    pub found: u64,
    pub missed: u64,
}

impl Matches {
    /// It saturates, since a client can report any numbers.
    pub fn plus(self, more: Self) -> Self {
        Self { found: self.found.saturating_add(more.found), missed: self.missed.saturating_add(more.missed) }
    }

    pub fn hit_rate(self) -> Option<f64> {
        (self != Self::default()).then(|| self.found as f64 / (self.found as f64 + self.missed as f64))
    }
}

#[derive(Clone, Debug, PartialEq, Wire, Serialize, Deserialize)]
pub struct KeySpaceStatus {
    #[serde(flatten)]
    pub key_space: KeySpace,
    pub workers: u64,
    /// Of about the last few minutes.
    pub recent: Matches,
    /// How many key spaces its model's workers use, whether or not they are listed.
    pub of_model: u64,
    /// Its part of its tenant's `used`.
    #[wire(added)]
    #[serde(default)]
    pub used: u64,
}

#[test]
fn an_id_gives_back_its_tag_and_stays_even_in_every_byte() {
    let (tag, random) = (KeySpaceTag::of("3f9a1c07d2e4"), |n: u32| crate::TenantId::of(&n.to_string()).0);
    let plain = Vec::from_iter((0..8192).map(|n| ObjectId(random(n))));
    assert!(plain.iter().all(|id| id.key_space().is_none() && id.tagged(tag).key_space() == Some(tag)));
    for byte in 0..16 {
        assert_eq!(std::collections::BTreeSet::from_iter(plain.iter().map(|id| id.tagged(tag).0[byte])).len(), 256);
    }
}
