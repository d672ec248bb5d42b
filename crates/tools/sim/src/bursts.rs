//! Hundreds of clients offer lookups or puts in an open loop, at rates that the masters can take and at rates that they can't.

use std::time::Duration;

use kvkeep_client_core::{Call, PutOptions};
use kvkeep_protocol::probe;
use rand::Rng;

use crate::{Plan, Violation, world::World};

const ON_TIME: Duration = Duration::from_millis(100);
const TIMEOUT: Duration = Duration::from_secs(3);
const START_UP: Duration = Duration::from_secs(2);
const PREFIX: u128 = 32;
const KEYS_PER_PUT: u32 = 8;
/// Of a fleet's calls: 80,000 keys put for 300,000 got.
const PUT_SHARE: f64 = 8.0 / 38.0;

/// A spell of load.
#[derive(Clone, Copy, Debug)]
pub struct Spell {
    pub calls: Calls,
    /// Calls offered, over what all the masters together could answer if they did nothing else.
    pub load: f64,
    pub lasts: Duration,
    /// What befalls the primary as the spell begins.
    pub loss: Option<Loss>,
}

#[derive(Clone, Copy, Debug)]
pub enum Calls {
    Lookups,
    Puts,
    /// Lookups of a stored prefix, and puts, in a fleet's proportion. The load is of messages, of which a put takes two.
    Fleet,
}

#[derive(Clone, Copy, Debug)]
pub enum Loss {
    Killed,
    Frozen,
}

/// Of the calls that began in one spell.
#[derive(Clone, Copy, Debug, Default)]
pub struct Goodput {
    pub offered: u64,
    pub on_time: u64,
    /// The lookups among them, and those that found every key on time.
    pub lookups: u64,
    pub hits_on_time: u64,
    /// Lookups that the masters were sent during it.
    pub sent: u64,
    /// Calls that succeeded during it, whenever they began.
    pub finished: u64,
}

/// Each spell's figures, with when it began.
#[derive(Default)]
pub struct Spells(Vec<(Duration, Goodput)>);

impl Spells {
    fn at(&mut self, time: Duration) -> Option<&mut Goodput> {
        self.0.iter_mut().rfind(|(began, _)| *began <= time).map(|(_, goodput)| goodput)
    }

    pub fn sent(&mut self, now: Duration) {
        self.at(now).into_iter().for_each(|goodput| goodput.sent += 1);
    }

    pub fn answered(&mut self, began: Duration, now: Duration, is_hit: bool) {
        if let Some(goodput) = self.at(began).filter(|_| now - began <= ON_TIME) {
            goodput.on_time += 1;
            goodput.hits_on_time += u64::from(is_hit);
        }
        self.at(now).into_iter().for_each(|goodput| goodput.finished += 1);
    }
}

/// Runs a plan with no faults but the spells' own.
pub fn run_spells(plan: Plan, spells: &[Spell]) -> Result<Vec<Goodput>, Violation> {
    let mut world = World::new(plan);
    world.stormy = false;
    world.start_all();
    world.run_for(START_UP);
    if spells.iter().any(|spell| matches!(spell.calls, Calls::Fleet)) {
        // These are of every tenant.
        world.client_hosts().take(6).for_each(|client| world.call(client, put(0..PREFIX), TIMEOUT));
        world.run_for(TIMEOUT);
    }
    for spell in spells {
        world.run_spell(spell);
    }
    world.spells.0.push((world.now, Goodput::default()));
    world.run_for(ON_TIME);
    probe::take_reached();
    let figures = world.spells.0[..spells.len()].iter().map(|(_, goodput)| *goodput).collect();
    world.oracle.violation.map_or(Ok(figures), Err)
}

impl World {
    fn run_spell(&mut self, spell: &Spell) {
        if let Some(loss) = spell.loss {
            let (primary, _) = self.primary().expect("a spell without faults came first");
            match loss {
                Loss::Killed => self.kill(primary, false),
                Loss::Frozen => self.hosts[primary].frozen = true,
            }
        }
        let message_gap = self.plan.lookup_time.max(self.plan.shared_link_time) / self.plan.masters as u32;
        let best_gap = match spell.calls {
            Calls::Lookups => message_gap,
            Calls::Fleet => message_gap.mul_f64(1.0 + PUT_SHARE),
            // A reserve and a commit.
            Calls::Puts => 2 * KEYS_PER_PUT * self.plan.core_time,
        };
        let mean_gap = best_gap.div_f64(spell.load);
        let offered = spell.lasts.div_duration_f64(mean_gap) as u64;
        self.spells.0.push((self.now, Goodput { offered, ..Goodput::default() }));
        for _ in 0..offered {
            let clients = self.client_hosts();
            // A few clients make most of the calls.
            let client = clients.start + (clients.len() as f64 * self.rng.random::<f64>().powi(2)) as usize;
            let call = match spell.calls {
                Calls::Puts => put((0..KEYS_PER_PUT).map(|_| self.rng.random())),
                Calls::Fleet if self.rng.random_bool(PUT_SHARE) => put([self.rng.random()]),
                Calls::Lookups | Calls::Fleet => {
                    Call::Exists { keys: (0..PREFIX).map(Into::into).collect(), prefix: true }
                }
            };
            self.spells.at(self.now).expect("just added").lookups += u64::from(matches!(call, Call::Exists { .. }));
            let wait = self.up_to(spell.lasts) - Duration::from_micros(1);
            self.later(wait, move |world| world.call(client, call, TIMEOUT));
        }
        self.run_for(spell.lasts);
    }
}

fn put(keys: impl IntoIterator<Item = u128>) -> Call {
    let keys = Vec::from_iter(keys.into_iter().map(Into::into));
    Call::Put {
        sizes: vec![64; keys.len()],
        keys,
        skipped: 0,
        beside: None,
        prefix: false,
        options: PutOptions::default(),
        keep: None,
    }
}
