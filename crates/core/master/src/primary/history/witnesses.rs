//! Has the witnesses store marks of the log, and holds back each answer that says an object is gone until they have.
//!
//! If the masters later lose that history, the witnesses tell them so: see `roll_call`. Evictions and expiries are
//! witnessed too, once a round, and only a put of such a key waits for that.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use kvkeep_catalog::{Catalog, Command, Name, Panel, WitnessCommand};
use kvkeep_consensus::Attendance;
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{
    NamespaceId, Time,
    admin::{AdminReply, Problem},
    mount::{Mark, NodeOrder},
    objects::{Committed, Removed, Reply},
    probe::{self, Guard},
};

use super::{seating::Seating, tenure::Tenure};
use crate::{
    context::{Caller, Context},
    primary::barriers::Barriers,
};

/// About a second of the fleet's peak. Further answers are given as unwitnessed.
const MAX_HELD: usize = 1 << 16;
/// A witness that stores no mark for this long gives up its seat, if another disk can take it.
const HUNG_AFTER: Duration = Duration::from_secs(3);

pub(crate) enum Answer {
    Removed(Removed),
    /// With those of its keys whose new values are withheld, each by its place.
    Committed(Vec<Committed>, Vec<(usize, Name)>),
    Purged,
}

struct Held {
    caller: Caller,
    answer: Answer,
    /// How far the log must be witnessed.
    position: u64,
}

/// One disk's positions in this epoch.
#[derive(Default)]
struct Progress {
    /// Its fence is durable, and so is some mark.
    is_fenced: bool,
    stored: Option<u64>,
    /// In this round.
    asked: Option<u64>,
    owes_since: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Witnesses {
    pub tenure: Tenure,
    members: Attendance,
    /// A panel would have left by now, if every master had stored its replacement.
    awaits_members: bool,
    disks: BTreeMap<NamespaceId, Progress>,
    /// Oldest first.
    held: VecDeque<Held>,
    /// Answers that are held once their own entry has been applied.
    awaiting_entry: Barriers<(Caller, Answer)>,
    /// What the log has been told that the witnesses have stored.
    logged: Option<u64>,
    /// News for the log waits until the last has been applied.
    in_log: Barriers<()>,
    /// Some answer or news may have become due, or a witness may have to be asked.
    changed: bool,
    /// Seats may have to change.
    may_reseat: bool,
}

impl Witnesses {
    pub fn hold(&mut self, cx: &mut Context, caller: Caller, answer: Answer) {
        if probe::broken(Guard::Witnesses) {
            return answer.give(cx, caller);
        }
        if self.held.len() >= MAX_HELD {
            return answer.give_unwitnessed(cx, caller, self.tenure.holds(cx.now));
        }
        self.held.push_back(Held { caller, answer, position: cx.catalog.mark().position });
        self.changed = true;
    }

    /// For an answer that has left no trace in the log. The entry also takes a new mark, and only that shows that the disks
    /// have not gone to other masters, on old drives.
    pub fn hold_after_new_entry(&mut self, cx: &mut Context, caller: Caller, answer: Answer) {
        if self.awaiting_entry.len() >= MAX_HELD {
            return answer.give_unwitnessed(cx, caller, self.tenure.holds(cx.now));
        }
        self.awaiting_entry.push(cx, (caller, answer));
    }

    pub fn witnessed(&mut self, catalog: &Catalog, disk: NamespaceId, mark: Mark) {
        if let Some(progress) = self.disks.get_mut(&disk).filter(|_| mark.is_same_epoch(catalog.mark())) {
            progress.stored = Some(mark.position);
            progress.owes_since = None;
            self.changed = true;
            self.may_reseat |= catalog.doubts().seats.as_ref().is_some_and(|seats| seats.leaving.is_some());
        }
    }

    pub fn fenced(&mut self, disk: NamespaceId) {
        self.disks.entry(disk).or_default().is_fenced = true;
        self.changed = true;
    }

    /// The disk is gone, or has been mounted again and may be an older copy.
    pub fn forget(&mut self, disk: NamespaceId) {
        self.disks.remove(&disk);
    }

    pub fn disks_changed(&mut self) {
        self.changed = true;
        self.may_reseat = true;
    }

    pub fn passed(&mut self, cx: &mut Context, token: u64) {
        self.changed |= self.in_log.passed(token).is_some();
        if let Some((caller, answer)) = self.awaiting_entry.passed(token) {
            self.hold(cx, caller, answer);
        }
    }

