//! Loads blocks from the cache on this machine, and settles which of its workers fetches each of the others.
//!
//! It has threads of its own, since reads from a local drive block.

use std::{
    collections::VecDeque,
    sync::{
        Arc, Mutex, OnceLock, Weak,
        atomic::{AtomicBool, AtomicU32, Ordering::AcqRel},
    },
    time::Duration,
};

use kvkeep_client_core::chunks;
use kvkeep_local_cache::{Claim, Fill, Hit, LocalCache};
use kvkeep_net::{Scratch, Threads};
use kvkeep_protocol::{Identity, TenantId, chunk_count, data::ChunkHeader};

use crate::{Config, Error, config, gate::Gate};

/// How often a load asks about the blocks that others are fetching, and about how many of the first of them.
const POLL_PERIOD: Duration = Duration::from_millis(1);
const POLLED_BLOCKS: usize = 4;
/// Chunks that make another thread worth waking.
const CHUNKS_PER_READER: usize = 4;

pub(crate) struct Local {
    pub cache: Arc<LocalCache>,
    threads: Threads,
    most_readers: usize,
}

/// One buffer of a load.
pub(crate) struct Block {
    buffer: usize,
    identity: Identity,
    pub gate: Gate,
    pub keeper: Arc<Keeper>,
    unread_chunks: AtomicU32,
    has_failed: AtomicBool,
}

/// Puts a transfer's chunks in the cache, if this client has the duty to. Dropping it passes the duty on.
#[derive(Default)]
pub(crate) struct Keeper {
    fill: OnceLock<Option<Fill>>,
    /// A save claims its room only at its first chunk, as it may wait long for its turn and no one waits for it.
    to_claim_in: Weak<LocalCache>,
}

impl Keeper {
    pub fn for_save(local: &Local) -> Arc<Self> {
        Arc::new(Self { fill: OnceLock::new(), to_claim_in: Arc::downgrade(&local.cache) })
    }

    pub fn keep(&self, identity: &Identity, header: &ChunkHeader, stored: &[u8]) {
        let fill = self.fill.get_or_init(|| self.to_claim_in.upgrade()?.fill(identity));
        fill.iter().for_each(|fill| fill.write(header.index, stored, header.checksum));
    }
}

impl Block {
    pub fn new(buffer: usize, identity: Identity, gate: Gate) -> Arc<Self> {
        let (keeper, has_failed) = Default::default();
        Arc::new(Self { buffer, identity, gate, keeper, unread_chunks: chunk_count(identity.size).into(), has_failed })
    }
}

impl Local {
    pub fn open(config::LocalCache { folder, size }: &config::LocalCache, config: &Config) -> Result<Arc<Self>, Error> {
        let cache = LocalCache::open(folder, *size, TenantId::of(&config.tenant))
            .map_err(|error| Error::Config(format!("the local cache {folder:?} can't be used: {error}")))?;
        let most_readers = config.settings.streams;
        Ok(Arc::new(Self { cache: cache.into(), threads: Threads::start("kvkeep-local", most_readers)?, most_readers }))
    }

    /// Gives `answer` each block's buffer and whether it is loaded, with its gate closed, unless the caller closes that first.
    pub fn load(&self, blocks: Vec<Arc<Block>>, answer: impl Fn(usize, bool) + Send + Sync + 'static) {
        let (cache, most_readers) = (self.cache.clone(), self.most_readers);
        let load = Load { cache, most_readers, answer: Box::new(answer), reads: Mutex::default() };
        self.threads.handle().spawn(Arc::new(load).run(blocks));
    }
}

struct Load {
    cache: Arc<LocalCache>,
    most_readers: usize,
    answer: Box<dyn Fn(usize, bool) + Send + Sync>,
    reads: Mutex<Reads>,
}

#[derive(Default)]
struct Reads {
    /// In the order of the prefix, so that a deadline leaves its head.
    chunks: VecDeque<(Arc<Block>, Arc<Hit>, u32)>,
    readers: usize,
}

impl Load {
    async fn run(self: Arc<Self>, blocks: Vec<Arc<Block>>) {
        // Hits come first, which protects them from the room that the other blocks are about to take.
        let mut missing = VecDeque::new();
        for block in blocks {
            match self.cache.get(&block.identity) {
                Some(hit) => self.read(block, hit),
                None => missing.push_back(block),
            }
        }
        let (mut most_waiting, mut fetching) = (missing.len(), Vec::new());
        loop {
            let mut waiting = Vec::new();
            fetching.retain(|keeper: &Weak<Keeper>| keeper.strong_count() > 0);
            while waiting.len() < most_waiting
                && let Some(block) = missing.pop_front()
            {
                if !block.gate.is_open() {
                    continue;
                }
                // A block may wait for room only while the load has to wait for its earlier blocks anyway.
                match self.cache.claim(&block.identity, !waiting.is_empty() || !fetching.is_empty()) {
                    Claim::Hit(hit) => self.read(block, hit),
                    Claim::Later => waiting.push(block),
                    Claim::Refused => self.fetch(&block, None),
                    Claim::Fill(fill) => {
                        fetching.push(Arc::downgrade(&block.keeper));
                        self.fetch(&block, Some(fill));
                    }
                }
            }
            if waiting.is_empty() {
                return;
            }
            waiting.into_iter().rev().for_each(|block| missing.push_front(block));
            most_waiting = POLLED_BLOCKS;
            tokio::time::sleep(POLL_PERIOD).await;
        }
    }

    fn fetch(&self, block: &Block, fill: Option<Fill>) {
        block.gate.close();
        block.keeper.fill.get_or_init(|| fill);
        (self.answer)(block.buffer, false);
    }

    fn read(self: &Arc<Self>, block: Arc<Block>, hit: Hit) {
        let (hit, mut reads) = (Arc::new(hit), self.reads.lock().unwrap());
        reads.chunks.extend((0..chunk_count(block.identity.size)).map(|index| (block.clone(), hit.clone(), index)));
        while reads.readers < reads.chunks.len().div_ceil(CHUNKS_PER_READER).min(self.most_readers) {
            reads.readers += 1;
            let load = self.clone();
            tokio::spawn(async move {
                while let Some((block, hit, index)) = load.next_chunk() {
                    load.read_chunk(&block, &hit, index);
                    tokio::task::yield_now().await;
                }
            });
        }
    }

    fn next_chunk(&self) -> Option<(Arc<Block>, Arc<Hit>, u32)> {
        let mut reads = self.reads.lock().unwrap();
        let next = reads.chunks.pop_front();
        reads.readers -= usize::from(next.is_none());
        next
    }

    fn read_chunk(&self, block: &Block, hit: &Hit, index: u32) {
        if !block.gate.is_open() {
            return;
        }
        let range = chunks::range(block.identity.size, index);
        let is_loaded =
            hit.read(index, &mut Scratch::take()).is_some_and(|stored| block.gate.decode(range, stored).is_ok());
        if is_loaded && block.unread_chunks.fetch_sub(1, AcqRel) == 1 {
            block.gate.close();
            (self.answer)(block.buffer, true);
        } else if !is_loaded && !block.has_failed.swap(true, AcqRel) {
            // The cache has forgotten a damaged object, so this fetch can mend it.
            self.fetch(block, self.cache.fill(&block.identity));
        }
    }
}
