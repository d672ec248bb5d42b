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

/// All that a dialler sends to a node, up to the end of its first request.
pub const HANDSHAKE: Target = Target {
    name: "handshake",
    seeds: || {
        let greet = |(request, role): (Vec<u8>, Role)| {
            const DATA_SERVICE: u8 = 1;
            let mut bytes = b"KVKEEP\x08\0\0".to_vec();
            frame::encode(&(DATA_SERVICE, role, Some(ClusterId::from(7)), Some(ClusterId::from(7).name())), &mut bytes);
            // A record's length, and then the frame in it.
            bytes.extend(((frame::PREFIX_BYTES + request.len()) as u32).to_le_bytes());
            frame::encode(&frame::decode::<ToNode>(&request).unwrap(), &mut bytes);
            bytes
        };
        encodings::<ToNode>(8).zip([Role::Node, Role::Tenant("acme".into())].into_iter().cycle()).map(greet).collect()
    },
    run: |bytes| {
        static LISTENER: LazyLock<TcpListener> = LazyLock::new(|| TcpListener::bind("127.0.0.1:0").unwrap());
        let mut dialler = TcpStream::connect(LISTENER.local_addr().unwrap()).unwrap();
        // Nobody reads yet, so it must fit the socket's buffer.
        dialler.write_all(&bytes[..bytes.len().min(4096)]).unwrap();
        dialler.shutdown(Shutdown::Write).unwrap();
        let node = Endpoint::new(&Security::default(), Role::Node).unwrap();
        node.set_cluster(ClusterId::from(7));
        let accepted = accept(&node, LISTENER.accept().unwrap().0);
        accepted.is_ok_and(|mut lane| block_on(lane.receiver.next::<ToNode>()).is_ok())
    },
};
