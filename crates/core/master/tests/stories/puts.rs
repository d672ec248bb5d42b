//! A reservation ends exactly once, and nothing late changes what came after it.

use kvkeep_protocol::{
    control::ToMaster,
    mount::*,
    objects::*,
    wire::{self, mangle},
    *,
};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::stage::*;

#[test]
fn a_late_commit_does_not_bring_back_a_removed_value() {
    let mut stage = Stage::with_nodes(1);
    let put = stage.wanted(0, SMALL);
    let grants = stage.save(CLIENT, &put);
    assert_eq!(stage.commit(CLIENT, &put, &grants), Some(Committed::Saved));
    stage.try_ask(CLIENT, Request::Remove { key: 0.into(), object: Some(put.objects[0].identity.object) });
    assert_eq!((stage.commit(CLIENT, &put, &grants), stage.find(0)), (Some(Committed::Gone), Found::Miss));
}

#[test]
fn a_commit_saves_only_the_range_that_was_written() {
    let mut stage = Stage::with_nodes(1);
    let put = stage.wanted(0, SMALL);
    let [Reserved::Granted(first), Reserved::Granted(second)] = [(); 2].map(|()| stage.reserve(CLIENT, &put)) else {
        panic!("a resent reserve is granted too")
    };
    assert_eq!((stage.commit(CLIENT, &put, &first), stage.find(0)), (Some(Committed::Gone), Found::Miss));
    assert_eq!(stage.commit(CLIENT, &put, &second), Some(Committed::Saved));
}

#[test]
fn a_compressed_object_takes_only_its_footprint() {
    let mut stage = Stage::with_nodes(1);
    let mut put = stage.wanted(0, 2 * BLOCKS * 4096);
    for wrong in [0, 4097, footprint(2 * BLOCKS * 4096) + 4096] {
        put.objects[0].footprint = wrong;
        assert!(matches!(stage.try_ask(CLIENT, Request::Reserve(put.clone())), Some(Reply::Invalid(_))));
    }
    put.objects[0].footprint = 8192;
    stage.save(CLIENT, &put);
    stage.master.snapshot_now();
    stage.pass_ms(100);
    stage.restart();
    let status = stage.master.status();
    assert_eq!((status.used, status.uncompressed), (8192, 2 * BLOCKS * 4096));
    assert_eq!((status.namespaces[0].used, status.tenants[0].uncompressed), (status.used, status.uncompressed));
    assert!(matches!(stage.find(0), Found::Hit(hit) if hit.size == 2 * BLOCKS * 4096));
}

#[test]
fn a_snapshot_that_is_asked_for_during_another_follows_it() {
    let mut stage = Stage::with_nodes(1);
    stage.slow_snapshots = Some(Vec::new());
    for _ in 0..2 {
        stage.master.snapshot_now();
        stage.pass_ms(100);
    }
    let mut written = 0;
    while let Some(job) = stage.slow_snapshots.as_mut().unwrap().pop().filter(|_| written < 3) {
        stage.write_snapshot(job);
        stage.pass_ms(100);
        written += 1;
    }
    assert_eq!(written, 2);
}

#[test]
fn a_late_remove_spares_a_later_put() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    stage.try_ask(CLIENT, Request::Remove { key: 0.into(), object: Some(12345.into()) });
    assert_eq!(stage.hits(0..1), 1);
}

#[test]
fn an_abort_a_disconnect_or_a_deadline_frees_the_key_and_the_range() {
    let endings: [fn(&mut Stage, ConnectionId, Identity); 3] = [
        |stage, writer, identity| _ = stage.try_ask(writer, Request::Abort(vec![(identity.key, identity.object)])),
        |stage, writer, _| stage.master.closed(writer),
        |stage, _, _| stage.pass_ms(1400),
    ];
    for end in endings {
        let (mut stage, writer) = (Stage::with_nodes(1), ConnectionId(5));
        stage.master.connected(writer, Principal::Tenant(tenant()));
        let [first, second] = [(); 2].map(|()| stage.wanted(0, BLOCKS * 4096 - 8));
        let Reserved::Granted(grants) = stage.reserve(writer, &first) else { panic!() };
        assert_eq!(stage.reserve(CLIENT, &second), Reserved::Busy);
        end(&mut stage, writer, first.objects[0].identity);
        stage.settle();
        assert_eq!(stage.commit(CLIENT, &first, &grants), Some(Committed::Gone));
        assert!(stage.save(CLIENT, &second)[0].generation > grants[0].generation);
    }
}

#[test]
fn a_put_whose_abort_was_lost_is_not_busy_with_its_own_earlier_try() {
    let mut stage = Stage::with_nodes(1);
    let (first, another, second) = (stage.wanted(0, SMALL), stage.wanted(0, SMALL), stage.wanted(0, SMALL));
    assert!(matches!(stage.reserve(CLIENT, &first), Reserved::Granted(_)));
    assert_eq!(stage.reserve(CLIENT, &another), Reserved::Busy);
    let Identity { key, object, .. } = first.objects[0].identity;
    stage.save(CLIENT, &Reserve { given_up: vec![(key, object)], ..second });
}

