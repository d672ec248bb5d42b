//! Each bad history stands beside the nearest good one, so that a checker that always or never objects fails.

use kvkeep_protocol::admin::StoredExtent;

use super::*;
use crate::history::{Contents::*, Status::*};

type Events = Vec<Event>;

fn put_copies(version: u64, at: Micros, status: Status, copies: u8) -> Events {
    let sent = Event::Put { id: version, at, call: Call::PutMany, keys: vec!["k".into()], copies, ttl_s: 0, keep_s: 0 };
    vec![sent, Event::Answered { id: version, at: at + 5, statuses: vec![status] }]
}

/// Every call takes 5 microseconds.
fn put(version: u64, at: Micros, status: Status) -> Events {
    put_copies(version, at, status, 1)
}

fn remove(at: Micros, status: Status) -> Events {
    let sent = Event::Remove { id: 0, at, keys: vec!["k".into()] };
    vec![sent, Event::Answered { id: 0, at: at + 5, statuses: vec![status] }]
}

fn read(call: Call, at: Micros, status: Status, buffer: Option<Contents>, homes: &[u128]) -> Events {
    let homes = homes.iter().map(|&home| home.into()).collect();
    vec![Event::Read {
        begin: at,
        end: at + 5,
        call,
        located: None,
        found: vec![Found { key: "k".into(), status, buffer, homes, object: None }],
    }]
}

fn get(at: Micros, status: Status, contents: Contents) -> Events {
    read(Call::GetManyInto, at, status, Some(contents), &[])
}

fn hit(at: Micros, version: u64) -> Events {
    get(at, Hit, Whole(version))
}

fn miss(at: Micros) -> Events {
    get(at, Miss, Untouched)
}

fn lose(at: Micros, disk: u128, since: Micros) -> Events {
    vec![Event::DiskLost { at, namespace: disk.into(), since }]
}

fn saved_on(homes: &[u128]) -> Events {
    [put_copies(1, 10, Saved, homes.len() as u8), read(Call::ReadInto, 20, Hit, Some(Whole(1)), homes)].concat()
}

fn judge(mut checker: Checker, history: &[Events], min_hits: u64) -> Vec<Rule> {
    let text: String = history.concat().iter().map(|event| serde_json::to_string(event).unwrap() + "\n").collect();
    let text = format!("{{\"history\":{{\"version\":1,\"evicting\":false}}}}\n{text}");
    history::read_lines(text.as_bytes(), &mut |event| checker.take(event)).unwrap();
    checker.finish(min_hits).violations.into_keys().collect()
}

fn broken(history: &[Events]) -> Vec<Rule> {
    judge(Checker::new(Duration::ZERO, &[]), history, 0)
}

#[test]
fn a_buffer_is_judged_even_when_the_get_fails() {
    assert_eq!(broken(&[put(1, 10, Saved), get(20, Unavailable, Part(1))]), []);
    assert_eq!(broken(&[put(1, 10, Saved), get(20, Unavailable, Foreign)]), [Rule::ForeignBytes]);
    assert_eq!(broken(&[put(1, 10, Saved), get(20, Hit, Part(1))]), [Rule::IncompleteHit]);
    assert_eq!(broken(&[put(1, 10, Saved), remove(20, Removed), get(30, Unavailable, Part(1))]), [Rule::StaleValue]);
    assert_eq!(broken(&[vec![Event::Touched { at: 1 }]]), [Rule::ForeignBytes]);
}

#[test]
fn only_a_put_that_may_have_been_stored_can_be_read() {
    assert_eq!(broken(&[put(1, 10, Unavailable), miss(20), hit(30, 1)]), []);
    assert_eq!(broken(&[put(1, 10, Saved)[..1].to_vec(), miss(20), hit(30, 1)]), []);
    assert_eq!(broken(&[put(1, 10, Busy), hit(30, 1)]), [Rule::NeverStored]);
    assert_eq!(broken(&[put(1, 10, Saved), hit(30, 2)]), [Rule::NeverStored]);
    assert_eq!(broken(&[hit(1, 1), put(1, 10, Saved)]), [Rule::NeverStored]);
}

