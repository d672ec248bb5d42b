//! A link to or from a master, on tokio. A dead, idle or slow peer can hold it, and its memory, only for a bounded time.
//!
//! An empty frame is a ping from the dialler, and its echo from the listener. Silence is counted in ticks, not read off
//! a clock, so a process that was itself paused blames no one for it.

use std::{
    future::poll_fn,
    io,
    os::fd::AsFd,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, BytesMut};
use kvkeep_protocol::{
    Address, Principal,
    frame::{self, PREFIX_BYTES},
    limits::MAX_FRAME_BYTES,
    wire::{self, Wire},
};
use tokio::{
    net::TcpStream,
    sync::{OwnedSemaphorePermit, Semaphore, watch},
    time::{Instant, Interval, MissedTickBehavior, interval_at},
};
use tokio_util::either::Either;

use crate::{
    Addresses, Endpoint, Error, FrameSender, NetworkPath,
    decoder::Decoder,
    error::{bad_frame, timed_out},
    handshake::{self, Established, Service, Target},
    sender::KEPT_BUFFER_BYTES,
    socket::{connect_any, in_time},
    stream::Stream,
    trust::Trust,
};

/// The largest frame from anyone but a master. A page of a report, the largest they send, is 512 KiB.
const MAX_REQUEST_BYTES: usize = 1 << 20;
/// Shared by all the large frames that are part-way here. Further ones wait in the kernel.
const LARGE_FRAMES_BYTES: usize = 32 << 20;
const READ_BYTES: usize = 8 << 10;
const TICK: Duration = Duration::from_secs(1);
/// A dialler gives up on a master that has sent no byte for this many ticks.
const DEAD_TICKS: u32 = 4;
/// One tick sooner, it has left a ping unanswered for a whole tick.
const QUIET_TICKS: u32 = DEAD_TICKS - 1;
/// A dialler pings at least this often, even while it is hearing from the master.
const PING_TICKS: u32 = 5;
/// Either end gives up on a peer that has finished no frame for this many ticks.
const IDLE_TICKS: u32 = 30;
/// Begins a frame that holds a new certificate. No message begins with 255.
const RENEWAL: [u8; 8] = *b"\xffrenewal";
const PING: [u8; PREFIX_BYTES] = [0; PREFIX_BYTES];

/// Room for frames over [`KEPT_BUFFER_BYTES`], which are reports. Tenants can't use up the nodes' share.
pub(crate) struct Budgets {
    tenants: Arc<Semaphore>,
    others: Arc<Semaphore>,
}

impl Default for Budgets {
    fn default() -> Self {
        let [tenants, others] = [(); 2].map(|()| Arc::new(Semaphore::new(LARGE_FRAMES_BYTES)));
        Self { tenants, others }
    }
}

pub struct Link {
    pub peer: Principal,
    /// Keep reading it, even if no message is expected: it sends and answers pings. Dropping it closes the link.
    pub reader: FrameReader,
    pub sender: FrameSender,
}

/// A connection that has passed the handshake, and belongs to no runtime yet.
pub struct Accepted {
    pub(crate) established: Established<Stream>,
    budgets: Arc<Budgets>,
}

impl Accepted {
    pub fn peer(&self) -> &Principal {
        &self.established.peer
    }

    pub fn role(&self) -> &crate::Role {
        &self.established.role
    }

    /// From here on, it is the calling task's runtime that watches the socket, whichever one accepted it.
    pub fn into_link(mut self) -> io::Result<Link> {
        let socket = match &mut self.established.transport {
            Either::Left(socket) => socket,
            Either::Right(tls) => tls.get_mut().0,
        };
        *socket = Stream::new(TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?)?;
        Ok(Link::new(self.established, &self.budgets, false))
    }
}

impl Endpoint {
    /// Resolves the name afresh and dials, in bounded time. The peer is a master.
    pub async fn connect_master(&self, address: &Address) -> Result<Link, Error> {
        in_time(async {
            let addresses = Addresses::resolve(address).await?;
            let socket = connect_any(&addresses.in_turn(0)).await?;
            let path = NetworkPath::of(&socket)?;
            let others = addresses.beside(path.peer);
            let mut link = Link::new(handshake::dial(self, socket, Target::Master).await?, &self.budgets, true);
            if !others.is_empty() {
                link.reader.failed_over = Some(Box::pin(path.outlived_by(others)));
            }
            Ok(link)
        })
        .await
    }

    /// A master's side of the handshake, which takes at most [`HANDSHAKE_TIMEOUT`](crate::HANDSHAKE_TIMEOUT).
    pub async fn accept_link(&self, socket: TcpStream) -> Result<Link, Error> {
        Ok(self.accept_link_if(socket, |_, _| true).await?.into_link()?)
    }

    /// Asks `has_room` once the peer is known, and if there is none tells the peer so.
    pub async fn accept_link_if(
        &self,
        socket: TcpStream,
        has_room: impl FnOnce(&Principal, bool) -> bool,
    ) -> Result<Accepted, Error> {
        let established = self.accept(Stream::new(socket)?, Service::Master, has_room).await?;
        Ok(Accepted { established, budgets: self.budgets.clone() })
    }
}

