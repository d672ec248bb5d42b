//! Masters that hear of a recovery by 0.5.0.

use kvkeep_protocol::mount::Recovery;

use crate::world::World;

const LATER: Recovery = Recovery { number: 3, id: 1 };

#[test]
fn a_primary_that_hears_of_a_later_recovery_stands_down_with_all_its_standbys_for_good() {
    let mut world = World::healthy(3);
    world.consensus(world.primary().unwrap()).stand_down_for(LATER);
    world.run(3000);
    for master in 0..3 {
        assert!(!world.process(master).primary && world.consensus(master).log_end().is_none());
        world.cut_power(master);
        world.start(master);
    }
    world.run(5000);
    assert_eq!(world.primary(), None);
    assert!(world.consensus(0).status().problems[0].message.contains("`kvkeep init --succeeds`"));
}

#[test]
fn masters_that_refuse_recoveries_go_on() {
    let mut world = World::healthy(3);
    let (primary, standby, elections) = (world.primary().unwrap(), world.standby(), world.elections);
    world.consensus(primary).refuse_recoveries();
    [primary, standby].into_iter().for_each(|master| world.consensus(master).stand_down_for(LATER));
    world.consensus(3 - primary - standby).refuse_recoveries();
    world.run(3000);
    world.wait_for_progress();
    assert_eq!((world.primary(), world.elections), (Some(primary), elections));
}
