//! `kvkeep clients`.

use anyhow::bail;
use kvkeep_protocol::admin::{AdminReply, AdminRequest, ClientStatus};

use crate::{
    groups::Member,
    operator::OperatorArgs,
    output::{self, size},
    status::{MOST_ROWS, share, short_table},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    operator: OperatorArgs,
    /// List every client, and not only the 20 with the most late bytes
    #[arg(long)]
    all: bool,
    /// Print one JSON list, of every client
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut clients = Vec::new();
    for Member { mut operator, .. } in args.operator.open_each()?.members {
        match operator.admin.request(AdminRequest::Clients, operator.timeout).map_err(|it| operator.explain(it))? {
            AdminReply::Clients(more) => clients.extend(more),
            _ => bail!("{}the primary did not list its clients", operator.prefix()),
        }
    }
    let clients = kvkeep_telemetry::merge_clients(clients);
    if args.json {
        return output::json(&clients);
    }
    let header = "HOST PID TENANT VERSION KEY-SPACE LOADED LATE ON-TIME HIT-RATE BLOCKS-SAVED SAVES-FAILED";
    let rows =
        Vec::from_iter([header.split(' ').map(str::to_owned).collect()].into_iter().chain(clients.iter().map(row)));
    Ok(output::line(short_table(&rows, 1, if args.all { usize::MAX } else { MOST_ROWS }))?)
}

fn row(ClientStatus { process, tenant, version, key_space, recent, recent_ms }: &ClientStatus) -> Vec<String> {
    let seconds = (*recent_ms as f64 / 1000.0).max(1.0);
    let (host, pid) = process.clone().map(|it| (it.host, it.pid.to_string())).unzip();
    let names =
        [host, pid, Some(tenant.clone()), version.clone(), key_space.clone()].map(|it| it.unwrap_or("-".into()));
    let loaded = recent.local_bytes.saturating_add(recent.peer_bytes).saturating_add(recent.node_bytes);
    let bytes = [loaded, recent.late_bytes()].map(|bytes| format!("{}/s", size((bytes as f64 / seconds) as u64)));
    let shares = [recent.on_time_share(), recent.hit_rate()].map(share);
    let saves = [recent.saved_blocks, recent.unsaved_blocks].map(|blocks| format!("{:.1}/s", blocks as f64 / seconds));
    names.into_iter().chain(bytes).chain(shares).chain(saves).collect()
}
