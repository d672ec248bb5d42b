//! `kvkeep init`: makes a cluster, or finds the one that runs, and records its id in the cluster file.
//!
//! The order is given only once every listed master is seen to be empty. Until its witnesses are seated a new cluster can't
//! outlive a restart of all its masters, so its line is pending, and a rerun may replace it.

mod config_map;
mod record;

use std::{
    collections::BTreeSet,
    mem,
    path::PathBuf,
    slice, thread,
    time::{Duration, Instant},
};

use anyhow::{bail, ensure};
use kvkeep_net::{Admin, AdminError};
use kvkeep_protocol::{
    Address, ClusterId, GroupList, Level, MAX_GROUPS, MasterList,
    admin::{AdminReply, AdminRequest, ClusterStatus},
};

use self::record::Record;
pub use self::{config_map::parse_name as parse_config_map, record::Place};
use crate::{
    backup::{self, Quota},
    exit::Failure,
    groups::{self, Groups},
    operator::{Operator, OperatorArgs, check_group, explain},
    output,
};

const POLL: Duration = Duration::from_millis(25);
/// Nodes take up to this long to show their disks to masters that have just started.
const NODES_SPEAK_WITHIN: Duration = Duration::from_secs(1);
/// With this many witnesses, no one disk matters.
pub const ENOUGH_SEATS: u32 = 3;
/// Fewer will do once no more have come for this long. Nodes read the file each second, and may have a disk to empty.
const NODES_JOIN_WITHIN: Duration = Duration::from_secs(3);
/// Nodes that run read the file within this long of each other.
const DISKS_FOLLOW_WITHIN: Duration = Duration::from_millis(1500);

#[derive(clap::Args)]
#[command(mut_arg("group", |group| group.help("The number of these masters' line, from 0 [default: the line with their addresses]")))]
pub struct Args {
    #[command(flatten)]
    operator: OperatorArgs,
    /// Write the cluster's id and masters here, for workers, nodes and commands. On a running cluster that is all it does
    #[arg(long, value_name = "PATH")]
    cluster_file: Option<PathBuf>,
    /// In a Kubernetes pod, keep the cluster file in this ConfigMap, under the key `cluster`
    #[arg(long, value_name = "NAME", conflicts_with = "cluster_file", value_parser = config_map::parse_name)]
    config_map: Option<String>,
    /// The id of a cluster that is lost for good. Processes that are given the new id then move, and empty their disks
    #[arg(long, value_name = "ID")]
    succeeds: Option<ClusterId>,
    /// Add these masters to the cluster file as a further group. Its nodes need --group with its number
    #[arg(long)]
    add_group: bool,
    /// Take this backup's quotas, unless the cluster has some already. With -, read standard input
    #[arg(long, value_name = "BACKUP")]
    from: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let file = args.cluster_file.clone().map(Place::file).transpose()?;
    let place = file.or(args.config_map.clone().map(Place::ConfigMap));
    let given = args.operator.connect.groups()?;
    let several = Some(given.clone().without_file()).filter(|it| it.lines().len() > 1);
    ensure!(
        place.is_some() || !args.add_group && (several.is_none() || args.succeeds.is_none()),
        "with several groups, give --cluster-file, so that the new line is recorded"
    );
    let (masters, record) = choose_line(&args, &given, place.unwrap_or(Place::Nowhere(several)))?;
    let mut quotas = args.from.as_deref().map(backup::read_quotas).transpose()?;
    let Found { cluster, was_ordered, is_in_use } = find_or_make(&args, &masters, &record)?;
    if let Some(old) = args.succeeds.filter(|&old| !cluster.succeeds(old)) {
        bail!("these masters already have cluster {cluster}, which does not succeed {old}");
    }
    let line = MasterList::of(cluster, masters.addresses);
    let reach = args.operator.reach();
    let mut operator = reach.open(&line.clone().into(), 0)?;

