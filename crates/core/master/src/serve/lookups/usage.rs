//! What lookups have found, for the totals and the eviction policy. Standbys pass theirs on to the primary.

use std::{mem, time::Duration};

use kvkeep_catalog::{Catalog, Name, Slot};
use kvkeep_eviction::Used;
use kvkeep_protocol::{
    KeyDigest, TenantId,
    admin::Totals,
    objects::{Found, Lookup},
    wire::Wire,
};
use rustc_hash::FxHashSet;

use crate::status::misses::Missed;

/// The most reads that wait for the eviction policy: a few milliseconds of its work. It never hears of the rest.
const MAX_UNNOTED_KEYS: usize = 1 << 13;
/// A pin lapses if its reads go unheard, so each pinned block's first read past that limit is kept too, up to this one.
const MAX_UNNOTED_WITH_PINS: usize = 1 << 15;

#[derive(Default)]
pub(super) struct Usage {
    /// What has yet to be counted by a primary, this master or another.
    totals: Totals,
    /// What this master has counted while it was the primary. It never falls, and no other master has any of it.
    counted: Totals,
    hits: Hits,
}

/// Chains that were read, head first. One that missed at its head is empty.
#[derive(Default)]
pub(crate) struct Hits {
    /// With how many of the copies are theirs.
    chains: Vec<(TenantId, usize)>,
    copies: Vec<Used>,
    /// The pinned copies that were kept past [`MAX_UNNOTED_KEYS`].
    late_pins: FxHashSet<Slot>,
    /// The blocks that were hit, in chains that were not kept too.
    pub blocks: u64,
    /// A sample of the blocks that were not found.
    pub missed: Vec<Missed>,
}

/// A standby's usage. It names keys, since each master keeps a record in a slot of its own choosing.
#[derive(Clone, Debug, Wire)]
pub struct Uses {
    totals: Box<Totals>,
    chains: Vec<(TenantId, Vec<KeyDigest>)>,
    missed: Vec<Missed>,
}

impl Usage {
    pub fn count(
        &mut self,
        tenant: TenantId,
        lookup: &Lookup,
        found: &[Found],
        used: &[Used],
        missed: &[Missed],
        took: Duration,
    ) {
        self.hits.push_missed(missed);
        self.totals.lookup_took(took);
        let asked = lookup.asked as usize;
        if lookup.prefix {
            // The block that ends a prefix is the cause of every miss behind it.
            let leading = found.iter().take_while(|found| matches!(found, Found::Hit(_))).count();
            let hits = found[..leading].iter().map(Found::keys).sum::<usize>().min(asked);
            found.first().into_iter().for_each(|head| self.count_blocks(lookup, head, hits));
            found.get(leading).into_iter().for_each(|cause| self.count_blocks(lookup, cause, asked - hits));
        } else {
            Found::for_each_key(found).take(asked).for_each(|found| self.count_blocks(lookup, found, 1));
        }
        match (lookup.probe, lookup.prefix) {
            (true, _) => {}
            (false, true) => self.hits.push(tenant, used),
            (false, false) => by_key(used).for_each(|copies| self.hits.push(tenant, copies)),
        }
    }

    fn count_blocks(&mut self, lookup: &Lookup, found: &Found, blocks: usize) {
        let total = match found {
            Found::Hit(_) if lookup.probe => return,
            Found::Hit(_) => {
                self.hits.blocks += blocks as u64;
                &mut self.totals.hits
            }
            Found::Miss => &mut self.totals.misses,
            Found::Later => &mut self.totals.quarantined,
            Found::Hidden | Found::Unmounted(_) => &mut self.totals.hidden,
        };
        *total += blocks as u64;
    }

    pub fn add(&mut self, totals: &Totals, hits: &Hits) {
        self.totals.add_lookups(totals);
        self.hits.blocks += totals.hits;
        self.hits.push_missed(&hits.missed);
        hits.chains().for_each(|(tenant, chain)| self.hits.push(tenant, chain));
    }

    pub fn totals(&mut self, is_primary: bool) -> &Totals {
        if is_primary {
            self.counted.add_lookups(&mem::take(&mut self.totals));
        }
        &self.counted
    }

    pub fn take_hits(&mut self) -> Hits {
        mem::take(&mut self.hits)
    }

    pub fn take_uses(&mut self) -> Option<Uses> {
        if self.totals == Totals::default() {
            return None;
        }
        let (totals, hits) = (mem::take(&mut self.totals), self.take_hits());
        let keys = |chain| by_key(chain).map(|copies| copies[0].key).collect();
        let chains = hits.chains().map(|(tenant, chain)| (tenant, keys(chain))).collect();
        Some(Uses { totals: Box::new(totals), chains, missed: hits.missed })
    }
}

fn by_key(copies: &[Used]) -> impl Iterator<Item = &[Used]> {
    copies.chunk_by(|a, b| a.key == b.key)
}

impl Uses {
    pub(super) fn totals(&self) -> &Totals {
        &self.totals
    }

    /// The same chains in this master's catalog, less any keys that have gone since.
    pub(super) fn find(&self, catalog: &Catalog) -> Hits {
        let names =
            self.chains.iter().flat_map(|&(tenant, ref keys)| keys.iter().map(move |&key| Name { tenant, key }));
        let held = catalog.find_all(names);
        let mut hits = Hits { missed: self.missed.clone(), ..Hits::default() };
        let mut first = 0;
        for (tenant, keys) in &self.chains {
            let slots = (first..first + keys.len()).flat_map(|at| held.copies(at));
            let before = hits.copies.len();
            hits.copies.extend(slots.map(|&slot| Used::of(catalog, slot)));
            hits.chains.push((*tenant, hits.copies.len() - before));
            first += keys.len();
        }
        hits
    }
}

impl Hits {
    fn push(&mut self, tenant: TenantId, chain: &[Used]) {
        let held = self.copies.len().max(self.chains.len());
        let late_pins = chain.iter().filter(|copy| copy.is_pinned && self.late_pins.insert(copy.slot));
        if held < MAX_UNNOTED_KEYS || held < MAX_UNNOTED_WITH_PINS && late_pins.count() > 0 {
            self.chains.push((tenant, chain.len()));
            self.copies.extend(chain);
        }
    }

    fn push_missed(&mut self, missed: &[Missed]) {
        if self.missed.len() < MAX_UNNOTED_KEYS {
            self.missed.extend(missed);
        }
    }

    pub fn chains(&self) -> impl Iterator<Item = (TenantId, &[Used])> {
        let mut rest = &self.copies[..];
        self.chains.iter().filter_map(move |&(tenant, length)| Some((tenant, rest.split_off(..length)?)))
    }
}
