//! Judges one key's history.
//!
//! Invariant: a violation is reported only if no order of the overlapping calls explains what was seen. Every put has
//! its own version, so each read names the put that it saw, and no search is needed.
//!
//! A call may take effect at any time between its start and its end, and an unacknowledged put or remove at any time
//! later.

use std::collections::HashMap;

use kvkeep_protocol::NamespaceId;

use super::{Rule, Verdict};
use crate::history::{Micros, Status};

pub(super) const NEVER: Micros = Micros::MAX;
/// The log's clock may stand still while there is no primary, so an object may outlive its time by this much.
const SECOND: Micros = 1_000_000;
const EXPIRY_GRACE: Micros = 20_000_000;

/// A call took effect between these times. One that was never answered ends [`NEVER`].
#[derive(Clone, Copy, Debug)]
pub(super) struct Span {
    pub begin: Micros,
    pub end: Micros,
}

pub(super) struct Put {
    pub version: u64,
    pub span: Span,
    pub status: Status,
    pub copies: u8,
    pub ttl_s: u8,
    pub keep_s: u8,
}

impl Put {
    fn keeps_throughout(&self, span: &Span) -> bool {
        let is_granted = matches!(self.status, Status::Saved | Status::Exists);
        is_granted && self.span.end < span.begin && span.end < self.span.begin + u64::from(self.keep_s) * SECOND
    }

    fn may_have_expired(&self, at: Micros) -> bool {
        self.ttl_s > 0 && at >= self.span.begin + u64::from(self.ttl_s) * SECOND
    }
}

pub(super) struct Sighting {
    pub version: u64,
    pub span: Span,
    pub homes: Vec<NamespaceId>,
}

pub(super) struct Loss {
    pub namespace: NamespaceId,
    pub span: Span,
    /// What was stored before this survived.
    pub since: Micros,
}

#[derive(Default)]
pub(super) struct KeyHistory {
    pub puts: Vec<Put>,
    pub removes: Vec<(Span, Status)>,
    /// Reads that delivered all or part of a version.
    pub sightings: Vec<Sighting>,
    /// Answers that the key held something, without saying what.
    pub present: Vec<Span>,
    pub misses: Vec<Span>,
}

/// A put that may have been stored.
struct Life<'a> {
    put: &'a Put,
    stored_by: Micros,
    gone_by: Micros,
    /// Empty if no `locate` named all its copies.
    homes: &'a [NamespaceId],
    /// Kept objects are moved to make room.
    may_be_kept: bool,
}

impl Life<'_> {
    /// Repair moves copies unseen, so this asks only for enough lost disks, one of them a known home.
    fn may_be_lost(&self, losses: &[Loss], drains: &[(NamespaceId, Micros)], by: Micros) -> bool {
        let may_be_at = |namespace| self.homes.is_empty() || self.homes.contains(&namespace);
        let drained = drains.iter().any(|&(namespace, until)| until >= self.put.span.begin && may_be_at(namespace));
        let moved = drained || self.may_be_kept;
        let too_old = |loss: &Loss| self.put.copies == 1 && !moved && self.stored_by < loss.since;
        let in_time = |loss: &&Loss| loss.span.begin <= by && loss.span.end >= self.put.span.begin && !too_old(loss);
        let mut losses = losses.iter().filter(in_time);
        losses.clone().count() >= self.put.copies.into() && (moved || losses.any(|loss| may_be_at(loss.namespace)))
    }
}

