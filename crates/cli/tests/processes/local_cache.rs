//! A local cache whose file system hangs or is full costs only its own hits, and comes back unaided.

use std::{
    fs,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use kvkeep::{Client, Config, LocalCache, Operation, Origin, Queue};
use kvkeep_local_cache::Claim;
use kvkeep_protocol::{
    TenantId,
    data::{ChunkHeader, TransferId},
};

use crate::{
    stalled_disk::{Undo, run},
    support::*,
};

const CACHE_BYTES: u64 = 64 << 20;

fn sharer(rig: &Rig, drive: &Path) -> Result<Client> {
    let local_cache = Some(LocalCache::new(drive.join("cache"), CACHE_BYTES));
    Ok(Client::new(Config { local_cache, timeout: Duration::from_secs(16), ..Config::new(rig.addresses(), TENANT) })?)
}

/// Every call must succeed at its first try.
fn save_and_load(client: &Client, objects: &Objects) -> Result<()> {
    assert_eq!(count(&objects.try_put(client)?, Status::Saved), objects.len());
    load(client, objects)
}

fn load(client: &Client, objects: &Objects) -> Result<()> {
    assert_eq!(count(&objects.try_get(client)?, Status::Hit), objects.len());
    Ok(())
}

/// Its loads of so many bytes are due in 12 s, while it would wait an hour for the folder.
fn paced(client: &Client, bytes: usize) -> Client {
    client.with_timeout(Duration::from_secs(8 * 3600)).with_recompute_rate((bytes as u64 / 12).try_into().ok())
}

fn wait_until_cached(client: &Client, objects: &Objects) -> Result<()> {
    eventually("the local cache to hold every object", || {
        load(client, objects)?;
        Ok(!client.exists_locally(&objects.keys())?.contains(&false))
    })
}

#[test]
fn a_load_does_not_wait_out_its_deadline_for_a_neighbours_fetch() -> Result<()> {
    let (rig, drive) = (Rig::new(1)?, tempfile::tempdir()?);
    let objects = rig.put("key", 8, &[600 * KB])?;
    let client = sharer(&rig, drive.path())?;
    // It shows that it is alive, and never finishes.
    let neighbour =
        kvkeep_local_cache::LocalCache::open(&drive.path().join("cache"), CACHE_BYTES, TenantId::of(TENANT))?;
    let fetches: Vec<_> =
        objects.keys().iter().map(|key| neighbour.fill(&rig.locate(key).unwrap().identity().into()).pop()).collect();
    assert!(fetches.iter().all(Option::is_some));
    load(&client, &objects)?;
    rig.finish()
}

/// B1802.
#[test]
fn a_load_that_is_soon_due_still_waits_for_a_neighbours_fetch() -> Result<()> {
    // A busy drive that stalled the folder would rightly send the load to the node.
    let (mut cluster, drive) = (kvkeep_cluster::Cluster::plan(spec(1))?, tempfile::tempdir_in("/dev/shm")?);
    let firewall = Firewall::install(&mut cluster.nodes[0])?;
    let (rig, body, mut keys) = (Rig::start(cluster)?, b"twelve bytes", (0..).map(|number| format!("key-{number}")));
    let neighbour =
        kvkeep_local_cache::LocalCache::open(&drive.path().join("cache"), CACHE_BYTES, TenantId::of(TENANT))?;
    eventually("a neighbour that keeps its claim", || {
        let key = keys.next().unwrap();
        assert_eq!(rig.new_client()?.with_timeout(kvkeep_cluster::PATIENCE).put(&key, body)?.status, Status::Saved);
        let (client, dialled) = (paced(&sharer(&rig, drive.path())?, body.len()), firewall.flows().dialled);
        let (blocks, queue) = (rig.locate(&key)?.blocks(), Queue::new()?);
        let fetch = neighbour.fill(&blocks).remove(0);
        queue.submit(&client, Operation::get_many_into(&[&key], [vec![0; body.len()]]))?;
        thread::sleep(Duration::from_secs(7));
        if firewall.flows().dialled != dialled {
            // A neighbour that gets no CPU for 50 ms loses its claim. Only a load that has taken the claim fills the cache.
            eventually("the load that asked the node to fill the cache", || Ok(!neighbour.get(&blocks).is_empty()))?;
            return Ok(false);
        }
        let began = Instant::now();
        fetch.write(0, body, ChunkHeader::new(TransferId(0), &blocks, 0, body).checksum);
        let writing = began.elapsed();
        let done = queue.poll(kvkeep_cluster::PATIENCE).remove(0);
        assert_eq!((done.leading_hits(), &done.buffers[0][..]), (1, &body[..]));
        // It gives no pulse while it writes, and its first write waits for a huge page. The last pulse can be 10 ms old.
        let has_asked = firewall.flows().dialled != dialled;
        assert!(!has_asked || writing >= Duration::from_millis(40), "it asked the node too");
        Ok(!has_asked)
    })?;
    rig.finish()
}

#[test]
fn a_short_load_is_not_held_up_behind_a_long_one_that_has_all_of_the_room() -> Result<()> {
    const SMALL_CACHE_BYTES: u64 = 4 << 20;
    let (rig, drive) = (Rig::new(1)?, tempfile::tempdir()?);
    let (long, short) = (rig.put("long", 16, &[600 * KB])?, rig.put("short", 1, &[600 * KB])?);
    let folder = drive.path().join("cache");
    // It would wait an hour for the folder, so no deadline frees the short load.
    let (local_cache, timeout) = (Some(LocalCache::new(&folder, SMALL_CACHE_BYTES)), Duration::from_secs(8 * 3600));
    let client = Client::new(Config { local_cache, timeout, ..Config::new(rig.addresses(), TENANT) })?;
    let neighbour = kvkeep_local_cache::LocalCache::open(&folder, SMALL_CACHE_BYTES, TenantId::of(TENANT))?;
    let claim = |key: &str| neighbour.claim(&rig.locate(key).unwrap().identity().into(), true).1;
    let fetches = Vec::from_iter(long.keys().iter().map(|key| claim(key)));
    assert!(matches!(fetches[..], [Claim::Fill(_), .., Claim::NoRoomYet]));
    thread::scope(|scope| {
        let long_load = scope.spawn(|| load(&client, &long));
        // The later ones surely find the long load waiting.
        let short_loads = scope.spawn(|| (0..20).try_for_each(|_| load(&client, &short)));
        let overtook = eventually("the short loads to end", || Ok(short_loads.is_finished()));
        let was_waiting = !long_load.is_finished();
        drop(fetches);
        overtook?;
        assert!(was_waiting);
        short_loads.join().unwrap().and(long_load.join().unwrap())
    })?;
    rig.finish()
}

#[test]
#[ignore = "needs root and loop devices"]
fn as_root_a_local_cache_that_hangs_costs_only_its_own_hits() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let (image, drive) = (scratch.path().join("image"), scratch.path().join("drive"));
    fs::create_dir(&drive)?;
    run("mkfs.ext4", &[&"-q", &image, &"160M"])?;
    run("mount", &[&"-oloop", &image, &drive])?;
    let _unmount = Undo("umount", "--lazy", drive.clone());
    let rig = Rig::new(1)?;
    let [saver, loader, leaver] = [sharer(&rig, &drive)?, sharer(&rig, &drive)?, sharer(&rig, &drive)?];
    let [before, during] = ["before", "during"].map(|name| Objects::new(name, 20, &[KB, 600 * KB]));
    save_and_load(&saver, &before)?;
    wait_until_cached(&loader, &before)?;

    // Every write to it now blocks in the kernel, and even a hit writes to the cache's log.
    let thaw = Undo("fsfreeze", "--unfreeze", drive.clone());
    run("fsfreeze", &[&"--freeze", &drive])?;
    // It would wait an hour for the folder.
    let (patient, queue) = (saver.with_timeout(Duration::from_secs(8 * 3600)), Queue::new()?);
    let ticket = queue.submit(&patient, Operation::put_many(&["cancelled"], [vec![7; MB]]))?;
    let plain = rig.new_client()?;
    eventually("the put to be saved", || Ok(plain.exists(&["cancelled"])? == [true]))?;
    patient.cancel(ticket);
    assert_eq!(queue.poll(kvkeep_cluster::PATIENCE).len(), 1);
    save_and_load(&saver, &during)?;
    let newcomer = sharer(&rig, &drive)?;
    for client in [&loader, &leaver, &newcomer] {
        load(client, &before)?;
        load(client, &during)?;
        assert!(!client.exists_locally(&during.keys())?.contains(&true));
    }
    leaver.close();

    drop(thaw);
    for client in [&newcomer, &saver, &loader] {
        wait_until_cached(client, &before)?;
        wait_until_cached(client, &during)?;
    }
    rig.finish()
}

