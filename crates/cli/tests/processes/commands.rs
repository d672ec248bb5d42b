//! The commands, as a person or a script uses them.

use std::{fs, io::Write, process::Stdio};

use kvkeep_cluster::{Port, Value, spawn_tied};
use serde_json::json;

use crate::support::*;

#[test]
fn put_get_and_remove_tell_their_outcomes_apart() -> Result<()> {
    let rig = Rig::with(spec(1))?;
    let [source, target] = ["source", "target"].map(|name| rig.path(name).to_str().unwrap().to_owned());
    let body = Value::new(b"body", 0).to_vec(3 * MB + 1);
    fs::write(&source, &body)?;
    fs::write(&target, "earlier")?;

    rig.run(&["get", "key", &target]).fails(3, "not cached");
    assert_eq!(fs::read(&target)?, b"earlier");
    assert_eq!(rig.run(&["put", "key", &source]).succeeds(), "SAVED\n");
    rig.run(&["put", "key", &target]).fails(5, "already cached");
    rig.run(&["get", "key", &target, "--tenant", "other"]).fails(3, "not cached");
    assert_eq!(
        rig.run(&["get", "key", &target, "--json"]).json(),
        json!({"status": "HIT", "size": body.len(), "cause": null})
    );
    assert!(fs::read(&target)? == body);
    assert_eq!(rig.run(&["remove", "key"]).succeeds(), "REMOVED\n");
    rig.run(&["remove", "key"]).fails(3, "not cached");

    let mut put = command(["put", "piped", "-"]);
    put.env("KVKEEP_MASTERS", rig.masters_flag()).stdin(Stdio::piped());
    let mut put = spawn_tied(put)?;
    put.stdin.take().unwrap().write_all(b"through a pipe")?;
    Ran::from(put.wait_with_output()?).succeeds();
    assert_eq!(rig.run(&["get", "piped"]).succeeds(), "through a pipe");

    // As in `kvkeep get piped /dev/stdout >> target`.
    fs::write(&target, "sent ")?;
    let mut appending = command(["get", "piped", "/dev/stdout", "--masters", &rig.masters_flag(), "--timeout", "60"]);
    appending.stdout(fs::File::options().append(true).open(&target)?);
    Ran::to_the_end(appending).succeeds();
    assert_eq!(fs::read(&target)?, b"sent through a pipe");
    rig.finish()
}

#[test]
fn a_get_keeps_a_files_owner_and_mode_but_not_its_setuid_bit() -> Result<()> {
    use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
    let (rig, name) = (Rig::new(1)?, "file");
    rig.put("key", 1, &[KB])?;
    fs::write(rig.path(name), "earlier")?;
    // Only root can.
    _ = chown(rig.path(name), Some(1234), Some(1234));
    fs::set_permissions(rig.path(name), fs::Permissions::from_mode(0o6775))?;
    let before = fs::metadata(rig.path(name))?;
    rig.run(&["get", "key-0", rig.path(name).to_str().unwrap()]).succeeds();
    let after = fs::metadata(rig.path(name))?;
    assert_eq!((after.len(), after.mode() & 0o7777), (KB as u64, 0o775));
    assert_eq!((after.uid(), after.gid()), (before.uid(), before.gid()));
    rig.finish()
}

#[test]
fn a_get_that_fails_partway_leaves_no_file() -> Result<()> {
    let rig = Rig::new(1)?;
    rig.put("key", 1, &[8 * MB])?;
    kvkeep_cluster::damage(&rig.nodes[0].data, rig.extents_of("key-0")?[0].offset + 7 * MB as u64, 1)?;
    fs::create_dir(rig.path("out"))?;
    rig.run(&["get", "key-0", rig.path("out/file").to_str().unwrap()]).fails(3, "not cached");
    assert_eq!(fs::read_dir(rig.path("out"))?.count(), 0);
    rig.finish()
}

#[test]
fn status_dump_and_check_agree() -> Result<()> {
    let rig = Rig::new(2)?;
    rig.put("key", 3000, &[KB])?;
    let status = rig.run(&["status", "--json"]).json();
    assert_eq!(status["objects"], 3000);
    assert!(rig.run(&["status"]).succeeds().starts_with(&format!("cluster {},", status["cluster"].as_str().unwrap())));
    let primary = status["masters"].as_array().unwrap().iter().find(|master| master["role"] == "primary").unwrap();
    assert_eq!(primary["address"], status["primary"]);
    let dump: Vec<serde_json::Value> =
        rig.run(&["dump"]).succeeds().lines().map(serde_json::from_str).collect::<Result<_, _>>()?;
    for disk in status["namespaces"].as_array().unwrap() {
        let own = || dump.iter().filter(|extent| extent["namespace"] == disk["id"]);
        assert_eq!((disk["state"].as_str(), &disk["objects"]), (Some("open"), &json!(own().count())));
        assert_eq!(disk["used"], own().map(|extent| extent["length"].as_u64().unwrap()).sum::<u64>());
        assert!(rig.run(&["status"]).succeeds().contains(disk["id"].as_str().unwrap()));
    }
    assert_eq!(
        rig.run(&["check", "--json"]).json(),
        json!({"objects": 3000, "extents": 3000, "bytes": 3000 * 4096, "problems": []})
    );

    for arguments in [&["dump"][..], &["status"], &["get", "key-0"]] {
        let mut reader_left = command([arguments, &["--masters", &rig.masters_flag(), "--timeout", "60"]].concat());
        reader_left.stdout(std::io::pipe()?.1);
        let ran = Ran::to_the_end(reader_left);
        assert_eq!((ran.code, ran.error.as_str()), (Some(0), ""));
    }
    rig.finish()
}

#[test]
fn without_a_cluster_commands_say_so() -> Result<()> {
    let port = Port::free()?;
    let run =
        |arguments: &[&str]| kvkeep([arguments, &["--masters", port.address().as_str(), "--timeout", "0.2"]].concat());
    let status: serde_json::Value = serde_json::from_str(&run(&["status", "--json"]).fails(4, "no master"))?;
    assert_eq!((&status["primary"], &status["masters"][0]["role"]), (&json!(null), &json!("unreachable")));
    run(&["dump"]).fails(4, "no master");
    run(&["get", "key"]).fails(4, "no primary");
    Ok(())
}

#[test]
fn a_quota_bounds_a_tenant_and_a_purge_empties_it() -> Result<()> {
    let rig = Rig::new(1)?;
    let other = kvkeep::Client::new(kvkeep::Config::new(rig.addresses(), "other"))?;
    let theirs = Objects::new("key", 10, &[100 * KB]).version(1);
    theirs.put(&other)?;

    assert_eq!(rig.run(&["quota", TENANT, "2MB", "--json"]).json()["quota"], 2 * MB);
    let ours = Objects::new("key", 60, &[100 * KB]);
    (0..60).try_for_each(|number| ours.numbered([number]).put(&rig.client))?;
    assert!((1..=20).contains(&ours.hits(&rig.client)?.len()));
    assert_eq!(rig.run(&["quota", TENANT, "none", "--json"]).json()["quota"], json!(null));

    rig.run(&["purge", TENANT]).succeeds();
    rig.all_miss(&ours)?;
    assert_eq!(theirs.hits(&other)?, theirs);
    rig.finish()
}
