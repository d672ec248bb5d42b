//! What a failover costs a call does not grow with the number of clients.

use std::time::Duration;

use kvkeep_sim::{Calls, Goodput, Loss, Plan, Spell, run_spells};

fn crowd(clients: usize) -> Plan {
    Plan {
        masters: 3,
        nodes: 8,
        disks_per_node: 1,
        disk_bytes: 24 << 20,
        clients,
        lender: false,
        local_cache: false,
        peers: false,
        roomy: false,
        crowded: true,
        core_time: Duration::from_micros(5),
        delay: Duration::from_micros(200),
        disk_delay: Duration::from_millis(1),
        link_speed: 1 << 30,
        link_queue: 10_000,
        faults: Vec::new(),
        ..Plan::from_seed(2)
    }
}

/// Those of the puts that began in the second after a killed primary, or after a frozen one's successor was due.
fn puts_through(loss: Loss, clients: usize) -> Goodput {
    let puts = |millis, loss| Spell { calls: Calls::Puts, load: 0.1, lasts: Duration::from_millis(millis), loss };
    let undetected_ms = if let Loss::Frozen = loss { 500 } else { 0 };
    let goodput =
        run_spells(crowd(clients), &[puts(500, None), puts(undetected_ms, Some(loss)), puts(1000, None)]).unwrap()[2];
    println!("{loss:?}, {clients} clients: {goodput:?}");
    goodput
}

fn assert_puts_on_time(clients: usize) {
    for loss in [Loss::Killed, Loss::Frozen] {
        let Goodput { offered, on_time, .. } = puts_through(loss, clients);
        assert!(offered > 1000 && on_time == offered, "{loss:?}: {on_time} of {offered}");
    }
}

#[test]
fn no_put_waits_for_thousands_of_idle_clients_to_hear_of_a_new_primary() {
    assert_puts_on_time(3000);
}

#[test]
fn nor_for_tens_of_thousands() {
    assert_puts_on_time(30_000);
}

/// Fifteen seconds at 99% allow 15% of one.
#[test]
fn a_frozen_primary_costs_stored_prefixes_under_a_tenth_of_one_second() {
    let plan =
        Plan { shared_link_time: Duration::from_micros(400), lookup_time: Duration::from_micros(10), ..crowd(300) };
    let spell = |loss| Spell { calls: Calls::Fleet, load: 0.3, lasts: Duration::from_secs(1), loss };
    let goodput = run_spells(plan, &[spell(None), spell(Some(Loss::Frozen))]).unwrap()[1];
    assert!(goodput.lookups > 1000 && goodput.hits_on_time * 10 > goodput.lookups * 9, "{goodput:?}");
}