impl Link {
    pub(crate) fn new(
        Established { transport, peer, trust, .. }: Established<Stream>,
        budgets: &Budgets,
        dialled: bool,
    ) -> Self {
        let sender = FrameSender::spawn(transport);
        let mut ticks = interval_at(Instant::now() + TICK, TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let reader = FrameReader {
            sender: sender.clone(),
            buffer: BytesMut::new(),
            decoder: Decoder::default(),
            limit: if matches!(peer, Principal::Master(_)) { MAX_FRAME_BYTES } else { MAX_REQUEST_BYTES },
            budget: match peer {
                Principal::Master(_) => None,
                Principal::Tenant(_) => Some(budgets.tenants.clone()),
                Principal::Node | Principal::Operator => Some(budgets.others.clone()),
            },
            share: None,
            dialled,
            trust,
            ticks,
            ticks_since: TicksSince::default(),
            is_quiet: None,
            failed_over: None,
        };
        Self { peer, reader, sender }
    }
}

pub struct FrameReader {
    sender: FrameSender,
    buffer: BytesMut,
    decoder: Decoder,
    limit: usize,
    budget: Option<Arc<Semaphore>>,
    /// Held while a large frame is arriving.
    share: Option<OwnedSemaphorePermit>,
    dialled: bool,
    trust: Option<Trust>,
    ticks: Interval,
    ticks_since: TicksSince,
    is_quiet: Option<watch::Sender<bool>>,
    /// Ends when only another of the master's addresses answers. Waiting for [`DEAD_TICKS`] would hide a node's disks meanwhile.
    failed_over: Option<Pin<Box<dyn Future<Output = ()> + Send>>>,
}

#[derive(Default)]
struct TicksSince {
    byte: u32,
    frame: u32,
    ping: u32,
}

impl FrameReader {
    /// The next message. Any error ends the link, and a close is `UnexpectedEof`. Safe to cancel.
    pub async fn next<M: Wire>(&mut self) -> io::Result<M> {
        loop {
            if let Some(message) = self.buffered()? {
                return Ok(message);
            }
            let length = self.buffer.first_chunk().map_or(0, |prefix| u32::from_le_bytes(*prefix));
            match self.budget.as_ref().filter(|_| length as usize > KEPT_BUFFER_BYTES && self.share.is_none()) {
                Some(budget) => tokio::select! {
                    share = budget.clone().acquire_many_owned(length) => self.share = share.ok(),
                    Err(error) = poll_fn(|context| self.poll_fill(context, false)) => return Err(error),
                },
                None => {
                    self.buffer
                        .reserve((PREFIX_BYTES + length as usize).saturating_sub(self.buffer.len()) + READ_BYTES);
                    poll_fn(|context| self.poll_fill(context, true)).await?;
                }
            }
        }
    }

    /// Keeps the link alive, and if it `may_read` waits for more bytes.
    fn poll_fill(&mut self, context: &mut Context<'_>, may_read: bool) -> Poll<io::Result<()>> {
        while self.ticks.poll_tick(context).is_ready() {
            self.tick()?;
        }
        if self.failed_over.take_if(|it| it.as_mut().poll(context).is_ready()).is_some() {
            tracing::warn!("one of a master's addresses has stopped answering");
            return Poll::Ready(Err(io::ErrorKind::HostUnreachable.into()));
        }
        if ready!(self.sender.poll_read(context, may_read.then_some(&mut self.buffer)))? == 0 {
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed the link")));
        }
        if std::mem::take(&mut self.ticks_since.byte) >= QUIET_TICKS {
            self.is_quiet.iter().for_each(|is_quiet| _ = is_quiet.send(false));
        }
        Poll::Ready(Ok(()))
    }

    /// The next message if it has already arrived whole, so that a caller can batch.
    pub fn buffered<M: Wire>(&mut self) -> io::Result<Option<M>> {
        while let Some((prefix, rest)) = self.buffer.split_first_chunk() {
            let length = frame::body_length(*prefix, self.limit).map_err(bad_frame)?;
            let Some(body) = rest.get(..length) else { break };
            let mut message = None;
            match (body.strip_prefix(&RENEWAL), &mut self.trust) {
                (Some(renewal), Some(trust)) if length <= READ_BYTES => {
                    trust.offered = Some(frame::decode(renewal).map_err(bad_frame)?);
                }
                _ if length > 0 => message = self.decoder.decode(body)?,
                _ if !self.dialled => drop(self.sender.push(&PING, true)),
                _ => {}
            }
            self.buffer.advance(PREFIX_BYTES + length);
            if length > KEPT_BUFFER_BYTES {
                (self.buffer, self.share) = (BytesMut::from(&self.buffer[..]), None);
            }
            self.ticks_since.frame = 0;
            if message.is_some() {
                return Ok(message);
            }
        }
        Ok(None)
    }

    /// Whether the master is late with the answer to a ping.
    pub(crate) fn watch_quiet(&mut self) -> watch::Receiver<bool> {
        self.is_quiet.get_or_insert_default().subscribe()
    }

    fn tick(&mut self) -> io::Result<()> {
        if let Some(renewal) = self.trust.as_mut().map_or(Ok(None), Trust::check_and_renew)? {
            let body = [&RENEWAL[..], &wire::to_vec(&renewal)].concat();
            self.sender.push(&[&(body.len() as u32).to_le_bytes()[..], &body].concat(), true);
        }
        let since = &mut self.ticks_since;
        if since.frame >= IDLE_TICKS || self.dialled && since.byte >= DEAD_TICKS {
            return Err(timed_out("the peer fell silent"));
        }
        // On a slow link a master's pings queue behind its log, so it is told that its bytes arrive.
        if !self.dialled && self.budget.is_none() && since.byte == 0 {
            self.sender.push(&PING, true);
        }
        *since = TicksSince { byte: since.byte + 1, frame: since.frame + 1, ping: since.ping + 1 };
        if since.byte == QUIET_TICKS {
            self.is_quiet.iter().for_each(|is_quiet| _ = is_quiet.send(true));
        }
        if self.dialled && (since.byte > 1 || since.ping >= PING_TICKS) {
            since.ping = 0;
            self.sender.push(&PING, true);
        }
        Ok(())
    }
}

impl Drop for FrameReader {
    fn drop(&mut self) {
        self.sender.close();
    }
}
