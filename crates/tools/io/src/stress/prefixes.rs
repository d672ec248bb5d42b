//! The numbered prefixes that a scenario saves and loads, and the check of their bytes.

use std::{ops::DerefMut, sync::Mutex, time::Instant};

use anyhow::{Result, ensure};
use kvkeep::{Answer, Client, Source};
use kvkeep_cluster::{Bodies, Value, interrupted};
use memmap2::{Advice, MmapMut};

use super::Args;

/// Blocks are put together from a few pieces that all share, and a few bytes before each that are the block's own. So thousands of
/// saves can wait at once without the memory for them.
const PIECE: usize = 256 << 10;
const OWN_BYTES: usize = 64;
const SHARED_PIECES: usize = 61;
const MOST_SPARE_BYTES: usize = 2 << 30;

pub struct Prefixes<'a> {
    pub args: &'a Args,
    shared: Vec<u8>,
    /// Memory that whole prefixes have been loaded into. An engine's is used over and over too.
    spare: Mutex<Vec<Memory>>,
}

type Memory = Box<dyn DerefMut<Target = [u8]> + Send>;

impl<'a> Prefixes<'a> {
    pub fn new(args: &'a Args) -> Result<Self> {
        let mut shared = vec![0; SHARED_PIECES * PIECE];
        Bodies::new(&args.deployment.bodies())?.fill(Value::new(b"shared", 0), &mut shared);
        Ok(Self { args, shared, spare: Mutex::default() })
    }

    pub fn keys(&self, prefix: u64) -> Vec<String> {
        (0..self.args.blocks).map(|block| format!("{prefix}/{block}")).collect()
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

    pub fn with_bodies<T>(&self, keys: &[String], save: impl FnOnce(Vec<Source>) -> T) -> T {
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

/// Large ones take memory only as bytes arrive, since under overload most never do.
fn zeros(length: usize) -> Result<Memory> {
    if length <= PIECE {
        return Ok(Box::new(vec![0; length]));
    }
    let memory = MmapMut::map_anon(length)?;
    let _ = memory.advise(Advice::HugePage);
    Ok(Box::new(memory))
}
