//! The road out of quarantine: mount, fence, report, rebuild, open. A promotion and a remount both take it, and a
//! promotion skips only a report that the log already holds.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
};

use kvkeep_catalog::{Cause, Command, Doomed, MAX_NAMESPACES, Mounted, Name, NamespaceNumber};
use kvkeep_protocol::{
    ConnectionId, Epoch, InstanceId, NamespaceId, TenantId,
    data::GrantKey,
    limits::REPORT_PAGE,
    mount::{CopyId, Disk, Mark, Mount, MountRefusal, NodeMessage, NodeOrder, Reported},
    probe,
};
use kvkeep_space::FreeMap;

use super::{
    Primary, Waiter,
    namespace::{Namespace, Quarantined, Rebuilding, State},
    reads::Read,
};
use crate::{
    job::{JobId, Report, Work},
    turn::Turn,
};

const MAX_LABEL_BYTES: usize = 300;
/// Reports being received or merged at once: 100 MB at 100,000 copies each.
const CONCURRENT_REPORTS: usize = 32;
const MAX_REPORTED_COPIES: usize = 1 << 24;
/// A mark further ahead than this is not believed, so that one disk can't use up the epochs.
const MAX_EPOCHS_AHEAD: u32 = 4096;

pub(super) struct MountRequest {
    connection: ConnectionId,
    owner: Option<TenantId>,
    namespace: NamespaceId,
    mount: Mount,
}

/// A disk that has seen history which this log lacks.
pub(super) struct Ahead {
    pub connection: ConnectionId,
    pub seen: Mark,
    pub disk: Disk,
}

#[derive(Default)]
pub(super) struct Mounts {
    /// Mounts that are being confirmed or committed. A closed connection's are withdrawn.
    undecided: BTreeSet<(ConnectionId, NamespaceId)>,
    report_queue: VecDeque<NamespaceNumber>,
    pub ahead: BTreeMap<NamespaceId, Ahead>,
}

impl Mounts {
    pub fn unlink(&mut self, closed: &BTreeSet<ConnectionId>) {
        self.undecided.retain(|(connection, _)| !closed.contains(connection));
        self.ahead.retain(|_, ahead| !closed.contains(&ahead.connection));
    }
}

impl Primary {
    pub fn node_message(
        &mut self,
        turn: &mut Turn,
        connection: ConnectionId,
        owner: Option<TenantId>,
        id: NamespaceId,
        message: NodeMessage,
    ) {
        let linked =
            turn.catalog.namespace_number(id).filter(|&number| self.namespaces[number].link == Some(connection));
        match (message, linked) {
            (NodeMessage::Mount(mount), _) => {
                self.mounts.undecided.insert((connection, id));
                self.confirm_first(
                    turn,
                    Read::Mount(Box::new(MountRequest { connection, owner, namespace: id, mount })),
                );
            }
            (message, Some(number)) => self.mounted_message(turn, connection, number, message),
            (NodeMessage::Heartbeat(_), None) => {
                let refused = self.mounts.ahead.get(&id).is_some_and(|ahead| ahead.connection == connection);
                if !refused && !self.mounts.undecided.contains(&(connection, id)) {
                    turn.out.order(connection, id, NodeOrder::Remount);
                }
            }
            (_, None) => probe::reached("master: ignored an earlier instance's message"),
        }
    }

