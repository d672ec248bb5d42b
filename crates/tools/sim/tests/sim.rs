//! Fixed seeds keep every promise and replay exactly, and each broken guard is caught.

use std::time::Duration;

use kvkeep_protocol::probe::Guard;
use kvkeep_sim::{Fault, Plan, Promise, Report, run};
use rayon::prelude::*;

#[test]
fn a_fixed_set_of_seeds_keeps_every_promise() {
    let reports: Vec<_> = (0..400).into_par_iter().map(|seed| run(Plan::from_seed(seed), &[])).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "kvkeep-sim --replay {seed}");
    }
    let count = |path| reports.iter().filter_map(|report| report.reached.get(path)).sum::<u64>();
    for path in [
        "answer: hit",
        "answer: saved",
        "answer: removed",
        "master: took a relayed request",
        "master: a put waited for an eviction",
    ] {
        assert!(count(path) > 10_000, "{path}: {}", count(path));
    }
    for path in [
        "master: a saturated disk shed an object",
        "client: left a queue for a shorter one",
        "master: a prefix went on to another node",
        "consensus: a start used an increment",
        "oracle: an object was pinned",
        "node: a write came in parts",
    ] {
        assert!(count(path) > 100, "{path}: {}", count(path));
    }
    let struck: std::collections::BTreeSet<_> = reports.iter().flat_map(|report| report.reached.keys()).collect();
    assert_eq!(struck.iter().filter(|path| path.starts_with("fault: ")).count(), Fault::ALL.len());
}

#[test]
fn when_the_masters_go_back_in_time_no_value_returns_past_a_witness() {
    let reports: Vec<_> = (0..60).into_par_iter().map(|seed| run(Plan::from_seed(seed).turning_back(), &[])).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "kvkeep-sim --turn-back --replay {seed}");
    }
    let runs_with = |path| reports.iter().filter(|report| report.reached.contains_key(path)).count();
    assert!(runs_with("sim: made a new cluster") > 10);
    assert!(runs_with("node: moved to a successor") > 0 && runs_with("sim: a client outlived its cluster") > 0);
}

#[test]
fn with_no_puts_neither_reads_nor_reboots_evict_from_full_disks() {
    let reports: Vec<_> = (0..60).into_par_iter().map(|seed| run(Plan::from_seed(seed).resting(), &[])).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "seed {seed}");
    }
    for path in ["master: a put waited for an eviction", "master: a namespace went dormant", "answer: hit"] {
        assert!(reports.iter().filter(|report| report.reached.contains_key(path)).count() > 30, "{path}");
    }
}

#[test]
fn emptied_masters_make_a_new_cluster_only_when_told_to_and_it_serves_no_old_value() {
    let reports: Vec<_> = (0..60).into_par_iter().map(|seed| run(Plan::from_seed(seed).emptied(), &[])).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "kvkeep-sim --emptied --replay {seed}");
    }
    let runs_with = |path| reports.iter().filter(|report| report.reached.contains_key(path)).count();
    let (made, moved) = (runs_with("sim: made a new cluster"), runs_with("node: moved to a successor"));
    assert!(made > 30 && moved > 15, "{made} runs made a cluster, and {moved} moved a disk");
}

#[test]
fn a_lender_that_comes_before_the_nodes_keeps_every_promise() {
    let plan = |seed| Plan::from_seed(seed).lender_first();
    let plan = |seed: u64| if seed.is_multiple_of(2) { plan(seed) } else { plan(seed).turning_back() };
    let reports: Vec<_> = (0..60).into_par_iter().map(|seed| run(plan(seed), &[])).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(
            report.violation, None,
            "kvkeep-sim --lender-first --replay {seed}, with --turn-back if that is odd"
        );
    }
    let path = "master: a put found no panel";
    assert!(reports.iter().filter(|report| report.reached.contains_key(path)).count() > 30);
}

#[test]
fn beside_a_second_cluster_no_client_or_disk_goes_over_to_it() {
    let plan = |seed| Plan::from_seed(seed).with_neighbour();
    let reports: Vec<_> = (0..60).into_par_iter().map(|seed| run(plan(seed), &[])).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "kvkeep-sim --neighbour --replay {seed}");
    }
    for path in ["sim: hung up on another cluster", "sim: read while an address led to another cluster"] {
        assert!(reports.iter().filter(|report| report.reached.contains_key(path)).count() > 30, "{path}");
    }
}

