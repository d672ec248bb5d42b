//! The rules by which disks witness history, as an abstract model of one key, searched exhaustively within bounds.
//!
//! The log may go back to any prefix, which is then a copy, or to the history that it last gave up. The next leader's first
//! entry is then a doubt: the model in `kvkeep-consensus` checks that it is. Any disk may stay silent for ever. A value must
//! not be served once a client has been told that it is gone, or could have read a later one in any history. A disk that is
//! forgotten returns only where no log from before that does. An operator vouches only for a log that has lost nothing.

use kvkeep_catalog::Panel;
use kvkeep_protocol::NamespaceId;
use stateright::{Checker, HasDiscoveries, Model, Property};

/// A set of disks, one bit each. A panel is its disks, and the following.
type Set = u8;
const DISKS: usize = 3;
const ALL: Set = (1 << DISKS) - 1;
/// A seat for each disk to leave vacant.
const VACANT: Set = ALL << DISKS;
const UNANIMOUS: Set = 1 << (2 * DISKS);
const RECOVERY_LEAP: u8 = 8;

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
    RecoveryKeepsRecords,
    /// A put is granted before the witnesses have stored a mark from after the doubt.
    PutsWaitForNobody,
    /// Either disk of a unanimous pair witnesses a removal.
    HalfOfUnanimousWitness,
    /// A log that names no witnesses serves its records without an operator.
    NobodyVouches,
    /// A put is granted while no panel sits.
    PutsNeedNoPanel,
    /// A copied log that names no witnesses seats some without an operator.
    CopyGoesOn,
    /// A copy waits for an operator only if it has no panel at all, and not if vacant seats could replace the one it has.
    CopyWithVacantSeatsGoesOn,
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
    Seat(Set),
    Retire,
    Forget(Set),
    Doubt {
        is_copied: bool,
    },
    DoubtWitnessed,
    Heard,
    /// An operator's word that the log has lost nothing.
    Vouched,
    /// An operator's order to drop what the call withholds.
    Abandoned,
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
    sitting: Set,
    leaving: Option<(Set, u8)>,
    /// The panels that the roll calls must hear, with zero for a call that has none.
    called: Vec<Set>,
    doubts_holder: bool,
    /// Where the last doubt is, until the witnesses know of it.
    unwitnessed_doubt: Option<u8>,
    awaits_operator: bool,
    forgotten: Set,
    is_lost: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    log: Vec<Entry>,
    /// The log as it was before the last rollback, if another may follow.
    given_up: Vec<Entry>,
    /// No entry of any history is missing from the log.
    is_current: bool,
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
    /// With none, the log is from before the first node, or from a release that named no witnesses.
    panel: Set,
    /// The first value has yet to be put, so the log may go back to before the key had any. No value is dropped.
    starts_empty: bool,
    /// Each may be seated once, in this order, in whichever history.
    next_panels: [Set; 2],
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

fn among(set: Set) -> impl Fn(NamespaceId) -> bool {
    move |disk| set & 1 << u128::from_be_bytes(disk.0) != 0
}

/// The product's own arithmetic says what is enough.
fn panel(set: Set) -> Panel {
    let disks = (0..DISKS as u128).map(NamespaceId::from).filter(|&disk| among(set)(disk)).collect();
    Panel { disks, vacant: (set & VACANT).count_ones() as u8, is_unanimous: set & UNANIMOUS != 0 }
}

impl Applied {
    fn mark(&self) -> Mark {
        self.epochs.last().copied().unwrap_or_default()
    }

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

