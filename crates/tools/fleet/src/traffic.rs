//! Offers requests to a worker's clients, at Poisson times or as fast as they are taken, and checks every byte.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicI64, AtomicUsize, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Result, bail};
use kvkeep::{Choice, Client, Completion, Operation, Status};
use kvkeep_cluster::MARKER;
use parking_lot::Mutex;

use crate::{
    Steps, Worker,
    ledger::{self, Key, Ledger, Names, PREFIX},
    tally::{Keys, Kind, ON_TIME, Tally},
};

/// How long a thread sleeps while it waits for requests to end.
const NAP: Duration = Duration::from_micros(100);
/// A thread notices a stop this soon.
const LONGEST_SLEEP: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug)]
pub struct Stream {
    pub kind: Kind,
    pub pace: Pace,
    /// One key a request, and not a prefix.
    pub lone: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Pace {
    /// Open loop. A few clients make most of the requests.
    KeysPerSecond(f64),
    /// Closed loop, over all clients evenly.
    InFlight(usize),
}

impl Stream {
    pub fn prefixes(kind: Kind, keys_per_s: f64) -> Self {
        Self { kind, pace: Pace::KeysPerSecond(keys_per_s), lone: false }
    }

    pub fn lone(kind: Kind, keys_per_s: f64) -> Self {
        Self { lone: true, ..Self::prefixes(kind, keys_per_s) }
    }

    pub fn flat_out(kind: Kind, requests_in_flight: usize) -> Self {
        Self { kind, pace: Pace::InFlight(requests_in_flight), lone: false }
    }

    fn blocks(self) -> usize {
        if self.lone { 1 } else { PREFIX }
    }
}

/// Traffic under way. Dropping it stops it.
pub struct Traffic {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

struct Shared {
    clients: Vec<Client>,
    ledger: Arc<Mutex<Ledger>>,
    names: Names,
    working_set: u64,
    steps: Steps,
    /// Each with its requests in flight.
    streams: Vec<(Stream, AtomicUsize)>,
    /// Keys that may still be put.
    puts_left: AtomicI64,
    began: Instant,
    stop: AtomicBool,
    /// One for each thread.
    tallies: Vec<Mutex<Tally>>,
    error: Mutex<Option<kvkeep::Error>>,
}

impl Traffic {
    /// Puts end once `puts` keys have been saved.
    pub(crate) fn start(worker: &Worker, streams: &[Stream], puts: u64) -> Self {
        let count =
            thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(2)).min(worker.clients.len());
        let shared = Arc::new(Shared {
            clients: worker.clients.clone(),
            ledger: worker.ledger.clone(),
            names: worker.ledger.lock().names,
            working_set: worker.working_set,
            steps: worker.steps.clone(),
            streams: streams.iter().map(|&stream| (stream, AtomicUsize::new(0))).collect(),
            puts_left: AtomicI64::new(puts.try_into().unwrap_or(i64::MAX)),
            began: Instant::now(),
            stop: AtomicBool::new(false),
            tallies: (0..count).map(|_| Mutex::new(Tally::of_steps(worker.steps.seconds_each()))).collect(),
            error: Mutex::new(None),
        });
        let spawn = |thread| {
            let shared = shared.clone();
            thread::spawn(move || shared.offer(thread))
        };
        Self { threads: (0..count).map(spawn).collect(), shared }
    }

    /// Of the requests that have ended.
    pub fn so_far(&self) -> Tally {
        let mut total = Tally::default();
        self.shared.tallies.iter().for_each(|tally| total.add(&tally.lock()));
        total.elapsed_s = self.shared.began.elapsed().as_secs_f64();
        total
    }

    pub fn has_failed(&self) -> bool {
        self.shared.error.lock().is_some()
    }

    /// Stops, and waits for the requests under way. It fails if a call was refused as a mistake.
    pub fn end(mut self) -> Result<Tally> {
        let elapsed_s = self.shared.began.elapsed().as_secs_f64();
        self.stop();
        if let Some(error) = self.shared.error.lock().take() {
            bail!(error);
        }
        let mut tally = self.so_far();
        tally.elapsed_s = elapsed_s;
        Ok(tally)
    }

