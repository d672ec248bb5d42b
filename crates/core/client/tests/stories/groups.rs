//! Several groups: where calls go, removes, and choosing.

use std::{collections::BTreeSet, time::Duration};

use kvkeep_client_core::{choice::*, *};
use kvkeep_protocol::{
    control::{Announce, FromMaster},
    limits::MAX_PROBED_KEYS,
    objects::*,
    *,
};

use crate::stage::*;

const TIMEOUT: Duration = Duration::from_secs(5);

/// Group `g` has connections `10 g` to `10 g + 2`, of which the first leads.
pub fn with_groups(count: u64) -> Stage {
    let mut stage = Stage::new();
    stage.machine.set_groups(stage.now, vec![true; count as usize]);
    (10..10 * count).filter(|link| link % 10 < 3).for_each(|link| connect(&mut stage, link));
    stage
}

fn announcement(link: u64) -> Announce {
    Announce {
        cluster: Some(u128::from(1 + link / 10).into()),
        leads: link.is_multiple_of(10).then_some(Epoch(1)),
        sender: format!("master{link}:1").as_str().into(),
        masters: Vec::new(),
        left_behind: Vec::new(),
        ticket: None,
        voters: Vec::new(),
        abstains: false,
        purged: None,
        history: None,
    }
}

fn connect(stage: &mut Stage, link: u64) {
    stage.machine.connected(ConnectionId(link), link as usize / 10);
    stage.machine.received(stage.now, ConnectionId(link), FromMaster::Announce(announcement(link)));
    stage.collect();
}

fn start_in(stage: &mut Stage, group: usize, call: Call) -> CallId {
    let call = stage.machine.start_in(stage.now, group, call, TIMEOUT, None).unwrap();
    stage.collect();
    call
}

fn get() -> Call {
    Call::Get { keys: keys(1), capacities: vec![100], prefix: false }
}

/// Answers probes until none is left for a group that runs. `None` is a frozen group. Gives the keys that each group heard.
fn answer_probes(stage: &mut Stage, held: &[Option<usize>]) -> Vec<Vec<usize>> {
    let mut heard = vec![Vec::new(); held.len()];
    while let Some(at) = stage.sent.iter().position(|sent| held[sent.master as usize / 10].is_some()) {
        let sent = stage.sent.remove(at);
        let (Request::Probe(sample), group) = (&sent.request, sent.master as usize / 10) else { panic!("{sent:?}") };
        let stored = keys(held[group].unwrap());
        let held = sample.iter().take_while(|key| stored.contains(key)).count() as u8;
        heard[group].push(sample.len());
        stage.reply(&sent, Reply::Probed(Probed { held, capacity: 1 << 30, recent_writes: 1 << 20 }));
    }
    heard
}

fn offer(group: usize, held: usize, capacity: u64, recent_writes: u64) -> Offer {
    Offer { group, held, capacity, recent_writes, preference: Preference::Plain }
}

pub fn chosen(stage: &Stage, call: CallId) -> Option<Chosen> {
    let Ok(Outcome::Chosen(chosen)) = stage.result(call)? else { panic!("{:?}", stage.result(call)) };
    *chosen
}

#[test]
fn a_call_keeps_to_its_group_and_a_location_leads_back_there() {
    let mut stage = with_groups(3);
    let locate = start_in(&mut stage, 2, Call::Locate { key: keys(1)[0] });
    let sent = stage.next();
    assert_eq!((sent.master, stage.sent.len()), (20, 0));
    // Each group numbers its own requests.
    stage.machine.received(stage.now, ConnectionId(0), FromMaster::Reply(sent.id, Reply::Found(vec![Found::Miss])));
    stage.reply(&sent, Reply::Found(vec![hit(7, 100, &[1])]));
    let Some(Ok(Outcome::Located(location))) = stage.result(locate).cloned() else { panic!("it was a hit") };
    stage.start(Call::Read { location, capacity: 100, ends_a_get: false });
    assert_eq!(stage.next().master, 20);
    stage.start(get());
    assert_eq!(stage.next().master, 0);
}

#[test]
fn a_group_that_is_not_listed_or_is_retired_is_unavailable_at_once() {
    let mut stage = with_groups(2);
    let (unlisted, under_way) = (start_in(&mut stage, usize::MAX, get()), start_in(&mut stage, 1, get()));
    assert_eq!((stage.next().master, stage.sent.len()), (10, 0));
    stage.machine.set_groups(stage.now, [true, false]);
    let put = Call::Put {
        keys: keys(1),
        skipped: 0,
        beside: None,
        sizes: vec![100],
        prefix: false,
        options: PutOptions::default(),
        keep: Some(TIMEOUT),
    };
    let later = start_in(&mut stage, 1, put);
    for call in [unlisted, under_way, later] {
        assert_eq!(stage.answers(call), [Cause::NoGroup.into()]);
    }
    assert!(stage.sent.is_empty());
}

