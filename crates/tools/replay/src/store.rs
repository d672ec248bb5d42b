//! The two calls of the main job, as kvkeep's client makes them. A peer's client has the same shape.

use std::{num::NonZeroU64, sync::Arc, time::Instant};

use anyhow::{Result, bail};
use kvkeep::{Answer, Client, Error, Operation, Origin, PutOptions, Status};
use kvkeep_cluster::Worker;

use crate::{Args, Key, victim::Victim};

pub struct Loaded {
    /// The leading blocks that the lookup found.
    pub found: usize,
    /// How many of those were delivered.
    pub hits: usize,
    pub ended: Instant,
    /// The prefix ended at a block that was unavailable, rather than at a miss.
    pub cut_short: bool,
    pub needed_victim: bool,
    /// Of each hit, if the store says.
    pub origins: Vec<Origin>,
}

impl Loaded {
    pub fn ending_now(found: usize, hits: usize, cut_short: bool) -> Self {
        Self { found, hits, ended: Instant::now(), cut_short, needed_victim: false, origins: Vec::new() }
    }
}

pub trait Store: Sync {
    /// With a `recompute_rate`, in bytes a second, it may end early with the head that is on time.
    fn load(&self, keys: &[Key], buffers: &mut [&mut [u8]], recompute_rate: Option<NonZeroU64>) -> Result<Loaded>;

    /// The buffers are the last blocks of the chain.
    fn save(&self, keys: &[Key], buffers: &[&mut [u8]]) -> Result<Vec<Status>>;

    /// As if its process had been killed. Calls under way then load and save nothing more.
    fn close(&self) -> Result<()> {
        bail!("this store's clients can't be killed")
    }
}

pub struct Kvkeep {
    worker: Worker,
    victim: Option<Arc<Victim>>,
}

impl Kvkeep {
    pub fn new(args: &Args, worker: Worker, victim: Option<Arc<Victim>>) -> Self {
        let options = PutOptions { copies: args.copies, ..PutOptions::default() };
        Self { worker: worker.map(|client| client.with_timeout(args.timeout).with_options(options)), victim }
    }
}

/// The two steps that the engines' adapters take, which share one deadline.
fn locate_and_read(client: &Client, keys: &[Key], buffers: &mut [&mut [u8]]) -> Result<Loaded, Error> {
    let is_unavailable = |gap: &Answer| gap.status == Status::Unavailable;
    let located = client.run(Operation::locate_prefix(keys))?;
    let found = located.prefix.len();
    let gap = located.answers?.get(found).copied();
    if found == 0 {
        return Ok(Loaded::ending_now(0, 0, gap.as_ref().is_some_and(is_unavailable)));
    }
    let sinks = buffers[..found].iter_mut().map(|buffer| &mut buffer[..]);
    let read = client.run(Operation::read_prefix(&located.prefix, 0, sinks))?;
    let hits = read.leading_hits();
    let cut_short = read.answers?.get(hits).or(gap.as_ref()).is_some_and(is_unavailable);
    Ok(Loaded { origins: read.origins, ..Loaded::ending_now(found, hits, cut_short) })
}

impl Store for Kvkeep {
    fn load(&self, keys: &[Key], buffers: &mut [&mut [u8]], recompute_rate: Option<NonZeroU64>) -> Result<Loaded> {
        let client = self.worker.client()?;
        let held = self.victim.as_ref().map_or_else(Vec::new, |victim| victim.is_known_to_hold(keys));
        let loaded = match locate_and_read(&client.with_recompute_rate(recompute_rate), keys, buffers) {
            Err(Error::Closed) => Loaded::ending_now(0, 0, true),
            loaded => loaded?,
        };
        let Loaded { hits, cut_short, .. } = loaded;
        let served = self.victim.as_ref().map(|victim| victim.served(&client, keys, hits)).transpose()?;
        let needed_victim = served.is_some_and(|served| served || cut_short || held.get(hits) == Some(&true));
        Ok(Loaded { needed_victim, ..loaded })
    }

    fn save(&self, keys: &[Key], buffers: &[&mut [u8]]) -> Result<Vec<Status>> {
        match self.worker.client()?.save_prefix(keys, buffers.iter().map(|buffer| &buffer[..])) {
            Err(Error::Closed) => Ok(vec![Status::Unavailable; buffers.len()]),
            answers => Ok(answers?.iter().map(|answer| answer.status).collect()),
        }
    }

    fn close(&self) -> Result<()> {
        self.worker.client()?.close();
        Ok(())
    }
}
