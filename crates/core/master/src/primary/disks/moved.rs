//! The original of a disk that has been moved by copying. If it came back, the moved disk's copies would be surplus, and would
//! go before the original was retired. So it is refused as in use while the moved disk answers, unless it has something to add.

use kvkeep_catalog::{Catalog, Mounted, NamespaceNumber};
use kvkeep_namespace::{Namespaces, Visibility};
use kvkeep_protocol::{ConnectionId, ExtentGeneration, NamespaceId};

use crate::primary::history::seating::Seating;

/// The copy's link, if it has adopted objects since the original last mounted.
pub(super) fn link_of(
    catalog: &Catalog,
    namespaces: &Namespaces,
    original: &Mounted,
    copy: NamespaceId,
) -> Option<ConnectionId> {
    let copy =
        catalog.namespace_number(copy).filter(|&it| catalog.namespace(it).mounted.adopted_in > original.mount)?;
    namespaces[copy].link.filter(|_| !namespaces[copy].silent)
}

/// Whether the disk has objects, other disks serve them all, and nothing waits for it as a witness.
pub(super) fn is_left_over(catalog: &Catalog, namespaces: &Namespaces, original: NamespaceNumber) -> bool {
    let is_served = |slot| {
        let home = catalog.namespace_of(slot);
        home != original
            && catalog.absence(slot).is_none()
            && matches!(namespaces[home].visibility(), Visibility::Visible(_))
    };
    let disk = catalog.namespace(original);
    let mut records = catalog.slots_from(original, ExtentGeneration(0));
    disk.usage.records > 0
        && !(Seating { catalog, namespaces }).is_needed(&disk.mounted, |_| true)
        && records
            .all(|slot| catalog.is_dead(catalog.record(slot)) || catalog.copies(catalog.name_of(slot)).any(is_served))
}
