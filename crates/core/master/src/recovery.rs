//! `kvkeep recover`: going on without some masters, or after lost history.
//!
//! **A recovery first stores a higher number on a majority of the witnesses, and a master that finds a higher number on a
//! node's disk stands down.** A removal needs half of the witnesses, so the absent masters can confirm none from then on,
//! and the roll call that follows hears of every one that they did confirm. Where no such majority can be had, or lost
//! history has changed the witnesses, the only way on is a new, empty cluster with a new id. No clock has a say in that.
//! Gets and puts of new keys need no witness, so the recovery also waits until the absent masters' tenure has lapsed.
//!
//! Whatever ends an alarm first moves the epoch past the lost ones, so that the marks which raised it never count again.

use std::{collections::BTreeSet, mem, ops::RangeInclusive, time::Duration};

use kvkeep_catalog::{Catalog, Command, Mounted, TermCommand, WitnessCommand};
use kvkeep_consensus::{Bytes, Consensus, Keeps, Order, Refused};
use kvkeep_protocol::{
    ConnectionId, Epoch, Level, NamespaceId, Principal, TenantId, Time,
    admin::{AdminReply, AdminRequest},
    mount::{Mark, NodeMessage, NodeOrder, Recovery, TENURE_PINGS},
    probe::{self, Guard},
};
use rand::Rng;

use crate::{
    Effect, Master, ToPeer,
    context::Caller,
    departures::{departed, location},
    deputies,
    near_disks::{is_signed, may_be_genuine, sign},
    primary::RECOVERY_WAIT,
    requests::reply_to_begun,
    role::Role,
    unstamped::{is_copy, was_stamped},
};

/// Even where no signature can be checked, a disk must not use up the numbers.
const MAX_RECOVERIES_AHEAD: u32 = 1 << 16;
/// More failovers than a lost stretch of history is likely to hold.
const PURGE_LEAP: u32 = 1024;
/// Longer than a command that is still running takes to carry its recovery out.
const ABANDONED_AFTER: Duration = Duration::from_secs(5);
const BEYOND_PURGE: &str = "a lent disk has seen lost history, and no majority of the witnesses is within reach";
const BEYOND_PROOF: &str =
    "most masters' folders are restored, empty or damaged, and no majority of the witnesses is within reach";

fn entry(commands: impl IntoIterator<Item = Command>) -> Bytes {
    let mut bytes = Vec::new();
    commands.into_iter().for_each(|command| command.append_to(&mut bytes));
    bytes.into()
}

/// The catalog empties itself at any gap in the numbers, so each is named.
fn lossless(numbers: RangeInclusive<u32>) -> impl Iterator<Item = Command> {
    let forced = |times: u32| TermCommand::Forced { times, at_start: times.saturating_sub(1), without_loss: true };
    numbers.map(forced).map(Command::Term)
}

/// Adds what a leader logs with its election itself.
pub(crate) fn with_opening_entries(config: kvkeep_consensus::Config) -> kvkeep_consensus::Config {
    kvkeep_consensus::Config {
        doubt: Some(|is_copied| entry([Command::Witness(WitnessCommand::Doubt { is_copied })])),
        lossless: Some(|numbers| entry(lossless(numbers))),
        ..config
    }
}

/// Whether the disks that count are a majority of the witnesses. `None` if the log names none.
fn are_most_witnesses(catalog: &Catalog, counts: impl Fn(NamespaceId) -> bool) -> Option<bool> {
    let doubts = catalog.doubts();
    doubts.names_witnesses().then(|| doubts.panels().all(|panel| panel.is_heard(&counts)))
}

impl Master {
    fn lost_epoch(&mut self, now: Time) -> Option<Epoch> {
        self.as_primary(now, |primary, cx| primary.lost_epoch(cx.catalog)).flatten()
    }

    /// What each promotion logs first. It empties the cache if a recovery has come since the last.
    pub(crate) fn count_of_recoveries(&self) -> TermCommand {
        let (times, at_start) = (self.consensus.forced_recoveries(), self.forced_at_start);
        if self.consensus.reaches_every_member() || times == self.catalog().times_forced().unwrap_or(0) {
            return TermCommand::Forced { times, at_start, without_loss: false };
        }
        let shown = self.near_disks.shown_to(self.consensus.latest_recovery_in_reach());
        TermCommand::ForcedApart { times, at_start, shown }
    }

