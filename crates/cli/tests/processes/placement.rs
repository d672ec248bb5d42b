//! Nothing is evicted without need, and a lost node cuts few prefixes short.

use std::{
    thread,
    time::{Duration, Instant},
};

use kvkeep::{Client, Config, PutOptions};
use kvkeep_cluster::{Cluster, PATIENCE, Value};

use crate::support::*;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

fn pinning(client: &Client) -> Client {
    client.with_options(PutOptions { pin: true, ..PutOptions::default() })
}

fn chain(name: impl std::fmt::Display, length: usize) -> Vec<String> {
    (0..length).map(|depth| format!("{name}/{depth}")).collect()
}

/// Saves the chain's last `count` blocks.
fn save(client: &Client, keys: &[String], count: usize, size: usize) -> Result<Vec<kvkeep::Answer>> {
    let body = Value::new(b"block", 0).to_vec(size);
    Ok(client.with_timeout(PATIENCE).save_prefix(keys, vec![&body[..]; count])?)
}

#[test]
fn small_disks_evict_nothing_while_a_large_slow_one_has_room() -> Result<()> {
    let node_args = vec!["--bandwidth=40MB".into()];
    let mut cluster = Cluster::plan(Spec { disk_size: 32 << 20, node_args, ..spec(3) })?;
    cluster.spec.disk_size = 384 << 20;
    cluster.plan_node()?;
    let rig = Rig::start(cluster)?;
    let blocks = Objects::new("block", 160, &[2 * MIB]);
    let read =
        |reader, turn| blocks.numbered((0..8).map(|at| (reader * 8 + turn + at) % 32)).hits(&rig.client).map(drop);
    beside(3, read, || (0..20).try_for_each(|batch| blocks.numbered(batch * 8..batch * 8 + 8).put(&rig.client)))?;
    rig.all_hit(&blocks)?;
    rig.finish()
}

#[test]
fn copies_of_hot_objects_take_only_free_room() -> Result<()> {
    let rig = Rig::with(Spec { disk_size: 32 << 20, node_args: vec!["--bandwidth=40MB".into()], ..spec(4) })?;
    let (blocks, client) = (Objects::new("block", 104, &[MIB]), rig.client.with_timeout(PATIENCE));
    blocks.put(&client)?;
    // These want 78 more copies, and the other disks have room for 12.
    let hot_disk = rig.disk_of(0)?.id;
    let (hot, _) = rig.split(&blocks, hot_disk)?;
    beside(
        4,
        |_, _| hot.hits(&client).map(drop),
        || {
            rig.wait_for("copies to fill the disks", |status| {
                let mut others = status.namespaces.iter().filter(|disk| disk.id != hot_disk);
                status.totals.evicted > 0 || others.all(|disk| disk.used + 2 * MIB as u64 > disk.capacity)
            })?;
            // Each heartbeat asks for more copies.
            thread::sleep(Duration::from_secs(3));
            Ok(())
        },
    )?;
    assert_eq!(blocks.hits(&client)?.len(), blocks.len());
    rig.finish()
}

#[test]
fn hot_reads_near_a_quota_make_spares_and_evict_nothing() -> Result<()> {
    let rig = Rig::with(Spec { node_args: vec!["--bandwidth=20MB".into()], ..spec(4) })?;
    rig.run(&["quota", "default", "54MiB"]).succeeds();
    let (blocks, client) = (Objects::new("block", 48, &[MIB]), rig.client.with_timeout(PATIENCE));
    blocks.put(&client)?;
    // These want 36 more copies. Five fit within the quota, and twelve with the eighth that spares may add.
    let (hot, _) = rig.split(&blocks, rig.disk_of(0)?.id)?;
    beside(
        4,
        |_, _| hot.hits(&client).map(drop),
        || {
            rig.wait_for("spares to pass the quota", |status| status.totals.copied >= 12)?;
            // Each heartbeat asks for more copies.
            thread::sleep(Duration::from_secs(3));
            Ok(())
        },
    )?;
    assert_eq!((blocks.hits(&client)?.len(), rig.status()?.totals.evicted), (blocks.len(), 0));
    rig.finish()
}

/// Fills the disks with small objects, a third of them hot, and puts one a thousand times their size.
fn large_put_among_small(with_pins: bool) -> Result<()> {
    const LARGE: usize = 16 * MIB;
    let rig = Rig::with(Spec { disk_size: 64 << 20, ..spec(2) })?;
    let capacity = 2 * rig.disk_of(0)?.capacity as usize;
    let small = Objects::new("small", capacity * 94 / 100 / (16 * KIB), &[16 * KIB - 8]);
    small.put(&rig.client)?;
    let hot = small.numbered((0..small.len()).step_by(3));
    let pinned = small.numbered((0..small.len()).step_by(9).filter(|_| with_pins));
    pinned.try_put(&pinning(&rig.client))?;
    (0..3).try_for_each(|_| rig.all_hit(&hot))?;

    if with_pins {
        let too_large = Objects::new("too large", 1, &[capacity / 2 * 95 / 100]);
        let status = too_large.try_put(&rig.client.with_timeout(PATIENCE))?[0].status;
        assert_eq!((status, small.hits(&rig.client)?.len()), (Status::Unavailable, small.len()));
    }

    let large = Objects::new("large", 1, &[LARGE]);
    let status = large.try_put(&rig.client.with_timeout(PATIENCE))?[0].status;
    let evicted = (small.len() - small.hits(&rig.client)?.len()) * 16 * KIB;
    assert!(evicted <= 2 * LARGE, "{status:?} evicted {evicted} bytes");
    assert_eq!((status, pinned.hits(&rig.client)?.len()), (Status::Saved, pinned.len()));
    rig.finish()
}

