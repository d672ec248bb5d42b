//! Which keys are followed. They are picked by hash, so every master picks the same, and sees all that happens to them.

use kvkeep_catalog::{Catalog, Name};
use kvkeep_protocol::{
    KeyDigest, TenantId,
    objects::{Found, Lookup},
    wire::Wire,
};

/// A larger cache is sampled down to between this many of its objects and twice as many.
pub(super) const SAMPLED_OBJECTS: u64 = 4096;

/// Stands for a sampled key. Two in one sample are seldom alike, and that only miscounts a miss.
pub(super) type Fingerprint = u32;

/// One key in two to the power of `halvings`. A sparser sample is a part of any denser one.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Sample {
    halvings: u32,
}

impl Sample {
    pub fn for_cache_of(objects: u64) -> Self {
        Self { halvings: (objects / SAMPLED_OBJECTS).max(1).ilog2() }
    }

    /// How many keys each sampled one stands for.
    pub fn weight(self) -> u64 {
        1 << self.halvings
    }

    #[inline]
    pub fn pick(self, key: &KeyDigest) -> Option<Fingerprint> {
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        let digest = u128::from_le_bytes(key.0);
        let hash = (digest as u64 ^ (digest >> 64) as u64).wrapping_mul(GOLDEN_RATIO);
        (hash.leading_zeros() >= self.halvings).then_some((hash ^ hash >> 32) as Fingerprint)
    }
}

/// A sampled block that a lookup asked for and did not give.
#[derive(Clone, Copy, Debug, Wire)]
pub(crate) struct Missed {
    pub(super) name: (TenantId, KeyDigest),
    pub(super) state: State,
}

/// What the master that answered could see.
#[derive(Clone, Copy, Debug, Wire)]
pub(super) enum State {
    Absent,
    /// It is stored, and a block before it is absent.
    CutOff,
    /// It is stored, and it or a block before it is on a silent or dormant disk.
    Hidden,
}

impl Missed {
    pub fn by_lookup(catalog: &Catalog, tenant: TenantId, lookup: &Lookup, found: &[Found]) -> Vec<Self> {
        let is_hit = |found: &Found| matches!(found, Found::Hit(_));
        let Some(gap) = found.iter().position(|found| !is_hit(found)) else { return Vec::new() };
        let sample = Sample::for_cache_of(catalog.blocks());
        // The block that ends a prefix is the cause of every miss behind it.
        let (hits, told) =
            (found[..gap].iter().map(Found::keys).sum(), if lookup.prefix { &[] } else { &found[gap..] });
        let answers = Found::for_each_key(told).chain(std::iter::repeat(&found[gap]));
        let asked = lookup.keys.iter().take(lookup.asked as usize).skip(hits).zip(answers);
        let mut missed = Vec::new();
        for (&key, answer) in asked.filter(|(key, _)| sample.pick(key).is_some()) {
            let state = match answer {
                Found::Hit(_) => continue,
                _ if catalog.live_holder(Name { tenant, key }).is_none() => State::Absent,
                Found::Miss => State::CutOff,
                // The client asks again, and nearly always gets it.
                Found::Later => continue,
                Found::Hidden | Found::Unmounted(_) => State::Hidden,
            };
            missed.push(Self { name: (tenant, key), state });
        }
        missed
    }
}
