//! A client keeps more lanes only where they move more bytes.

use kvkeep_protocol::objects::Reply;

use crate::stage::*;

/// Loads 4 MiB so many times from one node. `speed` gives the MiB a second for a load's number and width. Gives each one's width.
fn widths(stage: &mut Stage, loads: usize, speed: impl Fn(usize, u64) -> u64) -> Vec<usize> {
    Vec::from_iter((0..loads).map(|number| {
        stage.sent.clear();
        stage.get(&[4 * MIB], true);
        stage.answer(Reply::Found(vec![hit(1, 4 * MIB, &[1])]));
        let width = stage.width;
        stage.trickle_ms(4000 / speed(number, width as u64));
        stage.finish_all();
        width
    }))
}

fn share_at(widths: &[usize], width: usize) -> f64 {
    widths.iter().filter(|it| **it == width).count() as f64 / widths.len() as f64
}

#[test]
fn where_each_flow_is_capped_a_client_takes_as_many_as_fill_the_link() {
    for (link, needed) in [(100, 4), (200, 8)] {
        let widths = widths(&mut Stage::new(), 1000, |_, width| (30 * width).min(link));
        assert!(share_at(&widths[100..], needed) > 0.9, "{widths:?}");
    }
}

#[test]
fn on_a_full_link_trials_are_rare_even_if_more_flows_win_a_larger_share_of_it() {
    let crowded = |number: usize, width| if number % 64 < 20 { 120 } else { 120 * width / (width + 2) };
    for widths in [widths(&mut Stage::new(), 2000, |_, _| 120), widths(&mut Stage::new(), 2000, crowded)] {
        assert!(share_at(&widths, 1) > 0.95, "{widths:?}");
    }
}

#[test]
fn lanes_that_no_longer_help_are_given_up() {
    let stage = &mut Stage::new();
    assert!(share_at(&widths(stage, 600, |_, width| (30 * width).min(100))[100..], 4) > 0.8);
    assert!(share_at(&widths(stage, 4000, |_, _| 100)[3000..], 1) > 0.9);
}

#[test]
fn lanes_are_given_up_soon_when_the_link_slows_to_what_one_carries() {
    let stage = &mut Stage::new();
    assert!(share_at(&widths(stage, 600, |_, width| (80 * width).min(250))[300..], 4) > 0.8);
    assert!(share_at(&widths(stage, 300, |_, _| 50)[50..], 1) > 0.75);
}
