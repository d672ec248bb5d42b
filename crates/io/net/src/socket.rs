//! From an address or an accepted socket to an established connection, in bounded time.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    os::fd::{AsRawFd, RawFd},
    pin::{Pin, pin},
    thread,
    time::Duration,
};

use kvkeep_host::ParentOnly;
use kvkeep_protocol::{Address, Principal};
use socket2::{Domain, SockRef, Socket, Type};
use tokio::{
    net::TcpStream,
    sync::oneshot,
    time::{sleep, timeout},
};

use crate::{
    Endpoint, Error, HANDSHAKE_TIMEOUT,
    error::timed_out,
    handshake::{self, Established, Service, Target},
    stream::Stream,
};

/// Short, since the kernel's own retries back off, and would leave a healed partition unnoticed.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(900);
/// Linux resends a lost opening packet only after a second, so a dial tries again beside it.
const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// A name's next address is tried beside one that has not answered for this long.
const NEXT_ADDRESS_AFTER: Duration = Duration::from_millis(50);

impl Endpoint {
    /// Resolves the name afresh.
    pub(crate) async fn dial(&self, address: &Address, target: Target) -> Result<Established<Stream>, Error> {
        in_time(async { handshake::dial(self, connect(address).await?, target).await }).await
    }

    pub(crate) async fn accept(
        &self,
        socket: Stream,
        service: Service,
        has_room: impl FnOnce(&Principal, bool) -> bool,
    ) -> Result<Established<Stream>, Error> {
        make_prompt(&socket)?;
        in_time(async {
            let mut first = [0];
            socket.peek(&mut first).await?;
            if let Some(server) = self.web_server(first[0]) {
                let (_, socket) = socket.into_parts();
                server(socket.into_std()?);
                return Err(Error::Web);
            }
            handshake::accept(self, socket, service, has_room).await
        })
        .await
    }
}

pub(crate) async fn in_time<T>(handshake: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    // Boxed, or every link's task would keep the handshake's kilobytes for life.
    timeout(HANDSHAKE_TIMEOUT, Box::pin(handshake)).await.map_err(|_| timed_out("the handshake took too long"))?
}

pub(crate) async fn connect(address: &Address) -> io::Result<Stream> {
    connect_any(&resolve(address).await?).await
}

/// Prefers the earlier candidates. If none can be reached, the error is the last one's.
pub(crate) fn connect_any(candidates: &[SocketAddr]) -> Pin<Box<dyn Future<Output = io::Result<Stream>> + Send + '_>> {
    Box::pin(async move {
        let (mut first, mut rest) = match candidates {
            [] => return Err(io::ErrorKind::AddrNotAvailable.into()),
            [only] => return connect_to(*only).await,
            [first, rest @ ..] => (pin!(connect_to(*first)), connect_any(rest)),
        };
        let of_first = match timeout(NEXT_ADDRESS_AFTER, &mut first).await {
            Ok(of_first) => of_first,
            Err(_) => tokio::select! {
                biased;
                of_first = &mut first => of_first,
                of_rest = &mut rest => return if of_rest.is_ok() { of_rest } else { first.await.or(of_rest) },
            },
        };
        if of_first.is_ok() { of_first } else { rest.await }
    })
}

async fn connect_to(address: SocketAddr) -> io::Result<Stream> {
    let socket = timeout(CONNECT_TIMEOUT, first_to_connect(address)).await;
    let socket = socket.map_err(|_| timed_out("the host did not answer"))??;
    // Redialling a free local port can pick that very port as the source, and would keep its owner from it.
    if socket.local_addr()? == address {
        SockRef::from(&*socket).set_linger(Some(Duration::ZERO))?;
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    make_prompt(&socket).map(|()| socket)
}

/// Tokio's own lookup panics or waits for ever if the system refuses it a thread. Here that fails one dial.
pub(crate) async fn resolve(address: &Address) -> io::Result<Vec<SocketAddr>> {
    if let Ok(numeric) = address.as_str().parse() {
        return Ok(vec![numeric]);
    }
    let (name_sender, name) = oneshot::channel::<Address>();
    let (sender, resolved) = oneshot::channel();
    let look_up = move || {
        if let Ok(name) = name.blocking_recv() {
            drop(sender.send(name.as_str().to_socket_addrs().map(Vec::from_iter)));
        }
    };
    // Dropping the handle detaches the thread, and glibc can crash if the thread ends at that moment. So it gets its work after.
    drop(thread::Builder::new().name("kvkeep-resolve".into()).spawn(look_up)?);
    drop(name_sender.send(address.clone()));
    resolved.await.map_err(io::Error::other)?
}

async fn first_to_connect(address: SocketAddr) -> io::Result<Stream> {
    let after = async |delay| {
        sleep(delay).await;
        connect_once(address).await
    };
    tokio::select! {
        biased;
        first = connect_once(address) => first,
        second = after(REDIAL_AFTER) => second,
        third = after(5 * REDIAL_AFTER) => third,
    }
}

async fn connect_once(address: SocketAddr) -> io::Result<Stream> {
    let socket = ParentOnly::open(|| Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None))?;
    choose_congestion_control(&socket, address);
    if let Err(error) = socket.connect(&address.into())
        && error.raw_os_error() != Some(libc::EINPROGRESS)
    {
        return Err(error);
    }
    let socket = Stream(socket.try_map(|socket| TcpStream::from_std(socket.into()))?);
    socket.writable().await?;
    socket.take_error()?.map_or(Ok(socket), Err)
}

