//! Which key space each connected worker has named. A connection has only a few entries, so no client can make this grow.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_catalog::{Catalog, Command, TenantCommand};
use kvkeep_protocol::{
    ConnectionId, TenantId, Time,
    key_spaces::{KEY_SPACE_PERIOD, KeySpace, KeySpaceStatus, MAX_KEY_SPACES, Matches},
};

use crate::{Master, role::Role};

/// A worker that has not been heard for this long is frozen, or reports to another master.
const FORGOTTEN_AFTER: Duration = KEY_SPACE_PERIOD.saturating_mul(3);
/// Each report makes those before it count less by one part in this many, so they fade over two minutes.
const FADING: u64 = 24;
/// A fleet in which no two workers agree would otherwise make a series of each.
const LISTED_OF_MODEL: usize = 8;
const LISTED_OF_TENANT: usize = 32;

#[derive(Default)]
pub(crate) struct KeySpaces {
    workers: BTreeMap<ConnectionId, Vec<Worker>>,
    now: Time,
    /// When the superseded ones are next worked out, and the soonest that a change among the workers may bring that about.
    review_at: Time,
    soonest_review: Time,
}

struct Worker {
    tenant: TenantId,
    key_space: KeySpace,
    recent: Matches,
    heard: Time,
}

impl Master {
    /// The primary logs a name when a connection first gives it, and again if it was forgotten before its key space held anything.
    pub(crate) fn heard_key_spaces(
        &mut self,
        connection: ConnectionId,
        tenant: TenantId,
        named: Vec<(KeySpace, Matches)>,
    ) {
        let (catalog, before) = (self.lookups.read(), self.key_spaces.workers.get(&connection));
        for (key_space, _) in named.iter().take(MAX_KEY_SPACES).filter(|_| matches!(self.role, Role::Primary(_))) {
            let is_new = before.into_iter().flatten().all(|it| it.key_space != *key_space);
            let tag = key_space.tag();
            if catalog.lacks_name(tenant, tag)
                && (is_new || catalog.key_space_bytes(tenant, tag) > 0 && catalog.has_room_for_name(tenant))
            {
                self.out.propose(&Command::Tenant(TenantCommand::NameKeySpace(tenant, key_space.clone())));
            }
        }
        self.key_spaces.add(connection, tenant, named);
    }

    /// A key space is superseded while it has no workers, and its model has some.
    pub(crate) fn review_key_spaces(&mut self, now: Time) {
        let (heard, catalog) = (&mut self.key_spaces, &*self.lookups.read());
        heard.tick(now);
        if !matches!(self.role, Role::Primary(_)) {
            // A new primary must first have heard every worker.
            (heard.review_at, heard.soonest_review) = (now + FORGOTTEN_AFTER, now + FORGOTTEN_AFTER);
            self.ranking.set_superseded(catalog, Default::default());
        } else if now >= heard.review_at {
            (heard.review_at, heard.soonest_review) = (now + FORGOTTEN_AFTER, now + Duration::from_secs(1));
            let mut in_use = BTreeMap::<_, (BTreeSet<_>, BTreeSet<_>)>::new();
            for Worker { tenant, key_space, .. } in heard.workers() {
                let (models, ids) = in_use.entry(*tenant).or_default();
                _ = (models.insert(&key_space.model), ids.insert(&key_space.id));
            }
            let superseded = in_use.iter().flat_map(|(&tenant, (models, ids))| {
                let left = catalog
                    .key_spaces(tenant)
                    .filter(|(it, bytes)| *bytes > 0 && models.contains(&it.model) && !ids.contains(&it.id));
                left.filter_map(move |(it, _)| Some((catalog.tenant_number(tenant)?, it.tag())))
            });
            self.ranking.set_superseded(catalog, superseded.collect());
        }
        self.ranking.walk_superseded(catalog);
    }
}

/// Gives a tenant's key spaces that are in use their bytes, and adds those that only hold objects, the largest first.
pub(super) fn with_stored(catalog: &Catalog, tenant: TenantId, mut listed: Vec<KeySpaceStatus>) -> Vec<KeySpaceStatus> {
    listed.iter_mut().for_each(|it| it.used = catalog.key_space_bytes(tenant, it.key_space.tag()));
    let is_unlisted = |name: &KeySpace| listed.iter().all(|it| it.key_space.id != name.id);
    let mut stored = Vec::from_iter(catalog.key_spaces(tenant).filter(|&(name, used)| used > 0 && is_unlisted(name)));
    stored.sort_by_key(|&(_, used)| Reverse(used));
    listed.extend(stored.into_iter().map(|(name, used)| KeySpaceStatus {
        key_space: name.clone(),
        workers: 0,
        recent: Matches::default(),
        of_model: 0,
        used,
    }));
    listed
}

