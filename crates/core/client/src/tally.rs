//! Counts what calls got, for the next report to the primary.

use std::{collections::BTreeMap, mem, time::Duration};

use kvkeep_protocol::{
    Time,
    key_spaces::{KEY_SPACE_PERIOD, KeySpace, MAX_KEY_SPACES, Matches},
    objects::Request,
    outcomes::{Outcomes, REPORT_PERIOD},
};

use crate::{Answer, Cause, Origin, Status, slot::Slot, timing::Terms};

/// A proxy does not hear that a worker has gone. This is well within the time that the alert for a split fleet waits.
const PROXIED_FOR: Duration = Duration::from_secs(600);
/// How long a save that stored nothing keeps new prompts from its group, unless another succeeds there.
const FAILING_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Tally {
    failing_until: Time,
    unreported: Outcomes,
    report_at: Option<Time>,
    key_space: Option<KeySpace>,
    matches: Matches,
    /// Those of the workers for which this client is a proxy, each with when it was last counted.
    proxied: BTreeMap<KeySpace, (Matches, Time)>,
    name_at: Option<Time>,
}

impl Tally {
    /// Counts a lookup that loads nothing. What it finds is counted by the load that follows it.
    /// A key space counts only matches, since a load's own lookup finds the same blocks again.
    pub fn probed(&mut self, now: Time, slots: &[Slot], weight: u16, is_match: bool) {
        let count =
            |is_hit| slots.iter().filter(|slot| slot.is_hit() == is_hit).map(|slot| slot.buffers.len() as u64).sum();
        let (found, missed) = (count(true), count(false));
        if is_match && weight > 0 {
            self.matches = self.matches.plus(Matches { found, missed });
        }
        let unanswered: usize = slots.iter().filter(|slot| is_unanswered(slot)).map(|slot| slot.buffers.len()).sum();
        let [missed_blocks, unanswered_blocks] = [missed, unanswered as u64].map(|blocks| blocks * u64::from(weight));
        self.add(now, Outcomes { missed_blocks, unanswered_blocks, ..Outcomes::default() });
    }

    /// Counts a load. Only its first `asked` slots can be misses, since a probe has counted the rest.
    pub fn loaded(&mut self, now: Time, terms: &Terms, is_prefix: bool, asked: usize, slots: &[Slot]) {
        let due = terms.on_time_until(slots.iter().filter_map(Slot::bytes).sum());
        let mut outcomes = Outcomes::default();
        // A block of a prefix is of no use before those ahead of it have come.
        let mut head_arrived = terms.began;
        for slot in slots {
            let blocks = slot.buffers.len() as u64;
            let Some(answer) = slot.answer else { continue };
            match (slot.bytes(), slot.arrived.filter(|_| answer.is_hit())) {
                (Some(size), Some((arrived, origin))) => {
                    head_arrived = if is_prefix { head_arrived.max(arrived) } else { arrived };
                    outcomes.loaded_blocks += blocks;
                    outcomes.found_bytes += size;
                    outcomes.on_time_bytes += if head_arrived <= due { size } else { 0 };
                    match origin {
                        Origin::Local => outcomes.local_bytes += size,
                        Origin::Peer => outcomes.peer_bytes += size,
                        Origin::Node => outcomes.node_bytes += size,
                    }
                }
                // Its caller lost interest while it could still have come on time.
                _ if answer == Cause::Cancelled.into() && now <= due => {}
                (Some(size), None) => {
                    outcomes.failed_blocks += blocks;
                    outcomes.found_bytes += size;
                }
                (None, _) => {
                    let missed = blocks.min(asked.saturating_sub(slot.buffers.start) as u64);
                    outcomes.missed_blocks += missed;
                    outcomes.unanswered_blocks += if is_unanswered(slot) { missed } else { 0 };
                }
            }
        }
        self.add(now, outcomes);
    }

