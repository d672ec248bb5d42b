//! The node's side of a mount. It obeys only the connection that it last sent `Mount` on, and keeps serving while
//! there is no primary.

use std::time::Duration;

use kvkeep_protocol::{
    ClusterId, ConnectionId, Epoch, ExtentGeneration, InstanceId, Level, MountGeneration, Release, Time,
    admin::Problem,
    control::{Announce, FromMaster, PrimaryFinder, ToMaster},
    data::{GrantKey, Refusal, Write},
    limits::{HEARTBEAT, LEASE, SILENT_AFTER},
    mount::{CopyId, Disk, Mark, Mount, MountRefusal, Newest, NodeMessage, NodeOrder, TENURE_PINGS, report},
    probe,
};

use crate::{CopyOrder, Effect, Node, Stopped, store::Fence};

/// Copy orders queued or under way. More are refused, and the primary asks again later.
const MAX_COPYING: usize = 256;
/// The least time between two mounts made only to report afresh.
const AFRESH_EVERY: Duration = Duration::from_secs(2);
const WALL_CLOCK_EVERY: Duration = Duration::from_secs(10);

pub(crate) struct Session {
    pub finder: PrimaryFinder,
    /// Where `Mount` last went.
    pub primary: Option<(ConnectionId, Epoch)>,
    instance: InstanceId,
    replaces: Option<MountGeneration>,
    /// Whether the primary has opened the namespace since the last `Mount`, so that `replaces` is surely current.
    settled: bool,
    owes_fenced: bool,
    /// The index has entries that no report has listed, or is full of ones that no record names.
    owes_report: bool,
    is_displaced: bool,
    /// As the file was opened, until it has served or taken a new id.
    newest: Newest,
    pub has_taken_new_id: bool,
    /// When a primary last opened the disk, or answered its heartbeat.
    renewed: Time,
    next_heartbeat: Time,
    next_afresh: Time,
    wall_clock: Option<(Duration, Time)>,
    next_wall_clock: Time,
    copying: usize,
    problems: Vec<Problem>,
    level: Level,
    /// Once its stop has been announced: until when it waits for the primary's next word.
    stop_at: Option<Time>,
}

impl Session {
    pub fn new(instance: InstanceId, replaces: Option<MountGeneration>, newest: Newest) -> Self {
        Self {
            finder: PrimaryFinder::default(),
            primary: None,
            instance,
            replaces,
            settled: false,
            owes_fenced: false,
            owes_report: false,
            is_displaced: false,
            newest,
            has_taken_new_id: false,
            renewed: Time::default(),
            next_heartbeat: Time::default(),
            next_afresh: Time::default(),
            wall_clock: None,
            next_wall_clock: Time::default(),
            copying: 0,
            problems: Vec::new(),
            level: Level::default(),
            stop_at: None,
        }
    }

    /// Forgets all that it knew of its mounts, for a disk that has become a new one.
    pub fn start_over(&mut self, newest: Newest) {
        let Self { finder, wall_clock, copying, problems, .. } =
            std::mem::replace(self, Self::new(self.instance, None, newest));
        (self.finder, self.wall_clock, self.copying, self.problems) = (finder, wall_clock, copying, problems);
    }
}

impl Node {
    /// Takes any message from any master. Those for other namespaces are ignored.
    pub fn on_master(&mut self, now: Time, connection: ConnectionId, message: FromMaster) {
        let obeyed = self.session.primary.is_some_and(|(primary, _)| primary == connection);
        match message {
            _ if self.stopped.is_some() => {}
            FromMaster::Announce(announce) => self.on_announce(now, connection, announce),
            FromMaster::Node(namespace, _) if namespace != self.namespace() => {}
            // Only masters of 0.5.0 are recovered.
            FromMaster::Node(_, NodeOrder::Recover(recovery))
                if self.heeds(connection) && self.level() < Level::ONE_HISTORY =>
            {
                self.store_recovery(connection, recovery);
            }
            FromMaster::Node(_, order) if obeyed => self.on_order(now, connection, order),
            _ => {}
        }
    }

