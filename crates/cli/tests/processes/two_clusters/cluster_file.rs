//! Processes that are given a cluster file, as it is written, damaged and given another id.

use std::{fs, path::PathBuf};

use kvkeep::{Cause, Client, Config, Disk, LocalCache, MasterList};
use kvkeep_cluster::Process;

use super::{awaits_dispute, flag, pair, set_masters};
use crate::support::*;

/// A cluster whose three nodes and client are given its file.
struct Filed {
    rig: Rig,
    file: PathBuf,
}

impl Filed {
    fn start() -> Result<Self> {
        let mut rig = Rig::with(Spec { disk_size: 8 << 20, ..as_shipped(1, 3) })?;
        let file = rig.path("cluster-file");
        for node in &mut rig.nodes {
            set_masters(node, file.to_str().unwrap());
            node.restart()?;
        }
        let mut filed = Self { rig, file };
        assert!(filed.init(&[]).succeeds().contains("only its id was recorded"));
        filed.rig.wait_ready()?;
        filed.rig.client = Client::new(filed.config())?;
        Ok(filed)
    }

    fn config(&self) -> Config {
        Config::from_list(self.file.to_str().unwrap().parse().unwrap(), TENANT)
    }

    fn init(&self, flags: &[&str]) -> Ran {
        let (masters, file) = (flag(&self.rig.addresses()), self.file.to_str().unwrap());
        let timeout: &[_] = if flags.contains(&"--timeout") { &[] } else { &["--timeout", "60s"] };
        kvkeep([&["init", "--masters", &masters, "--cluster-file", file], flags, timeout].concat())
    }

    fn line(&self) -> MasterList {
        fs::read_to_string(&self.file).unwrap().parse().unwrap()
    }

    /// Empties the masters' folders, and gives the id in the file.
    fn lose_masters(&mut self) -> Result<String> {
        for master in &mut self.rig.masters {
            master.kill();
            master.wipe()?;
            master.start()?;
        }
        Ok(self.line().id.unwrap().to_string())
    }

    fn await_successor(&mut self, disks: usize) -> Result<()> {
        self.rig.id = self.line().id;
        let is_ready = |status: &kvkeep_protocol::admin::ClusterStatus| {
            status.namespaces.iter().filter(|disk| disk.state == Open).count() == disks
        };
        self.rig.wait_for("every disk to move", is_ready).map(drop)
    }
}

fn holds(path: &std::path::Path, marker: &[u8]) -> bool {
    fs::read(path).unwrap().windows(marker.len()).any(|bytes| bytes == marker)
}

#[test]
fn workers_lenders_and_nodes_move_to_a_successor_with_no_restart_and_keep_nothing() -> Result<()> {
    let mut filed = Filed::start()?;
    let (lent, near) = (filed.rig.path("lent.disk"), filed.rig.path("near"));
    let lender = Client::new(Config { disk: Some(Disk::new(&lent, 8 << 20)), ..filed.config() })?;
    let cached = Client::new(Config { local_cache: Some(LocalCache::new(near, 16 << 20)), ..filed.config() })?;
    let unmoved = filed.rig.new_client()?;
    let (on_nodes, on_lender) = (filed.rig.put("node", 30, &[10 * KB])?, Objects::new("lent", 5, &[10 * KB]));
    on_lender.put(&lender)?;
    let secret = Vec::from_iter((0..8 * KB).map(|_| rand::random::<u8>()));
    assert_eq!(lender.put("secret", &secret[..])?.status, Status::Saved);
    assert!(holds(&lent, &secret[..64]));
    assert_eq!((on_nodes.hits(&cached)?, on_lender.hits(&unmoved)?), (on_nodes.clone(), on_lender.clone()));
    let (location, pids) = (filed.rig.locate("node-0")?, Vec::from_iter(filed.rig.nodes.iter().map(Process::pid)));

    let old = filed.lose_masters()?;
    filed.init(&[]).fails(1, &format!("--succeeds {old}"));
    filed.init(&["--succeeds", &old]).succeeds();
    filed.await_successor(4)?;
    for client in [&filed.rig.client, &lender, &cached] {
        assert_eq!((on_nodes.hits(client)?.len(), on_lender.hits(client)?.len()), (0, 0));
    }
    assert_eq!(filed.rig.client.read_into(&location, &mut [0; 10 * KB][..])?.cause, Some(Cause::OtherCluster));
    awaits_dispute(&on_nodes, &unmoved)?;
    eventually("the old bytes to be erased", || Ok(!holds(&lent, &secret[..64])))?;

    let (on_nodes, on_lender) = (on_nodes.version(2), on_lender.version(2));
    on_nodes.put(&filed.rig.client)?;
    on_lender.put(&lender)?;
    assert_eq!((on_nodes.hits(&cached)?, on_lender.hits(&cached)?), (on_nodes.clone(), on_lender));
    assert_eq!(Vec::from_iter(filed.rig.nodes.iter().map(Process::pid)), pids);
    filed.rig.kill_all();
    filed.rig.revive()?;
    filed.rig.all_hit(&on_nodes)?;
    filed.rig.finish()
}