    let is_added = record.group > 0 && record.finished != Some(cluster);
    if is_added && record.pending != Some(cluster) && !was_ordered {
        let status = operator.status()?;
        ensure!(
            status.objects == 0 || !status.noted_groups.is_empty(),
            "cluster {cluster} holds objects of its own, and a group must start empty"
        );
    }
    let is_unfinished = was_ordered
        || is_added
        || record.pending == Some(cluster)
        || record.finished != Some(cluster) && !is_in_use && !is_of_an_earlier_release(&mut operator);
    let lines = record.write(&MasterList { is_pending: is_unfinished, ..line.clone() })?;
    let is_one_of_several = lines.lines().len() > 1;
    let mut has_set_quotas = match quotas.take_if(|_| !is_one_of_several) {
        Some(quotas) => set_quotas(&mut operator, quotas, is_unfinished)?,
        None => false,
    };
    if !is_unfinished && is_one_of_several && (quotas.is_some() || operator.status()?.noted_groups.is_empty()) {
        has_set_quotas = groups::enlist(&reach, lines, record.group, quotas.take())?;
    }
    if !is_unfinished {
        let done = match record.place {
            _ if has_set_quotas => "it was only given the quotas".into(),
            Place::Nowhere(_) => "nothing was changed".into(),
            place => format!("only its id was recorded in {place}"),
        };
        return Ok(output::line(format_args!("cluster {cluster} exists already, so {done}"))?);
    }
    await_witnesses(&mut operator, cluster)?;
    if is_one_of_several {
        await_disks(&mut operator)?;
        groups::enlist(&reach, record.write(&MasterList { is_pending: true, ..line.clone() })?, record.group, quotas)?;
    }
    record.write(&line)?;
    if let Some(old) = args.succeeds {
        output::note(format_args!(
            "Give every worker and node the new id. A disk of cluster {old} keeps its bytes until it has joined the new \
             cluster, so delete those that will not."
        ));
    }
    let role = if is_one_of_several { format!(", as group {}", record.group) } else { String::new() };
    Ok(output::line(format_args!("made cluster {cluster}{role}"))?)
}

/// The masters to ask, and the line that is theirs or is to be. A rerun finds its line by an address.
fn choose_line(args: &Args, given: &GroupList, place: Place) -> anyhow::Result<(MasterList, Record)> {
    let known = await_turn(args, &place)?;
    let listed = match (given.lines().len(), args.operator.group, args.succeeds) {
        (1, ..) => 0,
        (_, Some(group), _) => check_group(given, group)?,
        (_, None, old) => old.and_then(|old| given.group_of(old)).unwrap_or(0),
    };
    let masters = given.line(listed);
    let lines = known.clone().unwrap_or_default();
    let shares_an_address = |line: &MasterList| line.addresses.iter().any(|it| masters.addresses.contains(it));
    let own = args.succeeds.and_then(|old| lines.group_of(old));
    let own = own.or(lines.lines().iter().position(|line| !line.is_retired && shares_an_address(line)));
    let next = lines.lines().len();
    let group = args.operator.group.or(own).unwrap_or(if args.add_group { next } else { 0 });
    if let Some(own) = own.filter(|&own| own != group || args.add_group && own == 0) {
        bail!("{place} has these masters as group {own} already");
    }
    if args.add_group {
        ensure!(
            known.is_some_and(|it| it.first().is_live()),
            "--add-group needs the finished cluster file of the first group"
        );
        ensure!(group > 0 && group <= next, "{place} has {next} lines, so the next group is {next}");
    }
    ensure!(args.add_group || group < next, "{place} has no line for group {group}: give --add-group");
    if group == next {
        check_may_grow(args, lines.clone())?;
    }
    Ok((masters, Record::new(place, group, &lines.line(group), args.succeeds)))
}

/// The lines, once it is the turn of the group that is to be added. So all of a new cache's groups can be started at once.
fn await_turn(args: &Args, place: &Place) -> anyhow::Result<Option<GroupList>> {
    let deadline = Instant::now() + args.operator.timeout;
    loop {
        let known = place.read()?;
        let is_ready = |group| {
            let lines = known.as_ref().map_or(&[][..], GroupList::lines);
            lines.len() > group || lines.len() == group && lines.iter().all(|line| !line.is_pending)
        };
        if args.operator.group.filter(|_| args.add_group).is_none_or(is_ready) || Instant::now() >= deadline {
            return Ok(known);
        }
        thread::sleep(NODES_SPEAK_WITHIN);
    }
}

