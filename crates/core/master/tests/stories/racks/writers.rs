//! A save stays in its writer's rack, as long as the racks are written about evenly.

use super::*;

const DISK: u64 = 256 * MIB;

/// Saves a chain of four blocks from this rack, and gives their disks.
fn save_from(stage: &mut Stage, rack: u128, chain: u128) -> Vec<NamespaceId> {
    let block = |depth: u16| {
        let key = |depth| chain << 16 | u128::from(depth);
        let mut block = Reserve { rack: RackId::of(Some(&rack.to_string())), ..stage.wanted(key(depth), MIB / 4) };
        let parent = depth.checked_sub(1).map(|depth| key(depth).into());
        block.objects[0].link = Some(Link { parent, depth, is_last: depth == 3 });
        stage.save(CLIENT, &block)[0].namespace
    };
    let disks = (0..4).map(block).collect();
    stage.pass_ms(5);
    disks
}

/// For writers that take these turns, the share of the blocks that stayed in their rack, and each rack's share of all.
fn shares(stage: &mut Stage, writers: &[u128], chains: Range<u128>) -> (f64, [f64; 3]) {
    let (mut near, mut by_rack, each) = (0.0, [0.0; 3], 0.25 / (chains.end - chains.start) as f64);
    for (chain, &writer) in chains.zip(writers.iter().cycle()) {
        for disk in save_from(stage, writer, chain) {
            let rack: u128 = stage.nodes[&disk].mount.rack.as_ref().unwrap().parse().unwrap();
            near += if rack == writer { each } else { 0.0 };
            by_rack[rack as usize] += each;
        }
    }
    (near, by_rack)
}

#[test]
fn saves_stay_in_their_racks_as_far_as_even_disks_allow() {
    // No even placement could do better than 100%, 83% and 33%.
    for (writers, least_near) in [(&[0, 1, 2][..], 0.99), (&[0, 0, 1, 2], 0.78), (&[0], 0.3)] {
        let mut stage = fleet(&even(3, 6), DISK);
        shares(&mut stage, writers, 1..2000);
        let (near, by_rack) = shares(&mut stage, writers, 2000..4000);
        println!("{writers:?}: {near:.3} stayed, and the racks took {by_rack:.3?}");
        assert!(near >= least_near && by_rack.iter().all(|share| (share - 1.0 / 3.0).abs() < 0.03));
    }
}

#[test]
fn a_disk_that_restarts_in_a_leading_rack_gets_only_its_share() {
    let mut stage = fleet(&even(3, 9), 8 * DISK);
    assert!(shares(&mut stage, &[0], 1..600).0 > 0.99);
    stage.restart_node(0.into());
    stage.pass_ms(200);
    let disks = Vec::from_iter((600..700).flat_map(|chain| save_from(&mut stage, 0, chain)));
    assert!((100..170).contains(&disks.iter().filter(|&&disk| disk == 0.into()).count()));
}

#[test]
fn a_writer_whose_rack_is_lost_or_has_no_nodes_uses_the_others() {
    let mut stage = fleet(&even(3, 6), DISK);
    shares(&mut stage, &[0], 1..10);
    lose(&mut stage, 0);
    for (writer, chains) in [(0, 100..200), (7, 200..300)] {
        let (_, [lost, one, other]) = shares(&mut stage, &[writer], chains);
        assert!(lost == 0.0 && one > 0.4 && other > 0.4, "{one} and {other}");
    }
}
