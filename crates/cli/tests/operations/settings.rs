//! Flags, the environment and the settings file.

use std::fs;

use kvkeep_cluster::Cluster;
use tempfile::TempDir;

use crate::support::*;

#[test]
fn a_flag_beats_the_environment_which_beats_the_file() {
    let mut cluster = Cluster::plan(spec(1, 3)).unwrap();
    let masters = cluster.masters_flag();
    for node in &mut cluster.nodes {
        let (file, disk, listen) = (node.data.with_extension("toml"), &node.data, &node.address);
        // As Notepad saves it.
        let text = format!(
            "\u{feff}disk = [{disk:?}]\r\ndisk-size = \"32 MiB\"\r\nlisten = \"{listen}\"\r\nmasters = [\"{masters}\"]\r\n\
             host = \"file\"\r\nwrite_budget = 1000.5\r\nplaintext-bodies = false\r\nlog-format = \"JSON\"\r\n"
        );
        fs::write(&file, text).unwrap();
        node.argv.splice(2.., ["--config".into(), file.into()]);
    }
    cluster.nodes[1..].iter_mut().for_each(|node| node.env.push(("KVKEEP_HOST".into(), "environment".into())));
    cluster.nodes[2].argv.push("--host=flag".into());
    cluster.start_all().unwrap();
    cluster.wait_ready().unwrap();

    let disks = cluster.status().unwrap().namespaces;
    for (node, host) in cluster.nodes.iter().zip(["file", "environment", "flag"]) {
        assert_eq!(disks.iter().find(|disk| disk.address == node.address).unwrap().host, host);
        assert_eq!(fs::metadata(&node.data).unwrap().len(), 32 << 20);
        assert!(node.log_tail(1).starts_with('{'));
    }
}

#[test]
fn switches_and_numbers_are_read_as_people_type_them() {
    let start = |file: &str, join: Option<&str>| {
        let mut cluster = Cluster::plan(spec(1, 0)).unwrap();
        let master = &mut cluster.masters[0];
        let path = master.data.with_extension("toml");
        fs::write(&path, format!("{file}\nmax-records = 2e6\nSNAPSHOT_AFTER = '64 Mi'")).unwrap();
        master.argv.splice(2.., ["--dir".into(), master.data.clone().into(), "--config".into(), path.into()]);
        master.env.push(("KVKEEP_LISTEN".into(), master.address.as_str().into()));
        master.env.extend(join.map(|word| ("KVKEEP_JOIN".into(), word.into())));
        master.start().unwrap();
        cluster
    };
    // A master that is to join makes no cluster, so it is ready only if the switch is off.
    for (file, join) in
        [("join = 'No'", None), ("join = 0", None), ("join = 1", Some("0")), ("", Some("OFF")), ("", Some(""))]
    {
        start(file, join).wait_ready().unwrap();
    }
    for (file, join) in [("join = 'yes'", None), ("join = false", Some("1")), ("", Some("True"))] {
        let cluster = start(file, join);
        eventually("the master to start", || cluster.masters[0].log_tail(9).contains("master started"));
        kvkeep(["status", "--timeout=4s", "--masters", &cluster.masters_flag()]).fails(4, "no primary");
    }
}

#[test]
fn a_label_that_looks_like_a_number_stays_as_it_was_written() {
    const RACKS: [&str; 3] = ["1.10", "2e3", "1_2"];
    let mut cluster = Cluster::plan(spec(1, 3)).unwrap();
    for (node, rack) in cluster.nodes.iter_mut().zip(RACKS) {
        let file = node.data.with_extension("toml");
        fs::write(&file, format!("\u{feff}rack = {rack} # by the door\r\nram-cache = 0x10_0000\r\n")).unwrap();
        node.argv.extend(["--config".into(), file.into()]);
    }
    cluster.start_all().unwrap();
    cluster.wait_ready().unwrap();
    let disks = || cluster.status().unwrap().namespaces;
    eventually("the labels", || disks().iter().all(|disk| disk.rack.is_some()));
    for (node, rack) in cluster.nodes.iter().zip(RACKS) {
        assert_eq!(disks().into_iter().find(|disk| disk.address == node.address).unwrap().rack.unwrap(), rack);
    }
}

