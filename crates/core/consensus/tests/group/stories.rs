//! Known failures, one at a time.

use std::collections::BTreeMap;

use kvkeep_consensus::{MAX_ENTRY_BYTES, MemoryFolder, PeerMessage, Refused};
use kvkeep_protocol::{admin::Role, probe, wire};
use rand::Rng;

use crate::world::{World, address};

fn voters(world: &mut World) -> Vec<String> {
    let Some(primary) = world.primary() else { return Vec::new() };
    let masters = world.consensus(primary).status().masters;
    masters.iter().filter(|master| master.voter).map(|master| master.address.to_string()).collect()
}

fn fail_over(world: &mut World, fault: impl Fn(&mut World, usize)) -> u64 {
    let old = world.primary().unwrap();
    fault(world, old);
    world.wait_until("a new primary", |world| world.primary().is_some_and(|new| new != old))
}

#[test]
fn failover_is_quick() {
    let (mut killed, mut frozen, mut cut_off) = (Vec::new(), Vec::new(), Vec::new());
    for seed in 0..100 {
        let mut world = World::new([3, 5][seed as usize % 2], seed);
        world.wait_until_healthy();
        world.run(200);
        let old = world.primary().unwrap();
        killed.push(fail_over(&mut world, World::kill));
        world.start(old);
        world.wait_until_healthy();
        let old = world.primary().unwrap();
        frozen.push(fail_over(&mut world, |world, old| world.masters[old].frozen = true));
        world.masters[old].frozen = false;
        world.wait_until_healthy();
        cut_off.push(fail_over(&mut world, World::isolate));
    }
    for (name, mut times, limit) in [("killed", killed, 50), ("frozen", frozen, 700), ("cut off", cut_off, 700)] {
        times.sort_unstable();
        println!("{name}: median {} ms, worst {} ms", times[50], times[99]);
        assert!(times[99] < limit, "{name}: {times:?}");
    }
}

#[test]
fn a_cluster_is_created_only_when_every_master_answers() {
    let mut world = World::new(3, 1);
    world.kill(2);
    world.run(10_000);
    let status = world.consensus(0).status();
    assert_eq!((status.cluster, status.primary, status.waiting_for), (None, None, vec![address(2)]));
    world.start(2);
    world.wait_until_healthy();
}

#[test]
fn everything_off_at_once_starts_by_itself() {
    for count in [1, 3, 5] {
        let mut world = World::healthy(count);
        let cluster = world.consensus(0).cluster();
        (0..count).for_each(|master| world.cut_power(master));
        (0..count).for_each(|master| world.start(master));
        world.wait_until_healthy();
        assert_eq!(world.consensus(0).cluster(), cluster);
    }
}

#[test]
fn slow_syncs_and_stalls_depose_no_one() {
    let mut world = World::healthy(3);
    let elections = world.elections;
    world.masters.iter_mut().for_each(|master| master.sync_ms = 2000);
    world.run(10_000);
    world.masters.iter_mut().for_each(|master| master.sync_ms = 1);
    for stalled in [vec![world.standby()], vec![0, 1, 2]] {
        stalled.iter().for_each(|master| world.masters[*master].frozen = true);
        world.run(30_000);
        for master in stalled {
            world.masters[master].frozen = false;
            world.run(50);
        }
        world.wait_until_healthy();
    }
    assert_eq!(world.elections, elections);
}

#[test]
fn an_election_ends_even_with_slow_syncs() {
    let mut world = World::healthy(3);
    world.masters.iter_mut().for_each(|master| master.sync_ms = 700);
    assert!(fail_over(&mut world, World::kill) < 4000);
}

#[test]
fn one_slow_voter_does_not_split_every_vote() {
    for seed in 0..100 {
        let mut world = World::new(5, seed);
        world.delay_ms = 1..=40;
        world.masters[seed as usize % 5].sync_ms = 400;
        assert!(world.wait_for_progress() < 10_000, "seed {seed}");
    }
}

