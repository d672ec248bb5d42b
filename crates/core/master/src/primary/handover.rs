//! A planned change of primary fails no put. A commit that is in flight when the primary changes can't be tried again,
//! so the primary first stops granting, and lets the puts under way finish.

use std::time::Duration;

use kvkeep_protocol::{Address, Time, admin::AdminReply};

use crate::context::{Caller, Context};

/// A stalled writer holds a handover, and other puts, up for no longer than this.
const WAIT_FOR_PUTS: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Handover {
    /// Asked for, and not yet begun.
    wanted: Option<(Option<Caller>, Option<Address>)>,
    pub no_grants_until: Time,
}

impl Handover {
    /// With no `caller`, it is the primary's own wish.
    pub fn prepare(&mut self, cx: &mut Context, caller: Option<Caller>, to: Option<Address>) {
        let answer = if self.wanted.is_some() {
            AdminReply::Refused("a handover is already under way".into())
        } else if to.as_ref() == Some(&cx.config.consensus.me) {
            AdminReply::Done
        } else {
            return *self = Self { wanted: Some((caller, to)), no_grants_until: cx.now + WAIT_FOR_PUTS };
        };
        caller.into_iter().zip([answer]).for_each(|(caller, answer)| cx.out.answer(caller, answer));
    }

    /// The handover that may begin now. Grants stay paused for as long as it can take.
    pub fn take_due(&mut self, cx: &Context, puts_under_way: usize) -> Option<(Option<Caller>, Option<Address>)> {
        let due = self.wanted.take_if(|_| puts_under_way == 0 || cx.now >= self.no_grants_until)?;
        self.no_grants_until = cx.now + 2 * cx.config.consensus.timings.election;
        Some(due)
    }

    pub fn caller(&self) -> Option<Caller> {
        self.wanted.as_ref().and_then(|&(caller, _)| caller)
    }
}