    /// What a promotion logs before its own epoch, after a recovery or on copied folders.
    pub(crate) fn note_for_next_epoch(&self) -> Option<TermCommand> {
        let catalog = self.catalog();
        let is_recovery = self.consensus.forced_recoveries() > catalog.times_forced().unwrap_or(0);
        let note = (is_recovery || self.aftermath.needs_note(&catalog)).then(|| self.aftermath.note(&catalog))?;
        // An absent master could run on, with clones of the witnesses or with others in their seats.
        let is_seam =
            self.aftermath.is_fresh && catalog.level() >= Level::SPARES && self.consensus.reaches_every_member();
        Some(if is_seam { note.into_seam() } else { note })
    }

    fn force_recovery(&mut self, order: Order) -> Result<(), Refused> {
        let marks = self.near_disks.marks();
        for to in self.consensus.peers() {
            self.out.effects.push(Effect::SendToPeer { to, message: ToPeer::Shown(order.recovery, marks.clone()) });
        }
        self.near_disks.note_order(order.recovery, marks.clone());
        // Only this process knows the marks, so they are logged with the election. A promotion may come after a restart.
        let (times, at_start) = (order.recovery.number, 0);
        // A new cluster takes only the disks that it has moved, and a late write may have raised their marks since.
        let on_loss = if self.consensus.reaches_every_member() || matches!(order.keeps, Keeps::Nothing { .. }) {
            TermCommand::Forced { times, at_start, without_loss: false }
        } else {
            TermCommand::ForcedApart { times, at_start, shown: marks }
        };
        self.consensus.force_recovery(order, Some(entry([Command::Term(on_loss)])))
    }

    /// Call with every message from a disk, and returns whether the primary is to see it.
    pub(crate) fn heard_disk(
        &mut self,
        now: Time,
        link: ConnectionId,
        from: &Principal,
        disk: NamespaceId,
        message: &NodeMessage,
    ) -> bool {
        let is_lent = *from != Principal::Node;
        let is_primary = matches!(self.role, Role::Primary(_));
        match *message {
            NodeMessage::Leaderless { .. } if is_lent && !self.is_lender(from, disk) => {}
            NodeMessage::Leaderless { latest, .. } | NodeMessage::Recovered { latest, .. }
                if !is_lent && self.is_false(latest) =>
            {
                self.near_disks.heard(now, link, disk, false).is_false = true;
            }
            NodeMessage::Leaderless { latest, seen, is_copy, cluster, is_unstamped } => {
                let is_copy = is_copy || is_unstamped && was_stamped(&self.catalog(), disk);
                let seen = self.countersigned(disk, seen);
                let near = self.near_disks.heard(now, link, disk, is_lent);
                (near.latest, near.seen, near.is_copy, near.cluster) = (latest, seen, is_copy, cluster);
            }
            NodeMessage::Heartbeat(..) if is_primary && !is_lent => {
                let stored = self.near_disks.heard(now, link, disk, false).stored;
                if let Some(begun) = self.unfinished_recovery().filter(|it| it.number > stored.number)
                    && self.catalog().doubts().lost.is_empty()
                {
                    self.out.order(link, disk, NodeOrder::Recover(begun));
                }
            }
            NodeMessage::Mount(ref mount) if is_primary && !is_lent => {
                let (recovery, seen) = (self.consensus.committed_recovery(), self.countersigned(disk, mount.seen));
                let is_copy = is_copy(&self.catalog(), disk, &mount.newest);
                let near = self.near_disks.heard(now, link, disk, false);
                (near.seen, near.is_copy) = (seen, is_copy);
                let (is_false, lacks_it) = (near.is_false, near.stored.number < recovery.number);
                // Once heard in the roll call, it could still witness for the absent masters. Its heartbeat draws a `Remount`.
                let must_store = lacks_it && mount.cluster.is_some() && !self.catalog().doubts().calls.is_empty();
                if is_false || must_store {
                    self.as_primary(now, |primary, _| primary.mount_put_off(disk));
                }
                if is_false {
                    return false;
                }
                if must_store {
                    self.out.order(link, disk, NodeOrder::Recover(recovery));
                    // A lost mark counts even if the disk can store nothing, and its mount is refused anyway.
                    let is_ahead = mount.seen.is_some_and(|mark| self.catalog().has_lost(mark, None));
                    return is_ahead || probe::broken(Guard::RecoveryFences);
                }
            }
            NodeMessage::Recovered { latest, is_durable, seen } if !is_lent => {
                if Some(latest) != self.begun_recovery {
                    self.stand_down_for(latest);
                }
                if is_durable && (is_primary || Some(latest) == self.begun_recovery) {
                    let seen = self.countersigned(disk, seen);
                    let near = self.near_disks.heard(now, link, disk, false);
                    (near.stored, near.seen) = (latest, seen);
                }
            }
            NodeMessage::Recovered { latest, is_durable, .. } if self.is_lender(from, disk) => {
                let is_signed = is_signed(&self.catalog(), latest);
                if latest.number > self.consensus.forced_recoveries() {
                    self.deputies.dismiss(disk);
                    // Each connection gets one try at the signature.
                    let near = self.near_disks.heard(now, link, disk, true);
                    near.is_false |= !is_signed;
                    if is_durable {
                        near.stored = latest;
                    }
                    if !near.is_false && Some(latest) != self.begun_recovery {
                        self.stand_down_for(latest);
                    }
                }
            }
            // A clone of a disk that has stored the recovery is renewing the absent masters' tenure.
            NodeMessage::Pong(ping) if TENURE_PINGS.contains(&ping) && (!is_lent || self.is_lender(from, disk)) => {
                self.fenced_at.take_if(|(recovery, _)| !is_primary && self.near_disks.has_stored(disk, *recovery));
            }
            // Any disk may come to be a witness, or be the first to meet a master that returns.
            NodeMessage::Fenced { .. } if is_primary && self.consensus.forced_recoveries() > 0 => {
                if !is_lent {
                    self.out.order(link, disk, NodeOrder::Recover(self.consensus.committed_recovery()));
                }
                self.aftermath.drain_of(disk).iter().for_each(|drain| self.out.propose(drain));
            }
            _ => {}
        }
        true
    }

