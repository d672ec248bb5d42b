//! Only a live grant writes, and only the object that was asked for is read.

use kvkeep_node::Disk;
use kvkeep_protocol::{
    Generations,
    data::{Read, Refusal, Write},
    mount::{NodeMessage, NodeOrder},
    probe::{Guard, set_broken},
    *,
};

use crate::rig::*;

const CHUNK: u64 = limits::CHUNK_BYTES as u64;

#[test]
fn objects_of_awkward_sizes_read_back_whole_and_in_part() {
    let mut rig = Rig::open(4 << 20);
    for size in [1, 4088, 4089, 4096, CHUNK - 8, CHUNK - 1, CHUNK, CHUNK + 1, 2 * CHUNK - 9, 3 * CHUNK] {
        let write = rig.put(0, size);
        assert_eq!(rig.get(&write), Ok(()));
    }
}

#[test]
fn a_copy_in_64_scattered_extents_survives_a_restart() {
    let mut rig = Rig::open(4 << 20);
    let blocks: Vec<_> = (0..64).rev().map(|part| (part * 5, 3)).collect();
    let write = rig.grant_in(&blocks, 64 * 3 * 4096 - 100);
    rig.write(&write).unwrap();
    rig.restart();
    assert_eq!((rig.get(&write), rig.report()), (Ok(()), vec![write.grant.generation]));
}

#[test]
fn an_altered_or_borrowed_grant_is_refused() {
    let mut rig = Rig::open(1 << 20);
    let write = rig.grant(0, 100);
    let changes: [fn(&mut Write); 4] = [
        |write| write.grant.extents[0].offset += 4096,
        |write| write.grant.generation.0 += 1,
        |write| write.blocks.object.0[0] ^= 1,
        |write| write.blocks.block_size += 1,
    ];
    for change in changes {
        let mut altered = write.clone();
        change(&mut altered);
        assert_eq!(rig.write(&altered), Err(Refusal::Fenced));
    }
    for other in [Principal::Tenant(2.into()), Principal::Node, Principal::Operator] {
        assert_eq!(rig.node.begin_write(rig.now, &other, &write).err(), Some(Refusal::Fenced));
    }
    assert_eq!(rig.write(&write), Ok(()));
}

#[test]
fn a_sealed_grant_with_impossible_extents_is_malformed() {
    let mut rig = Rig::open(1 << 20);
    for blocks in [&[][..], &[(0, 1)], &[(0, 1), (0, 1)], &[(255, 2)], &[(0, 2), (9, 0)]] {
        let write = rig.grant_in(blocks, 5000);
        assert_eq!(rig.write(&write), Err(Refusal::Malformed));
    }
}

#[test]
fn another_tenant_or_identity_sees_a_miss_and_harms_nothing() {
    let mut rig = Rig::open(1 << 20);
    let write = rig.put(0, 100);
    let read = read_of(&write);
    assert_eq!(rig.read_as(&Principal::Tenant(2.into()), &read), Err(Refusal::Absent));
    for identity in
        [Identity { object: 99.into(), ..read.blocks.identity(0) }, Identity { size: 99, ..read.blocks.identity(0) }]
    {
        assert_eq!(rig.read_as(&OWNER, &Read { blocks: identity.into(), ..read }), Err(Refusal::Absent));
    }
    assert_eq!(rig.sent(), []);
    assert_eq!(rig.read_as(&Principal::Node, &read), Ok(body(&write)));
}

#[test]
fn each_fence_alone_stops_its_stale_grant() {
    for guard in [Guard::EpochFence, Guard::MountFence, Guard::ExtentFence] {
        let mut rig = Rig::open(1 << 20);
        let stale = rig.grant(0, 100);
        match guard {
            Guard::EpochFence => rig.take_over(),
            Guard::MountFence => {
                rig.epoch.0 -= 1;
                rig.restart();
            }
            _ => drop(rig.put(0, 100)),
        }
        set_broken(&[]);
        assert_eq!(rig.write(&stale), Err(Refusal::Fenced), "{guard:?}");
        set_broken(&[guard]);
        assert_eq!(rig.write(&stale), Ok(()), "something else hides {guard:?}");
        set_broken(&[]);
    }
}

