//! A session's writes that have credit, and the chunks of them that no lane has taken yet.
//!
//! One lane is one core's work at each end, so a large write goes in parts over all of them. Each part costs the node one more small
//! I/O. So a part is one lane's share of all the writes under way, and when there are enough of those, each goes whole.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use kvkeep_protocol::data::{Part, TransferId};

use crate::transfer::{Body, Transfer};

/// Of the caller's bytes. It is about one I/O of the node's.
const SHORTEST_PART_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct Writes {
    /// Those likeliest to be read go first, and then the oldest.
    all: BTreeMap<(Reverse<u8>, TransferId), Untaken>,
    /// Those and the writes that lanes have taken, until they end.
    under_way: BTreeSet<TransferId>,
    bytes: u64,
}

struct Untaken {
    transfer: Arc<Transfer>,
    node_takes_parts: bool,
    next_chunk: u32,
    /// Where that chunk is stored in the copy.
    at: u64,
    bytes: u64,
}

/// Chunks for one lane to send in order.
pub(super) struct Sending {
    pub transfer: Arc<Transfer>,
    pub chunks: Range<u32>,
    /// What must go before them, unless they are the whole write.
    pub part: Option<Part>,
}

impl Writes {
    pub fn add(&mut self, transfer: Arc<Transfer>, node_takes_parts: bool) {
        // Only a faulty node gives credit twice, or for a read.
        if !matches!(transfer.body, Body::Write { .. }) || !self.under_way.insert(transfer.id) {
            return;
        }
        let (place, bytes) = ((Reverse(transfer.priority), transfer.id), transfer.blocks().bytes());
        self.bytes += bytes;
        self.all.insert(place, Untaken { transfer, node_takes_parts, next_chunk: 0, at: 0, bytes });
    }

    pub fn remove(&mut self, transfer: &Transfer) {
        self.all.remove(&(Reverse(transfer.priority), transfer.id));
        if self.under_way.remove(&transfer.id) {
            self.bytes -= transfer.blocks().bytes();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// For one of so many lanes.
    pub fn take(&mut self, lanes: usize) -> Option<Sending> {
        let mut entry = self.all.first_entry()?;
        let (write, share) = (entry.get_mut(), SHORTEST_PART_BYTES.max(self.bytes / lanes.max(1) as u64));
        let Body::Write { run, encodings, is_compressed } = &write.transfer.body else {
            unreachable!("only writes are added")
        };
        let takes_all = lanes < 2 || !write.node_takes_parts || write.bytes < share + SHORTEST_PART_BYTES;
        let (shape, first, at, mut bytes) = (run.shape(), write.next_chunk, write.at, 0);
        while write.next_chunk < shape.chunks() && (takes_all || bytes < share) {
            let place = shape.chunk(write.next_chunk);
            let stored =
                if *is_compressed { encodings[place.block].stored_length(place.index) } else { place.bytes.len() };
            write.next_chunk += 1;
            write.at += stored as u64;
            bytes += place.bytes.len() as u64;
        }
        let (transfer, count) = (write.transfer.clone(), write.next_chunk - first);
        write.bytes -= bytes;
        if write.bytes == 0 {
            entry.remove();
        }
        let part = (count < shape.chunks()).then_some(Part { transfer: transfer.id, first, count, at });
        Some(Sending { transfer, chunks: first..first + count, part })
    }
}

#[cfg(test)]
mod tests {
    use kvkeep_client_core::chunks::Encoding;
    use kvkeep_protocol::{Blocks, limits::CHUNK_BYTES};

    use super::*;
    use crate::gate::Gate;

    /// A compressed run whose chunks shrink by different amounts, and their lengths.
    fn write(blocks: u128, chunks_each: usize) -> (Arc<Transfer>, Vec<usize>) {
        let plan =
            |at: usize| kvkeep_codec::plan(&Vec::from_iter((0..CHUNK_BYTES).map(|byte| (byte % (2 + at % 40)) as u8)));
        let plans = Vec::from_iter((0..blocks as usize * chunks_each).map(plan));
        let (block_size, keys) = ((chunks_each * CHUNK_BYTES) as u64, (0..blocks).map(Into::into).collect());
        let body = Body::Write {
            run: Blocks { object: 1.into(), block_size, first: 0, keys },
            encodings: plans.chunks(chunks_each).map(|plans| Arc::new(Encoding::new(plans.to_vec()))).collect(),
            is_compressed: true,
        };
        #[allow(unsafe_code)]
        // SAFETY: it has no buffers.
        let gate = unsafe { Gate::open([]) };
        let transfer = Transfer { id: TransferId(1), priority: 0, generation: None, gate, body, fillers: Vec::new() };
        (Arc::new(transfer), plans.iter().map(|plan| plan.encoded_len()).collect())
    }

    fn all_taken(transfer: &Arc<Transfer>, node_takes_parts: bool, lanes: usize) -> Vec<Sending> {
        let mut writes = Writes::default();
        writes.add(transfer.clone(), node_takes_parts);
        let taken = std::iter::from_fn(|| writes.take(lanes)).collect();
        writes.remove(transfer);
        assert_eq!(writes.bytes, 0);
        taken
    }

    #[test]
    fn a_large_write_is_cut_into_parts_that_lie_end_to_end() {
        for (transfer, lengths) in [write(1, 153), write(20, 3)] {
            let (taken, mut next) = (all_taken(&transfer, true, 4), 0);
            assert_eq!(taken.len(), 4);
            for Sending { chunks, part, .. } in taken {
                let at = lengths[..next as usize].iter().sum::<usize>() as u64;
                assert_eq!(part, Some(Part { transfer: transfer.id, first: next, count: chunks.end - next, at }));
                next = chunks.end;
            }
            assert_eq!(next as usize, lengths.len());
        }
    }

    #[test]
    fn a_write_goes_whole_to_an_older_node_on_one_lane_or_if_it_is_short() {
        for (chunks, node_takes_parts, lanes) in [(40, false, 4), (40, true, 1), (7, true, 4)] {
            let taken = all_taken(&write(1, chunks).0, node_takes_parts, lanes);
            assert!(matches!(&taken[..], [Sending { part: None, chunks: all, .. }] if *all == (0..chunks as u32)));
        }
    }
}
