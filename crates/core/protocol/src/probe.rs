//! Hooks with which tests count rare paths and break guards.
//!
//! Without the `probes` feature both are constants, so a release build holds neither.

/// A check that some promise rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// Broken: a streaming load goes by its first lookup, however long it has been held and whatever its client has removed.
    HeldStreams,
    /// Broken: a block is a hit once any range of it has come.
    WholeBlocks,
    /// Broken: a read of a range takes any chunk of its block for one of its own.
    OwnRange,
    /// Broken: a namespace opens with an empty free map.
    RebuildFromRecords,
    /// Broken: lookups and reads are served in quarantine.
    Quarantine,
    /// Broken: a report keeps the records that it lacks.
    ReportReplaces,
    /// Broken: an expiry applies to whichever generation is current.
    ExpiryNamesGeneration,
    /// Broken: a node admits another epoch's grant.
    EpochFence,
    /// Broken: a node admits another mount generation's grant.
    MountFence,
    /// Broken: a node admits a write over a higher extent generation.
    ExtentFence,
    /// Broken: an overtaken writer may go on writing.
    StopOldWriters,
    /// Broken: the record of an object's last copy is dropped when that is found damaged.
    DamageHides,
    /// Broken: a range is granted again before the entry that frees it commits.
    FreeAfterCommit,
    /// Broken: a put keeps its victims though it has no plan for some copy.
    PlanBeforeEvicting,
    /// Broken: eviction goes on with a chain that a save has begun to build on.
    BuiltOnStays,
    /// Broken: an eviction leaves the objects that follow its victim.
    WholeSubtrees,
    /// Broken: a lent disk evicts its copy alone, as 0.5.0 did.
    WholeObjects,
    /// Broken: a chain that was just loaded or saved is evicted as soon as any other.
    RecentGoLast,
    /// Broken: a save is stored though the block before it has just been evicted.
    NoSaveBehindGap,
    /// Broken: a save is stored behind a block that its client saw, and that was evicted long ago.
    NoLateSaveBehindGap,
    /// Broken: a further copy stands outside its object's chain.
    CopiesShareLinks,
    /// Broken: the records of a snapshot are not linked to their parents.
    SnapshotsHoldLinks,
    /// Broken: an object whose parent has gone is not linked to one that is saved again.
    OrphansAreLinkedAgain,
    /// Broken: the record limit seeks victims only in a tenant that is over its share, though it has pinned them all.
    SearchWidens,
    /// Broken: a copy is dropped as surplus for one whose disk is silent.
    SurvivorsAreHeard,
    /// Broken: extra copies may fill the disks.
    ExtrasKeepToAFifth,
    /// Broken: a disk evicts one tenant's objects, and keeps another's extra copies.
    ExtrasSpareOtherTenants,
    /// Broken: a copy that is in the log when its object is evicted stays.
    NewCopiesFollowVictims,
    /// Broken: objects are evicted while a disk file and its copy both hold others.
    TwinsGoFirst,
    /// Broken: once a node is forgotten, the tenants that lend disks bear all of its loss.
    ForgottenNodesCountFirst,
    /// Broken: a put of several copies writes one to a lent disk, though the nodes have the hosts for all.
    AskedCopiesOnNodes,
    /// Broken: no room is set aside for the stand-ins of kept and pinned copies.
    ReserveForKeeps,
    /// Broken: shares are only of the nodes that are up.
    FaultsKeepShares,
    /// Broken: nothing is copied off a disk that is slow, unreachable or about to stop.
    IllDisksAreCovered,
    /// Broken: a slow disk gets its whole share of the puts.
    IllDisksGetLess,
    /// Broken: lookups don't say which copies are on slow disks.
    SlowCopiesAreMarked,
    /// Broken: lookups go on naming a disk that no client can reach.
    CutOffDisksAreHidden,
    /// Broken: one client's word hides a disk.
    OneClientHidesNothing,
    /// Broken: a master that keeps stalling keeps its role and its clients.
    SlowMastersAreLeft,
    /// Broken: a slow primary leaves its role only by a handover, which waits for its backlog.
    SlowPrimaryStepsDown,
    /// Broken: while a node is away, an idle tenant gives up room like any other.
    IdleTenantsAreSheltered,
    /// Broken: the primary's role moves on though the stalls move with it.
    OverloadKeepsPrimary,
    /// Broken: the purge of a key space kills its records, and erases nothing.
    KeySpacesAreErased,
    /// Broken: the purge of a key space kills every record of its tenant that has any.
    OtherKeySpacesStay,
    /// Broken: repairs wait behind drains.
    RepairsBeforeDrains,
    /// Broken: an object's copies go to different hosts, in any racks.
    CopiesInOtherRacks,
    /// Broken: a save that names another chain goes to any rack.
    FollowsLead,
    /// Broken: a panel keeps all its seats, though one rack then holds half of them.
    SeatsOverRacks,
    /// Broken: a master answers lookups, or a primary's other reads, without asking a majority.
    ReadBarrier,
    /// Broken: a standby answers for keys that its unapplied entries bear on.
    UnappliedEntries,
    /// Broken: a standby names copies on mounts that it has not heard the primary open.
    StandbyQuarantine,
    /// Broken: a recovering master's votes and acknowledgements count.
    Recovering,
    /// Broken: empty masters make a cluster with no order.
    FoundingNeedsOrder,
    /// Broken: a copied folder counts in an election as its original would.
    CopyIsDamaged,
    /// Broken: the voters may outgrow earlier ones before any witness knows.
    GrowthWitnessed,
    /// Broken: masters that have all restarted change the seats before half of the witnesses know.
    SeatsWait,
    /// Broken: a master acknowledges entries without syncing its log.
    LogSync,
    /// Broken: a node acknowledges a write without syncing.
    DataSync,
    /// Broken: a node sends chunks without checking identity or checksum.
    NodeVerifies,
    /// Broken: a client copies chunks without checking them.
    ClientVerifies,
    /// Broken: a client encrypts every chunk with the same nonce.
    FreshNonces,
    /// Broken: a client takes an encrypted chunk whatever its tag.
    TagChecked,
    /// Broken: each master expires objects by its own wall clock.
    LoggedClock,
    /// Broken: a renewal lengthens a time to live that was saved as a hard limit.
    PlainTtlStands,
    /// Broken: a renewal brings back an object that has expired.
    ExpiryIsFinal,
    /// Broken: a promotion believes the fastest wall clock.
    ClocksAgree,
    /// Broken: a load whose known copies are all gone is a miss at its deadline, with no master's word.
    MissNeedsLookup,
    /// Broken: a mount takes over from an instance that still answers.
    HolderAnswers,
    /// Broken: a file that is behind keeps its id.
    BehindIsAnotherDisk,
    /// Broken: a copy of a disk file passes for the original.
    CopyIsAnotherDisk,
    /// Broken: a removal is acknowledged before any node has stored a mark of it.
    Witnesses,
    /// Broken: a node does not store a grant's mark with the write.
    MarkWithWrite,
    /// Broken: restored records are served before the disks have shown their marks.
    RollCall,
    /// Broken: a roll call ends once the witnesses have been silent for a lease.
    MajorityHeard,
    /// Broken: witnesses are replaced without a majority of them knowing.
    OldWitnessesAgree,
    /// Broken: a roll call that too few witnesses are left for ends without an operator.
    OperatorVouches,
    /// Broken: puts are granted while no witness sits.
    PutsNeedWitnesses,
    /// Broken: lost history does not go into the log.
    LostHistoryLogged,
    /// Broken: a held location is read from a peer, with no lookup to show that its key still holds the object.
    PeersNeedLookup,
    /// Broken: a peer that lacks an object makes its key a miss.
    PeersAreHints,
    /// Broken: the log raises the level whatever has mounted since that was proposed.
    RaiseChecksMounts,
    /// Broken: a mount is fenced though the level has risen since it was proposed.
    MountChecksLevelAgain,
    /// Broken: every pin is granted.
    PinsFit,
    /// Broken: the eviction policy hears of a pin only once the log has it.
    PolicyHearsPinsFirst,
    /// Broken: a save with `keep` asks only for the blocks that it has buffers for.
    KeepCoversChain,
    /// Broken: a remove goes only to the first group.
    RemoveEverywhere,
    /// Broken: at its deadline, a remove gives what the groups that have answered said.
    RemoveAwaitsAll,
    /// Broken: a jump of the cluster's time counts toward the ends of keeps.
    KeepsOutwaitJumps,
    /// A put that replaces a hidden object takes over its pin.
    HeirTakesPin,
    /// If that is kept or pinned, the put asks for as many copies.
    HeirTakesCopies,
    /// And it lies on a node if that one did.
    HeirStaysOnNodes,
    /// Broken: a process listens to whichever cluster has spoken last.
    OneCluster,
    /// Broken: a process ignores the cluster's id that it was given, and takes the cluster that answers.
    ClusterId,
    /// Broken: a mark that the log lacks is believed whatever its signature.
    SignedMarks,
    /// Broken: a run is granted if its first block is not stored, whatever its others are.
    OneRunAtReserve,
    /// Broken: the log takes a run on the same terms.
    OneRunAtApply,
    /// Broken: a block that ends stays live for as long as its run.
    DeadBlocks,
}

