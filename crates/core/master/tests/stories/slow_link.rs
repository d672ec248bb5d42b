//! A primary with two standbys, one of them behind a link that is slower than the log.

mod extras;

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use kvkeep_consensus::{LogStore, MemoryFolder};
use kvkeep_master::{Config, Effect, Master, ToPeer};
use kvkeep_protocol::{admin::*, objects::*, *};

use crate::stage::*;

const PRIMARY: &str = "master:1";
const STANDBYS: [&str; 2] = ["far:1", "near:1"];
const FAR: usize = 0;
/// That is 20 kB/s.
const SLOW_BYTE: Duration = Duration::from_micros(50);

struct Standby {
    name: &'static str,
    master: Master,
    log: LogStore,
    /// What the primary has sent, by when it arrives.
    link: VecDeque<(Duration, ToPeer)>,
    byte_time: Duration,
}

struct Group {
    stage: Stage,
    /// Of the stage's master.
    name: &'static str,
    standbys: [Standby; 2],
}

impl Group {
    fn around(stage: Stage) -> Self {
        let standby = |name: &'static str| {
            let opened = kvkeep_consensus::open(Arc::new(MemoryFolder::default())).unwrap();
            let mut config = kvkeep_consensus::Config::new(name.into(), vec![PRIMARY.into(), name.into()]);
            config.join = true;
            let seed = *blake3::hash(name.as_bytes()).as_bytes();
            let master = Master::new(Config::new(config), opened.restored, seed, Time(stage.now), stage.wall());
            Standby { name, master, log: opened.log, link: VecDeque::new(), byte_time: Duration::ZERO }
        };
        let mut group = Self { standbys: STANDBYS.map(standby), name: PRIMARY, stage };
        for name in STANDBYS {
            assert_eq!(group.stage.admin(AdminRequest::AddMaster(name.into())), AdminReply::Done);
            group.pass(3, |_| {});
        }
        assert_eq!(group.stage.master.status().masters.iter().filter(|it| it.role == Role::Standby).count(), 2);
        group
    }

    fn pass(&mut self, seconds: u32, mut each_tick: impl FnMut(&mut Self)) {
        for _ in 0..100 * seconds {
            self.tick();
            each_tick(self);
        }
    }

    fn tick(&mut self) {
        self.stage.pass_ms(10);
        let (now, sent) = (Time(self.stage.now), mem::take(&mut self.stage.to_peers));
        for &mut Standby { name, ref mut master, ref mut log, ref mut link, byte_time } in &mut self.standbys {
            for (_, message) in sent.iter().filter(|(to, _)| to.as_str() == name) {
                let start = link.back().map_or(now.0, |&(free, _)| now.0.max(free));
                link.push_back((start + byte_time * wire::to_vec(message).len() as u32, message.clone()));
            }
            while let Some((_, message)) = link.pop_front_if(|(at, _)| *at <= now.0) {
                master.peer_message(now, &self.name.into(), message);
            }
            master.tick(now, self.stage.wall());
            for effect in Vec::from_iter(master.flush(now).unwrap()) {
                match effect {
                    Effect::Store(batch) => master.stored(now, log.write(&[batch]).unwrap()),
                    Effect::RunPolicy(turn) => master.policy_ran(now, turn.run()),
                    Effect::SendToPeer { to, message } if to.as_str() == self.name => {
                        self.stage.master.peer_message(now, &name.into(), message);
                    }
                    _ => {}
                }
            }
        }
    }

    /// Has the nodes and clients turn to the far standby, which has taken over.
    fn follow_far(&mut self) {
        let far = &mut self.standbys[FAR];
        mem::swap(&mut self.name, &mut far.name);
        self.stage.swap_master(&mut far.master, &mut far.log);
    }

    /// Slows the far link, and saves 2,000 objects a second until its standby lags.
    fn flood(&mut self) {
        self.stage.add_disk(9.into(), 1 << 30, 250_000);
        self.pass(2, |_| {});
        self.standbys[FAR].byte_time = SLOW_BYTE;
        self.pass(20, Self::save_more);
        assert!(self.lags() && self.stage.master.status().objects > 39_000);
    }

    fn save_more(&mut self) {
        for _ in 0..20 {
            let key = self.stage.fresh();
            let reserve = self.stage.wanted(key.into(), SMALL);
            let Reserved::Granted(grants) = self.stage.reserve(CLIENT, &reserve) else { panic!("no grant") };
            self.stage.commit(CLIENT, &reserve, &grants);
        }
    }

    fn lags(&self) -> bool {
        self.stage.master.consensus().lags(&STANDBYS[FAR].into())
    }

    /// As if a poll had cleared the lookup.
    fn far_answer(&self, key: u128) -> Option<Found> {
        let (lookups, unix_s) = (self.standbys[FAR].master.lookups(), self.stage.wall().as_secs() as u32);
        let reply = lookups.answer(tenant(), &Lookup::of(vec![key.into()]), Duration::from_secs(1), unix_s)?;
        let Reply::Found(mut found) = reply else { panic!("{reply:?}") };
        found.pop()
    }
}

/// B773. Without the other standby, every lookup needs a poll to cross this link.
#[test]
fn the_queue_before_a_lagging_standby_drains_under_a_flood_of_puts() {
    let mut group = Group::around(Stage::with_nodes(0));
    group.flood();
    // What was sent before the standby was known to lag must cross first.
    group.pass(20, Group::save_more);
    // Long enough for the window to try to grow several times (B2410).
    group.pass(60, |group| {
        group.save_more();
        let link = &group.standbys[FAR].link;
        let queue = link.back().map_or(Duration::ZERO, |(at, _)| *at - group.stage.now);
        // The log's own window takes about a second of this link.
        assert!(queue < Duration::from_millis(1250), "a poll would wait for {queue:?}");
        assert!(!link.iter().any(|(_, message)| matches!(message, ToPeer::Briefing(_))));
    });
}

/// B774.
#[test]
fn a_standby_that_has_lagged_does_not_answer_from_its_last_briefing() {
    let mut stage = Stage::with_nodes(1);
    stage.put(1);
    (1..3).for_each(|node| stage.add_node(node.into()));
    let mut group = Group::around(stage);
    group.stage.node(0).beating = false;
    group.pass(3, |_| {});
    assert_eq!(group.far_answer(1), Some(Found::Hidden));

    group.flood();
    group.stage.node(0).beating = true;
    group.pass(3, Group::save_more);
    assert!(group.lags() && !group.stage.namespace(0).silent);
    group.standbys[FAR].byte_time = Duration::ZERO;
    group.pass(20, |group| assert_ne!(group.far_answer(1), Some(Found::Hidden)));
    assert!(matches!(group.far_answer(1), Some(Found::Hit(_))));
}
