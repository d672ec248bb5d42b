//! Removal in two steps: learn which object the key holds, then remove that one. A resend can't remove a later put.

use std::collections::BTreeMap;

use kvkeep_protocol::{
    KeyDigest, ObjectId, RequestId,
    objects::{Removed, Reply, Request},
};

use crate::{
    Answer, CallError, CallId, Cause, Outcome, Status,
    context::{Context, Step, Task, unexpected_reply},
};

const MAX_IN_FLIGHT: usize = 64;

pub(crate) struct Remove {
    call: CallId,
    keys: Vec<KeyDigest>,
    /// One for each key that has been asked about.
    answers: Vec<Option<Answer>>,
    /// Each with whether it names an object.
    in_flight: BTreeMap<RequestId, (usize, bool)>,
}

impl Remove {
    pub fn new(call: CallId, keys: Vec<KeyDigest>) -> Self {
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
