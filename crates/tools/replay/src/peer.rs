//! Another store, behind a program of its own, under the same traffic, clock and checks as kvkeep.
//!
//! The program reads one JSON line that describes the machines, starts its servers on them, and prints a JSON list of
//! Unix sockets, one for each worker machine. Each later line names a fault, and is answered once that has taken hold.
//! It stops when its input ends. If the first line has `masters` and no `machines`, the store is already running there,
//! and this machine is the only worker.
//!
//! A connection to a socket carries one call: a line `{"call": "load" | "save", "first", "keys", "offsets", "sizes", "rate"}`.
//! Its buffers are in the shared memory, `first` is its first key's place in the chain, and `rate` is a load's recompute rate.
//! A save's answer has a boolean for each key, and a load's for each that its lookup found.

use std::{
    collections::BTreeSet,
    io::{BufRead, BufReader, Write},
    num::NonZeroU64,
    os::{fd::AsRawFd, unix::net::UnixStream},
    path::PathBuf,
    process::{self, Child, ChildStdout, Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use kvkeep::Status;
use kvkeep_cluster::{Cluster, Network};
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::{
    Args, Key,
    buffers::Arena,
    fault::Fault,
    store::{Loaded, Store},
};

pub struct Peer {
    child: Child,
    output: BufReader<ChildStdout>,
    sockets: Vec<PathBuf>,
    memory_address: usize,
}

impl Peer {
    /// On the machines, and in the directory, of a cluster that is never started. Without one, at `--masters`.
    pub fn start(args: &Args, planned: Option<&Cluster>, arena: &Arena, sizes: &BTreeSet<usize>) -> Result<Self> {
        ensure!(planned.is_some() || args.capacity.is_some(), "with --masters, --peer needs --capacity");
        let describe =
            |planned: &Cluster| planned.network.as_ref().map(Network::describe).context("--peer needs --deployed");
        let machines = planned.map(describe).transpose()?;
        let memory = arena.file.as_ref().expect("a peer's arena is shared").as_raw_fd();
        let child =
            Command::new(&args.peer[0]).args(&args.peer[1..]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut child = child.with_context(|| format!("cannot run {}", args.peer[0].display()))?;
        let output = BufReader::new(child.stdout.take().expect("it is piped"));
        let mut peer = Self { child, output, sockets: Vec::new(), memory_address: arena.memory.as_ptr().addr() };
        peer.sockets = peer.ask(&json!({
            "machines": machines,
            "masters": kvkeep_net::cluster_file::resolve(&args.masters)?.only()?.clone().addresses,
            "dir": planned.map(Cluster::dir),
            "memory": format!("/proc/{}/fd/{memory}", process::id()),
            "node_size": args.disk_size * u64::from(args.deployment.disks_per_node),
            "local_cache_size": args.deployment.local_cache_size,
            "largest_block": sizes.last(),
            "fault": args.fault,
            "timeout_s": args.timeout.as_secs_f64(),
        }))?;
        ensure!(!peer.sockets.is_empty(), "the peer has no socket");
        Ok(peer)
    }

    pub fn store(&self, tenant: &str, place: usize) -> Box<dyn Store> {
        let socket = self.sockets[place % self.sockets.len()].clone();
        Box::new(Remote { socket, tenant: tenant.to_owned(), base: self.memory_address })
    }

    pub fn strike(&mut self, fault: Fault) -> Result<()> {
        self.ask(&json!(fault))
    }

    fn ask<T: DeserializeOwned>(&mut self, request: &serde_json::Value) -> Result<T> {
        exchange(self.child.stdin.as_ref().expect("it is piped"), &mut self.output, request)
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        // This closes its input first.
        let _ = self.child.wait();
    }
}

fn exchange<T: DeserializeOwned>(mut to: impl Write, mut from: impl BufRead, request: &serde_json::Value) -> Result<T> {
    to.write_all(format!("{request}\n").as_bytes())?;
    let mut line = String::new();
    from.read_line(&mut line)?;
    serde_json::from_str(&line).context("the peer gave no proper answer")
}

struct Remote {
    socket: PathBuf,
    tenant: String,
    base: usize,
}

impl Remote {
    fn call(&self, call: &str, keys: &[Key], buffers: &[&mut [u8]], rate: Option<NonZeroU64>) -> Result<Vec<bool>> {
        let first = keys.len() - buffers.len();
        let keys = Vec::from_iter(
            keys[first..].iter().map(|key| format!("{}/{:032x}", self.tenant, u128::from_be_bytes(*key))),
        );
        let offsets = Vec::from_iter(buffers.iter().map(|buffer| buffer.as_ptr().addr() - self.base));
        let sizes = Vec::from_iter(buffers.iter().map(|buffer| buffer.len()));
        let socket = UnixStream::connect(&self.socket).context("cannot reach the peer")?;
        let request =
            json!({"call": call, "first": first, "keys": keys, "offsets": offsets, "sizes": sizes, "rate": rate});
        let done: Vec<bool> = exchange(&socket, BufReader::new(&socket), &request)?;
        ensure!(done.len() <= buffers.len(), "the peer answered for too many keys");
        Ok(done)
    }
}

impl Store for Remote {
    fn load(&self, keys: &[Key], buffers: &mut [&mut [u8]], recompute_rate: Option<NonZeroU64>) -> Result<Loaded> {
        let done = self.call("load", keys, buffers, recompute_rate)?;
        let hits = done.iter().take_while(|&&hit| hit).count();
        Ok(Loaded::ending_now(done.len(), hits, hits < done.len()))
    }

    fn save(&self, _: usize, keys: &[Key], buffers: &[&mut [u8]]) -> Result<Vec<Status>> {
        let done = self.call("save", keys, buffers, None)?;
        Ok(done.into_iter().map(|saved| if saved { Status::Saved } else { Status::Unavailable }).collect())
    }
}
