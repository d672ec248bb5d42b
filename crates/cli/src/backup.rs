//! `kvkeep backup` and `kvkeep restore`.

use std::{
    fs::File,
    io::{self, IsTerminal, Seek, Write},
    os::{fd::AsRawFd, unix::fs::OpenOptionsExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use kvkeep_protocol::admin::{AdminReply, AdminRequest};
use rustix::fs::{AtFlags, CWD, OFlags, linkat};
use tempfile::TempPath;

use crate::{
    operator::{OperatorArgs, explain, is_unconfirmed, lost_history, require_whole_history},
    output,
};

#[derive(clap::Args)]
pub struct BackupArgs {
    #[command(flatten)]
    operator: OperatorArgs,
    /// Where to write it, or - for standard output. An earlier file is replaced only by a whole backup
    file: PathBuf,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// The backup, or - for standard input
    file: PathBuf,
    /// A stopped master's folder, which must be empty or missing
    #[arg(long)]
    dir: PathBuf,
}

pub fn back_up(BackupArgs { operator, file }: BackupArgs) -> anyhow::Result<()> {
    let size = if file == Path::new("-") {
        ensure!(!io::stdout().is_terminal(), "a backup is not text: name a file, or redirect the output");
        fetch(&operator, &mut io::stdout().lock())?
    } else {
        fetch_into(&operator, &file).with_context(|| format!("cannot back up to {}", file.display()))?
    };
    output::note(format_args!("backed up {}", output::size(size)));
    Ok(())
}

/// Only its owner can read the file, which holds the secret that signs marks.
fn fetch_into(operator: &OperatorArgs, path: &Path) -> anyhow::Result<u64> {
    ensure!(path.is_file() || !path.exists(), "it is not a regular file");
    let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let folder = path.parent().unwrap_or(&path);
    // It has no name until it is whole, so a signal leaves nothing behind.
    let unnamed =
        File::options().read(true).write(true).mode(0o600).custom_flags(OFlags::TMPFILE.bits() as i32).open(folder);
    let mut file = unnamed.or_else(|_| tempfile::tempfile_in(folder))?;
    let size = fetch(operator, &mut file)?;
    file.sync_data()?;
    give_a_name(file, folder)?.persist(&path).map_err(|error| error.error)?;
    File::open(folder).map_or(Ok(()), |folder| folder.sync_all())?;
    Ok(size)
}

/// Some file systems, such as NFS, can't link a file that has no name. It is then copied.
fn give_a_name(mut file: File, folder: &Path) -> io::Result<TempPath> {
    let (mut builder, open) = (tempfile::Builder::new(), format!("/proc/self/fd/{}", file.as_raw_fd()));
    builder.prefix(".kvkeep-");
    if let Ok(linked) = builder.make_in(folder, |name| Ok(linkat(CWD, &open, CWD, name, AtFlags::SYMLINK_FOLLOW)?)) {
        return Ok(linked.into_temp_path());
    }
    let mut copy = builder.tempfile_in(folder)?;
    file.rewind()?;
    io::copy(&mut file, &mut copy)?;
    copy.as_file().sync_data()?;
    Ok(copy.into_temp_path())
}

fn fetch(args: &OperatorArgs, out: &mut impl Write) -> anyhow::Result<u64> {
    let mut written = Ok(0);
    let write = |reply| {
        if let (AdminReply::Backup(bytes), &Ok(size)) = (reply, &written) {
            written = out.write_all(&bytes).map(|()| size + bytes.len() as u64);
        }
    };
    let mut operator = args.open()?;
    let status = operator.wait_until("the witnesses", |it| !is_unconfirmed(it) || lost_history(it).is_some())?;
    require_whole_history(&status)?;
    operator.admin.stream(AdminRequest::Backup, args.timeout, write).map_err(explain)?;
    written.and_then(|size| out.flush().map(|()| size)).context("the backup could not be written")
}

pub fn restore(RestoreArgs { file, dir }: RestoreArgs) -> anyhow::Result<()> {
    let restored = if file == Path::new("-") {
        kvkeep_master_server::restore(&dir, io::stdin().lock())
    } else {
        File::open(&file).map_err(Into::into).and_then(|backup| kvkeep_master_server::restore(&dir, backup))
    };
    let position = restored.with_context(|| format!("cannot restore {} to {}", file.display(), dir.display()))?;
    Ok(output::line(format_args!(
        "restored log position {position}. Once every master is restored and started, run `kvkeep recover`"
    ))?)
}
