//! A save under way does not evict the blocks that it builds on, and never leaves a put waiting for good.

mod building_on;
mod one_tree;
mod subtrees;

use kvkeep_catalog::Name;
use kvkeep_protocol::{
    ConnectionId, KeyDigest, NamespaceId, Principal, TenantId, admin::AdminRequest, data::Grant, objects::*,
};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::stage::*;

const NODES: u128 = 2;
/// Nine tenths of the disks: the deepest that a chain may go.
const FITS: usize = NODES as usize * BLOCKS as usize * 9 / 10;

/// A client's save of one chain, a step at a time.
struct Saving {
    /// A request for each block alone.
    blocks: Vec<Reserve>,
    waiting: Vec<usize>,
    writing: Vec<(usize, kvkeep_protocol::Few<Grant>)>,
    /// No block before this one may be declined.
    fits: usize,
    /// Unless this is set, and the block before it has been evicted.
    may_be_cut: bool,
    furthest_committed: usize,
}

impl Saving {
    fn new(stage: &mut Stage, head: u128, length: usize) -> Self {
        Self::of(stage, &Vec::from_iter((head..).take(length)))
    }

    fn of(stage: &mut Stage, keys: &[u128]) -> Self {
        let length = keys.len();
        let block = |depth: usize| {
            let mut block = stage.wanted(keys[depth], SMALL);
            let parent = (depth > 0).then(|| keys[depth - 1].into());
            block.objects[0].link = Some(Link { parent, depth: depth as u16, is_last: depth + 1 == length });
            block
        };
        Self {
            blocks: (0..length).map(block).collect(),
            waiting: (0..length).collect(),
            writing: Vec::new(),
            fits: FITS,
            may_be_cut: false,
            furthest_committed: 0,
        }
    }

    fn reserve(&mut self, stage: &mut Stage) {
        self.waiting.sort_unstable();
        let objects = self.waiting.iter().take(1024).map(|&depth| self.blocks[depth].objects[0].clone()).collect();
        let before = self.waiting.iter().take(1024).max().filter(|_| self.blocks[0].pin).map_or(0, |&depth| depth);
        let leading = self.blocks[..before].iter().map(|block| block.objects[0].identity.key).collect();
        let names_gaps = self.waiting[0] < self.furthest_committed;
        let request = Request::Reserve(Reserve { objects, leading, names_gaps, ..self.blocks[0].clone() });
        let Some(Reply::Reserved(answers)) = stage.try_ask(CLIENT, request) else { panic!() };
        let asked = Vec::from_iter(self.waiting.drain(..answers.len()));
        for (depth, answer) in asked.into_iter().zip(answers) {
            match answer {
                Reserved::Granted(grants) => self.writing.push((depth, grants)),
                Reserved::Later => self.waiting.push(depth),
                Reserved::Declined | Reserved::ParentEvicted if self.may_be_cut => {
                    let Wanted { link, .. } = self.blocks[depth].objects[0];
                    let parent = u128::from_be_bytes(link.unwrap().parent.unwrap().0);
                    assert!(!matches!(stage.find(parent), Found::Hit(_)), "declined at {depth}");
                    let asks_again = answer == Reserved::Declined && depth < self.furthest_committed;
                    self.waiting.extend(asks_again.then_some(depth));
                }
                other => assert!(other == Reserved::Declined && depth >= self.fits, "{other:?} at {depth}"),
            }
        }
    }

    fn start_over(&mut self, stage: &mut Stage, depth: usize) {
        self.blocks[depth].objects[0].identity.object = u128::from(stage.fresh()).into();
        self.waiting.push(depth);
    }

    /// Asks for room, then ends some writes in any order. A few of them start over.
    fn step(&mut self, stage: &mut Stage, rng: &mut SmallRng) {
        if !self.waiting.is_empty() {
            self.reserve(stage);
        }
        for _ in 0..rng.random_range(0..=self.writing.len()) {
            let (depth, grants) = self.writing.swap_remove(rng.random_range(0..self.writing.len()));
            let identity = self.blocks[depth].objects[0].identity;
            if rng.random_ratio(1, 30) {
                stage.try_ask(CLIENT, Request::Abort(vec![(identity.key, identity.object)]));
                self.start_over(stage, depth);
            } else {
                match stage.commit(CLIENT, &self.blocks[depth], &grants) {
                    Some(Committed::Gone) if self.may_be_cut => self.start_over(stage, depth),
                    other => assert_eq!(other, Some(Committed::Saved)),
                }
                self.furthest_committed = self.furthest_committed.max(depth);
            }
        }
    }
}

