//! One real master on a folder in memory, with scripted nodes and clients.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use kvkeep_consensus::{LogStore, MemoryFolder, SnapshotStore};
use kvkeep_master::{Config, Effect, Job, Master, PolicyTurn, SnapshotJob, ToPeer};
use kvkeep_protocol::{admin::*, control::*, data::Grant, mount::*, objects::*, *};

pub const CLIENT: ConnectionId = ConnectionId(1);
pub const OPERATOR: ConnectionId = ConnectionId(2);
pub const BLOCKS: u64 = 64;
/// An object of this size takes exactly one block.
pub const SMALL: u64 = 4000;

pub fn tenant() -> TenantId {
    TenantId::of("acme")
}

/// A drive or link that can move 100 MB a second, and is asked for this many percent of that.
pub fn used(percent: u64) -> Gauge {
    Gauge { rate: 100_000_000, moved: percent.min(100) * 1_000_000, queued: percent.saturating_sub(100) * 1_000_000 }
}

#[derive(Clone)]
pub struct FakeNode {
    pub link: ConnectionId,
    pub mount: Mount,
    pub copies: Vec<CopyId>,
    /// The index entry of each copy that it has written.
    pub described: Vec<HeldCopy>,
    /// Those of them that fail when they are verified.
    pub torn: Vec<ExtentGeneration>,
    pub former: NamespaceId,
    pub has_unread_index: bool,
    pub beating: bool,
    pub load: Load,
    /// The keys that it would name as most read, each with its reads.
    pub most_read: Vec<(u128, u16)>,
    pub reports: bool,
    pub witnesses: bool,
    pub erases: bool,
    /// While set, releases and pings are lost on their way to it.
    pub is_deaf: bool,
    /// While `Some`, orders to copy wait here.
    pub slow_copies: Option<Vec<NodeOrder>>,
    /// While set, it gives up each order to copy.
    pub refuses_copies: bool,
    pub refusal: Option<MountRefusal>,
    pub recovery: Recovery,
}

impl FakeNode {
    pub fn index_unreadable(&self, mount: MountGeneration) -> NodeMessage {
        let restored = Restored { former: self.former, newest: self.mount.newest.whole_through.unwrap_or_default() };
        NodeMessage::IndexUnreadable { mount, restored: (self.former != NamespaceId::default()).then_some(restored) }
    }

    pub fn write(&mut self, tenant: TenantId, identity: Identity, grant: &Grant) -> CopyId {
        let Grant { generation, ref extents, .. } = *grant;
        self.described.push(HeldCopy { tenant, identity, generation, extents: extents.to_vec() });
        self.copies.push(CopyId { generation, object: identity.object });
        self.mount.newest.whole_through = self.mount.newest.whole_through.max(Some(generation));
        CopyId { generation, object: identity.object }
    }
}

pub struct Stage {
    pub master: Master,
    pub folder: MemoryFolder,
    pub nodes: BTreeMap<NamespaceId, FakeNode>,
    /// The disks that a client of [`tenant`] lends.
    pub lent: Vec<NamespaceId>,
    /// While set, jobs pile up in `held`.
    pub hold_jobs: bool,
    pub held: Vec<Job>,
    /// Orders for disks that are not among `nodes`.
    pub unobeyed: Vec<(NamespaceId, NodeOrder)>,
    /// The connections that have been told that this master leads.
    pub told: BTreeSet<ConnectionId>,
    pub to_peers: Vec<(Address, ToPeer)>,
    /// The clients that reach every disk that they are asked to try.
    pub reaching: Vec<ConnectionId>,
    /// While set, nothing reaches the log's disk, so nothing commits.
    pub hold_log: bool,
    /// While `Some`, a snapshot waits here, as it would for a slow disk.
    pub slow_snapshots: Option<Vec<SnapshotJob>>,
    /// While `Some`, the eviction policy's turn waits here, as it would for a starved thread.
    pub slow_policy: Option<Vec<PolicyTurn>>,
    pub configure: fn(&mut Config),
    pub now: Duration,
    /// How far the wall clock is ahead.
    pub wall_skew_s: u32,
    /// The same for the nodes'.
    pub nodes_wall_skew_s: u32,
    /// What the master is told at its next start.
    pub boot: Option<kvkeep_master::Boot>,
    unstored: Vec<kvkeep_consensus::StoreBatch>,
    log: LogStore,
    snapshots: SnapshotStore,
    replies: BTreeMap<RequestId, FromMaster>,
    last_id: u64,
}

