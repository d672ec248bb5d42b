//! `kvkeep quota` and `kvkeep purge`.

use kvkeep_protocol::{TenantId, admin::AdminRequest, limits::MAX_TENANT_BYTES};
use kvkeep_units::parse_size;
use serde_json::json;

use crate::{
    operator::OperatorArgs,
    output::{self, size},
};

#[derive(clap::Args)]
pub struct QuotaArgs {
    #[command(flatten)]
    operator: OperatorArgs,
    #[arg(value_parser = parse_tenant)]
    tenant: String,
    /// A size, or `none`. Leave it out to see the quota and what the tenant uses
    #[arg(value_parser = parse_limit)]
    limit: Option<Limit>,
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

pub fn quota(args: QuotaArgs) -> anyhow::Result<()> {
    let (mut operator, id) = (args.operator.open()?, TenantId::of(&args.tenant));
    if let Some(Limit(bytes)) = args.limit {
        operator.request(AdminRequest::SetQuota { tenant: id, bytes })?;
        operator.request(AdminRequest::NameTenant(args.tenant.clone()))?;
    }
    let listed = operator.status()?.tenants.into_iter().find(|tenant| tenant.id == id);
    let (used, quota, kept, seconds) =
        listed.map(|it| (it.used, it.quota, it.kept, it.kept_seconds)).unwrap_or_default();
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
    let listed = operator.status()?.tenants.into_iter().find(|tenant| tenant.id == id);
    operator.request(AdminRequest::Purge(id))?;
    output::line(format_args!("purged {}", size(listed.map_or(0, |tenant| tenant.used))))?;
    // The purge has taken effect, whether or not this can be asked.
    let problems = operator.status().map(|status| status.problems).unwrap_or_default();
    for unfinished in problems.iter().filter(|problem| problem.kind == "purge_unfinished") {
        eprintln!("{} It does so when it is back in service, and its index can be read.", unfinished.message);
    }
    Ok(())
}
