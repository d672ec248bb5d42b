//! Reserves that stay at the primary until their room comes, so that no put waits out a client's backoff for its turn.
//!
//! They are tried again in the order of their tickets whenever room may have come free. While one waits in a line, no younger
//! put passes it there. A reserve is answered as soon as it has a grant, or else after [`LONGEST_STAY`], which its first plan
//! starts afresh. Its client then asks again for the rest.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use kvkeep_catalog::NamespaceNumber;
use kvkeep_protocol::{
    KeyDigest, ObjectId, TenantId, Time,
    objects::{Reply, Reserve, Reserved},
};

use super::queue::{Line, Ticket};
use crate::context::{Caller, Context};

/// About as long as a client may back off. It takes a much later answer for a sign that the masters are overloaded.
pub(in crate::primary) const LONGEST_STAY: Duration = Duration::from_millis(50);
/// Each is looked at whenever room comes free, in some 20 ns. Further ones are answered at once.
const MAX_PARKED: usize = 4096;
/// The line for the nodes' disks.
const SHARED: Line = Line::Pool(None);

/// Why a put has no room yet.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::primary) enum Wait {
    /// Its victims are leaving, or holes are being joined for it.
    Room,
    /// For the puts that are under way or ahead of it.
    Turn(Line),
    /// Each disk that could join holes for it is doing that for an older put.
    Holes,
    /// The policy is on another thread. It keeps its place in the line meanwhile.
    Policy(Line),
    /// Dead records must go before any live one.
    Sweep,
    /// This disk is to evict windows for it, once its node has answered a ping.
    Pong(NamespaceNumber),
}

pub(in crate::primary) struct Reserving {
    pub caller: Caller,
    pub tenant: TenantId,
    /// With only the objects that have no answer yet.
    pub request: Reserve,
    /// Whether this master is known to have led since the request came.
    pub is_confirmed: bool,
    /// One for each object that the client named, with [`Reserved::Later`] for those in `request`. Empty at first.
    answers: Vec<Reserved>,
    leaves: Time,
    has_had_plan: bool,
}

impl Reserving {
    pub fn new(now: Time, caller: Caller, tenant: TenantId, request: Reserve) -> Self {
        Self {
            caller,
            tenant,
            request,
            is_confirmed: false,
            answers: Vec::new(),
            leaves: now + LONGEST_STAY,
            has_had_plan: false,
        }
    }

    pub fn is_new(&self) -> bool {
        self.answers.is_empty()
    }

    /// Whether these objects have the key that it waits for, or the one before that.
    pub fn is_about(&self, objects: &[(KeyDigest, ObjectId)]) -> bool {
        let first = &self.request.objects[0];
        objects.iter().any(|&(key, _)| key == first.identity.key || first.link.is_some_and(|it| it.parent == Some(key)))
    }

    /// Takes in an answer for each object of `request`.
    pub fn record(&mut self, answers: Vec<Reserved>) {
        let mut is_open = answers.iter().map(|answer| *answer == Reserved::Later);
        self.request.objects.retain(|_| is_open.next() == Some(true));
        if self.is_new() {
            self.answers = answers;
        } else {
            let open = self.answers.iter_mut().filter(|answer| **answer == Reserved::Later);
            open.zip(answers).for_each(|(place, answer)| *place = answer);
        }
    }

    /// A grant leaves at once, so that its write begins, and so that none is sent after its disk has been fenced.
    fn can_wait(&self) -> bool {
        !self.request.objects.is_empty()
            && !self.answers.iter().any(|answer| matches!(answer, Reserved::Granted(_) | Reserved::Recut { .. }))
    }

    pub fn answer(self, cx: &mut Context) {
        cx.out.reply(self.caller, Reply::Reserved(self.answers));
    }

    /// For a primary that is too busy for it. The answers that it has still hold.
    pub fn turn_away(self, cx: &mut Context) {
        if self.is_new() { cx.out.reply(self.caller, Reply::Overloaded) } else { self.answer(cx) }
    }
}

/// Two clients that save one key share a ticket.
pub(in crate::primary) type Place = (Ticket, u64);

