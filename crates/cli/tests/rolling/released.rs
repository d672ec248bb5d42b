//! A roll from the real last release to this build, and back.

use std::time::Duration;

use anyhow::Result;
use kvkeep::{Client, Config, PutOptions, Status};
use kvkeep_cluster::{PATIENCE, Spec, Value, eventually};
use kvkeep_protocol::Level;
use rand::{SeedableRng, rngs::SmallRng, seq::SliceRandom};

use crate::{
    FINISH, LENDER, Trail,
    fleet::{
        Build::{Released, This},
        Fleet,
        Member::{Master, Node, Worker},
    },
};

const BLOCK: usize = 3000;

/// Packed, encrypted and kept prompts with two copies, saved all along the way.
struct Prompts {
    client: Client,
    saved: Vec<Vec<String>>,
}

impl Prompts {
    fn new(fleet: &Fleet) -> Result<Self> {
        let client = Client::new(Config { encrypt: true, timeout: PATIENCE, ..fleet.config() })?;
        let client = client.with_options(PutOptions { copies: 2, ..PutOptions::default() });
        Ok(Self { client: client.with_keep(Some(Duration::from_secs(3600))), saved: Vec::new() })
    }

    fn go_on(&mut self) -> Result<()> {
        let blocks = |keys: &[String]| Vec::from_iter(keys.iter().map(|it| Value::new(it.as_bytes(), 0).to_vec(BLOCK)));
        let keys = Vec::from_iter((0..12).map(|at| format!("prompt {} {at}", self.saved.len())));
        eventually("the prompt to be kept", || {
            let answers = self.client.save_prefix(&keys, blocks(&keys))?;
            Ok(answers.iter().all(|it| matches!(it.status, Status::Saved | Status::Exists)))
        })?;
        self.saved.push(keys);
        for keys in &self.saved {
            let mut buffers = vec![vec![0; BLOCK]; keys.len()];
            eventually(&keys[0], || Ok(self.client.load_prefix(keys, &mut buffers)? == keys.len()))?;
            assert!(buffers == blocks(keys), "{}", keys[0]);
        }
        Ok(())
    }
}

#[test]
#[ignore = "needs the last release's build"]
fn a_fleet_of_the_last_release_rolls_to_this_one_and_back_under_load() -> Result<()> {
    let (mut fleet, mut rng) = (Fleet::plan(Spec { nodes: 3, ..Spec::default() })?, SmallRng::seed_from_u64(1));
    fleet.cluster.processes().for_each(|process| process.argv[0] = Released.program().into());
    fleet.cluster.start_all()?;
    fleet.cluster.wait_ready()?;
    // The last worker stays on the last release to the end.
    fleet.start_load(Released)?;
    let (mut trail, mut prompts) = (Trail::new(&fleet)?, Prompts::new(&fleet)?);
    trail.go_on()?;
    prompts.go_on()?;

    let mut members = [Master(0), Master(1), Master(2), Node(0), Node(1), Node(2), LENDER, Worker(1)];
    for build in [This, Released, This] {
        // The other release then starts from these.
        fleet.take_snapshots()?;
        members.shuffle(&mut rng);
        for member in members {
            fleet.roll(member, build)?;
            trail.go_on()?;
            prompts.go_on()?;
        }
    }
    fleet.run(This, FINISH).succeeds();
    assert_eq!(fleet.status().level, Level::SUPPORTED);
    trail.go_on()?;
    prompts.go_on()?;
    fleet.check_load()
}