    fn mounted_message(&mut self, turn: &mut Turn, link: ConnectionId, number: NamespaceNumber, message: NodeMessage) {
        let &Mounted { id, mount: current, .. } = &turn.catalog.namespace(number).mounted;
        match message {
            NodeMessage::Heartbeat(health) => self.heartbeat(turn, link, number, health),
            NodeMessage::Fenced { epoch, mount } if mount == current && epoch == turn.catalog.epoch() => {
                self.fenced(turn, link, number)
            }
            NodeMessage::Report { mount, copies, last } if mount == current => {
                self.report(turn, link, number, copies, last)
            }
            NodeMessage::Lost { mount, tenant, key, copy } if mount == current => {
                let name = Name { tenant, key };
                let catalog = turn.catalog;
                // Most come from readers that held a location across an eviction, and name no record.
                if catalog
                    .copies(name)
                    .any(|slot| catalog.namespace_of(slot) == number && catalog.record(slot).copy_id() == copy)
                {
                    tracing::warn!(namespace = %id, object = %copy.object, "a node has lost a copy");
                    probe::reached("master: a node declared a copy lost");
                    turn.out.propose(&Command::Drop {
                        namespace: id,
                        cause: Cause::Lost(mount),
                        copies: vec![Doomed { name, copy }],
                    });
                }
            }
            NodeMessage::Copied { tenant, key, copy, durable } => {
                self.copied(turn, number, Name { tenant, key }, copy, durable)
            }
            _ => probe::reached("master: ignored an earlier instance's message"),
        }
    }

    pub(super) fn mount(&mut self, turn: &mut Turn, request: MountRequest) {
        let MountRequest { connection, owner, namespace, .. } = request;
        let known = turn.catalog.namespace_number(namespace).map(|number| &turn.catalog.namespace(number).mounted);
        let Mount { instance, replaces, .. } = request.mount;
        if let Err(refusal) = self.vet(turn, &request, known) {
            self.mounts.undecided.remove(&(connection, namespace));
            return turn.out.order(connection, namespace, NodeOrder::Refused(refusal));
        }
        if known.is_none_or(|old| old.yields_to(instance, replaces)) {
            turn.out.propose(&Command::Mount { namespace, instance, replaces, disk: request.mount.disk, owner });
            self.once_applied(turn, Waiter::Mount { connection, namespace, instance });
        } else {
            self.mount_decided(turn, connection, namespace, instance);
        }
    }

    fn vet(&mut self, turn: &Turn, request: &MountRequest, known: Option<&Mounted>) -> Result<(), MountRefusal> {
        let (Mount { disk, seen, .. }, epoch) = (&request.mount, turn.catalog.epoch());
        if known.is_some_and(|old| old.owner != request.owner) {
            return Err(MountRefusal::NotAllowed);
        }
        if !disk.geometry.is_valid()
            || disk.host.len().max(disk.address.as_str().len()) > MAX_LABEL_BYTES
            || known.is_none() && turn.catalog.namespaces().len() >= MAX_NAMESPACES
            || seen.is_some_and(|seen| seen.epoch > Epoch(epoch.0 + MAX_EPOCHS_AHEAD))
        {
            return Err(MountRefusal::Invalid);
        }
        // A disk with no records here has nothing to bring back, but would still refuse an epoch that isn't new to it.
        let at_risk = |seen: &Mark| known.is_some_and(|old| !old.condemned) || seen.epoch >= epoch;
        if let Some(seen) = seen.filter(|seen| !turn.catalog.has_seen(*seen) && at_risk(seen)) {
            tracing::error!(namespace = %request.namespace, ?seen, "a disk has seen history that the masters have lost");
            probe::reached("master: a disk has seen lost history");
            self.mounts
                .ahead
                .insert(request.namespace, Ahead { connection: request.connection, seen, disk: disk.clone() });
            return Err(MountRefusal::HistoryLost);
        }
        Ok(())
    }

