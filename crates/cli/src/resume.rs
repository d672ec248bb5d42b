//! `kvkeep resume`: an operator's word for folders of 0.3.0 or earlier, which name no witnesses.
//!
//! It is a request and no setting of a master, so that it can't be left in a unit file and vouch for a later restore.

use anyhow::{Context, ensure};
use kvkeep_protocol::admin::{AdminRequest, Choice};

use crate::{
    operator::{OperatorArgs, is_unconfirmed},
    output,
};

// Just after a start the masters first give every disk a lease to speak, and the usual timeout is no longer than that.
#[derive(clap::Args)]
#[command(mut_arg("timeout", |timeout| timeout.default_value("60s")))]
pub struct Args {
    #[command(flatten)]
    operator: OperatorArgs,
    /// Serve the objects in folders of 0.3.0 or earlier. If a master's folder is from a backup or was damaged, removed
    /// values may then return
    #[arg(long)]
    masters_are_current: bool,
    /// Drop the objects that are hidden for want of witnesses
    #[arg(long, conflicts_with = "masters_are_current")]
    drop_hidden: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let choice = args
        .masters_are_current
        .then_some(Choice::MastersAreCurrent)
        .or(args.drop_hidden.then_some(Choice::DropHidden));
    let choice = choice.context("choose --masters-are-current or --drop-hidden")?;
    let mut operator = args.operator.open()?;
    let status = operator.status()?;
    let is_stopped = is_unconfirmed(&status) || status.problems.iter().any(|it| it.kind == "cluster_lost");
    ensure!(is_stopped, "the cluster is not waiting for an operator's word");
    operator.request(AdminRequest::Resume(choice))?;
    Ok(output::line(match choice {
        Choice::MastersAreCurrent => "resumed with the earlier objects",
        Choice::DropHidden => "resumed without the earlier objects",
    })?)
}
