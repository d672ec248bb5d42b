# Spares on full disks

## The problem

A cache is normally full. Since [B3's fix](bugs/b03-reads-alone-evict.md) a spare took only room short of where eviction starts, so a full cache made none.
One hot prefix of four blocks, read 40 times a second by workers with no local caches, then filled one link of eight and was never on time.

## Options

| Option | Verdict |
|---|---|
| Evict for a spare | That is B3: reads would cost saved objects |
| Keep a further share of each disk empty | Not built. Every cluster would lose that much of its cache, hot prefixes or not |
| Lend spares the headroom that a full disk already keeps | Chosen |

Eviction keeps 4% of a disk free. Spares may take it down to 1%, and up to 3% of them count as free when the primary decides how much to evict ahead.
So they outlast a flood of puts, and the disk holds as many objects as without them. A put that finds no room drops spares before it evicts anything.

## Results

Eight nodes of the scale model at an eighth of its size, with that one prefix. The old and new builds ran side by side on a busy machine. The new one had other changes too.

| On time | 23ba8564 | With borrowing |
|---|---|---|
| Disks with room | 100% | 100% |
| Full disks | 0%, with no spare | 100%, with 8 or 9 spares |

## At a quota

A busy tenant is normally at its quota, and spares stopped where that starts to evict. So it got none, even on empty disks.

| Option | Verdict |
|---|---|
| Borrow the quota's headroom, as on a disk | Not built. Only small puts win that headroom, so a quota that was lowered, or filled by large puts, has none |
| Let spares ignore quotas | Not built. A small tenant could fill every disk's free room, and leave other tenants none for theirs |
| Let a tenant's spares pass its quota by an eighth | Chosen. The eighth is a judgement: seven more copies of a hot fiftieth of the tenant's bytes |

A finished spare never counted toward the quota, but one that was being copied did. Now it does not, or a put would evict for it.
On each disk, spares still take only free room and go before any object.

In `a_tenant_at_its_quota_gets_an_eighth_more_in_spares_and_loses_nothing`, a full quota of 320 blocks gets 40 spares, and got none before. Through 1,000 puts it then keeps
all 40, and holds exactly as many objects as without them. The share on time was not measured again, since `bench replay` sets no quota.

## Costs and limits

- While spares use their whole share, puts have 1% of free room. More of them may then wait for a log entry, or lie in more extents. That was not measured.
- A cluster at its record limit still gets no spares.
- An object larger than 3% of a full disk gets none.
