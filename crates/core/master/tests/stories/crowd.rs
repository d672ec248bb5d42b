//! Clients by the hundred, whose requests reach the master together, and a model of what each answer may be.

use std::collections::BTreeMap;

use kvkeep_catalog::Name;
use kvkeep_protocol::{data::Grant, objects::*, *};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::stage::*;

pub const OTHER_CLIENT: ConnectionId = ConnectionId(3);
/// The keys of a chain differ only in these many low bits.
const DEPTH_BITS: u32 = 10;

pub fn other_tenant() -> TenantId {
    TenantId::of("other")
}

/// A block of a chain.
pub fn key(chain: u64, depth: usize) -> KeyDigest {
    (u128::from(chain) << DEPTH_BITS | depth as u128).into()
}

/// Odd chains are the other tenant's.
fn client_of(chain: u64) -> ConnectionId {
    [CLIENT, OTHER_CLIENT][chain as usize % 2]
}

type Granted = (Identity, kvkeep_protocol::Few<Grant>);

enum Asked {
    Reserve(u64, Reserve),
    Commit(Vec<Identity>),
    Lookup(Vec<KeyDigest>),
    /// With whether it is the first for an object that the master held.
    Remove(Identity, bool),
}

pub struct Crowd {
    pub stage: Stage,
    pub rng: SmallRng,
    /// The last object saved under each key, until it is removed. It may have been evicted.
    pub saved: BTreeMap<KeyDigest, Identity>,
    pub hits: u64,
    /// Commits that were refused.
    pub gone: u64,
    asked: Vec<(RequestId, Asked)>,
    /// By chain, the blocks that may be written.
    granted: Vec<(u64, Vec<Granted>)>,
}

impl Crowd {
    pub fn new(mut stage: Stage, seed: u64) -> Self {
        stage.master.connected(OTHER_CLIENT, Principal::Tenant(other_tenant()));
        let (saved, asked, granted) = Default::default();
        Self { stage, rng: SmallRng::seed_from_u64(seed), saved, hits: 0, gone: 0, asked, granted }
    }

    /// Requests that it has not answered die with the master.
    pub fn restart_master(&mut self) {
        self.stage.restart();
        self.stage.master.connected(OTHER_CLIENT, Principal::Tenant(other_tenant()));
    }

    fn ask(&mut self, chain: u64, request: Request, asked: Asked) {
        self.asked.push((self.stage.post(client_of(chain), request), asked));
    }

    /// A request for a whole chain, to change and then pass to [`Self::reserve`].
    pub fn chain(&mut self, chain: u64, length: usize, size: u64) -> Reserve {
        let block = |depth: usize| Wanted {
            keys: Vec::new(),
            identity: Identity { key: key(chain, depth), object: u128::from(self.stage.fresh()).into(), size },
            footprint: footprint(size),
            link: Some(Link {
                parent: depth.checked_sub(1).map(|depth| key(chain, depth)),
                depth: depth as u16,
                is_last: depth + 1 == length,
            }),
        };
        Reserve { objects: (0..length).map(block).collect(), hold_ms: 30_000, ..self.stage.wanted(0, size) }
    }

    pub fn reserve(&mut self, chain: u64, reserve: Reserve) {
        self.ask(chain, Request::Reserve(reserve.clone()), Asked::Reserve(chain, reserve));
    }

    pub fn look_up(&mut self, chain: u64, length: usize) {
        let keys: Vec<_> = (0..length).map(|depth| key(chain, depth)).collect();
        let lookup = Lookup {
            keys: keys.clone(),
            prefix: self.rng.random(),
            probe: false,
            asked: 0,
            wait_ms: 1000,
            yields: false,
        };
        self.ask(chain, Request::Lookup(lookup), Asked::Lookup(keys));
    }

    fn holder(&self, chain: u64, key: KeyDigest) -> Option<ObjectId> {
        let tenant = [tenant(), other_tenant()][chain as usize % 2];
        self.stage.master.catalog().live_holder(Name { tenant, key }).map(|record| record.object)
    }

    pub fn remove(&mut self, chain: u64, depth: usize) {
        if let Some(&identity @ Identity { key, object, .. }) = self.saved.get(&key(chain, depth)) {
            let is_first =
                !self.asked.iter().any(|(_, asked)| matches!(asked, Asked::Remove(it, _) if *it == identity));
            let is_due = is_first && self.holder(chain, key) == Some(object);
            self.ask(chain, Request::Remove { key, object: Some(object) }, Asked::Remove(identity, is_due));
        }
    }

