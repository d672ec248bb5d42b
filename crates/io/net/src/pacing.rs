//! Which of a node's lanes are paced, on a host whose congestion control is BBR.
//!
//! BBR sets a timer for each 64 KiB of a socket, which can double the CPU that sending takes. But it also keeps a full link's
//! queue short. So a session's first lane keeps BBR. Its further lanes, which it earns only while each carries 400 MB/s, use Reno,
//! which every user may choose. A route's own choice stands.

use socket2::SockRef;
use tokio::net::TcpListener;

use crate::{Lane, lane::is_within_machine, socket::avoid_pacing};

/// The name of the host's congestion control, if that paces.
pub struct Pacing(Option<Vec<u8>>);

impl Pacing {
    /// Has this listener's sockets begin unpaced, since pacing can be turned on later but never off.
    pub fn put_off(listener: &TcpListener) -> Self {
        let listener = SockRef::from(listener);
        let paced = listener.tcp_congestion().ok().filter(|name| name.starts_with(b"bbr"));
        Self(paced.inspect(|_| avoid_pacing(&listener)))
    }

    pub fn turn_on(&self, lane: &Lane) {
        let socket = SockRef::from(lane.sender.socket());
        if let Some(name) = &self.0 && std::env::var("X_CC").is_err()
            && socket.tcp_congestion().is_ok_and(|present| present.starts_with(b"reno"))
            && !is_within_machine(lane.sender.socket()).unwrap_or(true)
        {
            _ = socket.set_tcp_congestion(name);
        }
    }
}
