//! A client tells the primary what its calls got, in one message for many calls.

use kvkeep_client_core::Call;
use kvkeep_protocol::{
    objects::{Found, Reply, Request},
    outcomes::Outcomes,
};

use crate::stage::*;

fn reports(stage: &mut Stage) -> Vec<(u64, Outcomes)> {
    let report = |sent: Sent| match sent.request {
        Request::Report(outcomes) => Some((sent.master, *outcomes)),
        _ => None,
    };
    stage.sent.drain(..).filter_map(report).collect()
}

#[test]
fn a_block_that_waits_for_a_late_one_is_late_and_one_behind_a_gap_is_no_hit() {
    let mut stage = Stage::new();
    let call = stage.get(&[100; 6], true);
    let mut found = vec![hit(1, 100, &[1]); 5];
    found.push(Found::Miss);
    stage.answer(Reply::Found(found));
    let [_first, _third, _fifth] = [0, 1, 2].map(|position| stage.end(position, Ok(())));
    stage.trickle_ms(150);
    let _second = stage.end(0, Ok(()));
    stage.machine.cancel(stage.now, call);
    stage.wait_ms(1999);
    assert_eq!(reports(&mut stage), []);

    stage.wait_ms(1);
    let blocks = Outcomes { loaded_blocks: 3, failed_blocks: 2, missed_blocks: 1, ..Outcomes::default() };
    assert_eq!(
        reports(&mut stage),
        [(0, Outcomes { found_bytes: 500, on_time_bytes: 100, node_bytes: 300, far_bytes: 400, ..blocks })]
    );
}

#[test]
fn a_lookup_of_origins_counts_its_misses_once_for_each_reader() {
    for readers in [0, 1, 8] {
        let mut stage = Stage::new();
        stage.start(Call::Identify { keys: keys(4), prefix: true, readers });
        stage.answer(Reply::Found(vec![hit(1, 100, &[1]), Found::Miss]));
        stage.wait_ms(2000);
        let missed: u64 = reports(&mut stage).iter().map(|(_, outcomes)| outcomes.missed_blocks).sum();
        assert_eq!(missed, 3 * u64::from(readers));
    }
}

#[test]
fn what_a_failover_cost_is_told_to_the_next_primary() {
    let mut stage = Stage::new();
    stage.disconnect(0);
    stage.put(&[100; 2]);
    stage.put(&[100]);
    stage.wait_ms(10_000);
    assert_eq!(reports(&mut stage), []);

    stage.announce(1, 1, Some(2));
    stage.wait_ms(1);
    assert_eq!(reports(&mut stage), [(1, Outcomes { unsaved_blocks: 3, ..Outcomes::default() })]);
}
