//! `kvkeep put`, `get` and `remove`: one object, from or to a file.

use std::{
    ffi::OsString,
    fs::File,
    io::{self, Read, Write},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use kvkeep::{Answer, Client, Config, Operation, PutOptions, Status};
use kvkeep_net::ConnectArgs;
use kvkeep_protocol::limits::MAX_OBJECT_BYTES;
use kvkeep_units::parse_duration;

use crate::{
    exit::Failure,
    operator::{check_group, parse_timeout},
    output,
};

#[derive(clap::Args)]
pub struct KeyArgs {
    #[command(flatten)]
    connect: ConnectArgs,
    /// Whose key it is
    #[arg(long, env = "KVKEEP_TENANT", default_value = "default")]
    tenant: String,
    /// The deadline of the whole call
    #[arg(long, default_value = "5s", value_parser = parse_timeout)]
    timeout: Duration,
    /// The group of a put or get: the number of its line in the cluster file [default: 0]. A remove goes to all
    #[arg(long, value_name = "NUMBER")]
    group: Option<usize>,
    /// The body rests encrypted under its key. Such objects are found only with this flag
    #[arg(long)]
    encrypt: bool,
    /// Print the status as one JSON object
    #[arg(long)]
    json: bool,
    key: OsString,
}

#[derive(clap::Args)]
pub struct PutArgs {
    #[command(flatten)]
    key: KeyArgs,
    /// The file to store, or - for standard input
    file: PathBuf,
    /// How many copies, each on a different host
    #[arg(long, default_value_t = 1)]
    copies: u8,
    /// How long the object may live, such as 90s or 2h
    #[arg(long, value_parser = parse_ttl)]
    ttl: Option<Duration>,
    /// Ask eviction to spare it
    #[arg(long)]
    pin: bool,
    /// Succeed only if it will not be evicted for this long, such as 5m or 24h
    #[arg(long, value_parser = parse_duration)]
    keep: Option<Duration>,
}

/// Other caches read zero as no limit, and here it would be rounded up to a second.
fn parse_ttl(text: &str) -> Result<Duration, String> {
    let ttl = parse_duration(text)?;
    if ttl.is_zero() { Err("a time to live is above zero: leave it out for no limit".into()) } else { Ok(ttl) }
}

#[derive(clap::Args)]
pub struct GetArgs {
    #[command(flatten)]
    key: KeyArgs,
    /// Where to write it, or - for standard output. Without a hit, the file is left as it was
    #[arg(default_value = "-")]
    file: PathBuf,
}

impl KeyArgs {
    fn client(&self) -> anyhow::Result<Client> {
        let list = self.connect.groups()?;
        let group = check_group(&list, self.group.unwrap_or(0))?;
        ensure!(group == 0 || list.line(group).is_live(), "group {group} is pending or retired");
        let mut config = Config::from_list(list, &self.tenant);
        config.credentials = self.connect.security.credentials.clone();
        config.encrypt = self.encrypt;
        Ok(Client::new(config)?.with_timeout(self.timeout).in_group(group))
    }

    /// A key may have another value in each group, so a put or a get is about one.
    fn client_of_one_group(&self) -> anyhow::Result<Client> {
        let client = self.client()?;
        if self.group.is_none() && client.groups().len() > 1 {
            output::note("The cache has several groups, and this uses the first. --group names another.");
        }
        Ok(client)
    }

    /// Prints the answer, and turns all but a success into a failure.
    fn conclude(&self, answer: Answer) -> anyhow::Result<()> {
        let cause = answer.cause.map(|cause| cause.to_string());
        let outcome = match answer.status {
            Status::Saved | Status::Hit | Status::Removed => Ok(()),
            Status::Miss => Err(Failure::Miss),
            Status::Exists => Err(Failure::Exists),
            Status::Busy => Err(Failure::Unavailable("another put of this key is under way".into())),
            Status::Declined => Err(Failure::Unavailable(match &cause {
                Some(cause) => format!("not kept: {cause}"),
                None => "declined, to stay within a disk's write budget".into(),
            })),
            Status::Unavailable => Err(Failure::Unavailable(cause.clone().unwrap_or("unavailable".into()))),
        };
        let printed = match outcome {
            _ if self.json => output::json(
                &serde_json::json!({"status": answer.status.to_string(), "size": answer.size, "cause": cause}),
            ),
            Ok(()) => output::line(answer.status).map_err(Into::into),
            Err(_) => Ok(()),
        };
        outcome?;
        printed
    }
}

fn is_standard_stream(file: &Path) -> bool {
    ["-", "/dev/stdin", "/dev/stdout"].map(Path::new).contains(&file)
}

pub fn put(args: PutArgs) -> anyhow::Result<()> {
    let body = read(&args.file).with_context(|| format!("cannot store {}", args.file.display()))?;
    let client = args.key.client_of_one_group()?.with_options(PutOptions {
        copies: args.copies,
        ttl: args.ttl,
        pin: args.pin,
        key_space: None,
    });
    let answer = client.with_keep(args.keep).put(args.key.key.as_bytes(), &body)?;
    args.key.conclude(Answer { size: body.len() as u64, ..answer })
}

fn read(path: &Path) -> anyhow::Result<Vec<u8>> {
    let (source, known_size): (Box<dyn Read>, u64) = if is_standard_stream(path) {
        (Box::new(io::stdin()), 0)
    } else {
        let file = File::open(path)?;
        let size = file.metadata()?.len();
        (Box::new(file), size)
    };
    let within_limit = |size: u64| match size {
        ..=MAX_OBJECT_BYTES => Ok(()),
        _ => bail!("it is over the limit of {} for an object", output::size(MAX_OBJECT_BYTES)),
    };
    within_limit(known_size)?;
    let mut body = Vec::with_capacity(known_size as usize);
    within_limit(source.take(MAX_OBJECT_BYTES + 1).read_to_end(&mut body)? as u64)?;
    Ok(body)
}

pub fn get(args: GetArgs) -> anyhow::Result<()> {
    let to_stdout = is_standard_stream(&args.file);
    ensure!(
        !(to_stdout && args.key.json),
        "--json needs a file for the object, since both would go to standard output"
    );
    let (answer, body) = fetch(&args.key.client_of_one_group()?, args.key.key.as_bytes())?;
    if answer.is_hit() && to_stdout {
        let mut out = io::stdout().lock();
        return Ok(out.write_all(&body).and_then(|()| out.flush())?);
    }
    if answer.is_hit() {
        output::replace_file(&args.file, &body)?;
    }
    args.key.conclude(answer)
}

pub fn remove(args: KeyArgs) -> anyhow::Result<()> {
    ensure!(args.group.is_none(), "a remove goes to every group, so it takes no --group");
    args.conclude(args.client()?.remove(args.key.as_bytes())?)
}

/// A get in its two halves, since the size is not known beforehand and a miss must be told from a fault.
fn fetch(client: &Client, key: &[u8]) -> anyhow::Result<(Answer, Vec<u8>)> {
    let began = Instant::now();
    let found = client.run(Operation::locate(key))?;
    let answer = found.answers?[0];
    let Some(location) = found.location else { return Ok((answer, Vec::new())) };
    let mut body = vec![0; location.size as usize];
    let client = client.with_timeout(client.timeout().saturating_sub(began.elapsed()));
    let answer = client.run(Operation::finish_get(&location, &mut body))?.answers?[0];
    Ok((answer, body))
}
