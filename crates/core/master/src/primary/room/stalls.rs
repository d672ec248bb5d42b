//! Where room is short, the puts under way may hold only an allowance of it. Those that have stalled keep the others
//! waiting only for a while.
//!
//! A tenant whose puts are slow would come to hold the whole allowance, since the others' leave. So while there is such a
//! tenant, the others have a second allowance of each disk, and don't queue behind it.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use kvkeep_protocol::{TenantId, Time};
use kvkeep_space::{Stalled, exceeds_allowance};
use rustc_hash::FxHashMap;

use super::queue::Line;

/// Longer than nearly all calls' deadlines, so that an overload's timeouts never count as stalls.
pub(super) const STALL: Duration = Duration::from_secs(10);
/// A tenant is slow if most of its bytes under way were granted this long ago.
const SLOW: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(in crate::primary) struct Stalls {
    stalled: FxHashMap<Line, Stalled>,
    slow: BTreeSet<TenantId>,
}

impl Stalls {
    /// How much of what is under way in a line of this capacity counts toward its allowance.
    pub fn counted(&mut self, now: Time, line: Line, capacity: u64, under_way: u64) -> u64 {
        under_way.saturating_sub(self.stalled.get_mut(&line).map_or(0, |stalled| stalled.excuse(now, capacity)))
    }

    /// Whether a put that needs `more` must wait for those that hold some of this capacity, and evict nothing.
    pub fn must_wait(&mut self, now: Time, line: Line, capacity: u64, under_way: u64, more: u64) -> bool {
        exceeds_allowance(capacity, self.counted(now, line, capacity, under_way), more)
    }

    /// How many allowances of a disk this tenant has beyond the usual.
    pub fn further_allowances(&self, tenant: TenantId) -> u64 {
        (!self.slow.is_empty() && !self.slow.contains(&tenant)).into()
    }

    /// Where this tenant's puts stand while they wait for `line`.
    pub fn line_for(&self, tenant: TenantId, line: Line) -> Line {
        if line == Line::Pool(None) && self.slow.contains(&tenant) { Line::Slow } else { line }
    }

    /// Takes in every put under way, with when it was granted and its bytes.
    pub(super) fn find_slow_tenants(&mut self, now: Time, puts: impl Iterator<Item = (TenantId, Time, u64)>) {
        let mut slow_less_prompt = BTreeMap::<TenantId, i64>::new();
        for (tenant, granted, bytes) in puts {
            *slow_less_prompt.entry(tenant).or_default() += if granted + SLOW <= now { 1 } else { -1 } * bytes as i64;
        }
        self.slow = slow_less_prompt.into_iter().filter(|&(_, bytes)| bytes > 0).map(|(tenant, _)| tenant).collect();
    }

    /// Takes in all that stalled puts hold, each with when it was granted.
    pub(super) fn recount(&mut self, stalled: impl Iterator<Item = (Time, Line, u64)>) {
        let before = mem::take(&mut self.stalled);
        for (granted, line, amount) in stalled {
            let emptied = || before.get(&line).copied().unwrap_or_default().emptied();
            self.stalled.entry(line).or_insert_with(emptied).add(granted, amount);
        }
    }
}
