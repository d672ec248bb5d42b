//! Under overload, neither a light tenant nor a long prompt is shut out.

use kvkeep_protocol::{ConnectionId, Principal, TenantId, admin::AdminRequest, objects::*};

use crate::stage::*;

/// B1503.
#[test]
fn a_light_tenant_that_gave_up_one_save_is_not_declined_for_anothers_load() {
    let (mut stage, heavy) = (Stage::with_nodes(0), ConnectionId(3));
    stage.add_disk(0.into(), 1 << 34, 1 << 18);
    stage.master.connected(heavy, Principal::Tenant(TenantId::of("heavy")));
    let is_saved = |stage: &mut Stage| {
        let head = u128::from(stage.fresh()) * 1_000_000;
        let prompt = stage.prompt(head..head + 3, 1, SMALL);
        !stage.offer(&prompt).contains(&Reserved::Declined)
    };
    assert!((0..1000).all(|_| is_saved(&mut stage)));
    stage.node(0).load.receive = used(200);
    stage.pass_ms(6000);
    stage.try_ask(CLIENT, Request::Unsaved(Vec::new()));
    for key in 0..50 {
        let put = stage.wanted(key, 1 << 20);
        stage.save(heavy, &put);
        stage.pass_ms(200);
        assert!(is_saved(&mut stage), "{key}");
    }
}

/// The stage's `reserve` would end the prompt's wait at once, as if its client were between two tries.
#[test]
fn no_younger_put_passes_a_prompt_that_waits_at_the_primary() {
    for has_quota in [true, false] {
        let mut stage = Stage::with_nodes(0);
        stage.add_disk(0.into(), if has_quota { 1 << 30 } else { 400 * 4096 }, 1 << 18);
        stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: has_quota.then_some(400 * 4096) });
        stage.flood(1000);
        let begin = |stage: &mut Stage| {
            let key = stage.fresh().into();
            let put = Reserve { hold_ms: 30_000, ..stage.wanted(key, SMALL) };
            let answer = (0..2).map(|_| stage.reserve(CLIENT, &put)).find(|it| *it != Reserved::Later);
            if let Some(Reserved::Granted(grants)) = answer { Some((put, grants)) } else { None }
        };
        let mut under_way = Vec::from_iter(std::iter::from_fn(|| begin(&mut stage)));
        let prompt = stage.prompt(0..8, 1, SMALL);
        (0..2).for_each(|_| assert_eq!(stage.reserve(CLIENT, &prompt), Reserved::Later));
        let asked = stage.post(CLIENT, Request::Reserve(prompt));
        under_way.drain(..2).for_each(|(put, grants)| _ = stage.commit(CLIENT, &put, &grants));
        assert!(begin(&mut stage).is_none(), "a younger put has passed it");
        under_way.iter().for_each(|(put, grants)| _ = stage.commit(CLIENT, put, grants));
        let Some(Reply::Reserved(answers)) = stage.reply(asked) else { panic!("the prompt still waits") };
        assert!(matches!(answers[..], [Reserved::Granted(_), Reserved::Granted(_), ..]), "{answers:?}");
        assert!(begin(&mut stage).is_some());
    }
}

/// B1504. Younger puts take all the room that comes free while the prompt's client is between two tries.
#[test]
fn a_prompt_does_not_starve_behind_younger_puts_and_holds_none_up_once_it_has_gone() {
    for (has_quota, tries) in [(true, 40), (false, 40), (true, 3)] {
        let mut stage = Stage::with_nodes(0);
        stage.add_disk(0.into(), if has_quota { 1 << 30 } else { 400 * 4096 }, 1 << 18);
        stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: has_quota.then_some(400 * 4096) });
        stage.flood(1000);
        let fresh = |stage: &mut Stage| {
            let key = stage.fresh().into();
            Reserve { hold_ms: 30_000, ..stage.wanted(key, SMALL) }
        };
        let (mut next, mut under_way, mut prompt) = (fresh(&mut stage), Vec::new(), stage.prompt(0..8, 1, SMALL));
        for round in 0..40 {
            let before = under_way.len();
            while let Reserved::Granted(grants) = stage.reserve(CLIENT, &next) {
                under_way.push((std::mem::replace(&mut next, fresh(&mut stage)), grants));
            }
            if round >= tries {
                assert_eq!(under_way.len(), before + 2);
            } else if !prompt.objects.is_empty() {
                let mut answers = stage.offer(&prompt).into_iter();
                prompt.objects.retain(|_| answers.next() == Some(Reserved::Later));
            }
            // From half a second on, it gets room in every round.
            if tries == 40 {
                assert!(
                    prompt.objects.len() <= 18usize.saturating_sub(round),
                    "younger puts passed it in round {round}"
                );
            }
            stage.pass_ms(50);
            under_way.drain(..2).for_each(|(put, grants)| _ = stage.commit(CLIENT, &put, &grants));
        }
        assert_eq!(stage.hits(0..8), if tries == 40 { 8 } else { 0 });
    }
}

/// B1674. The slow worker asks for more all the time, and finishes nothing.
#[test]
fn a_tenant_whose_puts_are_slow_holds_up_no_other_on_full_disks() {
    let (mut stage, slow) = (Stage::with_nodes(0), ConnectionId(3));
    stage.add_disk(0.into(), 400 * 4096, 1 << 18);
    stage.master.connected(slow, Principal::Tenant(TenantId::of("slow")));
    stage.flood(1000);
    for round in 0..100 {
        stage.pass_ms(200);
        for _ in 0..30 {
            let key = stage.fresh().into();
            let put = Reserve { hold_ms: 30_000, ..stage.wanted(key, SMALL) };
            stage.try_ask(slow, Request::Reserve(put));
        }
        if round >= 8 {
            let keys = 1_000_000 + 3 * round..1_000_003 + 3 * round;
            let mut prompt = stage.prompt(keys.clone(), 1, SMALL);
            for _ in 0..3 {
                let mut answers = stage.offer(&prompt).into_iter();
                prompt.objects.retain(|_| answers.next() == Some(Reserved::Later));
                if prompt.objects.is_empty() {
                    break;
                }
            }
            assert_eq!(stage.hits(keys), 3, "{round}");
        }
        assert!(stage.namespace(0).objects >= 330, "{round}");
    }
}
