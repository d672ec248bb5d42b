//! The blocks of a load for which the local cache is tried. The driver and the cache's readers share them.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, Mutex},
};

use kvkeep_protocol::Blocks;

use super::Filler;
use crate::gate::Gate;

/// A range of one run's blocks, which go to consecutive buffers of their call.
pub(crate) struct Part {
    /// The first of those.
    pub(super) buffer: usize,
    pub(super) blocks: Blocks,
    pub(super) gate: Gate,
    /// For each block that is to be fetched into the cache, until the call leaves it.
    fillers: Mutex<Vec<Option<Arc<Filler>>>>,
}

impl Part {
    /// Where some of its blocks are among them all.
    pub(super) fn range_of(&self, some: &Blocks) -> Range<usize> {
        let start = usize::from(some.first - self.blocks.first);
        start..start + some.count()
    }

    /// Does nothing unless the call still wants all of the blocks, since the cache keeps only a whole claim.
    pub(super) fn fill_with(&self, blocks: Range<usize>, filler: &Arc<Filler>) {
        let mut fillers = self.fillers.lock().unwrap();
        if blocks.clone().all(|block| self.gate.is_open_for_any(block..block + 1)) {
            fillers[blocks].fill(Some(filler.clone()));
        }
    }
}

/// One call's parts, by their first buffers.
#[derive(Default)]
pub(crate) struct Parts(BTreeMap<usize, Arc<Part>>);

impl Parts {
    /// A buffer belongs to at most one part.
    pub fn add(&mut self, buffer: usize, blocks: Blocks, gate: Gate) -> Arc<Part> {
        let part = Arc::new(Part { buffer, fillers: Mutex::new(vec![None; blocks.count()]), blocks, gate });
        self.0.insert(buffer, part.clone());
        part
    }

    /// The parts with any of these buffers, and which of their blocks those are.
    fn within(&self, buffers: Range<usize>) -> impl Iterator<Item = (&Part, Range<usize>)> {
        self.0.range(..buffers.end).rev().map_while(move |(&first, part)| {
            let blocks = buffers.start.saturating_sub(first)..part.blocks.count().min(buffers.end - first);
            (!blocks.is_empty()).then_some((&**part, blocks))
        })
    }

    /// After this, the local cache does not touch these buffers. A claim is passed on once all of its blocks are left.
    pub fn leave(&self, buffers: Range<usize>) {
        for (part, blocks) in self.within(buffers) {
            part.gate.close_for(blocks.clone());
            part.fillers.lock().unwrap()[blocks].fill(None);
        }
    }

    /// One for each buffer, or none at all if the local cache was not tried.
    pub fn fillers(&self, buffers: Range<usize>) -> Vec<Option<Arc<Filler>>> {
        let mut fillers = Vec::new();
        for (part, blocks) in self.within(buffers.clone()) {
            fillers.resize(buffers.len(), None);
            let to = &mut fillers[part.buffer + blocks.start - buffers.start..][..blocks.len()];
            to.clone_from_slice(&part.fillers.lock().unwrap()[blocks]);
        }
        fillers
    }
}
