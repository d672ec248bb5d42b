//! What arrives on a socket.

use std::{
    io::Write,
    net::{Shutdown, TcpListener, TcpStream},
    sync::LazyLock,
};

use kvkeep_master_server::PeerFrame;
use kvkeep_net::{Endpoint, Role, Security};
use kvkeep_protocol::{
    ClusterId,
    control::{FromMaster, ToMaster},
    data::{FromNode, ToNode},
    frame,
    wire::{self, Wire},
};
use kvkeep_test_peer::{accept, block_on};

use crate::{Target, messages::encodings};

/// Every input is tried as every kind of message.
pub const FRAMES: Target = Target {
    name: "frames",
    seeds: || {
        let control = encodings::<ToMaster>(2000).chain(encodings::<FromMaster>(2000));
        control
            .chain(encodings::<PeerFrame>(4000))
            .chain(encodings::<FromNode>(50))
            .chain(encodings::<ToNode>(50))
            .collect()
    },
    run: |body| {
        decodes::<ToMaster>(body)
            | decodes::<FromMaster>(body)
            | decodes::<PeerFrame>(body)
            | decodes::<ToNode>(body)
            | decodes::<FromNode>(body)
    },
};

/// What decodes must survive being passed on.
fn decodes<M: Wire>(body: &[u8]) -> bool {
    let pass_on = |body: &[u8]| frame::decode::<M>(body).ok().map(|message| wire::to_vec(&message));
    pass_on(body).inspect(|passed| assert_eq!(pass_on(passed).as_ref(), Some(passed))).is_some()
}

const PREAMBLE: &[u8] = b"KVKEEP\x08\0\0";

/// All that a dialler sends to a node, up to the end of its first request. Every input is tried as it is, and with the
/// request's lengths repaired, since a request that has grown or shrunk would otherwise never reach its decoder whole.
pub const HANDSHAKE: Target = Target {
    name: "handshake",
    seeds: || {
        let greet = |(request, role): (Vec<u8>, Role)| {
            const DATA_SERVICE: u8 = 1;
            let mut bytes = PREAMBLE.to_vec();
            frame::encode(&(DATA_SERVICE, role, Some(ClusterId::from(7)), Some(ClusterId::from(7).name())), &mut bytes);
            [bytes, record(&request)].concat()
        };
        // Enough for every kind of request.
        encodings::<ToNode>(100).zip([Role::Node, Role::Tenant("acme".into())].into_iter().cycle()).map(greet).collect()
    },
    run: |bytes| is_heard(bytes) | with_lengths_repaired(bytes).is_some_and(|it| it != bytes && is_heard(&it)),
};

/// A record's length, and then the frame in it.
fn record(request: &[u8]) -> Vec<u8> {
    let prefix = |length: usize| (length as u32).to_le_bytes();
    [&prefix(frame::PREFIX_BYTES + request.len())[..], &prefix(request.len()), request].concat()
}

fn with_lengths_repaired(bytes: &[u8]) -> Option<Vec<u8>> {
    let (prefix, rest) = bytes.get(PREAMBLE.len()..)?.split_first_chunk()?;
    let after_hello = rest.get(frame::body_length(*prefix, rest.len()).ok()?..)?;
    let request = after_hello.get(2 * frame::PREFIX_BYTES..)?;
    Some([&bytes[..bytes.len() - after_hello.len()], &record(request)].concat())
}

/// Whether a node accepts the dialler and reads its first request.
fn is_heard(bytes: &[u8]) -> bool {
    static LISTENER: LazyLock<TcpListener> = LazyLock::new(|| TcpListener::bind("127.0.0.1:0").unwrap());
    let mut dialler = TcpStream::connect(LISTENER.local_addr().unwrap()).unwrap();
    // Nobody reads yet, so it must fit the socket's buffer.
    dialler.write_all(&bytes[..bytes.len().min(4096)]).unwrap();
    dialler.shutdown(Shutdown::Write).unwrap();
    let node = Endpoint::new(&Security::default(), Role::Node).unwrap();
    node.set_cluster(ClusterId::from(7));
    let accepted = accept(&node, LISTENER.accept().unwrap().0);
    accepted.is_ok_and(|mut lane| block_on(lane.receiver.next::<ToNode>()).is_ok())
}
