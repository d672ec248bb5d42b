//! Answering a reserve: which of its keys may be put, and the ranges that each is granted.

mod admission;
mod capacity;
mod chain;
mod declined;

use std::time::Duration;

use kvkeep_catalog::{Catalog, Held, MAX_TENANTS, Name, NamespaceNumber, PolicyHint, Save, StorageOptions};
use kvkeep_eviction::{Rank, Used};
use kvkeep_namespace::{Hold, Namespaces};
use kvkeep_protocol::{
    ConnectionId, Few, Identity, KeyDigest, ObjectId, TenantId, Time,
    data::Grant,
    is_footprint,
    limits::{MAX_COPIES, MAX_LEADING, MAX_OBJECT_BYTES, MAX_RESERVATION},
    objects::{Found, Reserve, Reserved, Wanted},
};

use self::chain::{Chain, depth, parent};
pub(in crate::primary) use self::{admission::Admission, declined::Declined};
use super::{
    eviction::{Charge, Evictions},
    parked::Wait,
    placement::{Need, Placement, Position, Put, Unplaced},
    queue::{Line, Ticket},
    reservations::{Reservation, Reservations},
};
use crate::{context::Context, primary::history::seating::Seating};

/// Over half a second of the fleet's peak, in about 100 MB.
const MAX_RESERVATIONS: usize = 1 << 18;
/// How long a reservation outlasts its caller's deadline.
const GRACE: Duration = Duration::from_millis(250);
/// The largest object at 300 KB a second.
const LONGEST_WRITE: Duration = Duration::from_secs(3600);
const MAX_AVOIDED: usize = 64;

/// One request, and the parts of the primary that granting it changes.
pub(in crate::primary) struct Granting<'a> {
    pub writer: ConnectionId,
    pub tenant: TenantId,
    pub request: &'a Reserve,
    /// The disk that the writer lends, if it is open. An error is the answer for every block that needs room.
    pub own_disk: Result<Option<NamespaceNumber>, Reserved>,
    pub namespaces: &'a mut Namespaces,
    pub reservations: &'a mut Reservations,
    pub evictions: &'a mut Evictions,
    pub placement: &'a mut Placement,
    pub declined: &'a mut Declined,
    pub admission: &'a Admission,
    pub ticket: Ticket,
    /// What the blocks so far wait for.
    pub wait: Option<Wait>,
    /// Whether one of them waits for something that all the rest would wait for too.
    pub is_held_up: bool,
}

/// A block that is not stored, and what the eviction policy makes of it.
struct Block<'a> {
    wanted: &'a Wanted,
    /// The hidden or expired object that its key holds.
    replaces: Option<ObjectId>,
    rank: Rank,
    /// From 0 for the saves likeliest to be read, to 1.
    standing: f64,
    /// Whether this request has just been granted the block before it.
    follows_grant: bool,
    next: Option<KeyDigest>,
    position: Position,
}

/// What is wrong with a request, if anything.
pub(crate) fn mistake(cx: &Context, tenant: TenantId, request: &Reserve) -> Option<String> {
    if !(1..=MAX_COPIES).contains(&request.copies.into()) {
        Some(format!("a put takes 1 to {MAX_COPIES} copies"))
    } else if request.objects.iter().any(|wanted| !(1..=MAX_OBJECT_BYTES).contains(&wanted.identity.size)) {
        Some(format!("an object takes 1 to {MAX_OBJECT_BYTES} bytes"))
    } else if request.objects.iter().any(|wanted| !is_footprint(wanted.identity.size, wanted.footprint)) {
        Some("an object's footprint is whole blocks: at least one, and no more than it takes uncompressed".into())
    } else if request.leading.len() > MAX_LEADING {
        Some(format!("a put may name at most {MAX_LEADING} leading blocks"))
    } else if !cx.catalog.can_enrol(tenant) {
        Some(format!("the cluster already has {MAX_TENANTS} tenants"))
    } else {
        None
    }
}

