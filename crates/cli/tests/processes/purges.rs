//! A purge erases a tenant's bytes wherever they lie, whatever the masters know of it. No setting is changed.

use std::{fs, path::Path, time::Duration};

use kvkeep::{Client, Config, LocalCache};
use kvkeep_cluster::{Cluster, Value};

use crate::support::*;

const SIZE: usize = 2 * MB;

/// Noise, which is stored as it is.
fn body(key: &str) -> Vec<u8> {
    Value::new(key.as_bytes(), 0).to_vec(SIZE)
}

fn has_bytes_of(file: &Path, key: &str) -> Result<bool> {
    has_start_of(file, &body(key))
}

fn has_start_of(file: &Path, body: &[u8]) -> Result<bool> {
    let sample = &body[1000..1032];
    Ok(fs::read(file)?.windows(sample.len()).any(|window| window == sample))
}

fn small_site() -> Spec {
    Spec { disk_size: 16 << 20, ..as_shipped(3, 1) }
}

#[test]
fn a_tenant_whose_only_put_was_given_up_is_erased() -> Result<()> {
    let mut cluster = Cluster::plan(small_site())?;
    let relay = DataRelay::install(&mut cluster.nodes[0])?;
    let rig = Rig::start(cluster)?;
    let client = Client::new(Config::new(rig.addresses(), "acme"))?.with_timeout(Duration::from_secs(2));
    // A node gathers chunks for each write to its drive. Half of this body is enough for several such writes.
    let secret = Value::new(b"secret", 0).to_vec(8 * MB);
    relay.hold_each_after(secret.len() / 2);
    eventually("some bytes to land", || {
        assert_eq!(client.put("secret", secret.clone())?.status, Status::Unavailable);
        has_start_of(&rig.nodes[0].data, &secret)
    })?;
    drop(client);
    relay.release();
    assert_eq!(rig.status()?.tenants, []);

    rig.run(&["purge", "acme", "--force"]).succeeds();
    assert!(!has_start_of(&rig.nodes[0].data, &secret)?);
    rig.finish()
}

#[test]
fn a_tenant_of_a_cluster_that_was_given_up_is_erased() -> Result<()> {
    let mut rig = Rig::with(small_site())?;
    let client = Client::new(rig.client_config("acme"))?.with_timeout(kvkeep_cluster::PATIENCE);
    assert_eq!(client.put("secret", body("secret"))?.status, Status::Saved);
    assert!(has_bytes_of(&rig.nodes[0].data, "secret")?);
    rig.make_new_cluster()?;
    assert_eq!(rig.status()?.tenants, []);

    rig.run(&["purge", "acme", "--force"]).succeeds();
    assert!(!has_bytes_of(&rig.nodes[0].data, "secret")?);
    rig.finish()
}

#[test]
fn local_copies_go_at_once_or_when_a_client_next_starts_and_only_once() -> Result<()> {
    let rig = Rig::with(small_site())?;
    let start = |folder: &str| {
        let local_cache = Some(LocalCache::new(rig.path(folder), 16 << 20));
        Client::new(Config { local_cache, timeout: kvkeep_cluster::PATIENCE, ..Config::new(rig.addresses(), "acme") })
    };
    let holds = |folder: &str, key: &str| has_bytes_of(&rig.path(folder).join("data-v1"), key);
    let (running, stopped) = (start("running")?, start("stopped")?);
    assert_eq!(running.put("secret", body("secret"))?.status, Status::Saved);
    assert!(stopped.get("secret")?.is_some());
    eventually("both local copies", || Ok(holds("running", "secret")? && holds("stopped", "secret")?))?;
    drop(stopped);

    rig.run(&["purge", "acme"]).succeeds();
    eventually("the running client's copy to go", || Ok(!holds("running", "secret")?))?;
    let _restarted = start("stopped")?;
    eventually("the other copy to go", || Ok(!holds("stopped", "secret")?))?;

    assert_eq!(running.put("later", body("later"))?.status, Status::Saved);
    rig.run(&["handover"]).succeeds();
    rig.disk_of(0)?;
    for client in [&running, &start("running")?] {
        assert_eq!(client.exists_locally(&["later"])?, [true]);
    }
    assert!(holds("running", "later")?);

    // Each new client is told of the purge, perhaps while its first put is under way.
    for number in 0..4 {
        let (newcomer, key) = (start("running")?, format!("newcomer-{number}"));
        assert_eq!(newcomer.put(&key, b"small")?.status, Status::Saved);
        eventually("its first put to be kept", || Ok(newcomer.exists_locally(&[&key])? == [true]))?;
    }
    assert!(holds("running", "later")?);
    rig.finish()
}

