//! In a full cache every save succeeds, and can then be loaded.

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{Promise, Shortage, run_conversations, run_steps};
use rayon::prelude::*;

const SEEDS: u64 = 20;

#[test]
fn a_returning_conversation_is_whole_after_its_save() {
    for shortage in [Shortage::Disks, Shortage::Quota, Shortage::Records] {
        let failures = (0..SEEDS).into_par_iter().filter_map(|it| Some((it, run_conversations(it, shortage, &[])?)));
        assert_eq!(failures.collect::<Vec<_>>(), [], "{shortage:?}");
    }
}

#[test]
fn a_save_that_evicts_its_own_chain_and_a_search_that_never_widens_are_caught() {
    for (guard, shortage, promise) in [
        (Guard::BuiltOnStays, Shortage::Disks, Promise::NoLoss),
        (Guard::SearchWidens, Shortage::Records, Promise::Recovery),
    ] {
        let is_caught = |seed| run_conversations(seed, shortage, &[guard]).is_some_and(|it| it.promise == promise);
        assert!((0..SEEDS).into_par_iter().any(is_caught), "{guard:?}");
    }
}

#[test]
fn a_prompt_that_is_saved_in_steps_is_whole_or_declined() {
    let failures = (0..SEEDS).into_par_iter().filter_map(|seed| Some((seed, run_steps(seed, &[])?)));
    assert_eq!(failures.collect::<Vec<_>>(), []);
}

#[test]
fn followers_that_stay_a_fresh_chain_that_goes_and_a_save_behind_a_gap_are_caught() {
    for (guard, finding) in [
        (Guard::WholeSubtrees, "stays behind it"),
        (Guard::RecentGoLast, "was just saved"),
        (Guard::NoSaveBehindGap, "was stored behind"),
        (Guard::NoLateSaveBehindGap, "cached blocks was [Saved"),
    ] {
        let is_caught = |seed| run_steps(seed, &[guard]).is_some_and(|it| it.detail.contains(finding));
        assert!((0..SEEDS).into_par_iter().any(is_caught), "{guard:?}");
    }
}
