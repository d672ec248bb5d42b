//! Snapshots hold parents from the third level on, and masters that know different parents agree on all else.

use kvkeep_catalog::*;
use kvkeep_protocol::{mount::Disk, *};

const KEYS: u64 = 300;

fn name(key: u64) -> Name {
    Name { tenant: TenantId::of("acme"), key: u128::from(key).into() }
}

fn object(key: u64) -> ObjectId {
    u128::from(key + 10_000).into()
}

/// Chains of ten, of which every third branches off the one before.
fn parent(key: u64) -> Option<KeyDigest> {
    let before = if key % 30 == 20 { Some(key - 5) } else { (!key.is_multiple_of(10)).then(|| key - 1) };
    before.map(|key| name(key).key)
}

fn place(disk: u64, key: u64) -> Allocation {
    let extents = [Extent { offset: 4096 * (key + 1), length: 4096 }].into_iter().collect();
    let generation = ExtentGeneration::new(Epoch(1), disk * 10_000 + key);
    Allocation { namespace: u128::from(disk).into(), mount: MountGeneration(disk), generation, extents }
}

fn raise(level: u32) -> Command {
    Command::Term(TermCommand::RaiseLevel { to: Level(level), skip_dormant: false })
}

fn opening(level: u32) -> Vec<Command> {
    let mut commands = vec![Command::Term(TermCommand::Promote { nonce: 7, at_least: Epoch(0) }), raise(level)];
    for id in 1..=3u64 {
        let geometry = Geometry { data: Extent { offset: 4096, length: 1 << 30 }, max_extents: 1 << 20 };
        let disk = Disk { address: "node:1".into(), host: id.to_string(), geometry, write_budget: None };
        let (namespace, instance) = (u128::from(id).into(), u128::from(id).into());
        let release = Release { level: Level(3), version: "0.6.0".into() };
        commands.extend([
            Command::Disk(DiskCommand::Mount { namespace, instance, replaces: None, disk, owner: None }),
            Command::Disk(DiskCommand::Reported { namespace, mount: MountGeneration(id) }),
            Command::Disk(DiskCommand::SetRelease { namespace, instance, release }),
        ]);
    }
    commands
}

fn saves(keys: std::ops::Range<u64>) -> impl Iterator<Item = Command> {
    keys.map(|key| {
        Command::Object(ObjectCommand::Save(Save {
            tenant: name(key).tenant,
            identity: Identity { key: name(key).key, object: object(key), size: 1000 },
            run_keys: Vec::new(),
            replaces: Default::default(),
            places: (1..=1 + key / 7 % 2).map(|disk| place(disk, key)).collect(),
            hint: PolicyHint { rank: 0, parent: parent(key) },
            terms: StorageOptions { copies: 1 + (key / 7 % 2) as u8, ..StorageOptions::default() },
        }))
    })
}

fn add_copy(key: u64) -> Command {
    Command::Object(ObjectCommand::AddCopy { name: name(key), object: object(key), place: place(3, key) })
}

fn used(keys: impl IntoIterator<Item = u64>) -> Command {
    Command::Pin(PinCommand::Used { tenant: name(0).tenant, chain: keys.into_iter().map(|it| name(it).key).collect() })
}

/// Gives the increment that holds these commands.
fn apply(catalog: &mut Catalog, commands: impl IntoIterator<Item = Command>) -> Vec<u8> {
    let (mut recorder, mut bytes) = (Recorder::new(catalog), Vec::new());
    for command in commands {
        let mut changes = Vec::new();
        catalog.apply(catalog.mark().position + 1, &command, &mut changes);
        changes.iter().for_each(|change| recorder.observe(catalog, change));
    }
    recorder.finish(catalog).write(&mut bytes, 0, |_| 0).unwrap();
    bytes
}

fn half_filled(level: u32) -> Catalog {
    let mut catalog = Catalog::new(1);
    apply(&mut catalog, opening(level).into_iter().chain(saves(0..KEYS / 2)));
    catalog
}

fn snapshot(catalog: &Catalog) -> Vec<u8> {
    let mut bytes = Vec::new();
    catalog.image().write(&mut bytes, |_| 0).unwrap();
    bytes
}

fn read(snapshot: &[u8], increments: &[Vec<u8>]) -> Catalog {
    let increments = increments.iter().map(|bytes| StoredIncrement::read(&mut &bytes[..]).unwrap()).collect();
    Catalog::read_with(&mut &snapshot[..], increments, 1, |rank, _| rank, run_in_turn).unwrap().0
}

