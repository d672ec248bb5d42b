//! How a node and the primary name many of a disk's copies at once.

use crate::{
    ExtentGeneration,
    limits::REPORT_PAGE,
    wire::{self, Error, Reader, Shape, Wire, Writer},
};

/// At most [`REPORT_PAGE`] copies on one disk. No generation is granted twice there, so it names a copy by itself.
///
/// Each travels as a LEB128 difference from the one before. A sorted list takes one or two bytes a copy.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Generations(pub Vec<ExtentGeneration>);

impl Wire for Generations {
    const SHAPE: Shape = Shape::Custom("Generations", &[&[], &[0], &[1], &[2], &[1, 1], &[2, 0], &[15, 0x7f]]);

    fn write_to(&self, out: &mut Writer) {
        let (mut bytes, mut previous) = (Vec::with_capacity(2 * self.0.len() + 8), 0);
        for &ExtentGeneration(generation) in &self.0 {
            leb128::write::signed(&mut bytes, generation.wrapping_sub(previous) as i64).expect("it writes to memory");
            previous = generation;
        }
        out.bytes(&bytes);
    }

    fn read_from(input: &mut Reader) -> wire::Result<Self> {
        let mut bytes = input.bytes()?;
        let (mut generations, mut generation) = (Vec::with_capacity(bytes.len().min(REPORT_PAGE)), 0u64);
        while !bytes.is_empty() {
            if generations.len() == REPORT_PAGE {
                return Err(Error::malformed("a list names more copies than a page holds"));
            }
            let step = leb128::read::signed(&mut bytes).map_err(|_| Error::malformed("expected a generation"))?;
            generation = generation.wrapping_add_signed(step);
            generations.push(ExtentGeneration(generation));
        }
        Ok(Self(generations))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Epoch;

    fn round_trip(generations: impl IntoIterator<Item = u64>) -> wire::Result<usize> {
        let list = Generations(generations.into_iter().map(ExtentGeneration).collect());
        let bytes = wire::to_vec(&list);
        assert_eq!(wire::from_slice::<Generations>(&bytes)?, list);
        Ok(bytes.len())
    }

    #[test]
    fn any_order_comes_back() {
        round_trip([u64::MAX, 0, 1 << 63, (1 << 63) - 1, 5, 5, 1 << 63, 0, u64::MAX]).unwrap();
        assert_eq!(round_trip([]).unwrap(), 2);
    }

    #[test]
    fn a_sorted_page_takes_a_byte_a_copy_and_a_longer_one_is_refused() {
        let page = |count| (0..count as u64).map(|at| ExtentGeneration::new(Epoch(7), 50 * at).0);
        assert!(round_trip(page(REPORT_PAGE)).unwrap() < REPORT_PAGE + 16);
        assert!(round_trip(page(REPORT_PAGE + 1)).is_err());
    }
}
