//! Hearing the witnesses. Every mount shows its disk's mark, and one that the log lacks proves lost history.
//!
//! After an election that could not rule that out, the catalog withholds the restored records. This ends the wait, once
//! every disk in the log has shown its mark or been silent for a lease. A new primary begins the roll call again.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_catalog::{Catalog, Command};
use kvkeep_protocol::{
    NamespaceId, TenantId,
    admin::Problem,
    limits::SILENT_AFTER,
    probe::{self, Guard},
};

use super::{
    ROUND,
    mounts::{self, MountRequest},
};
use crate::context::Context;

pub(super) struct RollCall {
    /// The disks that have yet to show their marks, by owner, each with what `waited` was when it last spoke.
    unheard: BTreeMap<Option<TenantId>, BTreeMap<NamespaceId, Duration>>,
    /// Leaves out the primary's own stalls, during which it could hear no one.
    waited: Duration,
}

impl RollCall {
    pub fn new(catalog: &Catalog) -> Self {
        let mut unheard: BTreeMap<_, _> =
            catalog.doubts().awaited.iter().map(|&owner| (owner, BTreeMap::new())).collect();
        for (_, namespace) in catalog.namespaces() {
            if let Some(disks) = unheard.get_mut(&namespace.mounted.owner) {
                disks.insert(namespace.mounted.id, Duration::ZERO);
            }
        }
        Self { unheard, waited: Duration::ZERO }
    }

    /// Needs no quorum check: a deposed primary, to which every later mark looks lost, can commit nothing.
    pub fn shown(&mut self, cx: &mut Context, request: &MountRequest) {
        // A mount that will be refused is no witness, for or against.
        if mounts::check(cx.catalog, request).is_err() {
            return;
        }
        let &MountRequest { owner, namespace, .. } = request;
        if request.has_seen_lost_history(cx.catalog) {
            // A tenant that the log does not know has no record to bring back.
            let matters = owner.is_none_or(|tenant| cx.catalog.tenant_number(tenant).is_some());
            let is_news = !cx.catalog.doubts().lost.contains_key(&owner);
            if matters && is_news && !probe::broken(Guard::LostHistoryLogged) {
                cx.out.propose(&Command::HistoryLost { owner, witness: namespace });
            }
        }
        if let Some(disks) = self.unheard.get_mut(&owner) {
            disks.remove(&namespace);
            self.finish(cx);
        }
    }

    /// A disk that has not heard of this primary may send it heartbeats and no mount. It is not silent.
    pub fn heard(&mut self, owner: Option<TenantId>, disk: NamespaceId) {
        if let Some(spoke) = self.unheard.get_mut(&owner).and_then(|disks| disks.get_mut(&disk)) {
            *spoke = self.waited;
        }
    }

    /// `gap` is the time since the last round.
    pub fn review(&mut self, cx: &mut Context, gap: Duration) {
        self.waited += gap.min(2 * ROUND);
        self.finish(cx);
    }

    fn finish(&mut self, cx: &mut Context) {
        let lease = cx.config.lease;
        let is_silent = |spoke: &Duration| self.waited - *spoke > lease;
        for (owner, silent) in self.unheard.extract_if(.., |_, disks| disks.values().all(is_silent)) {
            if !silent.is_empty() {
                probe::reached("master: a roll call ended without some disks");
                tracing::warn!(
                    disks = silent.len(),
                    "serving restored records, though some disks have not shown their marks"
                );
            }
            cx.out.propose(&Command::MarksShown { owner });
        }
    }

    pub fn problems(&self, problems: &mut Vec<Problem>) {
        if self.waited <= SILENT_AFTER {
            return;
        }
        for disks in self.unheard.values() {
            let Some(first) = disks.keys().next() else { continue };
            let message = format!(
                "The masters have restarted, and withhold earlier objects until {} disks, such as {first}, show that no history was lost or have been silent for a lease.",
                disks.len()
            );
            problems.push(Problem::new("history_unconfirmed", first, message));
        }
    }
}