    pub(super) fn mount_decided(
        &mut self,
        turn: &mut Turn,
        connection: ConnectionId,
        id: NamespaceId,
        instance: InstanceId,
    ) {
        let still_connected = self.mounts.undecided.remove(&(connection, id));
        // With no answer, the node's next heartbeat draws a `Remount`.
        let Some(number) = turn.catalog.namespace_number(id).filter(|_| still_connected) else { return };
        let mounted = &turn.catalog.namespace(number).mounted;
        if mounted.condemned {
            return;
        }
        if mounted.instance != instance {
            return turn.out.order(connection, id, NodeOrder::Refused(MountRefusal::Held { current: mounted.mount }));
        }
        let key = self.grant_key(mounted);
        let namespace = &mut self.namespaces[number];
        (namespace.link, namespace.heard, namespace.silent) = (Some(connection), turn.now, false);
        if let State::Quarantined(stage @ (Quarantined::Queued | Quarantined::Reporting(_))) = &mut namespace.state {
            *stage = Quarantined::Fencing;
        }
        turn.out.order(connection, id, NodeOrder::Fence { mark: turn.catalog.mark(), mount: mounted.mount, key });
    }

    fn grant_key(&self, mounted: &Mounted) -> GrantKey {
        GrantKey(crate::secrets::derive(&self.secret, &format!("mount {}", mounted.mount)))
    }

    /// A new instance has taken over. Whatever was known of the last one, its free map above all, is dropped.
    pub(super) fn mounted(&mut self, turn: &mut Turn, number: NamespaceNumber) {
        let mounted = &turn.catalog.namespace(number).mounted;
        tracing::info!(namespace = %mounted.id, generation = %mounted.mount, address = %mounted.disk.address, "mounted");
        if let Some(link) = self.namespaces.replace(number, turn.now, mounted).and_then(|old| old.link)
            && !self.mounts.undecided.contains(&(link, mounted.id))
        {
            probe::reached("master: a mount took over from a live instance");
            turn.out.order(link, mounted.id, NodeOrder::Remount);
        }
    }

    fn fenced(&mut self, turn: &mut Turn, link: ConnectionId, number: NamespaceNumber) {
        let mounted = &turn.catalog.namespace(number).mounted;
        match &mut self.namespaces[number].state {
            State::Serving(_) => {
                turn.out.order(link, mounted.id, NodeOrder::Open { epoch: turn.catalog.epoch(), mount: mounted.mount })
            }
            State::Quarantined(stage @ Quarantined::Fencing) if mounted.reported => *stage = rebuild(turn, number),
            State::Quarantined(stage @ Quarantined::Fencing) => {
                *stage = Quarantined::Queued;
                self.mounts.report_queue.push_back(number);
            }
            State::Quarantined(_) | State::Dormant => {}
        }
    }

    pub(super) fn admit_reports(&mut self, turn: &mut Turn) {
        if self.mounts.report_queue.is_empty() {
            return;
        }
        // One that went silent mid-report gives up its turn.
        let busy = |namespace: &Namespace| {
            !namespace.silent
                && matches!(namespace.state, State::Quarantined(Quarantined::Reporting(_) | Quarantined::Merging(_)))
        };
        let mut active = self.namespaces.iter().filter(|(_, namespace)| busy(namespace)).count();
        while active < CONCURRENT_REPORTS
            && let Some(number) = self.mounts.report_queue.pop_front()
        {
            if let Some(&Namespace { state: State::Quarantined(Quarantined::Queued), link: Some(link), id, .. }) =
                self.namespaces.get(number)
            {
                self.namespaces[number].state = State::Quarantined(Quarantined::Reporting(Report::default()));
                turn.out.order(link, id, NodeOrder::SendReport { mount: turn.catalog.namespace(number).mounted.mount });
                active += 1;
            }
        }
    }

    fn report(
        &mut self,
        turn: &mut Turn,
        link: ConnectionId,
        number: NamespaceNumber,
        page: Vec<Reported>,
        last: bool,
    ) {
        let namespace = &mut self.namespaces[number];
        let State::Quarantined(Quarantined::Reporting(report)) = &mut namespace.state else { return };
        if report.add(page) > MAX_REPORTED_COPIES {
            (namespace.state, namespace.link) = (State::Quarantined(Quarantined::Fencing), None);
            turn.out.order(link, namespace.id, NodeOrder::Refused(MountRefusal::Invalid));
        } else if last {
            let job = turn.out.run(Work::Merge(turn.catalog.freeze(number), mem::take(report)));
            namespace.state = State::Quarantined(Quarantined::Merging(job));
        }
    }

