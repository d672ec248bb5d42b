//! `kvkeep up`: a cluster on this machine.
//!
//! Invariant: `cluster.json` describes a cluster that has become ready under the `up` that holds the directory's lock.

use std::{
    fs::{self, File, TryLockError},
    io,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use kvkeep_cluster::{Cluster, Process, catch_interrupts, interrupted};
use kvkeep_protocol::{
    ClusterId, Level,
    admin::{AdminReply, AdminRequest, ClusterStatus, Problem},
};
use serde_json::json;

pub use crate::layout::Args;
use crate::{
    layout::{self, Growth},
    output,
};

/// How long a start may take before `up` says what it is waiting for.
const PATIENCE: Duration = Duration::from_secs(10);

pub fn run(args: Args) -> anyhow::Result<()> {
    catch_interrupts()?;
    let _lock = lock(&args.dir)?;
    let description = args.dir.join("cluster.json");
    withdraw(&description)?;
    let (mut cluster, mut growth) = layout::resume_or_create(&args)?;
    let is_new = cluster.masters.iter().all(|master| !master.data.exists());
    let made_here: Vec<_> = cluster.processes().map(|process| is_new && !process.data.exists()).collect();
    let served = serve(&mut cluster, &mut growth, &description);
    let withdrawn = withdraw(&description);
    cluster.stop_all();
    // Only a start can fail. A new cluster that never became ready holds nothing, and must not bind the next try.
    if served.is_err() {
        for (process, _) in cluster.processes().zip(made_here).filter(|(_, made_here)| *made_here) {
            let _ = process.wipe();
        }
    }
    served.and(withdrawn).and(growth.record(&cluster))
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

fn serve(cluster: &mut Cluster, growth: &mut Growth, description: &Path) -> anyhow::Result<()> {
    // Before any node makes a disk, so that a start which is cut short does not look as if the folders had been taken away.
    for master in &cluster.masters {
        fs::create_dir_all(&master.data).with_context(|| format!("cannot make {}", master.data.display()))?;
    }
    cluster.start_all()?;
    let mut next_notice = Instant::now() + PATIENCE;
    let mut admin = cluster.admin()?;
    while let Some(awaited) = cluster.awaited(&mut admin) {
        if interrupted() {
            return Ok(());
        }
        cluster.check_alive()?;
        if Instant::now() > next_notice {
            output::note(format_args!("waiting for {awaited}"));
            let problems = admin.status(Duration::ZERO).map(|status| status.problems).unwrap_or_default();
            for problem in problems.iter().filter(|it| it.kind == "masters_stuck" && !cluster.is_new) {
                output::note(format_args!("{}\n  export KVKEEP_MASTERS={}", problem.message, cluster.masters_flag()));
            }
            next_notice += PATIENCE;
        }
        thread::sleep(Duration::from_millis(20));
    }
    if cluster.spec.name.is_none() {
        cluster.spec.name = admin.status(PATIENCE)?.cluster.map(ClusterId::name);
    }
    if growth.awaits_upgrade()
        && let Ok(AdminReply::Upgrade(status)) = admin.request(AdminRequest::UpgradeStatus, PATIENCE)
        && status.level > Level::default()
    {
        growth.upgraded(cluster)?;
        return serve(cluster, growth, description);
    }
    // Says whether the roll call may still come to need an operator.
    let advise = |status: ClusterStatus| {
        let is_advice = |it: &&Problem| it.kind == "history_unconfirmed" && it.message.contains("`kvkeep ");
        let advice = status.problems.iter().find(is_advice);
        advice.inspect(|it| output::note(format_args!("{}", it.message))).is_none() && status.withholding
    };
    let mut admin = admin.status(PATIENCE).is_ok_and(advise).then_some(admin);
    growth.record(cluster)?;
    output::replace_file(description, &describe(cluster)?)?;
    // Whoever started this may have stopped reading, and the cluster must stay up all the same.
    let _ = output::line(format_args!(
        "kvkeep is up with {} masters and {} nodes, and logs to {}. Ctrl-C stops it.\nIts status page is http://{}/\n  export KVKEEP_MASTERS={}",
        cluster.masters.len(),
        cluster.nodes.len(),
        cluster.dir().display(),
        cluster.masters[0].address,
        cluster.masters_flag(),
    ));
    while !interrupted() {
        thread::sleep(Duration::from_millis(20));
        admin.take_if(|admin| !admin.status(PATIENCE).is_ok_and(advise));
        for process in cluster.processes() {
            if let Some(status) = process.exit_status().filter(|_| !interrupted()) {
                output::note(format_args!("{} ended ({status}); see {}", process.name, process.log.display()));
                process.kill();
            }
        }
    }
    Ok(())
}

fn describe(cluster: &Cluster) -> anyhow::Result<Vec<u8>> {
    let entry = |role, process: &Process| {
        let argv: Vec<_> = process.argv.iter().map(|argument| argument.to_string_lossy()).collect();
        let (data, log) = (process.data.to_string_lossy(), process.log.to_string_lossy());
        json!({"role": role, "address": process.address, "pid": process.pid(), "data": data, "argv": argv, "log": log})
    };
    let masters = cluster.masters.iter().map(|process| entry("master", process));
    let processes: Vec<_> = masters.chain(cluster.nodes.iter().map(|process| entry("node", process))).collect();
    let witnesses = Vec::from_iter(cluster.witnesses.iter().map(|process| entry("witness", process)));
    let name = cluster.spec.name.map(|name| name.to_string());
    Ok(serde_json::to_vec_pretty(
        &json!({"name": name, "masters": cluster.addresses(), "processes": processes, "witnesses": witnesses}),
    )?)
}
