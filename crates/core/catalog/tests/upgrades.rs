//! What becomes of an earlier release's witnesses.

use kvkeep_catalog::{LegacyCommand::*, *};
use kvkeep_protocol::{mount::Disk, *};

const ACME: Option<TenantId> = Some(TenantId([1; 16]));
const DOUBT: Command = Command::Witness(WitnessCommand::Doubt { is_copied: true });

fn promote() -> Command {
    Command::Term(TermCommand::Promote { nonce: 7, at_least: Epoch(0) })
}

fn apply(catalog: &mut Catalog, commands: impl IntoIterator<Item = Command>) {
    for command in commands {
        catalog.apply(catalog.mark().position + 2, &command, &mut Vec::new());
    }
}

/// This owner's disk 1 holds an object, and the earlier release has gone on with these commands.
fn replayed(owner: Option<TenantId>, commands: &[LegacyCommand]) -> Catalog {
    let geometry = Geometry { data: Extent { offset: 4096, length: 1 << 30 }, max_extents: 1 << 20 };
    let disk = Disk { address: "node:1".into(), host: "a".into(), geometry, write_budget: None };
    let (namespace, mount, generation) = (1.into(), MountGeneration(1), ExtentGeneration::new(Epoch(1), 1));
    let extents = [Extent { offset: 4096, length: 4096 }].into_iter().collect();
    let save = Save {
        tenant: ACME.unwrap(),
        identity: Identity { key: 0.into(), object: 0.into(), size: 1 },
        run_keys: Vec::new(),
        replaces: Default::default(),
        places: vec![Allocation { namespace, mount, generation, extents }].into(),
        hint: PolicyHint::default(),
        terms: StorageOptions { copies: 1, ..StorageOptions::default() },
    };
    let mut catalog = Catalog::new(1);
    let mounted = DiskCommand::Mount { namespace, instance: 1.into(), replaces: None, disk, owner };
    apply(&mut catalog, [promote(), Command::Disk(mounted), Command::Disk(DiskCommand::Reported { namespace, mount })]);
    apply(&mut catalog, [Command::Object(ObjectCommand::Save(save))]);
    for command in commands {
        apply(&mut catalog, [Command::Legacy(command.clone())]);
        apply(&mut catalog, matches!(command, DoubtV3 | DoubtV7).then(promote));
    }
    // A snapshot may be taken halfway through a replay.
    let mut bytes = Vec::new();
    catalog.image().write(&mut bytes, |_| 0).unwrap();
    Catalog::read(&mut &bytes[..], 2, run_in_turn).unwrap().0
}

fn upgraded(owner: Option<TenantId>, commands: &[LegacyCommand]) -> Doubts {
    let mut catalog = replayed(owner, commands);
    apply(&mut catalog, [DOUBT, promote()]);
    let upgrade = catalog.upgrade().map(Command::Witness);
    apply(&mut catalog, upgrade);
    assert_eq!((catalog.upgrade(), catalog.records()), (None, 1));
    catalog.doubts().clone()
}

fn seat(owner: Option<TenantId>, seats: &[NamespaceId]) -> LegacyCommand {
    SeatV7 { owner, panel: PanelV7(seats.iter().copied().collect()) }
}

fn called(owner: Option<TenantId>, outcome: OutcomeV7) -> LegacyCommand {
    CalledV7 { owner, through: Epoch(1), outcome }
}

fn needs_no_operator(doubts: &Doubts) -> bool {
    !doubts.awaits_operator && doubts.calls.iter().all(|call| call.is_heard(|_| true))
}

#[test]
fn a_panel_of_nodes_carries_over() {
    let doubts = upgraded(None, &[seat(None, &[1.into()]), DoubtV7, called(None, OutcomeV7::Heard)]);
    assert!(needs_no_operator(&doubts) && doubts.panels().eq([&Panel::of([1.into()])]));
    assert!(!doubts.calls[0].is_heard(|_| false));

    let pair = upgraded(None, &[seat(None, &[1.into(), 2.into(), NamespaceId(*b"the blank seat..")])]);
    assert!(pair.panels().eq([&Panel { is_unanimous: true, ..Panel::of([1.into(), 2.into()]) }]));
}

#[test]
fn a_log_with_no_panel_of_nodes_awaits_an_operator() {
    let blank = seat(None, &[NamespaceId(*b"the blank seat..")]);
    for (owner, commands) in [
        (None, vec![]),
        (None, vec![DoubtV3, MarksShown { owner: None }]),
        (ACME, vec![seat(ACME, &[1.into()])]),
        (ACME, vec![seat(None, &[2.into()]), blank, RetireV7 { owner: None }]),
    ] {
        let doubts = upgraded(owner, &commands);
        assert!(doubts.awaits_operator && doubts.calls.iter().any(|call| !call.is_heard(|_| true)), "{commands:?}");
    }
}

