//! `kvkeep recover`. The rule is in `kvkeep-master`. This asks for consent, and repeats the order until it has taken effect.

use std::{
    collections::BTreeSet,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use kvkeep_protocol::{
    Address,
    admin::{AdminReply, AdminRequest, ClusterStatus, NamespaceState, NamespaceStatus},
    limits::{HEARTBEAT, LEASE},
};

use crate::{
    exit::Failure,
    masters::say_who_leads,
    operator::{Operator, OperatorArgs, explain},
    output,
};

/// A disk that mounts late can show a mark beyond the epoch to which the last try leapt.
const TRIES: u32 = 5;
/// A disk gets as long to answer as a primary would give it, however short the timeout, before its cluster is given up.
const LEAST_WAIT_FOR_LOST_NODES: Duration = LEASE;

#[derive(clap::Args)]
pub struct RecoverArgs {
    #[command(flatten)]
    operator: OperatorArgs,
    /// Go on, although acknowledged puts may be lost. Without this, only say what would happen
    #[arg(long)]
    accept_loss: bool,
    /// The nodes that are out of reach are stopped too. If too few are left, this starts a new, empty cluster
    #[arg(long)]
    nodes_lost: bool,
}

/// How many disks or masters have seen history that the primary lacks.
fn ahead(status: &ClusterStatus) -> usize {
    status.problems.iter().filter(|problem| ["history_lost", "master_diverged"].contains(&&*problem.kind)).count()
}

fn is_unfinished(status: &ClusterStatus) -> bool {
    status.problems.iter().any(|problem| problem.kind == "recovery_unfinished")
}

fn is_well(status: &ClusterStatus) -> bool {
    status.primary.is_some() && ahead(status) == 0 && !is_unfinished(status)
}

pub fn run(args: RecoverArgs) -> anyhow::Result<()> {
    let mut operator = args.operator.open()?;
    let mut status = operator.admin.status(operator.timeout / 4).map_err(explain)?;
    if is_well(&status) {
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
    for _ in 0..TRIES {
        if give_order(&args, &mut operator, &status)? == AdminRequest::StartNewCluster {
            // The first connections belong to the old cluster.
            operator = args.operator.open()?;
        }
        if status.primary.is_some() {
            let _ = operator.wait_until("the disks to be emptied", |now| ahead(now) == 0 || now.epoch > status.epoch);
        }
        let _ = operator.wait_until("the disks", settled);
        status = operator.admin.status(operator.timeout / 4).map_err(explain)?;
        if is_well(&status) {
            return say_who_leads(&status);
        }
    }
    bail!(Failure::Unavailable("the recovery has not ended; watch `kvkeep status`".into()))
}

/// Returns the order once a master has taken it.
fn give_order(args: &RecoverArgs, operator: &mut Operator, status: &ClusterStatus) -> anyhow::Result<AdminRequest> {
    let (nodes_lost, master) = (args.nodes_lost, status.primary.clone().map_or_else(|| best_informed(operator), Ok)?);
    // A node takes a few seconds to notice that its primary has gone silent.
    let patience = (operator.timeout / 2).max(if nodes_lost { LEAST_WAIT_FOR_LOST_NODES } else { Duration::ZERO });
    let (order, consequence) = match insist(operator, &master, &AdminRequest::CanRecover { nodes_lost }, patience)? {
        Some(why) if !nodes_lost => bail!(
            "{why}. The other masters may be running beyond a partition. Start the absent nodes. If they are gone for \
             good, make sure that the absent masters are stopped, and add --nodes-lost"
        ),
        Some(why) => (
            AdminRequest::StartNewCluster,
            format!("{why}, so the masters and disks within reach would become a new, empty cluster"),
        ),
        None if status.primary.is_some() && ahead(status) == 0 => (
            AdminRequest::Recover { nodes_lost },
            "the masters within reach would finish the recovery that was interrupted".into(),
        ),
        None if status.primary.is_some() => (
            AdminRequest::Recover { nodes_lost },
            format!(
                "{} disks or masters have seen history that the primary lacks, so the whole cache would be emptied",
                ahead(status)
            ),
        ),
        None => (
            AdminRequest::Recover { nodes_lost },
            format!(
                "the masters within reach would go on alone. Unless their log has all that the disks have seen, {}",
                if nodes_lost { "they may become a new, empty cluster" } else { "the cache would be emptied" }
            ),
        ),
    };
    if !args.accept_loss {
        bail!("{consequence}. Nothing was changed: add --accept-loss to go on");
    }
    if let Some(why) = insist(operator, &master, &order, operator.timeout)? {
        bail!(Failure::Unavailable(format!("{why}; run `kvkeep recover` again")));
    }
    if order == AdminRequest::StartNewCluster {
        output::line(
            "started a new, empty cluster. Before any other master or node returns, empty its folder or delete its disk files",
        )?;
    }
    Ok(order)
}

/// Repeats a request for as long as the master is busy. Gives the reason if it still is after this long.
fn insist(
    operator: &mut Operator,
    master: &Address,
    request: &AdminRequest,
    patience: Duration,
) -> anyhow::Result<Option<String>> {
    let deadline = Instant::now() + patience;
    loop {
        match operator.admin.request_at(master, request.clone(), operator.timeout).map_err(explain)? {
            AdminReply::Busy(why) if Instant::now() >= deadline => return Ok(Some(why)),
            AdminReply::Busy(_) => thread::sleep(HEARTBEAT / 4),
            _ => return Ok(None),
        }
    }
}

/// The master within reach that has applied the most, and so knows the latest membership. But one that has begun a
/// recovery comes first, since no other can finish that and keep the cache.
fn best_informed(operator: &mut Operator) -> anyhow::Result<Address> {
    let timeout = operator.timeout / 10;
    let masters = operator.admin.masters();
    let ask = |master: Address| match operator.admin.request_at(&master, AdminRequest::Status, timeout) {
        Ok(AdminReply::Status(view)) => Some((master, (is_unfinished(&view), view.position))),
        _ => None,
    };
    Ok(masters.into_iter().filter_map(ask).max_by_key(|(_, rank)| *rank).context("no master can be reached")?.0)
}
