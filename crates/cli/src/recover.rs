//! `kvkeep recover`, which 0.6.0 removed. It only says what to do instead.

use clap::error::ErrorKind;
use kvkeep_protocol::admin::MAKE_A_NEW_CLUSTER;

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Args {
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    ignored: Vec<std::ffi::OsString>,
}

pub fn refuse() -> ! {
    let advice = format!(
        "`kvkeep recover` was removed in 0.6.0, because it could bring removed values back. Instead:\n\
         - Start whatever `kvkeep status` names.\n\
         - If a master is gone for good, start an empty one at its address.\n\
         - Otherwise {MAKE_A_NEW_CLUSTER}.\n"
    );
    clap::Error::raw(ErrorKind::InvalidSubcommand, advice).exit()
}
