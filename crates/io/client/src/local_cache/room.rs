//! The order in which a client's loads get room in the local cache, when there is too little for all that they fetch.
//!
//! A block is fetched only once it has room, so this also orders them on the machine's link. If they took turns, all would
//! end late together. So the load with the fewest bytes left goes first, which gives the least time on average.

use std::{
    collections::BTreeMap,
    sync::Mutex,
    time::{Duration, Instant},
};

/// When no load has got room for this long, those that hold it may be stuck on a node. No load then waits for another.
const STUCK_AFTER: Duration = Duration::from_millis(50);

/// The least goes first. Nobody is waiting for a prefetch, so it comes after every load.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Need {
    pub is_prefetch: bool,
    pub bytes_left: u64,
}

#[derive(Default)]
pub(super) struct RoomQueue(Mutex<State>);

#[derive(Default)]
struct State {
    /// By ticket.
    waiting: BTreeMap<u64, Need>,
    last_ticket: u64,
    last_grant: Option<Instant>,
}

/// One load's place. Dropping it leaves the queue.
pub(super) struct Ticket<'a> {
    queue: &'a RoomQueue,
    number: u64,
}

impl RoomQueue {
    pub fn ticket(&self) -> Ticket<'_> {
        let mut state = self.0.lock().unwrap();
        state.last_ticket += 1;
        Ticket { queue: self, number: state.last_ticket }
    }

    /// Whether waiting for room is likely to end soon.
    pub fn is_moving(&self) -> bool {
        self.0.lock().unwrap().last_grant.is_some_and(|at| at.elapsed() < STUCK_AFTER)
    }
}

impl Ticket<'_> {
    pub fn is_behind_another(&self, need: Need) -> bool {
        let state = self.queue.0.lock().unwrap();
        state.waiting.iter().any(|(&number, &other)| number != self.number && other < need)
    }

    /// `None` if the load is not waiting for room.
    pub fn set_need(&self, need: Option<Need>) {
        let waiting = &mut self.queue.0.lock().unwrap().waiting;
        match need {
            Some(need) => waiting.insert(self.number, need),
            None => waiting.remove(&self.number),
        };
    }

    pub fn got_room(&self) {
        self.queue.0.lock().unwrap().last_grant = Some(Instant::now());
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.set_need(None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shortest_waiting_load_goes_first_and_a_prefetch_last() {
        let queue = RoomQueue::default();
        let needs =
            [(false, 9), (false, 2), (true, 1)].map(|(is_prefetch, bytes_left)| Need { is_prefetch, bytes_left });
        let [long, short, prefetch] = needs.map(|need| {
            let ticket = queue.ticket();
            ticket.set_need(Some(need));
            ticket
        });
        assert!(long.is_behind_another(needs[0]) && !short.is_behind_another(needs[1]));
        drop(short);
        assert!(prefetch.is_behind_another(needs[2]) && !long.is_behind_another(needs[0]));
        long.set_need(None);
        assert!(!prefetch.is_behind_another(needs[2]));
    }
}
