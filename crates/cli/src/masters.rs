//! `kvkeep handover`, `kvkeep masters` and `kvkeep recover`. Each waits until its change has taken effect.

use std::{collections::BTreeSet, slice, thread, time::Instant};

use anyhow::{Context, bail};
use kvkeep_net::AdminError;
use kvkeep_protocol::{
    Address,
    admin::{AdminReply, AdminRequest, ClusterStatus, MasterStatus, NamespaceState, NamespaceStatus, Role},
    limits::HEARTBEAT,
};

use crate::{
    exit::Failure,
    operator::{Operator, OperatorArgs, explain},
    output,
};

const RECOVERY_TRIES: u32 = 4;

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

#[derive(clap::Args)]
pub struct RecoverArgs {
    #[command(flatten)]
    operator: OperatorArgs,
    /// Go on, although acknowledged puts may be lost. Without this, only say what would happen
    #[arg(long)]
    accept_loss: bool,
    /// The nodes that are out of reach are stopped too, so that no second cluster can be running
    #[arg(long)]
    nodes_lost: bool,
}

pub fn handover(args: HandoverArgs) -> anyhow::Result<()> {
    let mut operator = args.operator.open()?;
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

fn say_who_leads(status: &ClusterStatus) -> anyhow::Result<()> {
    let primary = status.primary.as_ref().context("there is no primary")?;
    Ok(output::line(format_args!("{primary} is the primary, at epoch {}", status.epoch))?)
}

pub fn change(change: Change) -> anyhow::Result<()> {
    let status = match change {
        Change::Add(args) => add(&args)?,
        Change::Remove(args) => remove(&mut args.operator.open()?, &args.address)?,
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
    for address in leaving {
        let mut admin = args.connect.admin_at(slice::from_ref(address))?;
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
    let mut operator = Operator { admin: operator.connect.admin_for_growth()?, timeout: operator.timeout };
    if entry(&operator.status()?, address).is_none() {
        if let Some(other) = operator.admin.other_cluster_at(address)? {
            bail!(
                "{address} is a master of another cluster, {other}. Nothing was changed: a new master needs an empty folder and --join"
            );
        }
        operator.request(AdminRequest::AddMaster(address.clone()))?;
    }
    operator.wait_until(&format!("{address} to catch up and vote"), |status| votes(status, address))
}

fn remove(operator: &mut Operator, address: &Address) -> anyhow::Result<ClusterStatus> {
    operator.request(AdminRequest::RemoveMaster(address.clone()))?;
    operator.wait_until(&format!("{address} to leave"), |status| entry(status, address).is_none())
}

pub fn recover(args: RecoverArgs) -> anyhow::Result<()> {
    let mut operator = args.operator.open()?;
    let status = operator.admin.status(operator.timeout / 4).map_err(explain)?;
    let ahead = |status: &ClusterStatus| {
        status.problems.iter().filter(|problem| ["history_lost", "master_diverged"].contains(&&*problem.kind)).count()
    };
    let consent = |consequence: String| match args.accept_loss {
        true => Ok(()),
        false => bail!("{consequence}. Nothing was changed: add --accept-loss to go on"),
    };
    if status.primary.is_none() {
        let master = best_informed(&mut operator)?;
        if !args.nodes_lost {
            rule_out_rival(&mut operator, &master)?;
        }
        let (order, unless) = match args.nodes_lost {
            true => (AdminRequest::Recover, "they are a majority with their files intact"),
            false => (AdminRequest::RecoverWitnessed, "their log has all that the disks have seen"),
        };
        consent(format!("the masters within reach would go on alone. Unless {unless}, the cache would be emptied"))?;
        operator.admin.request_at(&master, order, operator.timeout).map_err(explain)?;
    } else if ahead(&status) > 0 {
        consent(format!(
            "{} disks or masters have seen history that the primary lacks, so the whole cache would be emptied",
            ahead(&status)
        ))?;
    } else {
        return Ok(output::line("there is a primary, and no disk is waiting: nothing to recover")?);
    }
    // Whether a disk is ahead shows only once it has tried to mount on the new primary, which may have forgotten it.
    let is_expected = |disk: &&NamespaceStatus| disk.owner.is_none() && (disk.ahead || !disk.silent);
    let awaited = BTreeSet::from_iter(status.namespaces.iter().filter(is_expected).map(|disk| disk.id));
    let settled = |status: &ClusterStatus| {
        let back =
            status.namespaces.iter().filter(|disk| disk.state == NamespaceState::Open && awaited.contains(&disk.id));
        let are_back = back.count() >= if args.nodes_lost { awaited.len().min(1) } else { awaited.len() };
        let have_mounted = status.namespaces.iter().all(|disk| disk.state != NamespaceState::Quarantined);
        ahead(status) > 0 || are_back && have_mounted && !status.withholding
    };
    let mut tries = 0..RECOVERY_TRIES;
    // A disk that mounts late can show a mark beyond the epoch to which the last try leapt.
    loop {
        let _ = operator.wait_until("the disks", settled);
        let before = operator.status()?;
        if ahead(&before) == 0 {
            return say_who_leads(&before);
        }
        if tries.next().is_none() {
            bail!(Failure::Unavailable("disks still show lost history; watch `kvkeep status`".into()));
        }
        if let Some(primary) = before.primary.as_ref().filter(|_| !args.nodes_lost) {
            rule_out_rival(&mut operator, primary)?;
        }
        operator.request(AdminRequest::Recover)?;
        operator.wait_until("the disks to be emptied", |now| ahead(now) == 0 || now.epoch > before.epoch)?;
    }
}

/// A node takes a few seconds to notice that its primary has gone silent.
fn rule_out_rival(operator: &mut Operator, master: &Address) -> anyhow::Result<()> {
    let deadline = Instant::now() + operator.timeout / 2;
    loop {
        match operator.admin.request_at(master, AdminRequest::RuleOutRival, operator.timeout).map_err(explain)? {
            AdminReply::Busy(why) if Instant::now() >= deadline => bail!(
                "{why}. The other masters may be running beyond a partition. Make sure that they and the absent nodes are \
                 stopped, and add --nodes-lost"
            ),
            AdminReply::Busy(_) => thread::sleep(HEARTBEAT),
            _ => return Ok(()),
        }
    }
}

/// The master within reach that has applied the most, and so knows the latest membership.
fn best_informed(operator: &mut Operator) -> anyhow::Result<Address> {
    let timeout = operator.timeout / 10;
    let masters = operator.admin.masters();
    let ask = |master: Address| match operator.admin.request_at(&master, AdminRequest::Status, timeout) {
        Ok(AdminReply::Status(view)) => Some((master, view.position)),
        _ => None,
    };
    Ok(masters.into_iter().filter_map(ask).max_by_key(|(_, position)| *position).context("no master can be reached")?.0)
}
