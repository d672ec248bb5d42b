//! Over real sockets and files, a reader gets its object or a refusal.

use std::{
    fs::File,
    io, iter,
    net::{Shutdown, TcpListener, TcpStream},
    os::unix::fs::FileExt,
    sync::mpsc,
    thread,
};

use kvkeep_protocol::{
    Address,
    data::{ChunkRange, DataRequest, FromNode, Grant, Refusal, ToNode, Write},
    mount::{NodeMessage, NodeOrder},
    objects::CopyAt,
};

use crate::rig::*;

#[test]
fn saved_objects_read_back_after_a_restart_and_pass_an_audit() {
    for dir in both_kinds() {
        let path = dir.path().join("disk");
        let mut rig = Rig::open(&path);
        let sizes = [1, 4096, CHUNK, CHUNK + 1, 20 * CHUNK - 3];
        let saved: Vec<_> = sizes.into_iter().zip(0..).map(|(size, place)| rig.put(place << 20, size)).collect();
        drop(rig);
        let audit = kvkeep_node_server::audit(&path).unwrap();
        assert_eq!((audit.objects, audit.object_bytes, audit.is_clean()), (5, sizes.iter().sum(), true));

        let rig = Rig::open(&path);
        let stream = &mut rig.connect();
        // Five times, to be served from the disk and from the cache, and all asked for before the first answer.
        let requests = || saved.iter().cycle().take(5 * saved.len());
        let ids: Vec<_> = requests().map(|write| ask_for(stream, write)).collect();
        requests().zip(ids).for_each(|(write, id)| assert_eq!(receive(stream, id, write), Ok(())));
    }
}

#[test]
fn many_readers_of_one_object_all_get_it() {
    for dir in both_kinds() {
        let mut rig = Rig::open(&dir.path().join("disk"));
        let write = rig.put(0, 9 * CHUNK + 5);
        let mut streams: Vec<_> = (0..24).map(|_| rig.connect()).collect();
        let ids: Vec<_> = streams.iter_mut().map(|stream| ask_for(stream, &write)).collect();
        // The first readers to ask stay frozen until the last have finished.
        streams.iter_mut().zip(ids).rev().for_each(|(stream, id)| assert_eq!(receive(stream, id, &write), Ok(())));
    }
}

#[test]
fn frozen_peers_hold_no_range_and_harm_no_later_object() {
    for dir in both_kinds() {
        let mut rig = Rig::open(&dir.path().join("disk"));
        let (read, mut reader) = (rig.put(0, 64 * CHUNK), rig.connect());
        let reading = ask_for(&mut reader, &read);
        let (unfinished, mut writer) = (rig.grant(0, 3 * CHUNK), rig.connect());
        let writing = writer.open_write(&unfinished).unwrap();
        writer.send_chunk(writing, &unfinished.blocks, 0, &body(&unfinished));

        let later = rig.put(0, 64 * CHUNK);
        (1..3).for_each(|index| writer.send_chunk(writing, &unfinished.blocks, index, &body(&unfinished)));
        assert_eq!(writer.verdict(), Err(Refusal::Fenced));
        assert_eq!(receive(&mut reader, reading, &read), Err(Refusal::Absent));
        assert_eq!(rig.get(&later), Ok(()));
    }
}

#[test]
fn a_damaged_body_is_never_sent() {
    for dir in both_kinds() {
        let path = dir.path().join("disk");
        let mut rig = Rig::open(&path);
        let write = rig.put(0, 12 * CHUNK);
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(b"rot", write.grant.extents[1].offset).unwrap();
        assert_eq!([rig.get(&write), rig.get(&write)], [Err(Refusal::Corrupt), Err(Refusal::Absent)]);
        assert!(matches!(rig.next_message(), NodeMessage::Lost { copy, .. } if copy.object == write.blocks.object));
    }
}

#[test]
fn readers_racing_overwrites_get_their_object_or_a_miss() {
    for dir in both_kinds() {
        let mut rig = Rig::open(&dir.path().join("disk"));
        let mut old = rig.put(0, 5 * CHUNK);
        for _ in 0..20 {
            let mut stream = rig.connect();
            let reader =
                thread::spawn(move || std::iter::repeat_with(|| read(&mut stream, &old).err()).flatten().next());
            old = rig.put(0, 5 * CHUNK);
            assert_eq!(reader.join().unwrap(), Some(Refusal::Absent));
        }
    }
}