    pub fn on_closed(&mut self, now: Time, connection: ConnectionId) {
        self.session.finder.closed(connection);
        self.follow_primary(now);
    }

    /// Sends a heartbeat if one is due, and says when the next is.
    pub fn tick(&mut self, now: Time) -> Time {
        if now >= self.session.next_heartbeat {
            // Keeping the beat stops a driver that ticks once a period, a little early, from skipping every other one.
            let on_the_beat = self.session.next_heartbeat + HEARTBEAT;
            self.session.next_heartbeat = if on_the_beat > now { on_the_beat } else { now + HEARTBEAT };
            self.send(NodeMessage::Heartbeat(self.health(now), self.load));
            self.session.stop_at.into_iter().for_each(|_| self.send(NodeMessage::Stopping));
            self.popularity.age();
            self.say_if_leaderless();
        }
        self.session.next_heartbeat
    }

    /// Asks the primary to have this disk's hot objects copied elsewhere. The disk goes on serving.
    pub fn announce_stop(&mut self, now: Time) {
        self.session.stop_at = Some(now + SILENT_AFTER);
        self.send(NodeMessage::Stopping);
    }

    /// Whether the copies that [`Self::announce_stop`] asked for are still being made. A primary that does not answer makes none.
    pub fn is_being_covered(&self, now: Time) -> bool {
        self.is_open() && self.session.primary.is_some() && self.session.stop_at.is_some_and(|at| now < at)
    }

    /// Call it before any master is heard from, and then at least once a second. Only the primary makes use of it.
    pub fn set_wall_clock(&mut self, now: Time, wall: Duration) {
        self.session.wall_clock = Some((wall, now));
        if now >= self.session.next_wall_clock {
            self.send_wall_clock(now);
        }
    }

    fn send_wall_clock(&mut self, now: Time) {
        if let Some((wall, read)) = self.session.wall_clock {
            self.session.next_wall_clock = now + WALL_CLOCK_EVERY;
            self.send(NodeMessage::WallClock((wall + (now - read)).as_millis() as i64));
        }
    }

    /// Passes on to the primary what is wrong with the other disks of this process.
    pub fn set_problems(&mut self, now: Time, problems: &[Problem]) {
        if self.session.problems != problems {
            self.session.problems = problems.to_vec();
            self.mount(now);
        }
    }

    /// Reports that an [`Effect::Copy`] was given up before anything was written.
    pub fn give_up_copy(&mut self, order: &CopyOrder) {
        self.session.copying -= 1;
        let (identity, grant) = (order.write.blocks.identity(0), &order.write.grant);
        let copy = CopyId { generation: grant.generation, object: identity.object };
        self.send(NodeMessage::CopyNotBegun { tenant: order.tenant, key: identity.key, copy });
    }

    /// Reports how the write of an [`Effect::Copy`] ended.
    pub fn finish_copy(&mut self, order: &CopyOrder, durable: bool) {
        self.session.copying -= 1;
        let (identity, grant) = (order.write.blocks.identity(0), &order.write.grant);
        let copy = CopyId { generation: grant.generation, object: identity.object };
        self.send(NodeMessage::Copied { tenant: order.tenant, key: identity.key, copy, durable });
    }

    /// The cluster's, as the primary last said. Nothing of a higher one may be written or sent.
    pub fn level(&self) -> Level {
        self.session.level
    }

    /// Whether a primary has answered within a lease. A disk that has none stays open, but no lookup names it.
    pub fn has_lease(&self, now: Time) -> bool {
        now - self.session.renewed <= LEASE
    }

    /// The masters' addresses lead only to other clusters. That counts until a master of the disk's own is heard.
    pub fn displace(&mut self) {
        self.session.is_displaced = true;
    }

    /// Whether another cluster has taken the place of the disk's own, which it still waits for.
    pub fn is_displaced(&self) -> bool {
        self.session.is_displaced
    }

