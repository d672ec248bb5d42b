//! `kvkeep recover`. The rule is in `kvkeep-master`. This asks for consent, and repeats the order until it has taken effect.

use std::{
    collections::BTreeSet,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use kvkeep_net::AdminError;
use kvkeep_protocol::{
    Address, ClusterId, NamespaceId, TenantId,
    admin::{AdminReply, AdminRequest, ClusterStatus, NamespaceState, NamespaceStatus, Role},
    limits::{HEARTBEAT, LEASE},
};

use crate::{
    exit::Failure,
    masters::say_who_leads,
    operator::{Operator, OperatorArgs, explain, is_unconfirmed},
    output,
};

/// A disk that mounts late can show a mark beyond the epoch to which the last try leapt.
const TRIES: u32 = 5;
/// A disk gets as long to answer as a primary would give it, however short the timeout, before its cluster is given up.
const LEAST_WAIT_FOR_LOST_NODES: Duration = LEASE;
/// How long a master may take to load its state.
const LONGEST_LOAD: Duration = Duration::from_secs(600);
/// A primary of 0.4.0 gives no tickets. By default it notices silent standbys well within this.
const WATCH_WITHOUT_TICKET: Duration = Duration::from_secs(2);
/// The catalog skips this many epochs when it empties the cache.
const EMPTYING_LEAP: u32 = 1024;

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

/// A primary takes a moment to find that it has lost its standbys, so its word that all is well needs theirs too.
fn confirmed_status(operator: &mut Operator) -> anyhow::Result<ClusterStatus> {
    let began = Instant::now();
    loop {
        let status = operator.admin.status(operator.timeout / 4).map_err(explain)?;
        if !is_well(&status) {
            return Ok(status);
        }
        let voters = || status.masters.iter().filter(|it| it.voter);
        let hears_most = 2 * voters().filter(|it| it.role != Role::Unreachable).count() > voters().count();
        match operator.admin.request(AdminRequest::TakeTicket, operator.timeout / 4) {
            Ok(_) => return Ok(status),
            Err(AdminError::Refused(_)) if hears_most && began.elapsed() >= WATCH_WITHOUT_TICKET => return Ok(status),
            Err(_) if began.elapsed() < operator.timeout.max(LEASE) => thread::sleep(HEARTBEAT),
            Err(_) => bail!(Failure::Unavailable(
                "the primary commits nothing, and has yet to step down; run `kvkeep recover` again".into()
            )),
        }
    }
}

pub fn run(args: RecoverArgs) -> anyhow::Result<()> {
    let mut operator = args.operator.open()?;
    let mut status = confirmed_status(&mut operator)?;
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
        let have_mounted =
            status.namespaces.iter().chain(&status.witnesses).all(|disk| disk.state != NamespaceState::Quarantined);
        ahead(status) > 0 || are_back && have_mounted && !status.withholding
    };
    let drains = Vec::from_iter(status.namespaces.iter().filter(|disk| disk.draining).map(|disk| disk.id));
    let answered = operator.admin.masters();
    // The view of the master that took an order, until the cache is seen to have been emptied since.
    let (mut before, mut has_dropped) = (None::<ClusterStatus>, false);
    for _ in 0..TRIES {
        let was_alarmed = status.primary.is_some() && ahead(&status) > 0;
        match give_order(&args, &mut operator, &status)? {
            Given::Recovery(view) => _ = before.get_or_insert(view),
            Given::Purges => (before, has_dropped) = (None, true),
            Given::NewCluster(old) => {
                (before, has_dropped) = (None, true);
                operator = find_successor(&args.operator, old)?;
            }
        }
        if status.primary.is_some() {
            let _ = operator.wait_until("the disks to be emptied", |now| ahead(now) == 0 || now.epoch > status.epoch);
        }
        let _ = operator.wait_until("the disks", settled);
        status = operator.admin.status(operator.timeout / 4).map_err(explain)?;
        if let Some(view) = before.take_if(|view| status.epoch.0.saturating_sub(view.epoch.0) >= EMPTYING_LEAP) {
            has_dropped = true;
            output::line(format_args!("emptied the cache: dropped {} objects", view.objects))?;
            name_forgotten_disks(&view, &status);
        } else if was_alarmed && ahead(&status) == 0 && before.take().is_some() {
            has_dropped = true;
            output::line("dropped the objects from before the last restore or recovery, and kept those saved since")?;
        }
        if is_well(&status) {
            resume_drains(&mut operator, &status, &drains);
            return report(&status, &answered, has_dropped);
        }
    }
    bail!(Failure::Unavailable("the recovery has not ended; watch `kvkeep status`".into()))
}

