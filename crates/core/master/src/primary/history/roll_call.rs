//! Hearing the witnesses. Every mount shows its disk's mark, and one that the log lacks proves lost history.
//!
//! After an election that could not rule that out, the catalog withholds the restored records. Only the marks of a
//! majority of the witnesses end that, and silence never does. The other disks get a lease to speak, in case some witness has
//! gone back in time too. A new primary begins the roll call again.
//!
//! An operator may drop the hidden records. One may vouch for them only in folders of 0.3.0 or earlier, which name no witnesses.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_catalog::{Call, CallOutcome, CallState, Catalog, Command, Mounted, WitnessCommand};
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{
    NamespaceId, TenantId,
    admin::{Choice, MAKE_A_NEW_CLUSTER, Problem},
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

const STILL_LISTENING: &str = "the masters are still hearing the disks: try again in a lease";

pub(crate) struct RollCall {
    calls: Vec<Calling>,
    /// Leaves out the primary's own stalls, during which it could hear no one.
    waited: Duration,
    /// The disks that have asked to mount, and may not yet. Their heartbeats hold no call open.
    put_off: BTreeSet<NamespaceId>,
}

struct Calling {
    call: Call,
    /// The disks that have yet to show their marks, each with what `waited` was when it last spoke.
    unheard: BTreeMap<NamespaceId, Duration>,
}

/// Whether the witnesses that are left could end the call, if `without` were forgotten too.
fn can_be_heard(catalog: &Catalog, call: &Call, without: Option<NamespaceId>) -> bool {
    call.is_heard(|disk| Some(disk) != without && catalog.kept_disk(disk).is_some())
}

/// A tenant could lend a disk with a forgotten witness's id.
fn may_speak(call: &Call, disk: NamespaceId, owner: Option<TenantId>) -> bool {
    owner.is_none() || !call.names(disk)
}

impl Calling {
    fn new(catalog: &Catalog, call: &Call) -> Self {
        // With no witnesses, any disk's mark may be all that shows an operator to be wrong.
        let may_know = |disk: &&Mounted| call.panels.is_empty() || disk.owner.is_none() && !disk.is_dormant();
        let others = catalog.namespaces().map(|(_, it)| &it.mounted).filter(may_know).map(|disk| disk.id);
        Self { call: call.clone(), unheard: call.witnesses().chain(others).map(|it| (it, Duration::ZERO)).collect() }
    }

    fn is_listening(&self, waited: Duration, lease: Duration) -> bool {
        self.unheard.values().any(|&spoke| waited - spoke <= lease)
    }

    fn command(&self, outcome: CallOutcome) -> Command {
        Command::Witness(WitnessCommand::Called { through: self.call.through, outcome })
    }

    /// Returns whether the call has ended.
    fn finish(&mut self, cx: &mut Context, waited: Duration) -> bool {
        if self.is_listening(waited, cx.config.lease) || self.call.state == CallState::Abandoned {
            return false;
        }
        let is_heard = self.call.is_heard(|disk| !self.unheard.contains_key(&disk))
            || probe::broken(Guard::MajorityHeard)
            || probe::broken(Guard::OperatorVouches) && !can_be_heard(cx.catalog, &self.call, None);
        if is_heard {
            if !self.unheard.is_empty() {
                probe::reached("master: a roll call ended without some disks");
            }
            cx.out.propose(&self.command(CallOutcome::Heard));
            return true;
        }
        if cx.catalog.holders_in(&self.call).next().is_none() {
            cx.out.propose(&self.command(CallOutcome::Emptied));
            return true;
        }
        if self.call.state == CallState::Listening {
            probe::reached("master: a roll call stalled");
            tracing::warn!(disks = self.unheard.len(), "hiding restored records until more witnesses show their marks");
            self.call.state = CallState::Stalled;
            cx.out.propose(&self.command(CallOutcome::Stalled));
        }
        false
    }
}

impl RollCall {
    pub fn new(catalog: &Catalog) -> Self {
        let upgrade = catalog.upgrade();
        let calls =
            if let Some(WitnessCommand::Upgrade { calls, .. }) = &upgrade { calls } else { &catalog.doubts().calls };
        let calls = calls.iter().map(|call| Calling::new(catalog, call)).collect();
        Self { calls, waited: Duration::ZERO, put_off: BTreeSet::new() }
    }

    pub fn is_over(&self) -> bool {
        self.calls.is_empty()
    }

    pub fn put_off(&mut self, disk: NamespaceId) {
        if self.calls.iter().any(|calling| calling.unheard.contains_key(&disk)) {
            self.heard(None, disk);
            self.put_off.insert(disk);
        }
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
        self.strike_off(cx, |call, disk| disk == namespace && may_speak(call, disk, owner));
    }

    /// A mark that proves no loss counts only once its mount has been accepted. Until then it may be a copy's.
    pub fn note_mounts(&mut self, cx: &mut Context, namespaces: &Namespaces) {
        let catalog = cx.catalog;
        self.strike_off(cx, |call, disk| {
            let linked = catalog.namespace_number(disk).filter(|&it| namespaces[it].link.is_some());
            linked.is_some_and(|it| may_speak(call, disk, catalog.namespace(it).mounted.owner))
        });
    }

    fn strike_off(&mut self, cx: &mut Context, is_heard: impl Fn(&Call, NamespaceId) -> bool) {
        self.calls.retain_mut(|calling| {
            let before = calling.unheard.len();
            calling.unheard.retain(|&disk, _| !is_heard(&calling.call, disk));
            calling.unheard.len() == before || !calling.finish(cx, self.waited)
        });
    }

    /// A disk that has not heard of this primary may send it heartbeats and no mount. It is not silent.
    pub fn heard(&mut self, owner: Option<TenantId>, disk: NamespaceId) {
        for calling in self.calls.iter_mut().filter(|_| owner.is_none() && !self.put_off.contains(&disk)) {
            calling.unheard.entry(disk).and_modify(|spoke| *spoke = self.waited);
        }
    }

    /// `gap` is the time since the last round.
    pub fn review(&mut self, cx: &mut Context, sweeps: &mut Sweeps, gap: Duration) {
        self.waited += gap.min(2 * ROUND);
        // The records stay hidden until the last of them has gone.
        for calling in self.calls.extract_if(.., |calling| calling.call.state == CallState::Abandoned) {
            probe::reached("master: a roll call was abandoned");
            tracing::warn!("dropping the records that a roll call hides, on an operator's order");
            let (disks, emptied) = (cx.catalog.namespaces(), calling.command(CallOutcome::Emptied));
            sweeps.drop_restored(disks.map(|(_, it)| it.mounted.id), calling.call.last_generation(), emptied);
        }
        self.calls.retain_mut(|calling| !calling.finish(cx, self.waited));
    }

    /// Call before a disk is forgotten, and don't forget it if this gives a reason.
    pub fn forgetting(&mut self, cx: &mut Context, disk: NamespaceId, drops_hidden: bool) -> Result<(), String> {
        let catalog = cx.catalog;
        let needs_it = |call: &Call| {
            call.names(disk)
                && call.state != CallState::Abandoned
                && !can_be_heard(catalog, call, Some(disk))
                && catalog.holders_in(call).any(|holder| holder.id != disk)
        };
        if drops_hidden {
            self.abandon(cx, needs_it);
        } else if self.calls.iter().any(|calling| needs_it(&calling.call)) {
            return Err(format!(
                "other disks' objects are hidden until {disk} is heard. Start it, or add --drop-hidden to drop them"
            ));
        }
        Ok(())
    }

    fn abandon(&mut self, cx: &mut Context, is_meant: impl Fn(&Call) -> bool) {
        for calling in self.calls.iter_mut().filter(|it| it.call.state != CallState::Abandoned && is_meant(&it.call)) {
            calling.call.state = CallState::Abandoned;
            cx.out.propose(&calling.command(CallOutcome::Abandoned));
        }
    }

    /// An operator's answer to every call. It must wait while disks still have their lease to say otherwise.
    pub fn resume(&mut self, cx: &mut Context, choice: Choice) -> Result<(), &'static str> {
        let (waited, lease) = (self.waited, cx.config.lease);
        // A call that ended by itself meanwhile would serve what is to be dropped.
        let is_urgent = choice == Choice::DropHidden && self.calls.iter().any(|it| it.call.is_heard(|_| true));
        if !is_urgent && self.calls.iter().any(|calling| calling.is_listening(waited, lease)) {
            return Err(STILL_LISTENING);
        }
        if choice == Choice::DropHidden {
            self.abandon(cx, |_| true);
        }
        for calling in self.calls.extract_if(.., |it| it.call.state != CallState::Abandoned) {
            tracing::warn!("serving restored records, on an operator's word that the masters have lost no history");
            cx.out.propose(&calling.command(CallOutcome::Vouched));
        }
        Ok(())
    }

    pub fn problems(&self, catalog: &Catalog, problems: &mut Vec<Problem>) {
        let is_restarted = catalog.doubts().unwitnessed_doubt.is_some();
        let last_resort = if is_restarted { MAKE_A_NEW_CLUSTER } else { "`kvkeep forget` them with --drop-hidden" };
        let mut is_hopeless = false;
        for Calling { call, unheard } in &self.calls {
            let message = match call.state {
                CallState::Abandoned => continue,
                _ if !can_be_heard(catalog, call, None) => {
                    is_hopeless = true;
                    continue;
                }
                CallState::Stalled => format!(
                    "The masters have restarted, and hide earlier objects until more witnesses show that no history was lost. Start {}. If they are gone for good, {last_resort}.",
                    list(catalog, unheard.keys().copied().filter(|&disk| call.names(disk)))
                ),
                CallState::Listening if self.waited <= SILENT_AFTER => continue,
                CallState::Listening => format!(
                    "The masters have restarted, and withhold earlier objects while they wait for {} disks to show that no history was lost.",
                    unheard.len()
                ),
            };
            problems.extend(unheard.keys().next().map(|first| Problem::new("history_unconfirmed", first, message)));
        }
        // `resume` decides for every call, so it would drop objects that a witness is about to vouch for.
        if self.calls.iter().any(|it| it.call.state == CallState::Listening && can_be_heard(catalog, &it.call, None)) {
            return;
        }
        let message = if catalog.predates_witnesses()
            && (is_hopeless || is_restarted || catalog.doubts().awaits_operator)
        {
            "The masters' folders are from 0.3.0 or earlier, and name too few witnesses to show that no history was lost. So earlier objects are hidden. Run `kvkeep resume`: `--masters-are-current` keeps them, if no folder is from a backup or was damaged. `--drop-hidden` drops them."
        } else if is_hopeless && !is_restarted {
            "Earlier objects are hidden, and the witnesses that could vouch for them have been forgotten. Run `kvkeep resume --drop-hidden` to drop them."
        } else {
            return;
        };
        problems.push(Problem::new("history_unconfirmed", "masters", message));
    }
}