impl KeyHistory {
    pub fn judge(&self, key: &str, losses: &[Loss], drains: &[(NamespaceId, Micros)], verdict: &mut Verdict) {
        let lives = self.lives(losses);
        for &Sighting { version, span, .. } in &self.sightings {
            let at = span.begin;
            match lives.get(&version).filter(|life| life.put.span.begin <= span.end) {
                None => verdict.broke(Rule::NeverStored, format!("{key} gave version {version} at {at}")),
                Some(&Life { gone_by, .. }) if gone_by < at => {
                    verdict.broke(Rule::StaleValue, format!("{key} gave version {version} at {at}, gone by {gone_by}"));
                }
                Some(_) => {}
            }
        }
        let mut lives: Vec<_> = lives.into_values().collect();
        lives.sort_unstable_by_key(|life| (life.put.span.begin, life.put.version));
        let begun_by = |time| &lives[..lives.partition_point(|life| life.put.span.begin <= time)];
        for span in &self.present {
            if !begun_by(span.end).iter().rev().any(|life| life.gone_by >= span.begin) {
                verdict.broke(Rule::StaleValue, format!("{key} existed at {}, with every value gone", span.begin));
            }
        }
        let mut removes: Vec<_> =
            self.removes.iter().filter(|(_, status)| *status != Status::Miss).map(|(span, _)| *span).collect();
        removes.sort_unstable_by_key(|span| span.begin);
        let keeps = Vec::from_iter(self.puts.iter().filter(|put| put.keep_s > 0));
        for miss in &self.misses {
            let earlier = begun_by(miss.end);
            // Amid evictions only a keep promises anything. A value that replaces a kept one takes its keep over.
            let saved = match verdict.evicting {
                false => earlier.iter().rfind(|life| life.stored_by < miss.begin),
                true => {
                    keeps.iter().filter(|put| put.keeps_throughout(miss)).max_by_key(|put| put.span.begin).and_then(
                        |keep| {
                            earlier
                                .iter()
                                .rfind(|life| life.put.version == keep.version || life.stored_by < keep.span.begin)
                        },
                    )
                }
            };
            let Some(saved) = saved else { continue };
            // A remove or a replacing put names an object that it found before its call ended, however late it lands.
            let could_find = |span: &Span| span.end >= saved.put.span.begin;
            if removes[..removes.partition_point(|span| span.begin <= miss.end)].iter().rev().any(could_find) {
                continue;
            }
            let mut holders = earlier.iter().rev().filter(|life| could_find(&life.put.span));
            if holders.clone().any(|life| life.put.may_have_expired(miss.end)) {
                verdict.misses_from_expiry += 1;
            } else if holders.clone().any(|life| life.may_be_lost(losses, drains, miss.end)) {
                verdict.misses_from_lost_disks += 1;
            } else if !holders.any(|life| life.put.version != saved.put.version && life.put.span.end >= miss.begin) {
                let (version, stored, at) = (saved.put.version, saved.stored_by, miss.begin);
                let detail =
                    format!("{key} version {version}, stored by {stored} on {:?}, missed at {at}", saved.homes);
                verdict.broke(Rule::Vanished, detail);
            }
        }
    }

    fn lives(&self, losses: &[Loss]) -> HashMap<u64, Life<'_>> {
        let (mut lives, may_be_kept) = (HashMap::new(), self.puts.iter().any(|put| put.keep_s > 0));
        // Times at which the key certainly held a given version, or nothing.
        let mut states: Vec<(Span, Option<u64>)> = Vec::new();
        for put in self.puts.iter().filter(|put| matches!(put.status, Status::Saved | Status::Unavailable)) {
            lives.insert(put.version, Life { put, stored_by: NEVER, gone_by: NEVER, homes: &[], may_be_kept });
            states.extend((put.status == Status::Saved).then_some((put.span, Some(put.version))));
        }
        for sighting in &self.sightings {
            let Some(life) = lives.get_mut(&sighting.version) else { continue };
            states.push((sighting.span, Some(sighting.version)));
            if life.homes.is_empty() && sighting.homes.len() >= life.put.copies.into() {
                life.homes = &sighting.homes;
            }
        }
        for (span, version) in &states {
            if let Some(life) = version.and_then(|version| lives.get_mut(&version)) {
                life.stored_by = life.stored_by.min(span.end);
            }
        }
        let answered = self.removes.iter().filter(|(_, status)| *status != Status::Unavailable);
        states.extend(answered.map(|&(span, _)| (span, None)));
        states.sort_unstable_by_key(|(span, _)| span.begin);
        // A version is gone once anything else has been seen by a call that began after it was stored.
        let mut misses = self.misses.clone();
        misses.sort_unstable_by_key(|span| span.begin);
        for (&version, life) in &mut lives {
            if life.put.ttl_s > 0 {
                life.gone_by = life.stored_by.saturating_add(u64::from(life.put.ttl_s) * SECOND + EXPIRY_GRACE);
            }
            // So is one that has missed, unless a disk was damaged: a local cache may serve it until its record goes.
            if let Some(miss) = misses.get(misses.partition_point(|span| span.begin <= life.stored_by))
                && !losses.iter().any(|loss| loss.span.begin <= miss.end && loss.span.end >= life.put.span.begin)
            {
                life.gone_by = life.gone_by.min(miss.end);
            }
            for (span, state) in &states[states.partition_point(|(span, _)| span.begin <= life.stored_by)..] {
                if span.begin > life.gone_by {
                    break;
                } else if *state != Some(version) {
                    life.gone_by = life.gone_by.min(span.end);
                }
            }
        }
        lives
    }
}