#[test]
fn a_remove_is_confirmed_only_when_every_live_group_has_confirmed_it() {
    use Removed::{Done, Miss, Unwitnessed};
    let cases = [
        ([Some(Miss), Some(Miss), Some(Miss)], Status::Miss),
        ([Some(Miss), Some(Done), Some(Miss)], Status::Removed),
        ([Some(Unwitnessed), Some(Done), Some(Done)], Status::Unavailable),
        ([Some(Done), Some(Done), None], Status::Unavailable),
    ];
    for (answers, status) in cases {
        let mut stage = with_groups(3);
        let call = start_in(&mut stage, 1, Call::Remove { keys: keys(1) });
        for (group, answer) in answers.into_iter().enumerate() {
            let sent = stage.next();
            assert_eq!((sent.master, stage.result(call)), (10 * group as u64, None));
            answer.into_iter().for_each(|answer| stage.reply(&sent, Reply::Removed(answer)));
        }
        stage.wait_ms(5000);
        assert_eq!(stage.statuses(call), [status]);
    }
    let mut stage = with_groups(2);
    let call = stage.start(Call::Remove { keys: keys(1) });
    stage.answer(Reply::Removed(Done));
    stage.machine.set_groups(stage.now, [true, false]);
    stage.collect();
    assert_eq!(stage.statuses(call), [Status::Removed]);
}

#[test]
fn only_its_own_group_hears_that_a_disk_is_out_of_reach_or_is_lent() {
    let mut stage = with_groups(2);
    start_in(&mut stage, 1, get());
    stage.answer(Reply::Found(vec![hit(7, 100, &[5])]));
    stage.machine.disconnected(stage.now, &node(5), false);
    stage.wait_ms(1);
    let reports = stage.sent.drain(..).filter_map(|sent| match sent.request {
        Request::Unreachable(disks) => Some((sent.master, disks.len())),
        _ => None,
    });
    assert_eq!(Vec::from_iter(reports), [(10, 1)]);

    stage.machine.lend_in(1);
    stage.machine.set_own_disk(Some(9.into()));
    stage.put(&[100]);
    assert!(matches!(stage.next().request, Request::Reserve(Reserve { own_disk: None, .. })));
}

#[test]
fn a_purge_names_its_groups_cluster() {
    let mut stage = with_groups(2);
    stage.machine.received(stage.now, ConnectionId(11), FromMaster::Purged(ExtentGeneration(5)));
    let effects = stage.machine.take_effects();
    assert!(matches!(effects[..], [Effect::PurgeLocalCache(cluster, _)] if cluster == Some(2.into())), "{effects:?}");
}

#[test]
fn a_few_keys_give_the_choice_that_the_whole_prompt_would() {
    let mut moved = 0;
    for length in [0, 1, 40, 64, 65, 300, 1100, 8000] {
        let lengths = [0, 1, length / 20, length / 3, length * 9 / 10, length - length.min(24), length];
        for held in lengths.iter().flat_map(|&a| lengths.iter().map(move |&b| [a, b, a / 2].map(|it| it.min(length)))) {
            let mut stage = with_groups(3);
            let call = stage.start(Call::Choose(keys(length).into()));
            let heard = answer_probes(&mut stage, &held.map(Some));
            assert!(heard.iter().all(|it| it.len() <= 4 && it.iter().all(|&keys| keys <= MAX_PROBED_KEYS)));
            let offer = |(group, &held)| offer(group, held, 1 << 30, 1 << 20);
            // The first group to answer that it has the whole prompt ends the choice.
            let answers = held.iter().position(|&held| held == length).map_or(3, |first| first + 1);
            let exact = choose(&keys(length).into(), &Vec::from_iter(held[..answers].iter().enumerate().map(offer)));
            assert_eq!(chosen(&stage, call), Some(exact), "{length} keys, of which the groups hold {held:?}");
            moved += usize::from(exact.source != exact.target);
        }
    }
    assert!(moved > 0);
}

#[test]
fn with_one_group_no_master_is_asked() {
    let mut stage = Stage::new();
    let call = stage.start(Call::Choose(keys(10).into()));
    assert_eq!((stage.result(call), stage.sent.len()), (Some(&Ok(Outcome::Chosen(None))), 0));
}

