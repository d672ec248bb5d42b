//! Who must learn of the first doubt in a log of an earlier release that holds no object.

use kvkeep_catalog::*;
use kvkeep_protocol::{mount::Disk, *};

/// Disk 1 has been mounted, and then these commands and a doubt have followed.
fn doubts_after(owner: Option<TenantId>, commands: &[Command]) -> Doubts {
    let geometry = Geometry { data: Extent { offset: 4096, length: 1 << 30 }, max_extents: 1 << 20 };
    let disk = Disk { address: "node:1".into(), host: "a".into(), geometry, write_budget: None };
    let opening = [
        Command::Term(TermCommand::Promote { nonce: 7, at_least: Epoch(0) }),
        Command::Disk(DiskCommand::Mount { namespace: 1.into(), instance: 1.into(), replaces: None, disk, owner }),
    ];
    let mut catalog = Catalog::new(1);
    for (position, command) in
        (1..).zip(opening.iter().chain(commands).chain([&Command::Witness(WitnessCommand::Doubt)]))
    {
        catalog.apply(position, command, &mut Vec::new());
    }
    catalog.doubts().clone()
}

#[test]
fn an_empty_log_that_names_no_witnesses_takes_no_put_without_its_nodes() {
    let doubts = doubts_after(None, &[]);
    assert!(doubts.untold.contains(&None) && !doubts.can_tell(None, |_| false));
    assert!(doubts.can_tell(None, |disk| disk == 1.into()));
}

#[test]
fn an_idle_lender_that_left_under_an_earlier_release_holds_up_no_put() {
    let owner = Some(TenantId::of("acme"));
    let seated_and_left = [
        Command::Witness(WitnessCommand::Seat { owner, panel: Panel([1.into()].into()) }),
        Command::Disk(DiskCommand::Expire { namespace: 1.into(), mount: MountGeneration(1), unix_s: 1 }),
    ];
    assert!(doubts_after(owner, &seated_and_left[..1]).untold.contains(&owner));
    assert!(doubts_after(owner, &seated_and_left).untold.is_empty());
}
