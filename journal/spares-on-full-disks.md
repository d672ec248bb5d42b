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

## Costs and limits

- While spares use their whole share, puts have 1% of free room. More of them may then wait for a log entry, or lie in more extents. That was not measured.
- A tenant at its quota and a cluster at its record limit still get no spares.
- An object larger than 3% of a full disk gets none.