/// Keeps the host's choice, unless that is BBR. Where many short transfers meet at a worker's link, BBR has a twentieth of its
/// packets resent, and Reno a hundredth: see `journal/catching-up.md`. A route's own choice stands.
pub(crate) fn choose_congestion_control(socket: &Socket, address: SocketAddr) {
    if address.ip().to_canonical().is_loopback() || socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        avoid_pacing(socket);
    }
}

/// With no network in between, a congestion control that paces only adds stalls and timers. Every user may choose Reno.
/// Call it before the socket connects or listens if possible: once BBR has started a socket's pacing timer, it runs for good.
pub(crate) fn avoid_pacing(socket: &socket2::Socket) {
    let _ = socket.set_tcp_congestion(b"reno");
}

/// Sends small messages at once, and resends a lost packet after 50 ms rather than Linux's least of 200, which alone
/// makes a load late. That is still longer than the 40 ms for which a peer may delay an acknowledgement. Kernels before
/// 6.15 keep the host's setting.
fn make_prompt(socket: &TcpStream) -> io::Result<()> {
    const TCP_RTO_MIN_US: libc::c_int = 45;
    set_option(socket, libc::IPPROTO_TCP, TCP_RTO_MIN_US, 50_000);
    socket.set_nodelay(true)
}

/// For options that `socket2` lacks. A kernel that refuses one goes on without it.
#[allow(unsafe_code)]
pub(crate) fn set_option(socket: &TcpStream, level: libc::c_int, name: libc::c_int, value: libc::c_int) {
    let length = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the descriptor is borrowed, and `value` is `length` bytes that outlive the call.
    unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const value).cast(), length) };
}

/// Whether the kernel has resent a packet, or probed, since the last acknowledgement. A peer that is only slow to read still
/// acknowledges both.
#[allow(unsafe_code)]
pub(crate) fn is_resending(socket: RawFd) -> bool {
    // The kernel gives as much of `struct tcp_info` as there is room for.
    let mut info = [0_u8; 4];
    let mut length = size_of_val(&info) as libc::socklen_t;
    // SAFETY: `info` is `length` bytes that outlive the call.
    unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast(), &mut length) };
    let [_state, _congestion_state, retransmits, probes] = info;
    retransmits > 0 || probes > 0
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    /// A forked child would keep another test's listener open.
    static NO_FORK: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

    #[test]
    fn only_bbr_is_replaced_between_machines() {
        for (of_host, chosen) in [("bbr", "reno"), ("cubic", "cubic"), ("reno", "reno")] {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            // A host may lack the first two.
            if socket.set_tcp_congestion(of_host.as_bytes()).is_ok() {
                choose_congestion_control(&socket, "0.0.0.0:1".parse().unwrap());
                assert!(socket.tcp_congestion().unwrap().starts_with(chosen.as_bytes()), "{of_host}");
            }
        }
    }

    /// A listener whose queue is full drops opening packets, as a lossy network would.
    async fn full_listener() -> (TcpListener, Address, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        SockRef::from(&listener).listen(0).unwrap();
        let address = listener.local_addr().unwrap();
        (listener, address.to_string().parse().unwrap(), TcpStream::connect(address).await.unwrap())
    }

    #[tokio::test]
    async fn an_unanswered_dial_times_out_and_a_refused_one_says_so() {
        let _alone = NO_FORK.lock().await;
        let (listener, address, _queued) = full_listener().await;
        assert_eq!(connect(&address).await.unwrap_err().kind(), io::ErrorKind::TimedOut);
        drop(listener);
        assert_eq!(connect(&address).await.unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
    }

    #[tokio::test]
    async fn a_dial_passes_over_addresses_that_refuse_or_do_not_answer() {
        let _alone = NO_FORK.lock().await;
        let ((silent, _, _queued), open) = (full_listener().await, TcpListener::bind("127.0.0.1:0").unwrap());
        let refusing = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let candidates = [silent.local_addr().unwrap(), refusing, open.local_addr().unwrap()];
        assert_eq!(connect_any(&candidates).await.unwrap().peer_addr().unwrap(), candidates[2]);
    }

    /// Whether a child that is forked now has a connection to that port.
    #[allow(unsafe_code)]
    fn child_is_connected_to(port: u16) -> bool {
        // SAFETY: the child only makes system calls, on memory that outlives them, and is waited for.
        unsafe {
            let leads_there = |descriptor| {
                let mut peer: libc::sockaddr_in = std::mem::zeroed();
                let mut length = size_of_val(&peer) as libc::socklen_t;
                libc::getpeername(descriptor, (&raw mut peer).cast(), &mut length) == 0 && peer.sin_port == port.to_be()
            };
            let child = libc::fork();
            if child == 0 {
                libc::_exit((0..1024).any(leads_there).into());
            }
            let mut status = 0;
            assert!(child > 0 && libc::waitpid(child, &mut status, 0) == child);
            status != 0
        }
    }

    #[tokio::test]
    async fn no_fork_during_a_dial_keeps_the_connection() {
        let _alone = NO_FORK.lock().await;
        for _ in 0..20 {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let address = listener.local_addr().unwrap();
            let forks = thread::spawn(move || (0..5).any(|_| child_is_connected_to(address.port())));
            let mut open = Vec::new();
            while !forks.is_finished() && open.len() < 100 {
                open.push(connect_once(address).await.unwrap());
            }
            assert!(!forks.join().unwrap());
        }
    }

    #[tokio::test]
    async fn a_dial_outlives_lost_opening_packets() {
        let (listener, address, _queued) = full_listener().await;
        let (dialled, _) = tokio::join!(connect(&address), async {
            sleep(REDIAL_AFTER * 2).await;
            listener.accept().unwrap()
        });
        assert_eq!(dialled.unwrap().peer_addr().unwrap(), listener.local_addr().unwrap());
    }
}
