//! The same job done by libraries: ratio, and GB/s to encode and decode, for each file of bfloat16 values named.

#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::time::Instant;

use kvkeep_codec::MAX_CHUNK_BYTES;
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{CParameter, ParamSwitch};

/// With `split`, only the exponents go through the library.
fn measure(name: &str, values: &[u8], mut compressor: Compressor, split: bool) {
    let mut decompressor = Decompressor::new().unwrap();
    let (mut stored, mut encoding, mut decoding) = (0, 0.0, 0.0);
    let [mut exponents, mut rest] = [(); 2].map(|()| vec![0; MAX_CHUNK_BYTES / 2]);
    let (mut packed, mut back) = (vec![0; 2 * MAX_CHUNK_BYTES], vec![1; values.len()]);
    for (chunk, back) in values.chunks_exact(MAX_CHUNK_BYTES).zip(back.chunks_exact_mut(MAX_CHUNK_BYTES)) {
        let start = Instant::now();
        if split {
            for ((value, rest), exponent) in chunk.as_chunks().0.iter().zip(&mut rest).zip(&mut exponents) {
                [*rest, *exponent] = u16::from_le_bytes(*value).rotate_left(1).to_le_bytes();
            }
        }
        let len = compressor.compress_to_buffer(if split { &exponents } else { chunk }, &mut packed[..]).unwrap();
        encoding += start.elapsed().as_secs_f64();
        stored += len + if split { rest.len() } else { 0 };

        let start = Instant::now();
        decompressor.decompress_to_buffer(&packed[..len], if split { &mut exponents[..] } else { &mut *back }).unwrap();
        if split {
            for ((value, rest), exponent) in back.as_chunks_mut().0.iter_mut().zip(&rest).zip(&exponents) {
                *value = u16::from_le_bytes([*rest, *exponent]).rotate_right(1).to_le_bytes();
            }
        }
        decoding += start.elapsed().as_secs_f64();
        assert!(back == chunk);
    }
    let [ratio, encode, decode] = [stored as f64, encoding * 1e9, decoding * 1e9].map(|x| values.len() as f64 / x);
    println!("{name:28} {ratio:6.3} {encode:6.1} {decode:6.1}");
}

fn main() {
    for path in std::env::args().skip(1) {
        let values = std::fs::read(path).unwrap();
        let values = &values[..values.len() / MAX_CHUNK_BYTES * MAX_CHUNK_BYTES];
        // At its fastest level zstd hardly looks for matches, which leaves its Huffman coder.
        let mut huffman = Compressor::new(-100_000).unwrap();
        huffman.set_parameter(CParameter::LiteralCompressionMode(ParamSwitch::Enable)).unwrap();
        measure("zstd 1", values, Compressor::new(1).unwrap(), false);
        measure("exponents, zstd 1", values, Compressor::new(1).unwrap(), true);
        measure("exponents, zstd's Huffman", values, huffman, true);
    }
}
