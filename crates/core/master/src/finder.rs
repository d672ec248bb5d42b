//! Finds the keys of several requests at a time, so that their cache misses overlap.

use std::ops::Range;

use kvkeep_catalog::{Catalog, Held, Holdings, TenantNumber};
use kvkeep_protocol::{KeyDigest, TenantId};

use crate::PREFETCHED_KEYS;

/// Keeps its room from one group to the next.
#[derive(Default)]
pub(crate) struct Finder {
    keys: Vec<(TenantNumber, KeyDigest)>,
    spans: Vec<Range<usize>>,
    holdings: Holdings,
}

impl Finder {
    /// Finds the keys of the first few requests, and says of how many.
    pub fn find_some<Keys: Iterator<Item = KeyDigest>>(
        &mut self,
        catalog: &Catalog,
        requests: impl Iterator<Item = (TenantId, Keys)>,
    ) -> usize {
        self.keys.clear();
        self.spans.clear();
        for (tenant, keys) in requests {
            let first = self.keys.len();
            if let Some(tenant) = catalog.tenant_number(tenant) {
                self.keys.extend(keys.map(|key| (tenant, key)));
            }
            self.spans.push(first..self.keys.len());
            if self.keys.len().max(self.spans.len()) >= PREFETCHED_KEYS {
                break;
            }
        }
        catalog.find_all(&self.keys, &mut self.holdings);
        self.spans.len()
    }

    /// What each of those requests' keys hold.
    pub fn held(&self) -> impl Iterator<Item = Held<'_>> {
        self.spans.iter().map(|span| self.holdings.of(span.clone()))
    }
}
