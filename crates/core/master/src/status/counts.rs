//! Sums for the cluster and for each tenant, since the start and over the last minute.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::AddAssign,
    time::Duration,
};

use kvkeep_protocol::{TenantId, Time};

const MINUTE: Duration = Duration::from_secs(60);
const SLICE: Duration = Duration::from_secs(10);

/// `None` stands for the whole cluster.
type Sums<T> = BTreeMap<Option<TenantId>, T>;

#[derive(Default)]
pub(crate) struct Counts<T> {
    since_start: Sums<T>,
    /// By their starts, oldest first.
    slices: VecDeque<(Time, Sums<T>)>,
}

impl<T: AddAssign + Copy + Default> Counts<T> {
    /// Name only a tenant that the log knows, since a client without credentials can take any name.
    pub fn add(&mut self, tenant: Option<TenantId>, more: T) {
        for sums in self.slices.back_mut().map(|(_, sums)| sums).into_iter().chain([&mut self.since_start]) {
            for whose in tenant.map(Some).into_iter().chain([None]) {
                *sums.entry(whose).or_default() += more;
            }
        }
    }

    pub fn tick(&mut self, now: Time) {
        if self.slices.back().is_none_or(|(began, _)| now >= *began + SLICE) {
            self.slices.retain(|(began, _)| now < *began + MINUTE);
            self.slices.push_back((now, Sums::new()));
        }
    }

    pub fn keep_tenants(&mut self, is_kept: impl Fn(TenantId) -> bool) {
        self.since_start.retain(|whose, _| whose.is_none_or(&is_kept));
    }

    pub fn since_start(&self, whose: Option<TenantId>) -> T {
        self.since_start.get(&whose).copied().unwrap_or_default()
    }

    pub fn last_minute(&self, whose: Option<TenantId>) -> T {
        let mut sum = T::default();
        self.slices.iter().filter_map(|(_, sums)| sums.get(&whose)).for_each(|&part| sum += part);
        sum
    }
}

#[test]
fn what_is_over_a_minute_old_counts_only_since_the_start() {
    let (mut counts, tenant) = (Counts::<u64>::default(), Some(7.into()));
    for second in 0..200 {
        counts.tick(Time(Duration::from_secs(second)));
        counts.add(tenant.filter(|_| second < 100), 1);
    }
    assert_eq!(
        [None, tenant].map(|whose| (counts.since_start(whose), counts.last_minute(whose))),
        [(200, 60), (100, 0)]
    );
}
