//! `kvkeep check`: audits a live cluster's records, or a disk file at rest. It changes nothing.

use std::{
    collections::HashSet,
    path::{Path, PathBuf},
};

use anyhow::ensure;
use kvkeep_protocol::admin::{ClusterStatus, StoredExtent};
use serde_json::json;

use crate::{
    groups::Member,
    operator::OperatorArgs,
    output::{self, size},
};

#[derive(clap::Args)]
#[command(mut_arg("masters", |masters| masters.required(false).required_unless_present("disk")))]
pub struct Args {
    /// Read this disk file's index and every body, in place of asking a cluster
    #[arg(long, value_name = "FILE")]
    disk: Option<PathBuf>,
    #[command(flatten)]
    operator: OperatorArgs,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match &args.disk {
        Some(path) => check_disk(path, args.json),
        None => check_cluster(&args),
    }
}

fn check_disk(path: &Path, as_json: bool) -> anyhow::Result<()> {
    let audit = kvkeep_node_server::audit(path)?;
    if as_json {
        output::json(&json!({
            "namespace": audit.namespace,
            "cluster": audit.cluster,
            "epoch": audit.epoch,
            "objects": audit.objects,
            "bytes": audit.object_bytes,
            "damaged_superblocks": audit.damaged_superblocks,
            "damaged_index_slots": audit.damaged_index_slots,
            "zeroed_slots_tested": !audit.may_hide_zeroed_slots,
            "damaged_objects": audit.damaged_objects,
        }))?;
    } else {
        output::line(format_args!(
            "namespace {} holds {} objects, of {}",
            audit.namespace,
            audit.objects,
            size(audit.object_bytes)
        ))?;
        audit.damaged_objects.iter().try_for_each(|object| output::line(format_args!("{object} is damaged")))?;
    }
    let (objects, slots) = (audit.damaged_objects.len(), audit.damaged_index_slots);
    let superblock = if audit.damaged_superblocks > 0 { "one of the two superblocks, " } else { "" };
    ensure!(
        audit.is_clean(),
        "{superblock}{objects} objects and {slots} index slots are damaged; a node would serve the rest"
    );
    ensure!(
        !audit.may_hide_zeroed_slots,
        "no damage was found, but zeroed index slots could not be tested for, since the file's format is too old; start its node once, and check again"
    );
    Ok(())
}

fn check_cluster(args: &Args) -> anyhow::Result<()> {
    let (mut problems, mut objects, mut count, mut bytes) = (Vec::new(), 0, 0, 0);
    for Member { mut operator, .. } in args.operator.open_each()?.members {
        let extents = kvkeep_cluster::dump(&mut operator.admin, operator.timeout).map_err(|it| operator.explain(it))?;
        problems.extend(cluster_problems(&operator.status()?, &extents).iter().map(|it| operator.prefix() + it));
        objects += extents.iter().map(|extent| extent.object).collect::<HashSet<_>>().len();
        count += extents.len();
        bytes += extents.iter().map(|extent| extent.length).sum::<u64>();
    }
    if args.json {
        output::json(&json!({"objects": objects, "extents": count, "bytes": bytes, "problems": problems}))?;
    } else {
        output::line(format_args!("{objects} objects in {count} extents take {}", size(bytes)))?;
        problems.iter().try_for_each(output::line)?;
    }
    ensure!(problems.is_empty(), "found {} problems", problems.len());
    Ok(())
}

fn cluster_problems(status: &ClusterStatus, extents: &[StoredExtent]) -> Vec<String> {
    let overlaps = kvkeep_cluster::overlaps(extents).into_iter().map(|(first, second)| {
        format!("{} and {} overlap at byte {} of {}", first.object, second.object, second.offset, first.namespace)
    });
    let lost_history = status.problems.iter().filter(|problem| problem.kind == "history_lost");
    let overfull = status.namespaces.iter().filter(|disk| disk.used > disk.capacity);
    overlaps
        .chain(lost_history.map(|problem| problem.message.clone()))
        .chain(overfull.map(|disk| format!("{} holds {} bytes in room for {}", disk.id, disk.used, disk.capacity)))
        .collect()
}
