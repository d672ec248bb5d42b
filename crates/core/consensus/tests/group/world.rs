//! A group of real replicas on a simulated network and simulated disks, with every safety property checked as it runs.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io::{Read, Write},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

use kvkeep_consensus::*;
use kvkeep_protocol::{Address, ClusterName, Time, admin::Role, wire};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use twox_hash::XxHash3_64;

pub const DOUBT: &[u8] = b"history may have been lost";

pub fn address(master: usize) -> Address {
    format!("master-{master}:7100").as_str().into()
}

/// A mangled address names no master, and messages to it go nowhere.
fn number(name: &Address) -> usize {
    name.as_str().get(7..8).and_then(|digit| digit.parse().ok()).unwrap_or(usize::MAX)
}

pub struct Process {
    pub consensus: Consensus,
    log: LogStore,
    snapshots: SnapshotStore,
    /// The last index applied, and a digest of every proposal up to it.
    pub state: (LogIndex, u64),
    pub primary: bool,
    inbox: VecDeque<(usize, Option<Vec<u8>>)>,
    batches: Vec<StoreBatch>,
    sync_done_at: u64,
    jobs: VecDeque<TransferJob>,
    taking: Option<(u64, SnapshotMeta, (LogIndex, u64))>,
    /// Each ticket, with the highest index applied anywhere when it was taken.
    reads: VecDeque<(ReadTicket, LogIndex)>,
    proposed: BTreeMap<LogIndex, Vec<u8>>,
}

#[derive(Default)]
pub struct Master {
    pub folder: MemoryFolder,
    pub process: Option<Process>,
    pub frozen: bool,
    pub joins: bool,
    pub is_copied: bool,
    pub dialled_within: Duration,
    pub name: Option<ClusterName>,
    /// The story says when a snapshot has loaded.
    pub loads_slowly: bool,
    pub sync_ms: u64,
}

/// From, to, and a message or the closing of the link.
type Packet = (usize, usize, Option<Vec<u8>>);

pub struct World {
    pub rng: SmallRng,
    pub now_ms: u64,
    pub masters: Vec<Master>,
    pub listed: Vec<Address>,
    /// Directed links that lose everything.
    pub cut: BTreeSet<(usize, usize)>,
    pub delay_ms: RangeInclusive<u64>,
    /// Directed links that carry only so many bytes a millisecond, each with the microsecond until which it is busy.
    pub narrow: BTreeMap<(usize, usize), (u64, u64)>,
    /// The share of messages that are lost, that are repeated, and that are held for seconds.
    pub mischief: f64,
    pub snapshot_after_bytes: u64,
    pub timings: Timings,
    pub snapshot_padding: usize,
    pub proposal_bytes: usize,
    /// The chance each millisecond that a primary proposes and reads.
    pub load: f64,
    /// The digest after each index, as first applied by anyone.
    pub history: BTreeMap<LogIndex, u64>,
    /// The same for entries that the group no longer has, or never had. A master whose disk holds them may apply them
    /// again, but may add nothing to them and confirm no read on them.
    pub other_history: BTreeMap<LogIndex, u64>,
    /// Messages are being forged, which Raft does not survive, so no history is checked.
    pub has_liars: bool,
    /// Whether an operator repeats `init` until some master has a cluster.
    pub inits: bool,
    /// Whether changes of masters wait for the story to say that they are witnessed.
    pub has_witnesses: bool,
    pub logs_doubts: bool,
    pub doubts_applied: u64,
    pub elections: u64,
    pub reads_confirmed: u64,
    pub trace: u64,
    wire: BTreeMap<(u64, u64), Packet>,
    sent: u64,
}

impl World {
    pub fn new(masters: usize, seed: u64) -> Self {
        let mut world = Self {
            rng: SmallRng::seed_from_u64(seed),
            now_ms: 0,
            masters: (0..masters).map(|_| Master { sync_ms: 1, ..Master::default() }).collect(),
            listed: (0..masters).map(address).collect(),
            cut: BTreeSet::new(),
            delay_ms: 1..=1,
            narrow: BTreeMap::new(),
            mischief: 0.0,
            snapshot_after_bytes: 20_000,
            timings: Timings::default(),
            snapshot_padding: 0,
            proposal_bytes: 16,
            load: 0.2,
            history: BTreeMap::new(),
            other_history: BTreeMap::new(),
            has_liars: false,
            inits: true,
            has_witnesses: false,
            logs_doubts: false,
            doubts_applied: 0,
            elections: 0,
            reads_confirmed: 0,
            trace: 0,
            wire: BTreeMap::new(),
            sent: 0,
        };
        (0..masters).for_each(|master| world.start(master));
        world
    }

