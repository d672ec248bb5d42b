//! The blocking data path. No call outlasts the stream's deadline, and plaintext goes straight to and from the kernel.

use std::{
    io::{self, BufReader, IoSlice, IoSliceMut, Read, Write},
    net::{Shutdown, TcpStream},
    os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd},
    pin::pin,
    sync::{Arc, Weak},
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{
    Address, Principal, TenantId,
    frame::{self, PREFIX_BYTES},
};
use rustix::event::PollFlags;
use rustls::Connection;
use tokio_rustls::TlsStream;
use tokio_util::either::Either;

use crate::{
    Endpoint, Error, HANDSHAKE_TIMEOUT, Rejection,
    error::bad_frame,
    handshake::{self, Established, Service, Target},
    socket::{Socket, connect},
    trust::Trust,
};

/// A write request with 64 extents is under 2 KiB.
const MAX_DATA_FRAME_BYTES: usize = 4096;
/// Ciphertext moved in one system call. Left alone, rustls reads 4 KiB at a time.
const TLS_BATCH_BYTES: usize = 128 << 10;

impl Endpoint {
    /// Dials the holder of `tenant`'s objects, which must be a node or a lender of that tenant.
    /// The stream keeps `deadline` until it is given another.
    pub fn connect_data(&self, address: &Address, tenant: TenantId, deadline: Instant) -> Result<Stream, Error> {
        let socket = Socket::new(connect(address, deadline)?, deadline)?;
        finish(socket, async |socket| handshake::dial(self, socket, Target::Data(tenant)).await)
    }

    /// Blocks for at most [`HANDSHAKE_TIMEOUT`], so call it away from the accepting thread. The peer is a tenant or a
    /// node, and a lender admits no other tenant. The stream has no deadline. Read before writing to it.
    pub fn accept_data(&self, socket: TcpStream) -> Result<Stream, Error> {
        self.accept_data_within(socket, HANDSHAKE_TIMEOUT)
    }

    /// [`Self::accept_data`] with another time limit.
    pub fn accept_data_within(&self, socket: TcpStream, limit: Duration) -> Result<Stream, Error> {
        let socket = Socket::new(socket, Instant::now() + limit)?;
        let mut first = [0];
        socket.retry(PollFlags::IN, |tcp| tcp.peek(&mut first))?;
        if let Some(server) = self.web_server(first[0]) {
            server(Arc::into_inner(socket.tcp).expect("there is no shutdown handle yet"));
            return Err(Error::Web);
        }
        let mut stream = finish(socket, async |socket| handshake::accept(self, socket, Service::Data, |_| true).await)?;
        stream.set_deadline(None);
        Ok(stream)
    }

    /// Tells a peer that has just been accepted that there is no room for it. Never blocks.
    pub fn refuse_full(&self, mut socket: TcpStream) {
        handshake::count(&Rejection::Full);
        // Best effort: a peer that misses the reason still sees the connection close.
        let _ = socket.set_nonblocking(true).and_then(|()| socket.write(&handshake::preamble(handshake::FULL)));
    }
}

/// Runs a handshake on this thread. It is pending only for input.
fn finish(
    socket: Socket,
    handshake: impl AsyncFnOnce(Socket) -> Result<Established<Socket>, Error>,
) -> Result<Stream, Error> {
    let waiter = Socket { tcp: socket.tcp.clone(), ..socket };
    let mut handshake = pin!(handshake(socket));
    loop {
        match handshake.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(established) => return established.map(Stream::new),
            Poll::Pending => waiter.wait(PollFlags::IN)?,
        }
    }
}

/// An authenticated connection between a client and a node. After any error but `WouldBlock`, only drop it, or read
/// the reply of a peer that refused a write early.
pub struct Stream {
    /// Its buffer is empty unless there is TLS.
    socket: BufReader<Socket>,
    tls: Option<Box<Connection>>,
    peer: Principal,
    trust: Option<Trust>,
}

impl Stream {
    fn new(Established { transport, peer, plaintext_bodies, trust, .. }: Established<Socket>) -> Self {
        let (socket, tls) = match transport {
            Either::Left(socket) => (socket, None),
            Either::Right(tls) => match *tls {
                TlsStream::Client(tls) => with_connection(tls.into_inner()),
                TlsStream::Server(tls) => with_connection(tls.into_inner()),
            },
        };
        let tls = tls.filter(|_| !plaintext_bodies);
        let socket = BufReader::with_capacity(if tls.is_some() { TLS_BATCH_BYTES } else { 0 }, socket);
        Self { socket, tls, peer, trust }
    }

    pub fn peer(&self) -> &Principal {
        &self.peer
    }

    pub fn is_encrypted(&self) -> bool {
        self.tls.is_some()
    }

    /// Reads and writes fail with `TimedOut` from this instant on. It makes no system call.
    pub fn set_deadline(&mut self, deadline: Option<Instant>) {
        self.socket.get_mut().deadline = deadline;
    }

