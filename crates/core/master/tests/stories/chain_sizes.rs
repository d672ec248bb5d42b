//! A prompt that can't fit is declined from its tail, and one that fits is not declined.

use kvkeep_protocol::{admin::AdminRequest, objects::*};

use crate::stage::*;

fn with_quota(bytes: u64) -> Stage {
    let mut stage = Stage::with_nodes(0);
    stage.add_disk(0.into(), 1 << 30, 1 << 18);
    stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(bytes) });
    stage
}

/// Whether the request's only run was saved whole, once it had waited for any evictions.
fn is_saved(stage: &mut Stage, run: &Reserve) -> bool {
    let mut answers = (0..100).map(|_| (stage.offer(run).remove(0), stage.pass_ms(10)).0);
    matches!(answers.find(|answer| *answer != Reserved::Later), Some(Reserved::Granted(_)))
}

/// Saves one prompt until it is cut, and requires all that was saved to be there. Gives its length.
#[track_caller]
fn save_until_cut(stage: &mut Stage, (blocks, size): (usize, u64), copies: u8, most: u128) -> u128 {
    let is_cut = |&first: &u128| {
        let run = Reserve { copies, ..stage.prompt(first..first + blocks as u128, blocks, size) };
        !is_saved(stage, &run)
    };
    let length = (0..most).step_by(blocks).find(is_cut).unwrap_or(most);
    assert_eq!(stage.master.catalog().blocks(), length as u64);
    length
}

/// B1106. Each turn's run has 8 blocks, and the next turn goes on from its second.
#[test]
fn a_conversation_counts_the_whole_of_each_run_that_it_passes_through() {
    let mut stage = with_quota(4 << 20);
    let is_cut = |&turn: &u128| {
        let mut run = stage.prompt(8 * turn..8 * turn + 8, 8, SMALL);
        let parent = (8 * turn).checked_sub(7).map(Into::into);
        run.objects[0].link = Some(Link { parent, depth: 2 * turn as u16, is_last: false });
        !is_saved(&mut stage, &run)
    };
    let turns = (0..200).find(is_cut).unwrap_or(200);
    assert!(turns > 100);
    assert_eq!(stage.hits(0..8 * turns) as u128, 8 * turns);
}

/// B1106.
#[test]
fn a_prompt_of_over_65535_blocks_is_cut_at_its_quota() {
    assert!(save_until_cut(&mut with_quota(100 << 20), (256, 1000), 1, 150_016) > 85_000);
}

/// B1106.
#[test]
fn a_prompt_with_two_copies_is_cut_when_the_smaller_racks_are_full() {
    let mut stage = Stage::with_nodes(4);
    for node in 0..4 {
        stage.node(node).mount.rack = Some((node / 3).to_string());
        stage.restart_node(node.into());
    }
    assert!(save_until_cut(&mut stage, (1, SMALL), 2, 200) > 50);
}

/// B1106.
#[test]
fn the_record_limit_cuts_a_prompt_of_mixed_runs_where_its_records_run_out() {
    for (head_blocks, tail_blocks) in [(100, 1), (1, 100)] {
        let mut stage = Stage::new(0, |config| config.max_records = 1000);
        stage.add_disk(0.into(), 1 << 32, 1 << 18);
        let mut length = 0;
        for at in 0..2000 {
            let blocks = if at < 20 { head_blocks } else { tail_blocks };
            let run = stage.prompt(length..length + blocks, 100, if blocks == 1 { 1 << 20 } else { 100 });
            if !is_saved(&mut stage, &run) {
                break;
            }
            length += blocks;
        }
        let catalog = stage.master.catalog();
        assert!(catalog.blocks() == length as u64 && catalog.counted_records() > 850, "{head_blocks}: {length}");
    }
}

/// B1114.
#[test]
fn one_large_block_does_not_stand_for_the_small_ones_before_it() {
    for branches in [false, true] {
        let mut stage = with_quota(100 << 20);
        let (head, mut branch) = (stage.prompt(0..300, 100, SMALL), stage.prompt(1000..1008, 4, SMALL));
        branch.objects[0].link = Some(Link { parent: Some(299.into()), depth: 300, is_last: false });
        let large = stage.prompt(300..301, 1, 3 << 20);
        [Some(head), branches.then_some(branch), Some(large)].iter().flatten().for_each(|it| _ = stage.offer(it));
        if !branches {
            stage.master.snapshot_now();
            stage.pass_ms(100);
            stage.restart();
        }
        let next = stage.prompt(301..302, 1, SMALL);
        assert!(is_saved(&mut stage, &next) && stage.hits(0..302) == 302, "{branches}");
    }
}

/// B173.
#[test]
fn long_saves_that_do_not_fit_together_store_nothing_behind_a_gap() {
    for has_quota in [true, false] {
        let mut stage = Stage::with_nodes(0);
        stage.add_disk(0.into(), if has_quota { 1 << 30 } else { 400 * 4096 }, 1 << 18);
        stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: has_quota.then_some(400 * 4096) });
        stage.flood(1000);
        let heads = [1_000_000, 2_000_000];
        let mut saves = heads.map(|head| stage.prompt(head..head + 300, 1, SMALL));
        for _ in 0..1000 {
            for save in saves.iter_mut().filter(|it| !it.objects.is_empty()) {
                let mut answers = stage.offer(save).into_iter();
                save.objects.retain(|_| answers.next() == Some(Reserved::Later));
            }
            stage.pass_ms(10);
        }
        assert!(saves.iter().all(|save| save.objects.is_empty()));
        let loads = heads.map(|head| (head..).take_while(|&key| !stage.homes(key).is_empty()).count());
        assert_eq!(loads, heads.map(|head| stage.hits(head..head + 300)));
        assert!(loads[0] + loads[1] >= 360, "{loads:?}");
    }
}

/// B1726.
#[test]
fn a_quota_evicts_a_prompt_from_its_tail_though_it_lies_on_several_disks() {
    let mut stage = with_quota(1000 << 20);
    (1..4u128).for_each(|disk| stage.add_disk(disk.into(), 1 << 30, 1 << 18));
    let prompt = stage.prompt(0..300, 1, 2 << 20);
    stage.offer(&prompt);
    for key in 1000..1400 {
        let put = stage.wanted(key, 2 << 20);
        stage.save(CLIENT, &put);
        stage.find(key);
    }
    let loads = (0..300).take_while(|&key| !stage.homes(key).is_empty()).count();
    assert_eq!(loads, stage.hits(0..300));
    assert!((1..300).contains(&loads), "{loads}");
}

/// B1659.
#[test]
fn a_prompt_that_repeats_a_key_counts_each_run_once() {
    let mut stage = with_quota(400 * 4096);
    let mut prompt = stage.prompt(0..101, 10, SMALL);
    prompt.objects[10].identity.key = 0.into();
    (0..2).for_each(|_| (_, _) = (stage.offer(&prompt), stage.pass_ms(100)));
    let mut turn = stage.prompt(101..111, 10, SMALL);
    turn.objects[0].link.iter_mut().for_each(|link| link.parent = Some(0.into()));
    assert!(is_saved(&mut stage, &turn));
}
