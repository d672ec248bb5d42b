//! Has the witnesses store marks of the log, and holds back each answer that says an object is gone until they have.
//!
//! If the masters later lose that history, the witnesses tell them so: see `roll_call`. Evictions and expiries are
//! witnessed too, once a round, and only a put of such a key waits for that.
//!
//! A recovered master may be serving the same keys elsewhere. So a remove or a purge is confirmed only once the masters'
//! files show that they served after it came, which raises the alarm when the two histories meet.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use kvkeep_catalog::{Catalog, Command, Name, WitnessCommand};
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{
    NamespaceId, TenantId, Time,
    admin::AdminReply,
    mount::{Mark, NodeOrder},
    objects::{Committed, Removed, Reply},
    probe::{self, Guard},
};

use super::seating::Seating;
use crate::{
    context::{Caller, Context},
    primary::barriers::Barriers,
};

/// About a second of the fleet's peak. Further answers are given as unwitnessed.
const MAX_HELD: usize = 1 << 16;
/// A witness that stores no mark for this long gives up its seat, if another disk can take it.
const HUNG_AFTER: Duration = Duration::from_secs(3);

pub(crate) enum Answer {
    Removed(Name, Removed),
    /// With those of its keys whose new values are withheld, each by its place.
    Committed(Vec<Committed>, Vec<(usize, Name)>),
    Purged,
}

struct Held {
    caller: Caller,
    answer: Answer,
    /// How far the log must be witnessed.
    position: u64,
    since: Time,
    /// Whether the entry at that position shows that this master served.
    is_traced: bool,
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
    disks: BTreeMap<NamespaceId, Progress>,
    /// Oldest first.
    queues: BTreeMap<TenantId, VecDeque<Held>>,
    held: usize,
    /// Answers that are held once their own entry has been applied.
    awaiting_entry: Barriers<(TenantId, Caller, Answer)>,
    /// What the log has been told that each tenant's witnesses have stored.
    logged: BTreeMap<TenantId, u64>,
    /// News for the log waits until the last has been applied.
    in_log: Barriers<()>,
    /// Some answer or news may have become due, or a witness may have to be asked.
    changed: bool,
    /// Seats may have to change.
    may_reseat: bool,
}

impl Witnesses {
    pub fn hold(&mut self, cx: &mut Context, tenant: TenantId, caller: Caller, answer: Answer) {
        if probe::broken(Guard::Witnesses) {
            return answer.give(cx, caller);
        }
        if self.held >= MAX_HELD {
            return answer.give_unwitnessed(cx, caller);
        }
        let position = cx.catalog.mark().position;
        let held = Held { caller, answer, position, since: cx.now, is_traced: cx.out.traced.contains(&position) };
        self.queues.entry(tenant).or_default().push_back(held);
        self.held += 1;
        self.changed = true;
    }

    /// For an answer that has left no trace in the log. The entry also takes a new mark, and only that shows that the disks
    /// have not gone to a recovered master.
    pub fn hold_after_new_entry(&mut self, cx: &mut Context, tenant: TenantId, caller: Caller, answer: Answer) {
        if self.awaiting_entry.len() >= MAX_HELD {
            return answer.give_unwitnessed(cx, caller);
        }
        self.awaiting_entry.push(cx, (tenant, caller, answer));
    }

