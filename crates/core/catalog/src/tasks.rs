//! Work that a driver may spread over threads.

pub type Task<'a> = Box<dyn FnMut() + Send + 'a>;
/// Calls each task once, on any threads and in any order, and returns when all are done.
pub type RunAll = fn(&mut [Task]);

/// The [`RunAll`] that needs no thread.
pub fn run_in_turn(tasks: &mut [Task]) {
    tasks.iter_mut().for_each(|task| task());
}

/// Splits the items among a few tasks.
pub(crate) fn shares<T>(items: &[T]) -> impl Iterator<Item = &[T]> {
    const TASKS: usize = 16;
    items.chunks(items.len().div_ceil(TASKS).max(1))
}