#[test]
fn a_voter_whose_release_came_inside_a_snapshot_is_offered_a_rejoin() {
    let mut world = World::healthy(3);
    world.run(2000);
    world.load = 0.0;
    world.run(500);
    (0..3).for_each(|master| world.kill(master));
    world.masters[2].folder = MemoryFolder::default();
    (0..3).for_each(|master| world.start(master));
    let is_append = |bytes: &[u8]| format!("{:?}", wire::from_slice::<PeerMessage>(bytes)).contains("body: Append {");
    world.wait_until("a winner", |world| world.in_flight().any(|(_, to, bytes)| to == 2 && is_append(bytes)));
    world.masters[2].frozen = true;
    world.wait_until("a primary", |world| world.primary().is_some());
    world.consensus(world.primary().unwrap()).snapshot_now();
    world.run(100);
    world.masters[2].frozen = false;
    world.wait_until("recovery", |world| world.consensus(2).unapplied().is_some());
}

#[test]
fn a_primary_with_a_stuck_disk_hands_over() {
    let mut world = World::healthy(3);
    fail_over(&mut world, |world, old| world.masters[old].sync_ms = 1_000_000);
    world.wait_for_progress();
}

#[test]
fn a_standby_with_a_stuck_disk_is_reported_and_demoted_and_the_other_can_then_restart() {
    let mut world = World::healthy(3);
    let (primary, stuck) = (world.primary().unwrap(), world.standby());
    world.masters[stuck].sync_ms = 100_000;
    world.run(6000);
    let status = world.consensus(primary).status();
    assert!(status.problems.iter().map(|problem| problem.kind.as_str()).eq(["no_failover", "master_log_stuck"]));
    assert_eq!(status.masters[stuck].role, kvkeep_protocol::admin::Role::Recovering);

    world.run(25_000);
    assert_eq!(voters(&mut world).len(), 2);
    world.kill(3 - primary - stuck);
    world.start(3 - primary - stuck);
    assert!(world.wait_for_progress() < 10_000);

    world.masters[stuck].sync_ms = 1;
    world.run(70_000);
    world.wait_until_healthy();
}

#[test]
fn an_old_disk_cannot_elect_a_master_that_missed_entries() {
    let mut world = World::healthy(3);
    let (primary, forgetful) = (world.primary().unwrap(), world.standby());
    let (behind, old_disk) = (3 - primary - forgetful, world.masters[forgetful].folder.files());
    world.isolate(behind);
    world.run(1000);
    world.kill(primary);
    world.restart_with(forgetful, old_disk);
    world.cut.clear();
    world.run(10_000);
    assert_eq!(world.primary(), None);
    assert_eq!(world.consensus(behind).status().waiting_for, [address(primary)]);
    world.start(primary);
    world.wait_until_healthy();
}

#[test]
fn with_one_master_dead_for_good_the_others_can_still_restart() {
    let mut world = World::healthy(3);
    let dead = world.primary().unwrap();
    world.kill(dead);
    world.wait_until("demotion", |world| voters(world).len() == 2);
    for master in (0..3).filter(|master| *master != dead) {
        world.run(100);
        world.restart_with(master, BTreeMap::new());
        world.run(20);
        assert!(world.wait_for_progress() < 500);
    }
    world.start(dead);
    world.wait_until_healthy();
}

#[test]
fn a_silent_master_keeps_its_vote_for_30_seconds_even_if_its_link_times_out() {
    for seed in 0..8 {
        let mut world = World::new(3, seed);
        world.wait_until_healthy();
        let (primary, silent) = (world.primary().unwrap(), world.standby());
        world.masters[silent].frozen = true;
        world.run(4000);
        let now = world.now();
        world.consensus(primary).peer_closed(now, &address(silent));
        world.run(25_900);
        assert_eq!(voters(&mut world).len(), 3);
        if seed % 2 == 0 {
            assert!(world.wait_until("demotion", |world| voters(world).len() == 2) < 500);
        } else {
            world.kill(primary);
            world.masters[silent].frozen = false;
            assert!(world.wait_for_progress() < 2000);
        }
    }
}

