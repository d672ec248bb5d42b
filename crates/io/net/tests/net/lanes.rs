//! Messages and bodies cross intact in every mode, and in the clear only when that was chosen.

use std::io::{ErrorKind, Read, Write};

use kvkeep_protocol::limits::{BULK_BYTES, CHUNK_BYTES};

use super::*;

/// A client and a node in each mode: no credentials, encrypted, and plaintext bodies.
fn every_mode() -> [(Endpoint, Endpoint); 3] {
    let dir = authority();
    let client = secured(&dir, tenant("acme"));
    let trusting = Security::new(Some(dir.path())).with_plaintext_bodies(true);
    [
        (plain(tenant("acme")), plain(Role::Node)),
        (client.clone(), secured(&dir, Role::Node)),
        (client, Endpoint::new(&trusting, Role::Node).unwrap()),
    ]
}

fn body(length: usize) -> Vec<u8> {
    (length..2 * length).map(|index| ((index as u32).wrapping_mul(2_654_435_761) >> 24) as u8).collect()
}

#[test]
fn bodies_of_every_kind_of_length_cross_intact_in_both_directions() {
    let bulk = BULK_BYTES as usize;
    let lengths =
        [0, 1, 2047, 2048, bulk - 1, bulk - 1, bulk - 1, bulk, 7, CHUNK_BYTES, bulk - 1, CHUNK_BYTES].repeat(20);
    for (client, node) in every_mode() {
        let (mut client, mut node) = pair(&client, &node);
        let echo = async {
            for _ in &lengths {
                let mut body = vec![0; node.receiver.next::<u32>().await.unwrap() as usize];
                node.receiver.body(&mut body).await.unwrap();
                node.sender.send_with(&(body.len() as u32), &body).await.unwrap();
            }
            node.sender.flush().await.unwrap();
        };
        let send = async {
            for &length in &lengths {
                client.sender.send_with(&(length as u32), &body(length)).await.unwrap();
            }
            client.sender.flush().await.unwrap();
        };
        let check = async {
            for &length in &lengths {
                let mut back = vec![0; client.receiver.next::<u32>().await.unwrap() as usize];
                client.receiver.body(&mut back).await.unwrap();
                assert!(back == body(length));
            }
        };
        block_on(async { tokio::join!(echo, send, check) });
    }
}

/// A lane whose bytes pass through the test once the handshake is over: the client, the node, and the test's two sockets.
fn tapped(client: &Endpoint, node: &Endpoint) -> (Lane, Lane, TcpStream, TcpStream) {
    let ((tap, tap_address), (listener, address)) = (listen(), listen());
    let done = std::sync::atomic::AtomicBool::new(false);
    thread::scope(|scope| {
        let dialled = scope.spawn(|| dial(client, &tap_address).unwrap());
        let accepted = scope.spawn(|| accept(node, listener.accept().unwrap().0).unwrap());
        let ends = [tap.accept().unwrap().0, TcpStream::connect(address.as_str()).unwrap()];
        let relays = [0, 1].map(|from| {
            let (mut from, mut to, done) =
                (ends[from].try_clone().unwrap(), ends[1 - from].try_clone().unwrap(), &done);
            from.set_read_timeout(Some(Duration::from_millis(5))).unwrap();
            scope.spawn(move || {
                while !done.load(std::sync::atomic::Ordering::Relaxed) {
                    _ = io::copy(&mut from, &mut to);
                }
            })
        });
        let lanes = (dialled.join().unwrap(), accepted.join().unwrap());
        done.store(true, std::sync::atomic::Ordering::Relaxed);
        relays.into_iter().for_each(|relay| relay.join().unwrap());
        let [from_client, to_node] = ends;
        from_client.set_read_timeout(Some(PATIENCE)).unwrap();
        (lanes.0, lanes.1, from_client, to_node)
    })
}

