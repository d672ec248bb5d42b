//! The addresses of one name. A machine with several network cards has one for each.

use std::{
    io,
    net::SocketAddr,
    os::fd::{AsRawFd, RawFd},
    time::Duration,
};

use kvkeep_protocol::{Address, limits::TRANSFER_TICK};
use tokio::{net::TcpStream, time::sleep};

use crate::{
    Error,
    socket::{connect_any, in_time, is_resending, resolve},
};

/// Short enough for a node to reach its master by another way before it counts as silent.
const LOST_AFTER_TICKS: u32 = 4;
/// After the other addresses did not answer either.
const RETRY_OTHERS_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct Addresses {
    /// Those of the family that the resolver put first.
    preferred: Vec<SocketAddr>,
    /// The other family's usually belong to the same cards, so they are only a fallback.
    others: Vec<SocketAddr>,
}

impl Addresses {
    pub async fn of(name: &Address) -> Result<Self, Error> {
        in_time(async { Ok(Self::resolve(name).await?) }).await
    }

    pub(crate) async fn resolve(name: &Address) -> io::Result<Self> {
        Self::new(resolve(name).await?).ok_or(io::ErrorKind::AddrNotAvailable.into())
    }

    fn new(resolved: Vec<SocketAddr>) -> Option<Self> {
        let is_ipv4 = resolved.first()?.is_ipv4();
        let (mut preferred, others): (Vec<_>, _) = resolved.into_iter().partition(|it| it.is_ipv4() == is_ipv4);
        preferred.sort_unstable();
        preferred.dedup();
        Some(Self { preferred, others })
    }

    /// How many addresses share the traffic.
    pub fn count(&self) -> usize {
        self.preferred.len()
    }

    /// All of them, in the order in which the connection of this number should try them. Consecutive numbers begin at
    /// different addresses.
    pub fn in_turn(&self, number: usize) -> Vec<SocketAddr> {
        let (before, after) = self.preferred.split_at(number % self.count());
        [after, before, &self.others].concat()
    }

    /// The number of the first connection that begins at this address.
    pub fn turn_of(&self, address: SocketAddr) -> usize {
        self.preferred.iter().position(|it| *it == address).unwrap_or(0)
    }

    /// Those that share the traffic with this one.
    pub(crate) fn beside(&self, one: SocketAddr) -> Vec<SocketAddr> {
        self.preferred.iter().copied().filter(|it| *it != one && it.is_ipv4() == one.is_ipv4()).collect()
    }
}

/// What the kernel knows of the way to a connection's peer. It means nothing once the connection has closed.
pub struct NetworkPath {
    pub peer: SocketAddr,
    socket: RawFd,
}

impl NetworkPath {
    pub(crate) fn of(socket: &TcpStream) -> io::Result<Self> {
        Ok(Self { peer: socket.peer_addr()?, socket: socket.as_raw_fd() })
    }

    /// Whether the kernel is resending, and then gets no acknowledgement for [`LOST_AFTER_TICKS`]. It takes at least a tick.
    pub async fn proves_lost(&self) -> bool {
        for _ in 0..=LOST_AFTER_TICKS {
            sleep(TRANSFER_TICK).await;
            if !is_resending(self.socket) {
                return false;
            }
        }
        true
    }

    /// Ends once this path is lost, and one of the peer's other addresses takes a connection.
    pub(crate) async fn outlived_by(self, others: Vec<SocketAddr>) {
        loop {
            if self.proves_lost().await {
                if connect_any(&others).await.is_ok() && is_resending(self.socket) {
                    return;
                }
                sleep(RETRY_OTHERS_AFTER).await;
            }
        }
    }
}

#[test]
fn connections_take_turns_among_one_familys_addresses() {
    let [a, b, six] = ["10.0.0.1:1", "10.0.1.1:1", "[::1]:1"].map(|it| it.parse().unwrap());
    let addresses = Addresses::new(vec![b, six, a, b]).unwrap();
    assert_eq!(addresses.count(), 2);
    assert_eq!([0, 1, 2].map(|number| addresses.in_turn(number)), [[a, b, six], [b, a, six], [a, b, six]]);
}
