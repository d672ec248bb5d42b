//! Rolling upgrades on real processes, between this release and the last, or a build that stands for the next. Run
//! `scripts/test-upgrade`.

mod backups;
#[expect(dead_code, unused_imports, reason = "the other suites use the rest")]
#[path = "../common/mod.rs"]
mod common;
mod fleet;
mod orders;
mod released;

use std::{
    env, fs,
    io::{BufRead, BufReader, Write},
    net::TcpStream,
    process::{Command, Stdio},
};

use anyhow::{Context, Result};
use kvkeep::{Client, Config, Disk};
use kvkeep_cluster::{Driver, Objects, Spec, eventually, spawn_tied};
use kvkeep_protocol::Level;
use rand::{SeedableRng, rngs::SmallRng, seq::SliceRandom};

use crate::fleet::{
    Build::{self, Next, This},
    Fleet,
    Member::{self, Master, Node, Worker},
};

const NEXT_LEVEL: Level = Level(Level::SUPPORTED.0 + 1);
const FINISH: &str = "upgrade finish --timeout=60s";
const TOO_OLD: &str = "does not support; install the later release";
const LENDER: Member = Worker(0);

/// Objects saved all along the way, which must all stay.
struct Trail {
    client: Client,
    saved: Objects,
}

impl Trail {
    fn new(fleet: &Fleet) -> Result<Self> {
        Ok(Self { client: fleet.client()?, saved: Objects::new("trail", 0, &[1000, 30_000]) })
    }

    fn go_on(&mut self) -> Result<()> {
        let count = self.saved.len() + 4;
        self.saved.numbered(count - 4..count).put(&self.client)?;
        self.saved = self.saved.numbered(0..count);
        assert_eq!(self.saved.hits(&self.client)?, self.saved);
        Ok(())
    }
}

/// `ROLLING_SEED` picks another order.
#[test]
#[ignore = "needs the next release's build"]
fn a_fleet_under_load_rolls_forward_and_back_in_any_order_and_then_finishes() -> Result<()> {
    let seed = env::var("ROLLING_SEED").map_or(Ok(1), |seed| seed.parse())?;
    println!("ROLLING_SEED={seed}");
    let (mut fleet, mut rng) = (Fleet::plan(Spec { nodes: 3, ..Spec::default() })?, SmallRng::seed_from_u64(seed));
    fleet.cluster.start_all()?;
    fleet.cluster.wait_ready()?;
    // The last worker stays on this release to the end.
    fleet.start_load(This)?;
    let (mut trail, format) = (Trail::new(&fleet)?, fleet.disk_format(Node(0))?);
    assert!(fleet.run(Next, FINISH).succeeds().contains("nothing to finish"));
    fleet.run(Next, "note 7").fails(1, "does not know AdminRequest::Note");

    let mut members = [Master(0), Master(1), Master(2), Node(0), Node(1), Node(2), LENDER, Worker(1)];
    for build in [Next, This, Next] {
        members.shuffle(&mut rng);
        for member in members {
            fleet.roll(member, build)?;
            trail.go_on()?;
        }
        // The other release then starts from these.
        fleet.take_snapshots()?;
        assert_eq!((fleet.status().level, fleet.disk_format(Node(0))?), (Level::SUPPORTED, format));
    }
    fleet.run(Next, "note 7").fails(1, "run `kvkeep upgrade finish`");
    eventually("the clients to be counted", || {
        let counts = fleet.status().clients.into_iter().map(|it| (it.release.version, it.count));
        Ok(counts.eq([(This.version(), 2), (Next.version(), 2)]))
    })?;
    assert!(fleet.run(This, "upgrade status").succeeds().contains("run `kvkeep upgrade finish`"));

    assert!(fleet.run(This, FINISH).succeeds().contains(&format!("now at {NEXT_LEVEL}")));
    fleet.run(Next, "note 7").succeeds();
    for disk in [Node(0), Node(1), Node(2), LENDER] {
        eventually("the disk's new format", || Ok(fleet.disk_format(disk)? == format + 1))?;
    }
    fleet.take_snapshots()?;
    for member in members.into_iter().filter(|&member| member != Worker(1)) {
        assert!(fleet.refusal(member)?.contains("format version"));
        fleet.roll(member, Next)?;
        trail.go_on()?;
    }
    assert_eq!(fleet.run(Next, "status --json --timeout=60s").json()["note"], 7);
    assert_eq!(fleet.status().level, NEXT_LEVEL);
    fleet.check_load()
}

