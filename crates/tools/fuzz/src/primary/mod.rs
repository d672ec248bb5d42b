//! A primary under any sequence of well-formed requests, from clients, lenders and nodes that are honest and that lie.
//!
//! The input is a script, of which each eight bytes choose a step and seed its details. Whatever it says, the primary
//! must not panic, grant a range twice, or let anyone affect what is not theirs. It must also work again afterwards.

mod disk;
mod host;
mod judge;
mod steps;
mod world;

use std::time::Duration;

use kvkeep_master::Config;
use kvkeep_protocol::{
    Identity, Principal, RequestId, TenantId,
    admin::{AdminRequest, Choice, MAKE_A_NEW_CLUSTER, NamespaceState},
    control::ToMaster,
    footprint,
    limits::MAX_RESERVATION,
    mount::Health,
    objects::{Request, Reserve, Wanted},
};
use rand::{Rng, SeedableRng, rngs::SmallRng};

pub use self::judge::Counts;
use self::{
    disk::Disk,
    host::Stuck,
    judge::Judge,
    steps::{ODD_STEPS, STEPS},
    world::World,
};
use crate::{Draw, Target};

const TENANTS: [TenantId; 3] = [tenant(0), tenant(1), LIAR];
const LIAR: TenantId = tenant(2);
/// The honest clients come first.
const CLIENTS: [TenantId; 5] = [TENANTS[0], TENANTS[0], TENANTS[1], LIAR, LIAR];
const HONEST_CLIENTS: usize = 3;

/// The disks, in order: those that may be large, two small ones, and then these.
const LARGE_DISKS: usize = 2;
const LENT_DISK: usize = 4;
const LYING_LENDER: usize = 5;
const LYING_NODE: usize = 6;

const LEASE: Duration = Duration::from_millis(1200);
const RETENTION: Duration = Duration::from_secs(4);
const STEP_BYTES: usize = 8;

const fn tenant(number: u128) -> TenantId {
    TenantId(number.to_be_bytes())
}

pub const PRIMARY: Target = Target {
    name: "primary",
    seeds: || (0..16).map(script).collect(),
    run: |script| play(script).contains_key("an honest save"),
};

/// A random script of 4 KiB.
pub fn script(seed: u64) -> Vec<u8> {
    SmallRng::seed_from_u64(seed).random_iter().take(4096).collect()
}

/// Panics if the primary does wrong. With `KVKEEP_FUZZ_TRACE` set, it prints each message and log entry.
pub fn play(script: &[u8]) -> Counts {
    let draw = |bytes| Draw(SmallRng::seed_from_u64(u64::from_le_bytes(bytes)));
    let Some((&first, steps)) = script.as_chunks::<STEP_BYTES>().0.split_first() else { return Counts::new() };
    let mut world = begin(&mut draw(first), false);
    for &step in steps {
        STEPS[usize::from(step[0]) % STEPS.len()](&mut world, &mut draw(step));
        if first[0] % 4 == 0 && step[2] % 16 == 0 {
            ODD_STEPS[usize::from(step[3]) % ODD_STEPS.len()](&mut world, &mut draw(step));
        }
        // Some steps share a batch with the next, and some see the next come before their entries have committed.
        match step[1] % 4 {
            0 => {}
            1 => _ = world.turn(),
            _ => world.settle(),
        }
    }
    check_recovery(&mut world);
    world.judge.counts
}

/// One tenant pins a chain of this length, between its odd saves. Panics if the primary does wrong.
pub fn play_long_chain(seed: u64, length: usize) -> Counts {
    let draw = &mut Draw(SmallRng::seed_from_u64(seed));
    let mut world = begin(draw, true);
    ODD_STEPS.iter().for_each(|step| step(&mut world, draw));
    steps::pin_chain(&mut world, draw, length);
    ODD_STEPS.iter().for_each(|step| step(&mut world, draw));
    world.settle();
    assert!(world.judge.catalog.pinned().records >= length as u64, "the chain was not pinned");
    world.restart_master();
    check_recovery(&mut world);
    world.judge.counts
}

/// A large world has room, and its reports come in long pages.
fn begin(draw: &mut Draw, is_large: bool) -> World {
    let has_room = draw.0.random() || is_large;
    let mut config = Config::new(kvkeep_consensus::Config::new("master:1".into(), vec!["master:1".into()]));
    config.lease = LEASE;
    config.retention = RETENTION;
    config.report_page = draw.of(&[if is_large { 1000 } else { 2 }, 1000]);
    config.least_policy_turn = draw.of(&[0, 64]);
    config.consensus.snapshot_after_bytes = draw.of(&[5000, 1 << 20]);
    if !has_room {
        config.max_records = draw.of(&[40, config.max_records, config.max_records]);
    }
    let disk = |number: usize| {
        let principal = match number {
            LENT_DISK => Principal::Tenant(TENANTS[0]),
            LYING_LENDER => Principal::Tenant(LIAR),
            _ => Principal::Node,
        };
        let small = draw.of(&[64 << 10, 8 << 20, 200 << 20]);
        let bytes = if has_room && number < LARGE_DISKS { 8 << 40 } else { small };
        let max_extents = if has_room { 1 << 20 } else { draw.of(&[8, 1 << 20]) };
        let mut disk = Disk::new(number as u128, principal, bytes, max_extents);
        if number == LARGE_DISKS {
            // One host has two disks.
            disk.mount.disk.host = "node-0".into();
        }
        disk
    };
    let disks = (0..=LYING_NODE).map(disk).collect();
    let mut judge = Judge::new(has_room);
    judge.tampered.insert((LYING_NODE as u128).into());
    World::new(config, judge, &CLIENTS, disks)
}

