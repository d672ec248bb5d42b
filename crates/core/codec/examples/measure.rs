//! `measure [--threads N] [--pieces BYTES] FILE...` prints each file's ratio, and the median speed of one thread, on each
//! instruction set that this CPU has. `--pieces` cuts the values into slices, as engines' buffers are.
//!
//! Speeds are in GB/s of the caller's bytes, which stream from memory, while the encoded bytes stay in the CPU's cache as
//! they do in a client. `cached` is planning with the caller's bytes in that cache too. `copy` is the plain copy that
//! decoding replaces.

#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::hint::black_box;
use std::path::Path;
use std::time::Instant;

use kvkeep_codec::{Codec, MAX_CHUNK_BYTES};

/// Files are repeated up to this length, so that they do not fit in the CPU's cache.
const STREAM_BYTES: usize = 256 << 20;

fn timed<T>(seconds: &mut f64, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = black_box(work());
    *seconds += start.elapsed().as_secs_f64();
    result
}

fn measure(codec: &Codec, values: &[u8], back: &mut [u8], piece: usize) -> [f64; 6] {
    let [mut planning, mut replanning, mut encoding, mut decoding, mut copying] = [0.0; 5];
    let chunks: Vec<Vec<_>> = values.chunks(MAX_CHUNK_BYTES).map(|chunk| chunk.chunks(piece).collect()).collect();
    let plans: Vec<_> = timed(&mut planning, || chunks.iter().map(|chunk| codec.plan(chunk)).collect());
    let mut staging = vec![0; MAX_CHUNK_BYTES];
    for back in back.chunks_mut(MAX_CHUNK_BYTES) {
        timed(&mut copying, || back.copy_from_slice(&staging[..back.len()]));
    }
    for ((chunk, plan), back) in chunks.iter().zip(&plans).zip(back.chunks_mut(MAX_CHUNK_BYTES)) {
        let encoded = &mut staging[..plan.encoded_len()];
        let mut back: Vec<_> = back.chunks_mut(piece).collect();
        timed(&mut encoding, || codec.encode(plan, chunk, encoded)).expect("nothing changed");
        timed(&mut replanning, || codec.plan(chunk));
        timed(&mut decoding, || codec.decode(encoded, &mut back)).expect("nothing is damaged");
    }
    assert!(back == values, "the bytes did not come back");
    let stored: f64 = plans.iter().map(|plan| plan.encoded_len() as f64).sum();
    [stored / 1e9, planning, replanning, encoding, decoding, copying].map(|cost| values.len() as f64 / 1e9 / cost)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1).peekable();
    let mut option = |name: &str, default| match arguments.next_if_eq(name) {
        Some(_) => arguments.next().and_then(|value| value.parse().ok()).ok_or(format!("{name} needs a number")),
        None => Ok(default),
    };
    let (threads, piece) = (option("--threads", 1)?, option("--pieces", MAX_CHUNK_BYTES)?);
    println!("{:8} {:>6} {:>6} {:>6} {:>6} {:>6} {:>6}", "", "ratio", "plan", "cached", "encode", "decode", "copy");
    for path in arguments {
        let file = std::fs::read(&path)?;
        let values = file.repeat(STREAM_BYTES.div_ceil(file.len().max(1)));
        let mut buffers = vec![(values.clone(), vec![1; values.len()]); threads];
        for codec in Codec::supported() {
            let runs: Vec<_> = std::thread::scope(|scope| {
                let start =
                    |(values, back): &'_ mut (Vec<u8>, Vec<u8>)| [(); 3].map(|()| measure(codec, values, back, piece));
                let threads: Vec<_> = buffers.iter_mut().map(|buffers| scope.spawn(move || start(buffers))).collect();
                threads.into_iter().flat_map(|thread| thread.join().expect("it measured")).collect()
            });
            let [ratio, plan, cached, encode, decode, copy] = std::array::from_fn(|column| {
                let mut figures: Vec<_> = runs.iter().map(|run| run[column]).collect();
                figures.sort_by(f64::total_cmp);
                figures[figures.len() / 2]
            });
            let (set, name) = (codec.name(), Path::new(&path).file_stem().unwrap_or_default().display());
            println!("{set:8} {ratio:6.3} {plan:6.1} {cached:6.1} {encode:6.1} {decode:6.1} {copy:6.1}  {name}");
        }
    }
    Ok(())
}
