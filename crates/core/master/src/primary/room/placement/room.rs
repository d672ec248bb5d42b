//! Evicting for a put that found no room.
//!
//! Invariant: the puts that wait on a disk or are under way there have together evicted no more than would leave it full, or
//! else there is only one. As much again may have stalled. So those that give up cost little, however many there are.

use kvkeep_catalog::{NamespaceNumber, Record};
use kvkeep_protocol::{
    Time,
    limits::{BLOCK_BYTES, MAX_EXTENTS, MAX_OBJECT_BYTES},
    objects::{NoRoom, Reserved},
    probe,
};

use super::{Prefer, search::Search};
use crate::{
    context::Context,
    primary::room::eviction::{Amount, CLAIM_LIFETIME, Cleared, Crowd, Effort, Evictions},
    ranking::Scope,
};

/// A claim outlives a put that gives up. So that such claims can't take the whole headroom, a disk's claims hold one part in
/// this many of it, or room for a few puts.
const CLAIMED_PART: u64 = 100;
const FEW_CLAIMS: u64 = 4;
/// Bounds the work of one put where most disks have nothing to give up. Its next try starts at another. Disks that are
/// mostly pinned do not count, since they seldom take their turn and so gather at the front.
pub(super) const DISKS_TRIED: usize = 8;

/// Room that is being freed for a put that waits.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub home: NamespaceNumber,
    pub bytes: u64,
    pub until: Time,
    /// Until then it only keeps others off the room that the puts under way leave.
    pub has_evicted: bool,
    /// Whether whole windows of the disk have been evicted for it.
    has_windows: bool,
}

impl Claim {
    /// It holds once it has been renewed.
    pub fn new(home: NamespaceNumber, bytes: u64) -> Self {
        Self { home, bytes, until: Time::default(), has_evicted: false, has_windows: false }
    }

    pub fn renewed(self, now: Time) -> Self {
        Self { until: now + CLAIM_LIFETIME, ..self }
    }
}

