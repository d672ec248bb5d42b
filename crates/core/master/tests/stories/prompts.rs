//! Saving whole prompts on a [`Stage`], as a client does.

use std::ops::Range;

use kvkeep_protocol::{
    Blocks, NamespaceId,
    data::Grant,
    objects::*,
    probe::{self, Guard},
};

use crate::stage::*;

/// The disk that [`Stage::lend`] adds.
pub const LENT: u128 = 99;

impl Stage {
    pub fn lend(&mut self) {
        self.lent.push(LENT.into());
        self.add_node(LENT.into());
    }

    /// Meanwhile all the nodes' disks are on one host, so that a put of several copies needs a lent disk.
    pub fn on_one_host(&mut self, meanwhile: impl FnOnce(&mut Self)) {
        let nodes = Vec::from_iter(self.nodes.keys().copied().filter(|disk| !self.lent.contains(disk)));
        let stand_on = |stage: &mut Self, host: fn(NamespaceId) -> String| {
            for &disk in &nodes {
                let mount = &mut stage.nodes.get_mut(&disk).unwrap().mount;
                (mount.disk.host, mount.path) = (host(disk), disk.to_string());
                stage.restart_node(disk);
            }
        };
        stand_on(self, |_| "shared".into());
        meanwhile(self);
        stand_on(self, |disk| disk.to_string());
    }

    /// Meanwhile a lender writes one of two copies to its own disk and evicts that alone, as under release 0.5.0. None is made again.
    pub fn leave_copies_short(&mut self, meanwhile: impl FnOnce(&mut Self)) {
        probe::set_broken(&[Guard::AskedCopiesOnNodes, Guard::WholeObjects]);
        self.nodes.values_mut().for_each(|node| node.refuses_copies = true);
        meanwhile(self);
        self.nodes.values_mut().for_each(|node| node.refuses_copies = false);
        probe::set_broken(&[]);
    }

    /// These blocks in runs of `blocks`. A prompt's keys count up from a multiple of 1,000,000.
    pub fn prompt(&mut self, keys: Range<u128>, blocks: usize, block_size: u64) -> Reserve {
        let mut great_depths = Vec::new();
        let run = |run: &[u128]| {
            let (object, depth) = (u128::from(self.fresh()).into(), run[0] % 1_000_000);
            let blocks = Blocks { object, block_size, first: 0, keys: run.iter().map(|&key| key.into()).collect() };
            let link = Link {
                parent: (depth > 0).then(|| (run[0] - 1).into()),
                depth: depth.try_into().unwrap_or(u16::MAX),
                is_last: false,
            };
            great_depths.extend((depth > u16::MAX.into()).then_some((run[0].into(), depth as u32)));
            Wanted::new(&blocks, blocks.shape().footprint(), Some(link))
        };
        let objects = Vec::from_iter(keys).chunks(blocks).map(run).collect();
        Reserve { great_depths, ..Reserve::new(objects, 30_000) }
    }

    pub fn reserve_all(&mut self, reserve: &Reserve) -> Vec<Reserved> {
        let Some(Reply::Reserved(answers)) = self.try_ask(CLIENT, Request::Reserve(reserve.clone())) else { panic!() };
        answers
    }

    pub fn commit_run(&mut self, run: &Wanted, grants: &[Grant]) -> Option<Committed> {
        self.commit(CLIENT, &Reserve::new(vec![run.clone()], 0), grants)
    }

    /// Asks once, and commits what is granted.
    pub fn offer(&mut self, reserve: &Reserve) -> Vec<Reserved> {
        let answers = self.reserve_all(reserve);
        for (run, answer) in reserve.objects.iter().zip(&answers) {
            if let Reserved::Granted(grants) = answer {
                assert_eq!(self.commit_run(run, grants), Some(Committed::Saved));
            }
        }
        answers
    }

    /// How many of these blocks are then kept for an hour.
    pub fn keep(&mut self, keys: Range<u128>) -> u32 {
        let keep = Keep { keys: keys.map(Into::into).collect(), prefix: true, seconds: 3600, least_life_ms: 0 };
        let mut ask = || match self.try_ask(CLIENT, Request::Keep(keep.clone())) {
            Some(Reply::Kept(answers)) => answers,
            other => panic!("{other:?}"),
        };
        // As a client does, it asks again for blocks whose copies had to be made.
        let answers = Some(ask()).filter(|all| all.iter().all(|it| it.0 != Kept::Later)).unwrap_or_else(ask);
        answers.iter().filter(|it| it.0 == Kept::Yes).map(|it| it.1).sum()
    }

    /// The disks from which the key can be read.
    pub fn homes(&mut self, key: u128) -> Vec<NamespaceId> {
        let Found::Hit(stored) = self.find(key) else { return Vec::new() };
        stored.copies.iter().map(|copy| copy.namespace).collect()
    }

    /// Stops or resumes these disks' heartbeats, and waits until the primary has noticed.
    pub fn set_beating(&mut self, disks: &[NamespaceId], is_beating: bool) {
        disks.iter().for_each(|disk| self.nodes.get_mut(disk).unwrap().beating = is_beating);
        self.pass_ms(2000);
    }

    /// Saves so many other objects, of which most must then have been evicted.
    pub fn flood(&mut self, puts: u128) {
        let first = u128::from(self.fresh()) << 64;
        (first..first + puts).for_each(|key| _ = self.put(key));
        assert!(self.hits(first..first + puts) < puts as usize / 2);
    }

    pub fn pinned_bytes(&self) -> u64 {
        self.master.catalog().pinned().bytes
    }
}