#[test]
fn an_earlier_value_may_not_come_back() {
    assert_eq!(broken(&[put(1, 10, Saved), remove(20, Removed), hit(24, 1)]), []);
    assert_eq!(broken(&[put(1, 10, Saved), remove(20, Unavailable), hit(30, 1)]), []);
    assert_eq!(broken(&[put(1, 10, Saved), remove(20, Removed), hit(26, 1)]), [Rule::StaleValue]);
    assert_eq!(broken(&[put(1, 10, Saved), put(2, 20, Saved), hit(30, 1)]), [Rule::StaleValue]);
    let unacknowledged = [put(1, 10, Unavailable), put(2, 11, Unavailable), hit(20, 1), hit(30, 2)].concat();
    assert_eq!(broken(std::slice::from_ref(&unacknowledged)), []);
    assert_eq!(broken(&[unacknowledged, hit(40, 1)]), [Rule::StaleValue]);
}

#[test]
fn a_time_to_live_explains_a_miss_and_then_the_value_stays_gone() {
    let sent =
        Event::Put { id: 1, at: 10, call: Call::PutMany, keys: vec!["k".into()], copies: 1, ttl_s: 1, keep_s: 0 };
    let brief = || vec![sent.clone(), Event::Answered { id: 1, at: 15, statuses: vec![Saved] }];
    let over = 1_000_020;
    assert_eq!(broken(&[brief(), hit(20, 1), miss(over)]), []);
    assert_eq!(broken(&[brief(), hit(20, 1), miss(30)]), [Rule::Vanished]);
    assert_eq!(broken(&[brief(), miss(over), hit(over + 10, 1)]), [Rule::StaleValue]);
    assert_eq!(broken(&[brief(), miss(over), put(2, over + 10, Saved), miss(over + 20)]), [Rule::Vanished]);
    assert_eq!(broken(&[brief(), hit(30_000_000, 1)]), [Rule::StaleValue]);
}

#[test]
fn an_evicted_value_stays_gone() {
    let evicting = || [vec![Event::History { version: 1, evicting: true }], put(1, 10, Saved)].concat();
    assert_eq!(broken(&[evicting(), miss(20), hit(24, 1)]), []);
    assert_eq!(broken(&[evicting(), lose(18, 7, 0), miss(20), hit(30, 1)]), []);
    assert_eq!(broken(&[evicting(), miss(20), hit(30, 1)]), [Rule::StaleValue]);
}

#[test]
fn a_removed_key_may_not_exist() {
    let exists = |at| read(Call::Exists, at, Hit, None, &[]);
    assert_eq!(broken(&[put(1, 10, Saved), exists(18), remove(20, Removed)]), []);
    assert_eq!(broken(&[put(1, 10, Saved), remove(20, Removed), exists(30)]), [Rule::StaleValue]);
    assert_eq!(broken(&[put(1, 10, Saved), remove(20, Removed), put(2, 30, Exists)]), [Rule::StaleValue]);
}

#[test]
fn a_miss_needs_a_cause() {
    assert_eq!(broken(&[put(1, 10, Saved), miss(14)]), []);
    assert_eq!(broken(&[put(1, 10, Saved), miss(16)]), [Rule::Vanished]);
    assert_eq!(broken(&[put(1, 10, Saved), remove(20, Miss)]), [Rule::Vanished]);
    assert_eq!(broken(&[put(1, 10, Unavailable), hit(20, 1), miss(30)]), [Rule::Vanished]);
    assert_eq!(broken(&[put(1, 10, Saved), remove(20, Unavailable), miss(90)]), []);
    assert_eq!(broken(&[remove(1, Unavailable), put(1, 10, Saved), miss(90)]), [Rule::Vanished]);
    assert_eq!(broken(&[put(1, 10, Saved), miss(20), remove(30, Removed)]), [Rule::StaleValue, Rule::Vanished]);
    assert_eq!(broken(&[vec![Event::History { version: 1, evicting: true }], put(1, 10, Saved), miss(20)]), []);
}

