//! How the ledger's entries are named, and found by the blocks that they hold.
//!
//! An entry holds a range of one run's blocks. Its name is a digest of the tenant and the run, and then the places of its first
//! and last block, so the ledger lists a run's entries together. A first block alone is named by its own identity instead, as
//! every entry was before runs.

use std::ops::Range;

use kvkeep_protocol::{Blocks, TenantId};

use crate::ledger::{Entry, Ledger, Name, Segment};

/// The names of the entries that may hold any of some blocks.
pub struct Names {
    run: Name,
    /// If the blocks begin their run.
    first_alone: Option<Name>,
}

/// An entry, and the places in its run of the blocks that it holds.
pub struct Part<'a> {
    pub name: Name,
    pub places: Range<u16>,
    pub entry: &'a Entry,
}

fn digest(value: impl borsh::BorshSerialize) -> Name {
    let digest = blake3::hash(&borsh::to_vec(&value).expect("writing to memory cannot fail"));
    *digest.as_bytes().first_chunk().expect("a digest has 32 bytes")
}

impl Names {
    pub fn new(tenant: TenantId, blocks: &Blocks) -> Self {
        assert!(blocks.is_valid(), "{blocks:?} are no blocks of a run");
        Self {
            run: digest((tenant, blocks.object, blocks.block_size)),
            first_alone: (blocks.first == 0).then(|| digest((tenant, blocks.identity(0)))),
        }
    }

    fn with_ends(&self, first: u8, last: u8) -> Name {
        let mut name = self.run;
        name[14..].copy_from_slice(&[first, last]);
        name
    }

    /// For an entry of some of the blocks.
    pub fn of(&self, places: Range<u16>) -> Name {
        let alone = self.first_alone.filter(|_| places == (0..1));
        alone.unwrap_or_else(|| self.with_ends(places.start as u8, (places.end - 1) as u8))
    }

    fn parts<'a>(&self, ledger: &'a Ledger) -> impl Iterator<Item = Part<'a>> {
        let named = ledger.names_in(self.with_ends(0, 0)..=self.with_ends(u8::MAX, u8::MAX));
        let with_places = named.map(|name| (name, u16::from(name[14])..u16::from(name[15]) + 1));
        let all = self.first_alone.map(|name| (name, 0..1)).into_iter().chain(with_places);
        all.filter_map(|(name, places)| Some(Part { name, places, entry: ledger.get(&name)? }))
    }

    /// The entry that holds the first of these places, if any does, and how many of them that answer goes for. One that is
    /// whole goes before one that is being filled.
    pub fn head<'a>(&self, ledger: &'a Ledger, places: Range<u16>) -> (usize, Option<Part<'a>>) {
        let holding = self.parts(ledger).filter(|part| part.places.contains(&places.start));
        let best = holding.max_by_key(|part| (part.entry.segment != Segment::Claimed, part.places.end));
        let end = best
            .as_ref()
            .map(|part| part.places.end)
            .or_else(|| self.parts(ledger).map(|part| part.places.start).filter(|&start| start > places.start).min());
        (usize::from(end.unwrap_or(u16::MAX).min(places.end) - places.start), best)
    }

    /// Cuts blocks wherever the entry that holds them changes. The ranges count from the first of the blocks.
    pub fn cut<'a>(&self, ledger: &'a Ledger, blocks: &Blocks) -> Vec<(Range<usize>, Option<Part<'a>>)> {
        let (mut pieces, mut start) = (Vec::new(), 0);
        while start < blocks.count() {
            let (count, part) = self.head(ledger, blocks.first + start as u16..blocks.places().end);
            pieces.push((start..start + count, part));
            start += count;
        }
        pieces
    }
}