/// 4de68609 wrote the fixtures, after the same commands.
#[test]
fn at_the_second_level_a_snapshot_and_an_increment_are_those_of_0_5_0() {
    let mut catalog = half_filled(2);
    assert!(snapshot(&catalog) == include_bytes!("fixtures/version-11-chains.snapshot"));
    assert!(apply(&mut catalog, saves(KEYS / 2..KEYS)) == include_bytes!("fixtures/version-11-chains.increment"));
}

/// What each copy of the key knows.
fn known(catalog: &Catalog, key: u64) -> Vec<Option<Option<KeyDigest>>> {
    catalog
        .copies(name(key))
        .map(|slot| catalog.record(slot))
        .map(|it| it.knows_parent().then(|| it.parent()))
        .collect()
}

#[test]
fn at_the_third_level_every_copy_keeps_its_parent() {
    let mut catalog = half_filled(3);
    let base = snapshot(&catalog);
    let increment = apply(&mut catalog, saves(KEYS / 2..KEYS).chain((0..KEYS).step_by(4).map(add_copy)));
    for loaded in [read(&base, &[increment]), read(&snapshot(&catalog), &[])] {
        for key in 0..KEYS {
            assert_eq!(known(&loaded, key), vec![Some(parent(key)); catalog.copies(name(key)).count()], "{key}");
        }
    }
}

#[test]
fn a_read_gives_a_parent_only_to_a_record_that_does_not_know_its_own() {
    let mut catalog = read(&snapshot(&half_filled(2)), &[]);
    apply(&mut catalog, saves(200..210).chain([raise(3), used(5..9), used([1, 7, 1000, 20, 200, 205])]));
    let catalog = read(&snapshot(&catalog), &[]);
    assert_eq!(
        [5, 6, 7].map(|key| known(&catalog, key)),
        [vec![None], vec![Some(parent(6))], vec![Some(parent(7)); 2]]
    );
    assert_eq!(known(&catalog, 20), [None], "the block before it is not stored");
    assert_eq!((known(&catalog, 200)[0], known(&catalog, 205)[0]), (Some(parent(200)), Some(parent(205))));
}

#[test]
fn a_copy_in_an_increment_of_the_third_level_knows_the_parent_for_one_in_an_earlier_snapshot() {
    let mut catalog = half_filled(2);
    let base = snapshot(&catalog);
    let loaded = read(&base, &[apply(&mut catalog, [raise(3), add_copy(1)])]);
    assert_eq!(
        Vec::from_iter(loaded.copies(name(1)).map(|slot| loaded.parent_of(loaded.record(slot)))),
        [parent(1); 2]
    );
}

#[test]
fn masters_with_and_without_parents_agree_on_all_else() {
    let (mut with, mut without) = (half_filled(2), read(&snapshot(&half_filled(2)), &[]));
    assert_ne!(known(&with, 1), known(&without, 1));
    let contents = |catalog: &Catalog| {
        let mut extents = Vec::from_iter(catalog.image().into_extents().flatten());
        extents.sort_by_key(|it| (it.namespace, it.offset));
        let usage = Vec::from_iter(catalog.namespaces().map(|(_, disk)| disk.usage));
        let pins = Vec::from_iter((0..KEYS).map(|key| catalog.pins().get(name(key)).copied()));
        (extents, usage, pins, catalog.tenants().to_vec(), catalog.objects(), catalog.mark())
    };
    for step in 0..2000 {
        let key = step * 37 % 293;
        let (name, object) = (name(key), object(key));
        let copies = vec![CopyName { name, copy: mount::CopyId { generation: place(1, key).generation, object } }];
        let command = match step % 7 {
            _ if step == 1000 => raise(3),
            0 => used([key + 5, key, key + 1]),
            1 => Command::Object(ObjectCommand::Remove { name, object }),
            2 => Command::Object(ObjectCommand::Drop { namespace: 1.into(), cause: Cause::Evicted, copies }),
            3 => Command::Pin(PinCommand::Pin { name, object, follows: None, end_unix_s: 1 }),
            4 => add_copy(key),
            _ => saves(key..key + 1).next().unwrap(),
        };
        [&mut with, &mut without].into_iter().for_each(|catalog| drop(apply(catalog, [command.clone()])));
        assert!(contents(&with) == contents(&without), "after {command:?}");
    }
    assert_eq!(with.level(), Level::ONE_HISTORY);
}
