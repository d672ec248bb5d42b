//! Which pages of the data file are free.
//!
//! Each sharer replays the log by itself, and all must pick the same pages. So the masters' free map won't do here: to
//! be fast among millions of holes, it passes over short ones in a way that depends on its history.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

pub const PAGE_BYTES: u64 = 32 << 10;

/// Consecutive pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Run {
    pub start: u32,
    pub len: u32,
}

impl Run {
    pub fn end(self) -> u64 {
        u64::from(self.start) + u64::from(self.len)
    }
}

pub fn count(runs: &[Run]) -> u32 {
    runs.iter().map(|run| run.len).sum()
}

/// No two free runs touch, so equal sets of free pages give equal answers, whatever their history.
#[derive(Debug, Default, PartialEq)]
pub struct FreePages {
    by_start: BTreeMap<u32, u32>,
    by_len: BTreeSet<(u32, u32)>,
    total: u32,
}

impl FreePages {
    /// `None` if the used runs are empty, overlap or lie out of bounds.
    pub fn excluding(pages: u32, mut used: Vec<Run>) -> Option<Self> {
        used.sort_unstable_by_key(|run| run.start);
        let (mut free, mut start) = (Self::default(), 0);
        for run in used {
            if run.len == 0 || run.end() > pages.into() {
                return None;
            }
            free.insert(Run { start, len: run.start.checked_sub(start)? });
            start = run.start + run.len;
        }
        free.insert(Run { start, len: pages - start });
        Some(free)
    }

    pub fn total(&self) -> u32 {
        self.total
    }

    /// The smallest run that fits, or else the fewest that do. There must be enough pages.
    pub fn take(&mut self, mut pages: u32) -> Vec<Run> {
        let mut runs = Vec::new();
        while pages > 0 {
            let &(len, start) = self.by_len.range((pages, 0)..).next().or(self.by_len.last()).expect("enough pages");
            let taken = len.min(pages);
            self.remove(Run { start, len });
            self.insert(Run { start: start + taken, len: len - taken });
            runs.push(Run { start, len: taken });
            pages -= taken;
        }
        runs
    }

    pub fn give_back(&mut self, mut run: Run) {
        if let Some((&start, &len)) = self.by_start.range(..run.start).next_back()
            && start + len == run.start
        {
            self.remove(Run { start, len });
            run = Run { start, len: len + run.len };
        }
        if let Some((&start, &len)) = self.by_start.get_key_value(&(run.start + run.len)) {
            self.remove(Run { start, len });
            run.len += len;
        }
        self.insert(run);
    }

    fn insert(&mut self, run: Run) {
        if run.len > 0 {
            self.by_start.insert(run.start, run.len);
            self.by_len.insert((run.len, run.start));
            self.total += run.len;
        }
    }

    fn remove(&mut self, run: Run) {
        self.by_start.remove(&run.start);
        self.by_len.remove(&(run.len, run.start));
        self.total -= run.len;
    }
}
