//! Disks that fail their writes, or have no room. A file size limit makes a process's writes stop short and fail.

use std::{
    fs,
    os::unix::fs::{FileExt, MetadataExt},
};

use kvkeep_protocol::admin::Problem;

use crate::support::*;

#[test]
fn a_write_that_stops_short_is_a_miss_everywhere_and_its_space_comes_back() -> Result<()> {
    let mut rig = Rig::with(Spec { disk_size: 48 << 20, ..spec(1) })?;
    let old = rig.put("old", 1, &[MB])?;
    let (range, before) = (rig.extents_of("old-0")?[0], rig.disk_of(0)?);
    let (big, other) = (Objects::new("big", 1, &[30 * MB]), rig.new_client()?);

    Rig::limit_writes(&rig.nodes[0], Some(range.offset.min(8 * MB as u64) + 10 * MB as u64))?;
    assert_eq!(big.try_put(&rig.client)?[0].status, Status::Unavailable);
    for restart in [false, true] {
        if restart {
            rig.nodes[0].restart()?;
            rig.wait_ready()?;
        }
        assert_eq!(big.hits(&other)?.len(), 0);
        assert_eq!(other.exists(&big.keys())?, [false]);
        rig.all_hit(&old)?;
        rig.wait_for("the space to come back", |status| status.namespaces[0].used == before.used)?;
    }
    // Two of these would not fit.
    big.put(&rig.client)?;
    rig.all_hit(&big)?;
    rig.all_hit(&old)?;
    rig.finish()
}

#[test]
fn puts_avoid_a_failing_disk_and_return_to_it_unaided() -> Result<()> {
    let rig = Rig::with(without_extras(spec(2)))?;
    let old = rig.put("old", 40, &[200 * KB])?;
    let load = Load::start(&rig)?;
    let disk = rig.disk_of(0)?.id;
    let is_there = |key: &String| Ok(rig.locate(key)?.copies[0].namespace == disk);

    // Everything but the superblocks and the index.
    let first_body = rig.dump()?.iter().map(|extent| extent.offset).min();
    Rig::limit_writes(&rig.nodes[0], first_body)?;
    let meanwhile = rig.put("meanwhile", 40, &[200 * KB])?;
    assert!(!meanwhile.keys().iter().map(is_there).collect::<Result<Vec<_>>>()?.contains(&true));
    rig.all_hit(&old)?;

    Rig::limit_writes(&rig.nodes[0], None)?;
    let mut round = 0;
    eventually("a put to land on the disk", || {
        round += 1;
        is_there(&rig.put(&format!("after{round}"), 1, &[KB])?.keys()[0])
    })?;
    rig.all_hit(&meanwhile)?;
    load.end_intact(&rig)?;
    rig.finish()
}

#[test]
fn a_drive_that_fails_every_read_and_write_is_replaced_and_named_until_it_returns() -> Result<()> {
    let rig = Rig::with(without_extras(spec(3)))?;
    let (disk, file) = (rig.disk_of(0)?.id, &rig.nodes[0].data);
    let mut single = Vec::new();
    for number in 0.. {
        let object = rig.put(&format!("single{number}"), 1, &[300 * KB])?;
        single.extend((rig.locate(&object.keys()[0])?.copies[0].namespace == disk).then_some(object));
        if single.len() == 2 {
            break;
        }
    }
    let copied = Objects::new("copied", 20, &[KB]);
    copied.put(&rig.client.with_options(kvkeep::PutOptions { copies: 2, ..Default::default() }))?;

    // No write may land, and every read ends short.
    Rig::limit_writes(&rig.nodes[0], Some(0))?;
    let contents = fs::read(file)?;
    fs::File::create(file)?;
    assert_eq!(single[0].try_get(&rig.client)?[0].status, Status::Unavailable);
    let is_named = |problem: &Problem| problem.kind == "drive_failed" && problem.subject == disk.to_string();
    rig.wait_for("the drive to be named", |status| status.problems.iter().any(is_named))?;
    assert_eq!(rig.client.exists(&single[0].keys())?, [false]);
    single[0].put(&rig.client)?;
    rig.all_hit(&single[0])?;
    rig.run(&["drain", &disk.to_string()]).fails(1, "its drive works");
    eventually("the copies to be made again", || {
        let locations = copied.keys().iter().map(|key| rig.locate(key)).collect::<Result<Vec<_>>>()?;
        Ok(locations.iter().all(|location| location.copies.len() == 2))
    })?;
    assert!(rig.status()?.problems.iter().any(is_named));

    fs::write(file, contents)?;
    Rig::limit_writes(&rig.nodes[0], None)?;
    eventually("its objects to return", || Ok(single[1].hits(&rig.client)?.len() == 1))?;
    rig.run(&["drain", &disk.to_string()]).succeeds();
    rig.all_hit(&single[1])?;
    rig.all_hit(&copied)?;
    assert!(!rig.status()?.problems.iter().any(is_named));
    rig.finish()
}

