//! Learns how much of a prompt each group holds, from a few of its keys.
//!
//! Every group is sent a sample of the keys, and says how many leading ones it has. That bounds what it holds. Most of the sample
//! is the prompt's end, where a conversation's last turn stopped, so one round is usually exact for the group that matters.
//! Only a group that could be chosen is asked again, about the keys between its bounds.

use std::collections::BTreeMap;

use kvkeep_protocol::{KeyDigest, RequestId, Time, limits::MAX_PROBED_KEYS, objects::Probed};

use super::{Chosen, Offer, Prompt, choose};
use crate::{
    Outcome,
    context::{Process, Step},
    group::Group,
    masters::{LEAST_PATIENCE, PROBE_PATIENCE},
    timing::{Terms, earliest},
};

/// So many of a long prompt's last keys are all in the first sample.
const DENSE_TAIL: usize = 40;

pub(crate) struct Search {
    terms: Terms,
    prompt: Prompt,
    /// By position, those that have been sent.
    keys: BTreeMap<usize, KeyDigest>,
    /// None if there is only one group.
    inquiries: Vec<Inquiry>,
    first_answer: Option<Time>,
    /// When the groups were last asked again.
    asked_again: Option<Time>,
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
    /// With the probes that may still be answered, and whether a second master has had its chance.
    Asking {
        probes: Vec<RequestId>,
        is_hedged: bool,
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

    fn ask(&mut self) {
        (self.sample, self.stage) = (self.next_sample(), Stage::Asking { probes: Vec::new(), is_hedged: false });
    }

    fn next_sample(&self) -> Vec<usize> {
        let (from, to) = (self.least(), self.most);
        if self.offer.is_some() || to <= MAX_PROBED_KEYS {
            let count = (to - from).min(MAX_PROBED_KEYS);
            return (1..=count).map(|step| from + step * (to - from) / count - 1).collect();
        }
        let tail = to - DENSE_TAIL;
        // Each step from either end is four times the last.
        let steps = (0..).map(|power| 1 << (2 * power)).take_while(|&step| step <= tail).take(MAX_PROBED_KEYS / 6);
        let mut sample = Vec::from_iter(steps.flat_map(|step| [step - 1, tail - step]).chain(tail..to));
        sample.sort_unstable();
        sample.dedup();
        sample
    }
}

impl Search {
    pub fn new(terms: Terms, prompt: Prompt, groups: impl Iterator<Item = usize>) -> Self {
        let inquiries = groups.map(|group| Inquiry {
            group,
            offer: None,
            most: prompt.length,
            sample: Vec::new(),
            stage: Stage::Answered,
        });
        let mut inquiries = Some(Vec::from_iter(inquiries)).filter(|all| all.len() > 1).unwrap_or_default();
        inquiries.iter_mut().for_each(Inquiry::ask);
        Self { terms, prompt, keys: BTreeMap::new(), inquiries, first_answer: None, asked_again: None }
    }

    /// Without an `answer`, the group's masters don't know probes.
    pub fn replied(
        &mut self,
        now: Time,
        groups: &mut [Group],
        (group, id): (usize, RequestId),
        answer: Option<Probed>,
    ) {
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
        for other in &self.inquiries {
            if let Stage::Asking { probes, .. } = &other.stage {
                groups[other.group].masters.probe_overtaken(now, probes.last().copied());
            }
        }
    }

    pub fn advance(&mut self, process: &mut Process, groups: &mut [Group]) -> Step {
        loop {
            if let Some(until) = self.ask_and_await(process, groups) {
                return Step::Wait(until);
            }
            if !self.ask_again_where_it_matters() {
                return Step::Done(self.give_up());
            }
            self.asked_again = Some(process.now);
        }
    }

    /// Sends the probes that are due, and leaves out the groups that are late. If any other owes an answer, says until when to wait.
    fn ask_and_await(&mut self, process: &mut Process, groups: &mut [Group]) -> Option<Option<Time>> {
        let (now, round_ends, mut wait) = (process.now, self.round_ends(), None);
        for inquiry in &mut self.inquiries {
            let Group { masters, is_live, refusal, .. } = &mut groups[inquiry.group];
            let Stage::Asking { probes, is_hedged } = &mut inquiry.stage else { continue };
            probes.retain(|&id| masters.owed_probe(id).is_some());
            let mut hedge_at = probes.first().and_then(|&id| masters.owed_probe(id)?).filter(|_| !*is_hedged);
            let is_second = hedge_at.take_if(|at| *at <= now).is_some();
            if probes.is_empty() || is_second {
                let keys = inquiry
                    .sample
                    .iter()
                    .map(|&at| *self.keys.entry(at).or_insert_with(|| (self.prompt.digest)(at)))
                    .collect();
                let id = masters.probe(now, self.terms.id, keys, is_second, &mut process.effects);
                probes.extend(id);
                *is_hedged = is_second;
                if self.first_answer.is_some() && inquiry.offer.is_none() || is_second {
                    masters.probe_overtaken(now, id);
                }
            }
            // Until some group answers there is nothing to choose from.
            let until = round_ends.and(earliest([masters.probes_late_at(), round_ends]));
            if !*is_live || refusal.is_some() || until.is_some_and(|until| until <= now) {
                inquiry.stage = Stage::LeftOut;
            } else {
                wait = Some(earliest([wait.flatten(), until, hedge_at]));
            }
        }
        wait
    }

    /// After the first answer, another is worth a wait that depends on how much of the prompt is still missing.
    fn round_ends(&self) -> Option<Time> {
        let first = self.first_answer?;
        if let Some(asked) = self.asked_again {
            return Some(asked + (first - self.terms.began) + PROBE_PATIENCE);
        }
        let missing = (self.prompt.length - self.longest()) as f64 / self.prompt.length.max(1) as f64;
        Some(first + PROBE_PATIENCE.mul_f64((2.0 * missing).min(1.0)).max(LEAST_PATIENCE))
    }

    fn longest(&self) -> usize {
        self.inquiries.iter().map(Inquiry::least).max().unwrap_or(0)
    }

    /// First the groups that may hold most, and then the one that would be the target if it held all that it may.
    /// Returns whether there is any.
    fn ask_again_where_it_matters(&mut self) -> bool {
        let longest = self.longest();
        let may_lead = |it: &Inquiry| it.is_inexact() && it.most >= longest;
        let target = (!self.inquiries.iter().any(may_lead))
            .then(|| self.chosen(|it| if it.is_inexact() { it.most } else { it.least() }).target);
        let mut asks = false;
        for inquiry in
            self.inquiries.iter_mut().filter(|it| may_lead(it) || it.is_inexact() && target == Some(it.group))
        {
            inquiry.ask();
            asks = true;
        }
        asks
    }

    fn chosen(&self, held: impl Fn(&Inquiry) -> usize) -> Chosen {
        let offers = self.inquiries.iter().filter_map(|it| Some(Offer { held: held(it), ..it.offer? }));
        choose(&self.prompt, &Vec::from_iter(offers))
    }

    /// Chooses by what is known so far.
    pub fn give_up(&self) -> Outcome {
        let left_out = self.inquiries.iter().filter(|inquiry| inquiry.offer.is_none()).count();
        metrics::counter!("kvkeep_client_groups_left_out_total").increment(left_out as u64);
        Outcome::Chosen((!self.inquiries.is_empty()).then(|| self.chosen(Inquiry::least)))
    }
}
