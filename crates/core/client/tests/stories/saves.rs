//! A put starts over only while its last try is certain not to have been stored.

use kvkeep_client_core::{Status::*, *};
use kvkeep_protocol::objects::*;

use crate::stage::*;

fn reserve(stage: &mut Stage, answers: Vec<Reserved>) -> Reserve {
    match stage.answer(Reply::Reserved(answers)) {
        Request::Reserve(reserve) => reserve,
        other => panic!("expected a reserve, not {other:?}"),
    }
}

#[test]
fn each_block_commits_within_20_ms_of_its_last_copy_being_durable() {
    let mut stage = Stage::new();
    let call = stage.put(&[10, 10]);
    reserve(&mut stage, vec![granted(1, &[1, 2]); 2]);
    stage.end(0, Ok(()));
    stage.wait_ms(20);
    assert!(stage.sent.is_empty());
    stage.end(0, Ok(()));
    stage.wait_ms(20);
    assert!(matches!(stage.answer(Reply::Committed(vec![Committed::Saved])), Request::Commit(one) if one.len() == 1));
    stage.finish_all();
    stage.answer(Reply::Committed(vec![Committed::Saved]));
    assert_eq!(stage.statuses(call), [Saved, Saved]);
}

#[test]
fn blocks_that_finish_together_share_a_commit_with_no_wait() {
    let mut stage = Stage::new();
    let call = stage.put(&[10; 3]);
    reserve(&mut stage, vec![granted(1, &[1]); 3]);
    stage.finish_all();
    stage.answer(Reply::Committed(vec![Committed::Saved; 3]));
    assert_eq!(stage.statuses(call), [Saved; 3]);
}

#[test]
fn a_written_block_does_not_wait_for_one_that_waits_for_room() {
    let mut stage = Stage::new();
    stage.put(&[10, 10]);
    reserve(&mut stage, vec![granted(1, &[1]), Reserved::Later]);
    stage.wait_ms(1);
    assert!(matches!(stage.next().request, Request::Reserve(rest) if rest.objects.len() == 1));
    stage.end(0, Ok(()));
    assert!(matches!(stage.next().request, Request::Commit(one) if one.len() == 1));
}

#[test]
fn near_its_deadline_a_block_does_not_wait_for_the_others() {
    let mut stage = Stage::new();
    let put = Call::Put {
        keys: keys(2),
        skipped: 0,
        beside: None,
        sizes: vec![10; 2],
        prefix: false,
        options: <_>::default(),
        keep: None,
    };
    stage.start_within(put, std::time::Duration::from_millis(15));
    reserve(&mut stage, vec![granted(1, &[1]); 2]);
    stage.end(0, Ok(()));
    stage.wait_ms(2);
    assert!(matches!(stage.next().request, Request::Commit(one) if one.len() == 1));
}

#[test]
fn a_failed_or_stalled_write_starts_over_elsewhere_as_a_new_object() {
    for stalls in [false, true] {
        let mut stage = Stage::new();
        stage.put(&[10]);
        let first = reserve(&mut stage, vec![granted(1, &[1])]).objects[0].identity;
        if !stalls {
            stage.end(0, Err(Failure::Broken));
        }
        stage.wait_ms(905);
        assert!(stage.running.is_empty());
        assert_eq!(stage.next().request, Request::Abort(vec![(first.key, first.object)]));
        let second = reserve(&mut stage, vec![granted(1, &[2])]);
        assert_eq!(second.avoid, [1.into()]);
        assert_eq!(second.given_up, [(first.key, first.object)]);
        assert_ne!(second.objects[0].identity.object, first.object);
    }
}

#[test]
fn a_write_to_a_busy_node_never_starts_over() {
    let mut stage = Stage::new();
    stage.put(&[1000 * MIB]);
    reserve(&mut stage, vec![granted(1, &[1])]);
    stage.trickle_ms(4000);
    assert!(stage.sent.is_empty());
}

#[test]
fn the_only_disk_gets_another_turn() {
    let mut stage = Stage::new();
    stage.put(&[10]);
    reserve(&mut stage, vec![granted(1, &[1])]);
    stage.end(0, Err(Failure::Broken));
    stage.next();
    stage.wait_ms(5);
    reserve(&mut stage, vec![Reserved::Refused(NoRoom::TooFewHosts)]);
    stage.wait_ms(5);
    assert_eq!(reserve(&mut stage, vec![granted(1, &[1])]).avoid, []);
}

