//! The places for the connections of clients and nodes.
//!
//! A node that finds none takes that of the client which came last. One client is of less use than a node, whose objects all
//! the others need. A lender goes only after all other clients, and may itself take the place of one of its own tenant's.
//! Failing that, it takes one from the tenant that has the most. Any client can claim to lend, so that tenant must be left as many as its own.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::pending,
};

use kvkeep_protocol::TenantId;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, watch};

pub struct Places {
    free: Semaphore,
    clients: Mutex<Clients>,
}

/// A peer that has disks.
#[derive(Clone, Copy)]
pub enum Server {
    Node,
    Lender(TenantId),
}

/// Of two clients, the greater goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Lender(u64),
    Other(u64),
}

#[derive(Default)]
struct Clients {
    /// Each with its tenant. Dropping one tells its client to go.
    admitted: BTreeMap<Rank, (Option<TenantId>, watch::Sender<()>)>,
    by_tenant: BTreeSet<(Option<TenantId>, Rank)>,
    /// How many places each tenant has.
    counts: BTreeMap<TenantId, usize>,
    last_number: u64,
}

impl Clients {
    fn next_to_go_for(&self, server: Server) -> Option<Rank> {
        let Server::Lender(tenant) = server else { return self.admitted.keys().next_back().copied() };
        self.last_of(tenant).or_else(|| {
            let own = self.counts.get(&tenant).map_or(1, |count| count + 1);
            let larger = self.counts.iter().filter(|&(_, &count)| count > own);
            larger.filter_map(|(&other, count)| Some((count, self.last_of(other)?))).max().map(|(_, rank)| rank)
        })
    }

    /// Of those that lend nothing.
    fn last_of(&self, tenant: TenantId) -> Option<Rank> {
        let [first, last] = [0, u64::MAX].map(|number| (Some(tenant), Rank::Other(number)));
        self.by_tenant.range(first..=last).next_back().map(|&(_, rank)| rank)
    }

    fn remove(&mut self, rank: Rank) {
        if let Some((tenant, _)) = self.admitted.remove(&rank) {
            self.by_tenant.remove(&(tenant, rank));
            if let Some(tenant) = tenant
                && let Some(count @ 2..) = self.counts.remove(&tenant)
            {
                self.counts.insert(tenant, count - 1);
            }
        }
    }

    fn send_one_away_for(&mut self, server: Server) -> bool {
        self.next_to_go_for(server).map(|rank| self.remove(rank)).is_some()
    }
}

pub struct Place<'a> {
    places: &'a Places,
    _permit: SemaphorePermit<'a>,
    client: Option<(Rank, watch::Receiver<()>)>,
}

impl Places {
    pub fn new(count: usize) -> Self {
        Self { free: Semaphore::new(count), clients: Mutex::default() }
    }

    pub fn free(&self) -> usize {
        self.free.available_permits()
    }

    pub fn for_client(&self, tenant: Option<TenantId>) -> Option<Place<'_>> {
        let mut clients = self.clients.lock();
        Some(self.admit(&mut clients, self.free.try_acquire().ok()?, tenant, Rank::Other))
    }

    fn admit<'a>(
        &'a self,
        clients: &mut Clients,
        _permit: SemaphorePermit<'a>,
        tenant: Option<TenantId>,
        rank: fn(u64) -> Rank,
    ) -> Place<'a> {
        clients.last_number += 1;
        let (rank, (stay, told)) = (rank(clients.last_number), watch::channel(()));
        clients.admitted.insert(rank, (tenant, stay));
        clients.by_tenant.insert((tenant, rank));
        tenant.into_iter().for_each(|tenant| *clients.counts.entry(tenant).or_default() += 1);
        Place { places: self, _permit, client: Some((rank, told)) }
    }

    pub fn has_room_for(&self, server: Server) -> bool {
        self.free() > 0 || self.clients.lock().next_to_go_for(server).is_some()
    }

    pub async fn for_server(&self, server: Server) -> Option<Place<'_>> {
        let has_no_client = async {
            if self.clients.lock().send_one_away_for(server) {
                pending().await
            }
        };
        // It is in line before a client is told to go, so no other client can get that place.
        let _permit = tokio::select! {
            biased;
            permit = self.free.acquire() => permit.ok()?,
            () = has_no_client => return None,
        };
        Some(match server {
            Server::Node => Place { places: self, _permit, client: None },
            Server::Lender(tenant) => self.admit(&mut self.clients.lock(), _permit, Some(tenant), Rank::Lender),
        })
    }
}

