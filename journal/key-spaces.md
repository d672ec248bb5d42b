# Key spaces

## Seeing a split fleet

**The problem.** Servers share blocks only if they make the same keys. One variable or package that differs splits a model's cache,
and the only sign was a digest in each server's start-up line. The cluster's hit rate just came out lower.

**What was built.** A client names its model and key space to the primary every 5 s, with the blocks that it has looked up and found.
The primary keeps one entry for each connection, and groups them when it is asked for its status. The workers are not logged, so a new primary
knows the fleet within 5 s. At 6,000 workers that is 1,200 small messages a second, which was not measured.

| Question | Chosen | Not chosen |
|---|---|---|
| When does a worker speak? | On a timer | With its report of outcomes, which an idle worker never sends |
| Whose hit rate? | That of the lookups of the process that names the key space | That of loads. Under vLLM other processes load, and they would each count as a worker |
| Is a split a problem? | A note in `status`, and an alert after 30 minutes | One of the cluster's problems. Every rolling upgrade of the engines would turn the page's headline to `Degraded` |
| What bounds it? | The listing: 8 key spaces of a model and 32 of a tenant, split models first, with the true count | A bound on what is heard. The worst split, where no two servers agree, would then be the one that is miscounted |

A key space is listed once its tenant has stored something or has a quota. Servers that give one model different names are not seen as split.

## Counting and purging one

**The problem.** Retiring a model meant waiting for eviction, or purging its whole tenant. The masters knew a key space only as a name that
a connection had given. A key is a digest, so nothing said which objects were whose.

| Where an object's key space could be kept | Cost | |
|---|---|---|
| A field of the record | The record's 80 bytes are full, so 8 more for each of 60 million. The disks' index needs it too, since a node erases by its own index. Two new formats | Not built |
| A tenant of its own | Quotas, shares, credentials and lent disks all go by tenant, and would need a second level | Not built |
| The key's digest | Every key changes, so an upgrade starts cold, and clients of two releases miss each other | Not built |
| **The object's id** | None. Records, index entries, grants and writes all hold it already, and 0.5.0 takes it for any other id | Chosen |

The id keeps 72 random bits, and gives 32 to a digest of the key space's id and 24 to a constant that says so. Without the constant, each
older object would need a counter of its own. The first plan put those bits in the clear. But a run is named by its id, and shards and samples
go by a few bytes of a name, so they are scrambled by the random part. Two values of one key now share an id once in 2^72 tries, which is
still rarer than a checksum of 64 bits passing by chance. A new object shares an id with some other in its key space far more often: once in 8 × 10^13 puts, if that holds 60 million.
That gives no wrong bytes, since the log refuses a second run of one name, and every checksum also covers the key. Two of a tenant's key spaces share a digest once in 4 billion pairs, and `purge` then refuses without `--force`.

The purge is the tenant's own, with a narrower test for death: tenant, tag and generation. Sweeps, fences, erasure, witnesses and tickets are
shared, so their promises are too. A local cache does not know key spaces apart, and is emptied whole, as it is for another tenant's purge. That costs
the live model one refill from the cluster, and works for clients of 0.5.0. The purge also still overwrites all free space that has been used, so a fleet that gets new
weights every few minutes should leave the old blocks to eviction.

Names are logged, so that a key space can be found once its workers have gone. Under vLLM the scheduler names the key space and the workers save, so each save carries its own.

In the simulator (`--key-spaces`) a purge comes about once a second, under every fault. Its oracle goes by what each put was given, and not by ids. It catches a purge that
erases nothing, and one that kills another key space.

## After new weights

**The problem.** A working set took 70% of a cache, one request in four was never repeated, and then every key changed. The hit rate of the repeated prompts, in
ten windows of 600 requests, on three real nodes:

| | Windows | Mean |
|---|---|---|
| Left to the policy | 29 57 83 89 88 87 86 86 86 87 | 78% |
| `purge --key-space` | 37 75 87 94 94 98 99 100 99 99 | 88% |
| With the rule below | 35 66 84 92 93 95 97 98 98 98 | 86% |

Each is one run on a busy machine. On the virtual clock, with lone blocks on one disk, the means are 75.0%, 88.3% and 88.3%. The real run's lag of two points was not traced.

The policy had learnt that a block with many uses comes back. It was ahead of LRU (81% by then), so the fall back to LRU ended, and dead blocks kept their room.

**The rule.** A key space that has no workers, while its model has some, is superseded. Its blocks get the greatest age, and blocks of that age go first. A read gives one its rank back.

- Not chosen: any key space with no workers. A model that is scaled to zero overnight would lose its cache to the others.
- Not chosen: purging it. That drops blocks while there is room, and a fleet that turns back would start cold.
- Not chosen: marking its blocks as already chosen for eviction. A walk meets them in no order, and a chosen block must have all that follows it chosen too.

If a whole fleet restarts while a canary of the same model runs, its blocks go first until they are read again. They are evicted only for what is saved meanwhile.
Programs that name no key space get the first row.
