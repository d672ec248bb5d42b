//! The threads that work beside the core thread.
//!
//! They are given work only under load, and then every millisecond or so. Waking a thread costs the waker as much as a
//! hundred lookups, so after each piece of work they look for the next between short naps before they sleep.

use std::{
    mem,
    sync::{Barrier, OnceLock},
    thread::{self, Thread},
    time::{Duration, Instant},
};

use kvkeep_master::Task;
use parking_lot::Mutex;
use rayon::{Yield, prelude::*};

use crate::threads::Threads;

const WATCH: Duration = Duration::from_millis(5);
/// The kernel adds some 50 microseconds. Spinning instead would take four cores.
const NAP: Duration = Duration::from_micros(30);

/// Those of the crew that are not the core thread. A process runs one master.
static HELPERS: OnceLock<Vec<Thread>> = OnceLock::new();

/// Runs `work` on the first of a crew of this many, in which [`run_all`] shares out tasks.
pub fn spawn_core(
    threads: &Threads,
    count: usize,
    work: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
) -> anyhow::Result<()> {
    let name = |index| if index == 0 { "core" } else { "crew" }.into();
    let crew = rayon::ThreadPoolBuilder::new().num_threads(count).thread_name(name).build()?;
    HELPERS.get_or_init(|| crew.broadcast(|_| thread::current()).split_off(1));
    let (work, failures) = (Mutex::new(Some(work)), threads.clone());
    // A helper that stole a task first could begin `help` inside that task's join, which would then never end.
    let all_begun = Barrier::new(count);
    crew.spawn_broadcast(move |member| {
        all_begun.wait();
        match member.index() {
            0 => failures.run_here("core", work.lock().take().expect("there is one first member")),
            _ => help(),
        }
    });
    // Its threads run until the process ends.
    mem::forget(crew);
    Ok(())
}

fn help() -> ! {
    let mut worked = Instant::now();
    loop {
        if rayon::yield_now() == Some(Yield::Executed) {
            worked = Instant::now();
        } else if worked.elapsed() < WATCH {
            thread::sleep(NAP);
        } else {
            thread::park();
            worked = Instant::now();
        }
    }
}

/// The caller does the first task itself, and then any that no other thread has begun.
pub fn run_all(tasks: &mut [Task]) {
    HELPERS.get().into_iter().flatten().take(tasks.len().saturating_sub(1)).for_each(Thread::unpark);
    tasks.par_iter_mut().with_max_len(1).for_each(|task| task());
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    const LIMIT: Duration = Duration::from_secs(60);

    /// The first task ends only when the others have, so only helpers can have run them.
    fn share_out(others: usize) -> bool {
        let ((done, finished), core, mut all_ran) = (channel(), thread::current().id(), false);
        let verdict = &mut all_ran;
        let first = move || {
            *verdict = thread::current().id() == core && (0..others).all(|_| finished.recv_timeout(LIMIT).is_ok());
        };
        let mut tasks = vec![Box::new(first) as Task];
        tasks.extend((0..others).map(|_| Box::new(|| _ = done.send(())) as Task));
        run_all(&mut tasks);
        drop(tasks);
        all_ran
    }

    #[test]
    fn helpers_take_tasks_from_the_start_and_after_they_have_parked() {
        let ((threads, _failures), (report, outcome)) = (Threads::new(), channel());
        let work = move || {
            let all_shared = (0..200).all(|round| {
                if round % 20 == 19 {
                    thread::sleep(2 * WATCH);
                }
                share_out(7 - round % 7)
            });
            Ok(report.send(all_shared)?)
        };
        spawn_core(&threads, 4, work).unwrap();
        assert_eq!(outcome.recv_timeout(2 * LIMIT), Ok(true));
    }
}
