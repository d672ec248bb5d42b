//! How many puts may be under way where room is short. Those that have stalled keep the others waiting only for a while.

use std::{collections::BTreeSet, mem, time::Duration};

use kvkeep_catalog::{Name, NamespaceNumber, TenantNumber};
use kvkeep_protocol::Time;
use kvkeep_space::is_crowded;

use super::{Evictions, limits::records_in_hand};
use crate::{context::Context, primary::room::reservations::Reservation};

/// Longer than nearly all calls' deadlines, so that an overload's timeouts never count as stalls.
const STALL: Duration = Duration::from_secs(10);

/// Puts that wait for each other.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(in crate::primary) enum Crowd {
    Disk(NamespaceNumber),
    Index(NamespaceNumber),
    Quota(TenantNumber),
    /// Those that are larger than the quota's headroom.
    LargeInQuota(TenantNumber),
}

impl Evictions {
    /// Whether a put that needs `more` must wait for those that hold or await some of this capacity, and evict nothing.
    pub fn is_crowded(&mut self, now: Time, crowd: Crowd, capacity: u64, under_way: u64, more: u64) -> bool {
        let excused = self.stalled.get_mut(&crowd).map_or(0, |stalled| stalled.excuse(now, capacity));
        is_crowded(capacity, under_way.saturating_sub(excused), more)
    }

    /// Gives the puts that must start over. The record limit is a bound on memory, so it excuses no stalled put. While it keeps
    /// others waiting, the stalled ones keep half of what may be under way, the oldest first, so that slow ones still end.
    pub fn review_stalls<'a>(&mut self, cx: &Context, puts: impl Iterator<Item = &'a Reservation>) -> BTreeSet<Name> {
        let before = mem::take(&mut self.stalled);
        let mut stalled = Vec::from_iter(puts.filter(|put| put.granted + STALL <= cx.now));
        let mut ended = BTreeSet::new();
        if mem::take(&mut self.awaits_records) {
            stalled.sort_unstable_by_key(|put| (put.granted, put.name()));
            let (mut records, most) = (0, records_in_hand(cx) / 2);
            let is_past = |put: &&&Reservation| {
                records += put.charge.records;
                records > most
            };
            ended.extend(stalled.iter().filter(is_past).map(|put| put.name()));
            stalled.first().map(|oldest| ended.remove(&oldest.name()));
        }
        for put in stalled {
            let on_disk = |home| [(Crowd::Disk(home), put.footprint()), (Crowd::Index(home), 1)];
            for (crowd, amount) in put.homes(cx.catalog).flat_map(on_disk).chain(put.charge.in_quota()) {
                let emptied = || before.get(&crowd).copied().unwrap_or_default().emptied();
                self.stalled.entry(crowd).or_insert_with(emptied).add(put.granted, amount);
            }
        }
        ended
    }
}
