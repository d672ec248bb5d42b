//! Compares a node's report with its disk's records.
//!
//! Invariant: the outcome is that of a report which lists every copy. A range whose digest is that of its records is settled.
//! Any other is listed, and compared with the same frozen records. None is added meanwhile, and one that goes is released as usual.

use kvkeep_catalog::{CopyName, Frozen};
use kvkeep_protocol::{
    ExtentGeneration, Geometry,
    mount::report::RangeDigest,
    probe::{self, Guard},
    tasks::{RunAll, map_all, shares},
};

/// A range's first generation, and its digest.
type Digested = (ExtentGeneration, RangeDigest);

/// What a node has said so far.
#[derive(Default)]
pub(crate) struct Report {
    listed: Vec<ExtentGeneration>,
    /// In rising order. Once they have been compared, only those that differ and have yet to be listed.
    ranges: Vec<Digested>,
}

impl Report {
    /// Says whether a disk could have sent all this.
    #[must_use]
    pub fn add_list(&mut self, copies: Vec<ExtentGeneration>) -> bool {
        self.listed.extend(copies);
        self.listed.len() as u64 <= Geometry::MOST_EXTENTS
    }

    /// Likewise. The first range begins at `from`.
    #[must_use]
    pub fn add_digests(&mut self, from: u64, digests: &[RangeDigest]) -> bool {
        let mut next = self.ranges.last().map_or(Some(0), |(_, range)| range.last.0.checked_add(1));
        let follows = next == Some(from) && !digests.is_empty();
        for &digest in digests {
            let Some(first) = next.filter(|&first| first <= digest.last.0) else { return false };
            self.ranges.push((ExtentGeneration(first), digest));
            next = digest.last.0.checked_add(1);
        }
        follows && self.ranges.len() as u64 <= Geometry::MOST_EXTENTS / 8
    }

    /// Drops the ranges that agree with these records, which come in any order. Gives the records in no such range, sorted.
    fn settle<R: Iterator<Item = ExtentGeneration> + Send>(
        &mut self,
        run_all: RunAll,
        records: impl Iterator<Item = R>,
    ) -> Vec<ExtentGeneration> {
        // The last share has whatever lies beyond the ranges.
        let shares = Vec::from_iter(shares(&self.ranges).chain([&[][..]]));
        let ends = Vec::from_iter(shares.iter().filter_map(|share| Some(share.last()?.1.last)));
        let dealt = map_all(run_all, records, |records| {
            let mut dealt = vec![Vec::new(); shares.len()];
            records.for_each(|record| dealt[ends.partition_point(|&end| end < record)].push(record));
            dealt
        });
        let unsettled = map_all(run_all, shares.iter().enumerate(), |(share, ranges)| {
            let mut records = Vec::from_iter(dealt.iter().map(|dealt| &dealt[share][..])).concat();
            records.sort_unstable();
            let (mut rest, mut differing, mut unsettled) = (&records[..], Vec::new(), Vec::new());
            for &(first, theirs) in *ranges {
                let ours = rest.split_off(..rest.partition_point(|&record| record <= theirs.last)).unwrap_or_default();
                if RangeDigest::of(ours, theirs.last) != theirs {
                    differing.push((first, theirs));
                    unsettled.extend(ours);
                }
            }
            unsettled.extend(rest);
            (differing, unsettled)
        });
        let (differing, unsettled): (Vec<Vec<_>>, Vec<Vec<_>>) = unsettled.into_iter().unzip();
        self.ranges = differing.concat();
        unsettled.concat()
    }

    /// Takes as many ranges as a page can list. None are left once it gives none.
    fn next_ranges(&mut self, page: u32) -> Vec<(ExtentGeneration, ExtentGeneration)> {
        let totals = self.ranges.iter().rev().scan(0, |total, (_, range)| {
            *total += u64::from(range.copies.max(1));
            Some(*total)
        });
        let count = totals.take_while(|&total| total <= page.into()).count().max(1);
        let taken = self.ranges.drain(self.ranges.len().saturating_sub(count)..);
        taken.map(|(first, range)| (first, range.last)).collect()
    }

    /// Those of these sorted records that it does not list, and the listed copies that are not among them.
    fn differences(mut self, records: Vec<ExtentGeneration>) -> (Vec<ExtentGeneration>, Vec<ExtentGeneration>) {
        // Each page is sorted, and this sort merges them.
        self.listed.sort();
        self.listed.dedup();
        let (mut listed, mut lacked, mut unknown) = (self.listed.into_iter().peekable(), Vec::new(), Vec::new());
        for record in records {
            unknown.extend(std::iter::from_fn(|| listed.next_if(|&copy| copy < record)));
            if listed.next_if_eq(&record).is_none() && !probe::broken(Guard::ReportReplaces) {
                lacked.push(record);
            }
        }
        unknown.extend(listed);
        (lacked, unknown)
    }
}

pub(crate) struct Merge {
    frozen: Frozen,
    pub report: Report,
    /// The records that no digest has settled, once those have been compared.
    unsettled: Option<Vec<ExtentGeneration>>,
    has_roomless: bool,
    run_all: RunAll,
}