/// Before anything is changed.
fn check_may_grow(args: &Args, lines: GroupList) -> anyhow::Result<()> {
    ensure!(lines.lines().len() < MAX_GROUPS, "the cluster file has {MAX_GROUPS} lines, which is the most");
    if let Some(pending) = lines.lines().iter().position(|line| line.is_pending) {
        bail!("group {pending} is still pending: finish its `kvkeep init`, or run `kvkeep groups retire {pending}`");
    }
    let mut groups = Groups::ask(&args.operator.reach(), lines, |_, line| line.is_live())?;
    groups.require_answers()?;
    groups.require_agreement()?;
    let is_behind = is_of_an_earlier_release(&mut groups.members[0].operator);
    ensure!(!is_behind, "several groups need this release's level: run `kvkeep upgrade finish`");
    Ok(())
}

/// Quotas are divided by the groups' sizes, and nodes may still be joining once the witnesses are seated.
fn await_disks(operator: &mut Operator) -> anyhow::Result<()> {
    let deadline = Instant::now() + operator.timeout;
    let (mut disks, mut since) = (0, Instant::now());
    while since.elapsed() < DISKS_FOLLOW_WITHIN && Instant::now() < deadline {
        let now = operator.status()?.namespaces.len();
        if mem::replace(&mut disks, now) != now {
            since = Instant::now();
        }
        thread::sleep(POLL);
    }
    Ok(())
}

/// Says whether it has set them. A rerun must not undo what an operator has set since the cluster was finished.
fn set_quotas(operator: &mut Operator, quotas: Vec<Quota>, is_unfinished: bool) -> anyhow::Result<bool> {
    if !is_unfinished && operator.status()?.tenants.iter().any(|tenant| tenant.quota.is_some()) {
        output::note("The cluster has quotas already, so the backup's were not taken.");
        return Ok(false);
    }
    for Quota { tenant, name, bytes } in quotas {
        operator.request(AdminRequest::SetQuota { tenant, bytes: Some(bytes) })?;
        name.map_or(Ok(()), |name| operator.request(AdminRequest::NameTenant(name)))?;
    }
    Ok(true)
}

struct Found {
    cluster: ClusterId,
    was_ordered: bool,
    /// It has witnesses or objects.
    is_in_use: bool,
}

fn find_or_make(args: &Args, list: &MasterList, record: &Record) -> anyhow::Result<Found> {
    let mut deadline = Instant::now() + args.operator.timeout;
    let security = args.operator.connect.security.security().with_masters(list).for_any_id();
    // Each address is asked by itself, so that a second cluster among them shows.
    let mut masters = Vec::new();
    for address in &list.addresses {
        masters.push((Admin::connect(&security, slice::from_ref(address))?, address));
    }
    // Nodes may have joined the pending cluster, and only a successor can take them over.
    let succeeds = record.pending.filter(|it| args.succeeds.is_none_or(|old| it.succeeds(old))).or(args.succeeds);
    // The id in a list is a finished line too.
    let listed = list.id.filter(|&id| !list.is_pending && args.succeeds != Some(id));
    let (mut has_listened, mut was_ordered) = (false, false);
    loop {
        let (views, silence) = ask_each(&mut masters)?;
        let found = BTreeSet::from_iter(views.iter().filter_map(|view| view.cluster));
        ensure!(found.len() <= 1, "these addresses lead to several clusters: {found:?}");
        let obstacle = match (found.first(), silence, listed) {
            (Some(&cluster), _, Some(listed)) if cluster != listed => {
                bail!("--masters names cluster {listed}, and these masters have cluster {cluster}")
            }
            (Some(&cluster), ..) => return Ok(Found { cluster, was_ordered, is_in_use: views.iter().any(is_in_use) }),
            (None, Some(silence), _) => silence,
            (None, None, Some(listed)) => bail!(
                "--masters names cluster {listed}, and these masters are empty. Start them on that cluster's folders. If \
                 it is lost for good, give --succeeds {listed}"
            ),
            (None, None, None) if views.iter().any(|view| view.masters.iter().all(|it| !it.voter)) => {
                "a master that was started with --join makes no cluster".into()
            }
            (None, None, None) if !has_listened => {
                record.check_replaceable()?;
                thread::sleep(NODES_SPEAK_WITHIN);
                (has_listened, deadline) = (true, deadline + NODES_SPEAK_WITHIN);
                continue;
            }
            (None, None, None) => match order(&mut masters[0].0, &views, succeeds)? {
                Some(obstacle) => obstacle,
                None => {
                    was_ordered = true;
                    "the masters have elected no primary".into()
                }
            },
        };
        if Instant::now() >= deadline {
            bail!(Failure::Unavailable(format!("{obstacle}; run `kvkeep init` again once every master is up")));
        }
        thread::sleep(POLL);
    }
}

