//! `kvkeep quota` and `kvkeep purge`.

use std::{sync::mpsc, thread, time::Duration};

use anyhow::{bail, ensure};
use kvkeep_protocol::{
    TenantId,
    admin::{ClusterStatus, NamespaceState, TenantStatus},
    key_spaces::{KeySpace, KeySpaceTag},
    limits::MAX_TENANT_BYTES,
};
use kvkeep_units::parse_size;
use serde_json::json;

use crate::{
    evictions::Eviction,
    exit::Failure,
    groups::{Groups, Member},
    operator::{Operator, OperatorArgs, Reach},
    output::{self, size},
};

/// No drive takes this long to overwrite.
const LONGEST_PURGE: Duration = Duration::from_secs(7 * 24 * 3600);
/// How long the primary may take to answer once the last disk is erased.
const ANSWER_TIME: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(mut_arg("group", |group| group.hide(true)))]
pub struct QuotaArgs {
    #[command(flatten)]
    operator: OperatorArgs,
    #[arg(value_parser = parse_tenant)]
    tenant: String,
    /// A size, or `none`. Leave it out to see the quota and what the tenant uses
    #[arg(value_parser = parse_limit)]
    limit: Option<Limit>,
    /// Go on even if that evicts more than a tenth of what the tenant holds
    #[arg(long, requires = "limit")]
    force: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
#[command(mut_arg("group", |group| group.hide(true)))]
pub struct PurgeArgs {
    #[command(flatten)]
    operator: OperatorArgs,
    #[arg(value_parser = parse_tenant)]
    tenant: String,
    /// Only the objects of this key space, by the id that `kvkeep status` lists
    #[arg(long, value_name = "ID", value_parser = parse_key_space)]
    key_space: Option<String>,
    /// Go on even if the cluster knows no such tenant or key space, to erase bytes that it has no record of
    #[arg(long)]
    force: bool,
}

#[derive(Clone)]
struct Limit(Option<u64>);

fn parse_limit(text: &str) -> Result<Limit, String> {
    if text.trim().eq_ignore_ascii_case("none") {
        Ok(Limit(None))
    } else {
        parse_size(text).map(|bytes| Limit(Some(bytes)))
    }
}

fn parse_tenant(name: &str) -> Result<String, kvkeep_net::Error> {
    match name.len() {
        1..=MAX_TENANT_BYTES => Ok(name.into()),
        length => Err(kvkeep_net::Error::TenantName(length)),
    }
}

/// An empty variable in a script must not pass for an id.
fn parse_key_space(id: &str) -> Result<String, String> {
    KeySpace { model: id.into(), id: id.into() }.check().map(|()| id.into())
}

/// What each group says of the tenant.
fn listed(groups: &Groups, id: TenantId) -> Vec<Option<TenantStatus>> {
    groups.members.iter().map(|it| it.status.tenants.iter().find(|tenant| tenant.id == id).cloned()).collect()
}

pub fn quota(args: QuotaArgs) -> anyhow::Result<()> {
    let (mut groups, id) = (args.operator.open_whole()?, TenantId::of(&args.tenant));
    if listed(&groups, id).iter().all(Option::is_none) {
        output::note(format_args!("no tenant named {:?} has stored anything yet", args.tenant));
    }
    if let Some(Limit(bytes)) = args.limit {
        if let Some(quota) = bytes {
            let (cause, holder) = (format!("a quota of {}", size(quota)), format!("{:?}", args.tenant));
            let used = listed(&groups, id).into_iter().map(|tenant| tenant.map_or(0, |it| it.used));
            Eviction::by_quota(used.zip(groups.shares(id, quota))).confirm(&cause, &holder, args.force)?;
        }
        groups.set_quota(id, Some(&args.tenant), bytes)?;
        for member in &mut groups.members {
            member.status = member.operator.status()?;
        }
    }
    let parts = Vec::from_iter(listed(&groups, id).into_iter().flatten());
    let (used, kept) = parts.iter().fold((0, 0), |(used, kept), it| (used + it.used, kept + it.kept));
    let quota = parts.iter().find_map(TenantStatus::quota_in_all);
    if args.json {
        return output::json(&json!({"id": id, "name": args.tenant, "used": used, "quota": quota, "kept": kept}));
    }
    let limit = quota.map_or("no quota".into(), |bytes| format!("a quota of {}", size(bytes)));
    output::line(format_args!("{} used, with {limit}", size(used)))?;
    let waiting = parts.iter().filter(|it| it.quota.is_some_and(|share| it.kept > share));
    if let Some(seconds) = waiting.map(|it| it.kept_seconds).max() {
        output::line(format_args!("{} is kept, so the quota waits for up to {seconds} s", size(kept)))?;
    }
    Ok(())
}

pub fn purge(args: PurgeArgs) -> anyhow::Result<()> {
    let (groups, id) = (args.operator.open_whole()?, TenantId::of(&args.tenant));
    let parts = Vec::from_iter(listed(&groups, id).into_iter().flatten());
    ensure!(
        !parts.is_empty() || args.force,
        "the cluster knows no tenant named {:?}, so nothing was purged. `kvkeep status` lists its tenants. To erase \
         what a tenant that is no longer listed may have left, add --force",
        args.tenant
    );
    let purged = match &args.key_space {
        None => parts.iter().map(|tenant| tenant.used).sum(),
        Some(key_space) => check_key_space(&parts, key_space, args.force)?,
    };
    let tag = args.key_space.as_deref().map(KeySpaceTag::of);
    let patient = Reach { timeout: LONGEST_PURGE, ..args.operator.reach() };
    // The masters must be told the list that this purge goes by, even if the file gains a group meanwhile.
    let list = groups.list.clone().without_file();
    let problems = kvkeep_cluster::in_parallel(groups.members, |Member { mut operator, .. }| {
        let mut patient = patient.open(&list, operator.group)?;
        let (sender, answer) = mpsc::channel();
        thread::spawn(move || {
            sender.send(patient.admin.purge(id, tag, LONGEST_PURGE).map(drop).map_err(|error| patient.explain(error)))
        });
        wait_while_erasing(&mut operator, &answer)?;
        // The purge has taken effect, whether or not this can be asked.
        Ok(operator.status().map(|status| status.problems).unwrap_or_default())
    })?;
    output::line(format_args!("purged {}", size(purged)))?;
    for unfinished in problems.iter().flatten().filter(|problem| problem.kind == "purge_unfinished") {
        eprintln!("{} It does so when it is back in service, and its index can be read.", unfinished.message);
    }
    Ok(())
}

/// Gives the bytes that the key space holds, in all groups.
fn check_key_space(parts: &[TenantStatus], id: &str, is_forced: bool) -> anyhow::Result<u64> {
    let all = || parts.iter().flat_map(|tenant| &tenant.key_spaces);
    let named = || all().filter(|it| it.key_space.id == id);
    ensure!(
        named().next().is_some() || is_forced,
        "the tenant has no key space {id:?}, so nothing was purged. `kvkeep status` lists them. To erase what a key space \
         that is no longer listed may have left, add --force"
    );
    if let Some(twin) = all().find(|it| it.key_space.id != id && it.key_space.tag() == KeySpaceTag::of(id)) {
        ensure!(is_forced, "{:?} has the same digest, and would go too. To purge both, add --force", twin.key_space.id);
    }
    if named().any(|it| it.workers > 0) {
        output::note("Workers have used this key space in the last 15 s. What they save from now on stays.");
    }
    if let bytes @ 1.. = parts.iter().map(TenantStatus::unlisted_bytes).sum() {
        output::note(format_args!("{} of the tenant's objects are in no listed key space, and stay.", size(bytes)));
    }
    // Workers may give one key space several models' names.
    Ok(parts
        .iter()
        .filter_map(|tenant| tenant.key_spaces.iter().find(|it| it.key_space.id == id))
        .map(|it| it.used)
        .sum())
}

/// Overwriting a large drive takes minutes, so the timeout counts only while no disk is at it.
fn wait_while_erasing(operator: &mut Operator, answer: &mpsc::Receiver<anyhow::Result<()>>) -> anyhow::Result<()> {
    loop {
        if let Ok(outcome) = answer.recv_timeout(operator.timeout) {
            return outcome;
        }
        match operator.status().map_or(0, |status| disks_erasing(&status)) {
            0 => match answer.recv_timeout(ANSWER_TIME) {
                Ok(outcome) => return outcome,
                Err(_) => {
                    let which = operator.prefix();
                    bail!(Failure::Unavailable(format!(
                        "{which}the purge was not confirmed in time, and may have taken effect"
                    )))
                }
            },
            disks => output::note(format_args!("{}still erasing. Disks left: {disks}", operator.prefix())),
        }
    }
}

fn disks_erasing(status: &ClusterStatus) -> usize {
    let is_unfinished = |id: String| status.problems.iter().any(|it| it.kind == "purge_unfinished" && it.subject == id);
    let at_work = status.namespaces.iter().filter(|it| it.state == NamespaceState::Open && !it.silent && it.writable);
    at_work.filter(|disk| is_unfinished(disk.id.to_string())).count()
}