    pub fn healthy(masters: usize) -> Self {
        let mut world = Self::new(masters, 1);
        world.wait_until_healthy();
        world.run(500);
        world
    }

    pub fn now(&self) -> Time {
        Time(Duration::from_millis(self.now_ms))
    }

    pub fn start(&mut self, master: usize) {
        let Opened { log, snapshots, restored } = open(Arc::new(self.masters[master].folder.clone())).unwrap();
        let mut config = Config::new(address(master), self.listed.clone());
        (config.join, config.snapshot_after_bytes) = (self.masters[master].joins, self.snapshot_after_bytes);
        (config.timings, config.name) = (self.timings, self.masters[master].name);
        config.dialled_within = self.masters[master].dialled_within;
        (config.is_copied, config.has_witnesses) = (self.masters[master].is_copied, self.has_witnesses);
        config.doubt = self.logs_doubts.then_some(DOUBT.into());
        config.log_memory_bytes = self.snapshot_after_bytes / 4;
        self.masters[master].frozen = false;
        self.masters[master].process = Some(Process {
            consensus: Consensus::new(config, restored, self.rng.random(), self.now()),
            log,
            snapshots,
            state: (0, 0),
            primary: false,
            inbox: VecDeque::new(),
            batches: Vec::new(),
            sync_done_at: 0,
            jobs: VecDeque::new(),
            taking: None,
            reads: VecDeque::new(),
            proposed: BTreeMap::new(),
        });
    }

    /// Starts a new, empty master that waits to be added.
    pub fn spare(&mut self) -> usize {
        self.masters.push(Master { sync_ms: 1, joins: true, ..Master::default() });
        self.start(self.masters.len() - 1);
        self.masters.len() - 1
    }

    pub fn kill(&mut self, master: usize) {
        if self.masters[master].process.take().is_some() {
            for other in (0..self.masters.len()).filter(|other| *other != master) {
                self.post(self.delay_ms.end() + 1, master, other, None);
            }
        }
    }

    /// No one is told, and a write may be under way.
    pub fn cut_power(&mut self, master: usize) {
        let Master { folder, process, .. } = &mut self.masters[master];
        if let Some(mut process) = process.take() {
            folder.fail_after(Some(self.rng.random_range(0..6)));
            let _ = process.log.write(&process.batches);
        }
        *folder = folder.after_power_loss(self.rng.random());
    }

    pub fn restart_with(&mut self, master: usize, files: BTreeMap<String, Vec<u8>>) {
        self.kill(master);
        self.masters[master].folder = MemoryFolder::with_files(files);
        self.start(master);
    }

    pub fn isolate(&mut self, master: usize) {
        self.cut.extend((0..self.masters.len()).flat_map(|other| [(master, other), (other, master)]));
    }

    pub fn process(&mut self, master: usize) -> &mut Process {
        self.masters[master].process.as_mut().unwrap()
    }

    pub fn consensus(&mut self, master: usize) -> &mut Consensus {
        &mut self.process(master).consensus
    }

    pub fn primary(&self) -> Option<usize> {
        let term =
            |master: &Master| master.process.as_ref().filter(|it| it.primary).map(|it| it.consensus.status().term);
        let awake = self.masters.iter().enumerate().filter(|(_, master)| !master.frozen);
        awake.filter_map(|(number, master)| Some((term(master)?, number))).max().map(|(_, number)| number)
    }

    pub fn standby(&self) -> usize {
        let primary = self.primary().unwrap();
        (0..).find(|master| *master != primary && self.masters[*master].process.is_some()).unwrap()
    }

    pub fn committed(&self) -> LogIndex {
        self.history.last_key_value().map_or(0, |(index, _)| *index)
    }

    /// The entries after this one are lost, to two bad disks.
    pub fn lose_history_after(&mut self, index: LogIndex) {
        self.other_history = self.history.split_off(&(index + 1));
    }

