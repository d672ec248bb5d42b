//! What the machine asks of its driver, and how a transfer can end.

use std::{ops::Range, time::Duration};

use kvkeep_protocol::{
    Address, Blocks, ClusterId, ConnectionId, ExtentGeneration,
    control::ToMaster,
    data::{Begin, HolderNews, Refusal, TransferId},
};

use crate::{CallError, Cause, Outcome, Waits};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// To be carried out in order.
#[derive(Debug)]
pub enum Effect {
    Send(ConnectionId, ToMaster),
    /// Work out the [`Encoding`](crate::chunks::Encoding) of each of this put's buffers, for
    /// [`Machine::planned`](crate::Machine::planned).
    Plan(CallId),
    /// Load these blocks from the local cache, each range into the call's buffers from the given one on. Answer for them, in any
    /// pieces, with [`Machine::tried_local_cache`](crate::Machine::tried_local_cache). It may wait for another worker's fetch.
    /// A load that will end before its deadline also gives the time that it has left, and may be told that the cache
    /// [is slow](crate::Machine::local_cache_is_slow). A read may then fill the same buffers at the same time.
    TryLocalCache(CallId, Vec<(usize, Blocks)>, Option<Duration>),
    /// From here on the local cache must not touch these buffers, and others must not wait for their blocks to be fetched.
    LeaveLocalCache(CallId, Range<usize>),
    /// The tenant has been purged in this cluster. Empty the local cache, if there is one and that has not been done for this purge.
    PurgeLocalCache(Option<ClusterId>, ExtentGeneration),
    Start(Job),
    /// From here on the transfer must not touch its buffer. Its end need not be reported.
    Stop(TransferId),
    /// Open a session to this node, unless one is open or opening, and send a ping on it.
    Ping(Address),
    /// Open a session to this node, unless one is open or opening, and send this on it.
    Tell(Address, HolderNews),
    /// This many lanes of the node's session should now carry large objects.
    Width(Address, usize),
    /// Close this node's session, without reporting that.
    Disconnect(Address),
    /// Where a load's time went. Its `Done` follows.
    Waited(CallId, Waits),
    /// Every transfer of the call has ended or been stopped.
    Done(CallId, Result<Outcome, CallError>),
}

/// What has come from a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sign {
    /// A session has opened, or some bytes have come.
    Bytes,
    /// In this tick the node said that it is alive, but sent no chunk and got nothing from this client.
    Idle,
    /// In this tick it sent a chunk, or said that bytes are reaching it.
    Progress,
    /// The answer to a ping, which shows that large packets pass both ways.
    Pong,
}

/// One copy of one object, to read or write.
#[derive(Clone, Debug)]
pub struct Job {
    pub call: CallId,
    /// The call's buffer for the first block. The others follow it.
    pub buffer: usize,
    /// A node or a peer. `None` for a read of the disk that this client lends, which needs no session.
    pub node: Option<Address>,
    pub begin: Begin,
    /// Other workers have had these blocks lately and evicted them, so the local cache should keep them for the next reader.
    pub is_reused: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The node refused, or a chunk failed the client's own check ([`Refusal::Corrupt`]).
    Refused(Refusal),
    /// The session could not be opened, broke or fell silent. A new one may work.
    Broken,
    /// The node is silent on a new session too.
    Silent,
    /// The caller changed the body of a put while it was under way.
    Changed,
}

impl From<Failure> for Cause {
    fn from(failure: Failure) -> Cause {
        match failure {
            Failure::Refused(refusal) => Cause::Node(refusal),
            Failure::Broken | Failure::Silent => Cause::Unreachable,
            Failure::Changed => Cause::Changed,
        }
    }
}
