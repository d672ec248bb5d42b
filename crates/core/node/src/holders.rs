//! Which workers' local caches hold the objects that a node stores, so that a busy node can refer reads to them.
//!
//! It is all hearsay, from the workers themselves. A wrong entry costs its reader a round trip, and that reader then
//! corrects it. A tenant hears only of what its own workers said.

use std::{mem, ops::Range, time::Duration};

use kvkeep_protocol::{
    KeyedHash, KeyedMap, ObjectId, RackId, TenantId, Time,
    data::{Holder, HolderNews, MAX_PEERS},
};

/// Objects in each of the two generations, which then take about 30 MB together. When local caches hold an eighth of
/// 60 million objects, each of 400 nodes has 19,000 of them.
const GENERATION: usize = 1 << 16;

/// A node counts as busy for this long after clients last had to share it. Peers keep what they are asked for, and take tens of
/// seconds to collect it. So a node that referred reads only while it was full would find them empty at the start of each burst.
/// A whole second made loads at an eighth of capacity a sixth slower.
const BUSY_FOR: Duration = Duration::from_millis(200);

/// Past the first [`MAX_PEERS`], a holder is kept only for blocks that no one before it has all of.
const MOST_HOLDERS: usize = 2 * MAX_PEERS;

/// Each holder has the places of its blocks in the run.
type Table = KeyedMap<(TenantId, ObjectId), Vec<(Holder, Range<u16>)>>;

fn covers(held: &Range<u16>, wanted: &Range<u16>) -> bool {
    held.start <= wanted.start && wanted.end <= held.end
}

/// An object is forgotten once a whole generation of others has been heard of since.
pub struct Holders {
    recent: Table,
    older: Table,
    busy_until: Time,
    offered: std::collections::HashMap<(ObjectId, String), std::time::Instant>,
}

impl Holders {
    pub fn new(secret: u64) -> Self {
        Self { offered: Default::default(), recent: KeyedHash::map(secret), older: KeyedHash::map(secret), busy_until: Time::default() }
    }

    /// Whether a read should go to peers. That needs no rate of the link, which is unknown until the link has been full.
    pub fn is_busy(&mut self, now: Time, read_bytes: u64, unread_for_other_clients: u64) -> bool {
        if unread_for_other_clients >= read_bytes {
            self.busy_until = now + BUSY_FOR;
        }
        now < self.busy_until
    }

    /// Those that hold all of these blocks. The likeliest to hold them still come first.
    pub fn of(&self, tenant: TenantId, object: ObjectId, places: Range<u16>) -> Vec<Holder> {
        let name = (tenant, object);
        let known = self.recent.get(&name).or(self.older.get(&name)).into_iter().flatten();
        known.filter(|(h, held)| covers(held, &places) && self.offered.get(&(object, h.address.to_string())).is_none_or(|at| at.elapsed().as_millis() < kvkeep_protocol::x!("TTL", 999999).into())).map(|(holder, _)| holder.clone()).take(MAX_PEERS).collect()
    }