    fn apply(&self, log: &[Entry]) -> Applied {
        let mut it = Applied { sitting: self.bounds.panel, ..Applied::default() };
        for (position, &entry) in (0..).zip(log) {
            let ends_holder =
                matches!(entry, Entry::Save(_) | Entry::Drop) || entry == Entry::Abandoned && it.doubts_holder;
            if let Some(value) = it.holder.take_if(|_| ends_holder) {
                it.ended |= 1 << value;
                it.unwitnessed = (it.sitting != 0).then_some(position);
            }
            match entry {
                Entry::Promote { nonce } => it.epochs.push(Mark { epoch: it.mark().epoch + 1, nonce, position }),
                Entry::Save(value) => (it.holder, it.doubts_holder) = (Some(value), false),
                Entry::Drop => {}
                Entry::Witnessed => it.unwitnessed = None,
                Entry::Seat(new) => {
                    (it.leaving, it.sitting) = ((it.sitting != 0).then_some((it.sitting, position)), new)
                }
                Entry::Retire => it.leaving = None,
                Entry::Forget(disks) => {
                    it.forgotten |= disks;
                    let vacate = |panel: &mut Set| *panel = *panel & !disks | (*panel & disks) << DISKS;
                    if !self.takes(Shortcut::ForgottenKeepSeats) {
                        it.leaving.iter_mut().map(|(old, _)| old).chain([&mut it.sitting]).for_each(vacate);
                    }
                }
                Entry::Doubt { is_copied } => {
                    let is_outvoted =
                        panel(it.sitting).can_agree(|_| false) && !self.takes(Shortcut::CopyWithVacantSeatsGoesOn);
                    it.awaits_operator |=
                        is_copied && (it.sitting == 0 || is_outvoted) && !self.takes(Shortcut::CopyGoesOn);
                    it.unwitnessed_doubt = Some(position);
                    // The other keys' records are called in any case.
                    let called = Vec::from_iter(it.panels().map(|it| self.seats_at_doubt(it, log)));
                    it.called.extend(if called.is_empty() { vec![0] } else { called });
                    it.doubts_holder = true;
                }
                Entry::Heard | Entry::Vouched | Entry::Abandoned => {
                    (it.called, it.doubts_holder) = (Vec::new(), false);
                    it.awaits_operator &= entry != Entry::Vouched;
                }
                Entry::DoubtWitnessed => {
                    let doubt = it.unwitnessed_doubt.take();
                    it.unwitnessed.take_if(|&mut end| Some(end) < doubt);
                }
                Entry::HistoryLost => it.is_lost = true,
                Entry::Recover => {
                    it.epochs.push(Mark { epoch: it.mark().epoch + RECOVERY_LEAP, nonce: 0, position });
                    let holder = it.holder.filter(|_| self.takes(Shortcut::RecoveryKeepsRecords));
                    it = Applied { epochs: it.epochs, holder, ..Applied::default() };
                }
            }
            if !matches!(entry, Entry::Doubt { .. }) || self.takes(Shortcut::DoubtLengthensEpoch) {
                it.epochs.last_mut().expect("a log begins with a promotion").position = position;
            }
        }
        it
    }

