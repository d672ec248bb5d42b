//! Accepts connections, and after the handshake hands each to the threads that will serve it. So a storm of
//! handshakes delays no request.

use std::{convert::Infallible, future::pending, sync::Arc, time::Duration};

use kvkeep_net::Endpoint;
use kvkeep_protocol::{ConnectionId, Principal};
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore},
    time::sleep,
};

use crate::{
    connections::Connections,
    peers,
    places::{Place, Places, Server},
};

/// Connections beyond the limit that only masters and operators may keep, so that a full master stays in its group.
pub const SPARE_CONNECTIONS: usize = 32;

pub struct Listener {
    pub endpoint: Endpoint,
    pub peers: Arc<peers::Receiver>,
    pub connections: Arc<Connections>,
    pub io_runtime: Handle,
    /// Where other masters' connections are read.
    pub peer_runtime: Handle,
    pub places: Places,
}

impl Listener {
    pub async fn run(self, socket: TcpListener) -> Infallible {
        let sockets = Arc::new(Semaphore::new(self.places.free() + SPARE_CONNECTIONS));
        let listener = Arc::new(self);
        // Relayed messages name connections, and one that outlived a restart must not name another client's.
        let mut connection = ConnectionId(rand::random::<u64>() >> 1);
        loop {
            let permit = sockets.clone().acquire_owned().await.expect("it is never closed");
            match socket.accept().await {
                Ok((socket, _)) => {
                    connection.0 += 1;
                    tokio::spawn(listener.clone().handshake(connection, socket, permit));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }

    async fn handshake(
        self: Arc<Self>,
        connection: ConnectionId,
        socket: TcpStream,
        _descriptor: OwnedSemaphorePermit,
    ) {
        let (mut place, mut server) = (None, None);
        let has_room = |peer: &Principal, lends| {
            let has_room = match *peer {
                Principal::Master(_) | Principal::Operator => true,
                Principal::Node => self.places.has_room_for(*server.insert(Server::Node)),
                Principal::Tenant(tenant) if lends => self.places.has_room_for(*server.insert(Server::Lender(tenant))),
                Principal::Tenant(tenant) => {
                    place = self.places.for_client(Some(tenant));
                    place.is_some()
                }
            };
            if !has_room {
                turned_away();
            }
            has_room
        };
        let accepted = match self.endpoint.accept_link_if(socket, has_room).await {
            Ok(accepted) => accepted,
            Err(error) => return tracing::debug!(%error, "a handshake failed"),
        };
        if let Some(server) = server {
            let Some(taken) = self.places.for_server(server).await else { return turned_away() };
            place = Some(taken);
        }
        let needed = place.as_ref().map(Place::needed);
        let needed = async move {
            match needed {
                Some(needed) => needed.await,
                None => pending().await,
            }
            turned_away();
        };
        if accepted.wants_tunnel() {
            // It takes a second descriptor.
            let second = match server {
                Some(server) => self.places.for_server(server).await,
                None => self.places.for_client(None),
            };
            let Some(second) = second else { return turned_away() };
            return tokio::select! {
                Err(error) = accepted.tunnel(|master| self.peers.peers.knows(master)) => {
                    tracing::debug!(%connection, %error, "a tunnel ended");
                }
                () = needed => {}
                () = second.needed() => turned_away(),
            };
        }
        let served = match accepted.peer().clone() {
            Principal::Master(from) => self.peer_runtime.spawn(self.peers.clone().serve(connection, from, accepted)),
            _ => self.io_runtime.spawn(self.connections.clone().serve(connection, accepted, needed)),
        };
        if let Ok(Err(error)) = served.await {
            tracing::debug!(%connection, %error, "a connection ended");
        }
    }
}

fn turned_away() {
    static WARNED: std::sync::Once = std::sync::Once::new();
    WARNED
        .call_once(|| tracing::warn!("turning connections away: raise --max-connections, or the limit on open files"));
    metrics::counter!("kvkeep_master_refused_connections_total").increment(1);
}