#[test]
fn a_copy_order_skips_a_source_that_lacks_the_object() {
    let [one, other] = both_kinds();
    let (mut source, mut target) = (Rig::open(&one.path().join("disk")), Rig::open(&other.path().join("disk")));
    let at = |Write { grant, .. }: &Write| CopyAt {
        rack: Default::default(),
        namespace: grant.namespace,
        address: grant.address.clone(),
        generation: grant.generation,
    };
    let (original, never_written) = (source.put(0, 3 * CHUNK + 1), source.grant(0, 1));
    let copy = target.grant(0, 3 * CHUNK + 1);
    for (sources, saved) in [(vec![at(&never_written)], false), (vec![at(&never_written), at(&original)], true)] {
        target.order(NodeOrder::Copy {
            tenant: tenant(),
            blocks: copy.blocks.clone(),
            sources,
            grant: copy.grant.clone(),
        });
        match target.next_message() {
            NodeMessage::Copied { durable, .. } => assert!(durable && saved),
            other => assert!(matches!(other, NodeMessage::CopyNotBegun { .. }) && !saved),
        }
    }
    assert_eq!(target.get(&copy), Ok(()));
}

/// Passes connections on to a node. Gives its own address, and each connection that it takes.
fn relay(to: Address) -> (Address, mpsc::Receiver<TcpStream>) {
    let (listener, (taken, connections)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let address = listener.local_addr().unwrap().to_string().as_str().into();
    thread::spawn(move || {
        for near in listener.incoming().map(Result::unwrap) {
            let far = TcpStream::connect(to.as_str()).unwrap();
            taken.send(near.try_clone().unwrap()).unwrap();
            for (mut from, mut to) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)] {
                thread::spawn(move || io::copy(&mut from, &mut to));
            }
        }
    });
    (address, connections)
}

#[test]
fn copies_share_a_connection_and_replace_it_once_it_is_closed() {
    let [dir, _] = both_kinds();
    let (mut source, mut target) = (Rig::open(&dir.path().join("source")), Rig::open(&dir.path().join("target")));
    let (address, connections) = relay(source.node.address().unwrap().clone());
    for round in 0..2 {
        for number in 0..10 {
            let (offset, is_there) = ((10 * round + number) * 2 * CHUNK, number != 5);
            let original = if is_there { source.put(offset, CHUNK + 1) } else { source.grant(offset, CHUNK + 1) };
            let Grant { namespace, generation, .. } = original.grant;
            let sources = vec![CopyAt { rack: Default::default(), namespace, address: address.clone(), generation }];
            let copy = target.grant(offset, CHUNK + 1);
            let grant = copy.grant.clone();
            target.order(NodeOrder::Copy { tenant: tenant(), blocks: copy.blocks.clone(), sources, grant });
            assert_eq!(matches!(target.next_message(), NodeMessage::Copied { durable: true, .. }), is_there);
            assert!(!is_there || target.get(&copy).is_ok());
        }
        let taken = Vec::from_iter(connections.try_iter());
        assert_eq!(taken.len(), 1);
        taken[0].shutdown(Shutdown::Both).unwrap();
    }
}

#[test]
fn a_move_within_the_disk_waits_for_no_copy_from_another_node() {
    const STUCK: u64 = 100;
    for dir in both_kinds() {
        let mut rig = Rig::open(&dir.path().join("disk"));
        let silent = TcpListener::bind("127.0.0.1:0").unwrap();
        let elsewhere = Address::from(silent.local_addr().unwrap().to_string().as_str());
        let original = rig.grant(0, 9 * CHUNK + 1);
        let moved = Write { blocks: original.blocks.clone(), ..rig.grant(12 * CHUNK, 9 * CHUNK + 1) };
        assert_eq!(rig.connect().write(&original, &body(&original)), Ok(()));
        let Grant { namespace, generation, ref address, .. } = original.grant;
        let order = |rig: &Rig, write: Write, address: &Address| {
            let sources = vec![CopyAt { rack: Default::default(), namespace, address: address.clone(), generation }];
            let grant = sealed(&write.blocks, write.grant);
            rig.order(NodeOrder::Copy { tenant: tenant(), blocks: write.blocks.clone(), sources, grant });
        };
        for number in 0..STUCK {
            let stuck = rig.grant(24 * CHUNK + number * 4096, 1);
            order(&rig, stuck, &elsewhere);
        }
        order(&rig, moved.clone(), address);
        let is_moved = |_| matches!(rig.next_message(), NodeMessage::Copied { durable: true, .. });
        assert!((0..STUCK / 2).any(is_moved));
        let mut peer = rig.connect();
        let id = ask_for(&mut peer, &moved);
        assert_eq!(receive(&mut peer, id, &original), Ok(()));
    }
}

