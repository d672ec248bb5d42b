//! A thread that gives free memory back, and touches new memory first, so that no request waits for either.
//!
//! In a virtual machine the first touch of a huge page takes up to 10 ms, and so does the next one after it was given
//! back. An allocator left to itself does both on whichever thread happens to allocate.

use std::{
    fs,
    hint::black_box,
    io,
    sync::OnceLock,
    thread,
    time::{Duration, Instant},
};

use crate::{station::Rush, threads::Threads};

const PERIOD: Duration = Duration::from_millis(50);
const PURGE_EVERY: Duration = Duration::from_secs(1);
/// In a rush, free memory is kept this long, unless the process has grown by both [`SLACK_BYTES`] and a 64th.
const PURGE_IN_RUSH_EVERY: Duration = Duration::from_secs(30);
const SLACK_BYTES: usize = 64 << 20;
/// The allocator keeps separate stretches of memory for blocks of about these sizes.
const BLOCK_BYTES: [usize; 4] = [8 << 10, 64 << 10, 256 << 10, 1 << 20];
const SPARE_BYTES_EACH: usize = 8 << 20;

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

pub fn start(threads: &Threads, rush: Rush) -> io::Result<()> {
    let Some(allocator) = ALLOCATOR.get() else { return Ok(()) };
    (allocator.keep_free_memory)();
    threads.spawn("memory", move || {
        let (mut purged, mut resident_then) = (Instant::now(), 0);
        loop {
            thread::sleep(PERIOD);
            let has_grown = || resident_bytes() > resident_then + SLACK_BYTES.max(resident_then / 64);
            let since = purged.elapsed();
            if since >= PURGE_EVERY && (!rush.is_on() || since >= PURGE_IN_RUSH_EVERY || has_grown()) {
                // Held, so that it stays.
                let spare = rush.is_on().then(|| BLOCK_BYTES.map(touch_spare));
                (allocator.purge)();
                drop(spare);
                (purged, resident_then) = (Instant::now(), resident_bytes());
            } else if rush.is_on() {
                BLOCK_BYTES.into_iter().map(touch_spare).for_each(drop);
            }
        }
    })
}

/// Takes the blocks that the allocator would hand out next, and touches every page of them.
fn touch_spare(block_bytes: usize) -> Vec<Vec<u8>> {
    let touched = |_| {
        let mut block = Vec::with_capacity(block_bytes);
        block.spare_capacity_mut().iter_mut().step_by(4096).for_each(|byte| _ = byte.write(0));
        black_box(block)
    };
    (0..SPARE_BYTES_EACH / block_bytes).map(touched).collect()
}

/// Zero if the kernel does not say.
fn resident_bytes() -> usize {
    let statm = fs::read_to_string("/proc/self/statm").unwrap_or_default();
    statm.split(' ').nth(1).and_then(|pages| pages.parse().ok()).unwrap_or(0) * rustix::param::page_size()
}