#[test]
fn a_range_stays_taken_while_its_commit_is_in_the_log() {
    let mut stage = Stage::with_nodes(1);
    let [first, second] = [0, 1].map(|key| stage.wanted(key, 40 * 4096));
    let Reserved::Granted(grants) = stage.reserve(CLIENT, &first) else { panic!() };
    stage.hold_log = true;
    assert_eq!(stage.commit(CLIENT, &first, &grants), None);
    stage.try_ask(CLIENT, Request::Abort(vec![(0.into(), first.objects[0].identity.object)]));
    stage.pass_ms(2000);
    assert_eq!(stage.reserve(CLIENT, &second), Reserved::Later);
    stage.hold_log = false;
    stage.settle();
    assert_eq!(stage.hits(0..1), 1);

    // Nor is it granted again before its eviction commits.
    stage.hold_log = true;
    assert_eq!([(); 3].map(|()| stage.reserve(CLIENT, &second)), [(); 3].map(|()| Reserved::Later));
    stage.hold_log = false;
    stage.save(CLIENT, &second);
    assert_eq!(stage.find(0), Found::Miss);
}

#[test]
fn a_grant_dies_with_its_epoch_or_its_mount() {
    for upheaval in [Stage::restart, |stage: &mut Stage| stage.restart_node(0.into())] {
        let mut stage = Stage::with_nodes(1);
        let put = stage.wanted(0, SMALL);
        let Reserved::Granted(grants) = stage.reserve(CLIENT, &put) else { panic!() };
        upheaval(&mut stage);
        assert_eq!((stage.commit(CLIENT, &put, &grants), stage.find(0)), (Some(Committed::Gone), Found::Miss));
    }
}

#[test]
fn a_put_that_can_never_fit_is_refused_by_name() {
    let mut stage = Stage::with_nodes(2);
    let huge = stage.wanted(0, BLOCKS * 4096);
    assert_eq!(stage.reserve(CLIENT, &huge), Reserved::Refused(NoRoom::LargerThanDisks));
    let thrice = Reserve { copies: 3, ..stage.wanted(0, SMALL) };
    assert_eq!(stage.reserve(CLIENT, &thrice), Reserved::Refused(NoRoom::TooFewHosts));
    let empty = stage.wanted(0, 0);
    assert!(matches!(stage.try_ask(CLIENT, Request::Reserve(empty)), Some(Reply::Invalid(_))));
}

#[test]
fn garbled_messages_from_one_tenant_harm_no_other() {
    send_garbled(|rng, bytes| {
        let at = rng.random_range(0..bytes.len());
        bytes[at] = [0, 1, 0xff, rng.random()][rng.random_range(0..4)];
    });
}

#[test]
fn extreme_numbers_from_one_tenant_harm_no_other() {
    send_garbled(|rng, bytes| {
        let place = mangle::numbers(bytes).choose(rng).unwrap().clone();
        mangle::substitute(bytes, place, *mangle::EXTREMES.choose(rng).unwrap());
    });
}

fn send_garbled(garble: impl Fn(&mut SmallRng, &mut Vec<u8>)) {
    let (mut stage, rogue, rng) = (Stage::with_nodes(2), ConnectionId(5), &mut SmallRng::seed_from_u64(1));
    (0..8).for_each(|key| _ = stage.put(key));
    stage.master.connected(rogue, Principal::Tenant(TenantId::of("other")));
    let (mount, copy) = (stage.node(0).mount.clone(), stage.node(0).copies[0]);
    let mut decoded = 0;
    for round in 0..20_000u64 {
        let reserve = Reserve { own_disk: Some(50.into()), hold_ms: 1, ..stage.wanted(rng.random_range(0..8), SMALL) };
        let Identity { key, object, .. } = reserve.objects[0].identity;
        let current = stage.master.catalog().namespaces().map(|(_, logged)| logged.mounted.mount).max().unwrap();
        let (request, node) =
            (|request| ToMaster::Request(RequestId(0), request), |message| ToMaster::Node(50.into(), message));
        let message = match round % 10 {
            0 => node(NodeMessage::Mount(Mount { replaces: Some(current), ..mount.clone() })),
            1 => node(NodeMessage::Fenced { epoch: Epoch(1), mount: current }),
            2 => node(NodeMessage::Report {
                mount: current,
                from: 0,
                copies: Generations(vec![copy.generation]),
                next: None,
            }),
            3 => node(NodeMessage::Lost { mount: current, tenant: tenant(), key, copy, is_corrupt: true }),
            4 => node(NodeMessage::Copied { tenant: tenant(), key, copy, durable: true }),
            5 => request(Request::Reserve(reserve)),
            6 => request(Request::Commit(vec![Written {
                key,
                object,
                namespace: 50.into(),
                generation: copy.generation,
            }])),
            7 => request(Request::Remove { key, object: Some(copy.object) }),
            8 => request(Request::Lookup(Lookup {
                keys: vec![key],
                prefix: true,
                probe: false,
                asked: 0,
                wait_ms: 1000,
                yields: false,
            })),
            _ => node(NodeMessage::Heartbeat(Health::Good, Default::default())),
        };
        let mut bytes = wire::to_vec(&message);
        for _ in 0..rng.random_range(0..3) {
            garble(rng, &mut bytes);
        }
        if let Ok(message) = frame::decode::<ToMaster>(&bytes) {
            // A large put would rightly evict.
            if !matches!(&message, ToMaster::Request(_, Request::Reserve(reserve)) if reserve.own_disk != Some(50.into()))
            {
                decoded += 1;
                stage.send(rogue, message);
            }
        }
        stage.pass_ms(if round % 20 == 0 { 10 } else { 0 });
    }
    assert!(decoded > 10_000);
    assert_eq!(stage.hits(0..8), 8);
}

