//! How long a master takes to load the snapshot of a full, aged cache of branching chains, and then to be promoted.

use std::time::Instant;

use kvkeep_consensus::MemoryFolder;
use kvkeep_master::Task;
use rayon::prelude::*;

use super::*;

const CHAIN: usize = 32;
const STARTS: usize = 3;

#[derive(Serialize)]
pub struct Row {
    records: u64,
    load_ms: f64,
    /// Of all threads.
    load_cpu_ms: f64,
    /// The CPU time of the master's thread, from the load's end until it leads.
    promotion_ms: f64,
}

pub fn measure(records: u32, blocks: usize, (copies, racks): (u8, u16), seed: u64) -> anyhow::Result<Vec<Row>> {
    let folder = Arc::new(MemoryFolder::default());
    let mut bench = Bench::new(folder.clone(), records.into(), copies, racks, seed)?;
    let objects = u64::from(records) / u64::from(copies);
    // Half of a turnover follows the fill, so that chains no longer lie side by side.
    for _ in 0..15 {
        bench.run(objects / 10, CHAIN, blocks)?;
        let (catalog, rng) = (bench.master.catalog(), &mut bench.rng);
        let slots = iter::repeat_with(|| Slot(rng.random_range(0..catalog.slot_limit())));
        let stored = slots.filter(|&slot| catalog.is_occupied(slot)).take(objects as usize / 1000);
        bench.heads = stored.map(|slot| catalog.end_keys(catalog.record(slot)).1).collect();
    }
    // One snapshot may be under way already.
    for _ in 0..2 {
        bench.master.snapshot_now();
        while bench.snapshot.is_none() {
            bench.step()?;
        }
        let writer = bench.snapshot.take().expect("it has begun");
        bench.master.snapshot_written(writer.join().expect("writing a snapshot does not panic"));
        (0..100).try_for_each(|_| bench.step())?;
    }
    drop(bench);
    (0..STARTS).map(|_| start(folder.clone())).collect()
}

fn start(folder: Arc<dyn Folder>) -> anyhow::Result<Row> {
    let run_all = |tasks: &mut [Task]| tasks.par_iter_mut().with_max_len(1).for_each(|task| task());
    let all_threads = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("it is never negative");
    let mut opened = kvkeep_consensus::open(folder)?;
    let mut now = Time::default();
    let mut master = Master::new(Config { run_all, ..config() }, opened.restored, [0; 32], now, now.0);
    let (mut load, mut load_cpu, mut loaded_at) = Default::default();
    while master.announced().leads.is_none() {
        now = now + Duration::from_millis(10);
        master.tick(now, now.0);
        let effects = Vec::from_iter(master.flush(now)?);
        for effect in effects {
            match effect {
                Effect::Store(batch) => master.stored(now, opened.log.write(&[batch])?),
                Effect::LoadSnapshot(job) => {
                    let (began, cpu_before) = (Instant::now(), all_threads());
                    master.snapshot_loaded(job.run(&opened.snapshots)?);
                    (load, load_cpu, loaded_at) = (began.elapsed(), all_threads() - cpu_before, cpu_time());
                }
                _ => {}
            }
        }
    }
    let [load_ms, load_cpu_ms, promotion_ms] =
        [load, load_cpu, cpu_time() - loaded_at].map(|it| it.as_secs_f64() * 1e3);
    Ok(Row { records: master.catalog().records(), load_ms, load_cpu_ms, promotion_ms })
}

pub fn print(out: &mut impl Write, rows: &[Row]) -> io::Result<()> {
    writeln!(out, "   records  load, ms  its CPU, ms  promotion, ms")?;
    rows.iter().try_for_each(|Row { records, load_ms, load_cpu_ms, promotion_ms }| {
        writeln!(out, "{records:>10} {load_ms:>9.0} {load_cpu_ms:>12.0} {promotion_ms:>14.1}")
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_timed_start_loads_a_full_cache() {
        let rows = super::measure(100_000, 1, (2, 0), 1).unwrap();
        assert!(rows.iter().all(|row| row.records > 80_000 && row.load_ms > 0.0));
    }
}
