//! The build script, in a repository of the test's own.

use std::{fs, path::Path, process::Command};

const MANIFEST: &str = "[package]\nname = \"probe\"\nedition = \"2024\"\n[workspace]\n";
const COMMIT: &str = "git add . && git -c user.name=a -c user.email=a@example.com commit -qm a --allow-empty --no-gpg-sign && git rev-parse --short=12 HEAD";
/// Prints the commit, and then whether anything was compiled.
const BUILD: &str = "cargo run --offline --manifest-path crates/io/version/Cargo.toml --target-dir target 2>log; grep -c Compiling log || true";

fn sh(folder: &Path, script: &str) -> String {
    let output = Command::new("sh").args(["-ec", script]).current_dir(folder).output().unwrap();
    assert!(output.status.success(), "{script}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn each_kind_of_source_names_its_commit_and_only_a_new_commit_rebuilds() {
    let folder = tempfile::tempdir().unwrap();
    let (root, package) = (folder.path(), folder.path().join("crates/io/version"));
    fs::create_dir_all(package.join("src")).unwrap();
    for (name, text) in [
        ("Cargo.toml", MANIFEST),
        ("build.rs", include_str!("../build.rs")),
        (".gitattributes", include_str!("../.gitattributes")),
        ("commit.txt", "$Format:%H$\n"),
        ("src/main.rs", "fn main() { println!(env!(\"KVKEEP_COMMIT\")) }"),
    ] {
        fs::write(package.join(name), text).unwrap();
    }
    sh(root, "git init -q && echo target >.gitignore");
    let first = sh(root, COMMIT);
    assert_eq!(sh(root, &format!("git pack-refs --all; {BUILD}")), format!("{first}1\n"));
    assert_eq!(sh(root, &format!("touch new; git add new; {BUILD}")), format!("{first}0\n"));
    let second = sh(root, COMMIT);
    assert_eq!(sh(root, BUILD), format!("{second}1\n"));

    // Both lie inside a repository that has moved on.
    sh(root, &format!("git archive --prefix=archive/ HEAD | tar x; mkdir copy; cp -r crates copy; {COMMIT}"));
    assert_eq!(sh(&root.join("archive"), BUILD), format!("{second}1\n"));
    assert_eq!(sh(&root.join("copy"), BUILD), "unknown\n1\n");
}