/// Runs these saves together on full disks. No time passes, so none can finish by outwaiting another.
fn save_on_full_disks(seed: u64, chains: &[(u128, usize)]) -> Stage {
    let (mut stage, mut rng) = (Stage::with_nodes(NODES), SmallRng::seed_from_u64(seed));
    (0..rng.random_range(130..200)).for_each(|key| _ = stage.put(key));
    let saves: Vec<_> = chains.iter().map(|&(head, length)| Saving::new(&mut stage, head, length)).collect();
    let fit_together = chains.len() == 1 || chains.iter().map(|it| it.1).sum::<usize>() <= FITS;
    finish(&mut stage, if fit_together { saves } else { rivals(saves) }, seed, &mut rng);
    stage
}

/// Saves that do not fit together.
fn rivals(saves: Vec<Saving>) -> Vec<Saving> {
    saves.into_iter().map(|save| Saving { may_be_cut: true, ..save }).collect()
}

fn finish(stage: &mut Stage, mut saves: Vec<Saving>, seed: u64, rng: &mut SmallRng) {
    for _ in 0..200.max(saves[0].blocks.len() / 2) {
        saves.iter_mut().for_each(|save| save.step(stage, rng));
        saves.retain(|save| !save.waiting.is_empty() || !save.writing.is_empty());
    }
    assert!(saves.is_empty(), "a save still waits with seed {seed}");
}

#[test]
fn a_long_save_keeps_its_head_in_whatever_order_it_commits() {
    let kept = |seed| {
        let mut stage = save_on_full_disks(seed, &[(1000, 3 * FITS)]);
        (seed, (1000..).take_while(|&key| matches!(stage.find(key), Found::Hit(_))).count())
    };
    let cut_short: Vec<_> = (0..200).map(kept).filter(|&(_, kept)| kept < FITS * 3 / 4).collect();
    assert!(cut_short.is_empty(), "{} seeds kept few leading blocks: {cut_short:?}", cut_short.len());
}

#[test]
fn saves_that_do_not_fit_together_all_finish() {
    for seed in 0..30 {
        save_on_full_disks(seed, &[(1000, FITS), (2000, FITS), (3000, FITS)]);
    }
}

#[test]
fn a_chain_that_the_nodes_had_no_time_for_ranks_better_when_it_returns() {
    let mut stage = Stage::with_nodes(NODES);
    // The policy remembers a key by a few of its bits, which small numbers all share.
    let digest = |number: u128| u128::from_be_bytes(KeyDigest::of(tenant(), &number.to_le_bytes()).0);
    (0..2000).for_each(|key| _ = stage.put(digest(key)));
    let chain = |stage: &mut Stage, head: u128, length: u16| {
        let block = |depth: u16| {
            let key = head + u128::from(depth);
            let link =
                Link { parent: (depth > 0).then(|| digest(key - 1).into()), depth, is_last: depth + 1 == length };
            Wanted { link: Some(link), ..stage.wanted(digest(key), 1).objects.remove(0) }
        };
        Vec::from_iter((0..length).map(block))
    };
    let unsaved = chain(&mut stage, 5000, 3);
    stage.try_ask(CLIENT, Request::Unsaved(unsaved));
    let [returning, new] = [5000, 6000].map(|head| {
        let reserve = Reserve { objects: chain(&mut stage, head, 4), ..stage.wanted(head, 1) };
        let Reserved::Granted(grants) = stage.reserve(CLIENT, &reserve) else { panic!() };
        grants[0].priority
    });
    assert!(returning > new, "{returning} against {new}");
}

