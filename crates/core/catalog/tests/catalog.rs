//! The state machine refuses whatever would break its invariants, and its stored formats still open.

use kvkeep_catalog::*;
use kvkeep_protocol::{mount::Disk, *};

const DATA: Extent = Extent { offset: 4096, length: 1 << 30 };

fn mount(instance: u128, replaces: Option<u64>) -> Command {
    let geometry = Geometry { data: DATA, max_extents: 1 << 20 };
    let disk = Disk { address: "node:1".into(), host: "a".into(), geometry, write_budget: None };
    Command::Disk(DiskCommand::Mount {
        namespace: 1.into(),
        instance: instance.into(),
        replaces: replaces.map(MountGeneration),
        disk,
        owner: None,
    })
}

fn reported(mount: u64) -> Command {
    Command::Disk(DiskCommand::Reported { namespace: 1.into(), mount: MountGeneration(mount) })
}

/// An object with one extent of one block at each of `blocks`.
fn save(key: u128, blocks: &[u64]) -> Save {
    let extents = blocks.iter().map(|block| Extent { offset: block * 4096, length: 4096 }).collect();
    let generation = ExtentGeneration::new(Epoch(1), key as u64);
    Save {
        tenant: TenantId::of("acme"),
        identity: Identity { key: key.into(), object: (key + 1000).into(), size: blocks.len() as u64 * 4096 - 8 },
        run_keys: Vec::new(),
        replaces: Default::default(),
        places: vec![Allocation { namespace: 1.into(), mount: MountGeneration(1), generation, extents }].into(),
        hint: PolicyHint::default(),
        terms: StorageOptions { expires_unix_s: 0, renews_for_s: 0, copies: 1, pinned: false },
    }
}

fn name(key: u128) -> Name {
    Name { tenant: TenantId::of("acme"), key: key.into() }
}

fn opening() -> Vec<Command> {
    vec![Command::Term(TermCommand::Promote { nonce: 7, at_least: Epoch(0) }), mount(1, None), reported(1)]
}

fn after(commands: impl IntoIterator<Item = Command>) -> Catalog {
    let mut catalog = Catalog::new(1);
    for (position, command) in (1..).zip(opening().into_iter().chain(commands)) {
        catalog.apply(position, &command, &mut Vec::new());
    }
    catalog
}

fn snapshot(catalog: &Catalog) -> Vec<u8> {
    let mut bytes = Vec::new();
    catalog.image().write(&mut bytes, |_| 5).unwrap();
    bytes
}

fn dump(catalog: &Catalog) -> Vec<(u64, ObjectId)> {
    let mut all: Vec<_> =
        catalog.image().into_extents().flatten().map(|extent| (extent.offset / 4096, extent.object)).collect();
    all.sort();
    all
}

#[test]
fn a_save_is_refused_whatever_the_primary_thought() {
    let first = || Command::Object(ObjectCommand::Save(save(1, &[5, 7])));
    assert_eq!(after([first(), Command::Object(ObjectCommand::Save(save(2, &[6])))]).objects(), 2);
    let refused = [
        vec![Command::Object(ObjectCommand::Save(save(2, &[6, 7])))],
        vec![Command::Object(ObjectCommand::Save(save(2, &[9, 9])))],
        vec![Command::Object(ObjectCommand::Save(save(2, &[0])))],
        vec![Command::Object(ObjectCommand::Save(Save {
            identity: Identity { object: 5.into(), ..save(1, &[6]).identity },
            ..save(1, &[6])
        }))],
        vec![
            Command::Term(TermCommand::Promote { nonce: 8, at_least: Epoch(0) }),
            Command::Object(ObjectCommand::Save(save(2, &[6]))),
        ],
        vec![mount(2, Some(1)), reported(2), Command::Object(ObjectCommand::Save(save(2, &[6])))],
    ];
    for commands in refused {
        assert_eq!(dump(&after([first()].into_iter().chain(commands))), [(5, 1001.into()), (7, 1001.into())]);
    }
}

#[test]
fn a_late_mount_expiry_or_loss_changes_nothing() {
    let object = save(1, &[5]);
    let copy = mount::CopyId { generation: object.places[0].generation, object: object.identity.object };
    let drop = |cause| {
        Command::Object(ObjectCommand::Drop {
            namespace: 1.into(),
            cause,
            copies: vec![CopyName { name: name(1), copy }],
        })
    };
    let catalog = after([
        Command::Object(ObjectCommand::Save(object)),
        mount(2, Some(1)),
        reported(2),
        mount(3, Some(1)),
        Command::Disk(DiskCommand::Expire { namespace: 1.into(), mount: MountGeneration(1), unix_s: 1 }),
        Command::Disk(DiskCommand::Forget { namespace: 1.into(), mount: MountGeneration(1) }),
        drop(Cause::Lost(MountGeneration(1))),
        drop(Cause::Surplus),
    ]);
    let mounted = &catalog.namespaces().next().unwrap().1.mounted;
    assert_eq!((mounted.instance, mounted.is_confirmed(), catalog.objects()), (2.into(), true, 1));
}

