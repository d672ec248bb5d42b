//! Who holds each disk. A mount is confirmed with a quorum, checked, contested if another instance may be alive, logged,
//! and answered with a fence. `opening` takes it from there.
//!
//! A file that is behind is another disk. One that was copied before a live record's write, or missed its adoption, never
//! gets that record's namespace: it takes a new id, and the old one keeps its records for the original's return.
//! So does any file that knows itself to be a copy, which is therefore never heard as the witness that it was copied from.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use kvkeep_catalog::{
    Absence, Catalog, Command, CopyName, DiskCommand, MAX_NAMESPACES, Mounted, NamespaceNumber, Record, Slot,
    TenantCommand,
};
use kvkeep_namespace::Namespaces;
use kvkeep_protocol::{
    ConnectionId, Epoch, Level, NamespaceId, TenantId,
    admin::Problem,
    data::GrantKey,
    mount::{Mount, MountRefusal, Newest, NodeOrder},
    parse_rack,
    probe::{self, Guard},
    release::TooOld,
};
use rand::Rng;

use super::moved;
use crate::{context::Context, primary::barriers::Barriers, secrets::derive};

const MAX_LENT: usize = MAX_NAMESPACES / 4 * 3;
const MAX_LENT_BY_ONE: usize = MAX_NAMESPACES / 2;
const MAX_LABEL_BYTES: usize = 300;
/// Of a path, or of one of a node's problems.
const MAX_TEXT_BYTES: usize = 8192;
/// A mark further ahead than this is not believed, so that one disk can't use up the epochs. It leaves room for a
/// thousand of the leaps that purges and earlier releases' recoveries make.
const MAX_EPOCHS_AHEAD: u32 = 1_000_000;

pub(crate) struct MountRequest {
    pub connection: ConnectionId,
    pub owner: Option<TenantId>,
    pub namespace: NamespaceId,
    pub mount: Mount,
}

impl MountRequest {
    pub fn has_seen_lost_history(&self, catalog: &Catalog) -> bool {
        // A purge has killed all that a lent disk could have seen removed before it.
        let lender = self.owner.and_then(|tenant| catalog.tenant_number(tenant));
        let purged_in = lender.map(|number| catalog.tenant(number).purged_below.epoch());
        self.mount.seen.is_some_and(|mark| Some(mark.epoch) >= purged_in && catalog.has_lost(mark, self.owner))
    }
}

/// A mount that waits to learn whether the instance that it would replace is alive.
struct Contender {
    request: MountRequest,
    ping: u64,
    pinged_on: Option<ConnectionId>,
}

pub(crate) struct Mounts {
    /// Asked for and not yet answered. A closed connection's are withdrawn.
    undecided: BTreeSet<(ConnectionId, NamespaceId)>,
    contenders: Vec<Contender>,
    in_log: Barriers<MountRequest>,
    /// The disks that have seen history which this log lacks.
    ahead: BTreeMap<NamespaceId, MountRequest>,
    /// What each node says is wrong with its other disks.
    node_problems: BTreeMap<ConnectionId, Vec<Problem>>,
    /// For each id, the disks that have said they were copied from it.
    copies: BTreeMap<NamespaceId, BTreeSet<NamespaceId>>,
    secret: [u8; 32],
}

impl Mounts {
    pub fn new(secret: [u8; 32]) -> Self {
        let (undecided, contenders, in_log, ahead, node_problems, copies) = Default::default();
        Self { undecided, contenders, in_log, ahead, node_problems, copies, secret }
    }

    pub fn grant_key(&self, mounted: &Mounted) -> GrantKey {
        GrantKey(derive(&self.secret, &format!("mount {}", mounted.mount)))
    }

    /// Call [`Self::confirmed`] once a quorum check has passed: a deposed primary's refusal would stop a healthy node.
    pub fn requested(&mut self, request: &MountRequest) {
        self.undecided.insert((request.connection, request.namespace));
    }

