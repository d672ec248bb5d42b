//! Which entries keep a master that has not applied them from answering for a key.

use kvkeep_catalog::*;
use kvkeep_protocol::*;

#[test]
fn a_further_copy_changes_no_hit_and_a_move_or_a_remove_may() {
    let name = |key: u128| Name { tenant: TenantId::of("acme"), key: key.into() };
    let place = || Allocation {
        namespace: 1.into(),
        mount: MountGeneration(1),
        generation: ExtentGeneration::new(Epoch(1), 1),
        extents: [Extent { offset: 4096, length: 4096 }].into_iter().collect(),
    };
    let mut unapplied = Unapplied::default();
    unapplied.add(&Command::AddCopy { name: name(1), object: 1.into(), place: place() });
    unapplied.add(&Command::MoveCopy { name: name(2), object: 2.into(), place: place() });
    unapplied.add(&Command::Remove { name: name(3), object: 3.into() });
    let catalog = Catalog::new(1);
    assert_eq!([1, 2, 3, 4].map(|key| unapplied.may_change(&catalog, name(key), &[])), [false, true, true, false]);
    assert_eq!([1, 4].map(|key| unapplied.may_add_copy(name(key))), [true, false]);
}
