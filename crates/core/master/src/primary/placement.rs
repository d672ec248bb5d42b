//! Which namespace takes a copy. Nodes come first: a lent disk leaves with its worker, so it takes other clients' puts
//! only when no node can.

use std::{collections::BTreeMap, mem};

use kvkeep_catalog::{Catalog, Mounted, NamespaceNumber, Place};
use kvkeep_namespace::{Namespaces, Serving, Visibility};
use kvkeep_protocol::{
    NamespaceId, TenantId,
    data::GrantKey,
    mount::Health,
    objects::{NoRoom, Reserved},
    probe,
};
use kvkeep_space::{Candidate, Placement};

use super::Primary;
use crate::turn::Turn;

/// One draw over the nodes' disks, and one for each tenant's lent disks.
#[derive(Default)]
pub(super) struct Placements(Option<BTreeMap<Option<TenantId>, Placement<NamespaceNumber>>>);

impl Placements {
    pub fn invalidate(&mut self) {
        self.0 = None;
    }

    fn current(
        &mut self,
        namespaces: &Namespaces,
        catalog: &Catalog,
    ) -> &BTreeMap<Option<TenantId>, Placement<NamespaceNumber>> {
        self.0.get_or_insert_with(|| {
            let mut pools = BTreeMap::<_, Vec<_>>::new();
            for (id, namespace) in namespaces.iter() {
                let mounted = &catalog.namespace(id).mounted;
                if let Some(serving) = namespace.writable(mounted) {
                    let (capacity_bytes, free_bytes) = (mounted.disk.geometry.data.length, serving.free_bytes());
                    pools.entry(mounted.owner).or_default().push(Candidate { id, capacity_bytes, free_bytes });
                }
            }
            pools.into_iter().map(|(owner, pool)| (owner, Placement::new(pool))).collect()
        })
    }
}

pub(super) struct Need<'a> {
    pub tenant: TenantId,
    pub bytes: u64,
    /// The object's other copies. This one goes to another host.
    pub beside: &'a [NamespaceNumber],
    /// Passed over, unless there is nowhere else.
    pub avoid: &'a [NamespaceId],
    /// Waited for, unless it has failed.
    pub own_disk: Option<NamespaceId>,
    /// Taken if it has room now.
    pub preferred: Option<NamespaceNumber>,
}

pub(super) enum Unplaced {
    Later,
    Never(NoRoom),
}

impl From<Unplaced> for Reserved {
    fn from(unplaced: Unplaced) -> Self {
        match unplaced {
            Unplaced::Later => Self::Later,
            Unplaced::Never(why) => Self::Refused(why),
        }
    }
}

impl Need<'_> {
    fn suits<'a>(&self, namespaces: &'a Namespaces, catalog: &Catalog, number: NamespaceNumber) -> Option<&'a Serving> {
        let namespace = namespaces.get(number)?;
        let mounted = &catalog.namespace(number).mounted;
        namespace.writable(mounted).filter(|_| self.allows(catalog, mounted) && !self.avoid.contains(&mounted.id))
    }

    fn allows(&self, catalog: &Catalog, mounted: &Mounted) -> bool {
        let apart = |&other: &NamespaceNumber| catalog.namespace(other).mounted.disk.host != mounted.disk.host;
        let fits =
            self.bytes <= mounted.disk.geometry.data.length && mounted.owner.is_none_or(|owner| owner == self.tenant);
        fits && self.beside.iter().all(apart)
    }

    fn has_room(&self, namespaces: &Namespaces, catalog: &Catalog, number: NamespaceNumber) -> bool {
        self.suits(namespaces, catalog, number)
            .is_some_and(|serving| serving.can_allocate(catalog.namespace(number), self.bytes))
    }
}

