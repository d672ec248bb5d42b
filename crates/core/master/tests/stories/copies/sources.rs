//! A disk that the nodes can't fetch from holds up no other disk's copies. B1670.

use super::*;

/// Orders to fetch from the lent disk fail every 900 ms, and all others are carried out.
fn pass_behind_a_firewall(stage: &mut Stage, seconds: u64) {
    let mut dialling = [Vec::new(), Vec::new()];
    for step in 1..=seconds * 10 {
        stage.pass_ms(100);
        for (disk, dialling) in (1..).zip(&mut dialling) {
            let is_lent =
                |order: &mut _| matches!(order, NodeOrder::Copy { sources, .. } if sources[0].namespace == LENT.into());
            dialling.extend(stage.node(disk).slow_copies.get_or_insert_default().extract_if(.., is_lent));
            stage.end_slow_copies(disk);
            for order in dialling.extract_if(.., |_| step % 9 == 0) {
                let NodeOrder::Copy { tenant, blocks, grant, .. } = order else { panic!() };
                let (link, copy) =
                    (stage.node(disk).link, CopyId { generation: grant.generation, object: blocks.object });
                stage.send(
                    link,
                    ToMaster::Node(disk.into(), NodeMessage::CopyNotBegun { tenant, key: blocks.keys[0], copy }),
                );
            }
        }
    }
}

#[test]
fn a_lender_that_nodes_cannot_dial_holds_up_no_other_repair_and_is_named() {
    let mut stage = Stage::with_nodes(0);
    stage.lent.push(LENT.into());
    [0, LENT].into_iter().for_each(|disk| stage.add_disk(disk.into(), 1 << 24, 1 << 16));
    for key in 1000..2000 {
        let twice = Reserve { copies: 2, own_disk: Some(LENT.into()), ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &twice);
    }
    stage.add_disk(1.into(), 1 << 24, 1 << 16);
    put_twice(&mut stage, 0..200);
    stage.add_disk(2.into(), 1 << 24, 1 << 16);
    stop(&mut stage, 0);
    // Its lease ends just after ten seconds.
    pass_behind_a_firewall(&mut stage, 12);
    assert_eq!(with_copies(&mut stage, 0..200, 2), 200);
    pass_behind_a_firewall(&mut stage, 12);
    let stuck = stage.master.status().problems.into_iter().find(|it| it.kind == "copies_stuck").unwrap();
    assert!(stuck.message.contains(&NamespaceId::from(LENT).to_string()), "{}", stuck.message);
    while (1..3).any(|disk| stage.node(disk).slow_copies != Some(Vec::new())) {
        (1..3).for_each(|disk| stage.end_slow_copies(disk));
    }
    (1..3).for_each(|disk| stage.node(disk).slow_copies = None);
    stage.pass_ms(7000);
    assert_eq!(with_copies(&mut stage, 1000..2000, 2), 1000);
}
