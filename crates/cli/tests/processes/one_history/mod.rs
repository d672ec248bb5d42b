//! One id, one history: a cluster goes on only when its masters and witnesses prove that nothing was lost.
//!
//! Each scene follows the operator to the end, since a refused command alone proves nothing. Every call is made by a
//! new worker, which remembers nothing. `SCENES_PROGRAM` names another build for all roles, to see a scene fail there.

mod double_faults;
mod limits;
mod second_histories;
mod successors;

use std::{
    collections::BTreeSet,
    env,
    ffi::OsString,
    fs,
    ops::{Deref, DerefMut},
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use kvkeep_cluster::{Cluster, PATIENCE, Process};

use crate::{common::PROGRAM, support::*};

const KEYS: usize = 8;
/// How long a call that must be refused is tried. It outlasts an election and a lease.
const A_WHILE: Duration = Duration::from_secs(15);
const UNAVAILABLE: &str = "UNAVAILABLE";
const MISS: &str = "MISS";
const DONE: &str = "DONE";

/// Each distinct answer of the keys, joined by `+`. A hit is its value.
type Answers = String;

struct Scene {
    rig: Rig,
    /// What workers and commands are given as `--masters`.
    list: String,
}

fn program() -> OsString {
    env::var_os("SCENES_PROGRAM").unwrap_or(PROGRAM.into())
}

fn named(masters: usize, nodes: usize) -> Spec {
    Spec { name: Some("prod".parse().unwrap()), ..nameless(masters, nodes) }
}

fn nameless(masters: usize, nodes: usize) -> Spec {
    Spec { disk_size: 8 << 20, ..as_shipped(masters, nodes) }
}

fn run(cluster: &Cluster, list: &str, words: &str) -> Ran {
    let mut command = Command::new(program());
    command.args(words.split(' ')).current_dir(cluster.dir()).env_clear().env("KVKEEP_MASTERS", list);
    command.envs(cluster.credentials().map(|folder| ("KVKEEP_CREDENTIALS", folder)));
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    Ran::to_the_end(command)
}

impl Scene {
    fn new(spec: Spec) -> Result<Self> {
        Self::start(Cluster::plan(spec)?)
    }

    fn start(mut cluster: Cluster) -> Result<Self> {
        cluster.is_new = false;
        cluster.processes().for_each(|process| process.argv[0] = program());
        cluster.start_all()?;
        // With no node, `init` makes the cluster but can't finish.
        let has_nodes = !cluster.nodes.is_empty();
        eventually("a cluster", || {
            let code = run(&cluster, &cluster.masters_flag(), "init --timeout=3s").code;
            Ok(if has_nodes { code == Some(0) } else { cluster.status()?.primary.is_some() })
        })?;
        let rig = Rig::start(cluster)?;
        rig.wait_for("the witnesses", |status| status.namespaces.iter().all(|disk| disk.seated))?;
        Ok(Self { list: rig.masters_flag(), rig })
    }

    /// Starts one more node, and gives its index.
    fn add_node(&mut self) -> Result<usize> {
        let node = self.plan_node()?;
        self.nodes[node].argv[0] = program();
        self.nodes[node].start()?;
        Ok(node)
    }

    /// The masters' addresses, with no id.
    fn addresses_only(&self) -> String {
        Vec::from_iter(self.masters.iter().map(|master| master.address.as_str())).join(",")
    }

    fn run(&self, words: &str) -> Ran {
        run(&self.rig, &self.list, words)
    }

    /// Makes a cluster of empty masters, and tells no worker. Gives its list.
    fn init_again(&mut self) -> Result<String> {
        run(&self.rig, &self.addresses_only(), "init --timeout=60s").succeeds();
        self.id = None;
        self.wait_ready()?;
        Ok(self.masters_flag())
    }

    /// The operator makes a successor, and hands out its id. It holds nothing, and works.
    fn goes_on_empty(&mut self) -> Result<()> {
        self.rig.make_new_cluster()?;
        self.list = self.masters_flag();
        assert_eq!(self.get(PATIENCE), MISS);
        self.save("fresh");
        assert_eq!(self.get(PATIENCE), "fresh");
        Ok(())
    }

    /// Runs the command for each key, again while that is unavailable and there is time.
    fn for_each_key(&self, verb: &str, rest: &str, patience: Duration) -> Answers {
        let (cluster, deadline): (&Cluster, _) = (&self.rig, Instant::now() + patience);
        let answer = |key| loop {
            let ran = run(cluster, &self.list, &format!("{verb} key-{key} --timeout=3s{rest}"));
            break match ran.code {
                Some(0) if verb == "get" => ran.out,
                Some(3) if verb == "get" => MISS.into(),
                Some(0 | 3 | 5) => DONE.into(),
                Some(4) if Instant::now() >= deadline => UNAVAILABLE.into(),
                Some(4) => {
                    thread::sleep(BRIEFLY);
                    continue;
                }
                _ => panic!("{ran:?}"),
            };
        };
        thread::scope(|scope| {
            let calls = Vec::from_iter((0..KEYS).map(|key| scope.spawn(move || answer(key))));
            Vec::from_iter(BTreeSet::from_iter(calls.into_iter().map(|call| call.join().unwrap()))).join("+")
        })
    }

    fn put_with(&self, value: &str, flags: &str, patience: Duration) -> Answers {
        fs::write(self.path("value"), value).unwrap();
        self.for_each_key("put", &format!(" value{flags}"), patience)
    }

    fn put(&self, value: &str, patience: Duration) -> Answers {
        self.put_with(value, "", patience)
    }

    #[track_caller]
    fn save(&self, value: &str) {
        assert_eq!(self.put(value, PATIENCE), DONE);
    }

    fn get(&self, patience: Duration) -> Answers {
        self.for_each_key("get", "", patience)
    }

    fn remove(&self, patience: Duration) -> Answers {
        self.for_each_key("remove", "", patience)
    }

    /// Every key has this value, and can be removed.
    #[track_caller]
    fn keeps_all(&self, value: &str) {
        assert_eq!([self.get(PATIENCE), self.remove(PATIENCE), self.get(PATIENCE)], [value, DONE, MISS]);
    }

    /// Cuts the power, changes every server's data, and starts them all.
    fn reboot(&mut self, change: impl Fn(&Process) -> Result<()>) -> Result<()> {
        self.kill_all();
        self.processes().try_for_each(|process| change(process))?;
        self.start_all()
    }

    #[track_caller]
    fn cannot_be_recovered(&self) {
        self.run("recover --accept-loss --nodes-lost --timeout=20s").fails(2, "kvkeep init --succeeds");
    }
}

impl Deref for Scene {
    type Target = Rig;

    fn deref(&self) -> &Rig {
        &self.rig
    }
}

impl DerefMut for Scene {
    fn deref_mut(&mut self) -> &mut Rig {
        &mut self.rig
    }
}

/// Moves the data of a stopped server out of its way, as when its volume is not mounted.
fn set_aside(process: &Process, label: &str) -> Result<()> {
    Ok(fs::rename(&process.data, process.data.with_extension(label))?)
}

fn copy_aside(process: &mut Process, label: &str) -> Result<()> {
    process.freeze();
    process.save_copy(&process.data.with_extension(label))?;
    process.wake();
    Ok(())
}

fn put_back(process: &Process, label: &str) -> Result<()> {
    process.wipe()?;
    Ok(fs::rename(process.data.with_extension(label), &process.data)?)
}

/// The copy then passes for the original, as on a snapshot of the drive.
fn put_back_as_snapshot(process: &Process, label: &str) -> Result<()> {
    put_back(process, label)?;
    pass_for_original(process)
}