#[test]
fn a_switch_that_is_off_conflicts_with_nothing() {
    for (witness, code, said) in
        [("true", 2, "cannot be used with --witness"), ("false", 1, "can't use the credentials")]
    {
        let mut node =
            command(["node", "--disk=d", "--masters=127.0.0.1:1", "--write-budget=3", "--credentials=/none"]);
        node.env("KVKEEP_WITNESS", witness);
        Ran::to_the_end(node).fails(code, said);
    }
}

/// The units do not restart a server that exits with 2.
#[test]
fn a_file_that_cannot_be_read_is_no_mistake_in_the_settings() {
    kvkeep(["master", "--dir=data", "--config=/not-mounted/master.toml"]).fails(1, "cannot read");
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, b"rack = '\xe9'").unwrap();
    kvkeep(["master", "--dir=data", "--config", file.path().to_str().unwrap()]).fails(2, "not UTF-8");
}

#[test]
fn a_mistake_is_named_and_nothing_is_made() {
    let dir = TempDir::new().unwrap();
    let master = |text: &str| {
        fs::write(dir.path().join("settings.toml"), text).unwrap();
        let mut command = command(["master", "--dir=data", "--config=settings.toml"]);
        command.current_dir(dir.path());
        command
    };
    for (text, named) in [
        ("lisen = '127.0.0.1:1'", "unknown setting \"lisen\""),
        ("[master]", "unknown setting \"master\""),
        ("lease = 'soon'", "in settings.toml: the setting \"lease\": \"soon\" is not a duration"),
        ("log-format = 'xml'", "in settings.toml: the setting \"log-format\": \"xml\" is not one of"),
        ("snapshot-after = '12 parsecs'", "not a size"),
        ("log = 'warning'", "\"warning\" is not a level"),
        ("log = 'kvkeep_net=trace,verbose'", "\"verbose\" is not a level"),
        ("join = 'perhaps'", "true or false"),
        ("lease = ['1s', '2s']", "takes one value"),
        ("lease = '1ms'", "in settings.toml: the setting \"lease\": --lease must be over"),
        ("election_timeout = '1ms'", "in settings.toml: the setting \"election-timeout\""),
        ("listen = '127.0.0.1:1'\nmasters = ['127.0.0.1:2']", "in settings.toml: the setting \"masters\""),
        ("lease = ", "line 1"),
        ("listen = '0.0.0.0:0'\nadvertise = '127.0.0.1:1'", "needs credentials"),
    ] {
        let Ran { code, error, .. } = Ran::to_the_end(master(text));
        assert!(matches!(code, Some(1 | 2)) && error.contains(named), "{text}: {code:?}, {error}");
    }
    let mut misspelt = master("");
    misspelt.env("KVKEEP_LISTN", "127.0.0.1:1");
    Ran::to_the_end(misspelt).fails(2, "did you mean KVKEEP_LISTEN");
    assert!(!dir.path().join("data").exists());
}

#[test]
fn a_time_to_live_of_zero_is_refused() {
    kvkeep(["put", "key", "no-such-file", "--ttl=0", "--masters=127.0.0.1:1"]).fails(2, "leave it out for no limit");
}

#[test]
fn one_command_makes_every_roles_credentials() {
    let dir = TempDir::new().unwrap();
    let credentials = |words: &[&str]| {
        let mut command = command(["credentials"]);
        command.current_dir(dir.path()).args(words);
        Ran::to_the_end(command)
    };
    credentials(&["create", "--tenant="]).fails(1, "1 to 64 bytes");
    let made = credentials(&["create", "--tenant=acme"]).succeeds() + &credentials(&["tenant", "a b"]).succeeds();
    let holders = ["master", "node", "operator", "monitor", "tenant-acme", "tenant-a%20b"];
    assert_eq!(made, holders.map(|holder| format!("credentials/{holder}.pem\n")).concat());
    credentials(&["create"]).fails(1, "already there");
}

#[test]
fn the_sample_settings_are_all_known() {
    for role in ["master", "node"] {
        let (dir, sample) =
            (TempDir::new().unwrap(), format!("{}/../../deploy/{role}.toml", env!("CARGO_MANIFEST_DIR")));
        // Credentials are read after every setting has been accepted, and before anything else is touched.
        kvkeep([role, "--config", &sample, "--credentials", dir.path().to_str().unwrap()])
            .fails(1, "can't use the credentials");
    }
}
