//! Accepts connections, and gathers them into sessions. Each is a task, and holds no thread or buffer while it is idle.

use std::{
    collections::HashMap,
    future::poll_fn,
    io,
    net::Shutdown,
    os::fd::AsRawFd,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
    time::{Duration, Instant},
};

use kvkeep_host::{ParentOnly, is_shortage, open_file_limit};
use kvkeep_net::{Error, HANDSHAKE_TIMEOUT, Role};
use kvkeep_protocol::{Principal, data::ToNode, limits::TRANSFER_TICK};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    time::{sleep, timeout},
};

use crate::{
    handshake_turns,
    lane::{self, malformed},
    lane_threads::Spawner,
    session::{Session, SessionName},
    shared::Shared,
    turns::Turns,
};

/// Nine lanes for each of 7,000 clients.
const MAX_CONNECTIONS: usize = 65_536;
/// Past the limit, so many connections at once are given a moment to show that they are probes of the node's health.
const UNSORTED: usize = 16;
/// Near the limit of connections, a session that has been idle this long makes room for others.
const IDLE_WHEN_CROWDED: Duration = Duration::from_secs(10);
/// A server of only a local cache has this part of its worker's descriptors. The client has half, and the rest are the worker's own.
const WORKERS_PART: usize = 4;
/// A worker's server closes a session that has been idle this long, however few it has. A reader does so only at its next referral.
const IDLE_IN_WORKER: Duration = Duration::from_secs(20);

pub(crate) struct Connections {
    pub shared: Arc<Shared>,
    pub turns: Arc<Turns>,
    limit: usize,
    descriptors: usize,
    /// It serves a lent disk or a local cache, in a process that is not kvkeep's.
    is_in_worker: bool,
    count: AtomicUsize,
    sessions: Mutex<HashMap<SessionName, Arc<Session>>>,
}

impl Connections {
    pub fn new(shared: Arc<Shared>) -> Self {
        let (descriptors, is_in_worker) = (open_file_limit(), matches!(shared.endpoint.role(), Role::Tenant(_)));
        // A peer's reader can fall back on the node. A disk's reader has nowhere else to go.
        let share = if shared.volumes.places() == 0 {
            descriptors / WORKERS_PART
        } else {
            descriptors.saturating_sub((descriptors / 8).max(32))
        };
        let (turns, limit) = (Arc::new(Turns::new(&shared)), share.min(MAX_CONNECTIONS));
        Self { shared, turns, limit, descriptors, is_in_worker, count: AtomicUsize::new(0), sessions: Mutex::default() }
    }

    pub fn count(&self) -> usize {
        self.count.load(Relaxed)
    }

    /// Whether a worker's idle sessions must make way for this connection. They keep only an eighth of the descriptors, and none of
    /// the last quarter. The kernel gives out the lowest free descriptor, so its number shows that those below are taken.
    fn is_worker_crowded(&self, socket: &TcpStream) -> bool {
        self.is_in_worker
            && (self.count() >= self.descriptors / WORKERS_PART / 2
                || socket.as_raw_fd() as usize >= self.descriptors / 4 * 3)
    }

    fn close_longest_idle(&self) {
        let sessions = self.sessions.lock().unwrap();
        let open = sessions.values().filter(|session| !session.closed.is_cancelled());
        if let Some((_, session)) = open.filter_map(|session| Some((session.idle_since()?, session))).min() {
            session.closed.cancel();
        }
    }

