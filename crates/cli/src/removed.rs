//! The commands that 0.6.0 removed. Each only says what to do instead.

use std::ffi::OsString;

use clap::error::ErrorKind;
use kvkeep_protocol::admin::MAKE_A_NEW_CLUSTER;

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Args {
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    ignored: Vec<OsString>,
}

pub fn recover() -> ! {
    refuse(
        "recover",
        &format!(
            "Instead:\n\
             - Start whatever `kvkeep status` names.\n\
             - If a master is gone for good, start an empty one at its address.\n\
             - Otherwise {MAKE_A_NEW_CLUSTER}."
        ),
    )
}

pub fn restore() -> ! {
    refuse("restore", "`kvkeep init --succeeds ID --from BACKUP` makes a new, empty cluster with a backup's quotas.")
}

fn refuse(command: &str, advice: &str) -> ! {
    let message =
        format!("`kvkeep {command}` was removed in 0.6.0, because it could bring removed values back. {advice}\n");
    clap::Error::raw(ErrorKind::InvalidSubcommand, message).exit()
}
