//! `kvkeep groups`, and what keeps the groups' logs and quotas in step with the cluster file.
//!
//! Every group logs the ids of all, and each quota as a whole beside its own share. So any of them can tell that a list is
//! incomplete, and every step here can be repeated. A group is logged before workers may use it, and is logged as retired only
//! after they have been told to leave it.

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use anyhow::{Context, bail, ensure};
use kvkeep_protocol::{
    GroupList, MasterList, TenantId,
    admin::{AdminRequest, ClusterStatus, NotedGroup},
};
use kvkeep_telemetry::{disagreements, shares_of_quota};

use crate::{
    backup::Quota,
    init::{Place, parse_config_map},
    operator::{Operator, OperatorArgs, Reach},
    output::{self, size},
};

/// How long a retired group gets to say what it still keeps. It may have been stopped long ago.
const LAST_LOOK: Duration = Duration::from_secs(3);

#[derive(clap::Subcommand)]
pub enum Change {
    /// Take a group out of use. Its objects are lost, and its shares of the quotas go to the others
    #[command(mut_arg("group", |group| group.hide(true)))]
    Retire(RetireArgs),
    /// Divide every quota by the groups' present sizes
    #[command(mut_arg("group", |group| group.hide(true)))]
    Balance(OperatorArgs),
}

#[derive(clap::Args)]
pub struct RetireArgs {
    #[command(flatten)]
    operator: OperatorArgs,
    /// The number of its line in the cluster file, from 0
    number: usize,
    /// The file to change [default: the one that --masters names]
    #[arg(long, value_name = "PATH")]
    cluster_file: Option<PathBuf>,
    /// In a Kubernetes pod, change the cluster file in this ConfigMap
    #[arg(long, value_name = "NAME", conflicts_with = "cluster_file", value_parser = parse_config_map)]
    config_map: Option<String>,
    /// Go on even if it holds kept or pinned objects, or if it or another group does not answer
    #[arg(long)]
    force: bool,
}

pub fn change(change: Change) -> anyhow::Result<()> {
    match change {
        Change::Retire(args) => retire(args),
        Change::Balance(args) => {
            let mut groups = args.open_whole()?;
            let quotas = groups.quotas();
            groups.bring_in_step(&quotas)?;
            Ok(output::line(format_args!("divided {} quotas among {} groups", quotas.len(), groups.members.len()))?)
        }
    }
}

fn retire(RetireArgs { operator, number, cluster_file, config_map, force }: RetireArgs) -> anyhow::Result<()> {
    ensure!(operator.group.is_none(), "give the group's number by itself, with no --group");
    let file = cluster_file.or(operator.connect.given()?.file().map(PathBuf::from));
    let place = config_map.map(Place::ConfigMap).map(Ok).or(file.map(Place::file));
    let place = place.context("give the cluster file's path, since its line must be marked")??;
    let list = place.read()?.with_context(|| format!("{place} is missing or empty"))?;
    let line = list.lines().get(number).with_context(|| format!("{place} has no line for group {number}"))?;
    let retired = MasterList { is_retired: true, is_pending: false, ..line.clone() };
    let reach = operator.reach();
    let mut staying = Groups::ask(&reach, list.with_line(number, retired.clone())?, |_, it| it.is_live())?;
    if !force || staying.members.is_empty() {
        staying.require_answers()?;
    }
    let kept = |timeout| -> anyhow::Result<u64> {
        let status = Operator { timeout, ..reach.open(&list, number)? }.status()?;
        Ok(status.tenants.iter().map(|tenant| tenant.pinned).sum())
    };
    if line.is_live() && !force {
        let bytes = kept(reach.timeout).context("to retire it unheard, add --force")?;
        ensure!(
            bytes == 0,
            "group {number} holds {} of kept or pinned objects, so nothing was changed. To lose them, add --force",
            size(bytes)
        );
    }
    Groups::check_agreement(&list, &staying.statuses(), line)?;
    place.update(|now| {
        ensure!(now.line(number).id == line.id, "the line of group {number} has just changed, so nothing was done");
        Ok(now.with_line(number, retired.clone())?)
    })?;
    let quotas = staying.quotas();
    staying.bring_in_step(&quotas)?;
    staying.note_silent();
    // A worker may still be given a keep there, until it has read the file.
    match kept(reach.timeout.min(LAST_LOOK)) {
        Ok(0) => {}
        Ok(bytes) => output::note(format_args!(
            "Group {number} holds {} of kept or pinned objects, which workers with the new file can't read.",
            size(bytes)
        )),
        Err(_) => output::note(format_args!("Group {number} does not answer. Whatever it kept or pinned is lost.")),
    }
    Ok(output::line(format_args!(
        "group {number} is retired. Once every worker has the new file, run this again to see whether it keeps anything. \
         Then stop its masters and nodes, and delete their folders and disks, which no purge reaches any more"
    ))?)
}