#[cfg(not(feature = "probes"))]
mod hooks {
    /// Whether a test has broken this guard.
    #[inline(always)]
    pub const fn broken(_: super::Guard) -> bool {
        false
    }

    /// Notes that a rare path ran.
    #[inline(always)]
    pub const fn reached(_: &'static str) {}
}

#[cfg(feature = "probes")]
mod hooks {
    use std::{cell::RefCell, collections::BTreeMap};

    use super::Guard;

    thread_local! {
        static BROKEN: RefCell<Vec<Guard>> = const { RefCell::new(Vec::new()) };
        static REACHED: RefCell<BTreeMap<&'static str, u64>> = const { RefCell::new(BTreeMap::new()) };
    }

    /// Whether a test has broken this guard on this thread.
    pub fn broken(guard: Guard) -> bool {
        BROKEN.with_borrow(|broken| broken.contains(&guard))
    }

    /// Notes that a rare path ran.
    pub fn reached(path: &'static str) {
        REACHED.with_borrow_mut(|counts| *counts.entry(path).or_default() += 1);
    }

    /// Breaks exactly these guards on this thread.
    pub fn set_broken(guards: &[Guard]) {
        BROKEN.set(guards.to_vec());
    }

    /// How often each path ran on this thread since the last call.
    pub fn take_reached() -> BTreeMap<&'static str, u64> {
        REACHED.take()
    }
}

pub use hooks::*;
