//! Why blocks missed, how long evicted ones had gone unread, and which misses twice the disks would have avoided.
//!
//! Every master follows a sample of the keys through the log, so the memory of them outlives a failover. Only the primary
//! counts. It informs operators, and sizes the extra copies.
//!
//! Invariant: it takes about 5 MB at most, whatever the cluster's size, and a key outside the sample costs one multiplication.

mod sample;

use std::{collections::VecDeque, mem, time::Duration};

use kvkeep_catalog::{Catalog, Cause, Change, Name, Record, Removal, run_name};
use kvkeep_eviction::ExtraShare;
use kvkeep_protocol::{ExtentGeneration, KeyDigest, KeyedHash, KeyedMap, ObjectId, TenantId, Time, outcomes::Misses};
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
    /// With the cache's turnover then, for as long as twice the disks would still hold it.
    Evicted(Life, Option<f64>),
    Lost(Life),
    Declined,
    Removed,
    Expired,
}

/// What tells whether an object that has gone would be dead by now anyway. No room would then have kept it.
#[derive(Clone, Copy)]
struct Life {
    object: ObjectId,
    generation: ExtentGeneration,
    expires_unix_s: u32,
}

impl Life {
    fn of(record: &Record) -> Self {
        Self { object: record.object, generation: record.generation, expires_unix_s: record.terms().expires_unix_s }
    }

    fn end(self, catalog: &Catalog, tenant: TenantId, unix_s: u32) -> Option<Fate> {
        if catalog.is_purged(tenant, self.object, self.generation) {
            return Some(Fate::Removed);
        }
        (1..=unix_s.max(catalog.clock_unix_s())).contains(&self.expires_unix_s).then_some(Fate::Expired)
    }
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
    /// The log's clock stands still once no object has a time to live.
    pub unix_s: u32,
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
            unix_s: 0,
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
            &Change::BlockEnded { name, object } => {
                if let Some(key) = self.sample.pick(&name.key) {
                    self.stored.remove(&key);
                    let run = catalog.holder(Name { key: run_name(object), ..name });
                    let end = run.and_then(|run| Life::of(run).end(catalog, name.tenant, self.unix_s));
                    self.remember(key, end.unwrap_or(Fate::Removed));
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
        let (life, tenant) = (Life::of(&removal.record), catalog.tenant(removal.record.tenant).id);
        match removal.cause {
            Cause::Evicted => {}
            Cause::Removed => {
                return self.remember(key, life.end(catalog, tenant, self.unix_s).unwrap_or(Fate::Removed));
            }
            _ => return self.remember(key, Fate::Lost(life)),
        }
        let turnover = self.extra_share.evicted(self.sample.weight() as f64 / (1 + catalog.blocks()) as f64);
        self.remember(key, Fate::Evicted(life, Some(turnover)));
        self.spared.0.put(key, ());
        let room = (catalog.blocks() / self.sample.weight()).min(MAX_STORED as u64) as usize;
        while self.spared.0.len() > room
            && let Some((oldest, ())) = self.spared.0.pop_lru()
        {
            if let Some(Fate::Evicted(life, _)) = self.fate(oldest) {
                self.remember(oldest, Fate::Evicted(life, None));
            }
        }
        if let Some(last_use) = last_use.filter(|_| self.is_primary) {
            let unread_ms = (self.now - last_use.time).as_millis() as u64;
            self.count(Some(tenant), |counts, weight| {
                let weight = weight * removal.blocks().len() as u64;
                counts.evictions += weight;
                counts.unread_ms = counts.unread_ms.saturating_add(weight * unread_ms);
            });
        }
    }

    fn fate(&self, key: Fingerprint) -> Option<Fate> {
        self.fates.get(&key).or(self.earlier_fates.get(&key)).copied()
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
        let name = Name { tenant, key };
        let Some(key) = self.sample.pick(&key) else { return };
        let known_tenant = catalog.tenant_number(tenant).map(|_| tenant);
        let fate = match state {
            State::CutOff => self.last_gaps.get(&tenant).copied().flatten(),
            _ => self.fate(key),
        };
        // A record that is dead, or on a disk that is being forgotten, may be waiting for its sweep.
        let held = catalog.holder(name).map(Life::of);
        let fate = held.filter(|_| catalog.live_holder(name).is_none()).map(Fate::Lost).or(fate);
        let life = if let Some(Fate::Evicted(life, _) | Fate::Lost(life)) = fate { Some(life) } else { held };
        let fate = life.and_then(|life| life.end(catalog, tenant, self.unix_s)).or(fate);
        if let (State::Absent, Some(Fate::Evicted(_, Some(turnover)))) = (state, fate) {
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
                (State::CutOff, Some(Fate::Evicted(..))) => (&mut counts.evicted, true),
                (_, Some(Fate::Evicted(_, turnover))) => (&mut counts.evicted, turnover.is_some()),
                (_, Some(Fate::Lost(_))) => (&mut counts.lost, false),
                (_, Some(Fate::Expired)) => (&mut counts.expired, false),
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
