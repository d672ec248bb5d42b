//! `kvkeep status` and `kvkeep dump`.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    io::{self, BufWriter, Write},
    time::Duration,
};

use anyhow::bail;
use kvkeep_net::ConnectArgs;
use kvkeep_protocol::{
    admin::{AdminReply, AdminRequest, ClusterStatus, NamespaceStatus, StoredExtent},
    key_spaces::{KeySpace, KeySpaceStatus},
    mount::Gauge,
    outcomes::{Outcomes, Period},
};
use kvkeep_telemetry::GroupView;

use crate::{
    exit::Failure,
    groups::Member,
    operator::{OperatorArgs, check_group, parse_timeout},
    output::{self, size},
    overview::Observer,
    racks,
};

/// In each table, without `--all`.
pub const MOST_ROWS: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    connect: ConnectArgs,
    /// How long to wait for a primary
    #[arg(long, default_value = "1s", value_parser = parse_timeout)]
    timeout: Duration,
    /// Only this group: the number of its line in the cluster file, from 0
    #[arg(long, value_name = "NUMBER")]
    group: Option<usize>,
    /// List every disk, tenant and problem, and not only the 20 that matter most
    #[arg(long)]
    all: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let list = args.connect.groups()?;
    let only = args.group.map(|group| check_group(&list, group)).transpose()?;
    let all = Observer::new(args.connect.security.security()).look(&list, only, args.timeout)?;
    let most_rows = if args.all { usize::MAX } else { MOST_ROWS };
    let printed = if args.json {
        output::json(&all.to_json())
    } else {
        output::line(render(&put_in_order(all.whole, most_rows), &all.groups, most_rows)).map_err(Into::into)
    };
    // Workers don't need a further group that is still being added.
    let needed = all.groups.iter().filter(|it| it.number == 0 || only.is_some() || it.line.is_live());
    match needed.filter_map(|it| Some((it.number, it.trouble.clone()?))).next() {
        Some((_, trouble)) if list.lines().len() == 1 => bail!(Failure::Unavailable(trouble)),
        Some((group, trouble)) => bail!(Failure::Unavailable(format!("in group {group}: {trouble}"))),
        None => printed,
    }
}

fn group_rows(groups: &[GroupView]) -> Vec<Vec<String>> {
    let header = "GROUP STATE CLUSTER PRIMARY EPOCH OBJECTS CAPACITY FULL LOADS SAVES";
    let share_of = |group: &GroupView, blocks: fn(&Outcomes) -> u64| {
        percent(blocks(&group.status.recent), groups.iter().map(|it| blocks(&it.status.recent)).sum())
    };
    let row = |group: &GroupView| {
        let ((used, capacity), status) = (group.fullness(), &group.status);
        let names =
            [group.number.to_string(), group.state().into(), group.id().map_or("-".into(), |id| id.to_string())];
        let figures = status.primary.as_ref().map(|primary| {
            let [loads, saves] = [share_of(group, |it| it.loaded_blocks), share_of(group, |it| it.saved_blocks)];
            let [epoch, objects] = [status.epoch.to_string(), status.objects.to_string()];
            [primary.to_string(), epoch, objects, size(capacity), percent(used, capacity), loads, saves]
        });
        names.into_iter().chain(figures.unwrap_or([(); 7].map(|()| "-".into()))).collect()
    };
    [header.split(' ').map(str::to_owned).collect()].into_iter().chain(groups.iter().map(row)).collect()
}

/// Adds a last column, with the group that has each row's first cell among its `names`.
fn add_group_column(rows: &mut [Vec<String>], groups: &[GroupView], names: impl Fn(&ClusterStatus) -> Vec<String>) {
    let named = groups.iter().flat_map(|it| names(&it.status).into_iter().map(|name| (name, it.number.to_string())));
    let numbers = BTreeMap::from_iter(named);
    for row in rows.iter_mut().filter(|_| groups.len() > 1) {
        row.push(numbers.get(&row[0]).cloned().unwrap_or("GROUP".into()));
    }
}

/// Where a list will be cut, disks in trouble and large tenants come first, and so does one problem of each kind.
fn put_in_order(mut status: ClusterStatus, most_rows: usize) -> ClusterStatus {
    if status.namespaces.len() > most_rows {
        let in_trouble = BTreeSet::from_iter(status.problems.iter().map(|problem| &problem.subject));
        let rank = |disk: &NamespaceStatus| {
            // A lost rack has one problem in place of its disks' own.
            let is_out = disk.is_expected() && !disk.is_serving();
            (!is_out && !in_trouble.contains(&disk.id.to_string()), !disk.draining, disk.departed)
        };
        status.namespaces.sort_by_cached_key(rank);
    }
    if status.tenants.len() > most_rows {
        status.tenants.sort_by_key(|tenant| Reverse(tenant.used));
    }
    if status.problems.len() > most_rows {
        let mut kinds = BTreeSet::new();
        status.problems.sort_by_cached_key(|problem| !kinds.insert(problem.kind.clone()));
    }
    status
}