    /// The driver passes on only the cluster that its binding names. Even so, only its primary's word counts against a disk.
    fn on_announce(&mut self, now: Time, connection: ConnectionId, announce: Announce) {
        announce.cluster.into_iter().for_each(|theirs| self.move_if_due(theirs));
        match (self.moving_to.or(self.cluster()), announce.cluster) {
            (Some(ours), Some(theirs)) if ours != theirs => {
                if announce.leads.is_some() {
                    self.met_foreign_primary(ours, theirs);
                }
                self.session.finder.closed(connection);
            }
            _ => {
                self.session.is_displaced &= announce.cluster.is_none();
                if announce.leads.is_some() {
                    self.tell_of_recovery(connection);
                }
                self.session.finder.announced(connection, announce);
            }
        }
        self.follow_primary(now);
    }

    fn met_foreign_primary(&mut self, ours: ClusterId, theirs: ClusterId) {
        if self.fence.is_none() {
            self.stop(Stopped::Foreign { ours, theirs });
        } else if !std::mem::replace(&mut self.session.is_displaced, true) {
            tracing::error!(namespace = %self.namespace(), %ours, %theirs, "the masters are now another cluster's, so this disk waits for its own");
        }
    }

    pub(crate) fn follow_primary(&mut self, now: Time) {
        let primary = self.session.finder.primary().filter(|_| !self.is_moving());
        if primary != self.session.primary {
            self.session.primary = primary;
            self.mount(now);
        }
    }

    fn mount(&mut self, now: Time) {
        self.send_wall_clock(now);
        self.session.primary.into_iter().for_each(|(primary, _)| self.tell_of_recovery(primary));
        self.session.settled = false;
        self.session.next_heartbeat = self.session.next_heartbeat.min(now + HEARTBEAT);
        let disk = Disk {
            address: self.config.address.clone(),
            host: self.config.host.clone(),
            geometry: self.geometry(),
            write_budget: self.config.write_budget,
        };
        let Session { instance, replaces, .. } = self.session;
        let (seen, path, problems) = (self.superblock.mark, self.config.path.clone(), self.session.problems.clone());
        let (is_copy, is_unstamped, former) = (self.is_copy(), self.is_unstamped(), self.superblock.former);
        let mut newest = Newest { is_copy, is_unstamped, former, ..self.session.newest.clone() };
        newest.mount = newest.whole_through.map(|_| self.superblock.mount.unwrap_or_default());
        self.send(NodeMessage::Mount(Mount {
            instance,
            replaces,
            disk,
            cluster: self.cluster(),
            seen,
            newest,
            erased_below: self.superblock.erased_below,
            path,
            problems,
            release: Release::current(),
            rack: self.config.rack.clone(),
        }));
    }

    /// Whether the primary has opened the namespace since the last `Mount`, and so waits for no report.
    pub(crate) fn is_settled(&self) -> bool {
        self.session.settled
    }

    pub(crate) fn owe_report(&mut self) {
        self.session.owes_report = true;
    }

    /// A new mount closes the disk until it has stored a fence, so this report waits until a superblock has been written.
    pub(crate) fn is_report_due(&self, now: Time) -> bool {
        self.session.owes_report && self.session.settled && now >= self.session.next_afresh
    }

    /// Mounts as a new instance, so that the primary asks for a report and releases what it does not know.
    pub(crate) fn report_afresh(&mut self, now: Time) {
        if self.session.settled && now >= self.session.next_afresh {
            self.session.next_afresh = now + AFRESH_EVERY;
            self.session.instance = u128::from_be_bytes(self.session.instance.0).wrapping_add(1).into();
            self.mount(now);
        }
    }

