//! `kvkeep up`, and the `cluster.json` that other programs read.

use std::{
    fs,
    net::{SocketAddr, TcpListener},
    path::Path,
    process::{Child, Command, Stdio},
};

use kvkeep::{Client, Config};
use kvkeep_cluster::{Port, spawn_tied};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::support::*;

struct Up {
    child: Child,
    description: Value,
}

impl Up {
    fn start(dir: &Path, flags: &[&str]) -> Result<Self> {
        let mut up = command([&["up", "--dir", dir.to_str().unwrap()], flags].concat());
        up.stderr(Stdio::inherit());
        let mut up = Self { child: spawn_tied(up)?, description: Value::Null };
        eventually("cluster.json", || {
            anyhow::ensure!(up.child.try_wait()?.is_none(), "up ended");
            Ok(dir.join("cluster.json").exists())
        })?;
        up.description = serde_json::from_slice(&fs::read(dir.join("cluster.json"))?)?;
        for process in up.processes().iter().chain(up.description["witnesses"].as_array().unwrap()) {
            Port::set_aside(process["address"].as_str().unwrap().parse::<SocketAddr>()?.port());
        }
        Ok(up)
    }

    fn client(&self) -> Result<Client> {
        Ok(Client::new(Config::new(serde_json::from_value::<Vec<_>>(self.description["masters"].clone())?, TENANT))?)
    }

    fn processes(&self) -> &[Value] {
        self.description["processes"].as_array().unwrap()
    }

    /// Signals `up`, and waits until none of its children is left.
    fn end(mut self, signal: Signal) -> Result<Option<i32>> {
        kill_process(Pid::from_child(&self.child), signal)?;
        let status = self.child.wait()?;
        eventually("the children to end", || Ok(!self.processes().iter().any(is_alive)))?;
        Ok(status.code())
    }
}

impl Drop for Up {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

fn pid(process: &Value) -> Pid {
    Pid::from_raw(process["pid"].as_i64().unwrap() as i32).unwrap()
}

/// An orphan that nobody has reaped has no command line.
fn is_alive(process: &Value) -> bool {
    fs::read(format!("/proc/{}/cmdline", process["pid"])).is_ok_and(|line| !line.is_empty())
}

const SMALL: [&str; 6] = ["--nodes", "2", "--disk-size", "16MiB", "--base-port", "0"];

#[test]
fn up_writes_the_cluster_file_also_for_a_cluster_that_an_earlier_release_made() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let up = Up::start(dir.path(), &["--masters", "1", "--nodes", "1", "--disk-size", "8MiB", "--base-port", "0"])?;
    let name = up.description["name"].as_str().unwrap().to_owned();
    let list = format!("{name}@{}", up.description["masters"][0].as_str().unwrap());
    let file = up.description["cluster_file"].as_str().unwrap().to_owned();
    assert_eq!(fs::read_to_string(&file)?, format!("{list}\n"));
    assert!(up.processes()[1]["argv"].as_array().unwrap().contains(&file.as_str().into()));
    let objects = Objects::new("kept", 5, &[KB]);
    objects.put(&up.client()?)?;
    up.end(Signal::TERM)?;

    let path = dir.path().join("layout.json");
    let mut layout: Value = serde_json::from_slice(&fs::read(&path)?)?;
    layout.as_object_mut().unwrap().remove("name").unwrap();
    fs::write(&path, layout.to_string())?;
    fs::remove_file(&file)?;
    let up = Up::start(dir.path(), &[])?;
    assert_eq!(up.description["id"], name);
    for masters in [list, file] {
        assert_eq!(objects.hits(&Client::new(Config::from_list(masters.parse()?, TENANT))?)?, objects);
    }
    up.end(Signal::TERM).map(drop)
}

#[test]
fn a_first_start_that_is_killed_at_any_time_needs_no_command() -> Result<()> {
    for sign in ["layout.json", "master-0/identity", "cluster", "node-0.disk"] {
        let dir = tempfile::tempdir()?;
        let child = spawn_tied(command([&["up", "--dir", dir.path().to_str().unwrap()], &SMALL[..]].concat()))?;
        eventually(sign, || Ok(dir.path().join(sign).exists()))?;
        let layout: Value = serde_json::from_slice(&fs::read(dir.path().join("layout.json"))?)?;
        drop(Up { child, description: Value::Null });
        // Its children outlive it by a moment.
        let lists = ["masters", "nodes"].map(|role| layout[role].as_array().unwrap());
        for port in lists.into_iter().flatten().map(|port| port.as_u64().unwrap() as u16) {
            eventually("the port to be free", || Ok(Port::claim(port).is_ok()))?;
            Port::set_aside(port);
        }
        let _ = fs::remove_file(dir.path().join("cluster.json"));
        let up = Up::start(dir.path(), &SMALL)?;
        let (objects, file) = (Objects::new("key", 5, &[KB]), up.description["cluster_file"].as_str().unwrap());
        objects.put(&Client::new(Config::from_list(file.parse()?, TENANT))?)?;
        assert_eq!(objects.hits(&up.client()?)?, objects);
        up.end(Signal::TERM)?;
    }
    Ok(())
}

