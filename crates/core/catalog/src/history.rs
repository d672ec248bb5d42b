//! The epochs so far, kept to tell whether a node has seen history that this log lacks.
//!
//! A recovery forgets every record, and so forgives the history that was lost before it. But masters that were absent
//! may have gone on since, with disks that it never reached. Without them, it forgives only as far as its disks had seen.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use kvkeep_protocol::{Epoch, TenantId, mount::Mark};

use crate::{Catalog, signing::Signing};

/// A disk that slept through more failovers than this is taken on trust.
const REMEMBERED_EPOCHS: usize = 1024;

/// Stands for the nonce in an epoch that a recovery began.
pub(crate) const RECOVERY: u64 = 0;

/// An epoch and its nonce, with the position of the last command before it. The position of its own first command would
/// not do: the log's own entries may stand where a lost command stood.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Start {
    pub epoch: Epoch,
    pub position: u64,
    pub nonce: u64,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct History {
    /// The oldest first.
    starts: Vec<Start>,
    /// Snapshots store it apart, since those before version 8 lack it.
    #[borsh(skip)]
    pub signing: Option<Signing>,
    /// For each recovery without some masters, the epoch and position of the last lost mark that it forgives. Snapshots
    /// store it apart, since version 9.
    #[borsh(skip)]
    pub forgiven: BTreeMap<Epoch, (Epoch, u64)>,
}

impl History {
    pub fn latest(&self) -> Start {
        self.starts.last().copied().unwrap_or_default()
    }

    pub fn starts(&self) -> &[Start] {
        &self.starts
    }

    pub fn begin(&mut self, start: Start) {
        if self.starts.len() == REMEMBERED_EPOCHS {
            self.forgiven.remove(&self.starts.remove(0).epoch);
        }
        self.starts.push(start);
    }

    /// Has the recovery that has just begun forgive no later lost marks than these.
    pub fn forgive_only(&mut self, shown: &[Mark]) {
        let last = shown.iter().filter(|&&mark| !self.is_logged(mark)).map(|mark| (mark.epoch, mark.position)).max();
        self.forgiven.insert(self.latest().epoch, last.unwrap_or_default());
    }

    pub fn cut_at(&mut self, seam: Epoch) {
        self.starts.iter_mut().filter(|start| start.epoch == seam).for_each(Start::cut);
    }

    /// Whether the log has this mark, or a recovery after it.
    pub fn contains(&self, mark: Mark) -> bool {
        self.is_logged(mark) || self.recoveries_after(mark).next().is_some()
    }

    fn recoveries_after(&self, mark: Mark) -> impl Iterator<Item = Epoch> {
        let later = self.starts.iter().rev().take_while(move |start| start.epoch > mark.epoch);
        later.filter(|start| start.nonce == RECOVERY).map(|start| start.epoch)
    }

    fn is_logged(&self, mark: Mark) -> bool {
        match self.starts.binary_search_by_key(&mark.epoch, |start| start.epoch) {
            Ok(at) => {
                self.starts[at].nonce == mark.nonce
                    && self.starts.get(at + 1).is_none_or(|next| mark.position <= next.position)
            }
            Err(at) => at == 0 && self.starts.len() == REMEMBERED_EPOCHS,
        }
    }
}

impl Catalog {
    /// Whether this mark, on a disk of this owner, is of lost history that no recovery has forgiven. Every recovery
    /// forgives the lenders, since it waits for none of them.
    pub fn has_lost(&self, mark: Mark, owner: Option<TenantId>) -> bool {
        let history = &self.history;
        let is_past = |last: &(Epoch, u64)| owner.is_none() && (mark.epoch, mark.position) > *last;
        !history.is_logged(mark)
            && !history.starts.iter().any(|start| start.is_cut() && mark.epoch <= start.epoch)
            && history.recoveries_after(mark).all(|recovery| history.forgiven.get(&recovery).is_some_and(is_past))
    }
}