impl KeySpaces {
    fn add(&mut self, connection: ConnectionId, tenant: TenantId, named: Vec<(KeySpace, Matches)>) {
        let before = self.workers.remove(&connection).unwrap_or_default();
        if !before.iter().map(|it| &it.key_space).eq(named.iter().map(|(key_space, _)| key_space)) {
            self.review_at = self.soonest_review;
        }
        let workers = named.into_iter().take(MAX_KEY_SPACES).map(|(key_space, matches)| {
            let earlier = before.iter().find(|it| it.key_space == key_space);
            let Matches { found, missed } = earlier.map(|it| it.recent).unwrap_or_default();
            let recent = Matches { found: found - found / FADING, missed: missed - missed / FADING }.plus(matches);
            Worker { tenant, key_space, recent, heard: self.now }
        });
        self.workers.insert(connection, workers.collect());
    }

    pub fn of(&self, connection: ConnectionId) -> Option<&KeySpace> {
        Some(&self.workers.get(&connection)?.first()?.key_space)
    }

    fn tick(&mut self, now: Time) {
        self.now = now;
    }

    pub fn closed(&mut self, connection: ConnectionId) {
        if self.workers.remove(&connection).is_some() {
            self.review_at = self.soonest_review;
        }
    }

    fn workers(&self) -> impl Iterator<Item = &Worker> {
        self.workers.values().flatten().filter(|it| self.now < it.heard + FORGOTTEN_AFTER)
    }

    /// The models with the most key spaces come first, and within a model those with the most workers.
    /// One that `is_stored` is listed past the bounds, or it would be shown with no workers.
    pub fn by_tenant(
        &self,
        is_stored: impl Fn(TenantId, &KeySpace) -> bool,
    ) -> BTreeMap<TenantId, Vec<KeySpaceStatus>> {
        let mut models = BTreeMap::<_, BTreeMap<&KeySpace, (u64, Matches)>>::new();
        for worker in self.workers() {
            let of_model = models.entry((worker.tenant, &worker.key_space.model)).or_default();
            let (workers, recent) = of_model.entry(&worker.key_space).or_default();
            (*workers, *recent) = (*workers + 1, recent.plus(worker.recent));
        }
        let mut models = Vec::from_iter(models);
        models.sort_by_key(|(_, key_spaces)| Reverse(key_spaces.len()));
        let mut tenants = BTreeMap::<_, Vec<_>>::new();
        for ((tenant, _), key_spaces) in models {
            let (listed, mut key_spaces) = (tenants.entry(tenant).or_default(), Vec::from_iter(key_spaces));
            key_spaces.sort_by_key(|&(_, (workers, _))| Reverse(workers));
            let room = LISTED_OF_MODEL.min(LISTED_OF_TENANT.saturating_sub(listed.len()));
            let chosen = key_spaces.iter().enumerate().filter(|(place, it)| *place < room || is_stored(tenant, it.0));
            for (_, &(key_space, (workers, recent))) in chosen {
                listed.push(KeySpaceStatus {
                    key_space: key_space.clone(),
                    workers,
                    recent,
                    of_model: key_spaces.len() as u64,
                    used: 0,
                });
            }
        }
        tenants
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_split_model_is_listed_first_within_the_bounds_until_its_workers_have_gone() {
        let (mut heard, tenant) = (KeySpaces::default(), TenantId::of("acme"));
        let mut add = |connection, model: &str, id: u64| {
            let key_space = KeySpace { model: model.into(), id: id.to_string() };
            heard.add(ConnectionId(connection), tenant, vec![(key_space, Matches { found: 3, missed: u64::MAX })]);
        };
        (0..100).for_each(|worker| add(worker, &format!("model {worker}"), 0));
        (100..600).for_each(|worker| add(worker, "split", worker.min(590)));
        let listed = &heard.by_tenant(|_, _| false)[&tenant];
        assert_eq!((listed.len(), listed.iter().filter(|it| it.of_model == 491).count()), (32, 8));
        assert_eq!((&*listed[0].key_space.id, listed[0].workers, listed[0].recent.found), ("590", 10, 30));

        (100..590).for_each(|worker| heard.closed(ConnectionId(worker)));
        assert!(heard.by_tenant(|_, _| false)[&tenant].iter().all(|it| it.of_model == 1));
        heard.tick(Time(FORGOTTEN_AFTER));
        assert!(heard.by_tenant(|_, _| false).is_empty());
    }
}
