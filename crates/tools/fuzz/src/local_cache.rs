//! The local cache's log, behind its checksums: a snapshot of the ledger, and the events that follow it.

use kvkeep_local_cache::{
    ledger::{Event, Ledger, Ticket},
    names::Names,
};
use kvkeep_protocol::{Blocks, KeyDigest};

use crate::Target;

pub const LEDGER: Target = Target { name: "local-cache", seeds, run };

/// The run that the ledger holds overlapping ranges of.
fn cached_run() -> (Names, Blocks) {
    let blocks = Blocks { object: 1.into(), block_size: 1, first: 0, keys: (0..40).map(KeyDigest::from).collect() };
    (Names::new(2.into(), &blocks), blocks)
}

fn seeds() -> Vec<Vec<u8>> {
    let life = |number: u8| {
        let name = cached_run().0.of(u16::from(2 * number)..u16::from(3 * number));
        let (ticket, pages) = (Ticket { sharer: 1, serial: number.into() }, u32::from(number));
        [Event::Claim { name, ticket, pages }, Event::Finish { name, ticket, pages: pages / 2 }, Event::Use { name }]
    };
    let mut events = vec![Event::Resize { pages: 20 }];
    events.extend((4..12).flat_map(life).chain([Event::Resize { pages: 12 }, Event::Dismiss { sharer: 1 }]));
    let seed = |cut| {
        let mut ledger = Ledger::default();
        events[..cut].iter().for_each(|event| ledger.apply(*event));
        borsh::to_vec(&(ledger.snapshot(), &events[cut..])).expect("writing to memory cannot fail")
    };
    (0..events.len()).map(seed).collect()
}

fn run(input: &[u8]) -> bool {
    let Ok((snapshot, events)) = borsh::from_slice::<(Vec<u8>, Vec<Event>)>(input) else { return false };
    let Some(mut ledger) = Ledger::restore(&snapshot) else { return false };
    events.into_iter().for_each(|event| ledger.apply(event));
    assert!(Ledger::restore(&ledger.snapshot()).is_some());
    let ((names, blocks), mut next) = (cached_run(), 0);
    for (range, part) in names.cut(&ledger, &blocks) {
        assert!(range.start == next && !range.is_empty());
        next = range.end;
        assert!(part.is_none_or(|part| range.into_iter().all(|block| part.places.contains(&(block as u16)))));
    }
    assert_eq!(next, blocks.count());
    true
}
