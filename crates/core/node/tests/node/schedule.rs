//! The scheduler in front of a model link, which peers share equally and each use for their most urgent transfer.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_node::{Decision, Scheduler};
use kvkeep_protocol::{
    Identity, TenantId, Time,
    data::{Begin, DataRequest, Read, TransferId, Write},
    limits::TRANSFER_TICK,
};

use crate::rig::Rig;

const MB: u64 = 1_000_000;
const BLOCKS: u64 = 8;
const STEP: Duration = Duration::from_millis(1);

/// Its tenant, and its number.
type Peer = (u128, u64);

struct Link {
    scheduler: Scheduler<Peer>,
    now: Time,
    /// Bytes a second, for the node and for peers that are slower.
    rate: u64,
    peer_rates: BTreeMap<Peer, u64>,
    /// The bytes left, in each peer's order.
    running: BTreeMap<Peer, BTreeMap<(Time, TransferId), u64>>,
    calls: Vec<Call>,
    /// Peers of tenant 1 from this number on share a link of their own, of this rate.
    shared_link: Option<(u64, u64)>,
    /// Calls go to the drives in turn.
    drives: u64,
    /// Whether a call's blocks go to the drives in turn too.
    is_striped: bool,
    /// It reads nothing, and the scheduler hears so at the next tick.
    stalled_drive: Option<usize>,
    /// The chunks that each peer was last told to read ahead.
    read_ahead: BTreeMap<Peer, u32>,
}

struct Call {
    peer: Peer,
    drive: usize,
    began: Time,
    block: u64,
    /// The leading blocks that have arrived, and a bit for each that has.
    arrived: u64,
    has_arrived: u8,
    refused_at: Option<Time>,
    /// When its latest block arrived.
    ended: Time,
}

impl Call {
    fn is_on_time(&self) -> bool {
        let allowed = Duration::from_millis(100 + BLOCKS * self.block / MB);
        self.arrived == BLOCKS && self.ended - self.began <= allowed
    }
}

fn drive_of(id: TransferId, drives: u64, is_striped: bool) -> usize {
    let (call, block) = (id.0 / BLOCKS, id.0 % BLOCKS);
    ((call + if is_striped { block } else { 0 }) % drives) as usize
}

fn tenant(peer: Peer) -> Option<TenantId> {
    Some(peer.0.into())
}

impl Link {
    fn new(rate: u64) -> Self {
        Self::with_drives(rate, 1)
    }

    fn with_drives(rate: u64, drives: u64) -> Self {
        Self {
            scheduler: Scheduler::new(drives as usize),
            now: Time::default(),
            rate,
            peer_rates: BTreeMap::new(),
            running: BTreeMap::new(),
            calls: Vec::new(),
            shared_link: None,
            drives,
            is_striped: false,
            stalled_drive: None,
            read_ahead: BTreeMap::new(),
        }
    }

    fn load(&mut self, peer: Peer, block: u64, timeout_ms: u32) {
        let identity = Identity { key: 0.into(), object: 0.into(), size: block };
        self.ask(
            peer,
            block,
            timeout_ms,
            DataRequest::Read(Read { namespace: 0.into(), blocks: identity.into(), generation: <_>::default() }),
        );
    }

    fn ask(&mut self, peer: Peer, block: u64, time_left_ms: u32, request: DataRequest) {
        let call = self.calls.len() as u64;
        let drive = (call % self.drives) as usize;
        self.calls.push(Call {
            peer,
            drive,
            began: self.now,
            block,
            arrived: 0,
            has_arrived: 0,
            refused_at: None,
            ended: self.now,
        });
        for index in 0..BLOCKS {
            let (id, request) = (TransferId(call * BLOCKS + index), request.clone());
            let begin =
                Begin { id, call, bytes_ahead: index * block, time_left_ms, may_refer: false, request, range: None };
            self.scheduler.begin(
                self.now,
                tenant(peer),
                &peer,
                drive_of(id, self.drives, self.is_striped),
                &begin,
                block,
            );
        }
    }

