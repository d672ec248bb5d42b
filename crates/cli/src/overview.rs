//! Asks every group how it is, for `kvkeep status` and the page.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_net::{Admin, AdminError, Security};
use kvkeep_protocol::{Address, GroupList, admin::MAKE_A_NEW_CLUSTER};
use kvkeep_telemetry::{GroupView, Overview};

use crate::operator::explain;

/// It keeps its connections from one look to the next.
pub struct Observer {
    security: Security,
    admins: BTreeMap<usize, Admin>,
}

impl Observer {
    pub fn new(security: Security) -> Self {
        Self { security, admins: BTreeMap::new() }
    }

    /// Asks every group that is not retired, or `only` that one. It waits `timeout` for their primaries, all at once.
    pub fn look(&mut self, list: &GroupList, only: Option<usize>, timeout: Duration) -> anyhow::Result<Overview> {
        let lines = || list.lines().iter().enumerate().filter(|(group, _)| only.is_none_or(|it| it == *group));
        let asked = Vec::from_iter(lines().filter(|(_, line)| only.is_some() || !line.is_retired));
        self.admins.retain(|group, _| asked.iter().any(|(it, _)| it == group));
        for (group, line) in asked {
            if !self.admins.contains_key(&group) {
                let security = self.security.clone().with_groups(list);
                self.admins.insert(group, Admin::connect_to_group(&security, group, &line.addresses)?);
            }
        }
        let answers =
            kvkeep_cluster::in_parallel(&mut self.admins, |(&group, admin)| Ok((group, admin.status(timeout))))?;
        let (mut answers, mut views) = (BTreeMap::from_iter(answers), Vec::new());
        for (number, line) in lines().map(|(number, line)| (number, line.clone())) {
            views.push(match answers.remove(&number) {
                None => GroupView::unanswered(number, line, None),
                Some(Ok(status)) => {
                    let trouble = status.primary.is_none().then(|| why_no_primary(&status.waiting_for));
                    GroupView { number, line, status, trouble }
                }
                // What is wrong with one group must not hide the others.
                Some(Err(error)) if matches!(error, AdminError::Unreachable) || self.admins.len() > 1 => {
                    GroupView::unanswered(number, line, Some(error.to_string()))
                }
                Some(Err(error)) => return Err(explain(error)),
            });
        }
        Ok(Overview::new(list, views))
    }
}

fn why_no_primary(waiting_for: &[Address]) -> String {
    if waiting_for.is_empty() {
        return AdminError::NoPrimary.to_string();
    }
    let masters = waiting_for.iter().map(Address::as_str).collect::<Vec<_>>().join(", ");
    format!(
        "there is no primary: the group is waiting for {masters}. Start them. If one is gone for good, start an empty master \
         at its address. If most are, {MAKE_A_NEW_CLUSTER}"
    )
}
