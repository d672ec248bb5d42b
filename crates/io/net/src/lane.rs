//! One connection between a client and a node. An idle one holds a few kilobytes.
//!
//! After the handshake it is a stream of records: a `u32` length, that many bytes, and with credentials a tag. Frames and
//! small bodies share records. A large body has its own, and goes between the socket and its buffer with no other copy.
//! After any error, or a call that was dropped unfinished, a lane is of no more use.

use std::{
    hash::{BuildHasher, RandomState},
    io::{self, IoSlice, IoSliceMut},
    mem,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use kvkeep_host::ClosedInChild;
use kvkeep_host::ParentOnly;
use kvkeep_protocol::{
    Address, Principal, TenantId,
    frame::{self, PREFIX_BYTES},
    limits::{BULK_BYTES, CHUNK_BYTES},
    wire::Wire,
};
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncWriteExt, Interest},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    task::{coop::consume_budget, yield_now},
    time::timeout,
};
use tokio_rustls::TlsStream;
use tokio_util::either::Either;

use crate::{
    Addresses, Endpoint, Error, NetworkPath, Rejection, Scratch,
    cipher::{Cipher, TAG_BYTES},
    decoder::Decoder,
    error::{bad_frame, timed_out},
    handshake::{self, Established, Service, Target},
    socket::{avoid_pacing, connect_any, in_time, set_option},
    stream::{Stream, send_vectored},
    trust::Trust,
};

/// A request to write 256 blocks in 64 extents is under 6 KiB.
const MAX_FRAME_BYTES: usize = 8192;
/// A shared record is sent once it holds [`BULK_BYTES`], and nothing that long is added to one.
const MAX_SHARED_BYTES: usize = 2 * BULK_BYTES as usize;
/// Read beyond what is wanted, so that the next header takes no system call.
const LOOKAHEAD_BYTES: usize = 2048;
/// A peer that takes this long over one frame or chunk, sending or reading, loses its connection.
const STALL_LIMIT: Duration = Duration::from_secs(10);
/// About half a millisecond of work, for which the thread's other lanes wait. Yielding after every chunk costs a tenth
/// of a client's CPU, since it wakes another thread.
const TURN_BYTES: usize = 1 << 20;
/// How long a lane sleeps through the first parts of a chunk. Any longer, and a slow peer would seem silent.
const LONGEST_GATHERING: Duration = Duration::from_millis(40);
/// Finds peers whose machine has gone without a word, and keeps firewalls from forgetting an idle lane.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new().with_time(Duration::from_secs(60));

pub struct Lane {
    pub peer: Principal,
    pub sender: LaneSender,
    pub receiver: LaneReceiver,
    pub path: NetworkPath,
}

impl Endpoint {
    /// Dials the holder of `tenant`'s objects, which must be a node or a lender of that tenant.
    pub async fn connect_data(&self, address: &Address, tenant: TenantId) -> Result<Lane, Error> {
        let any_turn = RandomState::new().hash_one(()) as usize;
        self.connect_data_at(&Addresses::of(address).await?.in_turn(any_turn), tenant, || ()).await
    }

    /// The same, at the first candidate that answers. Calls `on_accepted` once the node's machine has taken the connection,
    /// before the node itself has said anything.
    pub async fn connect_data_at(
        &self,
        candidates: &[SocketAddr],
        tenant: TenantId,
        on_accepted: impl FnOnce(),
    ) -> Result<Lane, Error> {
        let established = in_time(async {
            let socket = connect_any(candidates).await?;
            on_accepted();
            handshake::dial(self, socket, Target::Data(tenant)).await
        });
        Ok(Lane::new(established.await?)?)
    }

    /// The peer is a tenant or a node, and a lender admits no other tenant. Receive before sending.
    pub async fn accept_data(&self, socket: TcpStream) -> Result<Lane, Error> {
        self.accept_marked_data(ParentOnly::new(socket)?).await
    }

