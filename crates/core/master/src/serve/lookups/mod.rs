//! Lookups. Every master answers them from its own state, on any thread.
//!
//! A lookup waits in a [`LookupQueue`] until a poll of the voters shows that this master's log holds everything that had
//! committed when it came. It is then answered from the catalog, through this master's [`Source`].
//!
//! Invariant: whatever a master has said to a peer or a client is published here before the message leaves.
//!
//! A standby says "later" for a key that an unapplied entry bears on. An entry that only adds or moves a copy, or drops
//! a surplus one, leaves a hit, which names both the old copies and the new.

mod lines;
mod pauses;
mod probes;
mod queue;
mod source;
mod usage;

use std::{sync::Arc, time::Duration};

use kvkeep_catalog::Catalog;
use kvkeep_consensus::{Consensus, LogEnd, PollReply, Round};
use kvkeep_protocol::{
    Address, TenantId,
    admin::Totals,
    objects::{Found, Lookup, Probed, Reply},
};
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};

use self::usage::Usage;
pub(crate) use self::{probes::Standing, source::Source, usage::Hits};
pub use self::{
    queue::{LookupQueue, Turn, Waiting},
    usage::Uses,
};
use crate::{log::clock::Reading, serve::briefing::Briefed, status::misses::Missed};

/// How long a standby keeps a lookup that it would answer with [`Found::Later`]. Mostly it is only a commit or a briefing
/// behind the primary, and that is on its way.
const CATCH_UP_TIME: Duration = Duration::from_millis(10);
/// How long any master keeps a lookup for which it has nothing but [`Found::Later`], as all are after a promotion. Asking
/// again and again would fill the link that the fences need. A crowded cluster's client turns to another master after 40 ms.
const OPENING_TIME: Duration = Duration::from_millis(25);

/// A handle on a master's applied state, for the threads that serve its connections.
#[derive(Clone)]
pub struct Lookups(Arc<Shared>);

struct Shared {
    /// Only the master's own thread writes.
    catalog: RwLock<Catalog>,
    /// Has a lock of its own, so that publishing waits for no lookup, and a poll waits for no log.
    published: RwLock<Arc<Published>>,
    usage: Mutex<Usage>,
    standing: RwLock<Probed>,
}

#[derive(Default)]
struct Published {
    source: Source,
    log: Option<LogEnd>,
    time: Reading,
}

impl Lookups {
    pub(crate) fn new(catalog: Catalog) -> Self {
        Self(Arc::new(Shared {
            catalog: RwLock::new(catalog),
            published: RwLock::default(),
            usage: Mutex::default(),
            standing: RwLock::default(),
        }))
    }

    /// The reply to another master's poll, unless this one's word counts for nothing. It waits for no other thread.
    pub fn polled(&self, round: Round) -> Option<PollReply> {
        Some(self.published().log.as_ref()?.reply(round))
    }

    /// Whether this master no longer takes that one for the primary. It then relays nothing there, and says
    /// [`Reply::NotPrimary`]. Otherwise the client might be the last of thousands to hear of a successor.
    pub fn is_replaced(&self, primary: &Address) -> bool {
        self.published().log.as_ref().is_some_and(|log| log.primary() != Some(primary))
    }

    /// Answers a lookup that a [`Turn`] has cleared. With `None`, [`LookupQueue::put_off`] must take it back.
    ///
    /// `unix_s` is the caller's wall clock, since a master that wakes from a pause may answer before its next tick.
    pub fn answer(&self, tenant: TenantId, lookup: &Lookup, waited: Duration, unix_s: u32) -> Option<Reply> {
        let may_await_opening = waited < OPENING_TIME.min(Duration::from_millis(lookup.wait_ms.into()) / 4);
        self.answer_or_keep(tenant, lookup, waited, may_await_opening, unix_s)
    }

