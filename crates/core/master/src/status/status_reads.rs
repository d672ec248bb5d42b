//! A status names its own master as the primary only if a majority has said so since the request came.
//!
//! One that was frozen through a failover would otherwise answer from its old view. No status waits for long, since an
//! operator needs it most in an outage.

use std::{collections::VecDeque, time::Duration};

use kvkeep_consensus::ReadTicket;
use kvkeep_protocol::{Time, admin::AdminReply};

use crate::{Master, context::Caller, role::Role};

/// A command gives each master a second.
const LONGEST_WAIT: Duration = Duration::from_millis(800);

#[derive(Default)]
pub(crate) struct StatusReads {
    /// Each with the time at which it is answered all the same.
    waiting: VecDeque<(Caller, ReadTicket, Time)>,
    pub confirmed: ReadTicket,
}

impl Master {
    pub(crate) fn read_status(&mut self, now: Time, caller: Caller) {
        match self.consensus.read_barrier() {
            Ok(ticket) => self.status_reads.waiting.push_back((caller, ticket, now + LONGEST_WAIT)),
            Err(_) => self.answer_status(caller, false),
        }
    }

    pub(crate) fn answer_due_statuses(&mut self, now: Time) {
        let (confirmed, leads) = (self.status_reads.confirmed, matches!(self.role, Role::Primary(_)));
        let is_due = |&mut (_, ticket, until): &mut _| ticket <= confirmed || until <= now || !leads;
        while let Some((caller, ticket, _)) = self.status_reads.waiting.pop_front_if(is_due) {
            self.answer_status(caller, ticket <= confirmed);
        }
    }

    fn answer_status(&mut self, caller: Caller, is_confirmed: bool) {
        let mut status = self.status();
        status.primary.take_if(|primary| !is_confirmed && *primary == self.config.consensus.me);
        self.out.answer(caller, AdminReply::Status(Box::new(status)));
    }
}