/// An object that asked for one copy, with a second on namespace 2, and then these commands.
fn with_second_copy(commands: impl IntoIterator<Item = Command>) -> Catalog {
    let Command::Disk(DiskCommand::Mount { instance, disk, .. }) = mount(2, None) else { unreachable!() };
    let (namespace, mount, object) = (2.into(), MountGeneration(2), save(1, &[5]));
    let place =
        Allocation { namespace, mount, generation: ExtentGeneration::new(Epoch(1), 50), ..object.places[0].clone() };
    let add = Command::Object(ObjectCommand::AddCopy { name: name(1), object: object.identity.object, place });
    let opening = [
        Command::Object(ObjectCommand::Save(object)),
        Command::Disk(DiskCommand::Mount { namespace, instance, replaces: None, disk, owner: None }),
        Command::Disk(DiskCommand::Reported { namespace, mount }),
    ];
    let (before, later): (Vec<_>, _) =
        commands.into_iter().partition(|it| matches!(it, Command::Tenant(TenantCommand::Purge { .. })));
    after(opening.into_iter().chain(before).chain([add]).chain(later))
}

#[test]
fn a_copy_beyond_those_asked_for_counts_toward_no_limit_in_a_snapshot_either() {
    let catalog = with_second_copy([]);
    let read = Catalog::read(&mut &snapshot(&catalog)[..], 2, run_in_turn).unwrap().0;
    for catalog in [catalog, read] {
        assert_eq!(
            (catalog.records(), catalog.counted_records(), catalog.counted_bytes(TenantNumber(0))),
            (2, 1, 4096)
        );
        assert_eq!(Vec::from_iter(catalog.keys_with_surplus()), [name(1)]);
    }
}

#[test]
fn an_eviction_from_an_object_that_was_repaired_is_no_loss_in_snapshots_or_increments() {
    let mut twice = save(2, &[9]);
    twice.terms.copies = 2;
    let (object, first) = (twice.identity.object, twice.places[0].clone());
    let place = |number| Allocation {
        namespace: 2.into(),
        mount: MountGeneration(2),
        generation: ExtentGeneration(first.generation.0 + number),
        ..first.clone()
    };
    twice.places.push(place(0));
    let drop = |number, cause| {
        let copy = kvkeep_protocol::mount::CopyId { generation: place(number).generation, object };
        Command::Object(ObjectCommand::Drop {
            namespace: 2.into(),
            cause,
            copies: vec![CopyName { name: name(2), copy }],
        })
    };
    let repair = |number| Command::Object(ObjectCommand::AddCopy { name: name(2), object, place: place(number) });
    let steps = [
        (drop(0, Cause::Corrupt), true),
        (repair(1), true),
        (drop(1, Cause::Evicted), false),
        (repair(2), false),
        (drop(2, Cause::Corrupt), true),
    ];
    let mut catalog = with_second_copy([Command::Object(ObjectCommand::Save(twice))]);
    // Each snapshot so far, with the increments since.
    let mut stored = Vec::<(_, Vec<Vec<u8>>)>::new();
    for (position, (command, has_lost_copy)) in (99..).zip(steps) {
        stored.push((snapshot(&catalog), Vec::new()));
        let (mut recorder, mut changes, mut increment) = (Recorder::new(&catalog), Vec::new(), Vec::new());
        catalog.apply(position, &command, &mut changes);
        changes.iter().for_each(|change| recorder.observe(&catalog, change));
        recorder.finish(&catalog).write(&mut increment, 0, |_| 0).unwrap();
        for (base, increments) in &mut stored {
            increments.push(increment.clone());
            let increments = increments.iter().map(|it| StoredIncrement::read(&mut &it[..]).unwrap()).collect();
            let merged = Catalog::read_with(&mut &base[..], increments, 2, |rank, _| rank, run_in_turn).unwrap().0;
            for catalog in [&catalog, &merged] {
                assert!(
                    catalog.copies(name(2)).all(|slot| catalog.record(slot).has_lost_copy() == has_lost_copy),
                    "{position}"
                );
            }
        }
    }
}

#[test]
fn how_an_object_lost_a_copy_is_kept_by_snapshots_and_increments() {
    for (cause, expected) in [(Cause::Corrupt, (true, 0)), (Cause::Evicted, (false, 4096))] {
        let mut twice = save(2, &[9]);
        twice.terms.copies = 2;
        twice.places.push(Allocation { namespace: 2.into(), mount: MountGeneration(2), ..twice.places[0].clone() });
        let copy =
            kvkeep_protocol::mount::CopyId { generation: twice.places[0].generation, object: twice.identity.object };
        let mut catalog = with_second_copy([Command::Object(ObjectCommand::Save(twice))]);
        let (base, mut recorder, mut changes) = (snapshot(&catalog), Recorder::new(&catalog), Vec::new());
        let copies = vec![CopyName { name: name(2), copy }];
        catalog.apply(99, &Command::Object(ObjectCommand::Drop { namespace: 2.into(), cause, copies }), &mut changes);
        changes.iter().for_each(|change| recorder.observe(&catalog, change));
        let mut increment = Vec::new();
        recorder.finish(&catalog).write(&mut increment, 0, |_| 0).unwrap();

        let increments = vec![StoredIncrement::read(&mut &increment[..]).unwrap()];
        let merged = Catalog::read_with(&mut &base[..], increments, 2, |rank, _| rank, run_in_turn).unwrap().0;
        let read = Catalog::read(&mut &snapshot(&catalog)[..], 2, run_in_turn).unwrap().0;
        for catalog in [catalog, merged, read] {
            let (record, disk) = (catalog.holder(name(2)).unwrap(), catalog.namespace_number(2.into()).unwrap());
            assert_eq!((record.has_lost_copy(), catalog.namespace(disk).given_up_bytes), expected);
            assert_eq!(record.copies_asked(), 2);
        }
    }
}

