//! `kvkeep resume`: an operator's word where the witnesses can't give theirs.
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
    #[command(flatten)]
    choice: ChoiceArgs,
}

#[derive(clap::Args)]
pub struct ChoiceArgs {
    /// Serve the objects that are hidden for want of witnesses. If a master's folder is from a backup or was damaged,
    /// removed values may then return
    #[arg(long)]
    masters_are_current: bool,
    /// Drop the objects that are hidden for want of witnesses
    #[arg(long, conflicts_with = "masters_are_current")]
    drop_hidden: bool,
}

impl ChoiceArgs {
    pub fn chosen(&self) -> Option<Choice> {
        self.masters_are_current.then_some(Choice::MastersAreCurrent).or(self.drop_hidden.then_some(Choice::DropHidden))
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let choice = args.choice.chosen().context("choose --masters-are-current or --drop-hidden")?;
    let mut operator = args.operator.open()?;
    ensure!(is_unconfirmed(&operator.status()?), "the cluster is not waiting for an operator's word");
    operator.request(AdminRequest::Resume(choice))?;
    Ok(output::line(match choice {
        Choice::MastersAreCurrent => "resumed with the earlier objects",
        Choice::DropHidden => "resumed without the earlier objects",
    })?)
}
