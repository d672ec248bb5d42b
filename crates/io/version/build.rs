//! Finds the commit in `commit.txt`, which `git archive` and Python's source package fill in, or else asks git.

use std::{fs, path::Path, process::Command};

const DIGITS: usize = 12;

fn main() {
    println!("cargo::rerun-if-changed=commit.txt");
    let archived = fs::read_to_string("commit.txt").ok().filter(|text| !text.starts_with('$'));
    let commit = archived.or_else(checked_out).unwrap_or_default();
    println!("cargo::rustc-env=KVKEEP_COMMIT={}", commit.get(..DIGITS).unwrap_or("unknown"));
}

fn checked_out() -> Option<String> {
    // A copy of the source may lie inside some other repository.
    git(&["rev-parse", "--show-prefix"]).filter(|prefix| prefix == "crates/io/version/")?;
    let branch = git(&["symbolic-ref", "HEAD"]);
    for name in ["HEAD", "logs/HEAD", "reftable"].into_iter().chain(branch.as_deref()) {
        // Cargo takes a missing file for one that has changed.
        if let Some(path) = git(&["rev-parse", "--git-path", name]).filter(|path| Path::new(path).exists()) {
            println!("cargo::rerun-if-changed={path}");
        }
    }
    git(&["rev-parse", "HEAD"])
}

fn git(args: &[&str]) -> Option<String> {
    let output = Command::new("git").args(args).output().ok().filter(|output| output.status.success())?;
    Some(String::from_utf8(output.stdout).ok()?.trim().to_owned())
}