#[test]
fn objects_that_cannot_be_read_are_hidden_and_named_until_they_return_or_are_replaced() -> Result<()> {
    let rig = Rig::with(Spec { node_args: ["--ram-cache", "0"].map(Into::into).into(), ..without_extras(spec(2)) })?;
    let (disk, file) = (rig.disk_of(0)?.id, &rig.nodes[0].data);
    let put_there = |name| Ok::<_, anyhow::Error>(rig.split(&rig.put(name, 40, &[100 * KB])?, disk)?.0);
    let near = put_there("near")?;
    let cut = rig.dump()?.iter().filter(|it| it.namespace == disk).map(|it| it.offset + it.length).max().unwrap();
    let (far, replaced) = (put_there("far")?, put_there("replaced")?);

    // Every read beyond the cut ends short.
    let tail = fs::read(file)?.split_off(cut as usize);
    let open = fs::File::options().write(true).open(file)?;
    open.set_len(cut)?;
    for objects in [&far, &replaced] {
        assert_eq!(count(&objects.try_get(&rig.client)?, Status::Unavailable), objects.keys().len());
        eventually("them to be hidden", || Ok(!rig.client.exists(&objects.keys())?.contains(&true)))?;
    }
    let is_named = |problem: &Problem| problem.kind == "objects_unreadable";
    rig.wait_for("them to be named", |status| status.problems.iter().any(is_named))?;
    rig.all_hit(&near)?;
    replaced.version(1).put(&rig.client)?;

    open.write_all_at(&tail, cut)?;
    rig.wait_for("them to return", |status| !status.problems.iter().any(is_named))?;
    rig.all_hit(&far)?;
    rig.all_hit(&replaced.version(1))?;
    rig.finish()
}

#[test]
fn a_deleted_disk_is_named_takes_no_puts_and_can_be_drained() -> Result<()> {
    let mut rig = Rig::with(without_extras(spec(2)))?;
    let (disk, old) = (rig.disk_of(0)?.id, rig.put("old", 40, &[40 * KB])?);
    fs::remove_file(&rig.nodes[0].data)?;
    let new = rig.put("new", 40, &[40 * KB])?;
    rig.wait_for("the disk to be named", |status| status.problems.iter().any(|it| it.message.contains("deleted")))?;
    rig.primary_process()?.restart()?;
    eventually("its objects to be served again", || Ok(old.hits(&rig.client)?.len() == 40))?;
    rig.run(&["drain", &disk.to_string()]).succeeds();

    rig.nodes[0].kill();
    rig.all_hit(&old)?;
    rig.all_hit(&new)?;
    rig.finish()
}

#[test]
fn the_drain_of_a_deleted_disk_outlasts_its_reopening_after_each_handover() -> Result<()> {
    let rig = Rig::with(Spec { node_args: vec!["--bandwidth=1MB".into()], ..without_extras(spec(2)) })?;
    let (disk, objects) = (rig.disk_of(0)?.id, rig.put("old", 100, &[40 * KB])?);
    fs::remove_file(&rig.nodes[0].data)?;
    rig.wait_for("the disk to be named", |status| status.problems.iter().any(|it| it.message.contains("deleted")))?;
    std::thread::scope(|scope| {
        let drains = Vec::from_iter((0..8).map(|_| scope.spawn(|| rig.run(&["drain", &disk.to_string()]))));
        rig.wait_for("the drain", |status| status.namespaces.iter().any(|it| it.draining))?;
        (0..8).for_each(|_| _ = rig.run(&["handover"]));
        drains.into_iter().for_each(|drain| _ = drain.join().unwrap().succeeds());
        anyhow::Ok(())
    })?;
    rig.all_hit(&objects)?;
    rig.finish()
}

#[test]
fn space_is_reserved_at_the_start_and_the_size_holds_across_restarts() -> Result<()> {
    let mut rig = Rig::with(Spec { disk_size: 16 << 20, ..spec(1) })?;
    let file = rig.nodes[0].data.clone();
    assert!(fs::metadata(&file)?.blocks() * 512 >= 16 << 20);
    for round in 0..2 {
        (0..24).try_for_each(|number| {
            Objects::new(&format!("round{round}"), 0, &[MB]).numbered([number]).put(&rig.client)
        })?;
        rig.nodes[0].restart()?;
        rig.wait_ready()?;
        assert_eq!(fs::metadata(&file)?.len(), 16 << 20);
    }
    assert!(rig.disk_of(0)?.objects >= 8);
    rig.finish()
}

#[test]
fn a_disk_larger_than_the_file_system_is_refused_and_leaves_nothing() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let space = rustix::fs::statvfs(rig.dir())?;
    let size = (2 * space.f_bavail * space.f_frsize).min(15 << 40).to_string();
    let node = rig.plan_node()?;
    let (file, address) = (rig.nodes[node].data.to_str().unwrap(), rig.nodes[node].address.as_str());
    kvkeep(["node", "--disk", file, "--disk-size", &size, "--listen", address, "--masters", &rig.masters_flag()])
        .fails(1, "file system is full");
    assert!(!rig.nodes[node].data.exists());
    rig.finish()
}

#[test]
fn a_primary_whose_log_cannot_grow_gives_way_and_loses_nothing() -> Result<()> {
    let mut rig = Rig::new(1)?;
    let old = rig.put("old", 500, &[KB])?;
    let load = Load::start(&rig)?;
    let [primary, ..] = rig.roles()?;
    let address = rig.masters[primary].address.clone();

    Rig::limit_writes(&rig.masters[primary], Some(0))?;
    rig.wait_for("another primary", |status| status.primary.as_ref() != Some(&address))?;
    load.goes_on()?;

    rig.masters[primary].restart()?;
    rig.wait_ready()?;
    rig.run(&["handover", "--to", address.as_str()]).succeeds();
    rig.all_hit(&old)?;
    load.end_intact(&rig)?;
    rig.finish()
}
