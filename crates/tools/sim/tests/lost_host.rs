//! The loss of one host costs no object and no kept copy, and the simulator notices each rule for that being broken.

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{LostHost, Plan, run, run_lost_host};
use rayon::prelude::*;

fn holds_only_with(guard: Guard, scene: LostHost, harm: &str) {
    let violations = |broken: &[Guard]| -> Vec<_> {
        (0..12).into_par_iter().filter_map(|seed| Some((seed, run_lost_host(seed, scene, broken)?))).collect()
    };
    assert_eq!(violations(&[]), []);
    let caught = violations(&[guard]).iter().filter(|it| it.1.detail.contains(harm)).count();
    println!("{caught} seeds caught {guard:?}");
    assert!(caught > 0, "no seed noticed {guard:?}");
}

#[test]
fn kept_objects_regain_their_copies_on_full_disks_with_no_eviction() {
    holds_only_with(Guard::ReserveForKeeps, LostHost::BesideKeeps, "regain their copies");
}

#[test]
fn a_reboot_under_a_flood_costs_no_tenant_its_share() {
    holds_only_with(Guard::FaultsKeepShares, LostHost::UnderAFlood, "within its share");
}

#[test]
fn a_slow_drain_holds_up_no_repair() {
    holds_only_with(Guard::RepairsBeforeDrains, LostHost::BesideADrain, "regain their copies");
}

#[test]
fn a_copy_on_a_lent_disk_beside_enough_hosts_is_caught() {
    let plan = |seed| Plan { nodes: 4, disks_per_node: 1, lender: true, roomy: false, ..Plan::from_seed(seed) };
    let is_caught = |&seed: &u64| {
        run(plan(seed), &[Guard::AskedCopiesOnNodes]).violation.is_some_and(|it| it.detail.contains("had the hosts"))
    };
    let seed = (0..50).into_par_iter().find_first(is_caught).expect("no seed noticed");
    assert_eq!(run(plan(seed), &[]).violation, None, "seed {seed} fails with every guard whole");
}