    fn step(&mut self) {
        for decision in self.scheduler.take_decisions() {
            match decision {
                Decision::Start(peer, id, due, read_ahead) => {
                    self.read_ahead.insert(peer, read_ahead);
                    self.running.entry(peer).or_default().insert((due, id), self.calls[(id.0 / BLOCKS) as usize].block);
                }
                Decision::Refuse(peer, id) => {
                    self.calls[(id.0 / BLOCKS) as usize].refused_at.get_or_insert(self.now);
                    self.running.entry(peer).or_default().retain(|(_, running), _| *running != id);
                }
            }
        }
        self.now = self.now + STEP;
        self.running.retain(|_, transfers| !transfers.is_empty());
        let (first_sharer, shared_rate) = self.shared_link.unwrap_or((u64::MAX, 0));
        let sharers = self.running.keys().filter(|peer| peer.1 >= first_sharer).count() as u64;
        let own_rate = |peer: &Peer| match peer.1 >= first_sharer {
            true => shared_rate / sharers,
            false => self.peer_rates.get(peer).copied().unwrap_or(u64::MAX),
        };
        // As TCP does, give the slowest what they can take and share the rest equally.
        let mut running: Vec<_> =
            self.running.iter_mut().map(|(peer, transfers)| (own_rate(peer), peer, transfers)).collect();
        let can_move =
            |calls: &[Call], id: TransferId| Some(calls[(id.0 / BLOCKS) as usize].drive) != self.stalled_drive;
        running.retain(|(.., transfers)| transfers.keys().any(|(_, id)| can_move(&self.calls, *id)));
        running.sort_by_key(|(rate, ..)| *rate);
        let mut spare = self.rate;
        for (peers_left, (rate, peer, transfers)) in (1..=running.len() as u64).rev().zip(running) {
            let rate = rate.min(spare / peers_left);
            spare -= rate;
            let bytes = rate / 1000;
            // A lane's drives take turns, each with its most urgent transfer.
            let mut firsts = BTreeMap::new();
            for &(due, id) in transfers.keys().filter(|(_, id)| can_move(&self.calls, *id)) {
                firsts.entry(drive_of(id, self.drives, self.is_striped)).or_insert((due, id));
            }
            let (due, id) = *firsts.values().nth(self.now.0.as_millis() as usize % firsts.len()).unwrap();
            let left = transfers.get_mut(&(due, id)).unwrap();
            *left = left.saturating_sub(bytes);
            if *left == 0 {
                transfers.remove(&(due, id));
                let call = &mut self.calls[(id.0 / BLOCKS) as usize];
                call.has_arrived |= 1 << (id.0 % BLOCKS);
                call.arrived = call.has_arrived.trailing_ones().into();
                call.ended = self.now;
                self.scheduler.end(self.now, peer, drive_of(id, self.drives, self.is_striped), id, true);
            }
        }
        if self.now.0.as_millis().is_multiple_of(TRANSFER_TICK.as_millis()) {
            for drive in 0..self.drives as usize {
                self.scheduler.set_behind(self.now, drive, self.stalled_drive == Some(drive));
            }
            self.scheduler.tick(self.now);
        }
    }

    fn run(&mut self, milliseconds: u64) {
        (0..milliseconds).for_each(|_| self.step());
    }

    /// Offers `times` the link's rate from this many peers of tenant 1, for 30 s. `meanwhile` runs at each millisecond.
    fn flood(&mut self, peers: u64, times: u64, block: u64, mut meanwhile: impl FnMut(&mut Self, u64)) {
        let mut offered = 0;
        for millisecond in 0..30_000 {
            while offered * BLOCKS * block <= times * self.rate * millisecond / 1000 {
                self.load((1, offered % peers), block, 5000);
                offered += 1;
            }
            meanwhile(self, millisecond);
            self.step();
        }
    }

    fn usable_bytes(&self, of: impl Fn(&Call) -> bool) -> u64 {
        self.calls.iter().filter(|call| of(call)).map(|call| call.arrived * call.block).sum()
    }
}

#[test]
fn nine_tenths_of_a_link_carries_whole_prefixes_at_any_overload() {
    for (peers, times, block) in [(1, 1, 2), (1, 10, 2), (16, 3, 8), (256, 1, 2), (256, 10, 2), (256, 10, 8)] {
        let mut link = Link::new(200 * MB);
        link.flood(peers, times, block * MB, |_, _| {});
        let shares = [link.usable_bytes(|_| true), link.usable_bytes(|call| call.arrived == BLOCKS)];
        let [usable, whole] = shares.map(|bytes| bytes * 100 / (30 * link.rate));
        assert!(
            usable >= 90 && whole >= 75,
            "{peers} peers at {times} times, in {block} MB: {usable}%, {whole}% whole"
        );
    }
}