    /// A recovery forgives only the marks that its log has signed.
    fn countersigned(&self, disk: NamespaceId, seen: Option<Mark>) -> Option<Mark> {
        let catalog = self.catalog();
        seen.map(|mark| if catalog.may_know_another_key(disk) { catalog.sign(mark) } else { mark })
    }

    fn is_false(&self, named: Recovery) -> bool {
        let ahead = named.number.saturating_sub(self.consensus.forced_recoveries());
        ahead > MAX_RECOVERIES_AHEAD || ahead > 0 && !may_be_genuine(&self.catalog(), named)
    }

    fn next_recovery(&mut self, above: Recovery, may_empty: bool) -> Recovery {
        let next = self.consensus.next_recovery(above, may_empty);
        sign(&self.catalog(), next)
    }

    fn is_lender(&self, from: &Principal, disk: NamespaceId) -> bool {
        self.catalog().kept_disk(disk).and_then(|it| it.owner).is_some_and(|tenant| *from == Principal::Tenant(tenant))
    }

    /// Only the number counts. A disk may keep an attempt that lost the same one.
    fn stand_down_for(&mut self, on_disk: Recovery) {
        if on_disk.number > self.consensus.forced_recoveries() && !probe::broken(Guard::StandDown) {
            probe::reached("master: found a later recovery on a disk");
            self.consensus.stand_down_for(on_disk);
        }
    }

    /// The latest that a disk holds, other than the one that is being stored.
    fn recovery_on_disks(&self) -> Recovery {
        let named = self.near_disks.of_nodes().map(|(_, near)| near.latest);
        named.filter(|&it| Some(it) != self.begun_recovery).max().unwrap_or_default()
    }

