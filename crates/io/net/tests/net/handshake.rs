//! Each end learns who the other is, or refuses it by name and in time.

use std::io::{ErrorKind, Read, Write};

use kvkeep_protocol::{ClusterId, Principal, frame};

use super::*;

/// What tenant `acme` of cluster 7 sends a node. These bytes are wire version 8, and may never change.
const GREETING: &[u8] = b"KVKEEP\x08\0\0\x1c\0\0\0\x94\x01\x92\0\xa4acme\xc4\x10\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x07\xc0";

#[test]
fn each_end_learns_who_the_other_is() {
    let (client, node) = pair(&plain(tenant("acme")), &plain(Role::Node));
    assert_eq!(client.peer, Principal::Node);
    assert_eq!(node.peer, Principal::Tenant(TenantId::of("acme")));
}

#[test]
fn a_stored_greeting_is_answered_as_it_always_was() {
    let node = plain(Role::Node);
    node.set_cluster(ClusterId::from(7));
    let (mut peer, socket) = raw_peer(GREETING);
    assert_eq!(accept(&node, socket).unwrap().peer, Principal::Tenant(TenantId::of("acme")));
    let mut answer = Vec::new();
    peer.read_to_end(&mut answer).unwrap();
    assert_eq!(answer, b"KVKEEP\x08\0\0\x06\0\0\0\x92\0\x93\x01\xc2\xc0");
}

#[test]
fn an_older_version_is_refused_by_name_at_either_end() {
    let (_peer, socket) = raw_peer(b"KVKEEP\x01\0\0");
    assert!(rejection(accept(&plain(Role::Node), socket)).to_string().contains("wire version 1"));

    let (listener, address) = listen();
    let older = thread::spawn(move || {
        let mut socket = listener.accept().unwrap().0;
        socket.write_all(b"KVKEEP\x07\0\0").unwrap();
        socket
    });
    assert_eq!(rejection(dial(&plain(tenant("acme")), &address)), Rejection::Version(7));
    older.join().unwrap();
}

#[test]
fn a_later_version_with_longer_greetings_is_accepted_at_either_end() {
    #[derive(kvkeep_protocol::wire::Wire)]
    struct Longer(u8, Role, Option<u8>, Option<u8>, Option<u8>, bool, Option<u8>, String);
    let mut hello = b"KVKEEP\x09\0\0".to_vec();
    frame::encode(&Longer(1, tenant("acme"), None, None, None, false, None, "more".into()), &mut hello);
    let (_peer, socket) = raw_peer(&hello);
    assert_eq!(accept(&plain(Role::Node), socket).unwrap().peer, Principal::Tenant(TenantId::of("acme")));

    let (listener, address) = listen();
    let later = thread::spawn(move || {
        let (mut socket, mut welcome) = (listener.accept().unwrap().0, b"KVKEEP\x09\0\0".to_vec());
        frame::encode(&Ok::<_, ()>((Role::Node, false, None::<u8>, String::from("more"))), &mut welcome);
        socket.write_all(&welcome).unwrap();
        socket
    });
    assert_eq!(dial(&plain(tenant("acme")), &address).unwrap().peer, Principal::Node);
    later.join().unwrap();
}

#[test]
fn a_dialler_that_wants_an_unknown_service_is_told_so() {
    let mut hello = b"KVKEEP\x09\0\0".to_vec();
    frame::encode(&(40u8, tenant("acme"), None::<u8>, None::<u8>), &mut hello);
    let (mut peer, socket) = raw_peer(&hello);
    let refusal = rejection(accept(&plain(Role::Node), socket));
    assert!(refusal.to_string().contains("does not know Service::40"), "{refusal}");
    let mut answer = Vec::new();
    peer.read_to_end(&mut answer).unwrap();
    assert_eq!(frame::decode::<Result<(), Rejection>>(&answer[9 + frame::PREFIX_BYTES..]).unwrap(), Err(refusal));
}

#[test]
fn another_cluster_is_refused() {
    let (copier, node) = (plain(Role::Node), plain(Role::Node));
    node.set_cluster(ClusterId::from(1));
    pair(&copier, &node);
    copier.set_cluster(ClusterId::from(2));
    let (dialled, accepted) = meet(&copier, &node);
    let expected = Rejection::Cluster { dialler: ClusterId::from(2), listener: ClusterId::from(1) };
    assert_eq!([rejection(dialled), rejection(accepted)], [expected.clone(), expected]);
}

#[test]
fn garbage_and_oversized_greetings_are_refused() {
    let accept = |bytes| {
        let (_peer, socket) = raw_peer(bytes);
        accept(&plain(Role::Node), socket)
    };
    assert_eq!(rejection(accept(b"SSH-2.0-OpenSSH\r\n")), Rejection::NotKvkeep);
    assert_eq!(fault(accept(b"KVKEEP\x08\0\0\xff\xff\xff\xff")), ErrorKind::InvalidData);
    assert_eq!(fault(accept(b"KVKEEP\x08\0\0\x02\0\0\0\x77\x77")), ErrorKind::InvalidData);
    assert!(
        rejection(accept(b"KVKEEP\x08\0\0\x07\0\0\0\x94\x01\x92\0\xa0\xc0\xc0")).to_string().contains("1 to 64 bytes")
    );
}

#[test]
fn a_peer_that_never_finishes_its_greeting_is_dropped() {
    let (_peer, socket) = raw_peer(&GREETING[..15]);
    assert_eq!(fault(accept(&plain(Role::Node), socket)), ErrorKind::TimedOut);
}

#[test]
fn a_dialler_gives_up_when_the_listener_is_frozen() {
    let (_listener, address) = listen();
    assert_eq!(fault(dial(&plain(Role::Node), &address)), ErrorKind::TimedOut);
}

#[test]
fn a_full_listener_says_so_and_that_is_no_mistake() {
    let (listener, address) = listen();
    let node = thread::spawn(move || {
        let socket = listener.accept().unwrap().0;
        socket.set_nonblocking(true).unwrap();
        block_on(async { plain(Role::Node).refuse_full(socket.try_into().unwrap()) })
    });
    let refusal = rejection(dial(&plain(tenant("acme")), &address));
    assert_eq!((refusal.is_mistake(), refusal), (false, Rejection::Full));
    node.join().unwrap();
}

#[test]
fn listening_needs_a_free_port_and_off_loopback_credentials() {
    let (_taken, address) = listen();
    let node = plain(Role::Node);
    assert!(matches!(node.bind(address.as_str()), Err(Error::PortInUse(_))));
    assert!(matches!(node.bind("0.0.0.0:0"), Err(Error::NeedsCredentials(_))));
    assert!(matches!(node.bind("[::]:0"), Err(Error::NeedsCredentials(_))));
    assert!(node.bind("localhost:0").unwrap().local_addr().unwrap().ip().is_loopback());
}

#[test]
fn listening_waits_for_a_predecessor_that_is_still_dying() {
    let ((dying, address), node) = (listen(), plain(Role::Node));
    std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_millis(50));
        drop(dying);
    });
    node.bind(address.as_str()).unwrap();
}
