//! While any object has two copies in one rack, `status` says so. B1725.

use super::*;

fn is_reported(stage: &mut Stage) -> bool {
    stage.pass_ms(2000);
    stage.master.status().problems.iter().any(|it| it.kind == "too_few_racks")
}

#[test]
fn copies_that_are_put_in_the_one_rack_that_is_left_are_reported() {
    let mut stage = fleet(&[0, 0, 0, 1], ROOMY);
    stage.admin(AdminRequest::Drain { namespace: 3.into(), on: true });
    assert!(!is_reported(&mut stage));
    put(&mut stage, 0, 2);
    assert_eq!((spread(&mut stage, 0), is_reported(&mut stage)), ((2, 1), true));
}

#[test]
fn copies_that_share_a_rack_are_reported_until_the_last_of_them_has_gone() {
    let mut stage = fleet(&even(2, 4), ROOMY);
    (0..10).for_each(|key| put(&mut stage, key, 3));
    for key in (0..10).rev() {
        assert!(is_reported(&mut stage), "{key}");
        let Found::Hit(stored) = stage.find(key) else { panic!() };
        stage.try_ask(CLIENT, Request::Remove { key: key.into(), object: Some(stored.object) });
    }
    assert!(!is_reported(&mut stage));
}

/// K32.
#[test]
fn a_prompt_whose_save_meets_a_failover_lies_in_one_rack() {
    let mut stage = fleet(&even(4, 8), ROOMY);
    let heads = [1, 2, 3, 4, 5, 6].map(|it| it * 1_000_000);
    for head in heads {
        let prompt = stage.prompt(head..head + 4, 1, 2 * MIB);
        for (run, answer) in prompt.objects.iter().zip(stage.reserve_all(&prompt)).skip(1) {
            let Reserved::Granted(grants) = answer else { panic!() };
            stage.commit_run(run, &grants);
        }
    }
    stage.restart();
    stage.pass_ms(500);
    for head in heads.into_iter().rev() {
        let again = stage.prompt(head..head + 1, 1, 2 * MIB);
        stage.offer(&again);
        let disks = Vec::from_iter((head..head + 4).flat_map(|key| stage.homes(key)));
        assert_eq!((disks.len(), count_racks(&stage, &disks)), (4, 1));
    }
}

/// B1727.
#[test]
fn saves_follow_the_first_of_them_to_the_rack_where_it_has_started_over() {
    let (mut stage, lead) = (fleet(&even(3, 3), ROOMY), Lead { key: 7.into(), parent: None });
    let [first, second] = [1, 2]
        .map(|it| Reserve { beside: Some(lead.into()), ..stage.prompt(it * 1_000_000..it * 1_000_000 + 1, 1, SMALL) });
    let Reserved::Granted(refused) = stage.reserve(CLIENT, &first) else { panic!() };
    let again = stage.save(CLIENT, &Reserve { avoid: vec![refused[0].namespace], ..first });
    assert_ne!(again[0].namespace, refused[0].namespace);
    assert_eq!(stage.save(CLIENT, &second)[0].namespace, again[0].namespace);
}
