//! `kvkeep quota` and `kvkeep purge`.

use std::{sync::mpsc, thread, time::Duration};

use anyhow::{bail, ensure};
use kvkeep_protocol::{
    TenantId,
    admin::{AdminRequest, ClusterStatus, NamespaceState, TenantStatus},
    limits::MAX_TENANT_BYTES,
};
use kvkeep_units::parse_size;
use serde_json::json;

use crate::{
    evictions::Eviction,
    exit::Failure,
    operator::{Operator, OperatorArgs},
    output::{self, size},
};

/// No drive takes this long to overwrite.
const LONGEST_PURGE: Duration = Duration::from_secs(7 * 24 * 3600);
/// How long the primary may take to answer once the last disk is erased.
const ANSWER_TIME: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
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
pub struct PurgeArgs {
    #[command(flatten)]
    operator: OperatorArgs,
    #[arg(value_parser = parse_tenant)]
    tenant: String,
    /// Go on even if the cluster knows no such tenant, to erase bytes that it has no record of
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

fn listed(operator: &mut Operator, id: TenantId) -> anyhow::Result<Option<TenantStatus>> {
    Ok(operator.status()?.tenants.into_iter().find(|tenant| tenant.id == id))
}

pub fn quota(args: QuotaArgs) -> anyhow::Result<()> {
    let (mut operator, id) = (args.operator.open()?, TenantId::of(&args.tenant));
    let mut tenant = listed(&mut operator, id)?;
    if tenant.is_none() {
        output::note(format_args!("no tenant named {:?} has stored anything yet", args.tenant));
    }
    if let Some(Limit(bytes)) = args.limit {
        if let Some((tenant, quota)) = tenant.as_ref().zip(bytes) {
            let (cause, holder) = (format!("a quota of {}", size(quota)), format!("{:?}", args.tenant));
            Eviction::by_quota(tenant, quota).confirm(&cause, &holder, args.force)?;
        }
        operator.request(AdminRequest::SetQuota { tenant: id, bytes })?;
        operator.request(AdminRequest::NameTenant(args.tenant.clone()))?;
        tenant = listed(&mut operator, id)?;
    }
    let (used, quota, kept, seconds) =
        tenant.map(|it| (it.used, it.quota, it.kept, it.kept_seconds)).unwrap_or_default();
    if args.json {
        return output::json(&json!({"id": id, "name": args.tenant, "used": used, "quota": quota, "kept": kept}));
    }
    let limit = quota.map_or("no quota".into(), |bytes| format!("a quota of {}", size(bytes)));
    output::line(format_args!("{} used, with {limit}", size(used)))?;
    if quota.is_some_and(|quota| kept > quota) {
        output::line(format_args!("{} is kept, so the quota waits for up to {seconds} s", size(kept)))?;
    }
    Ok(())
}

pub fn purge(args: PurgeArgs) -> anyhow::Result<()> {
    let (mut operator, id) = (args.operator.open()?, TenantId::of(&args.tenant));
    let tenant = listed(&mut operator, id)?;
    ensure!(
        tenant.is_some() || args.force,
        "the cluster knows no tenant named {:?}, so nothing was purged. `kvkeep status` lists its tenants. To erase \
         what a tenant that is no longer listed may have left, add --force",
        args.tenant
    );
    let mut patient = Operator { timeout: LONGEST_PURGE, ..args.operator.open()? };
    let (sender, answer) = mpsc::channel();
    thread::spawn(move || sender.send(patient.request(AdminRequest::Purge(id))));
    wait_while_erasing(&mut operator, &answer)?;
    output::line(format_args!("purged {}", size(tenant.map_or(0, |tenant| tenant.used))))?;
    // The purge has taken effect, whether or not this can be asked.
    let problems = operator.status().map(|status| status.problems).unwrap_or_default();
    for unfinished in problems.iter().filter(|problem| problem.kind == "purge_unfinished") {
        eprintln!("{} It does so when it is back in service, and its index can be read.", unfinished.message);
    }
    Ok(())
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
                    bail!(Failure::Unavailable("the purge was not confirmed in time, and may have taken effect".into()))
                }
            },
            disks => output::note(format_args!("still erasing. Disks left: {disks}")),
        }
    }
}

fn disks_erasing(status: &ClusterStatus) -> usize {
    let is_unfinished = |id: String| status.problems.iter().any(|it| it.kind == "purge_unfinished" && it.subject == id);
    let at_work = status.namespaces.iter().filter(|it| it.state == NamespaceState::Open && !it.silent && it.writable);
    at_work.filter(|disk| is_unfinished(disk.id.to_string())).count()
}