    /// Writes and commits all that has been granted.
    pub fn commit(&mut self) {
        for (chain, blocks) in std::mem::take(&mut self.granted) {
            for (identity, grant) in blocks.iter().flat_map(|(it, grants)| grants.iter().map(move |grant| (it, grant)))
            {
                self.stage.nodes.get_mut(&grant.namespace).unwrap().write(tenant(), *identity, grant);
            }
            let objects = blocks.iter().map(|(identity, grants)| Written::new(*identity, &grants[0])).collect();
            self.ask(chain, Request::Commit(objects), Asked::Commit(blocks.iter().map(|block| block.0).collect()));
        }
    }

    /// Waits for every answer.
    pub fn finish(&mut self) {
        for _ in 0..100 {
            self.stage.settle();
            if self.take_answers() {
                return;
            }
            for (_, asked) in &self.asked {
                if let Asked::Reserve(chain, reserve) = asked {
                    self.stage.end_wait(client_of(*chain), reserve);
                }
            }
        }
        panic!("{} requests were never answered", self.asked.len());
    }

    /// Checks the answers that have come, and says whether that is all.
    pub fn take_answers(&mut self) -> bool {
        let (mut committed, mut removed) = (BTreeMap::new(), Vec::new());
        let mut hits = Vec::new();
        for (id, asked) in std::mem::take(&mut self.asked) {
            match (self.stage.reply(id), asked) {
                (None, asked) => self.asked.push((id, asked)),
                (Some(Reply::Reserved(answers)), Asked::Reserve(chain, reserve)) => {
                    assert_eq!(answers.len(), reserve.objects.len());
                    let granted = |(wanted, answer): (&Wanted, _)| match answer {
                        Reserved::Granted(grants) => Some((wanted.identity, grants)),
                        _ => None,
                    };
                    self.granted.push((chain, reserve.objects.iter().zip(answers).filter_map(granted).collect()));
                }
                (Some(Reply::Committed(verdicts)), Asked::Commit(identities)) => {
                    for (identity, verdict) in identities.into_iter().zip(verdicts) {
                        committed.extend((verdict == Committed::Saved).then_some((identity.key, identity)));
                        self.gone += u64::from(verdict != Committed::Saved);
                    }
                }
                (Some(Reply::Found(found)), Asked::Lookup(keys)) => hits.extend(keys.into_iter().zip(found)),
                (Some(Reply::Removed(answer)), Asked::Remove(identity, is_due)) => {
                    assert_eq!(answer == Removed::Done, is_due, "{answer:?}");
                    assert!(![Removed::Unwitnessed, Removed::Holds(identity.object)].contains(&answer), "{answer:?}");
                    removed.push(identity);
                }
                (Some(reply), _) => panic!("{reply:?}"),
            }
        }
        // A lookup may have come before or after the changes that were answered with it.
        for (key, found) in hits {
            let Found::Hit(Stored { object, size, .. }) = found else { continue };
            let identity = Identity { key, object, size };
            assert!([self.saved.get(&key), committed.get(&key)].contains(&Some(&identity)), "found {identity:?}");
            self.hits += 1;
        }
        for identity in removed {
            if self.saved.get(&identity.key) == Some(&identity) {
                self.saved.remove(&identity.key);
            }
        }
        self.saved.extend(committed);
        self.asked.is_empty()
    }

    /// Every record is of a saved object and on its node's disk, and no two overlap.
    pub fn check_records(&self) {
        let catalog = self.stage.master.catalog();
        for (number, namespace) in catalog.namespaces() {
            let frozen = catalog.freeze(number);
            let on_disk = self.stage.nodes[&namespace.mounted.id].copies.iter();
            let on_disk: BTreeMap<_, _> = on_disk.map(|copy| (copy.generation, copy.object)).collect();
            for (_, record) in frozen.records() {
                assert_eq!(
                    self.saved.get(&record.key),
                    Some(&Identity { key: record.key, object: record.object, size: record.size() })
                );
                assert_eq!(on_disk.get(&record.generation), Some(&record.object));
            }
            let mut extents: Vec<_> = frozen.extents().map(|(_, extent)| extent).collect();
            extents.sort_unstable();
            assert!(extents.is_sorted_by(|a, b| a.end() <= b.offset));
            assert_eq!(extents.iter().map(|extent| extent.length).sum::<u64>(), namespace.usage.bytes);
        }
    }
}
