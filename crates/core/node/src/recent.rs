//! The writes that a file has been given above its watermark, which tell an entry lost to damage from a write that came
//! after the file was copied. They follow each superblock's first sector, under a checksum of their own.
//!
//! Invariant: a generation is listed only with the flush that writes its entry. What does not fit is left out, lowest first.

use kvkeep_protocol::{ExtentGeneration, NamespaceId};

use crate::index::checksum;

/// The rest of a superblock's block.
pub(crate) const RECENT_BYTES: usize = 4096 - 512;
/// A checksum and a length.
const HEADER_BYTES: usize = 10;
/// Each takes two bytes or more, after seven numbers of up to ten.
const MOST_STRETCHES: usize = (RECENT_BYTES - HEADER_BYTES - 70) / 2;
/// Each takes up to 30 bytes.
const MOST_SPANS: usize = 32;

/// The first and last of consecutive generations.
pub(crate) type Stretch = [ExtentGeneration; 2];

/// Sorts them, and joins those that touch.
pub(crate) fn joined(stretches: impl IntoIterator<Item = Stretch>) -> Vec<Stretch> {
    let mut stretches = Vec::from_iter(stretches);
    stretches.sort();
    stretches.dedup_by(|[first, last], [_, end]| {
        let touches = first.0 <= end.0.saturating_add(1);
        *end = if touches { *last.max(end) } else { *end };
        touches
    });
    stretches
}

/// The first and last of consecutive slots that one flush wrote, and of their writes.
#[derive(Clone, Debug, PartialEq)]
struct Span {
    writes: Stretch,
    slots: [u32; 2],
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Recent {
    /// The watermark, below which it forgets. A torn block can hold a later list than its first sector.
    pub whole_through: ExtentGeneration,
    /// A listed write up to here that the index lacks was lost to damage. A later one is of a flush that was cut short.
    pub damaged_through: ExtentGeneration,
    /// Writes up to here may have been left out. Above it, an entry that is not listed is of a flush that was cut short.
    pub unlisted_through: ExtentGeneration,
    /// The slots that earlier flushes had written. Zeros beyond them show no damage.
    pub synced_slots: u32,
    /// The writes of the last flush that had any, with their slots. A copy of the file may hold this list without them.
    last_flush: Vec<Span>,
    /// The first of those writes that did not fit.
    unplaced_from: Option<ExtentGeneration>,
    /// In rising order.
    stretches: Vec<Stretch>,
}

impl Recent {
    pub fn add(&mut self, writes: impl IntoIterator<Item = ExtentGeneration>) {
        self.stretches = joined(self.stretches.drain(..).chain(writes.into_iter().map(|write| [write; 2])));
        self.keep_last(MOST_STRETCHES);
    }

    /// Lists a flush's writes, each with every one of its slots.
    pub fn add_flush(&mut self, mut slots: Vec<(ExtentGeneration, u32)>) {
        if !slots.is_empty() {
            self.add(slots.iter().map(|&(write, _)| write));
            slots.sort_unstable();
            let mut spans = slots.chunk_by(|one, next| one.1 + 1 == next.1).map(|span| {
                let (first, last) = (span[0], span[span.len() - 1]);
                Span { writes: [first.0, last.0], slots: [first.1, last.1] }
            });
            self.last_flush = spans.by_ref().take(MOST_SPANS).collect();
            self.unplaced_from = spans.next().map(|span| span.writes[0]);
        }
    }

    /// Strikes out the writes of the last flush, unless each of their slots `shows` that it may have been written with them.
    pub fn doubt_last_flush(&mut self, shows: impl Fn(u32, Stretch) -> bool) {
        let unplaced = self.unplaced_from.take().map(|first| [first, ExtentGeneration(u64::MAX)]);
        let cut_short =
            self.last_flush.drain(..).filter(|it| !(it.slots[0]..=it.slots[1]).all(|slot| shows(slot, it.writes)));
        for [from, through] in cut_short.map(|span| span.writes).chain(unplaced) {
            let [before, after] = [from.0.saturating_sub(1), through.0.saturating_add(1)].map(ExtentGeneration);
            let parts =
                self.stretches.iter().flat_map(|&[first, last]| [[first, last.min(before)], [first.max(after), last]]);
            self.stretches = parts.filter(|[first, last]| first <= last).collect();
        }
    }

    /// This write was durable, and its entry goes because its body is corrupt.
    pub fn lost_to_damage(&mut self, write: ExtentGeneration) {
        self.damaged_through = self.damaged_through.max(write);
        self.last_flush.retain(|span| !(span.writes[0]..=span.writes[1]).contains(&write));
    }

