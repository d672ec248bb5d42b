//! Why the loads that were cut short ended where they did: when, what stopped them, and whether the block had a second copy.
//!
//! Invariant: the rows add up to [`Losses::cut_short`](crate::losses::Losses).

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use kvkeep::Cause;
use kvkeep_traffic::Request;
use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::score::Outcome;

/// The time that the masters are allowed for acting on a fault or a read.
const SOON: Duration = Duration::from_secs(1);

/// What a load knew of the block at which it was cut short.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gap {
    pub cause: Option<Cause>,
    /// Those that its lookup named.
    pub copies: usize,
}

#[derive(Debug, PartialEq, Serialize)]
pub struct Row {
    pub when: &'static str,
    pub why: &'static str,
    pub block: &'static str,
    pub loads: u64,
    /// That the LRU cache hit, and these loads did not.
    pub bytes: u64,
}

/// Of the requests after the first `warmup`, the costliest first.
pub fn rows(
    requests: &[Request],
    outcomes: &[Outcome],
    lru: &[u64],
    warmup: usize,
    fault: Option<Duration>,
) -> Vec<Row> {
    // How often each block has been loaded, and when first.
    let mut reads = FxHashMap::<u64, (u32, Duration)>::default();
    let mut sums = BTreeMap::<_, (u64, u64)>::new();
    for (index, ((request, load), &yardstick)) in requests.iter().zip(outcomes).zip(lru).enumerate() {
        let (hit, missed) = request.blocks.split_at(load.hit_blocks as usize);
        if index >= warmup && load.cut_short && yardstick > load.hit_bytes {
            let began = fault.map_or(load.load_began, |fault| fault.min(load.load_began));
            let block = match (load.gap.copies, reads.get(&missed[0])) {
                (2.., _) => "that had several copies",
                (_, None) => "that had never been loaded",
                (_, Some(&(_, first))) if began < first + SOON => "that was first loaded too late for a copy",
                (_, Some((1, _))) => "that had been loaded once",
                (_, Some(_)) => "that had been loaded several times",
            };
            let (loads, bytes) = sums.entry((when(load, fault), why(load.gap.cause), block)).or_default();
            (*loads, *bytes) = (*loads + 1, *bytes + yardstick - load.hit_bytes);
        }
        hit.iter().for_each(|&block| reads.entry(block).or_insert((0, load.load_began)).0 += 1);
    }
    let row = |((when, why, block), (loads, bytes))| Row { when, why, block, loads, bytes };
    let mut rows = Vec::from_iter(sums.into_iter().map(row));
    rows.sort_by_key(|row| Reverse(row.bytes));
    rows
}

fn when(load: &Outcome, fault: Option<Duration>) -> &'static str {
    match fault.filter(|&fault| load.load_ended >= fault) {
        None => "with no fault",
        Some(fault) if load.load_began < fault + SOON => "in the fault's first second",
        Some(_) => "later in the fault",
    }
}

fn why(cause: Option<Cause>) -> &'static str {
    match cause {
        Some(Cause::Offline | Cause::Unreachable) => "a node was away",
        Some(Cause::NotReady) => "a disk was opening",
        Some(Cause::NoPrimary) => "no master answered",
        Some(Cause::Slow) => "a read was slow",
        Some(Cause::Node(_)) => "a node refused",
        _ => "the load ended",
    }
}

#[test]
fn a_cut_load_is_put_down_to_its_time_its_cause_and_its_blocks_past() {
    let load = |second, hit_blocks| {
        let at = Duration::from_secs(second);
        Outcome { load_began: at, load_ended: at, hit_blocks, ..Outcome::default() }
    };
    let cut =
        |second, cause, copies| Outcome { cut_short: true, gap: Gap { cause: Some(cause), copies }, ..load(second, 0) };
    let outcomes =
        [cut(0, Cause::Slow, 1), load(1, 1), cut(5, Cause::Offline, 0), cut(7, Cause::Slow, 2), cut(8, Cause::Slow, 2)];
    let requests = outcomes.map(|_| Request { blocks: vec![7], ..Request::default() });
    let rows = rows(&requests, &outcomes, &[1, 2, 4, 8, 16], 0, Some(Duration::from_secs(5)));
    let expected = [
        ("later in the fault", "a read was slow", "that had several copies", 2, 24),
        ("in the fault's first second", "a node was away", "that had been loaded once", 1, 4),
        ("with no fault", "a read was slow", "that had never been loaded", 1, 1),
    ];
    assert_eq!(Vec::from_iter(rows.iter().map(|it| (it.when, it.why, it.block, it.loads, it.bytes))), expected);
}
