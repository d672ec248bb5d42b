//! `kvkeep chaos check`: judges recorded histories against the promises. It sees nothing but the record.

mod key;
#[cfg(test)]
mod tests;
mod verdict;

use std::{
    collections::{BTreeMap, HashMap},
    path::PathBuf,
    time::Duration,
};

use kvkeep_cluster::overlaps;
use kvkeep_protocol::{NamespaceId, ObjectId};
use kvkeep_units::parse_duration;

use self::key::{KeyHistory, Loss, NEVER, Put, Sighting, Span};
pub use self::verdict::{Rule, Verdict};
use crate::history::{self, Call, Contents, Event, Found, Micros, Status};

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Every history of one run: files, or directories that hold them.
    #[arg(required = true, value_name = "PATH")]
    pub histories: Vec<PathBuf>,
    /// The most that any two recorders' clocks differed.
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    pub clock_uncertainty: Duration,
    /// Namespaces whose disks were destroyed, as `kvkeep status` names them.
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    pub lost: Vec<NamespaceId>,
    /// Refuse a run with fewer hits. One in which under a twentieth of the load's reads hit is always refused.
    #[arg(long, value_name = "COUNT", default_value_t = 1000)]
    pub min_hits: u64,
}

pub fn run(args: &Args) -> anyhow::Result<Verdict> {
    let mut checker = Checker::new(args.clock_uncertainty, &args.lost);
    args.histories.iter().try_for_each(|path| history::read(path, &mut |event| checker.take(event)))?;
    Ok(checker.finish(args.min_hits))
}

struct Checker {
    /// Added to both ends of every call.
    margin: Micros,
    keys: BTreeMap<String, KeyHistory>,
    unanswered: HashMap<u64, Event>,
    losses: Vec<Loss>,
    drains: Vec<(NamespaceId, Micros)>,
    purges: Vec<(String, Span)>,
    /// The object in which each version was first read.
    runs: HashMap<u64, ObjectId>,
    verdict: Verdict,
}

impl Checker {
    fn new(uncertainty: Duration, lost: &[NamespaceId]) -> Self {
        let losses = lost.iter().map(|&namespace| Loss { namespace, span: Span { begin: 0, end: NEVER }, since: 0 });
        let (keys, unanswered, drains, purges, runs, verdict) = Default::default();
        let margin = uncertainty.as_micros().div_ceil(2).try_into().unwrap_or(NEVER);
        Self { margin, keys, unanswered, losses: losses.collect(), drains, purges, runs, verdict }
    }

    fn span(&self, begin: Micros, end: Micros) -> Span {
        Span { begin: begin.saturating_sub(self.margin), end: end.saturating_add(self.margin) }
    }

    fn take(&mut self, event: Event) {
        match event {
            Event::History { evicting, .. } => self.verdict.evicting |= evicting,
            Event::Put { id, .. } | Event::Remove { id, .. } => drop(self.unanswered.insert(id, event)),
            Event::Answered { id, at, statuses } => {
                if let Some(sent) = self.unanswered.remove(&id) {
                    self.wrote(sent, at, &statuses);
                }
            }
            Event::Read { begin, end, call, found, located } => {
                let located = located.map(|(begin, end)| self.span(begin, end));
                found.into_iter().for_each(|found| self.read(self.span(begin, end), located, call, found));
            }
            Event::FromPeers { hits } => self.verdict.hits_from_peers += hits,
            Event::Touched { at } => self.verdict.broke(Rule::ForeignBytes, format!("an idle buffer changed by {at}")),
            Event::Fault { .. } => self.verdict.faults += 1,
            Event::DiskLost { at, namespace, since } => {
                self.losses.push(Loss { namespace, span: self.span(at, at), since: since.saturating_sub(self.margin) });
            }
            Event::HistoryLost { begin, end, namespaces } => {
                let span = self.span(begin, end);
                self.losses.extend(namespaces.into_iter().map(|namespace| Loss { namespace, span, since: 0 }));
            }
            Event::Drained { at, namespace } => self.drains.push((namespace, self.span(at, at).end)),
            Event::Purged { begin, end, tenant } => self.purges.push((format!("{tenant}/"), self.span(begin, end))),
            Event::Dump { at, extents } => {
                self.verdict.dumps += 1;
                for (first, second) in overlaps(&extents) {
                    self.verdict.broke(Rule::Overlap, format!("{first:?} and {second:?} at {at}"));
                }
            }
            Event::Totals { at, evicted, corrupt } => {
                self.verdict.saw_eviction |= evicted > 0;
                if corrupt > 0 {
                    self.verdict.broke(Rule::Overlap, format!("rebuilds had dropped {corrupt} records by {at}"));
                }
            }
            Event::Broken { at, what } => self.verdict.broke(Rule::NoService, format!("{what} at {at}")),
        }
    }