    pub(super) fn merged(
        &mut self,
        turn: &mut Turn,
        job: JobId,
        id: NamespaceId,
        missing: Vec<Doomed>,
        unknown: &[CopyId],
    ) {
        let Some(number) = turn.catalog.namespace_number(id) else { return };
        let namespace = &self.namespaces[number];
        if !matches!(namespace.state, State::Quarantined(Quarantined::Merging(ours)) if ours == job) {
            return probe::reached("master: a merge was overtaken");
        }
        if let Some(link) = namespace.link {
            unknown
                .chunks(REPORT_PAGE)
                .for_each(|copies| turn.out.order(link, id, NodeOrder::Release(copies.to_vec())));
        }
        if !missing.is_empty() {
            tracing::warn!(namespace = %id, copies = missing.len(), "the disk no longer has some copies");
            probe::reached("master: a report lacked records");
        }
        self.drop_then_rebuild(turn, number, Cause::Lost(turn.catalog.namespace(number).mounted.mount), missing);
    }

    fn drop_then_rebuild(&mut self, turn: &mut Turn, number: NamespaceNumber, cause: Cause, copies: Vec<Doomed>) {
        let &Mounted { id: namespace, mount, .. } = &turn.catalog.namespace(number).mounted;
        self.namespaces[number].state = State::Quarantined(Quarantined::Dropping);
        if copies.is_empty() {
            turn.out.propose(&Command::Reported { namespace, mount });
        } else {
            self.sweeps.drop_then(namespace, cause, &copies, Command::Reported { namespace, mount });
        }
    }

    pub(super) fn reported(&mut self, turn: &mut Turn, number: NamespaceNumber) {
        if let State::Quarantined(stage @ Quarantined::Dropping) = &mut self.namespaces[number].state {
            *stage = rebuild(turn, number);
        }
    }

    pub(super) fn rebuilt(&mut self, turn: &mut Turn, job: JobId, id: NamespaceId, map: Result<FreeMap, Vec<Doomed>>) {
        let Some(number) = turn.catalog.namespace_number(id) else { return };
        let (mounted, epoch) = (&turn.catalog.namespace(number).mounted, turn.catalog.epoch());
        let key = self.grant_key(mounted);
        let namespace = &mut self.namespaces[number];
        match (&mut namespace.state, map) {
            (State::Quarantined(Quarantined::Rebuilding(rebuilding)), Ok(free)) if rebuilding.job == job => {
                namespace.state = State::Serving(rebuilding.open(free, self.last_grant, mounted.mount, key));
                let took = turn.now - namespace.since;
                tracing::info!(namespace = %id, ?took, "open");
                metrics::histogram!("kvkeep_master_rebuild_seconds").record(took);
                if let Some(link) = namespace.link {
                    turn.out.order(link, id, NodeOrder::Open { epoch, mount: mounted.mount });
                }
                self.placements.invalidate();
                self.copies.audit_soon();
            }
            (State::Quarantined(Quarantined::Rebuilding(rebuilding)), Err(involved)) if rebuilding.job == job => {
                tracing::error!(namespace = %id, records = involved.len(), "CORRUPT METADATA: dropping records that overlap or lie out of bounds");
                probe::reached("master: a rebuild found corrupt records");
                self.drop_then_rebuild(turn, number, Cause::Corrupt, involved);
            }
            _ => probe::reached("master: a rebuild was overtaken"),
        }
    }
}

fn rebuild(turn: &mut Turn, number: NamespaceNumber) -> Quarantined {
    Quarantined::Rebuilding(Rebuilding::new(turn.out.run(Work::Rebuild(turn.catalog.freeze(number)))))
}