/// No later purge can name them, since the masters no longer know of them.
fn name_forgotten_disks(before: &ClusterStatus, now: &ClusterStatus) {
    let is_back = |id| now.namespaces.iter().any(|it| it.id == id && (it.ahead || !it.silent));
    for disk in before.namespaces.iter().filter(|disk| !is_back(disk.id)) {
        output::note(format_args!(
            "disk {} at {} is away and was forgotten. Its bytes, purged ones too, stay on it until it returns",
            disk.id, disk.address
        ));
    }
}

/// Emptying the cache forgets every disk, and so its drain. The masters resume those, unless they are of 0.4.0 or restart first.
fn resume_drains(operator: &mut Operator, status: &ClusterStatus, drains: &[NamespaceId]) {
    for &namespace in drains.iter().filter(|&&id| !status.namespaces.iter().any(|it| it.id == id && it.draining)) {
        if operator.request(AdminRequest::Drain { namespace, on: true }).is_err() {
            output::note(format_args!("disk {namespace} was being drained: if it returns, run `kvkeep drain` again"));
        }
    }
}

fn report(status: &ClusterStatus, answered: &[Address], has_dropped: bool) -> anyhow::Result<()> {
    if is_unconfirmed(status) {
        output::line("earlier objects stay hidden until more disks have been heard: watch `kvkeep status`")?;
    } else if !has_dropped {
        output::line(format_args!("kept the cache, with {} objects", status.objects))?;
    }
    for master in answered.iter().filter(|&master| status.masters.iter().all(|member| member.address != *master)) {
        output::note(format_args!("{master} is running but is no member: stop it, or use `kvkeep masters add`"));
    }
    say_who_leads(status)
}

/// Connects to the new cluster. Its masters take their new id one by one, and until then they pass for two clusters.
fn find_successor(args: &OperatorArgs, old: Option<ClusterId>) -> anyhow::Result<Operator> {
    let deadline = Instant::now() + args.timeout;
    loop {
        let mut operator = args.open()?;
        if operator.admin.status(HEARTBEAT).is_ok_and(|view| view.cluster != old) || Instant::now() >= deadline {
            return Ok(operator);
        }
        thread::sleep(HEARTBEAT / 4);
    }
}

/// An order that a master has taken.
#[expect(clippy::large_enum_variant)]
enum Given {
    /// With its view from just before.
    Recovery(ClusterStatus),
    /// In place of this one.
    NewCluster(Option<ClusterId>),
    Purges,
}

fn give_order(args: &RecoverArgs, operator: &mut Operator, status: &ClusterStatus) -> anyhow::Result<Given> {
    let (nodes_lost, master) = (args.nodes_lost, status.primary.clone().map_or_else(|| best_informed(operator), Ok)?);
    // A node takes a few seconds to notice that its primary has gone silent.
    let patience = (operator.timeout / 2).max(if nodes_lost { LEAST_WAIT_FOR_LOST_NODES } else { Duration::ZERO });
    let (order, consequence) = match insist(operator, &master, &AdminRequest::CanRecover { nodes_lost }, patience)? {
        AdminReply::PurgeInstead(tenants) => return purge(args, operator, &tenants).map(|()| Given::Purges),
        AdminReply::WouldEmpty(why) => {
            (AdminRequest::Recover { nodes_lost }, format!("{why}, so the cache would be emptied"))
        }
        AdminReply::Busy(why) if !nodes_lost => bail!(
            "{why}. The other masters may be running beyond a partition. Start the absent nodes. If they are gone for \
             good, make sure that the absent masters are stopped, and add --nodes-lost"
        ),
        AdminReply::Busy(why) => (
            AdminRequest::StartNewCluster,
            format!("{why}, so the masters and disks within reach would become a new, empty cluster"),
        ),
        _ if status.primary.is_some() && ahead(status) == 0 => (
            AdminRequest::Recover { nodes_lost },
            "the masters within reach would finish the recovery that was interrupted".into(),
        ),
        _ if status.primary.is_some() => (
            AdminRequest::Recover { nodes_lost },
            format!(
                "{} disks or masters have seen history that the primary lacks, so the whole cache would be emptied, \
                 but for any objects that were provably saved after that history ended",
                ahead(status)
            ),
        ),
        _ => (
            AdminRequest::Recover { nodes_lost },
            format!(
                "the masters within reach would go on alone. Unless their log has all that the disks have seen, {}",
                if nodes_lost { "they may become a new, empty cluster" } else { "the cache would be emptied" }
            ),
        ),
    };
    ask_consent(args, &consequence)?;
    let view = view_of(operator, &master, operator.timeout).ok_or_else(|| explain(AdminError::Unreachable))?;
    if let AdminReply::Busy(why) = insist(operator, &master, &order, operator.timeout.max(LEASE))? {
        bail!(Failure::Unavailable(format!("{why}; run `kvkeep recover` again")));
    }
    if order != AdminRequest::StartNewCluster {
        return Ok(Given::Recovery(view));
    }
    output::line(format_args!(
        "started a new, empty cluster: dropped {} objects. Before any other master or node returns, empty its folder or \
         delete its disk files",
        view.objects
    ))?;
    Ok(Given::NewCluster(view.cluster))
}

