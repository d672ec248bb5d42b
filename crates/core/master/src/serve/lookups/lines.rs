//! The order in which lookups are answered, once they wait only for a turn.
//!
//! Tenants take turns. Within each, the newest go first. In an overload most are then still on time, where in order of arrival all
//! would be late. The rest stay unanswered, which costs nothing and is what slows their clients: a client sends nothing more to a
//! master that is late with an answer. They are answered as soon as there is time, so the clients are back when the overload ends.
//!
//! A connection that keeps sending regardless would always have the newest, and bury the others' for good. So past a limit, its
//! lookups go after all others. Very many connections can do the same within that limit, but only to their own tenant.

use std::collections::{BTreeMap, VecDeque};

use kvkeep_protocol::{TenantId, Time};

use super::queue::Waiting;

/// By weight, what a tenant is answered before the next has its turn.
const TENANTS_TURN: usize = 256;

#[derive(Clone, Copy)]
pub(super) enum Class {
    Timely,
    Yielding,
    Excess,
}

pub(super) struct Lines<T> {
    /// None is empty.
    tenants: BTreeMap<TenantId, Line<T>>,
    /// The first has the turn.
    order: VecDeque<TenantId>,
    weight_this_turn: usize,
}

struct Line<T> {
    /// By [`Class`], each in order of arrival.
    classes: [VecDeque<Waiting<T>>; 3],
}

impl<T> Line<T> {
    fn is_empty(&self) -> bool {
        self.classes.iter().all(VecDeque::is_empty)
    }

    fn pop(&mut self) -> Option<Waiting<T>> {
        self.classes.iter_mut().find_map(VecDeque::pop_back)
    }
}

impl<T> Lines<T> {
    pub fn new() -> Self {
        Self { tenants: BTreeMap::new(), order: VecDeque::new(), weight_this_turn: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub fn push(&mut self, class: Class, waiting: Waiting<T>) {
        let line = self.tenants.entry(waiting.tenant).or_insert_with(|| {
            self.order.push_back(waiting.tenant);
            Line { classes: Default::default() }
        });
        line.classes[class as usize].push_back(waiting);
    }

    pub fn pop(&mut self) -> Option<Waiting<T>> {
        let tenant = *self.order.front()?;
        let line = self.tenants.get_mut(&tenant).expect("it is in the order");
        let waiting = line.pop().expect("no line is empty");
        self.weight_this_turn += waiting.lookup.weight();
        if line.is_empty() {
            self.tenants.remove(&tenant);
            self.order.pop_front();
            self.weight_this_turn = 0;
        } else if self.weight_this_turn >= TENANTS_TURN {
            self.order.rotate_left(1);
            self.weight_this_turn = 0;
        }
        Some(waiting)
    }

    /// This visits every tenant that waits.
    pub fn take_too_late(&mut self, now: Time, dropped: &mut Vec<Waiting<T>>) {
        self.tenants.retain(|_, line| {
            for class in &mut line.classes {
                dropped.extend(std::iter::from_fn(|| class.pop_front_if(|oldest| oldest.is_too_late(now))));
            }
            !line.is_empty()
        });
        self.order.retain(|tenant| self.tenants.contains_key(tenant));
    }
}
