//! The yardstick: an LRU cache of the same size that never fails, wastes no space and saves in no time.

use std::collections::{BTreeMap, HashMap};

use kvkeep_traffic::Request;

use crate::sizes::SizeMix;

/// For each request, the bytes of the leading blocks that the cache holds.
pub fn lru_hits(requests: &[Request], sizes: &SizeMix, capacity: u64) -> Vec<u64> {
    let (mut last_use, mut by_age) = (HashMap::new(), BTreeMap::new());
    let (mut clock, mut used) = (0u64, 0);
    let serve = |request: &Request| {
        let leading = request.blocks.iter().take_while(|block| last_use.contains_key(*block)).count();
        // Tail first, so that tails are evicted before their heads. That is the stronger LRU.
        for &block in request.blocks.iter().rev() {
            clock += 1;
            match last_use.insert(block, clock) {
                Some(earlier) => drop(by_age.remove(&earlier)),
                None => used += sizes.size_of(block) as u64,
            }
            by_age.insert(clock, block);
        }
        while used > capacity
            && let Some((_, oldest)) = by_age.pop_first()
        {
            last_use.remove(&oldest);
            used -= sizes.size_of(oldest) as u64;
        }
        sizes.bytes_of(&request.blocks[..leading])
    };
    requests.iter().map(serve).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_leading_blocks_hit_and_tails_go_first() {
        let chains: [&[u64]; 4] = [&[1, 2, 3], &[4], &[1, 2, 3], &[9, 2]];
        let requests = chains.map(|chain| Request { blocks: chain.to_vec(), ..Request::default() });
        assert_eq!(lru_hits(&requests, &"10".parse().unwrap(), 30), [0, 0, 20, 0]);
    }
}
