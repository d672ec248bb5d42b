//! What an operator's commands share: the flags, and the ways to ask the masters.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::bail;
use kvkeep_net::{Admin, AdminError, ConnectArgs};
use kvkeep_protocol::admin::{AdminRequest, ClusterStatus};
use kvkeep_units::parse_duration;

use crate::exit::Failure;

const ASK_AGAIN: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct OperatorArgs {
    #[command(flatten)]
    pub connect: ConnectArgs,
    /// How long to wait for a primary, and for each of its answers
    #[arg(long, default_value = "10s", value_parser = parse_timeout)]
    pub timeout: Duration,
}

/// A bare number is seconds, as in the Python client.
pub fn parse_timeout(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    let timeout = seconds.map_or_else(|| parse_duration(text), Ok)?;
    let sensible = !timeout.is_zero() && timeout <= Duration::from_secs(24 * 3600);
    if sensible { Ok(timeout) } else { Err("a timeout is above zero and at most a day".into()) }
}

impl OperatorArgs {
    pub fn open(&self) -> anyhow::Result<Operator> {
        Ok(Operator { admin: self.connect.admin()?, timeout: self.timeout })
    }
}

pub struct Operator {
    pub admin: Admin,
    pub timeout: Duration,
}

impl Operator {
    /// The primary's view.
    pub fn status(&mut self) -> anyhow::Result<ClusterStatus> {
        match self.admin.status(self.timeout) {
            Ok(status) if status.primary.is_some() => Ok(status),
            Ok(_) => Err(explain(AdminError::NoPrimary)),
            Err(error) => Err(explain(error)),
        }
    }

    pub fn request(&mut self, request: AdminRequest) -> anyhow::Result<()> {
        self.admin.request(request, self.timeout).map(drop).map_err(explain)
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