    pub fn witnessed(&mut self, catalog: &Catalog, disk: NamespaceId, mark: Mark) {
        if let Some(progress) = self.disks.get_mut(&disk).filter(|_| mark.is_same_epoch(catalog.mark())) {
            progress.stored = Some(mark.position);
            progress.owes_since = None;
            self.changed = true;
            self.may_reseat |= catalog.doubts().seats.values().any(|seats| seats.leaving.is_some());
            self.may_reseat |= catalog.doubts().unaware.contains(disk);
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
        if let Some((tenant, caller, answer)) = self.awaiting_entry.passed(token) {
            self.hold(cx, tenant, caller, answer);
        }
    }

    /// Call once a round.
    pub fn review(&mut self, cx: &mut Context, namespaces: &Namespaces) {
        self.disks_changed();
        self.disks.values_mut().for_each(|progress| progress.asked = None);
        let seating = Seating { catalog: cx.catalog, namespaces };
        for (tenant, position) in seating.catalog.doubts().unwitnessed.tenants() {
            self.ask_for(cx, &seating, tenant, position);
        }
    }

    pub fn flush(&mut self, cx: &mut Context, namespaces: &mut Namespaces) {
        if !mem::take(&mut self.changed) {
            return;
        }
        if self.may_reseat && self.in_log.len() == 0 {
            self.narrow(cx, namespaces);
        }
        let seating = Seating { catalog: cx.catalog, namespaces };
        for (tenant, mut queue) in mem::take(&mut self.queues) {
            self.held -= queue.len();
            self.advance(cx, &seating, tenant, &mut queue);
            self.held += queue.len();
            if !queue.is_empty() {
                self.queues.insert(tenant, queue);
            }
        }
        for (old, since) in seating.catalog.doubts().seats.values().filter_map(|seats| seats.leaving.as_ref()) {
            old.0.iter().for_each(|&disk| self.ask(cx, &seating, disk, *since));
        }
        if self.in_log.len() == 0 {
            self.tell_log(cx, &seating);
        }
    }

    pub fn operators(&self) -> impl Iterator<Item = Caller> {
        let held = self.queues.values().flatten().map(|held| (held.caller, &held.answer));
        let awaiting = self.awaiting_entry.iter().map(|(_, caller, answer)| (*caller, answer));
        held.chain(awaiting).filter(|(_, answer)| matches!(answer, Answer::Purged)).map(|(caller, _)| caller)
    }

    /// Lenders that can't hand over to the nodes are left only the values that they must witness.
    fn narrow(&mut self, cx: &mut Context, namespaces: &mut Namespaces) {
        let tenants = Seating { catalog: cx.catalog, namespaces }.stuck_handing_over();
        if !tenants.is_empty() {
            probe::reached("master: lenders were left only the early values");
            let below = namespaces.divide_grants();
            tenants
                .into_iter()
                .for_each(|tenant| cx.out.propose(&Command::Witness(WitnessCommand::Narrow { tenant, below })));
            self.in_log.push(cx, ());
        }
    }

    fn stored(&self, disk: NamespaceId) -> Option<u64> {
        self.disks.get(&disk)?.stored
    }

    /// How far the log has been witnessed for this tenant.
    fn position(&self, catalog: &Catalog, tenant: TenantId) -> Option<u64> {
        catalog.doubts().witnessed(tenant, |disk| self.stored(disk))
    }

    /// Gives the answers that have been witnessed, and asks about the rest.
    fn advance(&mut self, cx: &mut Context, seating: &Seating, tenant: TenantId, queue: &mut VecDeque<Held>) {
        let (catalog, witnessed) = (cx.catalog, self.position(cx.catalog, tenant));
        let is_due = |held: &mut Held| match &held.answer {
            Answer::Committed(_, names) => !names.iter().any(|&(_, name)| catalog.doubts().unwitnessed.withholds(name)),
            Answer::Removed(..) | Answer::Purged => {
                // An unaware disk that is up is about to be aware.
                let unaware = held.answer.unaware_disks(catalog, tenant);
                Some(held.position) <= witnessed && (unaware.is_empty() || unaware.iter().any(|&it| !seating.is_up(it)))
            }
        };
        while let Some(held) = queue.pop_front_if(is_due) {
            if held.answer.awaits_lenders(catalog, tenant) || !held.answer.unaware_disks(catalog, tenant).is_empty() {
                held.answer.give_unwitnessed(cx, held.caller);
            } else if let Answer::Committed(..) = held.answer {
                held.answer.give(cx, held.caller);
            } else {
                cx.out.note_service(held.since);
                if held.is_traced {
                    held.answer.give(cx, held.caller);
                } else {
                    // As after a stall. The witnesses have now shown that this master serves, so the next entry says so.
                    self.hold_after_new_entry(cx, tenant, held.caller, held.answer);
                }
            }
        }
        let Some(newest) = queue.back() else { return };
        if seating.can_witness(tenant) {
            self.ask_for(cx, seating, tenant, newest.position);
        } else {
            probe::reached("master: no witness was up");
            queue.drain(..).for_each(|held| held.answer.give_unwitnessed(cx, held.caller));
        }
    }

    fn ask_for(&mut self, cx: &mut Context, seating: &Seating, tenant: TenantId, position: u64) {
        for &disk in seating.catalog.doubts().panels_for(tenant).flat_map(|(_, panel)| &panel.0) {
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
        let mut commands = Vec::new();
        if self.may_reseat {
            for (disk, position) in seating.catalog.awaited_disks() {
                self.ask(cx, seating, disk, position);
            }
            let owed_since = |disk| self.disks.get(&disk)?.owes_since;
            let is_hung = |disk| owed_since(disk).is_some_and(|since| cx.now - since > HUNG_AFTER);
            commands = seating.changes(|disk| self.stored(disk), is_hung);
            // One change may make way for the next.
            self.may_reseat = !commands.is_empty();
        }
        let is_fenced = |disk| self.disks.get(&disk).is_some_and(|progress| progress.is_fenced);
        let told = cx.catalog.doubts().untold.iter().filter(|&&owner| cx.catalog.doubts().can_tell(owner, is_fenced));
        commands.extend(told.map(|&owner| Command::Witness(WitnessCommand::Told { owner })));
        let awaiting = cx.catalog.doubts().unwitnessed.tenants();
        let positions = awaiting.filter_map(|(tenant, _)| Some((tenant, self.position(cx.catalog, tenant)?)));
        let news = Vec::from_iter(positions.filter(|(tenant, position)| self.logged.get(tenant) < Some(position)));
        if !news.is_empty() {
            self.logged.extend(news.iter().copied());
            commands.push(Command::Witness(WitnessCommand::Witnessed(news)));
        }
        if !commands.is_empty() {
            commands.iter().for_each(|command| cx.out.propose(command));
            self.in_log.push(cx, ());
        }
    }
}

impl Answer {
    /// Whether it bears on an early value, which the nodes' word does not cover.
    fn awaits_lenders(&self, catalog: &Catalog, tenant: TenantId) -> bool {
        match self {
            Self::Removed(name, _) => catalog.awaits_lenders(*name),
            Self::Committed(_, names) => names.iter().any(|&(_, name)| catalog.doubts().withholds(name)),
            Self::Purged => catalog.doubts().early.bound(tenant).is_some(),
        }
    }

    /// Those that could bring back a value which it says is gone. The catalog takes no put that has any.
    fn unaware_disks(&self, catalog: &Catalog, tenant: TenantId) -> Vec<NamespaceId> {
        match self {
            Self::Removed(name, _) => catalog.unaware_holders(*name),
            Self::Committed(..) => Vec::new(),
            Self::Purged => catalog.unaware_of(tenant),
        }
    }

    pub fn give(self, cx: &mut Context, caller: Caller) {
        match self {
            Self::Removed(_, removed) => cx.out.reply(caller, Reply::Removed(removed)),
            Self::Committed(verdicts, _) => cx.out.reply(caller, Reply::Committed(verdicts)),
            Self::Purged => cx.out.answer(caller, AdminReply::Done),
        }
    }

    fn give_unwitnessed(self, cx: &mut Context, caller: Caller) {
        match self {
            Self::Removed(..) => cx.out.reply(caller, Reply::Removed(Removed::Unwitnessed)),
            Self::Committed(mut verdicts, withheld) => {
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