#[test]
fn a_copy_that_is_dormant_or_draining_makes_no_other_surplus() {
    let copy = mount::CopyId { generation: ExtentGeneration::new(Epoch(1), 1), object: 1001.into() };
    let drop = |cause| {
        Command::Object(ObjectCommand::Drop {
            namespace: 1.into(),
            cause,
            copies: vec![CopyName { name: name(1), copy }],
        })
    };
    assert_eq!(with_second_copy([drop(Cause::Surplus)]).records(), 1);
    let expire = Command::Disk(DiskCommand::Expire { namespace: 2.into(), mount: MountGeneration(2), unix_s: 1 });
    for leaving in [expire, Command::Disk(DiskCommand::Drain { namespace: 2.into(), on: true })] {
        assert_eq!(with_second_copy([leaving.clone(), drop(Cause::Surplus)]).records(), 2);
        // A version 1 log must replay as it was first applied.
        assert_eq!(with_second_copy([leaving, drop(Cause::SurplusV1)]).records(), 1);
    }
}

#[test]
fn a_copy_that_commits_after_a_purge_is_refused() {
    let catalog = with_second_copy([Command::Tenant(TenantCommand::Purge {
        tenant: name(1).tenant,
        below: ExtentGeneration::new(Epoch(1), 10),
    })]);
    assert_eq!((catalog.records(), catalog.is_dead(catalog.holder(name(1)).unwrap())), (1, true));
}

/// Several pages, with records of one to three extents, and holes that later ones reuse.
fn churn() -> Vec<Command> {
    let put = |key: u64| {
        Command::Object(ObjectCommand::Save(save(
            key.into(),
            &[key * 3, key * 3 + 1, key * 3 + 2][..1 + key as usize % 3],
        )))
    };
    let remove = |key: u64| {
        Command::Object(ObjectCommand::Remove { name: name(key.into()), object: (u128::from(key) + 1000).into() })
    };
    (1..1500).map(put).chain((1..1500).step_by(2).map(remove)).chain((1500..2000).map(put)).collect()
}

#[test]
fn an_image_is_frozen_and_a_snapshot_reads_back_the_same() {
    let mut catalog = after(churn());
    let (image, before) = (catalog.image(), dump(&catalog));
    assert_eq!(catalog.objects(), 749 + 500);
    assert!(before.iter().all(|&(block, object)| object == u128::from(block / 3 + 1000).into()));
    catalog.apply(
        9999,
        &Command::Object(ObjectCommand::Remove { name: name(2), object: 1002.into() }),
        &mut Vec::new(),
    );

    let mut bytes = Vec::new();
    image.write(&mut bytes, |_| 5).unwrap();
    let (mut loaded, ranks) = Catalog::read(&mut &bytes[..], 2, run_in_turn).unwrap();
    assert!((1..2000).flat_map(|key| loaded.copies(name(key))).all(|slot| ranks.of(slot) == 5));
    assert_eq!((dump(&loaded), loaded.holder(name(2)).unwrap().object), (before, 1002.into()));
    loaded.apply(9999, &Command::Object(ObjectCommand::Save(save(5000, &[6]))), &mut Vec::new());
    assert!(loaded.holder(name(5000)).is_none(), "a loaded catalog still refuses overlaps");
}

const KEYS_PER_DISK: u64 = 3000;