    /// The same, for a socket that forked children already close.
    pub async fn accept_marked_data(&self, socket: ParentOnly<TcpStream>) -> Result<Lane, Error> {
        Ok(Lane::new(self.accept(Stream(socket), Service::Data, |_, _| true).await?)?)
    }

    /// Tells a peer that has just been accepted that there is no room for it.
    pub fn refuse_full(&self, socket: TcpStream) {
        handshake::count(&Rejection::Full);
        // Best effort: a peer that misses the reason still sees the connection close.
        let _ = SockRef::from(&socket).send_with_flags(&handshake::preamble(handshake::FULL), libc::MSG_NOSIGNAL);
    }
}

impl Lane {
    /// No TLS record can be in flight, since the listener speaks last in the handshake and then waits.
    fn new(Established { transport, peer, plaintext_bodies, trust, .. }: Established<Stream>) -> io::Result<Self> {
        let (socket, [sealing, opening]) = match transport {
            Either::Left(socket) => (socket, [None, None]),
            Either::Right(tls) => {
                let ciphers = Cipher::pair(&tls).map(|cipher| (!plaintext_bodies).then_some(cipher));
                match *tls {
                    TlsStream::Client(tls) => (tls.into_inner().0, ciphers),
                    TlsStream::Server(tls) => (tls.into_inner().0, ciphers),
                }
            }
        };
        tune(&socket)?;
        let path = NetworkPath::of(&socket)?;
        let (mark, socket) = socket.into_parts();
        let mark = Arc::new(mark);
        let (reading, writing) = socket.into_split();
        let input = Input {
            _mark: mark.clone(),
            socket: reading,
            ahead: Vec::new(),
            used: 0,
            low_water: 1,
            heard: Arc::default(),
        };
        Ok(Self {
            peer,
            path,
            sender: LaneSender {
                _mark: mark,
                socket: writing,
                turn: Turn::default(),
                cipher: sealing,
                sealed: None,
                shared: Vec::new(),
            },
            receiver: LaneReceiver {
                decoder: Decoder::default(),
                input,
                turn: Turn::default(),
                cipher: opening,
                shared: Vec::new(),
                used: 0,
                trust,
            },
        })
    }
}

fn tune(socket: &TcpStream) -> io::Result<()> {
    // What waits in the kernel can't be put in order or withdrawn, so little may.
    set_option(socket, libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT, CHUNK_BYTES as libc::c_int);
    if is_within_machine(socket)? {
        avoid_pacing(&SockRef::from(socket));
    }
    SockRef::from(socket).set_tcp_keepalive(&KEEPALIVE)
}

fn is_within_machine(socket: &TcpStream) -> io::Result<bool> {
    let (local, peer) = (socket.local_addr()?.ip(), socket.peer_addr()?.ip());
    Ok(peer == local || peer.to_canonical().is_loopback())
}

async fn unless_stalled<T>(step: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(STALL_LIMIT, step).await.map_err(|_| timed_out("the peer stalled"))?
}

/// The bytes that one direction has moved since it last let the other direction, and other lanes, run.
#[derive(Default)]
struct Turn(usize);

impl Turn {
    async fn yield_if_over(&mut self) {
        if self.0 >= TURN_BYTES {
            self.0 = 0;
            yield_now().await;
        }
    }
}

pub struct LaneSender {
    // Dropped before the socket.
    _mark: Arc<ClosedInChild>,
    socket: OwnedWriteHalf,
    turn: Turn,
    cipher: Option<Cipher>,
    /// The record that frames and small bodies are gathering in.
    shared: Vec<u8>,
    /// Sealed records that wait to share a system call, and their length.
    sealed: Option<(Scratch, usize)>,
}

impl LaneSender {
    pub fn is_encrypted(&self) -> bool {
        self.cipher.is_some()
    }

    /// It may wait here until [`Self::flush`].
    pub async fn send(&mut self, message: &impl Wire) -> io::Result<()> {
        self.send_with(message, &[]).await
    }

