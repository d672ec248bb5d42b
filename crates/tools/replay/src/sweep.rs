//! Capacity: the most traffic at which the on-time share stays above 95%, and so does the part of the bytes found that came
//! on time. Each speed is tried on a new cluster.

use std::io::{Write, stderr, stdout};

use anyhow::Result;
use serde::Serialize;

use crate::{
    Args,
    report::{Report, link_use, percent},
};

/// The factor between speeds, until one has passed and one has failed.
const STRIDE: f64 = 1.4;
/// The search ends once the speeds that passed and failed are within this factor.
const PRECISION: f64 = 1.05;
const MOST_STEPS: usize = 12;
/// If this many fail first, the load is not the cause.
const MOST_STEPS_DOWN: usize = 5;

#[derive(Serialize)]
struct Step {
    requests_per_s: f64,
    speed: f64,
    #[serde(flatten)]
    report: Report,
}

#[derive(Serialize)]
struct Sweep<'a> {
    /// The fastest step that passed.
    capacity: Option<&'a Step>,
    steps: &'a [Step],
}

pub fn run(args: &Args, replay: impl Fn(f64) -> Result<Report>) -> Result<()> {
    let mut steps = Vec::new();
    let mut progress: Box<dyn Write> = if args.json { Box::new(stderr()) } else { Box::new(stdout()) };
    let best = search(args.speed, |speed| {
        let report = replay(speed)?;
        report.check()?;
        let (totals, share) = (&report.totals, report.on_time_share.overall);
        let requests_per_s = match args.trace {
            Some(_) => totals.requests as f64 / totals.seconds,
            None => args.rate * speed,
        };
        let (offered, on_time, p99) = (totals.offered_gb_per_s, totals.on_time_gb_per_s, totals.load_p99_ms);
        let found_on_time = totals.found_on_time;
        let links =
            report.links.node_links.map(|links| format!(", links {}", link_use(links.sending))).unwrap_or_default();
        writeln!(
            progress,
            "{requests_per_s:>8.1} requests/s {offered:>7.2} GB/s offered {on_time:>7.2} on time {:>7} of LRU's \
             {:>6} of found, p99 {p99:.0} ms{links}",
            percent(share),
            percent(found_on_time)
        )?;
        steps.push(Step { requests_per_s, speed, report });
        let least = Some(args.least_on_time / 100.0);
        Ok(share > least && found_on_time > least)
    })?;
    steps.sort_by(|first, second| first.speed.total_cmp(&second.speed));
    let capacity = steps.iter().find(|step| Some(step.speed) == best);
    let ending = match capacity {
        _ if args.json => serde_json::to_string(&Sweep { capacity, steps: &steps })?,
        Some(step) => format!("capacity: {:.1} requests/s", step.requests_per_s),
        None => "capacity: none, as no speed passed".into(),
    };
    Ok(writeln!(stdout(), "{ending}")?)
}

/// The highest speed that passed.
fn search(mut speed: f64, mut passes: impl FnMut(f64) -> Result<bool>) -> Result<Option<f64>> {
    let (mut passed, mut failed) = (None, None);
    for step in 1..=MOST_STEPS {
        *(if passes(speed)? { &mut passed } else { &mut failed }) = Some(speed);
        speed = match (passed, failed) {
            (Some(passed), Some(failed)) if failed / passed <= PRECISION => break,
            (Some(passed), Some(failed)) => (passed * failed).sqrt(),
            (Some(_), None) => speed * STRIDE,
            (None, _) if step == MOST_STEPS_DOWN => break,
            (None, _) => speed / STRIDE,
        };
    }
    Ok(passed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_ends_just_below_the_limit_from_either_side() {
        for limit in [0.3, 1.0, 7.0] {
            let found = search(1.0, |speed| Ok(speed <= limit)).unwrap().unwrap();
            assert!(found <= limit && limit < found * PRECISION, "{found} for {limit}");
        }
        assert_eq!(search(1.0, |_| Ok(false)).unwrap(), None);
    }
}
