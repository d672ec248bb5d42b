//! The `kvkeep` command.

mod allocator;
mod backup;
mod check;
mod clients;
mod credentials;
mod disks;
mod evictions;
mod exit;
mod groups;
mod init;
mod layout;
mod masters;
mod objects;
mod operator;
mod output;
mod overview;
mod racks;
mod removed;
mod resume;
mod settings;
mod status;
mod tenants;
mod up;
mod upgrade;
mod watch;

use std::{env, ffi::OsString, process::ExitCode};

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand, error::ErrorKind};
use kvkeep_protocol::{Level, VERSION};

/// A distributed disk-backed cache for LLM attention state
#[derive(Parser)]
#[command(name = "kvkeep", bin_name = "kvkeep", version = version(), after_help = exit::HELP)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    log: kvkeep_telemetry::LogArgs,
}

#[derive(Subcommand)]
enum Command {
    /// Start a cluster, replay chat traffic, kill the primary halfway and check every byte
    Demo(kvkeep_replay::DemoArgs),
    /// Run a cluster on this machine, until Ctrl-C
    Up(up::Args),
    /// Run a master
    Master(kvkeep_master_server::Args),
    /// Run a storage node
    Node(kvkeep_node_server::Args),
    /// Make a new cluster of empty masters, or record a running cluster's id
    Init(init::Args),
    /// Store a file under a key
    Put(objects::PutArgs),
    /// Write a key's object to a file
    Get(objects::GetArgs),
    /// Remove a key
    Remove(objects::KeyArgs),
    /// Show the masters and the disks. Fails if there is no primary
    Status(status::Args),
    /// List the connected clients, with those whose loads are late first
    Clients(clients::Args),
    /// List every stored extent as of one log position in each group, a JSON line each
    Dump(operator::OperatorArgs),
    /// Audit a running cluster's records, or a disk file that is not in use
    Check(check::Args),
    /// Move a disk's objects to other disks, and wait until it is empty
    Drain(disks::DrainArgs),
    /// Drop a disk and its records for good
    Forget(disks::ForgetArgs),
    /// Go on from masters' folders of 0.3.0 or earlier, which name no witnesses
    Resume(resume::Args),
    /// Make another master the primary
    Handover(masters::HandoverArgs),
    /// Add or remove a master
    #[command(subcommand)]
    Masters(masters::Change),
    /// Retire a group of masters, or divide the quotas anew. `init --add-group` adds one
    #[command(subcommand)]
    Groups(groups::Change),
    #[command(hide = true)]
    Recover(removed::Args),
    #[command(hide = true)]
    Restore(removed::Args),
    /// Write the tenants' quotas to a file, for `init --from`
    Backup(backup::BackupArgs),
    /// See who runs which release, or finish a rolling upgrade
    #[command(subcommand)]
    Upgrade(upgrade::Step),
    /// Show or set how much a tenant may store
    Quota(tenants::QuotaArgs),
    /// Remove all of a tenant's objects
    Purge(tenants::PurgeArgs),
    /// Make, renew and rotate the credentials that a cluster needs off loopback
    Credentials(credentials::Args),
    /// Serve a cluster's status page on this machine
    Watch(watch::Args),
    /// Say how many nodes a model needs, for a rate of requests and a retention
    Size(kvkeep_policy_bench::estimate::Args),
    /// Measure a cluster, or one part of kvkeep
    #[command(subcommand)]
    Bench(Bench),
    /// Put a cluster through load and faults, and check that it kept its promises
    Chaos(kvkeep_chaos::Args),
    #[cfg(feature = "next-release")]
    Note {
        note: u64,
        #[command(flatten)]
        operator: operator::OperatorArgs,
    },
}

#[derive(Subcommand)]
enum Bench {
    /// Start machines and a cluster for another program's benchmark, until standard input ends
    Cluster(kvkeep_bench_io::cluster::Args),
    /// Put three masters through the load and faults of a whole fleet
    Fleet(kvkeep_fleet::Args),
    /// A load's passes in a bare loop, for benchmarks/one_client.py
    #[command(hide = true)]
    Floor(kvkeep_bench_io::floor::Args),
    /// Time puts and gets of large objects, beside what raw TCP and the raw disk allow
    Io(kvkeep_bench_io::Args),
    /// Replay traffic through the allocator and eviction policy, and print hit rate against capacity
    Policy(kvkeep_policy_bench::Args),
    /// Replay a trace or generated prompts, open-loop, through a fault
    Replay(Box<kvkeep_replay::Args>),
    /// Time each kind of recovery
    Recovery(kvkeep_recovery::Args),
    /// Time the restart of a node with a full disk of millions of objects
    Restart(kvkeep_recovery::restart::Args),
    /// Measure the data path under overload, on many nodes, and with bad addresses
    Stress(Box<kvkeep_bench_io::stress::Args>),
    /// Measure what plain TCP allows between machines
    Tcp(kvkeep_bench_io::tcp::Args),
}

fn version() -> String {
    format!("{VERSION} (commit {}, {})", kvkeep_version::COMMIT, Level::SUPPORTED)
}

/// A node's settings, from its command line and its file as that is now.
fn node_args() -> anyhow::Result<kvkeep_node_server::Args> {
    let (command, mut argv) = (settings::extend(Cli::command()), Vec::from_iter(env::args_os()));
    argv.extend(settings::from_file(&command, &argv)?.flags.into_iter().map(Into::into));
    let matches = command.try_get_matches_from(argv)?;
    Ok(kvkeep_node_server::Args::from_arg_matches(matches.subcommand_matches("node").expect("it began as a node"))?)
}

