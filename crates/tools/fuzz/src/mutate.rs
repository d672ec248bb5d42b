//! Valid encodings, and small changes to them.

use std::io;

use borsh::BorshDeserialize;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

const EDGES: [u64; 10] = [0, 1, 4096, 0xffff, 1 << 24, (1 << 31) - 1, u32::MAX as u64, 1 << 43, 1 << 63, u64::MAX];

/// One of the seeds, with one to three changes.
pub fn mutate(seeds: &[Vec<u8>], rng: &mut SmallRng) -> Vec<u8> {
    let mut bytes = seeds.choose(rng).expect("a target has seeds").clone();
    for _ in 0..rng.random_range(1..=3) {
        if bytes.is_empty() {
            break;
        }
        let at = rng.random_range(0..bytes.len());
        let end = bytes.len().min(at + (1 << rng.random_range(0..5)));
        match rng.random_range(0..12) {
            0..3 => bytes[at] = bytes[at].wrapping_add_signed(rng.random_range(-2..=2)),
            3..5 => bytes[at] ^= 1 << rng.random_range(0..8),
            5..8 => {
                let edge = EDGES[rng.random_range(0..EDGES.len())].to_le_bytes();
                bytes[at..end].iter_mut().zip(edge).for_each(|(byte, new)| *byte = new);
            }
            8 => rng.fill(&mut bytes[at..end]),
            9 => drop(bytes.drain(at..end)),
            10 => bytes.truncate(at),
            _ => {
                let other = &seeds[rng.random_range(0..seeds.len())];
                bytes.splice(at..at, other[rng.random_range(0..other.len())..].iter().copied());
            }
        }
    }
    bytes
}

/// Answers each read of a decoder with a plausible field of that width, and remembers what it said.
struct Improviser {
    rng: SmallRng,
    said: Vec<u8>,
}

impl io::Read for Improviser {
    fn read(&mut self, field: &mut [u8]) -> io::Result<usize> {
        let number: u64 = match field.len() {
            // A flag, or any variant's tag.
            1 if self.rng.random() => self.rng.random_range(0..16),
            8 if self.rng.random() => self.rng.random_range(1..9) << 12,
            _ => self.rng.random_range(0..3),
        };
        field.fill(0);
        match field.len() {
            16 => field[15] = number as u8,
            _ => field.iter_mut().zip(number.to_le_bytes()).for_each(|(byte, new)| *byte = new),
        }
        self.said.extend(&*field);
        Ok(field.len())
    }
}

/// Valid encodings of any type, so that a new message needs no new seed.
pub fn encodings<T: BorshDeserialize>(count: usize) -> impl Iterator<Item = Vec<u8>> {
    let attempt = |seed| {
        let mut improviser = Improviser { rng: SmallRng::seed_from_u64(seed), said: Vec::new() };
        T::deserialize_reader(&mut improviser).is_ok().then_some(improviser.said)
    };
    (0..).filter_map(attempt).take(count)
}