#[test]
fn a_full_link_carries_whole_prefixes_however_many_drives_feed_it() {
    for (drives, times, block) in [(2, 10, 2), (8, 2, 2), (8, 10, 2), (8, 10, 8)] {
        let mut link = Link::with_drives(200 * MB, drives);
        link.flood(251, times, block * MB, |_, _| {});
        let shares = [link.usable_bytes(|_| true), link.usable_bytes(|call| call.arrived == BLOCKS)];
        let [usable, whole] = shares.map(|bytes| bytes * 100 / (30 * link.rate));
        assert!(
            usable >= 90 && whole >= 75,
            "{drives} drives at {times} times, in {block} MB: {usable}%, {whole}% whole"
        );
    }
}

#[test]
fn a_full_link_carries_usable_prefixes_that_are_striped_over_its_drives() {
    for (peers, drives, times, block) in
        [(64, 8, 4, 8), (251, 2, 10, 2), (251, 8, 2, 2), (251, 8, 10, 2), (251, 8, 10, 8)]
    {
        let mut link = Link::with_drives(200 * MB, drives);
        link.is_striped = true;
        link.flood(peers, times, block * MB, |_, _| {});
        let usable = link.usable_bytes(|_| true) * 100 / (30 * link.rate);
        assert!(usable >= 90, "{peers} peers, {drives} drives at {times} times, in {block} MB: {usable}%");
    }
}

#[test]
fn a_stalled_drive_keeps_no_other_drive_from_the_link() {
    let mut link = Link::with_drives(12_000 * MB, 4);
    for millisecond in 0..4000 {
        link.stalled_drive = (millisecond > 1000).then_some(0);
        if millisecond % 2 == 0 {
            link.load((1, millisecond % 251), 2 * MB, 5000);
        }
        link.step();
    }
    link.run(200);
    assert!(link.calls.iter().filter(|call| call.drive != 0).all(Call::is_on_time));
}

#[test]
fn most_of_what_cannot_finish_is_refused_at_once() {
    let mut link = Link::new(200 * MB);
    link.flood(64, 10, 2 * MB, |_, _| {});
    let waits: Vec<_> = link.calls.iter().filter_map(|call| Some(call.refused_at? - call.began)).collect();
    assert!(waits.iter().filter(|wait| **wait <= STEP).count() > waits.len() * 9 / 10);
}

#[test]
fn a_quiet_tenant_gets_every_block_beside_a_flood() {
    let mut link = Link::new(200 * MB);
    link.flood(256, 10, 2 * MB, |link, millisecond| {
        if millisecond % 2000 == 500 {
            link.load((2, 0), 2 * MB, 2000);
        }
    });
    assert!(link.calls.iter().filter(|call| call.peer.0 == 2).all(|call| call.arrived == BLOCKS));
}

#[test]
fn a_lone_call_that_needs_most_of_its_time_is_served_whole() {
    let mut link = Link::new(60 * MB);
    link.load((1, 0), 32 * MB, 5000);
    link.run(5000);
    assert_eq!(link.calls[0].arrived, BLOCKS);
}

#[test]
fn a_short_prefix_passes_the_tail_of_a_long_one() {
    for short in [(1, 0), (1, 1)] {
        let mut link = Link::new(1000 * MB);
        link.load((1, 0), 64 * MB, 60_000);
        link.run(5);
        link.load(short, MB / 8, 60_000);
        link.run(150);
        assert!(link.calls[0].arrived < BLOCKS / 2 && link.calls[1].arrived == BLOCKS);
    }
}

#[test]
fn slow_peers_together_fill_a_fast_link() {
    let mut link = Link::new(4000 * MB);
    link.peer_rates.extend((0..32).map(|peer| ((1, peer), 125 * MB)));
    link.flood(32, 1, 2 * MB, |_, _| {});
    assert!(link.usable_bytes(|_| true) > 30 * link.rate * 9 / 10);
}

#[test]
fn healthy_peers_are_on_time_however_many_are_slow() {
    for (slow, is_shared) in [(16, true), (16, false), (1000, true), (1000, false)] {
        let mut link = Link::new(4000 * MB);
        link.shared_link = is_shared.then_some((100, 50 * MB));
        link.peer_rates.extend((100..100 + slow).map(|peer| ((1, peer), 2 * MB)));
        (0..8).for_each(|peer| link.load((1, peer), 2 * MB, 5000));
        link.run(1000);
        for millisecond in 0..15_000 {
            // Each slow peer asks for eight times what it could take alone.
            (100..100 + slow)
                .filter(|peer| peer % 1000 == millisecond % 1000)
                .for_each(|peer| link.load((1, peer), 2 * MB, 5000));
            if millisecond % 20 == 0 {
                link.load((1, millisecond / 20 % 8), 2 * MB, 5000);
            }
            link.step();
        }
        link.run(200);
        let is_on_time = |call: &Call| call.arrived == BLOCKS && call.ended - call.began <= Duration::from_millis(116);
        assert!(link.calls.iter().filter(|call| call.peer.1 < 8).all(is_on_time), "beside {slow}, shared: {is_shared}");
    }
}