    fn is_in_history(&self, (index, digest): (LogIndex, u64)) -> bool {
        index == 0 || self.history.get(&index) == Some(&digest)
    }

    pub fn run(&mut self, ms: u64) {
        (0..ms).for_each(|_| self.step());
    }

    /// Returns how long it took.
    #[track_caller]
    pub fn wait_until(&mut self, what: &str, mut done: impl FnMut(&mut Self) -> bool) -> u64 {
        let start = self.now_ms;
        while !done(self) {
            if self.now_ms - start > 30_000 {
                let views: Vec<_> =
                    self.masters.iter().map(|it| it.process.as_ref().map(|it| it.consensus.status())).collect();
                panic!("still waiting for {what}: {views:?}");
            }
            self.step();
        }
        self.now_ms - start
    }

    #[track_caller]
    pub fn wait_for_progress(&mut self) -> u64 {
        let before = self.committed();
        self.wait_until("a commit", |world| world.committed() > before)
    }

    /// Waits until every member is a voter that counts, and has applied something new.
    #[track_caller]
    pub fn wait_until_healthy(&mut self) {
        let next = self.committed() + 1;
        self.wait_until("health", |world| world.all_count_and_have(next));
    }

    #[track_caller]
    pub fn wait_until_all_count(&mut self) {
        self.wait_until("every master to count", |world| world.all_count_and_have(world.committed()));
    }

    fn all_count_and_have(&self, index: LogIndex) -> bool {
        let process = |master: usize| self.masters[master].process.as_ref();
        let Some(Process { consensus, .. }) = self.primary().and_then(process) else { return false };
        consensus.unapplied().is_some()
            && consensus.status().masters.iter().all(|master| {
                matches!(master.role, Role::Primary | Role::Standby)
                    && process(number(&master.address)).is_some_and(|it| it.state.0 >= index)
            })
    }

    fn post(&mut self, mut delay: u64, from: usize, to: usize, bytes: Option<Vec<u8>>) {
        if let Some((speed, busy_until)) = self.narrow.get_mut(&(from, to)) {
            let length = bytes.as_ref().map_or(0, Vec::len) as u64;
            *busy_until = (1000 * self.now_ms).max(*busy_until) + 1000 * length / *speed;
            delay += *busy_until / 1000 - self.now_ms;
        }
        if to < self.masters.len() && !self.cut.contains(&(from, to)) {
            self.sent += 1;
            self.wire.insert((self.now_ms + delay, self.sent), (from, to, bytes));
        }
    }

    pub fn in_flight(&self) -> impl Iterator<Item = (usize, usize, &Vec<u8>)> {
        self.wire.values().filter_map(|(from, to, bytes)| Some((*from, *to, bytes.as_ref()?)))
    }

    pub fn lose_what_is_in_flight(&mut self) {
        self.wire.clear();
    }

    pub fn step(&mut self) {
        self.now_ms += 1;
        while let Some(entry) = self.wire.first_entry().filter(|entry| entry.key().0 <= self.now_ms) {
            let (from, to, bytes) = entry.remove();
            if let Some(process) = &mut self.masters[to].process {
                process.inbox.push_back((from, bytes));
            }
        }
        for master in 0..self.masters.len() {
            let frozen = self.masters[master].frozen;
            if let Some(mut process) = self.masters[master].process.take_if(|_| !frozen) {
                self.give_inputs(master, &mut process);
                while let Some(output) = process.consensus.next_output() {
                    self.act(master, &mut process, output);
                }
                self.masters[master].process = Some(process);
            }
        }
    }

