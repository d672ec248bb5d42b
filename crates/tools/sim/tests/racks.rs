//! Every promise holds while racks come and go, and the oracle notices when copies or witnesses share one.

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{Plan, run};
use rayon::prelude::*;

#[test]
fn racks_that_are_killed_frozen_cut_off_or_relabelled_break_no_promise() {
    let reports: Vec<_> = (0..400).into_par_iter().map(|seed| run(Plan::from_seed(seed).in_racks(), &[])).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "kvkeep-sim --racks --replay {seed}");
    }
    let runs_through = |path: &str| reports.iter().filter(|report| report.reached.contains_key(path)).count();
    for path in [
        "rack: killed",
        "rack: frozen",
        "rack: cut off",
        "rack: a node moved to another",
        "rack: audited without one",
        "master: two copies shared a rack",
        "oracle: checked the rack of a save that names another",
    ] {
        assert!(runs_through(path) > 50, "{path}");
    }
}

#[test]
fn clients_that_save_in_their_own_racks_break_no_promise() {
    let plan = |seed| Plan { clients_name_racks: true, ..Plan::from_seed(seed).in_racks() };
    (0..80).into_par_iter().for_each(|seed| assert_eq!(run(plan(seed), &[]).violation, None, "seed {seed}"));
}

#[test]
fn a_shared_head_is_copied_while_racks_come_and_go() {
    let plan = |seed| Plan { shares_a_head: true, covers_all_reads: false, ..Plan::from_seed(seed).in_racks() };
    let is_copied = |&seed: &u64| {
        let report = run(plan(seed), &[]);
        assert_eq!(report.violation, None, "seed {seed}");
        ["master: found a shared head", "oracle: the first block of all got an extra copy"]
            .iter()
            .all(|it| report.reached.contains_key(it))
    };
    let copied = (0..80).into_par_iter().filter(is_copied).count();
    assert!(copied > 10, "{copied}");
}

fn caught(guard: Guard, detail: &str) {
    let plan = |seed| Plan { faults: Vec::new(), stalls: 0.0, ..Plan::from_seed(seed).in_racks() };
    let is_caught = |&seed: &u64| run(plan(seed), &[guard]).violation.is_some_and(|it| it.detail.contains(detail));
    let seed = (0..100).into_par_iter().find_first(is_caught).expect("no seed noticed");
    assert_eq!(run(plan(seed), &[]).violation, None, "seed {seed} fails with every guard whole");
}

#[test]
fn putting_two_copies_in_one_rack_is_caught() {
    caught(Guard::CopiesInOtherRacks, "twice in one rack");
}

#[test]
fn ignoring_the_chain_that_a_save_names_is_caught() {
    caught(Guard::FollowsLead, "is not in the rack of");
}

#[test]
fn giving_one_rack_half_of_the_seats_is_caught() {
    caught(Guard::SeatsOverRacks, "the witnesses are apart");
}