fn open(
    folder: &MemoryFolder,
    configure: fn(&mut Config),
    now: Duration,
    seed: u64,
) -> (Master, LogStore, SnapshotStore) {
    let opened = kvkeep_consensus::open(Arc::new(folder.clone())).unwrap();
    let mut config = Config::new(kvkeep_consensus::Config::new("master:1".into(), vec!["master:1".into()]));
    configure(&mut config);
    let mut master =
        Master::new(config, opened.restored, *blake3::hash(&seed.to_le_bytes()).as_bytes(), Time(now), now);
    master.connected(CLIENT, Principal::Tenant(tenant()));
    master.connected(OPERATOR, Principal::Operator);
    (master, opened.log, opened.snapshots)
}

impl Stage {
    pub fn new(nodes: u128, configure: fn(&mut Config)) -> Self {
        let folder = MemoryFolder::default();
        let (master, log, snapshots) = open(&folder, configure, Duration::ZERO, 0);
        let (held, unstored, replies, now) = Default::default();
        let mut stage = Self {
            master,
            folder,
            nodes: BTreeMap::new(),
            lent: Vec::new(),
            hold_jobs: false,
            held,
            unobeyed: Vec::new(),
            told: BTreeSet::new(),
            to_peers: Vec::new(),
            reaching: Vec::new(),
            hold_log: false,
            slow_snapshots: None,
            slow_policy: None,
            configure,
            now,
            wall_skew_s: 0,
            nodes_wall_skew_s: 0,
            boot: None,
            unstored,
            log,
            snapshots,
            replies,
            last_id: 10,
        };
        stage.master.receive(Time(now), OPERATOR, ToMaster::Admin(RequestId(1), AdminRequest::Init { succeeds: None }));
        stage.pass_ms(1000);
        (0..nodes).for_each(|node| stage.add_node(node.into()));
        stage
    }

    pub fn with_nodes(nodes: u128) -> Self {
        Self::new(nodes, |_| {})
    }

    pub fn wall(&self) -> Duration {
        Duration::from_secs(1 + u64::from(self.wall_skew_s)) + self.now
    }

    pub fn fresh(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// Starts the master again on whatever `folder` holds. The nodes mount once it leads.
    pub fn restart(&mut self) {
        self.reopen();
        self.mount_once_it_leads();
    }

    pub fn reopen(&mut self) {
        let seed = self.fresh();
        (self.master, self.log, self.snapshots) = open(&self.folder, self.configure, self.now, seed);
        self.boot.into_iter().for_each(|boot| self.master.set_boot(boot));
    }

    /// For a master that leads.
    pub fn swap_master(&mut self, master: &mut Master, log: &mut LogStore) {
        std::mem::swap(&mut self.master, master);
        std::mem::swap(&mut self.log, log);
        self.mount_once_it_leads();
    }

    pub fn mount_once_it_leads(&mut self) {
        while self.master.announced().leads.is_none() {
            self.pass_ms(10);
        }
        self.nodes.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| self.connect(id));
    }

    pub fn add_node(&mut self, id: NamespaceId) {
        self.add_disk(id, BLOCKS * 4096, 1000);
    }