    fn on_order(&mut self, now: Time, connection: ConnectionId, order: NodeOrder) {
        #[cfg(feature = "next-release")]
        if let NodeOrder::Alive { note, .. } = order
            && self.level() == Level::SUPPORTED
        {
            self.superblock.note = Some(note.unwrap_or_default());
        }
        match order {
            NodeOrder::Describe { token, copies, verify } => self.describe(token, copies, verify),
            NodeOrder::Fence { mark, mount, key, level } => {
                self.session.level = level;
                self.on_fence(connection, mark, mount, key);
            }
            NodeOrder::SendReport { mount, from, page } => self.report(mount, from, page),
            NodeOrder::ListRanges { token, ranges } => {
                match report::listing(token, &ranges, |first| self.copies.generations_from(first)) {
                    Some(listed) => self.send(listed),
                    // The report then starts over.
                    None => self.mount(now),
                }
            }
            NodeOrder::Covering { is_done } => {
                let wait = if is_done { Duration::ZERO } else { SILENT_AFTER };
                self.session.stop_at = self.session.stop_at.map(|_| now + wait);
            }
            NodeOrder::Level(level) => self.session.level = level,
            NodeOrder::Ping(ping) if TENURE_PINGS.contains(&ping) => self.tell_every_master(NodeMessage::Pong(ping)),
            NodeOrder::Ping(ping) => self.send(NodeMessage::Pong(ping)),
            NodeOrder::Open { epoch, mount } => {
                let ready = self.fence_is_durable();
                if let Some(fence) = &mut self.fence
                    && (fence.mark.epoch, fence.mount, ready) == (epoch, mount, true)
                {
                    fence.open = true;
                    self.session.settled = true;
                    self.session.renewed = now;
                    self.session.newest = Newest::default();
                    self.superblock.is_adopting = false;
                    self.repeat_trials_news();
                    tracing::info!(namespace = %self.namespace(), %epoch, %mount, objects = self.objects(), "open");
                }
            }
            NodeOrder::Alive { mark, oldest_grant, .. } => {
                if let Some(fence) = self.fence.as_mut().filter(|fence| fence.mark.is_same_epoch(mark)) {
                    fence.raise_floor(oldest_grant);
                    self.session.renewed = now;
                    self.raise_mark(mark);
                    self.note_oldest_grant(oldest_grant);
                }
            }
            NodeOrder::ClearUnread { mount } => self.clear_unread(mount),
            NodeOrder::Witness(mark) => self.witness(mark),
            // The first is taken from any master. The second is not obeyed, since only the settings move a disk.
            NodeOrder::Recover(_) | NodeOrder::MoveTo(_) => {}
            // A deposed primary's word on what is in no record may be out of date.
            NodeOrder::Release(_) | NodeOrder::Erase { .. } if self.fence_epoch() != self.primary_epoch() => {}
            NodeOrder::Release(copies) => copies.0.into_iter().for_each(|copy| self.release(copy)),
            NodeOrder::Erase { below, purges, spared, key_spaces } => self.erase(below, purges, key_spaces, &spared),
            NodeOrder::Copy { ref blocks, .. } if !blocks.is_valid_run() => {}
            NodeOrder::Copy { tenant, blocks, sources, grant } => {
                let order = CopyOrder { tenant, sources, write: Write { blocks, grant } };
                self.session.copying += 1;
                if self.session.copying > MAX_COPYING {
                    self.give_up_copy(&order);
                } else {
                    self.effects.push(Effect::Copy(order));
                }
            }
            NodeOrder::NameMostRead { percent, least_reads } => self.report_most_read(percent, least_reads),
            // A mount would make its copies count again, and put off their repair.
            NodeOrder::Remount if self.health(now).is_down() => {}
            NodeOrder::Remount => self.mount(now),
            NodeOrder::Refused(refusal) => self.on_refused(now, refusal),
        }
    }

    fn primary_epoch(&self) -> Option<Epoch> {
        self.session.primary.map(|(_, epoch)| epoch)
    }

    fn fence_epoch(&self) -> Option<Epoch> {
        self.fence.as_ref().map(|fence| fence.mark.epoch)
    }

