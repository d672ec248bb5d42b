//! Connections over real loopback sockets.

mod credentials;
mod handshake;
mod lanes;
mod links;

use std::{
    io,
    net::{TcpListener, TcpStream},
    thread,
    time::Duration,
};

use kvkeep_net::{Authority, Endpoint, Error, Holder, Lane, Rejection, Role, Security};
use kvkeep_protocol::{Address, TenantId};
use kvkeep_test_peer::{accept, block_on};
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(60);
const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

fn tenant(name: &str) -> Role {
    Role::Tenant(name.into())
}

fn plain(role: Role) -> Endpoint {
    Endpoint::new(&Security::default(), role).unwrap()
}

/// With the tenants `acme` and `rival`.
fn authority() -> TempDir {
    let dir = TempDir::new().unwrap();
    Authority::create(dir.path(), YEAR, &[Holder::Tenant("acme".into()), Holder::Tenant("rival".into())]).unwrap();
    dir
}

fn secured(dir: &TempDir, role: Role) -> Endpoint {
    Endpoint::new(&Security::new(Some(dir.path())), role).unwrap()
}

fn listen() -> (TcpListener, Address) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string().parse().unwrap();
    (listener, address)
}

fn dial(dialler: &Endpoint, address: &Address) -> Result<Lane, Error> {
    block_on(dialler.connect_data(address, TenantId::of("acme")))
}

/// Dials for `acme`'s objects, and gives what each end made of it.
fn meet(dialler: &Endpoint, listener: &Endpoint) -> (Result<Lane, Error>, Result<Lane, Error>) {
    let (socket, address) = listen();
    thread::scope(|scope| {
        let accepted = scope.spawn(|| accept(listener, socket.accept().unwrap().0));
        (dial(dialler, &address), accepted.join().unwrap())
    })
}

fn pair(dialler: &Endpoint, listener: &Endpoint) -> (Lane, Lane) {
    let (dialled, accepted) = meet(dialler, listener);
    (dialled.unwrap(), accepted.unwrap())
}

/// A connection's two raw ends, of which the first has already said `bytes`.
fn raw_peer(bytes: &[u8]) -> (TcpStream, TcpStream) {
    let (listener, address) = listen();
    let mut peer = TcpStream::connect(address.as_str()).unwrap();
    io::Write::write_all(&mut peer, bytes).unwrap();
    (peer, listener.accept().unwrap().0)
}

#[track_caller]
fn rejection<T>(result: Result<T, Error>) -> Rejection {
    match result {
        Err(Error::Rejected(rejection)) => rejection,
        Err(other) => panic!("not a rejection: {other}"),
        Ok(_) => panic!("the connection was accepted"),
    }
}

#[track_caller]
fn fault<T>(result: Result<T, Error>) -> io::ErrorKind {
    match result {
        Err(Error::Io(error)) => error.kind(),
        Err(other) => panic!("not a fault: {other}"),
        Ok(_) => panic!("the connection was accepted"),
    }
}
