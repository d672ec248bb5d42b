//! The primary's tenure and its deputies as an abstract model, searched exhaustively.
//!
//! One member shares a machine with the only witness. The other masters go on with the log, in which two more disks come and go.
//! That member may fall behind, restart and be recovered at any time. Each disk answers the primary until it has stored the recovery.

use stateright::{Checker, Model, Property};

/// A set of disks, one bit each.
type Set = u8;
const WITNESS: Set = 0b001;
const OTHERS: [Set; 2] = [0b010, 0b100];
const MOST_ENTRIES: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Shortcut {
    /// A recovery needs only the witness.
    RecoveryNeedsNone,
    /// A deputy must be within a recovery's reach, and stores nothing.
    NothingStored,
    /// A deputy counts as soon as the primary's log names it.
    CountsAtOnce,
    /// It counts once every member has stored the entry that names it, though one may not know that this has committed.
    NoBarrier,
    /// One that leaves and returns counts again.
    BreakForgiven,
    /// The recovery does not wait for the tenure to lapse.
    NoWait,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// The deputies that the log names after each entry.
    log: Vec<Set>,
    /// How many of those entries the lone member has stored. Each tells it that those before it have committed.
    stored: usize,
    agreed: Set,
    has_tenure: bool,
    /// The disks that the recovery needs, once it has begun.
    needed: Option<Set>,
    fenced: Set,
    is_recovered: bool,
    is_machine_lost: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// That disk comes or goes. With none, it is a barrier.
    Append(Set),
    Store,
    Agree,
    Answer(Set),
    Lapse,
    /// With the last entry applied, or not.
    Begin(bool),
    Fence(Set),
    Elect,
    LoseMachine,
}

struct Rules(Option<Shortcut>);

impl Model for Rules {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { log: vec![0], stored: 1, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Append(0), Agree, Lapse]);
        actions.extend(OTHERS.into_iter().flat_map(|disk| [Append(disk), Answer(disk)]));
        if !state.is_machine_lost {
            actions.extend([Store, Answer(WITNESS), Begin(false), Begin(true), Fence(WITNESS), Elect, LoseMachine]);
            actions.extend(OTHERS.map(Fence));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, named) = (state.clone(), *state.log.last()?);
        let (takes, require) = (|shortcut| self.0 == Some(shortcut), |holds: bool| holds.then_some(()));
        match action {
            Action::Append(disk) => {
                require(state.log.len() < MOST_ENTRIES)?;
                next.log.push(named ^ disk);
                if !takes(Shortcut::BreakForgiven) {
                    next.agreed &= named ^ disk;
                }
            }
            Action::Store => {
                require(state.needed.is_none() && state.stored < state.log.len())?;
                next.stored += 1;
            }
            Action::Agree => {
                let before_change = state.log.iter().rposition(|&it| it != named)? + 1;
                let enough = before_change + if takes(Shortcut::NoBarrier) { 1 } else { 2 };
                require(state.stored >= enough || takes(Shortcut::CountsAtOnce))?;
                next.agreed = named;
            }
            Action::Answer(disk) => {
                let has_left = state.fenced & disk != 0 && (disk == WITNESS || !takes(Shortcut::NothingStored));
                require(!has_left && (WITNESS | state.agreed & named) & disk != 0)?;
                next.has_tenure = true;
            }
            Action::Lapse => next.has_tenure = false,
            Action::Begin(has_applied_all) => {
                require(state.needed.is_none())?;
                let applied = &state.log[..state.stored - usize::from(!has_applied_all)];
                next.needed =
                    Some(if takes(Shortcut::RecoveryNeedsNone) { WITNESS } else { WITNESS | applied.last()? });
            }
            Action::Fence(disk) => next.fenced |= state.needed? & disk,
            // It waits for longer than any earlier answer is good for.
            Action::Elect => {
                require(state.needed == Some(state.fenced) && !state.is_recovered)?;
                next.is_recovered = true;
                next.has_tenure &= takes(Shortcut::NoWait);
            }
            Action::LoseMachine => (next.is_machine_lost, next.has_tenure) = (true, false),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_SIDE, |_, state: &State| !(state.is_recovered && state.has_tenure)),
            Property::sometimes("the rest serve without that machine", |_, state: &State| {
                state.is_machine_lost && state.has_tenure
            }),
            Property::sometimes("a recovery goes on beside deputies", |_, state: &State| {
                state.is_recovered && state.agreed != 0
            }),
        ]
    }
}

const ONE_SIDE: &str = "no primary serves beside a recovered master";

#[test]
fn one_side_serves_and_it_can_be_either() {
    let checker = Rules(None).checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_shortcut_lets_both_serve() {
    use Shortcut::*;
    for shortcut in [RecoveryNeedsNone, NothingStored, CountsAtOnce, NoBarrier, BreakForgiven, NoWait] {
        assert!(Rules(Some(shortcut)).checker().spawn_bfs().join().discovery(ONE_SIDE).is_some(), "{shortcut:?}");
    }
}
