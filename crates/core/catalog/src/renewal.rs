//! Starting an object's time to live again.
//!
//! Invariant: only an object that was saved as [renewable](crate::StorageOptions::renews_for_s) is renewed, by its own time to
//! live, and never once it has expired. All of its copies expire together.

use kvkeep_protocol::{
    KeyDigest, KeyedHash, KeyedMap, ObjectId, TenantId,
    objects::Renew,
    probe::{self, Guard},
};

use crate::{Catalog, Change, Command, Name, ObjectCommand, Record};

/// An object is renewed only if it gains this part of its time to live. So one that lives for a day is logged at most once in 14
/// minutes, however often it is read.
const LEAST_GAIN_PART: u32 = 100;
/// The most objects that one request may visit: about 20 ms of the primary's time.
const MOST_VISITS: usize = 1 << 16;

/// A time to live in 16 bits, as a record holds it. It is exact up to 8,191 s, and rounded down to 13 binary digits above that.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Period(u16);

impl Period {
    const DIGITS: u32 = 12;
    /// A little over four years.
    const LONGEST_S: u32 = Self(u16::MAX).seconds();

    pub fn of(seconds: u32) -> Self {
        let seconds = seconds.min(Self::LONGEST_S);
        let shift = (seconds | 1).ilog2().saturating_sub(Self::DIGITS);
        Self(((shift << Self::DIGITS) + (seconds >> shift)) as u16)
    }

    pub const fn seconds(self) -> u32 {
        let shift = (self.0 as u32 >> Self::DIGITS).saturating_sub(1);
        (self.0 as u32 - (shift << Self::DIGITS)) << shift
    }
}

/// When the object would expire if it were renewed in this second, which has partly passed. `None` if it can't be renewed.
fn renewed_until(record: &Record, unix_s: u32) -> Option<u32> {
    let terms = record.terms();
    let seconds = terms.renews_for_s.max((terms.expires_unix_s != 0 && probe::broken(Guard::PlainTtlStands)).into());
    (seconds > 0).then(|| unix_s.saturating_add(seconds).saturating_add(1))
}

/// Chooses what a primary logs for its clients' requests.
pub struct Renewals {
    unix_s: u32,
    /// The objects that have been dealt with in that second, though the log may not show it yet.
    visited: KeyedMap<ObjectId, Visit>,
}

/// What has been done for an object.
#[derive(Clone, Copy, Default)]
struct Visit {
    is_logged: bool,
    has_ancestors: bool,
    has_exact_ancestors: bool,
}

impl Renewals {
    pub fn new(hash_seed: u64) -> Self {
        Self { unix_s: 0, visited: KeyedHash::map(hash_seed) }
    }

    /// The command that renews what is due, if anything is. The log's clock must reach `unix_s` before it.
    pub fn choose(&mut self, catalog: &Catalog, unix_s: u32, tenant: TenantId, request: &Renew) -> Option<Command> {
        if std::mem::replace(&mut self.unix_s, unix_s) != unix_s {
            self.visited.clear();
        }
        let (mut objects, mut visits) = (Vec::new(), 0..MOST_VISITS);
        for &(key, with_ancestors) in &request.keys {
            let mut next = Some(key);
            while let Some(record) = next.and_then(|key| catalog.live_holder(Name { tenant, key }))
                && visits.next().is_some()
            {
                let (visit, terms) = (self.visited.entry(record.object).or_default(), record.terms());
                let least_gain_s = if request.is_exact { 0 } else { terms.renews_for_s / LEAST_GAIN_PART };
                let is_due = renewed_until(record, unix_s) > Some(terms.expires_unix_s.saturating_add(least_gain_s));
                if is_due && !std::mem::replace(&mut visit.is_logged, true) {
                    objects.push((record.key, record.object));
                }
                let is_done = if request.is_exact { &mut visit.has_exact_ancestors } else { &mut visit.has_ancestors };
                next =
                    (with_ancestors && !std::mem::replace(is_done, true)).then(|| catalog.parent_of(record)).flatten();
            }
        }
        (!objects.is_empty()).then_some(Command::Object(ObjectCommand::Renew { tenant, objects }))
    }
}

impl Catalog {
    pub(crate) fn renew(&mut self, tenant: TenantId, objects: &[(KeyDigest, ObjectId)], changes: &mut Vec<Change>) {
        let Some(tenant) = self.tenant_number(tenant) else { return };
        for &(key, object) in objects {
            for slot in Vec::from_iter(self.copies_in(tenant, key)) {
                let record = *self.record(slot);
                let has_ended = record.terms().expired(self.clock_unix_s) && !probe::broken(Guard::ExpiryIsFinal);
                if let Some(until) = renewed_until(&record, self.clock_unix_s)
                    && record.object == object
                    && until > record.terms().expires_unix_s
                    && !has_ended
                {
                    probe::reached("catalog: renewed a time to live");
                    self.pages.overwrite(slot, record.expiring_at(until));
                    changes.push(Change::Renewed(slot));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_period_is_never_longer_than_was_asked_and_hardly_shorter() {
        for exact in (0..8192).chain([86_400, 604_800]) {
            assert_eq!(Period::of(exact).seconds(), exact);
        }
        for seconds in (8192..Period::LONGEST_S).step_by(997).chain([Period::LONGEST_S]) {
            let held = Period::of(seconds).seconds();
            assert!((seconds - seconds / 4096..=seconds).contains(&held), "{seconds}");
            assert_eq!(Period::of(held).seconds(), held);
        }
        assert_eq!(Period::of(u32::MAX).seconds(), Period::LONGEST_S);
    }
}
