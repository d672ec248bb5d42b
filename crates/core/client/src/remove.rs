//! Removal in two steps: learn which object the key holds, then remove that one. A resend can't remove a later put.
//!
//! A key may have a value in each group, so a removal goes to all of them, and is confirmed only when all have confirmed it.

use std::collections::BTreeMap;

use kvkeep_protocol::{
    KeyDigest, ObjectId, RequestId,
    objects::{Removed, Reply, Request},
    probe::{self, Guard},
};

use crate::{
    Answer, CallError, CallId, Cause, Outcome, Status,
    context::{Context, Process, Step, Task, unexpected_reply},
    group::Group,
};

const MAX_IN_FLIGHT: usize = 64;

pub(crate) struct Removal {
    /// By group, those that have not ended.
    parts: BTreeMap<usize, Remove>,
    /// What the others have said, taken together.
    answers: Vec<Answer>,
}

impl Removal {
    pub fn new(call: CallId, keys: Vec<KeyDigest>, groups: impl Iterator<Item = usize>) -> Self {
        let groups = groups.filter(|&group| group == 0 || !probe::broken(Guard::RemoveEverywhere));
        let parts = groups.map(|group| (group, Remove::new(call, keys.clone()))).collect();
        Self { parts, answers: vec![Status::Miss.into(); keys.len()] }
    }

    pub fn part(&mut self, group: usize) -> Option<&mut (dyn Task + 'static)> {
        Some(self.parts.get_mut(&group)?)
    }

    pub fn advance(&mut self, process: &mut Process, groups: &mut [Group]) -> Step {
        self.parts.retain(|&group, part| {
            let (is_live, cx) = (groups[group].is_live, &mut process.with(&mut groups[group]));
            if !is_live {
                // It can return only empty.
                part.give_up(cx, None);
                return false;
            }
            let Step::Done(outcome) = part.advance(cx) else { return true };
            add(&mut self.answers, outcome);
            false
        });
        if self.parts.is_empty() { Step::Done(self.give_up(process, groups, None)) } else { Step::Wait(None) }
    }

    pub fn give_up(&mut self, process: &mut Process, groups: &mut [Group], cause: Option<Cause>) -> Outcome {
        for (group, mut part) in std::mem::take(&mut self.parts) {
            let cause = cause.or(groups[group].is_disputed.then_some(Cause::Disputed));
            let outcome = part.give_up(&mut process.with(&mut groups[group]), cause);
            if group == 0 || !probe::broken(Guard::RemoveAwaitsAll) {
                add(&mut self.answers, outcome);
            }
        }
        Outcome::Answers(std::mem::take(&mut self.answers))
    }
}

/// `Unavailable` in one group outweighs `Removed` in another, which outweighs `Miss`.
fn add(answers: &mut [Answer], outcome: Outcome) {
    let Outcome::Answers(more) = outcome else { unreachable!("a remove ends with answers") };
    for (answer, next) in answers.iter_mut().zip(more) {
        if answer.status != Status::Unavailable && next.status != Status::Miss {
            *answer = next;
        }
    }
}

/// A removal's part in one group.
struct Remove {
    call: CallId,
    keys: Vec<KeyDigest>,
    /// One for each key that has been asked about.
    answers: Vec<Option<Answer>>,
    /// Each with whether it names an object.
    in_flight: BTreeMap<RequestId, (usize, bool)>,
}

impl Remove {
    fn new(call: CallId, keys: Vec<KeyDigest>) -> Self {
        Self { call, keys, answers: Vec::new(), in_flight: BTreeMap::new() }
    }

    fn ask(&mut self, cx: &mut Context, index: usize, object: Option<ObjectId>) {
        cx.chain_ends.forget(self.keys[index]);
        let request = Request::Remove { key: self.keys[index], object };
        self.in_flight.insert(cx.masters.ask(cx.now, self.call, request, cx.effects), (index, object.is_some()));
    }
}

impl Task for Remove {
    fn advance(&mut self, cx: &mut Context) -> Step {
        while self.answers.len() < self.keys.len() && self.in_flight.len() < MAX_IN_FLIGHT {
            self.ask(cx, self.answers.len(), None);
            self.answers.push(None);
        }
        if self.in_flight.is_empty() { Step::Done(self.give_up(cx, None)) } else { Step::Wait(None) }
    }

    fn replied(&mut self, cx: &mut Context, id: RequestId, reply: Reply, resent: bool) -> Result<(), CallError> {
        let (Some((index, names_object)), Reply::Removed(removed)) = (self.in_flight.remove(&id), reply) else {
            return Err(unexpected_reply());
        };
        match removed {
            // Either its own first sending removed the object, or someone else did.
            Removed::Holds(_) | Removed::Miss if resent && names_object => {
                self.answers[index] = Some(Cause::CommitLost.into());
            }
            Removed::Holds(object) => self.ask(cx, index, Some(object)),
            Removed::Done => self.answers[index] = Some(Status::Removed.into()),
            Removed::Miss => self.answers[index] = Some(Status::Miss.into()),
            Removed::Unwitnessed => self.answers[index] = Some(Cause::NoWitness.into()),
        }
        Ok(())
    }

    fn give_up(&mut self, cx: &mut Context, cause: Option<Cause>) -> Outcome {
        self.in_flight.keys().for_each(|id| _ = cx.masters.forget(*id));
        self.answers.resize(self.keys.len(), None);
        let unanswered = cause.unwrap_or(Cause::NoPrimary).into();
        Outcome::Answers(self.answers.iter().map(|answer| answer.unwrap_or(unanswered)).collect())
    }
}
