//! Answers a request to start times to live again, once the log holds that.

use kvkeep_protocol::{
    Level, TenantId,
    objects::{Renew, Reply},
};

use crate::{
    context::{Caller, Context},
    primary::{barriers::Barriers, sweeps::Sweeps},
};

pub(super) struct Renewals {
    chooser: kvkeep_catalog::Renewals,
    in_log: Barriers<Caller>,
}

impl Renewals {
    pub fn new(hash_seed: u64) -> Self {
        Self { chooser: kvkeep_catalog::Renewals::new(hash_seed), in_log: Barriers::default() }
    }

    pub fn request(&mut self, cx: &mut Context, sweeps: &mut Sweeps, caller: Caller, tenant: TenantId, asked: &Renew) {
        if cx.catalog.level() < Level::ONE_HISTORY {
            return cx.out.reply(caller, Reply::Unsupported("renewals need `kvkeep upgrade finish`".into()));
        } else if cx.out.is_backed_up() {
            return cx.out.reply(caller, Reply::Overloaded);
        }
        if let Some(command) = self.chooser.choose(cx.catalog, cx.unix_s, tenant, asked) {
            sweeps.log_clock(cx);
            cx.out.propose(&command);
        } else if self.in_log.len() == 0 {
            return cx.out.reply(caller, Reply::Renewed);
        }
        self.in_log.push(cx, caller);
    }

    pub fn passed(&mut self, cx: &mut Context, token: u64) {
        self.in_log.passed(token).into_iter().for_each(|caller| cx.out.reply(caller, Reply::Renewed));
    }
}
