//! What the policy spends on a put in a full fleet, called in batches as a primary calls it.
//!
//! Invariant: only the policy's calls are timed. The books kept between them chill the CPU's cache, as a master's do.

use std::{
    io::{self, Write},
    time::{Duration, Instant},
};

use kvkeep_eviction::{Hint, Policy, Queue, Save, Slot};
use kvkeep_protocol::{KeyDigest, Time};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::index};
use serde::Serialize;

const QUEUES: usize = 400;
/// As in the catalog, a run of slots belongs to one disk.
const PAGE: u32 = 512;
const BYTES: u64 = 21_000_000;
const STRIPE: usize = 8;
/// Puts between two rounds of eviction.
const BATCH: usize = 512;
const WARMED_AT_ONCE: usize = 64;
/// Victims taken at once from a full disk, and from some rival disks at the record limit.
const DISK_BURST: usize = 32;
const LIMIT_BURST: usize = 64;
const RIVALS: usize = 6;
const MOST_SETTLING_PUTS: u32 = 6_000_000;
const MOST_TIMED_PUTS: u32 = 2_000_000;
const NOW: Time = Time(Duration::ZERO);

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Bound {
    Disks,
    Records,
}

#[derive(Clone, Copy)]
enum Step {
    Assess,
    Insert,
    Stock,
    Pop,
    Evicted,
    Touch,
}

#[derive(Serialize)]
pub struct Row {
    chain: usize,
    bound: Bound,
    assess_ns: f64,
    insert_ns: f64,
    stock_ns: f64,
    /// With the victims that had to be chosen on the spot.
    pop_ns: f64,
    evicted_ns: f64,
    put_ns: f64,
    touch_ns: f64,
    /// The slowest step for one batch, the fill and the first evictions included.
    slowest_us: f64,
    bytes_per_record: f64,
}

#[derive(Default)]
struct Watch {
    spent: [Duration; 6],
    slowest: Duration,
}

impl Watch {
    fn time(&mut self, step: Step, work: impl FnOnce()) {
        let start = Instant::now();
        work();
        let elapsed = start.elapsed();
        self.spent[step as usize] += elapsed;
        self.slowest = self.slowest.max(elapsed);
    }
}

#[derive(Clone, Default)]
struct Disk {
    records: usize,
    vacant: Vec<Slot>,
}

struct Fleet {
    policy: Policy,
    watch: Watch,
    rng: SmallRng,
    chain: usize,
    disks: Vec<Disk>,
    /// The disk of each page.
    pages: Vec<usize>,
    /// Where each block was put, and the block that each slot holds now.
    slots: Vec<Slot>,
    blocks: Vec<Option<u32>>,
    touched: usize,
    /// The sets of queues that were stocked for the record limit.
    rivals: Vec<Vec<Queue>>,
}

fn key(block: u32) -> KeyDigest {
    KeyDigest(SmallRng::seed_from_u64(block.into()).random())
}

impl Fleet {
    fn place(&mut self, disk: usize) -> Slot {
        if self.disks[disk].vacant.is_empty() {
            let first = self.pages.len() as u32 * PAGE;
            self.disks[disk].vacant.extend((first..first + PAGE).rev().map(Slot));
            self.pages.push(disk);
            self.blocks.resize((first + PAGE) as usize, None);
        }
        self.disks[disk].records += 1;
        let slot = self.disks[disk].vacant.pop().expect("a page was added");
        self.blocks[slot.0 as usize] = Some(self.slots.len() as u32);
        self.slots.push(slot);
        slot
    }

    fn disk_of(&self, slot: Slot) -> usize {
        self.pages[(slot.0 / PAGE) as usize]
    }

