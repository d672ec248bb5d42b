//! Loads blocks from the local cache, and settles which of the machine's workers fetches each of the others.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::{
        Arc, Mutex, Weak,
        atomic::{
            AtomicBool, AtomicU32,
            Ordering::{AcqRel, Relaxed},
        },
    },
    time::Duration,
};

use kvkeep_client_core::Failure;
use kvkeep_local_cache::{Claim, Fill, Hit};
use kvkeep_net::Scratch;
use kvkeep_protocol::limits::CHUNK_BYTES;
use tokio::time;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{
    Filler, Part, Patience, Shared,
    waits::{Pace, Wait},
    writer::Writer,
};

/// How often a load asks about the blocks that others are fetching, and about how many of the first ranges of them.
const POLL_PERIOD: Duration = Duration::from_millis(1);
const POLLED_RANGES: usize = 4;
/// Turns of reading that make another thread worth waking.
const TURNS_PER_READER: usize = 4;

/// What became of some blocks.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Tried {
    /// The cache had them from the start.
    Held,
    /// They are loaded after another worker's fetch, or a prefetch has no room for them.
    Settled,
    /// The caller is to fetch them.
    Missing,
    /// No answer yet. The caller is to fetch those that still lack one, while the cache goes on reading them.
    Slow,
}

/// Some of a part's blocks.
type Piece = (Arc<Part>, Range<usize>);

/// A hit that is being read.
struct Reading {
    part: Arc<Part>,
    hit: Hit,
    once_read: Tried,
    unread_chunks: AtomicU32,
    has_failed: AtomicBool,
}

type OnAnswer = Box<dyn Fn(Range<usize>, Tried) + Send + Sync>;

pub(super) struct Load {
    shared: Arc<Shared>,
    writer: Writer,
    parts: Vec<Arc<Part>>,
    patience: Patience,
    is_prefetch: bool,
    /// The cluster is being asked as well.
    is_raced: AtomicBool,
    on_answer: OnAnswer,
    reads: Mutex<Reads>,
    ended: CancellationToken,
    _end_on_drop: DropGuard,
}

#[derive(Default)]
struct Reads {
    /// In the order of the prefix, so that a deadline leaves its head. Each is a full chunk, or short ones that add up to one.
    turns: VecDeque<(Arc<Reading>, Range<u32>)>,
    readers: usize,
    /// Since the last look at the load's pace.
    begun: usize,
}

impl Load {
    pub fn new(
        shared: Arc<Shared>,
        writer: Writer,
        parts: Vec<Arc<Part>>,
        patience: Patience,
        is_prefetch: bool,
        on_answer: OnAnswer,
    ) -> Arc<Self> {
        let ended = CancellationToken::new();
        let _end_on_drop = ended.clone().drop_guard();
        Arc::new(Self {
            shared,
            writer,
            parts,
            patience,
            is_prefetch,
            is_raced: false.into(),
            on_answer,
            reads: Mutex::default(),
            ended,
            _end_on_drop,
        })
    }

    /// Sends the load to the cluster if the folder hangs, or is too slow to finish it in time. If that is so only for the time
    /// that it has `alone`, the folder goes on beside the cluster: it may just be busy, and the node may be slower still.
    pub fn watch(self: Arc<Self>, alone: Option<Patience>) -> impl Future<Output = ()> {
        let (load, ended, patience) = (Arc::downgrade(&self), self.ended.clone(), self.patience);
        let is_slow_already = alone.is_some_and(|alone| !self.shared.is_ready(alone));
        async move {
            if let Some(alone) = alone {
                let slow = if is_slow_already { load.upgrade() } else { Self::once_slow(&load, &ended, alone).await };
                let Some(slow) = slow else { return };
                slow.race();
            }
            if let Some(load) = Self::once_slow(&load, &ended, patience).await {
                load.give_up();
            }
        }
    }

    /// `None` if the load ends first.
    async fn once_slow(load: &Weak<Self>, ended: &CancellationToken, patience: Patience) -> Option<Arc<Self>> {
        let mut queued = 0;
        while time::timeout(patience.longest_wait, ended.cancelled()).await.is_err() {
            let load = load.upgrade()?;
            if !load.shared.is_ready(patience) || load.is_too_slow(patience, &mut queued) {
                metrics::counter!("kvkeep_client_local_stalls_total").increment(1);
                return Some(load);
            }
        }
        None
    }

    fn race(&self) {
        self.is_raced.store(true, Relaxed);
        for part in &self.parts {
            (self.on_answer)(part.buffer..part.buffer + part.blocks.count(), Tried::Slow);
        }
    }

