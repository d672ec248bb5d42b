//! A socket that is safe inside someone else's program: it raises no SIGPIPE, and forked children don't keep it open.

use std::{
    io::{self, IoSlice},
    ops::Deref,
    pin::Pin,
    task::{Context, Poll, ready},
};

use kvkeep_host::{ClosedInChild, ParentOnly};
use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncWrite, Interest, ReadBuf},
    net::TcpStream,
};

#[derive(Debug)]
pub(crate) struct Stream(pub ParentOnly<TcpStream>);

impl Stream {
    pub fn new(socket: TcpStream) -> io::Result<Self> {
        ParentOnly::new(socket).map(Self)
    }

    pub fn into_parts(self) -> (ClosedInChild, TcpStream) {
        self.0.into_parts()
    }
}

/// Unlike `writev`, this raises no SIGPIPE, which a program that embeds the client may not be ignoring.
pub(crate) fn send_vectored(socket: &TcpStream, parts: &[IoSlice<'_>]) -> io::Result<usize> {
    SockRef::from(socket).send_vectored_with_flags(parts, libc::MSG_NOSIGNAL)
}

impl Deref for Stream {
    type Target = TcpStream;

    fn deref(&self) -> &TcpStream {
        &self.0
    }
}

impl AsyncRead for Stream {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0).poll_read(context, into)
    }
}

impl AsyncWrite for Stream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.poll_write_ready(context))?;
            match self.try_io(Interest::WRITABLE, || send_vectored(&self, parts)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                sent => return Poll::Ready(sent),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::{io::AsyncWriteExt, net::TcpListener};

    use super::*;

    #[tokio::test]
    #[allow(unsafe_code)]
    async fn a_write_to_a_dead_socket_raises_no_signal() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut stream = Stream::new(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap()).unwrap();
        stream.shutdown().await.unwrap();
        // SAFETY: zeros are an empty set. A signal that is blocked stays pending, even though it is ignored.
        let mut signals = unsafe {
            let mut signals = std::mem::zeroed();
            libc::sigaddset(&mut signals, libc::SIGPIPE);
            libc::pthread_sigmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut());
            signals
        };
        assert_eq!(stream.write(b"one").await.unwrap_err().kind(), io::ErrorKind::BrokenPipe);
        let parts = [b"one", b"two"].map(|part| IoSlice::new(part));
        assert_eq!(stream.write_vectored(&parts).await.unwrap_err().kind(), io::ErrorKind::BrokenPipe);
        // SAFETY: the set is valid.
        assert_eq!(unsafe { (libc::sigpending(&mut signals), libc::sigismember(&signals, libc::SIGPIPE)) }, (0, 0));
    }
}