/// B1012.
#[test]
fn nothing_moves_back_when_the_old_masters_and_the_old_file_return() -> Result<()> {
    let mut filed = Filed::start()?;
    let objects = filed.rig.put("key", 30, &[KB])?;
    let (old_line, folder, aside) = (filed.line(), filed.rig.masters[0].data.clone(), filed.rig.path("aside"));
    filed.rig.masters[0].kill();
    fs::rename(&folder, &aside)?;
    let old = filed.lose_masters()?;
    filed.init(&["--succeeds", &old]).succeeds();
    filed.await_successor(3)?;
    filed.rig.all_miss(&objects)?;
    objects.version(2).put(&filed.rig.client)?;

    fs::write(&filed.file, old_line.to_string())?;
    for node in &filed.rig.nodes {
        eventually("the node to refuse the file", || Ok(node.log_tail(20).contains("never moves back")))?;
    }
    filed.rig.all_hit(&objects.version(2))?;

    filed.rig.masters[0].kill();
    filed.rig.masters[0].wipe()?;
    fs::rename(&aside, &folder)?;
    filed.rig.masters[0].start()?;
    awaits_dispute(&objects, &filed.rig.client)?;
    let disk = fs::read(&filed.rig.nodes[0].data)?;
    filed.rig.nodes[0].restart()?;
    eventually("a restarted node to refuse its disk", || Ok(filed.rig.nodes[0].exit_status().is_some()))?;
    assert!(filed.rig.nodes[0].log_tail(3).contains("it belongs to cluster"));
    assert!(fs::read(&filed.rig.nodes[0].data)?[8192..] == disk[8192..]);
    Ok(())
}

#[test]
fn a_disk_that_misses_a_succession_joins_the_next_and_one_with_no_id_stays() -> Result<()> {
    let mut filed = Filed::start()?;
    filed.rig.put("key", 30, &[KB])?;
    let plain = flag(&filed.rig.addresses());
    set_masters(&mut filed.rig.nodes[1], &plain);
    filed.rig.nodes[1].restart()?;
    filed.rig.nodes[2].kill();
    for _ in 0..2 {
        let old = filed.lose_masters()?;
        filed.init(&["--succeeds", &old]).succeeds();
    }
    filed.rig.nodes[2].start()?;
    filed.await_successor(2)?;
    eventually("the node to say why", || Ok(filed.rig.nodes[1].log_tail(20).contains("keeps to cluster")))?;
    assert!(filed.rig.status()?.namespaces.iter().all(|disk| disk.address != filed.rig.nodes[1].address));
    filed.rig.nodes[1].kill();
    let audit = kvkeep(["check", "--disk", filed.rig.nodes[1].data.to_str().unwrap()]).succeeds();
    assert!(!audit.contains(" 0 objects"), "{audit}");
    Ok(())
}

