//! A disk that claims history which never was.

use std::{fs, os::unix::fs::FileExt};

use crate::support::*;

#[test]
fn a_false_mark_costs_only_its_own_disk() -> Result<()> {
    // Where a superblock has its mark's epoch, and its checksum.
    const EPOCH: usize = 74;
    const CHECKSUM: usize = 504;
    let mut rig = Rig::new(3)?;
    let objects = rig.put("kept", 50, &[KB])?;
    let (_, elsewhere) = rig.split(&objects, rig.disk_of(0)?.id)?;
    rig.nodes[0].restart()?;
    rig.wait_ready()?;
    rig.nodes[0].kill();
    let file = fs::File::options().read(true).write(true).open(&rig.nodes[0].data)?;
    for offset in [0, 4096] {
        let mut block = [0; CHECKSUM];
        file.read_exact_at(&mut block, offset)?;
        let epoch = u32::from_le_bytes(*block[EPOCH..].first_chunk().unwrap());
        assert!((1..=rig.status()?.epoch.0).contains(&epoch), "the superblock has another layout");
        block[EPOCH..][..4].copy_from_slice(&(epoch + 1000).to_le_bytes());
        file.write_all_at(&[&block[..], &twox_hash::XxHash3_64::oneshot(&block).to_le_bytes()].concat(), offset)?;
    }
    rig.nodes[0].start()?;
    eventually("the node to exit", || Ok(rig.nodes[0].exit_status().is_some()))?;
    assert!(rig.nodes[0].log_tail(5).contains("never signed"));

    assert!(rig.status()?.problems.iter().all(|problem| problem.kind != "history_lost"));
    rig.all_hit(&elsewhere)?;
    rig.all_hit(&rig.put("new", 20, &[KB])?)?;
    rig.nodes[0].kill();
    rig.nodes[0].wipe()?;
    rig.nodes[0].start()?;
    rig.disk_of(0)?;
    rig.finish()
}
