//! A save with `keep`: first an ordinary [`Save`], and then a request that the blocks be kept, with those that lead to them.
//!
//! Invariant: a buffer's answer is `Saved` or `Exists` only if the primary has said that its key is kept.

use std::{collections::VecDeque, iter, time::Duration};

use kvkeep_protocol::{
    KeyDigest, RequestId, Time,
    data::TransferId,
    limits::{MAX_BATCH, MAX_KEEP_LEAD, MAX_LEADING},
    objects::{Keep, Kept, NoRoom, Reply, Request},
    probe::{self, Guard},
};

use crate::{
    Answer, CallError, Cause, Failure, Outcome, PutOptions, Status,
    context::{Context, Step, Task, unexpected_reply},
    save::{Chain, Save, whole_seconds},
    timing::{Backoff, Terms, earliest, millis},
};

/// The save leaves this part of the call's time, up to [`MOST_FOR_KEEPING`], so that what it has stored can still be kept.
const PART_FOR_KEEPING: u32 = 8;
const MOST_FOR_KEEPING: Duration = Duration::from_secs(1);

pub(crate) struct KeptSave {
    terms: Terms,
    lifetime: Duration,
    /// Until it has ended, with its deadline.
    save: Option<(Save, Time)>,
    /// The save's, one for each buffer.
    answers: Vec<Answer>,
    /// The last are those of the buffers.
    keys: Vec<KeyDigest>,
    is_prefix: bool,
    /// One for each key, once the primary has spoken of it.
    verdicts: Vec<Option<Kept>>,
    /// The positions of the keys that are still to be decided, in order.
    open: VecDeque<usize>,
    /// The request for so many of the first of those.
    asked: Option<(RequestId, usize)>,
    backoff: Backoff,
}

fn is_stored(answer: &Answer) -> bool {
    matches!(answer.status, Status::Saved | Status::Exists)
}

impl KeptSave {
    pub fn new(terms: Terms, chain: Chain, options: PutOptions, lifetime: Duration) -> Self {
        let deadline = terms.began + (terms.timeout() - MOST_FOR_KEEPING.min(terms.timeout() / PART_FOR_KEEPING));
        Self {
            terms,
            lifetime,
            answers: Vec::new(),
            keys: chain.keys.clone(),
            is_prefix: chain.is_prefix,
            verdicts: vec![None; chain.keys.len()],
            open: VecDeque::new(),
            asked: None,
            backoff: Backoff::default(),
            save: Some((Save::new(Terms { deadline, ..terms }, chain, options, Some(lifetime)), deadline)),
        }
    }

    fn first_buffer(&self) -> usize {
        self.keys.len() - self.answers.len()
    }

    fn saved(&mut self, outcome: Outcome) {
        let Outcome::Answers(answers) = outcome else { unreachable!("a save ends with answers") };
        (self.save, self.answers) = (None, answers);
        let stored = (self.first_buffer()..).zip(&self.answers).filter(|(_, it)| is_stored(it)).map(|(at, _)| at);
        self.open = match self.is_prefix && !probe::broken(Guard::KeepCoversChain) {
            true => (0..stored.last().map_or(self.first_buffer(), |last| last + 1)).collect(),
            false => stored.collect(),
        };
    }

    fn ask(&mut self, cx: &mut Context) {
        let count = self.open.len().min(if self.is_prefix { MAX_LEADING } else { MAX_BATCH });
        // A head must not end before a tail that is asked for later.
        let has_tail = self.is_prefix && count < self.open.len();
        let lead = if has_tail { MAX_KEEP_LEAD.min(self.terms.deadline - cx.now) } else { Duration::ZERO };
        let keep = Keep {
            keys: self.open.iter().take(count).map(|&at| self.keys[at]).collect(),
            prefix: self.is_prefix,
            seconds: whole_seconds(self.lifetime + lead),
            least_life_ms: millis(self.lifetime.saturating_sub(cx.now - self.terms.began)),
        };
        self.asked = Some((cx.masters.ask_first(cx.now, self.terms.id, Request::Keep(keep), cx.effects), count));
    }

