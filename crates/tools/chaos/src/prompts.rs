//! A tenant's keys, their sizes, and the prompts that they make up.
//!
//! Half of the keys form short chains of unequal blocks, each of which is stored alone. The rest form trees of equal blocks,
//! which a prefix's save packs into runs. A tree's prompts share a trunk, and leave it at different blocks.

use std::ops::Range;

use kvkeep::KeyDigest;
use kvkeep_protocol::{TenantId, limits::CHUNK_BYTES};
use rand::Rng;

use crate::body;

const CHAIN: usize = 4;
const TRUNK: usize = 8;
/// After how many of the trunk's blocks each branch begins.
const FORKS: [usize; 2] = [3, 6];
const BRANCH: usize = 4;
const TREE: usize = TRUNK + FORKS.len() * BRANCH;
/// The most keys in a prompt.
pub const LONGEST: usize = FORKS[1] + BRANCH;
/// No block is larger.
pub const LARGEST: usize = 900 << 10;

#[derive(Clone, Copy)]
pub struct Prompts {
    chains: usize,
    trees: usize,
    large_one_in: u8,
    pub page_bytes: usize,
}

pub struct Prompt {
    pub keys: Vec<usize>,
    /// The rarer prompts are never removed, so that nothing but a fault can explain their loss.
    pub may_be_removed: bool,
}

impl Prompts {
    pub fn new(keys: usize, large_one_in: u8, encrypt: bool) -> Self {
        let trees = keys / 2 / TREE;
        let page_bytes = if encrypt { body::ENCRYPTED_PAGE } else { body::PAGE };
        Self { chains: (keys - trees * TREE) / CHAIN, trees, large_one_in, page_bytes }
    }

    /// A few prompts are fought over, and most lie undisturbed through many faults.
    pub fn draw(&self, rng: &mut impl Rng) -> Prompt {
        let rarity = rng.random::<f64>().powi(4);
        let among = |count: usize| (rarity * count as f64) as usize;
        let keys = if self.trees > 0 && rng.random() {
            let (root, branch) = (self.chains * CHAIN + among(self.trees) * TREE, rng.random_range(0..=FORKS.len()));
            let own = root + TRUNK + branch * BRANCH;
            match FORKS.get(branch) {
                Some(shared) => (root..root + shared).chain(own..own + BRANCH).collect(),
                None => (root..root + TRUNK).collect(),
            }
        } else {
            (among(self.chains) * CHAIN..).take(CHAIN).collect()
        };
        Prompt { keys, may_be_removed: rarity < 0.5 }
    }

    /// Every key, a few at a time.
    pub fn batches(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        (0..self.chains * CHAIN + self.trees * TREE).step_by(CHAIN).map(|first| first..first + CHAIN)
    }

    /// A few pages, or for one key or tree in so many, up to several chunks. Every version of a key has this size.
    pub fn size(&self, key: usize) -> usize {
        let draw = |key: usize| u128::from_be_bytes(KeyDigest::of(TenantId::default(), &key.to_le_bytes()).0);
        let one_in = usize::from(self.large_one_in);
        let (draw, large) = match key.checked_sub(self.chains * CHAIN).map(|key| key / TREE) {
            Some(tree) => (draw(tree), (tree % one_in == 1 % one_in).then_some(CHUNK_BYTES..LARGEST / 3)),
            None => (draw(key), draw(key).is_multiple_of(one_in as u128).then_some(0..LARGEST - 64)),
        };
        let sizes = large.unwrap_or(0..16 << 10);
        body::legal_size(sizes.start + (draw >> 64) as usize % sizes.len(), self.page_bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn the_read_back_covers_every_prompt_and_some_runs_have_blocks_of_several_chunks() {
        let (prompts, rng) = (Prompts::new(1024, 24, false), &mut SmallRng::seed_from_u64(0));
        let drawn = BTreeSet::from_iter((0..200_000).map(|_| prompts.draw(rng).keys));
        assert!(BTreeSet::from_iter(drawn.iter().flatten().copied()).into_iter().eq(prompts.batches().flatten()));
        let is_even = |keys: &&Vec<usize>| keys.iter().all(|&key| prompts.size(key) == prompts.size(keys[0]));
        assert_eq!(drawn.iter().filter(is_even).count(), 3 * prompts.trees);
        assert!(drawn.iter().filter(is_even).any(|keys| prompts.size(keys[0]) > CHUNK_BYTES));
    }
}
