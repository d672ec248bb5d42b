//! The yardstick: an LRU cache of the same size that never fails, wastes no space and saves in no time.

use kvkeep_traffic::Request;
use rustc_hash::FxHashMap;

use crate::sizes::SizeMix;

/// For each request, the bytes of the leading blocks that the cache holds.
pub fn lru_hits(requests: &[Request], sizes: &SizeMix, capacity: u64) -> Vec<u64> {
    // Every use there will be, oldest first, with its time on the clock. Only a block's last use evicts it.
    let uses = requests.iter().flat_map(|request| request.blocks.iter().rev().map(move |&block| (request, block)));
    let mut by_age = uses.zip(1..);
    let mut last_use = FxHashMap::default();
    let (mut clock, mut used) = (0u64, 0);
    let serve = |request: &Request| {
        let leading = request.blocks.iter().take_while(|block| last_use.contains_key(*block)).count();
        // Tail first, so that tails are evicted before their heads. That is the stronger LRU.
        for &block in request.blocks.iter().rev() {
            clock += 1;
            if last_use.insert(block, clock).is_none() {
                used += sizes.size_of(request, block) as u64;
            }
        }
        while used > capacity
            && let Some(((user, oldest), time)) = by_age.next()
        {
            if last_use.get(&oldest) == Some(&time) {
                last_use.remove(&oldest);
                used -= sizes.size_of(user, oldest) as u64;
            }
        }
        sizes.sizes_of(request).take(leading).sum::<usize>() as u64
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
