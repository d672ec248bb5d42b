//! What each operation costs when the records are far larger than the CPU's caches.

use std::{
    io::{self, Write},
    time::{Duration, Instant},
};

use kvkeep_eviction::{Hint, Policy, Queue, Save, Slot, Used};
use kvkeep_protocol::{Extent, KeyDigest, footprint, limits::MAX_EXTENTS};
use kvkeep_space::FreeMap;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use serde::Serialize;

const MEAN_BYTES: u64 = 21_000_000;
const CHAIN: usize = 20;
const CHAINS_TIMED: usize = 50_000;
/// Records on one 3 TB disk.
const DISK_RECORDS: u32 = 150_000;

#[derive(Serialize)]
pub struct Row {
    operation: &'static str,
    mean_ns: f64,
    /// The slowest batch: a chain of 20 blocks, or one rebuild.
    slowest_us: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    bytes_per_record: Option<f64>,
}

/// Runs `batch` this many times, each doing `each` operations.
fn time(operation: &'static str, batches: usize, each: usize, mut batch: impl FnMut(usize)) -> Row {
    let (mut total, mut slowest) = (Duration::ZERO, Duration::ZERO);
    for index in 0..batches {
        let start = Instant::now();
        batch(index);
        let elapsed = start.elapsed();
        (total, slowest) = (total + elapsed, slowest.max(elapsed));
    }
    let mean_ns = total.as_nanos() as f64 / (batches * each) as f64;
    Row { operation, mean_ns, slowest_us: slowest.as_secs_f64() * 1e6, bytes_per_record: None }
}

pub fn measure(records: u32, seed: u64) -> Vec<Row> {
    let rng = &mut SmallRng::seed_from_u64(seed);
    policy(records, rng).into_iter().chain(allocator(rng)).collect()
}

fn policy(records: u32, rng: &mut SmallRng) -> [Row; 3] {
    let queues = records.div_ceil(DISK_RECORDS);
    let queue_of = |slot: Slot| Queue(slot.0 % queues);
    let save = |policy: &mut Policy, rng: &mut SmallRng, slots: &[Slot]| {
        let keys: [_; CHAIN] = std::array::from_fn(|_| KeyDigest(rng.random()));
        let ranks = policy.assess(&Save { keys: &keys, parent: None, depth: 0, ends_chain: true, pinned: false });
        let mut parent = None;
        for ((&slot, key), rank) in slots.iter().zip(keys).zip(ranks) {
            policy.insert(slot, queue_of(slot), MEAN_BYTES, &Hint { key, rank, parent: parent.replace(slot) });
        }
    };
    // After long churn, a chain's slots lie anywhere.
    let mut slots: Vec<_> = (0..records).map(Slot).collect();
    slots.shuffle(rng);
    let chains: Vec<_> = slots.chunks_exact(CHAIN).collect();
    let mut policy = Policy::new(rng.random());
    (0..records).for_each(|slot| policy.load(Slot(slot), queue_of(Slot(slot)), MEAN_BYTES, Default::default()));

    let insert = time("assess and insert a block", chains.len(), CHAIN, |index| save(&mut policy, rng, chains[index]));
    let touch = time("touch a block", CHAINS_TIMED, CHAIN, |_| {
        let chain = chains[rng.random_range(0..chains.len())].iter().map(|&slot| Used {
            key: KeyDigest(rng.random()),
            slot,
            size: 0,
            is_pinned: false,
        });
        policy.touch_chain(&chain.collect::<Vec<_>>());
    });
    let replace = time("evict a block and save another", CHAINS_TIMED, CHAIN, |_| {
        let victims: [_; CHAIN] = std::array::from_fn(|_| {
            let slot =
                policy.victims(&[Queue(rng.random_range(0..queues))], |_| false).next().expect("every queue is full");
            policy.evicted(slot, &KeyDigest(rng.random()));
            slot
        });
        save(&mut policy, rng, &victims);
    });
    [insert, touch, Row { bytes_per_record: Some(policy.memory_bytes() as f64 / f64::from(records)), ..replace }]
}

fn allocator(rng: &mut SmallRng) -> [Row; 2] {
    let take = |map: &mut FreeMap, rng: &mut SmallRng| {
        map.take(footprint(rng.random_range(2_000_000..=40_000_000)), MAX_EXTENTS).expect("4% of the disk is free")
    };
    let bounds = Extent { offset: 0, length: footprint(MEAN_BYTES) * u64::from(DISK_RECORDS / 24 * 25) };
    let mut map = FreeMap::excluding(bounds, []).expect("no records, no conflict");
    let mut objects: Vec<_> = (0..DISK_RECORDS).map(|_| take(&mut map, rng)).collect();
    let churn = time("release an object and take another", 2 * CHAINS_TIMED, CHAIN, |_| {
        for _ in 0..CHAIN {
            let object = &mut objects[rng.random_range(0..DISK_RECORDS as usize)];
            object.iter().for_each(|&extent| map.release(extent));
            *object = take(&mut map, rng);
        }
    });
    let rebuild = time("rebuild a free map, for each record", 5, objects.len(), |_| {
        let extents = objects.iter().zip(0..).flat_map(|(object, tag)| object.iter().map(move |&extent| (extent, tag)));
        assert_eq!(FreeMap::excluding(bounds, extents).map(|rebuilt| rebuilt.free_bytes()), Ok(map.free_bytes()));
    });
    [churn, rebuild]
}

pub fn print(out: &mut impl Write, rows: &[Row]) -> io::Result<()> {
    for Row { operation, mean_ns, slowest_us, .. } in rows {
        writeln!(out, "{operation:<36} {mean_ns:>6.0} ns   slowest batch {slowest_us:>6.0} us")?;
    }
    rows.iter()
        .filter_map(|row| row.bytes_per_record)
        .try_for_each(|bytes| writeln!(out, "The policy holds {bytes:.1} bytes a record."))
}
