//! A scenario's cluster, and the numbered prefixes that it saves and loads.

use std::{ops::DerefMut, sync::Mutex, time::Instant};

use anyhow::{Result, ensure};
use kvkeep::{Answer, Client, Config, Source, Status};
use kvkeep_cluster::{Bodies, Cluster, PATIENCE, Spec, Value, Worker, eventually, in_parallel, interrupted};
use memmap2::{Advice, MmapMut};

use super::Args;

pub const TENANTS: [&str; 2] = ["busy", "quiet"];
/// Blocks are put together from a few pieces that all share, and a few bytes before each that are the block's own. So thousands of
/// saves can wait at once without the memory for them.
const PIECE: usize = 256 << 10;
const OWN_BYTES: usize = 64;
const SHARED_PIECES: usize = 61;
const MOST_SPARE_BYTES: usize = 2 << 30;

pub struct Stage<'a> {
    pub args: &'a Args,
    pub cluster: Cluster,
    shared: Vec<u8>,
    /// Memory that whole prefixes have been loaded into. An engine's is used over and over too.
    spare: Mutex<Vec<Memory>>,
}

type Memory = Box<dyn DerefMut<Target = [u8]> + Send>;

impl<'a> Stage<'a> {
    pub fn start(args: &'a Args) -> Result<Self> {
        Self::start_with(args, |_| Ok(()))
    }

    /// `change` gets the cluster before it starts.
    pub fn start_with(args: &'a Args, change: impl FnOnce(&mut Cluster) -> Result<()>) -> Result<Self> {
        let mut spec = args.deployment.spec(TENANTS[0]);
        spec.tenants.extend(spec.topology.map(|_| TENANTS[1].to_owned()));
        let (nodes, scratch, node_args) = (args.nodes.into(), args.dir.clone(), args.node_arg.clone());
        let mut cluster = Cluster::plan(Spec { nodes, disk_size: args.disk_size, scratch, node_args, ..spec })?;
        for (node, cap) in cluster.nodes.iter_mut().zip(caps(args)) {
            node.argv.extend(cap.map(|cap| format!("--bandwidth={cap}").into()));
        }
        if !args.disks.is_empty() {
            let argv = &mut cluster.nodes[0].argv;
            while let Some(flag) = argv.iter().position(|word| word == "--disk") {
                argv.drain(flag..flag + 2);
            }
            argv.extend(args.disks.iter().flat_map(|disk| ["--disk".into(), disk.into()]));
        }
        if let Some((name, network)) = args.congestion_control.as_ref().zip(cluster.network.as_ref()) {
            for machine in network.nodes.iter().chain(&network.workers) {
                machine.configure("ip", &format!("route change default dev uplink congctl {name}\n"))?;
            }
        }
        change(&mut cluster)?;
        cluster.start_all()?;
        cluster.wait_ready()?;
        let mut shared = vec![0; SHARED_PIECES * PIECE];
        Bodies::new(&args.deployment.bodies())?.fill(Value::new(b"shared", 0), &mut shared);
        Ok(Self { args, cluster, shared, spare: Mutex::default() })
    }

    /// The bytes a second that the links and the nodes' caps let pass, each way.
    pub fn allowed(&self) -> Option<u64> {
        let links = self.cluster.network.as_ref().and_then(|network| network.speed());
        [links, caps(self.args).sum()].into_iter().flatten().min()
    }

    /// Connected to the masters.
    pub fn worker(&self, tenant: &str, number: usize) -> Result<Worker> {
        let config = Config { timeout: self.args.timeout, ..self.cluster.client_config(tenant) };
        let worker = self.args.deployment.worker(config, Some(&self.cluster), number)?;
        worker.client()?.with_timeout(PATIENCE).match_prefix(&["connect"])?;
        Ok(worker)
    }

    pub fn workers(&self, count: u16) -> Result<Vec<Worker>> {
        (0..count.into()).map(|number| self.worker(TENANTS[0], number)).collect()
    }

    pub fn keys(&self, prefix: u64) -> Vec<String> {
        (0..self.args.blocks).map(|block| format!("{prefix}/{block}")).collect()
    }

    /// Stores the prefixes from 0 on, from a client that has no local cache.
    pub fn store(&self, tenant: &str, prefixes: u32) -> Result<()> {
        const SAVERS: usize = 4;
        let worker = Worker::new(self.cluster.client_config(tenant), self.cluster.machine_of(0))?;
        let (blocks, turn) = (self.args.blocks.into(), self.args.turn.unwrap_or(self.args.blocks).into());
        let save_share = |saver: usize| {
            let client = worker.client()?.with_timeout(PATIENCE);
            for start in (0..blocks).step_by(turn) {
                for prefix in (saver as u64..prefixes.into()).step_by(SAVERS) {
                    let keys = &self.keys(prefix)[..usize::min(start + turn, blocks)];
                    eventually("a prefix to be saved", || {
                        let answers = self.with_bodies(&keys[start..], |bodies| client.save_prefix(keys, bodies))?;
                        Ok(answers.iter().all(|answer| matches!(answer.status, Status::Saved | Status::Exists)))
                    })?;
                }
            }
            anyhow::Ok(())
        };
        let store = || in_parallel(0..SAVERS, save_share).map(drop);
        self.cluster.network.as_ref().map_or_else(store, |network| network.without_limits(store))
    }

