//! Writes the chunks that transfers carry into the local cache, behind them. No transfer waits for it: when it falls
//! behind, objects go uncached.
//!
//! It is one thread, since Linux lets only one buffered write into a file at a time.

use std::{
    collections::HashMap,
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
        mpsc::{self, Receiver, Sender},
    },
    thread,
    time::{Duration, Instant},
};

use kvkeep_local_cache::{Fill, LocalCache, Purge};
use kvkeep_protocol::{Blocks, ExtentGeneration};

use super::{Patience, Shared};

/// The most memory that waits to be written.
const MOST_BACKLOG_BYTES: usize = 256 << 20;
/// Past this, no new object is taken, so that those under way have room to finish.
const ADMITTING_BACKLOG_BYTES: usize = MOST_BACKLOG_BYTES / 4;
/// Written buffers that are kept, since a new one costs a page fault for each 4 KiB.
const SPARE_BUFFERS: usize = 64;

/// Names one [`Filler`].
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct FillerId {
    number: u64,
    looked_up: Instant,
}

enum Order {
    /// A load has claimed the blocks.
    Adopt(FillerId, Fill),
    /// A save claims its room only at its first chunk, as it may wait long for its turn and no one waits for it. So does a load
    /// that found no room when it began.
    Claim(FillerId, Blocks),
    Write(FillerId, Chunk),
    /// Passes the duty on, if the object is not whole.
    End(FillerId),
    Purge(Purge),
    Run(Box<dyn FnOnce(&LocalCache) + Send>),
}

struct Chunk {
    /// Among all of its run's.
    index: u32,
    checksum: u64,
    /// Of its copy on a node, unless it came from a peer.
    generation: Option<ExtentGeneration>,
    is_reused: bool,
    stored: Vec<u8>,
    arrived: Instant,
    /// After this, other sharers are better off fetching the object than waiting for it.
    longest_wait: Duration,
}

#[derive(Default)]
struct Backlog {
    bytes: AtomicUsize,
    spare: Mutex<Vec<Vec<u8>>>,
}

/// The thread ends when every handle and filler are dropped.
#[derive(Clone)]
pub(super) struct Writer {
    shared: Arc<Shared>,
    orders: Sender<Order>,
    backlog: Arc<Backlog>,
    last_filler: Arc<AtomicU64>,
}

impl Writer {
    pub fn start(shared: Arc<Shared>) -> io::Result<Self> {
        let (orders, received) = mpsc::channel();
        let writer = Self { shared: shared.clone(), orders, backlog: Arc::default(), last_filler: Arc::default() };
        let backlog = writer.backlog.clone();
        thread::Builder::new().name("kvkeep-fill".into()).spawn(move || carry_out(&shared, &backlog, received))?;
        Ok(writer)
    }

    pub fn filler_for_load(&self, fill: Fill, patience: Patience) -> Arc<Filler> {
        let filler = self.filler(patience, Stage::Claimed);
        filler.send(Order::Adopt(filler.id, fill));
        filler
    }

    pub fn filler_without_claim(&self, blocks: &Blocks, patience: Patience) -> Option<Arc<Filler>> {
        self.shared.is_ready(patience).then(|| self.filler(patience, Stage::Unclaimed(blocks.clone())))
    }

    /// Whether new blocks would still be taken if so many more bytes joined the backlog first.
    pub fn would_admit_after(&self, bytes: u64) -> bool {
        self.backlog.bytes.load(Relaxed) + (bytes as usize) < ADMITTING_BACKLOG_BYTES
    }

    fn filler(&self, patience: Patience, stage: Stage) -> Arc<Filler> {
        Arc::new(Filler {
            id: FillerId { number: self.last_filler.fetch_add(1, Relaxed), looked_up: patience.looked_up },
            longest_wait: patience.longest_wait,
            stage: Mutex::new(stage),
            is_reused: false.into(),
            orders: self.orders.clone(),
            backlog: self.backlog.clone(),
        })
    }

    pub fn is_idle(&self) -> bool {
        self.backlog.bytes.load(Relaxed) == 0
    }

    pub fn purge(&self, purge: Purge) {
        drop(self.orders.send(Order::Purge(purge)));
    }

    pub fn after_backlog(&self, work: impl FnOnce(&LocalCache) + Send + 'static) {
        drop(self.orders.send(Order::Run(Box::new(work))));
    }
}