    /// The answer to `CanRecover`.
    pub(crate) fn judge_recovery(&self, nodes_lost: bool) -> AdminReply {
        let why_empty = match self.only_lenders_ahead() {
            Some(_) if self.lacks_most_witnesses() => Some(BEYOND_PURGE),
            Some(lenders) => return AdminReply::PurgeInstead(lenders),
            None => self.is_beyond_proof().then_some(BEYOND_PROOF),
        };
        match self.consensus.check_that_none_serves() {
            Ok(()) => match (self.can_recover(nodes_lost), why_empty) {
                (Err(why), _) => AdminReply::Busy(why),
                (Ok(()), None) => AdminReply::Done,
                (Ok(()), Some(why)) if nodes_lost => AdminReply::WouldEmpty(why.into()),
                (Ok(()), Some(why)) => AdminReply::Busy(why.into()),
            },
            refusal => reply_to_begun(refusal),
        }
    }

    /// Whether neither the folders nor the witnesses could show that the log is whole. Nor could an operator then, whom the
    /// roll call would ask.
    fn is_beyond_proof(&self) -> bool {
        !matches!(self.role, Role::Primary(_))
            && !self.consensus.reaches_every_commit()
            && self.lacks_most_witnesses()
            && !probe::broken(Guard::RecoveryFences)
    }

    fn lacks_most_witnesses(&self) -> bool {
        are_most_witnesses(&self.catalog(), |disk| self.near_disks.of_node(disk).is_some()) == Some(false)
    }

    /// Whether the absent masters can be kept from going on. If not, gives the reason.
    fn can_recover(&self, nodes_lost: bool) -> Result<(), String> {
        if self.consensus.reaches_every_member() {
            return Ok(());
        }
        if self.consensus.cluster().is_none() {
            return Err(
                "the masters within reach are empty, and would make a new cluster that refuses every used disk".into(),
            );
        }
        let catalog = self.catalog();
        let is_near = |disk| self.near_disks.of_node(disk).is_some();
        let disks = || catalog.namespaces().map(|(_, namespace)| &namespace.mounted);
        // A later file that is here, at the same address and path, shows that this one is not being served there.
        let is_replaced = |old: &Mounted| {
            let is_in_its_place =
                |new: &Mounted| (&new.disk.address, location(new)) == (&old.disk.address, location(old));
            disks().any(|new| new.mount > old.mount && is_in_its_place(new) && is_near(new.id))
        };
        let need_all = |why: &str, is_needed: &dyn Fn(&Mounted) -> bool| {
            let of_nodes = disks().filter(|it| it.owner.is_none() && !it.forgetting);
            let needed = Vec::from_iter(of_nodes.filter(|it| is_needed(it) && !is_replaced(it)));
            match needed.iter().filter(|disk| is_near(disk.id)).count() {
                near if near == needed.len() => Ok(()),
                near => Err(format!(
                    "{why}only {near} of the {} disks are within reach and have no other primary",
                    needed.len()
                )),
            }
        };
        let is_primary = matches!(self.role, Role::Primary(_));
        if !nodes_lost && !is_primary {
            let nodes = self.connections.iter().filter(|(_, peer)| **peer == Principal::Node);
            let led = nodes.filter(|(link, _)| !self.near_disks.all().any(|(_, near)| near.link == **link)).count();
            if led > 0 {
                return Err(format!("{led} nodes within reach may still have a primary"));
            }
        }
        if self.lacks_history(&catalog) {
            // A panel is replaced only once most of it has stored a mark of that, so one of these disks would show it.
            let mut marks = self.near_disks.of_nodes().filter_map(|(_, near)| near.seen);
            let near = self.near_disks.as_panel();
            if marks.any(|mark| catalog.has_lost_a_change_of_seats(mark, &near)) {
                return Err("history was lost in which the witnesses changed".into());
            }
            // With one disk, the absent masters could go on saving new keys, and emptying the cache would hide that.
            let departed = departed(&catalog, self.time.unix_s);
            need_all("history was lost, and ", &|disk| !departed.contains(&disk.id))?;
        } else if !nodes_lost && !self.consensus.reaches_a_majority() {
            // One disk is all that the other masters would need to confirm puts of new keys.
            need_all("", &|disk| !disk.is_dormant())?;
        }
        match are_most_witnesses(&catalog, |disk| is_near(disk) && self.can_fence(disk, Recovery::default())) {
            _ if probe::broken(Guard::RecoveryFences) => Ok(()),
            Some(false) if !self.lacks_most_witnesses() => Err("the witnesses within reach are copies".into()),
            Some(false) => Err("no majority of the witnesses is within reach".into()),
            None if !self.consensus.reaches_a_majority() => Err("this master's log names no witnesses".into()),
            Some(true) if self.needs_deputies(&catalog) => self.reaches_deputies(&catalog),
            // With no witness, the absent minority could have gone on only as another cluster.
            Some(true) | None => Ok(()),
        }
    }