#[test]
fn a_put_waits_for_the_only_disk_while_it_is_silent_and_not_once_it_is_dormant() {
    let mut stage = Stage::with_nodes(1);
    let (put, huge) = (stage.wanted(0, SMALL), stage.wanted(1, BLOCKS * 4096));
    stage.node(0).beating = false;
    stage.pass_ms(2000);
    assert_eq!(stage.reserve(CLIENT, &put), Reserved::Later);
    assert!(matches!(stage.reserve(CLIENT, &huge), Reserved::Refused(_)));
    stage.pass_ms(10_000);
    assert_eq!(stage.reserve(CLIENT, &put), Reserved::Refused(NoRoom::TooFewHosts));
}

#[test]
fn a_put_waits_for_the_only_disk_while_its_sync_is_slow_and_not_while_its_writes_fail() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    stage.node(0).beating = false;
    let (link, put) = (stage.node(0).link, stage.wanted(1, SMALL));
    for (health, answer) in
        [(Health::Behind, Reserved::Later), (Health::ReadOnly, Reserved::Refused(NoRoom::TooFewHosts))]
    {
        stage.send(link, ToMaster::Node(0.into(), NodeMessage::Heartbeat(health, Default::default())));
        assert_eq!((stage.reserve(CLIENT, &put), stage.hits(0..1)), (answer, 1));
    }
}

#[test]
fn an_abort_or_a_disconnect_that_overtakes_a_quorum_check_still_frees_the_key() {
    for disconnects in [false, true] {
        let mut stage = Stage::with_nodes(1);
        let (leaver, now) = (ConnectionId(stage.fresh()), Time(stage.now));
        stage.master.connected(leaver, Principal::Tenant(tenant()));
        stage.put(0);
        // The key that exists makes the whole request wait for a quorum.
        let mut put = stage.wanted(1, SMALL);
        let Identity { key, object, .. } = put.objects[0].identity;
        put.objects.extend(stage.wanted(0, SMALL).objects);
        stage.master.receive(now, leaver, ToMaster::Request(RequestId(1), Request::Reserve(put)));
        if disconnects {
            stage.master.closed(leaver);
        } else {
            stage.master.receive(now, leaver, ToMaster::Request(RequestId(2), Request::Abort(vec![(key, object)])));
        }
        stage.settle();
        let next = stage.wanted(1, SMALL);
        assert!(matches!(stage.reserve(CLIENT, &next), Reserved::Granted(_)), "{disconnects}");
    }
}

#[test]
fn a_prefix_that_misses_learns_whether_a_put_is_under_way() {
    let mut stage = Stage::with_nodes(1);
    let look_up = |stage: &mut Stage, prefix, probe| {
        let lookup = Lookup { keys: vec![0.into()], prefix, probe, asked: 0, wait_ms: 1000, yields: false };
        let Some(Reply::Found(found)) = stage.try_ask(CLIENT, Request::Lookup(lookup)) else { panic!() };
        found
    };
    assert_eq!(look_up(&mut stage, true, true), [Found::Miss]);
    for _ in 0..2 {
        assert_eq!(look_up(&mut stage, true, false), [Found::Miss]);
    }
    let put = stage.wanted(0, SMALL);
    assert!(matches!(stage.reserve(CLIENT, &put), Reserved::Granted(_)));
    assert_eq!(look_up(&mut stage, true, false), Found::EXPECTED);
    assert_eq!([look_up(&mut stage, false, false), look_up(&mut stage, true, true)], [[Found::Miss], [Found::Miss]]);
}

#[test]
fn a_slow_log_sheds_new_puts_and_delays_no_lookup() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    stage.hold_log = true;
    for key in 1..=20 {
        let put = stage.wanted(key, SMALL);
        let Reserved::Granted(grants) = stage.reserve(CLIENT, &put) else { panic!() };
        assert_eq!(stage.commit(CLIENT, &put, &grants), None);
    }
    stage.pass_ms(600);
    let put = stage.wanted(21, SMALL);
    assert_eq!(stage.try_ask(CLIENT, Request::Reserve(put.clone())), Some(Reply::Overloaded));
    assert_eq!(stage.hits(0..21), 1);
    stage.hold_log = false;
    stage.settle();
    stage.save(CLIENT, &put);
    assert_eq!(stage.hits(0..22), 22);
}