#[test]
fn a_put_never_starts_over_after_a_commit_that_may_have_taken_effect() {
    for is_deposed in [false, true] {
        let mut stage = Stage::new();
        let call = stage.put(&[10]);
        reserve(&mut stage, vec![granted(1, &[1])]);
        stage.finish_all();
        let commit = stage.next();
        if is_deposed {
            stage.reply(&commit, Reply::NotPrimary);
        }
        stage.announce(1, 1, Some(2));
        assert_eq!(stage.answer(Reply::Committed(vec![Committed::Gone])), commit.request);
        assert_eq!(stage.answers(call), [Cause::CommitLost.into()]);
    }
}

#[test]
fn a_put_starts_over_when_its_only_commit_finds_nothing() {
    let mut stage = Stage::new();
    stage.put(&[10]);
    reserve(&mut stage, vec![granted(1, &[1])]);
    stage.disconnect(0);
    stage.finish_all();
    stage.announce(1, 1, Some(2));
    stage.answer(Reply::Committed(vec![Committed::Gone]));
    stage.wait_ms(5);
    reserve(&mut stage, vec![granted(2, &[1])]);
}

#[test]
fn a_deadline_frees_the_reservation() {
    let mut stage = Stage::new();
    let call = stage.put(&[10]);
    stage.next();
    stage.wait_ms(5000);
    assert!(matches!(stage.next().request, Request::Abort(_)));
    assert_eq!(stage.answers(call), [Cause::NoPrimary.into()]);
}

#[test]
fn a_saved_tail_names_its_place_in_the_chain() {
    let mut stage = Stage::new();
    let call = stage.start(Call::Put {
        keys: keys(3),
        skipped: 0,
        beside: None,
        sizes: vec![1, 2],
        prefix: true,
        options: <_>::default(),
        keep: None,
    });
    let asked = reserve(&mut stage, vec![Reserved::Exists, Reserved::Declined]);
    let link = |parent: u128, depth, is_last| Some(Link { parent: Some(parent.into()), depth, is_last });
    assert_eq!([asked.objects[0].link, asked.objects[1].link], [link(0, 1, false), link(1, 2, true)]);
    assert_eq!(stage.statuses(call), [Exists, Declined]);
}

#[test]
fn a_body_that_changes_under_a_put_ends_it_by_name() {
    let mut stage = Stage::new();
    let call = stage.put(&[10]);
    reserve(&mut stage, vec![granted(1, &[1, 2])]);
    stage.end(0, Err(Failure::Changed));
    assert!(matches!(stage.next().request, Request::Abort(_)));
    assert_eq!(stage.answers(call), [Cause::Changed.into()]);
}

#[test]
fn a_resent_reserve_is_written_and_its_commit_names_the_grant() {
    let mut stage = Stage::new();
    let call = stage.put(&[10]);
    let first = stage.next();
    stage.announce(1, 1, Some(2));
    let again = reserve(&mut stage, vec![granted(2, &[1])]);
    assert_eq!(Request::Reserve(again.clone()), first.request);
    stage.finish_all();
    let Reserved::Granted(grants) = granted(2, &[1]) else { unreachable!() };
    let written = Written::new(again.objects[0].identity, &grants[0]);
    assert_eq!(stage.answer(Reply::Committed(vec![Committed::Saved])), Request::Commit(vec![written]));
    assert_eq!(stage.statuses(call), [Saved]);
}

#[test]
fn a_put_goes_elsewhere_if_the_lent_disk_is_anothers() {
    let mut stage = Stage::new();
    stage.machine.set_own_disk(Some(2.into()));
    stage.put(&[100]);
    stage.answer(Reply::Reserved(vec![Reserved::Refused(NoRoom::AnothersDisk)]));
    stage.wait_ms(1);
    let again = stage.answer(Reply::Reserved(vec![granted(1, &[1])]));
    assert!(matches!(again, Request::Reserve(reserve) if reserve.avoid == [2.into()]));
    assert_eq!(stage.running.len(), 1);
}

/// B1201. Both machines have drawn the same bytes until the restore, as two copies of one process have.
#[test]
fn workers_that_are_restored_from_one_checkpoint_share_no_object_id() {
    use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
    static KERNEL: AtomicU8 = AtomicU8::new(0);
    let start = || Machine::with_randomness(Settings::default(), |bytes| bytes.fill(KERNEL.load(Relaxed)));
    let [one, other] = [start(), start()].map(Stage::with_machine).map(|mut restored| {
        KERNEL.fetch_add(1, Relaxed);
        restored.put(&[10]);
        reserve(&mut restored, vec![granted(1, &[1])]).objects[0].identity.object
    });
    assert_ne!(one, other);
}
