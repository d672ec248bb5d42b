//! A roll from the real last release to this build, and back.

use std::time::Duration;

use anyhow::Result;
use kvkeep::{Client, Config, PutOptions, Status};
use kvkeep_cluster::{Objects, PATIENCE, Process, Spec, Value, eventually};
use kvkeep_protocol::{
    Level,
    admin::{NamespaceState, NamespaceStatus},
};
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
const PURGE_KEY_SPACE: &str = "purge acme --key-space=weights --force --timeout=60s";

/// A trail whose client asks for what the last release can't read: renewals, and a named key space.
fn renewed_trail(fleet: &Fleet) -> Result<Trail> {
    let client = Client::new(Config { renew_ttl: true, ..fleet.config() })?;
    client.set_key_space("model", "weights")?;
    let client = client.with_options(PutOptions { ttl: Some(Duration::from_secs(3600)), ..PutOptions::default() });
    Ok(Trail { client, saved: Objects::new("renewed", 0, &[1000, 30_000]) })
}

/// Packed and encrypted prompts with two copies, saved all along the way. Every other one is kept, and the rest are pinned.
struct Prompts {
    clients: [Client; 2],
    saved: Vec<Vec<String>>,
    /// The bytes that the first prompt was counted at.
    each: Option<u64>,
}

impl Prompts {
    fn new(fleet: &Fleet) -> Result<Self> {
        let client = Client::new(Config { encrypt: true, timeout: PATIENCE, ..fleet.config() })?;
        let with = |pin| client.with_options(PutOptions { copies: 2, pin, ..PutOptions::default() });
        Ok(Self {
            clients: [with(false).with_keep(Some(Duration::from_secs(3600))), with(true)],
            saved: Vec::new(),
            each: None,
        })
    }

    fn go_on(&mut self, fleet: &Fleet) -> Result<()> {
        let client = &self.clients[self.saved.len() % 2];
        let blocks = |keys: &[String]| Vec::from_iter(keys.iter().map(|it| Value::new(it.as_bytes(), 0).to_vec(BLOCK)));
        let keys = Vec::from_iter((0..12).map(|at| format!("prompt {} {at}", self.saved.len())));
        eventually("the prompt to be saved", || {
            let answers = client.save_prefix(&keys, blocks(&keys))?;
            Ok(answers.iter().all(|it| matches!(it.status, Status::Saved | Status::Exists)))
        })?;
        self.saved.push(keys);
        for keys in &self.saved {
            let mut buffers = vec![vec![0; BLOCK]; keys.len()];
            eventually(&keys[0], || Ok(client.load_prefix(keys, &mut buffers)? == keys.len()))?;
            assert!(buffers == blocks(keys), "{}", keys[0]);
        }
        eventually("every keep and pin to be counted", || {
            let (tenants, saved) = (fleet.cluster.status()?.tenants, self.saved.len() as u64);
            let (kept, held) = tenants.iter().fold((0, 0), |(kept, held), it| (kept + it.kept, held + it.pinned));
            Ok(held >= saved * 2 * 12 * BLOCK as u64
                && kept == *self.each.get_or_insert(held) * saved.div_ceil(2)
                && Some(held / saved) == self.each)
        })
    }
}

#[test]
#[ignore = "needs the last release's build"]
fn a_fleet_of_the_last_release_rolls_to_this_one_and_back_under_load() -> Result<()> {
    let (mut fleet, mut rng) = (Fleet::released(Spec { nodes: 3, ..Spec::default() })?, SmallRng::seed_from_u64(1));
    // The last worker stays on the last release to the end.
    fleet.start_load(Released)?;
    let (mut trail, mut prompts) = (Trail::new(&fleet)?, Prompts::new(&fleet)?);
    trail.go_on()?;
    prompts.go_on(&fleet)?;

    fleet.record_id()?;
    let mut renewed = renewed_trail(&fleet)?;
    let mut members = [Master(0), Master(1), Master(2), Node(0), Node(1), Node(2), LENDER, Worker(1)];
    for build in [This, Released, This] {
        // The other release then starts from these.
        fleet.take_snapshots()?;
        members.shuffle(&mut rng);
        for member in members {
            fleet.roll(member, build)?;
            trail.go_on()?;
            renewed.go_on()?;
            prompts.go_on(&fleet)?;
        }
        fleet.run(This, PURGE_KEY_SPACE).fails(1, if build == This { "upgrade finish" } else { "does not know" });
        assert_eq!(fleet.status().level, Level::SPARES);
    }
    fleet.run(This, FINISH).succeeds();
    assert_eq!(fleet.status().level, Level::ONE_HISTORY);
    trail.go_on()?;
    renewed.go_on()?;
    prompts.go_on(&fleet)?;

    fleet.take_snapshots()?;
    fleet.cluster.kill_all();
    fleet.cluster.start_all()?;
    fleet.cluster.wait_ready()?;
    renewed.go_on()?;
    // This reaches what was saved through the last release's servers too, and nothing outside the key space.
    fleet.run(This, PURGE_KEY_SPACE).succeeds();
    assert!(renewed.saved.hits(&renewed.client)?.is_empty());
    trail.go_on()?;
    prompts.go_on(&fleet)?;
    fleet.check_load()
}

/// B1786. Two of the three witnesses share a rack, which is lost with the primary.
#[test]
#[ignore = "needs the last release's build"]
fn the_loss_of_a_rack_stops_no_get_or_new_put_before_or_after_the_upgrade_is_finished() -> Result<()> {
    for is_finished in [false, true] {
        let mut fleet = Fleet::plan(Spec { nodes: 3, ..Spec::default() })?;
        for (node, rack) in fleet.cluster.nodes.iter_mut().zip(["--rack=a", "--rack=a", "--rack=b"]) {
            node.argv.push(rack.into());
        }
        fleet.start_released()?;
        fleet.record_id()?;
        fleet.roll_servers()?;
        if is_finished {
            fleet.run(This, FINISH).succeeds();
        }
        let client = fleet.client()?.with_options(PutOptions { copies: 2, ..PutOptions::default() });
        let [old, new] = ["old", "new"].map(|name| Objects::new(name, 30, &[100]));
        old.put(&client)?;
        let primary = fleet.cluster.primary()?;
        fleet.cluster.masters[primary].kill();
        fleet.cluster.nodes[..2].iter_mut().for_each(Process::kill);
        let is_dormant = |disk: &&NamespaceStatus| disk.state == NamespaceState::Dormant;
        fleet
            .cluster
            .wait_for("the rack's leases", |status| status.namespaces.iter().filter(is_dormant).count() == 2)?;
        new.put(&fleet.client()?)?;
        assert_eq!([old.hits(&client)?, new.hits(&client)?], [old, new]);
    }
    Ok(())
}

#[test]
#[ignore = "needs the last release's build"]
fn a_worker_with_credentials_and_no_id_is_told_the_upgrades_step() -> Result<()> {
    let fleet = Fleet::released(Spec { masters: 1, nodes: 1, ..Spec::default() })?;
    let get = format!("get key --tenant=acme --timeout=60s --masters={}", fleet.cluster.masters[0].address);
    fleet.run(Released, &get).fails(3, "not cached");
    fleet.run(This, &get).fails(1, "kvkeep init");
    Ok(())
}
