//! Makes each kind of call, and records what it sent and got back. It judges nothing.

use std::time::Duration;

use anyhow::Result;
use kvkeep::{Answer, Client, Location, Operation, Origin, Prefix, PutOptions, Sink};
use kvkeep_cluster::{MARKER, is_blank};

use crate::{
    body,
    history::{Call, Event, Found, Micros, Recorder, Status, now},
    prompts::{LARGEST, LONGEST, Prompts},
};

/// Room past the object's end, which a get must leave alone.
const SLACK: usize = 64;

/// One thread's hold on one tenant. Every tenant has the same keys, with different values.
pub struct Caller<'a> {
    pub client: Client,
    tenant: &'a str,
    run: &'a str,
    prompts: Prompts,
    recorder: &'a Recorder,
    /// Full of the marker between calls.
    buffers: Vec<Vec<u8>>,
}

pub struct Located {
    key: usize,
    location: Location,
    begin: Micros,
    end: Micros,
}

/// What a put asks for. Zero seconds is none.
#[derive(Clone, Copy)]
pub struct Terms {
    pub copies: u8,
    pub ttl_s: u8,
    pub keep_s: u8,
}

impl<'a> Caller<'a> {
    pub fn new(client: Client, tenant: &'a str, run: &'a str, prompts: Prompts, recorder: &'a Recorder) -> Self {
        Self { client, tenant, run, prompts, recorder, buffers: vec![vec![MARKER; LARGEST + SLACK]; LONGEST] }
    }

    pub fn set_timeout(&mut self, timeout: Duration) {
        self.client = self.client.with_timeout(timeout);
    }

    fn names(&self, keys: &[usize]) -> Vec<String> {
        keys.iter().map(|key| format!("{}-{key}", self.run)).collect()
    }

    fn label(&self, key: usize) -> String {
        format!("{}/{}-{key}", self.tenant, self.run)
    }

    /// Puts the chain's blocks from `first` on. Returns the keys that were saved.
    pub fn put(&self, call: Call, chain: &[usize], first: usize, terms: Terms) -> Result<Vec<usize>> {
        let Terms { copies, ttl_s, keep_s } = terms;
        let keys = &chain[first..];
        let id = self.recorder.ids(keys.len());
        let labels: Vec<_> = keys.iter().copied().map(|key| self.label(key)).collect();
        let bodies = keys.iter().copied().zip(&labels).zip(id..);
        let bodies: Vec<_> = bodies
            .map(|((key, label), version)| body::make(label, version, self.prompts.size(key), self.prompts.page_bytes))
            .collect();
        let [ttl, keep] = [ttl_s, keep_s].map(|seconds| (seconds > 0).then(|| Duration::from_secs(seconds.into())));
        let client = self.client.with_options(PutOptions { copies, ttl, ..PutOptions::default() }).with_keep(keep);
        self.recorder.record(&Event::Put { id, at: now(), call, keys: labels, copies, ttl_s, keep_s })?;
        let answers = match call {
            Call::SavePrefix => client.save_prefix(&self.names(chain), &bodies),
            _ => client.put_many(&self.names(keys), &bodies),
        }?;
        self.answered(id, &answers)?;
        Ok(keys
            .iter()
            .copied()
            .zip(answers)
            .filter(|(_, answer)| answer.status == kvkeep::Status::Saved)
            .map(|(key, _)| key)
            .collect())
    }

    pub fn remove(&self, keys: &[usize]) -> Result<()> {
        let id = self.recorder.ids(1);
        self.recorder.record(&Event::Remove {
            id,
            at: now(),
            keys: keys.iter().copied().map(|key| self.label(key)).collect(),
        })?;
        self.answered(id, &self.client.remove_many(&self.names(keys))?)
    }

    fn answered(&self, id: u64, answers: &[Answer]) -> Result<()> {
        let statuses = answers.iter().map(|answer| answer.status.into()).collect();
        self.recorder.record(&Event::Answered { id, at: now(), statuses })
    }

    /// Any read but `read_into`, of at most one prompt. Returns whether every key had a definite answer.
    pub fn read(&mut self, call: Call, keys: &[usize]) -> Result<bool> {
        self.read_as(call, call, keys, None)
    }

    /// Reads the keys for the last time. While it `may_wait`, a try that finds one unavailable is an ordinary get.
    pub fn read_back(&mut self, keys: &[usize], may_wait: impl Fn() -> bool) -> Result<()> {
        while may_wait() {
            if self.read_as(Call::ReadBack, Call::GetManyInto, keys, None)? {
                return Ok(());
            }
            std::thread::sleep(Duration::from_millis(5));
        }
        self.read(Call::ReadBack, keys).map(drop)
    }