fn run(command: Command, file: &settings::FileSettings) -> anyhow::Result<()> {
    match command {
        Command::Demo(args) => kvkeep_replay::demo(args),
        Command::Up(args) => up::run(args),
        Command::Master(args) => kvkeep_master_server::run(args),
        Command::Node(args) => kvkeep_node_server::run(args, allocator::purge, file.has_file().then_some(node_args)),
        Command::Init(args) => init::run(args),
        Command::Put(args) => objects::put(args),
        Command::Get(args) => objects::get(args),
        Command::Remove(args) => objects::remove(args),
        Command::Status(args) => status::run(args),
        Command::Clients(args) => clients::run(args),
        Command::Dump(args) => status::dump(args),
        Command::Check(args) => check::run(args),
        Command::Drain(args) => disks::drain(args),
        Command::Forget(args) => disks::forget(args),
        Command::Resume(args) => resume::run(args),
        Command::Handover(args) => masters::handover(args),
        Command::Masters(change) => masters::change(change),
        Command::Groups(change) => groups::change(change),
        Command::Recover(_) => removed::recover(),
        Command::Restore(_) => removed::restore(),
        Command::Backup(args) => backup::back_up(args),
        Command::Upgrade(step) => upgrade::run(step),
        Command::Quota(args) => tenants::quota(args),
        Command::Purge(args) => tenants::purge(args),
        Command::Credentials(args) => credentials::run(args),
        Command::Watch(args) => watch::run(args),
        Command::Size(args) => kvkeep_policy_bench::estimate::run(args),
        Command::Chaos(args) => kvkeep_chaos::run(args),
        #[cfg(feature = "next-release")]
        Command::Note { note, operator } => operator.open()?.request(kvkeep_protocol::admin::AdminRequest::Note(note)),
        Command::Bench(bench) => match bench {
            Bench::Cluster(args) => kvkeep_bench_io::cluster::run(args),
            Bench::Stress(args) => kvkeep_bench_io::stress::run(*args),
            Bench::Tcp(args) => kvkeep_bench_io::tcp::run(args),
            Bench::Fleet(args) => kvkeep_fleet::run(args),
            Bench::Floor(args) => kvkeep_bench_io::floor::run(args),
            Bench::Io(args) => kvkeep_bench_io::run(args),
            Bench::Policy(args) => kvkeep_policy_bench::run(args),
            Bench::Replay(args) => kvkeep_replay::run(*args),
            Bench::Recovery(args) => kvkeep_recovery::run(args),
            Bench::Restart(args) => kvkeep_recovery::restart::run(args),
        },
    }
}

fn main() -> ExitCode {
    allocator::let_a_master_steer();
    kvkeep_cluster::tie_to_parent();
    let argv: Vec<OsString> = env::args_os().collect();
    // Commands that start a local cluster run this program for each of its processes.
    if let Some(program) = env::current_exe().ok().or(argv.first().map(Into::into)) {
        kvkeep_cluster::set_program(&program);
    }
    let (cli, file) = match parse(argv) {
        Ok(parsed) => parsed,
        Err(error) => {
            let _ = error.print();
            // A file that can't be read now may be readable at the next start.
            return ExitCode::from(if error.kind() == ErrorKind::Io { 1 } else { error.exit_code() as u8 });
        }
    };
    meet_resource_limits();
    let _counters = kvkeep_telemetry::CounterLog::start();
    let serves = matches!(cli.command, Command::Master(_) | Command::Node(_));
    let Err(error) = run(cli.command, &file) else { return ExitCode::SUCCESS };
    let code = exit::code(&error);
    if code != 0 && serves {
        let error = settings::blame_file(error, &file);
        // A server that has failed must end, even if nobody reads why.
        kvkeep_telemetry::log_line(format!("error: {error:#}\n").as_bytes());
    } else if code != 0 {
        kvkeep_telemetry::flush_logs();
        output::note(format_args!("error: {error:#}"));
    }
    ExitCode::from(code)
}

/// Also starts the logs and, for a server, the metrics.
fn parse(mut argv: Vec<OsString>) -> Result<(Cli, settings::FileSettings), clap::Error> {
    let command = settings::extend(Cli::command());
    let bad_setting = |error: anyhow::Error| {
        let kind = if error.is::<std::io::Error>() { ErrorKind::Io } else { ErrorKind::InvalidValue };
        clap::Error::raw(kind, format!("{error:#}\n"))
    };
    let file = settings::from_file(&command, &argv).map_err(bad_setting)?;
    argv.extend(file.flags.iter().map(Into::into));
    let matches = command.try_get_matches_from(argv)?;
    let cli = Cli::from_arg_matches(&matches)?;
    let serves = matches.subcommand_name().is_some_and(|name| settings::SERVERS.contains(&name));
    cli.log.init(if serves { "info" } else { "warn" });
    if serves {
        kvkeep_telemetry::record_metrics();
    }
    Ok((cli, file))
}

fn meet_resource_limits() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    // A write past a file size limit should fail like any other, not kill the process.
    let _ = signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Default::default());
    // The usual soft limit of 1,024 descriptors is too few for a cluster's connections.
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}
