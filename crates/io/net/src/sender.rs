//! A link's socket, and its sending half. Frames go out whole and in order, or the link closes: none is ever skipped.

use std::{
    future::poll_fn,
    io,
    os::fd::{AsFd, OwnedFd},
    pin::{Pin, pin},
    sync::{Arc, Mutex},
    task::{Context, Poll, Waker, ready},
};

use bytes::{Buf, BytesMut};
use kvkeep_protocol::{frame, limits::MAX_FRAME_BYTES, wire};
use tokio::{
    io::{AsyncReadExt, AsyncWrite},
    sync::Notify,
};
use tokio_util::either::Either;

use crate::{handshake::Transport, stream::Stream};

/// A peer that falls this far behind is cut off.
const MAX_QUEUED_BYTES: usize = 2 * MAX_FRAME_BYTES;
/// An idle link keeps no larger buffer than this.
pub(crate) const KEPT_BUFFER_BYTES: usize = 64 << 10;

/// Cheap to clone, and usable from any thread. No call blocks.
#[derive(Clone)]
pub struct FrameSender(Arc<Shared>);

struct Shared {
    /// One lock for both directions. With thousands of links, each further allocation is a cache miss a message.
    wire: Mutex<Wire>,
    /// Signalled when the queue empties or the link closes.
    drained: Notify,
    closed: Notify,
}

struct Wire {
    /// `None` once closed.
    socket: Option<Transport<Stream>>,
    queued: BytesMut,
    /// The writer task has nothing to do. At any other time, a thread that writes to the socket may displace the task's
    /// own wake-up, and so must wake it.
    is_writer_idle: bool,
    writer: Waker,
    /// Whoever last waited to read, to be woken by a close.
    reader: Waker,
}

impl Wire {
    /// Writes what is queued, and then as much of `more` as the socket takes.
    fn poll_write(&mut self, context: &mut Context<'_>, more: &mut &[u8]) -> Poll<io::Result<()>> {
        let Some(socket) = &mut self.socket else { return Poll::Ready(Err(io::ErrorKind::NotConnected.into())) };
        let mut unsent = (&mut self.queued).chain(more);
        while unsent.has_remaining() {
            match ready!(Pin::new(&mut *socket).poll_write(context, unsent.chunk()))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => unsent.advance(count),
            }
        }
        if self.queued.try_reclaim(KEPT_BUFFER_BYTES) {
            self.queued = BytesMut::new();
        }
        Pin::new(socket).poll_flush(context)
    }
}

impl FrameSender {
    pub(crate) fn spawn(socket: Transport<Stream>) -> Self {
        let [writer, reader] = [Waker::noop(); 2].map(Waker::clone);
        let wire = Wire { socket: Some(socket), queued: BytesMut::new(), is_writer_idle: false, writer, reader };
        let sender = Self(Arc::new(Shared { wire: Mutex::new(wire), drained: Notify::new(), closed: Notify::new() }));
        let writer = sender.clone();
        tokio::spawn(async move {
            tokio::select! {
                () = poll_fn(|context| writer.poll_until_broken(context)) => writer.close(),
                () = writer.closed() => {}
            }
        });
        sender
    }

    fn poll_until_broken(&self, context: &mut Context<'_>) -> Poll<()> {
        let mut wire = self.0.wire.lock().unwrap();
        wire.is_writer_idle = false;
        wire.writer.clone_from(context.waker());
        if ready!(wire.poll_write(context, &mut &[][..])).is_err() {
            return Poll::Ready(());
        }
        wire.is_writer_idle = true;
        self.0.drained.notify_waiters();
        Poll::Pending
    }