fn carry_out(shared: &Shared, backlog: &Backlog, orders: Receiver<Order>) {
    let mut fills = HashMap::<_, Vec<Fill>>::new();
    // What may have been purged. It is claimed afresh if its next chunk shows that it was not.
    let mut in_doubt = HashMap::<_, Vec<Blocks>>::new();
    // For each group's cluster, its last purge and when the cache was erased for that.
    let mut purges = HashMap::<_, (Purge, Instant)>::new();
    let mut has_written = false;
    for order in orders {
        let _wait = shared.waits.begin();
        // A call whose lookup began before a purge may still be given what was purged, or have a claim in the erased files.
        let since = |id: FillerId| purges.values().filter(move |(_, erased_at)| id.looked_up <= *erased_at);
        let is_stale = |id| since(id).next().is_some();
        match order {
            Order::Adopt(id, fill) if is_stale(id) => drop(in_doubt.insert(id, vec![fill.blocks().clone()])),
            Order::Claim(id, run) if is_stale(id) => drop(in_doubt.insert(id, vec![run])),
            Order::Adopt(id, fill) => drop(fills.insert(id, vec![fill])),
            Order::Claim(id, run) => drop(fills.insert(id, shared.cache().fill(&run))),
            Order::Write(id, chunk) => {
                // Each group counts its own generations, and the chunk's may be any of them.
                let is_later = |_: &_| since(id).all(|(purge, _)| chunk.generation >= Some(purge.below));
                if let Some(ranges) = in_doubt.remove(&id).filter(is_later) {
                    fills.insert(id, ranges.iter().flat_map(|blocks| shared.cache().fill(blocks)).collect());
                }
                if chunk.arrived.elapsed() > chunk.longest_wait {
                    fills.remove(&id);
                }
                has_written |= fills.get(&id).into_iter().flatten().any(|fill| chunk.write_to(fill));
                backlog.release(chunk.stored);
            }
            Order::End(id) => drop((fills.remove(&id), in_doubt.remove(&id))),
            // Every client hears of its tenant's last purge as it connects, however old that is.
            Order::Purge(purge) if shared.cache().was_opened_after(purge) => {}
            Order::Purge(purge) if purges.values().any(|(last, _)| *last == purge) => shared.cache().purge(purge),
            Order::Purge(purge) => {
                for (id, fills) in fills.drain() {
                    in_doubt.insert(id, fills.iter().map(|fill| fill.blocks().clone()).collect());
                }
                shared.cache().purge(purge);
                // Another sharer may have heard first, and erased the folder before this one's last writes.
                if std::mem::take(&mut has_written) {
                    shared.cache().erase();
                }
                purges.insert(purge.cluster, (purge, Instant::now()));
            }
            Order::Run(work) => work(shared.cache()),
        }
    }
}

impl Chunk {
    /// False if it is of another block than the fill's.
    fn write_to(&self, fill: &Fill) -> bool {
        let index = self.index.checked_sub(fill.blocks().first_chunk());
        let Some(index) = index.filter(|&index| index < fill.blocks().chunks()) else { return false };
        if self.generation.is_none() && index == 0 {
            fill.mark_borrowed();
        }
        if self.is_reused {
            fill.mark_reused();
        }
        fill.write(index, &self.stored, self.checksum);
        true
    }
}

impl Backlog {
    fn hold(&self, stored: &[u8]) -> Vec<u8> {
        self.bytes.fetch_add(stored.len(), Relaxed);
        let mut buffer = self.spare.lock().unwrap().pop().unwrap_or_default();
        buffer.extend_from_slice(stored);
        buffer
    }

    fn release(&self, mut buffer: Vec<u8>) {
        self.bytes.fetch_sub(buffer.len(), Relaxed);
        buffer.clear();
        let mut spare = self.spare.lock().unwrap();
        if spare.len() < SPARE_BUFFERS {
            spare.push(buffer);
        }
    }
}

/// Passes the chunks of some blocks to the writer, if this client has the duty to cache them. Dropping it passes the duty on.
pub(crate) struct Filler {
    id: FillerId,
    longest_wait: Duration,
    stage: Mutex<Stage>,
    is_reused: AtomicBool,
    orders: Sender<Order>,
    backlog: Arc<Backlog>,
}

enum Stage {
    /// The writer holds nothing for it, and its chunks are not kept.
    Unused,
    Unclaimed(Blocks),
    /// No chunk has come yet.
    Claimed,
    Writing,
}

impl Filler {
    /// See [`Fill::mark_reused`].
    pub fn mark_reused(&self) {
        self.is_reused.store(true, Relaxed);
    }

    /// `index` counts from the start of the run.
    pub fn keep(&self, index: u32, checksum: u64, stored: &[u8], generation: Option<ExtentGeneration>) {
        if self.takes_chunk() {
            let (stored, longest_wait) = (self.backlog.hold(stored), self.longest_wait);
            let is_reused = self.is_reused.load(Relaxed);
            let chunk = Chunk { index, checksum, generation, is_reused, stored, arrived: Instant::now(), longest_wait };
            self.send(Order::Write(self.id, chunk));
        }
    }

    fn takes_chunk(&self) -> bool {
        let mut stage = self.stage.lock().unwrap();
        let most_bytes = match *stage {
            Stage::Unused => return false,
            Stage::Unclaimed(_) | Stage::Claimed => ADMITTING_BACKLOG_BYTES,
            Stage::Writing => MOST_BACKLOG_BYTES,
        };
        if self.backlog.bytes.load(Relaxed) >= most_bytes {
            self.end(&mut stage);
            return false;
        }
        if let Stage::Unclaimed(run) = std::mem::replace(&mut *stage, Stage::Writing) {
            self.send(Order::Claim(self.id, run));
        }
        true
    }

    fn end(&self, stage: &mut Stage) {
        if matches!(*stage, Stage::Claimed | Stage::Writing) {
            self.send(Order::End(self.id));
        }
        *stage = Stage::Unused;
    }

    fn send(&self, order: Order) {
        // The writer outlives every sender, unless it has panicked.
        drop(self.orders.send(order));
    }
}

impl Drop for Filler {
    fn drop(&mut self) {
        self.end(&mut self.stage.lock().unwrap());
    }
}