/// Commands that fill four disks, and then commands that change them in every way that moves pages.
fn four_disks_and_upheaval() -> (Vec<Command>, Vec<Command>) {
    const KEYS: u64 = KEYS_PER_DISK;
    let open = |id: u64| {
        let Command::Disk(DiskCommand::Mount { instance, disk, .. }) = mount(2, None) else { unreachable!() };
        let (namespace, mount) = (u128::from(id).into(), MountGeneration(id));
        [
            Command::Disk(DiskCommand::Mount { namespace, instance, replaces: None, disk, owner: None }),
            Command::Disk(DiskCommand::Reported { namespace, mount }),
        ]
    };
    // Each disk has keys and ranges of its own.
    let key = |disk: u64, nth: u64| disk * 2 * KEYS + nth;
    let put = |disk: u64, nth: u64| {
        let key = key(disk, nth);
        let mut save = save(key.into(), &[key * 2, key * 2 + 1][..1 + nth as usize % 2]);
        (save.places[0].namespace, save.places[0].mount) = (u128::from(disk).into(), MountGeneration(disk));
        Command::Object(ObjectCommand::Save(save))
    };
    let remove = |disk, nth| {
        let key = u128::from(key(disk, nth));
        Command::Object(ObjectCommand::Remove { name: name(key), object: (key + 1000).into() })
    };
    let fill = |disk| (0..KEYS).map(move |nth| put(disk, nth));

    // Disk 2 shrinks and gives pages back, disk 3 is forgotten, disk 5 takes its number and pages, and disk 4 churns.
    let mut changes = Vec::from_iter((0..KEYS).filter(|nth| nth % 5 != 0).map(|nth| remove(2, nth)));
    changes.push(Command::Disk(DiskCommand::Forget { namespace: 3.into(), mount: MountGeneration(3) }));
    changes.extend((0..KEYS).map(|nth| remove(3, nth)));
    changes.extend(open(5).into_iter().chain(fill(5)));
    changes.extend((0..KEYS).flat_map(|nth| [remove(4, nth), put(4, KEYS + nth)]));

    ((2..=4).flat_map(open).chain((1..=4).flat_map(fill)).collect(), changes)
}

#[test]
fn a_snapshot_and_its_increments_read_back_as_the_log_left_the_catalog() {
    let (filling, mut changes) = four_disks_and_upheaval();
    // The disk that was forgotten comes back empty, and the latest records on another leave again.
    let Command::Disk(DiskCommand::Mount { instance, disk, .. }) = mount(3, None) else { unreachable!() };
    changes.push(Command::Disk(DiskCommand::Mount {
        namespace: 3.into(),
        instance,
        replaces: None,
        disk,
        owner: None,
    }));
    let latest = (9 * KEYS_PER_DISK..10 * KEYS_PER_DISK).step_by(7).map(u128::from);
    changes.extend(
        latest.map(|key| Command::Object(ObjectCommand::Remove { name: name(key), object: (key + 1000).into() })),
    );
    changes.push(Command::Tenant(TenantCommand::SetQuota { tenant: TenantId::of("other"), bytes: Some(5) }));
    let contents = |catalog: &Catalog| {
        let disks = Vec::from_iter(catalog.namespaces().map(|(_, disk)| (disk.mounted.clone(), disk.usage)));
        (dump(catalog), disks, catalog.tenants().to_vec(), catalog.objects(), catalog.mark())
    };

    for commands_per_increment in [1000, 7000, changes.len()] {
        let mut catalog = after(filling.clone());
        let (base, mut increments) = (snapshot(&catalog), Vec::new());
        for (position, commands) in (99_999..).zip(changes.chunks(commands_per_increment)) {
            let mut recorder = Recorder::new(&catalog);
            for command in commands {
                let mut changed = Vec::new();
                catalog.apply(position, command, &mut changed);
                changed.iter().for_each(|change| recorder.observe(&catalog, change));
                while catalog.compact().is_some() {}
            }
            let mut bytes = Vec::new();
            recorder.finish(&catalog).write(&mut bytes, 10, |_| 0).unwrap();
            increments.push(bytes);

            let stored = increments.iter().map(|bytes| StoredIncrement::read(&mut &bytes[..]).unwrap()).collect();
            let age = |rank, ticks| rank + ticks;
            let (loaded, ranks) = Catalog::read_with(&mut &base[..], stored, 2, age, run_in_turn).unwrap();
            assert!(contents(&loaded) == contents(&catalog));
            let untouched = loaded.copies(name((2 * KEYS_PER_DISK).into())).next().unwrap();
            assert_eq!(ranks.of(untouched), 5 + 10 * increments.len() as u32);
        }
    }
}

#[test]
fn an_image_taken_in_steps_shows_the_moment_that_it_began() {
    const KEYS: u64 = KEYS_PER_DISK;
    let (filling, changes) = four_disks_and_upheaval();
    for steps_before in 0..4 {
        let mut catalog = after(filling.clone());
        let before = dump(&catalog);
        let mut partial = catalog.begin_image();
        for _ in 0..steps_before {
            partial = catalog.continue_image(partial, 1).expect_err("a step takes one of the four disks");
        }
        for command in &changes {
            catalog.apply(99_999, command, &mut Vec::new());
            while catalog.compact().is_some() {}
        }
        assert_eq!(catalog.objects(), 3 * KEYS + KEYS / 5);

        let mut bytes = Vec::new();
        catalog.continue_image(partial, usize::MAX).unwrap().write(&mut bytes, |_| 5).unwrap();
        let loaded = Catalog::read(&mut &bytes[..], 2, run_in_turn).unwrap().0;
        assert_eq!(dump(&loaded), before);
        assert!(loaded.namespaces().all(|(_, disk)| disk.usage.records == KEYS));
    }
}