#[test]
fn healthy_peers_that_pause_beside_a_slow_crowd_are_soon_on_time_again() {
    let mut link = Link::new(4000 * MB);
    link.shared_link = Some((100, 50 * MB));
    (0..8).for_each(|peer| link.load((1, peer), 2 * MB, 5000));
    link.run(1000);
    for millisecond in 0..8000 {
        link.load((1, 100 + millisecond % 1000), 2 * MB, 5000);
        if millisecond == 0 {
            link.peer_rates.extend((0..8).map(|peer| ((1, peer), 0)));
        } else if millisecond == 900 {
            link.peer_rates.clear();
        }
        if millisecond % 20 == 0 {
            link.load((1, millisecond / 20 % 8), 2 * MB, 5000);
        }
        link.step();
    }
    link.run(200);
    let mut later = link.calls.iter().filter(|call| call.peer.1 < 8 && call.began.0 >= Duration::from_millis(2400));
    assert!(later.all(|call| call.arrived == BLOCKS && call.ended - call.began <= Duration::from_millis(116)));
}

#[test]
fn healthy_peers_that_all_pause_for_seconds_are_not_lost_in_a_slow_crowd() {
    let mut link = Link::new(4000 * MB);
    link.shared_link = Some((100, 50 * MB));
    (0..8).for_each(|peer| link.load((1, peer), 2 * MB, 5000));
    link.run(1000);
    for millisecond in 0..10_000 {
        link.load((1, 100 + millisecond % 1000), 2 * MB, 5000);
        if millisecond == 0 {
            link.peer_rates.extend((0..8).map(|peer| ((1, peer), 12 * MB)));
        } else if millisecond == 4000 {
            link.peer_rates.clear();
        }
        if millisecond % 250 == 0 {
            link.load((1, millisecond / 250 % 8), 2 * MB, 5000);
        }
        link.step();
    }
    link.run(200);
    let mut later = link.calls.iter().filter(|call| call.peer.1 < 8 && call.began.0 >= Duration::from_millis(6000));
    assert!(later.all(Call::is_on_time));
}

#[test]
fn peers_with_slow_links_of_their_own_do_not_wait_for_each_other() {
    let mut link = Link::new(2000 * MB);
    link.peer_rates.extend((0..100).map(|peer| ((1, peer), 20 * MB)));
    link.flood(100, 1, 2 * MB, |_, _| {});
    let percent = link.usable_bytes(|_| true) * 100 / (30 * link.rate);
    assert!(percent >= 85, "{percent}%");
}

#[test]
fn frozen_peers_hold_up_their_own_tenant_only_briefly() {
    let mut link = Link::new(1000 * MB);
    for peer in (0..8).map(|peer| (1, peer)) {
        link.peer_rates.insert(peer, 0);
        link.load(peer, 32 * MB, 60_000);
    }
    link.load((1, 8), 2 * MB, 60_000);
    link.run(200);
    assert_eq!(link.calls[8].arrived, BLOCKS);
    link.run(60_000);
    assert_eq!(link.scheduler.transfers(), 0);
}

/// B1805.
#[test]
fn hundreds_of_silent_peers_cost_another_of_their_tenant_no_load_and_are_served_once_they_speak() {
    for is_told in [false, true] {
        let (mut link, frozen) = (Link::new(1000 * MB), Vec::from_iter((1..=480).map(|peer| (1, peer))));
        for &peer in &frozen {
            link.peer_rates.insert(peer, 0);
            link.load(peer, 2 * MB, 60_000);
        }
        link.run(200);
        for peer in frozen.iter().filter(|peer| is_told && !link.running.contains_key(peer)) {
            link.scheduler.set_silent(link.now, peer, true);
        }
        link.load((1, 0), MB, 2000);
        link.run(200);
        assert_eq!(link.calls[480].arrived == BLOCKS, is_told);
        link.peer_rates.clear();
        frozen.iter().for_each(|peer| link.scheduler.set_silent(link.now, peer, false));
        link.run(10_000);
        assert!(link.calls[..480].iter().all(|call| call.arrived == BLOCKS));
    }
}

