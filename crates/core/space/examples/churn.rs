//! What a put and its eviction cost the free map and the occupied ranges, on a fleet of disks too many to stay in cache.
//!
//! `cargo run --release -p kvkeep-space --example churn -- [quarter|full|lenders|tiny]...`
//!
//! One disk is overwritten several times and then copied, since ageing each would take an hour. Half the victims are the
//! oldest records, and half are drawn at random. Only the calls that a master makes are timed.

use std::{
    alloc::{GlobalAlloc, Layout},
    collections::VecDeque,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use kvkeep_protocol::{
    Extent,
    limits::{BLOCK_BYTES, MAX_EXTENTS},
};
use kvkeep_space::{FreeMap, Occupied};
use mimalloc::MiMalloc;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};

const BATCH: usize = 96;
const OVERWRITES: usize = 6;
const TIMED_PUTS: usize = 400_000;
const ROUNDS: usize = 5;

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;
static HEAP_BYTES: AtomicUsize = AtomicUsize::new(0);

#[allow(unsafe_code)]
// SAFETY: every call is passed on unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HEAP_BYTES.fetch_add(layout.size(), Relaxed);
        // SAFETY: the caller's promises are the ones needed.
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        HEAP_BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: as above.
        unsafe { MiMalloc.dealloc(block, layout) }
    }
}

struct Case {
    name: &'static str,
    disks: usize,
    disk_bytes: u64,
    fill: f64,
    /// Log-uniform between these.
    sizes: (f64, f64),
}

const CASES: [Case; 3] = [
    Case { name: "quarter", disks: 400, disk_bytes: 8_000_000_000_000, fill: 0.24, sizes: (2e6, 40e6) },
    Case { name: "full", disks: 400, disk_bytes: 8_000_000_000_000, fill: 0.96, sizes: (2e6, 40e6) },
    Case { name: "lenders", disks: 6000, disk_bytes: 132_000_000_000, fill: 0.96, sizes: (2e6, 40e6) },
];

#[derive(Clone)]
struct Disk {
    free: FreeMap,
    occupied: Occupied,
    /// First block and length of each extent, oldest first. One that was evicted out of turn has no length.
    held: VecDeque<(u32, u32)>,
    live: usize,
    excess_bytes: i64,
}

impl Disk {
    fn victim(&mut self, rng: &mut SmallRng) -> Extent {
        let oldest = rng.random();
        loop {
            let at = rng.random_range(0..self.held.len());
            let (start, length) =
                if oldest { self.held.pop_front().unwrap() } else { std::mem::take(&mut self.held[at]) };
            if length > 0 {
                self.live -= 1;
                self.excess_bytes -= (u64::from(length) * BLOCK_BYTES) as i64;
                return Extent { offset: u64::from(start) * BLOCK_BYTES, length: u64::from(length) * BLOCK_BYTES };
            }
        }
    }
}

#[derive(Default)]
struct Tally {
    /// Take, add, subtract, release.
    spent: [Duration; 4],
    slowest: Duration,
    puts: usize,
    extents: usize,
}

impl Tally {
    #[allow(clippy::disallowed_methods)]
    fn time(&mut self, step: usize, work: impl FnOnce()) {
        let began = Instant::now();
        work();
        self.spent[step] += began.elapsed();
        self.slowest = self.slowest.max(began.elapsed());
    }
}

fn put_batch(case: &Case, disks: &mut [Disk], rng: &mut SmallRng, tally: &mut Tally) {
    let mut puts = Vec::with_capacity(2 * BATCH);
    while puts.len() < BATCH {
        let (disk, (least, most)) = (rng.random_range(0..disks.len()), case.sizes);
        for _ in 0..rng.random_range(4..=12) {
            puts.push((disk, (least * (most / least).powf(rng.random())) as u64));
        }
    }
    let mut taken = Vec::with_capacity(2 * BATCH);
    let ahead: Vec<_> = puts.iter().map(|&(disk, bytes)| (&disks[disk].free, bytes)).collect();
    tally.time(0, || FreeMap::warm_takes(&ahead));
    tally.time(0, || {
        for &(disk, bytes) in &puts {
            for &extent in &disks[disk].free.take(bytes, MAX_EXTENTS).expect("the disk has room") {
                taken.push((disk, extent));
            }
        }
    });
    let ahead: Vec<_> = taken.iter().map(|&(disk, extent)| (&disks[disk].occupied, extent)).collect();
    tally.time(1, || Occupied::warm(&ahead));
    tally.time(1, || {
        for &(disk, extent) in &taken {
            assert!(!disks[disk].occupied.overlaps(extent));
            disks[disk].occupied.add(extent);
        }
    });
    for &(disk, extent) in &taken {
        let disk = &mut disks[disk];
        disk.held.push_back(((extent.offset / BLOCK_BYTES) as u32, (extent.length / BLOCK_BYTES) as u32));
        disk.live += 1;
        disk.excess_bytes += extent.length as i64;
    }
    tally.puts += puts.len();
    tally.extents += taken.len();
}