    /// Reads and writes fail with `TimedOut` when no byte has moved for this long. It makes no system call.
    pub fn set_stall_limit(&mut self, limit: Option<Duration>) {
        self.socket.get_mut().stall_limit = limit;
    }

    /// Reads and writes return `WouldBlock` instead of waiting. It makes no system call. With TLS, a write may leave
    /// bytes behind: `flush` until it succeeds.
    pub fn set_nonblocking(&mut self, nonblocking: bool) {
        self.socket.get_mut().nonblocking = nonblocking;
    }

    /// Says that the peer is about to send this much, so that a read sleeps until a good part of it is there and not
    /// just one packet. If less comes, a read is a few milliseconds late.
    pub fn expect(&mut self, bytes: usize) {
        // TLS may have taken some of it from the socket already.
        let taken = if self.tls.is_some() { 2 * TLS_BATCH_BYTES } else { 0 };
        self.socket.get_mut().expected = bytes.saturating_sub(taken);
    }

    /// Whether TLS holds input that the descriptor will not signal. Ask before waiting in `epoll`.
    pub fn has_buffered_input(&self) -> bool {
        !self.socket.buffer().is_empty() || self.tls.as_ref().is_some_and(|tls| !tls.wants_read())
    }

    /// For socket options and addresses. Leave it non-blocking, and move no bytes through it.
    pub fn tcp(&self) -> &TcpStream {
        &self.socket.get_ref().tcp
    }

    pub fn shutdown_handle(&self) -> ShutdownHandle {
        ShutdownHandle(Arc::downgrade(&self.socket.get_ref().tcp))
    }

    pub fn write_frame(&mut self, message: &impl BorshSerialize) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(256);
        frame::encode(message, &mut bytes);
        self.write_all(&bytes)
    }

    /// Reads no byte past the frame. One that is malformed or over 4 KiB is `InvalidData`.
    pub fn read_frame<M: BorshDeserialize>(&mut self) -> io::Result<M> {
        let mut prefix = [0; PREFIX_BYTES];
        self.read_exact(&mut prefix)?;
        let mut body = vec![0; frame::body_length(prefix, MAX_DATA_FRAME_BYTES).map_err(bad_frame)?];
        self.read_exact(&mut body)?;
        frame::decode(&body).map_err(bad_frame)
    }

    pub fn write_all_vectored(&mut self, mut slices: &mut [IoSlice<'_>]) -> io::Result<()> {
        IoSlice::advance_slices(&mut slices, 0);
        while !slices.is_empty() {
            match self.write_vectored(slices)? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                count => IoSlice::advance_slices(&mut slices, count),
            }
        }
        Ok(())
    }
}

fn with_connection((socket, tls): (Socket, impl Into<Connection>)) -> (Socket, Option<Box<Connection>>) {
    let mut tls = Box::new(tls.into());
    tls.set_buffer_limit(Some(TLS_BATCH_BYTES));
    (socket, Some(tls))
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.trust.as_mut().map_or(Ok(()), Trust::check)?;
        let Some(tls) = &mut self.tls else { return self.socket.get_mut().read(buffer) };
        while tls.wants_read() {
            // Every message states its own length, so a close without TLS's notice can't pass for a whole one.
            if tls.read_tls(&mut self.socket)? == 0 {
                return Ok(0);
            }
            tls.process_new_packets().map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        }
        tls.reader().read(buffer)
    }

    fn read_vectored(&mut self, buffers: &mut [IoSliceMut<'_>]) -> io::Result<usize> {
        self.trust.as_mut().map_or(Ok(()), Trust::check)?;
        match self.tls {
            None => self.socket.get_mut().read_vectored(buffers),
            Some(_) => buffers.iter_mut().find(|buffer| !buffer.is_empty()).map_or(Ok(0), |buffer| self.read(buffer)),
        }
    }
}

impl Write for Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        self.flush()?;
        let Some(tls) = &mut self.tls else { return self.socket.get_mut().write_vectored(slices) };
        let count = tls.writer().write_vectored(slices)?;
        match self.flush() {
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => Err(error),
            _ => Ok(count),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        while let Some(tls) = self.tls.as_mut().filter(|tls| tls.wants_write()) {
            tls.write_tls(self.socket.get_mut())?;
        }
        Ok(())
    }
}

impl AsFd for Stream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.tcp().as_fd()
    }
}

impl AsRawFd for Stream {
    fn as_raw_fd(&self) -> RawFd {
        self.tcp().as_raw_fd()
    }
}

/// Wakes and fails a [`Stream`] from another thread. It holds no descriptor, and does nothing once the stream is gone.
#[derive(Clone, Debug)]
pub struct ShutdownHandle(Weak<TcpStream>);

impl ShutdownHandle {
    /// Bytes that have already arrived can still be read.
    pub fn shutdown(&self) {
        if let Some(tcp) = self.0.upgrade() {
            // It fails only if the peer has closed already.
            let _ = tcp.shutdown(Shutdown::Both);
        }
    }
}