    fn leaves_a_quorum_behind(&self) -> bool {
        !self.consensus.reaches_every_member() && !self.consensus.reaches_every_commit()
    }

    /// A backup's trial does not. It drops the real masters, has only copies of the witnesses, and is meant to leave them serving.
    fn needs_deputies(&self, catalog: &Catalog) -> bool {
        let is_witness = |disk| catalog.doubts().panels().any(|panel| panel.disks.contains(&disk));
        let has_originals = || self.near_disks.of_nodes().any(|(disk, near)| !near.is_copy && is_witness(disk));
        self.leaves_a_quorum_behind() && (self.consensus.would_keep_an_absent_member() || has_originals())
    }

    fn reaches_deputies(&self, catalog: &Catalog) -> Result<(), String> {
        const WHY: &str = "one host or rack has most of the witnesses";
        if self.consensus.may_have_forgotten() && deputies::may_be_named_by(catalog) {
            return Err(format!("{WHY}, and a restored or damaged folder may not know of every disk outside it"));
        }
        match deputies::named_by(catalog).into_iter().find(|&it| !self.near_disks.has_stored(it, Recovery::default())) {
            Some(disk) => Err(format!("{WHY}, and disk {disk}, which lies outside it, is out of reach")),
            None => Ok(()),
        }
    }

    /// A copy's original may go on witnessing for the absent masters. That matters only if those stay members, and so may
    /// return to this history.
    fn can_fence(&self, disk: NamespaceId, stored: Recovery) -> bool {
        self.near_disks.has_original(disk, stored) || !self.consensus.would_keep_an_absent_member()
    }

    fn lacks_history(&self, catalog: &Catalog) -> bool {
        let is_lost = |mark| catalog.has_lost(mark, None) && catalog.may_be_genuine(mark, None);
        let on_disks = self.recovery_on_disks();
        let has_missed_one = on_disks.number > self.consensus.latest_recovery_in_reach().number;
        catalog.doubts().lost.contains_key(&None)
            || has_missed_one && self.near_disks.marks().into_iter().any(is_lost)
            || self.consensus.has_missed_an_emptying(on_disks)
    }

    /// One that an election has overtaken. Disks hold its number, so the next primary would have to stand down.
    pub(crate) fn unfinished_recovery(&self) -> Option<Recovery> {
        self.begun_recovery.filter(|it| it.number > self.consensus.forced_recoveries())
    }

    /// The epoch to leap past, if a disk or a master has history that this primary lacks.
    fn alarm(&mut self, now: Time) -> Option<Epoch> {
        self.lost_epoch(now).or(self.has_a_master_diverged().then_some(Epoch(0)))
    }

    fn has_a_master_diverged(&self) -> bool {
        self.consensus.status().problems.iter().any(|problem| problem.kind == "master_diverged")
    }

    /// Their tenants, if lent disks alone have raised this primary's alarm. Such a disk's word costs no other tenant anything.
    pub fn only_lenders_ahead(&self) -> Option<Vec<TenantId>> {
        let Role::Primary(primary) = &self.role else { return None };
        let refused = primary.disks_ahead().map(|(_, owner)| owner);
        let tenants: BTreeSet<_> =
            self.catalog().doubts().lost.keys().copied().chain(refused).collect::<Option<_>>()?;
        (!tenants.is_empty() && !self.has_a_master_diverged()).then(|| tenants.into_iter().collect())
    }

    pub(crate) fn tick_recovery(&mut self, now: Time) {
        // A master that follows another for a moment renews that one's tenure.
        self.fenced_at.take_if(|_| self.consensus.check_that_none_serves().is_err());
        self.finish_recovery(now);
        self.resume_abandoned_recovery(now);
    }

