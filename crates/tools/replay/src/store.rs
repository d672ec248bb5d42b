//! The two calls of the main job, as kvkeep's client makes them. A peer's client has the same shape.

use std::{
    collections::BTreeMap,
    num::NonZeroU64,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, bail};
use kvkeep::{Answer, Choice, Client, Completion, Error, Operation, Origin, PutOptions, Status, Waits};
use kvkeep_cluster::Worker;

use crate::{Args, Key, gaps::Gap, score::LEAST_ALLOWED, victim::Victim};

/// As in python/kvkeep/adapter/staging.py.
const LANES: usize = 8;
const BATCH_BYTES: usize = 32 << 20;

pub struct Loaded {
    /// The leading blocks that the lookup found.
    pub found: usize,
    /// How many of those were delivered.
    pub hits: usize,
    pub ended: Instant,
    /// The prefix ended at a block that was unavailable, rather than at a miss.
    pub cut_short: bool,
    pub gap: Gap,
    pub needed_victim: bool,
    /// Of each hit, if the store says.
    pub origins: Vec<Origin>,
    pub waits: Waits,
    /// The group to save the prompt in, and how many leading blocks it has, if there are several.
    pub target: usize,
    pub held: Option<usize>,
}

impl Loaded {
    pub fn ending_now(found: usize, hits: usize, cut_short: bool) -> Self {
        Self {
            found,
            hits,
            ended: Instant::now(),
            cut_short,
            gap: Gap::default(),
            needed_victim: false,
            origins: Vec::new(),
            waits: Waits::default(),
            target: 0,
            held: None,
        }
    }
}

pub trait Store: Sync {
    /// With a `recompute_rate`, in bytes a second, it may end early with the head that is on time.
    fn load(&self, keys: &[Key], buffers: &mut [&mut [u8]], recompute_rate: Option<NonZeroU64>) -> Result<Loaded>;

    /// The buffers are the last blocks of the chain.
    fn save(&self, group: usize, keys: &[Key], buffers: &[&mut [u8]]) -> Result<Vec<Status>>;

    /// As if its process had been killed. Calls under way then load and save nothing more.
    fn close(&self) -> Result<()> {
        bail!("this store's clients can't be killed")
    }
}

pub struct Kvkeep {
    worker: Worker,
    victim: Option<Arc<Victim>>,
    /// In bytes a second, if each load's timeout is its time to be on time.
    on_time_rate: Option<u64>,
}

impl Kvkeep {
    pub fn new(args: &Args, worker: Worker, victim: Option<Arc<Victim>>) -> Self {
        let options = PutOptions { copies: args.copies, ..PutOptions::default() };
        let on_time_rate = args.on_time_timeout.then_some(args.on_time_rate);
        Self {
            worker: worker.map(|client| client.with_timeout(args.timeout).with_options(options)),
            victim,
            on_time_rate,
        }
    }

    fn with_timeout(&self, client: Client, keys: &[Key], buffers: &[&mut [u8]]) -> Result<Client, Error> {
        let (Some(rate), began) = (self.on_time_rate, Instant::now()) else { return Ok(client) };
        let matched: usize = buffers[..client.match_prefix(keys)?].iter().map(|buffer| buffer.len()).sum();
        let allowed = LEAST_ALLOWED + Duration::from_secs_f64(matched as f64 / rate as f64);
        Ok(client.with_timeout(allowed.saturating_sub(began.elapsed())))
    }
}

/// A streaming load, as the engines' adapters make it for a GPU: each of a few lanes reads the next batch when it is free.
fn stream(client: &Client, keys: &[Key], buffers: &mut [&mut [u8]]) -> Result<Loaded, Error> {
    let is_unavailable = |gap: &Answer| gap.status == Status::Unavailable;
    let mut open = Operation::open_load(keys);
    open.expected_bytes = buffers.iter().map(|buffer| buffer.len() as u64).sum();
    let Completion { answers, prefix, mut waits, .. } = client.run(open)?;
    let (found, mut gap) = (prefix.len(), answers?.get(prefix.len()).copied());
    let batch = (BATCH_BYTES / buffers.first().map_or(1, |buffer| buffer.len())).max(1);
    let (batches, reads) = (Mutex::new(buffers[..found].chunks_mut(batch).enumerate()), Mutex::new(BTreeMap::new()));
    let lane = || {
        while let Some((number, buffers)) = { batches.lock().unwrap().next() } {
            let sinks = buffers.iter_mut().map(|buffer| &mut buffer[..]);
            let read = client.run(Operation::read_prefix(&prefix, number * batch, sinks));
            reads.lock().unwrap().insert(number, read);
        }
    };
    thread::scope(|scope| {
        (1..found.div_ceil(batch).min(LANES)).for_each(|_| _ = scope.spawn(lane));
        lane();
    });
    let mut origins = Vec::new();
    for read in reads.into_inner().unwrap().into_values() {
        let read = read?;
        let hits = read.leading_hits();
        waits += read.waits;
        origins.extend(&read.origins[..hits]);
        if let Some(&answer) = read.answers?.get(hits) {
            gap = Some(answer);
            break;
        }
    }
    let loaded = Loaded::ending_now(found, origins.len(), gap.as_ref().is_some_and(is_unavailable));
    let copies = prefix.locations().get(loaded.hits).map_or(0, |at| at.copies.len());
    Ok(Loaded { origins, waits, gap: Gap { cause: gap.and_then(|gap| gap.cause), copies }, ..loaded })
}

impl Store for Kvkeep {
    fn load(&self, keys: &[Key], buffers: &mut [&mut [u8]], recompute_rate: Option<NonZeroU64>) -> Result<Loaded> {
        let worker = self.worker.client()?;
        let Choice { source: client, target, held: in_target, .. } = match worker.choose(keys) {
            Err(Error::Closed) => return Ok(Loaded::ending_now(0, 0, true)),
            choice => choice?,
        };
        let held = self.victim.as_ref().map_or_else(Vec::new, |victim| victim.is_known_to_hold(keys));
        let loading = self.with_timeout(client.with_recompute_rate(recompute_rate), keys, buffers);
        let loaded = match loading.and_then(|client| stream(&client, keys, buffers)) {
            Err(Error::Closed) => Loaded::ending_now(0, 0, true),
            loaded => loaded?,
        };
        let Loaded { hits, cut_short, .. } = loaded;
        let served = self.victim.as_ref().map(|victim| victim.served(&client, keys, hits)).transpose()?;
        let needed_victim = served.is_some_and(|served| served || cut_short || held.get(hits) == Some(&true));
        Ok(Loaded { needed_victim, target: target.group(), held: in_target, ..loaded })
    }

    fn save(&self, group: usize, keys: &[Key], buffers: &[&mut [u8]]) -> Result<Vec<Status>> {
        match self.worker.client()?.in_group(group).save_prefix(keys, buffers.iter().map(|buffer| &buffer[..])) {
            Err(Error::Closed) => Ok(vec![Status::Unavailable; buffers.len()]),
            answers => Ok(answers?.iter().map(|answer| answer.status).collect()),
        }
    }

    fn close(&self) -> Result<()> {
        self.worker.client()?.close();
        Ok(())
    }
}
