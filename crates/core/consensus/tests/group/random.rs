//! Seeded runs with every fault that the rule claims to survive. `KVKEEP_SEEDS=2000` runs more of them.

use std::{collections::BTreeMap, panic::catch_unwind, time::Duration};

use kvkeep_protocol::probe::{self, Guard};
use rand::Rng;

use crate::world::{World, address};

type Files = BTreeMap<String, Vec<u8>>;

fn is_recovered(world: &World, master: usize) -> bool {
    world.masters[master].process.as_ref().is_some_and(|process| process.consensus.unapplied().is_some())
}

fn damage(world: &mut World, mut files: Files) -> Files {
    for bytes in files.values_mut().filter(|bytes| !bytes.is_empty()) {
        let at = world.rng.random_range(0..bytes.len());
        match world.rng.random_range(0..4) {
            0 => bytes[at] ^= 1,
            1 => bytes.truncate(at),
            _ => {}
        }
    }
    files
}

/// Returns a digest of every message sent.
fn run(seed: u64) -> u64 {
    let count = [3, 3, 5, 3, 2, 1, 4][seed as usize % 7];
    let mut world = World::new(count, seed);
    world.mischief = [0.0, 0.01, 0.1][world.rng.random_range(0..3)];
    world.delay_ms = 1..=[1, 5, 40][world.rng.random_range(0..3)];
    world.load = [0.02, 0.2][world.rng.random_range(0..2)];
    world.snapshot_after_bytes = [2_000, 30_000][world.rng.random_range(0..2)];
    // No fault here lasts as long as the default, and safety must hold for any.
    world.timings.demote_silent = Duration::from_millis([700, 30_000][world.rng.random_range(0..2)]);
    (0..count).for_each(|master| world.restart_with(master, Files::new()));
    let mut copies = vec![vec![Files::new()]; count];
    // One bad disk at a time: the next may go once this master has recovered.
    let mut bad = None;
    // Until then every disk counts as empty, and one more that is lost is rightly left to an operator.
    let mut created = false;
    for _ in 0..60 {
        let master = world.primary().filter(|_| world.rng.random()).unwrap_or(world.rng.random_range(0..count));
        let other = world.rng.random_range(0..count);
        let up = world.masters[master].process.is_some();
        match world.rng.random_range(0..18) {
            0 => world.kill(master),
            1 => world.cut_power(master),
            2 if world.rng.random_bool(0.3) => (0..count).for_each(|master| world.cut_power(master)),
            3 => world.isolate(master),
            4 => drop(world.cut.insert((master, other))),
            5 => world.masters[master].frozen = true,
            6 => world.masters[master].sync_ms = [1, 1, 20, 400][world.rng.random_range(0..4)],
            7 if up => drop(world.consensus(master).hand_over(None)),
            8 => copies[master].push(world.masters[master].folder.files()),
            9..=11 if count > 1 && created && bad.is_none_or(|bad| bad == master) => {
                let copy = world.rng.random_range(0..copies[master].len());
                let files = copies[master][copy].clone();
                let current = world.masters[master].folder.files();
                let files = if world.rng.random_bool(0.3) { damage(&mut world, current) } else { files };
                world.restart_with(master, files);
                bad = Some(master);
            }
            12 if up && count > 3 => {
                let consensus = world.consensus(master);
                let _ = match consensus.status().masters.len() == count {
                    true => consensus.remove_master(&address(other)),
                    false => consensus.add_master(&address(other)),
                };
            }
            // Only one comes back, so that groups also run with their masters gone in turn.
            13 | 14 => bring_back(&mut world, other),
            _ => mend(&mut world),
        }
        let pause = [5, 50, 400, 1500][world.rng.random_range(0..4)];
        for _ in 0..world.rng.random_range(0..pause) {
            world.step();
        }
        // The mark on an empty or damaged disk goes with the first write after recovery, which a crash can undo.
        if bad.is_some_and(|bad| is_recovered(&world, bad))
            || (!created && (0..count).all(|it| is_recovered(&world, it)))
        {
            world.masters.iter_mut().for_each(|master| master.frozen = false);
            world.run(2 + world.masters.iter().map(|master| master.sync_ms).max().unwrap());
            (bad, created) = (None, true);
        }
    }
    mend(&mut world);
    world.mischief = 0.0;
    // New entries can hide a stall, so everyone must first recover without any.
    let load = std::mem::replace(&mut world.load, 0.0);
    world.wait_until_all_count();
    world.load = load;
    world.wait_until_healthy();
    let confirmed = world.reads_confirmed;
    world.wait_until("a read", |world| world.reads_confirmed > confirmed);
    world.trace
}

fn bring_back(world: &mut World, master: usize) {
    world.cut.retain(|&(from, to)| from != master && to != master);
    world.masters[master].frozen = false;
    if world.masters[master].process.is_none() {
        world.start(master);
    }
}

fn mend(world: &mut World) {
    (0..world.masters.len()).for_each(|master| bring_back(world, master));
}

#[test]
fn history_survives_random_faults() {
    let setting = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let first = setting("KVKEEP_SEED").unwrap_or(0);
    for seed in first..first + setting("KVKEEP_SEEDS").unwrap_or(70) {
        assert!(catch_unwind(|| run(seed)).is_ok(), "seed {seed} failed");
    }
    let reached = probe::take_reached();
    println!("{reached:#?}");
    let paths = [
        "rejoined",
        "recovered by voting",
        "demoted",
        "entries read back",
        "promoted",
        "snapshot installed",
        "history lost to damage",
    ];
    for path in paths {
        assert!(reached.contains_key(format!("consensus: {path}").as_str()), "never reached: {path}");
    }
    assert!(!reached.contains_key("consensus: follower diverged"));
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(run(2), run(2));
}

#[test]
fn each_broken_guard_is_caught() {
    for (guard, symptom) in
        [(Guard::Recovering, "history lost"), (Guard::LogSync, "history lost"), (Guard::ReadBarrier, "stale read")]
    {
        probe::set_broken(&[guard]);
        let says = |panic: Box<dyn std::any::Any + Send>| {
            panic.downcast_ref::<String>().is_some_and(|it| it.contains(symptom))
        };
        assert!((0..300).any(|seed| catch_unwind(|| run(seed)).is_err_and(says)), "{guard:?} was not missed");
    }
}