#[test]
fn a_range_remembers_its_generation_after_a_release_or_an_abort() {
    let mut rig = Rig::open(1 << 20);
    let (late, released, aborted) = (rig.grant(1, 100), rig.put(0, 9000), rig.grant(8, 100));
    rig.order(NodeOrder::Release(Generations(vec![released.grant.generation])));
    let writer = rig.begin(&aborted).unwrap();
    rig.node.abort_write(writer);
    for oldest_grant in [late.grant.generation, ExtentGeneration(aborted.grant.generation.0 + 1)] {
        rig.order(NodeOrder::Alive { mark: rig.mark(), oldest_grant });
        for write in [&late, &released, &aborted] {
            assert_eq!(rig.write(write), Err(Refusal::Fenced));
        }
    }
    assert_eq!(rig.get(&released), Err(Refusal::Absent));
}

#[test]
fn an_overtaken_writer_lands_nothing_after_the_new_one_starts() {
    let mut rig = Rig::open(4 << 20);
    let (old, new) = (rig.grant(0, 2 * CHUNK), rig.grant(70, 100));
    let mut frozen = rig.begin(&old).unwrap();
    let in_flight = rig.node.pin(rig.now, frozen.access()).unwrap().unwrap();
    let mut writer = rig.begin(&new).unwrap();
    assert!(rig.node.pin(rig.now, writer.access()).unwrap().is_none());
    rig.node.unpin(rig.now, in_flight, true).unwrap();
    rig.write_chunk(&mut writer, &new, 0).unwrap();
    rig.node.finish_write(writer).unwrap();
    rig.flush();
    assert_eq!(rig.write_chunk(&mut frozen, &old, 0), Err(Refusal::Fenced));
    assert_eq!(rig.get(&new), Ok(()));
}

#[test]
fn a_reader_holds_off_an_overwrite_for_one_read_only() {
    let mut rig = Rig::open(4 << 20);
    let (old, new) = (rig.put(0, 2 * CHUNK), rig.grant(0, 100));
    let reader = rig.node.begin_read(&OWNER, &read_of(&old)).unwrap();
    let in_flight = rig.node.pin(rig.now, reader.access()).unwrap().unwrap();
    let writer = rig.begin(&new).unwrap();
    assert!(rig.node.pin(rig.now, writer.access()).unwrap().is_none());
    rig.node.unpin(rig.now, in_flight, true).unwrap();
    assert_eq!(rig.node.pin(rig.now, reader.access()).err(), Some(Refusal::Absent));
    assert!(rig.node.pin(rig.now, writer.access()).unwrap().is_some());
}

#[test]
fn a_corrupt_copy_is_never_sent_and_is_reported_lost() {
    let mut rig = Rig::open(4 << 20);
    let (hit, spared) = (rig.put(0, 2 * CHUNK), rig.put(200, 100));
    rig.disk.write_at(hit.grant.extents[0].offset + CHUNK + 5, b"rot").unwrap();
    assert_eq!([rig.get(&hit), rig.get(&hit), rig.get(&spared)], [Err(Refusal::Corrupt), Err(Refusal::Absent), Ok(())]);
    let (mount, key, copy) = (rig.mount, hit.blocks.keys[0], copy_id(&hit));
    let lost = |is_corrupt| NodeMessage::Lost { mount, tenant: TENANT, key, copy, is_corrupt };
    assert_eq!(rig.sent(), [lost(true), lost(false)]);
}

#[test]
fn a_write_under_way_is_neither_read_nor_reported_nor_lost() {
    let mut rig = Rig::open(1 << 20);
    let write = rig.grant(0, 100);
    rig.write_unsynced(&write).unwrap();
    assert_eq!((rig.get(&write), rig.sent(), rig.report()), (Err(Refusal::Absent), vec![], vec![]));
}

