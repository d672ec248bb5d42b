//! Whom this master took over from, so that the status can say that a failover worked.

use kvkeep_protocol::{
    Address,
    admin::{MasterStatus, Problem, Role, Takeover},
};

#[derive(Default)]
pub(crate) struct Succession {
    /// The last other master that it saw lead.
    followed: Option<Address>,
    /// The same as of its latest promotion, with the cluster's time then.
    took_over: Option<(Address, u32)>,
}

impl Succession {
    pub fn follows(&mut self, primary: &Address) {
        self.followed = Some(primary.clone());
    }

    pub fn promoted(&mut self, unix_s: u32) {
        self.took_over = self.followed.take().map(|from| (from, unix_s));
    }

    /// For the primary.
    pub fn takeover(&self, unix_s: u32, masters: &[MasterStatus], problems: &[Problem]) -> Option<Takeover> {
        let (from, at) = self.took_over.clone()?;
        let standbys = masters.iter().filter(|master| master.role == Role::Standby).count();
        let has_successor = standbys >= 2 && problems.iter().all(|problem| problem.kind != "no_failover");
        Some(Takeover { from, seconds_ago: unix_s.saturating_sub(at), has_successor })
    }
}