    fn save(&mut self) {
        let first = self.slots.len() as u32;
        let keys: Vec<_> = (first..first + BATCH as u32).map(key).collect();
        let mut slots = Vec::new();
        while slots.len() < BATCH {
            let stripe = [(); STRIPE].map(|()| self.rng.random_range(0..QUEUES));
            slots.extend((0..self.chain).map(|depth| self.place(stripe[depth % STRIPE])));
        }
        let queues: Vec<_> = slots.iter().map(|&slot| Queue(self.disk_of(slot) as u32)).collect();
        let (policy, chain, mut ranks) = (&mut self.policy, self.chain, Vec::with_capacity(BATCH));
        self.watch.time(Step::Assess, || {
            for keys in keys.chunks(WARMED_AT_ONCE) {
                policy.warm(&[], keys);
                for keys in keys.chunks(chain) {
                    let save = Save { keys, parent: None, depth: 0, ends_chain: true, pinned: false };
                    policy.assess_into(&save, &mut ranks);
                }
            }
        });
        self.watch.time(Step::Insert, || {
            for at in 0..BATCH {
                if at % WARMED_AT_ONCE == 0 {
                    policy.warm(&slots[at..][..WARMED_AT_ONCE], &keys[at..][..WARMED_AT_ONCE]);
                    policy.warm_queues(&queues[at..][..WARMED_AT_ONCE]);
                }
                let parent = (at % chain > 0).then(|| slots[at - 1]);
                policy.insert(NOW, slots[at], queues[at], BYTES, &Hint { key: keys[at], rank: ranks[at], parent });
            }
        });
    }

    /// Reads what is left of this many chains, most of them recent.
    fn read(&mut self, reads: usize) {
        let (mut hits, mut ends) = (Vec::new(), vec![0]);
        let chains = self.slots.len() / self.chain;
        for _ in 0..reads {
            let back = (self.rng.random::<f64>().powi(3) * chains as f64) as usize;
            let blocks = ((chains - 1 - back) * self.chain..).take(self.chain);
            let stored = blocks.take_while(|&block| self.blocks[self.slots[block].0 as usize] == Some(block as u32));
            hits.extend(stored.map(|block| self.slots[block]));
            ends.push(hits.len());
        }
        ends.dedup();
        self.touched += hits.len();
        self.watch.time(Step::Touch, || {
            let mut warmed = 0;
            for read in ends.windows(2) {
                if read[1] > warmed {
                    warmed = hits.len().min(read[0] + WARMED_AT_ONCE);
                    self.policy.warm_reads(&hits[read[0]..warmed]);
                }
                self.policy.touch_chain(NOW, &hits[read[0]..read[1]]);
            }
        });
    }

    fn make_room(&mut self, bound: Bound, records: usize) {
        let (sets, burst) = match bound {
            Bound::Disks => {
                let full = (0..QUEUES).filter(|&disk| self.disks[disk].records > records / QUEUES);
                (full.map(|disk| vec![Queue(disk as u32)]).collect(), DISK_BURST)
            }
            Bound::Records => (std::mem::take(&mut self.rivals), LIMIT_BURST),
        };
        self.evict(&sets, burst);
        if bound == Bound::Records {
            let draw = |_| index::sample(&mut self.rng, QUEUES, RIVALS).iter().map(|it| Queue(it as u32)).collect();
            self.rivals = (0..BATCH / LIMIT_BURST).map(draw).collect();
        }
        let next = if bound == Bound::Records { &self.rivals } else { &sets };
        let wants: Vec<_> = next.iter().map(|queues| (&queues[..], burst)).collect();
        self.watch.time(Step::Stock, || self.policy.stock(NOW, &wants, |_| false));
    }

