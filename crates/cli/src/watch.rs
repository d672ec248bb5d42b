//! `kvkeep watch`: one status page for all groups, on this machine, so that a browser needs no credential.

use std::{net::SocketAddr, sync::Mutex, time::Duration};

use anyhow::ensure;
use kvkeep_net::{ConnectArgs, Security, cluster_file};
use kvkeep_protocol::{GroupList, admin::Role};
use kvkeep_telemetry::Overview;

use crate::overview::Observer;

/// Short, so that the page shows an election while it is happening.
const WAIT_FOR_PRIMARY: Duration = Duration::from_millis(400);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    connect: ConnectArgs,
    /// A loopback address for the page.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:0")]
    listen: String,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let listening = |address| eprintln!("The status page is at http://{address}/");
    serve(&args.connect.security.security(), &args.connect.groups()?, &args.listen, listening)
}

/// Returns only if it fails. The page follows the cluster file, as groups are added and retired.
pub fn serve(
    security: &Security,
    list: &GroupList,
    listen: &str,
    listening: impl FnOnce(SocketAddr),
) -> anyhow::Result<()> {
    let is_heard =
        |all: &Overview| all.groups.iter().any(|it| it.status.masters.iter().any(|it| it.role != Role::Unreachable));
    let mut observer = Observer::new(security.clone());
    let first = observer.look(list, None, Duration::from_secs(5))?;
    ensure!(is_heard(&first), "{}", first.groups[0].trouble.as_deref().unwrap_or_default());
    let state = Mutex::new((observer, list.clone()));
    let overview = move || {
        let (observer, list) = &mut *state.lock().unwrap();
        if let Some(Ok(Some(later))) = list.file().map(|file| cluster_file::read_after(file, Some(list))) {
            *list = later;
        }
        observer.look(list, None, WAIT_FOR_PRIMARY).ok().filter(is_heard)
    };
    match kvkeep_telemetry::serve_page(listen, overview, listening) {
        Err(kvkeep_net::Error::NeedsCredentials(_)) => anyhow::bail!("the page is served only on loopback"),
        result => Ok(result?),
    }
}