    /// Call before each flush.
    pub fn hear_members(&mut self, now: Time, members: Attendance, seating: &Seating) {
        let held = self.tenure.holds(now);
        self.members = members;
        self.tenure.review(now, members, seating);
        self.changed |= held != self.tenure.holds(now);
    }

    /// Returns whether most of the witnesses have stored a mark from after this index of the log. If not, it asks them to.
    pub fn store_on_majority(&mut self, cx: &mut Context, namespaces: &Namespaces, index: u64) -> bool {
        let catalog = cx.catalog;
        // Masters that go back to a log with no panel can seat none, so there is nothing to tell.
        if catalog.doubts().panels().all(|panel| panel.has_majority(|disk| self.stored(disk) >= Some(index))) {
            return true;
        }
        if catalog.mark().position >= index {
            self.ask_all(cx, &Seating { catalog, namespaces }, index);
        } else if self.in_log.len() == 0 {
            // Marks are only of commands.
            self.in_log.push(cx, ());
        }
        false
    }

    /// Whether the seats can't be filled until a master returns or is removed.
    pub fn await_absent_master(&self) -> bool {
        self.awaits_members && self.members.is_anyone_away
    }

    /// Whether only deputies keep the tenure going, and this disk has a seat. Forgetting it could end them.
    pub fn rests_on_deputies_of(&self, now: Time, seating: &Seating, disk: NamespaceId) -> bool {
        let is_short = |panel: &Panel| panel.may_be_heard_elsewhere(|it| !seating.is_up(it));
        self.members.is_anyone_away
            && self.tenure.holds(now)
            && !self.tenure.deputies.is_empty()
            && seating.catalog.doubts().panels().any(|panel| panel.disks.contains(&disk) && is_short(panel))
    }

    pub fn has_lapsed(&self) -> bool {
        self.tenure.has_long_lapsed() && self.members.is_anyone_away
    }

    pub fn problem(&self) -> Option<Problem> {
        let message = if self.has_lapsed() {
            "A master and most of the witnesses are out of reach, so gets and puts are unavailable. This wait is needed only until `kvkeep upgrade finish`. Start either, or if the master is gone for good, run `kvkeep masters remove`."
        } else if self.await_absent_master() {
            "Witnesses were forgotten or replaced while a master is away, which must learn of that before others take their seats. Removes may be unavailable until then. Start it, or if it is gone for good, run `kvkeep masters remove`."
        } else {
            return None;
        };
        Some(Problem::new("witnesses_missing", "masters", message))
    }

    /// Call once a round.
    pub fn review(&mut self, cx: &mut Context, namespaces: &Namespaces) {
        self.disks_changed();
        self.disks.values_mut().for_each(|progress| progress.asked = None);
        let seating = Seating { catalog: cx.catalog, namespaces };
        if let Some(position) = seating.catalog.doubts().unwitnessed.latest() {
            self.ask_all(cx, &seating, position);
        }
    }

    pub fn flush(&mut self, cx: &mut Context, namespaces: &Namespaces) {
        if !mem::take(&mut self.changed) {
            return;
        }
        let seating = Seating { catalog: cx.catalog, namespaces };
        self.advance(cx, &seating);
        if let Some((old, since)) = seating.catalog.doubts().seats.as_ref().and_then(|seats| seats.leaving.as_ref()) {
            old.disks.iter().for_each(|&disk| self.ask(cx, &seating, disk, *since));
        }
        if self.in_log.len() == 0 {
            self.tell_log(cx, &seating);
        }
    }

    pub fn operators(&self) -> impl Iterator<Item = Caller> {
        let held = self.held.iter().map(|held| (held.caller, &held.answer));
        let awaiting = self.awaiting_entry.iter().map(|(caller, answer)| (*caller, answer));
        held.chain(awaiting).filter(|(_, answer)| matches!(answer, Answer::Purged)).map(|(caller, _)| caller)
    }

    fn stored(&self, disk: NamespaceId) -> Option<u64> {
        self.disks.get(&disk)?.stored
    }

    /// How far the log has been witnessed.
    fn position(&self, catalog: &Catalog) -> Option<u64> {
        catalog.doubts().witnessed(|disk| self.stored(disk))
    }

