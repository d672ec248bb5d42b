//! HTTP shares a process's one port, and its rules: with credentials it is TLS, and only an operator or a monitor is
//! trusted.

use std::{io, net, time::Duration};

use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    time::timeout,
};
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

use crate::{Endpoint, Error, Holder};

const FIRST_BYTE_WHEN_FULL: Duration = Duration::from_secs(1);

pub(crate) type WebServer = Box<dyn Fn(net::TcpStream) + Send + Sync>;

/// Who has made an HTTP connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Viewer {
    /// Someone on this machine, as there are no credentials.
    Local,
    /// An operator or a monitor.
    Trusted,
    Stranger,
}

impl Endpoint {
    /// Passes accepted connections that begin like HTTP or TLS to `server`, which must not block. They are non-blocking,
    /// and their `accept_*` call ends with [`Error::Web`]. Only the first call counts.
    pub fn set_web_server(&self, server: impl Fn(net::TcpStream) + Send + Sync + 'static) {
        self.web.get_or_init(|| Box::new(server));
    }

    /// The server for a connection that begins with this byte, if it is not for the handshake.
    pub(crate) fn web_server(&self, first_byte: u8) -> Option<&WebServer> {
        const TLS_HANDSHAKE: u8 = 0x16;
        self.web.get().filter(|_| matches!(first_byte, b'G' | b'H' | b'P' | b'D' | b'O' | TLS_HANDSHAKE))
    }

    /// [`Self::refuse_full`], unless the peer soon begins like HTTP or TLS. Being full must fail no probe of health.
    pub async fn refuse_full_unless_web(&self, socket: TcpStream) -> io::Result<()> {
        let mut first = [0];
        _ = timeout(FIRST_BYTE_WHEN_FULL, socket.peek(&mut first)).await;
        match self.web_server(first[0]) {
            Some(server) => server(socket.into_std()?),
            None => self.refuse_full(socket),
        }
        Ok(())
    }

    /// Adds TLS to a connection given to the web server, if there are credentials. The caller bounds the time.
    pub async fn accept_web(
        &self,
        socket: TcpStream,
    ) -> Result<(impl AsyncRead + AsyncWrite + Unpin + use<>, Viewer), Error> {
        let Some(keyring) = &self.keyring else { return Ok((Either::Left(socket), Viewer::Local)) };
        let mut first = [0];
        if socket.peek(&mut first).await? == 0 {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        } else if first[0].is_ascii_uppercase() {
            // So that a probe can ask about health, and a person can be told what is missing.
            return Ok((Either::Left(socket), Viewer::Stranger));
        }
        let stream = TlsAcceptor::from(keyring.current().web.clone()).accept(socket).await?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let trusted = certificate.is_some_and(|given| Holder::Monitor.holds(given) || Holder::Operator.holds(given));
        Ok((Either::Right(stream), if trusted { Viewer::Trusted } else { Viewer::Stranger }))
    }
}
