//! `kvkeep handover` and `kvkeep masters`. Each waits until its change has taken effect.

use std::{fmt::Display, slice, thread, time::Instant};

use anyhow::{Context, anyhow, bail, ensure};
use kvkeep_net::{Admin, AdminError, Error, Rejection};
use kvkeep_protocol::{
    Address, Level,
    admin::{AdminRequest, ClusterStatus, MasterStatus, Role},
    limits::HEARTBEAT,
    release::{ServerRole, UpgradeStatus},
};

use crate::{
    exit::Failure,
    operator::{Operator, OperatorArgs},
    output, upgrade,
};

#[derive(clap::Args)]
pub struct HandoverArgs {
    #[command(flatten)]
    operator: OperatorArgs,
    /// The standby to promote [default: the best placed]
    #[arg(long, value_name = "HOST:PORT")]
    to: Option<Address>,
}

#[derive(clap::Subcommand)]
pub enum Change {
    /// Add a running master, and wait until it has caught up and votes
    Add(ChangeArgs),
    /// Take a master out of the group, whether it is running or not
    Remove(ChangeArgs),
    /// For the chart, before a rollback deletes these masters: remove those that are members, if there is a primary
    #[command(hide = true)]
    Trim {
        #[command(flatten)]
        operator: OperatorArgs,
        #[arg(value_name = "HOST:PORT")]
        leaving: Vec<Address>,
    },
}

#[derive(clap::Args)]
pub struct ChangeArgs {
    #[command(flatten)]
    operator: OperatorArgs,
    /// The address that it advertises
    #[arg(value_name = "HOST:PORT")]
    address: Address,
}

pub fn handover(args: HandoverArgs) -> anyhow::Result<()> {
    let mut operator =
        args.to.as_ref().map_or_else(|| args.operator.open(), |to| open_its_group(&args.operator, to))?;
    let mut status = operator.status()?;
    if args.to.is_none() || args.to != status.primary {
        let request = AdminRequest::HandOver(args.to.clone());
        operator.request(request.clone())?;
        let old = status.primary;
        let moved = |now: &ClusterStatus| now.primary != old && (args.to.is_none() || now.primary == args.to);
        // A standby that is still loading a snapshot lets its turn go by.
        status = operator.insist_until("the new primary", Some(request), moved)?;
    }
    say_who_leads(&status)
}

fn open_its_group(args: &OperatorArgs, master: &Address) -> anyhow::Result<Operator> {
    if args.connect.groups()?.lines().len() == 1 {
        return args.open();
    }
    Ok(args.open_for(master.as_str(), |status| entry(status, master).is_some())?.operator)
}

fn say_who_leads(status: &ClusterStatus) -> anyhow::Result<()> {
    let primary = status.primary.as_ref().context("there is no primary")?;
    Ok(output::line(format_args!("{primary} is the primary, at epoch {}", status.epoch))?)
}

pub fn change(change: Change) -> anyhow::Result<()> {
    let status = match change {
        Change::Add(args) => add(&args)?,
        Change::Remove(args) => remove(&mut open_its_group(&args.operator, &args.address)?, &args.address)?,
        Change::Trim { operator: args, mut leaving } => {
            let mut operator = args.open()?;
            let mut status = match operator.status() {
                Ok(status) => status,
                Err(error) => {
                    rule_out_service(&args, &leaving)?;
                    // A release that is broken must still be rolled back.
                    return Ok(output::line(format_args!("no master was removed: {error}"))?);
                }
            };
            // While a dead one is still a member, a live one may be refused leave.
            leaving.sort_by_key(|address| votes(&status, address));
            for address in &leaving {
                status = see_off(&mut operator, address)?;
            }
            status
        }
    };
    let masters: Vec<_> = status.masters.iter().map(|master| master.address.as_str()).collect();
    Ok(output::line(format_args!("the masters are now {}", masters.join(",")))?)
}

fn entry<'a>(status: &'a ClusterStatus, address: &Address) -> Option<&'a MasterStatus> {
    status.masters.iter().find(|master| master.address == *address)
}

fn votes(status: &ClusterStatus, address: &Address) -> bool {
    entry(status, address).is_some_and(|master| matches!(master.role, Role::Primary | Role::Standby))
}

