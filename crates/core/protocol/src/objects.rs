//! What a client asks of the masters. The tenant comes from the handshake, never from a request.
//!
//! A master never holds a request back for a namespace. It says "later", and the client asks again within its deadline.

use std::time::Duration;

use crate::{
    Address, Blocks, ExtentGeneration, Few, Identity, KeyDigest, MAX_RUN_BLOCKS, NamespaceId, ObjectId, RackId, Shape,
    data::Grant,
    key_spaces::{KeySpace, Matches},
    limits::{MAX_BATCH, MAX_LEADING},
    outcomes::Outcomes,
    wire::Wire,
};

#[derive(Clone, Debug, PartialEq, Wire)]
#[wire(named)]
pub enum Request {
    /// At any master. Answered by [`Reply::Found`], or by [`Reply::Overloaded`] once it has waited too long there.
    Lookup(Lookup),
    /// Answered by [`Reply::Reserved`].
    Reserve(Reserve),
    /// Every copy is durable. Answered by [`Reply::Committed`]. Safe to send again, to any primary.
    Commit(Vec<Written>),
    /// Frees whatever is reserved under these object ids, granted yet or not. Not answered.
    Abort(Vec<(KeyDigest, ObjectId)>),
    /// Removes the key, and no other block of its run, only if it holds `object`, so a resend can't remove a later put. With `None`, only asks what
    /// it holds. Answered by [`Reply::Removed`].
    Remove { key: KeyDigest, object: Option<ObjectId> },
    /// Nodes refused reads of these copies, or could not finish them in time. A hint for the disks' health. Not answered.
    Slow(Vec<(KeyDigest, NamespaceId)>),
    /// This client can't connect to these disks' nodes at these addresses. A hint for placement. Answered only with
    /// [`Reply::Away`], if any are.
    Unreachable(Vec<(NamespaceId, Address)>),
    /// The end of a chain, from the first block that the nodes had no time for. A hint, by which the chain ranks better
    /// if it is offered again. Not answered.
    Unsaved(Vec<Wanted>),
    /// What this client's calls have got since its last report. Answered only with [`Reply::Calm`].
    Report(Box<Outcomes>),
    /// The node at this address has answered the ping that the primary asked for. Not answered.
    Reached(NamespaceId, Address),
    /// The key space that this client uses, and what it has matched there since it last said so. Not answered.
    KeySpace(Vec<(KeySpace, Matches)>),
    /// To a standby: this client's calls are held up, so if that master is promoted, it should tell this client before the idle
    /// ones. Said at most once in a [`WAITING_PERIOD`]. Not answered.
    Waiting,
    /// Asks that stored blocks not be evicted for a time. Answered by [`Reply::Kept`]. Safe to send again, to any primary.
    Keep(Keep),
    /// A node and this client don't accept each other's credentials, so its next [`Self::Unreachable`] says nothing of other
    /// clients. Not answered.
    ShutOut,
    /// What a request from a later release is read as. Answered by [`Reply::Unsupported`].
    #[wire(unknown)]
    Unknown(String),
    /// At any master: some of a prompt's keys, head first, from a client that is choosing among groups. Answered at once by
    /// [`Reply::Probed`].
    Probe(Vec<KeyDigest>),
    /// These blocks have been used. Answered by [`Reply::Renewed`] once the log holds that. Safe to send again, to any primary.
    Renew(Renew),
}

/// How long a [`Request::Waiting`] holds, at least.
pub const WAITING_PERIOD: Duration = Duration::from_secs(2);

