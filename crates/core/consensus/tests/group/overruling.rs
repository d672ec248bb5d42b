//! A cluster that is serving is never overruled, and hears nothing of a trial on copies of its folders.

use kvkeep_consensus::{Keeps, MemoryFolder};
use kvkeep_protocol::ClusterId;

use crate::world::{Master, World, address};

/// Gives the primary and the two others.
fn serving() -> (World, [usize; 3], Keeps) {
    let mut world = World::healthy(3);
    world.has_liars = true;
    let (primary, from) = (world.primary().unwrap(), world.consensus(0).cluster().unwrap());
    (world, [0, 1, 2].map(|step| (primary + step) % 3), Keeps::Nothing { from, to: ClusterId::from(7) })
}

#[test]
fn a_recovery_is_refused_while_a_master_within_reach_has_a_primary() {
    let (mut world, [primary, _, lone], anew) = serving();
    let cluster = world.consensus(lone).cluster();
    world.cut.extend([(primary, lone), (lone, primary)]);
    world.run(2000);
    assert_eq!(world.consensus(lone).primary(), None);
    for keeps in [Keeps::IfWitnessed, Keeps::IfIntact, anew] {
        assert!(world.force(lone, keeps).unwrap_err().to_string().contains(address(primary).as_str()));
        assert_eq!(world.consensus(lone).cluster(), cluster);
    }
}

#[test]
fn an_order_that_arrives_after_an_election_changes_nothing() {
    let (mut world, [primary, standby, lone], anew) = serving();
    let cluster = world.consensus(lone).cluster();
    // The lone master hears the others, and no other link works.
    world.cut.extend([(primary, standby), (standby, primary), (lone, primary), (lone, standby)]);
    world.run(3000);
    world.cut.clear();
    let late = (1 << 30, 1000 * (world.now_ms + 3000));
    world.narrow.extend([((lone, primary), late), ((lone, standby), late)]);
    world.force(lone, anew).unwrap();
    world.run(2500);
    let (leader, elections) = (world.primary().unwrap(), world.elections);
    world.run(5000);
    assert_eq!((world.primary(), world.elections), (Some(leader), elections));
    assert_eq!([primary, standby].map(|master| world.consensus(master).cluster()), [cluster; 2]);
}

#[test]
fn spare_masters_on_copied_folders_send_nothing_to_the_originals() {
    for is_anew in [false, true] {
        let (mut world, [primary, ..], anew) = serving();
        world.listed = (3..6).map(address).collect();
        for spare in 3..6 {
            let folder = MemoryFolder::with_files(world.masters[primary].folder.files());
            world.masters.push(Master { folder, sync_ms: 1, ..Master::default() });
            world.start(spare);
        }
        for ms in 0..5000 {
            if ms == 2000 {
                world.force(3, if is_anew { anew } else { Keeps::IfWitnessed }).unwrap();
            }
            world.step();
            assert!(world.in_flight().all(|(from, to, _)| (from < 3) == (to < 3)));
        }
        let status = world.consensus(4).status();
        assert!(status.primary.is_some() && status.masters.iter().all(|master| master.voter));
        assert_eq!(Vec::from_iter(status.masters.into_iter().map(|master| master.address)), world.listed);
    }
}

#[test]
fn a_master_that_knows_no_members_has_not_reached_them_all() {
    let (mut world, ..) = serving();
    (0..3).for_each(|master| world.kill(master));
    let joining = world.spare();
    world.run(1000);
    assert!(!world.consensus(joining).reaches_every_member());
}

#[test]
fn a_master_that_restarts_with_a_spare_on_its_list_does_not_stand_down_for_the_trial() {
    let (mut world, [primary, standby, _], _) = serving();
    world.listed = vec![address(3)];
    let folder = MemoryFolder::with_files(world.masters[primary].folder.files());
    world.masters.push(Master { folder, sync_ms: 1, ..Master::default() });
    world.start(3);
    world.run(2000);
    world.force(3, Keeps::IfWitnessed).unwrap();
    world.run(1000);
    world.listed = (0..4).map(address).collect();
    world.kill(standby);
    world.start(standby);
    world.run(3000);
    assert_eq!(world.consensus(standby).primary(), Some(&address(primary)));
    assert_eq!(world.consensus(3).primary(), Some(&address(3)));
}

#[test]
fn a_master_that_crashes_as_a_new_cluster_is_made_takes_its_id_when_it_returns() {
    let (mut world, [primary, standby, crashing], _) = serving();
    let from = world.consensus(standby).cluster().unwrap();
    let to = from.successor([1; 4]);
    [primary, crashing].into_iter().for_each(|master| world.kill(master));
    world.start(crashing);
    world.run(2000);
    world.force(standby, Keeps::Nothing { from, to }).unwrap();
    world.kill(crashing);
    world.start(crashing);
    world.run(3000);
    assert_eq!(world.consensus(crashing).cluster(), Some(to));
    assert!(world.primary().is_some());
    // The order did not name this one.
    world.start(primary);
    world.run(3000);
    assert_eq!(world.consensus(primary).cluster(), Some(from));
}