/// The first `headers` rows don't count toward `most_rows`.
pub fn short_table(rows: &[Vec<String>], headers: usize, most_rows: usize) -> String {
    match rows.split_at(rows.len().min(most_rows.saturating_add(headers))) {
        (shown, []) => output::table(shown),
        (shown, rest) => format!("{}\nand {} more, which --all lists", output::table(shown), rest.len()),
    }
}

/// What a disk that does not serve holds is of no use, and neither is its free room.
fn contents(status: &ClusterStatus) -> String {
    let (serving, hidden): (Vec<_>, Vec<_>) = status.namespaces.iter().partition(|disk| disk.is_serving());
    let sum = |disks: &[&NamespaceStatus], of: fn(&NamespaceStatus) -> u64| disks.iter().copied().map(of).sum();
    let (used, capacity) = (sum(&serving, |disk| disk.used), sum(&serving, |disk| disk.capacity));
    let (full, ratio) = (percent(used, capacity), compression(status.uncompressed, status.used));
    let mut line = format!("\n{} of {} used ({full}), compression {ratio}", size(used), size(capacity));
    if status.extra_copies > 0 {
        line +=
            &format!("\nextra copies of lately read objects take {}, and give way to puts", size(status.extra_bytes));
    }
    if let [one, more @ ..] = &status.room_by_copies[..]
        && !more.is_empty()
    {
        line += &format!("\nthe nodes can hold {} of objects with one copy", size(*one));
        line.extend(more.iter().zip(2..).map(|(&bytes, copies)| format!(", {} with {copies}", size(bytes))));
    }
    match sum(&hidden, |disk| disk.objects) {
        0 => line,
        copies => format!(
            "{line}\nhidden: {copies} copies, {}, on disks that do not serve",
            size(sum(&hidden, |disk| disk.used))
        ),
    }
}

