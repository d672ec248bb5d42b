//! Lookups. Every master answers them from the state that it has applied, on any thread.
//!
//! A master can't tell by itself that its answer is current, so it says where it stands, and the client checks that
//! against a majority: see [`View`].
//!
//! Invariant: whatever a master has said to a peer or a client is published here before the message leaves.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use kvkeep_catalog::{Catalog, Command, Name, Slot};
use kvkeep_consensus::{Bytes, Consensus};
use kvkeep_eviction::Used;
use kvkeep_namespace::{Directory, look_up_on_standby};
use kvkeep_protocol::{
    KeyDigest, TenantId,
    admin::Totals,
    limits::MAX_BATCH,
    objects::{Found, Lookup, RaftStatus, Reply, View},
    probe::{self, Guard},
};
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};

use crate::{clock::Reading, saving::Saving};

/// A standby further behind than this answers nothing, rather than decode its backlog.
const MAX_UNAPPLIED_BYTES: usize = 2 << 20;
/// The most reads that wait for the eviction policy: a few milliseconds of its work. It never hears of the rest.
const MAX_UNNOTED_KEYS: usize = 1 << 13;

/// A handle on a master's applied state, for the threads that serve its connections.
#[derive(Clone)]
pub struct Lookups(Arc<Shared>);

struct Shared {
    /// Only the master's own thread writes.
    catalog: RwLock<Catalog>,
    /// Has a lock of its own, so that publishing waits for no lookup, and asking only for the term waits for no log.
    published: RwLock<Arc<Published>>,
    usage: Mutex<Usage>,
}

#[derive(Default)]
struct Published {
    source: Source,
    status: RaftStatus,
    time: Reading,
}

/// What a master answers from, beside its catalog.
#[derive(Default)]
pub(crate) enum Source {
    Primary {
        directory: Arc<Directory>,
        saving: Saving,
    },
    Standby(Backlog),
    #[default]
    Abstaining,
}

/// A standby's entries that may have committed without its knowing.
pub(crate) struct Backlog {
    entries: Vec<Bytes>,
    /// Decoded only if a lookup needs them, which is rare while there is a primary.
    decoded: OnceLock<Option<kvkeep_catalog::Unapplied>>,
}

/// What the primary's lookups have found.
#[derive(Default)]
struct Usage {
    totals: Totals,
    chains: Hits,
}

/// Chains that were read, head first. One that missed at its head is empty.
#[derive(Default)]
pub(crate) struct Hits {
    /// With how many of the copies are theirs.
    chains: Vec<(TenantId, usize)>,
    copies: Vec<Used>,
}

impl Lookups {
    pub(crate) fn new(catalog: Catalog) -> Self {
        Self(Arc::new(Shared { catalog: RwLock::new(catalog), published: RwLock::default(), usage: Mutex::default() }))
    }

    /// `unix_s` is the caller's wall clock, since a master that wakes from a pause may answer before its next tick.
    /// `timer` says how long the lookup has taken, for the totals.
    pub fn answer(&self, tenant: TenantId, lookup: &Lookup, unix_s: u32, timer: impl FnOnce() -> Duration) -> Reply {
        if lookup.keys.is_empty() {
            return Reply::View(View { status: self.published().status.clone(), found: None });
        } else if lookup.keys.len() > MAX_BATCH {
            return Reply::Invalid(format!("a request may name at most {MAX_BATCH} keys"));
        }
        // In this order, so that what was published fits the catalog.
        let (catalog, published) = (self.read(), self.published());
        let mut used = Vec::new();
        let found = published.find_all(&catalog, tenant, lookup, published.time.at(unix_s), &mut used);
        drop(catalog);
        let status =
            RaftStatus { leads: matches!(published.source, Source::Primary { .. }), ..published.status.clone() };
        match found {
            Some(found) if status.leads => {
                let took = timer();
                self.0.usage.lock().count(tenant, lookup, &found, &used, took);
                match status.is_majority(|master| master == status.master) || probe::broken(Guard::ReadBarrier) {
                    true => Reply::Found(found),
                    false => Reply::View(View { status, found: Some(found) }),
                }
            }
            found => Reply::View(View { status, found }),
        }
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
    pub(crate) fn publish(&self, consensus: &Consensus, primary: Option<Source>, time: Reading) {
        let source = primary.unwrap_or_else(|| Source::of_standby(consensus, &self.read()));
        *self.0.published.write() = Arc::new(Published { source, status: consensus.raft_status(), time });
    }

    /// Replaces the source until the next [`Self::publish`], if it is a primary's. The term stays the one that it led in.
    pub(crate) fn update_primary(&self, source: Source) {
        if let Published { source: Source::Primary { .. }, status, time } = &*self.published() {
            *self.0.published.write() = Arc::new(Published { source, status: status.clone(), time: *time });
        }
    }

    /// Gives none if a lookup is adding to them.
    pub(crate) fn take_hits(&self) -> Hits {
        self.0.usage.try_lock().map(|mut usage| std::mem::take(&mut usage.chains)).unwrap_or_default()
    }

    /// These totals, with those of the lookups.
    pub(crate) fn add_totals(&self, others: Totals) -> Totals {
        let Totals { hits, misses, quarantined, hidden, lookup_micros, .. } = self.0.usage.lock().totals;
        Totals { hits, misses, quarantined, hidden, lookup_micros, ..others }
    }
}

impl Published {
    /// Adds the copies of each hit to `used`, unless the lookup is a probe.
    fn find_all(
        &self,
        catalog: &Catalog,
        tenant: TenantId,
        lookup: &Lookup,
        unix_s: u32,
        used: &mut Vec<Used>,
    ) -> Option<Vec<Found>> {
        let name = |key: &KeyDigest| Name { tenant, key: *key };
        match &self.source {
            Source::Abstaining => return None,
            Source::Standby(unapplied) if lookup.keys.iter().any(|key| unapplied.may_change(catalog, name(key))) => {
                return None;
            }
            _ => {}
        }
        let (held, mut found) = (catalog.find_all(lookup.keys.iter().map(name)), Vec::with_capacity(lookup.keys.len()));
        for (at, key) in lookup.keys.iter().enumerate() {
            found.push(self.find(catalog, held.copies(at), unix_s));
            match (found.last(), &self.source) {
                (Some(Found::Hit(_)), _) => {
                    used.extend(held.copies(at).iter().filter(|_| !lookup.probe).map(|&slot| Used::of(catalog, slot)));
                    continue;
                }
                _ if !lookup.prefix => continue,
                (Some(Found::Miss), Source::Primary { saving, .. }) if !lookup.probe && saving.has(name(key)) => {
                    found.push(Found::EXPECTED[1].clone());
                }
                _ => {}
            }
            break;
        }
        Some(found)
    }

