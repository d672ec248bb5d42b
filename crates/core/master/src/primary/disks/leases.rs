//! When to give up on a node. Giving up hides its records, and drops them only once the retention has run out.

use std::{collections::BTreeSet, mem, time::Duration};

use kvkeep_catalog::{Command, DiskCommand, Mounted, NamespaceNumber};
use kvkeep_namespace::{Namespaces, Serving};
use kvkeep_protocol::{
    ConnectionId, MountGeneration,
    mount::{Health, NodeOrder},
    probe,
};

use crate::{context::Context, primary::history::seating::Seating};

/// Rounds further apart than this mean that the primary itself was stalled.
const STALL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Leases {
    /// The mounts whose expiry, or if they are dormant whose forgetting, is in the log.
    proposed: BTreeSet<(MountGeneration, bool)>,
}

pub(crate) fn heartbeat(
    cx: &mut Context,
    namespaces: &mut Namespaces,
    link: ConnectionId,
    number: NamespaceNumber,
    health: Health,
) {
    let mounted = &cx.catalog.namespace(number).mounted;
    if namespaces.heard(cx.now, number, health) {
        tracing::info!(namespace = %mounted.id, ?health, "heard from");
    }
    let oldest_grant = namespaces[number].serving().map(Serving::oldest_grant).unwrap_or_default();
    cx.out.order(
        link,
        mounted.id,
        NodeOrder::Alive {
            mark: cx.catalog.mark(),
            oldest_grant,
            #[cfg(feature = "next-release")]
            note: cx.catalog.note(),
        },
    );
}

impl Leases {
    /// `gap` is the time since the last round.
    pub fn review(&mut self, cx: &mut Context, namespaces: &mut Namespaces, gap: Duration) {
        if gap > STALL {
            probe::reached("master: forgave its own stall");
        }
        for number in namespaces.review(cx.now, if gap > STALL { gap } else { Duration::ZERO }) {
            let mounted = &cx.catalog.namespace(number).mounted;
            tracing::warn!(namespace = %mounted.id, address = %mounted.disk.address, "silent");
        }
        let earlier = mem::take(&mut self.proposed);
        for (number, namespace) in namespaces.iter() {
            let mounted = &cx.catalog.namespace(number).mounted;
            if let Some(command) = giving_up(cx, namespaces, mounted, cx.now - namespace.heard) {
                let step = (mounted.mount, mounted.is_dormant());
                if !earlier.contains(&step) {
                    cx.out.propose(&command);
                }
                self.proposed.insert(step);
            }
        }
    }
}

fn giving_up(cx: &Context, namespaces: &Namespaces, mounted: &Mounted, unheard: Duration) -> Option<Command> {
    let &Mounted { id: namespace, mount, .. } = mounted;
    let Some(since) = mounted.dormant_since_unix_s else {
        let unix_s = cx.unix_s.max(cx.time.latest_unix_s);
        return (unheard > cx.config.lease).then_some(Command::Disk(DiskCommand::Expire { namespace, mount, unix_s }));
    };
    // The cluster's time includes outages, in which no disk could return, so part of the retention must also pass under
    // this primary. All of it must if no other master's clock vouched for how long the last outage was.
    let retention = cx.config.retention;
    let own_part = if cx.time.is_vouched_for { retention / 7 } else { retention };
    let is_past_retention = |since| u64::from(cx.unix_s.saturating_sub(since)) > retention.as_secs();
    let has_run_out = is_past_retention(since) && unheard > own_part;
    // No length of silence shows that a witness is gone, so only an operator gives up on one that is needed.
    let is_kept = |disk: &Mounted| !disk.dormant_since_unix_s.is_some_and(is_past_retention);
    let is_needed = || Seating { catalog: cx.catalog, namespaces }.is_needed(mounted, is_kept);
    (!mounted.forgetting && has_run_out && !is_needed())
        .then_some(Command::Disk(DiskCommand::Forget { namespace, mount }))
}