    fn stop(&mut self) {
        self.shared.stop.store(true, Relaxed);
        self.threads.drain(..).for_each(|thread| thread.join().expect("a thread that offers requests panicked"));
        while self.shared.streams.iter().any(|(_, in_flight)| in_flight.load(Relaxed) > 0) {
            thread::sleep(NAP);
        }
    }
}

impl Drop for Traffic {
    fn drop(&mut self) {
        self.stop();
    }
}

/// One request.
struct Call {
    stream: usize,
    thread: usize,
    due: Instant,
    save: u32,
    keys: Vec<Key>,
}

impl Shared {
    /// One thread's share of every stream. What was due before the stop is still sent, or counted as failed.
    fn offer(self: Arc<Self>, thread: usize) {
        let after = |due: Instant, stream: Stream, keys_per_s: f64| {
            let blocks =
                if stream.lone || stream.kind == Kind::Put { stream.blocks() } else { self.names.mean_blocks() };
            let requests_per_s = keys_per_s / (blocks * self.tallies.len()) as f64;
            self.began + self.steps.next_request(due - self.began, requests_per_s, stream.lone)
        };
        let first = |&(stream, _): &(Stream, _)| match stream.pace {
            Pace::KeysPerSecond(rate) if thread > 0 || rate * self.steps.factor(0, stream.lone) == 0.0 => {
                after(self.began, stream, rate)
            }
            // Each stream begins with a request, so that however short a phase is, it has figures.
            _ => self.began,
        };
        let is_open_loop = self.streams.iter().all(|(stream, _)| matches!(stream.pace, Pace::KeysPerSecond(_)));
        let (mut next, mut stopped): (Vec<_>, _) = (self.streams.iter().map(first).collect(), None);
        loop {
            let now = stopped.unwrap_or_else(Instant::now);
            stopped = self.stop.load(Relaxed).then_some(now);
            let mut is_idle = true;
            for (at, (stream, in_flight)) in self.streams.iter().enumerate() {
                let (due, skew) = match stream.pace {
                    Pace::KeysPerSecond(rate) if next[at] <= now => {
                        let due = next[at];
                        next[at] = after(due, *stream, rate);
                        (due, 2)
                    }
                    Pace::InFlight(most) if stopped.is_none() && in_flight.load(Relaxed) < most => (now, 1),
                    _ => continue,
                };
                let client = &self.clients[(self.clients.len() as f64 * rand::random::<f64>().powi(skew)) as usize];
                is_idle &= self.send(client, at, thread, due).is_none();
            }
            match (is_idle, stopped) {
                (true, Some(_)) => return,
                (true, None) if is_open_loop => {
                    let wake_at = next.iter().copied().fold(now + LONGEST_SLEEP, Instant::min);
                    thread::sleep(wake_at.saturating_duration_since(Instant::now()));
                }
                (true, None) => thread::sleep(NAP),
                _ => {}
            }
        }
    }

    /// `None` if there is nothing to ask for.
    fn send(self: &Arc<Self>, client: &Client, at: usize, thread: usize, due: Instant) -> Option<()> {
        let (stream, in_flight) = &self.streams[at];
        let blocks = stream.blocks();
        let mut ledger = self.ledger.lock();
        let (save, head) = if stream.kind == Kind::Put {
            let take = |left| (left > 0).then(|| left - blocks as i64);
            self.puts_left.fetch_update(Relaxed, Relaxed, take).ok()?;
            (ledger.begin_save(), 0)
        } else {
            (ledger.pick(self.working_set, rand::random())?, rand::random_range(0..=PREFIX - blocks))
        };
        let (chain, group) = (ledger.chain(save), ledger.groups[save as usize].into());
        drop(ledger);
        let saves = if stream.lone || stream.kind == Kind::Put { &chain[..1] } else { &chain };
        let keys_of = |&save| (head..head + blocks).map(move |depth| self.names.key(save, depth));
        let keys = Vec::from_iter(saves.iter().rev().flat_map(keys_of));
        let call = Call { stream: at, thread, due, save, keys };
        in_flight.fetch_add(1, Relaxed);
        // A lone key is no prompt, so it is read where it is known to be.
        if client.groups().len() == 1 || stream.lone && stream.kind != Kind::Put {
            self.make(&client.in_group(group), call, &chain, None);
            return Some(());
        }
        let prompt = if stream.lone { call.keys.clone() } else { self.keys_of(&chain) };
        let (shared, chooser) = (self.clone(), client.clone());
        self.submit(client, call, Operation::choose(&prompt), move |call, Completion { chosen, .. }| {
            let Choice { source, target, held, .. } = chooser.choice(chosen);
            if shared.streams[call.stream].0.kind == Kind::Put {
                shared.ledger.lock().groups[call.save as usize] = target.group() as u8;
                shared.make(&target, call, &chain, held);
            } else {
                shared.make(&source, call, &chain, None);
            }
        });
        Some(())
    }

    /// `chain` has a conversation's saves, last first.
    fn keys_of(&self, chain: &[u32]) -> Vec<Key> {
        chain.iter().rev().flat_map(|&save| (0..PREFIX).map(move |depth| self.names.key(save, depth))).collect()
    }

