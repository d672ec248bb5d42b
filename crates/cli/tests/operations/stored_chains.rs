//! The prompts that earlier releases stored open whole, with their copies, keeps and pins. The scripts in `tests/fixtures` made the files.

use std::{collections::BTreeSet, fs, time::UNIX_EPOCH};

use kvkeep::Client;
use kvkeep_cluster::{Cluster, Spec};
use kvkeep_protocol::admin::StoredExtent;

use crate::{
    formats::{assert_holds_in, plan_as_stored, unpack},
    support::*,
};

const PLACES: [&str; 3] = ["snapshot", "increment", "log"];

fn open() -> Site {
    let mut cluster = Cluster::plan(Spec { disk_size: 8 << 20, ..spec(1, 3) }).unwrap();
    unpack("version-11-chains", cluster.dir());
    fs::rename(cluster.dir().join("master"), &cluster.masters[0].data).unwrap();
    plan_as_stored(&mut cluster);
    // These files would know that they are copies.
    for file in cluster.nodes.iter().map(|node| &node.data) {
        let born = fs::metadata(file).unwrap().created().unwrap_or(UNIX_EPOCH).duration_since(UNIX_EPOCH).unwrap();
        let disk = kvkeep_node::MemoryDisk::from_image(fs::read(file).unwrap());
        kvkeep_node::forge_stamp(&disk, born.as_nanos() as u64).unwrap();
        fs::write(file, disk.image()).unwrap();
    }
    let mut site = Site { cluster };
    restart(&mut site);
    site
}

fn restart(site: &mut Site) {
    site.cluster.kill_all();
    site.cluster.start_all().unwrap();
    site.cluster.wait_ready().unwrap();
}

fn prompt(place: &str, kind: &str) -> Vec<String> {
    (0..8).map(|n| format!("{place} {kind} {n}")).collect()
}

fn assert_whole(client: &Client, kinds: &[&str]) {
    for (place, kind) in PLACES.iter().flat_map(|place| kinds.iter().map(move |kind| (place, kind))) {
        prompt(place, kind).iter().for_each(|key| assert_holds_in(client, key, 3000));
    }
}

#[test]
fn stored_prompts_open_whole_before_and_after_the_upgrade_is_finished() {
    let mut site = open();
    let place = |extent: StoredExtent| (extent.namespace, extent.offset, extent.length, extent.object);
    let dumped = fs::read_to_string(site.cluster.dir().join("dump.jsonl")).unwrap();
    let then = Vec::from_iter(dumped.lines().map(|line| serde_json::from_str::<StoredExtent>(line).unwrap()));
    // Only the spares of the one large object may go.
    let of_prompts = BTreeSet::from_iter(then.into_iter().filter(|it| it.length < 100_000).map(place));
    let check = |site: &Site| {
        assert!(of_prompts.is_subset(&site.cluster.dump().unwrap().into_iter().map(place).collect()));
        assert_whole(&site.client("acme"), &["plain", "twice", "pinned", "kept"]);
        assert_holds_in(&site.client("acme"), "hot", 300_000);
    };
    check(&site);
    for finishes in [false, true] {
        let earlier = site.cluster.masters[0].snapshots().unwrap().finished;
        if finishes {
            site.run(&["upgrade", "finish"]).succeeds();
        } else {
            site.cluster.masters[0].ask_for_snapshot();
        }
        eventually("a snapshot", || !site.cluster.masters[0].snapshots().unwrap().finished.is_subset(&earlier));
        restart(&mut site);
        check(&site);
    }
}

#[test]
fn stored_keeps_outlast_a_flood_and_the_loss_of_a_node() {
    let mut site = open();
    let client = site.client("acme");
    (0..200).for_each(|key| save(&client, &key.to_string()));
    assert!(site.cluster.status().unwrap().totals.evicted > 0);
    site.cluster.nodes[0].kill();
    assert_whole(&client, &["kept"]);
}

/// B530. 0.3.0 pinned only the last block of each talk, and its snapshot does not say which blocks lead there.
#[test]
fn a_prompt_whose_last_block_is_pinned_in_an_old_snapshot_outlasts_a_flood() {
    let mut cluster = Cluster::plan(Spec { disk_size: 4 << 20, ..spec(1, 1) }).unwrap();
    unpack("version-7-pinned-prompts-in-a-snapshot", cluster.dir());
    fs::rename(cluster.dir().join("master"), &cluster.masters[0].data).unwrap();
    plan_as_stored(&mut cluster);
    let mut site = Site { cluster };
    // The second start finds only what the first has logged.
    for start in 0..2 {
        restart(&mut site);
        let client = site.client("acme");
        for batch in 0..100 {
            let keys = Vec::from_iter((0..20).map(|n| format!("flood {start} {batch} {n}")));
            client.put_many(&keys, keys.iter().map(String::as_bytes)).unwrap();
            keys.iter().for_each(|key| _ = client.get(key).unwrap());
        }
        assert!(site.cluster.status().unwrap().totals.evicted > 1000);
        let keys = |name: &str, count| Vec::from_iter((0..count).map(|n| format!("{name} {n}")));
        for talk in ["first", "second"] {
            assert_eq!(client.match_prefix(&[keys("system", 10), keys(talk, 5)].concat()).unwrap(), 15, "{talk}");
        }
    }
}
