# Room that is set aside, and shares that a fault does not change

This entry is model-written. The code is `primary/room/placement/reserve.rs` and `primary/room/eviction/shares.rs`.

## The problem

On full disks, two promises conflicted: a reboot evicts nothing, and a lost copy of a kept object is made again. Each earlier fix chose one.
Repairs that could evict made a reboot cost other objects (B2075, [B2095](bugs/b2095-extended-keeps-evict-in-a-reboot.md)). Repairs that could not left kept objects with one copy for an hour ([B2096](bugs/b2096-a-kept-copy-is-not-made-again.md)).
No wait can tell a reboot from a death, so both hold only if the room is there beforehand.

Two related faults came from disks that count differently over time. A lender evicted its own copy of a replicated object ([K57](bugs/k57-two-copies-unavailable-with-one-host-down.md)), and a reboot shrank the shares ([B2013](bugs/b2013-a-reboot-shrinks-a-share.md)).

## Three rules

| Rule | Simulator, with the rule | With its guard broken |
|---|---|---|
| A put of several copies keeps to the nodes if they have the hosts | Checked at every save of every run | Caught |
| The other hosts keep room for any one host's kept and pinned copies | 12 seeds pass | 10 of 12 fail |
| A node that may return counts toward shares | 12 seeds pass | 12 of 12 fail |

Each scene breaks one guard, so that is what each rule gains by itself. They are in `crates/tools/sim/tests/lost_host.rs`.

## How large the reserve is

The scene on real processes has four hosts of 32 MiB, with 19% of their bytes kept in two copies. One node is killed, every keep is extended, and a second node is killed.

| Design | Other objects that fit | Lost in the reboot | What is wrong with it |
|---|---|---|---|
| None, as in 0.5.0 | 492 | 36 | The two bugs |
| The prototype (677a4086): 1.25 times an even spread, counting 3% of headroom, as a target for eviction | 462 | 0 | See below |
| **Chosen:** enough for any placement, on top of the headroom, as a floor | 431 | 0 | It costs more room |

The first two rows were measured by the study that made the prototype. Its faults were found by reading, and each now has a story in `keeps/reserve.rs`:

- An even spread is a guess. A stand-in can't go to the host or rack of the other copy, and with three hosts or two racks all of them may need the same disk.
  The reserve is now sized for the disks that are left without the lost host and the largest other places. An object fails only if all of its disks are full, and those alone have room for everything.
- It was only a target, so puts took it whenever another disk had room. Now no put is granted in it.
- Headroom is there to be used by puts under way, and by spares. So it was not always free.
- It counted bytes and no index slots, and no copies on lent disks.
- Later puts paid for it, so a keep on idle disks had none. Now a keep of several copies is confirmed only once the reserve is free, and evicts for that as its tenant's put would.

By arithmetic, equal hosts with two copies each give up the kept part divided by the number of hosts less two. With the most that can be kept, that is 25% of 3 hosts, 2.5% of 12 and 0.06% of 400.
A cluster that keeps or pins nothing in several copies gives up nothing.

A disk reserves at most half of what its pins leave, and a put that could not fit beside the reserve may take some. Both keep puts possible on very uneven hosts, where the promise is then only met in part.

## When it is won back

Stand-ins count as part of the reserve, so puts during a reboot do not evict to restore it. When the node returns, the stand-in is the copy that is dropped.
The old choice, the copy on the fullest disk, would have moved objects into other disks' reserves.

Refilling whenever the reserve is short was weighed, and not built. After a start from a snapshot the masters only guess which copy is the stand-in, so a reboot could then evict.
It is refilled by puts, by keeps, and when a disk is drained, forgotten or has been away for an hour. So a cluster that comes from 0.5.0 with full disks has none until its next puts or keeps.

The fuzzer then found a refill that evicted from a small, full node beside two empty ones of 8 TB. So a refill now first asks the same question of the room that is free, wherever it lies, and evicts only if that would not do.
With just two large hosts it still evicts, since the one that is left already has the other copy. Never refilling while the pool has room was weighed, and would have left such keeps with no reserve.

The reserve replaced the scan that listed pinned objects first. Two older rules stay for the loss of several hosts: a kept object's repair may evict when its client asks again, or after an hour.

## A lender with too few hosts

There the lent copy is needed, so its eviction takes the whole object. Mending it had been tried for K57, and wrote nearly every put once more.
No eviction leaves an object short now, so the list of such objects and its four cases in the gate are gone. Those that 0.5.0 left are repaired in free room, or as puts pay for them.

## Who pays while a node is away

The tenants that saved in the last minute do, the fullest first. The prototype noted a save only when it needed room. The simulator's second seed showed that to be wrong: after a failover, a flooding tenant passed for idle, and a careful one lost an object. Any commit now counts.

Treating every tenant as saving would need no memory, but an idle tenant near its quota would then pay for a lone writer. A new primary does not know who saved before it, so for its first moments a lone writer pays for itself.

## What was not built

[B1507](bugs/b1507-a-departed-keep-declines-saves.md) and B760 could end if a save that replaces a hidden kept block counted against the reserve, and not the limit.
The catalog would have to know which objects those are, or the limit would be passed, which stops every tenant's extensions. That is a new field in the log, for saves that are declined and lose nothing.
