//! A backup holds the quotas, which `init --from` gives a successor. The rolling tests have earlier releases' backups.

use std::fs;

use anyhow::Result;
use kvkeep_cluster::{Objects, Process};

use crate::support::*;

fn backed_up() -> Result<(Site, String)> {
    let site = Site::secured(spec(3, 3));
    let file = site.cluster.dir().join("backup").display().to_string();
    site.run(&["quota", "acme", "1GB"]).succeeds();
    site.run(&["backup", &file]).succeeds();
    Ok((site, file))
}

#[test]
fn a_successor_takes_a_backups_quotas_and_a_damaged_backup_makes_no_cluster() -> Result<()> {
    let ((mut site, backup), objects) = (backed_up()?, Objects::new("key", 100, &[100]));
    objects.put(&site.client("acme"))?;
    site.cluster.kill_all();
    site.cluster.masters.iter().try_for_each(Process::wipe)?;
    site.cluster.give_nodes_the_file();
    site.cluster.start_all()?;
    let (old, file) = (site.cluster.id.take().unwrap().to_string(), site.cluster.cluster_file());
    let init = ["init", "--cluster-file", file.to_str().unwrap(), "--succeeds", &old, "--from", &backup];

    let whole = fs::read_to_string(&backup)?;
    for bad in [&whole[..whole.len() - 16], "", "{}"] {
        fs::write(&backup, bad)?;
        site.run(&init).fails(1, &backup);
        assert_eq!(site.cluster.status()?.cluster, None);
    }
    fs::write(&backup, format!("\u{feff}{}", whole.replace('\n', "\r\n")))?;
    site.run(&init).succeeds();
    site.cluster.wait_ready()?;
    let tenant = site.run(&["status", "--json"]).json()["tenants"][0].take();
    assert!(tenant["name"] == "acme" && tenant["quota"] == 1_000_000_000, "{tenant}");
    let client = site.client("acme");
    assert!(objects.hits(&client)?.is_empty());
    objects.version(1).put(&client)?;
    assert_eq!(objects.version(1).hits(&client)?.len(), objects.len());
    Ok(())
}

#[test]
fn a_backup_that_fails_leaves_the_earlier_one() -> Result<()> {
    let (mut site, file) = backed_up()?;
    let (whole, tenant) = (fs::read(&file)?, site.credentials().unwrap().join("tenant-acme.pem"));
    site.run(&["quota", "acme", "2GB"]).succeeds();
    site.run(&["backup", &file, "--credentials", tenant.to_str().unwrap()]).fails(1, "operator");

    // A master with no primary may be behind, or empty.
    site.cluster.kill_all();
    site.cluster.masters[0].start()?;
    site.cluster.status()?;
    let mut backup = command(["backup", &file, "--timeout=3s", "--masters", &site.cluster.masters_flag()]);
    backup.envs(site.credentials().map(|folder| ("KVKEEP_CREDENTIALS", folder)));
    Ran::to_the_end(backup).fails(4, "no primary");
    assert!(fs::read(&file)? == whole);
    Ok(())
}

#[test]
fn a_master_starts_with_a_backup_in_its_folder() -> Result<()> {
    let mut site = Site::open(spec(1, 1));
    save(&site.client("acme"), "kept");
    let file = site.cluster.masters[0].data.join("masters.backup");
    site.run(&["backup", file.to_str().unwrap()]).succeeds();
    site.cluster.masters[0].restart()?;
    site.cluster.wait_ready()?;
    assert!(holds(&site.client("acme"), "kept") && file.exists());
    Ok(())
}
