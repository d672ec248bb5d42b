//! Rounds of batches. Values are made before a round's clock starts, and every byte is checked after it stops.

use std::{
    ops::Range,
    time::{Duration, Instant, SystemTime},
};

use anyhow::ensure;
use kvkeep::{Answer, Config, Status};
use kvkeep_cluster::{Bodies, Cluster, Driver, Value, Worker, in_parallel, usage::Cost};
use memmap2::{Advice, MmapMut};

use crate::{
    Args,
    report::{Operation, Round, Row},
    sustained::Spell,
};

/// Bounds a run of tiny objects.
const MOST_OBJECTS: u64 = 200_000;

/// One client, and its part in the current round.
struct Lane<'a> {
    worker: Worker,
    bodies: &'a Bodies,
    memory: MmapMut,
    keys: Vec<String>,
    answers: Vec<Answer>,
}

pub struct Workload<'a> {
    size: usize,
    batch: usize,
    rounds: u16,
    objects: usize,
    /// Keys are taken in turn, so that none is read again until all the others have been.
    cursor: usize,
    key_prefix: String,
    lanes: Vec<Lane<'a>>,
    cluster: Option<&'a Cluster>,
}

pub fn object_count(args: &Args, size: u64) -> usize {
    ((args.working_set / size).min(MOST_OBJECTS) as usize).max(args.most_clients() * usize::from(args.batch))
}

impl<'a> Workload<'a> {
    pub fn new(args: &Args, size: u64, cluster: Option<&'a Cluster>, bodies: &'a Bodies) -> anyhow::Result<Self> {
        let config = match cluster {
            Some(cluster) => cluster.client_config(&args.tenant),
            None => Config {
                credentials: args.security.credentials.clone(),
                ..Config::from_list(
                    kvkeep_protocol::GroupList::join(&args.masters)?.only()?.clone().into(),
                    &args.tenant,
                )
            },
        };
        let config = Config { timeout: args.timeout, ..config };
        let (objects, batch) = (object_count(args, size), usize::from(args.batch));
        let batches = ((args.round_size / size) as usize).min(objects / args.most_clients()) / batch;
        let lane = |number| {
            let mut memory = MmapMut::map_anon(batches.max(1) * batch * size as usize)?;
            // Only a hint. Engines' buffers are pinned, and so already mapped.
            let _ = memory.advise(Advice::HugePage);
            memory.fill(0);
            let worker = args.deployment.worker(config.clone(), cluster, number)?;
            anyhow::Ok(Lane { worker, bodies, memory, keys: Vec::new(), answers: Vec::new() })
        };
        let lanes = (0..args.most_clients()).map(lane).collect::<Result<_, _>>()?;
        let key_prefix = format!("bench-io/{}", SystemTime::UNIX_EPOCH.elapsed()?.as_nanos());
        Ok(Self { size: size as usize, batch, rounds: args.rounds, objects, cursor: 0, key_prefix, lanes, cluster })
    }

    fn per_lane(&self) -> usize {
        self.lanes[0].memory.len() / self.size
    }

    fn keys(&self, numbers: Range<usize>) -> Vec<String> {
        numbers.map(|number| format!("{}/{}", self.key_prefix, number % self.objects)).collect()
    }

    pub fn fill(&mut self) -> anyhow::Result<Row> {
        let (clients, mut rounds) = (self.lanes.len(), Vec::new());
        while self.cursor < self.objects {
            rounds.push(self.round(Operation::Fill, clients)?);
        }
        Ok(Row::of(Operation::Fill, self.size, clients, rounds))
    }

    pub fn measure(&mut self, operation: Operation, clients: usize) -> anyhow::Result<Row> {
        let rounds = (0..self.rounds).map(|_| self.round(operation, clients)).collect::<Result<_, _>>()?;
        Ok(Row::of(operation, self.size, clients, rounds))
    }

    pub fn sustain(&mut self, spell: Spell, clients: usize) -> anyhow::Result<Row> {
        let (size, batch, keys) = (self.size, self.batch, self.keys(0..self.objects));
        let before = Cost::so_far(self.cluster)?;
        let driver = Driver::starting_at(spell.start);
        let batches_per_s = (spell.rate > 0).then(|| spell.rate as f64 / (batch * size) as f64);
        let schedule = driver.arrivals(batches_per_s, spell.length).map(|due| (due, ()));
        let rounds = driver.play(&mut self.lanes[..clients], schedule, |lane, due, ()| {
            lane.get_some(spell.start + due, &keys, size, batch)
        })?;
        ensure!(!kvkeep_cluster::interrupted(), "interrupted");
        let seconds = spell.start.elapsed().max(spell.length).as_secs_f64();
        let mut all = Round { seconds, cost: Cost::so_far(self.cluster)?.since(before), ..Round::default() };
        for round in rounds {
            all.bytes += round.bytes;
            all.wrong_bytes += round.wrong_bytes;
            all.latencies.extend(round.latencies);
            all.failures.extend(round.failures);
        }
        ensure!(!all.latencies.is_empty(), "no batch was due: raise --rates or --sustain");
        Ok(Row::of(Operation::Get, size, clients, vec![all]))
    }

