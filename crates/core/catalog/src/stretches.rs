//! Finding the keys of a lookup. Only the first of those that follow each other in a run is probed for. The rest are compared
//! with the run's table.

use kvkeep_protocol::{KeyDigest, TenantId};
use smallvec::SmallVec;

use crate::{Catalog, Name, Slot, TenantNumber};

/// Keys outside runs are probed for in batches, so that their cache misses overlap. A run would waste the rest of its batch, so
/// the first is this long, and each is this many times the last.
const BATCH_GROWTH: usize = 4;

/// Where the next run begins is known only once this one has been read. But any of its keys leads to it, so this many of those
/// ahead are read ahead at once, about one for each run.
const SAMPLES: usize = 16;

/// Consecutive keys that are consecutive live blocks of one run, or else one key.
pub struct Stretch<'a> {
    pub keys: &'a [KeyDigest],
    /// The position of the first in its run.
    pub first: usize,
    /// The key of the run's first live block.
    pub lead: KeyDigest,
    /// None if the key holds nothing.
    pub copies: &'a [Slot],
}

impl Catalog {
    fn read_ahead<'a>(&self, tenant: TenantNumber, keys: impl Iterator<Item = &'a KeyDigest>) {
        let hashes: SmallVec<[_; SAMPLES]> = keys.map(|&key| self.hash(tenant, key)).collect();
        self.prefetch_runs(&hashes);
    }

    /// Reads ahead all the way to the records, for keys that are probably in runs.
    pub(crate) fn prefetch_runs(&self, hashes: &[u64]) {
        self.runs.prefetch(hashes);
        if !self.runs.prefetch_tables(hashes) {
            return;
        }
        let names = hashes.iter().filter_map(|&hash| self.runs.likely_name(hash));
        let names: SmallVec<[_; SAMPLES]> = names.map(|(tenant, name)| self.hash(tenant, name)).collect();
        self.index.prefetch(&names);
        let slots: SmallVec<[_; SAMPLES]> =
            names.iter().filter_map(|&hash| self.index.candidates(hash).next()).collect();
        self.prefetch_records(slots.iter().copied());
    }

    /// Visits the keys in order, for as long as `visit` says so.
    pub fn find_stretches(&self, tenant: TenantId, mut keys: &[KeyDigest], mut visit: impl FnMut(Stretch) -> bool) {
        let with_runs = self.tenant_number(tenant).filter(|_| self.packed_blocks() > 0);
        let mut batch = if with_runs.is_some() { 1 } else { keys.len() };
        let mut unread = keys.len();
        while let Some(&next) = keys.first() {
            if let Some((table, first)) = with_runs.and_then(|tenant| self.run_of(tenant, next)) {
                let copies: SmallVec<[_; 4]> = self.copies_in(table.tenant, table.name).collect();
                let count = table.matches(first, keys);
                if keys.len() - count <= unread {
                    self.read_ahead(table.tenant, keys[count..].iter().step_by(count).take(SAMPLES));
                    unread = keys.len().saturating_sub(count * (1 + SAMPLES));
                }
                let keys = keys.split_off(..count).expect("no more match than there are");
                if !visit(Stretch { keys, first, lead: table.live_keys().next().unwrap_or(next), copies: &copies }) {
                    return;
                }
                batch = 1;
                continue;
            }
            let held = self.find_all(keys.iter().take(batch).map(|&key| Name { tenant, key }));
            for at in 0..batch.min(keys.len()) {
                let is_run = held.copies(at).first().is_some_and(|&slot| self.record(slot).blocks() > 1);
                if is_run && at > 0 {
                    break;
                }
                // What is left is a run's own name, which is no block's.
                let copies = if is_run { &[] } else { held.copies(at) };
                let keys = keys.split_off(..1).expect("the batch is of these keys");
                if !visit(Stretch { keys, first: 0, lead: keys[0], copies }) {
                    return;
                }
            }
            batch = keys.len().min(batch * BATCH_GROWTH);
        }
    }
}
