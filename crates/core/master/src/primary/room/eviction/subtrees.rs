//! What goes with a victim: its object's other copies, and every object that follows it, on whichever disks. No load could reach those.
//!
//! Invariant: all of an object's copies are victims only once all that follows it is, up to any pinned object. What is stored
//! behind it too late for that is found by [`gaps`](super::gaps).

use kvkeep_catalog::{Catalog, Record, Slot};
use kvkeep_protocol::probe::{self, Guard};

use super::Evictions;
use crate::context::Context;

/// For one victim, in some 10 ms. A larger tree loses that many of its leaves, and its root stays for now.
const MAX_FOLLOWERS: usize = 16_384;

/// The policy's links may lag behind the records, and its slots may have been reused.
fn follows(catalog: &Catalog, parent: &Record, child: Slot) -> bool {
    catalog.is_occupied(child) && {
        let child = catalog.record(child);
        child.tenant == parent.tenant
            && catalog.parent_of(child).is_some_and(|key| catalog.keys_of(parent).any(|it| it == key))
    }
}

impl Evictions {
    /// A copy goes alone only if as many as were asked for stay. Any other takes its whole object, which would only be copied back.
    /// Call it while the policy is not away, or some followers may be missed.
    pub fn evict(&mut self, cx: &mut Context, slot: Slot) {
        if self.is_victim(slot) {
            return;
        }
        let (catalog, record) = (cx.catalog, cx.catalog.record(slot));
        let disk_of = |copy| &catalog.namespace(catalog.namespace_of(copy)).mounted;
        let is_hidden = |copy| disk_of(copy).is_dormant() || catalog.absence(copy).is_some();
        // A stand-in for a hidden copy would be made again at once. An extra or a lent copy would not.
        let is_lent = disk_of(slot).owner.is_some();
        let counts_hidden = record.copies_asked() == 1 || is_lent;
        let stays = |&copy: &Slot| copy != slot && !self.is_victim(copy) && (counts_hidden || !is_hidden(copy));
        let needed = if is_lent && probe::broken(Guard::WholeObjects) { 1 } else { record.copies_asked() };
        let goes_alone = catalog.copies_in(record.tenant, record.key).filter(stays).count() >= needed;
        if goes_alone { self.add_victim(catalog, slot) } else { self.evict_subtree(cx, slot) }
    }

    /// Evicts the object of this copy, after all that follows it.
    pub(super) fn evict_subtree(&mut self, cx: &mut Context, root: Slot) {
        let (catalog, ranking) = (cx.catalog, &*cx.ranking);
        let copies = |slot| catalog.copies_in(catalog.record(slot).tenant, catalog.record(slot).key);
        let (mut path, mut left) = (Vec::new(), MAX_FOLLOWERS);
        let (mut slot, mut children) = (root, ranking.view.children(root));
        while left > 0 {
            let goes_too = |&child: &Slot| {
                follows(catalog, catalog.record(slot), child)
                    // Keys that a client chained in a ring lead back to the root.
                    && catalog.record(child).key != catalog.record(root).key
                    && !ranking.is_pinned(catalog, child)
                    && !copies(child).all(|copy| self.is_victim(copy))
                    && !probe::broken(Guard::WholeSubtrees)
            };
            if let Some(child) = children.find(goes_too) {
                path.push((slot, children));
                (slot, children) = (child, ranking.view.children(child));
                continue;
            }
            copies(slot).for_each(|copy| self.add_victim(catalog, copy));
            let Some(parent) = path.pop() else { return };
            ((slot, children), left) = (parent, left - 1);
        }
        drop((path, children));
        cx.ranking.put_back(root);
    }
}