    fn round(&mut self, operation: Operation, clients: usize) -> anyhow::Result<Round> {
        for lane in 0..clients {
            let end = self.cursor + self.per_lane();
            let end = if operation == Operation::Fill { end.min(self.objects) } else { end };
            self.lanes[lane].keys = self.keys(self.cursor..end);
            self.cursor = end;
        }
        let (size, batch) = (self.size, self.batch);
        in_parallel(&mut self.lanes[..clients], |lane| lane.prepare(operation, size))?;

        let (before, began) = (Cost::so_far(self.cluster)?, Instant::now());
        let latencies = in_parallel(&mut self.lanes[..clients], |lane| lane.transfer(operation, size, batch))?.concat();
        let (seconds, cost) = (began.elapsed().as_secs_f64(), Cost::so_far(self.cluster)?.since(before));

        let lanes = &mut self.lanes[..clients];
        let wrong_bytes = in_parallel(&mut *lanes, |lane| Ok(lane.wrong_bytes(size)))?.iter().sum();
        let (done, failures): (Vec<Answer>, _) =
            lanes.iter().flat_map(|lane| &lane.answers).partition(|one| succeeded(one));
        Ok(Round { seconds, bytes: (done.len() * size) as u64, latencies, cost, failures, wrong_bytes })
    }
}

impl Drop for Workload<'_> {
    fn drop(&mut self) {
        if self.cluster.is_none()
            && let Ok(client) = self.lanes[0].worker.client()
        {
            // Whatever a failure leaves behind is evicted in time.
            let _ = client.remove_many(&self.keys(0..self.objects));
        }
    }
}

fn succeeded(answer: &Answer) -> bool {
    matches!(answer.status, Status::Hit | Status::Saved)
}

impl Lane<'_> {
    fn prepare(&mut self, operation: Operation, size: usize) -> anyhow::Result<()> {
        if operation == Operation::Put {
            self.worker.client()?.remove_many(&self.keys)?;
        }
        // Before a get, another version: a buffer that the client left alone can't pass for a hit.
        let version = u64::from(operation == Operation::Get);
        for (key, buffer) in self.keys.iter().zip(self.memory.chunks_mut(size)) {
            self.bodies.fill(Value::new(key.as_bytes(), version), buffer);
        }
        self.answers.clear();
        Ok(())
    }

    fn transfer(&mut self, operation: Operation, size: usize, batch: usize) -> anyhow::Result<Vec<Duration>> {
        let (client, mut latencies) = (self.worker.client()?, Vec::new());
        for (keys, memory) in self.keys.chunks(batch).zip(self.memory.chunks_mut(batch * size)) {
            ensure!(!kvkeep_cluster::interrupted(), "interrupted");
            let (memory, began) = (&mut memory[..keys.len() * size], Instant::now());
            let answers = match operation {
                Operation::Get => client.get_many_into(keys, memory.chunks_mut(size))?,
                Operation::Fill | Operation::Put => client.put_many(keys, memory.chunks(size))?,
            };
            latencies.push(began.elapsed());
            self.answers.extend(answers);
        }
        Ok(latencies)
    }

    /// Gets one batch of neighbouring keys.
    fn get_some(&mut self, due: Instant, keys: &[String], size: usize, batch: usize) -> anyhow::Result<Round> {
        self.keys = keys[rand::random_range(0..=keys.len() - batch)..][..batch].to_vec();
        self.answers.clear();
        self.transfer(Operation::Get, size, batch)?;
        let latencies = vec![due.elapsed()];
        let (hits, failures): (Vec<Answer>, _) = self.answers.iter().partition(|one| succeeded(one));
        let bytes = (hits.len() * size) as u64;
        Ok(Round { latencies, bytes, failures, wrong_bytes: self.wrong_bytes(size), ..Round::default() })
    }

    fn wrong_bytes(&self, size: usize) -> u64 {
        let moved = self.keys.iter().zip(self.memory.chunks(size)).zip(&self.answers).filter(|(_, one)| succeeded(one));
        moved.map(|((key, buffer), _)| self.bodies.wrong_bytes(Value::new(key.as_bytes(), 0), buffer)).sum()
    }
}
