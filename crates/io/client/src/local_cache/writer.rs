//! Writes the chunks that transfers carry into the local cache, behind them. No transfer waits for it: when it falls
//! behind, objects go uncached.
//!
//! It is one thread, since Linux lets only one buffered write into a file at a time.

use std::{
    collections::HashMap,
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
        mpsc::{self, Receiver, Sender},
    },
    thread,
    time::{Duration, Instant},
};

use kvkeep_local_cache::{Fill, LocalCache, Purge};
use kvkeep_protocol::{Identity, data::ChunkHeader};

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
    /// A load has claimed the object.
    Adopt(FillerId, Fill),
    /// A save claims its room only at its first chunk, as it may wait long for its turn and no one waits for it.
    Claim(FillerId, Identity),
    /// Its chunks come from a peer.
    Borrow(FillerId),
    Write(FillerId, Chunk),
    /// Passes the duty on, if the object is not whole.
    End(FillerId),
    /// With when the client heard of it.
    Purge(Purge, Instant),
    Run(Box<dyn FnOnce(&LocalCache) + Send>),
}

struct Chunk {
    header: ChunkHeader,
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

/// The thread ends when this and every filler are dropped.
pub(super) struct Writer {
    shared: Arc<Shared>,
    orders: Sender<Order>,
    backlog: Arc<Backlog>,
    last_filler: AtomicU64,
}

impl Writer {
    pub fn start(shared: Arc<Shared>) -> io::Result<Self> {
        let (orders, received) = mpsc::channel();
        let writer = Self { shared: shared.clone(), orders, backlog: Arc::default(), last_filler: AtomicU64::new(0) };
        let backlog = writer.backlog.clone();
        thread::Builder::new().name("kvkeep-fill".into()).spawn(move || carry_out(&shared, &backlog, received))?;
        Ok(writer)
    }

    /// It keeps nothing until it [adopts](Filler::adopt) a claim.
    pub fn filler_for_load(&self, identity: Identity, patience: Patience) -> Arc<Filler> {
        self.filler(identity, patience, Stage::Unused)
    }

    pub fn filler_for_save(&self, identity: Identity, patience: Patience) -> Arc<Filler> {
        self.filler(identity, patience, if self.shared.is_ready(patience) { Stage::Unclaimed } else { Stage::Unused })
    }

    fn filler(&self, identity: Identity, patience: Patience, stage: Stage) -> Arc<Filler> {
        Arc::new(Filler {
            id: FillerId { number: self.last_filler.fetch_add(1, Relaxed), looked_up: patience.looked_up },
            identity,
            longest_wait: patience.longest_wait,
            stage: Mutex::new(stage),
            orders: self.orders.clone(),
            backlog: self.backlog.clone(),
        })
    }

    pub fn is_idle(&self) -> bool {
        self.backlog.bytes.load(Relaxed) == 0
    }

    pub fn purge(&self, purge: Purge) {
        drop(self.orders.send(Order::Purge(purge, Instant::now())));
    }

    pub fn after_backlog(&self, work: impl FnOnce(&LocalCache) + Send + 'static) {
        drop(self.orders.send(Order::Run(Box::new(work))));
    }
}

fn carry_out(shared: &Shared, backlog: &Backlog, orders: Receiver<Order>) {
    let mut fills = HashMap::new();
    let mut last_purge: Option<(Purge, Instant)> = None;
    let mut has_written = false;
    for order in orders {
        let _wait = shared.waits.begin();
        // A call whose lookup began before a purge may still be given what was purged.
        let is_stale = |id: FillerId| last_purge.is_some_and(|(_, heard_at)| id.looked_up <= heard_at);
        match order {
            Order::Adopt(id, _) | Order::Claim(id, _) if is_stale(id) => {}
            Order::Adopt(id, fill) => drop(fills.insert(id, fill)),
            Order::Claim(id, identity) => fills.extend(shared.cache().fill(&identity).map(|fill| (id, fill))),
            Order::Borrow(id) => fills.get(&id).into_iter().for_each(Fill::mark_borrowed),
            Order::Write(id, Chunk { header, stored, arrived, longest_wait }) => {
                if arrived.elapsed() > longest_wait {
                    fills.remove(&id);
                } else if let Some(fill) = fills.get(&id) {
                    fill.write(header.index, &stored, header.checksum);
                    has_written = true;
                }
                backlog.release(stored);
            }
            Order::End(id) => drop(fills.remove(&id)),
            // Every client hears of its tenant's last purge as it connects, however old that is.
            Order::Purge(purge, _) if shared.cache().was_opened_after(purge) => {}
            Order::Purge(purge, _) if last_purge.is_some_and(|(last, _)| last == purge) => shared.cache().purge(purge),
            Order::Purge(purge, heard_at) => {
                last_purge = Some((purge, heard_at));
                fills.clear();
                shared.cache().purge(purge);
                // Another sharer may have heard first, and erased the folder before this one's last writes.
                if std::mem::take(&mut has_written) {
                    shared.cache().erase();
                }
            }
            Order::Run(work) => work(shared.cache()),
        }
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

/// Passes one object's chunks to the writer, if this client has the duty to cache it. Dropping it passes the duty on.
pub(crate) struct Filler {
    id: FillerId,
    identity: Identity,
    longest_wait: Duration,
    stage: Mutex<Stage>,
    orders: Sender<Order>,
    backlog: Arc<Backlog>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// The writer holds nothing for it, and its chunks are not kept.
    Unused,
    Unclaimed,
    /// No chunk has come yet.
    Claimed,
    Writing,
}

impl Filler {
    pub(super) fn adopt(&self, fill: Fill) {
        let mut stage = self.stage.lock().unwrap();
        *stage = Stage::Claimed;
        self.send(Order::Adopt(self.id, fill));
    }

    pub fn keep(&self, header: &ChunkHeader, stored: &[u8], is_from_peer: bool) {
        if self.takes_chunk() {
            if is_from_peer && header.index == 0 {
                self.send(Order::Borrow(self.id));
            }
            let stored = self.backlog.hold(stored);
            let chunk = Chunk { header: *header, stored, arrived: Instant::now(), longest_wait: self.longest_wait };
            self.send(Order::Write(self.id, chunk));
        }
    }

    /// Whether its object would still be taken if so many more bytes joined the backlog first.
    pub(super) fn would_be_admitted_after(&self, bytes: usize) -> bool {
        self.backlog.bytes.load(Relaxed) + bytes < ADMITTING_BACKLOG_BYTES
    }

    fn takes_chunk(&self) -> bool {
        let mut stage = self.stage.lock().unwrap();
        let most_bytes = match *stage {
            Stage::Unused => return false,
            Stage::Unclaimed | Stage::Claimed => ADMITTING_BACKLOG_BYTES,
            Stage::Writing => MOST_BACKLOG_BYTES,
        };
        if self.backlog.bytes.load(Relaxed) >= most_bytes {
            self.end(&mut stage);
            return false;
        }
        if *stage == Stage::Unclaimed {
            self.send(Order::Claim(self.id, self.identity));
        }
        *stage = Stage::Writing;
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