#[test]
#[ignore = "needs the next release's build"]
fn finishing_names_each_server_that_is_behind_and_one_that_returns_later_is_refused() -> Result<()> {
    let mut fleet = Fleet::plan(Spec { nodes: 3, master_args: vec!["--lease=3s".into()], ..Spec::default() })?;
    for early in [Master(0), Node(0)] {
        fleet.process(early).argv[0] = Next.program().into();
    }
    fleet.cluster.start_all()?;
    fleet.cluster.wait_ready()?;
    let mut trail = Trail::new(&fleet)?;
    (0..8).try_for_each(|_| trail.go_on())?;
    fleet.start_worker(This, true)?;
    eventually("the lender", || Ok(fleet.status().servers.iter().flat_map(|it| &it.release).count() == 7))?;

    fleet.stop(Node(2));
    let behind = [Master(1), Master(2), Node(1), LENDER];
    for (done, member) in behind.into_iter().enumerate() {
        let refused = fleet.run(This, &format!("{FINISH} --skip-dormant"));
        for (at, member) in behind.into_iter().enumerate() {
            assert_eq!(
                refused.error.contains(&format!("{} ", fleet.process(member).address)),
                at >= done,
                "{refused:?}"
            );
        }
        refused.fails(1, &format!("runs {}\n", This.version()));
        fleet.roll(member, Next)?;
    }
    eventually("the stopped node to be dormant", || Ok(fleet.status().behind().all(|server| server.dormant)))?;
    fleet.run(This, "handover --timeout=60s").succeeds();
    fleet.run(This, FINISH).fails(1, &format!("is dormant, and last ran {}\n", This.version()));
    let standby = Master((fleet.cluster.primary()? + 1) % 3);
    fleet.stop(standby);
    eventually("the standby to be missed", || Ok(fleet.status().behind().count() == 2))?;
    let skipping = format!("{FINISH} --skip-dormant");
    fleet.run(This, &skipping).fails(1, &format!("master {} can't be heard", fleet.process(standby).address));
    fleet.roll(standby, Next)?;
    let tenants = fleet.credentials().join("tenant-acme.pem");
    fleet.run(This, &format!("{skipping} --credentials {}", tenants.display())).fails(1, "operator");
    assert_eq!(fleet.status().level, Level::SUPPORTED);
    fleet.run(This, &skipping).succeeds();

    // Only the standby can have a file of the new format, since finishing writes a snapshot.
    let disk = fs::read(&fleet.process(Node(2)).data)?;
    assert!(fleet.refusal(Node(2))?.contains(TOO_OLD));
    assert!(fs::read(&fleet.process(Node(2)).data)? == disk, "the refused disk was written to");
    let newcomer = Node(fleet.cluster.plan_node()?);
    assert!(fleet.refusal(newcomer)?.contains(TOO_OLD));
    assert!(fleet.refusal(standby)?.contains(TOO_OLD));
    fleet.process(standby).wipe()?;
    assert!(fleet.refusal(standby)?.contains(TOO_OLD));
    // An old worker goes on without the disk that it would lend.
    let disk = Some(Disk::new(fleet.cluster.dir().join("late.disk"), 16 << 20));
    let lender = Client::new(Config { disk, ..fleet.config() })?;
    Objects::new("late", 4, &[1000]).put(&lender)?;
    assert_eq!((fleet.status().level, fleet.status().servers.len()), (NEXT_LEVEL, 7));
    fleet.roll(standby, Next)?;
    fleet.roll(Node(2), Next)?;
    trail.go_on()?;
    fleet.cluster.check_alive()
}

