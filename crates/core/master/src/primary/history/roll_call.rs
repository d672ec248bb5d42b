//! Hearing the witnesses. Every mount shows its disk's mark, and one that the log lacks proves lost history.
//!
//! After an election that could not rule that out, the catalog withholds the restored records. Only the marks of a
//! majority of the witnesses end that, and silence never does. The other disks get a lease to speak, in case some witness
//! has gone back in time too. A new primary begins the roll call again.

use std::{collections::BTreeMap, mem, time::Duration};

use kvkeep_catalog::{Call, CallOutcome, Catalog, Command, Panel, WitnessCommand};
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{
    NamespaceId, TenantId,
    admin::Problem,
    limits::SILENT_AFTER,
    probe::{self, Guard},
};

use super::seating::list;
use crate::{
    context::Context,
    primary::{
        ROUND,
        disks::mounts::{self, MountRequest},
        sweeps::Sweeps,
    },
};

pub(crate) struct RollCall {
    calls: Vec<Calling>,
    /// Leaves out the primary's own stalls, during which it could hear no one.
    waited: Duration,
}

struct Calling {
    call: Call,
    /// The disks that have yet to show their marks, each with what `waited` was when it last spoke.
    unheard: BTreeMap<NamespaceId, Duration>,
}

impl Calling {
    fn new(catalog: &Catalog, call: &Call) -> Self {
        let disks = catalog.namespaces().map(|(_, namespace)| &namespace.mounted);
        let others = disks.filter(|disk| disk.owner == call.owner && (!disk.is_dormant() || call.panels.is_empty()));
        let witnesses = call.panels.iter().flat_map(|panel| &panel.0).copied().filter(|&it| it != Panel::BLANK);
        let unheard = witnesses.chain(others.map(|disk| disk.id)).map(|disk| (disk, Duration::ZERO));
        Self { call: call.clone(), unheard: unheard.collect() }
    }

    /// Whether enough witnesses have been heard, or else are among those that `may_come`.
    fn has_majorities(&self, may_come: impl Fn(NamespaceId) -> bool) -> bool {
        let counts = |disk| !self.unheard.contains_key(&disk) || may_come(disk);
        self.call.has_majorities(counts) || probe::broken(Guard::MajorityHeard)
    }

    fn is_listening(&self, waited: Duration, lease: Duration) -> bool {
        self.unheard.values().any(|&spoke| waited - spoke <= lease)
    }

    fn command(&self, outcome: CallOutcome) -> Command {
        Command::Witness(WitnessCommand::Called { owner: self.call.owner, through: self.call.through, outcome })
    }

    fn stall(&mut self, cx: &mut Context) {
        if !mem::replace(&mut self.call.is_stalled, true) {
            probe::reached("master: a roll call stalled");
            tracing::warn!(disks = self.unheard.len(), "hiding restored records until more witnesses show their marks");
            cx.out.propose(&self.command(CallOutcome::Stalled));
        }
    }

    /// Returns whether the call has ended.
    fn finish(&mut self, cx: &mut Context, waited: Duration) -> bool {
        if self.is_listening(waited, cx.config.lease) {
            return false;
        }
        let is_heard = self.has_majorities(|_| false);
        if is_heard {
            if !self.unheard.is_empty() {
                probe::reached("master: a roll call ended without some disks");
            }
            cx.out.propose(&self.command(CallOutcome::Heard));
        } else {
            self.stall(cx);
        }
        is_heard
    }

    /// The records stay hidden until the last of them has gone.
    fn abandon(&mut self, cx: &mut Context, sweeps: &mut Sweeps) {
        self.stall(cx);
        probe::reached("master: a roll call was abandoned");
        tracing::warn!("dropping restored records, since the witnesses that could vouch for them have been forgotten");
        let disks = cx.catalog.namespaces().map(|(_, namespace)| &namespace.mounted);
        let covered = disks.filter(|disk| self.call.covers(disk.owner)).map(|disk| disk.id);
        sweeps.drop_restored(covered, self.call.last_generation(), self.command(CallOutcome::Emptied));
    }
}

impl RollCall {
    pub fn new(catalog: &Catalog) -> Self {
        let calls = catalog.doubts().calls.iter().map(|call| Calling::new(catalog, call));
        Self { calls: calls.collect(), waited: Duration::ZERO }
    }

