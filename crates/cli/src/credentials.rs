//! `kvkeep credentials`: makes, renews and rotates a cluster's certificates. It prints paths, never contents.

use std::{
    io::{self, Write},
    path::PathBuf,
    time::Duration,
};

use kvkeep_net::{Authority, Holder, RotationStep, fingerprint};
use kvkeep_protocol::ClusterLabel;
use kvkeep_units::parse_duration;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// The authority's private folder.
    #[arg(long, global = true, value_name = "DIR", default_value = "credentials")]
    dir: PathBuf,
    /// How long the certificates that this writes are valid.
    #[arg(long, global = true, value_name = "DURATION", default_value = "2years", value_parser = parse_duration)]
    valid_for: Duration,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make an authority, and files for masters, nodes, operators and monitors
    Create {
        /// Also make this tenant's file. May be repeated.
        #[arg(long, value_name = "NAME")]
        tenant: Vec<String>,
        /// A new cluster's name, or the id of one that exists [default: a random name]
        #[arg(long, value_name = "NAME|ID")]
        cluster: Option<ClusterLabel>,
    },
    /// Make a tenant's file
    Tenant { name: String },
    /// Give every file a new key and certificate. Running processes pick up a replaced file by themselves
    Renew {
        /// Also put this cluster's id in every file, so that workers need it in no list of masters
        #[arg(long, value_name = "ID")]
        cluster: Option<ClusterLabel>,
    },
    /// Replace the authority without downtime, in three steps
    Rotate { step: RotationStep },
    /// Print a code that differs for each version of a holder's file, to check that a copy has arrived
    Fingerprint { file: PathBuf },
}

pub fn run(Args { action, dir, valid_for }: Args) -> anyhow::Result<()> {
    let open = || Authority::open(&dir, valid_for);
    let written = match action {
        Action::Create { tenant, cluster } => {
            let tenants = tenant.into_iter().map(Holder::tenant).collect::<Result<Vec<_>, _>>()?;
            match cluster {
                Some(label) => Authority::create_for(label, &dir, valid_for, &tenants)?,
                None => Authority::create(&dir, valid_for, &tenants)?,
            }
        }
        Action::Tenant { name } => vec![open()?.issue(&Holder::tenant(name)?)?],
        Action::Renew { cluster } => {
            let authority = open()?;
            cluster.map_or(Ok(()), |label| authority.set_cluster(label))?;
            authority.renew()?
        }
        Action::Rotate { step } => open()?.rotate(step)?,
        Action::Fingerprint { file } => return Ok(writeln!(io::stdout(), "{}", fingerprint(&file)?)?),
    };
    for path in written {
        writeln!(io::stdout(), "{}", path.display())?;
    }
    eprintln!(
        "These files are for one cluster. Copy each to its own holder alone. The authority's files never leave {}.",
        dir.display()
    );
    Ok(())
}
