//! A file says how new it is, whatever damage it has, and keeps its copies when it takes a new id.

use kvkeep_node::{Disk, Effect, MemoryDisk, Node};
use kvkeep_protocol::{
    control::{FromMaster, ToMaster},
    data::{Read, Write},
    mount::{MountRefusal, Newest, NodeMessage, NodeOrder},
    *,
};

use crate::rig::*;

const INDEX: u64 = 8192;
/// Where a superblock's list of recent writes begins.
const RECENT: u64 = 512;

/// Which of these writes a node that started on this file would say that it was given.
fn given<const N: usize>(image: Vec<u8>, writes: &[Write; N]) -> [bool; N] {
    let mut rig = Rig::unmounted(MemoryDisk::from_image(image));
    rig.announce();
    let [NodeMessage::Mount(mount)] = &rig.sent()[..] else { panic!() };
    writes.each_ref().map(|write| mount.newest.includes(write.grant.generation))
}

/// Three grants, of which the second is the last to be written. Gives the file from before that.
fn with_a_slow_put() -> (Rig, [Write; 3], Vec<u8>) {
    let mut rig = Rig::open(1 << 20);
    let writes = [0, 1, 2].map(|block| rig.grant(block, 100));
    rig.order(NodeOrder::Alive { mark: rig.mark(), oldest_grant: writes[0].grant.generation });
    [0, 2].into_iter().for_each(|at| rig.write(&writes[at]).unwrap());
    let backup = rig.disk.image();
    rig.write(&writes[1]).unwrap();
    (rig, writes, backup)
}

#[test]
fn a_copy_lacks_the_writes_that_ended_after_it_whatever_their_generations() {
    let (mut rig, [first, slow, last], backup) = with_a_slow_put();
    let writes = [first, slow, last, rig.put(3, 100)];
    assert_eq!(given(backup, &writes), [true, false, true, false]);
    assert_eq!(given(rig.disk.image(), &writes), [true; 4]);
}

/// B481.
#[test]
fn a_copy_from_before_the_first_heartbeat_lacks_a_slow_put_too() {
    let mut rig = Rig::open(1 << 20);
    let writes = [0, 1, 2].map(|block| rig.grant(block, 100));
    [0, 2].into_iter().for_each(|at| rig.write(&writes[at]).unwrap());
    assert_eq!(given(rig.disk.image(), &writes), [true, false, true]);
}

/// B481.
#[test]
fn no_damage_makes_a_copy_look_as_new_as_a_later_put() {
    for (earlier, superblock) in [0, 2].into_iter().flat_map(|it| [None, Some(60), Some(4096 + 60)].map(|at| (it, at)))
    {
        let mut rig = Rig::open(1 << 20);
        (0..earlier).for_each(|block| _ = rig.put(block, 100));
        let backup = MemoryDisk::from_image(rig.disk.image());
        superblock.into_iter().chain([INDEX + 60]).for_each(|offset| backup.write_at(offset, b"rot").unwrap());
        assert_eq!(given(backup.image(), &[rig.put(3, 100)]), [false], "{earlier} {superblock:?}");
    }
}

/// B481.
#[test]
fn no_damage_makes_a_copy_look_as_new_as_a_slow_put_at_this_start_or_the_next() {
    let others = [60, 4096 + 60, RECENT + 9, 4096 + RECENT + 9].map(Some).into_iter().chain([None]);
    for (slot, other) in others.flat_map(|other| [0, 1].map(|slot| (slot, other))) {
        let (original, writes, backup) = with_a_slow_put();
        let backup = MemoryDisk::from_image(backup);
        other.into_iter().chain([INDEX + slot * 128 + 60]).for_each(|at| backup.write_at(at, b"rot").unwrap());
        assert!(!given(backup.image(), &writes)[1], "{slot} {other:?}");
        let mut rig = Rig::unmounted(backup);
        rig.epoch = original.epoch;
        rig.take_over();
        assert!(!given(rig.disk.image(), &writes)[1], "{slot} {other:?}");
    }
}

