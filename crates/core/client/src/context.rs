//! What every kind of call has in common.

use std::ops::Range;

use kvkeep_protocol::{
    Address, ClusterId, NamespaceId, ObjectId, RackId, RequestId, Time,
    data::{Backlog, DataRequest, TransferId},
    objects::Reply,
};

use crate::{
    CallError, Cause, Effect, Failure, Job, Outcome, masters::Masters, matches::Matches, peers::Peers, tally::Tally,
    timing::Terms, transfers::Transfers,
};

pub(crate) type FillRandom = dyn FnMut(&mut [u8]) + Send;

/// The parts of the machine that calls share.
pub(crate) struct Context {
    pub now: Time,
    /// The last that a master has named.
    pub cluster: Option<ClusterId>,
    pub masters: Masters,
    pub transfers: Transfers,
    pub peers: Peers,
    pub matches: Matches,
    pub tally: Tally,
    pub effects: Vec<Effect>,
    pub own_disk: Option<NamespaceId>,
    pub former_disk: Option<NamespaceId>,
    pub rack: RackId,
    pub has_local_cache: bool,
    /// Of all that this client has saved or found.
    pub largest_block: u64,
    pub fill_random: Box<FillRandom>,
}

impl Context {
    pub fn new_object(&mut self) -> ObjectId {
        let mut object = ObjectId::default();
        (self.fill_random)(&mut object.0);
        object
    }

    pub fn begin(
        &mut self,
        terms: &Terms,
        buffer: (usize, u64),
        node: Option<Address>,
        request: DataRequest,
    ) -> TransferId {
        let job = self.transfers.job(terms, buffer, node, request);
        self.begin_job(terms, job)
    }

    pub fn begin_job(&mut self, terms: &Terms, job: Job) -> TransferId {
        self.transfers.begin(self.now, terms, job, &mut self.effects)
    }

    pub fn stop(&mut self, id: TransferId) {
        self.transfers.stop(self.now, id, &mut self.effects);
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

    fn planned(&mut self, _stored: &[u64]) {}

    fn tried_local_cache(&mut self, _: &mut Context, _buffers: Range<usize>, _loaded: bool) {}

    fn local_cache_is_slow(&mut self, _buffers: Range<usize>) {}

    /// These are the first buffers of a read that is under way, and are whole.
    fn progressed(&mut self, _: &mut Context, _buffers: Range<usize>) {}

    fn queued(&mut self, _: &mut Context, _: TransferId, _buffer: usize, _: Backlog) {}

    fn referred(&mut self, _: &mut Context, _buffer: usize, _peers: Vec<Address>) {}

    fn transferred(&mut self, _: &mut Context, _: TransferId, _buffer: usize, _: Result<(), Failure>) {}

    /// Stops all requests and transfers, and says how far the call got. Without a `cause`, the deadline has come.
    fn give_up(&mut self, cx: &mut Context, cause: Option<Cause>) -> Outcome;
}

pub(crate) fn unexpected_reply() -> CallError {
    CallError::Refused("the master's reply does not fit the request".into())
}
