//! A prompt's small blocks are stored as runs, and each still behaves as an object of its own.

use std::{collections::BTreeSet, thread};

use kvkeep::{Client, Config, Disk, LocalCache, Origin, PutOptions};
use kvkeep_cluster::{MARKER, PATIENCE, Value};

use crate::support::*;

const BLOCK: usize = 20 * KB;

#[derive(Clone)]
struct Prompt {
    keys: Vec<String>,
    bodies: Vec<Vec<u8>>,
}

impl Prompt {
    fn new(name: &str, blocks: usize) -> Self {
        Self { keys: (0..blocks).map(|block| format!("{name}-{block}")).collect(), bodies: Vec::new() }.version(0)
    }

    fn version(&self, version: u64) -> Self {
        let bodies = self.keys.iter().map(|key| Value::new(key.as_bytes(), version).to_vec(BLOCK)).collect();
        Self { keys: self.keys.clone(), bodies }
    }

    fn branch(&self, shared: usize, rest: &Self) -> Self {
        Self {
            keys: [&self.keys[..shared], &rest.keys].concat(),
            bodies: [&self.bodies[..shared], &rest.bodies].concat(),
        }
    }

    fn save(&self, client: &Client, from: usize, to: usize) -> Result<Vec<Status>> {
        let answers = client.with_timeout(PATIENCE).save_prefix(&self.keys[..to], &self.bodies[from..to])?;
        Ok(answers.iter().map(|answer| answer.status).collect())
    }

    fn save_new(&self, client: &Client) -> Result<()> {
        assert_eq!(self.save(client, 0, self.keys.len())?, vec![Status::Saved; self.keys.len()]);
        Ok(())
    }

    /// How many blocks came, all of them right.
    fn load(&self, client: &Client) -> Result<usize> {
        let mut buffers = vec![vec![MARKER; BLOCK]; self.keys.len()];
        let loaded = client.with_timeout(PATIENCE).load_prefix(&self.keys, &mut buffers)?;
        assert!(buffers[..loaded] == self.bodies[..loaded]);
        Ok(loaded)
    }

    fn loads_whole(&self, client: &Client) -> Result<()> {
        eventually("the prompt to load", || Ok(self.load(client)? == self.keys.len()))
    }

    fn runs(&self, rig: &Rig) -> Result<usize> {
        Ok(self.keys.iter().map(|key| Ok(rig.locate(key)?.object)).collect::<Result<BTreeSet<_>>>()?.len())
    }
}

#[test]
fn a_prompt_that_leaves_a_run_shares_its_head_and_saves_the_rest() -> Result<()> {
    let rig = Rig::new(2)?;
    let first = Prompt::new("first", 24);
    let second = first.branch(10, &Prompt::new("second", 20));
    first.save_new(&rig.client)?;
    assert_eq!((rig.client.match_prefix(&second.keys)?, second.load(&rig.client)?), (10, 10));
    assert_eq!(
        second.save(&rig.client, 0, 30)?,
        [[Status::Exists; 10], [Status::Saved; 10], [Status::Saved; 10]].concat()
    );
    assert_eq!((first.load(&rig.client)?, second.load(&rig.client)?), (24, 30));
    assert_eq!((first.runs(&rig)?, second.runs(&rig)?, rig.status()?.objects), (1, 2, 44));
    rig.finish()
}

#[test]
fn one_block_is_removed_and_replaced_alone_and_stays_so_through_a_restart() -> Result<()> {
    let mut rig = Rig::new(2)?;
    let mut prompt = Prompt::new("prompt", 24);
    prompt.save_new(&rig.client)?;
    for block in [7, 0, 23] {
        let (key, held) = (prompt.keys[block].clone(), rig.locate(&prompt.keys[block])?);
        assert_eq!(rig.client.get(&key)?.as_ref(), Some(&prompt.bodies[block]));
        assert_eq!(rig.client.remove(&key)?.status, Status::Removed);
        assert_eq!(prompt.load(&rig.client)?, block);
        assert_eq!(rig.client.exists(&prompt.keys)?, Vec::from_iter((0..24).map(|other| other != block)));

        prompt.bodies[block] = vec![1; BLOCK];
        assert_eq!(rig.client.put(&key, &prompt.bodies[block])?.status, Status::Saved);
        let mut buffer = vec![MARKER; BLOCK];
        assert!(!rig.client.read_into(&held, &mut buffer)?.is_hit() && buffer == [MARKER; BLOCK]);
    }
    rig.masters.iter_mut().for_each(|master| master.kill());
    rig.nodes.iter_mut().for_each(|node| node.kill());
    rig.revive()?;
    prompt.loads_whole(&rig.client)?;
    assert_eq!((prompt.runs(&rig)?, rig.status()?.objects), (4, 24));
    rig.finish()
}

