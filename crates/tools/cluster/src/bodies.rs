//! Benchmarks' bodies, which compress as attention state does or not at all, and which a reader checks from the key.
//!
//! A body is a window on a sample of state, with the low bits of each number mixed with a [`Value`]. Those bits are
//! noise in real state too, so it compresses no better than the sample, while every part of it is its own key's.

use std::{convert::Infallible, fs::File, io::Read, path::PathBuf, str::FromStr};

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::StandardNormal;

use crate::Value;

const WORD: usize = 8;
const PAGE: usize = 4096;
const NOISE_IN_16_BITS: u64 = u64::from_le_bytes([15, 0, 15, 0, 15, 0, 15, 0]);
const NOISE_IN_8_BITS: u64 = u64::from_le_bytes([7; WORD]);
const LONGEST_SAMPLE: u64 = 1 << 30;

#[derive(Clone, Debug, PartialEq)]
pub enum BodyKind {
    Random,
    Bfloat16,
    /// E4M3, at a scale of 1.
    Fp8,
    /// Raw little-endian numbers.
    File(PathBuf),
}

impl FromStr for BodyKind {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(match text {
            "random" => Self::Random,
            "bfloat16" => Self::Bfloat16,
            "fp8" => Self::Fp8,
            path => Self::File(path.into()),
        })
    }
}

pub struct Bodies {
    /// Whole pages. Without any, a body is a plain [`Value`].
    sample: Vec<u8>,
    /// The bits of each word that are mixed.
    noise: u64,
}

impl Bodies {
    pub fn new(kind: &BodyKind) -> Result<Self> {
        let mut sample = Vec::new();
        match kind {
            BodyKind::Random => {}
            BodyKind::Bfloat16 => sample.extend(generate_state().into_iter().flat_map(to_bfloat16)),
            BodyKind::Fp8 => sample.extend(generate_state().into_iter().map(to_fp8)),
            BodyKind::File(path) => {
                let read = File::open(path).and_then(|file| file.take(LONGEST_SAMPLE).read_to_end(&mut sample));
                read.with_context(|| format!("cannot read the bodies in {}", path.display()))?;
                ensure!(sample.len() >= PAGE, "{} must hold at least {PAGE} bytes of state", path.display());
                sample.truncate(sample.len() / PAGE * PAGE);
            }
        }
        Ok(Self { sample, noise: if *kind == BodyKind::Fp8 { NOISE_IN_8_BITS } else { NOISE_IN_16_BITS } })
    }

    /// The state that bodies are made from. Random ones have none.
    pub fn sample(&self) -> &[u8] {
        &self.sample
    }

    pub fn fill(&self, value: Value, buffer: &mut [u8]) {
        if self.sample.is_empty() {
            return value.fill(buffer);
        }
        for (number, bytes) in buffer.chunks_mut(PAGE).enumerate() {
            let page = self.page(value, number);
            page.fill(bytes);
        }
    }

    /// How many bytes differ from the body's.
    pub fn wrong_bytes(&self, value: Value, bytes: &[u8]) -> u64 {
        if self.sample.is_empty() {
            return value.wrong_bytes(bytes);
        }
        let wrong_in = |(number, bytes): (usize, &[u8])| {
            let page = self.page(value, number);
            if page.matches(bytes) { 0 } else { page.wrong_bytes(bytes) }
        };
        bytes.chunks(PAGE).enumerate().map(wrong_in).sum()
    }

    fn page(&self, Value { first, step }: Value, number: usize) -> Page<'_> {
        let pages = self.sample.as_chunks::<PAGE>().0;
        let state = pages[(first as usize % pages.len() + number) % pages.len()].as_chunks().0;
        Page {
            state,
            series: first.wrapping_add(step.wrapping_mul((number * PAGE / WORD) as u64)),
            step,
            noise: self.noise,
        }
    }
}

/// One page of a body. Its methods take its first bytes, or all of them.
#[derive(Clone, Copy)]
struct Page<'a> {
    state: &'a [[u8; WORD]],
    series: u64,
    step: u64,
    noise: u64,
}

