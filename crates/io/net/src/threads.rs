//! The threads that move a node's or a client's bytes.

use std::{io, num::NonZero, thread::available_parallelism};

use tokio::runtime::{Builder, Handle, Runtime};

/// Dropping it drops their tasks and waits for none, so it may be dropped anywhere, even by one of them.
pub struct Threads(Option<Runtime>);

impl Threads {
    /// One for each core, up to `most`.
    pub fn start(name: &str, most: usize) -> io::Result<Self> {
        let count = available_parallelism().map_or(1, NonZero::get).min(most);
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(count).thread_name(name).thread_stack_size(512 << 10).enable_all();
        Ok(Self(Some(builder.build()?)))
    }

    pub fn handle(&self) -> &Handle {
        self.0.as_ref().expect("taken only by drop").handle()
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.0.take().expect("taken only by drop").shutdown_background();
    }
}

pub fn trial(name: &str) -> Option<usize> {
    std::env::var(format!("TRIAL_{name}")).ok()?.parse().ok()
}

/// A trial of one thread for each group of lanes, with no stealing.
pub fn lane_thread(otherwise: &Handle) -> Handle {
    use std::sync::{
        LazyLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    };
    static NEXT: AtomicUsize = AtomicUsize::new(0);
    static ALL: LazyLock<Vec<Threads>> =
        LazyLock::new(|| (0..trial("OWN").unwrap_or(0)).map(|_| Threads::start("kvkeep-own", 1).unwrap()).collect());
    if ALL.is_empty() { otherwise.clone() } else { ALL[NEXT.fetch_add(1, Relaxed) % ALL.len()].handle().clone() }
}

pub async fn take_turns(chunks: &mut usize) {
    static EVERY: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| trial("YIELD").unwrap_or(1));
    *chunks += 1;
    if chunks.is_multiple_of(*EVERY) {
        tokio::task::yield_now().await;
    }
}
