//! The rules by which disks witness history, as an abstract model of one key, searched exhaustively within bounds.
//!
//! The log may go back to any prefix, after which the next leader's first entry is a doubt: the model in
//! `kvkeep-consensus` checks that it is. An answer may be witnessed by any disks at all, so long as there is one.
//! A value that a client was told is gone must not be served, unless each of those has been silent for a lease.

use stateright::{Checker, Model, Property};

/// A set of disks, one bit each. The last is lent by the key's tenant.
type Set = u8;
const DISKS: usize = 2;
const EVERY_DISK: Set = (1 << DISKS) - 1;
const LENT: usize = DISKS - 1;
const VALUES: usize = 2;
const RECOVERY_LEAP: u8 = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Shortcut {
    /// A removal, or a miss after an eviction, is answered before the witnesses have stored the mark.
    AnswerAtOnce,
    GrantsCarryNoMark,
    /// A put that replaces a value relies on its grant's mark, like any other put.
    ReplacementTrustsGrant,
    MarksHaveNoNonce,
    /// The doubt counts as the last command of the epoch before it.
    DoubtLengthensEpoch,
    /// Only the primary that won the doubtful election holds a roll call.
    DoubtDiesWithPrimary,
    /// Only the primary that met the witness knows that history is lost.
    LossDiesWithPrimary,
    /// A lent disk's mark is not believed even for its own tenant.
    LendersAreIgnored,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Entry {
    Promote {
        nonce: u8,
    },
    Save(u8),
    /// An eviction or a removal.
    Drop,
    Doubt,
    MarksShown,
    HistoryLost,
    Recover,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Mark {
    epoch: u8,
    /// Zero in an epoch that a recovery began.
    nonce: u8,
    position: usize,
}

/// What applying a log gives.
#[derive(Default)]
struct Applied {
    /// The last mark of each epoch.
    epochs: Vec<Mark>,
    holder: Option<u8>,
    is_holder_doubted: bool,
    awaits_marks: bool,
    is_lost: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    log: Vec<Entry>,
    marks: [Mark; DISKS],
    /// The disks that this primary's roll call has yet to hear, and those that it has fenced.
    unheard: Set,
    fenced: Set,
    has_been_silent: Set,
    /// For each value that a client was told is gone, the witnesses of that.
    witnesses: [Set; VALUES],
    /// A disk has been refused, and no rollback or recovery has followed.
    is_alarmed: bool,
    primary_knows_loss: bool,
    puts: u8,
    nonces: u8,
    failovers_left: u8,
    rollbacks_left: u8,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Put {
        disk: usize,
    },
    Drop,
    /// Tells a client that the key's earlier values are gone.
    Answer {
        witnesses: Set,
    },
    Mount {
        disk: usize,
    },
    GiveUpOn {
        disk: usize,
    },
    EndRollCall,
    FailOver,
    RollBack {
        keep: usize,
    },
    Recover,
}

struct Rules {
    failovers: u8,
    rollbacks: u8,
    shortcut: Option<Shortcut>,
}

impl Applied {
    fn mark(&self) -> Mark {
        self.epochs.last().copied().unwrap_or_default()
    }
}

impl Rules {
    fn takes(&self, shortcut: Shortcut) -> bool {
        self.shortcut == Some(shortcut)
    }

    fn apply(&self, log: &[Entry]) -> Applied {
        let mut it = Applied::default();
        for (position, &entry) in log.iter().enumerate() {
            let epoch = it.mark().epoch;
            match entry {
                Entry::Promote { nonce } => it.epochs.push(Mark { epoch: epoch + 1, nonce, position }),
                Entry::Save(value) => (it.holder, it.is_holder_doubted) = (Some(value), false),
                Entry::Drop => it.holder = None,
                Entry::Doubt => (it.awaits_marks, it.is_holder_doubted) = (true, true),
                Entry::MarksShown => (it.awaits_marks, it.is_holder_doubted) = (false, false),
                Entry::HistoryLost => it.is_lost = true,
                Entry::Recover => {
                    it.epochs.push(Mark { epoch: epoch + RECOVERY_LEAP, nonce: 0, position });
                    it = Applied { epochs: it.epochs, ..Applied::default() };
                }
            }
            if entry != Entry::Doubt || self.takes(Shortcut::DoubtLengthensEpoch) {
                it.epochs.last_mut().expect("a log begins with a promotion").position = position;
            }
        }
        it
    }

    fn has_seen(&self, applied: &Applied, mark: Mark) -> bool {
        applied.epochs.iter().any(|last| {
            let is_same_epoch =
                last.epoch == mark.epoch && (last.nonce == mark.nonce || self.takes(Shortcut::MarksHaveNoNonce));
            let is_later_recovery = last.epoch > mark.epoch && last.nonce == 0;
            is_same_epoch && mark.position <= last.position || is_later_recovery
        })
    }

    fn promote(&self, state: &mut State) {
        state.nonces += 1;
        state.log.push(Entry::Promote { nonce: state.nonces });
        let called = if self.takes(Shortcut::LendersAreIgnored) { EVERY_DISK ^ 1 << LENT } else { EVERY_DISK };
        state.unheard = if self.apply(&state.log).awaits_marks { called } else { 0 };
        (state.fenced, state.primary_knows_loss) = (0, false);
    }

    /// Every value but the holder is now known to be gone.
    fn retire(&self, state: &mut State, witnesses: Set) {
        let holder = self.apply(&state.log).holder;
        for entry in &state.log {
            if let &Entry::Save(value) = entry
                && Some(value) != holder
                && state.witnesses[value as usize] == 0
            {
                state.witnesses[value as usize] = witnesses;
            }
        }
    }

    fn serves_a_retired_value(&self, state: &State) -> bool {
        let applied = self.apply(&state.log);
        let is_withheld = applied.is_lost || state.primary_knows_loss || applied.is_holder_doubted;
        applied.holder.filter(|_| !is_withheld).is_some_and(|value| {
            let witnesses = state.witnesses[value as usize];
            witnesses != 0 && (state.is_alarmed || witnesses & !state.has_been_silent != 0)
        })
    }
}

impl Model for Rules {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let log = vec![Entry::Promote { nonce: 1 }];
        vec![State {
            marks: [self.apply(&log).mark(); DISKS],
            log,
            unheard: 0,
            fenced: EVERY_DISK,
            has_been_silent: 0,
            witnesses: [0; VALUES],
            is_alarmed: false,
            primary_knows_loss: false,
            puts: 0,
            nonces: 1,
            failovers_left: self.failovers,
            rollbacks_left: self.rollbacks,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let applied = self.apply(&state.log);
        for disk in 0..DISKS {
            if state.fenced & 1 << disk == 0 {
                actions.push(Action::Mount { disk });
            } else if (state.puts as usize) < VALUES && !applied.is_lost {
                actions.push(Action::Put { disk });
            }
            if state.unheard & 1 << disk != 0 {
                actions.push(Action::GiveUpOn { disk });
            }
        }
        let sets = (1..=EVERY_DISK).filter(|witnesses| witnesses & !state.fenced == 0);
        actions.extend(sets.map(|witnesses| Action::Answer { witnesses }));
        actions.extend(applied.holder.map(|_| Action::Drop));
        actions.extend((applied.awaits_marks && state.unheard == 0).then_some(Action::EndRollCall));
        actions.extend(applied.is_lost.then_some(Action::Recover));
        actions.extend((state.failovers_left > 0).then_some(Action::FailOver));
        if state.rollbacks_left > 0 {
            actions.extend((1..=state.log.len()).map(|keep| Action::RollBack { keep }));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let applied = self.apply(&state.log);
        match action {
            Action::Put { disk } => {
                if !self.takes(Shortcut::GrantsCarryNoMark) {
                    state.marks[disk] = applied.mark();
                }
                state.log.push(Entry::Save(state.puts));
                state.puts += 1;
                if applied.holder.is_none() || self.takes(Shortcut::ReplacementTrustsGrant) {
                    self.retire(&mut state, 1 << disk);
                }
            }
            Action::Drop => state.log.push(Entry::Drop),
            Action::Answer { witnesses } => {
                for disk in (0..DISKS).filter(|disk| witnesses & 1 << disk != 0 && !self.takes(Shortcut::AnswerAtOnce))
                {
                    state.marks[disk] = applied.mark();
                }
                self.retire(&mut state, witnesses);
            }
            Action::Mount { disk } => {
                state.unheard &= !(1 << disk);
                if self.has_seen(&applied, state.marks[disk]) {
                    state.marks[disk] = applied.mark();
                    state.fenced |= 1 << disk;
                } else if disk != LENT || !self.takes(Shortcut::LendersAreIgnored) {
                    (state.is_alarmed, state.primary_knows_loss) = (true, true);
                    let is_logged = !applied.is_lost && !self.takes(Shortcut::LossDiesWithPrimary);
                    state.log.extend(is_logged.then_some(Entry::HistoryLost));
                }
            }
            Action::GiveUpOn { disk } => {
                state.unheard &= !(1 << disk);
                state.has_been_silent |= 1 << disk;
            }
            Action::EndRollCall => state.log.push(Entry::MarksShown),
            Action::FailOver => {
                state.failovers_left -= 1;
                state.log.extend(self.takes(Shortcut::DoubtDiesWithPrimary).then_some(Entry::MarksShown));
                self.promote(&mut state);
            }
            Action::RollBack { keep } => {
                state.rollbacks_left -= 1;
                state.is_alarmed = false;
                state.log.truncate(keep);
                state.log.push(Entry::Doubt);
                self.promote(&mut state);
            }
            Action::Recover => {
                // One that a disk is still ahead of would be repeated without end.
                let latest = state.marks.iter().map(|mark| mark.epoch).max()?;
                (latest < applied.mark().epoch + RECOVERY_LEAP).then_some(())?;
                state.is_alarmed = false;
                state.log.push(Entry::Recover);
                self.promote(&mut state);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(SAFE, |rules: &Self, state| !rules.serves_a_retired_value(state))]
    }
}

const SAFE: &str = "no value returns past a witness";

/// Returns the steps to a violation, if any.
fn search(failovers: u8, rollbacks: u8, shortcut: Option<Shortcut>) -> Option<Vec<Action>> {
    let checker = Rules { failovers, rollbacks, shortcut }.checker().threads(2);
    let (states, path) = if shortcut.is_some() {
        let shortest = checker.spawn_bfs().join();
        (shortest.unique_state_count(), shortest.discovery(SAFE))
    } else {
        let frugal = checker.spawn_dfs().join();
        (frugal.unique_state_count(), frugal.discovery(SAFE))
    };
    let steps = path.map(|path| path.into_actions());
    println!("{failovers} failovers, {rollbacks} rollbacks, {shortcut:?}: {states} states, {steps:?}");
    steps
}

#[test]
fn no_value_returns_past_a_witness() {
    assert_eq!(search(1, 1, None), None);
    assert_eq!(search(0, 2, None), None);
}

#[test]
fn every_shortcut_of_the_witnesses_fails() {
    use Shortcut::*;
    let shortcuts = [
        AnswerAtOnce,
        GrantsCarryNoMark,
        ReplacementTrustsGrant,
        MarksHaveNoNonce,
        DoubtLengthensEpoch,
        DoubtDiesWithPrimary,
        LossDiesWithPrimary,
        LendersAreIgnored,
    ];
    let survivors: Vec<_> = shortcuts.into_iter().filter(|&it| search(1, 1, Some(it)).is_none()).collect();
    assert_eq!(survivors, []);
}