/// Once the liars have left, nothing that they did may keep the others from working.
fn check_recovery(world: &mut World) {
    world.host.stuck = Stuck::default();
    world.pass(Duration::from_millis(200));
    assert!(world.judge.commits_due.is_empty(), "{:?} lost their reservations", world.judge.commits_due);
    let may_await_witnesses = world.judge.may_await_witnesses();

    (HONEST_CLIENTS..CLIENTS.len()).for_each(|client| world.reconnect_client(client));
    [LYING_LENDER, LYING_NODE].into_iter().for_each(|disk| world.stop_disk(disk));
    world.leap(MAX_RESERVATION);
    world.pass(2 * LEASE);
    let status = world.host.master.status();
    assert!(status.namespaces.iter().all(|disk| disk.writing == 0), "a grant never ended: {status:?}");

    // Each disk reports again, which shows any copy that it was wrongly told to release.
    for disk in 0..LYING_LENDER {
        world.disks[disk].health = Some(Health::Good);
        world.start_disk(disk);
        let request = AdminRequest::Drain { namespace: world.disks[disk].id, on: false };
        world.send(world.operator, ToMaster::Admin(RequestId(0), request));
    }
    let request = AdminRequest::SetQuota { tenant: TENANTS[1], bytes: None };
    world.send(world.operator, ToMaster::Admin(RequestId(0), request));
    world.pass(LEASE);
    // A node's word that history was lost stops the cluster until an operator comes.
    if world.judge.catalog.doubts().is_lost_for(TENANTS[1]) {
        assert!(world.judge.tampered.len() > 1 || !world.judge.has_room, "a tenant stopped the cluster");
        return;
    }
    if may_await_witnesses && has_lost_its_witnesses(world) {
        return;
    }
    let status = world.host.master.status();
    let nodes = world.disks[..LENT_DISK].iter().map(|disk| disk.id).filter(|id| !world.judge.tampered.contains(id));
    let mut nodes =
        nodes.filter_map(|id| status.namespaces.iter().find(|disk| disk.id == id && disk.owner.is_none())).peekable();
    if nodes.peek().is_some() {
        assert!(nodes.all(|disk| disk.state == NamespaceState::Open), "a disk stays shut: {status:?}");
        check_a_put_is_saved(world);
    }
    if world.judge.has_room {
        check_a_drain_ends(world);
    }
}

/// After a restart no put is granted without half of the witnesses. If too many were liars that have left, or were forgotten,
/// the status must send the operator to a new cluster.
fn has_lost_its_witnesses(world: &mut World) -> bool {
    // The lying node may have taken a lent disk's id, and then the lender is no witness.
    let is_running = |disk| world.disks[..LENT_DISK].iter().any(|it| it.id == disk && it.link.is_some());
    if !world.judge.may_await_witnesses() || world.judge.short_panels(is_running).next().is_none() {
        return false;
    }
    let problems = world.host.master.status().problems;
    assert!(
        problems.iter().any(|it| it.message.contains(MAKE_A_NEW_CLUSTER)),
        "the status gives no way on: {problems:?}"
    );
    true
}

/// Hidden objects are not moved, so an operator must answer a roll call that only the liar could end.
fn forget_the_liar_if_a_roll_call_waits_for_it(world: &mut World) {
    let liar = world.disks[LYING_NODE].id;
    let waits = |world: &World| {
        world.judge.catalog.doubts().calls.iter().any(|call| call.names(liar) && !call.is_heard(|disk| disk != liar))
    };
    // A roll call listens for a lease before it asks for an operator.
    if waits(world) {
        world.pass(2 * LEASE);
    }
    if waits(world) {
        let problems = world.host.master.status().problems;
        let is_advised = problems.iter().any(|it| it.message.contains("--drop-hidden"));
        assert!(is_advised, "a roll call waits, and the status gives no way on: {problems:?}");
        world.send(world.operator, ToMaster::Admin(RequestId(0), AdminRequest::ForgetAnd(liar, Choice::DropHidden)));
        world.pass(LEASE);
    }
}

fn check_a_drain_ends(world: &mut World) {
    forget_the_liar_if_a_roll_call_waits_for_it(world);
    let namespace = world.disks[LENT_DISK - 1].id;
    world.send(world.operator, ToMaster::Admin(RequestId(0), AdminRequest::Drain { namespace, on: true }));
    // An expired object is not moved. It waits for the next sweep.
    let is_empty = |world: &World| {
        world.host.master.status().namespaces.iter().all(|disk| disk.id != namespace || disk.is_empty())
    };
    for _ in 0..15 {
        if is_empty(world) {
            return;
        }
        world.pass(Duration::from_secs(1));
    }
    panic!("a drain never ends: {:?}", world.host.master.status());
}

fn check_a_put_is_saved(world: &mut World) {
    let identity = Identity { key: u128::MAX.into(), object: u128::MAX.into(), size: 100 };
    let objects = vec![Wanted::lone(identity, footprint(identity.size), None)];
    let reserve = Reserve::new(objects, 1000);
    let client = HONEST_CLIENTS - 1;
    world.granted.clear();
    for _ in 0..10 {
        world.request(client, Request::Reserve(reserve.clone()));
        world.pass(Duration::from_millis(10));
        if let Some(put) = world.granted.pop() {
            world.judge.commits_due.insert(identity.object);
            let written = world.write(&put);
            world.request(client, Request::Commit(vec![written]));
            world.pass(Duration::from_millis(10));
            return assert!(world.judge.commits_due.is_empty(), "an honest put was not saved");
        }
    }
    panic!("an honest put gets no room: {:?}", world.host.master.status());
}
