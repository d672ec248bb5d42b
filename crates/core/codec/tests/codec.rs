//! Every test runs on every instruction set that this CPU has, and demands the same bytes of all.

use std::path::Path;

use kvkeep_codec::{Changed, Codec, Damaged, MAX_CHUNK_BYTES};
use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// Each type's name in `golden`, its width in bytes, and the least ratio that it reaches on real state.
const TYPES: [(&str, usize, f64); 5] =
    [("bf16", 2, 1.45), ("f16", 2, 1.14), ("f32", 4, 1.18), ("e4m3", 1, 1.14), ("e5m2", 1, 1.33)];

fn golden(file: &str) -> Vec<u8> {
    std::fs::read(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden").join(file)).unwrap()
}

/// Real keys and values of that type, repeated.
fn state(name: &str, len: usize) -> Vec<u8> {
    golden(&format!("{name}.values"))[..8192].iter().copied().cycle().take(len).collect()
}

fn noise(len: usize, seed: u64) -> Vec<u8> {
    let mut bytes = vec![0; len];
    SmallRng::seed_from_u64(seed).fill(&mut bytes[..]);
    bytes
}

/// Splits off slices of these lengths, as far as there are bytes, and then the rest.
fn cut<'a>(mut bytes: &'a mut [u8], lengths: &[usize]) -> Vec<&'a mut [u8]> {
    let lengths = lengths.iter().chain(&[usize::MAX]);
    lengths.map(|&len| bytes.split_off_mut(..len.min(bytes.len())).unwrap()).collect()
}

/// The stored form, having checked that it gives the chunk back.
fn round_trip_in_slices(chunk: &[u8], lengths: &[usize]) -> Vec<u8> {
    let mut source = chunk.to_vec();
    let slices: Vec<&[u8]> = cut(&mut source, lengths).into_iter().map(|slice| &*slice).collect();
    let mut forms = Codec::supported().zip(1..).map(|(codec, stale)| {
        let plan = codec.plan(&slices);
        let (mut encoded, mut back) = (vec![stale; plan.encoded_len()], vec![stale; chunk.len()]);
        codec.encode(&plan, &slices, &mut encoded).unwrap();
        codec.decode(&encoded, &mut cut(&mut back, lengths)).unwrap();
        assert!(back == chunk, "{} lost bytes of {}", codec.name(), chunk.len());
        encoded
    });
    let first = forms.next().unwrap();
    assert!(forms.all(|form| form == first), "the instruction sets differ");
    assert!(first.len() < chunk.len() || first == chunk);
    first
}

fn round_trip(chunk: &[u8]) -> Vec<u8> {
    round_trip_in_slices(chunk, &[])
}

/// If this fails, chunks on users' disks no longer decode. The format needs a new version, beside this one.
#[test]
fn the_format_is_as_released() {
    for name in TYPES.map(|(name, ..)| name).into_iter().chain(["mixed"]) {
        let (values, encoded) = (golden(&format!("{name}.values")), golden(&format!("{name}.v1")));
        assert!(encoded.len() < values.len() && round_trip(&values) == encoded, "{name}");
    }
}

#[test]
fn real_state_shrinks() {
    for (name, _, least) in TYPES {
        let ratio = MAX_CHUNK_BYTES as f64 / round_trip(&state(name, MAX_CHUNK_BYTES)).len() as f64;
        assert!(ratio >= least, "{name}: {ratio}");
    }
}

#[test]
fn noise_is_stored_as_it_is_and_padding_takes_no_room() {
    assert_eq!(round_trip(&noise(MAX_CHUNK_BYTES, 1)).len(), MAX_CHUNK_BYTES);
    assert_eq!(round_trip(&vec![0; MAX_CHUNK_BYTES]).len(), 97);
}

/// NaNs, infinities, subnormals and both zeros among them. Each is set among real values, so that its block is coded.
#[test]
fn every_bit_pattern_comes_back() {
    for (name, width, _) in TYPES {
        let patterns: Vec<u32> =
            (0..1 << (8 * width.min(2))).map(|high| high << 16 | (high * 40503) & 0xffff).collect();
        for patterns in patterns.chunks(MAX_CHUNK_BYTES / width / 67) {
            let mut chunk = state(name, MAX_CHUNK_BYTES);
            for (value, pattern) in chunk.chunks_exact_mut(width).step_by(67).zip(patterns) {
                value.copy_from_slice(&pattern.to_le_bytes()[if width == 4 { 0 } else { 2 }..][..width]);
            }
            assert!(round_trip(&chunk).len() < chunk.len() * 97 / 100, "{name}");
        }
    }
}