    /// It is reported with its load.
    pub fn read_from_afar(&mut self, bytes: u64) {
        self.unreported.far_bytes += bytes;
    }

    pub fn saved(&mut self, now: Time, answers: &[Answer]) {
        let mut outcomes = Outcomes::default();
        for answer in answers {
            match answer.status {
                Status::Declined => outcomes.declined_blocks += 1,
                Status::Unavailable => outcomes.unsaved_blocks += 1,
                Status::Saved => outcomes.saved_blocks += 1,
                _ => outcomes.existing_blocks += 1,
            }
        }
        if outcomes.saved_blocks + outcomes.existing_blocks > 0 {
            self.failing_until = now;
        } else if answers.first().is_some_and(|first| first.cause != Some(Cause::Cancelled)) {
            self.failing_until = now + FAILING_FOR;
        }
        self.add(now, outcomes);
    }

    pub fn is_failing_saves(&self, now: Time) -> bool {
        now < self.failing_until
    }

    fn add(&mut self, now: Time, outcomes: Outcomes) {
        self.unreported += outcomes;
        if self.unreported != Outcomes::default() {
            self.report_at.get_or_insert(now + REPORT_PERIOD);
        }
    }

    pub fn set_key_space(&mut self, now: Time, key_space: KeySpace) {
        if self.key_space.as_ref() != Some(&key_space) {
            (self.key_space, self.matches, self.name_at) = (Some(key_space), Matches::default(), Some(now));
        }
    }

    pub fn key_space(&self) -> Option<&KeySpace> {
        self.key_space.as_ref()
    }

    pub fn count_key_space(&mut self, now: Time, key_space: KeySpace, matches: Matches) {
        if self.proxied.len() < MAX_KEY_SPACES || self.proxied.contains_key(&key_space) {
            let entry = self.proxied.entry(key_space).or_default();
            *entry = (entry.0.plus(matches), now);
            self.name_at.get_or_insert(now);
        }
    }

    pub fn key_space_at(&self) -> Option<Time> {
        self.name_at
    }

    pub fn take_key_space(&mut self, now: Time) -> Option<Request> {
        *self.name_at.as_mut().filter(|at| **at <= now)? = now + KEY_SPACE_PERIOD;
        self.proxied.retain(|_, &mut (_, counted)| now < counted + PROXIED_FOR);
        let own = self.key_space.as_ref().map(|key_space| (key_space, &mut self.matches));
        let all = own.into_iter().chain(self.proxied.iter_mut().map(|(key_space, (matches, _))| (key_space, matches)));
        Some(Request::KeySpace(all.map(|(key_space, matches)| (key_space.clone(), mem::take(matches))).collect()))
    }

    pub fn report_at(&self) -> Option<Time> {
        self.report_at
    }

    pub fn take_report(&mut self) -> Option<Outcomes> {
        self.report_at.take().map(|_| mem::take(&mut self.unreported))
    }
}

/// Any other cause is that of a block before it, or of a disk that is offline, which the masters count themselves.
fn is_unanswered(slot: &Slot) -> bool {
    matches!(slot.answer.and_then(|answer| answer.cause), Some(Cause::NoPrimary | Cause::Disputed | Cause::NotReady))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proxy_names_a_few_key_spaces_and_only_while_they_are_used() {
        let (mut tally, start) = (Tally::default(), Time::default());
        let key_space = |id: usize| KeySpace { model: "model".into(), id: id.to_string() };
        let matches = Matches { found: 3, missed: 1 };
        (0..100).for_each(|id| tally.count_key_space(start, key_space(id), matches));
        assert!(matches!(tally.take_key_space(start), Some(Request::KeySpace(all)) if all.len() == MAX_KEY_SPACES));
        tally.count_key_space(start + KEY_SPACE_PERIOD, key_space(7), matches);
        assert_eq!(tally.take_key_space(start + PROXIED_FOR), Some(Request::KeySpace(vec![(key_space(7), matches)])));
    }
}