#[test]
fn a_free_map_is_the_same_from_the_merged_ranges_as_from_the_records() {
    let mut catalog = after(churn());
    let home = catalog.namespace_number(1.into()).unwrap();
    let frozen = catalog.freeze(home);
    let from_records = kvkeep_space::FreeMap::excluding(DATA, frozen.extents().map(|(slot, it)| (it, slot.0))).unwrap();
    catalog.apply(9998, &Command::Term(TermCommand::Promote { nonce: 8, at_least: Epoch(0) }), &mut Vec::new());
    let taken = catalog.taken(home);
    catalog.apply(
        9999,
        &Command::Object(ObjectCommand::Remove { name: name(2), object: 1002.into() }),
        &mut Vec::new(),
    );

    assert_eq!(taken.free_map().unwrap(), from_records);
    assert_eq!(catalog.taken(home).free_map().unwrap().free_bytes(), from_records.free_bytes() + 3 * 4096);
}

#[test]
fn format_version_1_still_opens() {
    let commands = Command::decode_entry(include_bytes!("fixtures/version-1.entry")).unwrap();
    let from_snapshot =
        Catalog::read(&mut &include_bytes!("fixtures/version-1.snapshot")[..], 1, run_in_turn).unwrap().0;
    for catalog in [after(commands), from_snapshot] {
        assert_eq!(dump(&catalog), [(5, 1001.into()), (6, 1002.into()), (7, 1001.into())]);
        assert_eq!(catalog.tenants()[0].quota, Some(1 << 20));
    }
}

/// One object had a copy on each of disks 1 to 3, the last two as spares. Disk 2 was then emptied and forgotten.
#[test]
fn format_version_11_still_opens() {
    let catalog = Catalog::read(&mut &include_bytes!("fixtures/version-11.snapshot")[..], 1, run_in_turn).unwrap().0;
    let disk_bytes = catalog.kept_disk(1.into()).unwrap().disk.geometry.data.length;
    assert_eq!((catalog.level(), catalog.copies(name(1)).count()), (Level::SPARES, 2));
    assert_eq!(Vec::from_iter(catalog.extras()), [(name(1), 3.into())]);
    assert_eq!(Vec::from_iter(catalog.forgotten_bytes()), [(None, disk_bytes)]);
}

#[test]
fn a_later_format_is_refused_by_its_version() {
    let mut bytes = snapshot(&after([]));
    bytes[0] = FORMAT_VERSION + 1;
    let errors =
        [Catalog::read(&mut &bytes[..], 1, run_in_turn).unwrap_err(), Command::decode_entry(&bytes).unwrap_err()];
    assert!(errors.iter().all(|error| error.to_string().contains(&format!("format version {}", bytes[0]))));
}

#[test]
fn a_namespace_that_shrinks_gives_its_pages_back() {
    const KEYS: u64 = 10_000;
    let put = |key: u64| {
        Command::Object(ObjectCommand::Save(save(
            key.into(),
            &[key * 3, key * 3 + 1, key * 3 + 2][..1 + key as usize % 3],
        )))
    };
    let remove = |key: u64| {
        Command::Object(ObjectCommand::Remove { name: name(key.into()), object: (u128::from(key) + 1000).into() })
    };
    let mut catalog = after((1..KEYS).map(put).chain((1..KEYS).filter(|key| key % 5 != 0).map(remove)));
    let (image, before, limit) = (catalog.image(), dump(&catalog), catalog.slot_limit());
    let slots = |catalog: &Catalog| Vec::from_iter((1..KEYS).flat_map(|key| catalog.copies(name(key.into()))));
    let mut renamed = slots(&catalog);
    while let Some(moves) = catalog.compact() {
        for Move { from, to } in moves {
            assert!(!renamed.contains(&to));
            *renamed.iter_mut().find(|slot| **slot == from).unwrap() = to;
        }
    }
    assert_eq!((slots(&catalog), dump(&catalog)), (renamed, before.clone()));
    assert_eq!(image.into_extents().flatten().count(), before.len());

    let Command::Disk(DiskCommand::Mount { instance, disk, .. }) = mount(2, None) else { unreachable!() };
    let (namespace, mount) = (2.into(), MountGeneration(2));
    let elsewhere = |key: u64| {
        let mut save = save(key.into(), &[key]);
        (save.places[0].namespace, save.places[0].mount) = (namespace, mount);
        Command::Object(ObjectCommand::Save(save))
    };
    let opening = [
        Command::Disk(DiskCommand::Mount { namespace, instance, replaces: None, disk, owner: None }),
        Command::Disk(DiskCommand::Reported { namespace, mount }),
    ];
    for command in opening.into_iter().chain((KEYS..KEYS + 7000).map(elsewhere)) {
        catalog.apply(100_000, &command, &mut Vec::new());
    }
    assert_eq!((catalog.records(), catalog.slot_limit()), (1999 + 7000, limit));
}

/// Runs the tasks last to first.
fn run_backwards(tasks: &mut [Task]) {
    tasks.iter_mut().rev().for_each(|task| task());
}

