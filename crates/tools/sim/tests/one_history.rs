//! Masters that have a name make no cluster unasked.

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{Plan, Promise, run};
use rayon::prelude::*;

#[test]
fn masters_that_boot_without_their_volumes_make_a_second_cluster_only_if_they_need_no_order() {
    let reports = |broken: &[Guard]| -> Vec<_> {
        (0..30).into_par_iter().map(|seed| run(Plan::from_seed(seed).without_volumes(), broken)).collect()
    };
    let whole = reports(&[]);
    for (seed, report) in whole.iter().enumerate() {
        assert_eq!(report.violation, None, "kvkeep-sim --without-volumes --replay {seed}");
    }
    for path in ["sim: the masters booted without their volumes", "answer: hit"] {
        assert!(whole.iter().filter(|report| report.reached.contains_key(path)).count() > 15, "{path}");
    }
    let caught = reports(&[Guard::FoundingNeedsOrder]).into_iter().filter_map(|report| report.violation);
    let caught = Vec::from_iter(caught);
    assert!(caught.iter().filter(|it| it.promise == Promise::OneHistory).count() > 5, "{caught:?}");
}