    /// A primary whose history is in no doubt logs such a number by itself, which drops no master and no object. Most
    /// witnesses must hold it, so that no other recovery can have been carried out under the same one.
    fn finish_recovery(&mut self, now: Time) {
        let Some(begun) = self.unfinished_recovery() else { return };
        if !matches!(self.role, Role::Primary(_)) {
            // Another master won, and all have stood down for this number. With all of them here, the order gives up nothing.
            let has_stopped_all = self.consensus.superseded_by() == begun && self.consensus.reaches_every_member();
            if has_stopped_all && !Consensus::may_empty(begun) {
                probe::reached("master: carried out an order for which all had stood down");
                self.recover(now, false);
            }
            return;
        }
        let numbers = self.consensus.numbers_through(begun);
        let is_safe = {
            let catalog = self.catalog();
            let has_stored = |disk| self.near_disks.of_node(disk).is_some_and(|near| near.stored == begun);
            (begun.number == self.consensus.forced_recoveries() + 1 || !self.consensus.has_missed_an_emptying(begun))
                && self.recovery_on_disks().number < begun.number
                && !self.lacks_history(&catalog)
                && !self.near_disks.marks().into_iter().any(|mark| catalog.has_lost(mark, None))
                && catalog.doubts().calls.is_empty()
                && !catalog.doubts().awaits_operator
                && are_most_witnesses(&catalog, has_stored) == Some(true)
        };
        if is_safe && self.alarm(now).is_none() && self.consensus.accept_loss(begun).is_ok() {
            probe::reached("master: finished a recovery that an election had overtaken");
            self.begun_recovery = None;
            lossless(numbers).for_each(|command| self.out.propose(&command));
            self.promote_with_recovery(now);
        }
    }

    /// An order was stored on the witnesses, and its command ended or its master restarted. The masters have stood down for
    /// it, so the first of them gives it again, if most of their folders and most of the witnesses show that it costs nothing.
    fn resume_abandoned_recovery(&mut self, now: Time) {
        let abandoned = self.consensus.abandoned_recovery().filter(|_| {
            let catalog = self.catalog();
            are_most_witnesses(&catalog, |disk| self.near_disks.of_node(disk).is_some()) == Some(true)
                && catalog.doubts().lost.is_empty()
                && !self.near_disks.marks().into_iter().any(|mark| catalog.has_lost(mark, None))
                && !self.lacks_history(&catalog)
        });
        self.abandoned_since.take_if(|(it, _)| Some(*it) != abandoned);
        if let Some(abandoned) = abandoned
            && now - self.abandoned_since.get_or_insert((abandoned, now)).1 >= ABANDONED_AFTER
        {
            probe::reached("master: gave an abandoned order again");
            self.recover(now, false);
        }
    }

    /// Whether the absent masters may still be serving, as they may for a while after the witnesses have left them.
    fn must_outwait_others(&mut self, recovery: Recovery) -> bool {
        let now = self.consensus.time_awake();
        self.fenced_at.take_if(|(it, _)| *it != recovery);
        let (_, since) = *self.fenced_at.get_or_insert((recovery, now));
        now - since < RECOVERY_WAIT && self.leaves_a_quorum_behind()
    }

    /// Takes the next step. The operator's command repeats it for as long as it is busy.
    pub(crate) fn recover(&mut self, now: Time, nodes_lost: bool) -> AdminReply {
        let lost = self.alarm(now);
        if let Some(begun) = self.unfinished_recovery()
            && lost.is_none()
            && (self.consensus.primary().is_some() || self.consensus.is_forcing())
        {
            self.consensus.stand_down_for(begun);
            return AdminReply::Busy("the masters have yet to log the recovery".into());
        }
        match self.role {
            Role::Primary(_) if lost.is_none() => return AdminReply::Done,
            Role::Promoting { .. } => return AdminReply::Done,
            Role::Standby if self.consensus.is_forcing() => return AdminReply::Done,
            _ => {}
        }
        let can_be_proved = match self.judge_recovery(nodes_lost) {
            AdminReply::Done => true,
            AdminReply::WouldEmpty(_) => false,
            obstacle => return obstacle,
        };
        // A roll call that names no witnesses would end on silence.
        let has_witnesses = can_be_proved && self.catalog().doubts().names_witnesses();
        let recovery = match self.store_on_witnesses(lost.is_some() || !has_witnesses) {
            Ok(recovery) => recovery,
            Err(why) => {
                self.fenced_at = None;
                return AdminReply::Busy(why);
            }
        };
        if self.must_outwait_others(recovery) {
            return AdminReply::Busy("the absent masters may not have stopped serving yet".into());
        }
        let begun = match lost.filter(|_| matches!(self.role, Role::Primary(_))) {
            Some(lost) => self.accept_loss(now, recovery, lost),
            None => {
                if !self.consensus.reaches_a_majority() {
                    probe::reached("master: left a minority's recovery to the witnesses");
                }
                let keeps = if has_witnesses { Keeps::IfWitnessed } else { Keeps::IfIntact };
                self.force_recovery(Order { recovery, keeps })
            }
        };
        self.begun_recovery.take_if(|_| begun.is_ok());
        reply_to_begun(begun)
    }