#[test]
fn little_is_read_ahead_for_slow_peers_that_start_as_others_lose_their_turns() {
    let mut link = Link::new(1000 * MB);
    for peer in (0..200).map(|peer| (1, peer)) {
        link.peer_rates.insert(peer, 0);
        link.load(peer, 2 * MB, 60_000);
    }
    link.run(20_000);
    assert_eq!(link.read_ahead.len(), 200);
    assert!(link.read_ahead.values().sum::<u32>() <= 3 * 200);
}

#[test]
fn the_writes_likeliest_to_be_read_go_first() {
    let (mut link, write) = (Link::new(100 * MB), Rig::open(1 << 20).grant(0, 1));
    for call in 0..200 {
        let mut write: Write = write.clone();
        write.grant.priority = (call % 10 == 9).into();
        link.ask((1, call), 2 * MB, 5000, DataRequest::Write(write));
        link.run(40);
    }
    link.run(5000);
    assert!(link.calls.iter().skip(9).step_by(10).all(|call| call.arrived == BLOCKS));
    assert!(link.calls.iter().filter(|call| call.arrived == 0).count() > 50);
}

#[test]
fn a_load_that_has_waited_out_a_pause_of_its_drive_is_not_cut_short() {
    let mut link = Link::new(1000 * MB);
    link.load((1, 0), 2 * MB, 5000);
    link.stalled_drive = Some(0);
    for _ in 0..22 {
        link.run(100);
        link.scheduler.paused(link.now, 0);
    }
    link.stalled_drive = None;
    link.run(1000);
    assert_eq!(link.calls[0].arrived, BLOCKS);
}

#[test]
fn after_large_blocks_a_load_is_refused_only_if_the_wait_is_really_too_long() {
    // Each second, the link carries 100 MB. The small blocks are all behind the large ones.
    for (small_loads, is_refused) in [(10, false), (70, true)] {
        let mut link = Link::new(100 * MB);
        link.load((1, 0), 40 * MB, 60_000);
        link.run(400);
        (0..small_loads).for_each(|_| link.load((1, 0), 2 * MB, 60_000));
        while link.calls[0].arrived < BLOCKS {
            link.step();
        }
        link.run(10);
        link.load((1, 0), 2 * MB, 5000);
        link.run(5000);
        let last = link.calls.last().unwrap();
        assert_eq!((last.refused_at.is_some(), last.arrived == BLOCKS), (is_refused, !is_refused), "{small_loads}");
    }
}

/// Each of 64 tenants loads again once its last load has run out of time, for 30 s.
fn flood_from_many_tenants(link: &mut Link, block: u64, mut meanwhile: impl FnMut(&mut Link, u64)) {
    for millisecond in 0..30_000 {
        if millisecond % 16 == 0 {
            link.load((u128::from(100 + millisecond / 16 % 64), 0), block, 1000);
        }
        meanwhile(link, millisecond);
        link.step();
    }
}

#[test]
fn many_tenants_share_nine_tenths_of_a_link_evenly() {
    for block in [2, 8] {
        let mut link = Link::new(200 * MB);
        flood_from_many_tenants(&mut link, block * MB, |_, _| {});
        let usable = Vec::from_iter((100..164).map(|tenant| link.usable_bytes(|call| call.peer.0 == tenant)));
        let (total, least) = (usable.iter().sum::<u64>(), usable.iter().min().unwrap());
        assert!(total >= 27 * link.rate && least * 64 >= total * 3 / 4, "in {block} MB: {usable:?}");
    }
}

#[test]
fn a_light_tenant_waits_for_no_heavy_one() {
    let light = |link: &mut Link, millisecond| {
        if millisecond >= 10_000 && millisecond % 5000 == 500 {
            link.load((2, 0), MB, 2000);
        }
    };
    let [mut beside_one, mut beside_many] = [(); 2].map(|()| Link::new(200 * MB));
    beside_one.flood(256, 10, 8 * MB, light);
    flood_from_many_tenants(&mut beside_many, 8 * MB, light);
    for call in beside_one.calls.iter().chain(&beside_many.calls).filter(|call| call.peer.0 == 2) {
        // That is an eighth of the link.
        let took = call.ended - call.began;
        assert!(call.arrived == BLOCKS && took <= Duration::from_millis(330), "{} in {took:?}", call.arrived);
    }
}

#[test]
fn a_tenant_with_many_peers_gets_no_more_than_one_with_few() {
    let mut link = Link::new(200 * MB);
    link.flood(256, 10, 2 * MB, |link, millisecond| {
        if millisecond % 80 == 0 {
            link.load((2, millisecond / 80 % 4), 2 * MB, 5000);
        }
    });
    assert!(link.usable_bytes(|call| call.peer.0 == 2) >= 12 * link.rate);
}
