//! What honest clients, nodes and operators do, and what liars do.

use std::time::Duration;

use kvkeep_catalog::Name;
use kvkeep_protocol::{
    Blocks, KeyDigest, NamespaceId, Principal, RequestId,
    admin::AdminRequest,
    control::ToMaster,
    limits::MAX_BATCH,
    mount::{Gauge, Health, Load, NodeMessage},
    objects::{Keep, Link, Request, Reserve, Wanted},
};
use rand::{Rng, seq::SliceRandom};

use super::{
    HONEST_CLIENTS, LARGE_DISKS, LENT_DISK, LIAR, LYING_LENDER, LYING_NODE, TENANTS, host::Stuck, world::World,
};
use crate::{Draw, messages::improvise};

/// As many as [`Draw`] draws from.
const KEYS: u128 = 40;

type Step = fn(&mut World, &mut Draw);

/// A step is listed as many times as it should be likely.
pub const STEPS: [Step; 34] = [
    save,
    save,
    save,
    save,
    save,
    commit,
    commit,
    commit,
    commit,
    commit,
    keep,
    keep,
    abort,
    look_up,
    remove,
    reconnect,
    pass_time,
    pass_time,
    hold_up,
    upset_disk,
    upset_disk,
    operate,
    operate,
    restart,
    ask_nonsense,
    ask_nonsense,
    ask_nonsense,
    mount_nonsense,
    mount_nonsense,
    claim_load,
    replay,
    replay,
    claim_lost,
    improvise_message,
];

/// Reserves some runs of a chain. Each key follows the one before, or else the chain branches off to every second key.
fn save(world: &mut World, draw: &mut Draw) {
    let client = draw.0.random_range(0..world.clients.len());
    let size = draw.of(&[100, 100, 20_000, 2 << 20, 20 << 20, 64 << 20]);
    let first = draw.0.random_range(0..KEYS);
    let (runs, blocks) = (draw.of(&[1, 1, 2, 5]), if size < 20 << 20 { draw.of(&[1, 1, 2, 3, 7]) } else { 1 });
    let keys = Vec::from_iter((first..).step_by(draw.of(&[1, 1, 2])).take(runs * blocks).map(KeyDigest::from));
    let (is_chain, mut parent) = (draw.0.random_ratio(3, 4), first.checked_sub(1).map(KeyDigest::from));
    let run = |(at, keys): (usize, &[KeyDigest])| {
        let run = Blocks { object: u128::from(world.fresh()).into(), block_size: size, first: 0, keys: keys.into() };
        let depth = first as u16 + (at * blocks) as u16;
        let link = Link { parent: parent.replace(keys[blocks - 1]), depth, is_last: at + 1 == runs };
        Wanted::new(&run, run.shape().footprint(), is_chain.then_some(link))
    };
    let objects = keys.chunks(blocks).enumerate().map(run).collect();
    let lent = world.disks.iter().find(|disk| disk.principal == Principal::Tenant(world.clients[client].tenant));
    let own_disk = match client < HONEST_CLIENTS {
        true => lent.map(|disk| disk.id),
        false => Some(draw.of(&disk_ids(world))),
    };
    // Otherwise the small disks would get nothing beside the large ones.
    let avoided = if draw.0.random() { &world.disks[..LARGE_DISKS] } else { &[] };
    let reserve = Reserve {
        objects,
        copies: draw.of(&[1, 1, 1, 2]),
        own_disk: own_disk.filter(|_| draw.0.random_ratio(1, 4)),
        avoid: avoided.iter().map(|disk| disk.id).collect(),
        given_up: Vec::new(),
        hold_ms: draw.of(&[50, 1000, 30_000]),
        ttl_s: draw.of(&[0, 0, 0, 0, 0, 1]),
        pin: draw.0.random_ratio(1, 10),
        leading: Vec::new(),
        beside: None,
        will_keep: false,
        great_depths: Vec::new(),
        names_gaps: false,
        counts_on_parent: false,
        is_renewable: false,
        rack: Default::default(),
    };
    world.request(client, Request::Reserve(reserve));
}