#[test]
fn a_pending_line_serves_no_worker_and_a_rerun_finishes_it_or_draws_a_fresh_id() -> Result<()> {
    let mut filed = Filed::start()?;
    let objects = filed.rig.put("key", 5, &[KB])?;
    filed.rig.nodes.iter_mut().for_each(Process::kill);
    let old = filed.lose_masters()?;
    eventually("a pending line", || {
        assert_ne!(filed.init(&["--succeeds", &old, "--timeout", "1s"]).code, Some(0));
        Ok(filed.line().is_pending)
    })?;
    awaits_dispute(&objects, &filed.rig.client)?;
    awaits_dispute(&objects, &Client::new(filed.config())?)?;

    let first = filed.lose_masters()?;
    eventually("a fresh id", || {
        assert_ne!(filed.init(&["--timeout", "1s"]).code, Some(0));
        Ok(filed.line().id.unwrap().to_string() != first)
    })?;
    let second = filed.line();
    filed.rig.start_all()?;
    assert!(second.is_pending && filed.init(&[]).succeeds().contains("made cluster"));
    assert_eq!(filed.line(), MasterList { is_pending: false, ..second });
    filed.await_successor(3)?;
    objects.version(2).put(&filed.rig.client)?;
    filed.rig.all_hit(&objects.version(2))?;

    // As when the command stays in a script.
    let finished = filed.line();
    filed.init(&["--succeeds", &old]).succeeds();
    filed.lose_masters()?;
    filed.init(&["--succeeds", &old]).fails(1, "which these masters don't have");
    assert_eq!(filed.line(), finished);
    Ok(())
}

#[test]
fn a_damaged_file_changes_nothing_and_is_reported() -> Result<()> {
    let filed = Filed::start()?;
    let (objects, line) = (filed.rig.put("key", 5, &[KB])?, filed.line().to_string());
    let two_groups = format!("{line}\n{line}\n");
    let cases =
        [(&line[..20], "line 1 is not"), ("", "missing or empty"), (&two_groups, "groups 0 and 1 are the same")];
    for (text, said) in cases {
        fs::write(&filed.file, text)?;
        eventually("the report", || Ok(filed.rig.nodes[0].log_tail(3).contains(said)))?;
        filed.rig.all_hit(&objects)?;
        assert!(Client::new(filed.config()).is_err_and(|error| error.to_string().contains(said)));
        kvkeep(["status", "--masters", filed.file.to_str().unwrap()]).fails(1, said);
    }
    filed.init(&[]).fails(1, "groups 0 and 1 are the same");
    assert_eq!(fs::read_to_string(&filed.file)?, two_groups);
    fs::write(&filed.file, format!("\u{feff}# Ours.\r\n\r\n{line}\r\n"))?;
    assert_eq!(objects.hits(&Client::new(filed.config())?)?, objects);
    filed.rig.finish()
}

#[test]
fn a_running_worker_takes_new_addresses_and_no_unrelated_id() -> Result<()> {
    let (ours, theirs, objects) = pair()?;
    let (file, nowhere) = (ours.path("cluster-file"), kvkeep_cluster::Port::free()?);
    fs::write(&file, MasterList::of(ours.id.unwrap(), vec![nowhere.address()]).to_string())?;
    let client = Client::new(Config::from_list(file.to_str().unwrap().parse()?, TENANT))?;
    assert_eq!(count(&objects.try_get(&client.with_timeout(BRIEFLY))?, Status::Unavailable), objects.len());
    fs::write(&file, ours.masters_flag())?;
    assert_eq!(objects.hits(&client)?, objects);

    fs::write(&file, theirs.masters_flag())?;
    eventually("it to stop", || Ok(objects.try_get(&client.with_timeout(BRIEFLY))?[0].cause == Some(Cause::Disputed)))?;
    fs::write(&file, ours.masters_flag())?;
    assert_eq!(objects.hits(&client)?, objects);
    theirs.finish()?;
    ours.finish()
}
