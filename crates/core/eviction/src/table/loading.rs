//! Linking the records of a snapshot, on many threads.
//!
//! Invariant: each word has one writer. An object's thread writes its ring and its link to its parent. A parent's link to its child goes
//! to whichever thread comes first, and the few parents with several children are then each put in order by one thread.

use std::sync::atomic::Ordering::Relaxed;

use kvkeep_protocol::tasks::{RunAll, map_all};

use super::{
    NO_SLOT, Table,
    links::{FORKED, Fork},
};
use crate::Slot;

const SHARDS: usize = 32;

/// The links that one thread could not make, since the parent had a child already. Each is a parent and a child, sharded by the parent.
#[derive(Default)]
pub struct Branches([Vec<(Slot, Slot)>; SHARDS]);

impl Table {
    /// Both are anchors, and the child has no parent yet. Pass `branches` to [`Self::add_branches`] afterwards.
    #[inline]
    pub fn load_link(&self, branches: &mut Branches, parent: Slot, child: Slot) {
        match self.cell(parent).child.compare_exchange(NO_SLOT, child.0, Relaxed, Relaxed) {
            Ok(_) => self.cell(child).before.store(parent.0, Relaxed),
            Err(_) => branches.0[parent.0 as usize % SHARDS].push((parent, child)),
        }
    }

    /// `saved_at` is greater for a newer object.
    pub fn add_branches(&mut self, all: &[Branches], saved_at: impl Fn(Slot) -> u64 + Sync, run_all: RunAll) {
        // Every child but the oldest needs a fork, so there is one for each branch.
        let mut forks = self.forks.len();
        let first_forks: [_; SHARDS] = std::array::from_fn(|shard| {
            let first = forks as u32;
            forks += all.iter().map(|branches| branches.0[shard].len()).sum::<usize>();
            first
        });
        self.entries.forks.grow_with(forks, run_all);
        map_all(run_all, 0..SHARDS, |shard| {
            let mut branches = Vec::from_iter(all.iter().flat_map(|branches| &branches.0[shard]).copied());
            branches.sort_unstable();
            let (mut fork, mut children) = (first_forks[shard], Vec::new());
            for siblings in branches.chunk_by(|a, b| a.0 == b.0) {
                let parent = siblings[0].0;
                let slots = siblings.iter().map(|&(_, child)| child).chain(self.get(parent).child());
                children.clear();
                children.extend(slots.map(|child| (saved_at(child), child)));
                children.sort_unstable();
                self.load_children(parent, children.iter().rev().map(|&(_, child)| child), &mut fork);
            }
        });
    }

    fn load_children(&self, parent: Slot, newest_first: impl Iterator<Item = Slot>, next_fork: &mut u32) {
        let (mut children, mut before) = (newest_first.peekable(), parent.0);
        self.cell(parent).replace_child(children.peek().map_or(NO_SLOT, |child| child.0));
        while let Some(child) = children.next() {
            if let Some(older) = children.peek() {
                self.forks[*next_fork as usize].store(Fork { before, older: older.0 });
                before = FORKED | *next_fork;
                *next_fork += 1;
            }
            self.cell(child).before.store(before, Relaxed);
            before = child.0;
        }
    }
}

#[cfg(test)]
mod tests {
    use kvkeep_protocol::tasks::Task;
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;
    use crate::{Queue, history::History, size::Size};

    #[expect(clippy::disallowed_methods, reason = "the test is of what real threads do")]
    fn on_threads(tasks: &mut [Task]) {
        std::thread::scope(|scope| tasks.iter_mut().for_each(|task| _ = scope.spawn(task)));
    }

    #[test]
    fn threads_build_the_tree_that_saves_would_have() {
        const SLOTS: u32 = 20_000;
        let rng = &mut SmallRng::seed_from_u64(0);
        // Low slots get many children, and high ones few.
        let links = Vec::from_iter((1..SLOTS).map(|child| (Slot(rng.random_range(0..child)), Slot(child))));
        let [mut saved, mut loaded] = [(); 2].map(|()| {
            let mut table = Table::default();
            (0..SLOTS).for_each(|slot| table.insert(Slot(slot), Queue(0), Size::of(1), History::default(), 0));
            table
        });
        links.iter().for_each(|&(parent, child)| saved.link(parent, child));
        let branches = map_all(on_threads, 0..4, |thread| {
            let mut branches = Branches::default();
            links.iter().skip(thread).step_by(4).for_each(|it| loaded.load_link(&mut branches, it.0, it.1));
            branches
        });
        loaded.add_branches(&branches, |slot| slot.0.into(), on_threads);
        for step in [SLOTS as usize, 3] {
            for slot in (0..SLOTS).step_by(step).skip(1).map(Slot) {
                [&mut saved, &mut loaded].into_iter().for_each(|table| table.remove(slot));
            }
            for slot in (0..SLOTS).map(Slot) {
                assert!(loaded.children(slot).eq(saved.children(slot)), "{slot:?}");
                assert_eq!(loaded.follows(slot), saved.follows(slot));
            }
        }
    }
}
