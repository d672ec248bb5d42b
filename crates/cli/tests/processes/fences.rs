//! Readers and writers that come back after their range has gone to another object harm nothing.

use std::{fs, process::Child};

use kvkeep_cluster::{Cluster, Value, spawn_tied};
use kvkeep_protocol::admin::StoredExtent;
use rustix::process::{Pid, Signal, kill_process};

use crate::support::*;

const BODY: usize = 24 * MB;

#[test]
fn a_location_held_across_eviction_and_reuse_is_a_miss() -> Result<()> {
    let rig = Rig::with(Spec { disk_size: 24 << 20, ..spec(1) })?;
    let first = rig.put("first", 1, &[2 * MB])?;
    let key = &first.keys()[0];
    let (location, range) = (rig.locate(key)?, rig.extents_of(key)?[0]);

    let mut round = 0;
    eventually("the range to be reused", || {
        round += 1;
        // The policy would evict hundreds of megabytes that nobody has read before it took the first object.
        let filler = rig.put(&format!("filler{round}"), 2, &[2 * MB])?;
        (0..2).try_for_each(|_| filler.hits(&rig.client).map(drop))?;
        let reuses = |other: &StoredExtent| {
            other.object != range.object && !kvkeep_cluster::overlaps(&[range, *other]).is_empty()
        };
        Ok(rig.dump()?.iter().any(reuses))
    })?;
    // Not even the same key, put again, may answer for the old object.
    first.version(1).put(&rig.client)?;

    let mut buffer = vec![7; 2 * MB];
    eventually("a miss", || Ok(rig.client.read_into(&location, &mut buffer)?.status == Status::Miss))?;
    // This asks the node first.
    eventually("the node's refusal", || {
        let answers = rig.client.run(kvkeep::Operation::finish_get(&location, &mut buffer))?.answers?;
        Ok(answers[0].cause == Some(kvkeep::Cause::Replaced))
    })?;
    assert!(buffer.iter().all(|&byte| byte == 7));
    rig.all_hit(&first.version(1))?;
    rig.finish()
}

#[test]
fn extent_generations_keep_rising_across_a_remount() -> Result<()> {
    let mut rig = Rig::with(Spec { masters: 1, ..spec(1) })?;
    let generation = |rig: &Rig, key| Ok::<_, anyhow::Error>(rig.locate(key)?.copies[0].generation);
    let before = rig.put("before", 200, &[KB])?;
    let highest = generation(&rig, "before-199")?;
    before.remove(&rig.client)?;
    rig.nodes[0].restart()?;
    rig.put("after", 1, &[KB])?;
    assert!(generation(&rig, "after-0")? > highest);
    rig.finish()
}

/// One node whose disk has room for the writers' objects and little else, behind a relay.
fn relayed_node() -> Result<(Rig, DataRelay)> {
    let mut cluster = Cluster::plan(Spec { disk_size: 80 << 20, ..spec(1) })?;
    let relay = DataRelay::install(&mut cluster.nodes[0])?;
    Ok((Rig::start(cluster)?, relay))
}

/// A `kvkeep put` that is held a megabyte into its body.
fn held_writer(rig: &Rig, relay: &DataRelay, key: &str, timeout: &str) -> Result<Child> {
    let file = rig.path(key);
    fs::write(&file, Value::new(key.as_bytes(), 99).to_vec(BODY))?;
    relay.hold_after(MB);
    let masters = rig.masters_flag();
    let writer =
        spawn_tied(command(["put", "--masters", &masters, "--timeout", timeout, key, file.to_str().unwrap()]))?;
    relay.wait_holding()?;
    Ok(writer)
}

/// Puts the keys anew and fills the rest of the disk, so that whatever a late writer lands would be in an object.
fn take_over(rig: &Rig, keys: &Objects) -> Result<Objects> {
    keys.put(&rig.client)?;
    let room = rig.disk_of(0)?.capacity as usize * 8 / 10 - keys.len() * BODY;
    rig.put("filler", room / MB, &[MB])
}

#[test]
fn a_killed_and_a_frozen_writer_give_up_their_keys_and_space() -> Result<()> {
    let (rig, relay) = relayed_node()?;
    let keys = Objects::new("key", 2, &[BODY]);
    let mut killed = held_writer(&rig, &relay, "key-0", "60s")?;
    killed.kill()?;
    killed.wait()?;
    let frozen = held_writer(&rig, &relay, "key-1", "5s")?;
    kill_process(Pid::from_child(&frozen), Signal::STOP)?;
    rig.all_miss(&keys)?;

    let filler = take_over(&rig, &keys)?;
    relay.release();
    kill_process(Pid::from_child(&frozen), Signal::CONT)?;
    let woken = Ran::from(frozen.wait_with_output()?);
    assert!(matches!(woken.code, Some(4 | 5)), "{woken:?}");

    rig.all_hit(&keys)?;
    rig.all_hit(&filler)?;
    rig.finish()
}

#[test]
fn a_writer_frozen_across_a_failover_lands_no_more_bytes() -> Result<()> {
    let (mut rig, relay) = relayed_node()?;
    let keys = Objects::new("key", 1, &[BODY]);
    // It wakes well inside its deadline, so it is the node that must stop it.
    let frozen = held_writer(&rig, &relay, "key-0", "10min")?;
    kill_process(Pid::from_child(&frozen), Signal::STOP)?;
    rig.primary_process()?.kill();

    let filler = take_over(&rig, &keys)?;
    relay.release();
    kill_process(Pid::from_child(&frozen), Signal::CONT)?;
    Ran::from(frozen.wait_with_output()?).fails(5, "already cached");

    rig.all_hit(&keys)?;
    rig.all_hit(&filler)?;
    rig.finish()
}
