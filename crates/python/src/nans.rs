//! Looks for NaNs in an engine's KV cache, where it lies.
#![allow(unsafe_code)]

use std::{ptr, slice};

use pyo3::{exceptions::PyValueError, prelude::*};

/// A layer's page is too short for the processor to prefetch well, so this many are read side by side.
const STREAMS: usize = 8;
const PIECE_BYTES: usize = 128;

/// Whether a NaN is among the `length` bytes at any of the `offsets` from any of the `starts`.
///
/// The values have `width` bytes, and `infinity` is the bits of theirs. As with a `Span`, the caller keeps the memory valid.
#[pyfunction]
pub fn holds_nan(
    py: Python<'_>,
    starts: Vec<usize>,
    offsets: Vec<usize>,
    length: usize,
    width: usize,
    infinity: u64,
) -> PyResult<bool> {
    if ![2, 4].contains(&width)
        || !length.is_multiple_of(width)
        || infinity >> (8 * width - 1) != 0
        || starts.contains(&0)
    {
        return Err(PyValueError::new_err("these are no floats in memory"));
    }
    let format = Format::new(width, infinity);
    let piece = |address: usize, at: usize| {
        // SAFETY: the caller vouches for `length` bytes at each address.
        unsafe { slice::from_raw_parts(ptr::with_exposed_provenance(address + at), PIECE_BYTES.min(length - at)) }
    };
    let holds = |starts: &[usize], offset: usize| {
        let mut ats = (0..length).step_by(PIECE_BYTES);
        ats.any(|at| starts.iter().any(|start| format.holds_nan(piece(start + offset, at))))
    };
    Ok(py.detach(|| offsets.iter().any(|offset| starts.chunks(STREAMS).any(|starts| holds(starts, *offset)))))
}

/// Tests all the values in a word at once. Only a NaN's magnitude exceeds infinity's, and so carries into the sign's place.
struct Format {
    magnitudes: u64,
    headroom: u64,
}

impl Format {
    fn new(width: usize, infinity: u64) -> Self {
        let (in_each, magnitude) = (u64::MAX / ((1 << (8 * width)) - 1), (1 << (8 * width - 1)) - 1);
        Self { magnitudes: in_each * magnitude, headroom: in_each * (magnitude - infinity) }
    }

    fn holds_nan(&self, bytes: &[u8]) -> bool {
        let sum = |word: &[u8; 8]| (u64::from_ne_bytes(*word) & self.magnitudes).wrapping_add(self.headroom);
        let (words, rest) = bytes.as_chunks();
        let mut sums = words.iter().fold(0, |sums, word| sums | sum(word));
        if !rest.is_empty() {
            let mut last = [0; 8];
            last[..rest.len()].copy_from_slice(rest);
            sums |= sum(&last);
        }
        sums & !self.magnitudes != 0
    }
}
