//! Loads blocks from the local cache, and settles which of the machine's workers fetches each of the others.

use std::{
    collections::VecDeque,
    sync::{
        Arc, Mutex, Weak,
        atomic::{
            AtomicBool, AtomicU32,
            Ordering::{AcqRel, Acquire, Release},
        },
    },
    time::Duration,
};

use kvkeep_client_core::chunks;
use kvkeep_local_cache::{Claim, Fill, Hit};
use kvkeep_net::Scratch;
use kvkeep_protocol::{Identity, chunk_count};
use tokio::time;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{
    Filler, Patience, Shared,
    room::Need,
    waits::{Pace, Wait},
};
use crate::gate::Gate;

/// How often a load asks about the blocks that others are fetching, and about how many of the first of them.
const POLL_PERIOD: Duration = Duration::from_millis(1);
const POLLED_BLOCKS: usize = 4;
/// Chunks that make another thread worth waking.
const CHUNKS_PER_READER: usize = 4;

/// One buffer of a load. The driver owns it, so that its filler is dropped as soon as the call has left it.
pub(crate) struct Block {
    pub filler: Arc<Filler>,
    target: Arc<Target>,
}

/// The part of a block that the readers hold.
struct Target {
    buffer: usize,
    identity: Identity,
    gate: Gate,
    filler: Weak<Filler>,
    unread_chunks: AtomicU32,
    /// The cache had it from the start, so no fetch was waited for.
    was_held: AtomicBool,
    has_failed: AtomicBool,
    is_answered: AtomicBool,
}

impl Block {
    pub(super) fn new(buffer: usize, identity: Identity, gate: Gate, filler: Arc<Filler>) -> Arc<Self> {
        let target = Target {
            buffer,
            identity,
            gate,
            filler: Arc::downgrade(&filler),
            unread_chunks: chunk_count(identity.size).into(),
            was_held: AtomicBool::new(false),
            has_failed: AtomicBool::new(false),
            is_answered: AtomicBool::new(false),
        };
        Arc::new(Self { filler, target: Arc::new(target) })
    }

    pub fn was_held(&self) -> bool {
        self.target.was_held.load(Acquire)
    }

    /// After this, the local cache does not touch the buffer.
    pub fn leave(&self) {
        self.target.gate.close();
    }
}

type OnAnswer = Box<dyn Fn(usize, bool) + Send + Sync>;

pub(super) struct Load {
    shared: Arc<Shared>,
    targets: Vec<Arc<Target>>,
    is_prefetch: bool,
    on_answer: OnAnswer,
    reads: Mutex<Reads>,
    ended: CancellationToken,
    _end_on_drop: DropGuard,
}

#[derive(Default)]
struct Reads {
    /// In the order of the prefix, so that a deadline leaves its head.
    chunks: VecDeque<(Arc<Target>, Arc<Hit>, u32)>,
    readers: usize,
    /// Since the last look at the load's pace.
    begun: usize,
}

impl Load {
    pub fn new(shared: Arc<Shared>, blocks: Vec<Arc<Block>>, is_prefetch: bool, on_answer: OnAnswer) -> Arc<Self> {
        let targets = blocks.iter().map(|block| block.target.clone()).collect();
        let ended = CancellationToken::new();
        let _end_on_drop = ended.clone().drop_guard();
        Arc::new(Self { shared, targets, is_prefetch, on_answer, reads: Mutex::default(), ended, _end_on_drop })
    }

    /// Sends the load to the cluster if the folder hangs, or is too slow to finish it in time.
    pub fn watch(self: Arc<Self>, patience: Patience) -> impl Future<Output = ()> {
        let (load, ended) = (Arc::downgrade(&self), self.ended.clone());
        async move {
            let mut queued = 0;
            while time::timeout(patience.longest_wait, ended.cancelled()).await.is_err() {
                let Some(load) = load.upgrade() else { return };
                if !load.shared.is_ready(patience) || load.is_too_slow(patience, &mut queued) {
                    metrics::counter!("kvkeep_client_local_stalls_total").increment(1);
                    return load.give_up();
                }
            }
        }
    }

    /// Whether the chunks that were `queued` at the last look would not all be read by the deadline, at the pace since.
    fn is_too_slow(&self, patience: Patience, queued: &mut usize) -> bool {
        let mut reads = self.reads.lock().unwrap();
        let begun = std::mem::take(&mut reads.begun);
        let unread = std::mem::replace(queued, reads.chunks.len()).saturating_sub(begun);
        let periods_left = patience.time_left().div_duration_f64(patience.longest_wait);
        unread as f64 > begun as f64 * periods_left
    }

    pub fn give_up(&self) {
        self.targets.iter().for_each(|target| self.answer(target, self.is_prefetch));
    }

