//! Work that walks a whole namespace. It reads a frozen view on another thread, so that no request waits for it.

use kvkeep_catalog::{CopyName, Frozen, Record};
use kvkeep_namespace::{Rebuild, Rebuilt};
use kvkeep_protocol::{
    Epoch, ExtentGeneration,
    probe::{self, Guard},
};

/// Never reused by a process, so the result of a job that was overtaken matches nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct JobId(pub u64);

pub struct Job {
    pub(crate) id: JobId,
    pub(crate) work: Work,
}

pub(crate) enum Work {
    /// With the copies that the node has reported.
    Merge(Frozen, Vec<ExtentGeneration>),
    Rebuild(Rebuild),
    Scan(Frozen, Filter),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Filter {
    All,
    Dead,
    Replicated,
    GrantedThrough(Epoch),
}

pub struct Finished {
    pub(crate) id: JobId,
    pub(crate) outcome: Outcome,
}

pub(crate) enum Outcome {
    /// `missing` are records that the report lacks, and `unknown` are reported copies with no record.
    Merged {
        missing: Vec<CopyName>,
        unknown: Vec<ExtentGeneration>,
    },
    Rebuilt(Rebuilt),
    Scanned(Vec<CopyName>),
}

impl Job {
    pub fn run(self) -> Finished {
        let outcome = match self.work {
            Work::Merge(frozen, report) => merge(&frozen, report),
            Work::Rebuild(rebuild) => Outcome::Rebuilt(rebuild.run()),
            Work::Scan(frozen, filter) => {
                let chosen = frozen.records().filter(|(_, record)| filter.matches(&frozen, record));
                Outcome::Scanned(chosen.map(|(_, record)| frozen.name_of(record)).collect())
            }
        };
        Finished { id: self.id, outcome }
    }
}

impl Filter {
    fn matches(self, frozen: &Frozen, record: &Record) -> bool {
        match self {
            Self::All => true,
            Self::Dead => frozen.is_dead(record),
            Self::Replicated => record.terms().copies > 1,
            Self::GrantedThrough(epoch) => record.generation.epoch() <= epoch,
        }
    }
}

fn merge(frozen: &Frozen, mut report: Vec<ExtentGeneration>) -> Outcome {
    let mut records: Vec<_> = frozen.records().map(|(_, record)| (record.generation, record.has_no_room())).collect();
    // Copies lie in long runs of rising generations, which this sort merges.
    report.sort();
    report.dedup();
    records.sort();
    let (mut lacked, mut unknown) = (Vec::new(), Vec::new());
    let mut report = report.into_iter().peekable();
    for (record, has_no_room) in records {
        unknown.extend(std::iter::from_fn(|| report.next_if(|&copy| copy < record)));
        // A record with no room does not say where its copy is, and only the data of 6b3d1a5 has any.
        if has_no_room || report.next_if_eq(&record).is_none() && !probe::broken(Guard::ReportReplaces) {
            lacked.push(record);
        }
    }
    unknown.extend(report);
    let records = frozen.records().map(|(_, record)| record).take_while(|_| !lacked.is_empty());
    let missing = records.filter(|record| lacked.binary_search(&record.generation).is_ok());
    Outcome::Merged { missing: missing.map(|record| frozen.name_of(record)).collect(), unknown }
}