/// B481.
#[test]
fn a_corrupt_body_does_not_make_a_copy_look_as_new_as_a_slow_put() {
    let mut rig = Rig::open(1 << 20);
    let writes = [rig.grant(0, 100), rig.put(1, 100)];
    rig.disk.write_at(writes[1].grant.extents[0].offset, b"rot").unwrap();
    assert!(rig.get(&writes[1]).is_err());
    rig.put(2, 100);
    assert_eq!(given(rig.disk.image(), &writes), [false, true]);
}

/// B481. A snapshot of a drive can hold any part of a flush that the original goes on to finish.
#[test]
fn a_copy_with_half_of_a_flush_lacks_its_write() {
    for half in [0..INDEX as usize, INDEX as usize..INDEX as usize + 4096] {
        let mut rig = Rig::open(1 << 20);
        let (first, mut backup) = (rig.put(0, 100), rig.disk.image());
        let writes = [first, rig.put(1, 100)];
        backup[half.clone()].copy_from_slice(&rig.disk.image()[half]);
        assert_eq!(given(backup, &writes), [true, false]);
    }
}

/// B481.
#[test]
fn only_damage_to_its_own_slot_excuses_a_write_of_the_last_flush() {
    let mut rig = Rig::open(1 << 20);
    let (first, mut backup) = (rig.put(0, 100), rig.disk.image());
    let writes = [first, rig.put(1, 100)];
    backup[..INDEX as usize].copy_from_slice(&rig.disk.image()[..INDEX as usize]);
    backup[INDEX as usize + 60] ^= 1;
    assert_eq!(given(backup, &writes), [true, false]);
    for slot in 0..2 {
        let mut original = rig.disk.image();
        original[INDEX as usize + slot * 128 + 60] ^= 1;
        assert_eq!(given(original, &writes), [true; 2]);
    }
}

#[test]
fn a_torn_superblock_does_not_make_a_file_look_older() {
    for landed in [0..RECENT as usize, RECENT as usize..4096] {
        let (mut rig, writes, _) = with_a_slow_put();
        let mut torn = rig.disk.image();
        rig.order(NodeOrder::Alive { mark: rig.mark(), oldest_grant: writes[2].grant.generation.next() });
        rig.put(3, 100);
        for block in [0, 4096] {
            torn[block..][landed.clone()].copy_from_slice(&rig.disk.image()[block..][landed.clone()]);
        }
        assert_eq!(given(torn, &writes), [true; 3]);
    }
}

/// A grant that is never written, and then `count` writes, each after `skipped` more. Gives the first two and the last.
fn behind_a_slow_put(count: u64, skipped: usize) -> (Rig, [Write; 3]) {
    let mut rig = Rig::open(count * 5000);
    let (slow, mut writes) = (rig.grant(0, 1), Vec::new());
    for block in 1..=count {
        (0..skipped).for_each(|_| _ = rig.grant(block, 1));
        writes.push(rig.grant(block, 1));
        rig.write_unsynced(&writes[writes.len() - 1]).unwrap();
    }
    rig.flush();
    (rig, [slow, writes[0].clone(), writes.pop().unwrap()])
}

/// B481.
#[test]
fn no_number_of_later_puts_makes_a_copy_look_as_new_as_a_slow_put() {
    let (rig, writes) = behind_a_slow_put(34_000, 0);
    assert_eq!(given(rig.disk.image(), &writes), [false, true, true]);
    let (rig, writes) = behind_a_slow_put(17_000, 1);
    assert!(!given(rig.disk.image(), &writes)[0]);
}

#[test]
fn a_file_with_more_gaps_than_it_can_list_claims_only_what_it_can_prove() {
    for (gaps, is_listed) in [(1500, true), (3000, false)] {
        let (rig, writes) = behind_a_slow_put(gaps, 1);
        assert_eq!(given(rig.disk.image(), &writes), [false, true, true]);
        [0, gaps - 1].into_iter().for_each(|slot| rig.disk.write_at(INDEX + slot * 128 + 60, b"rot").unwrap());
        assert_eq!(given(rig.disk.image(), &writes), [false, is_listed, true]);
    }
}

