//! What an operator's commands share: the flags, and the ways to ask the masters.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{bail, ensure};
use kvkeep_net::{Admin, AdminError, ConnectArgs, Security};
use kvkeep_protocol::{
    GroupList, MasterList,
    admin::{AdminRequest, ClusterStatus},
};
use kvkeep_units::parse_duration;

use crate::{
    exit::Failure,
    groups::{Groups, Member},
};

const ASK_AGAIN: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct OperatorArgs {
    #[command(flatten)]
    pub connect: ConnectArgs,
    /// How long to wait for a primary, and for each of its answers
    #[arg(long, default_value = "10s", value_parser = parse_timeout)]
    pub timeout: Duration,
    /// Only this group: the number of its line in the cluster file, from 0
    #[arg(long, value_name = "NUMBER")]
    pub group: Option<usize>,
}

/// A bare number is seconds, as in the Python client.
pub fn parse_timeout(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    let timeout = seconds.map_or_else(|| parse_duration(text), Ok)?;
    let sensible = !timeout.is_zero() && timeout <= Duration::from_secs(24 * 3600);
    if sensible { Ok(timeout) } else { Err("a timeout is above zero and at most a day".into()) }
}

impl OperatorArgs {
    pub fn reach(&self) -> Reach {
        Reach { security: self.connect.security.security(), timeout: self.timeout }
    }

    /// For a command about one group, which must be named if there are several.
    pub fn open(&self) -> anyhow::Result<Operator> {
        let list = self.connect.groups()?;
        self.reach().open(&list, self.one_of(&list)?)
    }

    pub fn one_of(&self, list: &GroupList) -> anyhow::Result<usize> {
        let in_use = list.lines().iter().filter(|line| !line.is_retired).count();
        ensure!(self.group.is_some() || in_use == 1, "the cache has {in_use} groups: choose one with --group");
        check_group(list, self.group.unwrap_or(0))
    }

    /// For a command about a disk or a master, which is found in whichever group has it.
    pub fn open_for(&self, what: &str, is_its: impl Fn(&ClusterStatus) -> bool) -> anyhow::Result<Member> {
        self.ask(|line| !line.is_retired)?.find(what, is_its)
    }

    /// For a command about every group, unless one is named.
    pub fn open_each(&self) -> anyhow::Result<Groups> {
        let mut groups = self.ask(MasterList::is_live)?;
        groups.require_answers()?;
        if self.group.is_none() {
            groups.require_agreement()?;
        }
        Ok(groups)
    }

    /// For a command that would be wrong if it left a group out.
    pub fn open_whole(&self) -> anyhow::Result<Groups> {
        ensure!(self.group.is_none(), "this command is about all groups together, so it takes no --group");
        self.open_each()
    }

    fn ask(&self, is_wanted: impl Fn(&MasterList) -> bool) -> anyhow::Result<Groups> {
        let list = self.connect.groups()?;
        let named = self.group.map(|group| check_group(&list, group)).transpose()?;
        let is_only = list.lines().len() == 1;
        Groups::ask(&self.reach(), list, |group, line| named.map_or(is_only || is_wanted(line), |it| it == group))
    }
}

pub fn check_group(list: &GroupList, group: usize) -> anyhow::Result<usize> {
    ensure!(group < list.lines().len(), "--masters has no line for group {group}; the first is 0");
    Ok(group)
}

/// How to reach any group.
#[derive(Clone)]
pub struct Reach {
    pub security: Security,
    pub timeout: Duration,
}

impl Reach {
    pub fn open(&self, list: &GroupList, group: usize) -> anyhow::Result<Operator> {
        let admin =
            Admin::connect_to_group(&self.security.clone().with_groups(list), group, &list.line(group).addresses)?;
        Ok(Operator { admin, timeout: self.timeout, group, is_one_of_several: list.lines().len() > 1 })
    }
}

pub struct Operator {
    pub admin: Admin,
    pub timeout: Duration,
    pub group: usize,
    pub is_one_of_several: bool,
}

impl Operator {
    /// The primary's view.
    pub fn status(&mut self) -> anyhow::Result<ClusterStatus> {
        match self.admin.status(self.timeout) {
            Ok(status) if status.primary.is_some() => Ok(status),
            Ok(_) => Err(self.explain(AdminError::NoPrimary)),
            Err(error) => Err(self.explain(error)),
        }
    }

    pub fn request(&mut self, request: AdminRequest) -> anyhow::Result<()> {
        self.admin.request(request, self.timeout).map(drop).map_err(|error| self.explain(error))
    }

    /// Says which group the error is from, if there are several.
    pub fn explain(&self, error: AdminError) -> anyhow::Error {
        if self.is_one_of_several { explain(error).context(format!("in group {}", self.group)) } else { explain(error) }
    }

    /// What begins a line of output that is about this group.
    pub fn prefix(&self) -> String {
        if self.is_one_of_several { format!("group {}: ", self.group) } else { String::new() }
    }

    /// For a request that will be [insisted on](Self::insist_until), so that a lost answer does not matter.
    pub fn begin(&mut self, request: AdminRequest) -> anyhow::Result<()> {
        match self.admin.request(request, self.timeout) {
            Ok(_) | Err(AdminError::Interrupted) => Ok(()),
            Err(error) => Err(explain(error)),
        }
    }

    /// Waits for something that has begun, and that goes on whether or not anyone waits.
    pub fn wait_until(&mut self, what: &str, done: impl Fn(&ClusterStatus) -> bool) -> anyhow::Result<ClusterStatus> {
        self.insist_until(what, None, done)
    }

    /// The same, and makes a request again now and then, since one that has only begun may come to nothing.
    pub fn insist_until(
        &mut self,
        what: &str,
        again: Option<AdminRequest>,
        done: impl Fn(&ClusterStatus) -> bool,
    ) -> anyhow::Result<ClusterStatus> {
        let (deadline, mut asked) = (Instant::now() + self.timeout, Instant::now());
        loop {
            let status = self.status()?;
            if done(&status) {
                return Ok(status);
            }
            if let Some(request) = again.clone().filter(|_| asked.elapsed() > ASK_AGAIN) {
                // A refusal may pass, and the deadline reports one that doesn't.
                drop(self.request(request));
                asked = Instant::now();
            }
            if Instant::now() > deadline {
                bail!(Failure::Unavailable(format!("still waiting for {what}; watch `kvkeep status`")));
            }
            thread::sleep(POLL);
        }
    }
}

pub fn explain(error: AdminError) -> anyhow::Error {
    match error {
        AdminError::Rejected(..) | AdminError::Refused(_) => error.into(),
        _ => Failure::Unavailable(error.to_string()).into(),
    }
}

/// A lent disk's mark stops only its own tenant, whose records will be purged.
pub fn lost_history(status: &ClusterStatus) -> Option<&str> {
    let is_lent = |id: &str| status.namespaces.iter().any(|it| it.owner.is_some() && it.id.to_string() == id);
    Some(&status.problems.iter().find(|it| it.kind == "history_lost" && !is_lent(&it.subject))?.message)
}

/// Whether the witnesses have yet to show that no history was lost. `withholding` alone ends when the roll call stalls.
pub fn is_unconfirmed(status: &ClusterStatus) -> bool {
    status.withholding || status.problems.iter().any(|it| it.kind == "history_unconfirmed")
}

/// For a command whose result rests on the masters' records.
pub fn require_whole_history(status: &ClusterStatus) -> anyhow::Result<()> {
    lost_history(status).map_or(Ok(()), |message| bail!("{message}"))
}