    /// A disk that kept its seat when it was forgotten would still not be waited for.
    fn seats_at_doubt(&self, seats: Set, log: &[Entry]) -> Set {
        let forgets = self.bounds.forgets;
        let is_excused = self.takes(Shortcut::ForgottenKeepSeats) && log.contains(&Entry::Forget(forgets));
        if is_excused { seats & !forgets | (seats & forgets) << DISKS } else { seats }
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

    fn restore(&self, state: &mut State, log: Vec<Entry>, is_copied: bool) {
        state.is_current &= log == state.log;
        let given_up = std::mem::replace(&mut state.log, log);
        state.given_up = if state.left.returns > 0 { given_up } else { Vec::new() };
        state.log.push(Entry::Doubt { is_copied });
        self.promote(state);
    }

    fn served(&self, state: &State, applied: &Applied) -> Option<u8> {
        let awaits_witnesses = applied.unwitnessed.is_some() && !self.takes(Shortcut::NextValueAtOnce);
        let is_withheld = applied.is_lost || state.primary_knows_loss || applied.doubts_holder || awaits_witnesses;
        applied.holder.filter(|_| !is_withheld)
    }

    fn can_witness(&self, applied: &Applied, disks: Set) -> bool {
        let ignored = if self.takes(Shortcut::HalfOfUnanimousWitness) { UNANIMOUS } else { 0 };
        applied.sitting != 0 && applied.panels().all(|it| panel(it & !ignored).can_witness(among(disks)))
    }

    fn may_leave(&self, knowing: Set, old: Set) -> bool {
        let is_half = || panel(old & ALL).can_witness(among(knowing));
        panel(old).can_agree(among(knowing))
            || self.takes(Shortcut::PanelLeavesAtOnce)
            || self.takes(Shortcut::HalfAgreeToLeave) && is_half()
    }

    fn is_heard(&self, heard: Set, called: Set) -> bool {
        if called == 0 {
            self.takes(Shortcut::NobodyVouches)
        } else if self.takes(Shortcut::HalfAreHeard) {
            panel(called).can_witness(among(heard))
        } else if self.takes(Shortcut::VacantSeatsAreNeverAwaited) {
            called & ALL & !heard == 0
        } else {
            panel(called).to_be_heard().iter().all(|it| it.is_heard(among(heard)))
        }
    }

    /// What the primary may propose now, puts apart.
    fn proposals(&self, state: &State, applied: &Applied) -> Vec<Entry> {
        let mut entries = Vec::from_iter(applied.holder.filter(|_| !self.bounds.starts_empty).map(|_| Entry::Drop));
        let is_witnessed = |position| self.can_witness(applied, state.stored(position));
        entries.extend(applied.unwitnessed.is_some_and(is_witnessed).then_some(Entry::Witnessed));
        entries.extend((state.left.forgets != 0).then_some(Entry::Forget(state.left.forgets)));
        if let Some((old, since)) = applied.leaving {
            entries.extend(self.may_leave(state.stored(since), old).then_some(Entry::Retire));
        } else if state.left.next_panels[0] != 0 && !applied.awaits_operator {
            entries.push(Entry::Seat(state.left.next_panels[0]));
        }
        let is_told = applied.unwitnessed_doubt.is_some() && self.can_witness(applied, state.fenced);
        entries.extend(is_told.then_some(Entry::DoubtWitnessed));
        if !applied.called.is_empty() {
            let called =
                if self.takes(Shortcut::CallFollowsSeats) { vec![applied.sitting] } else { applied.called.clone() };
            let heard = state.heard | if self.takes(Shortcut::ForgottenAreHeard) { applied.forgotten } else { 0 };
            if called.iter().all(|&it| self.is_heard(heard, it)) {
                entries.push(Entry::Heard);
            } else if !called.iter().all(|&it| self.is_heard(ALL & !applied.forgotten, it)) {
                entries.extend([Entry::Abandoned].into_iter().chain(state.is_current.then_some(Entry::Vouched)));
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
            is_current: true,
            heard: 0,
            fenced: ALL,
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
        let Bounds { panel, next_panels: [next, last], .. } = self.bounds;
        let in_play = (panel | next | last) & !state.destroyed;
        for disk in (0..DISKS).filter(|disk| in_play & 1 << disk != 0) {
            let is_fenced = state.fenced & 1 << disk != 0;
            actions.push(if is_fenced { Action::Store { disk } } else { Action::Mount { disk } });
            actions.extend(self.takes(Shortcut::RefusedCopyIsHeard).then_some(Action::OfferOlderCopy { disk }));
        }
        // In the last history this allows no put, and clears nothing that `Witnessed` would not.
        let matters = |entry: &Entry| *entry != Entry::DoubtWitnessed || !is_last_history;
        actions.extend(self.proposals(state, &applied).into_iter().filter(matters).map(Action::Append));
        // In the last history, what a client learns can't be taken back any more.
        let are_told = applied.unwitnessed_doubt.is_none() || self.takes(Shortcut::PutsWaitForNobody);
        let has_witnesses = if applied.sitting == 0 { self.takes(Shortcut::PutsNeedNoPanel) } else { are_told };
        let may_put = !is_last_history && has_witnesses || state.log.contains(&Entry::Recover);
        actions.extend((state.puts < self.bounds.values && may_put).then_some(Action::Put));
        if !is_last_history {
            let is_witnessed = self.can_witness(&applied, state.stored(applied.mark().position));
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
                    Entry::Seat(_) => state.left.next_panels = [state.left.next_panels[1], 0],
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
                } else {
                    state.log.push(Entry::HistoryLost);
                }
            }
            Action::FailOver => {
                state.left.failovers -= 1;
                state.log.extend(self.takes(Shortcut::DoubtDiesWithPrimary).then_some(Entry::Heard));
                self.promote(&mut state);
            }
            Action::RollBack { keep } => {
                state.left.rollbacks -= 1;
                self.restore(&mut state, before.log[..keep].to_vec(), true);
            }
            Action::Return => {
                state.left.returns -= 1;
                self.restore(&mut state, before.given_up.clone(), false);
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
                let ends_doubt = if rules.bounds.recoveries > 0 { Entry::Recover } else { Entry::Heard };
                state.log.contains(&ends_doubt)
                    && rules.served(state, &rules.apply(&state.log)) == Some(rules.bounds.values - 1)
            }),
        ]
    }
}