impl Request {
    /// How many keys it names. Those of a prefix that is to be kept count for less, since they share runs.
    pub fn batch_len(&self) -> usize {
        let count_keys = |runs: &[Wanted]| runs.iter().map(|run| run.keys().len()).sum::<usize>();
        match self {
            Self::Lookup(lookup) => lookup.keys.len(),
            Self::Reserve(reserve) => {
                count_keys(&reserve.objects).max(reserve.given_up.len()).max(reserve.great_depths.len())
            }
            Self::Commit(objects) => objects.len(),
            Self::Keep(keep) if keep.prefix => keep.keys.len().div_ceil(MAX_LEADING / MAX_BATCH),
            Self::Keep(keep) => keep.keys.len(),
            Self::Abort(objects) => objects.len(),
            Self::Probe(keys) => keys.len(),
            Self::Renew(renew) => renew.keys.len(),
            Self::Slow(copies) => copies.len(),
            Self::Unreachable(disks) => disks.len(),
            Self::Unsaved(runs) => count_keys(runs),
            Self::Remove { .. }
            | Self::Report(_)
            | Self::Reached(..)
            | Self::KeySpace(..)
            | Self::Waiting
            | Self::ShutOut
            | Self::Unknown(_) => 1,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Wire)]
pub enum Reply {
    /// In order, each for as many [keys](Found::keys) as it says. When the lookup is a `prefix`, they end with the first that is
    /// not a hit. That one may be [`Found::EXPECTED`].
    Found(Vec<Found>),
    Reserved(Vec<Reserved>),
    Committed(Vec<Committed>),
    Removed(Removed),
    /// The sender is not the primary. A commit or remove may still take effect.
    NotPrimary,
    /// Nothing was done. Ask again shortly.
    Overloaded,
    /// Not the answer, which will follow. The primary has a queue of new puts, so send it only one at a time.
    Queued,
    /// The caller's mistake: past a limit, or not allowed to this credential.
    Invalid(String),
    /// These of the disks that the client can't reach are silent, forgotten or elsewhere, so it need not try or report them.
    Away(Vec<(NamespaceId, Address)>),
    /// A crowded primary's answer to a report, if it has little to do. Whatever delay the client sees is then no queue.
    Calm,
    /// In order, each for so many keys. For a `prefix`, they end with the first key that is not kept.
    Kept(Vec<(Kept, u32)>),
    /// The master does not know the request, or the client does not know the reply. So it may have taken effect.
    #[wire(unknown)]
    Unsupported(String),
    Probed(Probed),
    Renewed,
}

/// A hint. It may be out of date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Wire)]
pub struct Probed {
    /// How many of the probe's leading keys the group has.
    pub held: u8,
    /// The bytes of its nodes' disks that take saves.
    pub capacity: u64,
    /// The bytes that those have saved, which are [forgotten by degrees](Self::part_remembered).
    pub recent_writes: u64,
}

impl Probed {
    /// A new group draws more than its share of saves for a part of this time.
    const HALF_LIFE: Duration = Duration::from_secs(20);

    /// How much of a write still counts after so long.
    pub fn part_remembered(after: Duration) -> f64 {
        0.5f64.powf(after.div_duration_f64(Self::HALF_LIFE))
    }
}

#[derive(Clone, Debug, PartialEq, Wire)]
pub struct Lookup {
    pub keys: Vec<KeyDigest>,
    /// The keys are a chain, head first, and nothing after the first gap is of use.
    pub prefix: bool,
    /// The client only asks whether the keys exist. That does not count as a use.
    pub probe: bool,
    /// For the hit rate: how many blocks the caller asked for, from the first of `keys` on. Zero when it asks again.
    /// A probe counts only what it does not find, and the load that follows it counts the hits.
    pub asked: u32,
    /// What is left of the caller's deadline. The master spends nothing on it after that.
    pub wait_ms: u32,
    /// Its load is late already. It is answered only when no other lookup waits.
    pub yields: bool,
}

impl Lookup {
    /// Of keys that are no chain, with no deadline.
    pub fn of(keys: Vec<KeyDigest>) -> Self {
        Self { keys, prefix: false, probe: false, asked: 0, wait_ms: u32::MAX, yields: false }
    }