    pub fn add_disk(&mut self, id: NamespaceId, bytes: u64, max_extents: u64) {
        let geometry = Geometry { data: Extent { offset: 4096, length: bytes }, max_extents };
        let disk =
            Disk { address: format!("{id}:1").as_str().into(), host: id.to_string(), geometry, write_budget: None };
        let mount = Mount {
            instance: InstanceId::default(),
            replaces: None,
            disk,
            cluster: None,
            seen: None,
            newest: Newest { whole_through: Some(ExtentGeneration(0)), ..Newest::default() },
            erased_below: Default::default(),
            path: "disk".into(),
            problems: Vec::new(),
            rack: None,
            release: kvkeep_protocol::Release::current(),
        };
        let link = ConnectionId(0);
        self.nodes.insert(
            id,
            FakeNode {
                link,
                mount,
                copies: Vec::new(),
                described: Vec::new(),
                torn: Vec::new(),
                former: NamespaceId::default(),
                has_unread_index: false,
                beating: true,
                load: Load::default(),
                most_read: Vec::new(),
                reports: true,
                witnesses: true,
                erases: true,
                is_deaf: false,
                slow_copies: None,
                refuses_copies: false,
                refusal: None,
                recovery: Recovery::default(),
            },
        );
        self.restart_node(id);
    }

    pub fn node(&mut self, id: u128) -> &mut FakeNode {
        self.nodes.get_mut(&id.into()).unwrap()
    }

    pub fn restart_node(&mut self, id: NamespaceId) {
        self.master.closed(self.nodes[&id].link);
        self.nodes.get_mut(&id).unwrap().mount.instance = u128::from(self.fresh()).into();
        self.connect(id);
    }

    pub fn connect(&mut self, id: NamespaceId) {
        let link = ConnectionId(self.fresh());
        self.master
            .connected(link, if self.lent.contains(&id) { Principal::Tenant(tenant()) } else { Principal::Node });
        let node = self.nodes.get_mut(&id).unwrap();
        (node.link, node.refusal) = (link, None);
        let (mount, latest) = (node.mount.clone(), node.recovery);
        if latest.number > 0 {
            self.send(link, ToMaster::Node(id, NodeMessage::Recovered { latest, is_durable: true, seen: mount.seen }));
        }
        let wall = Duration::from_secs(1 + u64::from(self.nodes_wall_skew_s)) + self.now;
        self.send(link, ToMaster::Node(id, NodeMessage::WallClock(wall.as_millis() as i64)));
        self.send(link, ToMaster::Node(id, NodeMessage::Mount(mount)));
    }

    pub fn send(&mut self, connection: ConnectionId, message: ToMaster) {
        self.master.receive(Time(self.now), connection, message);
        self.settle();
    }

    pub fn pass_ms(&mut self, ms: u64) {
        for _ in 0..ms / 10 {
            self.now += Duration::from_millis(10);
            self.master.tick(Time(self.now), self.wall());
            if self.now.subsec_millis().is_multiple_of(200) {
                for (&id, node) in self.nodes.iter().filter(|(_, node)| node.beating) {
                    self.master.receive(
                        Time(self.now),
                        node.link,
                        ToMaster::Node(id, NodeMessage::Heartbeat(Health::Good, node.load)),
                    );
                }
            }
            self.settle();
        }
    }

    pub fn release_jobs(&mut self) {
        self.hold_jobs = false;
        for job in std::mem::take(&mut self.held) {
            self.master.finished(Time(self.now), job.run());
        }
        self.settle();
    }

    /// Ends the policy's turn that is waiting. The next one waits too.
    pub fn end_policy_turn(&mut self) {
        for turn in self.slow_policy.replace(Vec::new()).unwrap_or_default() {
            self.master.policy_ran(Time(self.now), turn.run());
        }
        self.settle();
    }

    /// Makes the copies that wait on this node. Later ones wait too.
    pub fn end_slow_copies(&mut self, id: u128) {
        for order in self.node(id).slow_copies.take().unwrap_or_default() {
            self.obey(self.nodes[&id.into()].link, id.into(), order);
        }
        self.node(id).slow_copies = Some(Vec::new());
        self.settle();
    }