    /// Whether the turns that were `queued` at the last look would not all be read by the deadline, at the pace since.
    fn is_too_slow(&self, patience: Patience, queued: &mut usize) -> bool {
        let mut reads = self.reads.lock().unwrap();
        let begun = std::mem::take(&mut reads.begun);
        let unread = std::mem::replace(queued, reads.turns.len()).saturating_sub(begun);
        let periods_left = patience.time_left().div_duration_f64(patience.longest_wait);
        unread as f64 > begun as f64 * periods_left
    }

    pub fn give_up(&self) {
        let tried = if self.is_prefetch { Tried::Settled } else { Tried::Missing };
        self.parts.iter().for_each(|part| self.answer(part, 0..part.blocks.count(), tried));
    }

    /// Begins to read what the cache holds of the first so many blocks, and gives the rest of those.
    fn read_hits(self: &Arc<Self>, mut most_blocks: usize) -> VecDeque<Piece> {
        let mut missing = VecDeque::new();
        for part in &self.parts {
            let (mut next, wanted) = (0, part.blocks.count().min(most_blocks));
            most_blocks -= wanted;
            self.answer(part, wanted..part.blocks.count(), Tried::Settled);
            if wanted == 0 {
                continue;
            }
            for hit in self.shared.waits.during(|| self.shared.cache().get(&part.blocks.slice(0..wanted))) {
                let held = part.range_of(hit.blocks());
                missing.push_back((part.clone(), next..held.start));
                next = held.end;
                self.read(part, hit, Tried::Held);
            }
            missing.push_back((part.clone(), next..wanted));
        }
        missing.retain(|(_, range)| !range.is_empty());
        missing
    }

    /// `turn` counts the wait for a thread, since the threads may all be stuck.
    pub async fn run(self: Arc<Self>, turn: Wait) {
        drop(turn);
        let (cache, waits) = (self.shared.cache(), &self.shared.waits);
        let (mut most_blocks, mut began) = (usize::MAX, None);
        if self.is_prefetch {
            // Any more would evict the head of the prefix. Others may take room meanwhile, so each claim is checked too.
            most_blocks = waits.during(|| cache.count_that_fit(self.parts.iter().map(|part| &part.blocks)));
            began = waits.during(|| cache.moment());
        }
        // Hits come first, which protects them from the room that the other blocks are about to take.
        let mut missing = self.read_hits(most_blocks);
        let (mut pace, mut has_time) = (Pace::new(self.patience), true);
        let mut most_waiting = usize::MAX;
        let mut blocks_left: usize = missing.iter().map(|(_, range)| range.len()).sum();
        let mut fetching: Vec<(Weak<Filler>, u64)> = Vec::new();
        loop {
            let mut waiting = Vec::new();
            fetching.retain(|(filler, _)| filler.strong_count() > 0);
            while waiting.len() < most_waiting
                && let Some((part, range)) = missing.pop_front()
            {
                // Their fetch has begun without a filler, so others would wait for a claim in vain.
                if self.is_raced.load(Relaxed) {
                    self.answer(&part, range.clone(), Tried::Missing);
                }
                if !part.gate.is_open_for_any(range.clone()) {
                    blocks_left -= range.len();
                    continue;
                }
                // The writer skips blocks when it is behind. That costs a load little, but a prefetch has to keep to its pace.
                // These blocks count too, since they may arrive before a shorter range that was begun earlier.
                let under_way: u64 = fetching.iter().map(|(_, bytes)| bytes).sum();
                let own = if under_way > 0 { range.len() as u64 * part.blocks.block_size } else { 0 };
                if self.is_prefetch && !self.writer.would_admit_after(under_way + own) {
                    waiting.push((part, range));
                    break;
                }
                let can_wait = !self.is_prefetch || !waiting.is_empty() || !fetching.is_empty();
                let blocks = part.blocks.slice(range.clone());
                let (count, claim) = waits.during(|| cache.claim_sparing(&blocks, can_wait, began));
                let head = range.start..range.start + count;
                if head.end < range.end {
                    missing.push_front((part.clone(), head.end..range.end));
                }
                match claim {
                    Claim::Hit(hit) => self.read(&part, hit, Tried::Settled),
                    Claim::Later if has_time => {
                        waiting.push((part, head));
                        continue;
                    }
                    Claim::NoRoomYet if self.is_prefetch => {
                        waiting.push((part, head));
                        break;
                    }
                    // A load never waits for room. There may be some by the time that these blocks arrive.
                    Claim::NoRoomYet => {
                        if let Some(filler) = self.writer.filler_without_claim(&blocks.slice(0..count), self.patience) {
                            part.fill_with(head.clone(), &filler);
                        }
                        self.answer(&part, head, Tried::Missing);
                    }
                    Claim::Refused if self.is_prefetch => self.answer(&part, head, Tried::Settled),
                    Claim::Later | Claim::Refused => self.answer(&part, head, Tried::Missing),
                    Claim::Fill(fill) => {
                        let bytes = fill.blocks().bytes();
                        fetching.push((self.adopt(&part, fill), bytes));
                        self.answer(&part, head, Tried::Missing);
                    }
                }
                blocks_left -= count;
            }
            if waiting.is_empty() {
                return;
            }
            waiting.into_iter().rev().for_each(|piece| missing.push_front(piece));
            most_waiting = POLLED_RANGES;
            // A prefetch has no use for bytes that the cache does not keep.
            if !self.is_prefetch && pace.is_too_slow(self.patience.time_left(), blocks_left) {
                metrics::counter!("kvkeep_client_local_stalls_total").increment(1);
                has_time = false;
            }
            time::sleep(POLL_PERIOD).await;
        }
    }

