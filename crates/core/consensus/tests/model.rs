//! The rejoin rule as an abstract model, searched exhaustively within bounds.
//!
//! A request for votes can arrive at any later time, and so can the votes. A restart may bring back any prefix of the
//! log with any earlier term, on one master at a time: the next disk may go bad once that master has recovered.
//! Only a disk that really went back counts as bad. With any number of bad disks history may be lost, but never
//! without an entry of doubt, which makes the nodes show their marks.
//! Replication is atomic, and copies either the leader's whole log or a snapshot of its committed part.

use stateright::{Checker, Model, Property};

/// A set of masters, one bit each.
type Set = u8;
const ALL: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Shortcut {
    /// A majority elects even if it is recovering.
    ColdMajority,
    TrustOnceVoted,
    /// Catching up ends recovery, without a committed `Rejoin`.
    TrustCatchUp,
    SingleStepChanges,
    /// An every-voter election counts a boot that began after the votes were asked for.
    LateBootsVote,
    /// A master votes again for the same candidate in the same term, as Raft allows.
    RepeatVotes,
    /// A membership takes effect when it is applied, as the library would have it.
    MembershipOnApply,
    /// One of two voters, with the votes of a majority of all members, makes every member a voter in one step.
    LearnerReplacesVoter,
    /// The same, but an election that needs every voter needs every learner too.
    ReplacesButAwaitsLearners,
    /// The winner of an every-voter election proposes its doubt once it leads, like any other entry.
    DoubtComesLater,
}