    /// Gives the answers that have been witnessed, and asks about the rest.
    fn advance(&mut self, cx: &mut Context, seating: &Seating) {
        let (catalog, witnessed) = (cx.catalog, self.position(cx.catalog));
        let may_serve = self.tenure.holds(cx.now);
        let is_due = |held: &mut Held| match &held.answer {
            Answer::Committed(_, names) => {
                may_serve && !names.iter().any(|&(_, name)| catalog.doubts().withholds(name))
            }
            Answer::Removed(_) | Answer::Purged => Some(held.position) <= witnessed,
        };
        while let Some(held) = self.held.pop_front_if(is_due) {
            held.answer.give(cx, held.caller);
        }
        let Some(newest) = self.held.back() else { return };
        if seating.can_witness() {
            self.ask_all(cx, seating, newest.position);
        } else {
            probe::reached("master: no witness was up");
            self.held.drain(..).for_each(|held| held.answer.give_unwitnessed(cx, held.caller, may_serve));
        }
    }

    fn ask_all(&mut self, cx: &mut Context, seating: &Seating, position: u64) {
        for &disk in seating.catalog.doubts().panels().flat_map(|panel| &panel.disks) {
            self.ask(cx, seating, disk, position);
        }
    }

    fn ask(&mut self, cx: &mut Context, seating: &Seating, disk: NamespaceId, position: u64) {
        // One that has yet to mount on this primary is asked in a later round.
        let Some(link) = seating.namespace(disk).and_then(|namespace| namespace.link) else { return };
        let (progress, mark) = (self.disks.entry(disk).or_default(), cx.catalog.mark());
        // So is one that has stored all that the log has applied.
        if progress.stored.max(progress.asked) < Some(position.min(mark.position)) {
            progress.asked = Some(mark.position);
            progress.owes_since.get_or_insert(cx.now);
            cx.out.order(link, disk, NodeOrder::Witness(mark));
        }
    }

    fn tell_log(&mut self, cx: &mut Context, seating: &Seating) {
        let (doubts, mut commands) = (cx.catalog.doubts(), Vec::new());
        if self.may_reseat {
            let owed_since = |disk| self.disks.get(&disk)?.owes_since;
            let is_hung = |disk| owed_since(disk).is_some_and(|since| cx.now - since > HUNG_AFTER);
            let change = seating.change(|disk| self.stored(disk), is_hung);
            // A master that lacked the entry could win beside one bad folder and the old files, and none would know of it.
            let is_unknown = |(old, since): &(Panel, u64)| {
                !old.has_majority(|disk| self.stored(disk) >= Some(*since)) && self.members.stored < *since
            };
            let leaving = doubts.seats.as_ref().and_then(|seats| seats.leaving.as_ref());
            self.awaits_members = change.is_some() && leaving.is_some_and(is_unknown);
            commands.extend(change.filter(|_| !self.awaits_members));
            // One change may make way for the next.
            self.may_reseat = !commands.is_empty();
        }
        let is_fenced = |disk| self.disks.get(&disk).is_some_and(|progress| progress.is_fenced);
        if doubts.unwitnessed_doubt.is_some() && doubts.can_witness(is_fenced) {
            commands.push(WitnessCommand::DoubtWitnessed);
        }
        let position = self.position(cx.catalog);
        if doubts.unwitnessed.latest().is_some() && position > self.logged {
            self.logged = position;
            commands.extend(position.map(WitnessCommand::Witnessed));
        }
        if !commands.is_empty() {
            commands.into_iter().for_each(|command| cx.out.propose(&Command::Witness(command)));
            self.in_log.push(cx, ());
        }
    }
}

impl Answer {
    pub fn give(self, cx: &mut Context, caller: Caller) {
        match self {
            Self::Removed(removed) => cx.out.reply(caller, Reply::Removed(removed)),
            Self::Committed(verdicts, _) => cx.out.reply(caller, Reply::Committed(verdicts)),
            Self::Purged => cx.out.answer(caller, AdminReply::Done),
        }
    }

    fn give_unwitnessed(self, cx: &mut Context, caller: Caller, may_serve: bool) {
        match self {
            Self::Removed(_) => cx.out.reply(caller, Reply::Removed(Removed::Unwitnessed)),
            Self::Committed(mut verdicts, withheld) => {
                for verdict in verdicts.iter_mut().filter(|it| !may_serve && **it == Committed::Saved) {
                    *verdict = Committed::Unwitnessed;
                }
                for (at, name) in withheld {
                    if verdicts[at] == Committed::Saved && cx.catalog.doubts().withholds(name) {
                        verdicts[at] = Committed::Unwitnessed;
                    }
                }
                cx.out.reply(caller, Reply::Committed(verdicts));
            }
            Self::Purged => cx.out.answer(caller, AdminReply::Busy("too few witnesses are up for the purge".into())),
        }
    }
}
