//! How a node and the primary name many of a disk's copies at once.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ExtentGeneration, limits::REPORT_PAGE};

/// At most [`REPORT_PAGE`] copies on one disk. No generation is granted twice there, so it names a copy by itself.
///
/// Each travels as a LEB128 difference from the one before. A sorted list takes one or two bytes a copy.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Generations(pub Vec<ExtentGeneration>);

impl BorshSerialize for Generations {
    fn serialize<W: Write>(&self, out: &mut W) -> io::Result<()> {
        (self.0.len() as u32).serialize(out)?;
        let mut previous = 0;
        for &ExtentGeneration(generation) in &self.0 {
            leb128::write::signed(out, generation.wrapping_sub(previous) as i64)?;
            previous = generation;
        }
        Ok(())
    }
}

impl BorshDeserialize for Generations {
    fn deserialize_reader<R: Read>(input: &mut R) -> io::Result<Self> {
        let count = u32::deserialize_reader(input)? as usize;
        if count > REPORT_PAGE {
            return Err(io::Error::other(format!("a list may name at most {REPORT_PAGE} copies")));
        }
        let (mut generations, mut generation) = (Vec::with_capacity(count), 0u64);
        for _ in 0..count {
            generation = generation.wrapping_add_signed(leb128::read::signed(input).map_err(io::Error::other)?);
            generations.push(ExtentGeneration(generation));
        }
        Ok(Self(generations))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Epoch;

    fn round_trip(generations: impl IntoIterator<Item = u64>) -> io::Result<usize> {
        let list = Generations(generations.into_iter().map(ExtentGeneration).collect());
        let bytes = borsh::to_vec(&list)?;
        assert_eq!(borsh::from_slice::<Generations>(&bytes)?, list);
        Ok(bytes.len())
    }

    #[test]
    fn any_order_comes_back() {
        round_trip([u64::MAX, 0, 1 << 63, (1 << 63) - 1, 5, 5, 1 << 63, 0, u64::MAX]).unwrap();
        assert_eq!(round_trip([]).unwrap(), 4);
    }

    #[test]
    fn a_sorted_page_takes_a_byte_a_copy_and_a_longer_one_is_refused() {
        let page = |count| (0..count as u64).map(|at| ExtentGeneration::new(Epoch(7), 50 * at).0);
        assert!(round_trip(page(REPORT_PAGE)).unwrap() < REPORT_PAGE + 16);
        assert!(round_trip(page(REPORT_PAGE + 1)).is_err());
    }
}
