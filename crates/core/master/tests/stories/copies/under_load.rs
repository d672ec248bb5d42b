//! Repairs take their turn among puts that never stop waiting for room.

use super::*;

#[test]
fn puts_that_queue_at_a_quota_or_on_full_disks_hold_up_no_repair() {
    for has_quota in [true, false] {
        let mut stage = Stage::with_nodes(0);
        (0..3u128).for_each(|disk| stage.add_disk(disk.into(), 800 * 4096, 1 << 16));
        if has_quota {
            set_quota(&mut stage, 800);
        }
        for key in 0..90 {
            let twice = Reserve { copies: 2, pin: true, ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &twice);
        }
        let ask = |stage: &mut Stage, put: Reserve| (stage.post(CLIENT, Request::Reserve(put.clone())), put);
        let new_put = |stage: &mut Stage| {
            let key = stage.fresh();
            let put = stage.wanted(1000 + u128::from(key), 4 * SMALL);
            ask(stage, put)
        };
        let mut puts = Vec::from_iter((0..100).map(|_| new_put(&mut stage)));
        for step in 0..700 {
            match step {
                100 => stop(&mut stage, 0),
                300 => assert_eq!(stage.admin(AdminRequest::Forget(0.into())), AdminReply::Done),
                _ => {}
            }
            stage.pass_ms(10);
            let replies = Vec::from_iter(puts.iter().map(|(id, _)| stage.reply(*id)));
            for (asked, reply) in puts.iter_mut().zip(replies) {
                let Some(Reply::Reserved(answers)) = reply else { continue };
                *asked = match &answers[0] {
                    Reserved::Granted(grants) => (stage.commit(CLIENT, &asked.1, grants), new_put(&mut stage)).1,
                    _ => ask(&mut stage, asked.1.clone()),
                };
            }
        }
        assert_eq!(with_copies(&mut stage, 0..90, 2), 90, "with a quota: {has_quota}");
        assert!(stage.master.status().totals.saved > 4000);
    }
}