#[test]
fn a_large_put_among_small_objects_evicts_at_most_twice_its_size() -> Result<()> {
    large_put_among_small(false)
}

#[test]
fn and_moves_the_pins_aside_that_lie_in_every_range_that_it_could_take() -> Result<()> {
    large_put_among_small(true)
}

#[test]
fn pins_outlast_writers_whose_saves_hold_most_of_the_cache() -> Result<()> {
    let rig = Rig::with(Spec { disk_size: 48 << 20, ..spec(4) })?;
    let pins = Objects::new("pin", 40, &[MIB / 2]);
    pins.put(&pinning(&rig.client))?;
    let flooder = Client::new(Config::new(rig.addresses(), "flood"))?;
    let flood = |writer, turn| save(&flooder, &chain(format!("{writer}-{turn}"), 8), 8, MIB / 2).map(drop);
    beside(40, flood, || rig.wait_for("five turnovers", |status| status.totals.evicted > 2000))?;
    rig.all_hit(&pins)?;
    rig.finish()
}

#[test]
fn a_chain_is_as_long_as_its_bytes_and_nothing_is_saved_behind_a_declined_block() -> Result<()> {
    let rig = Rig::with(Spec { disk_size: 64 << 20, ..spec(1) })?;
    let keys = chain("mixed", 130);
    assert_eq!(count(&save(&rig.client, &keys[..100], 100, 4 * KIB)?, Status::Saved), 100);
    for length in [101, 102] {
        assert_eq!(save(&rig.client, &keys[..length], 1, 4 * MIB)?[0].status, Status::Saved);
    }
    assert_eq!(save(&rig.client, &keys[..129], 27, 4 * MIB)?[26].status, Status::Declined);
    assert_eq!(save(&rig.client, &keys, 1, 4 * KIB)?[0].status, Status::Declined);
    assert!(rig.client.match_prefix(&keys)? >= 110);
    rig.finish()
}

#[test]
fn probes_and_held_locations_keep_nothing_and_a_put_that_pins_shut_out_is_refused_at_once() -> Result<()> {
    let rig = Rig::with(Spec { disk_size: 16 << 20, ..spec(1) })?;
    let capacity = rig.disk_of(0)?.capacity as usize;
    let (pins, probed) = (Objects::new("pin", 40, &[60 * KB]), rig.put("probed", 180, &[60 * KB])?);
    pins.put(&pinning(&rig.client))?;
    let held: Vec<_> = probed.keys().iter().map(|key| rig.locate(key)).collect::<Result<_>>()?;
    let probe = |_, _| Ok(rig.client.exists(&probed.keys()).map(drop)?);
    beside(1, probe, || (0..300).try_for_each(|batch| rig.put(&format!("new{batch}"), 10, &[60 * KB]).map(drop)))?;
    assert!(probed.hits(&rig.client)?.len() < held.len() / 10);

    let (before, began) = (rig.disk_of(0)?.objects, Instant::now());
    let answer = Objects::new("huge", 1, &[capacity * 9 / 10]).try_put(&rig.client.with_timeout(PATIENCE))?[0];
    assert!(answer.cause.is_some_and(|cause| cause.to_string().contains("pinned")), "{answer:?}");
    assert!(began.elapsed() < PATIENCE / 2 && rig.disk_of(0)?.objects == before);
    rig.all_hit(&pins)?;
    rig.finish()
}

#[test]
fn with_one_node_of_four_down_half_of_the_prefix_bytes_stay_usable() -> Result<()> {
    let mut rig = Rig::with(Spec { disks_per_node: 2, disk_size: 16 << 20, ..spec(4) })?;
    let chains: Vec<_> = (0..200).map(|number| chain(number, 32)).collect();
    for length in (4..=32).step_by(4) {
        for keys in &chains {
            assert_eq!(count(&save(&rig.client, &keys[..length], 4, 8 * KIB)?, Status::Saved), 4);
        }
    }
    rig.nodes[0].kill();
    rig.wait_for("the node to be missed", |status| status.namespaces.iter().any(|disk| disk.silent))?;
    let load = |keys: &Vec<String>| rig.client.load_prefix(keys, vec![vec![0; 8 * KIB]; 32]);
    let usable = chains.iter().map(load).sum::<Result<usize, _>>()?;
    let all = chains.len() * 32;
    assert!((all / 2..all).contains(&usable), "{usable} blocks of {all}");
    rig.revive()?;
    rig.finish()
}

#[test]
fn a_put_that_its_lenders_own_pins_keep_out_goes_to_a_node() -> Result<()> {
    let rig = Rig::new(1)?;
    let disk = Some(kvkeep::Disk::new(rig.path("lent.disk"), 16 << 20));
    let lender = kvkeep::Client::new(kvkeep::Config {
        disk,
        timeout: PATIENCE,
        ..kvkeep::Config::new(rig.addresses(), TENANT)
    })?;
    let pins = Objects::new("pin", 40, &[60 * KB]);
    pins.put(&pinning(&lender))?;
    let lent = rig.status()?.namespaces.into_iter().find(|disk| disk.owner.is_some()).unwrap();
    assert_eq!(lent.objects, 40);
    let large = Objects::new("large", 1, &[lent.capacity as usize * 9 / 10]);
    large.put(&lender)?;
    rig.all_hit(&large)?;
    rig.all_hit(&pins)
}
