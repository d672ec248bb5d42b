//! Hearing the witnesses. Every mount shows its disk's mark, and one that the log lacks proves lost history.
//!
//! After an election that could not rule that out, the catalog withholds the restored records. Only the marks of a
//! majority of the witnesses end that, or an operator's [`Choice`], and silence never does. The other disks get a lease to
//! speak, in case some witness has gone back in time too. A new primary begins the roll call again.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kvkeep_catalog::{Call, CallOutcome, CallState, Catalog, Command, Mounted, WitnessCommand};
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{
    NamespaceId, TenantId,
    admin::{AdminReply, Choice, Problem},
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
const CHOICES: &str = "`--masters-are-current` keeps them, if no master's folder is from a backup or was damaged. `--drop-hidden` drops them";

const ONLY_DROP: &str = "`--drop-hidden` drops them. Only the witnesses can keep them, since the masters were recovered or their folders are copies";

pub(crate) struct RollCall {
    calls: Vec<Calling>,
    /// Leaves out the primary's own stalls, during which it could hear no one.
    waited: Duration,
    /// The disks that have asked to mount, and may not yet. Their heartbeats hold no call open.
    put_off: BTreeSet<NamespaceId>,
    /// The witnesses of which a copy has asked to mount, and has shown no lost history.
    copied: BTreeSet<NamespaceId>,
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
        Self { calls, waited: Duration::ZERO, put_off: BTreeSet::new(), copied: BTreeSet::new() }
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
        if mounts::check(cx.catalog, request).is_err() {
            return;
        }
        if !request.has_seen_lost_history(cx.catalog) {
            let former = request.mount.newest.former;
            if request.owner.is_none() && self.calls.iter().any(|it| it.call.names(former)) {
                self.copied.insert(former);
            }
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
    pub fn forgetting(&mut self, cx: &mut Context, disk: NamespaceId, choice: Option<Choice>) -> Result<(), String> {
        let catalog = cx.catalog;
        let needs_it = |call: &Call| {
            call.names(disk)
                && call.state != CallState::Abandoned
                && !can_be_heard(catalog, call, Some(disk))
                && catalog.holders_in(call).any(|holder| holder.id != disk)
        };
        match choice {
            // The next primary would wait for the disk even if this one has heard it.
            Some(Choice::MastersAreCurrent) => self.decide(cx, Choice::MastersAreCurrent, |call| call.names(disk)),
            Some(Choice::DropHidden) => self.decide(cx, Choice::DropHidden, needs_it),
            None if !self.calls.iter().any(|calling| needs_it(&calling.call)) => Ok(()),
            None => Err(format!(
                "other disks' objects are hidden until {disk} is heard. Start it, or choose: {}",
                self.choices(catalog)
            )),
        }
    }

    /// No operator can know that a recovered or copied log is current, unless its witnesses were moved with it.
    fn refusal_to_vouch(&self, catalog: &Catalog) -> Option<String> {
        let has_moved = |Calling { call, unheard }: &Calling| {
            call.panels.iter().all(|panel| panel.is_heard(|it| !unheard.contains_key(&it) || self.copied.contains(&it)))
        };
        let mut open = self.calls.iter().filter(|it| it.call.state != CallState::Abandoned);
        (catalog.follows_a_note() && !open.all(has_moved))
            .then(|| format!("objects are hidden until more witnesses are heard. Start those, or else {ONLY_DROP}"))
    }

    fn choices(&self, catalog: &Catalog) -> &'static str {
        if self.refusal_to_vouch(catalog).is_some() { ONLY_DROP } else { CHOICES }
    }

    /// Ends the calls as an operator says. Vouching is refused while disks still have their lease to say otherwise.
    fn decide(&mut self, cx: &mut Context, choice: Choice, is_meant: impl Fn(&Call) -> bool) -> Result<(), String> {
        let (waited, lease) = (self.waited, cx.config.lease);
        let is_meant = |calling: &Calling| is_meant(&calling.call) && calling.call.state != CallState::Abandoned;
        if choice == Choice::DropHidden {
            for calling in self.calls.iter_mut().filter(|calling| is_meant(calling)) {
                calling.call.state = CallState::Abandoned;
                cx.out.propose(&calling.command(CallOutcome::Abandoned));
            }
        } else if self.calls.iter().any(|calling| is_meant(calling) && calling.is_listening(waited, lease)) {
            return Err(STILL_LISTENING.into());
        } else if let Some(refusal) = self.refusal_to_vouch(cx.catalog).filter(|_| self.calls.iter().any(is_meant)) {
            return Err(refusal);
        } else {
            for calling in self.calls.extract_if(.., |calling| is_meant(calling)) {
                tracing::warn!("serving restored records, on an operator's word that the masters have lost no history");
                cx.out.propose(&calling.command(CallOutcome::Vouched));
            }
        }
        Ok(())
    }

    /// An operator's answer to the whole of `history_unconfirmed`.
    pub fn resume(&mut self, cx: &mut Context, choice: Choice) -> Result<(), AdminReply> {
        let (waited, lease) = (self.waited, cx.config.lease);
        // A call that ended by itself meanwhile would serve what is to be dropped.
        let is_urgent = choice == Choice::DropHidden && self.calls.iter().any(|it| it.call.is_heard(|_| true));
        if !is_urgent && self.calls.iter().any(|calling| calling.is_listening(waited, lease)) {
            return Err(AdminReply::Busy(STILL_LISTENING.into()));
        }
        self.decide(cx, choice, |_| true).map_err(AdminReply::Refused)
    }

    pub fn problems(&self, catalog: &Catalog, problems: &mut Vec<Problem>) {
        let choices = self.choices(catalog);
        let no_witnesses = format!(
            "The masters have restarted, and too few witnesses are named in their folders to show that no history was lost. So earlier objects are hidden. Put back the current folders, or run `kvkeep resume`: {choices}."
        );
        let mut needs_operator = catalog.doubts().awaits_operator;
        for Calling { call, unheard } in &self.calls {
            let message = match call.state {
                CallState::Abandoned => continue,
                _ if !can_be_heard(catalog, call, None) => {
                    needs_operator = true;
                    continue;
                }
                CallState::Stalled => format!(
                    "The masters have restarted, and hide earlier objects until more witnesses show that no history was lost. Start {}. If they are gone for good, `kvkeep forget` them, and choose for the objects: {choices}.",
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
        let may_yet_end = |it: &Calling| it.call.state == CallState::Listening && can_be_heard(catalog, &it.call, None);
        needs_operator &= !self.calls.iter().any(may_yet_end);
        problems.extend(needs_operator.then(|| Problem::new("history_unconfirmed", "masters", no_witnesses)));
    }
}
