//! Loads that end early, since their callers could recompute, cost no promise.

use kvkeep_sim::{Plan, run};
use rayon::prelude::*;

#[test]
fn loads_that_end_rather_than_be_late_break_no_promise() {
    let plan = |seed| Plan { recomputes: true, ..Plan::from_seed(seed) };
    let plan = |seed| if seed < 32 { plan(seed) } else { plan(seed).packed() };
    let reports: Vec<_> = (0..64).into_par_iter().map(|seed| run(plan(seed), &[])).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "seed {seed}");
    }
    for path in ["answer: hit", "client: a load ended rather than be late"] {
        let count: u64 = reports.iter().filter_map(|report| report.reached.get(path)).sum();
        assert!(count > 10, "{path}: {count}");
    }
}
