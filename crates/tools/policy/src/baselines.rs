//! The caches that the policy is measured against. As for the policy, only a chain's leading blocks count as hits.

use std::collections::BTreeSet;

use kvkeep_traffic::Request;
use rustc_hash::FxHashMap;

pub struct Outcome {
    /// For each request.
    pub hits: Vec<usize>,
    pub written: u64,
}

/// Least recently used, and within a request the tail first, which is LRU at its best.
pub fn lru(requests: &[Request], capacity: usize) -> Outcome {
    replay(requests, capacity, |request, depth| (request, !depth))
}

/// Belady's rule, which knows the future: evict the block whose next use is furthest off.
pub fn belady(requests: &[Request], capacity: usize) -> Outcome {
    let mut upcoming = FxHashMap::default();
    let mut next_use = vec![Vec::new(); requests.len()];
    for (index, request) in requests.iter().enumerate().rev() {
        next_use[index] =
            request.blocks.iter().map(|&block| upcoming.insert(block, index).unwrap_or(usize::MAX)).collect();
    }
    replay(requests, capacity, |request, depth| (!next_use[request][depth], !depth))
}

/// After each request, keeps the blocks of highest priority.
fn replay(requests: &[Request], capacity: usize, priority: impl Fn(usize, usize) -> (usize, usize)) -> Outcome {
    let mut outcome = Outcome { hits: Vec::new(), written: 0 };
    let mut stored = FxHashMap::default();
    let mut order = BTreeSet::new();
    for (index, request) in requests.iter().enumerate() {
        outcome.hits.push(request.blocks.iter().take_while(|block| stored.contains_key(*block)).count());
        for (depth, &block) in request.blocks.iter().enumerate() {
            let priority = priority(index, depth);
            match stored.insert(block, priority) {
                Some(earlier) => drop(order.remove(&(earlier, block))),
                None => outcome.written += 1,
            }
            order.insert((priority, block));
        }
        while stored.len() > capacity
            && let Some((_, block)) = order.pop_first()
        {
            stored.remove(&block);
        }
    }
    outcome
}

#[cfg(test)]
mod tests {
    use super::*;

    fn requests(chains: &[&[u64]]) -> Vec<Request> {
        chains.iter().map(|chain| Request { blocks: chain.to_vec(), ..Request::default() }).collect()
    }

    #[test]
    fn a_loop_defeats_lru_but_not_belady() {
        let requests = requests(&[&[1], &[2], &[3], &[1], &[2], &[3]]);
        assert_eq!(lru(&requests, 2).hits, [0; 6]);
        assert_eq!(belady(&requests, 2).hits, [0, 0, 0, 1, 1, 0]);
    }

    #[test]
    fn lru_gives_up_a_tail_before_its_head() {
        let outcome = lru(&requests(&[&[1, 2, 3], &[4], &[1, 2, 3]]), 3);
        assert_eq!((outcome.hits, outcome.written), (vec![0, 0, 2], 5));
    }
}
