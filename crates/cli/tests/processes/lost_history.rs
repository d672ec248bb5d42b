//! Masters' disks go back in time. One costs nothing, and two or a `recover` may cost objects, but no removed value returns.
//! No setting is changed.

use std::time::{Duration, Instant};

use kvkeep::Client;

use crate::support::*;

impl Rig {
    /// Copies a master's files aside, as they are at one instant.
    fn back_up(&mut self, master: usize) -> Result<()> {
        let copy = self.path(&format!("backup-{master}"));
        self.masters[master].freeze();
        self.masters[master].save_copy(&copy)?;
        self.masters[master].wake();
        Ok(())
    }

    fn put_back(&mut self, master: usize) -> Result<()> {
        Ok(self.masters[master].restore_copy(&self.path(&format!("backup-{master}")))?)
    }
}

/// Asks again and again for this long.
#[track_caller]
fn none_hits_for(span: Duration, objects: &Objects, client: &Client) -> Result<()> {
    let (began, client) = (Instant::now(), client.with_timeout(BRIEFLY));
    while began.elapsed() < span {
        assert_eq!(count(&objects.try_get(&client)?, Status::Hit), 0, "removed values came back");
    }
    Ok(())
}

#[test]
fn one_bad_disk_after_a_demotion_and_a_partition_loses_no_removal() -> Result<()> {
    for is_emptied in [true, false] {
        let mut rig = Rig::with(as_shipped(3, 2))?;
        let old = rig.put("old", 40, &[KB])?;
        let [spoiled, cut_off, demoted] = rig.roles()?;
        rig.masters[demoted].kill();
        rig.wait_for("the demotion", |status| status.masters.iter().filter(|master| master.voter).count() == 2)?;
        rig.put("later", 1, &[KB])?;
        rig.back_up(spoiled)?;
        rig.masters[cut_off].freeze();
        rig.nodes[0].freeze();
        rig.masters[demoted].start()?;

        // Were these acknowledged, the masters that go on below would know nothing of them.
        let answers = rig.client.remove_many(&old.keys())?;
        assert_eq!(count(&answers, Status::Unavailable), old.len(), "the group must wait");
        assert_eq!(rig.status()?.waiting_for, [rig.masters[cut_off].address.clone()]);

        rig.masters[demoted].kill();
        rig.nodes[1].kill();
        rig.masters[spoiled].kill();
        if is_emptied {
            rig.masters[spoiled].wipe()?
        } else {
            rig.put_back(spoiled)?
        }
        rig.masters[spoiled].start()?;
        rig.masters[cut_off].wake();
        rig.nodes[0].wake();
        rig.wait_for("a primary", |_| true)?;
        rig.revive()?;
        rig.all_hit(&old)?;
        old.remove(&rig.client)?;
        none_hits_for(BRIEFLY, &old, &rig.client)?;
        rig.finish()?;
    }
    Ok(())
}
