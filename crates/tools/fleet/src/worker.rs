//! Some real clients in one process, and the ledger of what they have saved.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use kvkeep::{Client, Config, Operation, PutOptions, Status};
use kvkeep_cluster::{MARKER, PATIENCE, interrupted};
use kvkeep_host::open_file_limit;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rayon::prelude::*;

use crate::{
    Kind, Steps, Stream, Tally, Traffic,
    ledger::{self, Ledger, PREFIX},
    traffic::wrong_bytes,
};

/// Saves that one call checks.
const CHECKED_SAVES: usize = 32;
/// Enough to find nearly all of 400 nodes.
const SAMPLED_BLOCKS: usize = 4096;
const SAMPLED_LOADS: usize = 16;
const DIALS_AT_ONCE: usize = 16;
const CLIENTS_DIALLING_AT_ONCE: usize = 2;
/// A client's own descriptors, beside one for each master and node.
const DESCRIPTORS: usize = 9;

pub struct Worker {
    pub(crate) clients: Vec<Client>,
    pub(crate) ledger: Arc<Mutex<Ledger>>,
    /// Reads are of this many of the newest keys.
    pub working_set: u64,
    /// Prefixes that a fill keeps under way.
    pub in_flight: usize,
    pub steps: Steps,
    configs: Vec<Config>,
}

/// What a check of every acknowledged key found.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Checked {
    pub keys: u64,
    /// Not hit, although no earlier check had said so.
    pub missing: u64,
    pub wrong_bytes: u64,
}

impl Worker {
    /// One client for each of `configs`.
    pub(crate) fn new(mut configs: Vec<Config>, ledger: Ledger) -> Result<Self> {
        // Each would have a machine to itself, so here they share its cores.
        let streams = rayon::current_num_threads().div_ceil(configs.len());
        configs.iter_mut().for_each(|config| config.settings.streams = streams.min(config.settings.streams));
        let mut worker = Self {
            clients: Vec::new(),
            ledger: Arc::new(Mutex::new(ledger)),
            working_set: u64::MAX,
            in_flight: 256,
            steps: Steps::default(),
            configs,
        };
        worker.restart()?;
        Ok(worker)
    }

    pub(crate) fn check_room(clients: usize, peers: usize) -> Result<()> {
        let needed = clients * (peers + DESCRIPTORS) + 100;
        ensure!(
            open_file_limit() >= needed,
            "this needs {needed} open files: raise `ulimit -n`, pass fewer --clients, or share them among several `bench fleet load`"
        );
        Ok(())
    }

    /// Closes every client, and then starts new ones, which mount any lent disks again.
    pub fn restart(&mut self) -> Result<()> {
        self.clients.par_drain(..).for_each(|client| client.close());
        self.clients = self.configs.par_iter().map(|config| Client::new(config.clone())).collect::<Result<_, _>>()?;
        Ok(())
    }

    /// For each later put, until the next restart.
    pub(crate) fn set_copies(&mut self, copies: u8) {
        let options = PutOptions { copies, ..PutOptions::default() };
        self.clients.iter_mut().for_each(|client| *client = client.with_options(options));
    }

    /// Waits until every client has reached the masters.
    pub fn wait_connected(&self) -> Result<()> {
        let in_each_group = |client: &Client| Vec::from_iter(client.groups().into_iter().map(|it| client.in_group(it)));
        self.clients.par_iter().flat_map_iter(in_each_group).try_for_each(|client| {
            let answers = client.with_timeout(PATIENCE).run(Operation::exists(&["never saved"]))?.answers?;
            ensure!(answers[0].status == Status::Miss, "no primary answered within {PATIENCE:?}");
            Ok(())
        })
    }

    /// Has every client read one block from each node that holds this worker's newest prefixes. A fleet's clients have long
    /// been connected, and hundreds on one machine can't all dial every node in their first seconds of traffic.
    pub fn connect_to_nodes(&self) -> Result<()> {
        self.clients[0].groups().into_iter().try_for_each(|group| self.connect_to_nodes_of(group))
    }

    fn connect_to_nodes_of(&self, group: usize) -> Result<()> {
        let Ledger { names, prefixes, groups, .. } = &*self.ledger.lock();
        let mut key_on_node = BTreeMap::new();
        let any_block = |&save: &u32| names.key(save, rand::random_range(0..PREFIX));
        let own = prefixes.iter().rev().filter(|&&save| usize::from(groups[save as usize]) == group);
        let sample = Vec::from_iter(own.cycle().take(SAMPLED_BLOCKS).map(any_block));
        for keys in sample.chunks(256) {
            let found = self.clients[0].in_group(group).run(Operation::locate_prefix(keys))?.prefix;
            for (location, key) in found.locations().iter().zip(keys) {
                key_on_node.entry(location.copies[0].address.clone()).or_insert(*key);
            }
        }
        let connect = |client: &Client| {
            let mut keys = Vec::from_iter(key_on_node.values().copied());
            keys.shuffle(&mut rand::rng());
            for keys in keys.chunks(DIALS_AT_ONCE) {
                client
                    .in_group(group)
                    .run(Operation::get_many_into(keys, keys.iter().map(|key| vec![MARKER; ledger::size(key)])))?
                    .answers?;
            }
            Ok(())
        };
        self.clients.chunks(CLIENTS_DIALLING_AT_ONCE).try_for_each(|clients| clients.par_iter().try_for_each(connect))
    }