    pub fn confirmed(&mut self, cx: &mut Context, namespaces: &mut Namespaces, request: MountRequest) {
        if !self.undecided.contains(&(request.connection, request.namespace)) {
            return;
        }
        self.contenders
            .retain(|it| (it.request.connection, it.request.namespace) != (request.connection, request.namespace));
        let known = cx.catalog.namespace_number(request.namespace).map(|it| &cx.catalog.namespace(it).mounted);
        if let Err(refusal) = check(cx.catalog, &request) {
            self.refuse(cx, &request, refusal);
        } else if known.is_none() && !self.has_room_for_another(cx.catalog, request.owner) {
            self.refuse(cx, &request, MountRefusal::TooManyDisks);
        } else if request.has_seen_lost_history(cx.catalog) {
            // The roll call has proposed that history is lost. No one is told until every master would act on that.
            self.in_log.push(cx, request);
        } else if known.is_none_or(|old| old.yields_to(request.mount.instance, request.mount.replaces)) {
            // Zero is the table's own ping.
            let ping = cx.out.rng.random_range(1..u64::MAX);
            self.contend(cx, namespaces, Contender { request, ping, pinged_on: None });
        } else {
            self.decided(cx, namespaces, request);
        }
    }

    /// Dormant disks count too. No tenant can leave the others no room, nor can all tenants leave the nodes none.
    fn has_room_for_another(&self, catalog: &Catalog, owner: Option<TenantId>) -> bool {
        if catalog.namespaces().len() + self.in_log.len() < MAX_LENT_BY_ONE {
            return true;
        }
        let logged = catalog.namespaces().map(|(_, namespace)| namespace.mounted.owner);
        let new = self.in_log.iter().filter(|request| catalog.namespace_number(request.namespace).is_none());
        let owners: Vec<_> = logged.chain(new.map(|request| request.owner)).collect();
        let lent = owners.iter().flatten().count();
        let its_own = owners.iter().filter(|&&other| other == owner).count();
        owners.len() < MAX_NAMESPACES && (owner.is_none() || lent < MAX_LENT && its_own < MAX_LENT_BY_ONE)
    }

    /// Proposes the mount, unless the current instance may still answer. One that does keeps its disk.
    fn contend(&mut self, cx: &mut Context, namespaces: &mut Namespaces, mut contender: Contender) {
        let MountRequest { connection, owner, namespace, ref mount } = contender.request;
        if let Some(number) = cx.catalog.namespace_number(namespace) {
            let (old, holder) = (&cx.catalog.namespace(number).mounted, &namespaces[number]);
            // A new primary has no link to the holder yet. It is dead all the same if another has its file's lock.
            let has_lost_its_lock = old.instance.lock() == mount.instance.lock();
            let may_answer = !holder.silent && holder.link.map_or(!has_lost_its_lock, |link| link != connection);
            if may_answer && !probe::broken(Guard::HolderAnswers) {
                if let Some(link) = holder.link.filter(|&link| contender.pinged_on != Some(link)) {
                    cx.out.order(link, namespace, NodeOrder::Ping(contender.ping));
                    contender.pinged_on = Some(link);
                }
                return self.contenders.push(contender);
            }
            // A grant may yet become a record beyond the end of a copy from before the disk grew.
            let is_smaller = mount.disk.geometry.data.end() < old.disk.geometry.data.end();
            if is_smaller && holder.serving().is_some_and(|serving| serving.live_grants() > 0) {
                return self.contenders.push(contender);
            }
            if is_copy(cx.catalog, namespace, &mount.newest) || is_behind(cx.catalog, number, mount) {
                return self.turn_away(cx, namespaces, &contender.request);
            }
            let mut copies = self.copies.get(&namespace).into_iter().flatten();
            if let Some(link) = copies.find_map(|&copy| moved::link_of(cx.catalog, namespaces, old, copy))
                && link != connection
                && (contender.pinged_on == Some(link) || moved::is_left_over(cx.catalog, namespaces, number))
            {
                if contender.pinged_on.replace(link) != Some(link) {
                    self.copies[&namespace]
                        .iter()
                        .for_each(|&it| cx.out.order(link, it, NodeOrder::Ping(contender.ping)));
                }
                return self.contenders.push(contender);
            }
            if cx.catalog.count_absent(namespace, Absence::Lacking) > 0 {
                cx.out.propose(&Command::Disk(DiskCommand::SetApart { namespace, unix_s: cx.unix_s }));
            }
        } else if is_copy(cx.catalog, namespace, &mount.newest) {
            // A roll call may still name a disk that has been forgotten.
            return self.turn_away(cx, namespaces, &contender.request);
        }
        let Mount { instance, replaces, .. } = *mount;
        cx.out.propose(&Command::Disk(DiskCommand::Mount {
            namespace,
            instance,
            replaces,
            disk: mount.disk.clone(),
            owner,
        }));
        // A drain follows its file to a new id.
        let former = cx.catalog.kept_disk(mount.newest.former).filter(|it| it.id != NamespaceId::default());
        if former.is_some_and(|it| it.draining && !it.is_witness_only() && it.owner == owner)
            && cx.catalog.namespace_number(namespace).is_none()
        {
            cx.out.propose(&Command::Disk(DiskCommand::Drain { namespace, on: true }));
        }
        self.in_log.push(cx, contender.request);
    }

