//! A save with `keep` asks for as much of its prompt to be kept as it can.

use std::time::Duration;

use kvkeep_client_core::*;
use kvkeep_protocol::objects::*;

use crate::stage::*;

/// B1110.
#[test]
fn a_keep_whose_first_buffer_is_declined_keeps_the_blocks_before_it() {
    let mut stage = Stage::new();
    let (options, keep) = (<_>::default(), Some(Duration::from_secs(60)));
    let call = stage.start(Call::Put {
        keys: keys(5),
        skipped: 0,
        beside: None,
        sizes: vec![100; 2],
        prefix: true,
        options,
        keep,
    });
    stage.answer(Reply::Reserved(vec![Reserved::Declined]));
    let Request::Keep(asked) = stage.answer(Reply::Kept(vec![(Kept::Yes, 3)])) else { panic!() };
    assert_eq!((asked.keys, stage.statuses(call)), (keys(3), vec![Status::Declined; 2]));
}
