//! One group's workers, which reserve, commit and keep new keys as fast as the primary answers, and write no body.

use std::{
    collections::{HashMap, VecDeque},
    iter::Sum,
    mem,
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::Result;
use kvkeep_net::{Endpoint, LinkEvent, LinkSender, MasterLinks, Role, Security};
use kvkeep_protocol::{
    Blocks, ConnectionId, Epoch, KeyDigest, MasterList, RequestId,
    control::{FromMaster, PrimaryFinder, ToMaster},
    footprint,
    objects::{Committed, Found, Keep, Kept, Link, Lookup, Reply, Request, Reserve, Reserved, Wanted, Written},
};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};

/// Before compression, which leaves 60 to 80% of it.
pub const OBJECT_BYTES: u64 = 16 << 20;
const WRITERS: u64 = 2;
/// Each writer has about this many objects under way, or this many blocks if that is less.
const OBJECTS_IN_FLIGHT: usize = 2048;
const BLOCKS_IN_FLIGHT: usize = 12_288;
/// A writer sends this often, as a standby relays its clients' requests.
const SEND_PERIOD: Duration = Duration::from_millis(1);
const CHECKED_SAVES: usize = 8;

#[derive(Clone, Copy, Default)]
pub struct Way {
    pub chain: usize,
    pub run_blocks: usize,
    pub copies: u8,
    pub keep_s: u32,
}

/// The first three count objects, and the others blocks.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub saved: u64,
    pub kept: u64,
    /// Not granted, not saved or not kept.
    pub refused: u64,
    pub checked: u64,
    pub wrong: u64,
}

pub struct Writers(Vec<(Arc<Mutex<Writer>>, MasterLinks)>);

#[derive(Default)]
struct Writer {
    finder: PrimaryFinder,
    primary: Option<(ConnectionId, Epoch)>,
    way: Way,
    /// It begins saves until it has saved this many objects.
    until: u64,
    last_request: u64,
    under_way: HashMap<RequestId, Vec<Wanted>>,
    unsent: Vec<(ConnectionId, ToMaster)>,
    latest: VecDeque<Vec<Wanted>>,
    /// Saves that are yet to be looked up.
    unchecked: Vec<Vec<Wanted>>,
    counts: Counts,
}

impl Writers {
    pub fn start(line: &MasterList) -> Result<Self> {
        let start = |_| {
            let endpoint = Endpoint::new(&Security::default().with_masters(line), Role::Tenant("stub".into()))?;
            let writer = Arc::<Mutex<Writer>>::default();
            let (hearer, sending) = (writer.clone(), Arc::downgrade(&writer));
            let links = MasterLinks::start(endpoint, &line.addresses, move |_, event| hearer.lock().hear(event))?;
            let (sender, mut rng) = (links.sender().clone(), SmallRng::from_rng(&mut rand::rng()));
            thread::spawn(move || {
                while let Some(writer) = sending.upgrade() {
                    writer.lock().send(&sender, &mut rng);
                    drop(writer);
                    thread::sleep(SEND_PERIOD);
                }
            });
            Ok((writer, links))
        };
        (0..WRITERS).map(start).collect::<Result<_>>().map(Self)
    }

    /// Starts to save this many more objects, in place of any that were asked for before.
    pub fn save(&self, way: Way, objects: u64) {
        for mut writer in self.0.iter().map(|(writer, _)| writer.lock()) {
            (writer.way, writer.until) = (way, writer.counts.saved + objects / WRITERS);
        }
    }

    pub fn look_up_latest(&self) {
        for mut writer in self.0.iter().map(|(writer, _)| writer.lock()) {
            writer.unchecked = writer.latest.clone().into();
        }
    }

    pub fn is_idle(&self) -> bool {
        let is_idle = |it: &Writer| it.under_way.is_empty() && it.unchecked.is_empty() && it.counts.saved >= it.until;
        self.0.iter().all(|(writer, _)| is_idle(&writer.lock()))
    }

    pub fn counts(&self) -> Counts {
        self.0.iter().map(|(writer, _)| writer.lock().counts).sum()
    }
}

impl Sum for Counts {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, more| Self {
            saved: sum.saved + more.saved,
            kept: sum.kept + more.kept,
            refused: sum.refused + more.refused,
            checked: sum.checked + more.checked,
            wrong: sum.wrong + more.wrong,
        })
    }
}

fn keys_of(objects: &[Wanted]) -> Vec<KeyDigest> {
    objects.iter().flat_map(Wanted::keys).copied().collect()
}

impl Writer {
    fn ask(&mut self, objects: Vec<Wanted>, request: Request) {
        let Some((primary, _)) = self.primary else { return };
        self.last_request += 1;
        self.under_way.insert(RequestId(self.last_request), objects);
        self.unsent.push((primary, ToMaster::Request(RequestId(self.last_request), request)));
    }

    fn reserve(&mut self, objects: Vec<Wanted>) {
        let Way { copies, keep_s, .. } = self.way;
        let reserve = Reserve { copies, will_keep: keep_s > 0, ..Reserve::new(objects.clone(), 5000) };
        self.ask(objects, Request::Reserve(reserve));
    }

