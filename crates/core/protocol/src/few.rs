//! Lists that nearly always hold one item, and then need no allocation. They are encoded as a `Vec` is.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

pub type Few<T> = smallvec::SmallVec<[T; 1]>;

pub fn write<T: BorshSerialize>(items: &Few<T>, out: &mut impl Write) -> io::Result<()> {
    items.as_slice().serialize(out)
}

#[inline(always)]
pub fn read<T: BorshDeserialize>(input: &mut impl Read) -> io::Result<Few<T>> {
    let mut items = Few::new();
    for _ in 0..u32::deserialize_reader(input)? {
        items.push(T::deserialize_reader(input)?);
    }
    Ok(items)
}
