//! What a lookup may know of the namespaces, as a value that other threads can read.

use kvkeep_catalog::{Absence, Allocation, Catalog, NamespaceNumber, Slot, Trust};
use kvkeep_protocol::{
    Address, MountGeneration, NamespaceId, RackId,
    mount::Health,
    objects::{CopyAt, Found, Stored},
    probe::{self, Guard},
    wire::Wire,
};
use rustc_hash::FxHashMap;

use crate::{Namespace, Visibility, serving::Site};

#[derive(Default)]
pub struct Directory {
    /// By the catalog's numbers.
    entries: Vec<Entry>,
    /// The disks that readers should avoid, in order.
    slow: Vec<NamespaceNumber>,
}

enum Entry {
    /// Taken from a [`Serving`](crate::Serving), as no other state has a site.
    Open(Site),
    Soon,
    Hidden,
    /// Hidden, on a lent disk that has not failed.
    Unmounted(NamespaceId),
}

impl Directory {
    pub(crate) fn of(namespaces: &[Option<Namespace>], cut_off: &[NamespaceNumber], slow: &[NamespaceNumber]) -> Self {
        let entry = |namespace: &Namespace| match namespace.visibility() {
            Visibility::Visible(serving) => Entry::Open(serving.site.clone()),
            Visibility::Soon if probe::broken(Guard::Quarantine) => {
                Entry::Open(Site { namespace: namespace.id, address: namespace.address.clone() })
            }
            Visibility::Soon => Entry::Soon,
            Visibility::Hidden if namespace.is_lent && namespace.health == Health::Good => {
                Entry::Unmounted(namespace.id)
            }
            Visibility::Hidden => Entry::Hidden,
        };
        let mut entries = Vec::from_iter(namespaces.iter().map(|it| it.as_ref().map_or(Entry::Hidden, entry)));
        cut_off.iter().for_each(|disk| entries[disk.0 as usize] = Entry::Hidden);
        Self { entries, slow: slow.into() }
    }

    /// The same, with no disk open.
    pub fn withheld(&self, for_long: bool) -> Self {
        let entry = |entry: &Entry| match *entry {
            Entry::Open(_) | Entry::Soon if !for_long => Entry::Soon,
            Entry::Unmounted(id) => Entry::Unmounted(id),
            _ => Entry::Hidden,
        };
        Self { entries: self.entries.iter().map(entry).collect(), slow: Vec::new() }
    }

    /// The primary's answer for a key with these copies.
    pub fn look_up(&self, catalog: &Catalog, copies: &[Slot]) -> Found {
        answer(catalog, copies, |home| self.access(home))
    }

    /// Adds those of a key's copies that can be read now to `readable`. If there are none, the error is the answer.
    pub fn find(&self, catalog: &Catalog, copies: &[Slot], readable: &mut Vec<Slot>) -> Result<(), Found> {
        each_readable(catalog, copies, |home| self.access(home), |slot, _| readable.push(slot))
    }

    /// Every mount, in order. The catalog must be the one that this directory shows.
    pub fn list(&self, catalog: &Catalog) -> Vec<Listing> {
        let mut listings = Vec::new();
        for (number, namespace) in catalog.namespaces() {
            let sight = match self.entries.get(number.0 as usize) {
                Some(Entry::Open(_)) => Sight::Open,
                Some(Entry::Soon) | None => Sight::Soon,
                Some(Entry::Hidden) => Sight::Hidden,
                Some(Entry::Unmounted(_)) => Sight::Unmounted,
            };
            listings.push(Listing { mount: namespace.mounted.mount, sight, is_slow: self.is_slow(number) });
        }
        listings.sort_unstable();
        listings
    }

    /// Whether a disk's records can be read, or soon will be.
    pub fn shows(&self, disk: NamespaceNumber) -> bool {
        matches!(self.access(disk), Ok(_) | Err(Found::Later))
    }

    fn is_slow(&self, disk: NamespaceNumber) -> bool {
        self.slow.binary_search(&disk).is_ok()
    }

    fn access(&self, home: NamespaceNumber) -> Access<'_> {
        match self.entries.get(home.0 as usize) {
            Some(Entry::Open(site)) => Ok((site.namespace, &site.address, self.is_slow(home))),
            Some(Entry::Soon) | None => Err(Found::Later),
            Some(Entry::Hidden) => Err(Found::Hidden),
            Some(&Entry::Unmounted(id)) => Err(Found::Unmounted(id)),
        }
    }
}

/// How one mount looks to lookups, as the primary tells the standbys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub struct Listing {
    mount: MountGeneration,
    sight: Sight,
    #[wire(added)]
    is_slow: bool,
}

/// An [`Entry`], less what the catalog says too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Wire)]
enum Sight {
    Open,
    Soon,
    Hidden,
    Unmounted,
}

/// What a standby has heard of one primary's [`Directory`].
///
/// It names a copy only on a mount that this primary has opened. A promotion or a new mount in the standby's catalog
/// thereby quarantines the records at once, however old the copy is.
#[derive(Clone, Default)]
pub struct DirectoryCopy {
    /// Of that primary's promotion.
    nonce: u64,
    mounts: FxHashMap<MountGeneration, Listing>,
}