/// B1017.
#[test]
fn a_client_that_only_opens_and_closes_erases_its_local_cache() -> Result<()> {
    let rig = Rig::with(small_site())?;
    let local_cache = Some(LocalCache::new(rig.path("near"), 16 << 20));
    let config = Config { local_cache, timeout: kvkeep_cluster::PATIENCE, ..Config::new(rig.addresses(), "acme") };
    let (worker, data) = (Client::new(config.clone())?, rig.path("near").join("data-v1"));
    assert_eq!(worker.put("secret", body("secret"))?.status, Status::Saved);
    eventually("a local copy", || has_bytes_of(&data, "secret"))?;
    drop(worker);
    rig.run(&["purge", "acme"]).succeeds();
    Client::new(config)?.close();
    assert!(!has_bytes_of(&data, "secret")?);
    rig.finish()
}

#[test]
fn loads_that_are_under_way_at_a_purge_leave_no_local_copy() -> Result<()> {
    let rig = Rig::with(small_site())?;
    // Too small for all the objects, so that there are always fetches.
    let local_cache = Some(LocalCache::new(rig.path("near"), 5 << 20));
    let config = Config { local_cache, timeout: kvkeep_cluster::PATIENCE, ..Config::new(rig.addresses(), "acme") };
    let sharers = [Client::new(config.clone())?, Client::new(config)?];
    let secrets = Objects::new("secret", 6, &[SIZE]);
    secrets.put(&sharers[0])?;
    let load = |reader: usize, _| secrets.try_get(&sharers[reader % 2]).map(drop);
    beside(4, load, || Ok(rig.run(&["purge", "acme"]).succeeds()))?;

    let data = rig.path("near").join("data-v1");
    eventually(
        "every local copy to go",
        || Ok(fs::read(&data).is_ok_and(|bytes| bytes.iter().all(|&byte| byte == 0))),
    )?;
    rig.finish()
}

#[test]
fn a_prefix_that_was_located_before_a_purge_leaves_no_local_copy() -> Result<()> {
    let mut cluster = Cluster::plan(small_site())?;
    let board = Switchboard::install(&mut cluster)?;
    let rig = Rig::start(cluster)?;
    let config = Config { timeout: kvkeep_cluster::PATIENCE, ..Config::new(rig.addresses(), "acme") };
    assert_eq!(Client::new(config.clone())?.put("secret", body("secret"))?.status, Status::Saved);
    let client = Client::new(Config { local_cache: Some(LocalCache::new(rig.path("near"), 16 << 20)), ..config })?;
    assert_eq!(client.put("sign", body("sign"))?.status, Status::Saved);
    let data = rig.path("near").join("data-v1");
    eventually("a local copy", || has_bytes_of(&data, "sign"))?;
    let prefix = client.locate_prefix(&["secret"])?;

    // The new primary can't open the disk, so the node hears of the purge only after the client.
    board.hold(|_, _| true);
    rig.run(&["handover"]).succeeds();
    std::thread::scope(|scope| {
        let purge = scope.spawn(|| rig.run(&["purge", "acme"]));
        let mut buffer = vec![0; SIZE];
        let hits = eventually("the client to hear of the purge", || Ok(!has_bytes_of(&data, "sign")?))
            .and_then(|()| Ok(client.read_prefix(&prefix, 0, [&mut buffer])?));
        board.release();
        assert!(hits? == 0 && buffer == vec![0; SIZE], "a purged value was read");
        purge.join().unwrap().succeeds();
        anyhow::Ok(())
    })?;
    client.close();
    assert!(!has_bytes_of(&data, "secret")?);
    rig.finish()
}

#[test]
fn a_purge_that_lacks_its_witnesses_is_unavailable_and_not_refused() -> Result<()> {
    let mut rig = Rig::with(Spec { masters: 1, ..spec(3) })?;
    let objects = rig.put("gone", 10, &[KB])?;
    rig.nodes[..2].iter_mut().for_each(|node| node.kill());
    rig.wait_for("the alarm", |status| status.problems.iter().any(|problem| problem.kind == "witnesses_missing"))?;
    kvkeep(["purge", TENANT, "--masters", &rig.masters_flag(), "--timeout", "4s"]).fails(4, "taken effect");
    rig.revive()?;
    rig.all_miss(&objects)?;
    rig.finish()
}

/// K10.
#[test]
fn a_once_purged_tenants_first_call_in_a_new_folder_is_kept() -> Result<()> {
    let rig = Rig::with(Spec { masters: 1, ..small_site() })?;
    let config = Config { timeout: kvkeep_cluster::PATIENCE, ..Config::new(rig.addresses(), "acme") };
    assert_eq!(Client::new(config.clone())?.put("secret", body("secret"))?.status, Status::Saved);
    rig.run(&["purge", "acme"]).succeeds();
    for number in 0..8 {
        let key = format!("key-{}", number / 2);
        let (value, local_cache) = (body(&key), Some(LocalCache::new(rig.path(&format!("new-{number}")), 16 << 20)));
        let mut buffer = vec![0; value.len()];
        let client = Client::new(Config { local_cache, ..config.clone() })?;
        match number % 2 {
            0 => assert_eq!(client.put(&key, &value)?.status, Status::Saved),
            _ => assert!(client.get_into(&key, &mut buffer)?.is_hit() && buffer == value),
        }
        assert_eq!(client.exists_locally(&[&key])?, [true], "{number}");
    }
    rig.finish()
}