    /// On average, over some loads drawn as the traffic's are. Each node is an exchange of packets, however small its blocks.
    pub(crate) fn nodes_per_load(&self) -> Result<f64> {
        let (ledger, mut nodes) = (self.ledger.lock(), 0);
        let names = ledger.names;
        for last in (0..SAMPLED_LOADS).filter_map(|_| ledger.pick(self.working_set, rand::random())) {
            let keys_of = |save| (0..PREFIX).map(move |depth| names.key(save, depth));
            let keys = Vec::from_iter(ledger.chain(last).into_iter().rev().flat_map(keys_of));
            let client = self.clients[0].in_group(ledger.groups[last as usize].into());
            let found = client.run(Operation::locate_prefix(&keys))?.prefix;
            nodes += BTreeSet::from_iter(found.locations().iter().map(|location| &location.copies[0].address)).len();
        }
        Ok(nodes as f64 / SAMPLED_LOADS as f64)
    }

    pub fn offer(&self, streams: &[Stream]) -> Traffic {
        Traffic::start(self, streams, u64::MAX)
    }

    pub fn offer_for(&self, streams: &[Stream], duration: Duration) -> Result<Tally> {
        let (traffic, began) = (self.offer(streams), Instant::now());
        while began.elapsed() < duration && !traffic.has_failed() && !interrupted() {
            sleep(duration.saturating_sub(began.elapsed()).min(Duration::from_millis(100)));
        }
        traffic.end()
    }

    /// Saves at least this many new keys, in prefixes, as fast as they are taken.
    pub fn fill(&self, keys: u64) -> Result<Tally> {
        let traffic = Traffic::start(self, &[Stream::flat_out(Kind::Put, self.in_flight)], keys);
        let (mut saved, mut progressed) = (0, Instant::now());
        while saved < keys && !traffic.has_failed() {
            sleep(Duration::from_millis(20));
            let before = std::mem::replace(&mut saved, traffic.so_far().of(Kind::Put).total().done());
            progressed = if saved > before { Instant::now() } else { progressed };
            ensure!(progressed.elapsed() < PATIENCE, "no put was saved for {PATIENCE:?}, after {saved} of {keys}");
            ensure!(!interrupted(), "interrupted");
        }
        traffic.end()
    }

    /// Asks for every acknowledged key, and with `read` checks its bytes. No traffic may be under way.
    ///
    /// A slow sync hides a disk for a moment, so unavailable keys get one call's timeout, in all, to come back.
    /// A key that misses on any try is missing.
    pub fn check(&self, read: bool) -> Result<Checked> {
        let groups = BTreeSet::from_iter(self.ledger.lock().groups.iter().copied());
        groups.into_iter().try_fold(Checked::default(), |sum, group| Ok(sum.plus(self.check_group(group, read)?)))
    }

    /// The saves that went to this group.
    fn check_group(&self, group: u8, read: bool) -> Result<Checked> {
        let Ledger { names, stored, groups, .. } = &mut *self.ledger.lock();
        let first_unavailable = OnceLock::new();
        let check = |(number, saves): (usize, &mut [u32])| {
            let blocks = (0..saves.len() * PREFIX).filter(|at| saves[at / PREFIX] >> (at % PREFIX) & 1 == 1);
            let blocks = blocks.filter(|at| groups[number * CHECKED_SAVES + at / PREFIX] == group);
            let key = |at: usize| names.key((number * CHECKED_SAVES + at / PREFIX) as u32, at % PREFIX);
            let (blocks, keys): (Vec<_>, Vec<_>) = blocks.map(|at| (at, key(at))).unzip();
            let operation = || match read {
                true => Operation::get_many_into(&keys, keys.iter().map(|key| vec![MARKER; ledger::size(key)])),
                false => Operation::exists(&keys),
            };
            let client = self.clients[number % self.clients.len()].in_group(group.into());
            let mut checked = Checked { keys: keys.len() as u64, ..Checked::default() };
            let mut has_missed = vec![false; keys.len()];
            let answers = loop {
                let ended = client.with_timeout(PATIENCE).run(operation())?;
                let answers = ended.answers?;
                for ((key, answer), buffer) in keys.iter().zip(&answers).zip(&ended.buffers) {
                    checked.wrong_bytes += wrong_bytes(key, answer.status, buffer);
                }
                has_missed.iter_mut().zip(&answers).for_each(|(has, answer)| *has |= answer.status == Status::Miss);
                if answers.iter().all(|answer| answer.status != Status::Unavailable)
                    || first_unavailable.get_or_init(Instant::now).elapsed() >= client.timeout()
                {
                    break answers;
                }
                sleep(Duration::from_millis(20));
            };
            for (((at, key), answer), has_missed) in blocks.into_iter().zip(&keys).zip(answers).zip(has_missed) {
                if has_missed || !answer.is_hit() {
                    saves[at / PREFIX] ^= 1 << (at % PREFIX);
                    checked.missing += 1;
                    tracing::debug!(?key, ?answer, has_missed, "an acknowledged key is missing");
                }
            }
            Ok(checked)
        };
        stored.par_chunks_mut(CHECKED_SAVES).enumerate().map(check).try_reduce(Checked::default, |a, b| Ok(a.plus(b)))
    }
}

impl Checked {
    pub(crate) fn plus(self, other: Self) -> Self {
        Self {
            keys: self.keys + other.keys,
            missing: self.missing + other.missing,
            wrong_bytes: self.wrong_bytes + other.wrong_bytes,
        }
    }
}