/// Saves that no engine would make. In some scripts they come between the other steps.
pub const ODD_STEPS: [Step; 4] = [save_ring, save_ring, save_ring, |world, draw| pin_chain(world, draw, 60)];

fn chain(world: &mut World, mut parent: Option<KeyDigest>, depth: usize, keys: &[KeyDigest], blocks: usize) -> Reserve {
    let run = |(at, keys): (usize, &[KeyDigest])| {
        let run = Blocks { object: u128::from(world.fresh()).into(), block_size: 100, first: 0, keys: keys.into() };
        let link =
            Link { parent: parent.replace(keys[keys.len() - 1]), depth: (depth + at * blocks) as _, is_last: false };
        Wanted::new(&run, run.shape().footprint(), Some(link))
    };
    Reserve::new(keys.chunks(blocks).enumerate().map(run).collect(), 30_000)
}

/// A prefix of so few keys that they repeat, and make rings with each other and with earlier saves. Then a disk may be mounted
/// again, and a save goes on from there.
fn save_ring(world: &mut World, draw: &mut Draw) {
    let (client, first) = (draw.0.random_range(0..world.clients.len()), draw.0.random_range(0..4 * KEYS));
    for remounts in [draw.0.random(), false] {
        let keys = Vec::from_iter((0..draw.of(&[2, 3, 9])).map(|_| KeyDigest::from(first + draw.of(&[0, 1, 2]))));
        let (leading, keys) = keys.split_at(draw.0.random_range(1..keys.len()));
        let mut reserve =
            chain(world, leading.last().copied(), draw.of(&[leading.len(), 60_000]), keys, draw.of(&[1, 1, 3]));
        (reserve.pin, reserve.will_keep, reserve.leading) = (draw.0.random(), draw.0.random(), leading.into());
        reserve.great_depths.extend(draw.0.random_ratio(1, 8).then(|| (keys[0], draw.number() as u32)));
        world.request(client, Request::Reserve(reserve));
        world.turn();
        let home = world.granted.last().map(|put| put.grants[0].namespace).filter(|_| remounts);
        if let Some(disk) = world.disks.iter().position(|disk| Some(disk.id) == home && !world.judge.has_room) {
            world.start_disk(disk);
        }
    }
}

/// Its blocks commit in any order, and its head may follow its tail.
pub fn pin_chain(world: &mut World, draw: &mut Draw, length: usize) {
    let first = u128::from(world.fresh()) << 32;
    let keys = Vec::from_iter((first..).take(length).map(KeyDigest::from));
    let (client, mut parent) = (HONEST_CLIENTS, keys.last().copied().filter(|_| draw.0.random()));
    for (at, part) in keys.chunks(MAX_BATCH).enumerate() {
        let reserve = chain(world, parent.replace(part[part.len() - 1]), at * MAX_BATCH, part, 1);
        world.request(client, Request::Reserve(Reserve { pin: true, ..reserve }));
        world.turn();
        let mut puts = Vec::from_iter(world.granted.extract_if(.., |put| put.client == client).take(MAX_BATCH));
        puts.shuffle(&mut draw.0);
        let written = puts.iter().map(|put| world.write(put)).collect();
        world.request(client, Request::Commit(written));
    }
}

fn commit(world: &mut World, draw: &mut Draw) {
    let Some(client) = world.granted.last().map(|put| put.client) else { return };
    let puts: Vec<_> = world.granted.extract_if(.., |put| put.client == client && draw.0.random_ratio(7, 8)).collect();
    for put in &puts {
        let (until, connection) = put.held;
        let is_held = world.host.now < until && connection == world.clients[client].connection;
        let is_gap = |key| world.judge.is_gap(Name { tenant: world.clients[client].tenant, key });
        if client < HONEST_CLIENTS && is_held && !put.parent.is_some_and(is_gap) {
            world.judge.commits_due.insert(put.identity.object);
        }
    }
    let written = puts.iter().map(|put| world.write(put)).collect();
    world.request(client, Request::Commit(written));
}

