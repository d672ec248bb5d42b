//! Work that walks a whole namespace. It reads a frozen view on another thread, so that no request waits for it.

mod merge;

use kvkeep_catalog::{CopyName, Frozen, Record};
use kvkeep_namespace::{Rebuild, Rebuilt};
use kvkeep_protocol::Epoch;

pub(crate) use self::merge::{Merge, Merged, Report};

/// Never reused by a process, so the result of a job that was overtaken matches nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct JobId(pub u64);

pub struct Job {
    pub(crate) id: JobId,
    pub(crate) work: Work,
}

pub(crate) enum Work {
    Merge(Box<Merge>),
    Rebuild(Rebuild),
    Scan(Box<Frozen>, Filter),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Filter {
    All,
    Dead,
    Replicated,
    ReplicatedOrPinned,
    GrantedThrough(Epoch),
}

pub struct Finished {
    pub(crate) id: JobId,
    pub(crate) outcome: Outcome,
}

pub(crate) enum Outcome {
    Merged(Merged),
    Rebuilt(Rebuilt),
    Scanned(Vec<CopyName>),
}

impl Job {
    pub fn run(self) -> Finished {
        let outcome = match self.work {
            Work::Merge(merge) => Outcome::Merged(merge.run()),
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
            Self::ReplicatedOrPinned => record.terms().copies > 1 || record.is_pinned(),
            Self::GrantedThrough(epoch) => record.dates_from(epoch),
        }
    }
}