#[test]
#[ignore = "needs the next release's build"]
fn a_new_cluster_begins_at_its_masters_level() -> Result<()> {
    let mut fleet = Fleet::plan(Spec { nodes: 1, ..Spec::default() })?;
    fleet.cluster.processes().for_each(|process| process.argv[0] = Next.program().into());
    fleet.cluster.start_all()?;
    fleet.cluster.wait_ready()?;
    assert_eq!(fleet.status().level, NEXT_LEVEL);
    Trail::new(&fleet)?.go_on()
}

#[test]
#[ignore = "needs the next release's build"]
fn an_old_release_is_refused_a_place_among_a_later_clusters_masters() -> Result<()> {
    let mut fleet = Fleet::plan(Spec { masters: 1, nodes: 1, ..Spec::default() })?;
    fleet.cluster.processes().for_each(|process| process.argv[0] = Next.program().into());
    fleet.cluster.start_all()?;
    fleet.cluster.wait_ready()?;

    let newcomer = Master(fleet.cluster.plan_master()?);
    let address = fleet.process(newcomer).address.clone();
    let mut add = |build: Build| -> Result<_> {
        fleet.stop(newcomer);
        fleet.process(newcomer).argv[0] = build.program().into();
        fleet.process(newcomer).start()?;
        eventually("it to listen", || Ok(TcpStream::connect(address.as_str()).is_ok()))?;
        Ok((fleet.run(This, &format!("masters add {address}")), fleet.cluster.status()?.masters.len()))
    };
    let (refused, masters) = add(This)?;
    refused.fails(1, &format!("runs {}, and the cluster is at {NEXT_LEVEL}", This.version()));
    assert_eq!(masters, 1);
    add(Next)?.0.succeeds();
    Ok(())
}

type Orders = Box<dyn FnMut(String) -> Result<String>>;

fn worker(fleet: &Fleet, build: Build, cache: &str) -> Result<Orders> {
    let (masters, credentials, cache) =
        (fleet.cluster.masters_flag(), fleet.credentials(), fleet.cluster.dir().join(cache));
    if build == This {
        let client = orders::connect(&masters, &credentials, &cache)?;
        return Ok(Box::new(move |order| orders::obey(&client, &order)));
    }
    let mut command = Command::new(build.program().with_file_name("examples/worker"));
    command.arg(masters).args([credentials, cache]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = spawn_tied(command)?;
    let (mut input, mut answers) = (child.stdin.take().unwrap(), BufReader::new(child.stdout.take().unwrap()).lines());
    Ok(Box::new(move |order| {
        writeln!(input, "{order}")?;
        Ok(answers.next().context("the worker has ended")??)
    }))
}

#[test]
#[ignore = "needs the next release's build"]
fn workers_of_both_releases_share_local_caches_and_serve_each_other() -> Result<()> {
    // A node refers readers to peers only while its link is full.
    let mut fleet =
        Fleet::plan(Spec { masters: 1, nodes: 1, node_args: vec!["--bandwidth=8MB".into()], ..Spec::default() })?;
    fleet.cluster.processes().for_each(|process| process.argv[0] = Next.program().into());
    fleet.cluster.start_all()?;
    fleet.cluster.wait_ready()?;
    let (filler, driver) = (Objects::new("filler", 2, &[orders::BLOCK]), Driver::default());
    let clients = (0..4).map(|_| fleet.client()).collect::<Result<Vec<_>>>()?;
    filler.put(&clients[0])?;
    let mut names = 0..;
    let share = || {
        for (saver, loader) in [(This, Next), (Next, This)] {
            let machine = format!("{saver:?}");
            let mut saver = worker(&fleet, saver, &machine)?;
            for (cache, origin) in [(&*machine, "Local"), ("elsewhere", "Peer")] {
                let mut loader = worker(&fleet, loader, cache)?;
                eventually(&format!("a block from {origin}"), || {
                    let name = names.next().unwrap();
                    saver(format!("save {name}"))?;
                    let loaded = loader(format!("load {name}"))?;
                    assert_ne!(loaded, "Miss");
                    Ok(loaded == origin)
                })?;
            }
        }
        Ok(())
    };
    driver.during(|| driver.repeat(clients, |client| filler.hits(client).map(drop)), share)
}