#[test]
fn it_resumes_the_same_cluster_and_stops_frozen_children() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let up = Up::start(dir.path(), &SMALL)?;
    let objects = Objects::new("key", 50, &[100 * KB]);
    objects.put(&up.client()?.with_options(kvkeep::PutOptions { copies: 2, ..Default::default() }))?;
    kvkeep(["up", "--dir", dir.path().to_str().unwrap()]).fails(1, "another `kvkeep up`");
    assert!(dir.path().join("cluster.json").exists());

    assert!(is_alive(&up.description["witnesses"][0]), "two nodes need a third witness");
    let masters = up.description["masters"].clone();
    [0, 4].into_iter().try_for_each(|index| kill_process(pid(&up.processes()[index]), Signal::STOP))?;
    assert_eq!(up.end(Signal::INT)?, Some(0));

    kvkeep(["up", "--dir", dir.path().to_str().unwrap(), "--masters", "5"]).fails(1, "--masters 3");
    let up = Up::start(dir.path(), &["--nodes", "3"])?;
    assert_eq!((&up.description["masters"], up.processes().len()), (&masters, 6));
    assert_eq!(objects.hits(&up.client()?)?, objects);
    assert_eq!(up.end(Signal::TERM)?, Some(0));
    Ok(())
}

/// K15.
#[test]
fn a_sole_nodes_disk_may_be_restored_and_put_back_with_no_command() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let [file, backup, original] = ["node-0.disk", "backup", "original"].map(|name| dir.path().join(name));
    let up = Up::start(dir.path(), &["--nodes", "1", "--disk-size", "8MiB", "--base-port", "0"])?;
    let objects = Objects::new("key", 5, &[KB]);
    objects.put(&up.client()?)?;
    let masters = up.description["masters"][0].as_str().unwrap().to_owned();
    eventually("three witnesses to sit", || {
        let status = kvkeep(["status", "--json", "--masters", &masters]).json();
        Ok(status["witnesses"].as_array().unwrap().iter().all(|disk| disk["seated"] == true))
    })?;
    up.end(Signal::TERM)?;
    fs::copy(&file, &backup)?;
    fs::rename(&file, &original)?;
    for next in [backup, original] {
        fs::rename(next, &file)?;
        let up = Up::start(dir.path(), &[])?;
        assert_eq!(objects.hits(&up.client()?)?, objects);
        up.end(Signal::TERM)?;
    }
    Ok(())
}

#[test]
fn a_sole_node_of_0_4_0_gets_its_witnesses() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let archive = format!("{}/tests/fixtures/version-10-up.tar.gz", env!("CARGO_MANIFEST_DIR"));
    assert!(Command::new("tar").args(["-xzf", &archive, "-C"]).arg(dir.path()).status()?.success());
    kvkeep_master_server::identity::renew(&dir.path().join("master-0"))?;
    let up = Up::start(dir.path(), &[])?;
    let objects = Objects::new("key", 5, &[KB]);
    objects.put(&up.client()?)?;
    assert_eq!(up.description["witnesses"].as_array().unwrap().len(), 2);
    let master = up.description["masters"][0].as_str().unwrap();
    kvkeep(["upgrade", "finish", "--masters", master, "--timeout", "60s"]).succeeds();
    up.end(Signal::TERM)?;
    for _ in 0..2 {
        let up = Up::start(dir.path(), &[])?;
        assert_eq!(up.description["witnesses"].as_array().unwrap().iter().filter(|it| is_alive(it)).count(), 2);
        assert_eq!(objects.hits(&up.client()?)?, objects);
        up.end(Signal::TERM)?;
    }
    Ok(())
}

