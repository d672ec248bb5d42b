//! Lossless compression of one chunk of floating-point tensors.
//!
//! A chunk is stored as it is unless its encoding is strictly shorter, so the stored length says which it is.

/// The longest chunk.
pub const MAX_CHUNK_BYTES: usize = 256 << 10;

/// The format byte, and the lowest of the 15 exponents that have a 4-bit code.
const HEADER_BYTES: usize = 2;
const FORMAT: u8 = 0;
const ESCAPE: u8 = 15;

/// How a chunk will be encoded.
#[derive(Clone, Copy, Debug)]
pub struct Plan {
    chunk_len: usize,
    encoded_len: usize,
    lowest: u8,
}

impl Plan {
    /// The exact stored length: the chunk's own if it is stored as it is, and less otherwise.
    pub fn encoded_len(&self) -> usize {
        self.encoded_len
    }
}

/// The chunk's bytes are not those that were planned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the buffer changed while it was being saved")]
pub struct Changed;

/// The bytes are not an encoding of a chunk of that size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("an encoded chunk is damaged")]
pub struct Damaged;

/// Each 16-bit value as its sign and mantissa, and its exponent.
fn fields(chunk: &[u8]) -> impl Iterator<Item = [u8; 2]> {
    chunk.as_chunks().0.iter().map(|&value| u16::from_le_bytes(value).rotate_left(1).to_le_bytes())
}

/// Decides how to store a chunk.
pub fn plan(chunk: &[u8]) -> Plan {
    let as_it_is = Plan { chunk_len: chunk.len(), encoded_len: chunk.len(), lowest: 0 };
    let mut counts = [0; 256];
    fields(chunk).take(512).for_each(|[_, exponent]| counts[usize::from(exponent)] += 1);
    let covered = counts.windows(ESCAPE.into()).map(|window| window.iter().sum::<usize>());
    let (covered, lowest) = covered.zip(0..=u8::MAX).max().expect("there are windows");
    if covered < 256 || !chunk.len().is_multiple_of(4) {
        return as_it_is;
    }
    let escapes = fields(chunk).filter(|[_, exponent]| exponent.wrapping_sub(lowest) >= ESCAPE).count();
    Plan { encoded_len: chunk.len().min(HEADER_BYTES + chunk.len() / 4 * 3 + escapes), lowest, ..as_it_is }
}

/// Fills `out`, of [`Plan::encoded_len`] bytes, with the chunk's stored form.
pub fn encode(plan: &Plan, chunk: &[u8], out: &mut [u8]) -> Result<(), Changed> {
    assert_eq!((chunk.len(), out.len()), (plan.chunk_len, plan.encoded_len));
    if out.len() == chunk.len() {
        out.copy_from_slice(chunk);
        return Ok(());
    }
    let (header, body) = out.split_at_mut(HEADER_BYTES);
    header.copy_from_slice(&[FORMAT, plan.lowest]);
    let (pairs, escapes) = body.split_at_mut(chunk.len() / 4 * 3);
    let mut escapes = escapes.iter_mut();
    for (pair, values) in pairs.chunks_exact_mut(3).zip(chunk.chunks_exact(4)) {
        pair[2] = 0;
        for (i, [rest, exponent]) in fields(values).enumerate() {
            let code = exponent.wrapping_sub(plan.lowest).min(ESCAPE);
            pair[i] = rest;
            pair[2] |= code << (4 * i);
            if code == ESCAPE {
                *escapes.next().ok_or(Changed)? = exponent;
            }
        }
    }
    if escapes.len() == 0 { Ok(()) } else { Err(Changed) }
}

/// Restores the chunk of `out.len()` bytes from its stored form, which is a copy if the lengths are equal.
pub fn decode(encoded: &[u8], out: &mut [u8]) -> Result<(), Damaged> {
    if encoded.len() == out.len() {
        out.copy_from_slice(encoded);
        return Ok(());
    }
    let ([FORMAT, lowest, body @ ..], 0) = (encoded, out.len() % 4) else { return Err(Damaged) };
    let (pairs, escapes) = body.split_at_checked(out.len() / 4 * 3).ok_or(Damaged)?;
    let mut escapes = escapes.iter();
    for (pair, values) in pairs.chunks_exact(3).zip(out.chunks_exact_mut(4)) {
        for (i, value) in values.as_chunks_mut().0.iter_mut().enumerate() {
            let exponent = match pair[2] >> (4 * i) & 15 {
                ESCAPE => *escapes.next().ok_or(Damaged)?,
                code => lowest.wrapping_add(code),
            };
            *value = u16::from_le_bytes([pair[i], exponent]).rotate_right(1).to_le_bytes();
        }
    }
    if escapes.len() == 0 { Ok(()) } else { Err(Damaged) }
}

/// [`plan`] for a chunk that is the concatenation of `slices`.
pub fn plan_slices(slices: &[&[u8]]) -> Plan {
    plan(&slices.concat())
}

/// [`encode`] for a chunk that is the concatenation of `slices`.
pub fn encode_slices(plan: &Plan, slices: &[&[u8]], out: &mut [u8]) -> Result<(), Changed> {
    encode(plan, &slices.concat(), out)
}

/// [`decode`] for a chunk that is the concatenation of `out`.
pub fn decode_slices(encoded: &[u8], out: &mut [&mut [u8]]) -> Result<(), Damaged> {
    let mut chunk = vec![0; out.iter().map(|slice| slice.len()).sum()];
    decode(encoded, &mut chunk)?;
    let mut rest = &chunk[..];
    for slice in out {
        slice.copy_from_slice(rest.split_off(..slice.len()).expect("the lengths add up"));
    }
    Ok(())
}

#[test]
fn a_chunk_shrinks_and_comes_back() {
    let chunk: Vec<u8> = (0..9000u16).flat_map(|i| (0x3c00 + i % 2100).to_le_bytes()).collect();
    let plan = plan(&chunk);
    let (mut encoded, mut back) = (vec![0; plan.encoded_len()], vec![0; chunk.len()]);
    encode(&plan, &chunk, &mut encoded).unwrap();
    decode(&encoded, &mut back).unwrap();
    assert!(encoded.len() < chunk.len() && back == chunk);
}