    /// Gives the recovery once enough disks have stored it.
    fn store_on_witnesses(&mut self, may_empty: bool) -> Result<Recovery, String> {
        let on_disks = self.recovery_on_disks();
        self.stand_down_for(on_disks);
        let next = self.next_recovery(on_disks, may_empty);
        // Having stood down for this very recovery is no reason to draw another.
        let is_outranked = |begun: &mut Recovery| {
            *begun != self.consensus.superseded_by()
                || on_disks.max(self.consensus.latest_recovery_in_reach()).number >= begun.number
        };
        self.begun_recovery.take_if(|begun| begun.number < next.number && is_outranked(begun));
        self.begun_recovery.take_if(|begun| may_empty && !Consensus::may_empty(*begun));
        let recovery = *self.begun_recovery.get_or_insert(next);
        // An empty catalog has no one to fence, and can't sign. If its election failed, the disks would pass for liars.
        let is_empty = self.catalog().mark().signature == 0 && are_most_witnesses(&self.catalog(), |_| true).is_none();
        if is_empty || probe::broken(Guard::RecoveryFences) {
            return Ok(recovery);
        }
        for (disk, near) in self.near_disks.of_nodes().filter(|(_, near)| near.stored != recovery) {
            self.out.order(near.link, disk, NodeOrder::Recover(recovery));
        }
        let needs_deputies = self.needs_deputies(&self.catalog());
        let mut deputies = if needs_deputies { deputies::named_by(&self.catalog()) } else { Vec::new() };
        deputies.retain(|&disk| !self.near_disks.has_stored(disk, recovery));
        for (disk, near) in self.near_disks.all().filter(|(disk, near)| near.is_lent && deputies.contains(disk)) {
            self.out.order(near.link, disk, NodeOrder::Recover(recovery));
        }
        let has_stored = |disk| {
            self.near_disks.of_node(disk).is_some_and(|near| near.stored == recovery) && self.can_fence(disk, recovery)
        };
        let (catalog, near) = (self.catalog(), self.near_disks.as_panel());
        // Lost history may have seated just the disks that are within reach.
        let is_short = are_most_witnesses(&catalog, has_stored) == Some(false)
            || self.lacks_history(&catalog) && near.size() > 0 && !near.has_majority(has_stored);
        // With every master within reach, none is left to fence.
        if is_short && !self.consensus.reaches_every_member() {
            return Err("a majority of the witnesses have yet to store the recovery".into());
        }
        deputies.first().map_or(Ok(recovery), |disk| Err(format!("disk {disk} has yet to store the recovery")))
    }

    /// The last seam, if all the history that is known to be lost is from before it, and most witnesses know of none.
    fn seam_after_loss(&self) -> Option<Epoch> {
        let (Role::Primary(primary), catalog) = (&self.role, self.catalog()) else { return None };
        let (seam, first) = (catalog.last_seam()?, *catalog.doubts().lost.get(&None)?);
        let is_ahead = |disk| primary.disks_ahead().any(|(ahead, _)| ahead == disk);
        let agrees = |disk| self.near_disks.of_node(disk).is_some() && !is_ahead(disk);
        let near = self.near_disks.as_panel();
        let is_earlier = |mark: Mark| mark.epoch <= seam && !catalog.has_lost_a_change_of_seats(mark, &near);
        let is_sure = is_ahead(first)
            && primary.marks_lost_by_nodes().all(is_earlier)
            && catalog.doubts().calls.is_empty()
            && are_most_witnesses(&catalog, agrees) == Some(true)
            && self.recovery_on_disks().number <= self.consensus.forced_recoveries()
            && !self.has_a_master_diverged();
        is_sure.then_some(seam)
    }