    pub fn write_snapshot(&mut self, job: SnapshotJob) {
        self.master.snapshot_written(job.run(&self.snapshots));
    }

    /// Runs `meanwhile`, and then lets only the writes to the log that were held before it reach the disk.
    pub fn store_held_after(&mut self, meanwhile: impl FnOnce(&mut Self)) {
        let held = std::mem::take(&mut self.unstored);
        meanwhile(self);
        self.master.stored(Time(self.now), self.log.write(&held).unwrap());
        self.settle();
    }

    pub fn settle(&mut self) {
        while self.turn() {}
    }

    /// One flush. Returns whether anything happened.
    pub fn turn(&mut self) -> bool {
        let now = Time(self.now);
        let storing = !self.hold_log && !self.unstored.is_empty();
        if storing {
            self.master.stored(now, self.log.write(&std::mem::take(&mut self.unstored)).unwrap());
        }
        let effects: Vec<_> = self.master.flush(now).unwrap().collect();
        let is_busy = storing || !effects.is_empty();
        for effect in effects {
            match effect {
                Effect::Store(batch) => self.unstored.push(batch),
                Effect::Run(job) if self.hold_jobs => self.held.push(*job),
                Effect::Run(job) => self.master.finished(now, job.run()),
                Effect::RunPolicy(turn) => match &mut self.slow_policy {
                    Some(waiting) => waiting.push(turn),
                    None => self.master.policy_ran(now, turn.run()),
                },
                Effect::WriteSnapshot(job) => match &mut self.slow_snapshots {
                    Some(waiting) => waiting.push(*job),
                    None => self.write_snapshot(*job),
                },
                Effect::WriteIncrement(job) => {
                    job.run(&self.snapshots);
                    self.master.increment_written();
                }
                Effect::LoadSnapshot(job) => drop(self.master.snapshot_loaded(job.run(&self.snapshots).unwrap())),
                Effect::SendToPeer { to, message } => self.to_peers.push((to, message)),
                Effect::Send(link, FromMaster::Announce(Announce { leads: Some(_), .. })) => _ = self.told.insert(link),
                Effect::Send(link, FromMaster::Node(id, order)) => self.obey(link, id, order),
                Effect::Send(client, FromMaster::TryToReach(disk, at)) if self.reaching.contains(&client) => {
                    self.post(client, Request::Reached(disk, at));
                }
                Effect::Send(_, reply @ (FromMaster::Reply(id, _) | FromMaster::Admin(id, _))) => {
                    _ = self.replies.insert(id, reply)
                }
                _ => {}
            }
        }
        is_busy
    }