    fn on_fence(&mut self, connection: ConnectionId, mark: Mark, mount: MountGeneration, key: GrantKey) {
        let announced = self.session.finder.masters().find(|(from, _)| *from == connection);
        let Some(cluster) = announced.and_then(|(_, announce)| announce.cluster) else { return };
        // A new disk has listened to any cluster until now.
        self.session.finder.keep_only(cluster);
        if self.superblock.mark.is_some_and(|seen| mark.epoch < seen.epoch) {
            probe::reached("node: refused a deposed primary's fence");
            return;
        }
        match &mut self.fence {
            Some(fence) if fence.mark.is_same_epoch(mark) && fence.mount == mount => fence.key = key,
            _ => {
                self.stop_writers(Refusal::Fenced);
                self.trials.may_clear_index = false;
                self.fence = Some(Fence::new(mark, mount, key));
                let seen = self.superblock.mark.filter(|seen| seen.is_same_epoch(mark));
                self.superblock.mark = seen.max(Some(mark));
                self.flusher.awaited_mark = None;
                self.superblock.cluster = Some(cluster);
                self.superblock.mount = Some(mount);
                self.superblock.stamp = self.own_stamp();
            }
        }
        self.session.replaces = Some(mount);
        self.session.owes_fenced = true;
        self.answer_fence();
    }

    /// Says `Fenced` once the fence is durable and the writers that it stopped have no I/O in flight.
    pub(crate) fn answer_fence(&mut self) {
        let Some(Fence { mark, mount, open, .. }) = self.fence else { return };
        let drained =
            || open || probe::broken(probe::Guard::StopOldWriters) || self.pins.values().all(|pin| !pin.writes);
        if self.session.owes_fenced && self.fence_is_durable() && drained() {
            self.session.owes_fenced = false;
            self.send(NodeMessage::Fenced { epoch: mark.epoch, mount });
        }
    }

    fn report(&mut self, mount: MountGeneration, from: u64, page: u32) {
        if self.fence.as_ref().is_some_and(|fence| fence.mount == mount) {
            if from == 0 {
                self.session.owes_report = false;
                self.trials.reported();
                self.say_if_index_is_unread();
            }
            self.send(report::page(mount, from, page, self.copies.generations_from(ExtentGeneration(from))));
        }
    }

    fn on_refused(&mut self, now: Time, refusal: MountRefusal) {
        match (refusal, &self.fence) {
            (MountRefusal::Held { current }, None) => {
                self.session.replaces = Some(current);
                self.mount(now);
            }
            (MountRefusal::Held { current }, Some(fence)) if current > fence.mount => self.stop(Stopped::Superseded),
            (MountRefusal::OlderCopy, _) => {
                self.take_new_id();
                // The new id's only records will be of entries that this instance has described. So it takes no second one.
                (self.session.replaces, self.session.newest) = (None, Newest::default());
                self.mount(now);
            }
            // A later primary knows nothing of our mount if a recovery gave that up. Then we contend as a new instance does.
            (MountRefusal::Held { current }, Some(_)) if self.primary_epoch() > self.fence_epoch() => {
                self.session.replaces = Some(current);
                self.mount(now);
            }
            // It was sent before our own mount, or by a deposed primary.
            (MountRefusal::Held { .. }, Some(_)) => probe::reached("node: a stale refusal"),
            (MountRefusal::OtherCluster, _) => {
                self.session.primary.into_iter().for_each(|(connection, _)| self.on_closed(now, connection));
            }
            (MountRefusal::HistoryLost, _) => {
                probe::reached("node: the masters lost history");
                tracing::error!(namespace = %self.namespace(), "{refusal}");
                self.close();
            }
            (
                MountRefusal::NotAllowed
                | MountRefusal::FalseMark
                | MountRefusal::TooOld(_)
                | MountRefusal::Invalid
                | MountRefusal::TooManyDisks
                | MountRefusal::InUse,
                _,
            ) => self.stop(Stopped::Refused(refusal)),
        }
    }

    /// Serves nothing until the next `Open`.
    pub fn close(&mut self) {
        if let Some(fence) = &mut self.fence {
            fence.open = false;
        }
        self.stop_writers(Refusal::NotOpen);
    }

    pub fn stop(&mut self, why: Stopped) {
        probe::reached("node: stopped for good");
        tracing::error!(namespace = %self.namespace(), "this disk has stopped: {why}");
        self.close();
        self.fence = None;
        self.stopped = Some(why);
    }

    pub(crate) fn send(&mut self, message: NodeMessage) {
        if let (Some((connection, _)), None) = (self.session.primary, self.stopped) {
            self.effects.push(Effect::Send(connection, ToMaster::Node(self.namespace(), message)));
        }
    }
}