impl Page<'_> {
    fn next_word(&mut self, state: [u8; WORD]) -> u64 {
        self.series = self.series.wrapping_add(self.step);
        // The low bits of a series repeat soon, and its high ones don't.
        u64::from_le_bytes(state) ^ (self.series >> 12 & self.noise)
    }

    fn fill(mut self, bytes: &mut [u8]) {
        let (words, tail) = bytes.as_chunks_mut::<WORD>();
        for (word, &state) in words.iter_mut().zip(self.state) {
            *word = self.next_word(state).to_le_bytes();
        }
        if !tail.is_empty() {
            tail.copy_from_slice(&self.next_word(self.state[words.len()]).to_le_bytes()[..tail.len()]);
        }
    }

    fn matches(mut self, bytes: &[u8]) -> bool {
        let (words, tail) = bytes.as_chunks::<WORD>();
        // No early exit, so that the loop is vectorised.
        let mut difference = 0;
        for (&word, &state) in words.iter().zip(self.state) {
            difference |= u64::from_le_bytes(word) ^ self.next_word(state);
        }
        difference == 0 && (tail.is_empty() || self.next_word(self.state[words.len()]).to_le_bytes().starts_with(tail))
    }

    #[cold]
    fn wrong_bytes(self, bytes: &[u8]) -> u64 {
        let mut own = [0; PAGE];
        self.fill(&mut own);
        own.iter().zip(bytes).filter(|(own, byte)| own != byte).count() as u64
    }
}

fn to_bfloat16(number: f32) -> [u8; 2] {
    ((number.to_bits() >> 16) as u16).to_le_bytes()
}

fn to_fp8(number: f32) -> u8 {
    const LARGEST: f32 = 448.0;
    // This moves the exponent's bias from 127 to 7, and makes subnormal what is so in eight bits.
    let rebiased = (number.abs().min(LARGEST) * 2f32.powi(-120)).to_bits();
    u8::from(number < 0.0) << 7 | ((rebiased + (1 << 19)) >> 20) as u8
}

/// Four million numbers of keys and values, as `[layer][key or value][token][channel]`. Each channel is normal, with a scale of its own.
/// Keys' scales differ far more than values' do.
fn generate_state() -> Vec<f32> {
    const LAYERS: usize = 8;
    const TOKENS: usize = 256;
    const CHANNELS: usize = 1024;
    // The deviation of the logarithm of the channels' scales, for keys and for values. With these the exponents of a
    // 256 KiB chunk have the entropy measured in SmolLM2's state, which allows a ratio of 1.46.
    const SPREADS: [f32; 2] = [0.93, 0.6];
    let mut rng = SmallRng::seed_from_u64(0);
    let mut normal = || rng.sample::<f32, _>(StandardNormal);
    let mut state = Vec::new();
    for spread in SPREADS.repeat(LAYERS) {
        let layer = normal();
        let scales: Vec<_> = (0..CHANNELS).map(|_| (layer + spread * normal()).exp()).collect();
        state.extend(scales.repeat(TOKENS).into_iter().map(|scale| scale * normal()));
    }
    state
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fp8_is_e4m3() {
        assert_eq!([0.0, 1.0, -1.5, 1.0 / 512.0, 1e9].map(to_fp8), [0, 0x38, 0xbc, 1, 0x7e]);
    }

    #[test]
    fn a_changed_byte_another_key_and_another_place_are_all_noticed() {
        [BodyKind::Bfloat16, BodyKind::Fp8].iter().for_each(|kind| notices_changes(&Bodies::new(kind).unwrap()));
    }

    #[test]
    fn every_bit_is_checked() {
        let (bodies, value) = (Bodies::new(&BodyKind::Bfloat16).unwrap(), Value::new(b"key", 0));
        let mut body = vec![0; PAGE + 93];
        bodies.fill(value, &mut body);
        for bit in 0..8 * body.len() {
            body[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(bodies.wrong_bytes(value, &body), 1);
            body[bit / 8] ^= 1 << (bit % 8);
        }
    }

    fn notices_changes(bodies: &Bodies) {
        let value = Value::new(b"key", 0);
        for size in [1, 9, PAGE, 3 * PAGE + 5, bodies.sample.len() + 2 * PAGE] {
            let mut body = vec![0; size];
            bodies.fill(value, &mut body);
            assert_eq!(bodies.wrong_bytes(value, &body), 0);
            assert!(bodies.wrong_bytes(Value::new(b"key", 1), &body) > 0);
            // The same part of the sample, once the window has wrapped around.
            assert!(body.get(bodies.sample.len()..).is_none_or(|later| bodies.wrong_bytes(value, later) > 0));
            body[size - 1] ^= 0x80;
            assert_eq!(bodies.wrong_bytes(value, &body), 1);
        }
    }
}
