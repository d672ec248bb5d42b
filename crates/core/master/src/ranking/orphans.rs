//! The objects whose parents are not stored. A save's blocks commit in any order, and a block that was lost may be saved again.
//!
//! Only the latest are listed. Any other is linked by the next load or save that names it with its parent.

use kvkeep_catalog::Name;
use kvkeep_protocol::{Few, KeyDigest, KeyedHash, KeyedMap};

pub(super) const MAX_PARENTS: usize = 16_384;
/// For one parent, so 16 MB at most in all.
const MAX_CHILDREN: usize = 64;

pub(super) struct Orphans {
    /// The count of additions at the latest, and the children's keys, oldest first.
    by_parent: KeyedMap<Name, (usize, Few<KeyDigest>)>,
    additions: usize,
}

impl Orphans {
    pub fn new(seed: u64) -> Self {
        Self { by_parent: KeyedHash::map(seed), additions: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.by_parent.is_empty()
    }

    pub fn add(&mut self, parent: Name, child: KeyDigest) {
        if self.by_parent.len() >= MAX_PARENTS {
            self.by_parent.retain(|_, (added, _)| *added + MAX_PARENTS / 2 > self.additions);
        }
        self.additions += 1;
        let (added, children) = self.by_parent.entry(parent).or_default();
        *added = self.additions;
        children.retain(|it| *it != child);
        if children.len() == MAX_CHILDREN {
            children.remove(0);
        }
        children.push(child);
    }

    /// Some of them may have gone since.
    pub fn take(&mut self, parent: Name) -> Few<KeyDigest> {
        self.by_parent.remove(&parent).unwrap_or_default().1
    }

    pub fn newest(&self, parent: Name) -> Option<KeyDigest> {
        self.by_parent.get(&parent)?.1.last().copied()
    }
}
