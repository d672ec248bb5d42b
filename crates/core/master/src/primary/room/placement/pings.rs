//! A large put evicts many objects at once, so it first makes sure that the disk's node still answers.

use std::collections::BTreeMap;

use kvkeep_catalog::NamespaceNumber;
use kvkeep_namespace::Namespace;
use kvkeep_protocol::{Time, mount::NodeOrder};

use crate::{context::Context, primary::ROUND};

/// No other part of the primary uses this number.
const PING: u64 = 1 << 62;

#[derive(Default)]
pub(in crate::primary) struct Pings {
    sent: BTreeMap<NamespaceNumber, Time>,
    /// The time in a disk's lease would not do, since that is put forward when the primary stalls.
    answered: BTreeMap<NamespaceNumber, Time>,
}

impl Pings {
    /// Whether the node has been heard from `since` then. If not, it is pinged, once a round at most.
    pub(super) fn has_answered(
        &mut self,
        cx: &mut Context,
        number: NamespaceNumber,
        disk: &Namespace,
        since: Time,
    ) -> bool {
        let has_answered = self.answered.get(&number).is_some_and(|&at| at >= since);
        if let Some(link) = disk.link.filter(|_| !has_answered)
            && self.sent.get(&number).is_none_or(|&at| cx.now >= at + ROUND)
        {
            self.sent.insert(number, cx.now);
            cx.out.order(link, disk.id, NodeOrder::Ping(PING));
        }
        has_answered
    }

    /// For a pong or a heartbeat. Says whether a put may have been waiting for it.
    pub fn heard(&mut self, now: Time, disk: NamespaceNumber) -> bool {
        self.answered.insert(disk, now);
        self.sent.remove(&disk).is_some()
    }
}