#[derive(Clone, Copy, PartialEq)]
enum Won {
    Majority,
    EveryVoter,
    /// By one of two voters, with learners.
    Replacement,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Payload {
    Write,
    Doubt,
    Voters {
        new: Set,
        old: Set,
    },
    Rejoin {
        master: u8,
        boot: u8,
    },
    /// A leader's first entry, with the boots that voted if every voter did.
    Opening {
        voted: Set,
        boots: [u8; ALL],
    },
}

type Log = Vec<(u8, Payload)>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Master {
    term: u8,
    voted_for: Option<u8>,
    log: Log,
    commit: usize,
    boot: u8,
    recovering: bool,
    /// It has yet to propose its doubt.
    doubts: bool,
    /// On a leader, how much of the log each master has acknowledged while it counted.
    acknowledged: Option<[u8; ALL]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Ballot {
    candidate: usize,
    term: u8,
    last: (u8, usize),
    boots: [u8; ALL],
    votes: Set,
    recovered_votes: Set,
    late_boots: Set,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Budget {
    elections: u8,
    restarts: u8,
    writes: u8,
    changes: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    masters: Vec<Master>,
    ballots: Vec<Ballot>,
    bad_disk: Option<usize>,
    left: Budget,
    committed: Log,
    /// The term in which the last of `committed` was committed.
    committed_in: u8,
    terms_led: u16,
    broken: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Stand { master: usize, term: u8 },
    Vote { master: usize, ballot: usize },
    Win { ballot: usize },
    Append { leader: usize, payload: Payload },
    Replicate { leader: usize, to: usize, snapshot: bool },
    Restart { master: usize, keep: usize, term: u8 },
}

#[derive(Clone, Copy, Debug)]
enum Start {
    First,
    /// Master 0 leads these voters, and the rest are learners.
    Running(Set),
    /// Every master votes. A majority has just restarted without a committed entry, which the rest never had.
    EntryLost,
}

#[derive(Clone, Copy, Debug)]
struct Rule {
    masters: usize,
    start: Start,
    budget: Budget,
    shortcut: Option<Shortcut>,
    many_bad_disks: bool,
}

fn last(log: &Log) -> (u8, usize) {
    (log.last().map_or(0, |(term, _)| *term), log.len())
}

fn is_quorum(agree: Set, (new, old): (Set, Set)) -> bool {
    [new, old].iter().all(|set| *set == 0 || (agree & set).count_ones() > set.count_ones() / 2)
}

impl Rule {
    fn takes(&self, shortcut: Shortcut) -> bool {
        self.shortcut == Some(shortcut)
    }

    fn voters_in(&self, log: &[(u8, Payload)]) -> (Set, Set) {
        let voters = |(_, payload): &(u8, Payload)| match payload {
            Payload::Voters { new, old } => Some((*new, *old)),
            _ => None,
        };
        log.iter().rev().find_map(voters).unwrap_or(((1 << self.masters) - 1, 0))
    }

    fn voters(&self, master: &Master) -> (Set, Set) {
        self.voters_in(if self.takes(Shortcut::MembershipOnApply) { &master.log[..master.commit] } else { &master.log })
    }

    /// The other voter, if this master is one of two and may replace it.
    fn partner(&self, state: &State, master: usize) -> Option<usize> {
        let (new, old) = self.voters(&state.masters[master]);
        let knows_history = !state.masters[master].recovering;
        let is_in_pair = old == 0 && new.count_ones() == 2 && new & 1 << master != 0;
        let replaces = self.takes(Shortcut::LearnerReplacesVoter) || self.takes(Shortcut::ReplacesButAwaitsLearners);
        (replaces && is_in_pair && knows_history).then(|| (new ^ 1 << master).trailing_zeros() as usize)
    }

    fn outcome(&self, state: &State, ballot: &Ballot) -> Option<Won> {
        let candidate = &state.masters[ballot.candidate];
        if (candidate.term, candidate.boot) != (ballot.term, ballot.boots[ballot.candidate]) {
            return None;
        }
        if candidate.acknowledged.is_some() || last(&candidate.log) != ballot.last {
            return None;
        }
        let (new, old) = self.voters(candidate);
        let late = if self.takes(Shortcut::LateBootsVote) { 0 } else { ballot.late_boots };
        let learners = if self.takes(Shortcut::ReplacesButAwaitsLearners) { (1 << self.masters) - 1 } else { 0 };
        let every_voter = (new | old | learners) & !(ballot.votes & !late) == 0;
        let majority = match self.takes(Shortcut::ColdMajority) {
            true => is_quorum(ballot.votes, (new, old)),
            false => !candidate.recovering && is_quorum(ballot.recovered_votes, (new, old)),
        };
        let needed = self.masters as u32 / 2 + 1;
        let is_absent = |partner: usize| ballot.votes & 1 << partner == 0;
        let replaces = self.partner(state, ballot.candidate).is_some_and(is_absent)
            && ballot.late_boots == 0
            && ballot.votes.count_ones() >= needed;
        let ways = [(every_voter, Won::EveryVoter), (majority, Won::Majority), (replaces, Won::Replacement)];
        ways.into_iter().find_map(|(holds, way)| holds.then_some(way))
    }

    fn leader_actions(&self, state: &State, leader: usize, actions: &mut Vec<Action>) {
        let me = &state.masters[leader];
        let mut append = |payload| actions.push(Action::Append { leader, payload });
        if me.doubts {
            append(Payload::Doubt);
        }
        if state.left.writes > 0 {
            append(Payload::Write);
        }
        for (master, it) in state.masters.iter().enumerate() {
            let rejoin = Payload::Rejoin { master: master as u8, boot: it.boot };
            if it.recovering && it.term == me.term && !me.log.contains(&(me.term, rejoin)) {
                append(rejoin);
            }
        }
        let (new, old) = self.voters_in(&me.log);
        let settled = me.commit > 0 && me.log[me.commit - 1].0 == me.term;
        if settled && self.voters_in(&me.log[..me.commit]) == (new, old) {
            let old_half = if self.takes(Shortcut::SingleStepChanges) { 0 } else { new };
            let others = (0..self.masters).filter(|other| *other != leader && old == 0 && state.left.changes > 0);
            for next in others.map(|other| new ^ 1 << other).filter(|next| next.count_ones() >= 2) {
                append(Payload::Voters { new: next, old: old_half });
            }
            if old != 0 {
                append(Payload::Voters { new, old: 0 });
            }
        }
        for to in (0..self.masters).filter(|to| *to != leader && state.masters[*to].term <= me.term) {
            actions.push(Action::Replicate { leader, to, snapshot: false });
            if me.commit > 0 && !state.masters[to].log.starts_with(&me.log[..me.commit]) {
                actions.push(Action::Replicate { leader, to, snapshot: true });
            }
        }
    }

    fn replicate(&self, state: &mut State, leader: usize, to: usize, snapshot: bool) {
        let Master { term, mut log, commit, .. } = state.masters[leader].clone();
        if snapshot {
            log.truncate(commit);
        }
        let it = &mut state.masters[to];
        let known = it.log.iter().zip(&log).take_while(|(a, b)| a == b).count();
        let releases = |(index, (_, payload)): (usize, &(u8, Payload))| match *payload {
            Payload::Rejoin { master, boot } => (master as usize, boot) == (to, it.boot) && index < commit,
            Payload::Opening { voted, boots } => voted & 1 << to != 0 && boots[to] == it.boot,
            _ => false,
        };
        // A snapshot shows none of its entries.
        if !snapshot && (log.iter().enumerate().any(releases) || self.takes(Shortcut::TrustCatchUp)) {
            it.recovering = false;
        }
        if it.term < term {
            (it.term, it.voted_for, it.acknowledged) = (term, None, None);
        }
        if known < log.len() {
            it.log = log.clone();
        }
        it.commit = it.commit.max(commit).min(it.log.len());
        if !it.recovering {
            state.masters[leader].acknowledged.as_mut().unwrap()[to] = log.len() as u8;
            self.commit(state, leader);
        }
    }

    fn commit(&self, state: &mut State, leader: usize) {
        let me = &mut state.masters[leader];
        let (acknowledged, voters) = (me.acknowledged.unwrap(), self.voters(me));
        let holders = |length: usize| {
            (0..ALL).filter(|it| *it == leader || acknowledged[*it] as usize >= length).map(|it| 1 << it).sum()
        };
        let commits = |length: &usize| me.log[length - 1].0 == me.term && is_quorum(holders(*length), voters);
        let Some(length) = (me.commit + 1..=me.log.len()).rfind(commits) else { return };
        me.commit = length;
        if me.log[..length].starts_with(&state.committed) || self.owns_up(&me.log[..length], &state.committed) {
            (state.committed, state.committed_in) = (me.log[..length].to_vec(), me.term);
        } else {
            state.broken |= !state.committed.starts_with(&me.log[..length]) && !me.doubts;
        }
    }

    /// Whether this log, where it parts from the committed one, says that it may have lost history.
    fn owns_up(&self, log: &[(u8, Payload)], committed: &Log) -> bool {
        let shared = log.iter().zip(committed).take_while(|(a, b)| a == b).count();
        self.many_bad_disks && log[shared..].iter().any(|(_, payload)| *payload == Payload::Doubt)
    }

    fn win(&self, state: &mut State, ballot: usize) {
        let ballot = state.ballots[ballot].clone();
        let won = self.outcome(state, &ballot);
        let voted = if won == Some(Won::Majority) { 0 } else { ballot.votes & !ballot.recovered_votes };
        let boots = std::array::from_fn(|it| match voted & 1 << it {
            0 => 0,
            _ if ballot.late_boots & 1 << it != 0 => state.masters[it].boot,
            _ => ballot.boots[it],
        });
        let me = &mut state.masters[ballot.candidate];
        me.doubts = self.many_bad_disks && won != Some(Won::Majority);
        if me.doubts && !self.takes(Shortcut::DoubtComesLater) {
            me.doubts = false;
            me.log.push((me.term, Payload::Doubt));
        }
        let is_whole = me.log.starts_with(&state.committed) || me.doubts || self.owns_up(&me.log, &state.committed);
        state.broken |= !self.many_bad_disks && state.terms_led & 1 << me.term != 0;
        state.broken |= me.term > state.committed_in && !is_whole;
        state.terms_led |= 1 << me.term;
        (me.recovering, me.acknowledged) = (false, Some([0; ALL]));
        if won == Some(Won::Replacement) {
            let new = (1 << self.masters) - 1;
            me.log.push((me.term, Payload::Voters { new, old: 0 }));
        }
        me.log.push((me.term, Payload::Opening { voted, boots }));
    }
}

impl Model for Rule {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut masters = vec![Master { recovering: true, ..Master::default() }; self.masters];
        if let Start::Running(new) = self.start {
            let log = vec![(1, Payload::Voters { new, old: 0 })];
            masters.fill(Master { term: 1, voted_for: Some(0), log, commit: 1, ..Master::default() });
            masters[0].acknowledged = Some([0; ALL]);
        }
        if let Start::EntryLost = self.start {
            let log = vec![(1, Payload::Voters { new: (1 << self.masters) - 1, old: 0 })];
            masters.fill(Master { term: 1, log, commit: 1, ..Master::default() });
            masters[..=self.masters / 2].iter_mut().for_each(|master| master.recovering = true);
        }
        let (mut committed, committed_in) = (masters[0].log.clone(), masters[0].term);
        committed.extend(matches!(self.start, Start::EntryLost).then_some((1, Payload::Write)));
        let (left, terms_led) = (self.budget, 1 << committed_in);
        vec![State {
            masters,
            ballots: vec![],
            bad_disk: None,
            left,
            committed,
            committed_in,
            terms_led,
            broken: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let highest = state.masters.iter().map(|it| it.term).max().unwrap();
        for (master, it) in state.masters.iter().enumerate() {
            if state.left.elections > 0 {
                actions.extend((it.term + 1..=highest + 1).map(|term| Action::Stand { master, term }));
            }
            for (ballot, asked) in state.ballots.iter().enumerate().filter(|(_, asked)| asked.candidate != master) {
                let again = (it.term, it.voted_for) == (asked.term, Some(asked.candidate as u8));
                let free = it.term < asked.term || (again && self.takes(Shortcut::RepeatVotes));
                if free && asked.last >= last(&it.log) {
                    actions.push(Action::Vote { master, ballot });
                }
            }
            if it.acknowledged.is_some() {
                self.leader_actions(state, master, actions);
            }
            if state.left.restarts > 0 {
                let may_lose = self.many_bad_disks || state.bad_disk.is_none_or(|bad| bad == master);
                for keep in if may_lose { 0 } else { it.log.len() }..=it.log.len() {
                    let oldest = if may_lose { it.log[..keep].last().map_or(0, |(term, _)| *term) } else { it.term };
                    actions.extend((oldest..=it.term).map(|term| Action::Restart { master, keep, term }));
                }
            }
        }
        let won = state.ballots.iter().enumerate().filter(|(_, ballot)| self.outcome(state, ballot).is_some());
        actions.extend(won.map(|(ballot, _)| Action::Win { ballot }));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Stand { master, term } => {
                let boots = std::array::from_fn(|it| state.masters.get(it).map_or(0, |it| it.boot));
                let me = &mut state.masters[master];
                (me.term, me.voted_for, me.acknowledged) = (term, Some(master as u8), None);
                let (votes, recovered_votes) = (1 << master, Set::from(!me.recovering) << master);
                let last = last(&me.log);
                state.ballots.push(Ballot {
                    candidate: master,
                    term,
                    last,
                    boots,
                    votes,
                    recovered_votes,
                    late_boots: 0,
                });
                state.left.elections -= 1;
            }
            Action::Vote { master, ballot } => {
                let (me, ballot) = (&mut state.masters[master], &mut state.ballots[ballot]);
                (me.term, me.voted_for, me.acknowledged) = (ballot.term, Some(ballot.candidate as u8), None);
                ballot.votes |= 1 << master;
                ballot.recovered_votes |= Set::from(!me.recovering) << master;
                ballot.late_boots |= Set::from(me.boot != ballot.boots[master]) << master;
                me.recovering &= !self.takes(Shortcut::TrustOnceVoted);
            }
            Action::Win { ballot } => self.win(&mut state, ballot),
            Action::Append { leader, payload } => {
                let me = &mut state.masters[leader];
                match payload {
                    Payload::Write => state.left.writes -= 1,
                    Payload::Doubt => me.doubts = false,
                    Payload::Voters { .. } if self.voters_in(&me.log).1 == 0 => state.left.changes -= 1,
                    _ => {}
                }
                me.log.push((me.term, payload));
            }
            Action::Replicate { leader, to, snapshot } => self.replicate(&mut state, leader, to, snapshot),
            Action::Restart { master, keep, term } => {
                let me = &mut state.masters[master];
                if (keep, term) != (me.log.len(), me.term) {
                    (state.bad_disk, me.voted_for) = (Some(master), None);
                }
                me.log.truncate(keep);
                // The commit index is written lazily, so even a sound disk may forget it.
                (me.term, me.commit, me.boot) = (term, me.commit.min(keep).min(1), me.boot + 1);
                (me.recovering, me.acknowledged, me.doubts) = (true, None, false);
                state.left.restarts -= 1;
            }
        }
        state.bad_disk.take_if(|bad| self.many_bad_disks || !state.masters[*bad].recovering);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(SAFE, |_, state: &State| !state.broken)]
    }
}

const SAFE: &str = "no committed entry is lost, and no term has two leaders";
const THREE: Start = Start::Running(0b111);
const TWO_AND_A_LEARNER: Start = Start::Running(0b011);

/// The budget is elections, restarts, writes and changes of membership. Returns the steps to a violation, if any.
fn search(masters: usize, start: Start, budget: [u8; 4], shortcut: Option<Shortcut>) -> Option<Vec<Action>> {
    search_with(false, masters, start, budget, shortcut)
}

fn search_with(
    many_bad_disks: bool,
    masters: usize,
    start: Start,
    budget: [u8; 4],
    shortcut: Option<Shortcut>,
) -> Option<Vec<Action>> {
    let [elections, restarts, writes, changes] = budget;
    let rule =
        Rule { masters, start, budget: Budget { elections, restarts, writes, changes }, shortcut, many_bad_disks };
    let checker = rule.checker().threads(4);
    let (states, path) = if shortcut.is_some() {
        let shortest = checker.spawn_bfs().join();
        (shortest.unique_state_count(), shortest.discovery(SAFE))
    } else {
        let frugal = checker.spawn_dfs().join();
        (frugal.unique_state_count(), frugal.discovery(SAFE))
    };
    let steps = path.map(|path| path.into_actions());
    println!("{masters} masters, {start:?}, {budget:?}, {shortcut:?}: {states} states, {steps:?}");
    steps
}

#[test]
fn the_rule_holds() {
    assert_eq!(search(3, Start::First, [1, 2, 1, 0], None), None);
    assert_eq!(search(3, THREE, [2, 1, 0, 0], None), None);
    assert_eq!(search(3, THREE, [1, 1, 1, 0], None), None);
    assert_eq!(search(3, TWO_AND_A_LEARNER, [1, 1, 1, 1], None), None);
    assert_eq!(search(3, TWO_AND_A_LEARNER, [2, 1, 0, 0], None), None);
}

#[test]
fn two_bad_disks_lose_no_history_without_a_doubt() {
    assert_eq!(search_with(true, 3, THREE, [1, 2, 1, 0], None), None);
    assert_eq!(search_with(true, 3, TWO_AND_A_LEARNER, [1, 2, 1, 0], None), None);
    assert_eq!(search_with(true, 3, Start::EntryLost, [2, 0, 1, 0], None), None);
    assert!(search_with(true, 3, Start::EntryLost, [2, 0, 0, 0], Some(Shortcut::DoubtComesLater)).is_some());
}

#[test]
#[ignore = "takes minutes"]
fn nor_do_they_in_wider_bounds() {
    assert_eq!(search_with(true, 3, Start::EntryLost, [2, 1, 0, 0], None), None);
    assert_eq!(search_with(true, 3, Start::EntryLost, [3, 0, 0, 0], None), None);
    assert_eq!(search_with(true, 5, Start::EntryLost, [1, 0, 1, 0], None), None);
}

#[test]
#[ignore = "takes minutes"]
fn the_rule_holds_in_wider_bounds() {
    assert_eq!(search(5, TWO_AND_A_LEARNER, [2, 0, 0, 0], None), None);
    assert_eq!(search(3, TWO_AND_A_LEARNER, [2, 1, 1, 0], None), None);
    assert_eq!(search(3, TWO_AND_A_LEARNER, [3, 1, 0, 0], None), None);
    assert_eq!(search(3, TWO_AND_A_LEARNER, [2, 1, 0, 1], None), None);
    assert_eq!(search(3, TWO_AND_A_LEARNER, [1, 2, 1, 1], None), None);
    assert_eq!(search(3, THREE, [1, 1, 1, 2], None), None);
    assert_eq!(search(3, Start::First, [2, 1, 1, 0], None), None);
    assert_eq!(search(3, THREE, [2, 1, 1, 0], None), None);
    assert_eq!(search(3, THREE, [1, 2, 1, 0], None), None);
    assert_eq!(search(3, THREE, [2, 2, 0, 0], None), None);
    assert_eq!(search(3, THREE, [3, 1, 0, 0], None), None);
}

#[test]
#[ignore = "takes minutes"]
fn the_rule_holds_for_five_masters() {
    assert_eq!(search(5, Start::Running(0b00111), [1, 1, 1, 0], None), None);
    assert_eq!(search(5, Start::Running(0b01111), [1, 1, 0, 0], None), None);
    assert_eq!(search(5, Start::Running(0b11111), [1, 1, 1, 0], None), None);
}

#[test]
fn every_shortcut_fails() {
    let cases = [
        (Shortcut::ColdMajority, THREE, [1, 1, 1, 0]),
        (Shortcut::TrustOnceVoted, THREE, [2, 1, 1, 0]),
        (Shortcut::TrustCatchUp, THREE, [1, 1, 1, 0]),
        (Shortcut::SingleStepChanges, TWO_AND_A_LEARNER, [1, 1, 1, 1]),
        (Shortcut::LateBootsVote, THREE, [2, 1, 0, 0]),
        (Shortcut::RepeatVotes, THREE, [2, 1, 0, 0]),
        (Shortcut::MembershipOnApply, TWO_AND_A_LEARNER, [1, 1, 1, 1]),
        (Shortcut::LearnerReplacesVoter, TWO_AND_A_LEARNER, [2, 1, 0, 0]),
        (Shortcut::ReplacesButAwaitsLearners, TWO_AND_A_LEARNER, [2, 1, 0, 0]),
    ];
    let survivors: Vec<_> =
        cases.iter().filter(|(it, start, budget)| search(3, *start, *budget, Some(*it)).is_none()).collect();
    assert!(survivors.is_empty(), "{survivors:?}");
}