#[test]
fn of_racing_saves_that_overlap_exactly_one_stores_each_block() -> Result<()> {
    let rig = Rig::new(2)?;
    let clients = [rig.new_client()?, rig.new_client()?, rig.new_client()?];
    for round in 0..30 {
        let prompts = [0, 1, 2].map(|version| Prompt::new(&format!("round{round}"), 40).version(version));
        let save = |at: usize| prompts[at].save(&clients[at], 8 * at, 24 + 8 * at);
        let answers =
            thread::scope(|scope| [0, 1, 2].map(|at| scope.spawn(move || save(at))).map(|it| it.join().unwrap()));
        let (mut stored, mut winners) = (prompts[0].clone(), [0; 40]);
        for (at, statuses) in answers.into_iter().enumerate() {
            for (block, _) in (8 * at..).zip(statuses?).filter(|(_, status)| *status == Status::Saved) {
                stored.bodies[block] = prompts[at].bodies[block].clone();
                winners[block] += 1;
            }
        }
        assert_eq!(winners, [1; 40]);
        stored.loads_whole(&rig.client)?;
    }
    rig.finish()
}

#[test]
fn a_conversation_keeps_every_turn_through_failovers_and_a_lost_node() -> Result<()> {
    let mut rig = Rig::new(3)?;
    let (prompt, system) = (Prompt::new("turns", 240), Prompt::new("system", 48));
    let client = rig.new_client()?.with_options(PutOptions { copies: 2, ..PutOptions::default() });
    system.save_new(&client)?;
    beside(
        1,
        |_, _| system.load(&client).map(drop),
        || {
            for turn in 0..10 {
                match turn {
                    2 | 7 => rig.primary_process()?.kill(),
                    5 => rig.revive()?,
                    8 => rig.nodes[0].kill(),
                    _ => {}
                }
                let is_stored = |status: &Status| matches!(status, Status::Saved | Status::Exists);
                eventually("the turn's save", || {
                    Ok(prompt.save(&client, 24 * turn, 24 * (turn + 1))?.iter().all(is_stored))
                })?;
                eventually("every turn to hit", || Ok(prompt.load(&client)? == 24 * (turn + 1)))?;
            }
            Ok(())
        },
    )?;
    system.loads_whole(&client)?;
    assert_eq!(prompt.runs(&rig)?, 10);
    rig.finish()
}

#[test]
fn a_lender_reads_any_part_of_a_run_from_its_own_disk() -> Result<()> {
    let rig = Rig::new(1)?;
    let disk = Some(Disk::new(rig.path("lent.disk"), 64 << 20));
    let lender = Client::new(Config { disk, timeout: PATIENCE, ..Config::new(rig.addresses(), TENANT) })?;
    let prompt = Prompt::new("prompt", 24);
    prompt.save_new(&lender)?;
    assert_eq!(prompt.runs(&rig)?, 1);
    assert_ne!(rig.locate(&prompt.keys[0])?.copies[0].namespace, rig.disk_of(0)?.id);
    let mut buffers = vec![vec![MARKER; BLOCK]; 9];
    assert_eq!(lender.read_prefix(&lender.locate_prefix(&prompt.keys)?, 5, &mut buffers)?, 9);
    assert!(buffers == prompt.bodies[5..14]);
    prompt.loads_whole(&rig.client)?;
    rig.finish()
}

#[test]
fn a_local_cache_holds_only_the_blocks_that_were_asked_for_and_gives_none_that_is_removed() -> Result<()> {
    let rig = Rig::new(1)?;
    let local_cache = Some(LocalCache::new(rig.path("near"), 17 << 20));
    let near = Client::new(Config { local_cache, timeout: PATIENCE, ..Config::new(rig.addresses(), TENANT) })?;
    let prompt = Prompt::new("prompt", 24);
    prompt.save_new(&rig.client)?;
    assert_eq!(near.prefetch(&prompt.keys[..12])?, 12);
    assert_eq!(near.origins(&prompt.keys, true)?, [[Some(Origin::Local); 12], [Some(Origin::Node); 12]].concat());
    assert_eq!((prompt.load(&near)?, near.prefetch(&prompt.keys)?), (24, 24));
    rig.client.remove(&prompt.keys[5])?;
    assert_eq!((prompt.load(&near)?, near.get(&prompt.keys[5])?), (5, None));
    assert_eq!(near.get(&prompt.keys[6])?.as_ref(), Some(&prompt.bodies[6]));
    rig.finish()
}

#[test]
fn a_pinned_run_outlasts_a_full_quota_and_goes_with_a_purge() -> Result<()> {
    let rig = Rig::new(2)?;
    rig.run(&["quota", TENANT, "8MB"]).succeeds();
    let pinned = Prompt::new("pinned", 24);
    pinned.save_new(&rig.client.with_options(PutOptions { pin: true, ..PutOptions::default() }))?;
    let others = Vec::from_iter((0..50).map(|number| Prompt::new(&format!("other{number}"), 24)));
    others.iter().try_for_each(|other| other.save_new(&rig.client))?;
    let kept = others.iter().map(|other| other.load(&rig.client)).sum::<Result<usize>>()?;
    assert!((300..=400 - 24).contains(&kept), "{kept} blocks");
    assert!(pinned.load(&rig.client)? == 24 && pinned.runs(&rig)? < 24);
    rig.run(&["purge", TENANT]).succeeds();
    assert!(!rig.client.exists(&pinned.keys)?.contains(&true));
    rig.finish()
}
