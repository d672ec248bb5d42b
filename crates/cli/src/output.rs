//! Writing to the terminal and to files. A closed pipe is an error to return, never a panic.

use std::{
    fmt::Display,
    fs::{self, File, Permissions},
    io::{self, Write},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
};

use anyhow::Context;

pub fn line(text: impl Display) -> io::Result<()> {
    writeln!(io::stdout().lock(), "{text}")
}

pub fn json(value: &impl serde::Serialize) -> anyhow::Result<()> {
    Ok(line(serde_json::to_string(value)?)?)
}

/// For the person watching, on standard error.
pub fn note(text: impl Display) {
    let _ = writeln!(io::stderr().lock(), "{text}");
}

/// Afterwards the file holds all of `bytes`, or else what it held before. New bytes never inherit setuid or setgid.
pub fn replace_file(path: &Path, bytes: &[u8]) -> anyhow::Result<()> {
    let replace = || -> io::Result<()> {
        let existing = fs::metadata(path).ok();
        // Replacing a pipe, a device or the file behind a descriptor would cut off whoever has it open.
        let Some(target) = follow_links(path)?.filter(|_| existing.as_ref().is_none_or(fs::Metadata::is_file)) else {
            return File::options().append(true).open(path)?.write_all(bytes);
        };
        let mode = existing.as_ref().map_or(0o666, |metadata| metadata.mode() & 0o777);
        let folder = target.parent().unwrap_or(&target);
        let mut builder = tempfile::Builder::new();
        let mut file = builder.prefix(".kvkeep-").permissions(Permissions::from_mode(mode)).tempfile_in(folder)?;
        if let Some(existing) = existing {
            // Only root may give a file away. Where the owner or group changes, the umask narrows the old mode.
            if fchown(file.as_file(), Some(existing.uid()), Some(existing.gid())).is_ok() {
                file.as_file().set_permissions(Permissions::from_mode(mode))?;
            }
        }
        file.write_all(bytes)?;
        file.as_file().sync_data()?;
        file.persist(&target).map_err(|error| error.error)?;
        // A folder that may be written need not be readable.
        File::open(folder).map_or(Ok(()), |folder| folder.sync_all())
    };
    replace().with_context(|| format!("cannot write {}", path.display()))
}

/// `None` for a descriptor, or a circle of links. The folders are left as they are named, since only the kernel can follow a link
/// such as /proc/PID/root into a container.
fn follow_links(path: &Path) -> io::Result<Option<PathBuf>> {
    const MOST_LINKS: usize = 40;
    let mut path = std::path::absolute(path)?;
    for _ in 0..MOST_LINKS {
        let (Ok(target), Some(folder)) = (fs::read_link(&path), path.parent()) else { return Ok(Some(path)) };
        if folder.canonicalize().is_ok_and(|folder| folder.starts_with("/proc") && folder.ends_with("fd")) {
            break;
        }
        path = folder.join(target);
    }
    Ok(None)
}

/// Such as `1.5 GiB`.
pub fn size(bytes: u64) -> String {
    indicatif::HumanBytes(bytes).to_string()
}

/// Left-aligned columns. Cells may come from other machines, so control characters are shown escaped.
pub fn table(rows: &[Vec<String>]) -> String {
    let escape_one = |c: char| if "'\"".contains(c) { c.to_string() } else { c.escape_debug().to_string() };
    let escape = |cell: &String| cell.chars().map(escape_one).collect::<String>();
    let rows: Vec<Vec<String>> = rows.iter().map(|row| row.iter().map(escape).collect()).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths: Vec<_> = (0..rows.first().map_or(0, Vec::len)).map(width).collect();
    let render = |row: &Vec<String>| {
        let cells: Vec<_> = row.iter().zip(&widths).map(|(cell, &width)| format!("{cell:width$}")).collect();
        cells.join("  ").trim_end().to_owned()
    };
    rows.iter().map(render).collect::<Vec<_>>().join("\n")
}
