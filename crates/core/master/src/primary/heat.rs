//! How many copies an object's reads call for. Reads are sampled, so the work is bounded however many there are.

use std::{
    collections::{BTreeMap, HashMap},
    mem,
    time::Duration,
};

use foldhash::fast::FixedState;
use kvkeep_catalog::Name;
use kvkeep_namespace::Visibility;
use kvkeep_protocol::{Time, limits::MAX_COPIES};
use rand::Rng;

use super::Primary;
use crate::turn::Turn;

const HEAT_WINDOW: Duration = Duration::from_secs(1);
/// Reads are sampled so that each sample stands for about this much.
const SAMPLE_BYTES: u64 = 16 << 20;
/// And at most one read in this many is.
const SAMPLE_READS: u64 = 2;
const SAMPLES_PER_WINDOW: u32 = 16_384;
/// In a large fleet one sample stands for more than a hot object's reads, and any object may draw one or two.
const LEAST_THINNED_SAMPLES: u32 = 4;
/// Windows below a quarter of the threshold before a hot object gives a copy back.
const COOLING_WINDOWS: u8 = 10;
/// An object that has only strained copies is hot at this fraction of the usual rate.
const STRAINED_DIVISOR: u64 = 256;

#[derive(Default)]
struct Heat {
    /// Zero until it has been hot for two windows running.
    copies: usize,
    rising: bool,
    /// The bytes a second that were too much for one strained copy. It cools against this, not the usual rate.
    too_much: Option<u64>,
    cool_windows: u8,
}

#[derive(Clone, Copy, Default)]
struct Sampled {
    bytes: u64,
    samples: u32,
}

pub(super) struct HeatMeter {
    read: HashMap<Name, Sampled, FixedState>,
    samples: u32,
    /// Raised when the samples run out early, so that they span the whole window.
    thinning: u64,
    window_start: Time,
    hot: BTreeMap<Name, Heat>,
}

#[derive(Clone, Copy)]
pub(super) struct Sampler {
    thinning: u64,
}

impl Sampler {
    /// If this read is sampled, the bytes that it stands for.
    #[inline]
    pub fn sample(self, size: u64, rng: &mut impl Rng) -> Option<u64> {
        let stands_for = SAMPLE_BYTES.max(size * SAMPLE_READS) * self.thinning;
        ((u128::from(rng.next_u64()) * u128::from(stands_for)) >> 64 < size.into()).then_some(stands_for)
    }
}

impl HeatMeter {
    pub fn new(now: Time, hash_seed: u64) -> Self {
        let read = HashMap::with_hasher(FixedState::with_seed(hash_seed));
        Self { read, samples: 0, thinning: 1, window_start: now, hot: BTreeMap::new() }
    }

    /// Zero unless the object is hot.
    pub fn copies_wanted(&self, name: Name) -> usize {
        self.hot.get(&name).map_or(0, |heat| heat.copies)
    }

    pub fn sampler(&self) -> Sampler {
        Sampler { thinning: self.thinning }
    }

    pub fn saw(&mut self, name: Name, bytes: u64) {
        self.samples += 1;
        if self.samples <= SAMPLES_PER_WINDOW {
            let read = self.read.entry(name).or_default();
            *read = Sampled { bytes: read.bytes + bytes, samples: read.samples + 1 };
        }
    }
}

impl Primary {
    pub(super) fn take_temperatures(&mut self, turn: &Turn) {
        let meter = &mut self.heat;
        if turn.now - meter.window_start < HEAT_WINDOW {
            return;
        }
        let window = turn.now - mem::replace(&mut meter.window_start, turn.now);
        let per_second = |bytes: u64| (bytes as f64 / window.as_secs_f64()) as u64;
        let threshold = turn.config.hot_bytes_per_s;
        let least = if meter.thinning > 1 { LEAST_THINNED_SAMPLES } else { 1 };
        let is_evidence = |(name, read): &(Name, Sampled)| read.samples >= least || meter.hot.contains_key(name);
        let read: BTreeMap<_, _> =
            meter.read.drain().filter(is_evidence).map(|(name, read)| (name, read.bytes)).collect();
        meter.thinning =
            (meter.thinning * u64::from(mem::take(&mut meter.samples)) * 2).div_ceil(SAMPLES_PER_WINDOW.into()).max(1);
        let readable = self.namespaces.iter().filter(|(_, home)| matches!(home.visibility(), Visibility::Visible(_)));
        let mut stranded = self.strain.end_window(turn.catalog, &readable.map(|(home, _)| home).collect::<Vec<_>>());
        stranded.retain(|_, bytes| per_second(*bytes) > threshold / STRAINED_DIVISOR);
        for (&name, _) in read.iter().filter(|&(_, &bytes)| per_second(bytes) > threshold).chain(&stranded) {
            meter.hot.entry(name).or_default();
        }
        meter.hot.retain(|&name, heat| {
            let stored = turn.catalog.copies(name).count();
            let demand = per_second(*read.get(&name).max(stranded.get(&name)).unwrap_or(&0));
            let Some(per_copy) = demand.checked_div(stored as u64) else { return false };
            let before = heat.copies;
            let is_cool = per_copy < heat.too_much.unwrap_or(threshold) / 4;
            heat.cool_windows = if is_cool { heat.cool_windows + 1 } else { 0 };
            let was_rising = mem::replace(&mut heat.rising, per_copy > threshold);
            if stranded.contains_key(&name) {
                (heat.copies, heat.cool_windows) = ((stored + 1).min(MAX_COPIES), 0);
                heat.too_much = Some(per_copy.max(4).min(threshold));
            } else if was_rising && heat.rising {
                heat.copies = (stored + 1).min(MAX_COPIES);
            } else if heat.cool_windows >= COOLING_WINDOWS {
                (heat.copies, heat.cool_windows) = (heat.copies.min(stored).saturating_sub(1), COOLING_WINDOWS - 1);
            }
            if heat.copies != before || heat.copies > stored {
                self.copies.check_first(name);
            }
            heat.copies > 1 || heat.rising
        });
    }
}
