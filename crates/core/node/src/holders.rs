//! Which workers' local caches hold the objects that a node stores, so that a busy node can refer reads to them.
//!
//! It is all hearsay, from the workers themselves. A wrong entry costs its reader a round trip, and that reader then
//! corrects it. A tenant hears only of what its own workers said.

use std::mem;

use kvkeep_protocol::{
    Address, ObjectId, TenantId,
    data::{HolderNews, MAX_PEERS},
    mount::Load,
};
use rustc_hash::FxHashMap;

/// Objects in each of the two generations, which then take about 30 MB together. When local caches hold an eighth of
/// 60 million objects, each of 400 nodes has 19,000 of them.
const GENERATION: usize = 1 << 16;

/// Whether a disk's reads are better left to peers. Past half of a drive's or link's rate most reads meet a queue. Below
/// that they seldom do, and a referral would only add round trips.
pub fn is_busy(load: &Load) -> bool {
    [load.read, load.send].iter().any(|gauge| gauge.fullness().is_some_and(|fullness| fullness > 0.5))
}

type Table = FxHashMap<(TenantId, ObjectId), Vec<Address>>;

/// An object is forgotten once a whole generation of others has been heard of since.
#[derive(Default)]
pub struct Holders {
    recent: Table,
    older: Table,
}

impl Holders {
    /// Those likeliest to hold the object still come first.
    pub fn of(&self, tenant: TenantId, object: ObjectId) -> &[Address] {
        let name = (tenant, object);
        self.recent.get(&name).or(self.older.get(&name)).map_or(&[], Vec::as_slice)
    }

    pub fn hear(&mut self, tenant: TenantId, news: HolderNews) {
        let name = (tenant, news.object);
        let known = self.recent.remove(&name).or_else(|| self.older.remove(&name)).unwrap_or_default();
        let mut holders = Vec::with_capacity(MAX_PEERS);
        for address in news.holding.into_iter().chain(known) {
            if holders.len() < MAX_PEERS && !holders.contains(&address) && !news.gone.contains(&address) {
                holders.push(address);
            }
        }
        if holders.is_empty() {
            return;
        }
        if self.recent.len() >= GENERATION {
            self.older = mem::take(&mut self.recent);
        }
        self.recent.insert(name, holders);
    }
}
