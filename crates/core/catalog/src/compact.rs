//! Giving back the pages of a namespace that has shrunk.
//!
//! Evictions leave every page sparse and none empty, so records have to move. A move changes only a record's [`Slot`],
//! which no other master shares, so it is not logged.

use kvkeep_protocol::Few;

use crate::{Catalog, Slot};

/// A record has changed slots within its namespace.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Move {
    pub from: Slot,
    pub to: Slot,
}

impl Catalog {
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