    fn wrote(&mut self, sent: Event, end: Micros, statuses: &[Status]) {
        let status = |index: usize| statuses.get(index).copied().unwrap_or(Status::Unavailable);
        match sent {
            Event::Put { id, at, keys, copies, ttl_s, keep_s, .. } => {
                for (index, key) in keys.into_iter().enumerate() {
                    let (span, status) = (self.span(at, end), status(index));
                    let history = self.keys.entry(key).or_default();
                    // A keep can be declined after its block was stored.
                    let status = if keep_s > 0 && status == Status::Declined { Status::Unavailable } else { status };
                    history.puts.push(Put {
                        version: id.wrapping_add(index as u64),
                        span,
                        status,
                        copies,
                        ttl_s,
                        keep_s,
                    });
                    self.verdict.kept += u64::from(keep_s > 0 && matches!(status, Status::Saved | Status::Exists));
                    history.present.extend((status == Status::Exists).then_some(span));
                    self.verdict.puts += 1;
                    self.verdict.saved += u64::from(status == Status::Saved);
                }
            }
            Event::Remove { at, keys, .. } => {
                for (index, key) in keys.into_iter().enumerate() {
                    let (span, status) = (self.span(at, end), status(index));
                    let history = self.keys.entry(key).or_default();
                    history.removes.push((span, status));
                    history.present.extend((status == Status::Removed).then_some(span));
                    history.misses.extend((status == Status::Miss).then_some(span));
                    self.verdict.removed += u64::from(status == Status::Removed);
                }
            }
            _ => unreachable!("only puts and removes are answered"),
        }
    }

    fn read(
        &mut self,
        span: Span,
        located: Option<Span>,
        call: Call,
        Found { key, status, buffer, homes, object }: Found,
    ) {
        let verdict = &mut self.verdict;
        let detail = || format!("{call:?} of {key} at {}: {status:?} with {buffer:?}", span.begin);
        match (status, buffer) {
            (_, Some(Contents::Foreign)) => verdict.broke(Rule::ForeignBytes, detail()),
            (Status::Hit, Some(Contents::Part(_) | Contents::Untouched)) => {
                verdict.broke(Rule::IncompleteHit, detail())
            }
            _ => {}
        }
        if let (Some(Contents::Whole(version) | Contents::Part(version)), Some(object)) = (buffer, object)
            && *self.runs.entry(version).or_insert(object) != object
        {
            verdict.broke(Rule::TwoRuns, detail());
        }
        if buffer.is_some() && status != Status::Unreached {
            verdict.reads += 1;
            verdict.hits += u64::from(status == Status::Hit);
            verdict.unavailable += u64::from(status == Status::Unavailable);
            verdict.read_back += u64::from(call == Call::ReadBack);
        }
        let history = self.keys.entry(key).or_default();
        match buffer {
            Some(Contents::Whole(version) | Contents::Part(version)) => {
                history.sightings.push(Sighting { version, span, homes });
                history.sightings.extend(located.map(|span| Sighting { version, span, homes: Vec::new() }));
            }
            _ => history.present.extend(located.into_iter().chain((status == Status::Hit).then_some(span))),
        }
        // A held location may miss because its copy has moved, which is no loss.
        if status == Status::Miss && call != Call::ReadInto || status == Status::Unavailable && call == Call::ReadBack {
            history.misses.push(span);
        }
    }

    fn finish(mut self, min_hits: u64) -> Verdict {
        for (_, sent) in std::mem::take(&mut self.unanswered) {
            self.wrote(sent, NEVER, &[]);
        }
        for (tenant, span) in &self.purges {
            let own = self.keys.iter_mut().filter(|(key, _)| key.starts_with(tenant));
            own.for_each(|(_, history)| history.removes.push((*span, Status::Removed)));
        }
        let mut verdict = self.verdict;
        let mut objects = Vec::from_iter(self.runs.into_values());
        objects.sort_unstable();
        verdict.packed_runs = objects.chunk_by(PartialEq::eq).filter(|blocks| blocks.len() > 1).count() as u64;
        self.keys.iter().for_each(|(key, history)| history.judge(key, &self.losses, &self.drains, &mut verdict));
        // The read-back goes twice through every key, however few of them a short run has put.
        if verdict.hits < min_hits.max(verdict.reads.saturating_sub(2 * verdict.read_back) / 20) {
            verdict.broke(Rule::TooFewHits, format!("{} of {} reads hit", verdict.hits, verdict.reads));
        }
        verdict
    }
}