#[test]
fn nodes_do_not_vouch_for_what_a_roll_call_of_lenders_still_hid() {
    for (outcome, is_vouched_for) in [(OutcomeV7::Heard, true), (OutcomeV7::Stalled, false)] {
        let commands = [seat(ACME, &[1.into()]), DoubtV7, called(ACME, outcome), seat(None, &[2.into()])];
        assert_eq!(needs_no_operator(&upgraded(ACME, &commands)), is_vouched_for);
    }
}

#[test]
fn masters_that_read_the_old_witnesses_differently_agree_after_the_upgrade() {
    let (seated, ended) = ([seat(None, &[1.into()])], [DoubtV7, called(None, OutcomeV7::Stalled)]);
    for primary in 0..2 {
        let mut masters =
            [replayed(None, &[&seated[..], &ended].concat()), replayed(None, &[UpgradedV7, DoubtV7, UpgradedV7])];
        masters.iter_mut().for_each(|it| apply(it, [DOUBT, promote()]));
        assert_ne!(masters[0].doubts(), masters[1].doubts());
        let upgrade = masters[primary].upgrade().map(Command::Witness);
        masters.iter_mut().for_each(|it| apply(it, upgrade.clone()));
        assert_eq!(masters[0].doubts(), masters[1].doubts());
    }
}

fn place(disk: u128, counter: u64) -> Allocation {
    let extents = [Extent { offset: 4096 * counter, length: 4096 }].into_iter().collect();
    let (mount, generation) = (MountGeneration(disk as u64), ExtentGeneration::new(Epoch(1), counter));
    Allocation { namespace: disk.into(), mount, generation, extents }
}

/// Whether a replay adds a record for this command, after those of [`replayed`] and the mount of a node's disk 2.
fn is_accepted(owner: Option<TenantId>, commands: &[LegacyCommand], command: Command) -> bool {
    let mut catalog = replayed(owner, commands);
    let (namespace, disk) = (2.into(), catalog.kept_disk(1.into()).unwrap().disk.clone());
    apply(
        &mut catalog,
        [Command::Disk(DiskCommand::Mount { namespace, instance: 2.into(), replaces: None, disk, owner: None })],
    );
    let reported = Command::Disk(DiskCommand::Reported { namespace, mount: MountGeneration(2) });
    apply(&mut catalog, (!matches!(command, Command::Disk(_))).then_some(reported));
    let mut changes = Vec::new();
    catalog.apply(catalog.mark().position + 1, &command, &mut changes);
    changes.iter().any(|change| matches!(change, Change::Inserted { .. }))
}

#[test]
fn a_replay_refuses_a_put_over_a_key_whose_disk_had_stored_no_mark() {
    let put = Command::Object(ObjectCommand::Save(Save {
        tenant: ACME.unwrap(),
        identity: Identity { key: 0.into(), object: 1.into(), size: 1 },
        run_keys: Vec::new(),
        replaces: [0.into()].into(),
        places: vec![place(2, 2)].into(),
        hint: PolicyHint::default(),
        terms: StorageOptions { copies: 1, ..StorageOptions::default() },
    }));
    let blank = seat(None, &[NamespaceId(*b"the blank seat..")]);
    let log = [
        seat(None, &[3.into()]),
        blank,
        RetireV7 { owner: None },
        seat(None, &[2.into()]),
        RetireV7 { owner: None },
        AwareV7(vec![1.into()]),
    ];
    let verdicts = [1, 2, 3, 4, 5, 6].map(|length| is_accepted(None, &log[..length], put.clone()));
    assert_eq!(verdicts, [true, false, false, false, false, true]);
}

#[test]
fn a_replay_refuses_a_further_copy_of_a_value_that_only_lenders_witnessed() {
    let (tenant, Allocation { namespace, mount, generation, extents }) = (ACME.unwrap(), place(2, 2));
    let identity = Identity { key: 0.into(), object: 0.into(), size: 1 };
    let narrow = NarrowV7 { tenant, below: generation };
    let log = [seat(ACME, &[1.into()]), seat(None, &[2.into()]), narrow, seat(ACME, &[]), RetireV7 { owner: ACME }];
    for copy in [
        Command::Object(ObjectCommand::AddCopy {
            name: Name { tenant, key: 0.into() },
            object: 0.into(),
            place: place(2, 2),
        }),
        Command::Disk(DiskCommand::Adopt {
            namespace,
            mount,
            copy: mount::HeldCopy { tenant, identity, generation, extents: extents.to_vec() },
        }),
    ] {
        let verdicts = [2, 3, 4, 5].map(|length| is_accepted(ACME, &log[..length], copy.clone()));
        assert_eq!(verdicts, [true, false, false, true], "{copy:?}");
    }
}

#[test]
fn the_panel_that_6b3d1a5_gave_an_older_log_carries_over() {
    assert!(needs_no_operator(&upgraded(None, &[DoubtV7, UpgradedV7, called(None, OutcomeV7::Heard)])));
}