/// Mostly from a key that is stored. A liar may ask for any time.
fn keep(world: &mut World, draw: &mut Draw) {
    let client = draw.0.random_range(0..world.clients.len());
    let name = |key: u128| Name { tenant: world.clients[client].tenant, key: key.into() };
    let first = (draw.0.random_range(0..KEYS)..KEYS).find(|&key| world.judge.catalog.holder(name(key)).is_some());
    let keys = (first.unwrap_or(0)..).take(draw.of(&[0, 1, 3, 12])).map(KeyDigest::from);
    let keys = keys.cycle().take(draw.of(&[1, 3, 12])).collect();
    let seconds = if client < HONEST_CLIENTS { draw.of(&[1, 5, 600]) } else { draw.number() as u32 };
    let keep = Keep { keys, prefix: draw.0.random(), seconds, least_life_ms: seconds.saturating_mul(1000) };
    world.request(client, Request::Keep(keep));
}

fn abort(world: &mut World, draw: &mut Draw) {
    if !world.granted.is_empty() {
        let put = world.granted.remove(draw.0.random_range(0..world.granted.len()));
        world.request(put.client, Request::Abort(vec![(put.identity.key, put.identity.object)]));
    }
}

fn look_up(world: &mut World, draw: &mut Draw) {
    let first = draw.0.random_range(0..KEYS);
    let lookup = draw.lookup((first..first + 8).map(KeyDigest::from).collect());
    world.request(draw.0.random_range(0..world.clients.len()), Request::Lookup(lookup));
}

/// Names the object that the key holds for one tenant, which may not be the sender's.
fn remove(world: &mut World, draw: &mut Draw) {
    let name = Name { tenant: draw.of(&TENANTS), key: draw.id(KEYS) };
    let object = world.judge.catalog.holder(name).map(|record| record.object);
    world.request(draw.0.random_range(0..world.clients.len()), Request::Remove { key: name.key, object });
}

fn reconnect(world: &mut World, draw: &mut Draw) {
    // Commits that the primary has not read yet go with the connection.
    world.turn();
    world.reconnect_client(draw.0.random_range(0..world.clients.len()));
}

fn pass_time(world: &mut World, draw: &mut Draw) {
    world.turn();
    world.pass(Duration::from_millis(draw.of(&[1, 60, 60, 300, 1300])));
}

fn hold_up(world: &mut World, draw: &mut Draw) {
    let mut is_stuck = || draw.0.random_ratio(1, 4);
    world.host.stuck = Stuck { log: is_stuck(), jobs: is_stuck(), policy: is_stuck() };
}

/// The large disks are spared for as long as the judge counts on their room.
fn any_disk(world: &World, draw: &mut Draw) -> usize {
    draw.0.random_range(if world.judge.has_room { LARGE_DISKS } else { 0 }..world.disks.len())
}

fn upset_disk(world: &mut World, draw: &mut Draw) {
    let disk = any_disk(world, draw);
    match draw.0.random_range(0..8) {
        0 | 1 => world.stop_disk(disk),
        2 => world.reconnect_disk(disk),
        3 => world.disks[disk].health = None,
        4 => world.disks[disk].health = Some(improvise(&mut draw.0)),
        _ => {
            world.disks[disk].health = Some(Health::Good);
            world.start_disk(disk);
        }
    }
}

fn operate(world: &mut World, draw: &mut Draw) {
    let (disk, tenant) = (any_disk(world, draw), draw.of(&TENANTS));
    let namespace = world.disks[disk].id;
    let request = match draw.0.random_range(0..10) {
        0..3 => {
            world.stop_disk(disk);
            world.turn();
            AdminRequest::Forget(namespace)
        }
        3..6 => AdminRequest::Drain { namespace, on: draw.0.random() },
        6 => AdminRequest::Purge(tenant),
        7 => AdminRequest::SetQuota { tenant, bytes: draw.of(&[None, Some(0), Some(100_000), Some(300 << 20)]) },
        8 => draw.of(&[AdminRequest::Status, AdminRequest::Dump]),
        _ => return world.host.master.snapshot_now(),
    };
    world.send(world.operator, ToMaster::Admin(RequestId(0), request));
}

fn restart(world: &mut World, draw: &mut Draw) {
    if draw.0.random_ratio(1, 3) {
        world.restart_master();
    }
}