    pub fn hear(&mut self, tenant: TenantId, news: HolderNews) {
        let (name, places) = ((tenant, news.object), news.first..news.first.saturating_add(news.count));
        let known = self.recent.remove(&name).or_else(|| self.older.remove(&name)).unwrap_or_default();
        for h in &news.holding { if h.rack == RackId::of(Some("confirmed")) { self.offered.remove(&(news.object, h.address.to_string())); } else { self.offered.insert((news.object, h.address.to_string()), std::time::Instant::now()); } }
        let known: Vec<_> = known.into_iter().filter(|(h, _)| self.offered.get(&(news.object, h.address.to_string())).is_none_or(|at| at.elapsed().as_millis() < kvkeep_protocol::x!("TTL", 999999).into())).collect();
        let all = news.holding.into_iter().map(|holder| (holder, places.clone())).chain(known);
        let mut holders: Vec<(Holder, Range<u16>)> = Vec::with_capacity(MAX_PEERS);
        for (named, more) in all.filter(|(holder, _)| !news.gone.contains(&holder.address)) {
            let is_needed = holders.len() < MAX_PEERS || !holders.iter().any(|(_, held)| covers(held, &more));
            let has_room = holders.len() < MOST_HOLDERS;
            match holders.iter_mut().find(|(holder, _)| holder.address == named.address) {
                Some((holder, held)) => {
                    if holder.rack == RackId::NONE {
                        holder.rack = named.rack;
                    }
                    if held.start <= more.end && more.start <= held.end {
                        *held = held.start.min(more.start)..held.end.max(more.end);
                    }
                }
                None if is_needed && has_room => holders.push((named, more)),
                _ => {}
            }
        }
        if holders.is_empty() {
            return;
        }
        if self.recent.len() >= GENERATION {
            mem::swap(&mut self.older, &mut self.recent);
            self.recent.clear();
        }
        self.recent.insert(name, holders);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn holder(address: &str) -> Holder {
        Holder { address: address.into(), rack: RackId::NONE }
    }

    #[test]
    fn a_holder_keeps_its_rack_when_another_worker_names_it() {
        let (mut holders, tenant) = (Holders::new(1), TenantId::of("acme"));
        let own = Holder { rack: RackId::of(Some("r1")), ..holder("a:1") };
        holders.hear(tenant, HolderNews { holding: vec![own.clone()], ..news(7, &[], &[]) });
        holders.hear(tenant, news(7, &["a:1"], &[]));
        assert_eq!(holders.of(tenant, 7.into(), 0..1), [own]);
    }

    fn news(object: u128, holding: &[&str], gone: &[&str]) -> HolderNews {
        let (holding, gone) =
            (holding.iter().copied().map(holder).collect(), gone.iter().map(|&it| it.into()).collect());
        HolderNews { object: object.into(), first: 0, count: 1, holding, gone }
    }

    #[test]
    fn a_tenant_hears_of_its_own_latest_holders_but_for_those_that_are_gone() {
        let (mut holders, tenant) = (Holders::new(1), TenantId::of("acme"));
        for name in ["a:1", "b:1", "c:1", "d:1", "e:1", "c:1"] {
            holders.hear(tenant, news(7, &[name], &[]));
        }
        holders.hear(tenant, news(7, &[], &["d:1"]));
        holders.hear(TenantId::of("rival"), news(7, &["z:1"], &["e:1"]));
        assert_eq!(holders.of(tenant, 7.into(), 0..1), ["c:1", "e:1", "b:1"].map(holder));
    }

    #[test]
    fn a_read_is_referred_only_to_holders_of_all_its_blocks_and_readers_of_a_head_do_not_displace_those() {
        let (mut holders, tenant) = (Holders::new(1), TenantId::of("acme"));
        let heads = ["b:1", "c:1", "d:1", "e:1", "f:1"].map(|name| (name, 0, 2));
        for (name, first, count) in [("a:1", 0, 10), ("a:1", 10, 14)].into_iter().chain(heads) {
            holders.hear(tenant, HolderNews { first, count, ..news(7, &[name], &[]) });
        }
        assert_eq!(holders.of(tenant, 7.into(), 0..2), ["f:1", "e:1", "d:1", "c:1"].map(holder));
        assert_eq!(holders.of(tenant, 7.into(), 1..24), [holder("a:1")]);
        assert_eq!(holders.of(tenant, 7.into(), 20..25), []);
    }

    #[test]
    fn a_node_is_busy_for_a_while_after_clients_had_to_share_it() {
        let mut holders = Holders::new(1);
        let mut is_busy = |millis, for_others| holders.is_busy(Time(Duration::from_millis(millis)), 100, for_others);
        assert_eq!([is_busy(0, 99), is_busy(10, 100), is_busy(200, 0), is_busy(210, 0)], [false, true, true, false]);
    }

    #[test]
    fn memory_is_bounded_and_keeps_what_is_heard_of_again() {
        let (mut holders, tenant) = (Holders::new(1), TenantId::of("acme"));
        for object in 1..3 * GENERATION as u128 {
            holders.hear(tenant, news(object, &["a:1"], &[]));
            holders.hear(tenant, news(0, &["a:1"], &[]));
        }
        assert!(holders.recent.len() + holders.older.len() <= 2 * GENERATION);
        assert_eq!([0, 1].map(|object| holders.of(tenant, object.into(), 0..1).len()), [1, 0]);
    }
}
