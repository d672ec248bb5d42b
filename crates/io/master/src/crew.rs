//! The threads that work beside the core thread: a few for lookups, and one for the eviction policy.
//!
//! They are given work only under load, and then every millisecond or so. Waking a thread costs the waker as much as a
//! hundred lookups, so after each piece of work they look out for the next for a while before they sleep.

use std::{
    io, mem,
    sync::{Arc, OnceLock, mpsc::channel},
    thread::{self, Thread},
    time::{Duration, Instant},
};

use kvkeep_master::{Errand, Task};
use parking_lot::Mutex;
use rayon::{Yield, prelude::*};

use crate::threads::Threads;

const WATCH: Duration = Duration::from_millis(2);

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
    crew.spawn_broadcast(move |member| match member.index() {
        0 => failures.run_here("core", work.lock().take().expect("there is one first member")),
        _ => help(),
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
            thread::yield_now();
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

pub fn spawn_policy_thread(threads: &Threads) -> io::Result<Arc<dyn Fn(Errand) + Send + Sync>> {
    let (sender, errands) = channel::<Errand>();
    threads.spawn("policy", move || {
        while let Ok(errand) = errands.recv() {
            errand();
            let mut worked = Instant::now();
            while worked.elapsed() < WATCH {
                match errands.try_recv() {
                    Ok(errand) => (_, worked) = (errand(), Instant::now()),
                    Err(_) => thread::yield_now(),
                }
            }
        }
        Ok(())
    })?;
    // If the thread has failed, it has already asked the process to stop.
    Ok(Arc::new(move |errand| _ = sender.send(errand)))
}