pub(crate) enum Merged {
    /// Have the node list these ranges, and then run it again.
    Differs(Box<Merge>),
    /// `missing` are records that the report lacks, and `unknown` are reported copies with no record, in rising order.
    Done { missing: Vec<CopyName>, unknown: Vec<ExtentGeneration> },
}

impl Merge {
    pub fn new(frozen: Frozen, report: Report, run_all: RunAll) -> Box<Self> {
        Box::new(Self { frozen, report, unsettled: None, has_roomless: false, run_all })
    }

    pub fn next_ranges(&mut self, page: u32) -> Vec<(ExtentGeneration, ExtentGeneration)> {
        self.report.next_ranges(page)
    }

    pub fn run(mut self: Box<Self>) -> Merged {
        let unsettled = self.unsettled.take().unwrap_or_else(|| self.settle());
        if !self.report.ranges.is_empty() {
            probe::reached("master: a report's digests differed");
            self.unsettled = Some(unsettled);
            return Merged::Differs(self);
        }
        let Self { frozen, report, has_roomless, run_all, .. } = *self;
        let (lacked, unknown) = report.differences(unsettled);
        let missing = map_all(run_all, frozen.shares().filter(|_| has_roomless || !lacked.is_empty()), |records| {
            let missing = records.filter(|it| it.has_no_room() || lacked.binary_search(&it.generation).is_ok());
            Vec::from_iter(missing.map(|record| frozen.name_of(record)))
        });
        Merged::Done { missing: missing.concat(), unknown }
    }

    /// A record with no room does not say where its copy is, so no report confirms it. Only the data of 6b3d1a5 has any.
    fn settle(&mut self) -> Vec<ExtentGeneration> {
        let roomless = std::sync::OnceLock::new();
        let generation = |record: &kvkeep_catalog::Record| {
            if record.has_no_room() {
                _ = roomless.set(());
            }
            (!record.has_no_room()).then_some(record.generation)
        };
        let unsettled = self.report.settle(self.run_all, self.frozen.shares().map(|it| it.filter_map(generation)));
        self.has_roomless = roomless.get().is_some();
        unsettled
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use kvkeep_protocol::{
        MountGeneration,
        mount::{NodeMessage, report},
        tasks::run_in_turn,
    };
    use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};

    use super::*;

    #[test]
    fn digests_have_the_outcome_of_a_whole_report_and_list_only_what_differs() {
        let rng = &mut SmallRng::seed_from_u64(1);
        for round in 0..400 {
            let (page, count, changes) = ([1, 2, 8, 1000][round % 4], rng.random_range(0..4000), round / 4 % 10);
            let mut draw = || match rng.random_range(0..1000) {
                0 => ExtentGeneration([0, u64::MAX][rng.random_range(0..2)]),
                _ => {
                    ExtentGeneration(rng.random_range(1..4) << 40 | rng.random_range(0..[3000, 400_000][round % 3 / 2]))
                }
            };
            let held = BTreeSet::from_iter((0..count).map(|_| draw()));
            let mut records = held.clone();
            for change in 0..changes * changes {
                let drawn = draw();
                match held.range(drawn..).next() {
                    Some(copy) if change % 2 == 0 => records.remove(copy),
                    _ => records.insert(drawn),
                };
            }

            let (mut report, mut next) = (Report::default(), Some(0));
            let copies_from = |first| held.range(first..).copied();
            while let Some(from) = next.take() {
                match report::page(MountGeneration(1), from, page, copies_from(ExtentGeneration(from))) {
                    NodeMessage::Report { copies, next: None, .. } => assert!(report.add_list(copies.0)),
                    NodeMessage::Digests { ranges, .. } => {
                        assert!(report.add_digests(from, &ranges));
                        next = ranges[ranges.len() - 1].last.0.checked_add(1);
                    }
                    other => panic!("{other:?}"),
                }
            }
            let mut shuffled = Vec::from_iter(records.iter().copied());
            shuffled.shuffle(rng);
            let unsettled = report.settle(run_in_turn, shuffled.chunks(500).map(|it| it.iter().copied()));
            assert!(report.ranges.len() <= changes * changes);
            while let ranges @ [_, ..] = &report.next_ranges(page)[..] {
                let Some(NodeMessage::Listed { copies, .. }) = report::listing(0, ranges, copies_from) else {
                    panic!()
                };
                assert!(copies.0.len() <= page as usize && report.add_list(copies.0));
            }
            let (lacked, unknown) = report.differences(unsettled);
            assert!(lacked.iter().eq(records.difference(&held)) && unknown.iter().eq(held.difference(&records)));
        }
    }

    #[test]
    fn digests_that_leave_a_gap_or_go_backwards_are_refused() {
        let ranges = |lasts: &[u64]| Vec::from_iter(lasts.iter().map(|&it| RangeDigest::of(&[], ExtentGeneration(it))));
        for (from, lasts) in [(1, &[5][..]), (0, &[]), (0, &[5, 5]), (0, &[u64::MAX, 0])] {
            assert!(!Report::default().add_digests(from, &ranges(lasts)), "{from} {lasts:?}");
        }
    }
}