fn render(status: &ClusterStatus, groups: &[GroupView], most_rows: usize) -> String {
    let header = |names: &str| names.split(' ').map(str::to_owned).collect::<Vec<_>>();
    let mut parts = Vec::new();
    if groups.len() > 1 {
        let in_use = groups.iter().filter(|it| it.line.is_live()).count();
        parts.push(format!("{in_use} groups in use, {} objects{}", status.objects, contents(status)));
        parts.push(output::table(&group_rows(groups)));
    } else if let Some(cluster) = status.cluster {
        parts.push(format!("cluster {cluster}, epoch {}, {} objects", status.epoch, status.objects));
        parts[0] += &contents(status);
    }
    if groups.iter().all(|group| group.state() != "serving") {
        parts.push("down: nothing can be saved or loaded.".into());
    } else {
        parts.extend(groups.iter().filter_map(|group| takeover(&group.status)));
        parts.extend(clients(status));
    }
    parts.extend(racks::disks_out(status).filter(|_| groups.iter().any(|it| it.status.primary.is_some())));
    if !status.problems.is_empty() {
        let lines = status.problems.iter().map(|problem| vec![format!("problem: {}", problem.message)]);
        parts.push(short_table(&lines.collect::<Vec<_>>(), 0, most_rows));
    }
    let mut masters = vec![header("MASTER ROLE BUSY VERSION")];
    masters.extend(status.masters.iter().map(|master| {
        let role = format!("{:?}{}", master.role, if master.voter { "" } else { ", no vote" });
        let busy = master.busy.as_ref().map_or("-".into(), |busy| format!("{}% ({})", busy.percent, busy.part));
        vec![master.address.to_string(), role.to_lowercase(), busy, version(&master.version)]
    }));
    let mut disks = vec![header(
        "NAMESPACE ADDRESS HOST STATE MOUNT OBJECTS USED CAPACITY FULL LINK-OUT LINK-IN READS WRITES WEAR FILE VERSION",
    )];
    disks.extend(status.namespaces.iter().map(|disk| {
        let names = [disk.id.to_string(), disk.address.to_string(), disk.host.clone(), state(disk)];
        let numbers = [disk.generation.to_string(), disk.objects.to_string(), size(disk.used), size(disk.capacity)];
        let load = [disk.load.send, disk.load.receive, disk.load.read, disk.load.write].map(gauge);
        names
            .into_iter()
            .chain(numbers)
            .chain([percent(disk.used, disk.capacity)])
            .chain(load)
            .chain([disk.drive_writes_a_day().map_or("-".into(), |it| format!("{it:.2}/day"))])
            .chain([Some(disk.file.clone()).filter(|it| !it.is_empty()).unwrap_or("-".into()), version(&disk.version)])
            .collect()
    }));
    let mut witnesses = witness_rows("WITNESS", status.witnesses.iter());
    let mut seats =
        witness_rows("WITNESS-SEAT", status.namespaces.iter().chain(&status.witnesses).filter(|it| it.seated));
    // Their states and versions are in the other tables.
    seats.iter_mut().for_each(|row| _ = row.drain(3..5));
    let mut tenants = vec![header("TENANT USED QUOTA COMPRESSION HIT-RATE ON-TIME PINNED KEPT KEEP-LIMIT")];
    tenants.extend(status.tenants.iter().map(|tenant| {
        let quota = tenant.quota.map_or("none".into(), size);
        let (hit_rate, on_time) = (share(tenant.outcomes.hit_rate()), share(tenant.outcomes.on_time_share()));
        vec![
            tenant.label(),
            size(tenant.used),
            quota,
            compression(tenant.uncompressed, tenant.used),
            hit_rate,
            on_time,
            size(tenant.pinned),
            size(tenant.kept),
            size(tenant.keep_limit),
        ]
    }));
    let mut key_spaces = vec![header("KEY-SPACE TENANT MODEL WORKERS HIT-RATE USED")];
    let mut splits = Vec::new();
    for tenant in &status.tenants {
        for KeySpaceStatus { key_space: KeySpace { model, id }, workers, recent, of_model, used } in &tenant.key_spaces
        {
            key_spaces.push(vec![
                id.clone(),
                tenant.label(),
                model.clone(),
                workers.to_string(),
                share(recent.hit_rate()),
                size(*used),
            ]);
            if *of_model > 1 {
                let whose = format!("{}'s workers for {model}", tenant.label());
                splits.push(vec![format!("note: {whose} have {of_model} key spaces, which share no blocks.")]);
            }
        }
        if !tenant.key_spaces.is_empty() && tenant.unlisted_bytes() > 0 {
            let cells = ["(none)", &tenant.label(), "-", "-", "-", &size(tenant.unlisted_bytes())];
            key_spaces.push(cells.map(str::to_owned).into());
        }
    }
    splits.dedup();
    let mut misses = vec![header(
        "MISSES-OF NEVER-SAVED EVICTED DECLINED HIDDEN REMOVED EXPIRED LOST NOT-LOADED UNANSWERED AGE-AT-EVICTION HIT-RATE AT-TWICE-THE-DISKS",
    )];
    misses.extend(explain_misses("all tenants".into(), Period { outcomes: status.outcomes, misses: status.misses }));
    misses.extend(explain_misses("all, last minute".into(), status.last_minute));
    misses.extend(status.tenants.iter().filter_map(|it| explain_misses(it.label() + ", last minute", it.last_minute)));
    parts.extend(racks::render(status));
    racks::add_column(&mut masters, &Vec::from_iter(status.masters.iter().map(|it| it.rack.as_deref())));
    racks::add_column(&mut disks, &Vec::from_iter(status.namespaces.iter().map(|it| it.rack.as_deref())));
    add_group_column(&mut masters, groups, |it| it.masters.iter().map(|master| master.address.to_string()).collect());
    for rows in [&mut disks, &mut witnesses, &mut seats] {
        add_group_column(rows, groups, |it| {
            it.namespaces.iter().chain(&it.witnesses).map(|disk| disk.id.to_string()).collect()
        });
    }
    parts.extend(
        [masters, disks, witnesses, seats, tenants, key_spaces, misses]
            .iter()
            .filter(|rows| rows.len() > 1)
            .map(|rows| short_table(rows, 1, most_rows)),
    );
    parts.extend((!splits.is_empty()).then(|| short_table(&splits, 0, most_rows)));
    parts.join("\n\n")
}

fn witness_rows<'a>(title: &str, disks: impl Iterator<Item = &'a NamespaceStatus> + Clone) -> Vec<Vec<String>> {
    let mut rows = vec![[title, "ADDRESS", "HOST", "STATE", "VERSION"].map(str::to_owned).into()];
    rows.extend(disks.clone().map(|disk| {
        let state = state(&NamespaceStatus { writable: true, draining: false, ..disk.clone() });
        vec![disk.id.to_string(), disk.address.to_string(), disk.host.clone(), state, version(&disk.version)]
    }));
    racks::add_column(&mut rows, &Vec::from_iter(disks.map(|it| it.rack.as_deref())));
    rows
}

fn explain_misses(whose: String, period: Period) -> Option<Vec<String>> {
    if period.misses == Default::default() && period.shares_by_cause().all(|share| share.is_none()) {
        return None;
    }
    let mut row = vec![whose];
    row.extend(period.shares_by_cause().map(share));
    let age = period.misses.age_at_eviction().map(|age| Duration::from_secs(age.as_secs()));
    row.push(age.map_or("-".into(), kvkeep_units::format_duration));
    row.extend([period.outcomes.hit_rate(), period.hit_rate_at_twice_the_disks()].map(share));
    Some(row)
}