#[test]
fn a_late_heartbeat_takes_nothing_from_those_30_seconds() {
    let mut world = World::healthy(3);
    let (primary, silent) = (world.primary().unwrap(), world.standby());
    world.cut.insert((primary, silent));
    world.run(100);
    world.masters[silent].frozen = true;
    world.run(30_000);
    assert_eq!(voters(&mut world).len(), 3);
    world.wait_until("demotion", |world| voters(world).len() == 2);
}

/// One master dies and is demoted. Another is cut off, and the first returns. Gives those two, and a third voter.
fn after_a_demotion_and_a_partition(masters: usize, seed: u64) -> (World, [usize; 3]) {
    let mut world = World::new(masters, seed);
    world.wait_until_healthy();
    let (primary, demoted) = (world.primary().unwrap(), world.standby());
    let standby = (0..masters).find(|master| ![primary, demoted].contains(master)).unwrap();
    let (cut_off, other) = if seed.is_multiple_of(2) { (primary, standby) } else { (standby, primary) };
    world.kill(demoted);
    world.wait_until("demotion", |world| voters(world).len() == masters - 1);
    world.run(1000);
    world.isolate(cut_off);
    world.run(2000);
    world.start(demoted);
    (world, [demoted, cut_off, other])
}

#[test]
fn a_learner_takes_no_voters_place_so_one_bad_disk_loses_nothing() {
    for seed in 0..24 {
        let (mut world, [demoted, _, other]) = after_a_demotion_and_a_partition(3, seed);
        let (old_disk, committed) = (world.masters[other].folder.files(), world.committed());
        world.run(5000);
        assert_eq!((world.primary(), world.committed()), (None, committed));

        world.kill(demoted);
        world.restart_with(other, if seed & 2 == 0 { BTreeMap::new() } else { old_disk });
        world.cut.clear();
        world.wait_for_progress();
        world.start(demoted);
        world.wait_until_healthy();
    }
}

#[test]
fn five_masters_go_on_where_three_wait() {
    for seed in 0..24 {
        let (mut world, [_, _, other]) = after_a_demotion_and_a_partition(5, seed);
        assert!(world.wait_for_progress() < 2000);
        world.run(1000);
        world.restart_with(other, BTreeMap::new());
        world.run(20);
        assert!(world.wait_for_progress() < 2000);
        world.cut.clear();
        world.wait_until_healthy();
    }
}

#[test]
fn after_two_old_disks_the_master_with_the_lost_history_is_not_taken_for_a_follower() {
    for seed in 0..20 {
        let mut world = World::new(3, seed);
        world.snapshot_after_bytes = u64::MAX;
        (0..3).for_each(|master| world.restart_with(master, BTreeMap::new()));
        world.wait_until_healthy();
        world.kill(2);
        world.wait_until("demotion", |world| voters(world).len() == 2);
        world.run(200);
        // With nothing under way, the old disks hold just what has been applied.
        let load = std::mem::take(&mut world.load);
        world.run(200);
        let (old_disks, on_old_disks) = ([0, 1].map(|master| world.masters[master].folder.files()), world.committed());
        world.load = load;
        world.start(2);
        world.wait_until_healthy();
        // The term that this begins is the next that the old disks know of, too.
        fail_over(&mut world, |world, old| world.consensus(old).hand_over(None).unwrap());
        world.wait_until_healthy();

        world.isolate(2);
        world.run(10);
        world.lose_history_after(on_old_disks);
        old_disks.into_iter().enumerate().for_each(|(master, files)| world.restart_with(master, files));
        world.run(3000);
        world.cut.clear();
        world.run(3000);
        let problems = world.consensus(world.primary().unwrap()).status().problems;
        assert!(problems.iter().any(|problem| problem.kind == "master_diverged"), "seed {seed}");
        assert_eq!(voters(&mut world).len(), 2);
        world.restart_with(2, BTreeMap::new());
        world.wait_until("three voters", |world| voters(world).len() == 3);
    }
}