#[test]
fn false_marks_stop_no_cluster_unless_their_signatures_go_unchecked() {
    let plan = |seed| aimed(seed, &[Fault::Kill, Fault::CutOffPrimary]).with_false_marks();
    let reports: Vec<_> = (0..20).into_par_iter().map(|seed| run(plan(seed), &[])).collect();
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "seed {seed}");
    }
    assert!(reports.iter().filter(|report| report.reached.contains_key("master: refused a false mark")).count() > 10);
    let violation = (0..20).into_par_iter().find_map_first(|seed| run(plan(seed), &[Guard::SignedMarks]).violation);
    let violation = violation.expect("a false mark was believed");
    assert!([Promise::NoLoss, Promise::OneHistory].contains(&violation.promise), "{violation}");
}

#[test]
fn listening_to_any_cluster_is_caught() {
    going_next_door_is_caught(Guard::OneCluster);
}

#[test]
fn ignoring_the_clusters_id_is_caught() {
    going_next_door_is_caught(Guard::ClusterId);
}

fn going_next_door_is_caught(guard: Guard) {
    let plan = |seed| aimed(seed, &[Fault::Kill]).with_neighbour();
    for harm in ["was served another cluster's bytes", "asked another cluster for a mount"] {
        let is_caught = |&seed: &u64| {
            let violation = run(plan(seed), &[guard]).violation;
            violation.is_some_and(|violation| violation.detail.contains(harm))
        };
        let seed = (0..400).into_par_iter().find_first(is_caught).expect(harm);
        println!("{harm}: seed {seed}");
        assert_eq!(run(plan(seed), &[]).violation, None, "seed {seed} fails with every guard whole");
    }
}

fn pinning(seed: u64) -> Plan {
    Plan { pins_often: true, ..Plan::from_seed(seed) }
}

#[test]
fn with_half_of_the_puts_pinned_no_pin_is_evicted_or_passes_its_bound() {
    // Many keys on small disks fill the bound. An operator's drains and quotas then shrink it, which ends pins.
    let filling = |seed| Plan {
        pins_often: true,
        keys: 64,
        roomy: false,
        removes: false,
        nodes: 4,
        fault_gap: Duration::from_millis(250),
        ..aimed(seed, &[Fault::Operate, Fault::Kill])
    };
    let [varied, filled] =
        [pinning, filling].map(|plan| (0..100).into_par_iter().map(|seed| run(plan(seed), &[])).collect::<Vec<_>>());
    for (seed, (varied, filled)) in varied.iter().zip(&filled).enumerate() {
        assert_eq!(varied.violation, None, "kvkeep-sim --pins --replay {seed}");
        assert_eq!(filled.violation, None, "seed {seed} of the plan that fills the bound");
    }
    let pinned = varied.iter().filter_map(|report| report.reached.get("oracle: an object was pinned"));
    assert!(pinned.sum::<u64>() > 1000);
    let runs_with = |path| filled.iter().filter(|report| report.reached.contains_key(path)).count();
    let (full, ended) = (runs_with("master: a pin did not fit its bound"), runs_with("oracle: a pin was ended"));
    println!("{full} runs filled the bound, and {ended} ended a pin");
    assert!(full > 80 && ended > 10);
}

#[test]
fn a_seed_replays_exactly() {
    let traces: std::collections::BTreeSet<_> = (0..8)
        .map(|seed| {
            let first = run(Plan::from_seed(seed), &[]);
            let again = std::thread::spawn(move || run(Plan::from_seed(seed), &[])).join().unwrap();
            assert_eq!(first, again);
            first.trace
        })
        .collect();
    assert_eq!(traces.len(), 8);
}

