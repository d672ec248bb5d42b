//! Ending the alarm of a lent disk that has seen lost history. It stops only its own tenant, and a purge of that tenant ends it.
//!
//! A lent disk's mark from an epoch before its tenant's last purge proves nothing. So the epoch first moves past the lost ones,
//! and the marks which raised the alarm never count again.

use std::mem;

use kvkeep_protocol::{
    Epoch, TenantId, Time,
    admin::{AdminReply, AdminRequest},
};

use crate::{Master, context::Caller, role::Role};

/// More failovers than a lost stretch of history is likely to hold. The tenant's disks that are away may have seen them.
const PURGE_LEAP: u32 = 1024;

impl Master {
    /// Whether the purge waits for a promotion, which this begins.
    pub(crate) fn leaps_for_purge(&mut self, now: Time, caller: Caller, tenant: TenantId) -> bool {
        let Role::Primary(primary) = &self.role else { return false };
        // A purge that was already in the log ends the logged alarm, and leaves the disk refused.
        let is_alarmed = self.catalog().doubts().lost.contains_key(&Some(tenant))
            || primary.disks_ahead().any(|(_, owner)| owner == Some(tenant));
        let Some(lost) = primary.lost_epoch(&self.catalog()).filter(|_| is_alarmed) else { return false };
        self.promote(now, Epoch(lost.0.saturating_add(PURGE_LEAP)));
        self.purges_after_leap.push((caller, tenant));
        true
    }

    pub(crate) fn purge_after_leap(&mut self, now: Time) {
        if matches!(self.role, Role::Promoting { .. }) {
            return;
        }
        for (caller, tenant) in mem::take(&mut self.purges_after_leap) {
            if self.as_primary(now, |primary, cx| primary.admin(cx, caller, AdminRequest::Purge(tenant))).is_none() {
                self.out.answer(caller, AdminReply::NotPrimary);
            }
        }
    }
}