/// The masters that stay may be away while those that leave serve. Each is asked alone, since most may not exist.
fn rule_out_service(args: &OperatorArgs, leaving: &[Address]) -> anyhow::Result<()> {
    let list = args.connect.groups()?.without_file();
    let security = args.reach().security.with_masters(&list.line(args.one_of(&list)?));
    for address in leaving {
        let mut admin = Admin::connect(&security, slice::from_ref(address))?;
        match admin.status(args.timeout / 4) {
            Ok(status) if status.primary.is_some() && votes(&status, address) => bail!(
                "{address} is serving, but the masters that would stay lead to no primary, so deleting it would stop the \
                 cluster. Nothing was changed: try again once they are back"
            ),
            Err(error @ (AdminError::Rejected(..) | AdminError::Refused(_))) => {
                bail!("{address} is running and may be serving, but can't be asked. Nothing was changed: {error}")
            }
            _ => {}
        }
    }
    Ok(())
}

/// Removes it if it is a member. Just after another has left, or under load, a refusal or a lost answer may pass.
fn see_off(operator: &mut Operator, address: &Address) -> anyhow::Result<ClusterStatus> {
    let mut first_failure = None;
    loop {
        let outcome = operator.status().and_then(|status| match entry(&status, address) {
            Some(_) => remove(operator, address),
            None => Ok(status),
        });
        if outcome.is_ok() || first_failure.get_or_insert_with(Instant::now).elapsed() >= operator.timeout {
            return outcome;
        }
        thread::sleep(HEARTBEAT);
    }
}

fn add(ChangeArgs { operator, address }: &ChangeArgs) -> anyhow::Result<ClusterStatus> {
    let mut operator = operator.open()?;
    let request = AdminRequest::AddMaster(address.clone());
    let UpgradeStatus { servers, level, .. } = upgrade::status(&mut operator)?;
    if !servers.iter().any(|it| it.role == ServerRole::Master && it.address == *address) {
        let deadline = Instant::now() + operator.timeout;
        while !check_newcomer(&operator, address, level)? {
            if Instant::now() >= deadline {
                bail!(Failure::Unavailable(format!("{address} does not answer. Nothing was changed: start it first")));
            }
            thread::sleep(HEARTBEAT);
            // The check compares the newcomer with the present primary.
            operator.status()?;
        }
        operator.begin(request.clone())?;
    }
    // Only a failover can lose the change, and only until it has committed. After that, a repeat would undo a `remove`.
    let (what, is_listed) =
        (format!("{address} to catch up and vote"), |status: &ClusterStatus| entry(status, address).is_some());
    let has_committed = |operator: &mut Operator| -> anyhow::Result<bool> {
        let epoch = operator.insist_until(&what, Some(request.clone()), is_listed)?.epoch;
        // A ticket goes through the log.
        drop(operator.request(AdminRequest::TakeTicket));
        Ok(operator.status()?.epoch == epoch)
    };
    while !has_committed(&mut operator)? {}
    let status = operator.wait_until(&what, |status| votes(status, address) || !is_listed(status))?;
    ensure!(is_listed(&status), "{address} was removed before it had caught up");
    Ok(status)
}

/// Returns whether it has answered. One that is still starting may turn out to be a backup's trial.
fn check_newcomer(operator: &Operator, address: &Address, level: Level) -> anyhow::Result<bool> {
    match operator.admin.release_at(address) {
        Ok(Some(release)) if release.level < level => bail!(
            "{address} runs {}, and the cluster is at {level}. Nothing was changed: install the later release there",
            release.version
        ),
        Ok(release) => match operator.admin.has_gone_its_own_way(address)? {
            Some(true) => bail!(
                "{address} was recovered apart from these masters, as in a backup's trial. Nothing was changed: a new master \
                 needs an empty folder and --join"
            ),
            answer => Ok(answer.is_some() && release.is_some()),
        },
        Err(Error::Rejected(Rejection::Cluster { listener, .. })) => Err(of_another_cluster(address, listener)),
        Err(Error::Rejected(Rejection::Name { listener, .. })) => Err(of_another_cluster(address, listener)),
        Err(error) => bail!("{address} can't join. Nothing was changed: {error}"),
    }
}

fn of_another_cluster(address: &Address, other: impl Display) -> anyhow::Error {
    anyhow!(
        "{address} is a master of another cluster, {other}. Nothing was changed: a new master needs an empty folder and --join"
    )
}

fn remove(operator: &mut Operator, address: &Address) -> anyhow::Result<ClusterStatus> {
    let request = AdminRequest::RemoveMaster(address.clone());
    operator.begin(request.clone())?;
    operator.insist_until(&format!("{address} to leave"), Some(request), |status| entry(status, address).is_none())
}
