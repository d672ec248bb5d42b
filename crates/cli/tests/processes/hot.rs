//! Saturated nodes shed what they serve most.

use std::{
    sync::atomic::{
        AtomicU64, AtomicUsize,
        Ordering::{Relaxed, SeqCst},
    },
    thread,
};

use kvkeep::{Client, Config, LocalCache, Operation};
use kvkeep_cluster::{PATIENCE, Value};

use crate::support::*;

/// Nodes whose links are slow enough for a small machine to fill.
fn capped(nodes: usize) -> Spec {
    Spec { node_args: vec!["--bandwidth=20MB".into()], ..spec(nodes) }
}

/// The part of the bytes that each node moves, by this counter, while they together move so many.
fn shares(rig: &Rig, counter: &str, bytes: usize) -> Result<Vec<f64>> {
    let read = || rig.nodes.iter().map(|node| metric(&node.address, counter));
    let (before, mut moved): (Vec<_>, _) = (read().collect(), Vec::new());
    eventually("the bytes to move", || {
        moved = read().zip(&before).map(|(now, then)| (now - then) as f64).collect();
        Ok(moved.iter().sum::<f64>() >= bytes as f64)
    })?;
    Ok(moved.iter().map(|own| own / moved.iter().sum::<f64>()).collect())
}

fn clients(rig: &Rig, count: usize) -> Result<Vec<Client>> {
    (0..count).map(|_| Ok(rig.new_client()?.with_timeout(PATIENCE))).collect()
}

#[test]
fn a_hot_prefix_spreads_over_every_node() -> Result<()> {
    const BLOCKS: usize = 48;
    let rig = Rig::with(capped(6))?;
    let keys = Objects::new("prefix", BLOCKS, &[MB / 4]).keys();
    let bodies: Vec<_> = keys.iter().map(|key| Value::new(key.as_bytes(), 0).to_vec(MB / 4)).collect();
    let clients = clients(&rig, 8)?;
    assert_eq!(count(&clients[0].save_prefix(&keys, &bodies)?, Status::Saved), BLOCKS);
    assert_eq!(rig.status()?.namespaces.iter().filter(|disk| disk.objects > 0).count(), 2);
    let load = |reader: usize, _| {
        let mut buffers = vec![vec![0; MB / 4]; BLOCKS];
        let loaded = clients[reader].run(Operation::load_prefix(&keys, buffers.iter_mut().map(Vec::as_mut_slice)))?;
        assert_eq!(loaded.answers?.iter().find(|answer| !answer.is_hit()), None);
        assert!(buffers == bodies);
        Ok(())
    };
    let is_spread = || Ok(shares(&rig, "kvkeep_node_read_bytes_total", 40 * MB)?.iter().all(|&share| share > 0.1));
    beside(clients.len(), load, || eventually("every node to serve it", is_spread))?;
    rig.finish()
}

#[test]
fn nodes_that_join_saturated_ones_share_their_reads() -> Result<()> {
    let mut rig = Rig::with(capped(2))?;
    let (blocks, clients) = (Objects::new("block", 240, &[MB / 4]), clients(&rig, 8)?);
    blocks.put(&clients[0])?;
    for _ in 0..2 {
        let node = rig.plan_node()?;
        rig.nodes[node].start()?;
    }
    rig.wait_ready()?;
    // No block is read more than another.
    let read = |reader: usize, turn| {
        let batch = blocks.numbered((0..30).map(|at| ((reader + turn) * 30 + at) % blocks.len()));
        assert_eq!(batch.hits(&clients[reader])?.len(), batch.len());
        Ok(())
    };
    let is_shared = || Ok(shares(&rig, "kvkeep_node_read_bytes_total", 40 * MB)?.iter().all(|&share| share > 0.15));
    beside(clients.len(), read, || eventually("the new nodes to serve", is_shared))?;
    rig.finish()
}

#[test]
fn an_empty_node_among_full_ones_is_not_flooded_with_puts() -> Result<()> {
    let mut rig = Rig::with(Spec { disk_size: 32 << 20, ..capped(6) })?;
    let (series, clients) = (Objects::new("block", 0, &[MB / 4]), clients(&rig, 8)?);
    let next = AtomicUsize::new(0);
    // The calls are short, since all that are under way as the node joins may go to it before its load is known.
    let put = |writer: usize, _| {
        let first = next.fetch_add(4, Relaxed);
        series.numbered(first..first + 4).try_put(&clients[writer]).map(drop)
    };
    beside(clients.len(), put, || rig.wait_for("full disks", |status| status.totals.evicted > 50))?;
    rig.spec.disk_size = 128 << 20;
    // Its link is slower than the others', so that even writers on a slow machine offer several times what it carries.
    rig.spec.node_args = vec!["--bandwidth=4MB".into()];
    let new = rig.plan_node()?;
    rig.nodes[new].start()?;
    rig.wait_ready()?;
    // It has room for every one of these.
    let shares = beside(clients.len(), put, || shares(&rig, "kvkeep_node_written_bytes_total", 120 * MB))?;
    assert!(shares[new] < 0.45, "{shares:?}");
    rig.finish()
}

/// Several clients read the object until it has a second copy. Then that copy must serve alone, and must go.
#[test]
fn an_object_that_saturates_its_node_gains_a_copy_and_gives_it_back() -> Result<()> {
    // Reading so few bytes earns no extra, so only the node's load can.
    const SIZE: usize = 60_000;
    let mut rig = Rig::with(Spec { node_args: vec!["--bandwidth=1MB".into()], ..spec(2) })?;
    let (hot, cold) = (rig.put("hot", 1, &[SIZE])?, rig.put("cold", 1, &[SIZE])?);
    let copies = |rig: &Rig, objects: &Objects| Ok::<_, anyhow::Error>(rig.locate(&objects.keys()[0])?.copies);
    let first = copies(&rig, &hot)?.remove(0);
    rig.all_hit(&cold)?;

    let clients = clients(&rig, 6)?;
    let read = |reader: usize, _| hot.hits(&clients[reader]).map(|hits| assert_eq!(hits.len(), 1));
    beside(clients.len(), read, || rig.wait_for("a further copy", |status| status.totals.copied > 0))?;
    assert_eq!((rig.status()?.extra_copies, copies(&rig, &cold)?.len()), (1, 1));

    let home = rig.nodes.iter().position(|node| node.address == first.address).unwrap();
    rig.nodes[home].kill();
    rig.all_hit(&hot)?;
    rig.revive()?;

    // That leaves room for both objects, and for no extra.
    rig.run(&["quota", "default", "150KB"]).succeeds();
    rig.wait_for("the copy to go", |status| status.namespaces.iter().map(|disk| disk.objects).sum::<u64>() == 2)?;
    rig.all_hit(&hot)?;
    rig.all_hit(&cold)?;
    rig.finish()
}

#[test]
fn a_removed_value_is_served_from_no_ram_cache_further_copy_or_local_cache() -> Result<()> {
    const VERSIONS: u64 = 4;
    // A disk file in memory uses no RAM cache, and /tmp may be there.
    let rig = Rig::with(Spec { scratch: Some("/var/tmp".into()), ..capped(3) })?;
    // As a peer it would take reads off the nodes, which must stay saturated until they make copies.
    let local_cache = Some(LocalCache { serve_peers: false, ..LocalCache::new(rig.path("local-cache"), 64 << 20) });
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
