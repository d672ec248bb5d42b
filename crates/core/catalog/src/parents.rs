//! Which block each object follows in its chain. Eviction builds its tree from that.
//!
//! A save names its parent in the log, and snapshots hold it from [`Parent::VERSION`] on. A record from an earlier snapshot learns it
//! from the first logged read of its chain.
//!
//! Invariant: no command's outcome depends on a parent. Masters that loaded different snapshots know different ones, and must not diverge.

use kvkeep_protocol::{KeyDigest, TenantId};

use crate::{Catalog, Change, Name, Record};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Parent {
    /// The record comes from a snapshot that held no parents.
    #[default]
    Unknown,
    /// It begins a chain, or was saved alone.
    Head,
    /// A [`KeyDigest`], without the alignment that would add eight bytes to a record.
    Block([u8; 16]),
}

impl Parent {
    /// The first version of snapshots that holds them.
    pub const VERSION: u8 = 12;

    pub fn named(key: Option<KeyDigest>) -> Self {
        key.map_or(Self::Head, |key| Self::Block(key.0))
    }
}

impl Catalog {
    /// The [parent](Record::parent) of this record's object. Another copy may know it, if only that one was stored at the later version.
    pub fn parent_of(&self, record: &Record) -> Option<KeyDigest> {
        match record.parent {
            Parent::Unknown => self.copies_in(record.tenant, record.key).find_map(|slot| self.record(slot).parent()),
            _ => record.parent(),
        }
    }

    /// `chain` has a key of each of some consecutive objects.
    pub(crate) fn learn_parents(&mut self, tenant: TenantId, chain: &[KeyDigest], changes: &mut Vec<Change>) {
        if !self.has_loaded_unknown_parents {
            return;
        }
        let held = self.find_all(chain.iter().map(|&key| Name { tenant, key }));
        for at in 1..chain.len() {
            let (copies, before) = (held.copies(at), held.copies(at - 1));
            let is_unknown = copies.iter().all(|&slot| self.record(slot).parent == Parent::Unknown);
            if let (Some(&child), Some(&parent)) = (copies.first(), before.first())
                && is_unknown
                && !copies.contains(&parent)
            {
                copies.iter().for_each(|&slot| self.pages.set_parent(slot, Parent::Block(chain[at - 1].0)));
                changes.push(Change::ParentLearned { parent, child });
            }
        }
    }
}
