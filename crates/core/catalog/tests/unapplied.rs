//! Which entries keep a master that has not applied them from answering for a key.

use kvkeep_catalog::*;
use kvkeep_protocol::{
    mount::CopyId,
    objects::{CopyAt, Found, Stored},
    *,
};

/// A disk that is not open.
const CLOSED: u128 = 9;

fn name() -> Name {
    Name { tenant: TenantId::of("acme"), key: 1.into() }
}

fn generation(number: u8) -> ExtentGeneration {
    ExtentGeneration::new(Epoch(1), number.into())
}

fn place(disk: u128, number: u8) -> Allocation {
    Allocation {
        namespace: disk.into(),
        mount: MountGeneration(1),
        generation: generation(number),
        extents: [Extent { offset: 4096, length: 4096 }].into_iter().collect(),
    }
}

fn drop_from(disk: u128, cause: Cause) -> Command {
    let copy = CopyId { generation: generation(disk as u8), object: 1.into() };
    Command::Object(ObjectCommand::Drop {
        namespace: disk.into(),
        cause,
        copies: vec![CopyName { name: name(), copy }],
    })
}

fn copy_at(namespace: NamespaceId, generation: ExtentGeneration) -> CopyAt {
    CopyAt { namespace, address: "node:1".parse().unwrap(), generation, rack: Default::default() }
}

fn hit(copies: &[(u128, u8)], has_hidden_copies: bool) -> Found {
    let copy = |&(disk, number): &(u128, u8)| copy_at(disk.into(), generation(number));
    Found::Hit(Stored {
        object: 1.into(),
        size: 1,
        first: 0,
        count: 1,
        copies: copies.iter().map(copy).collect(),
        has_hidden_copies,
        slow_copies: 0,
        is_packed: false,
    })
}

/// What a standby says if it has found that, and holds an entry for each command.
fn answer(found: Found, commands: &[Command]) -> Found {
    let mut entries = Vec::from_iter(commands.iter().map(|_| Unapplied::default()));
    entries.iter_mut().zip(commands).for_each(|(entry, command)| entry.add(command));
    if entries.iter().any(|entry| entry.may_change(&Catalog::new(1), name(), &[])) {
        return Found::Later;
    }
    let locate =
        |place: &Allocation| (place.namespace != CLOSED.into()).then(|| copy_at(place.namespace, place.generation));
    Unapplied::allow_for(entries.iter(), name(), found, locate)
}

#[test]
fn copies_that_shift_leave_a_hit_that_names_one_which_is_there_either_way() {
    let add = |disk| Command::Object(ObjectCommand::AddCopy { name: name(), object: 1.into(), place: place(disk, 3) });
    let drained = |to: u128| drop_from(1, Cause::MovedTo(to.into()));
    let moved = Command::Object(ObjectCommand::MoveCopy { name: name(), object: 1.into(), place: place(1, 3) });
    let after = |commands: &[Command]| answer(hit(&[(1, 1)], false), commands);

    assert_eq!(after(&[]), hit(&[(1, 1)], false));
    assert_eq!(after(&[add(CLOSED)]), hit(&[(1, 1)], true));
    assert_eq!(after(&[add(2), drained(2)]), hit(&[(1, 1), (2, 3)], true));
    assert_eq!(after(&[moved]), hit(&[(1, 1), (1, 3)], true));
    let both = [(1, 1), (2, 2)];
    assert_eq!(answer(hit(&both, false), &[drop_from(2, Cause::Surplus)]), hit(&both, true));

    assert_eq!(after(&[add(CLOSED), drained(CLOSED)]), Found::Later);
    assert_eq!(answer(Found::Hidden, &[add(2)]), Found::Later);
}

/// B377.
#[test]
fn a_disk_that_is_being_forgotten_leaves_a_hit_that_names_another() {
    let forget = |disk: u128| Command::Disk(DiskCommand::Forget { namespace: disk.into(), mount: MountGeneration(1) });
    let both = [(1, 1), (2, 2)];
    assert_eq!(answer(hit(&both, false), &[forget(3)]), hit(&both, false));
    assert_eq!(answer(hit(&both, false), &[forget(1), drop_from(1, Cause::Forgotten)]), hit(&both, true));
    assert_eq!(answer(hit(&both, false), &[forget(1), forget(2)]), Found::Later);
    assert_eq!(answer(hit(&both, false), &[forget(1), drop_from(2, Cause::Surplus)]), Found::Later);
}

#[test]
fn a_remove_an_eviction_or_a_loss_may_end_a_hit() {
    let remove = Command::Object(ObjectCommand::Remove { name: name(), object: 1.into() });
    for command in [remove, drop_from(1, Cause::Evicted), drop_from(1, Cause::Lost(MountGeneration(1)))] {
        assert_eq!(answer(hit(&[(1, 1), (2, 2)], false), &[command]), Found::Later);
    }
}

#[test]
fn another_key_is_not_affected() {
    let (other, mut entry) = (Name { key: 2.into(), ..name() }, Unapplied::default());
    entry.add(&Command::Object(ObjectCommand::AddCopy { name: name(), object: 1.into(), place: place(2, 3) }));
    entry.add(&drop_from(1, Cause::Surplus));
    entry.add(&Command::Object(ObjectCommand::Remove { name: name(), object: 1.into() }));
    assert!(!entry.may_change(&Catalog::new(1), other, &[]));
    for found in [hit(&[(1, 1)], false), Found::Miss] {
        assert_eq!(Unapplied::allow_for([&entry].into_iter(), other, found.clone(), |_| None), found);
    }
}
