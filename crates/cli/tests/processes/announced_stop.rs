//! A node that is told to stop first has its hot objects copied.

use std::time::Instant;

use kvkeep_cluster::{Cluster, PATIENCE};

use crate::support::*;

#[test]
fn a_node_stops_once_what_was_saved_lately_has_copies_elsewhere() -> Result<()> {
    let mut cluster = Cluster::plan(spec(3))?;
    cluster.nodes[0].argv.push("--announce-stop=1h".into());
    let mut rig = Rig::start(cluster)?;
    let disk = rig.disk_of(0)?.id;
    let (there, _) = rig.split(&rig.put("new", 30, &[20 * KB])?, disk)?;
    // A primary that a busy machine stalls may leave the node without an answer. It then stops with no copies made.
    eventually("a stop that costs no hit", || {
        rig.revive()?;
        rig.nodes[0].ask_to_stop();
        assert!(rig.nodes[0].finish(Instant::now() + PATIENCE).is_some_and(|it| it.success()));
        Ok(count(&there.try_get(&rig.client)?, Status::Hit) == there.len())
    })?;
    rig.all_hit(&there)?;
    rig.finish()
}

#[test]
fn with_no_primary_it_waits_for_nothing() -> Result<()> {
    let mut cluster = Cluster::plan(spec(1))?;
    cluster.nodes[0].argv.push("--announce-stop=1h".into());
    let mut rig = Rig::start(cluster)?;
    rig.masters.iter_mut().for_each(|master| master.freeze());
    rig.nodes[0].ask_to_stop();
    assert!(rig.nodes[0].finish(Instant::now() + PATIENCE).is_some_and(|it| it.success()));
    Ok(())
}