fn disk_ids(world: &World) -> Vec<NamespaceId> {
    (0..=world.disks.len() as u128).map(NamespaceId::from).collect()
}

fn ask_nonsense(world: &mut World, draw: &mut Draw) {
    let address_of =
        |id| world.disks.iter().find(|disk| disk.id == id).unwrap_or(&world.disks[0]).mount.disk.address.clone();
    let request = draw.request(&disk_ids(world), address_of);
    let needs_room = match &request {
        Request::Reserve(reserve) => reserve.copies > 2,
        other => matches!(other, Request::Unreachable(_)),
    };
    if !(needs_room && world.judge.has_room) {
        world.request(draw.0.random_range(HONEST_CLIENTS..world.clients.len()), request);
    }
}

/// Sends it as the lying tenant's client or lender, or as the lying node.
fn lie(world: &mut World, draw: &mut Draw, message: ToMaster) {
    let connection = match draw.0.random_range(0..5) {
        0 | 1 => Some(world.clients[HONEST_CLIENTS].connection),
        2 | 3 => world.disks[LYING_LENDER].link,
        _ if world.judge.has_room && matches!(message, ToMaster::Node(_, NodeMessage::Mount(_))) => None,
        _ => {
            world.judge.node_lies(&message);
            world.disks[LYING_NODE].link
        }
    };
    connection.into_iter().for_each(|connection| world.send(connection, message.clone()));
}

fn mount_nonsense(world: &mut World, draw: &mut Draw) {
    let (any, liars) = (draw.of(&disk_ids(world)), [LYING_LENDER, LYING_NODE].map(|disk| world.disks[disk].id));
    let id = draw.of(&[any, any, liars[0], liars[1]]);
    let catalog = &world.judge.catalog;
    let mount = catalog.namespace_number(id).map(|disk| catalog.namespace(disk).mounted.mount).unwrap_or_default();
    let address = world.disks[draw.of(&[0, LENT_DISK, LYING_NODE])].mount.disk.address.clone();
    let message = draw.node_message(mount, &TENANTS, &address);
    lie(world, draw, ToMaster::Node(id, message));
}

fn claim_load(world: &mut World, draw: &mut Draw) {
    let disk = draw.of(&[LYING_LENDER, LYING_NODE]);
    let mut gauge = || Gauge { rate: draw.number(), moved: draw.number(), queued: draw.number() };
    let load = Load { send: gauge(), receive: gauge(), read: gauge(), write: gauge(), ..Load::default() };
    world.disks[disk].load = load;
}

/// Sends again what someone has lately sent, or else aborts or commits another's put.
fn replay(world: &mut World, draw: &mut Draw) {
    let message = match world.granted.last().filter(|_| draw.0.random()) {
        Some(put) => {
            let abort = Request::Abort(vec![(put.identity.key, put.identity.object)]);
            let commit = Request::Commit(vec![kvkeep_protocol::objects::Written::new(put.identity, &put.grants[0])]);
            ToMaster::Request(RequestId(0), draw.of(&[abort, commit]))
        }
        None => match draw.of(&world.overheard[world.overheard.len().saturating_sub(24)..]) {
            ToMaster::Request(_, request) => ToMaster::Request(RequestId(0), request),
            other => other,
        },
    };
    lie(world, draw, message);
}

/// Says that a real copy is lost, with every id right.
fn claim_lost(world: &mut World, draw: &mut Draw) {
    let (catalog, name) = (&world.judge.catalog, Name { tenant: draw.of(&[TENANTS[0], LIAR]), key: draw.id(KEYS) });
    let Some(slot) = catalog.copies(name).next() else { return };
    let home = &catalog.namespace(catalog.namespace_of(slot)).mounted;
    let lost = NodeMessage::Lost {
        mount: home.mount,
        tenant: name.tenant,
        key: name.key,
        copy: catalog.record(slot).copy_id(),
        is_corrupt: true,
    };
    let message = ToMaster::Node(home.id, lost);
    lie(world, draw, message);
}

/// Any message that decodes, so that a new kind needs no step of its own.
fn improvise_message(world: &mut World, draw: &mut Draw) {
    let message: ToMaster = improvise(&mut draw.0);
    lie(world, draw, message);
}
