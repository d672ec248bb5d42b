//! Masters of a finite speed go on doing useful work in any overload, and are back on time when it ends.

use std::time::Duration;

use kvkeep_sim::{Calls, Goodput, Loss, Plan, Spell, run, run_spells};
use rayon::prelude::*;

const SECOND: Duration = Duration::from_secs(1);

fn crowd(seed: u64) -> Plan {
    Plan {
        masters: 3,
        nodes: 1,
        clients: 600,
        lender: false,
        local_cache: false,
        peers: false,
        crowded: true,
        lookup_time: Duration::from_micros(250),
        core_time: Duration::ZERO,
        delay: Duration::from_micros(200),
        disk_delay: Duration::from_millis(1),
        link_speed: 1 << 30,
        link_queue: 10_000,
        faults: Vec::new(),
        ..Plan::from_seed(seed)
    }
}

fn spell(load: f64, lasts: Duration) -> Spell {
    Spell { calls: Calls::Lookups, load, lasts, loss: None }
}

fn share(goodput: Goodput) -> f64 {
    goodput.on_time as f64 / goodput.offered as f64
}

#[test]
fn goodput_holds_in_a_burst_and_comes_back_after_it() {
    // Reading a lookup takes a fifth as long again as answering it.
    let best = 1.0 / 1.2;
    [(0, 2.0), (1, 10.0)].into_par_iter().for_each(|(seed, burst)| {
        let spells = [spell(0.4, SECOND), spell(burst, 2 * SECOND), spell(0.4, SECOND), spell(0.4, SECOND)];
        let figures = run_spells(crowd(seed), &spells).unwrap();
        let useful = share(figures[1]) * burst / best;
        println!("at {burst} times: {useful:.3} of the best, {figures:?}");
        assert!(share(figures[0]) > 0.999 && share(figures[3]) > 0.99, "{figures:?}");
        assert!(useful > 0.9, "at {burst} times, {useful} of the best: {figures:?}");
    });
}

/// Requests then queue in order where no master can see them, let alone choose among them.
#[test]
fn goodput_holds_when_it_is_the_masters_links_that_are_full() {
    [(3, 2.0), (4, 10.0)].into_par_iter().for_each(|(seed, burst)| {
        let roomy = crowd(seed);
        let plan = Plan { shared_link_time: roomy.lookup_time, lookup_time: Duration::from_micros(10), ..roomy };
        let spells =
            [spell(0.4, SECOND), spell(burst, SECOND), spell(burst, SECOND), spell(0.4, SECOND), spell(0.4, SECOND)];
        let figures = run_spells(plan, &spells).unwrap();
        let useful = share(figures[2]) * burst;
        println!("at {burst} times a link: {useful:.3} of the best, {figures:?}");
        assert!(share(figures[0]) > 0.99 && share(figures[4]) > 0.99, "{figures:?}");
        assert!(useful > 0.7, "at {burst} times, {useful} of the best: {figures:?}");
    });
}

/// Clients that took its queue for a longer path would stop resting, and it would grow until nothing was on time.
#[test]
fn goodput_holds_however_long_the_masters_links_are_full() {
    let (roomy, burst) = (crowd(8), 4.0);
    let plan = Plan { shared_link_time: roomy.lookup_time, lookup_time: Duration::from_micros(10), ..roomy };
    let spells = [spell(0.4, SECOND)].into_iter().chain([(); 4].map(|()| spell(burst, 4 * SECOND)));
    let figures = run_spells(plan, &Vec::from_iter(spells)).unwrap();
    let useful = Vec::from_iter(figures[1..].iter().map(|&figure| share(figure) * burst));
    assert!(useful.iter().all(|&useful| useful > 0.7), "{useful:?} of the best");
}

/// A late put is still of use. So they are prompt again only after the backlog's 3 s, and rests of up to 2 s while it drains.
#[test]
fn a_core_thread_with_too_many_puts_goes_on_saving_and_is_prompt_again_after_them() {
    [(5, 2.0), (6, 10.0)].into_par_iter().for_each(|(seed, burst)| {
        let core_time = Duration::from_micros(100);
        let plan = Plan { core_time, roomy: false, disks_per_node: 1, disk_bytes: 1 << 30, ..crowd(seed) };
        let puts = |load, seconds| Spell { calls: Calls::Puts, ..spell(load, seconds * SECOND) };
        let figures =
            run_spells(plan, &[puts(0.4, 1), puts(burst, 1), puts(burst, 3), puts(0.4, 8), puts(0.4, 1)]).unwrap();
        let useful = figures[2].finished as f64 / figures[2].offered as f64 * burst;
        println!("at {burst} times the puts: {useful:.3} of the best, {figures:?}");
        assert!(share(figures[0]) > 0.95 && share(figures[4]) > 0.95, "{figures:?}");
        assert!(figures[3].finished > figures[3].offered, "{figures:?}");
        assert!(useful > 0.9, "at {burst} times, {useful} of the best: {figures:?}");
    });
}

#[test]
fn lookups_stay_on_time_through_a_failover_and_it_adds_little_to_the_load() {
    [Loss::Killed, Loss::Frozen].into_par_iter().for_each(|loss| {
        let spells = [spell(0.4, SECOND), Spell { loss: Some(loss), ..spell(0.4, SECOND) }, spell(0.4, SECOND)];
        for goodput in run_spells(crowd(2), &spells).unwrap() {
            println!("{loss:?}: {goodput:?}");
            assert!(share(goodput) > 0.99 && goodput.sent < goodput.offered * 6 / 5, "{loss:?}: {goodput:?}");
        }
    });
}

#[test]
fn a_slow_core_thread_breaks_no_promise_under_faults() {
    (0..40).into_par_iter().for_each(|seed| {
        let plan = Plan { core_time: Duration::from_millis(4), ..Plan::from_seed(seed) };
        assert_eq!(run(plan, &[]).violation, None, "seed {seed}");
    });
}
