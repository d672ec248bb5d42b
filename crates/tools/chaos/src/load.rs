//! `kvkeep chaos load`: uneven load over every kind of call, against a cluster that is already running.

use std::{
    collections::VecDeque,
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use kvkeep::{Address, Client, Config, Disk, LocalCache};
use kvkeep_cluster::{Driver, catch_interrupts, dump, interrupted, side_by_side};
use kvkeep_net::{Admin, ConnectArgs};
use kvkeep_units::{parse_duration, parse_size};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{
    caller::{Caller, Located, Terms},
    history::{Call, Event, Recorder, now},
    prompts::{Prompt, Prompts},
};

const TIMEOUT: Duration = Duration::from_secs(2);
/// Locations that each thread keeps, to read long after they were looked up.
const HELD: usize = 64;
/// Longer than a round of faults.
const KEEP_S: u8 = 30;
const WATCH_PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub connect: ConnectArgs,
    /// A directory for the history. Each process adds a file of its own.
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// Begins every key. Give all recorders of one run the same name, and each run on a cluster a new one.
    #[arg(long, default_value = "chaos")]
    pub name: String,
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', default_value = "acme,globex")]
    pub tenants: Vec<String>,
    /// For each tenant. By default they average 27 KB.
    #[arg(long, value_name = "COUNT", default_value_t = 1024, value_parser = clap::value_parser!(u32).range(4..))]
    pub keys: u32,
    /// One key in so many has up to 900 KiB, and the others up to 16.
    #[arg(long, value_name = "COUNT", default_value_t = 24, value_parser = clap::value_parser!(u8).range(1..))]
    pub large_one_in: u8,
    /// For each tenant.
    #[arg(long, value_name = "COUNT", default_value_t = 2)]
    pub threads: u8,
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    pub duration: Duration,
    /// Chooses the calls [default: from the clock]
    #[arg(long)]
    pub seed: Option<u64>,
    /// The keys may not all fit on one disk, so a miss is not to be judged a loss.
    #[arg(long)]
    pub evicting: bool,
    /// Ask for some puts to be kept, and save a prompt again when it can't be loaded, as engines do.
    #[arg(long)]
    keeps: bool,
    /// Encrypt each body under its key. All recorders of one run must agree.
    #[arg(long)]
    encrypt: bool,
    /// The deadline of most calls. A read with under 300 ms is never referred to a peer.
    #[arg(long, value_name = "DURATION", default_value = "100ms", value_parser = parse_duration)]
    pub usual_timeout: Duration,
    /// Also record a dump every second. Needs an operator's credentials.
    #[arg(long)]
    pub dumps: bool,
    /// At the end read every key, and give those that are unavailable this long to return.
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub read_back: Option<Duration>,
    /// A disk file that the first tenant's client lends.
    #[arg(long, value_name = "FILE")]
    pub disk: Option<PathBuf>,
    #[arg(long, value_name = "SIZE", default_value = "128MiB", value_parser = parse_size)]
    pub disk_size: u64,
    /// Where the lent disk is served.
    #[arg(long, value_name = "HOST:PORT", requires = "disk")]
    pub listen: Option<Address>,
    /// How others reach --listen.
    #[arg(long, value_name = "HOST:PORT", requires = "disk")]
    pub advertise: Option<Address>,
    /// The rack that this machine stands in.
    #[arg(long, value_name = "LABEL")]
    rack: Option<String>,
    /// A folder through which this machine's clients share what they load and save.
    #[arg(long, value_name = "DIR")]
    pub local_cache: Option<PathBuf>,
    #[arg(long, value_name = "SIZE", default_value = "16MiB", value_parser = parse_size)]
    pub local_cache_size: u64,
}

pub fn run(args: &Args) -> Result<()> {
    catch_interrupts()?;
    let clients: Vec<_> = (0..args.tenants.len()).map(|tenant| connect(args, tenant)).collect::<Result<_>>()?;
    let admin = args.dumps.then(|| args.connect.admin()).transpose()?;
    let recorder = Recorder::create(&args.out, args.evicting)?;
    let prompts = Prompts::new(args.keys as usize, args.large_one_in, args.encrypt);
    let caller =
        |tenant: usize| Caller::new(clients[tenant].clone(), &args.tenants[tenant], &args.name, prompts, &recorder);
    let mut seeds = SmallRng::seed_from_u64(args.seed.unwrap_or_else(now));
    let tenants = (0..clients.len()).cycle().take(clients.len() * usize::from(args.threads));
    let workers = tenants.map(|tenant| (caller(tenant), Vec::new(), SmallRng::from_rng(&mut seeds)));
    let driver = Driver::default();
    let call = || driver.repeat(workers, |(caller, held, rng)| call_once(caller, held, prompts, args, rng));
    let watch = || driver.repeat(admin, |admin| watch(admin, &recorder));
    // With no threads, it only lends its disk.
    driver.during(|| side_by_side(call, watch).map(drop), || Ok(driver.sleep_until(args.duration)))?;
    match args.read_back {
        Some(patience) => read_back((0..clients.len()).map(caller).collect(), prompts, patience),
        None => Ok(()),
    }
}