/// B1757.
#[test]
fn on_copied_disks_it_says_what_to_run() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let up = Up::start(dir.path(), &SMALL)?;
    Objects::new("key", 5, &[KB]).put(&up.client()?)?;
    up.end(Signal::TERM)?;
    let [copy, said] = ["copy", "said"].map(|name| dir.path().join(name));
    for disk in ["node-0.disk", "node-1.disk", "witness.disk"].map(|name| dir.path().join(name)) {
        fs::copy(&disk, &copy)?;
        fs::rename(&copy, &disk)?;
    }
    let mut up = command(["up", "--dir", dir.path().to_str().unwrap()]);
    up.stderr(fs::File::create(&said)?);
    let _up = Up { child: spawn_tied(up)?, description: Value::Null };
    eventually("the advice", || Ok(fs::read_to_string(&said)?.contains("`kvkeep ")))
}

#[test]
fn it_outlives_a_child_whose_argv_then_restarts_it() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let mut up = Up::start(dir.path(), &SMALL)?;
    let (objects, client) = (Objects::new("key", 50, &[100 * KB]), up.client()?);
    objects.put(&client)?;

    let mut restarted = Vec::new();
    for (index, role) in [(0, "master"), (3, "node")] {
        let process = &up.processes()[index];
        let data = Path::new(process["data"].as_str().unwrap());
        assert!(process["role"] == role && data.is_absolute() && data.exists());
        kill_process(pid(process), Signal::KILL)?;
        eventually("up to reap it", || Ok(!Path::new(&format!("/proc/{}", process["pid"])).exists()))?;
        if role == "master" {
            fs::remove_dir_all(data)?;
        }
        let argv: Vec<String> = serde_json::from_value(process["argv"].clone())?;
        let mut again = Command::new(&argv[0]);
        again.args(&argv[1..]).current_dir("/").stderr(Stdio::null());
        restarted.push(Up { child: spawn_tied(again)?, description: Value::Null });
    }
    assert_eq!(objects.hits(&client)?, objects);
    assert!(up.child.try_wait()?.is_none());
    assert_eq!(up.end(Signal::KILL)?, None);
    Ok(())
}

#[test]
fn it_runs_a_hundred_nodes() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let up = Up::start(dir.path(), &["--nodes", "100", "--disk-size", "1MiB", "--base-port", "0"])?;
    let (objects, client) = (Objects::new("key", 500, &[10 * KB]), up.client()?);
    objects.put(&client)?;
    assert_eq!(objects.hits(&client)?, objects);
    assert_eq!(up.end(Signal::TERM)?, Some(0));
    Ok(())
}

#[test]
fn it_says_why_it_cannot_start() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let up = |flags: &[&str]| kvkeep([&["up", "--dir", dir.path().to_str().unwrap()], flags].concat());
    let port = Port::free()?;
    let _listener = TcpListener::bind(port.address().as_str())?;
    up(&["--base-port", &port.number().to_string()]).fails(1, &format!("port {} is in use", port.number()));
    up(&["--base-port", "0", "--disk-size", "1KiB"]).fails(1, "64 KiB");
    assert!(!dir.path().join("cluster.json").exists());

    // A start that failed binds nobody to its flags.
    assert_eq!(Up::start(dir.path(), &SMALL)?.end(Signal::TERM)?, Some(0));
    Ok(())
}

#[test]
fn a_resumed_cluster_grows_its_disks_and_keeps_every_object() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (old, new) = (Objects::new("old", 20, &[100 * KB]), Objects::new("new", 1000, &[100 * KB]));
    let up = Up::start(dir.path(), &SMALL)?;
    old.put(&up.client()?)?;
    assert_eq!(up.end(Signal::TERM)?, Some(0));

    let up = Up::start(dir.path(), &["--disk-size", "96MiB"])?;
    let client = up.client()?;
    new.put(&client)?;
    assert_eq!((old.hits(&client)?, new.hits(&client)?), (old, new));
    assert_eq!(up.end(Signal::TERM)?, Some(0));
    kvkeep(["up", "--dir", dir.path().to_str().unwrap(), "--disk-size", "16MiB"]).fails(1, "can only grow");
    Ok(())
}

#[test]
fn a_growth_that_fails_binds_no_later_start() -> Result<()> {
    let (dir, objects) = (tempfile::tempdir()?, Objects::new("key", 20, &[100 * KB]));
    let up = Up::start(dir.path(), &SMALL)?;
    objects.put(&up.client()?)?;
    up.end(Signal::TERM)?;

    kvkeep(["up", "--dir", dir.path().to_str().unwrap(), "--nodes", "3", "--disk-size", "128TiB"]).fails(1, "64 TiB");
    Up::start(dir.path(), &["--disk-size", "128TiB"])?.end(Signal::TERM)?;
    let up = Up::start(dir.path(), &SMALL)?;
    assert_eq!(objects.hits(&up.client()?)?, objects);
    up.end(Signal::TERM).map(drop)
}

