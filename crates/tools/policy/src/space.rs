//! Fill and fragmentation under churn.

use std::io::{self, Write};

use kvkeep_protocol::{Time, footprint};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde::Serialize;

use crate::{
    cache::{Cache, Counts, Settings},
    share,
};

const MB: u64 = 1_000_000;
const GIB: u64 = 1 << 30;
/// How many times a disk is overwritten. Only the second half is measured.
const TURNOVERS: u64 = 100;

#[derive(Serialize)]
#[serde(tag = "test", rename_all = "snake_case")]
pub enum Row {
    Churn {
        disk_gib: u64,
        puts: u64,
        mean_fill: f64,
        lowest_fill: f64,
        mean_extents: f64,
        most_extents: usize,
        waited: u64,
        refused: u64,
    },
    /// A 40 MB put into a disk of 2 MB objects, every other one hot.
    Holes { evicted_bytes: u64, hot_evicted: usize },
    /// An empty disk joins seven full ones.
    Join { share_of_writes: f64 },
}

/// Puts lone objects of 2 to 40 MB. Before each it reads a recent one, so that objects do not die in order.
struct Churn {
    cache: Cache,
    rng: SmallRng,
    next: u64,
}

impl Churn {
    fn new(settings: Settings, disks: usize, bytes: u64) -> Self {
        let mut cache = Cache::new(settings);
        (0..disks).for_each(|_| cache.add_disk(bytes));
        Self { cache, rng: SmallRng::seed_from_u64(settings.seed), next: 0 }
    }

    /// Returns the first disk's fill after each put.
    fn write(&mut self, bytes: u64) -> Vec<f64> {
        let until = self.cache.counts.written_bytes + bytes;
        let held = self.cache.disks[0].map.capacity_bytes() / (21 * MB);
        let mut fills = Vec::new();
        while self.cache.counts.written_bytes < until {
            let recent = self.next.saturating_sub(self.rng.random_range(1..2 * held));
            if self.cache.contains(recent) {
                self.cache.request(Time::default(), &[recent], 0);
            }
            self.cache.request(Time::default(), &[self.next], footprint(self.rng.random_range(2 * MB..=40 * MB)));
            self.next += 1;
            let map = &self.cache.disks[0].map;
            fills.push(1.0 - share(map.free_bytes(), map.capacity_bytes()));
        }
        fills
    }
}

pub fn measure(max_extents: usize, seed: u64) -> Vec<Row> {
    let settings = Settings { run_blocks: 1, evict_ahead: true, max_extents, drive_writes_per_day: None, seed };
    let mut rows = Vec::from([1, 8, 256].map(|disk_gib| churn(settings, disk_gib)));
    rows.extend([holes(settings), join(settings)]);
    rows
}

fn churn(settings: Settings, disk_gib: u64) -> Row {
    let mut churn = Churn::new(settings, 1, disk_gib * GIB);
    churn.write(disk_gib * GIB * TURNOVERS / 2);
    churn.cache.counts = Counts::default();
    let fills = churn.write(disk_gib * GIB * TURNOVERS / 2);
    let Counts { written, extents, most_extents, waited, refused, .. } = churn.cache.counts;
    Row::Churn {
        disk_gib,
        puts: written,
        mean_fill: fills.iter().sum::<f64>() / fills.len() as f64,
        lowest_fill: fills.iter().copied().fold(1.0, f64::min),
        mean_extents: share(extents, written),
        most_extents,
        waited,
        refused,
    }
}

fn holes(settings: Settings) -> Row {
    const OBJECTS: u64 = 1000;
    let (now, small) = (Time::default(), footprint(2 * MB));
    let mut cache = Cache::new(Settings { run_blocks: 1, evict_ahead: false, ..settings });
    cache.add_disk(OBJECTS * small);
    let hot = || (0..OBJECTS).step_by(2);
    for object in (0..OBJECTS).chain(hot()).chain(hot()) {
        cache.request(now, &[object], small);
    }
    cache.request(now, &[OBJECTS], footprint(40 * MB));
    let hot_evicted = hot().filter(|&object| !cache.contains(object)).count();
    Row::Holes { evicted_bytes: cache.counts.evicted_bytes, hot_evicted }
}

fn join(settings: Settings) -> Row {
    let mut churn = Churn::new(settings, 7, 64 * GIB);
    churn.write(2 * 7 * 64 * GIB);
    churn.cache.add_disk(64 * GIB);
    let puts = churn.write(64 * GIB).len();
    Row::Join { share_of_writes: share(churn.cache.disks[7].written, puts as u64) }
}

pub fn print(out: &mut impl Write, rows: &[Row]) -> io::Result<()> {
    writeln!(out, "    disk      puts  mean fill  lowest fill  mean extents  most extents  waited  refused")?;
    rows.iter().try_for_each(|row| match *row {
        Row::Churn { disk_gib, puts, mean_fill, lowest_fill, mean_extents, most_extents, waited, refused } => writeln!(
            out,
            "{disk_gib:>4} GiB {puts:>9} {:>9.1}% {:>11.1}% {mean_extents:>13.2} {most_extents:>13} {waited:>7} {refused:>8}",
            100.0 * mean_fill,
            100.0 * lowest_fill,
        ),
        Row::Holes { evicted_bytes, hot_evicted } => writeln!(
            out,
            "A 40 MB put among 2 MB objects, every other one hot, evicted {} MB and {hot_evicted} hot objects.",
            evicted_bytes / MB,
        ),
        Row::Join { share_of_writes } => {
            writeln!(out, "An empty disk that joined seven full ones drew {:.0}% of writes.", 100.0 * share_of_writes)
        }
    })
}

#[cfg(test)]
mod tests {
    use kvkeep_protocol::limits::MAX_EXTENTS;

    use super::*;

    const SETTINGS: Settings =
        Settings { run_blocks: 1, evict_ahead: true, max_extents: MAX_EXTENTS, drive_writes_per_day: None, seed: 1 };

    #[test]
    fn disks_stay_full_and_refuse_nothing() {
        for (disk_gib, most_extents) in [(1, 9.0), (8, 2.0)] {
            let Row::Churn { lowest_fill, mean_extents, refused, .. } = churn(SETTINGS, disk_gib) else {
                unreachable!()
            };
            assert!(
                lowest_fill >= 0.95 && mean_extents < most_extents && refused == 0,
                "{lowest_fill} {mean_extents} {refused}"
            );
        }
    }

    #[test]
    fn a_large_put_spares_the_hot_neighbours_of_small_holes() {
        let Row::Holes { evicted_bytes, hot_evicted } = holes(SETTINGS) else { unreachable!() };
        assert!(evicted_bytes < 43 * MB && hot_evicted == 0, "{evicted_bytes} {hot_evicted}");
    }

    #[test]
    fn an_empty_disk_draws_more_than_its_share_but_not_everything() {
        let Row::Join { share_of_writes } = join(SETTINGS) else { unreachable!() };
        assert!((0.2..0.35).contains(&share_of_writes), "{share_of_writes}");
    }
}