    pub fn review_contenders(&mut self, cx: &mut Context, namespaces: &mut Namespaces) {
        // Its next heartbeat draws a `Remount`.
        self.ahead.retain(|_, ahead| ahead.has_seen_lost_history(cx.catalog));
        for contender in mem::take(&mut self.contenders) {
            self.contend(cx, namespaces, contender);
        }
    }

    pub fn ponged(&mut self, cx: &mut Context, link: ConnectionId, ping: u64) {
        let is_answered = |contender: &mut Contender| (contender.pinged_on, contender.ping) == (Some(link), ping);
        for Contender { request, .. } in self.contenders.extract_if(.., is_answered).collect::<Vec<_>>() {
            probe::reached("master: a live instance kept its disk");
            tracing::warn!(namespace = %request.namespace, address = %request.mount.disk.address, "refused a copy of a disk that is in use");
            self.refuse(cx, &request, MountRefusal::InUse);
        }
    }

    fn refuse(&mut self, cx: &mut Context, request: &MountRequest, refusal: MountRefusal) {
        self.undecided.remove(&(request.connection, request.namespace));
        cx.out.order(request.connection, request.namespace, NodeOrder::Refused(refusal));
    }

    /// Has a file that is behind take a new id.
    fn turn_away(&mut self, cx: &mut Context, namespaces: &mut Namespaces, request: &MountRequest) {
        probe::reached("master: a file was behind");
        tracing::warn!(namespace = %request.namespace, address = %request.mount.disk.address, "a copy of this disk takes a new id");
        // Its grants must lie above all that it holds.
        namespaces.divide_grants();
        self.refuse(cx, request, MountRefusal::OlderCopy);
    }

    /// The log has accepted a new instance.
    pub fn mounted(&mut self, cx: &mut Context, namespaces: &mut Namespaces, number: NamespaceNumber) {
        let mounted = &cx.catalog.namespace(number).mounted;
        tracing::info!(namespace = %mounted.id, generation = %mounted.mount, address = %mounted.disk.address, "mounted");
        if let Some(link) = namespaces.get(number).and_then(|old| old.link)
            && !self.undecided.contains(&(link, mounted.id))
        {
            probe::reached("master: a mount took over from a silent instance");
            cx.out.order(link, mounted.id, NodeOrder::Remount);
        }
        namespaces.reset(cx.now, number, mounted);
    }

    pub fn passed(&mut self, cx: &mut Context, namespaces: &mut Namespaces, token: u64) {
        if let Some(request) = self.in_log.passed(token) {
            self.decided(cx, namespaces, request);
        }
    }

