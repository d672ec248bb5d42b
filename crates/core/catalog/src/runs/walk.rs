//! A prototype of "walk the chain", measured beside the index of each block. See journal/finding-blocks-in-runs.md.
//!
//! A run is found by its first block, through the records' own index. It has 8 bytes of fingerprint for each later block.
//! Both sides have the same stand-in for the records, so the difference is the design's.

use std::time::Instant;

use super::*;
use crate::index::Index;

const RUNS: u64 = 2_000_000;
const BLOCKS: usize = 24;
const PROMPT_RUNS: u64 = 42;
const TENANT: TenantNumber = TenantNumber(0);

fn keys(run: u64) -> [KeyDigest; BLOCKS] {
    let mixed = |at: u64| u128::from(at).wrapping_mul(0x2545_f491_4f6c_dd1d_9e37_79b9_7f4a_7c15).into();
    std::array::from_fn(|at| mixed(run * BLOCKS as u64 + at as u64))
}

fn fingerprint(key: &KeyDigest) -> u64 {
    u128::from_le_bytes(key.0) as u64
}

struct Records {
    index: Index,
    rows: Vec<[KeyDigest; 4]>,
}

impl Records {
    fn find(&self, key: KeyDigest) -> Option<usize> {
        self.index
            .candidates(index::hash(1, TENANT, key))
            .map(|slot| slot.0 as usize)
            .find(|&at| self.rows[at][0] == key)
    }

    /// Gives the key that the slot had.
    fn replace(&mut self, slot: usize, key: KeyDigest, is_full: bool) -> KeyDigest {
        let old = std::mem::replace(&mut self.rows[slot], [key; 4])[0];
        if is_full {
            self.index.remove(index::hash(1, TENANT, old), Slot(slot as u32));
        }
        self.index.insert(index::hash(1, TENANT, key), Slot(slot as u32));
        old
    }
}

trait Design {
    fn save(&mut self, records: &mut Records, slot: usize, run: u64);
    /// How many of the keys are in the run of the first.
    fn find(&self, records: &Records, keys: &[KeyDigest]) -> Option<usize>;
}

impl Design for Vec<[u64; BLOCKS - 1]> {
    fn save(&mut self, records: &mut Records, slot: usize, run: u64) {
        let keys = keys(run);
        // No stored run may begin within it. One that begins earlier would be found by walking the prompt.
        records.index.prefetch(&keys.map(|key| index::hash(1, TENANT, key)));
        assert!(keys.iter().all(|&key| records.find(key).is_none()));
        records.replace(slot, keys[0], run >= RUNS);
        self[slot] = std::array::from_fn(|at| fingerprint(&keys[at + 1]));
    }

    fn find(&self, records: &Records, keys: &[KeyDigest]) -> Option<usize> {
        let later = iter::zip(&self[records.find(keys[0])?], &keys[1..]);
        Some(1 + later.take_while(|&(&own, key)| own == fingerprint(key)).count())
    }
}

impl Design for Runs {
    fn save(&mut self, records: &mut Records, slot: usize, run: u64) {
        let (keys, name) = (keys(run), run_name(u128::from(run).into()));
        let hashes = keys.map(|key| index::hash(1, TENANT, key));
        records.index.prefetch(&hashes);
        self.prefetch(&hashes);
        assert!(
            iter::zip(keys, hashes)
                .all(|(key, hash)| records.find(key).is_none() && Runs::find(self, hash, TENANT, key).is_none())
        );
        self.remove(TENANT, records.replace(slot, name, run >= RUNS));
        self.insert(TENANT, name, &keys);
    }

    fn find(&self, records: &Records, keys: &[KeyDigest]) -> Option<usize> {
        let (table, first) = Runs::find(self, index::hash(1, TENANT, keys[0]), TENANT, keys[0])?;
        records.find(table.name).map(|_| table.matches(first, keys))
    }
}

fn resident_bytes() -> f64 {
    std::fs::read_to_string("/proc/self/statm").unwrap().split(' ').nth(1).unwrap().parse::<f64>().unwrap() * 4096.0
}

#[allow(clippy::disallowed_methods)]
fn measure(name: &str, mut design: impl Design) {
    let (before, blocks) = (resident_bytes(), (RUNS * BLOCKS as u64) as f64);
    let mut records = Records { index: Index::new(), rows: vec![Default::default(); RUNS as usize] };
    let slot = |run: u64| (run * 1_000_003 % RUNS) as usize;
    (0..RUNS).for_each(|run| design.save(&mut records, slot(run), run));
    let bytes = (resident_bytes() - before) / blocks;
    for round in 1..4 {
        let (held, began) = (round * RUNS..(round + 1) * RUNS, Instant::now());
        held.clone().for_each(|run| design.save(&mut records, slot(run), run));
        let (save_ns, began) = (began.elapsed().as_nanos() as f64 / blocks, Instant::now());
        for first in held.clone().step_by(PROMPT_RUNS as usize) {
            let prompt = Vec::from_iter((first..held.end.min(first + PROMPT_RUNS)).flat_map(keys));
            let mut rest = &prompt[..];
            while !rest.is_empty() {
                rest = &rest[design.find(&records, rest).unwrap()..];
            }
        }
        let find_ns = began.elapsed().as_nanos() as f64 / blocks;
        println!(
            "{name}: {bytes:.1} bytes, {save_ns:.1} ns to save and evict, {find_ns:.1} ns to find, for each block"
        );
    }
    std::mem::forget((design, records));
}

#[test]
#[ignore = "a measurement"]
fn both_designs() {
    measure("walk the chain", vec![[0; BLOCKS - 1]; RUNS as usize]);
    measure("index each block", Runs::new(1));
}
