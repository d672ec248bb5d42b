//! `kvkeep init`. The rule is in `kvkeep-consensus`. This gives the order only once every listed master is seen to be empty.

use std::{
    collections::BTreeSet,
    slice, thread,
    time::{Duration, Instant},
};

use anyhow::{bail, ensure};
use kvkeep_net::{Admin, AdminError};
use kvkeep_protocol::{
    Address, ClusterId,
    admin::{AdminReply, ClusterStatus},
};

use crate::{
    exit::Failure,
    operator::{OperatorArgs, explain},
    output,
};

const POLL: Duration = Duration::from_millis(25);
/// Nodes take up to this long to show their disks to masters that have just started.
const NODES_SPEAK_WITHIN: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    operator: OperatorArgs,
    /// The id of a cluster that is lost for good. Its running workers then move to the new one, and never go back
    #[arg(long, value_name = "ID")]
    succeeds: Option<ClusterId>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let OperatorArgs { connect, timeout } = &args.operator;
    let mut deadline = Instant::now() + *timeout;
    // Each address is asked by itself, since a list as a whole ignores a cluster that has only a few of them.
    let mut masters = Vec::new();
    for address in connect.masters()?.addresses {
        masters.push((connect.admin_at(slice::from_ref(&address))?, address));
    }
    let (mut has_listened, mut was_ordered) = (false, false);
    loop {
        let (views, silence) = ask_each(&mut masters)?;
        let found = BTreeSet::from_iter(views.iter().filter_map(|view| view.cluster));
        ensure!(found.len() <= 1, "these addresses lead to several clusters: {found:?}");
        let obstacle = match (found.first(), silence) {
            (Some(&cluster), _) => return report(&args, cluster, was_ordered),
            (None, Some(silence)) => silence,
            (None, None) if views.iter().any(|view| view.masters.iter().all(|it| !it.voter)) => {
                "a master that was started with --join makes no cluster".into()
            }
            (None, None) if !has_listened => {
                thread::sleep(NODES_SPEAK_WITHIN);
                (has_listened, deadline) = (true, deadline + NODES_SPEAK_WITHIN);
                continue;
            }
            (None, None) => {
                let lists = views.iter().map(|view| Vec::from_iter(view.masters.iter().map(|it| &it.address)));
                ensure!(BTreeSet::from_iter(lists).len() == 1, "these masters were started with different --masters");
                // Each master refuses for the disks that it has heard, but one that has heard none would do for all.
                if let (Some(used), None) =
                    (views.iter().flat_map(|it| &it.problems).find(|it| it.subject == "disks"), args.succeeds)
                {
                    bail!("{}", used.message);
                }
                // An empty master leads to all that it lists.
                match masters[0].0.init(args.succeeds) {
                    Ok(AdminReply::Busy(why)) => why,
                    Ok(_) | Err(AdminError::Interrupted) => {
                        was_ordered = true;
                        "the masters have elected no primary".into()
                    }
                    Err(error @ AdminError::Refused(_)) => return Err(explain(error)),
                    Err(error) => error.to_string(),
                }
            }
        };
        if Instant::now() >= deadline {
            bail!(Failure::Unavailable(format!("{obstacle}; run `kvkeep init` again once every master is up")));
        }
        thread::sleep(POLL);
    }
}

/// The views of those that answer, and why some other does not.
fn ask_each(masters: &mut [(Admin, Address)]) -> anyhow::Result<(Vec<ClusterStatus>, Option<String>)> {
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

fn report(args: &Args, cluster: ClusterId, was_ordered: bool) -> anyhow::Result<()> {
    if let Some(old) = args.succeeds.filter(|&old| !cluster.succeeds(old)) {
        bail!("these masters already have cluster {cluster}, which does not succeed {old}");
    }
    if !was_ordered {
        return Ok(output::line(format_args!("cluster {cluster} exists already, so nothing was changed"))?);
    }
    args.operator.open()?.status()?;
    Ok(output::line(format_args!("made cluster {cluster}"))?)
}
