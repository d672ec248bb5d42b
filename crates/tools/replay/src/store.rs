//! The two calls of the main job, as kvkeep's client makes them. A peer's client has the same shape.

use std::{sync::Arc, time::Instant};

use anyhow::{Result, bail};
use kvkeep::{Error, Operation, Origin, PutOptions, Status};
use kvkeep_cluster::Worker;

use crate::{Args, Key, victim::Victim};

pub struct Loaded {
    /// Leading blocks.
    pub hits: usize,
    pub ended: Instant,
    /// The prefix ended at a block that was unavailable, rather than at a miss.
    pub cut_short: bool,
    pub needed_victim: bool,
    /// Of each hit, if the store says.
    pub origins: Vec<Origin>,
}

pub trait Store: Sync {
    fn load(&self, keys: &[Key], buffers: &mut [&mut [u8]]) -> Result<Loaded>;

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

impl Store for Kvkeep {
    fn load(&self, keys: &[Key], buffers: &mut [&mut [u8]]) -> Result<Loaded> {
        let client = self.worker.client()?;
        let held = self.victim.as_ref().map_or_else(Vec::new, |victim| victim.is_known_to_hold(keys));
        let loaded = client.run(Operation::load_prefix(keys, buffers.iter_mut().map(|buffer| &mut buffer[..])));
        let ended = Instant::now();
        let (answers, origins) = match loaded.and_then(|loaded| Ok((loaded.answers?, loaded.origins))) {
            Err(Error::Closed) => (vec![Status::Unavailable.into()], Vec::new()),
            loaded => loaded?,
        };
        let hits = answers.iter().take_while(|answer| answer.is_hit()).count();
        let cut_short = answers.get(hits).is_some_and(|gap| gap.status == Status::Unavailable);
        let served = self.victim.as_ref().map(|victim| victim.served(&client, keys, hits)).transpose()?;
        let needed_victim = served.is_some_and(|served| served || cut_short || held.get(hits) == Some(&true));
        Ok(Loaded { hits, ended, cut_short, needed_victim, origins })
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