#[test]
fn only_a_tenant_whose_saves_overrun_full_links_has_its_least_promising_chains_declined() {
    let (mut stage, other) = (Stage::new(0, |_| {}), ConnectionId(5));
    (0..2u128).for_each(|disk| stage.add_disk(disk.into(), 1 << 30, 1 << 16));
    stage.master.connected(other, Principal::Tenant(TenantId::of("other")));
    // So that the policy has ranked such chains, in the middle of all that it is offered.
    (0..1000).for_each(|_| _ = offer_chain(&mut stage, CLIENT, 3));
    let is_declined = |stage: &mut Stage, client| offer_chain(stage, client, 3) == Reserved::Declined;
    let set_load = |stage: &mut Stage, percent| {
        (0..2).for_each(|disk| stage.node(disk).load.receive = used(percent));
        stage.pass_ms(6000);
    };

    set_load(&mut stage, 200);
    assert!(!is_declined(&mut stage, CLIENT), "no save has been given up");
    stage.try_ask(CLIENT, Request::Unsaved(Vec::new()));
    set_load(&mut stage, 200);
    assert!(is_declined(&mut stage, CLIENT) && !is_declined(&mut stage, other));
    // Pinned prefixes and lone keys are always granted.
    let mut pinned = Reserve { pin: true, ..stage.wanted(7, 1) };
    pinned.objects[0].link = Some(Link { parent: None, depth: 0, is_last: true });
    stage.save(CLIENT, &pinned);
    stage.put(8);

    set_load(&mut stage, 30);
    assert!(!is_declined(&mut stage, CLIENT));
    stage.try_ask(CLIENT, Request::Unsaved(Vec::new()));
    set_load(&mut stage, 30);
    assert!(!is_declined(&mut stage, CLIENT), "the nodes have time, so the client is what is slow");
}

#[test]
fn of_chains_that_are_equally_promising_only_the_surplus_is_declined() {
    let mut stage = Stage::new(0, |_| {});
    (0..2u128).for_each(|disk| stage.add_disk(disk.into(), 1 << 30, 1 << 16));
    (0..1000).for_each(|_| _ = offer_chain(&mut stage, CLIENT, 1));
    (0..2).for_each(|disk| stage.node(disk).load.write = used(200));
    stage.pass_ms(6000);
    stage.try_ask(CLIENT, Request::Unsaved(Vec::new()));
    // In each heartbeat, 80 are offered and the drives can take 20.
    let mut history = Vec::new();
    for _ in 0..60 {
        let granted = (0..80).filter(|_| offer_chain(&mut stage, CLIENT, 1) != Reserved::Declined).count() as u64;
        (0..2).for_each(|disk| stage.node(disk).load.write = used((granted * 5).min(200)));
        stage.pass_ms(200);
        history.push(granted);
    }
    assert!(history[30..].iter().all(|granted| (5..=40).contains(granted)), "{history:?}");
}

/// Reserves a new chain, and commits its head if that is granted. Gives the answer for the head.
fn offer_chain(stage: &mut Stage, client: ConnectionId, length: u16) -> Reserved {
    let number = stage.fresh();
    let key = |depth: u16| KeyDigest::of(tenant(), format!("{number}/{depth}").as_bytes());
    let mut reserve = stage.wanted(0, 1);
    let block = |depth: u16| {
        let mut block = stage.wanted(u128::from_be_bytes(key(depth).0), 1).objects[0].clone();
        block.link = Some(Link { parent: depth.checked_sub(1).map(key), depth, is_last: depth + 1 == length });
        block
    };
    reserve.objects = (0..length).map(block).collect();
    let answer = stage.reserve(client, &reserve);
    if let Reserved::Granted(grants) = &answer {
        stage.commit(client, &reserve, grants);
    }
    answer
}

#[test]
fn a_long_chain_on_many_small_disks_keeps_its_middle() {
    for seed in 0..4 {
        let (mut stage, mut rng, length) = (Stage::with_nodes(30), SmallRng::seed_from_u64(seed), 1024);
        // Random keys, or the policy would take the chains for evicted blocks that have returned.
        (0..2200).for_each(|_| _ = stage.put(rng.random()));
        for chain in 0..3 {
            let keys = Vec::from_iter((0..length).map(|_| rng.random()));
            let mut save = Saving::of(&mut stage, &keys);
            while !save.waiting.is_empty() || !save.writing.is_empty() {
                save.step(&mut stage, &mut rng);
                // Prompt writes leave few gaps, so most of the chain is far from any end.
                for (depth, grants) in std::mem::take(&mut save.writing) {
                    stage.commit(CLIENT, &save.blocks[depth], &grants);
                }
            }
            let is_stored =
                |&&key: &&u128| stage.master.catalog().holder(Name { tenant: tenant(), key: key.into() }).is_some();
            assert_eq!(keys.iter().filter(is_stored).count(), length, "seed {seed}, chain {chain}");
        }
    }
}

