//! `kvkeep up`: a cluster on this machine.
//!
//! Invariant: `cluster.json` describes a cluster that has become ready under the `up` that holds the directory's lock.
//! The cluster file, `cluster`, gives the nodes and any worker the id.

use std::{
    fs::{self, File, TryLockError},
    io,
    net::SocketAddr,
    path::Path,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use kvkeep_cluster::{Cluster, Process, catch_interrupts, interrupted};
use kvkeep_net::{Security, cluster_file};
use kvkeep_protocol::{
    ClusterId, GroupList, MasterList,
    admin::{ClusterStatus, Problem},
};
use serde_json::json;

pub use crate::layout::Args;
use crate::{
    groups,
    init::{ENOUGH_SEATS, Place},
    layout::{self, Growth},
    operator::Reach,
    output, watch,
};

/// How long a start may take before `up` says what it is waiting for.
const PATIENCE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(20);
const PRIMARY_ANSWERS_WITHIN: Duration = Duration::from_millis(250);
const CLUSTER_FILE: &str = "cluster";

pub fn run(args: Args) -> anyhow::Result<()> {
    catch_interrupts()?;
    let _lock = lock(&args.dir)?;
    let description = args.dir.join("cluster.json");
    withdraw(&description)?;
    let mut groups = layout::resume_or_create(&args)?;
    let made_here = Vec::from_iter(groups.iter_mut().map(|(cluster, _)| {
        let is_new = cluster.masters.iter().all(|master| !master.data.exists());
        Vec::from_iter(cluster.processes().map(|process| is_new && !process.data.exists()))
    }));
    let served = serve(&mut groups, &description);
    let mut ended = withdraw(&description);
    for ((cluster, growth), own) in groups.iter_mut().zip(&made_here) {
        cluster.stop_all();
        // Only a start can fail. A new cluster or group that never became ready holds nothing, and must not bind the next try.
        if served.is_err() && (made_here[0][0] || growth.is_unfinished()) {
            for (process, _) in cluster.processes().zip(own).filter(|(_, made_here)| **made_here) {
                let _ = process.wipe();
            }
        }
        ended = ended.and(growth.record(cluster));
    }
    served.and(ended)
}

fn lock(dir: &Path) -> anyhow::Result<File> {
    let file = fs::create_dir_all(dir).and_then(|()| File::open(dir));
    let file = file.with_context(|| format!("cannot use {} as the cluster's directory", dir.display()))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => bail!("another `kvkeep up` is running in {}", dir.display()),
        Err(TryLockError::Error(error)) => Err(error).with_context(|| format!("cannot lock {}", dir.display())),
    }
}

fn withdraw(description: &Path) -> anyhow::Result<()> {
    // Without a layout no `up` has run here, and a file of that name is someone else's.
    if !description.with_file_name(layout::FILE).exists() && description.exists() {
        bail!("{} was not written by kvkeep: choose another directory", description.display());
    }
    match fs::remove_file(description) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            Err(error).with_context(|| format!("cannot remove {}", description.display()))
        }
        _ => Ok(()),
    }
}

fn serve(groups: &mut [(Cluster, Growth)], description: &Path) -> anyhow::Result<()> {
    let file = groups[0].0.dir().join(CLUSTER_FILE);
    // Says whether the roll call may still come to need an operator.
    let advise = |status: ClusterStatus| {
        let is_advice = |it: &&Problem| it.kind == "history_unconfirmed" && it.message.contains("`kvkeep ");
        let advice = status.problems.iter().find(is_advice);
        advice.inspect(|it| output::note(format_args!("{}", it.message))).is_none() && status.withholding
    };
    let (mut running, mut unconfirmed) = (Vec::new(), Vec::new());
    for (group, (cluster, growth)) in groups.iter_mut().enumerate() {
        if group > 0 && cluster_file::read(&file)?.is_some_and(|it| it.line(group).is_retired) {
            continue;
        }
        // Before any node makes a disk, so that a start which is cut short does not look as if the folders had been taken away.
        for master in &cluster.masters {
            fs::create_dir_all(&master.data).with_context(|| format!("cannot make {}", master.data.display()))?;
        }
        if !start(cluster, group, &file, growth.is_unfinished())? {
            return Ok(());
        }
        growth.finish();
        let mut admin = cluster.admin()?;
        unconfirmed.extend(admin.status(PATIENCE).is_ok_and(advise).then_some(admin));
        growth.record(cluster)?;
        running.push((group, cluster));
    }
    let first = &running[0].1;
    let each = format!("{} masters and {} nodes", first.masters.len(), first.nodes.len());
    let (size, masters, page) = match cluster_file::read(&file)?.filter(|it| it.lines().len() > 1) {
        None => (each, first.masters_flag(), first.masters[0].address.to_string()),
        Some(list) => (format!("{} groups of {each}", running.len()), list.to_string(), serve_page(list)?.to_string()),
    };
    output::replace_file(description, &describe(&running, &file, &page)?)?;
    // Whoever started this may have stopped reading, and the cluster must stay up all the same.
    let _ = output::line(format_args!(
        "kvkeep is up with {size}, and logs to {}. Ctrl-C stops it.\nIts status page is http://{page}/\n  export KVKEEP_MASTERS={masters}",
        first.dir().display(),
    ));
    while !interrupted() {
        thread::sleep(POLL);
        unconfirmed.retain_mut(|admin| admin.status(PATIENCE).is_ok_and(advise));
        for process in running.iter_mut().flat_map(|(_, cluster)| cluster.processes()) {
            if let Some(status) = process.exit_status().filter(|_| !interrupted()) {
                output::note(format_args!("{} ended ({status}); see {}", process.name, process.log.display()));
                process.kill();
            }
        }
    }
    Ok(())
}

