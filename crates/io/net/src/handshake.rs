//! The one handshake. No other byte is read from a peer until its version, cluster and role have been accepted.
//!
//! ```text
//! both ways    "KVKEEP", wire version (u16), mode (u8)      in the clear, the same in every version
//! both ways    TLS 1.3, mutual                              if both have credentials
//! dialler      Hello frame
//! listener     Result<Welcome, Rejection> frame
//! ```

use std::{io, sync::Arc, time::Duration};

use kvkeep_protocol::{
    ClusterId, ClusterName, Principal, Release, TenantId,
    admin::Process,
    frame::{self, FrameError, OLDEST_WIRE_VERSION, PREFIX_BYTES, WIRE_VERSION},
    wire::{self, Shape, Wire},
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::either::Either;

use crate::{
    Accepted, Endpoint, Error, Holder, Rejection, Role,
    error::bad_frame,
    tls::Configs,
    trust::{Renewal, Trust},
};

/// The longest that a peer which has not said who it is can hold a connection.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const MAGIC: &[u8; 6] = b"KVKEEP";
const MAX_GREETING_BYTES: usize = 1024;

const PLAIN: u8 = 0;
const TLS: u8 = 1;
/// The listener has no room for this connection, and closes it.
pub(crate) const FULL: u8 = 2;

pub(crate) trait Socket: AsyncRead + AsyncWrite + Unpin {}
impl<S: AsyncRead + AsyncWrite + Unpin> Socket for S {}

pub(crate) type Transport<S> = Either<S, Box<TlsStream<S>>>;

/// Whom a dialler means to reach.
#[derive(Clone, Copy)]
pub(crate) enum Target {
    Master,
    /// A node, or a lender of this tenant. Checksums are not secret, so any other could forge the tenant's bytes.
    Data(TenantId),
    /// A master that is to pass the connection on to another.
    Tunnel,
}

#[derive(Clone, Copy, PartialEq, Wire)]
pub(crate) enum Service {
    Master,
    Data,
    Tunnel,
}

#[derive(Wire)]
struct Hello {
    service: Service,
    role: Role,
    cluster: Option<ClusterId>,
    /// An end that has no cluster yet may know this much.
    name: Option<ClusterName>,
    /// Only masters are told.
    #[wire(added)]
    release: Option<Release>,
    #[wire(added)]
    lends: bool,
    /// A tenant tells the masters.
    #[wire(added)]
    runs_in: Option<Process>,
    #[cfg(feature = "next-release")]
    #[wire(added)]
    process: u32,
}

#[derive(Wire)]
struct Welcome {
    role: Role,
    plaintext_bodies: bool,
    /// Only operators are told.
    #[wire(added)]
    release: Option<Release>,
}

/// The frames that belong to a connection itself.
pub const HANDSHAKE_SHAPES: [(&str, Shape); 3] =
    [("hello", Hello::SHAPE), ("welcome", Result::<Welcome, Rejection>::SHAPE), ("renewal", Renewal::SHAPE)];

pub(crate) struct Established<S> {
    pub transport: Transport<S>,
    /// What the dialler asked for.
    pub service: Service,
    pub peer: Principal,
    /// The same, with a tenant's name.
    pub role: Role,
    /// The listener's operator has chosen not to encrypt what follows.
    pub plaintext_bodies: bool,
    pub trust: Option<Trust>,
    pub release: Option<Release>,
    pub runs_in: Option<Process>,
}

impl Accepted {
    /// What the dialler says that it runs.
    pub fn release(&self) -> Option<Release> {
        self.established.release.clone().filter(Release::is_valid)
    }

    /// Where a tenant's client says that it runs.
    pub fn process(&self) -> Option<Process> {
        self.established.runs_in.clone().filter(|it| it.is_valid() && matches!(self.peer(), Principal::Tenant(_)))
    }
}

pub(crate) async fn dial<S: Socket>(own: &Endpoint, mut socket: S, target: Target) -> Result<Established<S>, Error> {
    let service = match target {
        Target::Master => Service::Master,
        Target::Data(_) => Service::Data,
        Target::Tunnel => Service::Tunnel,
    };
    let release = (service == Service::Master).then(Release::current);
    let hello = Hello {
        service,
        role: own.role.clone(),
        cluster: own.cluster(),
        name: own.cluster_name(),
        release,
        lends: own.lends,
        runs_in: (service == Service::Master && matches!(own.role, Role::Tenant(_))).then(|| Process {
            host: rustix::system::uname().nodename().to_string_lossy().into_owned(),
            pid: std::process::id(),
        }),
        #[cfg(feature = "next-release")]
        process: std::process::id(),
    };
    let configs = own.keyring.as_ref().map(|keyring| keyring.current());
    let mut transport = match &configs {
        None => {
            exchange_preambles(own, &mut socket, &[]).await?;
            send(&mut socket, &hello).await?;
            Either::Left(socket)
        }
        Some(configs) => Either::Right(Box::new(dial_tls(own, configs, socket, &hello).await?)),
    };
    let welcome = receive::<Result<Welcome, Rejection>>(&mut transport).await??;
    let (trust, peer) = (authenticate(own, configs, &transport, &welcome.role)?, welcome.role.principal());
    match (target, &peer) {
        (Target::Master | Target::Tunnel, Principal::Master(_)) | (Target::Data(_), Principal::Node) => {}
        (Target::Data(tenant), Principal::Tenant(lender)) if tenant == *lender => {}
        _ => return Err(Rejection::WrongPeer(format!("{} may not serve this connection", welcome.role)).into()),
    }
    let Welcome { role, plaintext_bodies, release } = welcome;
    Ok(Established { trust, transport, service, peer, role, plaintext_bodies, release, runs_in: None })
}

/// Each packet costs both ends a wake-up. So TLS's first message leaves with the preamble, and `hello` with its last.
async fn dial_tls<S: Socket>(
    own: &Endpoint,
    configs: &Configs,
    socket: S,
    hello: &Hello,
) -> Result<TlsStream<S>, Error> {
    let (mut first_flight, mut hello_frame) = (Vec::new(), Vec::new());
    frame::encode(hello, &mut hello_frame);
    let (unused, mut queued) = (Holder::Node.server_name(), Ok(()));
    let mut connecting = TlsConnector::from(configs.client.clone()).connect_with(unused, socket, |tls| {
        // This is not early data: rustls holds it until it has verified the listener.
        queued = tls.write_tls(&mut first_flight).and_then(|_| io::Write::write_all(&mut tls.writer(), &hello_frame));
    });
    queued?;
    if let Some(socket) = connecting.get_mut() {
        exchange_preambles(own, socket, &first_flight).await?;
    }
    Ok(connecting.await.map_err(classify)?.into())
}

pub(crate) async fn accept<S: Socket>(
    own: &Endpoint,
    socket: S,
    service: Service,
    has_room: impl FnOnce(&Principal, bool) -> bool,
) -> Result<Established<S>, Error> {
    let result = answer(own, socket, service, has_room).await;
    if let Err(Error::Rejected(rejection)) = &result {
        count(rejection);
    }
    result
}

pub(crate) fn count(rejection: &Rejection) {
    metrics::counter!("kvkeep_net_rejected_total", "reason" => rejection.label()).increment(1);
}

async fn answer<S: Socket>(
    own: &Endpoint,
    mut socket: S,
    service: Service,
    has_room: impl FnOnce(&Principal, bool) -> bool,
) -> Result<Established<S>, Error> {
    exchange_preambles(own, &mut socket, &[]).await?;
    let configs = own.keyring.as_ref().map(|keyring| keyring.current());
    let mut transport = match &configs {
        None => Either::Left(socket),
        Some(configs) => match TlsAcceptor::from(configs.server.clone()).accept(socket).into_fallible().await {
            Ok(stream) => Either::Right(Box::new(stream.into())),
            Err((error, _socket)) => return Err(classify(error)),
        },
    };
    let hello: Hello = match frame::decode(&receive_frame(&mut transport).await?) {
        Err(FrameError::Unreadable(unknown @ wire::Error::Unknown { .. })) => {
            let rejection = Rejection::Unsupported(unknown.to_string());
            send(&mut transport, &Err::<Welcome, _>(rejection.clone())).await?;
            return Err(rejection.into());
        }
        hello => hello.map_err(bad_frame)?,
    };
    let verdict = authenticate(own, configs, &transport, &hello.role)
        .and_then(|trust| admit(own, service, &hello).map(|()| trust));
    let peer = hello.role.principal();
    let verdict = verdict.and_then(|trust| if has_room(&peer, hello.lends) { Ok(trust) } else { Err(Rejection::Full) });
    let plaintext_bodies = own.plaintext_bodies && service == Service::Data;
    let release = (peer == Principal::Operator).then(Release::current);
    let welcome = verdict
        .as_ref()
        .map(|_| Welcome { role: own.role.clone(), plaintext_bodies, release })
        .map_err(Rejection::clone);
    send(&mut transport, &welcome).await?;
    let Hello { service, role, release, runs_in, .. } = hello;
    Ok(Established { trust: verdict?, transport, service, peer, role, plaintext_bodies, release, runs_in })
}

fn admit(own: &Endpoint, service: Service, hello: &Hello) -> Result<(), Rejection> {
    if let (Some(dialler), Some(listener)) = (hello.cluster, own.cluster())
        && dialler != listener
        // It may have to tell this master of an order that a crash has lost. No answer can come back until that is obeyed.
        && !(matches!(hello.role, Role::Master(_)) && dialler.succeeds(listener))
    {
        return Err(Rejection::Cluster { dialler, listener });
    }
    if let (Some(dialler), Some(listener)) = (hello.name, own.cluster_name())
        && dialler != listener
    {
        return Err(Rejection::Name { dialler, listener });
    }
    let wrong = |why: &str| Err(Rejection::WrongPeer(why.into()));
    match (service, hello.service, &own.role, &hello.role) {
        (Service::Master, Service::Data, ..) => wrong("this address is a master's, not a node's"),
        (Service::Data, Service::Master | Service::Tunnel, ..) => wrong("this address is a node's, not a master's"),
        (Service::Data, _, _, Role::Master(_) | Role::Operator) => wrong("only tenants and nodes may move bodies"),
        (Service::Data, _, Role::Tenant(lender), Role::Tenant(tenant)) if lender != tenant => {
            wrong("this disk is lent by another tenant")
        }
        _ => Ok(()),
    }
}

/// Believes a claim only if the certificate, where there are credentials, names the same role.
fn authenticate<S>(
    own: &Endpoint,
    configs: Option<Arc<Configs>>,
    transport: &Transport<S>,
    claim: &Role,
) -> Result<Option<Trust>, Rejection> {
    claim.validate().map_err(|error| Rejection::Credential(error.to_string()))?;
    let Either::Right(tls) = transport else { return Ok(None) };
    let trust =
        own.keyring.clone().zip(configs).and_then(|(keyring, configs)| Trust::new(keyring, configs, tls, claim.into()));
    trust.map(Some).ok_or_else(|| Rejection::Credential(format!("the certificate is not for {claim}")))
}

pub(crate) fn preamble(mode: u8) -> [u8; 9] {
    let mut bytes = [mode; 9];
    bytes[..6].copy_from_slice(MAGIC);
    bytes[6..8].copy_from_slice(&WIRE_VERSION.to_le_bytes());
    bytes
}

/// The mode never selects anything: it only lets both ends name a mismatch. So it can't be used to downgrade.
async fn exchange_preambles(own: &Endpoint, socket: &mut impl Socket, then_send: &[u8]) -> Result<(), Error> {
    let mode = if own.keyring.is_some() { TLS } else { PLAIN };
    let sent = socket.write_all(&[&preamble(mode), then_send].concat()).await;
    let mut theirs = [0; 9];
    socket.read_exact(&mut theirs).await?;
    let version = u16::from_le_bytes([theirs[6], theirs[7]]);
    let rejection = match theirs[8] {
        _ if !theirs.starts_with(MAGIC) => Rejection::NotKvkeep,
        _ if version < OLDEST_WIRE_VERSION => Rejection::Version(version),
        theirs if theirs == mode => return Ok(sent?),
        TLS => Rejection::Credential("the peer needs credentials, and none were given".into()),
        PLAIN => Rejection::Credential("credentials were given, but the peer runs without any".into()),
        FULL => Rejection::Full,
        _ => Rejection::NotKvkeep,
    };
    Err(rejection.into())
}

pub(crate) async fn send(socket: &mut impl Socket, message: &impl Wire) -> io::Result<()> {
    let mut bytes = Vec::new();
    frame::encode(message, &mut bytes);
    socket.write_all(&bytes).await?;
    socket.flush().await
}

pub(crate) async fn receive<M: Wire>(socket: &mut impl Socket) -> Result<M, Error> {
    Ok(frame::decode(&receive_frame(socket).await?).map_err(bad_frame)?)
}

async fn receive_frame(socket: &mut impl Socket) -> Result<Vec<u8>, Error> {
    let mut prefix = [0; PREFIX_BYTES];
    socket.read_exact(&mut prefix).await.map_err(classify)?;
    let mut body = vec![0; frame::body_length(prefix, MAX_GREETING_BYTES).map_err(bad_frame)?];
    socket.read_exact(&mut body).await.map_err(classify)?;
    Ok(body)
}

/// Tells a refused certificate from a fault of the network.
fn classify(error: io::Error) -> Error {
    use rustls::{AlertDescription as Alert, Error as Tls};
    let problem = match error.get_ref().and_then(|inner| inner.downcast_ref::<Tls>()) {
        Some(Tls::InvalidCertificate(why)) => {
            format!("the peer's certificate is expired or from an authority that is not trusted here ({why})")
        }
        Some(Tls::NoCertificatesPresented) => "the peer presented no certificate".into(),
        Some(Tls::AlertReceived(
            alert @ (Alert::UnknownCA
            | Alert::BadCertificate
            | Alert::CertificateExpired
            | Alert::CertificateUnknown
            | Alert::DecryptError),
        )) => format!("the peer refused this certificate ({alert:?})"),
        _ => return error.into(),
    };
    Rejection::Credential(problem).into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Authority, Security};

    /// [`Endpoint::new`] refuses to claim what its file does not certify, so the claim is changed afterwards.
    #[tokio::test]
    async fn a_tenants_certificate_backs_no_other_claim_at_either_end() {
        let dir = tempfile::tempdir().unwrap();
        Authority::create(dir.path(), Duration::from_secs(3600), &[Holder::Tenant("rival".into())]).unwrap();
        let endpoint = |role| Endpoint::new(&Security::new(Some(dir.path())), role).unwrap();
        let master = Role::Master("127.0.0.1:1".into());
        for claim in [master.clone(), Role::Node, Role::Operator, Role::Tenant("acme".into())] {
            let (honest, mut liar) = (endpoint(master.clone()), endpoint(Role::Tenant("rival".into())));
            liar.role = claim;

            let (near, far) = tokio::io::duplex(1 << 16);
            let (_, accepted) =
                tokio::join!(dial(&liar, near, Target::Master), accept(&honest, far, Service::Master, |_, _| true));
            assert!(matches!(accepted, Err(Error::Rejected(Rejection::Credential(_)))));

            let (near, far) = tokio::io::duplex(1 << 16);
            let (dialled, _) =
                tokio::join!(dial(&honest, near, Target::Master), accept(&liar, far, Service::Master, |_, _| true));
            assert!(matches!(dialled, Err(Error::Rejected(Rejection::Credential(_)))));
        }
    }
}
