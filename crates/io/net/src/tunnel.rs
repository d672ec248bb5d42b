//! A link to a master that can't be reached, through one that can.
//!
//! ```text
//! dialler and standby   the handshake, for a tunnel
//! dialler               the master's address
//! standby               whether it has connected there
//! dialler and master    the handshake and the link, which the standby copies and can't read
//! ```

use std::{convert::Infallible, io, time::Duration};

use kvkeep_protocol::Address;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split},
    time::timeout,
};
use tokio_rustls::TlsStream;
use tokio_util::either::Either;

use crate::{
    Accepted, Endpoint, Error, Link,
    handshake::{self, Service, Target, Transport, receive, send},
    socket::{connect, in_time},
    stream::Stream,
};

/// A live link carries a ping each way every few seconds.
const IDLE_LIMIT: Duration = Duration::from_secs(30);
const COPY_BYTES: usize = 16 << 10;

impl Endpoint {
    /// As [`Self::connect_master`], by way of the master at `via`.
    pub async fn connect_master_via(&self, via: &Address, master: &Address) -> Result<Link, Error> {
        let mut outer = self.dial(via, Target::Tunnel).await?.transport;
        let established = in_time(async {
            send(&mut outer, master).await?;
            if !receive::<bool>(&mut outer).await? {
                return Err(io::Error::from(io::ErrorKind::HostUnreachable).into());
            }
            handshake::dial(self, bare(outer), Target::Master).await
        });
        Ok(Link::new(established.await?, &self.budgets, true))
    }
}

impl Accepted {
    /// If so, it is for [`Self::tunnel`], and is no link.
    pub fn wants_tunnel(&self) -> bool {
        self.established.service == Service::Tunnel
    }

    /// Runs until either end closes. It dials only an address that `is_master` accepts.
    pub async fn tunnel(self, is_master: impl FnOnce(&Address) -> bool) -> Result<Infallible, Error> {
        let mut outer = self.established.transport;
        let master = in_time(async {
            let address = receive(&mut outer).await?;
            let master =
                if is_master(&address) { connect(&address).await } else { Err(io::ErrorKind::NotFound.into()) };
            send(&mut outer, &master.is_ok()).await?;
            Ok(master?)
        });
        let (from_master, to_master) = split(master.await?);
        let (from_dialler, to_dialler) = split(bare(outer));
        Ok(tokio::select! {
            ended = copy(from_dialler, to_master) => ended,
            ended = copy(from_master, to_dialler) => ended,
        }?)
    }
}

/// No TLS record can be in flight, since the standby speaks last, and a master waits for its dialler.
fn bare(transport: Transport<Stream>) -> Stream {
    match transport {
        Either::Left(socket) => socket,
        Either::Right(tls) => match *tls {
            TlsStream::Client(tls) => tls.into_inner().0,
            TlsStream::Server(tls) => tls.into_inner().0,
        },
    }
}

/// Unlike tokio's own, it ends when the path falls silent, so a dead one holds no descriptors.
async fn copy(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) -> io::Result<Infallible> {
    let mut buffer = vec![0; COPY_BYTES];
    loop {
        match timeout(IDLE_LIMIT, from.read(&mut buffer)).await?? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            length => timeout(IDLE_LIMIT, to.write_all(&buffer[..length])).await??,
        }
    }
}