/// A group of three, and the disk that its first master had while it was the sole voter.
fn grown(seed: u64) -> (World, BTreeMap<String, Vec<u8>>) {
    let mut world = World::new(1, seed);
    world.wait_until_healthy();
    let spare = world.spare();
    world.isolate(spare);
    world.consensus(0).add_master(&address(spare)).unwrap();
    world.run(500);
    let old_disk = world.masters[0].folder.files();
    world.cut.clear();
    world.wait_until_healthy();
    let spare = world.spare();
    world.consensus(0).add_master(&address(spare)).unwrap();
    world.wait_until_healthy();
    world.run(500);
    (world, old_disk)
}

#[test]
fn a_disk_from_when_its_master_was_the_sole_voter_gives_way_to_the_grown_group() {
    for seed in 0..20 {
        let (mut world, old_disk) = grown(seed);
        (1..3).for_each(|master| world.kill(master));
        world.restart_with(0, old_disk);
        (1..3).for_each(|master| world.start(master));
        world.wait_until_healthy();
    }
}

#[test]
fn and_gives_way_though_its_list_names_only_itself() {
    for seed in 0..20 {
        let (mut world, old_disk) = grown(seed);
        world.listed = vec![address(0)];
        world.masters[0].dialled_within = std::time::Duration::from_millis(300);
        world.restart_with(0, if seed % 2 == 0 { old_disk } else { BTreeMap::new() });
        world.isolate(0);
        world.run(150);
        assert!(!world.process(0).primary);
        world.cut.clear();
        world.wait_until_healthy();
    }
}

#[test]
fn and_does_not_lead_alone_when_it_is_cut_off_before_it_has_caught_up() {
    for seed in 0..20 {
        let (mut world, old_disk) = grown(seed);
        world.kill(0);
        world.wait_for_progress();
        world.cut.extend([(0, 1), (0, 2)]);
        world.restart_with(0, old_disk);
        world.run(200);
        world.isolate(0);
        if seed % 2 == 1 {
            world.kill(0);
            world.start(0);
        }
        world.run(3000);
        assert!(!world.process(0).primary);
        world.cut.clear();
        world.wait_until_healthy();
    }
}

#[test]
fn a_sole_voter_that_crashes_twice_as_its_group_grows_needs_no_operator() {
    for second_crash_ms in (0..1000).step_by(20) {
        let mut world = World::new(1, 0);
        world.wait_until_healthy();
        // So the entry that promotes the spare reaches it, and is lost here.
        world.masters[0].sync_ms = 50;
        let spare = world.spare();
        world.consensus(0).add_master(&address(spare)).unwrap();
        world.wait_until("the promotion", |world| {
            world.consensus(spare).status().masters.iter().any(|it| it.address == address(spare) && it.voter)
        });
        world.run(3);
        [0, spare].into_iter().for_each(|master| world.kill(master));
        [0, spare].into_iter().for_each(|master| world.start(master));
        world.run(second_crash_ms);
        world.kill(0);
        world.start(0);
        world.wait_until_healthy();
    }
}

#[test]
fn the_status_warns_when_the_standbys_do_not_hear_each_other() {
    let mut world = World::healthy(3);
    let (primary, one) = (world.primary().unwrap(), world.standby());
    let other = 3 - primary - one;
    world.run(200);
    assert_eq!(world.consensus(primary).status().problems, []);
    world.cut.insert((one, other));
    world.run(1000);
    let expected = format!(
        "If the primary fails now, no other master can take over, and the cache stops until one returns: {} does not hear {}.",
        address(other),
        address(one)
    );
    assert_eq!(world.consensus(primary).status().problems[0].message, expected);
}

