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

/// Whether a disk's reads are better left to peers. Below a quarter of a drive's or link's rate reads seldom meet a queue,
/// and a referral would only add round trips. It can't wait until the node is full: peers keep what they are asked for, so
/// they have more to give when they are asked steadily.
pub fn is_busy(load: &Load) -> bool {
    [load.read, load.send].iter().any(|gauge| gauge.fullness().is_some_and(|fullness| fullness > 0.25))
}

/// Whether one read is better left to peers, since other clients are waiting for at least as much. A link shows its rate only
/// once it has been full, and by then it is too late for peers to start collecting what they will be asked for.
pub fn is_contended(unread_for_others: u64, read_bytes: u64) -> bool {
    unread_for_others >= read_bytes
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

#[cfg(test)]
mod tests {
    use super::*;

    fn news(object: u128, holding: &[&str], gone: &[&str]) -> HolderNews {
        let addresses = |names: &[&str]| names.iter().map(|&name| name.into()).collect();
        HolderNews { object: object.into(), holding: addresses(holding), gone: addresses(gone) }
    }

    #[test]
    fn a_tenant_hears_of_its_own_latest_holders_but_for_those_that_are_gone() {
        let (mut holders, tenant) = (Holders::default(), TenantId::of("acme"));
        for name in ["a:1", "b:1", "c:1", "d:1", "e:1", "c:1"] {
            holders.hear(tenant, news(7, &[name], &[]));
        }
        holders.hear(tenant, news(7, &[], &["d:1"]));
        holders.hear(TenantId::of("rival"), news(7, &["z:1"], &["e:1"]));
        assert_eq!(holders.of(tenant, 7.into()), ["c:1", "e:1", "b:1"].map(Address::from));
    }

    #[test]
    fn memory_is_bounded_and_keeps_what_is_heard_of_again() {
        let (mut holders, tenant) = (Holders::default(), TenantId::of("acme"));
        for object in 1..3 * GENERATION as u128 {
            holders.hear(tenant, news(object, &["a:1"], &[]));
            holders.hear(tenant, news(0, &["a:1"], &[]));
        }
        assert!(holders.recent.len() + holders.older.len() <= 2 * GENERATION);
        assert_eq!([0, 1].map(|object| holders.of(tenant, object.into()).len()), [1, 0]);
    }
}
