//! Works out how much disk each body of a put will take, before its space is reserved. That reads every chunk that
//! looks compressible, so a large put is shared among the client's threads.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicUsize, Ordering},
};

use kvkeep_client_core::chunks::Encoding;
use kvkeep_codec::Plan;
use kvkeep_protocol::{Shape, chunk_count};

use crate::gate::Gate;

/// Worth waking another thread for.
const BYTES_PER_THREAD: u64 = 1 << 20;

pub(crate) struct Planning {
    /// Each body, and its size.
    bodies: Vec<(Gate, u64)>,
    /// Every chunk of every body, in order.
    chunks: Vec<(usize, u32, OnceLock<Plan>)>,
    taken: AtomicUsize,
    done: AtomicUsize,
}

pub(crate) enum Progress {
    More,
    /// Nothing is left for this thread.
    Idle,
    /// Given to exactly one thread, unless the planning was stopped.
    Done(Vec<Arc<Encoding>>),
}

impl Planning {
    pub fn new(bodies: Vec<(Gate, u64)>) -> Self {
        let of_body =
            |(body, (_, size)): (_, &(_, u64))| (0..chunk_count(*size)).map(move |at| (body, at, OnceLock::new()));
        let chunks = bodies.iter().enumerate().flat_map(of_body).collect();
        Self { bodies, chunks, taken: AtomicUsize::new(0), done: AtomicUsize::new(0) }
    }

    /// How many threads could use to help. With none, the caller's own will do.
    pub fn threads(&self) -> usize {
        (self.bodies.iter().map(|(_, size)| size).sum::<u64>() / BYTES_PER_THREAD) as usize
    }

    /// Plans one chunk.
    pub fn step(&self) -> Progress {
        let Some((body, index, plan)) = self.chunks.get(self.taken.fetch_add(1, Ordering::Relaxed)) else {
            return Progress::Idle;
        };
        let (gate, size) = &self.bodies[*body];
        let planned =
            gate.read(Shape::lone(*size).chunk(*index), |chunk| Ok(plan.set(kvkeep_codec::plan_slices(chunk))));
        if planned.is_err() {
            return Progress::Idle;
        } else if self.done.fetch_add(1, Ordering::AcqRel) + 1 < self.chunks.len() {
            return Progress::More;
        }
        let mut plans = self.chunks.iter().filter_map(|(.., plan)| plan.get().copied());
        let encoding = |&(_, size): &(_, u64)| Encoding::new(plans.by_ref().take(chunk_count(size) as usize).collect());
        Progress::Done(self.bodies.iter().map(encoding).map(Arc::new).collect())
    }

    pub fn stop(&self) {
        self.bodies.iter().for_each(|(gate, _)| gate.close());
    }
}
