//! Objects that everyone reads gain copies, and give them back.

use std::{
    sync::atomic::{
        AtomicBool, AtomicU64,
        Ordering::{Relaxed, SeqCst},
    },
    thread,
};

use kvkeep::{Client, Config, LocalCache};
use kvkeep_cluster::{PATIENCE, Value};

use crate::support::*;

/// Reads the object from several clients until it has a second copy. Then that copy must serve alone, and must go.
fn gains_a_copy_and_drops_it(spec: Spec, size: usize) -> Result<()> {
    let mut rig = Rig::with(spec)?;
    let (hot, cold) = (rig.put("hot", 1, &[size])?, rig.put("cold", 1, &[size])?);
    let copies = |rig: &Rig, objects: &Objects| Ok::<_, anyhow::Error>(rig.locate(&objects.keys()[0])?.copies);
    let first = copies(&rig, &hot)?.remove(0);

    let enough = AtomicBool::new(false);
    thread::scope(|scope| {
        let read = || {
            while !enough.load(Relaxed) {
                rig.all_hit(&hot)?;
            }
            anyhow::Ok(())
        };
        let readers: Vec<_> = (0..6).map(|_| scope.spawn(read)).collect();
        let copied = rig.wait_for("a further copy", |status| status.totals.copied > 0);
        enough.store(true, Relaxed);
        readers.into_iter().try_for_each(|reader| reader.join().unwrap()).and(copied)
    })?;
    assert_eq!(copies(&rig, &cold)?.len(), 1);

    let home = rig.nodes.iter().position(|node| node.address == first.address).unwrap();
    rig.nodes[home].kill();
    rig.all_hit(&hot)?;
    rig.revive()?;

    // Asking where it is would keep it warm.
    rig.wait_for("the copy to go", |status| status.namespaces.iter().map(|disk| disk.objects).sum::<u64>() == 2)?;
    rig.all_hit(&hot)?;
    rig.all_hit(&cold)?;
    rig.finish()
}

#[test]
fn an_object_read_faster_than_the_hot_rate_gains_a_copy() -> Result<()> {
    gains_a_copy_and_drops_it(Spec { master_args: vec!["--hot-rate=1MB".into()], ..spec(2) }, MB)
}

#[test]
fn so_does_one_whose_node_is_too_slow_to_reach_the_default_rate() -> Result<()> {
    gains_a_copy_and_drops_it(Spec { node_args: vec!["--bandwidth=20MB".into()], ..spec(2) }, 2 * MB)
}

#[test]
fn a_removed_value_is_served_from_no_ram_cache_further_copy_or_local_cache() -> Result<()> {
    const VERSIONS: u64 = 4;
    let rig = Rig::with(Spec { master_args: vec!["--hot-rate=1MB".into()], ..spec(3) })?;
    let local_cache = Some(LocalCache::new(rig.path("local-cache"), 64 << 20));
    let near = Client::new(Config { local_cache, timeout: PATIENCE, ..Config::new(rig.addresses(), TENANT) })?;
    let (far, hot) = (rig.new_client()?, Objects::new("hot", 1, &[MB]));
    let from_ram = || rig.nodes.iter().map(|node| metric(&node.address, "kvkeep_node_cache_hits_total")).sum::<u64>();

    let oldest = AtomicU64::new(0);
    let read = |client: &Client| {
        while let floor @ ..VERSIONS = oldest.load(SeqCst) {
            if let Some(bytes) = client.get("hot-0")? {
                let version = Value::version_of(b"hot-0", &bytes);
                assert!(version >= Some(floor), "{version:?} after the removal of those below {floor}");
            }
        }
        anyhow::Ok(())
    };
    let heat_and_remove = |version| {
        let before = from_ram();
        hot.version(version).put(&rig.client)?;
        eventually("further copies, and hits in RAM", || {
            Ok(rig.locate("hot-0")?.copies.len() > 1 && from_ram() > before)
        })?;
        hot.remove(&rig.client)?;
        oldest.store(version + 1, SeqCst);
        [&near, &far].into_iter().try_for_each(|client| client.get("hot-0").map(|bytes| assert!(bytes.is_none())))?;
        anyhow::Ok(())
    };
    thread::scope(|scope| {
        let readers = [&near, &near, &far, &far, &far].map(|client| scope.spawn(|| read(client)));
        let changer = scope.spawn(|| (0..VERSIONS).try_for_each(heat_and_remove)).join();
        oldest.store(VERSIONS, SeqCst);
        readers.into_iter().try_for_each(|reader| reader.join().unwrap()).and(changer.unwrap())
    })?;

    // The local cache was at work: it serves a value of which the nodes are then asked nothing.
    let asked = || {
        let counts = ["kvkeep_node_cache_hits_total", "kvkeep_node_cache_misses_total"];
        rig.nodes.iter().flat_map(|node| counts.map(|name| metric(&node.address, name))).sum::<u64>()
    };
    hot.version(VERSIONS).put(&rig.client)?;
    eventually("a hit in the local cache", || {
        let before = asked();
        Ok(hot.version(VERSIONS).hits(&near)?.len() == 1 && asked() == before)
    })?;
    hot.remove(&rig.client)?;
    assert!(hot.hits(&near)?.is_empty());
    hot.version(VERSIONS + 1).put(&rig.client)?;
    assert_eq!(hot.version(VERSIONS + 1).hits(&near)?.len(), 1);
    rig.finish()
}