#[test]
fn a_last_block_is_not_evicted_to_pay_for_its_own_commit() {
    let mut stage = Stage::with_nodes(30);
    let digest = |number: u128| u128::from_be_bytes(KeyDigest::of(tenant(), &number.to_le_bytes()).0);
    (0..2200).for_each(|key| _ = stage.put(digest(key)));
    for head in (10_000..14_000).step_by(100) {
        Saving::new(&mut stage, head, 34).blocks.iter().for_each(|block| _ = stage.save(CLIENT, block));
        let lone = digest(head);
        let last = Name { tenant: tenant(), key: (head + 33).into() };
        assert!(stage.master.catalog().holder(last).is_some(), "{head}");
        stage.put(lone);
        assert!(stage.master.catalog().holder(Name { key: lone.into(), ..last }).is_some(), "{head}");
    }
}

#[test]
fn a_long_save_with_copies_keeps_its_head_in_whatever_order_it_commits() {
    for seed in 0..4 {
        let (mut stage, mut rng, length) = (Stage::with_nodes(16), SmallRng::seed_from_u64(seed), 200);
        (0..1200).for_each(|_| _ = stage.put(rng.random()));
        for chain in 0..4 {
            let keys = Vec::from_iter((0..length).map(|_| rng.random()));
            let mut save = Saving::of(&mut stage, &keys);
            save.blocks.iter_mut().for_each(|block| block.copies = 2);
            while !save.waiting.is_empty() || !save.writing.is_empty() {
                save.step(&mut stage, &mut rng);
            }
            assert_eq!(leading(&stage, &keys), length, "seed {seed}, chain {chain}");
        }
    }
}

fn leading(stage: &Stage, keys: &[u128]) -> usize {
    let catalog = stage.master.catalog();
    keys.iter().take_while(|&&key| catalog.holder(Name { tenant: tenant(), key: key.into() }).is_some()).count()
}

/// Saves a chain of four disks' size, a block at a time. Gives how many blocks were saved, and how many of them lead.
fn save_too_long_a_chain(stage: &mut Stage, own_disk: Option<u128>) -> (usize, usize) {
    let mut rng = SmallRng::seed_from_u64(0);
    let keys = Vec::from_iter((0..4 * BLOCKS).map(|_| rng.random()));
    let mut saved = 0;
    for mut block in Saving::of(stage, &keys).blocks {
        block.own_disk = own_disk.map(Into::into);
        match (0..10).map(|_| stage.reserve(CLIENT, &block)).find(|answer| *answer != Reserved::Later) {
            Some(Reserved::Granted(grants)) => saved += usize::from(stage.commit(CLIENT, &block, &grants).is_some()),
            other => assert_eq!(other, Some(Reserved::Declined)),
        }
    }
    (saved, leading(stage, &keys))
}

#[test]
fn a_chain_that_outgrows_its_writers_own_disk_goes_on_at_the_nodes() {
    let mut stage = Stage::with_nodes(NODES);
    stage.lent.push(9.into());
    stage.add_node(9.into());
    let (saved, leading) = save_too_long_a_chain(&mut stage, Some(9));
    assert!(saved > 2 * BLOCKS as usize && leading == saved, "{leading} of {saved}");
}

#[test]
fn a_chain_counts_on_no_disk_that_it_cannot_use() {
    for scene in ["lent", "dormant", "draining"] {
        let mut stage = Stage::with_nodes(NODES);
        stage.lent.extend((scene == "lent").then_some(NamespaceId::from(9)));
        stage.add_disk(9.into(), 8 * BLOCKS * 4096, 1000);
        stage.node(9).beating = scene != "dormant";
        if scene == "draining" {
            stage.admin(AdminRequest::Drain { namespace: 9.into(), on: true });
        }
        stage.pass_ms(60_000);
        let (saved, leading) = save_too_long_a_chain(&mut stage, None);
        assert!(saved > FITS - 3 && leading == saved, "{leading} of {saved}, beside a disk that is {scene}");
    }
}

