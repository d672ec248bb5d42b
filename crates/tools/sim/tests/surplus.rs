//! No spare is dropped for a copy that nobody can read, and the oracle notices if one is.

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::run_hot_spares;
use rayon::prelude::*;

const SEEDS: u64 = 30;

#[test]
fn dropping_a_spare_for_a_copy_on_a_silent_node_or_lender_is_caught() {
    for (is_lent, cause) in [(false, "cause: Surplus"), (true, "cause: MovedTo")] {
        let violations = |broken: &[Guard]| -> Vec<_> {
            (0..SEEDS)
                .into_par_iter()
                .filter_map(|seed| Some((seed, run_hot_spares(seed, is_lent, broken)??)))
                .collect()
        };
        let caught = violations(&[Guard::SurvivorsAreHeard]).iter().filter(|it| it.1.detail.contains(cause)).count();
        println!("{caught} seeds caught {cause}");
        assert!(caught > 0, "no seed noticed {cause}");
        assert_eq!(violations(&[]), []);
    }
}
