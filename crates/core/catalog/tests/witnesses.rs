//! The rules by which disks witness history, as an abstract model of one key, searched exhaustively within bounds.
//!
//! The log may go back to any prefix, or to the history that it last gave up. The next leader's first entry is then a
//! doubt: the model in `kvkeep-consensus` checks that it is. Any disk may stay silent for ever. A value must not be served
//! once a client has been told that it is gone, or could have read a later one.

use kvkeep_catalog::Panel;
use kvkeep_protocol::NamespaceId;
use stateright::{Checker, HasDiscoveries, Model, Property};

/// A set of disks, one bit each.
type Set = u8;
const DISKS: usize = 3;
const VALUES: u8 = 2;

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
    Doubt,
    Heard,
    HistoryLost,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Mark {
    epoch: u8,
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
    is_holder_doubted: bool,
    sitting: Set,
    leaving: Option<(Set, u8)>,
    called: Vec<Set>,
    is_lost: bool,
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
    /// The values that a client knows to be gone, one bit each.
    retired: u8,
    primary_knows_loss: bool,
    puts: u8,
    nonces: u8,
    left: Bounds,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Bounds {
    panel: Set,
    /// It may be seated once.
    next_panel: Option<Set>,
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
    Panel((0..DISKS as u128).map(NamespaceId::from).filter(|&disk| contains(set, disk)).collect())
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

    fn panels(&self) -> impl Iterator<Item = Set> + use<> {
        self.leaving.map(|(old, _)| old).into_iter().chain([self.sitting])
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
            if matches!(entry, Entry::Save(_) | Entry::Drop)
                && let Some(value) = it.holder.take()
            {
                it.ended |= 1 << value;
                it.unwitnessed = Some(position);
            }
            match entry {
                Entry::Promote { nonce } => it.epochs.push(Mark { epoch: it.mark().epoch + 1, nonce, position }),
                Entry::Save(value) => (it.holder, it.is_holder_doubted) = (Some(value), false),
                Entry::Drop => {}
                Entry::Witnessed => it.unwitnessed = None,
                Entry::Seat(new) => (it.leaving, it.sitting) = (Some((it.sitting, position)), new),
                Entry::Retire => it.leaving = None,
                Entry::Doubt => {
                    it.called.extend(it.panels());
                    it.is_holder_doubted = true;
                }
                Entry::Heard => (it.called, it.is_holder_doubted) = (Vec::new(), false),
                Entry::HistoryLost => it.is_lost = true,
            }
            if entry != Entry::Doubt || self.takes(Shortcut::DoubtLengthensEpoch) {
                it.epochs.last_mut().expect("a log begins with a promotion").position = position;
            }
        }
        it
    }

    fn has_seen(&self, applied: &Applied, mark: Mark) -> bool {
        applied.epochs.iter().any(|last| {
            let is_same_nonce = last.nonce == mark.nonce || self.takes(Shortcut::MarksHaveNoNonce);
            last.epoch == mark.epoch && is_same_nonce && mark.position <= last.position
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
        let awaits_witnesses = applied.unwitnessed.is_some() && !self.takes(Shortcut::NextValueAtOnce);
        let is_withheld = applied.is_lost || state.primary_knows_loss || applied.is_holder_doubted || awaits_witnesses;
        applied.holder.filter(|_| !is_withheld)
    }

    /// What the primary may propose now, puts apart.
    fn proposals(&self, state: &State, applied: &Applied) -> Vec<Entry> {
        let mut entries = Vec::from_iter(applied.holder.map(|_| Entry::Drop));
        let is_witnessed = |position| applied.panels().all(|panel| is_half(state.stored(position), panel));
        entries.extend(applied.unwitnessed.is_some_and(is_witnessed).then_some(Entry::Witnessed));
        if let Some((old, since)) = applied.leaving {
            let is_enough = if self.takes(Shortcut::HalfAgreeToLeave) { is_half } else { is_majority };
            let may_leave = is_enough(state.stored(since), old) || self.takes(Shortcut::PanelLeavesAtOnce);
            entries.extend(may_leave.then_some(Entry::Retire));
        } else {
            entries.extend(state.left.next_panel.map(Entry::Seat));
        }
        let called =
            if self.takes(Shortcut::CallFollowsSeats) { vec![applied.sitting] } else { applied.called.clone() };
        let is_enough = if self.takes(Shortcut::HalfAreHeard) { is_half } else { is_majority };
        let is_heard = !applied.called.is_empty() && called.iter().all(|&panel| is_enough(state.heard, panel));
        entries.extend(is_heard.then_some(Entry::Heard));
        entries
    }
}

impl Model for Rules {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let log = vec![Entry::Promote { nonce: 1 }, Entry::Save(0)];
        vec![State {
            marks: [self.apply(&log).mark(); DISKS],
            log,
            given_up: Vec::new(),
            heard: 0,
            fenced: (1 << DISKS) - 1,
            retired: 0,
            primary_knows_loss: false,
            puts: 1,
            nonces: 1,
            left: self.bounds,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let applied = self.apply(&state.log);
        actions.extend((state.left.failovers > 0).then_some(Action::FailOver));
        if state.left.rollbacks > 0 {
            actions.extend((2..=state.log.len()).map(|keep| Action::RollBack { keep }));
        }
        actions.extend((!state.given_up.is_empty()).then_some(Action::Return));
        // Nothing more is served from this log, and no new value is taken.
        if applied.is_lost {
            return;
        }
        let is_last_history = state.left.rollbacks == 0 && state.given_up.is_empty();
        let ever_seated = self.bounds.panel | self.bounds.next_panel.unwrap_or_default();
        for disk in (0..DISKS).filter(|disk| ever_seated & 1 << disk != 0) {
            let is_fenced = state.fenced & 1 << disk != 0;
            actions.push(if is_fenced { Action::Store { disk } } else { Action::Mount { disk } });
        }
        actions.extend(self.proposals(state, &applied).into_iter().map(Action::Append));
        // What a client learns there can't be taken back any more.
        if !is_last_history {
            actions.extend((state.puts < VALUES).then_some(Action::Put));
            let is_witnessed = applied.panels().all(|panel| is_half(state.stored(applied.mark().position), panel));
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
                state.left.next_panel.take_if(|_| matches!(entry, Entry::Seat(_)));
                state.log.push(entry);
            }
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
                self.restore(&mut state, before.log[..keep].to_vec());
            }
            Action::Return => {
                state.left.returns -= 1;
                self.restore(&mut state, before.given_up.clone());
            }
        }
        // Whatever can be read is read at once.
        let applied = self.apply(&state.log);
        if self.served(&state, &applied).is_some() {
            state.retired |= applied.ended;
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |rules: &Self, state| {
                rules.served(state, &rules.apply(&state.log)).is_none_or(|value| state.retired & 1 << value == 0)
            }),
            Property::sometimes(SERVES, |rules: &Self, state: &State| {
                state.log.contains(&Entry::Heard) && rules.served(state, &rules.apply(&state.log)) == Some(VALUES - 1)
            }),
        ]
    }
}

const SAFE: &str = "no value returns";
const SERVES: &str = "a replacement is served after a roll call";

const SEARCHES: [Bounds; 6] = {
    const ONCE: Bounds = Bounds { panel: 0b011, next_panel: None, failovers: 0, rollbacks: 1, returns: 0 };
    [
        Bounds { failovers: 1, ..ONCE },
        Bounds { rollbacks: 2, ..ONCE },
        Bounds { panel: 0b001, next_panel: Some(0b010), ..ONCE },
        Bounds { next_panel: Some(0b110), ..ONCE },
        Bounds { panel: 0b111, next_panel: Some(0b011), ..ONCE },
        Bounds { next_panel: Some(0b001), returns: 1, ..ONCE },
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
    ];
    let fails = |shortcut, bounds| {
        let checker = Rules { bounds, shortcut: Some(shortcut) }.checker().threads(4);
        let path = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join().discovery(SAFE);
        path.inspect(|path| println!("{shortcut:?}: {:?}", path.clone().into_actions())).is_some()
    };
    let survivors = shortcuts.into_iter().filter(|&shortcut| !SEARCHES.into_iter().any(|it| fails(shortcut, it)));
    assert_eq!(Vec::from_iter(survivors), []);
}
