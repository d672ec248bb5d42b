//! `kvkeep node`.

use std::{
    panic,
    path::{Path, PathBuf},
    process,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use clap::builder::{PathBufValueParser, TypedValueParser};
use kvkeep_net::{Endpoint, Role, SecurityArgs};
use kvkeep_protocol::{Address, GroupList, MAX_GROUPS, limits::HEARTBEAT, parse_rack};
use kvkeep_units::{parse_duration, parse_rate, parse_size};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::{Config, DiskConfig, DiskProblem, DiskState, DiskStatus, Node};

const WITNESS_DISK_BYTES: u64 = 1 << 20;
/// A node with a settings file can take so many more disks than it started with. Each place costs the schedulers a little.
const SPARE_PLACES: usize = 4;

/// Reads the settings file again.
pub type ReadAgain = fn() -> anyhow::Result<Args>;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// A disk file or block device to export. Repeat it for several. One that is missing or empty is formatted. With `=SIZE`,
    /// such as =2TB, it has a size of its own. A SIGHUP makes the node take up a new list from its settings file.
    #[arg(long = "disk", value_name = "FILE[=SIZE]", required = true, value_parser = PathBufValueParser::new().try_map(check_disk))]
    disks: Vec<PathBuf>,
    /// The size of each disk, such as 1GiB. A smaller one is grown [default for a block device: all of it]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    disk_size: Option<u64>,
    /// Take no objects, and only witness the masters' history. A cluster of lenders needs one, and so does one of two
    /// nodes. Keep its disk apart from the masters' folders and their backups [--disk-size by default: 1MiB]
    #[arg(long)]
    witness: bool,
    /// The cluster file's absolute path, or the masters' addresses after the cluster's id. With no id, the node keeps to its disks' cluster.
    #[arg(long, value_name = "PATH|[ID@]HOST:PORT,...", required = true)]
    masters: Vec<GroupList>,
    /// Which group of masters to serve: the number of its line in the cluster file, from 0. The node waits for that line.
    #[arg(long, value_name = "NUMBER", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..MAX_GROUPS as i64))]
    group: u8,
    /// Where to listen. Anywhere but loopback needs credentials.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7110")]
    listen: Address,
    /// The address that clients dial [default: the one listened on]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<Address>,
    /// Copies of one object go to nodes with different labels [default: the machine's host name]
    #[arg(long, value_name = "LABEL", value_parser = parse_label)]
    host: Option<String>,
    /// The rack that this node stands in. A prefix keeps to one rack, and copies and witnesses go to different ones.
    #[arg(long, value_name = "LABEL", value_parser = |text: &str| parse_rack(text).map(Option::unwrap_or_default))]
    rack: Option<String>,
    /// The most that each disk may be written, in drive writes a day [default: no limit]
    #[arg(long, value_name = "DWPD", value_parser = parse_drive_writes)]
    write_budget: Option<f64>,
    /// RAM for chunks that are read often.
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "256MiB")]
    ram_cache: u64,
    /// Bytes of bodies a second, each way, such as 500MB [default: no limit]
    #[arg(long, value_name = "SIZE", value_parser = parse_bandwidth)]
    bandwidth: Option<u64>,
    /// On SIGTERM or SIGINT, serve for up to this long while the hot objects are copied to other nodes. A second signal ends the wait
    /// [default: stop at once]
    // A rolling restart then keeps its hits (journal/announced-restarts.md). It is off because whatever sends the signal must be
    // willing to wait. Turn it on under a service manager, as the systemd unit and the chart do.
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    announce_stop: Option<Duration>,
    /// On a trusted fabric: authenticate with TLS, then move bodies without it.
    #[arg(long)]
    plaintext_bodies: bool,
    #[command(flatten)]
    security: SecurityArgs,
}

impl Args {
    fn disk_configs(&self) -> Vec<DiskConfig> {
        let usual = self.disk_size.or(self.witness.then_some(WITNESS_DISK_BYTES));
        let unsized_disk = |path: &PathBuf| DiskConfig { path: path.clone(), size: usual };
        self.disks.iter().map(|path| with_own_size(path).unwrap_or_else(|| unsized_disk(path))).collect()
    }
}

/// The size needs its unit, since a file may be called `disk=1`.
fn with_own_size(text: &Path) -> Option<DiskConfig> {
    let (path, size) =
        text.to_str()?.rsplit_once('=').filter(|(_, size)| size.trim_end().ends_with(char::is_alphabetic))?;
    Some(DiskConfig { path: path.trim_end().into(), size: Some(parse_size(size).ok()?) })
}

/// A size with a mistyped unit would pass for part of the name, and a stray file would be formatted.
fn check_disk(path: PathBuf) -> Result<PathBuf, String> {
    let end = path.to_str().and_then(|text| text.rsplit_once('=')).map_or("", |(_, end)| end.trim());
    let number = end.trim_end_matches(char::is_alphabetic);
    let has_unit = number != end && number.trim_end().ends_with(|it: char| it.is_ascii_digit());
    match parse_size(end) {
        Err(why) if has_unit && number.trim().parse::<f64>().is_ok() && !path.exists() => Err(why),
        _ => Ok(path),
    }
}

fn parse_label(text: &str) -> Result<String, &'static str> {
    if (1..=255).contains(&text.len()) { Ok(text.to_owned()) } else { Err("expected 1 to 255 bytes") }
}

fn parse_drive_writes(text: &str) -> Result<f64, &'static str> {
    let number = text.trim().parse().ok().filter(|number: &f64| number.is_finite() && *number > 0.0);
    number.ok_or("expected a number above zero, such as 3")
}

