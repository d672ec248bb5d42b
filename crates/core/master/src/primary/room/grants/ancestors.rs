//! Walking back along a chain, through its reserved runs and then its stored ones.

use std::iter;

use kvkeep_catalog::{Catalog, Name, NamespaceNumber, Record, Slot};
use kvkeep_protocol::{KeyDigest, ObjectId};

use super::{Granting, capacity::Size};
use crate::{context::Context, primary::room::reservations::Reservation};

/// How far back a walk goes.
#[derive(Clone, Copy)]
pub(super) enum Reach {
    /// To where its chain branched off another.
    Fork,
    Head,
}

pub(super) struct Ancestor<'a> {
    pub disk: NamespaceNumber,
    /// Most walks want only the disks, and so read no record.
    object: Object<'a>,
}

enum Object<'a> {
    Reserved(&'a Reservation),
    Stored(&'a Record),
}

impl<'a> Ancestor<'a> {
    pub fn stored(catalog: &'a Catalog, slot: Slot) -> Self {
        Self { disk: catalog.namespace_of(slot), object: Object::Stored(catalog.record(slot)) }
    }

    pub fn size(&self) -> Size {
        match self.object {
            Object::Reserved(held) => Size::of_run(held.footprint(), self.blocks(), held.save.terms.copies.into()),
            Object::Stored(record) => Size::of_run(record.footprint(), self.blocks(), record.copies_asked() as u64),
        }
    }

    pub fn blocks(&self) -> u64 {
        match self.object {
            Object::Reserved(held) => held.save.keys().len() as u64,
            Object::Stored(record) => record.blocks(),
        }
    }

    pub fn id(&self) -> ObjectId {
        match self.object {
            Object::Reserved(held) => held.save.identity.object,
            Object::Stored(record) => record.object,
        }
    }

    pub fn is_pinned(&self) -> bool {
        matches!(self.object, Object::Stored(record) if record.is_pinned())
    }
}

/// The run of this block and those before it. Links can be missing, so it may end early, and clients can make a ring, so it may
/// never end. Each step gives one, so it costs no more than is taken of it.
pub(super) fn ancestors<'a>(
    cx: &'a Context,
    granting: &'a Granting,
    mut key: Option<KeyDigest>,
    reach: Reach,
) -> impl Iterator<Item = Ancestor<'a>> {
    let (catalog, view, mut stored) = (cx.catalog, &cx.ranking.view, None);
    let (reservations, evictions, tenant) = (&*granting.reservations, &*granting.evictions, granting.tenant);
    let step = move || {
        if let Some(name) = key.take().map(|key| Name { tenant, key }) {
            if let Some((held, disk)) = reservations.get(name).and_then(|it| Some((it, it.homes(catalog).next()?))) {
                key = held.save.hint.parent;
                return Some(Ancestor { disk, object: Object::Reserved(held) });
            }
            let first = evictions.original(cx, catalog.copies(name))?;
            stored = Some((first, view.branch(first).skip(1)));
            return Some(Ancestor::stored(catalog, first));
        }
        let (slot, branch) = stored.as_mut()?;
        let before = match reach {
            Reach::Fork => branch.next(),
            Reach::Head => view.follows(*slot),
        };
        // The policy may not have heard of the latest removals.
        *slot = before.filter(|&slot| catalog.is_occupied(slot))?;
        Some(Ancestor::stored(catalog, *slot))
    };
    iter::from_fn(step).fuse()
}