/// Evicts from the disks in turn, so that each has gone cold since its puts.
fn evict_batch(disks: &mut [Disk], next: &mut usize, rng: &mut SmallRng, tally: &mut Tally) {
    let mut victims = Vec::with_capacity(2 * BATCH);
    for _ in 0..disks.len().max(BATCH) {
        *next = (*next + 1) % disks.len();
        for _ in 0..rng.random_range(1..=32) {
            if disks[*next].excess_bytes > 0 {
                victims.push((*next, disks[*next].victim(rng)));
            }
        }
        if victims.len() >= BATCH {
            break;
        }
    }
    let ahead: Vec<_> = victims.iter().map(|&(disk, extent)| (&disks[disk].occupied, extent)).collect();
    tally.time(2, || Occupied::warm(&ahead));
    tally.time(2, || victims.iter().for_each(|&(disk, extent)| disks[disk].occupied.subtract(extent)));
    let ahead: Vec<_> = victims.iter().map(|&(disk, extent)| (&disks[disk].free, extent)).collect();
    tally.time(3, || FreeMap::warm_releases(&ahead));
    tally.time(3, || victims.iter().for_each(|&(disk, extent)| disks[disk].free.release(extent)));
}

fn churn(case: &Case, disks: &mut [Disk], puts: usize, rng: &mut SmallRng) -> Tally {
    let (mut tally, mut next) = (Tally::default(), 0);
    while tally.puts < puts {
        put_batch(case, disks, rng, &mut tally);
        evict_batch(disks, &mut next, rng, &mut tally);
    }
    tally
}

fn heap_bytes_of<T>(value: T) -> usize {
    let before = HEAP_BYTES.load(Relaxed);
    drop(value);
    before - HEAP_BYTES.load(Relaxed) + size_of::<T>()
}

fn measure(case: &Case) {
    let rng = &mut SmallRng::seed_from_u64(1);
    let bounds = Extent { offset: 0, length: case.disk_bytes / BLOCK_BYTES * BLOCK_BYTES };
    let mut aged = [Disk {
        free: FreeMap::excluding(bounds, []).expect("no records, no conflict"),
        occupied: Occupied::default(),
        held: VecDeque::new(),
        live: 0,
        excess_bytes: -(case.disk_bytes as f64 * case.fill) as i64,
    }];
    let mut ageing = Tally::default();
    while aged[0].excess_bytes < 0 {
        put_batch(case, &mut aged, rng, &mut ageing);
    }
    // A disk with room must have been written from end to end, too.
    let ageing = churn(case, &mut aged, (OVERWRITES as f64 * ageing.puts as f64 / case.fill) as usize, rng);
    let [mut aged] = aged;
    let mut disks = vec![aged.clone(); case.disks];
    aged.held.retain(|&(_, length)| length > 0);
    aged.held.make_contiguous().sort_unstable();
    let holes = aged.held.iter().zip(aged.held.iter().skip(1)).filter(|(a, b)| a.0 + a.1 != b.0).count();
    println!(
        "{}: {} records, {holes} holes, {:.2} + {:.2} bytes a record, slowest batch {:.1?}",
        case.name,
        aged.live,
        heap_bytes_of(aged.free) as f64 / aged.live as f64,
        heap_bytes_of(aged.occupied) as f64 / aged.live as f64,
        ageing.slowest,
    );
    disks.iter_mut().for_each(|disk| disk.held.reserve(1));
    churn(case, &mut disks, 2 * TIMED_PUTS, rng);
    let mut rounds: Vec<_> = (0..ROUNDS).map(|_| churn(case, &mut disks, TIMED_PUTS, rng)).collect();
    let total = |tally: &Tally| tally.spent.iter().sum::<Duration>().as_nanos() / tally.puts as u128;
    rounds.sort_by_key(total);
    let median = &rounds[ROUNDS / 2];
    let [take, add, subtract, release] = median.spent.map(|spent| spent.as_nanos() / median.puts as u128);
    println!(
        "  {} ns a put ({} to {}): take {take}, add {add}, subtract {subtract}, release {release}; {:.4} extents a put",
        total(median),
        total(&rounds[0]),
        total(&rounds[ROUNDS - 1]),
        median.extents as f64 / median.puts as f64,
    );
}

/// Looks for pauses: a disk of 8 million one-block objects loses them all in random order, by way of 2 million holes.
fn measure_tiny() {
    let bounds = Extent { offset: 0, length: 8_000_000 * BLOCK_BYTES };
    let (mut free, mut occupied) = (FreeMap::excluding(bounds, []).expect("no records"), Occupied::default());
    let mut held: Vec<_> = std::iter::from_fn(|| Some(free.take(BLOCK_BYTES, 1)?[0])).collect();
    held.iter().for_each(|&extent| occupied.add(extent));
    held.shuffle(&mut SmallRng::seed_from_u64(1));
    let mut tally = Tally::default();
    for batch in held.chunks(BATCH) {
        tally.time(0, || {
            Occupied::warm(&batch.iter().map(|&extent| (&occupied, extent)).collect::<Vec<_>>());
            batch.iter().for_each(|&extent| occupied.subtract(extent));
            FreeMap::warm_releases(&batch.iter().map(|&extent| (&free, extent)).collect::<Vec<_>>());
            batch.iter().for_each(|&extent| free.release(extent));
        });
    }
    let mean = tally.spent[0].as_nanos() / held.len() as u128;
    println!("tiny: {mean} ns an eviction, slowest batch {:.1?}", tally.slowest);
}

fn main() {
    let names: Vec<_> = std::env::args().skip(1).collect();
    let chosen = |case: &str| names.is_empty() || names.iter().any(|name| name == case);
    if chosen("tiny") {
        measure_tiny();
    }
    CASES.iter().filter(|case| chosen(case.name)).for_each(measure);
}
