//! A whole rack is lost, and what `status` says of racks.

use kvkeep::{Client, Config, Disk};
use serde_json::Value;

use crate::support::*;

const BLOCK: usize = 20 * KB;
const BLOCKS: usize = 16;

fn prompt(number: usize) -> Vec<String> {
    (0..BLOCKS).map(|block| if block < 8 { format!("system {block}") } else { format!("{number} {block}") }).collect()
}

fn bodies(keys: &[String]) -> Vec<Vec<u8>> {
    keys.iter().map(|key| key.bytes().cycle().take(BLOCK).collect()).collect()
}

fn save(client: &Client, keys: &[String]) -> Result<()> {
    eventually("a save", || {
        let answers = client.save_prefix(keys, bodies(keys).iter().map(Vec::as_slice))?;
        Ok(count(&answers, Status::Saved) + count(&answers, Status::Exists) == BLOCKS)
    })
}

fn loads_whole(client: &Client, keys: &[String]) -> bool {
    let mut buffers = vec![vec![0; BLOCK]; BLOCKS];
    let loaded = client.load_prefix(keys, buffers.iter_mut().map(Vec::as_mut_slice)).unwrap();
    assert!(buffers[..loaded] == bodies(&keys[..loaded]));
    loaded == BLOCKS
}

fn problems(rig: &Rig, prefix: &str) -> Vec<Value> {
    let all = rig.run(&["status", "--json"]).json()["problems"].as_array().unwrap().clone();
    all.into_iter().filter(|problem| problem["kind"].as_str().unwrap().starts_with(prefix)).collect()
}

#[test]
fn the_primarys_rack_costs_its_own_share_is_one_problem_and_stops_no_save_or_remove() -> Result<()> {
    let mut rig = Rig::with(Spec { racks: 3, disk_size: 16 << 20, ..spec(9) })?;
    let prompts = Vec::from_iter((0..120).map(prompt));
    prompts.iter().try_for_each(|keys| save(&rig.client, keys))?;
    for key in &prompts[0][..8] {
        eventually("the head's copy", || Ok(rig.locate(key)?.copies.len() == 2))?;
    }
    rig.wait_for("the masters' racks", |status| status.masters.iter().all(|master| master.rack.is_some()))?;
    assert!(problems(&rig, "rack").is_empty());

    let rack = rig.primary()?;
    rig.masters[rack].kill();
    rig.nodes.iter_mut().skip(rack).step_by(3).for_each(|node| node.kill());
    let label = rig.spec.rack_of(rack);
    let status = rig.wait_for("the other racks to serve", |status| {
        status.namespaces.iter().all(|it| if it.rack == label { it.silent } else { it.state == Open && !it.silent })
    })?;
    let whole = prompts.iter().filter(|keys| loads_whole(&rig.client, keys)).count();
    assert!((72..120).contains(&whole), "{whole}");

    let hidden: u64 = status.namespaces.iter().filter(|disk| disk.silent).map(|disk| disk.used).sum();
    let [lost] = &problems(&rig, "rack")[..] else { panic!("{:?}", problems(&rig, "")) };
    assert_eq!((lost["kind"].as_str(), lost["subject"].as_str()), (Some("rack_lost"), label.as_deref()));
    assert!(lost["message"].as_str().unwrap().contains(&format!("{hidden} bytes")), "{lost}");
    assert!(["disk_silent", "disk_dormant", "master_unreachable"].iter().all(|kind| problems(&rig, kind).is_empty()));

    prompts.iter().try_for_each(|keys| save(&rig.client, keys))?;
    assert!(prompts.iter().all(|keys| loads_whole(&rig.client, keys)));
    assert_eq!(rig.client.remove(&prompts[0][BLOCKS - 1])?.status, Status::Removed);
    rig.revive()?;
    eventually("the rack's return", || Ok(problems(&rig, "rack").is_empty()))?;
    rig.finish()
}

#[test]
fn status_warns_of_a_rack_with_most_masters_or_witnesses() -> Result<()> {
    let rig = Rig::with(Spec { racks: 2, disk_size: 8 << 20, ..spec(3) })?;
    eventually("both warnings", || Ok(problems(&rig, "rack_holds").len() == 2))?;
    let text = rig.run(&["status"]).succeeds();
    for said in ["rack-0 holds a majority of the masters", "rack-0 holds a majority of the witnesses", "unequal"] {
        assert!(text.contains(said), "{text}");
    }
    rig.finish()
}

#[test]
fn a_lent_disk_has_its_workers_rack_and_a_bad_label_is_refused() -> Result<()> {
    let rig = Rig::new(1)?;
    let config = |rack: &str| Config { rack: Some(rack.into()), ..Config::new(rig.addresses(), TENANT) };
    let _lender = Client::new(Config { disk: Some(Disk::new(rig.path("lent"), 8 << 20)), ..config("near") })?;
    rig.wait_for("its label", |status| status.namespaces.iter().any(|disk| disk.rack.as_deref() == Some("near")))?;
    let unused = rig.path("unused");
    for label in ["a\nb", " a", &"a".repeat(256)] {
        assert!(Client::new(config(label)).is_err_and(|error| error.to_string().contains("rack's label")));
        kvkeep(["node", "--disk", unused.to_str().unwrap(), "--masters", &rig.masters_flag(), "--rack", label])
            .fails(2, "rack's label");
    }
    rig.finish()
}