    /// Needs no quorum check: a deposed primary, to which every later mark looks lost, can commit nothing.
    pub fn shown(&mut self, cx: &mut Context, request: &MountRequest) {
        if mounts::check(cx.catalog, request).is_err() || !request.has_seen_lost_history(cx.catalog) {
            return;
        }
        let &MountRequest { owner, namespace, .. } = request;
        // A tenant that the log does not know has no record to bring back.
        let matters = owner.is_none_or(|tenant| cx.catalog.tenant_number(tenant).is_some());
        let is_news = !cx.catalog.doubts().lost.contains_key(&owner);
        if matters && is_news && !probe::broken(Guard::LostHistoryLogged) {
            cx.out.propose(&Command::Witness(WitnessCommand::HistoryLost { owner, witness: namespace }));
        }
        self.strike_off(cx, |disk_owner, disk| (disk_owner, disk) == (owner, namespace));
    }

    /// A mark that proves no loss counts only once its mount has been accepted. Until then it may be a copy's.
    pub fn note_mounts(&mut self, cx: &mut Context, namespaces: &Namespaces) {
        let catalog = cx.catalog;
        // Such a call hides nothing, and would hold the tenant's next lenders to a majority for ever.
        for calling in self.calls.extract_if(.., |calling| catalog.is_idle(calling.call.owner)) {
            cx.out.propose(&calling.command(CallOutcome::Emptied));
        }
        self.strike_off(cx, |owner, disk| {
            let number = catalog.namespace_number(disk);
            number.is_some_and(|it| namespaces[it].link.is_some() && catalog.namespace(it).mounted.owner == owner)
        });
    }

    fn strike_off(&mut self, cx: &mut Context, is_heard: impl Fn(Option<TenantId>, NamespaceId) -> bool) {
        self.calls.retain_mut(|calling| {
            let before = calling.unheard.len();
            calling.unheard.retain(|&disk, _| !is_heard(calling.call.owner, disk));
            calling.unheard.len() == before || !calling.finish(cx, self.waited)
        });
    }

    /// On an operator's word that no history was lost, ends the calls that name this disk: the next primary would wait
    /// for it even if this one has heard it. Does nothing, and returns false, while one of them still gives other disks
    /// their lease to say otherwise.
    pub fn waive(&mut self, cx: &mut Context, disk: NamespaceId) -> bool {
        let (waited, lease) = (self.waited, cx.config.lease);
        if self.calls.iter().any(|calling| calling.call.names(disk) && calling.is_listening(waited, lease)) {
            return false;
        }
        for calling in self.calls.extract_if(.., |calling| calling.call.names(disk)) {
            tracing::warn!("serving restored records, on an operator's word that the masters have lost no history");
            cx.out.propose(&calling.command(CallOutcome::Waived));
        }
        true
    }

    /// A disk that has not heard of this primary may send it heartbeats and no mount. It is not silent.
    pub fn heard(&mut self, owner: Option<TenantId>, disk: NamespaceId) {
        for calling in self.calls.iter_mut().filter(|calling| calling.call.owner == owner) {
            calling.unheard.entry(disk).and_modify(|spoke| *spoke = self.waited);
        }
    }

    /// `gap` is the time since the last round.
    pub fn review(&mut self, cx: &mut Context, sweeps: &mut Sweeps, gap: Duration) {
        self.waited += gap.min(2 * ROUND);
        self.calls.retain_mut(|calling| {
            if calling.has_majorities(|disk| cx.catalog.kept_disk(disk).is_some()) {
                return !calling.finish(cx, self.waited);
            }
            calling.abandon(cx, sweeps);
            false
        });
    }

    pub fn problems(&self, catalog: &Catalog, problems: &mut Vec<Problem>) {
        for Calling { call, unheard } in self.calls.iter().filter(|it| self.waited > SILENT_AFTER || it.call.is_stalled)
        {
            let Some(first) = unheard.keys().find(|&&seat| !Panel::is_vacant(seat)) else { continue };
            let message = if call.is_stalled {
                format!(
                    "The masters have restarted, and hide earlier objects until more witnesses show that no history was lost. Start {}. If they are gone for good, `kvkeep forget` them, which drops those objects. If no master's folder has been restored or damaged, `--masters-are-current` keeps them.",
                    list(catalog, unheard.keys().copied().filter(|&disk| call.names(disk)))
                )
            } else {
                format!(
                    "The masters have restarted, and withhold earlier objects while they wait for {} disks, such as {first}, to show that no history was lost.",
                    unheard.len()
                )
            };
            problems.push(Problem::new("history_unconfirmed", first, message));
        }
    }
}