#[test]
fn a_key_that_is_still_unavailable_at_the_read_back_has_vanished() {
    let unavailable = |call| read(call, 20, Unavailable, Some(Untouched), &[]);
    assert_eq!(broken(&[put(1, 10, Saved), unavailable(Call::GetManyInto)]), []);
    assert_eq!(broken(&[put(1, 10, Saved), unavailable(Call::ReadBack)]), [Rule::Vanished]);
}

#[test]
fn a_lost_disk_explains_only_what_it_held() {
    assert_eq!(broken(&[saved_on(&[7]), lose(30, 7, 0), miss(40)]), []);
    assert_eq!(broken(&[saved_on(&[7, 8]), lose(30, 7, 0), lose(30, 8, 0), miss(40)]), []);
    assert_eq!(broken(&[saved_on(&[7]), lose(30, 7, 12), miss(40)]), []);
    for no_excuse in [lose(30, 8, 0), lose(5, 7, 0), lose(50, 7, 0), lose(30, 7, 28)] {
        assert_eq!(broken(&[saved_on(&[7]), no_excuse, miss(40)]), [Rule::Vanished]);
    }
    assert_eq!(broken(&[saved_on(&[7, 8]), lose(30, 7, 0), miss(40)]), [Rule::Vanished]);
    assert_eq!(judge(Checker::new(Duration::ZERO, &[7.into()]), &[saved_on(&[7]), miss(40)], 0), []);
}

/// A save of the blocks `a`, `b` and `k`, whose versions are 1 to 3.
fn save_run() -> Events {
    let keys = ["a", "b", "k"].map(String::from).into();
    let sent = Event::Put { id: 1, at: 10, call: Call::SavePrefix, keys, copies: 1, ttl_s: 0, keep_s: 0 };
    vec![sent, Event::Answered { id: 1, at: 15, statuses: vec![Saved; 3] }]
}

fn read_block(key: &str, at: Micros, status: Status, contents: Contents, object: Option<u128>) -> Events {
    let (buffer, object) = (Some(contents), object.map(Into::into));
    let found = vec![Found { key: key.into(), status, buffer, homes: Vec::new(), object }];
    vec![Event::Read { begin: at, end: at + 5, call: Call::GetManyInto, found, located: None }]
}

#[test]
fn a_block_is_stored_in_one_run() {
    let again = |object| {
        [save_run(), read_block("b", 20, Hit, Whole(2), Some(7)), read_block("b", 30, Hit, Whole(2), Some(object))]
    };
    assert_eq!(broken(&again(7)), []);
    assert_eq!(broken(&again(8)), [Rule::TwoRuns]);
}

#[test]
fn a_block_may_not_read_as_its_neighbour() {
    assert_eq!(broken(&[save_run(), hit(20, 3)]), []);
    assert_eq!(broken(&[save_run(), hit(20, 2)]), [Rule::NeverStored]);
}

#[test]
fn removing_a_block_ends_it_and_no_other_of_its_run() {
    let then = |read| broken(&[save_run(), remove(20, Removed), read]);
    assert_eq!(then([miss(30), read_block("b", 30, Hit, Whole(2), None)].concat()), []);
    assert_eq!(then(hit(30, 3)), [Rule::StaleValue]);
    assert_eq!(then(read_block("b", 30, Miss, Untouched, None)), [Rule::Vanished]);
}

#[test]
fn clock_uncertainty_excuses_that_much_and_no_more() {
    let history = [put(1, 100, Saved), remove(200, Removed), hit(215, 1)];
    assert_eq!(judge(Checker::new(Duration::from_micros(10), &[]), &history, 0), []);
    assert_eq!(judge(Checker::new(Duration::from_micros(8), &[]), &history, 0), [Rule::StaleValue]);
}