    /// `turn` counts the wait for a thread, since the threads may all be stuck.
    pub async fn run(self: Arc<Self>, turn: Wait, patience: Patience) {
        drop(turn);
        let (cache, waits) = (self.shared.cache(), &self.shared.waits);
        let (mut wanted, mut began) = (&self.targets[..], None);
        if self.is_prefetch {
            // Any more would evict the head of the prefix. Others may take room meanwhile, so each claim is checked too.
            let fitting = waits.during(|| cache.count_that_fit(wanted.iter().map(|target| &target.identity)));
            wanted.split_off(fitting..).into_iter().flatten().for_each(|target| self.answer(target, true));
            began = waits.during(|| cache.moment());
        }
        // Hits come first, which protects them from the room that the other blocks are about to take.
        let mut missing = VecDeque::new();
        for target in wanted {
            match waits.during(|| cache.get(&target.identity)) {
                Some(hit) => {
                    target.was_held.store(true, Release);
                    self.read(target, hit);
                }
                None => missing.push_back(target),
            }
        }
        let (mut pace, mut has_time) = (Pace::new(patience), true);
        let mut most_waiting = missing.len();
        let mut fetching: Vec<&Arc<Target>> = Vec::new();
        let ticket = self.shared.room.ticket();
        loop {
            let mut waiting = Vec::new();
            let mut unmet_need = None;
            fetching.retain(|target| target.filler.strong_count() > 0);
            while waiting.len() < most_waiting
                && let Some(target) = missing.pop_front()
            {
                if !target.gate.is_open() {
                    continue;
                }
                if self.is_prefetch && !writer_can_take(target, &fetching) {
                    waiting.push(target);
                    break;
                }
                // A block may wait for room while the load has to wait for its earlier blocks anyway, or room keeps coming.
                let can_wait =
                    has_time && (!waiting.is_empty() || !fetching.is_empty() || self.shared.room.is_moving());
                // The blocks of one load mostly have one size.
                let bytes_left = (missing.len() as u64 + 1) * target.identity.size;
                let need = Need { is_prefetch: self.is_prefetch, bytes_left };
                let claim = waits.during(|| {
                    let must_yield = can_wait && ticket.is_behind_another(need) && !cache.holds(&target.identity);
                    if must_yield { Claim::NoRoomYet } else { cache.claim_sparing(&target.identity, can_wait, began) }
                });
                match claim {
                    Claim::Hit(hit) => self.read(target, hit),
                    Claim::Later if has_time => waiting.push(target),
                    Claim::NoRoomYet => {
                        unmet_need = Some(need);
                        waiting.push(target);
                        break;
                    }
                    Claim::Refused if self.is_prefetch => self.answer(target, true),
                    Claim::Later | Claim::Refused => self.fetch(target, None),
                    Claim::Fill(fill) => {
                        ticket.got_room();
                        fetching.push(target);
                        self.fetch(target, Some(fill));
                    }
                }
            }
            if waiting.is_empty() {
                return;
            }
            ticket.set_need(unmet_need);
            waiting.into_iter().rev().for_each(|target| missing.push_front(target));
            most_waiting = POLLED_BLOCKS;
            // A prefetch has no use for bytes that the cache does not keep.
            if !self.is_prefetch && pace.is_too_slow(patience.time_left(), missing.len()) {
                metrics::counter!("kvkeep_client_local_stalls_total").increment(1);
                has_time = false;
            }
            time::sleep(POLL_PERIOD).await;
        }
    }

    fn fetch(&self, target: &Target, fill: Option<Fill>) {
        match (fill, target.filler.upgrade()) {
            (Some(fill), Some(filler)) if target.gate.is_open() => filler.adopt(fill),
            (fill, _) => self.shared.waits.during(|| drop(fill)),
        }
        self.answer(target, false);
    }

    /// Only a block's first answer counts.
    fn answer(&self, target: &Target, is_loaded: bool) {
        if !target.is_answered.swap(true, AcqRel) {
            target.gate.close();
            (self.on_answer)(target.buffer, is_loaded);
        }
    }

    fn read(self: &Arc<Self>, target: &Arc<Target>, hit: Hit) {
        if self.is_prefetch {
            return self.answer(target, true);
        }
        let hit = Arc::new(hit);
        let mut reads = self.reads.lock().unwrap();
        reads.chunks.extend((0..chunk_count(target.identity.size)).map(|index| (target.clone(), hit.clone(), index)));
        while reads.readers < reads.chunks.len().div_ceil(CHUNKS_PER_READER).min(self.shared.most_readers) {
            reads.readers += 1;
            let load = self.clone();
            tokio::spawn(async move {
                while let Some((target, hit, index)) = load.next_chunk() {
                    load.shared.waits.during(|| load.read_chunk(&target, &hit, index));
                    tokio::task::yield_now().await;
                }
            });
        }
    }

    fn next_chunk(&self) -> Option<(Arc<Target>, Arc<Hit>, u32)> {
        let mut reads = self.reads.lock().unwrap();
        let next = reads.chunks.pop_front();
        match next {
            Some(_) => reads.begun += 1,
            None => reads.readers -= 1,
        }
        next
    }

    fn read_chunk(&self, target: &Target, hit: &Hit, index: u32) {
        if !target.gate.is_open() {
            return;
        }
        let range = chunks::range(target.identity.size, index);
        let mut staging = Scratch::take();
        let is_loaded = hit.read(index, &mut staging).is_some_and(|stored| target.gate.decode(range, stored).is_ok());
        if is_loaded && target.unread_chunks.fetch_sub(1, AcqRel) == 1 {
            self.answer(target, true);
        } else if !is_loaded && !target.has_failed.swap(true, AcqRel) {
            // The cache has forgotten a damaged object, so this fetch can mend it.
            self.fetch(target, self.shared.cache().fill(&target.identity));
        }
    }
}

/// The writer skips objects when it is behind. That costs a load little, but a prefetch has to keep to its pace.
fn writer_can_take(target: &Target, fetching: &[&Arc<Target>]) -> bool {
    let bytes_under_way = fetching.iter().map(|target| target.identity.size as usize).sum();
    target.filler.upgrade().is_none_or(|filler| filler.would_be_admitted_after(bytes_under_way))
}