    fn keep_last(&mut self, count: usize) {
        if let Some(excess) = self.stretches.len().checked_sub(count + 1) {
            self.unlisted_through = self.unlisted_through.max(self.stretches[excess][1]);
            self.stretches = self.stretches[excess + 1..].to_vec();
        }
    }

    pub fn forget_through(&mut self, watermark: ExtentGeneration) {
        self.whole_through = watermark;
        self.stretches.retain(|&[_, last]| last > watermark);
    }

    pub fn newest(&self) -> ExtentGeneration {
        self.stretches.last().map_or(ExtentGeneration(0), |&[_, last]| last)
    }

    /// Whether the flush that wrote this entry of the index may have ended.
    pub fn may_include(&self, entry: ExtentGeneration) -> bool {
        let next = self.stretches.partition_point(|&[_, last]| last < entry);
        entry <= self.unlisted_through || self.stretches.get(next).is_some_and(|&[first, _]| first <= entry)
    }

    /// The writes that count as given whatever the index holds.
    pub fn before_damage(&self) -> impl Iterator<Item = Stretch> {
        let cut = self.stretches.iter().map(|&[first, last]| [first, last.min(self.damaged_through)]);
        cut.filter(|[first, last]| first <= last)
    }

    /// At most [`RECENT_BYTES`].
    pub fn encode(&self, first_id: NamespaceId, sequence: u64) -> Vec<u8> {
        let bounds = self.stretches.as_flattened().iter();
        let steps = bounds.scan(0, |previous, bound| Some(bound.0 - std::mem::replace(previous, bound.0)));
        let fields =
            [sequence, self.whole_through.0, self.damaged_through.0, self.unlisted_through.0, self.synced_slots.into()];
        let mut numbers = Vec::new();
        let of_flush = [self.unplaced_from.map_or(0, |first| first.0), self.last_flush.len() as u64];
        let spans = self
            .last_flush
            .iter()
            .flat_map(|Span { writes, slots }| [writes[0].0, writes[1].0, slots[0].into(), slots[1].into()]);
        for number in fields.into_iter().chain(of_flush).chain(spans).chain(steps) {
            leb128::write::unsigned(&mut numbers, number).expect("writing to memory cannot fail");
        }
        if let excess @ 1.. = (HEADER_BYTES + numbers.len()).saturating_sub(RECENT_BYTES) {
            let mut shorter = self.clone();
            shorter.keep_last(self.stretches.len() - excess.div_ceil(20));
            return shorter.encode(first_id, sequence);
        }
        [&checksum(first_id, &numbers)[..], &(numbers.len() as u16).to_le_bytes(), &numbers].concat()
    }

    /// With its superblock's sequence.
    fn decode(first_id: NamespaceId, bytes: &[u8]) -> Option<(u64, Self)> {
        let (stored, rest) = bytes.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let mut rest = rest.get(..u16::from_le_bytes(*length).into()).filter(|it| checksum(first_id, it) == *stored)?;
        let numbers = std::iter::from_fn(|| leb128::read::unsigned(&mut rest).ok());
        let numbers = Vec::from_iter(numbers);
        let (&[sequence, whole, damaged, unlisted, slots, unplaced, count], rest) = numbers.split_first_chunk()?;
        let (spans, steps) = rest.split_at_checked(usize::try_from(count).ok()?.checked_mul(4)?)?;
        let span = |&[first, last, from, through]: &[u64; 4]| Span {
            writes: [first, last].map(ExtentGeneration),
            slots: [from as u32, through as u32],
        };
        let last_flush = spans.as_chunks().0.iter().map(span).collect();
        let unplaced_from = (unplaced > 0).then_some(ExtentGeneration(unplaced));
        let bounds = Vec::from_iter(steps.iter().scan(0u64, |bound, &step| {
            *bound = bound.checked_add(step)?;
            Some(ExtentGeneration(*bound))
        }));
        let [whole_through, damaged_through, unlisted_through] = [whole, damaged, unlisted].map(ExtentGeneration);
        let (synced_slots, stretches) = (slots.try_into().ok()?, bounds.as_chunks().0.to_vec());
        Some((
            sequence,
            Self {
                whole_through,
                damaged_through,
                unlisted_through,
                synced_slots,
                last_flush,
                unplaced_from,
                stretches,
            },
        ))
    }

    /// The later of a file's two. One that can't be read may have been later still. Before version 6 there are none.
    pub fn read(first_id: NamespaceId, stored: [&[u8]; 2]) -> Self {
        match stored.map(|bytes| Self::decode(first_id, bytes)) {
            [Some(one), Some(other)] => std::cmp::max_by_key(one, other, |(sequence, _)| *sequence).1,
            [one, other] => {
                Self { unlisted_through: ExtentGeneration(u64::MAX), ..one.or(other).unwrap_or_default().1 }
            }
        }
    }
}