#[test]
fn every_field_of_every_record_survives_a_snapshot_of_many_sections() {
    const KEYS: u64 = 80_000;
    let geometry = Geometry { data: Extent { offset: 4096, length: 1 << 43 }, max_extents: 1 << 20 };
    let disk = Disk { address: "node:1".into(), host: "a".into(), geometry, write_budget: None };
    let (namespace, mount) = (2.into(), MountGeneration(2));
    let mut commands = vec![
        Command::Disk(DiskCommand::Mount { namespace, instance: 2.into(), replaces: None, disk, owner: None }),
        Command::Disk(DiskCommand::Reported { namespace, mount }),
    ];
    let tenant = |key: u64| TenantId::of(["acme", "other"][(key / 7 % 2) as usize]);
    // Each field changes at a period of its own, so that rows have every mix of fields in common with the row before.
    let mut end = 4096;
    for key in 1..KEYS {
        let blocks = if key % 1009 == 0 { 70_000 } else { 1 + key / 3 % 4 };
        let mut next_extent = |_| {
            end += 4096 * (blocks + u64::from(key % 5 == 0));
            Extent { offset: end - 4096 * blocks, length: 4096 * blocks }
        };
        let extents: Few<_> = (0..1 + u64::from(key % 11 == 0)).map(&mut next_extent).collect();
        let size = 4096 * blocks * extents.len() as u64 + key / 2 % 3;
        let counter = key + key / 13 + (u64::from(key % 17 == 0) << 33);
        let place = Allocation { namespace, mount, generation: ExtentGeneration::new(Epoch(1), counter), extents };
        let terms = StorageOptions {
            expires_unix_s: (key / 19 % 3) as u32,
            renews_for_s: (key / 31 % 2 * 86_400) as u32,
            copies: 1 + (key / 23 % 2) as u8,
            pinned: key % 29 == 0,
        };
        let identity = Identity { key: u128::from(key).into(), object: u128::from(!key).into(), size };
        commands.push(Command::Object(ObjectCommand::Save(Save {
            tenant: tenant(key),
            identity,
            places: vec![place].into(),
            terms,
            ..save(1, &[1])
        })));
    }
    let catalog = after(commands);
    assert_eq!(catalog.records(), KEYS - 1);

    let rank = |slot: Slot| slot.0 / 31;
    let mut bytes = Vec::new();
    catalog.image().write_with(&mut bytes, run_backwards, rank).unwrap();
    let (loaded, ranks) = Catalog::read(&mut &bytes[..], 2, run_backwards).unwrap();
    for key in 1..KEYS {
        let name = Name { tenant: tenant(key), key: u128::from(key).into() };
        let [before, after] = [&catalog, &loaded].map(|catalog| catalog.copies(name).next().unwrap());
        let fields = |catalog: &Catalog, slot| {
            let record = catalog.record(slot);
            (catalog.blocks_of(record), record.generation, record.terms(), Vec::from_iter(catalog.extents(slot)))
        };
        assert_eq!((fields(&loaded, after), ranks.of(after)), (fields(&catalog, before), rank(before)));
    }
    let usage = |catalog: &Catalog| Vec::from_iter(catalog.namespaces().map(|(_, namespace)| namespace.usage));
    assert_eq!((usage(&loaded), loaded.tenants()), (usage(&catalog), catalog.tenants()));
    assert!(bytes.len() < 48 * KEYS as usize, "{} bytes", bytes.len());
}

#[test]
fn every_entry_is_of_the_present_version() {
    let mut entry = Vec::new();
    Command::Term(TermCommand::Barrier(0)).append_to(&mut entry);
    assert_eq!((entry[0], Command::decode_entry(&entry).unwrap().len()), (FIRST_LEVEL_VERSION, 1));
}

#[test]
fn a_record_past_the_end_of_its_disk_is_named_and_makes_no_free_map() {
    let Command::Disk(DiskCommand::Mount { namespace, instance, replaces, mut disk, owner }) = mount(2, Some(1)) else {
        unreachable!()
    };
    disk.geometry.data.length = 8 * 4096;
    let saves = [save(1, &[8]), save(2, &[7, 9]), save(3, &[20])].map(ObjectCommand::Save).map(Command::Object);
    let catalog = after(saves.into_iter().chain([Command::Disk(DiskCommand::Mount {
        namespace,
        instance,
        replaces,
        disk,
        owner,
    })]));
    let corrupt = catalog.taken(catalog.namespace_number(namespace).unwrap()).free_map().unwrap_err();
    assert_eq!(Vec::from_iter(corrupt.iter().map(|copy| copy.name)), [name(2), name(3)]);
}

fn held(save: &Save) -> mount::HeldCopy {
    let Allocation { generation, ref extents, .. } = save.places[0];
    mount::HeldCopy { tenant: save.tenant, identity: save.identity, generation, extents: extents.to_vec() }
}

fn named(save: &Save) -> CopyName {
    let copy = mount::CopyId { generation: save.places[0].generation, object: save.identity.object };
    CopyName { name: Name { tenant: save.tenant, key: save.identity.key }, copy }
}