#[derive(Default)]
pub(in crate::primary) struct Parked {
    reserves: BTreeMap<Place, (Reserving, Wait)>,
    lines: BTreeSet<(Line, Place)>,
    /// How many reserves each tenant has in the [`SHARED`] line, if any.
    sharing: BTreeMap<TenantId, usize>,
    last_place: u64,
    /// Whether room may have come free since they were last tried.
    pub is_due: bool,
}

impl Parked {
    /// Whether an older reserve waits in this line.
    pub fn is_behind(&self, line: Line, ticket: Ticket) -> bool {
        !self.lines.is_empty() && self.lines.range((line, (Ticket::FIRST, 0))..(line, (ticket, 0))).next().is_some()
    }

    /// Moves a new ticket up to where it would be if the tenants took turns. So one tenant's flood does not hold up the others.
    /// The head of the line is never passed.
    pub fn in_fair_place(&self, ticket: Ticket, tenant: TenantId) -> Ticket {
        let own = self.sharing.get(&tenant).copied().unwrap_or(0);
        let ahead = (own + 1) * self.sharing.len();
        if ahead >= self.lines.len() {
            return ticket;
        }
        let mut line = self.lines.range((SHARED, (Ticket::FIRST, 0))..(SHARED, (Ticket::LAST, 0)));
        line.nth(ahead).map_or(ticket, |&(_, (other, _))| ticket.behind(other))
    }

    /// Answers the reserve instead, if it has nothing to stay for.
    pub fn park(&mut self, cx: &mut Context, mut asked: Reserving, ticket: Ticket, wait: Option<Wait>) {
        // An overloaded client sends its newest calls first, so it may never come back for the room that a plan holds.
        if wait == Some(Wait::Room) && !mem::replace(&mut asked.has_had_plan, true) {
            asked.leaves = cx.now + LONGEST_STAY;
        }
        let may_stay = cx.now < asked.leaves && self.reserves.len() < MAX_PARKED;
        let Some(wait) = wait.filter(|_| may_stay && asked.can_wait()) else { return asked.answer(cx) };
        self.last_place += 1;
        let place = (ticket, self.last_place);
        if let Wait::Turn(line) | Wait::Policy(line) = wait {
            self.lines.insert((line, place));
            if line == SHARED {
                *self.sharing.entry(asked.tenant).or_default() += 1;
            }
        }
        self.reserves.insert(place, (asked, wait));
    }

    /// Those whose wait may be `over`, oldest first.
    pub fn places(&self, over: impl Fn(&Reserving, Wait) -> bool) -> Vec<Place> {
        self.reserves.iter().filter(|(_, (asked, wait))| over(asked, *wait)).map(|(&place, _)| place).collect()
    }

    /// Takes a reserve out to try it again, unless that would be in vain.
    pub fn take_to_try(&mut self, place: Place, has_policy: bool) -> Option<Reserving> {
        match self.reserves.get(&place)?.1 {
            Wait::Turn(line) | Wait::Policy(line) if self.is_behind(line, place.0) => None,
            Wait::Policy(_) if !has_policy => None,
            _ => self.take(place),
        }
    }

    fn take(&mut self, place: Place) -> Option<Reserving> {
        let (asked, wait) = self.reserves.remove(&place)?;
        if let Wait::Turn(line) | Wait::Policy(line) = wait {
            self.lines.remove(&(line, place));
            if line == SHARED
                && let Some(count @ 2..) = self.sharing.remove(&asked.tenant)
            {
                self.sharing.insert(asked.tenant, count - 1);
            }
        }
        Some(asked)
    }

    /// Answers those that are `over` with what they have.
    pub fn end(&mut self, cx: &mut Context, over: impl Fn(&Reserving) -> bool) {
        for place in self.places(|asked, _| over(asked)) {
            self.take(place).into_iter().for_each(|asked| asked.answer(cx));
            self.is_due = true;
        }
    }

    pub fn end_overdue(&mut self, cx: &mut Context) {
        let now = cx.now;
        self.end(cx, |asked| asked.leaves <= now);
    }

    /// A request has been sent again. Its first sending must not go on to take the second's reservations.
    pub fn withdraw(&mut self, ticket: Ticket, is_resent: impl Fn(ObjectId) -> bool) {
        let mut alike = self.reserves.range((ticket, 0)..=(ticket, u64::MAX));
        if let Some((&place, _)) = alike.find(|(_, (asked, _))| is_resent(asked.request.objects[0].identity.object)) {
            self.take(place);
        }
    }
}
