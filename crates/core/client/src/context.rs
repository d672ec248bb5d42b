//! What every kind of call has in common.

use std::time::Duration;

use kvkeep_protocol::{NamespaceId, ObjectId, RequestId, Time, objects::Reply};

use crate::{
    CallError, CallId, Cause, Effect, Failure, JobId, Outcome, masters::Masters, matches::Matches, streams::Streams,
    timing::Hope,
};

/// The parts of the machine that calls share.
pub(crate) struct Context {
    pub now: Time,
    pub masters: Masters,
    pub streams: Streams,
    pub hope: Hope,
    pub matches: Matches,
    pub effects: Vec<Effect>,
    pub own_disk: Option<NamespaceId>,
    pub random: blake3::OutputReader,
}

impl Context {
    pub fn new_object(&mut self) -> ObjectId {
        let mut object = ObjectId::default();
        self.random.fill(&mut object.0);
        object
    }

    pub fn stop(&mut self, job: JobId) {
        self.streams.stop(job, &mut self.effects);
    }
}

/// A call's name and limits in time.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    pub id: CallId,
    pub began: Time,
    pub deadline: Time,
    /// Random, for choices that should differ between calls.
    pub salt: u64,
}

impl Terms {
    pub fn timeout(&self) -> Duration {
        self.deadline - self.began
    }

    /// Transfers run in this order. A millisecond for each megabyte ahead of one in its own call puts heads before
    /// tails, and lets a short call pass the tail of a long one without ever starving it.
    pub fn due(&self, bytes_ahead: u64) -> Time {
        self.began + Duration::from_nanos(bytes_ahead)
    }
}

pub(crate) enum Step {
    /// Advance again after the next event, or at this time.
    Wait(Option<Time>),
    Done(Outcome),
}

/// A call under way. Events only change its state, and `advance` then starts whatever that state calls for.
pub(crate) trait Task: Send {
    fn advance(&mut self, cx: &mut Context) -> Step;

    /// `resent` says that an earlier sending of this request may have taken effect.
    fn replied(&mut self, cx: &mut Context, id: RequestId, reply: Reply, resent: bool) -> Result<(), CallError>;

    fn transferred(&mut self, _: &mut Context, _: JobId, _buffer: usize, _: Result<(), Failure>) {}

    /// Stops all requests and transfers, and says how far the call got. Without a `cause`, the deadline has come.
    fn give_up(&mut self, cx: &mut Context, cause: Option<Cause>) -> Outcome;
}

pub(crate) fn unexpected_reply() -> CallError {
    CallError::Refused("the master's reply does not fit the request".into())
}
