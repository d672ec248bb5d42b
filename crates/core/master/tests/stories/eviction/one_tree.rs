//! A prompt is evicted from its tail, whichever copies of its blocks have come and gone, and whatever the master started from.

use kvkeep_protocol::Level;

use super::*;

type Prompt = Vec<u128>;

fn roomy_nodes(configure: fn(&mut kvkeep_master::Config)) -> Stage {
    let mut stage = Stage::new(0, configure);
    (0..4u128).for_each(|disk| stage.add_disk(disk.into(), 512 * 4096, 1000));
    stage.pass_ms(500);
    if stage.master.catalog().level() < Level::SUPPORTED {
        stage.configure = |_| {};
        stage.restart();
        stage.pass_ms(500);
    }
    stage
}

/// Saves the blocks from `first` on, one at a time. `copies` is by depth.
fn save(stage: &mut Stage, keys: &[u128], first: usize, copies: impl Fn(usize) -> u8) {
    for (depth, block) in Saving::of(stage, keys).blocks.into_iter().enumerate().skip(first) {
        stage.save(CLIENT, &Reserve { copies: copies(depth), ..block });
    }
}

/// Forty prompts of six blocks. Each four share their first two.
fn save_prompts(stage: &mut Stage, rng: &mut SmallRng, copies: impl Fn(usize) -> u8) -> Vec<Prompt> {
    let mut prompts = Vec::<Prompt>::new();
    for at in 0..40 {
        let shared = if at % 4 == 0 { 0 } else { 2 };
        let head = Vec::from_iter(prompts.last().into_iter().flat_map(|keys| &keys[..shared]).copied());
        prompts.push(head.into_iter().chain(std::iter::repeat_with(|| rng.random())).take(6).collect());
        save(stage, &prompts[at], shared, &copies);
    }
    prompts
}

fn load(stage: &mut Stage, keys: &[u128]) {
    let keys = Vec::from_iter(keys.iter().map(|&key| KeyDigest::from(key)));
    stage.try_ask(CLIENT, Request::Lookup(Lookup { prefix: true, asked: keys.len() as u32, ..Lookup::of(keys) }));
    stage.pass_ms(10);
}

fn restart_from_snapshot(stage: &mut Stage) {
    stage.master.snapshot_now();
    stage.pass_ms(1000);
    stage.restart();
    stage.pass_ms(3000);
}

/// Lowers the quota in steps to a third of what is stored. Gives the most stored blocks that ever lay behind a gap.
fn most_behind_gaps(stage: &mut Stage, prompts: &[Prompt]) -> usize {
    let full = stage.master.catalog().counted_records();
    let behind_gaps = |fifteenths: u64| {
        let records = full * fifteenths / 15;
        stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(records * 4096) });
        stage.pass_ms(3000);
        let left = stage.master.catalog().counted_records();
        assert!((records * 2 / 3..=records).contains(&left), "{left} are left of a quota of {records}");
        let stored = |keys: &[u128]| keys.iter().map(|&key| leading(stage, &[key])).sum::<usize>();
        prompts.iter().map(|keys| stored(keys) - leading(stage, keys)).sum::<usize>()
    };
    [13, 11, 9, 7, 5].map(behind_gaps).into_iter().max().unwrap()
}

/// B1979.
#[test]
fn prompts_are_evicted_from_their_tails_after_a_start_from_a_snapshot() {
    for (seed, copies) in (0..4).flat_map(|seed| [(seed, 1), (seed, 2)]) {
        let mut stage = roomy_nodes(|_| {});
        let prompts = save_prompts(&mut stage, &mut SmallRng::seed_from_u64(seed), |_| copies);
        restart_from_snapshot(&mut stage);
        assert_eq!(most_behind_gaps(&mut stage, &prompts), 0, "seed {seed}, {copies} copies");
    }
}

/// B1979. Below the level, a snapshot is what 0.5.0 writes.
#[test]
fn prompts_from_a_snapshot_with_no_parents_need_only_one_load() {
    for seed in 0..4 {
        let mut stage = roomy_nodes(|config| config.release.level = Level::SPARES);
        let prompts = save_prompts(&mut stage, &mut SmallRng::seed_from_u64(seed), |_| 2);
        restart_from_snapshot(&mut stage);
        prompts.iter().for_each(|keys| load(&mut stage, keys));
        // Read alone, the tails seem to be worth more than the heads.
        prompts.iter().for_each(|keys| load(&mut stage, &keys[5..]));
        stage.admin(AdminRequest::FinishUpgrade { skip_dormant: false });
        // Finishing takes a snapshot, and the log before it is not read again.
        stage.pass_ms(1000);
        stage.restart();
        stage.pass_ms(3000);
        assert_eq!(most_behind_gaps(&mut stage, &prompts), 0, "seed {seed}");
    }
}

/// B1981.
#[test]
fn prompts_of_two_copies_are_evicted_from_their_tails_while_a_node_is_away_or_once_it_is_lost() {
    for (seed, is_lost) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut stage = roomy_nodes(|_| {});
        let prompts = save_prompts(&mut stage, &mut SmallRng::seed_from_u64(seed), |_| 2);
        if is_lost {
            stage.node(0).copies.clear();
            stage.restart_node(0.into());
        } else {
            stage.node(0).beating = false;
        }
        stage.pass_ms(25_000);
        assert!(stage.master.status().totals.copied > 40);
        assert_eq!(most_behind_gaps(&mut stage, &prompts), 0, "seed {seed}, lost: {is_lost}");
    }
}

/// B1980.
#[test]
fn prompts_whose_heads_have_more_copies_are_evicted_from_their_tails() {
    for seed in 0..4 {
        let mut stage = roomy_nodes(|_| {});
        let prompts = save_prompts(&mut stage, &mut SmallRng::seed_from_u64(seed), |depth| 1 + u8::from(depth < 3));
        prompts.iter().for_each(|keys| load(&mut stage, &keys[3..]));
        assert_eq!(most_behind_gaps(&mut stage, &prompts), 0, "seed {seed}");
    }
}

/// B1980.
#[test]
fn a_slow_save_keeps_a_head_that_has_more_copies_than_the_blocks_after_it() {
    for seed in 0..4 {
        let (mut stage, rng) = (roomy_nodes(|_| {}), &mut SmallRng::seed_from_u64(seed));
        stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(200 * 4096) });
        let keys = Vec::from_iter((0..13).map(|_| rng.random()));
        save(&mut stage, &keys[..12], 0, |depth| 1 + u8::from(depth < 2));
        let slow = Reserve { hold_ms: 60_000, ..Saving::of(&mut stage, &keys).blocks.remove(12) };
        let Reserved::Granted(grants) = stage.reserve(CLIENT, &slow) else { panic!() };
        for _ in 0..300 {
            let other = Vec::from_iter((0..12).map(|_| rng.random()));
            save(&mut stage, &other, 0, |_| 1);
            load(&mut stage, &other);
            stage.pass_ms(20);
        }
        assert!(stage.master.status().totals.evicted > 3000);
        assert_eq!(stage.commit(CLIENT, &slow, &grants), Some(Committed::Saved));
        assert_eq!(leading(&stage, &keys), 13, "seed {seed}");
    }
}