/// B481.
#[test]
fn a_file_of_an_older_format_claims_only_what_its_index_shows() {
    for damage in [&b"rot"[..], &[0; 128], &[0xFE; 128]] {
        let mut rig = Rig::open(64 << 10);
        let writes = [0, 1, 2, 3, 4].map(|block| rig.grant(block, 1));
        let stored = MemoryDisk::from_image(include_bytes!("../fixtures/version-1.disk").to_vec());
        stored.write_at(INDEX + 128, damage).unwrap();
        assert_eq!(given(stored.image(), &writes), [true, false, true, true, false]);
    }
}

#[test]
fn no_damage_makes_a_file_look_older_at_this_start_or_the_next() {
    let slots = [0, 1, 2].map(|slot| INDEX + slot * 128 + 60);
    for (slot, superblock) in slots.into_iter().flat_map(|slot| [None, Some(60), Some(4096 + 60)].map(|it| (slot, it)))
    {
        let (mut rig, writes, _) = with_a_slow_put();
        superblock.into_iter().chain([slot]).for_each(|offset| rig.disk.write_at(offset, b"rot").unwrap());
        assert_eq!(given(rig.disk.image(), &writes), [true; 3]);
        // The fence's flush clears the slot. A crash may come before the record has been dropped.
        rig.restart();
        assert_eq!(given(rig.disk.image(), &writes), [true; 3], "{slot} {superblock:?}");
    }
}

#[test]
fn a_copy_that_was_dropped_as_corrupt_does_not_make_its_file_look_older() {
    let (mut rig, writes, _) = with_a_slow_put();
    rig.disk.write_at(writes[1].grant.extents[0].offset, b"rot").unwrap();
    assert!(rig.get(&writes[1]).is_err());
    rig.pass(2000);
    rig.flush();
    assert_eq!(given(rig.disk.image(), &writes), [true; 3]);
}

#[test]
fn a_node_that_has_served_is_never_behind_though_its_mount_is_overtaken_by_a_put() {
    let (mut rig, ..) = with_a_slow_put();
    rig.sent();
    rig.order(NodeOrder::Remount);
    assert!(matches!(&rig.sent()[..], [NodeMessage::Mount(mount)] if mount.newest == Newest::default()));
}

/// Gives what it answers, and under which id.
fn order(rig: &mut Rig, order: NodeOrder) -> Vec<(NamespaceId, NodeMessage)> {
    rig.node.on_master(rig.now, rig.connection(), FromMaster::Node(rig.node.namespace(), order));
    while let Some(mut trial) = rig.node.begin_trial_read(rig.now) {
        trial.run(&rig.disk);
        rig.node.finish_trial_read(rig.now, trial);
    }
    flush_to(&mut rig.node, rig.now, &rig.disk);
    let sent =
        |effect| if let Effect::Send(_, ToMaster::Node(id, message)) = effect { Some((id, message)) } else { None };
    rig.node.take_effects().into_iter().filter_map(sent).collect()
}

