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
