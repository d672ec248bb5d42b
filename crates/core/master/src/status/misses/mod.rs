//! Why blocks missed, how long evicted ones had gone unread, and which misses twice the disks would have avoided.
//!
//! Every master follows a sample of the keys through the log, so the memory of them outlives a failover. Only the primary
//! counts. It informs operators, and sizes the extra copies.
//!
//! Invariant: it takes about 2 MB at most, whatever the cluster's size, and a key outside the sample costs one multiplication.

mod sample;

use std::{collections::VecDeque, mem, time::Duration};

use kvkeep_catalog::{Catalog, Cause, Change, Removal};
use kvkeep_eviction::ExtraShare;
use kvkeep_protocol::{KeyDigest, KeyedHash, KeyedMap, TenantId, Time, outcomes::Misses};
use lru::LruCache;

pub(crate) use self::sample::Missed;
use self::sample::{Fingerprint, SAMPLED_OBJECTS, Sample, State};
use crate::status::counts::Counts;

/// More than a fair sample holds. It bounds what a tenant can cause by choosing its keys.
const MAX_STORED: usize = 3 * SAMPLED_OBJECTS as usize;
/// At least this many keys that have gone are remembered: three times what the cache holds. Older ones count as never saved.
const REMEMBERED: usize = 6 * SAMPLED_OBJECTS as usize;
/// A standby reports a miss a tick or two late. A save that is declined meanwhile must not be taken for its cause.
const REPORT_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
enum Fate {
    /// Twice the disks would still hold it. With the cache's turnover then.
    EvictedLately(f64),
    Evicted,
    Declined,
    Removed,
}

#[derive(Clone, Copy)]
struct LastUse {
    key: KeyDigest,
    time: Time,
}

/// What a second set of disks would hold: the latest blocks to be evicted that have not come back, oldest first.
/// That is exact for LRU. journal/explaining-misses.md has how it does for the real policy.
struct Spared(LruCache<Fingerprint, (), KeyedHash>);

pub(crate) struct MissTracker {
    /// It only gets sparser, since nothing is known of the keys that a denser one would add.
    sample: Sample,
    now: Time,
    is_primary: bool,
    /// A run's first block stands for it here. Lacks what came from a snapshot.
    stored: KeyedMap<Fingerprint, LastUse>,
    /// How each key last went. It is not cleared by a save, and is only asked about a key that was absent.
    fates: KeyedMap<Fingerprint, Fate>,
    earlier_fates: KeyedMap<Fingerprint, Fate>,
    /// How the last sampled block went that each tenant missed. It stands for the gap before a stored block, since a large
    /// cache's sample seldom holds that gap itself.
    last_gaps: KeyedMap<TenantId, Option<Fate>>,
    just_declined: VecDeque<(Time, Fingerprint)>,
    spared: Spared,
    extra_share: ExtraShare,
    pub counts: Counts<Misses>,
}

impl MissTracker {
    pub fn new(secret: u64) -> Self {
        Self {
            sample: Sample::default(),
            now: Time::default(),
            is_primary: false,
            stored: KeyedHash::map(secret),
            fates: KeyedHash::map(secret),
            earlier_fates: KeyedHash::map(secret),
            last_gaps: KeyedHash::map(secret),
            just_declined: VecDeque::new(),
            spared: Spared(LruCache::unbounded_with_hasher(KeyedHash::new(secret))),
            extra_share: ExtraShare::default(),
            counts: Counts::default(),
        }
    }

    pub fn tick(&mut self, now: Time, catalog: &Catalog, is_primary: bool) {
        self.now = now;
        self.counts.tick(now);
        self.is_primary = is_primary;
        self.thin_out(catalog);
        while let Some((_, key)) = self.just_declined.pop_front_if(|(at, _)| *at + REPORT_DELAY <= now) {
            if !self.stored.contains_key(&key) {
                self.remember(key, Fate::Declined);
            }
        }
    }

    fn thin_out(&mut self, catalog: &Catalog) {
        let sample = Sample::for_cache_of(catalog.blocks());
        if sample > self.sample {
            self.sample = sample;
            self.stored.retain(|_, last_use| sample.pick(&last_use.key).is_some());
        }
    }

    #[inline]
    pub fn observe(&mut self, catalog: &Catalog, change: &Change) {
        match change {
            &Change::Inserted { slot, hint: Some(_) } => {
                catalog.keys_of(catalog.record(slot)).enumerate().for_each(|(at, key)| self.saved(key, at == 0));
            }
            Change::Removed(removal) => {
                let sample = self.sample;
                removal
                    .blocks()
                    .iter()
                    .filter_map(|key| sample.pick(key))
                    .for_each(|key| self.lost_last_copy(catalog, key, removal));
            }
            Change::BlockEnded { name, .. } => {
                if let Some(key) = self.sample.pick(&name.key) {
                    self.stored.remove(&key);
                    self.remember(key, Fate::Removed);
                }
            }
            _ => {}
        }
    }