#[test]
fn a_chunk_damaged_on_the_wire_is_not_stored() {
    let mut rig = Rig::open(1 << 20);
    let write = rig.grant(0, 100);
    let mut writer = rig.begin(&write).unwrap();
    let header = data::ChunkHeader::new(data::TransferId(0), &write.blocks, 0, &body(&write));
    assert_eq!(writer.whole().unwrap().accept(&header, &mut [0; 4096]), Err(Refusal::Corrupt));
    assert_eq!(rig.node.finish_write(writer), Err(Refusal::Malformed));
}

#[test]
fn an_erasure_stops_the_purged_tenants_earlier_grants_and_no_others() {
    let mut rig = Rig::open(1 << 20);
    let (unfinished, late, bystanders) = (rig.grant(0, 300_000), rig.grant(100, 100), rig.grant(101, 100));
    let mut writer = rig.begin(&unfinished).unwrap();
    rig.write_chunk(&mut writer, &unfinished, 0).unwrap();
    let erase = |rig: &mut Rig, tenant, below| {
        rig.order(NodeOrder::Erase {
            below,
            purges: vec![(tenant, below)],
            spared: Vec::new(),
            key_spaces: Vec::new(),
        });
        rig.flush();
        assert_eq!(rig.sent(), [NodeMessage::Erased(below)]);
    };

    erase(&mut rig, TENANT, bystanders.grant.generation);
    assert_eq!(rig.write_chunk(&mut writer, &unfinished, 1), Err(Refusal::Fenced));
    assert_eq!(rig.write(&late), Err(Refusal::Fenced));
    let bodies = rig.node.geometry().data.offset as usize;
    assert!(rig.disk.image()[bodies..].iter().all(|&byte| byte == 0));

    erase(&mut rig, TenantId::of("another"), bystanders.grant.generation.next());
    assert_eq!(rig.write(&late), Err(Refusal::Fenced));
    assert_eq!(rig.write(&bystanders), Ok(()));
}

#[test]
fn an_erasure_reaches_the_end_of_the_disk_however_often_further_purges_come() {
    // Each flush zeroes 16 MiB.
    let mut rig = Rig::open(40 << 20);
    let [first, last] = [0, (37 << 20) / 4096].map(|block| rig.put(block, 100));
    let is_zero = |rig: &Rig, write: &Write| {
        let extent = write.grant.extents[0];
        rig.disk.image()[extent.offset as usize..extent.end() as usize].iter().all(|&byte| byte == 0)
    };
    let purge_and_flush_once = |rig: &mut Rig| {
        let below = rig.grant(2, 100).grant.generation;
        rig.order(NodeOrder::Erase {
            below,
            purges: vec![(TENANT, below)],
            spared: Vec::new(),
            key_spaces: Vec::new(),
        });
        let flush = rig.node.begin_flush(rig.now).unwrap();
        flush.run(&rig.disk).unwrap();
        rig.node.finish_flush(rig.now, flush, true);
    };
    (0..4).for_each(|_| purge_and_flush_once(&mut rig));
    assert!(is_zero(&rig, &first) && is_zero(&rig, &last));

    // The last purge still takes the whole disk, with what lies behind the cursor.
    let behind = rig.put(1, 100);
    let below = behind.grant.generation.next();
    rig.order(NodeOrder::Erase { below, purges: vec![(TENANT, below)], spared: Vec::new(), key_spaces: Vec::new() });
    rig.flush();
    assert!(is_zero(&rig, &behind) && rig.sent().contains(&NodeMessage::Erased(below)));
}