#[test]
fn a_block_that_starts_over_is_kept_for_those_that_are_still_being_written() {
    let (mut stage, mut rng) = (Stage::with_nodes(1), SmallRng::seed_from_u64(0));
    let keys = [rng.random(), rng.random()];
    let mut save = Saving::of(&mut stage, &keys);
    save.reserve(&mut stage);
    assert_eq!(save.writing.len(), 2);
    let head = &mut save.blocks[0].objects[0].identity;
    stage.try_ask(CLIENT, Request::Abort(vec![(head.key, head.object)]));
    head.object = u128::from(stage.fresh()).into();
    stage.save(CLIENT, &save.blocks[0]);
    (0..500).for_each(|_| _ = stage.put(rng.random()));
    stage.commit(CLIENT, &save.blocks[1], &save.writing[1].1);
    assert_eq!(leading(&stage, &keys), 2);
}

#[test]
fn a_chain_whose_tail_was_declined_makes_way_at_once() {
    let (mut stage, mut rng) = (Stage::with_nodes(NODES), SmallRng::seed_from_u64(0));
    let [long, later] = [2 * FITS, 4 * FITS].map(|length| Vec::from_iter((0..length).map(|_| rng.random())));
    let mut save = Saving::of(&mut stage, &long);
    save.reserve(&mut stage);
    assert!(save.waiting.is_empty());
    save.writing.iter().for_each(|(depth, grants)| _ = stage.commit(CLIENT, &save.blocks[*depth], grants));
    later.iter().for_each(|&key| _ = stage.put(key));
    let kept = later.iter().filter(|&&key| stage.hits(key..key + 1) == 1).count();
    assert!(kept > FITS / 2, "{kept}");
}

#[test]
fn a_chain_keeps_its_head_where_pins_or_its_copies_leave_less_room_than_there_seems_to_be() {
    // With how many blocks there is room for.
    let scenes =
        [("uneven", 64), ("lender", 64), ("own pins", 200), ("quota pins", 80), ("node pins", 100), ("records", 100)];
    for ((scene, room), seed) in scenes.into_iter().flat_map(|scene| (0..20).map(move |seed| (scene, seed))) {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut stage = match scene {
            "records" => Stage::new(4, |config| config.max_records = 100),
            _ => Stage::with_nodes(if scene == "uneven" { 1 } else { NODES }),
        };
        let (mut copies, mut own_disk, mut pins) = (1, None, 0);
        match scene {
            "uneven" | "lender" => {
                (copies, own_disk) = (2, (scene == "lender").then_some(NamespaceId::from(9)));
                stage.lent.extend(own_disk);
                stage.add_disk(9.into(), 8 * BLOCKS * 4096, 1000);
            }
            "own pins" => {
                (own_disk, pins) = (Some(9.into()), 12);
                stage.lent.push(9.into());
                stage.add_node(9.into());
                stage.add_disk(8.into(), 8 * BLOCKS * 4096, 1000);
            }
            "quota pins" => {
                pins = 20;
                stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(100 * 4096) });
            }
            "node pins" => pins = 28,
            _ => {}
        }
        for key in 0..pins {
            let pinned = Reserve { pin: true, own_disk, ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &pinned);
        }
        let keys = Vec::from_iter((0..200).map(|_| rng.random()));
        let mut save = Saving { fits: room * 4 / 5, ..Saving::of(&mut stage, &keys) };
        save.blocks.iter_mut().for_each(|block| (block.copies, block.own_disk) = (copies, own_disk));
        finish(&mut stage, vec![save], seed, &mut rng);
        let kept = (leading(&stage, &keys), stage.hits(0..pins));
        assert!(kept.0 >= room * 4 / 5 && kept.1 == pins as usize, "{scene}, seed {seed}: {kept:?}");
    }
}