    fn decided(&mut self, asked: usize, stretches: &[(Kept, u32)]) -> Result<(), CallError> {
        let answered: usize = stretches.iter().map(|&(_, count)| count as usize).sum();
        let cut = stretches.iter().find(|(verdict, _)| self.is_prefix && *verdict != Kept::Yes).map(|it| it.0);
        if answered > asked || answered < asked && cut.is_none() {
            return Err(unexpected_reply());
        }
        // All that follow a block of a prefix share its fate.
        let each = stretches.iter().flat_map(|&(verdict, count)| iter::repeat_n(verdict, count as usize));
        let each = each.take_while(|&verdict| Some(verdict) != cut).chain(cut.into_iter().cycle());
        self.open.iter().zip(each).for_each(|(&at, verdict)| self.verdicts[at] = Some(verdict));
        self.open.retain(|&at| self.verdicts[at].is_none_or(|verdict| verdict == Kept::Later));
        Ok(())
    }

    fn outcome(&self, cause: Option<Cause>) -> Outcome {
        let answer = |(answer, verdict): (&Answer, &Option<Kept>)| match *verdict {
            _ if answer.status == Status::Declined => Cause::NotWritten.into(),
            _ if answer.cause == Some(Cause::NoRoom(NoRoom::Pinned)) => Answer { status: Status::Declined, ..*answer },
            _ if !is_stored(answer) => *answer,
            Some(Kept::Yes) => *answer,
            Some(Kept::No(why)) => Cause::NotKept(why).into(),
            Some(Kept::Later) => cause.unwrap_or(Cause::NotReady).into(),
            None => cause.unwrap_or(Cause::NoPrimary).into(),
        };
        Outcome::Answers(self.answers.iter().zip(&self.verdicts[self.first_buffer()..]).map(answer).collect())
    }
}

impl Task for KeptSave {
    fn advance(&mut self, cx: &mut Context) -> Step {
        if let Some((save, deadline)) = &mut self.save {
            match if cx.now < *deadline { save.advance(cx) } else { Step::Done(save.give_up(cx, None)) } {
                Step::Wait(until) => return Step::Wait(earliest([until, Some(*deadline)])),
                Step::Done(outcome) => self.saved(outcome),
            }
        }
        if self.open.is_empty() {
            return Step::Done(self.outcome(None));
        }
        let retry_at = self.backoff.pending(cx.now);
        let awaits_renewal = cx.renewals.as_ref().is_some_and(|renewals| renewals.holds_up(self.terms.id));
        if self.asked.is_none() && retry_at.is_none() && !awaits_renewal {
            self.ask(cx);
        }
        Step::Wait(retry_at)
    }

    fn replied(&mut self, cx: &mut Context, id: RequestId, reply: Reply, resent: bool) -> Result<(), CallError> {
        if let Some((save, _)) = &mut self.save {
            return save.replied(cx, id, reply, resent);
        }
        let (Some((_, asked)), Reply::Kept(stretches)) = (self.asked.take(), reply) else {
            return Err(unexpected_reply());
        };
        if stretches.iter().any(|(verdict, _)| *verdict == Kept::Later) {
            self.backoff.wait(cx.now);
        }
        self.decided(asked, &stretches)
    }

    fn planned(&mut self, stored: &[u64]) {
        self.save.iter_mut().for_each(|(save, _)| save.planned(stored));
    }

    fn transferred(&mut self, cx: &mut Context, job: TransferId, index: usize, result: Result<(), Failure>) {
        if let Some((save, _)) = &mut self.save {
            save.transferred(cx, job, index, result);
        }
    }

    fn give_up(&mut self, cx: &mut Context, cause: Option<Cause>) -> Outcome {
        if let Some((mut save, _)) = self.save.take() {
            self.saved(save.give_up(cx, cause));
        }
        self.asked.take().into_iter().for_each(|(id, _)| _ = cx.masters.forget(id));
        self.outcome(cause)
    }
}
