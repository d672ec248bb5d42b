//! What the primary can see and do while it handles one event.

use std::{collections::VecDeque, mem, time::Duration};

use kvkeep_catalog::{Catalog, Cause, Command};
use kvkeep_consensus::{Consensus, LogIndex, Refused};
use kvkeep_protocol::{
    ConnectionId, NamespaceId, RequestId, Time,
    admin::{AdminReply, Totals},
    control::FromMaster,
    mount::NodeOrder,
    objects::Reply,
};
use rand::{SeedableRng, rngs::SmallRng};

use crate::{
    Config, Effect,
    job::{Job, JobId, Work},
    log::clock::Reading,
    ranking::Ranking,
};

/// Commands share an entry until it is this long.
const ENTRY_BYTES: usize = 256 << 10;
/// With this many entries that the log hasn't taken, new puts are turned away.
const BACKED_UP_ENTRIES: usize = 16;
/// They are also turned away while as many have waited this long to commit. Otherwise a slow disk would build a queue
/// in which every put outlives its deadline.
const BACKED_UP_AFTER: Duration = Duration::from_millis(500);

/// The catalog is read-only here: the primary changes it only by proposing.
pub(crate) struct Context<'a> {
    pub now: Time,
    /// See [`Clock`](crate::log::clock::Clock).
    pub unix_s: u32,
    pub time: Reading,
    pub config: &'a Config,
    pub catalog: &'a Catalog,
    pub ranking: &'a mut Ranking,
    pub out: &'a mut Outbox,
}

/// Where a reply goes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Caller {
    pub connection: ConnectionId,
    pub request: RequestId,
}

pub(crate) struct Outbox {
    pub effects: Vec<Effect>,
    pub totals: Totals,
    pub dropped_as_primary: (u64, u64, u64),
    pub rng: SmallRng,
    /// Operators who are owed an image of the catalog, as it is now or later.
    pub dumps_due: VecDeque<Caller>,
    /// In the order that they must enter the log.
    entries: VecDeque<Vec<u8>>,
    /// The log keeps an entry of the exact size, and this room is used again.
    spare_entry: Vec<u8>,
    /// Entries that are in the log and not yet applied, with when each went in.
    proposed: VecDeque<(LogIndex, Time)>,
    is_log_late: bool,
    last_job: JobId,
}

impl Outbox {
    pub fn new(seed: [u8; 32]) -> Self {
        let rng = SmallRng::from_seed(seed);
        Self {
            dropped_as_primary: (0, 0, 0),
            effects: Vec::new(),
            totals: Totals::default(),
            rng,
            dumps_due: VecDeque::new(),
            entries: VecDeque::new(),
            spare_entry: Vec::new(),
            proposed: VecDeque::new(),
            is_log_late: false,
            last_job: JobId(0),
        }
    }

    pub fn send(&mut self, connection: ConnectionId, message: FromMaster) {
        self.effects.push(Effect::Send(connection, message));
    }

    pub fn reply(&mut self, caller: Caller, reply: Reply) {
        self.send(caller.connection, FromMaster::Reply(caller.request, reply));
    }

    pub fn answer(&mut self, caller: Caller, reply: AdminReply) {
        self.send(caller.connection, FromMaster::Admin(caller.request, reply));
    }

    pub fn order(&mut self, connection: ConnectionId, namespace: NamespaceId, order: NodeOrder) {
        self.send(connection, FromMaster::Node(namespace, order));
    }

    /// Evictions are counted in blocks.
    pub fn count_drop(&mut self, cause: Cause, blocks: u64, is_primary: bool) {
        let (lost, corrupt) = (u64::from(matches!(cause, Cause::Lost(_))), u64::from(cause == Cause::Corrupt));
        self.totals.lost += lost;
        self.totals.corrupt += corrupt;
        if is_primary {
            let (sums, evicted) = (self.dropped_as_primary, if cause == Cause::Evicted { blocks } else { 0 });
            self.dropped_as_primary = (sums.0 + evicted, sums.1 + lost, sums.2 + corrupt);
        }
    }

    pub fn run(&mut self, work: Work) -> JobId {
        self.last_job.0 += 1;
        self.effects.push(Effect::Run(Box::new(Job { id: self.last_job, work })));
        self.last_job
    }

    pub fn propose(&mut self, command: &Command) {
        command.append_to(self.open_entry());
    }

    /// The entry that takes the next command.
    pub fn open_entry(&mut self) -> &mut Vec<u8> {
        if self.entries.back().is_none_or(|entry| entry.len() >= ENTRY_BYTES) {
            self.entries.push_back(mem::take(&mut self.spare_entry));
        }
        self.entries.back_mut().expect("an entry was just opened")
    }

    pub fn is_backed_up(&self) -> bool {
        self.entries.len() >= BACKED_UP_ENTRIES || self.is_log_late
    }

    /// Hands the log as many entries as it will take. Returns whether it took any.
    pub fn propose_entries(&mut self, now: Time, consensus: &mut Consensus) -> bool {
        while self.proposed.pop_front_if(|(index, _)| *index <= consensus.applied()).is_some() {}
        self.is_log_late =
            self.proposed.get(BACKED_UP_ENTRIES).is_some_and(|&(_, since)| now - since > BACKED_UP_AFTER);
        let waiting = self.entries.len();
        while let Some(entry) = self.entries.front() {
            match consensus.propose(entry.clone()) {
                Ok(index) => self.proposed.push_back((index, now)),
                // Skipping an entry would leave its waiters and ranges stuck. A `Deposed` discards them all instead.
                Err(Refused::Busy(_) | Refused::NotPrimary) => break,
                Err(Refused::Invalid(reason)) => panic!("built an entry that the log refuses: {reason}"),
            }
            self.spare_entry = self.entries.pop_front().expect("it was just read");
            self.spare_entry.clear();
        }
        self.entries.len() < waiting
    }

    pub fn discard_entries(&mut self) {
        self.entries.clear();
        self.proposed.clear();
    }
}