    /// A block's slices, in order: its own bytes and then a shared piece, over and over.
    fn slices<'s>(&'s self, own: &'s [u8]) -> impl Iterator<Item = &'s [u8]> {
        let size = self.args.block_size as usize;
        own.chunks(OWN_BYTES).zip((0..size).step_by(PIECE)).flat_map(move |(own, start)| {
            let (piece, length) = (usize::from(own[7]) % SHARED_PIECES * PIECE, PIECE.min(size - start));
            let own = &own[..OWN_BYTES.min(length)];
            [own, &self.shared[piece..][own.len()..length]].into_iter().filter(|slice| !slice.is_empty())
        })
    }

    fn own_bytes(&self, key: &str) -> Vec<u8> {
        Value::new(key.as_bytes(), 0).to_vec((self.args.block_size as usize).div_ceil(PIECE) * OWN_BYTES)
    }

    fn with_bodies<T>(&self, keys: &[String], save: impl FnOnce(Vec<Source>) -> T) -> T {
        let own = Vec::from_iter(keys.iter().map(|key| self.own_bytes(key)));
        save(own.iter().map(|own| Source::gather(self.slices(own))).collect())
    }

    pub fn save(&self, client: &Client, prefix: u64) -> Result<Vec<Answer>> {
        let keys = self.keys(prefix);
        Ok(self.with_bodies(&keys, |bodies| client.save_prefix(&keys, bodies))?)
    }

    /// How many leading blocks arrived, and when. Fails if one of them is wrong.
    pub fn load(&self, client: &Client, prefix: u64) -> Result<(usize, Instant)> {
        let hits = |keys: &[String], buffers: Vec<&mut [u8]>| Ok(vec![true; client.load_prefix(keys, buffers)?]);
        self.read(prefix, hits)
    }

    /// How many blocks `get` says were hits, and when it returned. Fails if one of them is wrong.
    pub fn read(
        &self,
        prefix: u64,
        get: impl FnOnce(&[String], Vec<&mut [u8]>) -> Result<Vec<bool>>,
    ) -> Result<(usize, Instant)> {
        ensure!(!interrupted(), "interrupted");
        let (keys, size) = (self.keys(prefix), self.args.block_size as usize);
        let spare = self.spare.lock().unwrap().pop();
        let mut memory = spare.map_or_else(|| zeros(keys.len() * size), Ok)?;
        let (hits, ended) = (get(&keys, memory.chunks_mut(size).collect())?, Instant::now());
        self.check(&keys, &memory, &hits)?;
        let count = hits.iter().filter(|hit| **hit).count();
        if count == keys.len() {
            self.keep_spare(memory);
        }
        Ok((count, ended))
    }

    /// Wipes the blocks' own bytes, so that a later load which skips a chunk can't pass for right.
    fn keep_spare(&self, mut memory: Memory) {
        let blocks = memory.chunks_mut(self.args.block_size as usize);
        for piece in blocks.flat_map(|block| block.chunks_mut(PIECE)) {
            let own_bytes = OWN_BYTES.min(piece.len());
            piece[..own_bytes].fill(0);
        }
        let mut spare = self.spare.lock().unwrap();
        if (spare.len() + 1) * memory.len() <= MOST_SPARE_BYTES {
            spare.push(memory);
        }
    }

    pub fn check(&self, keys: &[String], memory: &[u8], hits: &[bool]) -> Result<()> {
        let blocks = keys.iter().zip(memory.chunks(self.args.block_size as usize));
        for ((key, mut block), _) in blocks.zip(hits).filter(|(_, hit)| **hit) {
            let own = self.own_bytes(key);
            let is_right = self.slices(&own).all(|slice| block.split_off(..slice.len()) == Some(slice));
            ensure!(is_right, "block {key} came back with wrong bytes");
        }
        Ok(())
    }
}

fn caps(args: &Args) -> impl Iterator<Item = Option<u64>> {
    (0..args.nodes).map(|node| args.slow_node.filter(|_| node == 0).or(args.bandwidth))
}

/// Large ones take memory only as bytes arrive, since under overload most never do.
fn zeros(length: usize) -> Result<Memory> {
    if length <= PIECE {
        return Ok(Box::new(vec![0; length]));
    }
    let memory = MmapMut::map_anon(length)?;
    let _ = memory.advise(Advice::HugePage);
    Ok(Box::new(memory))
}
