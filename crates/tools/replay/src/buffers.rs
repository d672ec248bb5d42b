//! The memory that prompts in flight share, as an engine's blocks share its pool.

use std::{
    collections::{BTreeSet, HashMap},
    fs::File,
    io,
    sync::{Condvar, Mutex},
    thread,
};

use kvkeep_cluster::MARKER;
use memmap2::{Advice, MmapMut, MmapOptions};
use rustix::fs::{MemfdFlags, memfd_create};

const PAGE: usize = 4096;
const TOUCHING_THREADS: usize = 8;

/// The length of the buffer that a block takes, which is at most an eighth more. Any sizes then make few kinds of buffer.
fn class_of(size: usize) -> usize {
    size.next_multiple_of(1 << size.ilog2().saturating_sub(3))
}

/// Address space for a pool. Only what is used takes memory.
pub struct Arena {
    pub memory: MmapMut,
    /// By which another process can map it.
    pub file: Option<File>,
}

impl Arena {
    #[allow(unsafe_code)]
    pub fn new(limit: usize, sizes: &BTreeSet<usize>, shared: bool) -> io::Result<Self> {
        let classes = BTreeSet::from_iter(sizes.iter().copied().map(class_of));
        let length = limit.saturating_add(limit / 8).saturating_mul(classes.len());
        if !shared {
            let memory = MmapOptions::new().len(length).no_reserve_swap().map_anon()?;
            // Only a hint. Engines' buffers are pinned, and so already mapped.
            let _ = memory.advise(Advice::HugePage);
            return Ok(Self { memory, file: None });
        }
        let file = File::from(memfd_create("buffers", MemfdFlags::CLOEXEC)?);
        file.set_len(length as u64)?;
        // SAFETY: the other process touches a buffer only during a call that this one has lent it to.
        Ok(Self { memory: unsafe { MmapMut::map_mut(&file) }?, file: Some(file) })
    }
}

pub struct Pool<'m> {
    limit: usize,
    state: Mutex<State<'m>>,
    returned: Condvar,
}

#[derive(Default)]
struct State<'m> {
    unused: &'m mut [u8],
    lent: usize,
    /// By class. Each list is bounded by the limit, since a buffer is made only when its list is empty.
    idle: HashMap<usize, Vec<&'m mut [u8]>>,
}

impl<'m> Pool<'m> {
    /// Touches the buffers of the first of these blocks now, up to `expected` bytes. An engine's are pinned, so a page fault
    /// is no part of its loads.
    pub fn new(unused: &'m mut [u8], limit: usize, expected: usize, sizes: impl Iterator<Item = usize>) -> Self {
        let pool = Self { limit, state: Mutex::new(State { unused, ..State::default() }), returned: Condvar::new() };
        let mut total = 0;
        let warm = Vec::from_iter(sizes.take(1 << 22).take_while(|size| {
            total += size;
            total <= expected.min(limit)
        }));
        thread::scope(|scope| {
            let parts = warm.chunks(warm.len() / TOUCHING_THREADS + 1);
            let touching = Vec::from_iter(parts.map(|part| scope.spawn(|| pool.take(part))));
            // No loan is given back until all are made, or two would get the same buffers.
            drop(Vec::from_iter(touching.into_iter().map(|thread| thread.join().expect("it does not panic"))));
        });
        pool
    }

    /// Waits for room. Every page of every buffer is spoiled, so what an earlier load left can't pass for a hit.
    pub fn take(&self, sizes: &[usize]) -> Loan<'_, 'm> {
        let wanted: usize = sizes.iter().sum();
        let full = |state: &mut State| state.lent > 0 && state.lent + wanted > self.limit;
        let mut state = self.returned.wait_while(self.state.lock().unwrap(), full).unwrap();
        state.lent += wanted;
        let one = |&size: &usize| {
            let reused = state.idle.get_mut(&class_of(size)).and_then(Vec::pop);
            let buffer = reused.or_else(|| state.unused.split_off_mut(..class_of(size)));
            (buffer.expect("the arena has room for the limit in each class"), size)
        };
        let mut loan = Loan { pool: self, buffers: sizes.iter().map(one).collect() };
        drop(state);
        for page in loan.buffers().into_iter().flat_map(|buffer| buffer.chunks_mut(PAGE)) {
            page.iter_mut().take(8).for_each(|byte| *byte = MARKER);
        }
        loan
    }

    pub fn limit(&self) -> usize {
        self.limit
    }
}

pub struct Loan<'a, 'm> {
    pool: &'a Pool<'m>,
    /// Each with the size of its block.
    buffers: Vec<(&'m mut [u8], usize)>,
}

impl Loan<'_, '_> {
    pub fn buffers(&mut self) -> Vec<&mut [u8]> {
        self.buffers.iter_mut().map(|(buffer, size)| &mut buffer[..*size]).collect()
    }

    /// Gives the first `count` buffers back.
    pub fn give_back(&mut self, count: usize) {
        let mut state = self.pool.state.lock().unwrap();
        for (buffer, size) in self.buffers.drain(..count) {
            state.lent -= size;
            state.idle.entry(buffer.len()).or_default().push(buffer);
        }
        self.pool.returned.notify_all();
    }
}

impl Drop for Loan<'_, '_> {
    fn drop(&mut self) {
        self.give_back(self.buffers.len());
    }
}