#[test]
fn saves_that_together_pass_the_record_limit_all_finish() {
    let mut loadable = 0;
    for seed in 0..20 {
        let (mut stage, mut rng) = (Stage::new(8, |config| config.max_records = 120), SmallRng::seed_from_u64(seed));
        let chains = [(); 4].map(|()| Vec::from_iter((0..100).map(|_| rng.random())));
        let saves = chains.iter().map(|keys| Saving::of(&mut stage, keys)).collect();
        finish(&mut stage, rivals(saves), seed, &mut rng);
        let objects = stage.master.status().objects as usize;
        // A victim takes all that follows it, so the last may leave much of the room free.
        assert!((60..=127).contains(&objects), "seed {seed}: {objects}");
        assert_eq!(chains.iter().map(|keys| leading(&stage, keys)).sum::<usize>(), objects, "seed {seed}");
        loadable += objects;
    }
    assert!(loadable >= 20 * 100, "{loadable}");
}

#[test]
fn saves_of_mixed_sizes_that_together_pass_a_quota_all_finish() {
    for seed in 0..20 {
        let (mut stage, mut rng) = (Stage::with_nodes(8), SmallRng::seed_from_u64(seed));
        stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(128 * 4096) });
        let mut saves = Vec::from_iter((1..=6).map(|chain| Saving::new(&mut stage, chain * 100, 30)));
        for block in saves.iter_mut().flat_map(|save| &mut save.blocks).map(|block| &mut block.objects[0]) {
            block.footprint = rng.random_range(1..=3) * 4096;
            block.identity.size = block.footprint;
        }
        finish(&mut stage, rivals(saves), seed, &mut rng);
        assert!(stage.hits(100..630) >= 40, "seed {seed}");
    }
}

#[test]
fn frozen_saves_that_hold_every_record_stop_no_put() {
    let (mut stage, mut rng) = (Stage::new(8, |config| config.max_records = 120), SmallRng::seed_from_u64(0));
    for _ in 0..2 {
        let mut frozen = Saving::of(&mut stage, &Vec::from_iter((0..100).map(|_| rng.random())));
        frozen.reserve(&mut stage);
        frozen
            .writing
            .iter()
            .take(62)
            .for_each(|(depth, grants)| _ = stage.commit(CLIENT, &frozen.blocks[*depth], grants));
        let unwritten = frozen.writing.iter().skip(62).map(|&(depth, _)| frozen.blocks[depth].objects[0].identity);
        stage.try_ask(CLIENT, Request::Abort(unwritten.map(|it| (it.key, it.object)).collect()));
    }
    let keys = Vec::from_iter((0..20).map(|_| rng.random()));
    let short = Saving::of(&mut stage, &keys);
    finish(&mut stage, vec![short], 0, &mut rng);
    assert_eq!(leading(&stage, &keys), 20);
    (0..200).for_each(|_| _ = stage.put(rng.random()));
}

#[test]
fn a_long_chain_lifts_no_pins_that_lie_on_few_of_the_nodes() {
    for (seed, first_nodes) in (0..4).flat_map(|seed| [(seed, 1), (seed, 10)]) {
        let (mut stage, mut rng) = (Stage::with_nodes(5 * first_nodes), SmallRng::seed_from_u64(seed));
        let pins = first_nodes * 56;
        for key in 0..pins {
            let avoid = (first_nodes..5 * first_nodes).map(Into::into).collect();
            let pinned = Reserve { pin: true, avoid, ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &pinned);
        }
        let blocks = 5 * first_nodes as usize * BLOCKS as usize;
        for _ in 0..2 {
            let keys = Vec::from_iter((0..blocks).map(|_| rng.random()));
            let save = Saving { fits: blocks * 2 / 3, ..Saving::of(&mut stage, &keys) };
            finish(&mut stage, vec![save], seed, &mut rng);
            assert!(leading(&stage, &keys) >= blocks * 2 / 3, "{} of {blocks}", leading(&stage, &keys));
        }
        (0..2 * blocks).for_each(|_| _ = stage.put(rng.random()));
        assert_eq!(stage.hits(0..pins), pins as usize, "seed {seed}, {first_nodes} nodes at first");
    }
}

