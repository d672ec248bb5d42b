//! A node's messages about one of its disks, and the jobs that they start.

use kvkeep_catalog::{
    Absence, Catalog, Cause, Command, CopyName, DiskCommand, Mounted, Name, NamespaceNumber, ObjectCommand,
};
use kvkeep_protocol::{
    ConnectionId, NamespaceId, TenantId,
    mount::{CopyId, NodeMessage, NodeOrder},
    probe,
};

use crate::{
    context::Context,
    job::{Finished, Outcome},
    primary::{
        Primary,
        copies::{CopyOutcome, Parts},
        disks::{leases, mounts::MountRequest},
        reads::Read,
    },
};

impl Primary {
    pub fn node_message(
        &mut self,
        cx: &mut Context,
        link: ConnectionId,
        owner: Option<TenantId>,
        id: NamespaceId,
        message: NodeMessage,
    ) {
        let (catalog, namespaces) = (cx.catalog, &mut self.namespaces);
        let linked = catalog.namespace_number(id).filter(|&number| namespaces[number].link == Some(link));
        let current = linked.map(|number| catalog.namespace(number).mounted.mount);
        // A drive that has failed loses its lease and so its link, and its node goes on saying why.
        if let NodeMessage::Heartbeat(health, load) = &message
            && let Some(number) =
                catalog.namespace_number(id).filter(|&it| catalog.namespace(it).mounted.owner == owner)
        {
            self.placement.health.heartbeat(cx.now, catalog, number, *health, load);
        }
        match message {
            _ if catalog.kept_disk(id).is_none_or(|it| it.owner != owner) => {}
            NodeMessage::Mount(_) | NodeMessage::Heartbeat(..) => self.witnesses.tenure.heard(cx, link, id),
            NodeMessage::Pong(ping) => self.witnesses.tenure.ponged(cx.now, id, ping),
            _ => {}
        }
        match (message, linked) {
            (NodeMessage::Mount(mount), _) => {
                let request = MountRequest { connection: link, owner, namespace: id, mount };
                self.roll_call.shown(cx, &request);
                self.mounts.requested(&request);
                self.reads.push(cx, Read::Mount(Box::new(request)));
            }
            (NodeMessage::Heartbeat(..), None) => {
                self.roll_call.heard(owner, id);
                self.mounts.stray_heartbeat(cx, link, id);
            }
            (NodeMessage::Heartbeat(health, load), Some(number)) => {
                self.placement.loads.heard(number, &load);
                self.placement.parked.is_due |= self.placement.pings.heard(cx.now, number);
                leases::heartbeat(cx, namespaces, link, number, health);
            }
            (NodeMessage::Fenced { epoch, mount }, Some(number))
                if (epoch, Some(mount)) == (catalog.epoch(), current) =>
            {
                self.witnesses.fenced(id);
                self.openings.fenced(cx, namespaces, number, self.mounts.grant_key(&catalog.namespace(number).mounted));
            }
            (NodeMessage::Report { mount, from, copies, next }, Some(number)) if Some(mount) == current => {
                self.openings.page(cx, namespaces, link, number, (from, next), |report| report.add_list(copies.0));
            }
            (NodeMessage::Digests { mount, from, ranges }, Some(number)) if Some(mount) == current => {
                let next = ranges.last().and_then(|range| range.last.0.checked_add(1));
                self.openings.page(cx, namespaces, link, number, (from, next), |it| it.add_digests(from, &ranges));
            }
            (NodeMessage::Listed { token, copies }, Some(number)) => {
                self.openings.listed(cx, namespaces, number, token, copies);
            }
            (NodeMessage::Described(described), Some(number)) => {
                self.openings.described(cx, namespaces, &mut self.sweeps, number, described);
            }
            (NodeMessage::Lost { mount, tenant, key, copy, is_corrupt }, Some(number)) if Some(mount) == current => {
                drop_lost(cx, number, copy_name(cx.catalog, Name { tenant, key }, copy), is_corrupt);
            }
            (NodeMessage::Tried { mount, tenant, key, copy, is_readable }, Some(number)) if Some(mount) == current => {
                set_readable(cx, number, copy_name(cx.catalog, Name { tenant, key }, copy), is_readable);
            }
            (NodeMessage::IndexUnreadable { mount, restored }, Some(number)) if Some(mount) == current => {
                self.openings.index_unreadable(cx, namespaces, link, number, restored);
            }
            (NodeMessage::Copied { tenant, key, copy, durable }, Some(number)) => {
                let (copies, mut parts) = self.copying();
                copies.copied(
                    cx,
                    &mut parts,
                    number,
                    Name { tenant, key },
                    copy,
                    if durable { CopyOutcome::Durable } else { CopyOutcome::Failed },
                );
            }
            (NodeMessage::CopyNotBegun { tenant, key, copy }, Some(number)) => {
                let (copies, mut parts) = self.copying();
                copies.copied(cx, &mut parts, number, Name { tenant, key }, copy, CopyOutcome::NotBegun);
            }
            // As with any copy, none begins while a purge is in the log.
            (NodeMessage::MostRead(objects), Some(number)) if !self.admin.is_purge_in_log() => {
                let Self { relief, evictions, placement, copies, .. } = self;
                relief.shed(cx, &mut Parts { namespaces, evictions, placement }, copies, number, &objects);
            }
            // A node of 0.5.0 says so. Extras now stay until their room is needed.
            (NodeMessage::Unread(_), _) => {}
            (NodeMessage::Pong(ping), Some(number)) => {
                namespaces.ponged(number, ping);
                self.placement.parked.is_due |= self.placement.pings.heard(cx.now, number);
                self.mounts.ponged(cx, link, ping);
                self.openings.ponged(cx, namespaces, &mut self.sweeps, number, ping);
            }
            (NodeMessage::Stopping, Some(number)) => {
                let is_done = self.placement.health.stopping(cx.now, number) && self.copies.is_covered(number);
                cx.out.order(link, id, NodeOrder::Covering { is_done });
            }
            (NodeMessage::Witnessed(mark), Some(_)) => self.witnesses.witnessed(catalog, id, mark),
            (NodeMessage::Erased(below), Some(number)) => self.purges.erased(cx, number, below),
            (NodeMessage::ErasedInPart(below), Some(number)) => self.purges.erased_in_part(cx.catalog, number, below),
            _ => probe::reached("master: ignored an earlier instance's message"),
        }
    }