/// A group whose primary has answered.
pub struct Member {
    pub operator: Operator,
    /// As of that answer.
    pub status: ClusterStatus,
}

pub struct Groups {
    pub list: GroupList,
    pub members: Vec<Member>,
    /// Those that were asked, and have no primary that answers.
    silent: Vec<(usize, anyhow::Error)>,
}

impl Groups {
    /// Asks the wanted groups, all at once. A pending line counts as finished if the masters have logged its group, since the
    /// list may be an old copy.
    pub fn ask(reach: &Reach, list: GroupList, is_wanted: impl Fn(usize, &MasterList) -> bool) -> anyhow::Result<Self> {
        let mut groups = Self { list: list.clone(), members: Vec::new(), silent: Vec::new() };
        let (wanted, others): (Vec<_>, Vec<_>) = (0..list.lines().len()).partition(|&it| is_wanted(it, &list.line(it)));
        groups.add(reach, wanted)?;
        let noted =
            NotedGroup::in_use(&Vec::from_iter(groups.statuses().iter().flat_map(|it| it.noted_groups.clone())));
        let may_be_in_use = |&group: &usize| {
            let finished = MasterList { is_pending: false, ..list.line(group) };
            finished.id.is_some_and(|id| noted.contains(&id)) && is_wanted(group, &finished)
        };
        groups.add(reach, others.into_iter().filter(may_be_in_use).collect())?;
        Ok(groups)
    }

    fn add(&mut self, reach: &Reach, wanted: Vec<usize>) -> anyhow::Result<()> {
        let answers = kvkeep_cluster::in_parallel(wanted, |group| {
            let mut operator = reach.open(&self.list, group)?;
            Ok((group, operator.status().map(|status| Member { operator, status })))
        })?;
        for (group, answer) in answers {
            match answer {
                Ok(member) => self.members.push(member),
                Err(error) => self.silent.push((group, error)),
            }
        }
        self.members.sort_by_key(|member| member.operator.group);
        Ok(())
    }

    pub fn require_answers(&mut self) -> anyhow::Result<()> {
        self.silent.drain(..).next().map_or(Ok(()), |(_, error)| Err(error))
    }

    pub fn note_silent(&self) {
        for (group, _) in &self.silent {
            output::note(format_args!("Group {group} did not answer. Once it does, run `kvkeep groups balance`."));
        }
    }

    fn statuses(&self) -> Vec<&ClusterStatus> {
        self.members.iter().map(|member| &member.status).collect()
    }

    /// Fails unless the list has the groups that the masters have logged.
    pub fn require_agreement(&self) -> anyhow::Result<()> {
        Self::check_agreement(&self.list, &self.statuses(), &MasterList::default())
    }

    /// What is wrong with the line `changing` is about to be put right.
    fn check_agreement(list: &GroupList, statuses: &[&ClusterStatus], changing: &MasterList) -> anyhow::Result<()> {
        let changing = changing.id.map(|id| id.to_string());
        match disagreements(list, statuses).into_iter().find(|it| Some(&it.subject) != changing.as_ref()) {
            Some(problem) => bail!("{} Nothing was done", problem.message),
            None => Ok(()),
        }
    }

    /// The whole quotas. A change reaches the earlier groups first, and a new group has none until it has logged the groups.
    pub fn quotas(&self) -> Vec<Quota> {
        let statuses = self.statuses();
        let keeper = statuses.iter().find(|it| !it.noted_groups.is_empty()).or(statuses.first());
        let tenants = keeper.into_iter().flat_map(|status| &status.tenants);
        tenants
            .filter_map(|it| Some(Quota { tenant: it.id, name: it.name.clone(), bytes: it.quota_in_all()? }))
            .collect()
    }