/// A master's own page shows only its group.
fn serve_page(list: GroupList) -> anyhow::Result<SocketAddr> {
    let (sender, address) = mpsc::channel();
    thread::spawn(move || {
        let served = watch::serve(&Security::default(), &list, "127.0.0.1:0", |address| _ = sender.send(Ok(address)));
        served.map_err(|error| sender.send(Err(error)).is_ok())
    });
    address.recv()?
}

/// Starts a group's processes, and waits until it is ready. False if that is interrupted.
fn start(cluster: &mut Cluster, group: usize, file: &Path, is_unfinished: bool) -> anyhow::Result<bool> {
    for node in cluster.nodes.iter_mut().chain(&mut cluster.witnesses) {
        node.set_masters(file);
        if group > 0 && !node.argv.contains(&"--group".into()) {
            node.argv.extend(["--group".into(), group.to_string().into()]);
        }
    }
    cluster.masters.iter_mut().try_for_each(Process::start)?;
    let (mut admin, mut next_notice) = (cluster.admin()?, Instant::now() + PATIENCE);
    let mut line = None;
    loop {
        if interrupted() {
            return Ok(false);
        }
        cluster.check_alive()?;
        let awaited = cluster.awaited(&mut admin);
        // With no time for the primary's answer, a standby's would do, and only the primary knows of the seats.
        let status =
            admin.status(if cluster.is_new { Duration::ZERO } else { PRIMARY_ANSWERS_WITHIN }).unwrap_or_default();
        let seats =
            if is_unfinished { ENOUGH_SEATS.min((cluster.nodes.len() + cluster.witnesses.len()) as u32) } else { 0 };
        let is_witnessed = line.is_some() && status.settled_seats >= seats;
        let Some(awaited) = awaited.or((!is_witnessed).then(|| "the witnesses".into())) else { break };
        if let (None, Some(id)) = (&line, status.cluster) {
            line = Some(record_id(cluster, group, file, id, is_unfinished)?);
            cluster.start_all()?;
        }
        // The masters were stopped before their first witnesses were seated, so no worker was given the id.
        if is_unfinished && status.problems.iter().any(|it| it.kind == "cluster_lost") {
            cluster.kill_all();
            cluster.processes().try_for_each(|process| process.wipe())?;
            (cluster.is_new, cluster.id) = (true, None);
            return start(cluster, group, file, true);
        }
        if Instant::now() > next_notice {
            output::note(format_args!("waiting for {awaited}"));
            for problem in status.problems.iter().filter(|it| it.kind == "masters_stuck" && !cluster.is_new) {
                output::note(format_args!("{}\n  export KVKEEP_MASTERS={}", problem.message, cluster.masters_flag()));
            }
            next_notice += PATIENCE;
        }
        thread::sleep(POLL);
    }
    let line = MasterList { is_pending: false, ..line.expect("the loop has waited for it") };
    (cluster.spec.name, cluster.id) = (line.name, line.id);
    let place = Place::File(file.into());
    if is_unfinished && group > 0 {
        let reach = Reach { security: Security::default(), timeout: PATIENCE };
        groups::enlist(&reach, place.read()?.unwrap_or_default(), group, None)?;
    }
    place.update(|lines| Ok(lines.with_line(group, line)?)).map(|_| true)
}

/// Writes the group's line, unless that is finished and names another cluster.
fn record_id(
    cluster: &Cluster,
    group: usize,
    file: &Path,
    id: ClusterId,
    is_pending: bool,
) -> anyhow::Result<MasterList> {
    // In a new cluster's directory the file can only be left from a cluster whose data has been deleted.
    let groups = cluster_file::read(file)?.filter(|_| group > 0 || !is_pending).unwrap_or_default();
    let earlier = groups.line(group);
    if let Some(known) = earlier.id.filter(|_| !(is_pending && earlier.is_pending)) {
        let is_meant = id == known || id.succeeds(known);
        ensure!(is_meant, "{} names cluster {known}, and the masters' folders are of cluster {id}", file.display());
    }
    let line = MasterList { is_pending, ..MasterList::of(id, cluster.addresses()) };
    output::replace_file(file, groups.with_line(group, line.clone())?.to_text().as_bytes()).map(|()| line)
}

fn describe(groups: &[(usize, &mut Cluster)], file: &Path, page: &str) -> anyhow::Result<Vec<u8>> {
    let (mut processes, mut witnesses) = (Vec::new(), Vec::new());
    for (group, cluster) in groups {
        let entry = |role, process: &Process| {
            let argv: Vec<_> = process.argv.iter().map(|argument| argument.to_string_lossy()).collect();
            json!({
                "role": role,
                "group": group,
                "address": process.address,
                "pid": process.pid(),
                "data": process.data.to_string_lossy(),
                "argv": argv,
                "log": process.log.to_string_lossy(),
            })
        };
        processes.extend(cluster.masters.iter().map(|process| entry("master", process)));
        processes.extend(cluster.nodes.iter().map(|process| entry("node", process)));
        witnesses.extend(cluster.witnesses.iter().map(|process| entry("witness", process)));
    }
    let first = &groups[0].1;
    // Programs put `name` before the addresses, where only a whole id will do.
    Ok(serde_json::to_vec_pretty(&json!({
        "id": first.id,
        "name": first.id,
        "cluster_file": file.to_string_lossy(),
        "page": format!("http://{page}/"),
        "masters": first.addresses(),
        "processes": processes,
        "witnesses": witnesses,
    }))?)
}