#[test]
fn a_conversations_next_turn_costs_a_group_at_most_one_probe_once_its_system_prompt_is_known() {
    let mut stage = with_groups(3);
    for is_known in [false, true] {
        let call = stage.start(Call::Choose(keys(1100).into()));
        let heard = answer_probes(&mut stage, &[Some(50), Some(1076), Some(50)]);
        assert!(heard[1].len() == 1 && heard.iter().all(|it| it.len() <= 1 || !is_known), "{heard:?}");
        assert!(heard.iter().flatten().all(|&keys| keys <= 54), "{heard:?}");
        assert_eq!(chosen(&stage, call), Some(Chosen { source: 1, matched: 1076, target: 1, held: 1076 }));
    }
}

#[test]
fn a_frozen_group_is_awaited_once_and_is_back_when_it_answers_in_time() {
    let mut stage = with_groups(2);
    let choose = |stage: &mut Stage, held: &[Option<usize>]| {
        let (call, began) = (stage.start(Call::Choose(keys(100).into())), stage.now);
        answer_probes(stage, held);
        while stage.result(call).is_none() {
            stage.wait_ms(1);
            answer_probes(stage, held);
        }
        (chosen(stage, call).unwrap().source, (stage.now - began).as_millis())
    };
    assert_eq!(choose(&mut stage, &[Some(0), Some(98)]), (1, 0));
    // Little could be gained by waiting for the first of these.
    assert_eq!(choose(&mut stage, &[None, Some(98)]), (1, 3));
    assert_eq!(choose(&mut stage, &[None, Some(10)]), (1, 300));
    let mut waited = 0;
    for _ in 0..1000 {
        waited += choose(&mut stage, &[None, Some(10)]).1;
        stage.wait_ms(10);
    }
    assert_eq!(waited, 40, "the master that was asked last gets the rest of its time");
    assert!(stage.sent.len() < 20, "a late master is sent nothing more");
    answer_probes(&mut stage, &[Some(90), None]);
    let call = stage.start(Call::Choose(keys(100).into()));
    answer_probes(&mut stage, &[None, Some(10)]);
    stage.wait_ms(2);
    answer_probes(&mut stage, &[Some(90), Some(10)]);
    assert_eq!(chosen(&stage, call).unwrap().source, 0);
    let call = stage.start(Call::Choose(keys(100).into()));
    answer_probes(&mut stage, &[None, Some(10)]);
    stage.wait_ms(40);
    answer_probes(&mut stage, &[Some(90), Some(10)]);
    assert_eq!(chosen(&stage, call).unwrap().source, 0);
}

#[test]
fn one_frozen_master_does_not_leave_its_group_out() {
    let mut stage = with_groups(2);
    let call = stage.start(Call::Choose(keys(300).into()));
    answer_probes(&mut stage, &[None, Some(10)]);
    let frozen = stage.next();
    stage.wait_ms(20);
    let second = stage.next();
    assert!(second.master != frozen.master && second.request == frozen.request);
    // The first answer leaves some keys to ask about again, and the late one must not be taken for that.
    let few = Reply::Probed(Probed { held: 6, capacity: 1 << 30, recent_writes: 1 << 20 });
    stage.reply(&second, few.clone());
    stage.reply(&frozen, few);
    answer_probes(&mut stage, &[Some(220), Some(10)]);
    assert_eq!(chosen(&stage, call).map(|it| (it.source, it.matched)), Some((0, 220)));
}

#[test]
fn a_group_that_stays_slow_delays_one_choice_much() {
    let mut stage = with_groups(2);
    let (mut owed, mut waits) = (Vec::<(Time, Sent)>::new(), Vec::new());
    let mut calls = Vec::new();
    for millisecond in 0..60_000 {
        calls.extend((millisecond % 470 == 0).then(|| (stage.start(Call::Choose(keys(60).into())), millisecond)));
        answer_probes(&mut stage, &[None, Some(10)]);
        owed.extend(stage.sent.drain(..).map(|sent| (stage.now + Duration::from_millis(400), sent)));
        for (_, sent) in Vec::from_iter(owed.extract_if(.., |(due, _)| *due <= stage.now)) {
            stage.reply(&sent, Reply::Probed(Probed::default()));
        }
        waits.extend(
            calls.extract_if(.., |(call, _)| stage.result(*call).is_some()).map(|(_, began)| millisecond - began),
        );
        stage.wait_ms(1);
    }
    assert!(waits.len() > 100 && waits[0] == 300 && waits[1..].iter().all(|&wait| wait <= 3), "{waits:?}");
}