    fn give_inputs(&mut self, master: usize, process: &mut Process) {
        let (now, consensus) = (self.now(), &mut process.consensus);
        if (self.now_ms + master as u64 * 3).is_multiple_of(10) {
            consensus.tick(now);
            self.inits &= consensus.cluster().is_none();
            if self.inits {
                _ = consensus.init(None);
            }
        }
        if process.primary && self.rng.random_bool(self.load) {
            let mut bytes = vec![0; self.proposal_bytes];
            self.rng.fill(&mut bytes[..]);
            if let Ok(index) = consensus.propose(bytes.clone()) {
                process.proposed.insert(index, bytes);
            }
            process.reads.extend(consensus.read_barrier().map(|ticket| (ticket, self.committed())));
        }
        for (from, bytes) in process.inbox.drain(..) {
            match bytes {
                Some(bytes) => consensus.receive(now, &address(from), wire::from_slice(&bytes).unwrap()),
                None => consensus.peer_closed(now, &address(from)),
            }
        }
        if !process.batches.is_empty() && self.now_ms >= process.sync_done_at {
            consensus.stored(now, process.log.write(&std::mem::take(&mut process.batches)).unwrap());
        }
        if let Some(job) = process.jobs.pop_front() {
            consensus.transferred(now, process.snapshots.transfer(job));
        }
        if let Some((_, meta, state)) = process.taking.take_if(|(at, ..)| *at <= self.now_ms) {
            let mut writer = process.snapshots.create(&meta).unwrap();
            writer.write_all(&borsh::to_vec(&(state, vec![7u8; self.snapshot_padding])).unwrap()).unwrap();
            consensus.snapshot_taken(meta, writer.finish().unwrap());
        }
    }

    fn act(&mut self, master: usize, process: &mut Process, output: Output) {
        let loads_slowly = self.masters[master].loads_slowly;
        match output {
            Output::Send { to, message } => {
                let bytes = wire::to_vec(&message);
                self.trace = XxHash3_64::oneshot_with_seed(self.trace, &bytes);
                let copies =
                    1 + u32::from(self.rng.random_bool(self.mischief)) - u32::from(self.rng.random_bool(self.mischief));
                for _ in 0..copies {
                    let range = if self.rng.random_bool(self.mischief) { 1..=3000 } else { self.delay_ms.clone() };
                    let delay = self.rng.random_range(range);
                    self.post(delay, master, number(&to), Some(bytes.clone()));
                }
            }
            Output::Store(batch) => {
                if process.batches.is_empty() {
                    process.sync_done_at = self.now_ms + self.masters[master].sync_ms;
                }
                process.batches.push(batch);
            }
            Output::Transfer(job) => process.jobs.push_back(job),
            Output::Apply { index, bytes } => {
                assert!(index > process.state.0);
                self.doubts_applied += u64::from(bytes == DOUBT);
                if let Some(proposed) = process.proposed.remove(&index) {
                    assert_eq!(proposed, bytes, "a proposal was replaced without Deposed");
                }
                let digest = XxHash3_64::oneshot_with_seed(process.state.1 ^ index, &bytes);
                let before = std::mem::replace(&mut process.state, (index, digest));
                // A survivor's log may hold some of the lost entries, which then commit after all.
                let is_next = self.is_in_history(before) && index > self.committed();
                if self.has_liars || !is_next && self.other_history.get(&index) == Some(&digest) {
                    return;
                }
                assert!(self.is_in_history(before), "master {master} went on from another history at {index}");
                let skipped = self.history.range(before.0 + 1..index).next();
                assert!(skipped.is_none(), "history lost: master {master} skipped {skipped:?}");
                assert_eq!(*self.history.entry(index).or_insert(digest), digest, "history lost at {index}");
            }
            Output::Elected => {
                assert!(!std::mem::replace(&mut process.primary, true));
                assert!(process.consensus.cluster().is_some());
                self.elections += 1;
            }
            Output::Deposed => {
                assert!(std::mem::replace(&mut process.primary, false));
                process.reads.clear();
                process.proposed.clear();
            }
            Output::ReadsConfirmed { up_to } => {
                while let Some((_, floor)) = process.reads.pop_front_if(|(ticket, _)| *ticket <= up_to) {
                    let is_fresh = process.state.0 >= floor && self.is_in_history(process.state);
                    assert!(is_fresh || self.has_liars, "stale read: master {master} lacks {floor}");
                    self.reads_confirmed += 1;
                }
            }
            Output::TakeSnapshot(meta) => {
                let done_at = self.now_ms + self.rng.random_range(1..50);
                assert!(process.taking.replace((done_at, meta, process.state)).is_none());
            }
            Output::LoadSnapshot(meta) => {
                let mut bytes = Vec::new();
                process.snapshots.read(&meta).unwrap().read_to_end(&mut bytes).unwrap();
                process.state = borsh::from_slice::<(_, Vec<u8>)>(&bytes).unwrap().0;
                if !loads_slowly {
                    process.consensus.snapshot_loaded();
                }
            }
        }
    }
}
