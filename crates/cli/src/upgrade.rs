//! `kvkeep upgrade`.

use std::collections::BTreeMap;

use anyhow::{Context, bail, ensure};
use kvkeep_protocol::{
    Release,
    admin::{AdminReply, AdminRequest},
    release::{ServerRole, UpgradeStatus, list_servers},
};

use crate::{
    groups::{Groups, Member},
    operator::{Operator, OperatorArgs},
    output,
};

#[derive(clap::Subcommand)]
pub enum Step {
    /// Show the cluster's level, and who runs which release
    Status {
        #[command(flatten)]
        operator: OperatorArgs,
        /// Print one JSON object, which lists every server
        #[arg(long)]
        json: bool,
    },
    /// Turn on what the new release adds, once every server runs it. The earlier one can't be put back after that
    Finish {
        #[command(flatten)]
        operator: OperatorArgs,
        /// Don't wait for dormant disks. They keep their objects, and need the new release to return
        #[arg(long)]
        skip_dormant: bool,
    },
}

pub fn run(step: Step) -> anyhow::Result<()> {
    match step {
        Step::Status { operator, json } => {
            let each = each_status(&mut operator.open_each()?)?;
            let status = each.into_iter().reduce(merge).context("no group is in use")?;
            if json { output::json(&status) } else { Ok(output::line(render(&status))?) }
        }
        Step::Finish { operator, skip_dormant } => {
            let mut groups = operator.open_each()?;
            let each = each_status(&mut groups)?;
            // Once one group has gone on, the earlier release can't be put back for the others either.
            if let Some(whole) = each.iter().cloned().reduce(merge).filter(|it| each.len() > 1 && it.level < it.target)
            {
                let behind = Vec::from_iter(whole.behind().filter(|it| !(skip_dormant && it.dormant)));
                ensure!(
                    behind.is_empty(),
                    "nothing was changed, since these are behind:{}",
                    list_servers(behind.into_iter())
                );
            }
            for (Member { operator, .. }, before) in groups.members.iter_mut().zip(each) {
                operator.request(AdminRequest::FinishUpgrade { skip_dormant })?;
                let outcome = match status(operator)?.level {
                    level if level > before.level => format!("finished: the cluster is now at {level}"),
                    level => {
                        format!("nothing to finish: the cluster is at {level}, the newest that its servers support")
                    }
                };
                output::line(operator.prefix() + &outcome)?;
            }
            Ok(())
        }
    }
}

pub fn status(operator: &mut Operator) -> anyhow::Result<UpgradeStatus> {
    match operator.admin.request(AdminRequest::UpgradeStatus, operator.timeout).map_err(|it| operator.explain(it))? {
        AdminReply::Upgrade(status) => Ok(*status),
        other => bail!("the primary answered with {other:?}"),
    }
}

fn each_status(groups: &mut Groups) -> anyhow::Result<Vec<UpgradeStatus>> {
    groups.members.iter_mut().map(|member| status(&mut member.operator)).collect()
}

/// Two groups as one. A worker is a client of both, and counts once.
fn merge(mut whole: UpgradeStatus, more: UpgradeStatus) -> UpgradeStatus {
    (whole.level, whole.target) = (whole.level.min(more.level), whole.target.max(more.target));
    whole.servers.extend(more.servers);
    for clients in more.clients {
        match whole.clients.iter_mut().find(|it| it.release == clients.release) {
            Some(known) => known.count = known.count.max(clients.count),
            None => whole.clients.push(clients),
        }
    }
    whole
}

/// A row for each release, so it stays short however large the cluster is.
fn render(status: &UpgradeStatus) -> String {
    const HEADER: [&str; 7] = ["RELEASE", "LEVEL", "MASTERS", "NODE-DISKS", "LENT-DISKS", "DORMANT", "CLIENTS"];
    let mut counts = BTreeMap::<Option<&Release>, [u64; 5]>::new();
    for server in &status.servers {
        let [masters, nodes, lenders, dormant, _] = counts.entry(server.release.as_ref()).or_default();
        *match server.role {
            _ if server.dormant => dormant,
            ServerRole::Master => masters,
            ServerRole::Node => nodes,
            ServerRole::Lender => lenders,
        } += 1;
    }
    for group in &status.clients {
        let [.., clients] = counts.entry(Some(&group.release)).or_default();
        *clients += group.count;
    }
    let mut rows = vec![HEADER.map(String::from).to_vec()];
    rows.extend(counts.into_iter().map(|(release, counts)| {
        let name = release.map_or(["unknown".into(), "-".into()], |it| [it.version.clone(), it.level.0.to_string()]);
        name.into_iter().chain(counts.map(|count| count.to_string())).collect()
    }));
    let UpgradeStatus { level, target, .. } = status;
    let next = match status.behind().next() {
        _ if level == target => "There is nothing to finish.".into(),
        None => {
            format!("Every server supports {target}. To go on to it, with no way back, run `kvkeep upgrade finish`.")
        }
        Some(_) => format!("The upgrade to {target} waits for these:{}", list_servers(status.behind())),
    };
    format!("{}\n\nThe cluster is at {level}. {next}", output::table(&rows))
}
