//! Requests whose answer is right only if this master still leads. They wait for one quorum check, which a whole batch
//! shares, and are answered from the catalog as it is after it.

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
};

use kvkeep_catalog::Name;
use kvkeep_consensus::{Consensus, ReadTicket};
use kvkeep_protocol::{ConnectionId, KeyDigest, ObjectId, TenantId, objects::Reply};

use super::{disks::mounts::MountRequest, room::parked::Reserving};
use crate::context::{Caller, Context};

/// Keys of waiting puts. A third of a second at the fleet's peak, and 64 MB or so.
const MAX_WAITING_KEYS: usize = 1 << 20;
/// What a request costs beside its keys.
const KEYS_PER_REQUEST: usize = 4;

pub(super) enum Read {
    /// Some key is held, so the answer may be that it exists.
    Reserve(Box<Reserving>),
    /// It may be of a reservation that is still waiting here.
    Abort(TenantId, Vec<(KeyDigest, ObjectId)>),
    Holder(Caller, Name),
    /// A deposed primary's refusal would stop a healthy node for good.
    Mount(Box<MountRequest>),
    Dump(Caller),
}

impl Read {
    fn weight(&self) -> usize {
        KEYS_PER_REQUEST
            + match self {
                Self::Reserve(asked) => asked.request.objects.len() * 4,
                Self::Abort(_, objects) => objects.len(),
                _ => 0,
            }
    }
}

/// The requests that share one quorum check.
#[derive(Default)]
pub(super) struct Waiting {
    pub reads: Vec<Read>,
    weight: usize,
}

#[derive(Default)]
pub(crate) struct Reads {
    unticketed: Waiting,
    ticketed: VecDeque<(ReadTicket, Waiting)>,
    ticketed_weight: usize,
}

impl Reads {
    /// Returns whether a check was asked for.
    pub fn request_confirmation(&mut self, consensus: &mut Consensus) -> bool {
        if self.unticketed.weight == 0 {
            return false;
        }
        let Ok(ticket) = consensus.read_barrier() else { return false };
        self.ticketed_weight += self.unticketed.weight;
        self.ticketed.push_back((ticket, mem::take(&mut self.unticketed)));
        true
    }

    pub(super) fn take_confirmed(&mut self, up_to: ReadTicket) -> Option<Waiting> {
        let (_, waiting) = self.ticketed.pop_front_if(|(ticket, _)| *ticket <= up_to)?;
        self.ticketed_weight -= waiting.weight;
        Some(waiting)
    }

    pub(super) fn operators(&self) -> impl Iterator<Item = Caller> {
        let all = self.ticketed.iter().flat_map(|(_, waiting)| &waiting.reads).chain(&self.unticketed.reads);
        all.filter_map(|read| if let Read::Dump(caller) = read { Some(*caller) } else { None })
    }

    /// Nothing is granted to a connection that has closed, since only its deadline would then free the key.
    pub(super) fn withdraw(&mut self, closed: &BTreeSet<ConnectionId>) {
        for waiting in self.ticketed.iter_mut().map(|(_, waiting)| waiting).chain([&mut self.unticketed]) {
            waiting
                .reads
                .retain(|read| !matches!(read, Read::Reserve(asked) if closed.contains(&asked.caller.connection)));
        }
    }

    /// Holds the request until the next quorum check has passed.
    pub(super) fn push(&mut self, cx: &mut Context, read: Read) {
        let is_full = self.ticketed_weight + self.unticketed.weight > MAX_WAITING_KEYS;
        match read {
            Read::Reserve(asked) if is_full => asked.turn_away(cx),
            Read::Holder(caller, _) if is_full => {
                cx.out.reply(caller, Reply::Overloaded);
            }
            Read::Abort(..) if is_full => {}
            _ => {
                self.unticketed.weight += read.weight();
                self.unticketed.reads.push(read);
            }
        }
    }
}