    pub async fn keep_accepting(self: Arc<Self>, listener: ParentOnly<TcpListener>, threads: Spawner) {
        let unsorted = Arc::new(Semaphore::new(UNSORTED));
        loop {
            let accepted = accept(&listener).await;
            if accepted.as_ref().map_or_else(is_shortage, |socket| self.is_worker_crowded(socket)) {
                self.close_longest_idle();
            }
            match accepted {
                Ok(socket) if self.count() >= self.limit => match unsorted.clone().try_acquire_owned() {
                    Ok(place) => {
                        let (endpoint, (_, socket)) = (self.shared.endpoint.clone(), socket.into_parts());
                        tokio::spawn(async move { (endpoint.refuse_full_unless_web(socket).await, place) });
                    }
                    Err(_) => self.shared.endpoint.refuse_full(socket.into_parts().1),
                },
                Ok(socket) => {
                    self.count.fetch_add(1, Relaxed);
                    // The socket leaves this thread's runtime for that of the thread that serves it.
                    let (mut place, socket) = (Admitted(self.clone(), None), socket.try_map(TcpStream::into_std));
                    threads.spawn(async move {
                        match async { serve(&mut place, socket?.try_map(TcpStream::from_std)?).await }.await {
                            Err(Error::Io(error)) if error.kind() == io::ErrorKind::InvalidData => {
                                tracing::warn!(%error, "closing a connection that sent a bad request");
                            }
                            Err(error) => tracing::debug!(%error, "a connection ended"),
                            Ok(()) => {}
                        }
                    });
                }
                Err(error) => {
                    // Most likely out of descriptors. The peer stays in the backlog, and asking at once would spin.
                    tracing::warn!(%error, "could not accept a connection");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }

    pub async fn keep_ticking(self: Arc<Self>) {
        loop {
            sleep(TRANSFER_TICK).await;
            self.turns.tick(&self.shared);
            let (now, is_crowded) = (Instant::now(), self.count() >= self.limit - self.limit / 16);
            let sessions = self.sessions.lock().unwrap();
            self.shared.send_budgets.iter().for_each(|budget| budget.make_room(now, sessions.values()));
            for session in sessions.values() {
                let idle = session.tick(now);
                if idle >= IDLE_WHEN_CROWDED && is_crowded || idle >= IDLE_IN_WORKER && self.is_in_worker {
                    session.closed.cancel();
                }
            }
        }
    }
}

/// One connection's place, and its session once it has joined one. The session ends with any of its lanes.
struct Admitted(Arc<Connections>, Option<Arc<Session>>);

impl Drop for Admitted {
    fn drop(&mut self) {
        let connections = &self.0;
        connections.count.fetch_sub(1, Relaxed);
        let Some(session) = &self.1 else { return };
        session.close();
        let mut sessions = connections.sessions.lock().unwrap();
        if sessions.get(&session.name) == Some(session) {
            sessions.remove(&session.name);
        }
    }
}

/// A connection that a forked child may have kept is ended for both, and its peer dials again.
async fn accept(listener: &TcpListener) -> io::Result<ParentOnly<TcpStream>> {
    loop {
        let accepted = poll_fn(|context| {
            let accept = || match listener.poll_accept(context) {
                Poll::Ready(accepted) => Ok(accepted?.0),
                Poll::Pending => Err(io::ErrorKind::WouldBlock.into()),
            };
            match ParentOnly::open_once(accept) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => Poll::Pending,
                accepted => Poll::Ready(accepted),
            }
        });
        match accepted.await? {
            Ok(socket) => return Ok(socket),
            Err(shared) => _ = shared.try_map(TcpStream::into_std)?.shutdown(Shutdown::Both),
        }
    }
}

async fn serve(Admitted(connections, joined): &mut Admitted, socket: ParentOnly<TcpStream>) -> Result<(), Error> {
    let Connections { shared, turns, sessions, .. } = &**connections;
    timeout(HANDSHAKE_TIMEOUT, handshake_turns::wait(&socket)).await.map_err(io::Error::from)??;
    let mut lane = Box::pin(shared.endpoint.accept_marked_data(socket)).await?;
    let first = timeout(HANDSHAKE_TIMEOUT, lane.receiver.next()).await.map_err(io::Error::from)??;
    let ToNode::Join { session: number, lane: index } = first else {
        return Err(malformed("a lane began without joining").into());
    };
    let name = (if let Principal::Tenant(tenant) = lane.peer { Some(tenant) } else { None }, number);
    let new = || Arc::new(Session::new(shared.clone(), turns.clone(), name, lane.peer.clone()));
    let session = joined.insert(sessions.lock().unwrap().entry(name).or_insert_with(new).clone());
    Ok(lane::run(shared, session, &mut lane, index).await?)
}