impl Primary {
    /// A namespace with room for the copy now. If all are full, one starts to evict for it.
    pub(super) fn choose(&mut self, turn: &mut Turn, need: &Need) -> Result<NamespaceNumber, Unplaced> {
        let number = match self.own_disk(turn.catalog, need)? {
            Some(own) => own,
            None => match self.draw(turn, need).or_else(|| self.draw(turn, &Need { avoid: &[], ..*need })) {
                Some(number) => number,
                None => return Err(self.why_nowhere(turn.catalog, need)),
            },
        };
        let serving = self.namespaces.serving(number).expect("it suits");
        if !mem::replace(&mut self.evictions.room(number).awaits_review, true) {
            self.evictions.review(number);
        }
        if serving.can_allocate(turn.catalog.namespace(number), need.bytes) {
            return Ok(number);
        }
        probe::reached("master: a put waited for an eviction");
        self.evictions.room(number).waiting_bytes += need.bytes;
        Err(Unplaced::Later)
    }

    fn own_disk(&self, catalog: &Catalog, need: &Need) -> Result<Option<NamespaceNumber>, Unplaced> {
        let Some(id) = need.own_disk.filter(|id| !need.avoid.contains(id)) else { return Ok(None) };
        let Some(number) = catalog.namespace_number(id) else {
            return if self.mounts.is_ahead(id) { Ok(None) } else { Err(Unplaced::Later) };
        };
        let namespace = &self.namespaces[number];
        let mounting = namespace.silent || namespace.serving().is_none();
        if mounting && namespace.health == Health::Good && !self.mounts.is_ahead(id) {
            return Err(Unplaced::Later);
        }
        Ok(need.suits(&self.namespaces, catalog, number).map(|_| number))
    }

    pub(super) fn draw(&mut self, turn: &mut Turn, need: &Need) -> Option<NamespaceNumber> {
        let (namespaces, catalog, rng) = (&self.namespaces, turn.catalog, &mut turn.out.rng);
        let (strain, has_room) = (&self.strain, |number| need.has_room(namespaces, catalog, number));
        let suits = |number| need.suits(namespaces, catalog, number).is_some();
        if let Some(preferred) = need.preferred.filter(|&number| has_room(number) && !strain.is_strained(number)) {
            return Some(preferred);
        }
        let pools = self.placements.current(namespaces, catalog);
        [None, Some(need.tenant)].iter().filter_map(|owner| pools.get(owner)).find_map(|pool| {
            let mut among = |allowed: &dyn Fn(NamespaceNumber) -> bool| {
                pool.draw_where(rng, |number| allowed(number) && has_room(number))
                    .or_else(|| pool.draw_where(rng, |number| allowed(number) && suits(number)))
            };
            let at_ease = strain.is_anywhere().then(|| among(&|number| !strain.is_strained(number)));
            at_ease.flatten().or_else(|| among(&|_| true))
        })
    }

    fn why_nowhere(&self, catalog: &Catalog, need: &Need) -> Unplaced {
        let opening = self.namespaces.iter().any(|(_, namespace)| matches!(namespace.visibility(), Visibility::Soon));
        // A node that is restarting, or only starved of CPU or I/O, is usually back within the put's deadline.
        let returning = self.namespaces.iter().any(|(number, namespace)| {
            let mounted = &catalog.namespace(number).mounted;
            let is_away = namespace.silent || namespace.health == Health::Stalled;
            is_away && !mounted.is_dormant() && !mounted.draining && need.allows(catalog, mounted)
        });
        let any_size = Need { bytes: 0, avoid: &[], ..*need };
        if opening || returning || catalog.namespaces().len() == 0 {
            Unplaced::Later
        } else if self.namespaces.iter().any(|(number, _)| any_size.suits(&self.namespaces, catalog, number).is_some())
        {
            Unplaced::Never(NoRoom::LargerThanDisks)
        } else {
            Unplaced::Never(NoRoom::TooFewHosts)
        }
    }

    /// Allocates in a namespace that [`Primary::choose`] has just given, and gives the key to seal the grant with.
    pub(super) fn hold(&mut self, catalog: &Catalog, home: NamespaceNumber, bytes: u64) -> (Place, GrantKey) {
        let (logged, serving) = (catalog.namespace(home), self.namespaces.serving(home).expect("it was chosen"));
        let place = serving.allocate(logged, bytes).expect("it has room");
        self.evictions.granted += 1;
        self.evictions.room(home).headroom.saw_put(bytes);
        (place, serving.key())
    }
}