/// A busy run with only these faults, which are the ones that the guard under test is there for.
fn aimed(seed: u64, faults: &[Fault]) -> Plan {
    Plan {
        masters: 3,
        clients: 4,
        disk_bytes: 96 << 10,
        max_object_bytes: 20_000,
        keys: 16,
        lease: Duration::from_millis(1200),
        call_gap: Duration::from_millis(15),
        stalls: 0.005,
        peers: false,
        faults: faults.to_vec(),
        fault_gap: Duration::from_millis(500),
        ..Plan::from_seed(seed)
    }
}

/// Some seed must break one of these promises with the guards broken, and none with them whole.
fn caught(guards: &[Guard], faults: &[Fault], promises: &[Promise]) {
    let breaks = |report: Report| report.violation.is_some_and(|violation| promises.contains(&violation.promise));
    let seed = (0..400).find(|&seed| breaks(run(aimed(seed, faults), guards)));
    let seed = seed.unwrap_or_else(|| panic!("no seed noticed that {guards:?} is broken"));
    println!("{guards:?} was caught by seed {seed}");
    assert_eq!(run(aimed(seed, faults), &[]).violation, None, "seed {seed} fails with every guard whole");
}

macro_rules! guards {
    ($($test:ident: $($guard:ident)+, under $($fault:ident)*, breaks $($promise:ident)+;)*) => {$(
        #[test]
        fn $test() {
            caught(&[$(Guard::$guard),+], &[$(Fault::$fault),*], &[$(Promise::$promise),+]);
        }
    )*};
}

guards! {
    opening_with_an_empty_map_is_caught: RebuildFromRecords, under Kill, breaks NoOverlap;
    serving_in_quarantine_is_caught: Quarantine, under Kill, breaks Quarantine;
    merging_a_report_is_caught: ReportReplaces, under BitRot Kill, breaks ReportReplaces;
    expiring_without_the_generation_is_caught: ExpiryNamesGeneration, under RestartAtExpiry, breaks ReportReplaces;
    skipping_the_epoch_fence_is_caught: EpochFence, under CutOffPrimary, breaks Fenced;
    skipping_the_mount_fence_is_caught: MountFence, under Kill, breaks Fenced;
    skipping_the_extent_fence_is_caught: ExtentFence, under , breaks NoOverlap NoLoss;
    letting_an_old_writer_go_on_is_caught: StopOldWriters, under , breaks NoOverlap NoLoss;
    reusing_before_the_free_commits_is_caught: FreeAfterCommit, under CutOffPrimary, breaks NoOverlap NoLoss;
    answering_without_a_quorum_is_caught: ReadBarrier, under CutOffPrimary, breaks RightBytes NoLoss;
    ignoring_unapplied_entries_is_caught: UnappliedEntries, under CutOffPrimary, breaks RightBytes NoLoss;
    a_standby_that_serves_in_quarantine_is_caught: StandbyQuarantine, under Kill, breaks Quarantine;
    voting_while_recovering_is_caught: Recovering, under EmptyMaster OldMaster Isolate Kill, breaks OneHistory;
    skipping_the_log_sync_is_caught: LogSync, under Blackout, breaks OneHistory;
    skipping_the_data_sync_is_caught: DataSync, under PowerCut, breaks NoLoss;
    expiring_by_each_wall_clock_is_caught: LoggedClock, under ClockJump Kill, breaks NoLoss RightBytes;
    believing_one_wall_clock_is_caught: ClocksAgree, under ClockJump Kill, breaks NoLoss;
    acknowledging_a_removal_without_a_witness_is_caught: Witnesses, under TurnBack, breaks RightBytes;
    writing_without_the_grants_mark_is_caught: MarkWithWrite, under PowerCut, breaks OneHistory;
    serving_before_the_roll_call_is_caught: RollCall, under TurnBack, breaks RightBytes;
    replacing_witnesses_behind_their_backs_is_caught: OldWitnessesAgree, under Kill, breaks OneHistory;
    keeping_lost_history_out_of_the_log_is_caught: LostHistoryLogged, under TurnBack, breaks RightBytes;
    taking_over_from_a_live_instance_is_caught: HolderAnswers, under ClonedDisk, breaks NoLoss;
    dropping_a_damaged_last_copy_is_caught: DamageHides, under BitRot MisdirectedWrite, breaks NoLoss;
    keeping_the_id_of_a_file_that_is_behind_is_caught: BehindIsAnotherDisk, under OldDisk, breaks NoLoss;
    verifying_nowhere_is_caught: NodeVerifies ClientVerifies, under BitRot MisdirectedWrite, breaks OwnBytes;
}

