//! What every kind of call has in common.

use std::ops::Range;

use kvkeep_protocol::{
    Address, ClusterId, NamespaceId, ObjectId, RackId, RequestId, Time,
    data::{Backlog, DataRequest, TransferId},
    objects::Reply,
};

use crate::{
    CallError, CallId, Cause, Effect, Failure, Job, Outcome, chain_ends::ChainEnds, choice::Memory, group::Group,
    masters::Masters, matches::Matches, peers::Peers, piece::Ranges, renewals::Renewals, tally::Tally, timing::Terms,
    transfers::Transfers,
};

pub(crate) type FillRandom = dyn FnMut(&mut [u8]) + Send;

/// What calls share, whichever groups they are in.
pub(crate) struct Process {
    pub now: Time,
    pub transfers: Transfers,
    pub peers: Peers,
    pub choices: Memory,
    pub ranges: Ranges,
    pub effects: Vec<Effect>,
    pub rack: RackId,
    pub has_local_cache: bool,
    pub renews_ttl: bool,
    /// Of all that this client has saved or found.
    pub largest_block: u64,
    pub fill_random: Box<FillRandom>,
    /// Grows with each removal that this client makes and each purge that it hears of. Clients begin at different numbers.
    pub removals: u64,
    /// Calls that another's progress has given something to do.
    pub to_wake: Vec<CallId>,
}

/// What a [`Task`] sees: the [`Process`], and one [`Group`]. So no load or save can span two groups.
pub(crate) struct Context<'a> {
    pub now: Time,
    pub transfers: &'a mut Transfers,
    pub peers: &'a mut Peers,
    pub ranges: &'a mut Ranges,
    pub effects: &'a mut Vec<Effect>,
    pub rack: RackId,
    pub has_local_cache: bool,
    pub largest_block: &'a mut u64,
    pub fill_random: &'a mut FillRandom,
    pub removals: u64,
    pub to_wake: &'a mut Vec<CallId>,

    pub cluster: Option<ClusterId>,
    pub masters: &'a mut Masters,
    pub matches: &'a mut Matches,
    pub chain_ends: &'a mut ChainEnds,
    pub tally: &'a mut Tally,
    /// If the client renews times to live.
    pub renewals: Option<&'a mut Renewals>,
    pub own_disk: Option<NamespaceId>,
    pub former_disk: Option<NamespaceId>,
}

impl Process {
    pub fn with<'a>(&'a mut self, group: &'a mut Group) -> Context<'a> {
        Context {
            now: self.now,
            transfers: &mut self.transfers,
            peers: &mut self.peers,
            ranges: &mut self.ranges,
            effects: &mut self.effects,
            rack: self.rack,
            has_local_cache: self.has_local_cache,
            largest_block: &mut self.largest_block,
            fill_random: &mut *self.fill_random,
            removals: self.removals,
            to_wake: &mut self.to_wake,
            cluster: group.cluster,
            masters: &mut group.masters,
            matches: &mut group.matches,
            chain_ends: &mut group.chain_ends,
            tally: &mut group.tally,
            renewals: self.renews_ttl.then_some(&mut group.renewals),
            own_disk: group.own_disk,
            former_disk: group.former_disk,
        }
    }
}

impl Context<'_> {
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
        self.transfers.begin(self.now, terms, job, self.effects)
    }

    pub fn stop(&mut self, id: TransferId) {
        self.transfers.stop(self.now, id, self.effects);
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

    /// A read that has waited at the client is about to begin.
    fn turn_came(&mut self, _: &mut Context, _: TransferId, _buffer: usize) {}

    fn queued(&mut self, _: &mut Context, _: TransferId, _buffer: usize, _: Backlog) {}

    fn referred(&mut self, _: &mut Context, _: TransferId, _buffer: usize, _peers: Vec<Address>) {}

    fn transferred(&mut self, _: &mut Context, _: TransferId, _buffer: usize, _: Result<(), Failure>) {}

    /// Stops all requests and transfers, and says how far the call got. Without a `cause`, the deadline has come.
    fn give_up(&mut self, cx: &mut Context, cause: Option<Cause>) -> Outcome;
}

pub(crate) fn unexpected_reply() -> CallError {
    CallError::Refused("the master's reply does not fit the request".into())
}