    fn evict(&mut self, sets: &[Vec<Queue>], burst: usize) {
        let (policy, mut victims) = (&mut self.policy, Vec::with_capacity(sets.len() * burst));
        self.watch.time(Step::Pop, || {
            for queues in sets {
                let wanted = victims.len() + burst;
                policy.pop_doomed(queues, burst, &mut victims);
                // Another set may have taken a few of this one's, and nothing is in stock at first.
                if wanted - victims.len() > burst / 2 {
                    let missing = wanted - victims.len();
                    victims.extend(std::iter::from_fn(|| policy.pop_victim(NOW, queues)).take(missing));
                }
            }
        });
        let mut keys = Vec::new();
        for &slot in &victims {
            keys.push(key(self.blocks[slot.0 as usize].take().expect("a victim is stored")));
            let disk = self.disk_of(slot);
            self.disks[disk].records -= 1;
            self.disks[disk].vacant.push(slot);
        }
        self.watch.time(Step::Evicted, || {
            for (slots, keys) in victims.chunks(WARMED_AT_ONCE).zip(keys.chunks(WARMED_AT_ONCE)) {
                self.policy.warm(slots, keys);
                slots.iter().zip(keys).for_each(|(&slot, key)| self.policy.evicted(slot, key));
            }
        });
    }
}

pub fn measure(records: u32, seed: u64) -> Vec<Row> {
    let loads = [(32, Bound::Disks), (32, Bound::Records), (1, Bound::Disks), (1, Bound::Records)];
    loads.map(|(chain, bound)| measure_one(records, seed, chain, bound)).into()
}

fn measure_one(records: u32, seed: u64, chain: usize, bound: Bound) -> Row {
    let mut fleet = Fleet {
        policy: Policy::new(seed),
        watch: Watch::default(),
        rng: SmallRng::seed_from_u64(seed),
        chain,
        disks: vec![Disk::default(); QUEUES],
        pages: Vec::new(),
        slots: Vec::new(),
        blocks: Vec::new(),
        touched: 0,
        rivals: Vec::new(),
    };
    let batches = |puts: u32| (puts as usize).div_ceil(BATCH);
    (0..batches(records)).for_each(|_| fleet.save());
    let churn = |fleet: &mut Fleet, puts: u32| {
        (fleet.watch.spent, fleet.touched) = Default::default();
        for _ in 0..batches(puts) {
            fleet.read(if chain > 1 { 2 * BATCH / chain } else { 4 * BATCH });
            fleet.save();
            fleet.make_room(bound, records as usize);
        }
        (batches(puts) * BATCH) as f64
    };
    churn(&mut fleet, records.min(MOST_SETTLING_PUTS));
    let puts = churn(&mut fleet, records.min(MOST_TIMED_PUTS));
    let [assess, insert, stock, pop, evicted, touch] = fleet.watch.spent.map(|spent| spent.as_nanos() as f64);
    let stored: usize = fleet.disks.iter().map(|disk| disk.records).sum();
    Row {
        chain,
        bound,
        assess_ns: assess / puts,
        insert_ns: insert / puts,
        stock_ns: stock / puts,
        pop_ns: pop / puts,
        evicted_ns: evicted / puts,
        put_ns: (assess + insert + stock + pop + evicted) / puts,
        touch_ns: touch / fleet.touched.max(1) as f64,
        slowest_us: fleet.watch.slowest.as_secs_f64() * 1e6,
        bytes_per_record: fleet.policy.memory_bytes() as f64 / stored as f64,
    }
}

pub fn print(out: &mut impl Write, rows: &[Row]) -> io::Result<()> {
    writeln!(out, "                 ns for each put                            ns for each   slowest   bytes a")?;
    writeln!(out, "chain  full of   assess  insert  stock    pop  evicted    all  key read  batch, us    record")?;
    rows.iter().try_for_each(|row| {
        let Row { chain, assess_ns, insert_ns, stock_ns, pop_ns, evicted_ns, put_ns, touch_ns, .. } = row;
        writeln!(
            out,
            "{chain:>5}  {:<8} {assess_ns:>7.0} {insert_ns:>7.0} {stock_ns:>6.0} {pop_ns:>6.0} {evicted_ns:>8.0} \
             {put_ns:>6.0} {touch_ns:>9.0} {:>10.0} {:>9.1}",
            if row.bound == Bound::Disks { "bytes" } else { "records" },
            row.slowest_us,
            row.bytes_per_record,
        )
    })
}