#[test]
fn either_check_alone_keeps_foreign_bytes_out() {
    for guard in [Guard::NodeVerifies, Guard::ClientVerifies] {
        let plan = |seed| aimed(seed, &[Fault::BitRot, Fault::MisdirectedWrite, Fault::Kill]);
        let reports: Vec<_> = (0..24).into_par_iter().map(|seed| run(plan(seed), &[guard])).collect();
        assert!(reports.iter().all(|report| report.violation.is_none()), "{guard:?}: {reports:?}");
        let other_check = match guard {
            Guard::NodeVerifies => "client: a chunk failed its checksum",
            _ => "node: a corrupt copy",
        };
        assert!(reports.iter().any(|report| report.reached.contains_key(other_check)), "{other_check}");
    }
}

#[test]
fn ending_a_roll_call_on_silence_is_caught() {
    // One node must hold restored objects for long enough, and the other be their only witness.
    let plan = |seed| Plan {
        masters: 1,
        nodes: 2,
        disks_per_node: 1,
        lender: false,
        disk_bytes: 2 << 20,
        faults_for: Duration::from_secs(6),
        ..aimed(seed, &[Fault::TurnBack])
    };
    let is_caught = |&seed: &u64| {
        let violation = run(plan(seed), &[Guard::MajorityHeard]).violation;
        violation.is_some_and(|violation| violation.detail.contains("returned under"))
    };
    let seed = (0..400).into_par_iter().find_first(is_caught).expect("no seed noticed");
    println!("caught by seed {seed}");
    assert_eq!(run(plan(seed), &[]).violation, None, "seed {seed} fails with every guard whole");
}

#[test]
fn going_on_where_no_witness_can_vouch_is_caught() {
    let alone = |seed, faults: &[Fault]| Plan { masters: 1, nodes: 2, disks_per_node: 1, ..aimed(seed, faults) };
    let forgetting = |seed| Plan {
        lender: true,
        fault_gap: Duration::from_millis(100),
        ..alone(seed, &[Fault::Operate, Fault::Operate, Fault::Kill])
    };
    let lender_first = |seed| alone(seed, &[Fault::TurnBack]).lender_first();
    let cases: [(_, _, &(dyn Fn(u64) -> Plan + Sync)); 3] = [
        (Guard::PutsNeedWitnesses, "while no witness sat", &lender_first),
        (Guard::SeatsWait, "folders that named no node", &lender_first),
        (Guard::OperatorVouches, "was Heard without cause", &forgetting),
    ];
    for (guard, harm, plan) in cases {
        let is_caught = |&seed: &u64| run(plan(seed), &[guard]).violation.is_some_and(|it| it.detail.contains(harm));
        let seed = (0..400).into_par_iter().find_first(is_caught).expect(harm);
        println!("{guard:?} was caught by seed {seed}");
        assert_eq!(run(plan(seed), &[]).violation, None, "seed {seed} fails with every guard whole");
    }
}

#[test]
fn a_miss_that_no_master_confirmed_is_caught() {
    // Objects must stay long enough for a drain to move them, and their readers must then lose the masters.
    let plan = |seed| Plan {
        masters: 1,
        nodes: 3,
        disk_bytes: 2 << 20,
        max_object_bytes: 4000,
        removes: false,
        fault_gap: Duration::from_millis(150),
        ..aimed(seed, &[Fault::Operate, Fault::Operate, Fault::Isolate])
    };
    let is_caught = |&seed: &u64| {
        let violation = run(plan(seed), &[Guard::MissNeedsLookup]).violation;
        violation.is_some_and(|violation| violation.detail.contains("missed while it held"))
    };
    let seed = (0..400).into_par_iter().find_first(is_caught).expect("no seed noticed");
    println!("caught by seed {seed}");
    assert_eq!(run(plan(seed), &[]).violation, None, "seed {seed} fails with every guard whole");
}