    fn obey(&mut self, link: ConnectionId, id: NamespaceId, order: NodeOrder) {
        let Some(node) = self.nodes.get_mut(&id) else { return self.unobeyed.push((id, order)) };
        if node.link != link {
            return;
        }
        if let (&NodeOrder::SendReport { mount, .. }, true) = (&order, node.has_unread_index) {
            self.master.receive(Time(self.now), link, ToMaster::Node(id, node.index_unreadable(mount)));
        }
        let answer = match order {
            NodeOrder::Describe { token, copies, verify } => {
                let asked = node.described.iter().filter(|copy| copies.0.binary_search(&copy.generation).is_ok());
                let sound = asked.filter(|copy| !verify || !node.torn.contains(&copy.generation));
                NodeMessage::Described(Described { token, former: node.former, copies: sound.cloned().collect() })
            }
            NodeOrder::Fence { mark, mount, .. } => {
                (node.mount.replaces, node.mount.seen, node.refusal) = (Some(mount), Some(mark), None);
                node.mount.newest.mount = Some(mount);
                NodeMessage::Fenced { epoch: mark.epoch, mount }
            }
            NodeOrder::SendReport { mount, .. } if node.reports => NodeMessage::Report {
                mount,
                from: 0,
                copies: Generations(node.copies.iter().map(|copy| copy.generation).collect()),
                next: None,
            },
            NodeOrder::Copy { .. } if node.slow_copies.is_some() => {
                return node.slow_copies.get_or_insert_default().push(order);
            }
            NodeOrder::Copy { tenant, blocks, grant, .. } if node.refuses_copies => {
                let identity = blocks.identity(0);
                let copy = CopyId { generation: grant.generation, object: identity.object };
                NodeMessage::CopyNotBegun { tenant, key: identity.key, copy }
            }
            NodeOrder::Copy { tenant, blocks, grant, .. } => {
                let identity = blocks.identity(0);
                let copy = node.write(tenant, identity, &grant);
                NodeMessage::Copied { tenant, key: identity.key, copy, durable: true }
            }
            NodeOrder::Witness(mark) if node.witnesses => {
                node.mount.seen = Some(mark);
                NodeMessage::Witnessed(mark)
            }
            NodeOrder::NameMostRead { least_reads, .. } => {
                let often = node.most_read.iter().filter(|(_, reads)| *reads >= least_reads);
                NodeMessage::MostRead(often.map(|&(key, reads)| (tenant(), key.into(), reads)).collect())
            }
            NodeOrder::Release(_) | NodeOrder::Ping(_) if node.is_deaf => return,
            NodeOrder::Ping(ping) => NodeMessage::Pong(ping),
            NodeOrder::Erase { below, ref spared, .. } if node.has_unread_index && !spared.is_empty() => {
                NodeMessage::ErasedInPart(below)
            }
            NodeOrder::Erase { below, .. } if node.erases => {
                node.mount.erased_below = below;
                NodeMessage::Erased(below)
            }
            NodeOrder::Recover(recovery) => {
                node.recovery = node.recovery.max(recovery);
                NodeMessage::Recovered { latest: node.recovery, is_durable: true, seen: node.mount.seen }
            }
            NodeOrder::Remount => NodeMessage::Mount(node.mount.clone()),
            NodeOrder::Alive { mark, .. } => return node.mount.seen = Some(mark),
            NodeOrder::Release(released) => {
                let released: BTreeSet<_> = released.0.into_iter().collect();
                return node.copies.retain(|copy| !released.contains(&copy.generation));
            }
            NodeOrder::ClearUnread { .. } => return node.has_unread_index = false,
            NodeOrder::Refused(refusal) => return node.refusal = Some(refusal),
            _ => return,
        };
        self.master.receive(Time(self.now), link, ToMaster::Node(id, answer));
    }

    /// `None` if there is no answer yet. A reserve that waits for room is made to answer with what it has.
    pub fn try_ask(&mut self, connection: ConnectionId, request: Request) -> Option<Reply> {
        let id = self.post(connection, request.clone());
        self.settle();
        if let (Request::Reserve(reserve), false) = (&request, self.replies.contains_key(&id)) {
            self.end_wait(connection, reserve);
        }
        self.reply(id)
    }

    /// Has the primary answer a parked reserve, as it would a moment later. The abort names no object, and so cancels none.
    pub fn end_wait(&mut self, connection: ConnectionId, reserve: &Reserve) {
        self.post(
            connection,
            Request::Abort(reserve.objects.iter().map(|it| (it.identity.key, ObjectId::default())).collect()),
        );
        self.settle();
    }

    /// The master has the request, but has not been flushed.
    pub fn post(&mut self, connection: ConnectionId, request: Request) -> RequestId {
        let id = RequestId(self.fresh());
        self.master.receive(Time(self.now), connection, ToMaster::Request(id, request));
        id
    }

    pub fn reply(&mut self, id: RequestId) -> Option<Reply> {
        let FromMaster::Reply(_, reply) = self.replies.remove(&id)? else { panic!() };
        Some(reply)
    }

