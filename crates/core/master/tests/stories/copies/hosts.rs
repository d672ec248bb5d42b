//! Which hosts hold an object's copies, and when those are full.

use super::*;

/// K57.
#[test]
fn no_flood_of_a_lenders_puts_leaves_an_object_a_copy_short() {
    for nodes in 1..4 {
        let mut stage = Stage::with_nodes(0);
        (0..nodes).for_each(|disk: u128| stage.add_disk(disk.into(), 128 * 4096, 1000));
        lend(&mut stage);
        lender_puts_twice(&mut stage, 0..1000);
        assert_eq!(stage.namespace(LENT).objects > 0, nodes == 1, "{nodes}");
        let hits = stage.hits(0..1000);
        assert!(hits >= 60 * nodes as usize && with_copies(&mut stage, 0..1000, 2) == hits, "{nodes}: {hits}");
        stop(&mut stage, 0);
        assert_eq!(stage.hits(0..1000), hits, "{nodes}");
    }
}

/// B2014.
#[test]
fn nothing_is_evicted_until_a_host_that_each_put_needs_is_full_and_status_says_how_much_fits() {
    // With what fits at best, and what fits even if puts are not steered to the largest hosts.
    let layouts: [(&[u64], u8, u64, u64); 4] = [
        (&[320, 320, 170], 3, 170, 170),
        (&[320, 320, 170], 2, 405, 405),
        (&[600, 100, 100], 2, 200, 150),
        (&[300, 300, 100, 100], 3, 200, 133),
    ];
    for (hosts, copies, fitting, unsteered) in layouts {
        let mut stage = Stage::with_nodes(0);
        (0u128..).zip(hosts).for_each(|(disk, blocks)| stage.add_disk(disk.into(), blocks * 4096, 1000));
        set_quota(&mut stage, hosts.iter().sum());
        let shown = stage.master.status().room_by_copies[usize::from(copies) - 1] / 4096;
        let saved = (0..1000).take_while(|&key| {
            let put = Reserve { copies, ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &put);
            stage.pass_ms(100);
            evicted(&stage) == 0
        });
        let saved = saved.count() as u64;
        let status = stage.master.status();
        let with_room = status.namespaces.iter().filter(|it| it.used < it.capacity * 94 / 100).count();
        assert!(with_room < copies.into(), "{hosts:?} {copies}: {with_room} hosts had room");
        assert!(saved >= fitting * 94 / 100, "{hosts:?} {copies}: {saved} saved");
        assert!((unsteered..=fitting).contains(&shown), "{hosts:?} {copies}: {shown} shown");
    }
}
