//! Puts that find no room wait at the primary, and are answered in order as it comes.

use kvkeep_catalog::Name;
use kvkeep_protocol::{ConnectionId, Principal, TenantId, admin::*, mount::CopyId, objects::*};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::stage::*;

const ROOM: u64 = 6000;

/// Full, on six disks or in a quota.
fn full_in_each_way(rng: &mut SmallRng) -> [Stage; 2] {
    [false, true].map(|has_quota| {
        let mut stage = Stage::with_nodes(0);
        (0..6u128)
            .for_each(|disk| stage.add_disk(disk.into(), if has_quota { ROOM } else { ROOM / 6 } * 4096, 1 << 16));
        stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: has_quota.then_some(ROOM * 4096) });
        (0..ROOM * 5 / 4).for_each(|_| _ = stage.put(rng.random()));
        stage
    })
}

/// The blocks of a chain from this depth on.
fn chain(stage: &mut Stage, keys: &[u128], from: usize) -> Reserve {
    let block = |depth: usize| {
        let parent = depth.checked_sub(1).map(|it| keys[it].into());
        let link = Some(Link { parent, depth: depth as u16, is_last: depth + 1 == keys.len() });
        Wanted { link, ..stage.wanted(keys[depth], SMALL).objects.remove(0) }
    };
    Reserve::new((from..keys.len()).map(block).collect(), 5000)
}

/// Writes and commits what was granted, and gives how many blocks that is. They must lead the request.
fn write(stage: &mut Stage, put: &Reserve, reply: Reply) -> usize {
    let Reply::Reserved(answers) = reply else { panic!("{reply:?}") };
    let mut written = Vec::new();
    for (wanted, answer) in put.objects.iter().zip(&answers) {
        let Reserved::Granted(grants) = answer else { break };
        let copy = CopyId { generation: grants[0].generation, object: wanted.identity.object };
        stage.nodes.get_mut(&grants[0].namespace).unwrap().copies.push(copy);
        written.push(Written::new(wanted.identity, &grants[0]));
    }
    let count = written.len();
    assert!(answers[count..].iter().all(|answer| *answer == Reserved::Later), "{answers:?}");
    assert_eq!(stage.try_ask(CLIENT, Request::Commit(written)), Some(Reply::Committed(vec![Committed::Saved; count])));
    count
}

fn is_stored(stage: &Stage, key: u128) -> bool {
    stage.master.catalog().holder(Name { tenant: tenant(), key: key.into() }).is_some()
}

/// No time passes and nobody asks twice. Gives how many blocks each request saved.
fn serve_in_order(stage: &mut Stage, puts: &[Reserve]) -> Vec<usize> {
    let asked = Vec::from_iter(puts.iter().map(|put| stage.post(CLIENT, Request::Reserve(put.clone()))));
    stage.settle();
    let serve = |(put, id)| {
        let reply = stage.reply(id).expect("it is next");
        write(stage, put, reply)
    };
    puts.iter().zip(asked).map(serve).collect()
}

/// Saves the chains together. Every round writes what has been granted. No time passes. Gives the
/// most chains that a round left half saved. Each reply must grant something.
fn save_chains(stage: &mut Stage, chains: &[&[u128]]) -> usize {
    let ask = |stage: &mut Stage, keys, saved| {
        let put = chain(stage, keys, saved);
        (stage.post(CLIENT, Request::Reserve(put.clone())), put)
    };
    let mut saves = Vec::from_iter(chains.iter().map(|&keys| (keys, 0, ask(stage, keys, 0))));
    let mut most_half_saved = 0;
    while !saves.is_empty() {
        stage.settle();
        let replies = Vec::from_iter(saves.iter().map(|(.., (id, _))| stage.reply(*id)));
        assert!(replies.iter().any(Option::is_some), "{} saves wait for each other", saves.len());
        for ((keys, saved, asked), reply) in
            saves.iter_mut().zip(replies).filter_map(|(save, reply)| Some((save, reply?)))
        {
            assert!(keys[..*saved].iter().all(|&key| is_stored(stage, key)), "it was cut while it was being saved");
            let written = write(stage, &asked.1, reply);
            assert!(written > 0, "it was told to ask again");
            *saved += written;
            if *saved < keys.len() {
                *asked = ask(stage, keys, *saved);
            }
        }
        saves.retain(|(keys, saved, _)| *saved < keys.len());
        most_half_saved = most_half_saved.max(saves.iter().filter(|(_, saved, _)| *saved > 0).count());
    }
    most_half_saved
}

#[test]
fn a_flood_of_chains_leaves_few_half_saved() {
    let mut rng = SmallRng::seed_from_u64(0);
    for mut stage in full_in_each_way(&mut rng) {
        let chains = Vec::from_iter((0..150).map(|_| [(); 32].map(|()| rng.random())));
        let most = save_chains(&mut stage, &Vec::from_iter(chains.iter().map(|keys| &keys[..])));
        // As many as the allowance holds.
        assert!(most as u64 <= ROOM / 20 / 32, "{most}");
        assert!(stage.master.catalog().records() >= ROOM * 95 / 100);
    }
}

