//! What the masters' log and snapshots hold.

use kvkeep_catalog::{Catalog, Command};
use kvkeep_protocol::admin::StoredExtent;

use crate::{Target, mutate::encodings};

const ENTRY: &[u8] = include_bytes!("../../../core/catalog/tests/fixtures/version-1.entry");
const SNAPSHOT: &[u8] = include_bytes!("../../../core/catalog/tests/fixtures/version-1.snapshot");

/// Whatever commands an entry holds, applying them leaves no overlap, and a state that survives a snapshot.
pub const ENTRIES: Target = Target {
    name: "entries",
    seeds: || {
        let commands: Vec<_> = encodings::<Command>(900).collect();
        commands.chunks(3).map(|more| [ENTRY, &more.concat()].concat()).collect()
    },
    run: |entry| {
        let Ok(commands) = Command::decode_entry(entry) else { return false };
        let mut catalog = Catalog::new(1);
        (1..).zip(commands).for_each(|(position, command)| catalog.apply(position, &command, &mut Vec::new()));
        for pair in round_trip(&catalog).windows(2).filter(|pair| pair[0].namespace == pair[1].namespace) {
            assert!(pair[0].offset + pair[0].length <= pair[1].offset, "{pair:?} overlap");
        }
        true
    },
};

pub const SNAPSHOTS: Target = Target {
    name: "snapshots",
    seeds: || {
        let mut rewritten = Vec::new();
        read(SNAPSHOT).expect("the fixture opens").image().write(&mut rewritten, |slot| slot.0).unwrap();
        vec![SNAPSHOT.to_vec(), rewritten]
    },
    run: |bytes| read(bytes).map(|catalog| round_trip(&catalog)).is_some(),
};

fn read(mut snapshot: &[u8]) -> Option<Catalog> {
    Catalog::read(&mut snapshot, 1, kvkeep_catalog::run_in_turn).ok().map(|(catalog, _)| catalog)
}

fn dump(catalog: &Catalog) -> Vec<StoredExtent> {
    let mut extents: Vec<_> = catalog.image().into_extents().flatten().collect();
    extents.sort_unstable_by_key(|extent| (extent.namespace, extent.offset, extent.length, extent.object));
    extents
}

fn round_trip(catalog: &Catalog) -> Vec<StoredExtent> {
    let (mut snapshot, extents) = (Vec::new(), dump(catalog));
    catalog.image().write(&mut snapshot, |_| 0).unwrap();
    assert_eq!(dump(&read(&snapshot).expect("a catalog can read its own snapshot")), extents);
    extents
}
