//! The manual's remedies for lost history end the alarm for good.

use kvkeep::{Client, Config, Disk};
use kvkeep_protocol::admin::ClusterStatus;

use crate::support::*;

fn is_alarmed(status: &ClusterStatus) -> bool {
    status.problems.iter().any(|problem| problem.kind == "history_lost")
}

#[test]
fn one_backup_can_be_restored_again_and_again() -> Result<()> {
    let mut rig = Rig::with(as_shipped(1, 1))?;
    let backup = rig.path("backup");
    rig.masters[0].stop();
    rig.masters[0].save_copy(&backup)?;
    rig.revive()?;
    for round in 0..6 {
        let lost = rig.put(&format!("round{round}"), 10, &[KB])?;
        rig.all_hit(&lost)?;
        rig.masters[0].stop();
        rig.masters[0].restore_copy(&backup)?;
        rig.masters[0].start()?;
        rig.wait_for("the alarm", is_alarmed)?;
        rig.recover();
        rig.disk_of(0)?;
        assert!(!is_alarmed(&rig.status()?));
        rig.all_miss(&lost)?;
    }
    rig.finish()
}

#[test]
fn a_purge_ends_a_lenders_alarm_for_every_later_primary() -> Result<()> {
    let mut rig = Rig::with(as_shipped(3, 1))?;
    let lend = |rig: &Rig| {
        let disk = Some(Disk::new(rig.path("lent.disk"), 16 << 20));
        Client::new(Config { disk, ..Config::new(rig.addresses(), TENANT) })
    };
    let backup = |rig: &Rig, name: &str| rig.path(&format!("{name}.backup"));
    let old = rig.put("old", 10, &[KB])?;
    rig.stop_all();
    rig.masters.iter().chain(&rig.nodes).try_for_each(|it| it.save_copy(&backup(&rig, &it.name)))?;
    rig.revive()?;
    rig.run(&["handover"]).succeeds();
    Objects::new("lent", 10, &[KB]).put(&lend(&rig)?)?;
    rig.stop_all();
    rig.masters.iter().chain(&rig.nodes).try_for_each(|it| it.restore_copy(&backup(&rig, &it.name)))?;
    rig.start_all()?;
    let lender = lend(&rig)?;
    rig.wait_for("the alarm", is_alarmed)?;

    rig.run(&["purge", TENANT]).succeeds();
    let (new, lent) = (rig.put("new", 10, &[KB])?, Objects::new("lent", 10, &[KB]).version(1));
    rig.run(&["handover"]).succeeds();
    let status = rig.wait_for("both disks", |status| {
        is_alarmed(status) || status.namespaces.iter().filter(|disk| disk.state == Open).count() == 2
    })?;
    assert!(!is_alarmed(&status));
    lent.put(&lender)?;
    rig.all_miss(&old)?;
    rig.all_hit(&new)?;
    rig.all_hit(&lent)?;
    rig.finish()
}
