//! What the checker found.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

const EXAMPLES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    ForeignBytes,
    IncompleteHit,
    NeverStored,
    StaleValue,
    TwoRuns,
    Overlap,
    Vanished,
    NoService,
    TooFewHits,
}

impl fmt::Display for Rule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::ForeignBytes => "a buffer received bytes that were not asked for",
            Self::IncompleteHit => "a hit did not deliver the whole object",
            Self::NeverStored => "a read gave a value that was refused, or had not been put",
            Self::StaleValue => "a removed, replaced or expired value came back",
            Self::TwoRuns => "one put stored a block twice",
            Self::Overlap => "two records shared a range of a disk",
            Self::Vanished => "a saved object vanished without cause",
            Self::NoService => "a process failed, or service did not return",
            Self::TooFewHits => "too few reads hit for the run to prove anything",
        })
    }
}

#[derive(Debug, Default, Serialize)]
pub struct Violations {
    pub count: u64,
    pub examples: Vec<String>,
}

/// The counts are of keys, not of calls.
#[derive(Debug, Default, Serialize)]
pub struct Verdict {
    /// Of a local run.
    pub seed: Option<u64>,
    /// The run allowed eviction, so only the misses of kept keys were judged.
    pub evicting: bool,
    pub saw_eviction: bool,
    pub faults: u64,
    pub dumps: u64,
    pub puts: u64,
    pub saved: u64,
    /// Keeps that were granted.
    pub kept: u64,
    pub removed: u64,
    /// Reads into a buffer, each of which was inspected.
    pub reads: u64,
    pub hits: u64,
    pub hits_from_peers: u64,
    /// Objects from which several blocks were read.
    pub packed_runs: u64,
    pub unavailable: u64,
    pub read_back: u64,
    pub misses_from_lost_disks: u64,
    pub misses_from_expiry: u64,
    pub violations: BTreeMap<Rule, Violations>,
}

impl Verdict {
    pub(super) fn broke(&mut self, rule: Rule, detail: String) {
        let violations = self.violations.entry(rule).or_default();
        violations.count += 1;
        if violations.examples.len() < EXAMPLES {
            violations.examples.push(detail);
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { faults, dumps, puts, saved, removed, reads, hits, unavailable, read_back, .. } = self;
        self.seed.map_or(Ok(()), |seed| writeln!(f, "Seed {seed}"))?;
        writeln!(f, "{faults} faults, {dumps} dumps, {puts} puts ({saved} saved), {removed} removed")?;
        writeln!(f, "{reads} reads ({hits} hits, {unavailable} unavailable, {read_back} in the read-back)")?;
        writeln!(f, "{} runs were seen to hold several blocks", self.packed_runs)?;
        if self.hits_from_peers > 0 {
            writeln!(f, "{} hits came from peers", self.hits_from_peers)?;
        }
        match (self.evicting, self.saw_eviction) {
            (true, _) => {
                writeln!(f, "Eviction was allowed, so misses were judged only against its {} keeps", self.kept)
            }
            (false, true) => writeln!(f, "The cluster evicted: use larger disks, or record with --evicting"),
            (false, false) => writeln!(
                f,
                "{} misses are explained by lost disks, and {} by times to live",
                self.misses_from_lost_disks, self.misses_from_expiry
            ),
        }?;
        for (rule, Violations { count, examples }) in &self.violations {
            writeln!(f, "FAILED, {count} times: {rule}")?;
            examples.iter().try_for_each(|example| writeln!(f, "  {}", example.escape_debug()))?;
        }
        if self.violations.is_empty() { writeln!(f, "No violation") } else { Ok(()) }
    }
}
