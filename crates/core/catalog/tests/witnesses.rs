//! The rules by which disks witness history, as an abstract model of one key, searched exhaustively within bounds.
//!
//! The log may go back to any prefix, or to the history that it last gave up. The next leader's first entry is then a
//! doubt: the model in `kvkeep-consensus` checks that it is. Any disk may stay silent for ever. A value must not be served
//! once a client has been told that it is gone, or could have read a later one in any history. A disk that is forgotten
//! returns only where no log from before that does.

use kvkeep_catalog::Panel;
use kvkeep_protocol::NamespaceId;
use stateright::{Checker, HasDiscoveries, Model, Property};

/// A set of disks, one bit each.
type Set = u8;
const DISKS: usize = 3;
/// A seat for each disk to leave vacant.
const VACANT: Set = 0b111 << DISKS;
const BLANK: Set = 1 << (2 * DISKS);
/// The first position after a log that starts with a value.
const START: u8 = 2;
const RECOVERY_LEAP: u8 = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Owner {
    #[default]
    Nodes,
    Lenders,
}
use Owner::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Shortcut {
    /// A removal is answered before half of the witnesses have stored a mark of it.
    AnswerAtOnce,
    /// A value is served before the end of the one before it is witnessed, whether that was evicted or replaced.
    NextValueAtOnce,
    /// A roll call ends on hearing half of the witnesses, as if the rest had been silent for too long.
    HalfAreHeard,
    /// A panel leaves without knowing it.
    PanelLeavesAtOnce,
    /// A panel leaves once half of it knows.
    HalfAgreeToLeave,
    /// A roll call is of whoever sits now, and not of those who sat at the doubt.
    CallFollowsSeats,
    MarksHaveNoNonce,
    /// The doubt counts as the last command of the epoch before it.
    DoubtLengthensEpoch,
    /// Only the primary that won the doubtful election holds a roll call.
    DoubtDiesWithPrimary,
    /// Only the primary that met the witness knows that history is lost.
    LossDiesWithPrimary,
    /// An older copy of a disk speaks for it, though its mount is refused.
    RefusedCopyIsHeard,
    /// A witness that is forgotten during a roll call counts as heard.
    ForgottenAreHeard,
    /// A disk that is forgotten and returns has its seat again.
    ForgottenKeepSeats,
    /// It is enough to hear the other disks, though the vacant seats alone could agree to a new panel.
    VacantSeatsAreNeverAwaited,
    /// The last panel leaves records with none.
    RecordsOutliveSeats,
    RecoveryKeepsRecords,
    /// A lent disk's mark is not believed even for its own tenant.
    LendersAreIgnored,
    /// Half of the lenders may act during their roll call too.
    HalfOfLendersActInDoubt,
    /// Lenders leave unasked once their tenant holds nothing, though they do not know of its last removal.
    EmptyLendersLeave,
    /// An object is copied from a lent disk to a node while lenders still sit.
    CopyLeavesLenders,
    /// A put is granted before the witnesses have stored a mark from after the doubt.
    PutsWaitForNobody,
    /// Lenders whose tenant holds nothing leave unasked after a doubt too.
    IdleLendersLeaveUntold,
    /// Once the lenders witness only the early values, the nodes' word is enough for the end of one.
    NodesEndEarlyValues,
    /// Lenders are left only the early values, and an end that they had yet to witness is not counted as one.
    NarrowingForgetsEnds,
    /// A blank seat agrees to a new panel, as a forgotten disk's does.
    BlankSeatAgrees,
    /// Either of an older log's two panels ends later roll calls too.
    EitherPanelForEver,
    /// The end of a value on an unaware disk takes only the panel.
    NoDiskIsUnaware,
    /// A disk is aware once it has been fenced, though the blank panel may have left later.
    FenceMakesAware,
    /// A disk is unaware only if it still holds the value when the blank panel leaves.
    BlankPanelForgetsEnds,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Entry {
    Promote {
        nonce: u8,
    },
    Save(u8),
    /// An eviction, an expiry or a removal.
    Drop,
    Witnessed,
    CopyToNode,
    Seat(Owner, Set),
    Retire(Owner),
    Forget(Set),
    Doubt,
    Told(Owner),
    /// Of the home disk.
    Aware,
    /// The lenders witness only the values so far.
    Narrow,
    Heard(Owner),
    /// Drops what the call withholds, and ends it.
    Abandoned(Owner),
    HistoryLost,
    Recover,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Mark {
    epoch: u8,
    /// Zero in an epoch that a recovery began.
    nonce: u8,
    position: u8,
}

/// What applying a log gives.
#[derive(Default)]
struct Applied {
    /// The last mark of each epoch.
    epochs: Vec<Mark>,
    holder: Option<u8>,
    /// The values that have been held and no longer are, one bit each.
    ended: u8,
    /// Where the key last lost a value, unless the log says that this is witnessed.
    unwitnessed: Option<u8>,
    is_holder_on_a_node: bool,
    /// The lenders witness only early values. If so, whether the key holds one, and whether one has ended.
    is_narrowed: bool,
    is_holder_early: bool,
    has_early_end: bool,
    is_holder_at_home: bool,
    /// What the home disk must store, if it is unaware.
    unaware_until: Option<u8>,
    /// By owner.
    seats: [Seats; 2],
    forgotten: Set,
    is_lost: bool,
}

#[derive(Default)]
struct Seats {
    sitting: Set,
    leaving: Option<(Set, u8)>,
    called: Vec<Set>,
    doubts_holder: bool,
    is_untold: bool,
    is_either_enough: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    log: Vec<Entry>,
    /// The log as it was before the last rollback, if another may follow.
    given_up: Vec<Entry>,
    marks: [Mark; DISKS],
    /// The disks that have shown this primary their marks, and those of them that it has fenced.
    heard: Set,
    fenced: Set,
    destroyed: Set,
    /// The values that a client knows to be gone, one bit each.
    retired: u8,
    primary_knows_loss: bool,
    puts: u8,
    nonces: u8,
    left: Bounds,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Bounds {
    owner: Owner,
    panel: Set,
    /// An older log was given this panel too, as one that is leaving if it is of nodes. Either ends a roll call on that
    /// very log, and only the sitting one on a later log.
    second_panel: Set,
    /// If there is such a disk, it has the first value and any that a blank panel sits for. They are served only once it has mounted.
    home: Set,
    /// The first log is of lenders, and from before version 4. A backup of it seats these, which need not be `panel`.
    backup_panel: Set,
    /// The first value has yet to be put, so the log may go back to before the key had any. No value is dropped.
    starts_empty: bool,
    /// It may be seated once.
    next_panel: Option<(Owner, Set)>,
    /// Lenders that sit beside nodes may be left only the early values.
    narrows: bool,
    /// An operator may forget these.
    forgets: Set,
    forgotten_return: bool,
    recoveries: u8,
    values: u8,
    failovers: u8,
    rollbacks: u8,
    /// To the history that was given up.
    returns: u8,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Put,
    Append(Entry),
    Store {
        disk: usize,
    },
    /// Tells a client that the key's earlier values are gone.
    Answer,
    Mount {
        disk: usize,
    },
    OfferOlderCopy {
        disk: usize,
    },
    FailOver,
    RollBack {
        keep: usize,
    },
    Return,
}

struct Rules {
    bounds: Bounds,
    shortcut: Option<Shortcut>,
}

fn contains(set: Set, disk: NamespaceId) -> bool {
    set & 1 << u128::from_be_bytes(disk.0) != 0
}

/// The product's own arithmetic says what is enough.
fn panel(set: Set) -> Panel {
    Panel((0..=2 * DISKS as u128).map(NamespaceId::from).filter(|&disk| contains(set, disk)).collect())
}

fn is_half(set: Set, of: Set) -> bool {
    panel(of).has_half(|disk| contains(set, disk))
}

fn is_majority(set: Set, of: Set) -> bool {
    panel(of).has_majority(|disk| contains(set, disk))
}

impl Applied {
    fn mark(&self) -> Mark {
        self.epochs.last().copied().unwrap_or_default()
    }

    fn of(&self, owner: Owner) -> &Seats {
        &self.seats[owner as usize]
    }

    fn has_panel(&self) -> bool {
        self.seats.iter().any(|seats| seats.panels().next().is_some())
    }

    fn has_blank_panel(&self) -> bool {
        self.seats.iter().flat_map(Seats::panels).any(|panel| panel == BLANK)
    }

    fn is_holder_doubted(&self) -> bool {
        self.of(Nodes).doubts_holder || self.of(Lenders).doubts_holder && !self.is_holder_on_a_node
    }
}

impl Seats {
    fn panels(&self) -> impl Iterator<Item = Set> + use<> {
        self.leaving.map(|(old, _)| old).into_iter().chain([self.sitting]).filter(|&panel| panel != 0)
    }
}

impl State {
    /// The disks that have told this primary that they hold this position.
    fn stored(&self, position: u8) -> Set {
        (0..DISKS).filter(|&disk| self.marks[disk].position >= position).fold(0, |set, disk| set | 1 << disk)
            & self.fenced
    }
}

impl Rules {
    fn takes(&self, shortcut: Shortcut) -> bool {
        self.shortcut == Some(shortcut)
    }

    /// The seats whose disks have been forgotten.
    fn vacant(&self, applied: &Applied) -> Set {
        VACANT | if self.takes(Shortcut::ForgottenKeepSeats) { applied.forgotten } else { 0 }
    }

    /// The panels of which a roll call needs a majority.
    fn to_be_heard(&self, owner: Owner, panel: Set, vacant: Set) -> Vec<Set> {
        let taken = panel & !vacant;
        let is_excused = if self.takes(Shortcut::VacantSeatsAreNeverAwaited) {
            taken != 0
        } else {
            owner == Nodes && is_half(taken, panel)
        };
        let each = (0..DISKS).map(|disk| 1 << disk).filter(|disk| taken & disk != 0);
        if is_excused && !is_majority(taken, panel) { each.collect() } else { vec![panel] }
    }

    fn apply(&self, log: &[Entry]) -> Applied {
        let mut it = Applied::default();
        it.seats[self.bounds.owner as usize].sitting = self.bounds.panel;
        let second_panel = Some(self.bounds.second_panel).filter(|&panel| panel != 0);
        it.seats[Nodes as usize].leaving = second_panel.zip((self.bounds.owner == Nodes).then_some(START));
        it.unaware_until = (self.bounds.backup_panel != 0).then_some(START);
        for (position, &entry) in (0..).zip(log) {
            let ends_holder = match entry {
                Entry::Save(_) | Entry::Drop => true,
                Entry::Abandoned(owner) => it.of(owner).doubts_holder && (owner == Nodes || !it.is_holder_on_a_node),
                _ => false,
            };
            if let Some(value) = it.holder.take_if(|_| ends_holder) {
                it.ended |= 1 << value;
                it.unwitnessed = Some(position);
                if it.has_blank_panel() && !self.takes(Shortcut::BlankPanelForgetsEnds) {
                    it.unaware_until = Some(u8::MAX);
                }
                it.has_early_end |=
                    std::mem::take(&mut it.is_holder_early) && !self.takes(Shortcut::NodesEndEarlyValues);
            }
            match entry {
                Entry::Promote { nonce } => it.epochs.push(Mark { epoch: it.mark().epoch + 1, nonce, position }),
                Entry::Save(value) => {
                    (it.holder, it.is_holder_on_a_node) = (Some(value), it.of(Nodes).sitting != 0);
                    it.is_holder_at_home = value == 0;
                    it.seats.iter_mut().for_each(|seats| seats.doubts_holder = false);
                }
                Entry::Drop => {}
                Entry::Narrow => {
                    it.is_narrowed = true;
                    it.is_holder_early = it.holder.is_some() && !it.is_holder_on_a_node;
                    it.has_early_end = it.unwitnessed.is_some() && !self.takes(Shortcut::NarrowingForgetsEnds);
                }
                Entry::Witnessed => it.unwitnessed = None,
                Entry::CopyToNode => it.is_holder_on_a_node = true,
                Entry::Seat(owner, new) => {
                    let seats = &mut it.seats[owner as usize];
                    (seats.leaving, seats.sitting) = ((seats.sitting != 0).then_some((seats.sitting, position)), new);
                }
                Entry::Aware => it.unaware_until = None,
                Entry::Retire(owner) => {
                    let left = it.seats[owner as usize].leaving.take();
                    if matches!(left, Some((BLANK, _))) && (it.holder.is_some() || it.unaware_until.is_some()) {
                        it.unaware_until = Some(position);
                    }
                    if it.of(Lenders).panels().next().is_none() {
                        (it.is_narrowed, it.is_holder_early, it.has_early_end) = (false, false, false);
                    }
                    if it.holder.is_some() && !it.has_panel() && !self.takes(Shortcut::RecordsOutliveSeats) {
                        it.seats[owner as usize].sitting = 1 << DISKS;
                    }
                }
                Entry::Forget(disks) => {
                    it.forgotten |= disks;
                    let vacate = |panel: &mut Set| *panel = *panel & !disks | (*panel & disks) << DISKS;
                    for seats in it.seats.iter_mut().filter(|_| !self.takes(Shortcut::ForgottenKeepSeats)) {
                        seats.leaving.iter_mut().map(|(old, _)| old).chain([&mut seats.sitting]).for_each(vacate);
                    }
                }
                Entry::Doubt => {
                    let vacant = self.vacant(&it);
                    if self.bounds.backup_panel != 0 {
                        let seats = &mut it.seats[Lenders as usize];
                        seats.is_either_enough = position == START;
                        if position == START {
                            (seats.sitting, seats.called) = (self.bounds.backup_panel, Vec::from_iter(second_panel));
                        }
                    }
                    let seated = [Nodes, Lenders].into_iter().find(|&owner| it.of(owner).panels().next().is_some());
                    seated.into_iter().for_each(|owner| it.seats[owner as usize].is_untold = true);
                    for (owner, seats) in [Nodes, Lenders].into_iter().zip(&mut it.seats) {
                        seats.called.extend(seats.panels().flat_map(|panel| self.to_be_heard(owner, panel, vacant)));
                        if seats.leaving == Some((self.bounds.second_panel, START)) {
                            seats.is_either_enough = position == START || self.takes(Shortcut::EitherPanelForEver);
                            seats.called.drain(..usize::from(!seats.is_either_enough));
                        }
                        let is_spared = owner == Lenders && it.is_narrowed && !it.is_holder_early;
                        seats.doubts_holder = !seats.called.is_empty() && !is_spared;
                    }
                }
                Entry::Heard(owner) | Entry::Abandoned(owner) => {
                    let seats = &mut it.seats[owner as usize];
                    (seats.called, seats.doubts_holder) = (Vec::new(), false);
                }
                Entry::Told(owner) => it.seats[owner as usize].is_untold = false,
                Entry::HistoryLost => it.is_lost = true,
                Entry::Recover => {
                    it.epochs.push(Mark { epoch: it.mark().epoch + RECOVERY_LEAP, nonce: 0, position });
                    let holder = it.holder.filter(|_| self.takes(Shortcut::RecoveryKeepsRecords));
                    it = Applied { epochs: it.epochs, holder, ..Applied::default() };
                }
            }
            it.is_holder_at_home |= it.has_blank_panel();
            if entry != Entry::Doubt || self.takes(Shortcut::DoubtLengthensEpoch) {
                it.epochs.last_mut().expect("a log begins with a promotion").position = position;
            }
        }
        it
    }

    fn has_seen(&self, applied: &Applied, mark: Mark) -> bool {
        applied.epochs.iter().any(|last| {
            let is_same_nonce = last.nonce == mark.nonce || self.takes(Shortcut::MarksHaveNoNonce);
            let is_later_recovery = last.epoch > mark.epoch && last.nonce == 0;
            last.epoch == mark.epoch && is_same_nonce && mark.position <= last.position || is_later_recovery
        })
    }

    fn promote(&self, state: &mut State) {
        state.nonces += 1;
        state.log.push(Entry::Promote { nonce: state.nonces });
        (state.heard, state.fenced, state.primary_knows_loss) = (0, 0, false);
    }

    fn restore(&self, state: &mut State, log: Vec<Entry>) {
        let given_up = std::mem::replace(&mut state.log, log);
        state.given_up = if state.left.returns > 0 { given_up } else { Vec::new() };
        state.log.push(Entry::Doubt);
        self.promote(state);
    }

    fn served(&self, state: &State, applied: &Applied) -> Option<u8> {
        let awaits_witnesses =
            (applied.unwitnessed.is_some() || applied.has_early_end) && !self.takes(Shortcut::NextValueAtOnce);
        let is_withheld =
            applied.is_lost || state.primary_knows_loss || applied.is_holder_doubted() || awaits_witnesses;
        let is_away = applied.is_holder_at_home && self.bounds.home & !state.fenced != 0;
        applied.holder.filter(|_| !is_withheld && !is_away)
    }

    fn has_unaware_holder(&self, applied: &Applied) -> bool {
        (applied.unaware_until.is_some() || applied.has_blank_panel() && applied.holder.is_some())
            && !self.takes(Shortcut::NoDiskIsUnaware)
    }

    /// Whether these disks are enough of a panel to witness a removal.
    fn can_witness(&self, applied: &Applied, owner: Owner, disks: Set, panel: Set) -> bool {
        let is_called = owner == Lenders && (applied.of(owner).is_untold || !applied.of(owner).called.is_empty());
        if is_called && !self.takes(Shortcut::HalfOfLendersActInDoubt) {
            is_majority(disks, panel)
        } else {
            is_half(disks, panel)
        }
    }

    fn is_witnessed(&self, state: &State, applied: &Applied, position: u8) -> bool {
        let panels = [Nodes, Lenders].map(|owner| applied.of(owner).panels().map(move |panel| (owner, panel)));
        let mut panels = panels.into_iter().flatten().filter(|it| it.0 == Nodes || !applied.is_narrowed).peekable();
        panels.peek().is_some()
            && panels.all(|(owner, panel)| self.can_witness(applied, owner, state.stored(position), panel))
    }

    fn may_leave(&self, applied: &Applied, owner: Owner, knowing: Set, old: Set) -> bool {
        let agreed = knowing | self.vacant(applied) | if self.takes(Shortcut::BlankSeatAgrees) { BLANK } else { 0 };
        // Nothing covers a log from before its tenant held anything, once its lenders have left unasked in another history.
        let is_in_time = if applied.of(owner).is_untold {
            self.takes(Shortcut::IdleLendersLeaveUntold)
        } else {
            !self.bounds.starts_empty
        };
        let is_idle = applied.holder.is_none()
            && (applied.unwitnessed.is_none() || self.takes(Shortcut::EmptyLendersLeave))
            && !applied.has_early_end
            && is_in_time;
        self.takes(Shortcut::PanelLeavesAtOnce)
            || old == BLANK
            || match owner {
                Nodes if self.takes(Shortcut::HalfAgreeToLeave) => is_half(agreed, old),
                Nodes => is_majority(agreed, old),
                Lenders => is_idle || self.can_witness(applied, owner, agreed, old),
            }
    }

    /// What the primary may propose now, puts apart.
    fn proposals(&self, state: &State, applied: &Applied) -> Vec<Entry> {
        let mut entries = Vec::from_iter(applied.holder.map(|_| Entry::Drop));
        let is_witnessed = |position| self.is_witnessed(state, applied, position);
        entries.extend(applied.unwitnessed.is_some_and(is_witnessed).then_some(Entry::Witnessed));
        entries.extend((state.left.forgets != 0).then_some(Entry::Forget(state.left.forgets)));
        let stored =
            |position| if self.takes(Shortcut::FenceMakesAware) { state.fenced } else { state.stored(position) };
        let is_aware = applied.unaware_until.is_some_and(|position| stored(position) & self.bounds.home != 0);
        entries.extend((is_aware && !applied.has_blank_panel()).then_some(Entry::Aware));
        let nodes_sit = applied.of(Nodes).sitting != 0;
        let lenders_sit = applied.of(Lenders).panels().next().is_some();
        entries
            .extend((self.bounds.narrows && nodes_sit && lenders_sit && !applied.is_narrowed).then_some(Entry::Narrow));
        let lenders_let_go = !lenders_sit || self.takes(Shortcut::CopyLeavesLenders);
        let is_trusted = applied.holder.is_some() && !applied.is_holder_doubted();
        let may_copy = nodes_sit && lenders_let_go && is_trusted && !applied.is_holder_on_a_node;
        entries.extend(may_copy.then_some(Entry::CopyToNode));
        for owner in [Nodes, Lenders] {
            let seats = applied.of(owner);
            if let Some((old, since)) = seats.leaving {
                entries
                    .extend(self.may_leave(applied, owner, state.stored(since), old).then_some(Entry::Retire(owner)));
            } else if owner == Lenders && nodes_sit {
                entries.extend((seats.sitting != 0).then_some(Entry::Seat(owner, 0)));
            } else {
                entries.extend(state.left.next_panel.filter(|it| it.0 == owner).map(|it| Entry::Seat(owner, it.1)));
                let is_deserted = seats.sitting != 0 && seats.sitting & !VACANT == 0;
                let has_left = state.log.contains(&Entry::Seat(owner, 0));
                entries.extend((is_deserted && !has_left).then_some(Entry::Seat(owner, 0)));
                entries.extend((is_deserted && self.bounds.home != 0).then_some(Entry::Seat(owner, BLANK)));
            }
            let can_tell = seats.panels().all(|panel| self.can_witness(applied, owner, state.fenced, panel));
            entries.extend((seats.is_untold && can_tell).then_some(Entry::Told(owner)));
            if seats.called.is_empty() {
                continue;
            }
            let called =
                if self.takes(Shortcut::CallFollowsSeats) { vec![seats.sitting] } else { seats.called.clone() };
            let is_enough = if self.takes(Shortcut::HalfAreHeard) { is_half } else { is_majority };
            let heard =
                state.heard | BLANK | if self.takes(Shortcut::ForgottenAreHeard) { applied.forgotten } else { 0 };
            let panels_heard = called.iter().filter(|&&panel| is_enough(heard, panel)).count();
            if panels_heard == called.len() || seats.is_either_enough && panels_heard > 0 {
                entries.push(Entry::Heard(owner));
            } else if !called.iter().all(|&panel| is_majority(heard | !(applied.forgotten | VACANT), panel))
                || owner == Lenders && applied.holder.is_none() && applied.unwitnessed.is_none()
            {
                entries.push(Entry::Abandoned(owner));
            }
        }
        entries
    }
}

impl Model for Rules {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let puts = u8::from(!self.bounds.starts_empty);
        let log = Vec::from_iter([Entry::Promote { nonce: 1 }].into_iter().chain((0..puts).map(Entry::Save)));
        vec![State {
            marks: [self.apply(&log).mark(); DISKS],
            log,
            given_up: Vec::new(),
            heard: 0,
            fenced: (1 << DISKS) - 1,
            destroyed: 0,
            retired: 0,
            primary_knows_loss: false,
            puts,
            nonces: 1,
            left: self.bounds,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let applied = self.apply(&state.log);
        actions.extend((state.left.failovers > 0).then_some(Action::FailOver));
        if state.left.rollbacks > 0 {
            let start = if self.bounds.starts_empty { 1 } else { 2 };
            let forgetting = state.log.iter().position(|entry| matches!(entry, Entry::Forget(_)));
            let least = forgetting.filter(|_| self.bounds.forgotten_return).map_or(start, |at| at + 1);
            actions.extend((least..=state.log.len()).map(|keep| Action::RollBack { keep }));
        }
        actions.extend((!state.given_up.is_empty()).then_some(Action::Return));
        // Nothing more is served from this log, and no new value is taken.
        if applied.is_lost {
            return actions.extend((state.left.recoveries > 0).then_some(Action::Append(Entry::Recover)));
        }
        let is_last_history = state.left.rollbacks == 0 && state.given_up.is_empty();
        let Bounds { panel, second_panel, backup_panel, home, next_panel, .. } = self.bounds;
        let in_play =
            (panel | second_panel | backup_panel | home | next_panel.unwrap_or_default().1) & !state.destroyed;
        for disk in (0..DISKS).filter(|disk| in_play & 1 << disk != 0) {
            let is_fenced = state.fenced & 1 << disk != 0;
            actions.push(if is_fenced { Action::Store { disk } } else { Action::Mount { disk } });
            actions.extend(self.takes(Shortcut::RefusedCopyIsHeard).then_some(Action::OfferOlderCopy { disk }));
        }
        let matters = |entry: &Entry| match entry {
            Entry::Told(owner) => !is_last_history && (*owner == Lenders || state.puts < self.bounds.values),
            Entry::Drop => !self.bounds.starts_empty,
            _ => true,
        };
        actions.extend(self.proposals(state, &applied).into_iter().filter(matters).map(Action::Append));
        // In the last history, what a client learns can't be taken back any more.
        // A disk that can take a put has been given a seat, or else others have.
        let may_put = !is_last_history && applied.has_panel() || state.log.contains(&Entry::Recover);
        let are_told = applied.seats.iter().all(|seats| !seats.is_untold) || self.takes(Shortcut::PutsWaitForNobody);
        if self.has_unaware_holder(&applied) {
            return;
        }
        actions.extend((state.puts < self.bounds.values && may_put && are_told).then_some(Action::Put));
        if !is_last_history {
            let is_witnessed = self.is_witnessed(state, &applied, applied.mark().position) && !applied.has_early_end;
            actions.extend((is_witnessed || self.takes(Shortcut::AnswerAtOnce)).then_some(Action::Answer));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let applied = self.apply(&state.log);
        match action {
            Action::Put => {
                state.log.push(Entry::Save(state.puts));
                state.puts += 1;
            }
            Action::Append(entry) => {
                state.log.push(entry);
                match entry {
                    Entry::Seat(_, 0 | BLANK) => {}
                    Entry::Seat(..) => state.left.next_panel = None,
                    Entry::Forget(_) if self.bounds.forgotten_return => state.left.forgets = 0,
                    Entry::Forget(disks) => (state.destroyed, state.left.forgets) = (disks, 0),
                    Entry::Recover => {
                        state.left.recoveries -= 1;
                        self.promote(&mut state);
                    }
                    _ => {}
                }
            }
            Action::OfferOlderCopy { disk } => state.heard |= 1 << disk,
            Action::Store { disk } => state.marks[disk] = applied.mark(),
            Action::Answer => state.retired |= applied.ended,
            Action::Mount { disk } => {
                state.heard |= 1 << disk;
                if self.has_seen(&applied, state.marks[disk]) {
                    state.marks[disk] = applied.mark();
                    state.fenced |= 1 << disk;
                } else if self.takes(Shortcut::LossDiesWithPrimary) {
                    state.primary_knows_loss = true;
                } else if self.bounds.owner == Nodes || !self.takes(Shortcut::LendersAreIgnored) {
                    state.log.push(Entry::HistoryLost);
                }
            }
            Action::FailOver => {
                state.left.failovers -= 1;
                state.log.extend(self.takes(Shortcut::DoubtDiesWithPrimary).then_some(Entry::Heard(Nodes)));
                self.promote(&mut state);
            }
            Action::RollBack { keep } => {
                state.left.rollbacks -= 1;
                self.restore(&mut state, before.log[..keep].to_vec());
            }
            Action::Return => {
                state.left.returns -= 1;
                self.restore(&mut state, before.given_up.clone());
            }
        }
        // Whatever can be read is read at once.
        let applied = self.apply(&state.log);
        if let Some(value) = self.served(&state, &applied) {
            state.retired |= applied.ended | ((1 << value) - 1);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |rules: &Self, state| {
                rules.served(state, &rules.apply(&state.log)).is_none_or(|value| state.retired & 1 << value == 0)
            }),
            Property::sometimes(SERVES, |rules: &Self, state: &State| {
                let ends_doubt =
                    if rules.bounds.recoveries > 0 { Entry::Recover } else { Entry::Heard(rules.bounds.owner) };
                state.log.contains(&ends_doubt)
                    && rules.served(state, &rules.apply(&state.log)) == Some(rules.bounds.values - 1)
            }),
        ]
    }
}

const SAFE: &str = "no value returns";
const SERVES: &str = "the last value is served after a roll call, or a recovery if there may be one";

const SEARCHES: [Bounds; 34] = {
    const ONCE: Bounds = Bounds {
        owner: Nodes,
        panel: 0b011,
        second_panel: 0,
        home: 0,
        backup_panel: 0,
        starts_empty: false,
        next_panel: None,
        narrows: false,
        forgets: 0,
        forgotten_return: false,
        recoveries: 0,
        values: 2,
        failovers: 0,
        rollbacks: 1,
        returns: 0,
    };
    const LENT: Bounds = Bounds { owner: Lenders, ..ONCE };
    const FORKED: Bounds = Bounds { starts_empty: true, returns: 1, ..ONCE };
    [
        Bounds { panel: 0b111, ..FORKED },
        Bounds { panel: 0b001, next_panel: Some((Nodes, 0b010)), ..FORKED },
        Bounds { owner: Lenders, next_panel: Some((Lenders, 0b001)), ..FORKED },
        Bounds { owner: Lenders, panel: 0b001, next_panel: Some((Lenders, 0b010)), ..FORKED },
        Bounds { panel: 0b011 | BLANK, ..FORKED },
        Bounds { panel: 0b011 | BLANK, next_panel: Some((Nodes, 0b001)), values: 1, ..ONCE },
        Bounds { panel: 0b011 | BLANK, forgets: 0b010, returns: 1, values: 1, ..ONCE },
        Bounds { panel: 0b001, second_panel: 0b111, ..ONCE },
        Bounds { panel: 0b001, backup_panel: 0b001, second_panel: 0b111, home: 0b010, ..LENT },
        Bounds { panel: 0b110, backup_panel: 0b001, home: 0b001, returns: 1, values: 1, ..LENT },
        Bounds { panel: 0b001, next_panel: Some((Nodes, 0b010)), forgets: 0b001, home: 0b100, values: 1, ..ONCE },
        Bounds { panel: 0b001, next_panel: Some((Nodes, 0b100)), forgets: 0b001, home: 0b100, values: 1, ..ONCE },
        Bounds { panel: 0b001, next_panel: Some((Lenders, 0b010)), forgets: 0b001, home: 0b100, values: 1, ..LENT },
        Bounds { panel: 0b001, next_panel: Some((Lenders, 0b100)), forgets: 0b001, home: 0b100, values: 1, ..LENT },
        Bounds { panel: 0b001, next_panel: Some((Nodes, 0b010)), forgets: 0b001, home: 0b100, values: 1, ..LENT },
        Bounds { failovers: 1, ..ONCE },
        Bounds { rollbacks: 2, ..ONCE },
        Bounds { recoveries: 1, returns: 1, ..ONCE },
        Bounds { forgets: 0b010, returns: 1, ..ONCE },
        Bounds { panel: 0b001, next_panel: Some((Nodes, 0b010)), ..ONCE },
        Bounds { next_panel: Some((Nodes, 0b110)), ..ONCE },
        Bounds { panel: 0b111, next_panel: Some((Nodes, 0b011)), ..ONCE },
        Bounds { next_panel: Some((Nodes, 0b001)), returns: 1, ..ONCE },
        Bounds { next_panel: Some((Nodes, 0b001)), forgets: 0b010, ..ONCE },
        Bounds { forgets: 0b010, forgotten_return: true, ..ONCE },
        Bounds {
            panel: 0b111,
            next_panel: Some((Nodes, 0b010)),
            forgotten_return: true,
            forgets: 0b110,
            values: 1,
            ..ONCE
        },
        Bounds { panel: 0b001, next_panel: Some((Nodes, 0b010)), forgets: 0b001, ..ONCE },
        Bounds { panel: 0b001, next_panel: Some((Lenders, 0b010)), forgets: 0b001, ..LENT },
        Bounds { next_panel: Some((Lenders, 0b100)), forgets: 0b010, values: 1, ..LENT },
        Bounds { next_panel: Some((Lenders, 0b110)), ..LENT },
        Bounds { next_panel: Some((Lenders, 0b001)), returns: 1, ..LENT },
        Bounds { panel: 0b001, next_panel: Some((Lenders, 0b010)), returns: 1, ..LENT },
        Bounds { panel: 0b001, next_panel: Some((Nodes, 0b010)), returns: 1, values: 1, ..LENT },
        Bounds { panel: 0b001, next_panel: Some((Nodes, 0b010)), narrows: true, values: 1, ..LENT },
    ]
};

#[test]
fn no_value_returns_however_long_its_witnesses_are_silent() {
    for bounds in SEARCHES {
        let searched = Rules { bounds, shortcut: None }.checker().threads(4).spawn_dfs().join();
        println!("{bounds:?}: {} states", searched.unique_state_count());
        searched.assert_properties();
    }
}

#[test]
fn every_shortcut_of_the_witnesses_fails() {
    use Shortcut::*;
    let shortcuts = [
        AnswerAtOnce,
        NextValueAtOnce,
        HalfAreHeard,
        PanelLeavesAtOnce,
        HalfAgreeToLeave,
        CallFollowsSeats,
        MarksHaveNoNonce,
        DoubtLengthensEpoch,
        DoubtDiesWithPrimary,
        LossDiesWithPrimary,
        RefusedCopyIsHeard,
        ForgottenAreHeard,
        ForgottenKeepSeats,
        VacantSeatsAreNeverAwaited,
        RecordsOutliveSeats,
        RecoveryKeepsRecords,
        LendersAreIgnored,
        HalfOfLendersActInDoubt,
        EmptyLendersLeave,
        CopyLeavesLenders,
        PutsWaitForNobody,
        IdleLendersLeaveUntold,
        NodesEndEarlyValues,
        NarrowingForgetsEnds,
        BlankSeatAgrees,
        EitherPanelForEver,
        NoDiskIsUnaware,
        FenceMakesAware,
        BlankPanelForgetsEnds,
    ];
    let fails = |shortcut, bounds| {
        let checker = Rules { bounds, shortcut: Some(shortcut) }.checker().threads(4);
        let path = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join().discovery(SAFE);
        path.inspect(|path| println!("{shortcut:?}: {:?}", path.clone().into_actions())).is_some()
    };
    // A search that finds nothing is the slow kind, so each shortcut gets those that could use it.
    let could_use = |shortcut, bounds: &Bounds| match shortcut {
        ForgottenAreHeard => bounds.forgets != 0,
        ForgottenKeepSeats => bounds.forgotten_return,
        VacantSeatsAreNeverAwaited => bounds.forgets != 0 && bounds.owner == Lenders && bounds.panel != bounds.forgets,
        RecordsOutliveSeats => bounds.forgets == bounds.panel,
        RecoveryKeepsRecords => bounds.recoveries > 0,
        LendersAreIgnored | EmptyLendersLeave => bounds.owner == Lenders,
        HalfOfLendersActInDoubt => bounds.owner == Lenders && bounds.returns > 0,
        CopyLeavesLenders => bounds.owner == Lenders && matches!(bounds.next_panel, Some((Nodes, _))),
        PutsWaitForNobody => bounds.starts_empty,
        IdleLendersLeaveUntold => bounds.starts_empty && bounds.owner == Lenders && bounds.panel == 0b001,
        NodesEndEarlyValues | NarrowingForgetsEnds => bounds.narrows,
        EitherPanelForEver => bounds.second_panel != 0,
        NoDiskIsUnaware => bounds.home != 0,
        FenceMakesAware | BlankPanelForgetsEnds => bounds.home != 0 && bounds.owner == Nodes,
        BlankSeatAgrees => bounds.panel & BLANK != 0,
        _ => !bounds.starts_empty && bounds.home == 0,
    };
    let is_caught = |shortcut| SEARCHES.into_iter().any(|it| could_use(shortcut, &it) && fails(shortcut, it));
    let survivors = shortcuts.into_iter().filter(|&shortcut| !is_caught(shortcut));
    assert_eq!(Vec::from_iter(survivors), []);
}
