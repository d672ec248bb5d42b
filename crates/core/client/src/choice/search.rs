//! Learns how much of a prompt the groups hold, from a few of its keys.
//!
//! A group is sent a sample of the keys, and says how many leading ones it has. That bounds what it holds. Most of the sample
//! is the prompt's end, where a conversation's last turn stopped, so one round is usually exact for the group that matters.
//! Only a group that could be chosen is asked again, about the keys between its bounds.
//!
//! The [likely](Guess) groups are asked first, and the others only if those are slow or settle nothing. The search ends as soon as
//! its answers settle the choice. Otherwise it waits for a slow group about as long as the missing blocks would take to compute.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_protocol::{KeyDigest, RequestId, Time, limits::MAX_PROBED_KEYS, objects::Probed};

use super::{Chosen, Guess, Offer, Prompt, choose};
use crate::{
    Outcome,
    context::{Process, Step},
    group::Group,
    masters::{LEAST_PATIENCE, PROBE_PATIENCE},
    timing::{Terms, earliest},
};

/// So many of a long prompt's last keys are all in the first sample.
const DENSE_TAIL: usize = 40;
/// Half of what a load has to spare. An answer that only makes a count exact gets no more.
const SHORT_WAIT: Duration = Duration::from_millis(50);
/// What each missing block adds to that: 16 tokens, at about 3,000 a second.
const WAIT_PER_BLOCK: Duration = Duration::from_millis(5);

pub(crate) struct Search {
    terms: Terms,
    prompt: Prompt,
    guess: Guess,
    /// By position, those that have been sent.
    keys: BTreeMap<usize, KeyDigest>,
    /// None if there is only one group.
    inquiries: Vec<Inquiry>,
    first_answer: Option<Time>,
}

/// What is known of one group.
struct Inquiry {
    group: usize,
    /// Its `held` is the least that the group holds.
    offer: Option<Offer>,
    most: usize,
    /// The positions of the keys that it was last asked about, in order.
    sample: Vec<usize>,
    stage: Stage,
}

enum Stage {
    Unasked,
    /// With the probes that may still be answered, each at another master.
    Asking {
        since: Time,
        probes: Vec<RequestId>,
    },
    Answered,
    /// It is taken to hold no more than it has shown.
    LeftOut,
}

impl Inquiry {
    fn least(&self) -> usize {
        self.offer.map_or(0, |offer| offer.held)
    }

    fn is_inexact(&self) -> bool {
        matches!(self.stage, Stage::Answered) && self.least() < self.most
    }

    fn is_unheard(&self) -> bool {
        self.offer.is_none() && !matches!(self.stage, Stage::LeftOut)
    }

    fn ask(&mut self, now: Time, shared: usize) {
        (self.sample, self.stage) = (self.next_sample(shared), Stage::Asking { since: now, probes: Vec::new() });
    }

    fn next_sample(&self, shared: usize) -> Vec<usize> {
        let (from, to) = (self.least(), self.most);
        if self.offer.is_some() || to <= MAX_PROBED_KEYS {
            let count = (to - from).min(MAX_PROBED_KEYS);
            return (1..=count).map(|step| from + step * (to - from) / count - 1).collect();
        }
        let tail = to - DENSE_TAIL;
        // Each step from either end is four times the last.
        let steps = (0..).map(|power| 1 << (2 * power)).take_while(|&step| step <= tail).take(MAX_PROBED_KEYS / 6);
        // These two make the answer exact for a group that has only the shared prefix.
        let fork = [shared.saturating_sub(1), shared.min(to - 1)];
        let mut sample = Vec::from_iter(steps.flat_map(|step| [step - 1, tail - step]).chain(fork).chain(tail..to));
        sample.sort_unstable();
        sample.dedup();
        sample
    }
}