#[test]
fn large_puts_at_a_quota_are_answered_at_their_turns() {
    let [_, mut stage] = full_in_each_way(&mut SmallRng::seed_from_u64(0));
    let puts = Vec::from_iter((0..40).map(|key| stage.wanted(key, ROOM / 25 * SMALL)));
    assert_eq!(serve_in_order(&mut stage, &puts), [1; 40]);
}

#[test]
fn chains_past_the_allowance_go_by_their_heads() {
    let mut rng = SmallRng::seed_from_u64(0);
    for mut stage in full_in_each_way(&mut rng) {
        let chains = [(); 3].map(|()| Vec::from_iter((0..1000).map(|_| rng.random())));
        save_chains(&mut stage, &chains.each_ref().map(Vec::as_slice));
    }
}

#[test]
fn a_reserve_that_is_sent_again_while_it_waits_is_granted_once() {
    let [_, mut stage] = full_in_each_way(&mut SmallRng::seed_from_u64(0));
    let [first, second] = [0, 1].map(|key| stage.wanted(key, ROOM / 25 * SMALL));
    let [under_way, lost, resent] =
        [&first, &second, &second].map(|put| stage.post(CLIENT, Request::Reserve(put.clone())));
    stage.settle();
    for (put, id) in [(&first, under_way), (&second, resent)] {
        let reply = stage.reply(id).expect("it is next");
        assert_eq!(write(&mut stage, put, reply), 1);
    }
    assert_eq!(stage.reply(lost), None);
}

/// Each step is a call of its own, which ends the chain as far as its client knows.
#[test]
fn prompts_that_are_saved_in_steps_load_whole() {
    let mut rng = SmallRng::seed_from_u64(0);
    for step in [64, 16] {
        for mut stage in full_in_each_way(&mut rng) {
            let prompts = [(); 3].map(|()| Vec::from_iter((0..1000).map(|_| rng.random())));
            for first in (0..1000).step_by(step) {
                for keys in &prompts {
                    let (keys, mut saved) = (&keys[..keys.len().min(first + step)], first);
                    while saved < keys.len() {
                        let put = chain(&mut stage, keys, saved);
                        let reply = stage.try_ask(CLIENT, Request::Reserve(put.clone())).unwrap();
                        saved += write(&mut stage, &put, reply);
                    }
                }
            }
            let loading = prompts.map(|keys| keys.iter().take_while(|&&key| is_stored(&stage, key)).count());
            assert_eq!(loading, [1000; 3], "in steps of {step}");
        }
    }
}

/// In a long line, each turn comes just before its reserve would leave.
#[test]
fn a_reserve_that_is_planned_for_late_in_its_stay_waits_for_that_room() {
    let [_, mut stage] = full_in_each_way(&mut SmallRng::seed_from_u64(0));
    let puts = [25u64, 10].map(|part| stage.wanted(part.into(), ROOM / part * SMALL));
    let [_, second] = puts.each_ref().map(|put| stage.post(CLIENT, Request::Reserve(put.clone())));
    stage.settle();
    stage.pass_ms(40);
    stage.hold_log = true;
    let ahead = puts[0].objects[0].identity;
    stage.post(CLIENT, Request::Abort(vec![(ahead.key, ahead.object)]));
    stage.settle();
    stage.pass_ms(30);
    stage.hold_log = false;
    stage.settle();
    let reply = stage.reply(second).expect("its victims have gone");
    assert_eq!(write(&mut stage, &puts[1], reply), 1);
}

#[test]
fn a_put_passes_another_tenants_flood_on_full_disks() {
    const LIGHT: ConnectionId = ConnectionId(1 << 40);
    let [mut stage, _] = full_in_each_way(&mut SmallRng::seed_from_u64(0));
    stage.master.connected(LIGHT, Principal::Tenant(TenantId::of("light")));
    let puts = Vec::from_iter((0..400).map(|key| stage.wanted(key, 10 * SMALL)));
    let mut flood = Vec::from_iter(puts.iter().map(|put| (put, stage.post(CLIENT, Request::Reserve(put.clone())))));
    stage.settle();
    let light = stage.wanted(1000, 10 * SMALL);
    let light = stage.post(LIGHT, Request::Reserve(light));
    let mut passed = None;
    while !flood.is_empty() {
        stage.settle();
        if let Some(reply) = stage.reply(light) {
            assert!(matches!(&reply, Reply::Reserved(it) if matches!(it[0], Reserved::Granted(_))), "{reply:?}");
            passed = Some(flood.len());
        }
        let (at, reply) = (0..flood.len()).find_map(|at| Some((at, stage.reply(flood[at].1)?))).expect("one is next");
        assert_eq!(write(&mut stage, flood.remove(at).0, reply), 1);
    }
    assert!(passed > Some(300), "{passed:?}");
}
