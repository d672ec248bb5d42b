//! Work that a driver may spread over threads.

pub type Task<'a> = Box<dyn FnMut() + Send + 'a>;
/// Calls each task once, on any threads and in any order, and returns when all are done. A task may call it too.
pub type RunAll = fn(&mut [Task]);

/// The [`RunAll`] that needs no thread.
pub fn run_in_turn(tasks: &mut [Task]) {
    tasks.iter_mut().for_each(|task| task());
}

/// Does `work` on each item as a task of its own, and gives the results in the items' order.
pub fn map_all<T: Send, R: Send>(
    run_all: RunAll,
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let mut cells: Vec<_> = items.into_iter().map(|item| (Some(item), None)).collect();
    let tasks = cells.iter_mut().map(|(item, result)| Box::new(|| *result = item.take().map(&work)) as Task);
    run_all(&mut tasks.collect::<Vec<_>>());
    cells.into_iter().map(|(_, result)| result.expect("every task has run")).collect()
}

/// Does two things as a task each.
pub fn join<A: Send, B: Send>(run_all: RunAll, a: impl FnOnce() -> A + Send, b: impl FnOnce() -> B + Send) -> (A, B) {
    let (mut a, mut b) = (Some(a), Some(b));
    let (mut from_a, mut from_b) = (None, None);
    run_all(&mut [Box::new(|| from_a = a.take().map(|a| a())), Box::new(|| from_b = b.take().map(|b| b()))]);
    from_a.zip(from_b).expect("both tasks have run")
}

/// Splits the items into enough runs to keep a few threads evenly busy.
pub fn shares<T>(items: &[T]) -> impl Iterator<Item = &[T]> {
    const TASKS: usize = 32;
    items.chunks(items.len().div_ceil(TASKS).max(1))
}