    fn find(&self, catalog: &Catalog, slots: &[Slot], unix_s: u32) -> Found {
        let found = match &self.source {
            Source::Primary { directory, .. } => directory.look_up(catalog, slots),
            _ => look_up_on_standby(catalog, slots),
        };
        // Only the log's clock makes a miss, which no master can then take back. It stands still without a primary.
        let is_overdue = || catalog.record(slots[0]).terms().expired(unix_s);
        match found {
            Found::Hit(_) if is_overdue() && probe::broken(Guard::LoggedClock) => Found::Miss,
            Found::Hit(_) if is_overdue() => Found::Later,
            found => found,
        }
    }
}

impl Source {
    fn of_standby(consensus: &Consensus, catalog: &Catalog) -> Self {
        // The next primary will forget every record, since a forced recovery may have lost its removal.
        if catalog.times_forced() != Some(consensus.forced_recoveries()) {
            return Self::Abstaining;
        }
        let Some(unapplied) = consensus.unapplied() else { return Self::Abstaining };
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for entry in unapplied {
            bytes += entry.len();
            if bytes > MAX_UNAPPLIED_BYTES {
                return Self::Abstaining;
            }
            entries.push(entry.clone());
        }
        Self::Standby(Backlog { entries, decoded: OnceLock::new() })
    }
}

impl Backlog {
    fn may_change(&self, catalog: &Catalog, name: Name) -> bool {
        let decode = || {
            let mut all = kvkeep_catalog::Unapplied::default();
            for entry in &self.entries {
                Command::decode_entry(entry).ok()?.iter().for_each(|command| all.add(command));
            }
            Some(all)
        };
        self.decoded.get_or_init(decode).as_ref().is_none_or(|all| all.may_change(name, catalog.holder(name)))
    }
}

impl Usage {
    fn count(&mut self, tenant: TenantId, lookup: &Lookup, found: &[Found], used: &[Used], took: Duration) {
        let Self { totals, chains } = self;
        totals.lookup_took(took);
        let is_hit = |found: &Found| matches!(found, Found::Hit(_));
        let (asked, leading) = (u64::from(lookup.asked), found.iter().take_while(|found| is_hit(found)).count());
        let mut add = |found: &Found, blocks: u64| match found {
            Found::Hit(_) if lookup.probe => {}
            Found::Hit(_) => totals.hits += blocks,
            Found::Miss => totals.misses += blocks,
            Found::Later => totals.quarantined += blocks,
            Found::Hidden | Found::Unmounted(_) => totals.hidden += blocks,
        };
        if lookup.prefix {
            // The block that ends a prefix is the cause of every miss behind it.
            let hits = asked.min(leading as u64);
            add(&found[0], hits);
            found.get(leading).into_iter().for_each(|cause| add(cause, asked - hits));
        } else {
            found.iter().take(lookup.asked as usize).for_each(|found| add(found, 1));
        }
        match (lookup.probe, lookup.prefix) {
            (true, _) => {}
            (false, true) => chains.push(tenant, used),
            (false, false) => used.chunk_by(|a, b| a.key == b.key).for_each(|copies| chains.push(tenant, copies)),
        }
    }
}

impl Hits {
    fn push(&mut self, tenant: TenantId, chain: &[Used]) {
        if self.copies.len().max(self.chains.len()) < MAX_UNNOTED_KEYS {
            self.chains.push((tenant, chain.len()));
            self.copies.extend(chain);
        }
    }

    pub fn chains(&self) -> impl Iterator<Item = (TenantId, &[Used])> {
        let mut rest = &self.copies[..];
        self.chains.iter().filter_map(move |&(tenant, length)| Some((tenant, rest.split_off(..length)?)))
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
        let mut master = Master::new(Config::new(group), restored, [0; 32], Time::default(), 1);
        let lookups = master.lookups();
        let _stuck = lookups.read();
        let speaks = |tick: u64| {
            let now = Time(Duration::from_millis(10 * tick));
            master.tick(now, 1);
            master.flush(now).unwrap().any(|effect| matches!(effect, Effect::SendToPeer { .. }))
        };
        assert!((0..100).any(speaks));
    }
}