#[test]
fn two_lost_disks_elect_no_one() {
    let mut world = World::healthy(3);
    let (primary, wiped) = (world.primary().unwrap(), world.standby());
    world.restart_with(wiped, BTreeMap::new());
    world.restart_with(3 - primary - wiped, BTreeMap::new());
    world.run(10_000);
    assert_eq!(world.primary(), None);
    assert!(world.consensus(primary).status().problems[0].message.contains("`kvkeep init --succeeds`"));
}

#[test]
fn copied_folders_elect_no_one_where_empty_ones_would_not() {
    for (masters, copied, emptied, elects) in
        [(1, 1, 0, false), (3, 1, 0, true), (3, 2, 0, false), (3, 1, 1, false), (5, 2, 0, true)]
    {
        let mut world = World::healthy(masters);
        (0..masters).for_each(|master| world.cut_power(master));
        (0..copied).for_each(|master| world.masters[master].is_copied = true);
        (copied..copied + emptied).for_each(|master| world.masters[master].folder = MemoryFolder::default());
        (0..masters).for_each(|master| world.start(master));
        world.run(10_000);
        assert_eq!(world.primary().is_some(), elects, "{copied} copies and {emptied} empty folders of {masters}");
        assert_eq!(world.consensus(0).status().problems.iter().any(|it| it.message.contains("copies")), !elects);
    }
}

#[test]
fn a_sole_master_with_a_damaged_log_does_not_start_short() {
    let mut world = World::new(1, 1);
    world.snapshot_after_bytes = u64::MAX;
    world.restart_with(0, BTreeMap::new());
    world.run(1000);
    let mut files = world.masters[0].folder.files();
    let log = files.values_mut().next().unwrap();
    let middle = log.len() / 2;
    log[middle..middle + 300].fill(0);
    for _ in 0..2 {
        world.restart_with(0, files);
        world.run(3000);
        assert_eq!(world.primary(), None);
        assert!(!world.consensus(0).status().problems.is_empty());
        files = world.masters[0].folder.files();
    }
}

#[test]
fn a_disk_from_another_cluster_is_ignored() {
    let mut other = World::new(3, 2);
    other.run(5000);
    let mut world = World::healthy(3);
    let (primary, foreign) = (world.primary().unwrap(), world.standby());
    world.other_history = other.history.clone();
    world.restart_with(foreign, other.masters[foreign].folder.files());
    world.run(10_000);
    world.wait_for_progress();
    let status = world.consensus(primary).status();
    assert_eq!(status.masters[foreign].role, Role::Unreachable);
    assert!(status.problems[0].message.contains("different clusters"));
}

#[test]
fn the_log_stays_bounded_and_a_standby_catches_up_over_a_lossy_link() {
    let mut world = World::healthy(3);
    (world.snapshot_padding, world.proposal_bytes) = (6 << 20, 20_000);
    let (primary, standby) = (world.primary().unwrap(), world.standby());
    world.kill(standby);
    for _ in 0..10 {
        world.run(1500);
        let size: usize = world.masters[primary].folder.files().values().map(Vec::len).sum();
        assert!(size < 24 << 20, "{size}");
    }
    world.mischief = 0.02;
    world.start(standby);
    world.wait_until_healthy();
    assert!(probe::take_reached().contains_key("consensus: snapshot installed"));
}

#[test]
fn a_refusal_that_arrives_after_the_snapshot_does_not_strand_the_standby() {
    let mut world = World::healthy(3);
    let (primary, standby) = (world.primary().unwrap(), world.standby());
    world.load = 0.0;
    world.run(100);
    world.isolate(standby);
    for _ in 0..10 {
        world.consensus(primary).propose(vec![1]).unwrap();
        world.run(20);
        world.consensus(primary).snapshot_now();
        world.run(100);
    }
    world.cut.clear();
    let mut refusals = Vec::new();
    world.wait_until("the snapshot", |world| {
        let sent = world.in_flight().map(|(.., bytes)| wire::from_slice::<PeerMessage>(bytes).unwrap());
        refusals.extend(sent.filter(|message| format!("{message:?}").contains("AppendRefused")));
        world.process(standby).state.0 == world.committed()
    });
    assert!(!refusals.is_empty() && probe::take_reached().contains_key("consensus: snapshot installed"));
    world.run(20);
    let now = world.now();
    refusals.into_iter().for_each(|refusal| world.consensus(primary).receive(now, &address(standby), refusal));
    // A busy primary would replace its snapshot, and so free the standby.
    world.consensus(primary).propose(vec![2]).unwrap();
    world.wait_until_healthy();
}

