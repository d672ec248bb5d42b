//! Whether a disk file that 0.4.0 served last is a copy. It has no stamp, so it can't tell by itself.
//!
//! It passes for the original, as it must at an upgrade, unless the log shows that the original has a stamp. But it never
//! vouches for copied folders, since it may have been copied with them.

use kvkeep_catalog::Catalog;
use kvkeep_protocol::{Level, NamespaceId, mount::Newest};

/// Whether the disk's last fence was stored by a release that writes stamps.
pub(crate) fn was_stamped(catalog: &Catalog, disk: NamespaceId) -> bool {
    let release = catalog.kept_disk(disk).filter(|it| it.reported).and_then(|it| catalog.release_of(it));
    release.is_some_and(|it| it.level >= Level::SPARES)
}

pub(crate) fn is_copy(catalog: &Catalog, disk: NamespaceId, file: &Newest) -> bool {
    file.is_copy || file.is_unstamped && (was_stamped(catalog, disk) || would_vouch_for_copies(catalog, disk))
}

/// A folder from before 0.4.0, whose log names no releases, counts as a copy even if it is none.
fn would_vouch_for_copies(catalog: &Catalog, disk: NamespaceId) -> bool {
    catalog.follows_a_note_of_copies()
        && catalog.doubts().calls.iter().any(|call| call.names(disk))
        && catalog.kept_disk(disk).is_none_or(|it| catalog.release_of(it).is_some())
}