/// Remembers the blocks of a chain that its writer gave up, as if they had been declined here.
pub(crate) fn unsaved(cx: &mut Context, tenant: TenantId, blocks: &[Wanted]) {
    if blocks.is_empty() {
        return;
    }
    for (wanted, rank) in blocks.iter().zip(assess(cx, tenant, blocks, false)) {
        let key = wanted.identity.key;
        if cx.catalog.copies(Name { tenant, key }).next().is_none() {
            cx.ranking.declined(key, rank);
            cx.out.totals.declined += 1;
        }
    }
}

/// One rank for each block of a chain, which is not empty.
fn assess(cx: &Context, tenant: TenantId, blocks: &[Wanted], pinned: bool) -> Few<Rank> {
    let keys: Few<_> = blocks.iter().map(|wanted| wanted.identity.key).collect();
    let parent = parent(&blocks[0]).and_then(|key| cx.catalog.copies(Name { tenant, key }).next());
    let ends_chain = blocks[blocks.len() - 1].link.is_none_or(|link| link.is_last);
    cx.ranking.view.assess(&kvkeep_eviction::Save { keys: &keys, parent, depth: depth(&blocks[0]), ends_chain, pinned })
}

impl Granting<'_> {
    /// `held` is what the request's keys hold. `None` if the primary is too busy.
    pub fn answer(mut self, cx: &mut Context, held: &Held) -> Option<(Vec<Reserved>, Option<Wait>)> {
        if cx.out.is_backed_up() || cx.ranking.is_backed_up() || self.reservations.len() > MAX_RESERVATIONS {
            return None;
        }
        let mut answers = Vec::with_capacity(self.request.objects.len());
        let follows = |a: &Wanted, b: &Wanted| a.link.is_some() && parent(b) == Some(a.identity.key);
        for blocks in self.request.objects.chunk_by(follows) {
            self.answer_chain(cx, blocks, held, &mut answers);
        }
        Some((answers, self.wait))
    }

    fn answer_chain(&mut self, cx: &mut Context, blocks: &[Wanted], held: &Held, answers: &mut Vec<Reserved>) {
        let (tenant, request, first) = (self.tenant, self.request, answers.len());
        let (catalog, mut readable, mut existing) = (cx.catalog, Vec::new(), 0);
        // Most saves are of new keys only, and need no directory.
        let directory = (!held.all().is_empty()).then(|| self.namespaces.directory());
        let find = |at, readable: &mut _| match &directory {
            Some(directory) => directory.find(catalog, held.copies(first + at), readable),
            None => Err(Found::Miss),
        };
        let ranks = assess(cx, tenant, blocks, self.request.pin);
        // The leading blocks that exist count as used.
        while existing < blocks.len() && find(existing, &mut readable).is_ok() {
            existing += 1;
            answers.push(Reserved::Exists);
        }
        let used = Vec::from_iter(readable.iter().map(|&slot| Used::of(cx.catalog, slot)));
        cx.ranking.used(tenant, &used);
        let Some(head) = blocks.get(existing) else { return };

        self.placement.refresh(cx, self.namespaces, self.evictions);
        let unsaved = &blocks[existing..];
        let mut chain = Chain::before(cx, self.reservations, self.evictions, self.placement, tenant, unsaved, request);
        let mut is_cut = parent(head).is_some_and(|key| self.declined.has(Name { tenant, key }));
        let (mut standing, mut is_blocked, mut awaits_room) = (0.0f64, self.is_held_up, false);
        let place = admission::place_among_equals(head.identity.key);
        for (at, wanted) in blocks.iter().enumerate().skip(existing) {
            // A disk that is still mounting has room that does not count yet.
            is_cut |= chain.outgrows_with(wanted) && self.own_disk != Err(Reserved::Later);
            // A block is of no use without those before it.
            standing = standing.max(cx.ranking.view.standing(ranks[at]));
            let own_standing = cx.ranking.view.standing_among_equals(ranks[at], place);
            is_cut |= wanted.link.is_some() && !self.admission.admits(tenant, own_standing);
            let replaces = held.copies(first + at).first().map(|&slot| cx.catalog.record(slot).object);
            let next = blocks.get(at + 1).map(|next| next.identity.key);
            let follows_grant = at > 0 && matches!(answers.last(), Some(Reserved::Granted(_)));
            let position = match at == existing {
                true => Position::Leads(unsaved[1..].iter().map(|it| it.footprint).sum()),
                false if awaits_room && !is_blocked => Position::Follows,
                false => Position::Alone,
            };
            let block = Block { wanted, replaces, rank: ranks[at], standing, follows_grant, next, position };
            let answer = match find(at, &mut readable) {
                Ok(()) => Reserved::Exists,
                Err(Found::Later) => Reserved::Later,
                Err(_) if self.is_busy(wanted) => Reserved::Busy,
                Err(_) if is_cut => Reserved::Declined,
                // A plan holds room, which the blocks before it may be waiting for.
                Err(_) if is_blocked && !self.has_plan(wanted) => Reserved::Later,
                Err(_) => match self.grant(cx, &mut chain, &block) {
                    Ok(grants) => Reserved::Granted(grants),
                    Err(Unplaced::Waits(wait)) => {
                        *(if matches!(wait, Wait::Room | Wait::Holes) { &mut awaits_room } else { &mut is_blocked }) =
                            true;
                        self.note(wait);
                        Reserved::Later
                    }
                    Err(Unplaced::Answer(answer)) => {
                        is_blocked |= answer == Reserved::Later;
                        answer
                    }
                },
            };
            if answer == Reserved::Declined {
                is_cut = true;
                self.decline(cx, &block, at + 1 == blocks.len());
            }
            if matches!(answer, Reserved::Declined | Reserved::Refused(_) | Reserved::Unwitnessed) {
                self.end_chain_before(cx, wanted);
            }
            answers.push(answer);
        }
    }

    fn has_plan(&self, wanted: &Wanted) -> bool {
        self.placement.queue.get(Name { tenant: self.tenant, key: wanted.identity.key }).is_some_and(|it| it.has_plan)
    }

    /// A request waits for the policy, or else for the room that is coming, or else for what its first block does.
    fn note(&mut self, wait: Wait) {
        let is_for_policy = |wait| matches!(wait, Wait::Policy(_));
        self.is_held_up |=
            is_for_policy(wait) || matches!(wait, Wait::Turn(Line::Pool(_) | Line::Quota(_) | Line::Records));
        if self.wait.is_none_or(|earlier| !is_for_policy(earlier) && (is_for_policy(wait) || wait == Wait::Room)) {
            self.wait = Some(wait);
        }
    }

    /// The block will not be stored, so eviction need no longer keep the chain for it.
    fn end_chain_before(&mut self, cx: &mut Context, wanted: &Wanted) {
        let Some(parent) = parent(wanted).map(|key| Name { tenant: self.tenant, key }) else { return };
        self.reservations.forget_next(parent, wanted.identity.key);
        if self.evictions.growing.expected_after(parent.key) == Some(wanted.identity.key) {
            self.evictions.growing.end(cx, parent);
        }
    }

    fn is_busy(&mut self, wanted: &Wanted) -> bool {
        let name = Name { tenant: self.tenant, key: wanted.identity.key };
        // It may be held by an earlier sending of this very request.
        self.reservations.get(name).is_some()
            && (self.reservations.take_aborted(name, wanted.identity.object))
                .map(|earlier| earlier.cancel(self.namespaces, self.evictions))
                .is_none()
    }

    fn deadline(&self, now: Time) -> Time {
        self.call_deadline(now).min(now + MAX_RESERVATION)
    }

    fn call_deadline(&self, now: Time) -> Time {
        now + LONGEST_WRITE.min(Duration::from_millis(self.request.hold_ms.into()) + GRACE)
    }

    fn decline(&mut self, cx: &mut Context, block: &Block, ends_request: bool) {
        let name = Name { tenant: self.tenant, key: block.wanted.identity.key };
        self.placement.queue.take(name);
        cx.ranking.declined(name.key, block.rank);
        cx.out.totals.declined += 1;
        if ends_request && block.wanted.link.is_some() {
            self.declined.insert(name, self.deadline(cx.now));
        }
    }

    fn grant(&mut self, cx: &mut Context, chain: &mut Chain, block: &Block) -> Result<Few<Grant>, Unplaced> {
        let (&Wanted { identity, footprint: bytes, .. }, request) = (block.wanted, self.request);
        let (name, deadline) = (Name { tenant: self.tenant, key: identity.key }, self.deadline(cx.now));
        let own_disk = self.own_disk.clone()?;
        let seating = Seating { catalog: cx.catalog, namespaces: self.namespaces };
        if let Some(answer) = seating.holds_up_put(name, block.replaces.is_some()) {
            return Err(answer.into());
        }
        if let Some(parent) = parent(block.wanted).filter(|_| !block.follows_grant) {
            self.evictions.growing.expect(cx, Name { key: parent, ..name }, name.key, deadline);
        }
        let charge = Charge::of(cx.catalog, name.tenant, bytes, request.copies);
        let avoid = &request.avoid[..request.avoid.len().min(MAX_AVOIDED)];
        let need = Need {
            name,
            bytes,
            writer: Some(self.writer),
            beside: &[],
            avoid,
            prefer: chain.prefer(own_disk),
            standing: block.standing,
            nodes_only: false,
            needs_reach: false,
        };
        let time_left = Some(Duration::from_millis(request.hold_ms.into()));
        let put = Put {
            need,
            copies: request.copies.into(),
            charge,
            ticket: self.ticket,
            time_left,
            position: block.position,
        };
        let placed = self.placement.plan(cx, self.namespaces, self.evictions, &put);
        let home = match &placed {
            Ok(placed) => Some(placed[0].0),
            Err(_) => self.placement.queue.get(name).and_then(|waiter| Some(waiter.steps.first()?.home)),
        };
        home.into_iter().for_each(|home| chain.went_to(block.wanted, self.placement.node_of(home)));

        let (mut holds, mut grants, mut debts) = (Few::new(), Few::new(), Few::new());
        for (home, debt) in placed? {
            debts.push(debt);
            self.placement.spend(cx.now, home, bytes);
            self.placement.reachability.granted(cx.now, self.writer, name.tenant, home);
            let priority = ((1.0 - block.standing) * f64::from(u8::MAX)) as u8;
            let (hold, grant) = allocate(self.namespaces, cx.catalog, home, name.tenant, &identity, bytes);
            holds.push(hold);
            grants.push(Grant { priority, ..grant });
        }
        self.declined.granted(name);
        self.evictions.charge(charge);
        let expires_unix_s =
            if request.ttl_s == 0 { 0 } else { cx.unix_s.saturating_add(request.ttl_s).saturating_add(1) };
        let terms = StorageOptions { expires_unix_s, copies: request.copies, pinned: false };
        let hint = PolicyHint { rank: block.rank.0, parent: parent(block.wanted) };
        let save = Save {
            tenant: name.tenant,
            identity,
            run_keys: Vec::new(),
            replaces: block.replaces.into_iter().collect(),
            places: Few::new(),
            hint,
            terms,
        };
        self.reservations.insert(Reservation {
            save,
            holds,
            proposed: Few::new(),
            connection: self.writer,
            charge,
            debts,
            granted: cx.now,
            deadline,
            call_deadline: self.call_deadline(cx.now),
            next: block.next,
        });
        Ok(grants)
    }
}

/// Takes ranges of a disk that has just been found to have room.
pub(crate) fn allocate(
    namespaces: &mut Namespaces,
    catalog: &Catalog,
    home: NamespaceNumber,
    tenant: TenantId,
    identity: &Identity,
    bytes: u64,
) -> (Hold, Grant) {
    let serving = namespaces.serving(home).expect("it was chosen");
    serving.allocate(catalog, tenant, identity, bytes).expect("it has room")
}
