//! A default record limit evicts nothing that a new primary finds stored, as after an upgrade from a release that allowed more.
//!
//! The limit in force starts at what is there, and falls to the default as puts replace records. It always leaves pins their bound.

use kvkeep_catalog::Catalog;

use crate::Config;

/// The limit falls by one record for this many blocks saved. Even packed, they take twice that.
const BLOCKS_PER_STEP: u64 = 10;

pub(crate) struct RecordLimit {
    configured: u64,
    /// The steps that had been earned at the last review.
    steps: u64,
}

impl RecordLimit {
    pub fn of(config: &Config) -> Self {
        Self { configured: config.max_records, steps: 0 }
    }

    pub fn promoted(&self, config: &mut Config, catalog: &Catalog) {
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
