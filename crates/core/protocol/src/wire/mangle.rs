//! For tests of bad input. A small number takes one byte, so changing bytes never makes it a large one.

use std::ops::Range;

use rmp::Marker;

use super::{Reader, to_vec};

/// Those that fit 8, 16 or 32 bits are for the narrower fields, which refuse the rest.
pub const EXTREMES: [u64; 12] = [
    0,
    u8::MAX as u64,
    u16::MAX as u64,
    u32::MAX as u64,
    1 << 32,
    (1 << 48) - 1,
    (1 << 60) - 1,
    1 << 60,
    i64::MAX as u64,
    1 << 63,
    u64::MAX - 1,
    u64::MAX,
];

/// Where each number lies in a well-formed message, in order.
pub fn numbers(message: &[u8]) -> Vec<Range<usize>> {
    let (mut input, mut numbers) = (Reader(message), Vec::new());
    while let Some((&marker, rest)) = input.0.split_first() {
        let (start, is_number) = (message.len() - input.0.len(), input.clone().integer::<i128>().is_ok());
        match Marker::from_u8(marker) {
            Marker::FixArray(_) | Marker::Array16 | Marker::Array32 => _ = input.array().expect("it is well formed"),
            Marker::FixMap(_) => input.0 = rest,
            _ => input.skip().expect("it is well formed"),
        }
        numbers.extend(is_number.then_some(start..message.len() - input.0.len()));
    }
    numbers
}

/// Puts `number` in the place of one of the [`numbers`].
pub fn substitute(message: &mut Vec<u8>, place: Range<usize>, number: u64) {
    message.splice(place, to_vec(&number));
}
