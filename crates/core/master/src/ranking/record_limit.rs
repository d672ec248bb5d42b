//! A default record limit evicts nothing that a new primary finds stored, as after an upgrade from a release that allowed more.
//!
//! The limit in force starts at what is there, and falls to the default as puts replace records. It always leaves pins their bound.
//! Every master holds every record, so the default is that of the member with the least memory.

use std::{collections::BTreeMap, mem, time::Duration};

use kvkeep_catalog::Catalog;
use kvkeep_protocol::{Address, Time};

use crate::{Config, Effect, Master, ToPeer};

const TELL_EVERY: Duration = Duration::from_millis(500);
/// The limit falls by one record for this many blocks saved. Even packed, they take twice that.
const BLOCKS_PER_STEP: u64 = 10;

pub(crate) struct RecordLimit {
    configured: u64,
    /// The steps that had been earned at the last review.
    steps: u64,
    /// This master's setting. `configured` is the least of it and those `of_others`.
    own: u64,
    of_others: BTreeMap<Address, u64>,
    next_telling: Time,
}

impl Master {
    pub(crate) fn share_record_limit(&mut self, now: Time) {
        let Self { record_limit: limit, config, consensus, .. } = self;
        limit.of_others.retain(|who, _| consensus.is_member(who));
        if !config.spares_found_records {
            return;
        }
        if now >= limit.next_telling {
            limit.next_telling = now + TELL_EVERY;
            let tell = |to| Effect::SendToPeer { to, message: ToPeer::DefaultRecordLimit(limit.own) };
            self.out.effects.extend(consensus.peers().into_iter().map(tell));
        }
        let least = limit.of_others.values().copied().fold(limit.own, u64::min);
        if mem::replace(&mut limit.configured, least) != least {
            limit.start_from_what_is_there(config, &self.lookups.read());
        }
    }
}

impl RecordLimit {
    pub fn of(config: &Config) -> Self {
        let (steps, of_others, next_telling) = Default::default();
        Self { configured: config.max_records, own: config.max_records, steps, of_others, next_telling }
    }

    pub fn heard(&mut self, master: &Address, records: u64) {
        self.of_others.insert(master.clone(), records.max(1));
    }

    pub fn start_from_what_is_there(&self, config: &mut Config, catalog: &Catalog) {
        // Eviction starts a thousandth short of the limit.
        let found = catalog.counted_records() + catalog.counted_records() / 1000;
        if config.spares_found_records {
            config.max_records = self.least(catalog).max(found);
        }
        if config.max_records > self.configured {
            tracing::warn!(
                found,
                limit = self.configured,
                "the cache is over --max-records, and will shrink as puts arrive"
            );
        }
    }

    /// `saved` counts the blocks that this master has ever saved.
    pub fn review(&mut self, config: &mut Config, catalog: &Catalog, saved: u64) {
        let steps = (saved / BLOCKS_PER_STEP).saturating_sub(self.steps);
        self.steps = saved / BLOCKS_PER_STEP;
        config.max_records -= steps.min(config.max_records.saturating_sub(self.least(catalog)));
    }

    /// Pins may take three quarters of the limit.
    fn least(&self, catalog: &Catalog) -> u64 {
        let pinned = catalog.pinned().records + catalog.pinned().tables;
        self.configured.max(pinned + pinned.div_ceil(3))
    }
}

/// Only a lowered limit allows that. Other pins are soon ended for it.
pub(crate) fn keeps_fill_records(catalog: &Catalog, max_records: u64) -> bool {
    catalog.pinned().extents + catalog.pinned().tables >= max_records && catalog.pins().has_keeps()
}