impl Search {
    pub fn new(terms: Terms, prompt: Prompt, process: &mut Process, groups: &[Group]) -> Self {
        let live = Vec::from_iter((0..groups.len()).filter(|&group| groups[group].is_live));
        let live = if live.len() > 1 { &live[..] } else { &[] };
        let is_slow = |group: usize| groups[group].masters.probes.is_slow(process.now);
        // A slow group is not counted on, but is asked with the others if the likely ones settle nothing.
        let quick = Vec::from_iter(live.iter().copied().filter(|&group| !is_slow(group)));
        let guess = process.choices.guess(process.now, &prompt, &quick);
        let inquiry = |&group: &usize| {
            let mut it = Inquiry { group, offer: None, most: prompt.length, sample: Vec::new(), stage: Stage::Unasked };
            if guess.likely.is_empty() || guess.likely.contains(&group) {
                it.ask(process.now, guess.shared);
            }
            it
        };
        let inquiries = live.iter().map(inquiry).collect();
        Self { terms, prompt, guess, keys: BTreeMap::new(), inquiries, first_answer: None }
    }

    /// Without an `answer`, the group's masters don't know probes.
    pub fn replied(&mut self, now: Time, groups: &[Group], (group, id): (usize, RequestId), answer: Option<Probed>) {
        let awaits_it = |it: &&mut Inquiry| matches!(&it.stage, Stage::Asking { probes, .. } if it.group == group && probes.contains(&id));
        let Some(inquiry) = self.inquiries.iter_mut().find(awaits_it) else { return };
        let Some(Probed { held: found, capacity, recent_writes }) = answer else {
            return inquiry.stage = Stage::LeftOut;
        };
        let (present, absent) = inquiry.sample.split_at(inquiry.sample.len().min(found.into()));
        let held = present.last().map_or(inquiry.least(), |last| last + 1);
        inquiry.most = absent.first().copied().unwrap_or(inquiry.most);
        let offer = Offer { group, held, capacity, recent_writes, preference: groups[group].preference(now) };
        (inquiry.offer, inquiry.stage) = (Some(offer), Stage::Answered);
        self.first_answer.get_or_insert(now);
    }

    pub fn advance(&mut self, process: &mut Process, groups: &mut [Group]) -> Step {
        loop {
            let (now, slow_at) = (process.now, self.send_due(process, groups));
            let settled = self.settled(now, groups);
            let late_at = self.leave_out_the_late(now, groups, settled);
            let (shared, is_whole) = (self.guess.shared, self.longest() == self.prompt.length);
            let is_asking = self.inquiries.iter().any(|it| matches!(it.stage, Stage::Asking { .. }));
            // These may hold the conversation, or show where the shared prefix ends.
            if !is_asking && !is_whole && self.ask(now, |it| it.is_inexact() && it.least() > shared) {
                continue;
            }
            let needs_more = settled.is_none() && (!is_asking || self.is_held_up(now, groups));
            if needs_more && self.ask(now, |it| matches!(it.stage, Stage::Unasked)) {
                continue;
            }
            if is_asking {
                return Step::Wait(earliest([slow_at, late_at]));
            }
            if !is_whole && self.ask_again_where_it_matters(now, settled) {
                continue;
            }
            if settled.is_none() && self.inquiries.iter().all(|it| it.least() <= shared || it.least() == it.most) {
                process.choices.learn(now, &self.prompt, &self.guess, &self.offers());
            }
            return Step::Done(settled.map_or_else(|| self.give_up(), |chosen| Outcome::Chosen(Some(chosen))));
        }
    }

    /// Sends the probes that are due, and says when the next may be.
    fn send_due(&mut self, process: &mut Process, groups: &mut [Group]) -> Option<Time> {
        let (now, mut next) = (process.now, None);
        for Inquiry { group, sample, stage, .. } in &mut self.inquiries {
            let Group { masters, is_live, refusal, .. } = &mut groups[*group];
            if !*is_live || refusal.is_some() {
                *stage = Stage::LeftOut;
            }
            let Stage::Asking { probes, .. } = stage else { continue };
            probes.retain(|&id| masters.probes.slow_at(id).is_some());
            if probes.iter().all(|&id| masters.probes.slow_at(id) <= Some(now)) {
                let key = |&at: &usize| *self.keys.entry(at).or_insert_with(|| (self.prompt.digest)(at));
                let keys = || sample.iter().map(key).collect();
                let id = masters.probe(now, self.terms.id, (keys, probes), &mut process.effects);
                probes.extend(id);
            }
            if self.first_answer.is_some() {
                masters.probes.overtaken(now, probes);
            }
            let slow_at = probes.last().and_then(|&id| masters.probes.slow_at(id));
            next = earliest([next, slow_at.filter(|&at| at > now)]);
        }
        next
    }