/// Mounts a file that lacks these copies, and holds those.
fn swap_file(generation: u64, lacking: &[&Save], holds: &[&Save]) -> Vec<Command> {
    let (namespace, at) = (1.into(), MountGeneration(generation));
    let copies = lacking.iter().map(|save| named(save)).collect();
    let hide = Command::Disk(DiskCommand::SetAbsence { namespace, mount: at, absence: Some(Absence::Lacking), copies });
    let yields = lacking
        .iter()
        .map(|save| Command::Legacy(LegacyCommand::YieldRoom { namespace, mount: at, copy: named(save) }));
    let puts_back =
        holds.iter().map(|save| Command::Disk(DiskCommand::Adopt { namespace, mount: at, copy: held(save) }));
    [mount(generation.into(), Some(generation - 1)), hide].into_iter().chain(yields).chain(puts_back).collect()
}

/// The same object at an earlier place, under an earlier generation.
fn earlier(key: u128, blocks: &[u64]) -> Save {
    let mut earlier = save(key, blocks);
    earlier.places[0].generation = ExtentGeneration::new(Epoch(1), key as u64 - 10);
    earlier
}

#[test]
fn only_a_keys_present_object_is_adopted_and_only_into_vacant_room_before_the_report() {
    let (moved, old, other) = (save(11, &[5]), earlier(11, &[6]), save(12, &[7]));
    let outcome = |before: Vec<Command>, old: &Save| {
        let mut swapping = swap_file(2, &[&moved], &[old]);
        swapping.splice(2..3, before);
        let catalog = after(
            [&moved, &other].map(|it| Command::Object(ObjectCommand::Save(it.clone()))).into_iter().chain(swapping),
        );
        Vec::from_iter(dump(&catalog).into_iter().map(|(block, _)| block))
    };
    assert_eq!(outcome(Vec::new(), &old), [6, 7]);
    assert_eq!(
        outcome(vec![Command::Object(ObjectCommand::Remove { name: name(11), object: 1011.into() })], &old),
        [7]
    );
    let purge = Command::Tenant(TenantCommand::Purge { tenant: old.tenant, below: ExtentGeneration::new(Epoch(1), 5) });
    for refusal in [reported(2), mount(3, Some(2)), purge] {
        assert_eq!(outcome(vec![refusal], &old), [5, 7]);
    }
    let another_object = Save { identity: Identity { object: 5.into(), ..old.identity }, ..old.clone() };
    for unfit in [another_object, earlier(11, &[7]), earlier(11, &[0]), earlier(12, &[9])] {
        assert_eq!(outcome(Vec::new(), &unfit), [5, 7]);
    }
}

#[test]
fn generations_that_leave_and_return_are_kept_by_snapshots_and_increments() {
    let (moved, old, large) = (save(11, &[5]), earlier(11, &[6]), save(12, &[6, 7]));
    let swaps = (2..6).flat_map(|mount| match mount % 2 {
        0 => swap_file(mount, &[&moved, &large], &[&old]),
        _ => swap_file(mount, &[&old, &large], &[&moved, &large]),
    });
    let swaps = Vec::from_iter(swaps);
    let contents = |catalog: &Catalog| (dump(catalog), catalog.records(), catalog.tenants().to_vec());
    for commands_per_increment in 1..=swaps.len() {
        let mut catalog = after([&moved, &large].map(|it| Command::Object(ObjectCommand::Save(it.clone()))));
        let (base, at_first, mut increments) = (snapshot(&catalog), contents(&catalog), Vec::new());
        for commands in swaps.chunks(commands_per_increment) {
            let mut recorder = Recorder::new(&catalog);
            for command in commands {
                let mut changed = Vec::new();
                catalog.apply(99, command, &mut changed);
                changed.iter().for_each(|change| recorder.observe(&catalog, change));
            }
            let mut bytes = Vec::new();
            recorder.finish(&catalog).write(&mut bytes, 0, |_| 0).unwrap();
            increments.push(bytes);
            let stored = increments.iter().map(|bytes| StoredIncrement::read(&mut &bytes[..]).unwrap()).collect();
            let merged = Catalog::read_with(&mut &base[..], stored, 2, |rank, _| rank, run_in_turn).unwrap().0;
            let read = Catalog::read(&mut &snapshot(&catalog)[..], 2, run_in_turn).unwrap().0;
            assert_eq!([contents(&merged), contents(&read)], [(); 2].map(|()| contents(&catalog)));
            assert_eq!((catalog.records(), catalog.objects()), (2, 2));
            for catalog in [&catalog, &merged, &read] {
                let (number, disk) = catalog.namespaces().next().unwrap();
                assert!(catalog.freeze(number).records().all(|(_, record)| record.generation <= disk.newest));
            }
        }
        assert_eq!(contents(&catalog), at_first);
    }
}