    fn answer_or_keep(
        &self,
        tenant: TenantId,
        lookup: &Lookup,
        waited: Duration,
        may_await_opening: bool,
        unix_s: u32,
    ) -> Option<Reply> {
        // In this order, so that what was published fits the catalog.
        let catalog = self.read();
        let published = self.published();
        let mut used = Vec::new();
        let found = published.source.find_all(&catalog, tenant, lookup, published.time.at(unix_s), &mut used)?;
        let missed = Missed::by_lookup(&catalog, tenant, lookup, &found);
        drop(catalog);

        let is_standby = matches!(published.source, Source::Standby(_));
        if is_standby && waited < CATCH_UP_TIME && found.contains(&Found::Later) && !found.ends_with(&Found::EXPECTED) {
            return None;
        }
        if may_await_opening && !found.is_empty() && found.iter().all(|found| *found == Found::Later) {
            return None;
        }
        self.0.usage.lock().count(tenant, lookup, &found, &used, &missed, waited);
        Some(Reply::Found(found))
    }

    pub(crate) fn can_answer(&self) -> bool {
        !matches!(self.published().source, Source::Abstaining)
    }

    /// Answers at once if this master is the only voter, and so has no one to poll.
    pub(crate) fn answer_alone(&self, tenant: TenantId, lookup: &Lookup, unix_s: u32) -> Option<Reply> {
        self.published().log.as_ref().filter(|log| log.is_sole_voter())?;
        self.answer_or_keep(tenant, lookup, Duration::ZERO, false, unix_s)
    }

    /// On the primary, counts what a standby's lookups have found as if its own had. It waits for the catalog's lock.
    pub fn add_uses(&self, uses: Uses) {
        let hits = uses.find(&self.read());
        self.0.usage.lock().add(uses.totals(), &hits);
    }

    /// On a standby, all that its lookups have found since the last call.
    pub(crate) fn take_uses(&self) -> Option<Uses> {
        self.0.usage.try_lock()?.take_uses()
    }

    /// Gives none if a lookup is adding to them.
    pub(crate) fn take_hits(&self) -> Hits {
        self.0.usage.try_lock().map(|mut usage| usage.take_hits()).unwrap_or_default()
    }

    /// These totals, with those of the lookups.
    pub(crate) fn add_totals(&self, mut others: Totals) -> Totals {
        let is_primary = matches!(self.published().source, Source::Primary { .. });
        others.add_lookups(self.0.usage.lock().totals(is_primary));
        others
    }

    pub(crate) fn read(&self) -> RwLockReadGuard<'_, Catalog> {
        self.0.catalog.read()
    }

    pub(crate) fn write(&self) -> RwLockWriteGuard<'_, Catalog> {
        self.0.catalog.write()
    }

    fn published(&self) -> Arc<Published> {
        self.0.published.read().clone()
    }

    /// `primary` is given if this master is the primary.
    pub(crate) fn publish(
        &self,
        consensus: &Consensus,
        primary: Option<Source>,
        briefed: Option<&Briefed>,
        time: Reading,
    ) {
        let source =
            primary.unwrap_or_else(|| self.published().source.next_of_standby(consensus, &self.read(), briefed));
        *self.0.published.write() = Arc::new(Published { source, log: consensus.log_end(), time });
    }

    /// Replaces the source until the next [`Self::publish`], if it is a primary's.
    pub(crate) fn update_primary(&self, source: Source) {
        if let Published { source: Source::Primary { .. }, log, time } = &*self.published() {
            *self.0.published.write() = Arc::new(Published { source, log: log.clone(), time: *time });
        }
    }
}

#[cfg(test)]
mod tests {
    use kvkeep_consensus::{MemoryFolder, open};
    use kvkeep_protocol::Time;

    use super::*;
    use crate::{Config, Effect, Master};

    #[test]
    fn a_master_talks_to_its_peers_while_a_lookup_is_stuck() {
        let group = kvkeep_consensus::Config::new("a:1".into(), ["a:1", "b:1", "c:1"].map(Into::into).into());
        let restored = open(Arc::new(MemoryFolder::default())).unwrap().restored;
        let mut master = Master::new(Config::new(group), restored, [0; 32], Time::default(), Duration::ZERO);
        let lookups = master.lookups();
        let _stuck = lookups.read();
        let speaks = |tick: u64| {
            let now = Time(Duration::from_millis(10 * tick));
            master.tick(now, now.0);
            master.flush(now).unwrap().any(|effect| matches!(effect, Effect::SendToPeer { .. }))
        };
        assert!((0..100).any(speaks));
    }
}
