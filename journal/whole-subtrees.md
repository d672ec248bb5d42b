# Whole subtrees, a short hold, and no save behind a gap

Model-written. It builds on the one tree of objects, in which each record names its parent.

## The problem

A disk evicted only its own part of a chain. The rest was marked, and stayed until its own disks needed room. On eight full nodes with no fault, 142 of 1,521 stored
blocks lay behind a gap. Nothing protected a chain between two calls either, so a step could be `SAVED` behind a head that had just gone
([B470](bugs/b470-stepped-save-loses-its-head.md), [B2021](bugs/b2021-a-loaded-prompt-goes-before-its-save.md)).

## The rules

| Rule | Where | The simulator's check | Its guard |
|---|---|---|---|
| An eviction takes every copy, and all that follows, up to a pin | `eviction/subtrees.rs` | No entry evicts a block and leaves a child that the primary's policy knew | `WholeSubtrees` |
| A chain used in the last 2 s goes last, within the younger half of a sample | `policy/hold.rs` | A first step outlasts a flood of a quarter of the cache | `RecentGoLast` |
| A save after a block evicted in the last 30 to 60 s is declined | `eviction/gaps.rs`, `evicted.rs` | No write that begins after an eviction is stored behind it | `NoSaveBehindGap` |

The first and third checks run in every seed. The second runs in one scene, since the oracle does not follow reads.

## What each gains and costs

A prototype's study measured the first two with `kvkeep bench policy` on the public trace, in percent of hits:

| Disks, blocks | 0.5.0 | Subtrees and hold | The same, if the cache turns over within the hold | Blocks behind a gap |
|---|---|---|---|---|
| 1, 3,655 | 15.28 | 15.24 | 12.47 | 0, then 0 |
| 16, 3,655 | 13.77 | 13.78 | 11.32 | 4.6%, then 0 |
| 16, 9,139 | 22.42 | 22.49 | 21.58 | 3.1%, then 0 |

So subtrees end the gaps, and the hold costs hits only in a cache of seconds of traffic. At 20 s of it, eight later seeds gave 10.06 against 10.66 on one disk, and 8.87 against 9.84 on sixteen.
A hold of 5 s cost up to 0.3 points, and a cap of a third failed B470's script.
With no cap, a cache that turns over within the hold is LRU, which hits 7.93% in the first row. The decline gains no hits. It tells the caller the truth, and spares the writes.

A large put's windows now take whole objects. With three copies on nine disks, one such put evicts 2,256 copies of 752 objects. 0.5.0 evicted at most 1,350, and left their objects short of copies.

## Puts under overload

These are thousands of puts a second from `benchmarks/put_overload.py disks quota --seconds 3`, at four times the best rate. The builds took turns on an otherwise idle machine of 32 cores.
The candidates hold the release's other changes too.

| Build | Full disks | 0.5.0 beside it | At a quota | 0.5.0 beside it |
|---|---|---|---|---|
| 7b265349 | 36.3, 47.5, 44.1 | 42.3, 52.6, 54.4 | 26.3, 27.8, 26.3 | 26.6, 29.9, 30.0 |
| 66774ac6 | 49.0, 52.9, 53.8 | 45.3, 56.5, 57.3 | 31.5, 29.8, 29.4 | 29.1, 29.3, 32.0 |

Nothing collapsed, and no put of the light tenant failed. But the first build's median on full disks was 16% lower. A profile showed the lookups among the evicted blocks near the top of the core
threads' work, since each try of a waiting save made one for every block. Only a request's last run can be another request's parent, so the second build looks up only that. Its median is 6% lower.

## Holding a parent or declining its child

The prototype declined any save whose parent went in the last 5 s, and four stories met `DECLINED`.

**Three were a real livelock.** A client asks again for a declined run if later runs of its save have committed, since only that run can bring them within reach. 0.5.0 granted the
second try, behind the gap. The prototype declined every try, so the call would spin until its deadline. Now the answer `ParentEvicted` is final. The runs that had passed it were still reported `SAVED`, which the recorder saw once in 3.2 million answers. They are now `UNAVAILABLE`.
A client of 0.5.0 never gets that answer, and asks again until its deadline. **The fourth** filled its cache with ten conversations at once, twice what fits, and had counted on saves behind gaps.

| Option | Outcome |
|---|---|
| Never evict a chain that a save is adding to | Not built. Saves that together pass a quota would wait for each other, and a frozen writer would hold its chain for up to an hour. The `all_finish` stories and `frozen_saves_that_hold_every_record_stop_no_put` are those scenes |
| Hold a loaded chain as firmly as a growing one | Tried for B2021, and failed 18 stories |
| **Hold while anything else can go, and then decline** | Chosen. A search always finds a victim, and each save ends |
| Grant a run that was passed, and evict it afterwards | Needs no new message, but says `SAVED` of a block that is known to be out of reach |
| Decline every save whose parent is missing | Breaks sliding windows |
| Remember evictions for good | A sliding window that returns after its eviction would be declined for good, since the block before it was once stored |
| An argument that allows a gap, and a decline without it | Exact, and it would spare the masters their memory. But every program that saves windows would silently stop hitting until it was changed, and steps that race would be declined |
| **The client remembers where its prefixes ended** | Chosen for saves that come later |

So a missing parent is a surprise to anyone for 30 to 60 s. After that it is one only to a client whose own save, match or load ended at that block, and its request says so.
The first guess was that only a new argument could tell a surprise from a window, but the client already knows what it has told its caller. It forgets the block once it has answered `DECLINED`,
so a window that happens to start there is declined for a minute, and not for good. A caller that never saw the block stored through this client is taken to mean the gap.
The prototype's table forgot entries on collisions, and at a failover. The sets that replace it are exact and on every master, though not in snapshots.

## Races

- The policy runs on another thread, so it may not know of a child that was just stored. Each new chain's first run is checked again a turn later, and evicted if its parent was.
- It may not know of a pin either. Without a check of its own, the walk evicted 3 such followers in a story. The ranking now lists the pins that are ahead of the log.
- The prototype stopped a walk at 16,384 followers and evicted the root anyway. Now leaves go first, and such a root stays.

## Wrong guesses

- Two seeds left a block behind an evicted one. In the one that was traced, a plain save had put that block before a pinned one, which pins it too. The oracle had counted only the pins that calls asked for.
- The story of a rack that returns empty counted 13 where it allowed 12, and eviction was blamed. Over 20 fills it counts 10 to 13 with these rules, and 10 to 13 with their guards broken. It had relied on one draw.
- `displaced.rs` seemed to be still needed, for lent disks that evict their copy alone. Such a disk now takes the whole object too.
- `built_on.rs` and `twins.rs` were expected to go. The first still keeps a victim from being called `EXISTS`, and the second is about copied disk files. Only the tracking of which save counted on which parent went.