impl DirectoryCopy {
    pub fn new(nonce: u64) -> Self {
        Self { nonce, mounts: FxHashMap::default() }
    }

    pub fn nonce(&self) -> u64 {
        self.nonce
    }

    pub fn update(&mut self, listings: Vec<Listing>) {
        self.mounts.extend(listings.into_iter().map(|listing| (listing.mount, listing)));
    }

    /// A standby's answer for a key with these copies.
    pub fn look_up(&self, catalog: &Catalog, copies: &[Slot]) -> Found {
        answer(catalog, copies, |home| self.access(catalog, home))
    }

    /// Where to read a copy that is not yet on record, if the mount that took it is open.
    pub fn locate(&self, catalog: &Catalog, place: &Allocation) -> Option<CopyAt> {
        let home = catalog.namespace_number(place.namespace)?;
        let (namespace, address, _) = self.access(catalog, home).ok()?;
        let is_same_mount = catalog.namespace(home).mounted.mount == place.mount;
        is_same_mount.then(|| CopyAt {
            namespace,
            address: address.clone(),
            generation: place.generation,
            rack: rack_of(catalog, home),
        })
    }

    /// As [`Directory::shows`].
    pub fn shows(&self, catalog: &Catalog, disk: NamespaceNumber) -> bool {
        matches!(self.access(catalog, disk), Ok(_) | Err(Found::Later))
    }

    fn access<'a>(&self, catalog: &'a Catalog, home: NamespaceNumber) -> Access<'a> {
        let is_current = self.nonce == catalog.nonce();
        let mounted = &catalog.namespace(home).mounted;
        let listing = self.mounts.get(&mounted.mount).filter(|_| is_current);
        let site = (mounted.id, &mounted.disk.address, listing.is_some_and(|it| it.is_slow));
        match listing.map(|it| it.sight) {
            Some(Sight::Unmounted) => Err(Found::Unmounted(mounted.id)),
            Some(Sight::Hidden) => Err(Found::Hidden),
            _ if mounted.is_dormant() => Err(Found::Hidden),
            Some(Sight::Open) if mounted.is_confirmed() => Ok(site),
            _ if probe::broken(Guard::StandbyQuarantine) => Ok(site),
            Some(Sight::Open | Sight::Soon) | None => Err(Found::Later),
        }
    }
}

fn rack_of(catalog: &Catalog, disk: NamespaceNumber) -> RackId {
    RackId::of(catalog.namespace(disk).mounted.rack())
}

/// Where a namespace is read and whether it is slow, or else the answer for a key that has no other copy.
type Access<'a> = Result<(NamespaceId, &'a Address, bool), Found>;

fn answer<'a>(catalog: &Catalog, copies: &[Slot], access: impl Fn(NamespaceNumber) -> Access<'a>) -> Found {
    let (mut located, mut slow_copies) = (Vec::new(), 0);
    let locate = |slot, (namespace, address, is_slow): (_, &Address, bool)| {
        slow_copies |= u8::from(is_slow).unbounded_shl(located.len() as u32);
        located.push(CopyAt {
            namespace,
            address: address.clone(),
            generation: catalog.record(slot).generation,
            rack: rack_of(catalog, catalog.namespace_of(slot)),
        });
    };
    each_readable(catalog, copies, access, locate).err().unwrap_or_else(|| {
        let record = catalog.record(copies[0]);
        let has_hidden_copies = copies.iter().filter(|&&slot| catalog.is_live(slot)).nth(located.len()).is_some();
        let (size, is_packed) = (record.shape().block_size, record.shape().blocks > 1);
        Found::Hit(Stored {
            object: record.object,
            size,
            first: 0,
            count: 1,
            copies: located,
            has_hidden_copies,
            is_packed,
            slow_copies,
        })
    })
}

fn each_readable<'a>(
    catalog: &Catalog,
    copies: &[Slot],
    access: impl Fn(NamespaceNumber) -> Access<'a>,
    mut visit: impl FnMut(Slot, (NamespaceId, &'a Address, bool)),
) -> Result<(), Found> {
    // The best that any copy offers.
    let mut best = Err(Found::Miss);
    for &slot in copies.iter().filter(|&&slot| catalog.is_live(slot)) {
        let this = match catalog.trust(slot) {
            Trust::Trusted => match catalog.absence(slot) {
                None => access(catalog.namespace_of(slot)).map(|site| visit(slot, site)),
                Some(Absence::Damaged) => continue,
                Some(Absence::Unreadable | Absence::Lacking) => Err(Found::Hidden),
            },
            Trust::Doubted => Err(Found::Later),
            Trust::Hidden => Err(Found::Hidden),
            Trust::Lost => Err(Found::Miss),
        };
        if matches!((&best, &this), (_, Ok(())) | (Err(Found::Miss | Found::Hidden), _) | (Err(_), Err(Found::Later))) {
            best = this;
        }
    }
    best
}