    /// Looks a prompt up, and reads only its blocks from `first` on, as one of an engine's lanes does.
    pub fn read_part(&mut self, chain: &[usize], first: usize) -> Result<()> {
        let begin = now();
        let prefix = self.client.locate_prefix(&self.names(chain))?;
        match chain.get(first..prefix.len()) {
            None | Some([]) => Ok(()),
            Some(keys) => {
                self.read_as(Call::LoadPrefix, Call::LoadPrefix, keys, Some((&prefix, first, (begin, now())))).map(drop)
            }
        }
    }

    /// `part` is an earlier lookup to read from, with the first block to read and when it began and ended.
    fn read_as(
        &mut self,
        call: Call,
        if_unavailable: Call,
        keys: &[usize],
        part: Option<(&Prefix, usize, (Micros, Micros))>,
    ) -> Result<bool> {
        let names = self.names(keys);
        let slack = if call == Call::LoadPrefix { 0 } else { SLACK };
        self.check_buffers(keys)?;
        let sinks = keys.iter().copied().zip(&mut self.buffers).map(|(key, buffer)| {
            // In two slices, as engines keep a block.
            let (head, tail) = buffer[..self.prompts.size(key) + slack].split_at_mut(self.prompts.size(key) / 3);
            Sink::scatter([head, tail])
        });
        let operation = match call {
            Call::LoadPrefix => match part {
                Some((prefix, first, _)) => Operation::read_prefix(prefix, first, sinks),
                None => Operation::load_prefix(&names, sinks),
            },
            Call::MatchPrefix => Operation::match_prefix(&names),
            Call::Exists => Operation::exists(&names),
            _ => Operation::get_many_into(&names, sinks),
        };
        let (begin, located) = (now(), part.map(|(.., located)| located));
        let completion = self.client.run(operation)?;
        let answers = completion.answers?;
        let end = now();
        let mut statuses: Vec<Status> = answers.iter().map(|answer| answer.status.into()).collect();
        if let (Call::LoadPrefix | Call::MatchPrefix, Some(gap)) = (call, answers.iter().position(|a| !a.is_hit())) {
            statuses.truncate(gap + 1);
            statuses.resize(keys.len(), Status::Unreached);
        }
        let definite = !statuses.contains(&Status::Unavailable);
        let has_buffers = !matches!(call, Call::MatchPrefix | Call::Exists);
        let found = keys.iter().copied().zip(statuses).enumerate().map(|(slot, (key, status))| match has_buffers {
            true => self.inspect(slot, key, status),
            false => Found { key: self.label(key), status, buffer: None, homes: Vec::new(), object: None },
        });
        let (found, call) = (found.collect(), if definite { call } else { if_unavailable });
        self.recorder.record(&Event::Read { begin, end, call, found, located })?;
        let origins = answers.iter().zip(completion.origins);
        let hits = origins.filter(|(answer, origin)| answer.is_hit() && *origin == Origin::Peer).count() as u64;
        if hits > 0 {
            self.recorder.record(&Event::FromPeers { hits })?;
        }
        Ok(definite)
    }

    pub fn locate(&self, key: usize) -> Result<Option<Located>> {
        let (name, begin) = (&self.names(&[key])[0], now());
        Ok(self.client.locate(name)?.map(|location| Located { key, location, begin, end: now() }))
    }

    pub fn read_into(&mut self, &Located { key, ref location, begin, end }: &Located) -> Result<()> {
        self.check_buffers(&[key])?;
        let (located, begin) = (Some((begin, end)), now());
        let answer = self.client.read_into(location, &mut self.buffers[0][..self.prompts.size(key) + SLACK])?;
        let homes = location.copies.iter().map(|copy| copy.namespace).collect();
        let found = vec![Found { homes, object: Some(location.object), ..self.inspect(0, key, answer.status.into()) }];
        self.recorder.record(&Event::Read { begin, end: now(), call: Call::ReadInto, found, located })
    }

    fn inspect(&mut self, slot: usize, key: usize, status: Status) -> Found {
        let (label, size) = (self.label(key), self.prompts.size(key));
        let buffer = &mut self.buffers[slot][..size + SLACK];
        let contents = body::inspect(&label, size, self.prompts.page_bytes, buffer);
        buffer.fill(MARKER);
        Found { key: label, status, buffer: Some(contents), homes: Vec::new(), object: None }
    }

    fn check_buffers(&mut self, keys: &[usize]) -> Result<()> {
        for (key, buffer) in keys.iter().copied().zip(&mut self.buffers) {
            if !is_blank(&buffer[..self.prompts.size(key) + SLACK]) {
                self.recorder.record(&Event::Touched { at: now() })?;
                buffer.fill(MARKER);
            }
        }
        Ok(())
    }
}
