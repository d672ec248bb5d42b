//! Tells a peer that has stopped reading from a full network or a busy sender. Each of them leaves a transfer standing still.

use std::os::fd::{AsRawFd, RawFd};

/// Fields of Linux's `tcp_info`, counted in words. A kernel before 5.4 leaves the last at zero.
const SEGMENT_BYTES: usize = 4;
const UNACKNOWLEDGED: usize = 6;
const UNSENT_BYTES: usize = 36;
const PEERS_WINDOW: usize = 57;

/// Of one socket. It means nothing once that has been closed.
#[derive(Clone, Copy)]
pub struct Delivery(RawFd);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Standstill {
    /// The peer's host has acknowledged all that it has room for.
    PeerIsFull,
    /// It has acknowledged everything, and nothing of its own waits to be read.
    AllDelivered,
}

impl Delivery {
    pub fn of(socket: &impl AsRawFd) -> Self {
        Self(socket.as_raw_fd())
    }

    /// `None` if the next step is the network's, or this process's.
    #[allow(unsafe_code)]
    pub fn standstill(self) -> Option<Standstill> {
        let (mut info, mut unread) = ([0_u32; PEERS_WINDOW + 1], 0 as libc::c_int);
        let mut length = size_of_val(&info) as libc::socklen_t;
        // SAFETY: the kernel writes at most `length` bytes, and then one `int`. All of them outlive the calls.
        let is_known = unsafe {
            libc::getsockopt(self.0, libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast(), &mut length) == 0
                && libc::ioctl(self.0, libc::FIONREAD, &mut unread) == 0
        };
        match info[UNSENT_BYTES] {
            _ if !is_known || info[UNACKNOWLEDGED] > 0 || unread > 0 => None,
            0 => Some(Standstill::AllDelivered),
            _ => (info[PEERS_WINDOW] < info[SEGMENT_BYTES]).then_some(Standstill::PeerIsFull),
        }
    }
}

#[test]
fn a_peer_that_reads_nothing_is_seen_to_be_full_until_it_speaks() {
    use std::{io::Write, net, time};

    let listener = net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut peer = net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (mut socket, _) = listener.accept().unwrap();
    socket.set_nonblocking(true).unwrap();
    let (delivery, began) = (Delivery::of(&socket), time::Instant::now());
    assert_eq!(delivery.standstill(), Some(Standstill::AllDelivered));
    for awaited in [Some(Standstill::PeerIsFull), None] {
        while delivery.standstill() != awaited {
            assert!(began.elapsed().as_secs() < 60, "it never came to {awaited:?}");
            _ = socket.write(&[0; 1 << 16]);
        }
        peer.write_all(b"end").unwrap();
    }
}