    fn saved(&mut self, key: KeyDigest, leads_run: bool) {
        let Some(fingerprint) = self.sample.pick(&key) else { return };
        self.spared.0.pop(&fingerprint);
        if leads_run && self.stored.len() < MAX_STORED {
            self.stored.insert(fingerprint, LastUse { key, time: self.now });
        }
    }

    #[inline]
    pub fn used(&mut self, key: &KeyDigest) {
        if let Some(last_use) = self.sample.pick(key).and_then(|key| self.stored.get_mut(&key)) {
            last_use.time = self.now;
        }
    }

    pub fn hit(&mut self, blocks: u64) {
        self.extra_share.hit(blocks);
    }

    /// The part of a full cache that extra copies may take from objects.
    pub fn extra_share(&self) -> f64 {
        self.extra_share.get(self.sample.weight())
    }

    pub fn declined(&mut self, key: &KeyDigest) {
        if let Some(key) = self.sample.pick(key).filter(|_| self.just_declined.len() < MAX_STORED) {
            self.just_declined.push_back((self.now, key));
        }
    }

    #[cold]
    fn lost_last_copy(&mut self, catalog: &Catalog, key: Fingerprint, removal: &Removal) {
        let last_use = self.stored.remove(&key);
        if removal.cause != Cause::Evicted {
            return self.remember(key, Fate::Removed);
        }
        let turnover = self.extra_share.evicted(self.sample.weight() as f64 / (1 + catalog.blocks()) as f64);
        self.remember(key, Fate::EvictedLately(turnover));
        self.spared.0.put(key, ());
        let room = (catalog.blocks() / self.sample.weight()).min(MAX_STORED as u64) as usize;
        while self.spared.0.len() > room
            && let Some((oldest, ())) = self.spared.0.pop_lru()
        {
            self.remember(oldest, Fate::Evicted);
        }
        if let Some(last_use) = last_use.filter(|_| self.is_primary) {
            let unread_ms = (self.now - last_use.time).as_millis() as u64;
            self.count(Some(catalog.tenant(removal.record.tenant).id), |counts, weight| {
                let weight = weight * removal.blocks().len() as u64;
                counts.evictions += weight;
                counts.unread_ms = counts.unread_ms.saturating_add(weight * unread_ms);
            });
        }
    }

    fn remember(&mut self, key: Fingerprint, fate: Fate) {
        self.spared.0.pop(&key);
        if self.fates.len() >= REMEMBERED {
            mem::swap(&mut self.earlier_fates, &mut self.fates);
            self.fates.clear();
            self.last_gaps.clear();
        }
        self.fates.insert(key, fate);
    }

    /// On the primary, for its own lookups and the standbys'.
    pub fn missed(&mut self, catalog: &Catalog, &Missed { name: (tenant, key), state }: &Missed) {
        let Some(key) = self.sample.pick(&key) else { return };
        let known_tenant = catalog.tenant_number(tenant).map(|_| tenant);
        let fate = match state {
            State::CutOff => self.last_gaps.get(&tenant).copied().flatten(),
            _ => self.fates.get(&key).or(self.earlier_fates.get(&key)).copied(),
        };
        if let (State::Absent, Some(Fate::EvictedLately(turnover))) = (state, fate) {
            self.extra_share.missed(turnover, self.sample.weight());
        }
        // In a sparse sample, a block that was never saved is far more often a prompt's new end than a gap.
        if matches!(state, State::Absent) && (fate.is_some() || self.sample.weight() == 1) {
            self.last_gaps.extend(known_tenant.map(|tenant| (tenant, fate)));
        }
        self.count(known_tenant, |counts, weight| {
            let (cause, is_avoidable) = match (state, fate) {
                (State::Hidden, _) => (&mut counts.hidden, false),
                // The blocks behind an evicted one are the next to go, so that one went only just now.
                (State::CutOff, Some(Fate::Evicted)) | (_, Some(Fate::EvictedLately(_))) => (&mut counts.evicted, true),
                (_, Some(Fate::Evicted)) => (&mut counts.evicted, false),
                (_, Some(Fate::Declined)) => (&mut counts.declined, false),
                (_, Some(Fate::Removed)) => (&mut counts.removed, false),
                (_, None) => (&mut counts.never_saved, false),
            };
            *cause += weight;
            counts.avoidable += if is_avoidable { weight } else { 0 };
        });
    }

    fn count(&mut self, tenant: Option<TenantId>, add: impl Fn(&mut Misses, u64)) {
        let mut more = Misses::default();
        add(&mut more, self.sample.weight());
        self.counts.add(tenant, more);
    }
}