    /// A put also saves the part of its `chain` that lies past the blocks which its group is known to have `held`.
    fn make(self: &Arc<Self>, client: &Client, call: Call, chain: &[u32], held: Option<usize>) {
        let (stream, keys, earlier) = (self.streams[call.stream].0, &call.keys, (chain.len() - 1) * PREFIX);
        let bodies = |keys: &[Key]| Vec::from_iter(keys.iter().map(|key| ledger::body(key).to_vec(ledger::size(key))));
        let buffers = || keys.iter().map(|key| vec![MARKER; ledger::size(key)]);
        let operation = match (stream.kind, stream.lone, held.filter(|&held| held < earlier)) {
            (Kind::Lookup, true, _) => Operation::locate(keys[0]),
            (Kind::Lookup, false, _) => Operation::match_prefix(keys),
            (Kind::Get, true, _) => Operation::get_many_into(keys, buffers()),
            (Kind::Get, false, _) => Operation::load_prefix(keys, buffers()),
            (Kind::Put, true, _) => Operation::put_many(keys, bodies(keys)),
            (Kind::Put, false, Some(held)) => {
                let whole = self.keys_of(chain);
                Operation::save_prefix(&whole, bodies(&whole[held..]))
            }
            (Kind::Put, false, None) => {
                let parent = chain.get(1).map(|&parent| self.names.key(parent, PREFIX - 1));
                let keys_from_parent = [parent.as_slice(), keys].concat();
                Operation::save_prefix_skipping(earlier.saturating_sub(1), &keys_from_parent, bodies(keys))
            }
        };
        let shared = self.clone();
        self.submit(client, call, operation, move |call, Completion { answers, buffers, .. }| {
            let answers = answers.map_err(|error| shared.fail(error)).unwrap_or_default();
            let own = &answers[answers.len().saturating_sub(call.keys.len())..];
            shared.ended(&call, &Vec::from_iter(own.iter().map(|answer| answer.status)), &buffers);
        });
    }

    /// Within what is left of the call's time.
    fn submit(
        &self,
        client: &Client,
        call: Call,
        operation: Operation<'static>,
        then: impl FnOnce(Call, Completion) + Send + 'static,
    ) {
        let Some(time_left) = client.timeout().checked_sub(call.due.elapsed()) else {
            return self.ended(&call, &[], &[]);
        };
        let in_flight = &self.streams[call.stream].1;
        if let Err(error) = client.with_timeout(time_left).submit(operation, move |ended| then(call, ended)) {
            self.fail(error);
            in_flight.fetch_sub(1, Relaxed);
        }
    }

    fn fail(&self, error: kvkeep::Error) {
        self.error.lock().get_or_insert(error);
        self.stop.store(true, Relaxed);
    }

    fn ended(&self, call: &Call, statuses: &[Status], buffers: &[Vec<u8>]) {
        let ((stream, in_flight), took) = (&self.streams[call.stream], call.due.elapsed());
        let (done, wrong_bytes) = if stream.kind == Kind::Put {
            let saved = statuses.iter().enumerate().filter(|(_, status)| **status == Status::Saved);
            let acknowledged: u32 = saved.map(|(depth, _)| 1 << depth).sum();
            self.ledger.lock().end_save(call.save, acknowledged);
            self.puts_left.fetch_add(call.keys.len() as i64 - i64::from(acknowledged.count_ones()), Relaxed);
            (acknowledged.count_ones() as usize, 0)
        } else {
            let checked = call.keys.iter().zip(statuses).zip(buffers);
            let wrong = checked.map(|((key, &status), buffer)| wrong_bytes(key, status, buffer)).sum();
            (statuses.iter().take_while(|status| **status == Status::Hit).count(), wrong)
        };
        let mut keys = Keys::default();
        *(if took <= ON_TIME { &mut keys.on_time } else { &mut keys.late }) = done as u64;
        let is_miss = statuses.get(done) == Some(&Status::Miss);
        *(if is_miss { &mut keys.missed } else { &mut keys.failed }) = (call.keys.len() - done) as u64;
        let mut tally = self.tallies[call.thread].lock();
        tally.record(stream.kind, (call.due - self.began).as_secs() as usize, took, keys);
        if self.stop.load(Relaxed) {
            tally.ended_after_stop(stream.kind, keys);
        }
        tally.wrong_bytes += wrong_bytes;
        drop(tally);
        in_flight.fetch_sub(1, Relaxed);
    }
}

/// In a buffer that was filled with [`MARKER`] before the get.
pub(crate) fn wrong_bytes(key: &Key, status: Status, buffer: &[u8]) -> u64 {
    let body = ledger::body(key);
    if status == Status::Hit { body.wrong_bytes(buffer) } else { body.foreign_bytes(buffer) }
}