    /// What it costs a master, in keys. A message costs several by itself.
    pub fn weight(&self) -> usize {
        self.keys.len().max(8)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub enum Found {
    Hit(Stored),
    Miss,
    /// Held only in quarantine. Ask again shortly, and at the deadline report it unavailable.
    Later,
    /// Held only on silent or dormant namespaces: unavailable, at once.
    Hidden,
    /// Hidden on this lent disk. Its lender may ask before its mount has arrived, and takes this for `Later`.
    Unmounted(NamespaceId),
}

impl Found {
    /// Ends a prefix at a key that is a miss now, but has a put under way.
    /// A client may ask again shortly, or read no further than the miss.
    pub const EXPECTED: [Self; 2] = [Self::Miss, Self::Later];

    /// How many consecutive keys of the lookup it answers.
    pub fn keys(&self) -> usize {
        if let Self::Hit(stored) = self { stored.count.into() } else { 1 }
    }

    /// Each answer, once for each of its keys.
    pub fn for_each_key(answers: &[Self]) -> impl Iterator<Item = &Self> {
        answers.iter().flat_map(|found| std::iter::repeat_n(found, found.keys()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct Stored {
    pub object: ObjectId,
    /// Of each block.
    pub size: u64,
    /// Never empty.
    pub copies: Vec<CopyAt>,
    /// It has further copies that can't be read now, so the loss of these would not make it a miss.
    pub has_hidden_copies: bool,
    /// The position of the key's block in its run.
    pub first: u16,
    /// So many of the lookup's keys, from this one on, are consecutive blocks of the run. At least one.
    pub count: u16,
    /// The run has several blocks.
    pub is_packed: bool,
    /// A bit for each of `copies` whose disk is slow or about to stop, from the lowest. Readers prefer the others.
    #[wire(added)]
    pub slow_copies: u8,
}

impl Stored {
    pub fn slow_disks(&self) -> impl Iterator<Item = NamespaceId> {
        let marks = (0..u8::BITS).map(|place| self.slow_copies >> place & 1 == 1);
        self.copies.iter().zip(marks).filter_map(|(copy, is_slow)| is_slow.then_some(copy.namespace))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct CopyAt {
    pub namespace: NamespaceId,
    pub address: Address,
    pub generation: ExtentGeneration,
    pub rack: RackId,
}

#[derive(Clone, Debug, PartialEq, Wire)]
pub struct Reserve {
    /// Each put draws a new object id. So does each new try after a grant. The request is safe to send again: a later
    /// reservation under the same id replaces the earlier one.
    pub objects: Vec<Wanted>,
    /// How many copies, each on a different host.
    pub copies: u8,
    /// The disk that this client lends. It takes the first copy unless it has failed.
    pub own_disk: Option<NamespaceId>,
    /// Namespaces that this call has just failed to write to.
    pub avoid: Vec<NamespaceId>,
    /// The earlier tries of these objects. Their `Abort` may have been lost, and a put must not be busy with itself.
    pub given_up: Vec<(KeyDigest, ObjectId)>,
    /// What is left of the caller's deadline. The reservations lapse soon after it.
    pub hold_ms: u32,
    /// Zero for no limit.
    pub ttl_s: u32,
    pub pin: bool,
    /// For a pin, the keys of the prefix that come before the last object, head first. They are pinned too.
    pub leading: Vec<KeyDigest>,
    /// The objects are of use only together with this block, so they should lie in its rack.
    pub beside: Option<Box<Lead>>,
    /// A [`Keep`] will follow, so the objects should lie where they can be kept.
    pub will_keep: bool,
    /// The depth of each run that is deeper than its [`Link`] can say, by its first key.
    #[wire(added)]
    pub great_depths: Vec<(KeyDigest, u32)>,
    /// The client knows [`Reserved::ParentEvicted`], which those of 0.5.0 do not.
    #[wire(added)]
    pub names_gaps: bool,
    /// The client has seen the first object's parent stored, so the chain is declined if that is missing.
    #[wire(added)]
    pub counts_on_parent: bool,
    /// A [`Renew`] may start the time to live again. Masters that don't know this, or may not log it yet, make it a hard limit.
    #[wire(added)]
    pub is_renewable: bool,
    /// Where the writer stands. A new chain goes there, unless that rack has had more than its share.
    #[wire(added)]
    pub rack: RackId,
}

/// A block of another chain, which may not be stored yet, or ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct Lead {
    pub key: KeyDigest,
    pub parent: Option<KeyDigest>,
}

impl Reserve {
    /// Of every block of every object, in order.
    pub fn keys(&self) -> impl Iterator<Item = KeyDigest> {
        self.objects.iter().flat_map(Wanted::keys).copied()
    }

    /// How many blocks come before this run of its.
    pub fn depth(&self, run: &Wanted) -> u32 {
        let great = self.great_depths.iter().find(|(key, _)| *key == run.identity.key);
        great.map_or(run.link.map_or(0, |link| link.depth.into()), |&(_, depth)| depth)
    }

    /// A first try at one copy of each object, on any disk, with no time to live and no pin.
    pub fn new(objects: Vec<Wanted>, hold_ms: u32) -> Self {
        let (avoid, given_up) = (Vec::new(), Vec::new());
        Self {
            objects,
            copies: 1,
            own_disk: None,
            avoid,
            given_up,
            hold_ms,
            ttl_s: 0,
            pin: false,
            leading: Vec::new(),
            beside: None,
            will_keep: false,
            great_depths: Vec::new(),
            names_gaps: false,
            counts_on_parent: false,
            is_renewable: false,
            rack: RackId::NONE,
        }
    }
}

/// A run: one block, or several of one size.
#[derive(Clone, Debug, PartialEq, Wire)]
pub struct Wanted {
    /// Of its first block. Commits and aborts name the run by this key.
    pub identity: Identity,
    /// Bytes of disk for each copy. See [`Shape::is_footprint`].
    pub footprint: u64,
    /// Where it stands in a prefix, if it is part of one.
    pub link: Option<Link>,
    /// Of all its blocks, or none if it has only one.
    pub keys: Vec<KeyDigest>,
}

impl Wanted {
    pub fn new(run: &Blocks, footprint: u64, link: Option<Link>) -> Self {
        let keys = if run.count() > 1 { run.keys.to_vec() } else { Vec::new() };
        Self { identity: run.identity(0), footprint, link, keys }
    }

    /// A run of one block.
    pub fn lone(identity: Identity, footprint: u64, link: Option<Link>) -> Self {
        Self { identity, footprint, link, keys: Vec::new() }
    }

    /// Check this of any that another process has sent, before all else.
    pub fn is_valid(&self) -> bool {
        let is_run = (2..=MAX_RUN_BLOCKS).contains(&self.keys.len()) && self.keys[0] == self.identity.key;
        (self.keys.is_empty() || is_run) && self.shape().is_valid()
    }

    /// Never empty.
    pub fn keys(&self) -> &[KeyDigest] {
        if self.keys.is_empty() { std::slice::from_ref(&self.identity.key) } else { &self.keys }
    }

    pub fn last_key(&self) -> KeyDigest {
        self.keys.last().copied().unwrap_or(self.identity.key)
    }

    pub fn shape(&self) -> Shape {
        Shape { block_size: self.identity.size, blocks: self.keys().len() as u16 }
    }

    pub fn blocks(&self) -> Blocks {
        Blocks { object: self.identity.object, block_size: self.identity.size, first: 0, keys: self.keys().into() }
    }
}

/// An object whose copies are all durable. It names the grant of its first copy, because a resent reserve may have
/// reserved another range under the same object id, and that range was never written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct Written {
    pub key: KeyDigest,
    pub object: ObjectId,
    pub namespace: NamespaceId,
    pub generation: ExtentGeneration,
}

impl Written {
    pub fn new(identity: Identity, first: &Grant) -> Self {
        Self { key: identity.key, object: identity.object, namespace: first.namespace, generation: first.generation }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct Link {
    /// `None` for the head.
    pub parent: Option<KeyDigest>,
    /// How many blocks come before the run, or the most that this can say. See [`Reserve::depth`].
    pub depth: u16,
    /// The run ends its prefix.
    pub is_last: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub enum Reserved {
    /// One grant for each copy.
    Granted(Few<Grant>),
    Exists,
    /// Another put of this key is under way.
    Busy,
    /// Not worth a write, under the disk's write budget, while the nodes are overrun, or as the tail of a chain larger than the cache.
    /// Or the block before it has just been evicted.
    Declined,
    /// A namespace is about to open, or an eviction to commit. Ask again shortly.
    Later,
    /// Waiting would not help.
    Refused(NoRoom),
    /// Too many witnesses are out of service to confirm that the key's last value is gone.
    Unwitnessed,
    /// The other answers speak for all of a run's blocks. This one grants nothing. Cut the run wherever the state changes, and
    /// into at `most` so many blocks, and ask again at once. No later run of its chain is granted either, so they may be joined.
    Recut {
        blocks: Vec<BlockState>,
        most: u16,
    },
    /// It is declined, and asking again would not help. Only for a request that [names gaps](Reserve::names_gaps).
    ParentEvicted,
}

/// All but the first mean what they do in [`Reserved`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub enum BlockState {
    Free,
    Exists,
    Busy,
    Later,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire, thiserror::Error)]
pub enum NoRoom {
    #[error("too few hosts have a writable disk")]
    TooFewHosts,
    #[error("the object is larger than every writable disk")]
    LargerThanDisks,
    #[error("the object is larger than the tenant's quota")]
    LargerThanQuota,
    #[error("the object does not fit beside the pinned and kept objects")]
    Pinned,
    #[error("the masters have lost history: see `kvkeep status`")]
    HistoryLost,
    #[error("the tenant does not lend the disk that the client calls its own")]
    AnothersDisk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub enum Committed {
    Saved,
    /// There is no such reservation, and the key does not hold this object. If the commit was sent only once, the
    /// object was never stored and the put may start over. Otherwise it may have been stored and then removed, so the
    /// put must end as unavailable: starting over could bring back a removed value.
    Gone,
    /// It is stored, but too few witnesses are up to confirm that the key's last value is gone. The put is unavailable.
    Unwitnessed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub enum Removed {
    /// This request removed the named object.
    Done,
    /// It removed nothing, and the key holds this one.
    Holds(ObjectId),
    /// It removed nothing, and the key holds none.
    Miss,
    /// `Done` or `Miss`, but too few witnesses are up. The remove is unavailable.
    Unwitnessed,
}

/// Starts the time to live again of each object that was saved as [renewable](Reserve::is_renewable), and has not expired.
#[derive(Clone, Debug, PartialEq, Wire)]
pub struct Renew {
    /// Each with whether to renew the blocks before it too, as they were saved.
    pub keys: Vec<(KeyDigest, bool)>,
    /// Even an object that would gain very little is renewed, since a [`Keep`] will follow.
    pub is_exact: bool,
}

#[derive(Clone, Debug, PartialEq, Wire)]
pub struct Keep {
    /// At most [`MAX_LEADING`] of a prefix, and [`MAX_BATCH`] of any others.
    pub keys: Vec<KeyDigest>,
    /// The keys are a chain, head first, and none is kept without those before it.
    pub prefix: bool,
    /// Counted from when the primary takes the request.
    pub seconds: u32,
    /// What is left of that, counted from when the call began. No block's time to live may end sooner.
    pub least_life_ms: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub enum Kept {
    Yes,
    /// Its disk is about to open, or a put of it is under way. Ask again shortly.
    Later,
    No(NotKept),
}

/// Why a block can't be promised a lifetime.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire, thiserror::Error)]
pub enum NotKept {
    #[error("it or a block before it is not stored")]
    Missing,
    #[error("it or a block before it is held only on disks that are offline")]
    Offline,
    #[error("it or a block before it has a shorter time to live")]
    Expires,
    #[error("the tenant's kept and pinned objects are at the limit that its quota sets")]
    TenantLimit,
    #[error("the kept and pinned objects are at the limit that the disks set")]
    DiskLimit,
    #[error("the kept and pinned objects are at the limit that --max-records sets")]
    RecordLimit,
}