    /// On a primary. Unless a seam bounds the loss, the promotion finds the number of recoveries raised, and forgets every disk.
    fn accept_loss(&mut self, now: Time, recovery: Recovery, lost: Epoch) -> Result<(), Refused> {
        let (seam, numbers) = (self.seam_after_loss(), self.consensus.numbers_through(recovery));
        let has_later = |seam: &Epoch| self.catalog().namespaces().any(|(_, disk)| disk.newest.epoch() > *seam);
        let seam = seam.filter(has_later);
        self.consensus.accept_loss(recovery)?;
        if let Some(seam) = seam {
            lossless(numbers).for_each(|command| self.out.propose(&command));
            self.out.propose(&Command::Witness(WitnessCommand::GiveUp { seam }));
        } else {
            let nonce = self.out.rng.random();
            self.out.propose(&Command::Term(TermCommand::Promote { nonce, at_least: lost }));
        }
        self.promote_with_recovery(now);
        Ok(())
    }

    /// What the recovery does to the cache is stored and sent together with its number, since no other process could say.
    fn promote_with_recovery(&mut self, now: Time) {
        self.promote(now, Epoch(0));
        self.feed_consensus(now);
    }

    /// The disks are told first, while they still listen to this master. Empty masters have no say over any.
    pub(crate) fn start_new_cluster(&mut self, now: Time) -> Result<(), Refused> {
        if self.consensus.is_forcing() {
            return Ok(());
        }
        self.consensus.check_that_none_serves()?;
        if self.consensus.primary().is_some() && self.lost_epoch(now).is_none() {
            return Err(Refused::Invalid("there is a primary, so no master is being waited for".into()));
        }
        probe::reached("master: started a new cluster");
        let mut keeps = Keeps::IfIntact;
        if let Some(ours) = self.consensus.cluster() {
            // Running processes follow only one step, so a repeated order takes no second one.
            let unfinished = self.consensus.cluster_being_left().map(|from| (from, ours));
            let (from, to) = unfinished.unwrap_or_else(|| (ours, ours.successor(self.out.rng.random())));
            let lent = self.as_primary(now, |primary, cx| primary.lent_disks(cx.catalog)).unwrap_or_default();
            let disks = self.near_disks.all().map(|(disk, near)| (disk, near.link)).chain(lent);
            BTreeSet::from_iter(disks)
                .into_iter()
                .for_each(|(disk, link)| self.out.order(link, disk, NodeOrder::MoveTo(to)));
            keeps = Keeps::Nothing { from, to };
        }
        let recovery = self.next_recovery(self.near_disks.latest_recovery(), true);
        (self.begun_recovery, self.news) = (None, true);
        self.force_recovery(Order { recovery, keeps })
    }

    /// Whether the purge waits for a promotion, which this begins. A lent disk's mark from an epoch before its tenant's
    /// last purge proves nothing, and the tenant's disks that are away may have seen later epochs than those that are here.
    pub(crate) fn leaps_for_purge(&mut self, now: Time, caller: Caller, tenant: TenantId) -> bool {
        // A purge that was already in the log ends the logged alarm, and leaves the disk refused.
        let Role::Primary(primary) = &self.role else { return false };
        let is_alarmed = self.catalog().doubts().lost.contains_key(&Some(tenant))
            || primary.disks_ahead().any(|(_, owner)| owner == Some(tenant));
        let Some(lost) = self.lost_epoch(now).filter(|_| is_alarmed) else { return false };
        self.promote(now, Epoch(lost.0.saturating_add(PURGE_LEAP)));
        self.purges_after_leap.push((caller, tenant));
        true
    }

    pub(crate) fn purge_after_leap(&mut self, now: Time) {
        if matches!(self.role, Role::Promoting { .. }) {
            return;
        }
        for (caller, tenant) in mem::take(&mut self.purges_after_leap) {
            if self.as_primary(now, |primary, cx| primary.admin(cx, caller, AdminRequest::Purge(tenant))).is_none() {
                self.out.answer(caller, AdminReply::NotPrimary);
            }
        }
    }
}