#[test]
fn a_new_id_lasts_from_its_first_fence_and_the_file_keeps_its_mark_and_its_copies() {
    let (original, writes, _) = with_a_slow_put();
    let mut rig = Rig::unmounted(MemoryDisk::from_image(original.disk.image()));
    rig.disk.write_at(writes[1].grant.extents[0].offset, b"torn").unwrap();
    rig.epoch = original.epoch;
    for round in 1..3 {
        let (former, before) = (rig.node.namespace(), rig.disk.image());
        rig.announce();
        rig.node.take_effects();
        let [(id, NodeMessage::Mount(mount))] = &order(&mut rig, NodeOrder::Refused(MountRefusal::OlderCopy))[..]
        else {
            panic!()
        };
        assert!(*id != former && (mount.replaces, mount.seen) == (None, Some(original.mark())));
        assert!(rig.disk.image() == before, "a crash now leaves it as it was");

        let (mark, mount) = (rig.mark(), MountGeneration(round));
        order(&mut rig, NodeOrder::Fence { mark, mount, key: data::GrantKey([0; 16]), level: Default::default() });
        for (verify, expected) in [(false, &[0, 1, 2][..]), (true, &[0, 2])] {
            let copies = Generations(writes.iter().map(|write| write.grant.generation).collect());
            let answers = order(&mut rig, NodeOrder::Describe { token: 7, copies, verify });
            let [(_, NodeMessage::Described(described))] = &answers[..] else { panic!() };
            assert_eq!((described.token, described.former), (7, former));
            assert!(
                described
                    .copies
                    .iter()
                    .map(|it| it.identity)
                    .eq(expected.iter().map(|&at| writes[at].blocks.identity(0)))
            );
        }
        order(&mut rig, NodeOrder::Open { epoch: mark.epoch, mount });
        assert!(rig.read_as(&OWNER, &Read { namespace: *id, ..read_of(&writes[0]) }).is_ok());

        rig.disk.crash(|| false);
        rig.node = Node::open(&rig.disk, config()).unwrap();
        assert_eq!((rig.node.namespace(), rig.node.objects()), (*id, 3));
    }
}

/// A copy may have been evicted and partly overwritten since, and have kept its index entry through a power cut (B720).
#[test]
fn a_former_id_vouches_for_no_copy_after_a_restart() {
    let (mut rig, writes, _) = with_a_slow_put();
    let former = rig.node.namespace();
    for (is_behind, named) in [(true, former), (false, NamespaceId::default())] {
        rig.disk.crash(|| false);
        rig.node = Node::open(&rig.disk, config()).unwrap();
        rig.announce();
        if is_behind {
            order(&mut rig, NodeOrder::Refused(MountRefusal::OlderCopy));
        }
        let (mark, mount) = (rig.mark(), MountGeneration(if is_behind { 8 } else { 9 }));
        order(&mut rig, NodeOrder::Fence { mark, mount, key: data::GrantKey([0; 16]), level: Default::default() });
        let copies = Generations(vec![writes[0].grant.generation]);
        let answers = order(&mut rig, NodeOrder::Describe { token: 7, copies, verify: false });
        let [(id, NodeMessage::Described(described))] = &answers[..] else { panic!() };
        assert!(*id != former && (described.former, described.copies.len()) == (named, 1));
    }
}

/// B1305. The primary adopts any entry, also one that the superblock does not list.
#[test]
fn a_file_is_not_behind_the_id_that_it_has_just_taken() {
    let mut original = Rig::open(1 << 20);
    let (first, mut backup) = (original.put(0, 100), original.disk.image());
    let (writes, index) = ([first, original.put(1, 100)], INDEX as usize..INDEX as usize + 4096);
    backup[index.clone()].copy_from_slice(&original.disk.image()[index]);
    let mut rig = Rig::unmounted(MemoryDisk::from_image(backup));
    rig.announce();
    for asked in [NodeOrder::Refused(MountRefusal::OlderCopy), NodeOrder::Remount] {
        let Some((_, NodeMessage::Mount(mount))) = order(&mut rig, asked).pop() else { panic!() };
        assert!(writes.iter().all(|write| mount.newest.includes(write.grant.generation)));
    }
}

/// B1304.
#[test]
fn a_mount_names_the_writes_that_it_has_no_room_to_list() {
    let (original, [slow, first, last]) = behind_a_slow_put(17_000, 1);
    let mut rig = Rig::unmounted(MemoryDisk::from_image(original.disk.image()));
    rig.announce();
    let [NodeMessage::Mount(mount)] = &rig.sent()[..] else { panic!() };
    assert_eq!([slow, first, last].map(|it| mount.newest.is_unlisted(it.grant.generation)), [false, true, false]);
}