    /// Has the fetch of these blocks fill the cache.
    fn adopt(&self, part: &Part, fill: Fill) -> Weak<Filler> {
        let range = part.range_of(fill.blocks());
        let filler = self.writer.filler_for_load(fill, self.patience);
        part.fill_with(range, &filler);
        Arc::downgrade(&filler)
    }

    /// Only a block's first answer counts.
    fn answer(&self, part: &Part, blocks: Range<usize>, tried: Tried) {
        for closed in part.gate.close_for(blocks) {
            (self.on_answer)(part.buffer + closed.start..part.buffer + closed.end, tried);
        }
    }

    fn read(self: &Arc<Self>, part: &Arc<Part>, hit: Hit, once_read: Tried) {
        if self.is_prefetch {
            return self.answer(part, part.range_of(hit.blocks()), once_read);
        }
        let (chunks, per_turn) = (hit.blocks().chunks(), hit.blocks().shape().chunks_within(CHUNK_BYTES));
        let (unread_chunks, has_failed) = (chunks.into(), false.into());
        let reading = Arc::new(Reading { part: part.clone(), hit, once_read, unread_chunks, has_failed });
        let turn = |first| (reading.clone(), first..chunks.min(first + per_turn));
        let mut reads = self.reads.lock().unwrap();
        reads.turns.extend((0..chunks).step_by(per_turn as usize).map(turn));
        while reads.readers < reads.turns.len().div_ceil(TURNS_PER_READER).min(self.shared.most_readers) {
            reads.readers += 1;
            let load = self.clone();
            tokio::spawn(async move {
                while let Some((reading, chunks)) = load.next_turn() {
                    load.shared.waits.during(|| chunks.for_each(|index| load.read_chunk(&reading, index)));
                    tokio::task::yield_now().await;
                }
            });
        }
    }

    fn next_turn(&self) -> Option<(Arc<Reading>, Range<u32>)> {
        let mut reads = self.reads.lock().unwrap();
        let next = reads.turns.pop_front();
        match next {
            Some(_) => reads.begun += 1,
            None => reads.readers -= 1,
        }
        next
    }

    fn read_chunk(&self, Reading { part, hit, once_read, unread_chunks, has_failed }: &Reading, index: u32) {
        let (range, mut place) = (part.range_of(hit.blocks()), hit.blocks().shape().chunk(index));
        place.block += range.start;
        // A block for which the gate is closed gets no answer, and does not hold up the others.
        let is_done = !part.gate.is_open_for_any(place.block..place.block + 1) || {
            let mut staging = Scratch::take();
            let decoded = hit.read(index, &mut staging).map(|stored| part.gate.decode(&part.blocks, place, stored));
            matches!(decoded, Some(Ok(()) | Err(Failure::Broken)))
        };
        if is_done && unread_chunks.fetch_sub(1, AcqRel) == 1 {
            self.answer(part, range, *once_read);
        } else if !is_done && !has_failed.swap(true, AcqRel) {
            // The cache has forgotten a damaged object, so this fetch can mend it.
            self.shared.cache().fill(hit.blocks()).into_iter().for_each(|fill| drop(self.adopt(part, fill)));
            self.answer(part, range, Tried::Missing);
        }
    }
}