/// The views of those that answer, and why some other does not.
fn ask_each(masters: &mut [(Admin, &Address)]) -> anyhow::Result<(Vec<ClusterStatus>, Option<String>)> {
    let (mut views, mut silence) = (Vec::new(), None);
    for (admin, address) in masters {
        match admin.status(Duration::ZERO) {
            Ok(view) => views.push(view),
            Err(error @ (AdminError::Rejected(..) | AdminError::Refused(_))) => return Err(explain(error)),
            Err(error) => silence = Some(format!("at {address}, {error}")),
        }
    }
    Ok((views, silence))
}

/// Orders empty masters to make a cluster. Gives what is in the way, if that may pass.
fn order(admin: &mut Admin, views: &[ClusterStatus], succeeds: Option<ClusterId>) -> anyhow::Result<Option<String>> {
    let lists = views.iter().map(|view| Vec::from_iter(view.masters.iter().map(|it| &it.address)));
    ensure!(BTreeSet::from_iter(lists).len() == 1, "these masters were started with different --masters");
    // Each master refuses for the disks that it has heard, but one that has heard none would do for all.
    if let (Some(used), None) = (views.iter().flat_map(|it| &it.problems).find(|it| it.subject == "disks"), succeeds) {
        bail!("{}", used.message);
    }
    // An empty master leads to all that it lists.
    match admin.init(succeeds) {
        Ok(AdminReply::Busy(why)) => Ok(Some(why)),
        Ok(_) | Err(AdminError::Interrupted) => Ok(None),
        Err(error @ AdminError::Refused(_)) => Err(explain(error)),
        Err(error) => Ok(Some(error.to_string())),
    }
}

fn is_in_use(view: &ClusterStatus) -> bool {
    view.objects > 0 || view.namespaces.iter().chain(&view.witnesses).any(|disk| disk.seated)
}

/// Such a cluster may have workers that were given no id, so its line is never pending.
fn is_of_an_earlier_release(operator: &mut Operator) -> bool {
    let reply = operator.admin.request(AdminRequest::UpgradeStatus, operator.timeout);
    matches!(reply, Ok(AdminReply::Upgrade(status)) if status.level < Level::ONE_HISTORY)
}

fn await_witnesses(operator: &mut Operator, cluster: ClusterId) -> anyhow::Result<()> {
    let deadline = Instant::now() + operator.timeout;
    let (mut seats, mut since, mut has_said) = (0, Instant::now(), false);
    loop {
        let status = operator.status()?;
        if let Some(lost) = status.problems.iter().find(|it| it.kind == "cluster_lost") {
            bail!("{}", lost.message);
        }
        if status.settled_seats != seats {
            (seats, since) = (status.settled_seats, Instant::now());
        }
        let is_late = Instant::now() >= deadline;
        if seats >= ENOUGH_SEATS {
            return Ok(());
        } else if seats > 0 && (is_late || since.elapsed() >= NODES_JOIN_WITHIN) {
            output::note(format_args!(
                "Only {seats} of {ENOUGH_SEATS} witnesses are seated. Start more nodes, or `kvkeep node --witness`, so \
                 that no one disk can cost the cluster."
            ));
            return Ok(());
        } else if is_late {
            bail!(Failure::Unavailable(format!(
                "cluster {cluster} is pending, since no node has joined it as a witness; start the nodes, and run \
                 `kvkeep init` again"
            )));
        } else if since.elapsed() >= NODES_JOIN_WITHIN && !mem::replace(&mut has_said, true) {
            output::note(format_args!(
                "Cluster {cluster} is waiting for witnesses. Start the nodes, and give this id to any that has a used disk."
            ));
        }
        thread::sleep(POLL);
    }
}