/// B1804. A reader that had to wait for memory would cost the stalled one its session.
#[test]
fn chunks_that_wait_on_one_drive_take_no_memory_from_the_readers_of_another() {
    let dir = tempfile::tempdir().unwrap();
    let mut rig = Rig::open_with(&dir.path().join("first"), |config| {
        (config.unsent_bytes, config.cache_bytes) = (4 << 20, 0);
        config.disks.push(config.disks[0].clone());
        config.disks[1].path = dir.path().join("second");
    });
    let on_first = rig.put(0, 16 << 20);
    rig.go_on_with_second_disk();
    let (on_second, mut stalled) = (rig.put(0, 16 << 20), rig.connect());
    let (id, began) = (ask_for(&mut stalled, &on_first), std::time::Instant::now());
    while began.elapsed().as_millis() < 1500 {
        assert_eq!(rig.get(&on_second), Ok(()));
    }
    assert_eq!(receive(&mut stalled, id, &on_first), Ok(()));
}

#[test]
fn a_range_of_a_block_gives_just_those_chunks_and_one_outside_it_is_refused() {
    for dir in both_kinds() {
        let mut rig = Rig::open(&dir.path().join("disk"));
        let write = rig.put(0, 20 * CHUNK - 3);
        let (body, mut peer) = (body(&write), rig.connect());
        let mut read = |start, end: u32| {
            let id = peer.begin_range(DataRequest::Read(read_of(&write)), Some(ChunkRange { start, end }));
            let mut indexes = Vec::new();
            peer.receive(id, end.saturating_sub(start).max(1), |index, chunk| {
                assert!(body.chunks(CHUNK as usize).nth(index as usize) == Some(&chunk), "wrong bytes");
                indexes.push(index);
            })?;
            Ok(indexes)
        };
        for (start, end) in [(8, 16), (0, 1), (16, 20), (0, 20)] {
            assert_eq!(read(start, end), Ok(Vec::from_iter(start..end)));
        }
        for (start, end) in [(3, 3), (5, 2), (16, 21), (20, 28), (0, u32::MAX)] {
            assert_eq!(read(start, end), Err(Refusal::Malformed));
        }
    }
}

/// B1805.
#[test]
fn a_waiting_client_that_stops_answering_is_passed_over_until_it_answers() {
    let dir = tempfile::tempdir().unwrap();
    let mut rig = Rig::open(&dir.path().join("disk"));
    let (large, small) = (rig.put(0, 16 << 20), rig.put(20 << 20, CHUNK));
    // Each of these holds a turn for several ticks. They are not asked, as a client of the last release is not.
    let mut stalled = Vec::from_iter((0..80).map(|_| rig.connect()));
    let [mut frozen, mut last] = [rig.connect(), rig.connect()];
    let sync = |peer: &mut Peer| {
        let id = peer.begin_range(DataRequest::Read(read_of(&small)), Some(ChunkRange { start: 0, end: 0 }));
        let is_not_it = |message: &FromNode| *message != FromNode::Ended(id, Err(Refusal::Malformed));
        Vec::from_iter(iter::repeat_with(|| peer.hear().unwrap().0).take_while(is_not_it))
    };
    frozen.send(&ToNode::Here, &[]).unwrap();
    stalled.iter_mut().for_each(|peer| _ = ask_for(peer, &large));
    assert!(stalled[..20].iter_mut().all(|peer| matches!(peer.hear(), Ok((FromNode::Chunk(_), _)))));
    let id = ask_for(&mut frozen, &small);
    assert_eq!(frozen.hear().unwrap().0, FromNode::AreYouThere);
    assert_eq!(read(&mut last, &small), Ok(()));
    assert!(sync(&mut frozen).iter().all(|message| *message == FromNode::AreYouThere));

    frozen.send(&ToNode::Here, &[]).unwrap();
    let chunk = loop {
        match frozen.hear().unwrap() {
            (FromNode::AreYouThere, _) => frozen.send(&ToNode::Here, &[]).unwrap(),
            (FromNode::Chunk(header), chunk) if header.transfer == id => break chunk,
            (other, _) => panic!("unexpected {other:?}"),
        }
    };
    assert!(chunk == body(&small));
}
