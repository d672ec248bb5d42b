//! The reads by which other nodes copy from this one, when nobody waits for the copy.
//!
//! TCP shares a link by the connection, so 32 such reads would leave a load a 33rd of it. Only a few run at once, in the order
//! that they came, and they take no turn from a load. See journal/copies-yield.md.

use std::{collections::VecDeque, time::Duration};

use kvkeep_protocol::{Time, data::TransferId};

use super::Decision;

/// One can so be sent while the next is being read. Small ones fill no link, so more run if they come to [`FEW_BYTES`].
const AT_ONCE: usize = 2;
const FEW_BYTES: u64 = 1 << 20;
/// One that has run for this long holds up no other, since its node may be slow or frozen.
const OVERSTAY: Duration = Duration::from_millis(500);
/// In chunks.
const READ_AHEAD: u32 = 4;

struct Read<P> {
    peer: P,
    id: TransferId,
    bytes: u64,
    started: Option<Time>,
}

/// The running ones come first.
pub(super) struct Background<P>(VecDeque<Read<P>>);

impl<P: PartialEq + Clone> Background<P> {
    pub fn new() -> Self {
        Self(VecDeque::new())
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn add(&mut self, peer: &P, id: TransferId, bytes: u64) {
        self.0.push_back(Read { peer: peer.clone(), id, bytes, started: None });
    }

    /// Forgets one of the peer's, or all.
    pub fn remove(&mut self, peer: &P, id: Option<TransferId>) {
        self.0.retain(|read| read.peer != *peer || id.is_some_and(|id| id != read.id));
    }

    pub fn dispatch(&mut self, now: Time, decisions: &mut Vec<Decision<P>>) {
        let (mut count, mut bytes) = (0, 0);
        for read in self.0.iter_mut().filter(|read| read.started.is_none_or(|at| now < at + OVERSTAY)) {
            (count, bytes) = (count + 1, bytes + read.bytes);
            if read.started.is_none() {
                if count > AT_ONCE && bytes > FEW_BYTES {
                    return;
                }
                read.started = Some(now);
                decisions.push(Decision::Start(read.peer.clone(), read.id, now, READ_AHEAD));
            }
        }
    }
}

#[test]
fn two_run_at_once_and_a_frozen_one_holds_up_no_other() {
    let mut line = Background::new();
    (0..32).for_each(|peer| line.add(&peer, TransferId(1), 4 << 20));
    let started = |line: &mut Background<i32>, ms| {
        let mut decisions = Vec::new();
        line.dispatch(Time(Duration::from_millis(ms)), &mut decisions);
        Vec::from_iter(decisions.into_iter().map(|it| if let Decision::Start(peer, ..) = it { peer } else { -1 }))
    };
    assert_eq!((started(&mut line, 0), started(&mut line, 100)), (vec![0, 1], vec![]));
    line.remove(&1, Some(TransferId(1)));
    assert_eq!((started(&mut line, 200), started(&mut line, 500)), (vec![2], vec![3]));
    line.remove(&2, None);
    assert_eq!(started(&mut line, 600), [4]);
}