#[test]
fn a_start_without_the_masters_folders_forgets_nothing() -> Result<()> {
    let (dir, away, objects) = (tempfile::tempdir()?, tempfile::tempdir()?, Objects::new("key", 20, &[100 * KB]));
    let move_masters = |from: &Path, to: &Path| {
        ["master-0", "master-1", "master-2"].iter().try_for_each(|name| fs::rename(from.join(name), to.join(name)))
    };
    let up = Up::start(dir.path(), &SMALL)?;
    objects.put(&up.client()?)?;
    up.end(Signal::TERM)?;

    move_masters(dir.path(), away.path())?;
    kvkeep([&["up", "--dir", dir.path().to_str().unwrap()], &SMALL[..]].concat()).fails(1, "no master's folder");
    assert!(!dir.path().join("master-0").exists());
    move_masters(away.path(), dir.path())?;
    let up = Up::start(dir.path(), &SMALL)?;
    assert_eq!(objects.hits(&up.client()?)?, objects);
    up.end(Signal::TERM).map(drop)
}

#[test]
fn up_deals_its_processes_out_to_racks_and_remembers_them() -> Result<()> {
    let dir = tempfile::tempdir()?;
    for flags in [&[&SMALL[..], &["--racks", "2"]].concat()[..], &[]] {
        let up = Up::start(dir.path(), flags)?;
        let masters = serde_json::from_value::<Vec<String>>(up.description["masters"].clone())?.join(",");
        let status = kvkeep(["status", "--json", "--timeout", "60s", "--masters", &masters]).json();
        let mut racks = Vec::from_iter(status["namespaces"].as_array().unwrap().iter().map(|it| it["rack"].as_str()));
        racks.sort();
        assert_eq!(racks, [Some("rack-0"), Some("rack-1")]);
        assert_eq!(up.end(Signal::TERM)?, Some(0));
    }
    Ok(())
}

#[test]
fn up_runs_several_groups_with_one_page_and_grows_by_one() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let up = Up::start(dir.path(), &[&SMALL[..], &["--groups", "2", "--masters", "1"]].concat())?;
    let file = up.description["cluster_file"].as_str().unwrap().to_owned();
    let run = |arguments: &[&str]| kvkeep([arguments, &["--masters", &file, "--timeout", "60s"]].concat());
    assert_eq!(Vec::from_iter(up.processes().iter().map(|it| &it["group"])), [0, 0, 0, 1, 1, 1]);
    let page = up.description["page"].as_str().unwrap().trim_start_matches("http://").trim_end_matches('/');
    let (_, answer) = crate::common::get(&page.into(), "/status.json");
    let shown: Value = serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1)?;
    assert_eq!(shown["status"]["groups"].as_array().unwrap().len(), 2);
    run(&["put", "--group", "1", "key", &file]).succeeds();
    run(&["quota", TENANT, "9MB"]).succeeds();
    let lines = fs::read_to_string(&file)?;
    up.end(Signal::TERM)?;

    kvkeep(["up", "--dir", dir.path().to_str().unwrap(), "--groups", "1"]).fails(1, "can only grow");
    let up = Up::start(dir.path(), &["--groups", "3"])?;
    assert_eq!(run(&["get", "--group", "1", "key"]).succeeds(), lines);
    let third = run(&["status", "--json", "--group", "2"]).json();
    assert_eq!((&third["tenants"][0]["quota"], up.processes().len()), (&9_000_000.into(), 9));
    run(&["groups", "retire", "1"]).succeeds();
    up.end(Signal::TERM)?;

    let up = Up::start(dir.path(), &[])?;
    assert_eq!(Vec::from_iter(up.processes().iter().map(|it| &it["group"])), [0, 0, 0, 2, 2, 2]);
    up.end(Signal::TERM).map(drop)
}

/// B2430. After its first four seconds, `up` took a standby's word that no witness was seated.
#[test]
fn a_slow_first_start_still_ends() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let flags = [&["up", "--dir", dir.path().to_str().unwrap(), "--masters", "7"], &SMALL[..]].concat();
    let up = Up { child: spawn_tied(command(flags))?, description: Value::Null };
    eventually("the pending line", || Ok(dir.path().join("cluster").exists()))?;
    kill_process(Pid::from_child(&up.child), Signal::STOP)?;
    std::thread::sleep(std::time::Duration::from_millis(4500));
    kill_process(Pid::from_child(&up.child), Signal::CONT)?;
    eventually("cluster.json", || Ok(dir.path().join("cluster.json").exists()))
}