#[test]
#[ignore = "needs root"]
fn as_root_a_local_cache_on_a_full_file_system_costs_only_its_own_hits() -> Result<()> {
    let drive = tempfile::tempdir()?;
    let drive = drive.path();
    run("mount", &[&"-ttmpfs", &"-osize=80M", &"tmpfs", &drive])?;
    let _unmount = Undo("umount", "--lazy", drive.into());
    let other_file = drive.join("other");
    let fill_up = || assert!(fs::write(&other_file, vec![1; 81 << 20]).is_err());
    let rig = Rig::new(1)?;
    let (few, many) = (Objects::new("few", 4, &[600 * KB]), Objects::new("many", 60, &[600 * KB]));

    fill_up();
    let client = sharer(&rig, drive)?;
    save_and_load(&client, &few)?;
    assert!(!client.exists_locally(&few.keys())?.contains(&true));
    fs::remove_file(&other_file)?;
    wait_until_cached(&client, &few)?;

    // This time it shrinks to what it has, and must grow back.
    fill_up();
    save_and_load(&client, &many)?;
    assert!(client.exists_locally(&many.keys())?.contains(&false));
    fs::remove_file(&other_file)?;
    wait_until_cached(&client, &many)?;
    rig.finish()
}

/// B1310 and B1806.
#[test]
#[ignore = "needs root and loop devices"]
fn as_root_a_load_that_is_soon_due_takes_whichever_is_quicker_of_a_slow_folder_and_the_node() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let (image, drive) = (scratch.path().join("image"), scratch.path().join("drive"));
    fs::create_dir(&drive)?;
    run("mkfs.ext4", &[&"-q", &image, &"160M"])?;
    run("mount", &[&"-oloop", &image, &drive])?;
    let _unmount = Undo("umount", "--lazy", drive.clone());
    let mut cluster = kvkeep_cluster::Cluster::plan(spec(1))?;
    let firewall = Firewall::install(&mut cluster.nodes[0])?;
    let rig = Rig::start(cluster)?;
    let (client, queue) = (paced(&sharer(&rig, &drive)?, 2 * MB), Queue::new()?);
    let objects = rig.put("key", 1, &[2 * MB])?;
    wait_until_cached(&client, &objects)?;
    let body = rig.client.get(&objects.keys()[0])?.expect("it was saved");
    let submit = || queue.submit(&client, Operation::get_many_into(&objects.keys(), [vec![0; 2 * MB]]));
    let comes_from = |origin| {
        let done = queue.poll(kvkeep_cluster::PATIENCE).remove(0);
        assert_eq!((done.leading_hits(), done.origins[0]), (1, origin));
        assert!(done.buffers[0] == body);
    };

    let thaw = Undo("fsfreeze", "--unfreeze", drive.clone());
    run("fsfreeze", &[&"--freeze", &drive])?;
    submit()?;
    comes_from(Origin::Node);

    firewall.flows().drops_large[0] = true;
    let dialled = firewall.flows().dialled;
    submit()?;
    eventually("the node to be asked, and found silent", || Ok(firewall.flows().dialled > dialled))?;
    drop(thaw);
    comes_from(Origin::Local);
    firewall.flows().drops_large[0] = false;
    rig.finish()
}