const SAFE: &str = "no value returns";
const SERVES: &str = "the last value is served after a roll call, or a recovery if there may be one";

const SEARCHES: [Bounds; 21] = {
    const ONCE: Bounds = Bounds {
        panel: 0b011,
        starts_empty: false,
        next_panels: [0; 2],
        forgets: 0,
        forgotten_return: false,
        recoveries: 0,
        values: 2,
        failovers: 0,
        rollbacks: 1,
        returns: 0,
    };
    const FORKED: Bounds = Bounds { starts_empty: true, returns: 1, ..ONCE };
    [
        Bounds { panel: 0b111, ..FORKED },
        Bounds { panel: 0b001, next_panels: [0b010, 0], ..FORKED },
        Bounds { panel: 0b011 | UNANIMOUS, ..FORKED },
        Bounds { panel: 0, next_panels: [0b001, 0b010], ..FORKED },
        Bounds { panel: 1 << DISKS, next_panels: [0b010, 0b100], ..FORKED },
        Bounds { panel: 0, next_panels: [0b001, 0], ..ONCE },
        Bounds { panel: 0, next_panels: [0b001, 0b010], returns: 1, values: 1, ..ONCE },
        Bounds { panel: 0b011 | UNANIMOUS, next_panels: [0b001, 0], values: 1, ..ONCE },
        Bounds { panel: 0b011 | UNANIMOUS, forgets: 0b010, returns: 1, values: 1, ..ONCE },
        Bounds { failovers: 1, ..ONCE },
        Bounds { rollbacks: 2, ..ONCE },
        Bounds { recoveries: 1, returns: 1, ..ONCE },
        Bounds { forgets: 0b010, returns: 1, ..ONCE },
        Bounds { panel: 0b001, next_panels: [0b010, 0], ..ONCE },
        Bounds { next_panels: [0b110, 0], ..ONCE },
        Bounds { panel: 0b111, next_panels: [0b011, 0], ..ONCE },
        Bounds { next_panels: [0b001, 0], returns: 1, ..ONCE },
        Bounds { next_panels: [0b001, 0], forgets: 0b010, ..ONCE },
        Bounds { forgets: 0b010, forgotten_return: true, ..ONCE },
        Bounds { panel: 0b111, next_panels: [0b010, 0], forgotten_return: true, forgets: 0b110, values: 1, ..ONCE },
        Bounds { panel: 0b001, next_panels: [0b010, 0], forgets: 0b001, ..ONCE },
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
        RecoveryKeepsRecords,
        PutsWaitForNobody,
        HalfOfUnanimousWitness,
        NobodyVouches,
        PutsNeedNoPanel,
        CopyGoesOn,
        CopyWithVacantSeatsGoesOn,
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
        VacantSeatsAreNeverAwaited => bounds.forgets == bounds.panel,
        RecoveryKeepsRecords => bounds.recoveries > 0,
        PutsWaitForNobody => bounds.starts_empty,
        HalfOfUnanimousWitness => bounds.panel & UNANIMOUS != 0,
        NobodyVouches | PutsNeedNoPanel | CopyGoesOn => bounds.panel == 0,
        CopyWithVacantSeatsGoesOn => bounds.panel & VACANT != 0,
        _ => !bounds.starts_empty && bounds.panel != 0,
    };
    let is_caught = |shortcut| SEARCHES.into_iter().any(|it| could_use(shortcut, &it) && fails(shortcut, it));
    let survivors = shortcuts.into_iter().filter(|&shortcut| !is_caught(shortcut));
    assert_eq!(Vec::from_iter(survivors), []);
}