    /// For the link's reader. With no `buffer` it waits only for a close, which is an error.
    pub(crate) fn poll_read(
        &self,
        context: &mut Context<'_>,
        buffer: Option<&mut BytesMut>,
    ) -> Poll<io::Result<usize>> {
        let wire = &mut *self.0.wire.lock().unwrap();
        let Some(socket) = &mut wire.socket else { return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into())) };
        wire.reader.clone_from(context.waker());
        buffer.map_or(Poll::Pending, |buffer| pin!(socket.read_buf(buffer)).poll(context))
    }

    /// Writes from this thread if the socket has room, for the lowest latency. False if the link is closed.
    pub fn send(&self, message: &impl wire::Wire) -> bool {
        self.push(&encoded(message), true)
    }

    /// Leaves the system call to the link's task, which batches. For a thread that serves many links.
    pub fn queue(&self, message: &impl wire::Wire) -> bool {
        self.push(&encoded(message), false)
    }

    /// Takes whole frames that are already encoded. `at_once` chooses between [`Self::send`] and [`Self::queue`].
    pub fn push(&self, mut frames: &[u8], at_once: bool) -> bool {
        let mut wire = self.0.wire.lock().unwrap();
        if wire.socket.is_none() {
            return false;
        }
        if wire.queued.len() + frames.len() > MAX_QUEUED_BYTES {
            drop(wire);
            metrics::counter!("kvkeep_net_slow_peers_total").increment(1);
            self.close();
            return false;
        }
        if at_once
            && wire.is_writer_idle
            && let Poll::Ready(Ok(())) = wire.poll_write(&mut Context::from_waker(Waker::noop()), &mut frames)
        {
            return true;
        }
        wire.queued.extend_from_slice(frames);
        let writer = std::mem::take(&mut wire.is_writer_idle).then(|| wire.writer.clone());
        drop(wire);
        if let Some(writer) = writer {
            writer.wake();
        }
        true
    }

    /// Writes what is queued and then this, though the link's task may be getting no CPU. It waits for no other thread, and
    /// leaves the message out if another has the socket, or that is full.
    pub fn send_if_free(&self, message: &impl wire::Wire) {
        let Ok(mut wire) = self.0.wire.try_lock() else { return };
        let context = &mut Context::from_waker(Waker::noop());
        if let Poll::Ready(Ok(())) = wire.poll_write(context, &mut &[][..]) {
            wire.queued.extend_from_slice(&encoded(message));
            let _ = wire.poll_write(context, &mut &[][..]);
        }
        wire.is_writer_idle = false;
        let writer = wire.writer.clone();
        drop(wire);
        writer.wake();
    }

    /// Keeps the connection open once the link is dropped.
    pub fn duplicate_socket(&self) -> io::Result<OwnedFd> {
        match self.0.wire.lock().unwrap().socket.as_ref().ok_or(io::ErrorKind::NotConnected)? {
            Either::Left(socket) => socket.as_fd().try_clone_to_owned(),
            Either::Right(tls) => tls.get_ref().0.as_fd().try_clone_to_owned(),
        }
    }

    pub fn is_same_link(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub fn queued_bytes(&self) -> usize {
        self.0.wire.lock().unwrap().queued.len()
    }

    /// Waits until the kernel has taken all that is queued, to pace a long stream. False if the link closed.
    pub async fn flushed(&self) -> bool {
        loop {
            let drained = self.0.drained.notified();
            match &*self.0.wire.lock().unwrap() {
                Wire { socket: None, .. } => return false,
                Wire { is_writer_idle: true, .. } => return true,
                _ => {}
            }
            drained.await;
        }
    }

    /// Drops what is queued, and ends the link's reader.
    pub fn close(&self) {
        let mut wire = self.0.wire.lock().unwrap();
        wire.socket = None;
        (wire.queued, wire.writer) = (BytesMut::new(), Waker::noop().clone());
        let reader = std::mem::replace(&mut wire.reader, Waker::noop().clone());
        drop(wire);
        reader.wake();
        self.0.drained.notify_waiters();
        self.0.closed.notify_waiters();
    }

    pub fn is_closed(&self) -> bool {
        self.0.wire.lock().unwrap().socket.is_none()
    }

    pub async fn closed(&self) {
        let closed = self.0.closed.notified();
        if !self.is_closed() {
            closed.await;
        }
    }
}

fn encoded(message: &impl wire::Wire) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(512);
    frame::encode(message, &mut bytes);
    bytes
}