#[test]
fn a_primary_replaces_files_that_rotted_under_it() {
    let mut world = World::healthy(3);
    let (primary, standby) = (world.primary().unwrap(), world.standby());
    world.run(3000);
    world.load = 0.0;
    world.run(500);
    world.masters[primary]
        .folder
        .corrupt(|_, bytes| bytes.iter_mut().skip(200).step_by(50).for_each(|byte| *byte ^= 1));
    world.masters[primary].folder.corrupt(|_, bytes| *bytes.last_mut().unwrap() ^= 2);
    world.restart_with(standby, BTreeMap::new());
    world.wait_until("catching up", |world| world.process(standby).state.0 == world.committed());
    assert!(probe::take_reached().contains_key("consensus: unsendable snapshot replaced"));
}

#[test]
fn masters_are_added_replaced_and_removed_online() {
    let mut world = World::healthy(1);
    for count in 2..=4 {
        let (spare, primary) = (world.spare(), world.primary().unwrap());
        world.run(1000);
        world.consensus(primary).add_master(&address(spare)).unwrap();
        world.wait_until_healthy();
        assert_eq!(voters(&mut world).len(), count);
    }
    for count in (1..=3).rev() {
        let old = world.primary().unwrap();
        world.consensus(old).remove_master(&address(old)).unwrap();
        world.wait_until("a new primary", |world| world.primary().is_some_and(|new| new != old));
        world.wait_until_healthy();
        world.run(2000);
        assert_eq!(voters(&mut world).len(), count);
    }
    let last = world.primary().unwrap();
    assert!(matches!(world.consensus(last).remove_master(&address(last)), Err(Refused::Invalid(_))));
}

#[test]
fn a_hand_over_goes_to_the_named_master() {
    let mut world = World::healthy(3);
    let (primary, standby) = (world.primary().unwrap(), world.standby());
    assert_eq!(world.consensus(standby).propose(vec![1]), Err(Refused::NotPrimary));
    assert!(matches!(world.consensus(primary).propose(vec![1; MAX_ENTRY_BYTES + 1]), Err(Refused::Invalid(_))));
    assert!(matches!(world.consensus(primary).hand_over(Some(&address(7))), Err(Refused::Invalid(_))));
    world.consensus(primary).hand_over(Some(&address(standby))).unwrap();
    assert!(world.wait_until("the hand-over", |world| world.primary() == Some(standby)) < 30);
}

#[test]
fn a_master_that_is_loading_its_snapshot_shows_as_recovering_and_is_not_handed_over_to() {
    let mut world = World::healthy(3);
    let (primary, standby) = (world.primary().unwrap(), world.standby());
    world.consensus(standby).snapshot_now();
    world.run(500);
    world.kill(standby);
    world.masters[standby].loads_slowly = true;
    world.start(standby);
    world.run(3000);
    for viewer in [primary, standby] {
        assert_eq!(world.consensus(viewer).status().masters[standby].role, Role::Recovering);
    }
    assert!(matches!(world.consensus(primary).hand_over(Some(&address(standby))), Err(Refused::Busy(_))));
    world.masters[standby].loads_slowly = false;
    world.consensus(standby).snapshot_loaded();
    world.wait_until_healthy();
    world.consensus(primary).hand_over(Some(&address(standby))).unwrap();
}

