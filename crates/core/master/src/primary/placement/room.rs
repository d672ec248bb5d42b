//! Evicting for a put that found no room.

use std::time::Duration;

use kvkeep_catalog::NamespaceNumber;
use kvkeep_namespace::Serving;
use kvkeep_protocol::{
    Time,
    limits::{MAX_EXTENTS, MAX_OBJECT_BYTES},
    objects::{NoRoom, Reserved},
    probe,
};

use super::search::Search;
use crate::{
    context::Context,
    primary::eviction::{Amount, Cleared, Effort, Evictions},
    ranking::Scope,
};

/// A put that has not asked again for this long has given up.
const CLAIM_LIFETIME: Duration = Duration::from_secs(1);
/// Bounds the work of one put where most disks have nothing to give up. Its next try starts at another.
const DISKS_TRIED: usize = 8;

/// Room that is being freed for a put that waits.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub home: NamespaceNumber,
    pub bytes: u64,
    pub until: Time,
    /// Whether whole windows of the disk have been evicted for it.
    has_windows: bool,
}

impl Claim {
    pub fn renewed(self, now: Time) -> Self {
        Self { until: now + CLAIM_LIFETIME, ..self }
    }
}

/// Evicts for the copy on the first disk, from `first` on, that can give up enough.
pub(super) fn make_room(
    cx: &mut Context,
    evictions: &mut Evictions,
    search: &Search,
    first: NamespaceNumber,
    earlier: Option<Claim>,
) -> Result<Claim, Reserved> {
    probe::reached("master: a put waited for an eviction");
    if !cx.ranking.is_at_hand() {
        return earlier.ok_or(Reserved::Later);
    }
    let (bytes, until) = (search.need.bytes, cx.now + CLAIM_LIFETIME);
    let only_of = match search.is_room_disputed(first) {
        true => Some(cx.catalog.tenant_number(search.need.name.tenant).ok_or(Reserved::Declined)?),
        false => None,
    };
    // Others' claims give way last, as the later blocks of a chain may hold all the room that an earlier one needs.
    for (effort, heeds_claims) in [(Effort::Usual, true), (Effort::LastResort, true), (Effort::LastResort, false)] {
        let mut is_room_coming = false;
        for home in search.evicting_from(first).take(DISKS_TRIED) {
            let (serving, logged) = (search.open(home).expect("it was just checked"), cx.catalog.namespace(home));
            let (scope, free) = (Scope::Namespace(home), serving.free_bytes());
            let freeing = evictions.freeing(scope);
            let is_being_written = free + logged.usage.bytes < logged.mounted.disk.geometry.data.length;
            is_room_coming |= is_being_written || effort == Effort::LastResort && freeing != Amount::NONE;
            let claimed = if heeds_claims { search.pools[home].claimed } else { 0 };
            let most_free = room_for_puts(serving, logged);
            if most_free == 0 && bytes > free + freeing.bytes {
                continue;
            }
            let wanted = Amount {
                bytes: (bytes + claimed).min(most_free.max(bytes)).saturating_sub(free + freeing.bytes),
                extents: bytes
                    .div_ceil(mean_footprint(logged))
                    .min(MAX_EXTENTS as u64)
                    .saturating_sub(serving.index_room(logged) + freeing.extents),
            };
            if wanted.bytes > logged.usage.bytes - freeing.bytes {
                continue;
            }
            let earlier = earlier.filter(|claim| claim.home == home);
            let claim = Claim { home, bytes, until, has_windows: earlier.is_some_and(|claim| claim.has_windows) };
            let is_in_pieces = wanted == Amount::NONE && freeing == Amount::NONE;
            if is_in_pieces && serving.can_allocate(logged, bytes) {
                return Ok(claim);
            }
            if is_in_pieces || earlier.is_none() && bytes > MAX_EXTENTS as u64 * mean_footprint(logged) {
                if claim.has_windows || only_of.is_some() {
                    return Err(Reserved::Declined);
                }
                return match evictions.evict_windows(cx, home, serving.free_map(), bytes) {
                    Cleared::Yes => Ok(Claim { has_windows: true, ..claim }),
                    Cleared::NotYet => Err(Reserved::Later),
                    Cleared::No if is_being_written => continue,
                    Cleared::No => Err(Reserved::Declined),
                    Cleared::TooMuchPinned => Err(Reserved::Refused(NoRoom::Pinned)),
                };
            }
            let victims_from = only_of.map_or(scope, |tenant| Scope::TenantOn(home, tenant));
            if evictions.evict_all_of(cx, victims_from, wanted, effort) {
                return Ok(claim);
            }
        }
        if is_room_coming {
            return Err(Reserved::Later);
        }
    }
    Err(if only_of.is_some() { Reserved::Declined } else { Reserved::Refused(NoRoom::Pinned) })
}

/// The most free space that is worth evicting for. Any number of puts may evict and then give up, as in an overload, so
/// those that wait and those under way get only half of the disk between them, and one put more.
pub(super) fn room_for_puts(serving: &Serving, logged: &kvkeep_catalog::Namespace) -> u64 {
    let capacity = logged.mounted.disk.geometry.data.length;
    let being_written = capacity.saturating_sub(serving.free_bytes() + logged.usage.bytes);
    (capacity / 2).saturating_sub(being_written)
}

/// That of the largest object, if the disk is empty.
fn mean_footprint(logged: &kvkeep_catalog::Namespace) -> u64 {
    logged.usage.bytes.checked_div(logged.usage.records).unwrap_or(MAX_OBJECT_BYTES)
}
