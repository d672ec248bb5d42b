//! Giving back the pages of a namespace that has shrunk, or of a catalog that is about to be replaced.
//!
//! Evictions leave every page sparse and none empty, so records have to move. A move changes only a record's [`Slot`],
//! which no other master shares, so it is not logged.

use std::mem;

use kvkeep_protocol::Few;

use crate::{Catalog, Namespace, Slot};

/// A record has changed slots within its namespace.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Move {
    pub from: Slot,
    pub to: Slot,
}

impl Catalog {
    /// Moves out all that grows with the records, to be dropped. Disks, tenants, clocks and counts stay as they were, but this
    /// must no longer be applied to, frozen or asked about a key.
    pub fn take_records(&mut self) -> Self {
        let mut taken = Self::new(self.hash_seed);
        mem::swap(&mut self.pages, &mut taken.pages);
        mem::swap(&mut self.index, &mut taken.index);
        mem::swap(&mut self.runs, &mut taken.runs);
        mem::swap(&mut self.pins, &mut taken.pins);
        let take_ranges = |own: &mut Namespace| {
            let (occupied, list) = (mem::take(&mut own.occupied), mem::take(&mut own.list));
            Some(Namespace { mounted: own.mounted.clone(), occupied, list, ..*own })
        };
        taken.namespaces = self.namespaces.iter_mut().flatten().map(take_ranges).collect();
        taken
    }

    /// Empties one page of a sparse namespace into its others, or gives `None` if no namespace is sparse. Over time
    /// this makes at most one move for each removal. The caller must rename every slot that it holds.
    pub fn compact(&mut self) -> Option<Vec<Move>> {
        let (home, page) = loop {
            let home = *self.sparse.first()?;
            // A namespace that is being forgotten is about to lose every record anyway.
            let kept = self.namespaces[home.0 as usize].as_mut().filter(|namespace| !namespace.mounted.forgetting);
            match kept.and_then(|namespace| self.pages.take_sparsest(&mut namespace.list)) {
                Some(page) => break (home, page),
                None => self.sparse.remove(&home),
            };
        };
        let hashes: Vec<_> = page.records().map(|(_, record)| self.hash(record.tenant, record.key)).collect();
        self.index.prefetch(&hashes);
        let list = &mut self.namespaces[home.0 as usize].as_mut().expect("it was just found").list;
        let mut moves = Vec::with_capacity(hashes.len());
        for ((from, record), hash) in page.records().zip(hashes) {
            let to = self.pages.insert(list, home, *record, &page.extents(record).collect::<Few<_>>());
            self.index.remove(hash, from);
            self.index.insert(hash, to);
            moves.push(Move { from, to });
        }
        self.pages.give_back(&page);
        Some(moves)
    }
}
