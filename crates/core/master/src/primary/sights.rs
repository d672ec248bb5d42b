//! What a lookup needs to know of each namespace, in one cache line, and apart from all else so that other threads can
//! read it while the primary grants.

use std::ops::Index;

use kvkeep_catalog::{Catalog, NamespaceNumber, Slot};
use kvkeep_protocol::{
    Site,
    objects::Found,
    probe::{self, Guard},
};

/// How a namespace's records look to a client.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Shown {
    Visible,
    Soon,
    #[default]
    Hidden,
    /// Hidden, on a lent disk that has not failed.
    Unmounted,
}

#[derive(Clone, Default)]
#[repr(align(64))]
pub(crate) struct Sight {
    pub site: Site,
    pub shown: Shown,
}

/// By the catalog's numbers.
#[derive(Clone, Default)]
pub(crate) struct Sights(pub Vec<Sight>);

impl Index<NamespaceNumber> for Sights {
    type Output = Sight;

    #[inline]
    fn index(&self, number: NamespaceNumber) -> &Sight {
        &self.0[number.0 as usize]
    }
}

impl Sights {
    pub fn find(&self, catalog: &Catalog, unix_s: u32, copies: &[Slot], readable: &mut Vec<Slot>) -> Result<(), Found> {
        find_readable(catalog, unix_s, copies, |home| self[home].shown, readable)
    }
}

/// Adds those of a key's copies that can be read now to `readable`. If there are none, the error is the answer.
pub(crate) fn find_readable(
    catalog: &Catalog,
    unix_s: u32,
    copies: &[Slot],
    shown: impl Fn(NamespaceNumber) -> Shown,
    readable: &mut Vec<Slot>,
) -> Result<(), Found> {
    if copies.first().is_none_or(|&slot| catalog.record(slot).terms().expired(unix_s)) {
        return Err(Found::Miss);
    }
    let (earlier, mut soon, mut unmounted) = (readable.len(), false, None);
    for &slot in copies {
        let home = catalog.namespace_of(slot);
        match shown(home) {
            Shown::Visible => readable.push(slot),
            Shown::Soon if probe::broken(Guard::Quarantine) => readable.push(slot),
            Shown::Soon => soon = true,
            Shown::Hidden => {}
            Shown::Unmounted => unmounted = unmounted.or(Some(home)),
        }
    }
    match (readable.len() > earlier, soon) {
        (true, _) => Ok(()),
        (false, true) => Err(Found::Later),
        (false, false) => Err(unmounted.map_or(Found::Hidden, |it| Found::Unmounted(catalog.namespace(it).mounted.id))),
    }
}