#[test]
fn overlaps_and_outages_fail_a_run() {
    let extent = |offset| StoredExtent { namespace: 1.into(), offset, length: 10, object: 0.into(), blocks: 1 };
    let dump = |second| vec![Event::Dump { at: 1, extents: vec![extent(0), extent(second)] }];
    assert_eq!(broken(&[dump(10)]), []);
    assert_eq!(broken(&[dump(9)]), [Rule::Overlap]);
    assert_eq!(broken(&[vec![Event::Totals { at: 1, evicted: 0, corrupt: 2 }]]), [Rule::Overlap]);
    assert_eq!(broken(&[vec![Event::Broken { at: 1, what: "stuck".into() }]]), [Rule::NoService]);
}

#[test]
fn a_cache_that_hardly_hits_does_not_pass() {
    let history = [put(1, 10, Saved), hit(20, 1)];
    assert_eq!(judge(Checker::new(Duration::ZERO, &[]), &history, 1), []);
    assert_eq!(judge(Checker::new(Duration::ZERO, &[]), &history, 2), [Rule::TooFewHits]);
    assert_eq!(broken(&vec![miss(1); 20]), [Rule::TooFewHits]);
}

#[test]
fn only_the_last_line_may_be_cut_short_and_the_version_must_be_known() {
    let read = |text: &str| history::read_lines(text.as_bytes(), &mut |_| {}).map_err(|error| error.to_string());
    let header = "\u{feff}{\"history\":{\"version\":1,\"evicting\":false}}\r\n";
    assert_eq!(read(&format!("{header}{{\"touched\":{{\"a")), Ok(()));
    assert!(read(&format!("{header}{{\"touched\":{{\"a\n")).unwrap_err().contains("line 2"));
    assert!(read("{\"history\":{\"version\":3}}\n").unwrap_err().contains("version 3"));
    assert!(read("hello\n").unwrap_err().contains("not a chaos history"));
}

#[test]
fn a_held_location_must_give_what_its_key_held_both_then_and_now() {
    let held = |version| {
        let mut events = read(Call::ReadInto, 50, Hit, Some(Whole(version)), &[]);
        let Event::Read { located, .. } = &mut events[0] else { unreachable!() };
        *located = Some((20, 25));
        events
    };
    assert_eq!(broken(&[put(1, 10, Saved), held(1)]), []);
    assert_eq!(broken(&[put(1, 10, Saved), remove(30, Removed), held(1)]), [Rule::StaleValue]);
    assert!(broken(&[put(1, 10, Saved), remove(30, Removed), put(2, 40, Saved), held(2)]).contains(&Rule::NeverStored));
}

#[test]
fn amid_evictions_a_key_may_not_miss_while_it_is_kept() {
    let kept = |version, at, status| {
        let mut events = put(version, at, status);
        let Event::Put { keep_s, .. } = &mut events[0] else { unreachable!() };
        *keep_s = 1;
        events
    };
    let broken = |history: &[Events]| {
        let mut checker = Checker::new(Duration::ZERO, &[]);
        checker.verdict.evicting = true;
        judge(checker, history, 0)
    };
    assert_eq!(broken(&[kept(1, 10, Saved), miss(50)]), [Rule::Vanished]);
    assert_eq!(broken(&[put(1, 10, Saved), kept(2, 20, Exists), miss(50)]), [Rule::Vanished]);
    assert_eq!(broken(&[kept(1, 10, Saved), put(2, 20, Saved), miss(50)]), [Rule::Vanished]);
    assert_eq!(broken(&[put(1, 10, Saved), miss(50)]), []);
    assert_eq!(broken(&[kept(1, 10, Declined), hit(20, 1), miss(50)]), []);
    assert_eq!(broken(&[kept(1, 10, Saved), miss(1_000_010)]), []);
    assert_eq!(broken(&[kept(1, 10, Saved), remove(20, Removed), miss(50)]), []);
    assert_eq!(broken(&[kept(1, 10, Saved), lose(20, 1, 0), miss(50)]), []);
}
