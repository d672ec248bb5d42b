//! The places for the connections of clients and nodes.
//!
//! A node that finds none takes that of the client which came last. One client is of less use than a node, whose objects all
//! the others need.

use std::{collections::BTreeMap, future::pending};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, watch};

pub struct Places {
    free: Semaphore,
    clients: Mutex<Clients>,
}

#[derive(Default)]
struct Clients {
    /// In the order of their coming. Dropping one tells its client to go.
    admitted: BTreeMap<u64, watch::Sender<()>>,
    last_number: u64,
}

pub struct Place<'a> {
    places: &'a Places,
    _permit: SemaphorePermit<'a>,
    client: Option<(u64, watch::Receiver<()>)>,
}

impl Places {
    pub fn new(count: usize) -> Self {
        Self { free: Semaphore::new(count), clients: Mutex::default() }
    }

    pub fn free(&self) -> usize {
        self.free.available_permits()
    }

    pub fn for_client(&self) -> Option<Place<'_>> {
        let mut clients = self.clients.lock();
        let (_permit, (stay, told)) = (self.free.try_acquire().ok()?, watch::channel(()));
        clients.last_number += 1;
        let number = clients.last_number;
        clients.admitted.insert(number, stay);
        Some(Place { places: self, _permit, client: Some((number, told)) })
    }

    /// False only if nodes have every place.
    pub fn has_room_for_node(&self) -> bool {
        self.free() > 0 || !self.clients.lock().admitted.is_empty()
    }

    pub async fn for_node(&self) -> Option<Place<'_>> {
        let has_no_client = async {
            if self.clients.lock().admitted.pop_last().is_some() {
                pending().await
            }
        };
        // The node is in line before a client is told to go, so no other client can get that place.
        tokio::select! {
            biased;
            permit = self.free.acquire() => Some(Place { places: self, _permit: permit.ok()?, client: None }),
            () = has_no_client => None,
        }
    }
}

impl Place<'_> {
    /// Ends when a node needs this place, which must then be dropped.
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
        if let Some((number, _)) = &self.client {
            self.places.clients.lock().admitted.remove(number);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_node_takes_the_place_of_the_last_client_and_never_of_a_node() {
        let places = Places::new(3);
        let mut clients = vec![places.for_client().unwrap(), places.for_client().unwrap()];
        let mut nodes = vec![places.for_node().await.unwrap()];
        while let Some(last) = clients.pop() {
            assert!(places.has_room_for_node());
            let leave = async {
                last.needed().await;
                drop(last);
                assert!(places.for_client().is_none(), "a client that dials again does not pass the node");
            };
            nodes.push(tokio::join!(places.for_node(), leave).0.unwrap());
            assert_eq!(places.clients.lock().admitted.len(), clients.len());
        }
        assert!(!places.has_room_for_node() && places.for_node().await.is_none());
    }
}