    fn decided(&mut self, cx: &mut Context, namespaces: &mut Namespaces, request: MountRequest) {
        let MountRequest { connection, namespace: id, .. } = request;
        let still_connected = self.undecided.remove(&(connection, id));
        // Since the request was checked, another owner may have mounted this id, or the level may have risen.
        if still_connected
            && let Err(refusal) = check_sender(cx.catalog, &request)
            && !probe::broken(Guard::MountChecksLevelAgain)
        {
            return self.refuse(cx, &request, refusal);
        }
        if still_connected && request.has_seen_lost_history(cx.catalog) {
            probe::reached("master: a disk has seen lost history");
            self.refuse(cx, &request, MountRefusal::HistoryLost);
            self.ahead.insert(id, request);
            return;
        }
        // With no answer, the node's next heartbeat draws a `Remount`.
        let Some(number) = cx.catalog.namespace_number(id).filter(|_| still_connected) else { return };
        let mounted = &cx.catalog.namespace(number).mounted;
        if mounted.forgetting {
            return;
        }
        if mounted.instance != request.mount.instance {
            return self.refuse(cx, &request, MountRefusal::Held { current: mounted.mount });
        }
        // No mount was proposed if the disk's mark has only just been forgiven. Its next heartbeat draws a `Remount`.
        if mounted.is_dormant() {
            return;
        }
        // A put may have committed since the mount was proposed.
        if !mounted.reported && is_behind(cx.catalog, number, &request.mount) {
            return self.turn_away(cx, namespaces, &request);
        }
        if mounted.path != request.mount.path {
            cx.out.propose(&Command::Disk(DiskCommand::SetPath {
                namespace: id,
                instance: mounted.instance,
                path: request.mount.path,
            }));
        }
        if mounted.labels.rack != request.mount.rack {
            let (instance, rack) = (mounted.instance, request.mount.rack);
            cx.out.propose(&Command::Disk(DiskCommand::SetRack { namespace: id, instance, rack }));
        }
        if cx.catalog.release_of(mounted) != Some(&request.mount.release) {
            let (instance, release) = (mounted.instance, request.mount.release);
            cx.out.propose(&Command::Disk(DiskCommand::SetRelease { namespace: id, instance, release }));
        }
        // Not only if the catalog says otherwise: an earlier instance's erasure may still be in the log.
        if request.mount.erased_below < cx.catalog.last_purge(mounted) {
            cx.out.propose(&Command::Tenant(TenantCommand::ErasedOnly {
                namespace: id,
                below: request.mount.erased_below,
            }));
        }
        if request.owner.is_none() {
            self.node_problems.insert(connection, request.mount.problems);
        }
        if let Some(former) = cx.catalog.kept_disk(request.mount.newest.former).filter(|it| it.owner == request.owner)
            && former.id != NamespaceId::default()
        {
            self.copies.retain(|&disk, _| cx.catalog.kept_disk(disk).is_some());
            self.copies.entry(former.id).or_default().insert(id);
        }
        namespaces.link(cx.now, number, connection);
        namespaces.set_unproven(number, request.mount.newest.unlisted);
        let fence = NodeOrder::Fence {
            mark: cx.catalog.mark(),
            mount: mounted.mount,
            key: self.grant_key(mounted),
            level: cx.catalog.level(),
        };
        cx.out.order(connection, id, fence);
    }

    /// A heartbeat came on a connection that holds no mount.
    pub fn stray_heartbeat(&self, cx: &mut Context, connection: ConnectionId, id: NamespaceId) {
        let refused = self.ahead.get(&id).is_some_and(|ahead| ahead.connection == connection);
        if !refused && !self.undecided.contains(&(connection, id)) {
            cx.out.order(connection, id, NodeOrder::Remount);
        }
    }

    pub fn closed(&mut self, closed: &BTreeSet<ConnectionId>) {
        self.undecided.retain(|(connection, _)| !closed.contains(connection));
        self.contenders.retain(|contender| !closed.contains(&contender.request.connection));
        self.node_problems.retain(|connection, _| !closed.contains(connection));
        // That a node's disk is ahead stays true after the node has gone.
        self.ahead.retain(|_, ahead| ahead.owner.is_none() || !closed.contains(&ahead.connection));
    }

    pub fn is_ahead(&self, id: NamespaceId) -> bool {
        self.ahead.contains_key(&id)
    }

    pub fn ahead(&self) -> impl Iterator<Item = &MountRequest> {
        self.ahead.values()
    }

    /// What the node on this link says is wrong with its disks.
    pub fn problems_on(&self, link: Option<ConnectionId>) -> impl Iterator<Item = &Problem> {
        link.and_then(|it| self.node_problems.get(&it)).into_iter().flatten()
    }