/// Evicts for the copy on the first disk, from `first` on, that can give up enough. Gives no claim if the put has
/// only to wait for those ahead of it.
pub(super) fn make_room(
    cx: &mut Context,
    evictions: &mut Evictions,
    search: &Search,
    first: NamespaceNumber,
    earlier: Option<Claim>,
) -> Result<Option<Claim>, Reserved> {
    probe::reached("master: a put waited for an eviction");
    if !cx.ranking.is_at_hand() {
        return earlier.map(Some).ok_or(Reserved::Later);
    }
    let bytes = search.need.bytes;
    let only_of = match search.is_room_disputed(first) {
        true => Some(cx.catalog.tenant_number(search.need.name.tenant).ok_or(Reserved::Declined)?),
        false => None,
    };
    let may_scan = evictions.may_scan(cx.now);
    for effort in [Effort::Usual, Effort::LastResort] {
        let (mut is_room_coming, mut tried, mut lacks_windows) = (false, 0, None);
        for home in search.evicting_from(first) {
            tried += usize::from(!is_mostly_pinned(cx, home));
            if tried > DISKS_TRIED {
                break;
            }
            let (serving, logged) = (search.open(home).expect("it was just checked"), cx.catalog.namespace(home));
            let (scope, free, geometry) = (Scope::Namespace(home), serving.free_bytes(), logged.mounted.disk.geometry);
            let (freeing, claimed) = (evictions.freeing(scope), search.pools[home].claimed);
            let being_written = geometry.data.length.saturating_sub(free + logged.usage.bytes);
            is_room_coming |= being_written > 0 || effort == Effort::LastResort && freeing != Amount::NONE;
            let earlier = earlier.filter(|claim| claim.home == home);
            let claim = earlier.unwrap_or(Claim::new(home, bytes)).renewed(cx.now);

            let extents = bytes.div_ceil(mean_footprint(logged)).min(MAX_EXTENTS as u64);
            let wanted = Amount {
                bytes: (bytes + claimed).saturating_sub(free + freeing.bytes),
                extents: extents.saturating_sub(serving.index_room(logged) + freeing.extents),
            };
            let granted_extents =
                geometry.max_extents.saturating_sub(serving.index_room(logged) + logged.usage.extents);
            if evictions.is_crowded(cx.now, Crowd::Disk(home), geometry.data.length, being_written + claimed, bytes)
                || evictions.is_crowded(cx.now, Crowd::Index(home), geometry.max_extents, granted_extents, extents)
                || claimed >= (geometry.data.length / CLAIMED_PART).max(FEW_CLAIMS * bytes)
            {
                // The first to wait is next, so that smaller puts can't starve it.
                if claimed == 0 || earlier.is_some() {
                    return Ok(Some(claim));
                }
                is_room_coming = true;
                if matches!(search.need.prefer, Prefer::Node(_)) { break } else { continue }
            }
            if wanted.bytes > logged.usage.bytes - freeing.bytes {
                continue;
            }
            let is_in_pieces = wanted == Amount::NONE && freeing == Amount::NONE;
            if is_in_pieces && serving.can_allocate(logged, bytes) {
                return Ok(Some(claim));
            }
            if is_in_pieces || !claim.has_evicted && bytes > MAX_EXTENTS as u64 * mean_footprint(logged) {
                if claim.has_windows || only_of.is_some() {
                    return Err(Reserved::Declined);
                }
                if !may_scan {
                    return Err(Reserved::Later);
                }
                // While the disks have room, a quota keeps its tenant and the others from taking each other's.
                let (catalog, has_room) = (cx.catalog, search.has_room_in_reach(home));
                let own = catalog.tenant_number(search.need.name.tenant);
                let has_quota = |tenant| catalog.tenant(tenant).quota.is_some();
                let spares = |record: &Record| {
                    has_room && Some(record.tenant) != own && (has_quota(record.tenant) || own.is_some_and(has_quota))
                };
                match evictions.evict_windows(cx, home, serving.free_map(), bytes, spares) {
                    Cleared::Yes => return Ok(Some(Claim { has_evicted: true, has_windows: true, ..claim })),
                    Cleared::No if being_written > 0 => {}
                    Cleared::No => lacks_windows = Some(Reserved::Declined),
                    Cleared::TooMuchPinned => _ = lacks_windows.get_or_insert(Reserved::Refused(NoRoom::Pinned)),
                }
                continue;
            }
            let victims_from = only_of.map_or(scope, |tenant| Scope::TenantOn(home, tenant));
            let over_share = evictions.over_share.of_slots.filter(|_| wanted.bytes == 0 && only_of.is_none());
            if over_share
                .is_some_and(|tenant| evictions.evict_all_of(cx, Scope::TenantOn(home, tenant), wanted, effort))
                || evictions.evict_all_of(cx, victims_from, wanted, effort)
            {
                return Ok(Some(Claim { has_evicted: claim.has_evicted || wanted != Amount::NONE, ..claim }));
            }
        }
        if let Some(answer) = lacks_windows {
            return Err(answer);
        }
        // The later blocks of its chain go on, since they may hold the claims that it waits for.
        if is_room_coming {
            return Ok(None);
        }
    }
    Err(if only_of.is_some() { Reserved::Declined } else { Reserved::Refused(NoRoom::Pinned) })
}

fn is_mostly_pinned(cx: &Context, disk: NamespaceNumber) -> bool {
    let (pins, geometry) = (cx.catalog.namespace(disk).usage.pinned, cx.catalog.namespace(disk).mounted.disk.geometry);
    pins.bytes > geometry.data.length / 2 || pins.extents > geometry.max_extents / 2
}

/// That of the largest object, if the disk is empty.
fn mean_footprint(logged: &kvkeep_catalog::Namespace) -> u64 {
    logged.usage.bytes.checked_div(logged.usage.records).unwrap_or(MAX_OBJECT_BYTES).max(BLOCK_BYTES)
}
