//! `kvkeep bench replay` and `kvkeep demo`: the main job, open-loop, through a fault, with every byte checked.

mod args;
mod buffers;
mod clients;
mod drive;
mod fault;
mod gaps;
mod links;
mod losses;
mod pass;
mod peer;
mod reference;
mod report;
mod roll;
mod score;
mod servers;
mod sizes;
mod store;
mod surge;
mod sweep;
mod tenants;
mod time_spent;
mod traffic;
mod victim;
mod worker_fault;

use std::time::Duration;

use anyhow::ensure;
use kvkeep_cluster::{Bodies, catch_interrupts};

pub use crate::args::{Args, DemoArgs};
use crate::{
    losses::Losses,
    pass::{Measured, Struck, measure},
    report::{FaultReport, Report},
    score::{ByNeed, Part, Resumed, Second, Share, Totals},
    surge::Surge,
    time_spent::TimeSpent,
};

type Key = [u8; 16];

pub fn demo(args: DemoArgs) -> anyhow::Result<()> {
    run(args.into_replay())
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.check()?;
    catch_interrupts()?;
    let bodies = Bodies::new(&args.deployment.bodies())?;
    if args.sweep {
        return sweep::run(&args, |speed| replay(&Args { speed, no_control: true, ..args.clone() }, &bodies));
    }
    let report = replay(&args, &bodies)?;
    let printed = report.print(args.json);
    report.check()?;
    ensure!(report.totals.hit_blocks + report.totals.saved_blocks > 0, "nothing was saved or loaded");
    if let Some(fault) = &report.fault {
        let Resumed { first_get_ms, first_put_ms } = fault.resumed;
        ensure!(first_get_ms.or(first_put_ms).is_some(), "nothing was saved or loaded after the fault");
    }
    printed
}

fn replay(args: &Args, bodies: &Bodies) -> anyhow::Result<Report> {
    let mut requests = traffic::requests(args)?;
    let warmup = requests.partition_point(|request| request.at < args.warmup).max(args.prefill as usize);
    ensure!(warmup < requests.len(), "the warm-up leaves no request to measure");
    let half = (requests[requests.len() - 1].at - requests[warmup].at) / 2;
    let return_after = args.return_after.filter(|_| !args.fault.is_some_and(fault::Fault::rolls));
    ensure!(return_after < Some(half), "--return-after must be under half of the run, which is {half:.1?}");

    let measured = measure(args, bodies, &requests, warmup, args.fault, "replaying")?;
    requests.truncate(measured.outcomes.len());
    let control = match args.fault {
        Some(_) if !args.no_control => Some(measure(args, bodies, &requests, warmup, None, "without the fault")?),
        _ => None,
    };

    let outcomes = &measured.outcomes[warmup..];
    let lru = reference::lru_hits(&requests, &args.block_size, measured.capacity);
    let own_hits = |control: &Measured| control.outcomes.iter().map(|outcome| outcome.hit_bytes).collect::<Vec<_>>();
    let end = outcomes[outcomes.len() - 1].due;
    let part =
        |from: Duration, to: Duration| Part::due_in(outcomes, &lru[warmup..], from.as_secs_f64()..to.as_secs_f64());
    let runs = || control.iter().chain([&measured]);
    Ok(Report {
        block_size: args.block_size.to_string(),
        capacity: measured.capacity,
        totals: Totals::of(outcomes),
        lru_hit_bytes: lru[warmup..].iter().sum(),
        on_time_share: Share::of(outcomes, &lru[warmup..]),
        lost_bytes: Losses::of(&requests, &measured.outcomes, &lru, warmup),
        gaps: gaps::rows(&requests, &measured.outcomes, &lru, warmup, measured.struck.map(|it| it.sent)),
        time_spent: TimeSpent::of(outcomes),
        on_time_share_of_own_hits: control.as_ref().map(|control| Share::of(outcomes, &own_hits(control)[warmup..])),
        without_fault: control.as_ref().map(|control| Totals::of(&control.outcomes[warmup..])),
        fault: args.fault.zip(measured.struck).map(|(kind, Struck { sent, held })| FaultReport {
            kind,
            at_seconds: (sent - outcomes[0].due).as_secs_f64(),
            resumed: Resumed::after(sent, held, outcomes),
            first_second: part(sent, sent + Duration::from_secs(1)),
            while_away: part(sent, return_after.map_or(end, |away| sent + away)),
            after_return: return_after.map(|away| part(sent + away, end)),
            by_need: kind.hits_one_node().then(|| ByNeed::after(sent, outcomes)),
            by_need_without_fault: (control.as_ref().filter(|_| kind.hits_one_node()))
                .map(|control| ByNeed::after(sent, &control.outcomes)),
        }),
        wrong_bytes: runs().map(|run| run.wrong_bytes).sum(),
        overlaps: runs().filter_map(|run| run.overlaps).reduce(|first, second| first + second),
        servers: measured.servers,
        cost: measured.cost,
        links: measured.links,
        surge: Surge::of(args).map(|surge| surge.report(outcomes, &lru[warmup..], args.least_on_time / 100.0)),
        by_tenant: tenants::score(args, &requests[warmup..], outcomes, &lru[warmup..]),
        by_second: Second::all(outcomes, &lru[warmup..]),
    })
}