fn connect(args: &Args, tenant: usize) -> Result<Client> {
    let mut config = Config::from_list(args.connect.groups()?, &args.tenants[tenant]);
    config.timeout = TIMEOUT;
    config.encrypt = args.encrypt;
    config.rack = args.rack.clone();
    config.credentials = args.connect.security.credentials.clone();
    config.disk = args.disk.as_ref().filter(|_| tenant == 0).map(|path| Disk {
        listen: args.listen.clone(),
        advertise: args.advertise.clone(),
        ..Disk::new(path, args.disk_size)
    });
    config.local_cache = args.local_cache.as_ref().map(|folder| LocalCache::new(folder, args.local_cache_size));
    Ok(Client::new(config)?)
}

fn call_once(
    caller: &mut Caller,
    held: &mut Vec<Located>,
    prompts: Prompts,
    args: &Args,
    rng: &mut SmallRng,
) -> Result<()> {
    let Prompt { keys, may_be_removed } = prompts.draw(rng);
    let start = rng.random_range(0..keys.len());
    let chain = &keys[..=rng.random_range(start..keys.len())];
    let (some, prefix) = (&chain[start..], &chain[..=start]);
    // Short deadlines end calls at every stage, and keep load on the cluster while it is in trouble.
    caller.set_timeout(match rng.random_range(0..10) {
        0 => Duration::from_micros(rng.random_range(100..3000)),
        1 => TIMEOUT,
        _ => args.usual_timeout,
    });
    match rng.random_range(0..100) {
        kind @ 0..25 => {
            let call = if kind < 12 { Call::PutMany } else { Call::SavePrefix };
            let copies = if rng.random_ratio(1, 3) { 2 } else { 1 };
            let ttl_s = if rng.random_ratio(1, 8) { [1, 2, 3, u8::MAX][rng.random_range(0..4)] } else { 0 };
            let keep_s = if args.keeps && ttl_s == 0 && rng.random_ratio(1, 8) { KEEP_S } else { 0 };
            for key in caller.put(call, chain, start, Terms { copies, ttl_s, keep_s })? {
                // Tells the checker which disks hold it.
                let Some(located) = caller.locate(key)? else { continue };
                caller.read_into(&located)?;
                held.push(located);
                if held.len() > HELD {
                    held.swap_remove(rng.random_range(0..HELD));
                }
            }
        }
        25..37 if may_be_removed => caller.remove(some)?,
        25..60 => drop(caller.read(Call::GetManyInto, some)?),
        60..74 => {
            if !caller.read(Call::LoadPrefix, prefix)? && args.keeps {
                caller.put(Call::SavePrefix, prefix, 0, Terms { copies: 1, ttl_s: 0, keep_s: 0 })?;
            }
        }
        74..78 => caller.read_part(&keys, start)?,
        78..83 => drop(caller.read(Call::MatchPrefix, prefix)?),
        83..88 => drop(caller.read(Call::Exists, some)?),
        88..98 if !held.is_empty() => caller.read_into(&held[rng.random_range(0..held.len())])?,
        _ => thread::sleep(Duration::from_millis(rng.random_range(0..40))),
    }
    Ok(())
}

/// Records a dump and the primary's totals, if there is a primary to ask, and then pauses.
pub(crate) fn watch(admin: &mut Admin, recorder: &Recorder) -> Result<()> {
    if let Ok(extents) = dump(admin, WATCH_PERIOD) {
        recorder.record(&Event::Dump { at: now(), extents })?;
    }
    if let Ok(status) = admin.status(WATCH_PERIOD) {
        let (evicted, corrupt) = (status.totals.evicted, status.totals.corrupt);
        recorder.record(&Event::Totals { at: now(), evicted, corrupt })?;
    }
    thread::sleep(WATCH_PERIOD);
    Ok(())
}

fn read_back(mut callers: Vec<Caller>, prompts: Prompts, patience: Duration) -> Result<()> {
    let of_caller = |caller| prompts.batches().map(move |keys| (caller, Vec::from_iter(keys)));
    let all: Vec<_> = (0..callers.len()).flat_map(of_caller).collect();
    let (began, mut unavailable) = (Instant::now(), VecDeque::from(all.clone()));
    let may_wait = || began.elapsed() < patience && !interrupted();
    while let Some((caller, keys)) = unavailable.pop_front().filter(|_| may_wait()) {
        if !callers[caller].read(Call::GetManyInto, &keys)? {
            unavailable.push_back((caller, keys));
            thread::sleep(Duration::from_millis(5));
        }
    }
    for (caller, keys) in all {
        ensure!(!interrupted(), "interrupted");
        callers[caller].read_back(&keys, may_wait)?;
    }
    Ok(())
}
