//! A load's keys, cut into slots. It begins as one slot, which is split wherever its keys' fates part.
//!
//! A slot goes by the index of its first key.

use std::ops::{Index, IndexMut, Range};

use kvkeep_protocol::{Blocks, ClusterId, KeyDigest, objects::Stored};

use crate::{Location, slot::Slot};

pub(crate) struct Slots {
    pub keys: Vec<KeyDigest>,
    /// In order, and with no key left out.
    all: Vec<Slot>,
}

impl Slots {
    pub fn new(keys: Vec<KeyDigest>) -> Self {
        Self { all: Vec::from_iter((!keys.is_empty()).then(|| Slot::new(0..keys.len()))), keys }
    }

    /// Of the slot that has this key.
    fn position(&self, index: usize) -> usize {
        self.all.partition_point(|slot| slot.buffers.end <= index)
    }

    /// The slot that has this key, and all after it.
    pub fn from(&self, index: usize) -> &[Slot] {
        &self.all[self.position(index)..]
    }

    pub fn within(&mut self, keys: Range<usize>) -> &mut [Slot] {
        let positions = self.position(keys.start)..self.position(keys.end);
        &mut self.all[positions]
    }

    /// Has a slot begin at this key. Gives the slot that was split for that, if any.
    pub fn split(&mut self, index: usize) -> Option<usize> {
        let position = self.position(index);
        let head = self.all.get_mut(position).filter(|slot| slot.buffers.start < index)?;
        let (first, tail) = (head.buffers.start, head.split_off(index));
        self.all.insert(position + 1, tail);
        Some(first)
    }

    /// Of a slot that has been found.
    pub fn blocks(&self, index: usize) -> Blocks {
        let slot = &self[index];
        let &Stored { object, size, first, .. } = slot.stored.as_ref().expect("it was found");
        Blocks { object, block_size: size, first, keys: self.keys[slot.buffers.clone()].into() }
    }

    /// Of one of the slot's keys.
    pub fn location(&self, slot: &Slot, index: usize, cluster: Option<ClusterId>) -> Option<Location> {
        let &Stored { object, size, first, ref copies, is_packed, .. } = slot.stored.as_ref()?;
        let place = first + (index - slot.buffers.start) as u16;
        Some(Location {
            cluster,
            key: self.keys[index],
            object,
            size,
            place,
            is_packed,
            copies: copies.clone(),
            secret: None,
        })
    }
}

impl Index<usize> for Slots {
    type Output = Slot;

    fn index(&self, index: usize) -> &Slot {
        &self.all[self.position(index)]
    }
}

impl IndexMut<usize> for Slots {
    fn index_mut(&mut self, index: usize) -> &mut Slot {
        let position = self.position(index);
        &mut self.all[position]
    }
}