impl Place<'_> {
    /// Ends when a server needs this place, which must then be dropped.
    pub fn needed(&self) -> impl Future<Output = ()> + use<> {
        let client = self.client.clone();
        async move {
            match client {
                Some((_, mut told)) => _ = told.changed().await,
                None => pending().await,
            }
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        if let Some((rank, _)) = self.client {
            self.places.clients.lock().remove(rank);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// B1611.
    #[tokio::test]
    async fn a_lender_takes_the_place_only_of_its_own_tenants_client_and_goes_last() {
        let (places, [own, other]) = (Places::new(2), ["own", "other"].map(TenantId::of));
        let [ours, theirs] = [own, other].map(|tenant| places.for_client(Some(tenant)).unwrap());
        let leave = async |place: Place<'_>| place.needed().await;
        let _lender = tokio::join!(places.for_server(Server::Lender(own)), leave(ours)).0.unwrap();
        assert!(!places.has_room_for(Server::Lender(own)) && places.for_server(Server::Lender(own)).await.is_none());
        assert!(places.clients.lock().next_to_go_for(Server::Node) == theirs.client.as_ref().map(|it| it.0));
        let _node = tokio::join!(places.for_server(Server::Node), leave(theirs)).0.unwrap();
        assert!(places.has_room_for(Server::Node));
    }

    /// B1611.
    #[tokio::test]
    async fn lenders_take_places_from_the_largest_tenant_until_their_own_has_as_many() {
        let (places, [own, small, large]) = (Places::new(7), ["own", "small", "large"].map(TenantId::of));
        let mut clients = Vec::from_iter((0..6).map(|_| places.for_client(Some(large)).unwrap()));
        let (_latest, mut lenders) = (places.for_client(Some(small)).unwrap(), Vec::new());
        let leave = async |place: Place<'_>| place.needed().await;
        while places.has_room_for(Server::Lender(own)) {
            let last = clients.pop().unwrap();
            assert!(places.clients.lock().next_to_go_for(Server::Lender(own)) == last.client.as_ref().map(|it| it.0));
            lenders.push(tokio::join!(places.for_server(Server::Lender(own)), leave(last)).0.unwrap());
        }
        assert_eq!((lenders.len(), clients.len()), (3, 3));
    }

    /// B1967.
    #[test]
    fn a_lender_does_not_take_another_tenants_only_place() {
        let places = Places::new(1);
        let _only = places.for_client(Some(TenantId::of("other"))).unwrap();
        assert!(!places.has_room_for(Server::Lender(TenantId::of("own"))));
    }

    /// B1835.
    #[test]
    fn a_lender_waits_for_no_client_that_has_already_left() {
        let (places, tenant) = (Places::new(2), TenantId::of("own"));
        let stays = places.for_client(Some(tenant)).unwrap();
        drop(places.for_client(Some(tenant)));
        assert!(places.clients.lock().next_to_go_for(Server::Lender(tenant)) == stays.client.as_ref().map(|it| it.0));
        drop(stays);
        let clients = places.clients.lock();
        assert!(clients.by_tenant.is_empty() && clients.counts.is_empty());
    }

    #[tokio::test]
    async fn a_node_takes_the_place_of_the_last_client_and_never_of_a_node() {
        let places = Places::new(3);
        let mut clients = vec![places.for_client(None).unwrap(), places.for_client(None).unwrap()];
        let mut nodes = vec![places.for_server(Server::Node).await.unwrap()];
        while let Some(last) = clients.pop() {
            assert!(places.has_room_for(Server::Node));
            let leave = async {
                last.needed().await;
                drop(last);
                assert!(places.for_client(None).is_none(), "a client that dials again does not pass the node");
            };
            nodes.push(tokio::join!(places.for_server(Server::Node), leave).0.unwrap());
            assert_eq!(places.clients.lock().admitted.len(), clients.len());
        }
        assert!(!places.has_room_for(Server::Node) && places.for_server(Server::Node).await.is_none());
    }
}