fn takeover(status: &ClusterStatus) -> Option<String> {
    let (primary, takeover) = (status.primary.as_ref()?, status.takeover.as_ref().filter(|_| !status.is_down)?);
    let ago = kvkeep_units::format_duration(Duration::from_secs(takeover.seconds_ago.into()));
    let next = match takeover.has_successor {
        true => "If it fails too, another master will take over.",
        false => "If it fails too, the cache stops until a master returns.",
    };
    Some(format!("{primary} took over from {} {ago} ago, and is serving. {next}", takeover.from))
}

fn version(version: &Option<String>) -> String {
    version.clone().unwrap_or_else(|| "-".into())
}

/// What clients have lately got, and what limits that.
fn clients(status: &ClusterStatus) -> Option<String> {
    let got = &status.recent;
    let mut lines = Vec::new();
    if got.hit_rate().is_some() {
        let (hit_rate, on_time) = (share(got.hit_rate()), share(got.on_time_share()));
        let [local, peer, node] = [got.local_bytes, got.peer_bytes, got.node_bytes].map(size);
        lines.push(format!(
            "loads, last 10 s: hit rate {hit_rate}, on time {on_time}, {local} local, {peer} from peers, {node} from nodes"
        ));
    }
    let (saved, declined, failed) = (got.saved_blocks, got.declined_blocks, got.unsaved_blocks);
    if (saved, declined, failed, got.existing_blocks) != (0, 0, 0, 0) {
        let existing = got.existing_blocks;
        lines.push(format!(
            "saves, last 10 s: {saved} blocks saved, {declined} declined, {failed} failed, {existing} stored already"
        ));
    }
    lines.extend(status.advice.iter().map(|advice| format!("advice: {advice}")));
    if status.clients.iter().any(|client| client.recent.on_time_share().is_some_and(|share| share < 0.95)) {
        lines.push("some clients' loads are late, and `kvkeep clients` lists those first".into());
    }
    lines.extend(status.saturated.iter().map(|kind| format!("full: {} of {} {}", kind.full, kind.of, kind.what)));
    (!lines.is_empty()).then(|| lines.join("\n"))
}

fn gauge(gauge: Gauge) -> String {
    let fullness = gauge.fullness().map(|share| format!(" ({:.0}%)", 100.0 * share));
    format!("{}/s{}", size(gauge.moved), fullness.unwrap_or_default())
}

pub fn share(share: Option<f64>) -> String {
    share.map_or("-".into(), |share| format!("{:.1}%", 100.0 * share))
}

fn percent(part: u64, whole: u64) -> String {
    format!("{:.1}%", 100.0 * part as f64 / whole.max(1) as f64)
}

fn compression(uncompressed: u64, used: u64) -> String {
    if used == 0 { "-".into() } else { format!("{:.2}x", uncompressed as f64 / used as f64) }
}

fn state(disk: &NamespaceStatus) -> String {
    let notes = [
        (disk.silent && !disk.departed, ", silent"),
        (disk.departed, if disk.overdue { ", overdue" } else { ", departed" }),
        (!disk.silent && !disk.writable, ", takes no puts"),
        (disk.draining, ", draining"),
        (disk.ahead, ", has seen lost history"),
    ];
    let notes: String = notes.into_iter().filter_map(|(applies, note)| applies.then_some(note)).collect();
    format!("{:?}{notes}", disk.state).to_lowercase()
}

/// Streams, since a large cluster's dump is gigabytes.
pub fn dump(args: OperatorArgs) -> anyhow::Result<()> {
    let mut out = BufWriter::new(io::stdout().lock());
    for Member { mut operator, .. } in args.open_each()?.members {
        let (mut written, group) = (Ok(()), operator.is_one_of_several.then_some(operator.group));
        let streamed = operator.admin.stream(AdminRequest::Dump, args.timeout, |page| {
            if let (AdminReply::Extents(extents), Ok(())) = (page, &written) {
                written = extents.iter().try_for_each(|extent| {
                    serde_json::to_writer(&mut out, &DumpLine { extent, group })?;
                    out.write_all(b"\n")
                });
            }
        });
        written.and_then(|()| out.flush())?;
        streamed.map_err(|error| operator.explain(error))?;
    }
    Ok(())
}

#[derive(serde::Serialize)]
struct DumpLine<'a> {
    #[serde(flatten)]
    extent: &'a StoredExtent,
    #[serde(skip_serializing_if = "Option::is_none")]
    group: Option<usize>,
}
