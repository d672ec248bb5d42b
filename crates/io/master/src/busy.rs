//! A thread that measures the master's slack, from the CPU time that the kernel counts for each of its threads.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs, io, mem, thread,
    time::{Duration, Instant},
};

use kvkeep_protocol::admin::{BUSY_PERIOD, Busy};

use crate::{
    event::{Event, Events},
    spinning::Watch,
    threads::Threads,
};

/// These work flat out whenever they have a task, and no request queues for them.
const BACKGROUND: [&str; 6] = ["snapshot", "transfer", "job", "load", "dump", "memory"];

/// Each thread's name and CPU time, by its id.
type Usage = BTreeMap<OsString, (String, Duration)>;

pub fn start(threads: &Threads, events: Events, cores: usize, mut spinning: Watch) -> io::Result<()> {
    threads.spawn("busy", move || {
        let gauge = metrics::gauge!("kvkeep_master_busy_ratio");
        let (mut then, mut before) = (Instant::now(), read_usage());
        let mut machine_before = read_machine();
        loop {
            thread::sleep(BUSY_PERIOD);
            let (now, after) = (Instant::now(), read_usage());
            spinning.note(spent(&before, &after).filter(|(name, _)| *name == "core").map(|(_, time)| time).sum())?;
            let machine = read_machine();
            let stolen = stolen_percent(&mem::replace(&mut machine_before, machine), &machine_before);
            if let Some(busy) = busiest(&before, &after, now - then, cores) {
                gauge.set(f64::from(busy.percent) / 100.0);
                events.urgent(Event::Busy(busy, stolen));
            }
            (then, before) = (now, after);
        }
    })
}

/// The machine's CPU time by kind. See proc_stat(5).
fn read_machine() -> Vec<u64> {
    let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
    stat.split_whitespace().skip(1).take(8).flat_map(str::parse).collect()
}

/// Stolen time is the eighth kind.
fn stolen_percent(before: &[u64], after: &[u64]) -> u8 {
    let spent = Vec::from_iter(after.iter().zip(before).map(|(after, before)| after.saturating_sub(*before)));
    spent.get(7).map_or(0, |stolen| 100 * stolen / spent.iter().sum::<u64>().max(1)) as u8
}

/// Leaves out a thread that ends meanwhile.
fn read_usage() -> Usage {
    let tasks = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let usage =
        |task: fs::DirEntry| Some((task.file_name(), parse(&fs::read_to_string(task.path().join("stat")).ok()?)?));
    tasks.filter_map(usage).collect()
}

/// See proc_pid_stat(5): the name is in parentheses, and `utime` and `stime` are the 12th and 13th fields after it.
fn parse(stat: &str) -> Option<(String, Duration)> {
    let (name, fields) = stat.split_once('(')?.1.rsplit_once(')')?;
    let ticks: u64 = fields.split_whitespace().skip(11).take(2).map(str::parse::<u64>).sum::<Result<_, _>>().ok()?;
    Some((name.to_owned(), Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second())))
}

/// Each thread's name, and its CPU time in between.
fn spent<'a>(before: &'a Usage, after: &'a Usage) -> impl Iterator<Item = (&'a String, Duration)> + Clone {
    after.iter().filter_map(|(id, (name, time))| Some((name, time.saturating_sub(before.get(id)?.1))))
}

/// With fewer cores than busy threads, the cores run out before any one thread does.
fn busiest(before: &Usage, after: &Usage, elapsed: Duration, cores: usize) -> Option<Busy> {
    let spent = spent(before, after);
    let for_each_core = spent.clone().map(|(_, time)| time).sum::<Duration>() / cores as u32;
    let (name, most) = spent.filter(|(name, _)| !BACKGROUND.contains(&name.as_str())).max_by_key(|(_, time)| *time)?;
    let (part, time) =
        if for_each_core > most { ("CPUs".into(), for_each_core) } else { (format!("{name} thread"), most) };
    Some(Busy { part, percent: (100.0 * time.div_duration_f64(elapsed)).round().min(100.0) as u8 })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busiest_thread_counts_unless_the_cores_run_out_first() {
        let usage = |times: [u64; 3]| -> Usage {
            let thread = |(name, ms): (&str, u64)| (name.into(), (name.into(), Duration::from_millis(ms)));
            ["core", "io", "snapshot"].into_iter().zip(times).map(thread).collect()
        };
        let on = |cores| busiest(&usage([5000, 0, 0]), &usage([5400, 1000, 2000]), Duration::from_secs(2), cores);
        assert_eq!(on(8), Some(Busy { part: "io thread".into(), percent: 50 }));
        assert_eq!(on(2), Some(Busy { part: "CPUs".into(), percent: 85 }));
    }

    #[test]
    fn stolen_time_is_a_part_of_all_the_machines() {
        assert_eq!(read_machine().len(), 8);
        assert_eq!(stolen_percent(&[100; 8], &[110, 100, 120, 110, 100, 100, 100, 160]), 60);
    }

    #[test]
    fn the_kernel_counts_a_threads_work_under_its_name() {
        let has_worked = || {
            let is_this = |(name, time): &(String, Duration)| name == "a) b" && *time >= Duration::from_millis(30);
            read_usage().values().any(is_this)
        };
        let work = move || {
            let cpu_time = || rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).tv_sec;
            while !has_worked() {
                assert!(cpu_time() < 5, "its work does not show");
            }
        };
        thread::Builder::new().name("a) b".into()).spawn(work).unwrap().join().unwrap();
    }
}