#[test]
fn pins_past_their_tenants_share_of_the_records_decline_no_others_chain() {
    let (mut stage, other) = (Stage::new(0, |config| config.max_records = 200), ConnectionId(5));
    stage.add_disk(0.into(), 10_000 * 4096, 1 << 16);
    stage.master.connected(other, Principal::Tenant(TenantId::of("other")));
    stage.admin(AdminRequest::SetQuota { tenant: TenantId::of("other"), bytes: Some(1000 * 4096) });
    for key in 0..180 {
        let pinned = Reserve { pin: true, ..stage.wanted(key, SMALL) };
        stage.save(other, &pinned);
    }
    stage.pass_ms(100);
    let mut rng = SmallRng::seed_from_u64(0);
    let keys = Vec::from_iter((0..100).map(|_| rng.random()));
    let save = Saving::of(&mut stage, &keys);
    finish(&mut stage, vec![save], 0, &mut rng);
    assert_eq!(leading(&stage, &keys), 100);
}

#[test]
fn a_pinned_chain_keeps_its_head_beside_smaller_pins() {
    // With the number of small pins, and of the chain's blocks that are sure to fit.
    for (scene, pins, fits) in [("records", 100, 170), ("disks", 200, 120), ("quota", 200, 120)] {
        let mut stage =
            if scene == "records" { Stage::new(0, |config| config.max_records = 300) } else { Stage::with_nodes(0) };
        stage.add_disk(0.into(), if scene == "disks" { 800 * 4096 } else { 1 << 30 }, 1 << 16);
        stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: (scene == "quota").then_some(800 * 4096) });
        for key in 0..pins * 4 / 5 {
            let pinned = Reserve { pin: true, ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &pinned);
        }
        let mut rng = SmallRng::seed_from_u64(0);
        let keys = Vec::from_iter((0..300).map(|_| rng.random()));
        let mut save = Saving { fits, ..Saving::of(&mut stage, &keys) };
        for block in &mut save.blocks {
            block.pin = true;
            (block.objects[0].identity.size, block.objects[0].footprint) = (4 * SMALL, 4 * 4096);
        }
        finish(&mut stage, vec![save], 0, &mut rng);
        let stored = keys.iter().filter(|&&key| stage.hits(key..key + 1) == 1).count();
        assert!(stored >= fits && leading(&stage, &keys) == stored, "{scene}: {} of {stored}", leading(&stage, &keys));
    }
}

#[test]
fn a_chains_own_pinned_head_counts_once() {
    let (mut stage, mut rng) = (Stage::with_nodes(4), SmallRng::seed_from_u64(0));
    stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(100 * 4096) });
    let keys = Vec::from_iter((0..120).map(|_| rng.random()));
    let mut head = Saving::of(&mut stage, &keys[..20]);
    head.blocks.iter_mut().for_each(|block| block.pin = true);
    finish(&mut stage, vec![head], 0, &mut rng);
    let rest = Saving { waiting: (20..120).collect(), fits: 85, ..Saving::of(&mut stage, &keys) };
    finish(&mut stage, vec![rest], 0, &mut rng);
    assert!(leading(&stage, &keys) >= 85, "{}", leading(&stage, &keys));
}

#[test]
fn a_chain_may_take_just_nine_tenths_of_the_disks_and_is_not_declined_while_there_are_none() {
    let declined = |disks: &[u64], length| {
        let mut stage = Stage::with_nodes(0);
        (0u128..).zip(disks).for_each(|(node, blocks)| stage.add_disk(node.into(), blocks * 4096, 1000));
        let blocks = Saving::new(&mut stage, 0, length).blocks;
        let objects = blocks.iter().map(|block| block.objects[0].clone()).collect();
        let request = Request::Reserve(Reserve { objects, ..blocks[0].clone() });
        let Some(Reply::Reserved(answers)) = stage.try_ask(CLIENT, request) else { panic!() };
        let granted = answers.iter().filter(|answer| matches!(answer, Reserved::Granted(_))).count();
        (granted, answers.iter().position(|answer| *answer == Reserved::Declined))
    };
    assert_eq!(declined(&[100, 150], 225), (225, None));
    assert_eq!(declined(&[100, 150], 226), (225, Some(225)));
    assert_eq!(declined(&[], 226), (0, None));
}