    /// Whether a group that has been asked has a slow master, or none.
    fn is_held_up(&self, now: Time, groups: &[Group]) -> bool {
        self.inquiries.iter().any(|it| match &it.stage {
            Stage::Asking { probes, .. } => {
                probes.first().and_then(|&id| groups[it.group].masters.probes.slow_at(id)) <= Some(now)
            }
            _ => false,
        })
    }

    fn offers(&self) -> Vec<Offer> {
        self.inquiries.iter().filter_map(|it| it.offer).collect()
    }

    /// The choice, if the groups that have yet to answer would hardly change it.
    fn settled(&self, now: Time, groups: &[Group]) -> Option<Chosen> {
        let counts = |it: &&Inquiry| it.is_unheard() && !groups[it.group].masters.probes.is_slow(now);
        let unheard = Vec::from_iter(self.inquiries.iter().filter(counts).map(|it| it.group));
        self.guess.settle(&self.prompt, &self.offers(), &unheard)
    }

    /// Says when the next group will be late. Until some group answers, there is nothing to choose from and none is.
    fn leave_out_the_late(&mut self, now: Time, groups: &[Group], settled: Option<Chosen>) -> Option<Time> {
        let (first_answer, mut next) = (self.first_answer?, None);
        let missing = self.prompt.length - self.longest();
        let worth = match settled {
            None => (SHORT_WAIT + WAIT_PER_BLOCK * missing.try_into().unwrap_or(u32::MAX)).min(PROBE_PATIENCE),
            // A second answer may show that what the first group has is only a prefix that all share.
            Some(_) if missing > 0 && self.offers().len() == 1 => LEAST_PATIENCE,
            Some(_) => Duration::ZERO,
        };
        for inquiry in &mut self.inquiries {
            let Stage::Asking { since, .. } = inquiry.stage else { continue };
            let since = since.max(first_answer);
            let worth = if inquiry.offer.is_some() { first_answer - self.terms.began + SHORT_WAIT } else { worth };
            let late_at = earliest([Some(since + worth), groups[inquiry.group].masters.probes.late_at(since)]);
            if late_at > Some(now) {
                next = earliest([next, late_at]);
            } else if settled.is_some() && inquiry.offer.is_none() {
                inquiry.stage = Stage::Unasked;
            } else {
                inquiry.stage = Stage::LeftOut;
            }
        }
        next
    }

    fn longest(&self) -> usize {
        self.inquiries.iter().map(Inquiry::least).max().unwrap_or(0)
    }

    /// Returns whether any group is wanted.
    fn ask(&mut self, now: Time, is_wanted: impl Fn(&Inquiry) -> bool) -> bool {
        let wanted = self.inquiries.iter_mut().filter(|it| is_wanted(it));
        wanted.map(|it| it.ask(now, self.guess.shared)).count() > 0
    }

    /// First the groups that may hold most, and then the one that would be the target if it held all that it may.
    /// Returns whether there is any.
    fn ask_again_where_it_matters(&mut self, now: Time, settled: Option<Chosen>) -> bool {
        let longest = self.longest();
        self.ask(now, |it| it.is_inexact() && it.most >= longest) || {
            let at_most = |it: &Inquiry| if it.is_inexact() { it.most } else { it.least() };
            let target = settled.unwrap_or_else(|| self.chosen(at_most)).target;
            self.ask(now, |it| it.is_inexact() && it.group == target)
        }
    }

    fn chosen(&self, held: impl Fn(&Inquiry) -> usize) -> Chosen {
        let offers = self.inquiries.iter().filter_map(|it| Some(Offer { held: held(it), ..it.offer? }));
        choose(&self.prompt, &Vec::from_iter(offers))
    }

    /// Chooses by what is known so far.
    pub fn give_up(&self) -> Outcome {
        let left_out = self.inquiries.iter().filter(|it| it.offer.is_none() && !matches!(it.stage, Stage::Unasked));
        metrics::counter!("kvkeep_client_groups_left_out_total").increment(left_out.count() as u64);
        Outcome::Chosen((!self.inquiries.is_empty()).then(|| self.chosen(Inquiry::least)))
    }
}
