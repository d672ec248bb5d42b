//! A thread that gives free memory back, so that no request waits for that, and seldom.
//!
//! In a virtual machine, touching a huge page that was given back takes up to 10 ms. An allocator left to itself gives
//! them back every second, on whichever thread happens to allocate.

use std::{
    fs, io,
    sync::OnceLock,
    thread,
    time::{Duration, Instant},
};

use crate::threads::Threads;

const PERIOD: Duration = Duration::from_secs(1);
/// Free memory is kept this long, unless the process has grown by both [`SLACK_BYTES`] and a 64th.
const LONGEST_PERIOD: Duration = Duration::from_secs(30);
const SLACK_BYTES: usize = 64 << 20;

/// How to steer the program's global allocator.
pub struct Allocator {
    /// Stops it from giving memory back by itself.
    pub keep_free_memory: fn(),
    /// Gives back all that is free.
    pub purge: fn(),
}

static ALLOCATOR: OnceLock<Allocator> = OnceLock::new();

impl Allocator {
    /// For a master that runs later in this process. Without one, memory is left to the allocator.
    pub fn register(self) {
        ALLOCATOR.get_or_init(|| self);
    }
}

pub fn start(threads: &Threads) -> io::Result<()> {
    let Some(allocator) = ALLOCATOR.get() else { return Ok(()) };
    (allocator.keep_free_memory)();
    threads.spawn("memory", move || {
        let (mut purged, mut resident_then) = (Instant::now(), 0);
        loop {
            thread::sleep(PERIOD);
            let has_grown = || resident_bytes() > resident_then + SLACK_BYTES.max(resident_then / 64);
            if purged.elapsed() >= LONGEST_PERIOD || has_grown() {
                (allocator.purge)();
                (purged, resident_then) = (Instant::now(), resident_bytes());
            }
        }
    })
}

/// Zero if the kernel does not say.
fn resident_bytes() -> usize {
    let statm = fs::read_to_string("/proc/self/statm").unwrap_or_default();
    statm.split(' ').nth(1).and_then(|pages| pages.parse().ok()).unwrap_or(0) * rustix::param::page_size()
}
