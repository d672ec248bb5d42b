//! Works out how much disk each body of a put will take, before its space is reserved. That reads every chunk that
//! looks compressible, so a large put is shared among the client's threads.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicUsize, Ordering},
};

use kvkeep_client_core::{chunks::Encoding, encryption::Secret};
use kvkeep_codec::Plan;
use kvkeep_protocol::{Shape, chunk_count};

use crate::gate::Gate;

/// Worth waking another thread for.
const BYTES_PER_THREAD: u64 = 1 << 20;

/// A body, the size that servers see of it, and its secret if it is to be encrypted.
type Body = (Gate, u64, Option<Secret>);

pub(crate) struct Planning {
    bodies: Vec<Body>,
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
    pub fn new(bodies: Vec<Body>) -> Self {
        let of_body =
            |(body, (_, size, _)): (_, &Body)| (0..chunk_count(*size)).map(move |at| (body, at, OnceLock::new()));
        let chunks = bodies.iter().enumerate().flat_map(of_body).collect();
        Self { bodies, chunks, taken: AtomicUsize::new(0), done: AtomicUsize::new(0) }
    }

    /// How many threads could use to help. With none, the caller's own will do.
    pub fn threads(&self) -> usize {
        (self.bodies.iter().map(|(_, size, _)| size).sum::<u64>() / BYTES_PER_THREAD) as usize
    }

    /// Plans one chunk.
    pub fn step(&self) -> Progress {
        let Some((body, index, plan)) = self.chunks.get(self.taken.fetch_add(1, Ordering::Relaxed)) else {
            return Progress::Idle;
        };
        let (gate, size, _) = &self.bodies[*body];
        let planned =
            gate.read(Shape::lone(*size).chunk(*index), |chunk| Ok(plan.set(kvkeep_codec::plan_slices(chunk))));
        if planned.is_err() {
            return Progress::Idle;
        } else if self.done.fetch_add(1, Ordering::AcqRel) + 1 < self.chunks.len() {
            return Progress::More;
        }
        let mut plans = self.chunks.iter().filter_map(|(.., plan)| plan.get().copied());
        let encoding = |(_, size, secret): &Body| {
            Encoding::new(plans.by_ref().take(chunk_count(*size) as usize).collect()).encrypted_with(secret.clone())
        };
        Progress::Done(self.bodies.iter().map(encoding).map(Arc::new).collect())
    }

    pub fn stop(&self) {
        self.bodies.iter().for_each(|(gate, ..)| gate.close());
    }
}