    /// Sends a message and then at most a chunk of bytes. Both may wait here until [`Self::flush`].
    pub async fn send_with(&mut self, message: &impl Wire, body: &[u8]) -> io::Result<()> {
        if self.shared.len() >= BULK_BYTES as usize - MAX_FRAME_BYTES - PREFIX_BYTES {
            self.write(&[]).await?;
        }
        frame::encode(message, &mut self.shared);
        if body.len() >= BULK_BYTES as usize {
            self.write(body).await?;
        } else {
            self.shared.extend_from_slice(body);
        }
        self.turn.0 += body.len();
        self.turn.yield_if_over().await;
        Ok(())
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        if !self.shared.is_empty() {
            self.write(&[]).await?;
        }
        self.send_sealed().await
    }

    /// Ends the shared record, and adds `body` as another.
    async fn write(&mut self, body: &[u8]) -> io::Result<()> {
        let shared = mem::take(&mut self.shared);
        let records = &[&shared[..], body][..1 + usize::from(!body.is_empty())];
        let lengths = [shared.len(), body.len()].map(|length| (length as u32).to_le_bytes());
        if self.cipher.is_none() {
            let mut parts = [&lengths[0][..], &shared, &lengths[1], body].map(IoSlice::new);
            return unless_stalled(write_all(&self.socket, &mut parts[..2 * records.len()])).await;
        }
        let bytes = records.iter().map(|record| PREFIX_BYTES + record.len() + TAG_BYTES).sum();
        self.make_room(bytes).await?;
        let cipher = self.cipher.as_mut().expect("that was checked");
        let (memory, end) = self.sealed.get_or_insert_with(|| (Scratch::take(), 0));
        for (length, record) in lengths.iter().zip(records) {
            let out = &mut memory[*end..][..length.len() + record.len() + TAG_BYTES];
            out[..length.len()].copy_from_slice(length);
            cipher.seal(record, &mut out[length.len()..]);
            *end += out.len();
        }
        // The next chunk is likely to be as long. If that would not fit, these go now, while they are in the core's cache.
        self.make_room(bytes).await
    }

    async fn make_room(&mut self, bytes: usize) -> io::Result<()> {
        let has_room = self.sealed.as_ref().is_none_or(|(memory, end)| end + bytes <= memory.len());
        if has_room { Ok(()) } else { self.send_sealed().await }
    }

    async fn send_sealed(&mut self) -> io::Result<()> {
        let Some((memory, end)) = self.sealed.take() else { return Ok(()) };
        unless_stalled(self.socket.write_all(&memory[..end])).await
    }
}

