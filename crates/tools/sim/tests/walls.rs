//! A change of the disks costs no tenant the objects within its share, and the simulator notices if it does.

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{DiskChange, run_walls};
use rayon::prelude::*;

const SEEDS: u64 = 20;

fn holds_only_with(guard: Guard, change: DiskChange) {
    let violations = |broken: &[Guard]| -> Vec<_> {
        (0..SEEDS).into_par_iter().filter_map(|seed| Some((seed, run_walls(seed, change, broken)?))).collect()
    };
    assert_eq!(violations(&[]), [], "{change:?}");
    let caught = violations(&[guard]).iter().filter(|it| it.1.detail.contains("within its share")).count();
    println!("{caught} seeds caught {guard:?}");
    assert!(caught > 0, "no seed noticed {guard:?}");
}

#[test]
fn a_copied_disk_and_a_forgotten_node_cost_no_tenant_its_share() {
    holds_only_with(Guard::TwinsGoFirst, DiskChange::Copied);
    holds_only_with(Guard::ForgottenNodesCountFirst, DiskChange::Forgotten);
}

/// B2302.
#[test]
fn a_node_that_is_away_costs_an_idle_tenant_nothing() {
    holds_only_with(Guard::IdleTenantsAreSheltered, DiskChange::Away);
}