#[test]
fn a_pause_of_the_client_leaves_no_group_out() {
    let mut stage = with_groups(2);
    let call = stage.start(Call::Choose(keys(60).into()));
    stage.wait_ms(900);
    answer_probes(&mut stage, &[Some(10), Some(50)]);
    assert_eq!(chosen(&stage, call).unwrap().source, 1);
}

#[test]
fn a_probe_goes_to_another_master_when_its_own_dies_and_a_dead_group_is_not_awaited() {
    let mut stage = with_groups(2);
    let call = stage.start(Call::Choose(keys(60).into()));
    answer_probes(&mut stage, &[Some(10), None]);
    stage.sent.clear();
    stage.disconnect(10);
    answer_probes(&mut stage, &[None, Some(50)]);
    assert_eq!(chosen(&stage, call).unwrap().source, 1);

    [11, 12].into_iter().for_each(|link| stage.disconnect(link));
    let call = stage.start(Call::Choose(keys(60).into()));
    answer_probes(&mut stage, &[Some(10), None]);
    assert_eq!(chosen(&stage, call), Some(Chosen { source: 0, matched: 10, target: 0, held: 10 }));
}

#[test]
fn a_new_client_awaits_a_group_that_is_a_handshake_behind() {
    let mut stage = Stage::new();
    stage.machine.set_groups(stage.now, [true; 2]);
    let call = stage.start(Call::Choose(keys(60).into()));
    answer_probes(&mut stage, &[Some(10), None]);
    stage.wait_ms(30);
    connect(&mut stage, 10);
    answer_probes(&mut stage, &[None, Some(50)]);
    assert_eq!(chosen(&stage, call).unwrap().source, 1);
}

#[test]
fn a_group_that_turns_the_client_away_fails_removes_and_no_choice() {
    let mut stage = Stage::new();
    stage.machine.set_groups(stage.now, [true; 2]);
    let refusal = CallError::Credential("another authority".into());
    stage.machine.turned_away(stage.now, 1, refusal.clone());
    assert_eq!(stage.machine.start(stage.now, Call::Remove { keys: keys(1) }, TIMEOUT), Err(refusal));
    let call = stage.start(Call::Choose(keys(60).into()));
    answer_probes(&mut stage, &[Some(10), None]);
    assert_eq!(chosen(&stage, call).unwrap().matched, 10);
}

#[test]
fn new_prompts_go_to_the_lent_disks_group_and_for_a_while_not_where_a_save_has_failed() {
    let mut stage = with_groups(2);
    let targets = |stage: &mut Stage| {
        stage.sent.clear();
        BTreeSet::from_iter((1000..1040).map(|key| {
            let call = stage.start(Call::Choose(vec![key.into()].into()));
            answer_probes(stage, &[Some(0); 2]);
            chosen(stage, call).unwrap().target
        }))
    };
    assert_eq!(targets(&mut stage), [0, 1].into());
    stage.put(&[100]);
    stage.answer(Reply::Reserved(vec![Reserved::Refused(NoRoom::TooFewHosts)]));
    assert_eq!(targets(&mut stage), [1].into());
    stage.wait_ms(10_000);
    assert_eq!(targets(&mut stage), [0, 1].into());
    stage.machine.set_own_disk(Some(9.into()));
    assert_eq!(targets(&mut stage), [0].into());
}

/// The part of many different prompts that each group is chosen to save.
fn shares(new_blocks: usize, offers: &[Offer]) -> Vec<f64> {
    let (held, mut shares) = (offers.iter().map(|it| it.held).max().unwrap(), vec![0.0; offers.len()]);
    for prompt in 0..10_000 {
        shares[choose(&vec![KeyDigest::from(prompt); held + new_blocks].into(), offers).target] += 1e-4;
    }
    shares
}

#[test]
fn saves_follow_the_groups_sizes_and_fill_a_new_group_but_none_without_disks() {
    let near = |share: f64, expected: f64| assert!((share - expected).abs() < 0.02, "{share} for {expected}");
    near(shares(8, &[offer(0, 32, 3 << 30, 3 << 20), offer(1, 32, 1 << 30, 1 << 20)])[1], 0.25);
    let even = shares(8, &[offer(0, 32, 1 << 30, 1 << 20), offer(1, 0, 1 << 30, 1 << 20)])[1];
    assert!(0.0 < even && even < 0.01, "{even}");
    assert!(shares(8, &[offer(0, 32, 1 << 30, 1 << 20), offer(1, 0, 1 << 30, 0)])[1] > 0.2);
    near(shares(8, &[offer(0, 0, 1 << 30, 1 << 20), offer(1, 32, 0, 0)])[1], 0.0);
}
