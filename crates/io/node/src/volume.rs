//! One exported disk: its file, and its logic behind a lock that is never held across I/O.

use std::{
    io, mem,
    path::PathBuf,
    pin::pin,
    sync::{
        Arc, Condvar, Mutex, MutexGuard, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use kvkeep_net::LinkSender;
use kvkeep_node::{Access, CopyOrder, Direction, Effect, Node, Pin, WriteId, Writer};
use kvkeep_protocol::{
    NamespaceId, Time,
    data::{Refusal, WriteReply},
    limits::HEARTBEAT,
    mount::Load,
};
use rustc_hash::FxHashMap;
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};

use crate::{DiskProblem, disk_threads::DiskThreads, file::DiskFile, high_water, system::spawn, wear::Wear};

/// The longest that a writer waits for older I/O on its range.
const DISK_WAIT: Duration = Duration::from_secs(30);

/// Each disk's logic bounds the orders that it puts here.
pub(crate) type CopyQueue = mpsc::UnboundedSender<(NamespaceId, CopyOrder)>;
pub(crate) type CopyOrders = mpsc::UnboundedReceiver<(NamespaceId, CopyOrder)>;

pub(crate) struct Volume {
    ids: Ids,
    pub path: PathBuf,
    pub file: DiskFile,
    pub threads: Arc<DiskThreads>,
    pub links: OnceLock<LinkSender>,
    copies: CopyQueue,
    started: Instant,
    /// Bytes of bodies that `wear` has yet to count.
    written: AtomicU64,
    wear: Mutex<Wear>,
    state: Mutex<State>,
    /// Any change at all. Waiting for one is rare, and counted so that the common case makes no system call.
    changed: Condvar,
    flush_wanted: Condvar,
    trial_read_wanted: Condvar,
}

/// The id that a disk was opened with, and each that it has taken since. Reads ask with no lock.
struct Ids(NamespaceId, OnceLock<Box<Ids>>);

impl Ids {
    fn last(&self) -> &Self {
        self.1.get().map_or(self, |next| next.last())
    }
}

struct State {
    node: Node,
    syncing: FxHashMap<WriteId, oneshot::Sender<WriteReply>>,
    waiting_for_change: usize,
    closed: bool,
}

type Locked<'a> = MutexGuard<'a, State>;

impl Volume {
    pub fn new(path: PathBuf, file: DiskFile, node: Node, threads: Arc<DiskThreads>, copies: CopyQueue) -> Self {
        Self {
            ids: Ids(node.namespace(), OnceLock::new()),
            path,
            file,
            threads,
            links: OnceLock::new(),
            copies,
            started: Instant::now(),
            written: AtomicU64::new(0),
            wear: Mutex::default(),
            state: Mutex::new(State { node, syncing: FxHashMap::default(), waiting_for_change: 0, closed: false }),
            changed: Condvar::new(),
            flush_wanted: Condvar::new(),
            trial_read_wanted: Condvar::new(),
        }
    }

    pub fn namespace(&self) -> NamespaceId {
        self.ids.last().0
    }

    /// Runs an I/O of a body. A job takes its pin and gives it back itself, so a pin never waits for a peer.
    pub fn run(self: &Arc<Self>, direction: Direction, bytes: u64, job: impl FnOnce(&Self) + Send + 'static) {
        if direction == Direction::Write {
            self.written.fetch_add(bytes, Relaxed);
        }
        let volume = self.clone();
        self.threads.run(direction, bytes, Box::new(move || job(&volume)));
    }

    /// For its next heartbeat.
    pub fn set_load(&self, load: Load) {
        let written_a_day = self.wear.lock().unwrap().bytes_a_day(self.now().0, self.written.swap(0, Relaxed));
        self.step(|node, _| node.set_load(Load { written_a_day, ..load }));
    }

    fn now(&self) -> Time {
        Time(self.started.elapsed())
    }

    fn lock(&self) -> Locked<'_> {
        self.state.lock().unwrap()
    }

    /// Carries out the logic's effects. None blocks, and doing it under the lock keeps them in order.
    fn settle(&self, state: &mut State) {
        if state.node.namespace() != self.namespace() {
            self.ids.last().1.get_or_init(|| Box::new(Ids(state.node.namespace(), OnceLock::new())));
        }
        for effect in state.node.take_effects() {
            match effect {
                Effect::Send(connection, message) => {
                    self.links.get().map(|links| links.send(connection, &message));
                }
                Effect::WriteDone(id, reply) => _ = state.syncing.remove(&id).map(|waiter| waiter.send(reply)),
                Effect::Copy(order) => _ = self.copies.send((self.namespace(), order)),
            }
        }
        if state.waiting_for_change > 0 {
            self.changed.notify_all();
        }
    }

    /// Runs one step of the logic.
    pub fn step<T>(&self, step: impl FnOnce(&mut Node, Time) -> T) -> T {
        let (mut state, now) = (self.lock(), self.now());
        let result = step(&mut state.node, now);
        self.settle(&mut state);
        if state.node.wants_flush(now) {
            self.flush_wanted.notify_one();
        }
        if state.node.wants_trial_read(now) {
            self.trial_read_wanted.notify_one();
        }
        result
    }

    /// Begins a read or a write.
    pub fn unless_stalled<T>(
        &self,
        direction: Direction,
        begin: impl FnOnce(&mut Node, Time) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        self.step(|node, now| if node.is_stalled(now, direction) { Err(Refusal::DiskFailed) } else { begin(node, now) })
    }

    /// Waits for an I/O, unless the drive stalls for so long that its peer had better go elsewhere.
    pub async fn wait_for<T>(&self, direction: Direction, io: impl Future<Output = T>) -> Result<T, Refusal> {
        let mut io = pin!(io);
        loop {
            match timeout(HEARTBEAT, &mut io).await {
                Ok(outcome) => return Ok(outcome),
                Err(_) => self.unless_stalled(direction, |_, _| Ok(()))?,
            }
        }
    }

    /// Blocks a writer while older I/O on its range is in flight.
    pub fn pin(&self, access: &Access) -> Result<Pin, Refusal> {
        let (mut state, mut now) = (self.lock(), self.now());
        let deadline = now + DISK_WAIT;
        while now < deadline && !state.closed {
            if let Some(pin) = state.node.pin(now, access)? {
                return Ok(pin);
            }
            state.waiting_for_change += 1;
            state = self.changed.wait_timeout(state, deadline - now).unwrap().0;
            state.waiting_for_change -= 1;
            now = self.now();
        }
        Err(Refusal::DiskFailed)
    }

    pub fn log_failure<T>(&self, outcome: &io::Result<T>) {
        if let Err(error) = outcome {
            tracing::warn!(path = %self.path.display(), %error, "a disk read or write failed");
        }
    }

    /// Returns once the write is durable.
    pub async fn sync(&self, writer: Writer) -> WriteReply {
        let (waiter, outcome) = oneshot::channel();
        {
            let mut state = self.lock();
            let id = state.node.finish_write(writer)?;
            state.syncing.insert(id, waiter);
            if state.node.wants_flush(self.now()) {
                self.flush_wanted.notify_one();
            }
        }
        self.wait_for(Direction::Write, outcome).await?.unwrap_or(Err(Refusal::DiskFailed))
    }

    fn flush<'a>(&'a self, mut state: Locked<'a>) -> Locked<'a> {
        let Some(flush) = state.node.begin_flush(self.now()) else { return state };
        drop(state);
        let ran = flush.run(&self.file.index()).map_err(DiskProblem::Io);
        // A cut may be why it failed, and that outlasts any other failure.
        let outcome = self.file.check_still_there().and(ran);
        if let Err(error) = &outcome {
            tracing::warn!(path = %self.path.display(), %error, "a disk sync failed");
        }
        let mut state = self.lock();
        state.node.set_deleted(matches!(outcome, Err(DiskProblem::Deleted)));
        state.node.finish_flush(self.now(), flush, outcome.is_ok());
        self.settle(&mut state);
        state
    }

    /// Runs the flushes, until the volume closes.
    pub fn keep_flushing(self: &Arc<Self>) {
        let (mut state, mut is_first) = (self.lock(), true);
        let mut pace = high_water::Pace::new(Instant::now(), state.node.sequence());
        let mut unstamped_mount = state.node.unstamped_mount();
        loop {
            if let Some(sequence) = pace.due(Instant::now(), state.node.sequence()) {
                drop(state);
                unstamped_mount.take().into_iter().for_each(|mount| self.file.note_upgrade_from(mount));
                self.file.set_high_water(sequence);
                state = self.lock();
            }
            let idle = |state: &mut State| !state.closed && !state.node.wants_flush(self.now());
            let patience = pace.wait(Instant::now(), state.node.sequence());
            state = self.flush_wanted.wait_timeout_while(state, patience, idle).unwrap().0;
            if state.closed {
                return;
            } else if idle(&mut state) {
                continue;
            }
            state = self.flush(state);
            // Only a disk that a primary has accepted is flushed, and any other must be left as it was found.
            if mem::take(&mut is_first) && spawn("kvkeep-reserve", self, |volume| volume.reserve_space()).is_err() {
                is_first = true;
            }
        }
    }

    fn reserve_space(&self) {
        if let Err(error) = self.file.reserve_again(|| !self.lock().closed) {
            tracing::warn!(path = %self.path.display(), %error, "the disk's space is not all its own, and puts fail once its file system is full");
        }
    }

    /// Runs the trial reads, until the volume closes.
    pub fn keep_trying_reads(&self) {
        loop {
            let idle = |state: &mut State| !state.closed && !state.node.wants_trial_read(self.now());
            if self.trial_read_wanted.wait_while(self.lock(), idle).unwrap().closed {
                return;
            }
            if let Some(mut trial) = self.step(Node::begin_trial_read) {
                trial.run(&self.file.index());
                self.step(|node, now| node.finish_trial_read(now, trial));
            }
        }
    }

    /// What is wrong with it that only an operator can mend.
    pub fn problem(&self) -> Option<DiskProblem> {
        let stopped = self.step(|node, _| node.stopped()).map(DiskProblem::Stopped);
        stopped.or_else(|| self.step(|node, _| node.is_deleted()).then_some(DiskProblem::Deleted))
    }

    /// Whether the logic has panicked, after which it is never run again.
    pub fn is_broken(&self) -> bool {
        self.state.is_poisoned()
    }

    pub fn close(&self) {
        self.threads.close();
        if let Ok(mut state) = self.state.lock() {
            state.closed = true;
            state.node.close();
            self.settle(&mut state);
        }
        self.flush_wanted.notify_all();
        self.trial_read_wanted.notify_all();
    }
}