/// Raft trusts its peers, so a mangled message may cost history. It must not cost the process.
#[test]
fn mangled_messages_cause_no_panic() {
    deliver_mangled(|world, step, bytes| {
        let at = world.rng.random_range(0..bytes.len());
        bytes[at] = [bytes[at].wrapping_add(1), bytes[at].wrapping_sub(1), 0, world.rng.random()][step % 4];
        at
    });
}

#[test]
fn extreme_numbers_in_messages_cause_no_panic() {
    deliver_mangled(|world, _, bytes| {
        let mut numbers = wire::mangle::numbers(bytes);
        let place = numbers.swap_remove(world.rng.random_range(0..numbers.len()));
        let extreme = wire::mangle::EXTREMES[world.rng.random_range(0..wire::mangle::EXTREMES.len())];
        wire::mangle::substitute(bytes, place.clone(), extreme);
        place.start
    });
}

/// `mangle` gives the offset of what it changed.
fn deliver_mangled(mangle: impl Fn(&mut World, usize, &mut Vec<u8>) -> usize) {
    let mut delivered = 0;
    for seed in 0..80 {
        let mut world = World::new(3, seed);
        world.has_liars = true;
        for step in 0..4000 {
            world.step();
            if step % 700 == 699 {
                world.restart_with(step % 3, BTreeMap::new());
            }
            let sample: Vec<_> = world.in_flight().map(|(from, to, bytes)| (from, to, bytes.clone())).collect();
            for (from, to, mut bytes) in sample.into_iter().filter(|_| step > 300) {
                let term_end = wire::mangle::numbers(&bytes)[0].end;
                let at = mangle(&mut world, step, &mut bytes);
                // Mostly spare the term, or the group would do nothing but hold elections.
                if (at >= term_end || world.rng.random_bool(0.01))
                    && world.rng.random_bool(0.3)
                    && let Ok(message) = wire::from_slice::<PeerMessage>(&bytes)
                {
                    let now = world.now();
                    world.consensus(to).receive(now, &address(from), message);
                    delivered += 1;
                }
            }
        }
    }
    assert!(delivered > 10_000, "{delivered}");
}

#[test]
fn the_first_master_may_die_the_moment_that_the_status_shows_two_standbys() {
    let mut world = World::healthy(1);
    for count in 1..=2 {
        let spare = world.spare();
        world.run(1000);
        world.consensus(0).add_master(&address(spare)).unwrap();
        world.wait_until("the standby to show", |world| {
            world.consensus(0).status().masters.iter().filter(|master| master.role == Role::Standby).count() == count
        });
    }
    world.kill(0);
    world.wait_until("a new primary", |world| world.primary().is_some_and(|new| new != 0));
    world.wait_for_progress();
}

/// All restart. Only the old primary has stored that a learner votes, and only that learner has the next term's first entry.
fn with_the_best_log_on_a_learner() -> World {
    let mut world = World::healthy(5);
    let (primary, learner) = (world.primary().unwrap(), world.standby());
    let others = Vec::from_iter((0..5).filter(|it| ![primary, learner].contains(it)));
    world.load = 0.0;
    world.kill(learner);
    world.run(2000);
    world.start(learner);
    world.wait_until("it to rejoin", |world| world.consensus(learner).log_end().is_some());
    world.cut.extend((0..5).map(|to| (primary, to)));
    world.wait_until("its promotion", |world| voters(world).len() == 5);
    world.isolate(primary);
    world.wait_until("an election", |world| others.iter().any(|&it| world.consensus(it).log_end().is_some()));
    others.iter().for_each(|&master| world.kill(master));
    world.run(20);
    [primary, learner].into_iter().for_each(|master| world.kill(master));
    world.run(20);
    world.cut.clear();
    (0..5).for_each(|master| world.start(master));
    world.load = 0.2;
    world.run(10_000);
    world
}

#[test]
fn masters_elect_a_primary_though_a_learner_has_the_best_log() {
    let mut world = with_the_best_log_on_a_learner();
    assert!(world.primary().is_some(), "no primary after 10 s");
    world.wait_until_healthy();
}