    pub fn finished(&mut self, cx: &mut Context, Finished { id, outcome }: Finished) {
        let Self { namespaces, sweeps, openings, .. } = self;
        match outcome {
            Outcome::Merged(merged) => openings.merged(cx, namespaces, sweeps, id, merged),
            Outcome::Rebuilt(rebuilt) => {
                openings.rebuilt(cx, namespaces, sweeps, rebuilt);
                self.copies.trim_soon();
            }
            Outcome::Scanned(found) => {
                sweeps.scanned(id, found, |disk, found| self.copies.audited(cx.catalog, disk, found))
            }
        }
    }
}

fn drop_lost(cx: &mut Context, home: NamespaceNumber, lost: CopyName, is_corrupt: bool) {
    let catalog = cx.catalog;
    // Most come from readers that held a location across an eviction, and name no record.
    // Nor is it news that a node does not have an absent copy.
    if catalog.find_copy(home, lost).is_some_and(|slot| is_corrupt || catalog.absence(slot).is_none()) {
        let &Mounted { id: namespace, mount, .. } = &catalog.namespace(home).mounted;
        tracing::warn!(%namespace, object = %lost.copy.object, "a node has lost a copy");
        probe::reached("master: a node declared a copy lost");
        cx.out.propose(&Command::Object(ObjectCommand::Drop {
            namespace,
            cause: Cause::Lost(mount),
            copies: vec![lost],
        }));
    }
}

fn set_readable(cx: &mut Context, home: NamespaceNumber, copy: CopyName, is_readable: bool) {
    let catalog = cx.catalog;
    // A node repeats that it can't read a copy, but says only once that it can, perhaps before the log has hidden it.
    if catalog.find_copy(home, copy).is_some_and(|slot| is_readable || catalog.absence(slot).is_none()) {
        let &Mounted { id: namespace, mount, .. } = &catalog.namespace(home).mounted;
        let absence = (!is_readable).then_some(Absence::Unreadable);
        cx.out.propose(&Command::Disk(DiskCommand::SetAbsence { namespace, mount, absence, copies: vec![copy] }));
    }
}

/// A node names a run by one of its blocks, which may be dead.
fn copy_name(catalog: &Catalog, block: Name, copy: CopyId) -> CopyName {
    CopyName { name: catalog.name_of_object(block, copy.object), copy }
}