async fn write_all(socket: &OwnedWriteHalf, mut parts: &mut [IoSlice<'_>]) -> io::Result<()> {
    let socket: &TcpStream = socket.as_ref();
    while !parts.is_empty() {
        let count = socket.async_io(Interest::WRITABLE, || send_vectored(socket, parts)).await?;
        IoSlice::advance_slices(&mut parts, count);
    }
    Ok(())
}

pub struct LaneReceiver {
    input: Input,
    decoder: Decoder,
    turn: Turn,
    cipher: Option<Cipher>,
    /// An opened record, of which `used` bytes have been handed out.
    shared: Vec<u8>,
    used: usize,
    trust: Option<Trust>,
}

impl LaneReceiver {
    /// Sets this flag whenever any bytes arrive.
    pub fn report_to(&mut self, heard: Arc<AtomicBool>) {
        self.input.heard = heard;
    }

    /// Waits as long as it takes for a message to begin. One that is malformed or over 8 KiB is `InvalidData`.
    pub async fn next<M: Wire>(&mut self) -> io::Result<M> {
        loop {
            let frame = self.next_frame().await?;
            if let Some(message) = self.decoder.decode(&frame)? {
                return Ok(message);
            }
        }
    }

    async fn next_frame(&mut self) -> io::Result<Vec<u8>> {
        self.turn.yield_if_over().await;
        if self.used == self.shared.len() {
            self.shared = Vec::new();
            self.used = 0;
            self.input.wait().await?;
        }
        // For every message, since the peer chooses where its records end.
        self.trust.as_mut().map_or(Ok(()), Trust::check)?;
        let mut prefix = [0; PREFIX_BYTES];
        self.body(&mut prefix).await?;
        let mut message = vec![0; frame::body_length(prefix, MAX_FRAME_BYTES).map_err(bad_frame)?];
        self.body(&mut message).await?;
        Ok(message)
    }

    /// Fills `into` with the bytes that follow a message. After an error it may hold anything.
    pub async fn body(&mut self, into: &mut [u8]) -> io::Result<()> {
        self.turn.0 += into.len();
        let mut filled = self.take_shared(into);
        if filled == into.len() {
            return Ok(());
        }
        // One limit for all of it, or tiny records could keep the caller's buffer for ever.
        unless_stalled(async {
            while filled < into.len() {
                filled += self.record(&mut into[filled..]).await?;
                filled += self.take_shared(&mut into[filled..]);
            }
            Ok(())
        })
        .await
    }

    fn take_shared(&mut self, into: &mut [u8]) -> usize {
        let count = into.len().min(self.shared.len() - self.used);
        into[..count].copy_from_slice(&self.shared[self.used..][..count]);
        self.used += count;
        count
    }

    /// Reads the next record. One that fits goes straight to the start of `into`, and then this gives its length.
    async fn record(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let (mut length, mut tag) = ([0; 4], [0; TAG_BYTES]);
        self.input.fill(&mut length).await?;
        let length = frame::body_length(length, into.len().max(MAX_SHARED_BYTES)).map_err(bad_frame)?;
        let fits = length <= into.len();
        (self.shared, self.used) = (vec![0; if fits { 0 } else { length }], 0);
        let record = if fits { &mut into[..length] } else { &mut self.shared };
        self.input.fill(record).await?;
        if let Some(cipher) = &mut self.cipher {
            self.input.fill(&mut tag).await?;
            cipher.open(record, &tag)?;
        }
        Ok(if fits { length } else { 0 })
    }
}

struct Input {
    // Dropped before the socket.
    _mark: Arc<ClosedInChild>,
    socket: OwnedReadHalf,
    /// Bytes that came with the last ones wanted, of which `used` have been handed out.
    ahead: Vec<u8>,
    used: usize,
    /// How many bytes must have come for the kernel to wake this lane.
    low_water: usize,
    heard: Arc<AtomicBool>,
}

impl Input {
    async fn wait(&mut self) -> io::Result<()> {
        if self.used == self.ahead.len() {
            self.read(&mut []).await?;
        }
        Ok(())
    }

    async fn fill(&mut self, into: &mut [u8]) -> io::Result<()> {
        let mut filled = into.len().min(self.ahead.len() - self.used);
        into[..filled].copy_from_slice(&self.ahead[self.used..][..filled]);
        self.used += filled;
        while filled < into.len() {
            filled += self.read(&mut into[filled..]).await?;
        }
        Ok(())
    }

    /// Gives how much of `into` it filled, and keeps what came after that.
    async fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.ahead.resize(LOOKAHEAD_BYTES, 0);
        let (socket, wanted) = (self.socket.as_ref(), into.len());
        let parts = &mut [IoSliceMut::new(into), IoSliceMut::new(&mut self.ahead)];
        consume_budget().await;
        let mut read = || Ok(rustix::io::readv(socket, parts)?);
        // A shared link delivers a chunk in many bursts, and waking for each costs more than copying it.
        let mut enough = if wanted >= BULK_BYTES as usize { wanted } else { 1 };
        let count = loop {
            match socket.try_io(Interest::READABLE, &mut read) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                count => break count?,
            }
            if mem::replace(&mut self.low_water, enough) != enough {
                set_option(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, enough as libc::c_int);
            }
            if enough == 1 {
                socket.readable().await?;
            } else if timeout(LONGEST_GATHERING, socket.readable()).await.ok().transpose()?.is_none() {
                enough = 1;
            }
        };
        self.ahead.truncate(count.saturating_sub(wanted));
        self.used = 0;
        if count == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        self.heard.store(true, Relaxed);
        Ok(count.min(wanted))
    }
}
