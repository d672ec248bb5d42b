//! The rule of `kvkeep recover` as an abstract model, searched exhaustively within bounds.
//!
//! Each history is a group of masters that may run for ever, unknown to the others. A recovery goes on from any prefix of
//! any history, and any disk may mount on any history at any time. There is one key. Once any history
//! has confirmed its removal, the one that prevails in that cluster must not serve a value that was saved before. No clock
//! appears. Elections are the subject of `model.rs`, and the roll call that of the catalog's model of the witnesses.

use stateright::{Checker, Model, Property};

/// A set of disks, one bit each.
type Set = u8;
const DISKS: usize = 4;
const FIRST_PANEL: Set = 0b0111;
/// The first history may add a disk, and give it a seat.
const SECOND_PANEL: Set = 0b1110;
/// A history that empties the cache with its election seats whichever disks mount, and asks none of the old ones.
const PANEL_AFRESH: Set = 0b1000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Shortcut {
    /// The roll call hears a majority, and nothing is stored.
    NothingStored,
    /// A recovery goes on in the same cluster with one witness.
    MinoritySuffices,
    /// The roll call counts a disk that has yet to store the number.
    CallHearsAnyDisk,
    /// A master that finds a higher number on a disk mounts it all the same.
    NoStandingDown,
    /// A log that has lost history trusts a majority of the witnesses that it names.
    StalePanelSuffices,
    /// A log keeps its value though it skips the number of a recovery that may have emptied the cache.
    SkipsAnEmptying,
    /// A panel leaves without its own marks, though some master has yet to store that.
    WritesOffUnknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Entry {
    /// By that history.
    Remove(u8),
    Reseat,
    /// Empties the cache, so nothing before it matters to that history.
    Empty(u8),
    /// The same, with an election.
    Afresh(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Storing,
    Calling,
    Serving,
    Alarmed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct History {
    number: u8,
    log: Vec<Entry>,
    phase: Phase,
    /// Those that have stored its number, or been heard in its roll call.
    counted: Set,
    /// Those that have stored the whole log.
    witnessed: Set,
    has_retired_first_panel: bool,
    /// It has saved a value since it emptied the cache, and no removal has been confirmed since.
    has_fresh_value: bool,
    /// An election has emptied the cache, and no roll call has ended since, so nothing has been saved.
    is_empty: bool,
    /// The histories that had such a value when its own removal began, one bit each.
    outdates: u8,
    has_confirmed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    number: u8,
    mark: Vec<Entry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    histories: Vec<History>,
    disks: [Disk; DISKS],
    is_removed: bool,
    /// The recoveries whose numbers say that they may empty the cache, one bit each.
    may_empty: u8,
    /// How many entries of the first history every one of its masters has stored.
    stored_by_all: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// From this many of that history's entries, and whether to empty the cache.
    Begin(usize, usize, bool),
    Store(usize, usize),
    Elect(usize),
    Mount(usize, usize),
    EndCall(usize),
    /// With these disks within reach.
    EmptyCache(usize, Set),
    Append(usize, Entry),
    Witness(usize, usize),
    Retire(usize),
    /// Retires a panel whose disks are taken to be gone for good.
    WriteOff(usize),
    Confirm(usize),
}

struct Rules {
    recoveries: usize,
    may_reseat: bool,
    may_begin_afresh: bool,
    shortcut: Option<Shortcut>,
}

impl History {
    fn new(number: u8, log: &[Entry], phase: Phase) -> Self {
        let (counted, witnessed, has_retired_first_panel, has_fresh_value, outdates, has_confirmed) =
            Default::default();
        let log = log.to_vec();
        Self {
            number,
            log,
            phase,
            counted,
            witnessed,
            has_retired_first_panel,
            has_fresh_value,
            is_empty: false,
            outdates,
            has_confirmed,
        }
    }

    fn panels(&self) -> &'static [Set] {
        match (self.log.contains(&Entry::Reseat), self.has_retired_first_panel) {
            _ if self.log.iter().any(|entry| matches!(entry, Entry::Afresh(_))) => &[PANEL_AFRESH],
            (false, _) => &[FIRST_PANEL],
            (true, false) => &[FIRST_PANEL, SECOND_PANEL],
            (true, true) => &[SECOND_PANEL],
        }
    }

    /// Half of three is a majority too.
    fn has_majority(&self, disks: Set) -> bool {
        self.panels().iter().all(|panel| 2 * (panel & disks).count_ones() > panel.count_ones())
    }

    fn known_disks(&self) -> Set {
        // An old disk that met such a history would only learn more, and raise the alarm sooner.
        let first = if self.panels() == [PANEL_AFRESH] { 0 } else { FIRST_PANEL };
        self.panels().iter().fold(first, |all, panel| all | panel)
    }

    fn has_emptied(&self) -> bool {
        self.log.iter().any(|entry| matches!(entry, Entry::Empty(_) | Entry::Afresh(_)))
    }

    fn has_seen(&self, mark: &[Entry]) -> bool {
        let gave_it_up = |entry: &Entry| matches!(entry, Entry::Empty(_) | Entry::Afresh(_)) && !mark.contains(entry);
        self.log.starts_with(mark) || self.log.iter().any(gave_it_up)
    }

    fn holds_a_value(&self) -> bool {
        !matches!(self.log.iter().rfind(|entry| **entry != Entry::Reseat), Some(Entry::Remove(_)))
    }
}

impl Rules {
    /// A master that has stood down takes no further step, as one that is merely slow may not.
    fn may_use(&self, history: &History, disk: &Disk) -> bool {
        disk.number <= history.number || self.takes(Shortcut::NoStandingDown)
    }

    fn has_enough(&self, history: &History) -> bool {
        history.has_majority(history.counted) || self.takes(Shortcut::MinoritySuffices) && history.counted != 0
    }

    fn takes(&self, shortcut: Shortcut) -> bool {
        self.shortcut == Some(shortcut)
    }
}

impl Model for Rules {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            histories: vec![History::new(0, &[], Phase::Serving)],
            disks: Default::default(),
            is_removed: false,
            may_empty: 0,
            stored_by_all: 0,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (at, history) in state.histories.iter().enumerate() {
            if state.histories.len() <= self.recoveries && history.phase != Phase::Storing {
                actions
                    .extend((state.stored_by_all..=history.log.len()).map(|length| Action::Begin(at, length, false)));
                actions.extend((self.may_begin_afresh && at == 0).then_some(Action::Begin(at, 0, true)));
            }
            for disk in (0..DISKS).filter(|disk| history.known_disks() >> disk & 1 == 1) {
                actions.extend([Action::Store(at, disk), Action::Mount(at, disk), Action::Witness(at, disk)]);
            }
            actions.extend(
                [Action::Elect, Action::EndCall, Action::Retire, Action::WriteOff, Action::Confirm].map(|it| it(at)),
            );
            actions.extend((0..1 << DISKS).map(|near| Action::EmptyCache(at, near)));
            actions.push(Action::Append(at, Entry::Remove(at as u8)));
            actions.extend((self.may_reseat && at == 0).then_some(Action::Append(at, Entry::Reseat)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let State { histories, disks, is_removed, may_empty, stored_by_all } = &mut next;
        let require = |holds: bool| holds.then_some(());
        match action {
            // A recovery that takes too low a number is stored by too few, so only the next one matters.
            Action::Begin(from, length, empties) => {
                let number = histories.len() as u8;
                *may_empty |= u8::from(empties) << number;
                let new = History::new(number, &histories[from].log[..length], Phase::Storing);
                let new = History { is_empty: histories[from].is_empty && new.log == histories[from].log, ..new };
                histories
                    .push(History { has_fresh_value: new.has_emptied() && histories[from].has_fresh_value, ..new });
            }
            Action::Store(at, disk) => {
                let (history, it) = (&mut histories[at], &mut disks[disk]);
                require(history.phase == Phase::Storing && it.number < history.number)?;
                if !self.takes(Shortcut::NothingStored) {
                    it.number = history.number;
                }
                history.counted |= 1 << disk;
            }
            Action::Elect(at) => {
                let history = &mut histories[at];
                require(history.phase == Phase::Storing && self.has_enough(history))?;
                (history.phase, history.counted) = (Phase::Calling, 0);
                let first = if self.takes(Shortcut::SkipsAnEmptying) { history.number } else { 1 };
                if (first..=history.number)
                    .any(|it| *may_empty >> it & 1 == 1 && !history.log.contains(&Entry::Afresh(it)))
                {
                    history.log.push(Entry::Afresh(at as u8));
                    history.is_empty = true;
                }
            }
            Action::Mount(at, disk) => {
                let (history, it) = (&mut histories[at], &mut disks[disk]);
                require(history.phase != Phase::Storing && self.may_use(history, it))?;
                if !history.has_seen(&it.mark) {
                    history.phase = Phase::Alarmed;
                } else if history.phase == Phase::Calling {
                    history.counted |= 1 << disk;
                    if !self.takes(Shortcut::NothingStored) && !self.takes(Shortcut::CallHearsAnyDisk) {
                        it.number = history.number;
                    }
                }
            }
            Action::EndCall(at) => {
                let history = &mut histories[at];
                require(history.phase == Phase::Calling && self.has_enough(history))?;
                (history.phase, history.counted) = (Phase::Serving, 0);
                history.has_fresh_value |= std::mem::take(&mut history.is_empty);
            }
            // The disks store it as they stored the recovery before it, so the model takes that as one step.
            Action::EmptyCache(at, near) => {
                let history = &mut histories[at];
                require((0..DISKS).all(|disk| near >> disk & 1 == 0 || self.may_use(history, &disks[disk])))?;
                let is_enough = match self.takes(Shortcut::StalePanelSuffices) {
                    true => history.has_majority(near),
                    false => near == history.known_disks(),
                };
                require(history.phase == Phase::Alarmed && at > 0 && is_enough && !history.has_emptied())?;
                (0..DISKS).filter(|disk| near >> disk & 1 == 1).for_each(|disk| disks[disk].number = history.number);
                history.log.push(Entry::Empty(at as u8));
                (history.phase, history.counted, history.witnessed, history.has_fresh_value) =
                    (Phase::Serving, 0, 0, true);
            }
            Action::Append(at, entry) => {
                let fresh = histories.iter().rev().fold(0, |set, it| set << 1 | u8::from(it.has_fresh_value));
                let history = &mut histories[at];
                require(history.phase == Phase::Serving && !history.log.contains(&entry))?;
                history.log.push(entry);
                if entry != Entry::Reseat {
                    history.outdates = fresh;
                }
                history.witnessed = 0;
            }
            Action::Witness(at, disk) => {
                let (history, it) = (&mut histories[at], &mut disks[disk]);
                require(history.phase == Phase::Serving && self.may_use(history, it) && history.has_seen(&it.mark))?;
                it.mark.clone_from(&history.log);
                history.witnessed |= 1 << disk;
            }
            Action::Retire(at) => {
                let history = &mut histories[at];
                require(history.panels().len() == 2 && (history.witnessed & FIRST_PANEL).count_ones() >= 2)?;
                history.has_retired_first_panel = true;
            }
            // A master that has begun a recovery stores nothing more.
            Action::WriteOff(at) => {
                require(histories[at].panels().len() == 2)?;
                if !self.takes(Shortcut::WritesOffUnknown) {
                    require(histories.iter().all(|it| it.log.contains(&Entry::Reseat)))?;
                    *stored_by_all = 1 + histories[at].log.iter().position(|it| *it == Entry::Reseat)?;
                }
                histories[at].has_retired_first_panel = true;
            }
            Action::Confirm(at) => {
                let history = &mut histories[at];
                let is_due = history.log.contains(&Entry::Remove(at as u8)) && history.has_majority(history.witnessed);
                require(history.phase == Phase::Serving && is_due && !history.has_confirmed)?;
                (history.has_confirmed, *is_removed) = (true, true);
                let outdated = history.outdates;
                histories.iter_mut().enumerate().for_each(|(at, it)| it.has_fresh_value &= outdated >> at & 1 == 0);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn prevailing(state: &State) -> Option<&History> {
            let latest = state.histories.iter().rfind(|history| history.phase != Phase::Storing);
            latest.filter(|history| history.phase == Phase::Serving && history.holds_a_value())
        }
        vec![
            Property::always(NO_RETURN, |_, state: &State| {
                !state.is_removed || prevailing(state).is_none_or(|history| history.has_fresh_value)
            }),
            Property::sometimes(KEEPS, |_, state| {
                prevailing(state).is_some_and(|it| it.number > 0 && !it.has_emptied())
            }),
            Property::sometimes(EMPTIES, |_, state| prevailing(state).is_some_and(History::has_emptied)),
        ]
    }
}

const NO_RETURN: &str = "the history that prevails serves no removed value";
const KEEPS: &str = "a recovery keeps the value";
const EMPTIES: &str = "a recovery empties the cache and serves again";

/// Whether a removed value returns.
fn fails(rules: Rules) -> bool {
    let is_whole = rules.shortcut.is_none();
    let checker = rules.checker().finish_when(stateright::HasDiscoveries::AnyFailures).spawn_bfs().join();
    let failure = checker.discovery(NO_RETURN).map(|path| path.into_actions());
    println!("{} states: {failure:?}", checker.unique_state_count());
    assert!(!is_whole || failure.is_some() || [KEEPS, EMPTIES].iter().all(|name| checker.discovery(name).is_some()));
    failure.is_some()
}

#[test]
fn no_removed_value_returns_after_two_recoveries() {
    assert!(!fails(Rules { recoveries: 2, may_reseat: false, may_begin_afresh: true, shortcut: None }));
}

#[test]
fn nor_if_the_absent_masters_have_changed_the_witnesses() {
    assert!(!fails(Rules { recoveries: 1, may_reseat: true, may_begin_afresh: false, shortcut: None }));
}

#[test]
fn each_shortcut_lets_one_return() {
    use Shortcut::*;
    for shortcut in
        [NothingStored, MinoritySuffices, CallHearsAnyDisk, NoStandingDown, StalePanelSuffices, WritesOffUnknown]
    {
        assert!(
            fails(Rules { recoveries: 1, may_reseat: true, may_begin_afresh: false, shortcut: Some(shortcut) }),
            "{shortcut:?}"
        );
    }
    assert!(fails(Rules { recoveries: 2, may_reseat: false, may_begin_afresh: true, shortcut: Some(SkipsAnEmptying) }));
}
