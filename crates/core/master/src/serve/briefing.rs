//! What the primary tells the standbys beside the log, so that they answer lookups as it would: which disks are open or
//! silent, and which keys have a put under way.
//!
//! A briefing may be lost or late. That can only hide a record for a moment, since a standby takes a mount for
//! quarantined until it hears otherwise, and only the log can end a mount or an epoch. A standby that lags gets none,
//! and answers no lookup until it has caught up and been briefed again.

use std::{sync::Arc, time::Duration};

use kvkeep_catalog::Catalog;
use kvkeep_namespace::{Directory, DirectoryCopy, Listing};
use kvkeep_protocol::{KeyDigest, NamespaceId, TenantId, Time, wire::Wire};

use crate::serve::saving::{Saving, SavingChanges};

/// A briefing lists every disk this often, for a standby that has just started or has missed one. Others list changes.
const WHOLE_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, Wire)]
pub struct Briefing {
    /// Of the primary's promotion.
    nonce: u64,
    number: u64,
    is_whole: bool,
    disks: Vec<Listing>,
    saving: SavingChanges,
    /// Only 0.5.0 fills or reads it.
    #[wire(added)]
    spares: Vec<Spared>,
}

#[derive(Clone, Debug, Wire)]
struct Spared {
    tenant: TenantId,
    key: KeyDigest,
    disks: Vec<NamespaceId>,
}

/// The primary's side.
#[derive(Default)]
pub(crate) struct Briefer {
    number: u64,
    directory: Arc<Directory>,
    listed: Vec<Listing>,
    next_whole: Time,
}

impl Briefer {
    /// Whether the standbys should hear now, and not only at the next tick.
    pub fn has_news(&self, directory: &Arc<Directory>) -> bool {
        !Arc::ptr_eq(&self.directory, directory)
    }

    pub fn next(
        &mut self,
        now: Time,
        catalog: &Catalog,
        directory: Arc<Directory>,
        saving: SavingChanges,
    ) -> Option<Briefing> {
        let mut disks = Vec::new();
        if self.has_news(&directory) {
            let listed = directory.list(catalog);
            disks.extend(listed.iter().filter(|disk| self.listed.binary_search(disk).is_err()));
            self.listed = listed;
            self.directory = directory;
        }
        let is_whole = now >= self.next_whole;
        if is_whole {
            self.next_whole = now + WHOLE_EVERY;
            disks.clone_from(&self.listed);
        } else if disks.is_empty() && saving.is_empty() {
            return None;
        }
        self.number += 1;
        Some(Briefing { nonce: catalog.mark().nonce, number: self.number, is_whole, disks, saving, spares: Vec::new() })
    }
}

/// A standby's side: the sum of one primary's briefings.
#[derive(Clone)]
pub(crate) struct Briefed {
    number: u64,
    pub directory: Arc<DirectoryCopy>,
    pub saving: Saving,
}

impl Briefing {
    pub(crate) fn add_to(self, briefed: &mut Option<Briefed>) {
        if self.is_whole && briefed.as_ref().is_none_or(|known| known.directory.nonce() != self.nonce) {
            *briefed = Some(Briefed { number: 0, directory: Arc::default(), saving: self.saving.start_copy() });
        }
        let is_of_this_primary = |known: &&mut Briefed| self.is_whole || known.directory.nonce() == self.nonce;
        let Some(known) = briefed.as_mut().filter(is_of_this_primary).filter(|known| known.number < self.number) else {
            return;
        };
        if self.is_whole {
            known.directory = Arc::new(DirectoryCopy::new(self.nonce));
        }
        if !self.disks.is_empty() {
            Arc::make_mut(&mut known.directory).update(self.disks);
        }
        // The end of some put may have been in a briefing that was lost.
        if known.number + 1 != self.number {
            known.saving = self.saving.start_copy();
        }
        known.saving.copy(&self.saving);
        known.number = self.number;
    }
}