    /// Each member's share of a quota.
    pub fn shares(&self, tenant: TenantId, quota: u64) -> Vec<u64> {
        let all = self.statuses().into_iter().map(Some).chain(self.silent.iter().map(|_| None));
        shares_of_quota(tenant, quota, &Vec::from_iter(all))
    }

    pub fn set_quota(&mut self, tenant: TenantId, name: Option<&str>, whole: Option<u64>) -> anyhow::Result<()> {
        let shares = whole.map(|quota| self.shares(tenant, quota));
        for (index, Member { operator, status }) in self.members.iter_mut().enumerate() {
            let share = shares.as_ref().map(|shares| shares[index]);
            operator.request(match self.list.lines() {
                [_] if status.tenants.iter().all(|it| it.whole_quota.is_none()) => {
                    AdminRequest::SetQuota { tenant, bytes: whole }
                }
                _ => AdminRequest::ShareQuota { tenant, share, whole },
            })?;
            name.map_or(Ok(()), |name| operator.request(AdminRequest::NameTenant(name.into())))?;
        }
        Ok(())
    }

    /// Gives each member its shares of these quotas and of no others, and then the list's ids.
    pub fn bring_in_step(&mut self, quotas: &[Quota]) -> anyhow::Result<()> {
        let limited = self.members.iter().flat_map(|it| &it.status.tenants).filter(|it| it.quota.is_some());
        let mut wanted = BTreeMap::from_iter(limited.map(|tenant| (tenant.id, (None, None))));
        wanted.extend(quotas.iter().map(|it| (it.tenant, (it.name.as_deref(), Some(it.bytes)))));
        wanted.into_iter().try_for_each(|(tenant, (name, whole))| self.set_quota(tenant, name, whole))?;
        // A pending group is logged only by its own `init`, which makes it a member.
        let is_due = |(group, line): &(usize, &MasterList)| {
            !line.is_pending || self.members.iter().any(|it| it.operator.group == *group)
        };
        let lines = self.list.lines().iter().enumerate().filter(is_due).filter(|_| self.list.lines().len() > 1);
        let notes =
            Vec::from_iter(lines.filter_map(|(_, it)| Some(NotedGroup { id: it.id?, is_retired: it.is_retired })));
        for Member { operator, status } in &mut self.members {
            let mut news = notes.iter().filter(|note| !status.noted_groups.contains(note));
            news.try_for_each(|&note| operator.request(AdminRequest::NoteGroup(note)))?;
        }
        Ok(())
    }

    /// The one member of which this is true, or else the first, whose own error then says what was not found.
    pub fn find(mut self, what: &str, is_its: impl Fn(&ClusterStatus) -> bool) -> anyhow::Result<Member> {
        let found = Vec::from_iter((0..self.members.len()).filter(|&index| is_its(&self.members[index].status)));
        ensure!(found.len() <= 1, "several groups have {what}: choose one with --group");
        if found.is_empty() {
            self.require_answers()?;
        }
        Ok(self.members.swap_remove(found.first().copied().unwrap_or(0)))
    }
}

/// Gives a group whose line is pending its shares, and has every group log it. The quotas of a `backup` count if the cache
/// has none, and it says whether they did.
pub fn enlist(reach: &Reach, list: GroupList, group: usize, backup: Option<Vec<Quota>>) -> anyhow::Result<bool> {
    let id = list.line(group).id;
    let mut groups = Groups::ask(reach, list, |number, line| number == group || line.is_live())?;
    // Two groups may be lost at once, and neither's successor can then wait for the other.
    let noted = groups.members.iter().flat_map(|it| &it.status.noted_groups);
    let is_successor = noted.clone().any(|it| id.is_some_and(|id| id.succeeds(it.id)));
    let is_alone = noted.count() == 0 && groups.silent.iter().all(|(silent, _)| *silent > 0);
    if !(is_successor || is_alone) || groups.silent.iter().any(|(silent, _)| *silent == group) {
        groups.require_answers()?;
    }
    groups.require_agreement()?;
    let mut quotas = groups.quotas();
    let takes_backup = backup.is_some() && quotas.is_empty();
    match backup {
        Some(backup) if takes_backup => quotas = backup,
        Some(_) => output::note("The cache has quotas already, so the backup's were not taken."),
        None => {}
    }
    groups.bring_in_step(&quotas)?;
    groups.note_silent();
    Ok(takes_backup)
}