fn ask_consent(args: &RecoverArgs, consequence: &str) -> anyhow::Result<()> {
    ensure!(args.accept_loss, "{consequence}. Nothing was changed: add --accept-loss to go on");
    Ok(())
}

fn purge(args: &RecoverArgs, operator: &mut Operator, tenants: &[TenantId]) -> anyhow::Result<()> {
    let listed = operator.status()?.tenants;
    let label = |id: &TenantId| listed.iter().find(|it| it.id == *id).map_or_else(|| id.to_string(), |it| it.label());
    let names = Vec::from_iter(tenants.iter().map(|id| format!("{:?}", label(id))));
    let all = names.join(", ");
    ask_consent(args, &format!("only lent disks have seen history that the primary lacks, so {all} would be purged"))?;
    for (&tenant, name) in tenants.iter().zip(&names) {
        let purged = operator.request(AdminRequest::Purge(tenant));
        // A witness may have shown lost history meanwhile. It then confirms nothing, and the next try empties the cache.
        if purged.is_err() && operator.status()?.namespaces.iter().any(|disk| disk.ahead && disk.owner.is_none()) {
            break;
        }
        purged?;
        output::line(format_args!("purged tenant {name}, whose lent disk had seen lost history"))?;
    }
    Ok(())
}

/// Repeats a request for as long as the master is busy or refuses, since it takes a moment to find that a primary is gone.
/// The time that any master spends loading does not count.
fn insist(
    operator: &mut Operator,
    master: &Address,
    request: &AdminRequest,
    patience: Duration,
) -> anyhow::Result<AdminReply> {
    let (began, mut deadline) = (Instant::now(), Instant::now() + patience);
    loop {
        match operator.admin.request_at(master, request.clone(), operator.timeout) {
            // The masters may take an order's last step by themselves. A standby then refuses it, since there is a primary.
            Err(AdminError::Refused(_))
                if matches!(request, AdminRequest::Recover { .. }) && has_recovered(operator) =>
            {
                return Ok(AdminReply::Done);
            }
            Ok(AdminReply::Loading(who)) if began.elapsed() > LONGEST_LOAD => {
                bail!(Failure::Unavailable(format!("{who} is still loading its log; run `kvkeep recover` again")))
            }
            Ok(AdminReply::Loading(_)) => deadline = Instant::now() + patience,
            Ok(AdminReply::Busy(_) | AdminReply::WouldEmpty(_)) | Err(AdminError::Refused(_))
                if Instant::now() < deadline => {}
            reply => return reply.map_err(explain),
        }
        thread::sleep(HEARTBEAT / 4);
    }
}

fn has_recovered(operator: &mut Operator) -> bool {
    confirmed_status(operator).is_ok_and(|status| is_well(&status))
}

fn view_of(operator: &mut Operator, master: &Address, timeout: Duration) -> Option<ClusterStatus> {
    match operator.admin.request_at(master, AdminRequest::Status, timeout) {
        Ok(AdminReply::Status(view)) => Some(*view),
        _ => None,
    }
}

/// The master within reach that has applied the most, and so knows the latest membership. But one that has begun a
/// recovery comes first, since no other can finish that and keep the cache.
fn best_informed(operator: &mut Operator) -> anyhow::Result<Address> {
    let timeout = operator.timeout / 10;
    let masters = operator.admin.masters();
    let ask =
        |master: Address| view_of(operator, &master, timeout).map(|it| (master, (is_unfinished(&it), it.position)));
    Ok(masters.into_iter().filter_map(ask).max_by_key(|(_, rank)| *rank).context("no master can be reached")?.0)
}
