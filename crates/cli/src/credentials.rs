//! `kvkeep credentials`: makes, renews and rotates a cluster's certificates. It prints paths, never contents.

use std::{
    io::{self, Write},
    path::PathBuf,
    time::Duration,
};

use kvkeep_net::{Authority, Holder, RotationStep, fingerprint};
use kvkeep_protocol::ClusterName;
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
        /// The cluster's name. For one that exists, give what `kvkeep status` shows [default: a random one]
        #[arg(long, value_name = "NAME")]
        cluster: Option<ClusterName>,
    },
    /// Make a tenant's file
    Tenant { name: String },
    /// Give every file a new key and certificate. Running processes pick up a replaced file by themselves
    Renew {
        /// Also put this cluster's name in every file. Give what `kvkeep status` shows
        #[arg(long, value_name = "NAME")]
        cluster: Option<ClusterName>,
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
                Some(name) => Authority::create_for(name, &dir, valid_for, &tenants)?,
                None => Authority::create(&dir, valid_for, &tenants)?,
            }
        }
        Action::Tenant { name } => vec![open()?.issue(&Holder::tenant(name)?)?],
        Action::Renew { cluster } => {
            let authority = open()?;
            cluster.map_or(Ok(()), |name| authority.set_cluster_name(name))?;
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