#[test]
fn an_erasure_passes_over_writes_under_way_and_comes_back_for_those_that_are_given_up() {
    let mut rig = Rig::open(1 << 20);
    let is_zero = |rig: &Rig, write: &Write| {
        let extent = write.grant.extents[0];
        rig.disk.image()[extent.offset as usize..extent.end() as usize].iter().all(|&byte| byte == 0)
    };
    let removed = [0, 1, 2].map(|block| rig.put(block, 100));
    rig.order(NodeOrder::Release(Generations(removed.iter().map(|write| write.grant.generation).collect())));
    let (given_up, finished) = (rig.grant(0, 100), rig.grant(1, 100));
    let (stalled_writer, mut writer) = (rig.begin(&given_up).unwrap(), rig.begin(&finished).unwrap());

    let below = given_up.grant.generation;
    rig.order(NodeOrder::Erase { below, purges: vec![(TENANT, below)], spared: Vec::new(), key_spaces: Vec::new() });
    rig.flush();
    assert_eq!(removed.each_ref().map(|write| is_zero(&rig, write)), [false, false, true]);
    rig.write_chunk(&mut writer, &finished, 0).unwrap();
    rig.node.finish_write(writer).unwrap();
    rig.flush();
    assert_eq!(rig.sent(), []);

    rig.node.abort_write(stalled_writer);
    rig.flush();
    assert_eq!((rig.sent(), rig.get(&finished)), (vec![NodeMessage::Erased(below)], Ok(())));
    assert!(is_zero(&rig, &given_up));
}

#[test]
fn an_erasure_stops_a_write_that_is_all_that_it_still_waits_for() {
    let mut rig = Rig::open(1 << 20);
    let removed = rig.put(0, 100);
    rig.order(NodeOrder::Release(Generations(vec![removed.grant.generation])));
    let stalled = rig.grant(0, 100);
    let mut stalled_writer = rig.begin(&stalled).unwrap();
    let below = stalled.grant.generation;
    let erase = NodeOrder::Erase { below, purges: vec![(TENANT, below)], spared: Vec::new(), key_spaces: Vec::new() };
    rig.order(erase.clone());
    rig.flush();
    assert_eq!(rig.sent(), []);

    // This one is behind the cursor, and so in nobody's way.
    let later = rig.grant(1, 100);
    let mut later_writer = rig.begin(&later).unwrap();
    rig.order(erase);
    rig.flush();
    assert_eq!(rig.sent(), [NodeMessage::Erased(below)]);
    let extent = removed.grant.extents[0];
    assert!(rig.disk.image()[extent.offset as usize..extent.end() as usize].iter().all(|&byte| byte == 0));
    assert_eq!(rig.write_chunk(&mut stalled_writer, &stalled, 0), Err(Refusal::Fenced));
    assert_eq!(rig.write_chunk(&mut later_writer, &later, 0), Ok(()));
}

fn order_erasure(rig: &mut Rig) -> NodeMessage {
    let below = rig.grant(0, 100).grant.generation;
    rig.order(NodeOrder::Erase { below, purges: vec![(TENANT, below)], spared: Vec::new(), key_spaces: Vec::new() });
    NodeMessage::Erased(below)
}

#[test]
fn an_erasure_writes_only_where_bytes_are_left() {
    let mut rig = Rig::open(16 << 20);
    for block in [7, 3000] {
        let extent = rig.put(block, 100).grant.extents[0];
        let erased = order_erasure(&mut rig);
        let disk = Partial::whole(&rig.disk);
        flush_to(&mut rig.node, rig.now, &disk);
        assert!(disk.written.get() < 32 << 10, "{} bytes were written", disk.written.get());
        rig.flush();
        assert!(rig.sent().contains(&erased));
        assert!(rig.disk.image()[extent.offset as usize..extent.end() as usize].iter().all(|&byte| byte == 0));
    }
}

#[test]
fn an_erasure_that_keeps_failing_does_not_keep_the_disk_from_its_next_primary() {
    let mut rig = Rig::open(8 << 20);
    let erased = order_erasure(&mut rig);
    let flush_with_bad_end = |rig: &mut Rig| {
        rig.pass(5000);
        flush_to(&mut rig.node, rig.now, &Partial { working: 0..7 << 20, ..Partial::whole(&rig.disk) });
    };
    flush_with_bad_end(&mut rig);
    rig.epoch.0 += 1;
    rig.announce();
    rig.fence();
    flush_with_bad_end(&mut rig);
    rig.order(NodeOrder::Open { epoch: rig.epoch, mount: rig.mount });
    assert!(rig.node.is_open() && !rig.sent().contains(&erased));
}