    pub fn admin(&mut self, request: AdminRequest) -> AdminReply {
        let id = RequestId(self.fresh());
        self.send(OPERATOR, ToMaster::Admin(id, request));
        for _ in 0..100 {
            self.pass_ms(if self.replies.contains_key(&id) { 0 } else { 10 });
        }
        self.admin_reply(id).expect("no answer")
    }

    pub fn admin_reply(&mut self, id: RequestId) -> Option<AdminReply> {
        let FromMaster::Admin(_, reply) = self.replies.remove(&id)? else { panic!() };
        Some(reply)
    }

    pub fn wanted(&mut self, key: u128, size: u64) -> Reserve {
        let identity = Identity { key: key.into(), object: u128::from(self.fresh()).into(), size };
        let objects = vec![Wanted::lone(identity, footprint(size), None)];
        Reserve::new(objects, 1000)
    }

    pub fn reserve(&mut self, connection: ConnectionId, reserve: &Reserve) -> Reserved {
        let Some(Reply::Reserved(mut answers)) = self.try_ask(connection, Request::Reserve(reserve.clone())) else {
            panic!()
        };
        answers.remove(0)
    }

    /// Asks while nothing commits, so that the put is left waiting for its victims or its moves.
    #[track_caller]
    pub fn leave_waiting(&mut self, connection: ConnectionId, reserve: &Reserve) {
        self.hold_log = true;
        assert_eq!(self.reserve(connection, reserve), Reserved::Later);
        self.hold_log = false;
    }

    /// Writes the copies and commits.
    pub fn commit(&mut self, connection: ConnectionId, reserve: &Reserve, grants: &[Grant]) -> Option<Committed> {
        let identity = reserve.objects[0].identity;
        for grant in grants {
            self.nodes.get_mut(&grant.namespace).unwrap().write(tenant(), identity, grant);
        }
        let Reply::Committed(answers) =
            self.try_ask(connection, Request::Commit(vec![Written::new(identity, &grants[0])]))?
        else {
            panic!()
        };
        Some(answers[0])
    }

    #[track_caller]
    pub fn save(&mut self, connection: ConnectionId, reserve: &Reserve) -> Few<Grant> {
        let granted = (0..10).find_map(|_| match self.reserve(connection, reserve) {
            Reserved::Granted(grants) => Some(grants),
            Reserved::Later => None,
            other => panic!("{other:?}"),
        });
        let grants = granted.expect("it is always later");
        assert_eq!(self.commit(connection, reserve, &grants), Some(Committed::Saved));
        grants
    }

    #[track_caller]
    pub fn put(&mut self, key: u128) -> Grant {
        let reserve = self.wanted(key, SMALL);
        self.save(CLIENT, &reserve).remove(0)
    }

    pub fn find_as(&mut self, connection: ConnectionId, key: u128) -> Found {
        let lookup =
            Lookup { keys: vec![key.into()], prefix: false, probe: false, asked: 0, wait_ms: 1000, yields: false };
        let Some(Reply::Found(mut found)) = self.try_ask(connection, Request::Lookup(lookup)) else { panic!() };
        found.remove(0)
    }

    pub fn find(&mut self, key: u128) -> Found {
        self.find_as(CLIENT, key)
    }

    pub fn hits(&mut self, keys: std::ops::Range<u128>) -> usize {
        keys.filter(|&key| matches!(self.find(key), Found::Hit(_))).count()
    }

    /// Has a quota take the room of all but a few extra copies, and of no object.
    pub fn take_back_extras(&mut self) {
        let used = self.master.status().tenants.iter().find(|it| it.id == tenant()).unwrap().used;
        self.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(used) });
        self.pass_ms(1000);
    }

    pub fn namespace(&self, id: u128) -> NamespaceStatus {
        self.master.status().namespaces.into_iter().find(|namespace| namespace.id == id.into()).unwrap()
    }
}