    fn send(&mut self, links: &LinkSender, rng: &mut SmallRng) {
        if self.primary.is_none() {
            return;
        }
        let Way { chain, run_blocks, .. } = self.way;
        while self.counts.saved < self.until
            && self.under_way.len() * chain < OBJECTS_IN_FLIGHT.min(BLOCKS_IN_FLIGHT / run_blocks)
        {
            let mut parent = None;
            let run = |at: usize| {
                let keys = (0..run_blocks).map(|_| KeyDigest::from(rng.random::<u128>())).collect();
                let block_size = OBJECT_BYTES / run_blocks as u64;
                let run = Blocks { object: rng.random::<u128>().into(), block_size, first: 0, keys };
                let (depth, is_last) = ((at * run_blocks) as u16, at + 1 == chain);
                let link = Link { parent: parent.replace(run.keys[run_blocks - 1]), depth, is_last };
                let bytes = footprint(rng.random_range(OBJECT_BYTES * 6 / 10..OBJECT_BYTES * 8 / 10));
                Wanted::new(&run, bytes, (chain * run_blocks > 1).then_some(link))
            };
            let objects = (0..chain).map(run).collect();
            self.reserve(objects);
        }
        for objects in mem::take(&mut self.unchecked) {
            let keys = keys_of(&objects);
            self.ask(objects, Request::Lookup(Lookup { asked: keys.len() as u32, wait_ms: 1000, ..Lookup::of(keys) }));
        }
        links.send_all(&mem::take(&mut self.unsent));
    }

    fn hear(&mut self, event: LinkEvent) {
        match event {
            LinkEvent::Message(from, FromMaster::Announce(announce)) => self.finder.announced(from, announce),
            LinkEvent::Down(connection) => self.finder.closed(connection),
            LinkEvent::Message(_, FromMaster::Reply(_, Reply::Queued)) => {}
            LinkEvent::Message(_, FromMaster::Reply(id, reply)) => {
                self.under_way
                    .remove(&id)
                    .into_iter()
                    .zip([reply])
                    .for_each(|(objects, reply)| self.answered(objects, reply));
            }
            _ => {}
        }
        if mem::replace(&mut self.primary, self.finder.primary()) != self.primary {
            self.under_way.clear();
            self.unsent.clear();
        }
    }

    /// A chain is cut where it is refused, and its rest is given up.
    fn answered(&mut self, mut objects: Vec<Wanted>, reply: Reply) {
        let asked = objects.len() as u64;
        match reply {
            Reply::Reserved(answers) => {
                let granted = |(wanted, answer): (&Wanted, &Reserved)| match answer {
                    Reserved::Granted(grants) => Some(Written::new(wanted.identity, &grants[0])),
                    _ => None,
                };
                let written = Vec::from_iter(objects.iter().zip(&answers).map_while(granted));
                self.counts.refused += asked - written.len() as u64;
                objects.truncate(written.len());
                if !written.is_empty() {
                    self.ask(objects, Request::Commit(written));
                }
            }
            Reply::Committed(verdicts) => {
                objects.truncate(verdicts.iter().take_while(|verdict| **verdict == Committed::Saved).count());
                self.counts.saved += objects.len() as u64;
                self.counts.refused += asked - objects.len() as u64;
                let (keys, seconds) = (keys_of(&objects), self.way.keep_s);
                if seconds > 0 && !keys.is_empty() {
                    let keep = Keep { prefix: keys.len() > 1, keys, seconds, least_life_ms: seconds * 1000 };
                    self.ask(objects, Request::Keep(keep));
                } else {
                    self.remember(objects);
                }
            }
            Reply::Kept(verdicts) => {
                let blocks: u64 = verdicts.iter().filter(|it| it.0 == Kept::Yes).map(|it| u64::from(it.1)).sum();
                let kept = blocks / self.way.run_blocks as u64;
                self.counts.kept += kept;
                self.counts.refused += asked - kept;
                self.remember(objects);
            }
            Reply::Found(found) if !found.contains(&Found::Later) => {
                let expected =
                    Vec::from_iter(objects.iter().flat_map(|it| it.keys().iter().map(|_| it.identity.object)));
                let is_right =
                    |(found, id): &(&Found, &_)| matches!(found, Found::Hit(stored) if stored.object == **id);
                let right = Found::for_each_key(&found).zip(&expected).filter(is_right).count();
                self.counts.checked += expected.len() as u64;
                self.counts.wrong += (expected.len() - right) as u64;
            }
            _ if self.until <= self.counts.saved && self.latest.contains(&objects) => self.unchecked.push(objects),
            _ => self.counts.refused += asked,
        }
    }

    fn remember(&mut self, objects: Vec<Wanted>) {
        self.latest.extend(Some(objects).filter(|objects| !objects.is_empty()));
        self.latest.drain(..self.latest.len().saturating_sub(CHECKED_SAVES));
    }
}