fn parse_bandwidth(text: &str) -> Result<u64, String> {
    let rate = parse_rate(text)?;
    if rate >= 1_000_000 { Ok(rate) } else { Err("expected at least 1MB".into()) }
}

/// Serves until SIGINT or SIGTERM, or until every disk has stopped for good. `purge` has the allocator give back the
/// scratch space of the indexes' load.
pub fn run(args: Args, purge: fn(), read_again: Option<ReadAgain>) -> anyhow::Result<()> {
    // The parser's own check would count a variable that is set to false.
    if args.witness && args.write_budget.is_some() {
        clap::Error::raw(clap::error::ErrorKind::ArgumentConflict, "--write-budget cannot be used with --witness\n")
            .exit();
    }
    // A node that has lost a thread would look alive and serve badly. One that restarts loses nothing.
    let print_panic = panic::take_hook();
    panic::set_hook(Box::new(move |details| {
        print_panic(details);
        process::abort();
    }));
    let interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, interrupted.clone())?;
    }
    let hung_up = Arc::new(AtomicBool::new(false));
    if read_again.is_some() {
        signal_hook::flag::register(SIGHUP, hung_up.clone())?;
    }

    let (groups, group) = (GroupList::join(&args.masters)?, usize::from(args.group));
    let masters = groups.line(group);
    anyhow::ensure!(masters.file.is_some() || !masters.addresses.is_empty(), "--masters has no line for group {group}");
    let security = args.security.security().with_plaintext_bodies(args.plaintext_bodies);
    let endpoint = Endpoint::new(&security.with_groups(&groups), Role::Node)?.in_group(group);
    // Before the node listens, or a first request for its health would be taken for a bad handshake.
    let started = Arc::new(OnceLock::<Weak<Node>>::new());
    let watched = started.clone();
    let _web = kvkeep_telemetry::serve_node(&endpoint, move || {
        let node = watched.get().and_then(Weak::upgrade);
        node.is_some_and(|node| !node.is_opening() && is_ready(&Vec::from_iter(node.disks().iter().map(|it| it.state))))
    })?;
    let node = Arc::new(Node::start(Config {
        local_cache: None,
        endpoint: endpoint.clone(),
        masters: masters.addresses,
        disks: args.disk_configs(),
        spare_places: if read_again.is_some() { SPARE_PLACES } else { 0 },
        listen: Some(args.listen.to_string()),
        advertise: args.advertise,
        host: args.host,
        rack: args.rack.filter(|label| !label.is_empty()),
        write_budget: if args.witness { Some(0.0) } else { args.write_budget },
        cache_bytes: args.ram_cache,
        unsent_bytes: Config::UNSENT_BYTES,
        bandwidth: args.bandwidth,
    })?);
    started.get_or_init(|| Arc::downgrade(&node));
    tracing::info!(address = node.address().map(Address::as_str), "serving");
    purge();

    while !interrupted.load(Relaxed) {
        let is_opening = node.is_opening();
        let stopped: Option<Vec<_>> = node.disks().into_iter().map(why_stopped).collect();
        if let Some(error) = stopped.filter(|_| !is_opening).and_then(|mut errors| errors.pop()) {
            return Err(error.into());
        }
        if let Some(read_again) = read_again.filter(|_| hung_up.swap(false, Relaxed)) {
            match read_again().and_then(|args| Ok(node.set_disks(args.disk_configs())?)) {
                Ok(()) => tracing::info!("took up the list of disks; other settings need a restart"),
                Err(error) => tracing::error!("can't take up the list of disks: {error:#}"),
            }
        }
        node.report_problems();
        thread::sleep(HEARTBEAT / 2);
    }
    if let Some(patience) = args.announce_stop {
        tracing::info!("stopping once the hot objects have copies elsewhere");
        interrupted.store(false, Relaxed);
        node.announce_stop();
        let began = Instant::now();
        while node.is_being_covered() && began.elapsed() < patience && !interrupted.load(Relaxed) {
            thread::sleep(HEARTBEAT / 8);
        }
    }
    Ok(())
}

/// A disk that has stopped for good holds up no rollout, as long as another serves.
fn is_ready(disks: &[DiskState]) -> bool {
    disks.contains(&DiskState::Open) && disks.iter().all(|disk| matches!(disk, DiskState::Open | DiskState::Stopped(_)))
}

fn why_stopped(disk: DiskStatus) -> Option<crate::Error> {
    let DiskState::Stopped(why) = disk.state else { return None };
    Some(DiskProblem::Stopped(why).at(disk.path))
}

/// B1401.
#[test]
fn a_node_whose_disks_have_all_stopped_is_not_ready() {
    let stopped = DiskState::Stopped(kvkeep_node::Stopped::Superseded);
    assert!(is_ready(&[stopped, DiskState::Open]));
    assert!(!is_ready(&[stopped]) && !is_ready(&[DiskState::Open, DiskState::Mounting]));
}

/// B2700.
#[test]
fn a_mistyped_unit_is_no_part_of_a_files_name() {
    for slip in ["/absent/kv=7TBB", "/absent/kv=3.5 TiBs"] {
        assert!(check_disk(slip.into()).is_err(), "{slip}");
    }
    for sound in ["/absent/kv", "/absent/kv=7TB", "/absent/kv=1", "/absent/kv=1.disk", "/absent=1/kv", "/absent/kv=a1b"]
    {
        assert_eq!(check_disk(sound.into()), Ok(sound.into()));
    }
}