#[test]
fn spares_are_logged_only_from_their_level_on_and_end_with_their_object_s_extra_copies() {
    let (object, release) = (save(1, &[5]), Release::current());
    let mut commands = vec![Command::Object(ObjectCommand::Save(object.clone()))];
    let (name, object, place) = (name(1), object.identity.object, &object.places[0]);
    for number in 1..=3 {
        let (namespace, instance, release) = (u128::from(number).into(), 1.into(), release.clone());
        if let (Command::Disk(DiskCommand::Mount { disk, .. }), 2..) = (mount(1, None), number) {
            let mount = MountGeneration(number);
            commands.extend([
                Command::Disk(DiskCommand::Mount { namespace, instance, replaces: None, disk, owner: None }),
                Command::Disk(DiskCommand::Reported { namespace, mount }),
                Command::Object(ObjectCommand::AddCopy {
                    name,
                    object,
                    place: Allocation { namespace, mount, ..place.clone() },
                }),
            ]);
        }
        commands.push(Command::Disk(DiskCommand::SetRelease { namespace, instance, release }));
    }
    let mut then = |more: &[Command]| {
        commands.extend_from_slice(more);
        let bytes = snapshot(&after(commands.clone()));
        let (catalog, _) = Catalog::read(&mut &bytes[..], 1, run_in_turn).unwrap();
        (bytes[0], Vec::from_iter(catalog.extras().map(|(_, disk)| disk)))
    };
    let mark = |disk: u128| Command::Object(ObjectCommand::SetExtra { name, object, namespace: disk.into(), on: true });
    let copies = vec![CopyName { name, copy: mount::CopyId { generation: place.generation, object } }];
    let evict = |disk: u128| {
        Command::Object(ObjectCommand::Drop { namespace: disk.into(), cause: Cause::Evicted, copies: copies.clone() })
    };
    assert_eq!(then(&[mark(2)]), (10, vec![]));
    let raise = Command::Term(TermCommand::RaiseLevel { to: Level::SPARES, skip_dormant: false });
    assert_eq!(then(&[raise, mark(2), mark(3), mark(4)]), (11, vec![2.into(), 3.into()]));
    assert_eq!(then(&[evict(2)]), (11, vec![3.into()]));
    assert_eq!(then(&[evict(1), mark(3)]), (11, vec![]));
}

#[test]
fn other_groups_are_logged_from_their_level_on_and_a_retired_one_stays_so() {
    let note = |id: u128, is_retired| Command::Term(TermCommand::NoteGroup { id: id.into(), is_retired });
    let quota = |tenant: u128, bytes| Command::Term(TermCommand::NoteQuota { tenant: tenant.into(), bytes });
    let release = Release::current();
    let catalog = after([
        note(1, false),
        Command::Disk(DiskCommand::SetRelease { namespace: 1.into(), instance: 1.into(), release }),
        Command::Term(TermCommand::RaiseLevel { to: Level::ONE_HISTORY, skip_dormant: false }),
        note(2, false),
        note(3, true),
        note(3, false),
        quota(1, Some(5)),
        quota(2, Some(6)),
        quota(1, None),
    ]);
    let (read, _) = Catalog::read(&mut &snapshot(&catalog)[..], 1, run_in_turn).unwrap();
    assert_eq!(Vec::from_iter(read.groups()), [(2.into(), false), (3.into(), true)]);
    assert_eq!(Vec::from_iter(read.whole_quotas()), [(2.into(), 6)]);
}

#[test]
fn renewals_are_kept_by_snapshots_and_increments() {
    let terms = StorageOptions { expires_unix_s: 11, renews_for_s: 10, copies: 1, pinned: false };
    let put = |key| Command::Object(ObjectCommand::Save(Save { terms, ..save(key, &[key as u64]) }));
    let renew_at = |second, key: u128| {
        let renew = ObjectCommand::Renew { tenant: name(key).tenant, objects: vec![(key.into(), (key + 1000).into())] };
        vec![Command::Clock(ClockCommand::Clock(second)), Command::Object(renew)]
    };
    let remove = Command::Object(ObjectCommand::Remove { name: name(1), object: 1001.into() });
    let steps = [
        (renew_at(2, 1), [Some(13), None]),
        ([vec![put(2)], renew_at(3, 2), renew_at(4, 2)].concat(), [Some(13), Some(15)]),
        ([renew_at(5, 1), vec![remove]].concat(), [None, Some(15)]),
        (renew_at(15, 2), [None, Some(15)]),
    ];
    let (mut catalog, mut stored) = (after([put(1)]), Vec::<(_, Vec<Vec<u8>>)>::new());
    for (position, (commands, expected)) in (99..).zip(steps) {
        stored.push((snapshot(&catalog), Vec::new()));
        let (mut recorder, mut increment) = (Recorder::new(&catalog), Vec::new());
        for command in commands {
            let mut changes = Vec::new();
            catalog.apply(position, &command, &mut changes);
            changes.iter().for_each(|change| recorder.observe(&catalog, change));
        }
        recorder.finish(&catalog).write(&mut increment, 0, |_| 0).unwrap();
        for (base, increments) in &mut stored {
            increments.push(increment.clone());
            let increments = increments.iter().map(|it| StoredIncrement::read(&mut &it[..]).unwrap()).collect();
            let merged = Catalog::read_with(&mut &base[..], increments, 2, |rank, _| rank, run_in_turn).unwrap().0;
            let expected = expected.map(|it| it.map(|expires_unix_s| StorageOptions { expires_unix_s, ..terms }));
            assert_eq!([1, 2].map(|key| merged.holder(name(key)).map(Record::terms)), expected, "{position}");
            assert_eq!(merged.records(), catalog.records());
        }
    }
}