    pub fn problems(&self, problems: &mut Vec<Problem>) {
        problems.extend(self.node_problems.values().flatten().cloned());
    }
}

/// A file that 0.4.0 served last has no stamp, and can't tell by itself. It is a copy if the original is known to have one.
fn is_copy(catalog: &Catalog, disk: NamespaceId, file: &Newest) -> bool {
    let release = catalog.kept_disk(disk).filter(|it| it.reported).and_then(|it| catalog.release_of(it));
    file.is_copy || file.is_unstamped && release.is_some_and(|it| it.level >= Level::SPARES)
}

fn is_behind(catalog: &Catalog, number: NamespaceNumber, Mount { newest, .. }: &Mount) -> bool {
    let disk = catalog.namespace(number);
    let missed_adoptions = newest.mount.is_some_and(|mount| mount < disk.mounted.adopted_in);
    if newest.is_whole_through(disk.newest) && !missed_adoptions || probe::broken(Guard::BehindIsAnotherDisk) {
        return false;
    }
    let first = newest.whole_through.filter(|_| !missed_adoptions).unwrap_or_default();
    let is_gap = |write| !newest.includes(write) && !newest.is_unlisted(write);
    let may_lack = |record: &Record| is_gap(record.generation) || missed_adoptions && record.is_adopted();
    catalog.slots_from(number, first).any(|slot| may_lack(catalog.record(slot)) && must_be_held(catalog, slot))
}

/// The same for the writes that a mount had no room to list, given the records that its report lacks.
pub(super) fn is_behind_by_report(
    catalog: &Catalog,
    namespaces: &Namespaces,
    number: NamespaceNumber,
    missing: &[CopyName],
) -> bool {
    let Some((first, last)) = namespaces[number].unproven else { return false };
    let unproven = missing.iter().filter(|missing| (first..=last).contains(&missing.copy.generation));
    unproven.filter_map(|&copy| catalog.find_copy(number, copy)).any(|slot| must_be_held(catalog, slot))
}

fn must_be_held(catalog: &Catalog, slot: Slot) -> bool {
    !catalog.is_dead(catalog.record(slot))
        && !matches!(catalog.absence(slot), Some(Absence::Lacking | Absence::Damaged))
}

fn check_sender(catalog: &Catalog, request: &MountRequest) -> Result<(), MountRefusal> {
    let known = catalog.namespace_number(request.namespace);
    if known.is_some_and(|number| catalog.namespace(number).mounted.owner != request.owner) {
        return Err(MountRefusal::NotAllowed);
    }
    if request.mount.release.level < catalog.level() {
        probe::reached("master: refused a release that is too old");
        return Err(MountRefusal::TooOld(TooOld(catalog.level())));
    }
    Ok(())
}

pub(crate) fn check(catalog: &Catalog, request: &MountRequest) -> Result<(), MountRefusal> {
    let (Mount { disk, seen, path, problems, .. }, epoch) = (&request.mount, catalog.epoch());
    check_sender(catalog, request)?;
    if !disk.geometry.is_valid()
        || disk.host.len().max(disk.address.as_str().len()) > MAX_LABEL_BYTES
        || !request.mount.release.is_valid()
        || request.mount.rack.as_ref().is_some_and(|rack| !matches!(parse_rack(rack), Ok(Some(_))))
        || path.len() > MAX_TEXT_BYTES
        || problems.len() > Problem::MOST_PER_NODE
        || problems.iter().any(|it| it.kind.len() + it.subject.len() + it.message.len() > 2 * MAX_TEXT_BYTES)
        || seen.is_some_and(|seen| seen.epoch > Epoch(epoch.0.saturating_add(MAX_EPOCHS_AHEAD)))
    {
        return Err(MountRefusal::Invalid);
    }
    let is_false =
        |mark| !catalog.may_be_genuine(mark, request.owner) && !catalog.may_know_another_key(request.namespace);
    if request.has_seen_lost_history(catalog) && seen.is_some_and(is_false) {
        probe::reached("master: refused a false mark");
        return Err(MountRefusal::FalseMark);
    }
    Ok(())
}
