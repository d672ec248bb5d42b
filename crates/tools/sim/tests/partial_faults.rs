//! Partial faults heal by themselves, and the simulator notices each rule for that being broken.

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{PartialFault, Plan, Violation, run, run_partial_fault};
use rayon::prelude::*;

fn violations(fault: PartialFault, broken: &[Guard]) -> Vec<(u64, Violation)> {
    (0..8).into_par_iter().filter_map(|seed| Some((seed, run_partial_fault(seed, fault, broken)?))).collect()
}

fn holds_only_with(guard: Guard, fault: PartialFault, harm: &str) {
    assert_eq!(violations(fault, &[]), []);
    let caught = violations(fault, &[guard]);
    assert!(caught.iter().any(|it| it.1.detail.contains(harm)), "no seed noticed {guard:?}: {caught:?}");
}

#[test]
fn a_shared_prompt_is_copied_off_a_node_that_workers_cannot_reach() {
    holds_only_with(Guard::IllDisksAreCovered, PartialFault::UnreachableNode, "shared prompt");
}

#[test]
fn a_shared_prompt_that_cannot_be_copied_is_saved_again() {
    holds_only_with(Guard::CutOffDisksAreHidden, PartialFault::CutOffNode, "missed or were late");
}

#[test]
fn one_workers_word_changes_no_value() {
    holds_only_with(Guard::OneClientHidesNothing, PartialFault::CutOffForOneWorker, "was replaced");
}

#[test]
fn a_starved_node_is_covered() {
    holds_only_with(Guard::IllDisksAreCovered, PartialFault::StarvedNode, "missed or were late");
}

#[test]
fn a_new_worker_avoids_a_starved_node_from_its_first_load() {
    holds_only_with(Guard::SlowCopiesAreMarked, PartialFault::StarvedForNewWorkers, "missed or were late");
}

#[test]
fn a_starved_node_gets_few_puts() {
    holds_only_with(Guard::IllDisksGetLess, PartialFault::StarvedNode, "starved node took");
}

#[test]
fn an_empty_node_with_a_slow_link_gets_only_its_share() {
    holds_only_with(Guard::IllDisksGetLess, PartialFault::SlowNodeJoins, "slow node took");
}

#[test]
fn an_announced_stop_costs_a_shared_prompt_no_load() {
    holds_only_with(Guard::IllDisksAreCovered, PartialFault::AnnouncedStop, "shared prompt");
}

#[test]
fn a_starved_primary_hands_over() {
    holds_only_with(Guard::SlowMastersAreLeft, PartialFault::StarvedPrimary, "a put took");
}

#[test]
fn a_primary_that_holds_up_every_standby_steps_down() {
    holds_only_with(Guard::SlowPrimaryStepsDown, PartialFault::ThrottledPrimary, "a put took");
}

#[test]
fn a_starved_standby_is_left() {
    holds_only_with(Guard::SlowMastersAreLeft, PartialFault::StarvedStandby, "a put took");
}

#[test]
fn an_overload_does_not_keep_changing_the_primary() {
    holds_only_with(Guard::OverloadKeepsPrimary, PartialFault::StarvedByLeading, "the primary changed");
    assert_eq!(violations(PartialFault::AllMastersStarved, &[]), []);
}

#[test]
fn the_promises_hold_with_partial_faults_among_the_others() {
    let plan = |seed| Plan { has_partial_faults: true, nodes: 4, ..Plan::from_seed(seed) };
    let reports: Vec<_> = (0..60).into_par_iter().map(|seed| (seed, run(plan(seed), &[]))).collect();
    assert_eq!(Vec::from_iter(reports.iter().filter_map(|(seed, it)| Some((seed, it.violation.as_ref()?)))), []);
    assert!(reports.iter().any(|(_, it)| it.reached.contains_key("master: a disk was ill")));
}
