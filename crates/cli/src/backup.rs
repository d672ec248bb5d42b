//! `kvkeep backup`, and the reading of a backup for `kvkeep init --from`.
//!
//! A backup holds the tenants' quotas, which are all that an operator sets in a cluster. It holds no record, since an old
//! record could bring a removed value back.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use kvkeep_protocol::TenantId;
use serde::{Deserialize, Serialize};

use crate::{operator::OperatorArgs, output};

const VERSION: u32 = 1;

#[derive(clap::Args)]
#[command(mut_arg("group", |group| group.hide(true)))]
pub struct BackupArgs {
    #[command(flatten)]
    operator: OperatorArgs,
    /// Where to write it, or - for standard output. An earlier file is replaced only by a whole backup
    file: PathBuf,
}

#[derive(Serialize, Deserialize)]
struct Backup {
    kvkeep_backup: u32,
    quotas: Vec<Quota>,
}

#[derive(Serialize, Deserialize)]
pub struct Quota {
    pub tenant: TenantId,
    pub name: Option<String>,
    pub bytes: u64,
}

pub fn back_up(BackupArgs { operator, file }: BackupArgs) -> anyhow::Result<()> {
    let quotas = operator.open_whole()?.quotas();
    let count = quotas.len();
    let text = serde_json::to_string_pretty(&Backup { kvkeep_backup: VERSION, quotas })? + "\n";
    if file == Path::new("-") {
        io::stdout().write_all(text.as_bytes())?;
    } else {
        output::replace_file(&file, text.as_bytes())?;
    }
    output::note(format_args!("backed up {count} quotas"));
    Ok(())
}

/// Reads a backup of this release or an earlier one, from a file or from `-`.
pub fn read_quotas(path: &Path) -> anyhow::Result<Vec<Quota>> {
    let read = || if path == Path::new("-") { quotas_in(io::stdin().lock()) } else { quotas_in(File::open(path)?) };
    read().with_context(|| format!("cannot read the backup {}", path.display()))
}

fn quotas_in(input: impl Read) -> anyhow::Result<Vec<Quota>> {
    const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
    let mut input = BufReader::new(input);
    if input.fill_buf()?.starts_with(BYTE_ORDER_MARK) {
        input.consume(BYTE_ORDER_MARK.len());
    }
    if !input.fill_buf()?.trim_ascii_start().starts_with(b"{") {
        let quotas = kvkeep_master_server::quotas_in_backup(input)?;
        return Ok(quotas.into_iter().map(|(tenant, name, bytes)| Quota { tenant, name, bytes }).collect());
    }
    let Backup { kvkeep_backup, quotas } = serde_json::from_reader(input).context("it is damaged, or is no backup")?;
    ensure!(kvkeep_backup == VERSION, "it has version {kvkeep_backup}, and this kvkeep reads {VERSION}");
    Ok(quotas)
}