#[test]
fn bodies_can_be_read_or_altered_on_the_way_only_without_credentials_or_by_the_operators_choice() {
    for length in [16, CHUNK_BYTES] {
        let outcomes = every_mode().map(|(client, node)| {
            let (mut client, mut node, mut from_client, mut to_node) = tapped(&client, &node);
            let (is_encrypted, mut wire) = (client.sender.is_encrypted(), Vec::new());
            let sender = thread::spawn(move || {
                block_on(async { client.sender.send_with(&7u8, &body(length)).await.and(client.sender.flush().await) })
            });
            from_client.read_to_end(&mut wire).unwrap();
            sender.join().unwrap().unwrap();
            let is_readable = wire.windows(16).any(|window| window == &body(length)[..16]);
            let last_of_body = wire.len() - 1 - if is_encrypted { 16 } else { 0 };
            wire[last_of_body] ^= 1;
            let relay = thread::spawn(move || to_node.write_all(&wire));
            let received = block_on(async {
                node.receiver.next::<u8>().await?;
                node.receiver.body(&mut vec![0; length]).await
            });
            relay.join().unwrap().unwrap();
            (is_encrypted, is_readable, received.map_err(|error| error.kind()))
        });
        assert_eq!(
            outcomes,
            [(false, true, Ok(())), (true, false, Err(ErrorKind::InvalidData)), (false, true, Ok(()))]
        );
    }
}

#[test]
fn a_peer_that_stops_inside_a_record_or_stops_reading_is_dropped() {
    let (client, node) = &every_mode()[0];
    let (mut client, mut node, _unread, mut to_node) = tapped(client, node);
    to_node.write_all(&[9]).unwrap();
    let flood = async {
        loop {
            client.sender.send_with(&0u8, &[0; CHUNK_BYTES]).await?;
        }
    };
    let (flooded, received): (io::Result<()>, _) = block_on(async { tokio::join!(flood, node.receiver.next::<u8>()) });
    assert_eq!([flooded.unwrap_err().kind(), received.unwrap_err().kind()], [ErrorKind::TimedOut; 2]);
}

#[test]
fn a_peer_that_trickles_a_body_in_tiny_records_is_dropped() {
    let (client, node) = &every_mode()[0];
    let (_client, mut node, _, mut to_node) = tapped(client, node);
    thread::spawn(move || {
        while to_node.write_all(&[1, 0, 0, 0, 7]).is_ok() {
            thread::sleep(Duration::from_millis(100));
        }
    });
    assert_eq!(block_on(node.receiver.body(&mut vec![0; CHUNK_BYTES])).unwrap_err().kind(), ErrorKind::TimedOut);
}

#[test]
fn a_record_or_frame_that_is_too_long_is_refused_before_it_is_read() {
    let (client, node) = &every_mode()[0];
    for bytes in [&[0xFF; 4][..], &[4, 0, 0, 0, 0xFF, 0xFF, 0, 0]] {
        let (_client, mut node, _, mut to_node) = tapped(client, node);
        to_node.write_all(bytes).unwrap();
        assert_eq!(block_on(node.receiver.next::<u8>()).unwrap_err().kind(), ErrorKind::InvalidData);
    }
}

#[test]
fn each_small_part_of_a_slow_chunk_counts_as_heard() {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    let (client, node) = &every_mode()[0];
    let (mut client, mut node, mut from_client, mut to_node) = tapped(client, node);
    let (heard, mut wire) = (std::sync::Arc::<AtomicBool>::default(), Vec::new());
    node.receiver.report_to(heard.clone());
    thread::spawn(move || {
        block_on(async { client.sender.send_with(&7u8, &body(CHUNK_BYTES)).await.and(client.sender.flush().await) })
    });
    from_client.read_to_end(&mut wire).unwrap();
    // No part is sent until the one before has been heard.
    thread::spawn(move || {
        for part in wire.chunks(20_000) {
            to_node.write_all(part).unwrap();
            while !heard.swap(false, Relaxed) {
                thread::sleep(Duration::from_millis(5));
            }
        }
    });
    let mut received = vec![0; CHUNK_BYTES];
    block_on(async { node.receiver.next::<u8>().await.and(node.receiver.body(&mut received).await) }).unwrap();
    assert!(received == body(CHUNK_BYTES));
}
