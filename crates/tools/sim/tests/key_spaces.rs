//! Key spaces are purged all the time, under every kind of fault.

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{Plan, Promise, Report, run};
use rayon::prelude::*;

fn runs(seeds: u64, broken: &[Guard]) -> Vec<Report> {
    (0..seeds).into_par_iter().map(|seed| run(Plan { key_spaces: true, ..Plan::from_seed(seed) }, broken)).collect()
}

#[test]
fn purges_of_key_spaces_keep_every_promise() {
    let reports = runs(60, &[]);
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "kvkeep-sim --key-spaces --replay {seed}");
    }
    let count = |path| reports.iter().filter_map(|report| report.reached.get(path)).sum::<u64>();
    for (path, least) in [
        ("sim: asked to purge a key space", 200),
        ("node: erased its free space", 200),
        ("answer: hit", 5000),
        ("master: a key space was superseded", 0),
    ] {
        assert!(count(path) > least, "{path}: {}", count(path));
    }
}

#[test]
fn a_purge_that_erases_nothing_or_kills_other_key_spaces_is_caught() {
    for (guard, promise) in [(Guard::KeySpacesAreErased, Promise::Erased), (Guard::OtherKeySpacesStay, Promise::NoLoss)]
    {
        let broken = Vec::from_iter(runs(12, &[guard]).into_iter().filter_map(|it| Some(it.violation?.promise)));
        assert!(broken.contains(&promise), "{guard:?}: {broken:?}");
    }
}