/// The base wraps around at both ends of the exponent's range.
#[test]
fn every_exponent_comes_back_beside_every_other() {
    for common in 0..=255u16 {
        let values = (0..256 * 64).map(|i| if i % 65 == 0 { i / 64 } else { common } << 7 | i & 0x7f);
        let chunk: Vec<u8> = values.flat_map(u16::to_le_bytes).collect();
        assert!(round_trip(&chunk).len() < chunk.len());
    }
}

/// Blocks are coded apart, so these cover every length of a last block, and every number of blocks.
#[test]
fn every_length_comes_back() {
    for (name, ..) in TYPES {
        let chunk = state(name, MAX_CHUNK_BYTES);
        let edges = (1..32).flat_map(|blocks| [0, 1, 8191, 8192].map(|more| blocks * 8192 + more));
        for len in (1..=8192 + 512).chain(edges) {
            round_trip(&chunk[..len]);
        }
    }
}

#[test]
fn a_cut_or_lengthened_or_later_encoding_is_damaged() {
    let (encoded, mut out) = (golden("mixed.v1"), golden("mixed.values"));
    for codec in Codec::supported() {
        for len in 0..encoded.len() {
            assert_eq!(codec.decode(&encoded[..len], &mut [&mut out]), Err(Damaged));
        }
        assert_eq!(codec.decode(&[&encoded[..], &[0]].concat(), &mut [&mut out]), Err(Damaged));
        assert_eq!(codec.decode(&[&[2], &encoded[1..]].concat(), &mut [&mut out]), Err(Damaged));
        assert_eq!(codec.decode(&encoded, &mut [&mut out[1..]]), Err(Damaged));
    }
}

/// Runs of real state of one type, of zeros and of noise, with some bytes overwritten.
fn chunks() -> impl Strategy<Value = Vec<u8>> {
    let runs = prop::collection::vec((0..6, 1..10_000usize), 1..7);
    (0..TYPES.len(), runs, 0..3000, any::<u64>()).prop_map(|(float, runs, overwritten, seed)| {
        let run = |(kind, words): (i32, usize)| match kind {
            0 => vec![0; 4 * words],
            1 => noise(4 * words, seed),
            _ => state(TYPES[float].0, 4 * words),
        };
        let mut chunk: Vec<u8> = runs.into_iter().flat_map(run).collect();
        let mut rng = SmallRng::seed_from_u64(seed);
        chunk.truncate(chunk.len() - rng.random_range(0..4));
        for _ in 0..overwritten {
            let at = rng.random_range(0..chunk.len());
            chunk[at] = rng.random();
        }
        chunk
    })
}

proptest! {
    #[test]
    fn slices_are_coded_as_their_concatenation(
        chunk in chunks(),
        lengths in prop::collection::vec(prop_oneof![0..3usize, 0..20_000usize, Just(8192)], 0..30),
    ) {
        prop_assert!(round_trip_in_slices(&chunk, &lengths) == round_trip(&chunk));
    }

    #[test]
    fn bytes_changed_after_planning_are_encoded_or_refused(
        mut chunk in chunks(),
        at: prop::sample::Index,
        change in prop_oneof![prop::collection::vec(any::<u8>(), 1..4), prop::collection::vec(any::<u8>(), 1..900)],
    ) {
        let plan = kvkeep_codec::plan(&chunk);
        let at = at.index(chunk.len());
        chunk[at..].iter_mut().zip(change).for_each(|(byte, new)| *byte = new);
        let (mut encoded, mut back) = (vec![0; plan.encoded_len()], vec![0; chunk.len()]);
        if kvkeep_codec::encode(&plan, &chunk, &mut encoded) != Err(Changed) {
            prop_assert_eq!(kvkeep_codec::decode(&encoded, &mut back), Ok(()));
            prop_assert!(back == chunk);
        }
    }
}
