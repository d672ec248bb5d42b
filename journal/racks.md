# Racks

**Chosen:** a prefix's stripe keeps to one rack, and a head that many share gets a copy in a second. Stripes across racks are at 9037ab12.

## The problem

A prefix loads only up to its first gap, and its stripe crossed racks at random. Copies and witnesses avoided only each other's hosts, so a rack
that held four of seven seats also stopped removes, and saves of the blocks that it hid.

`benchmarks/rack_loss.py` saves 400 conversations from 16 workers on 32 nodes in 8 racks, kills each rack in turn, and loads them all.
The target for the worst rack was 85%. These are single runs, with four system prompts unless a row says otherwise.

| Prefix bytes that load: worst rack (mean) | Lone blocks, 33d69daa | Packed in runs, after bd9a1bee |
|---|---|---|
| No labels | 14.5% (43.1) | 40.2% (66.7) |
| Labels | 91.4% (91.6) | 91.3% (91.6) |
| Labels, in a full cache | 91.3% (91.6) | 91.0% (91.6) |
| Labels, no system prompt | 86.9% (87.5) | 87.1%, 87.1%, 86.9% (87.4 to 87.5) |
| Labels, 100 system prompts | 90.3% (90.7) | 90.3% (90.7) |
| Two copies, no labels | 50.1% (79.8) | |
| Two copies, labels | 100% | 100% |

The row with no system prompt is what the stripes gain alone. System prompts are a third of the bytes and always load, which lifts the others above 7/8.
In two packed runs, at a load average of 200, only 99.0% and 99.5% loaded with every rack up. The script did not yet count failed saves. Two later runs had none, and loaded all.
Failed saves are the likely cause. With six of the servers at a time paused for up to 1.2 s, two runs loaded 98%, and each of their 38 gaps began at a block whose save had answered `UNAVAILABLE`.
Six runs with no pause, or pauses of up to 0.2 s, loaded all.

## Within a rack, or across racks

The scale model at a 32nd of its sizes and speeds, in four racks whose uplinks carry three quarters of their nodes' links (`benchmarks/racks.py --divide 32`).
**All of it ran on a machine with a load average of 130 to 600, so it compares pairs that ran side by side, and gives no capacity.**

| Found bytes on time | Requests a second | Within a rack | Across racks |
|---|---|---|---|
| Lone blocks, at 9475dce6. Across is with no labels | 50 | 82.9% | 78.5% |
| | 65 | 45.3% | 27.0% |
| Packed, two seeds. Across has each node of a stripe in another rack | 40 | 56.1%, 38.5% | 58.1%, 36.4% |
| | 50 | 35.4%, 19.9% | 36.1%, 19.7% |

The packed rows say little, since the shrunken blocks pack into runs that hold most of a prompt. A pair of cedab111 and 9037ab12 met a load average of 1,000,
and had under 19% on time on both sides.

Three later pairs had lone blocks of 1 MiB, and no labels for stripes across racks. At half size and 68 requests a second, 36.0% were on time within and 33.4% across, on a machine that got half of its cores.
Two smaller pairs on a busy machine gave 24.5 against 22.4%, and 18.9 against 13.7%. No link was over 57% full, so these give no capacity either.

Stripes within a rack stay, for what a rack's loss costs. No pair shows that they cost capacity, but a quiet machine has yet to confirm that.
They should cost some where an uplink is no faster than a few workers' links.

## A rack that returns

At 35 requests a second, which fills a third of the nodes' links, 99.7% of the found bytes were on time with no fault, 99.6% after a rack returned full, and 97.7% after it
returned empty (one run each, at 9475dce6). An empty disk got three times its share until it was half busy. But a conversation's reads come after its placement, and stay with its rack.
So an empty rack now gets more than its share only as far as that would leave it 35% busy. That figure is a guess, and what it gains is not known: every replay with it was starved of CPU, and had 5 to 78% on time. It costs evictions elsewhere while the rack fills.
One later run at half size had 97.6% after the return, and 97.4% while the rack was away, with no link over 36% full on average. Three that shared a machine which was short of CPU had 28 to 57% after the return, and 93 to 99% before it. So 99% has not been shown.
Without labels nothing has changed, so nodes that return empty can still be flooded there.

## Shared heads

The other options were weighed by reading, and not built.

| Option | Verdict |
|---|---|
| Every branch stays in its head's rack | One system prompt would put the whole cache in one rack |
| Copy every head that has two branches | It doubles most documents of a retrieval load |
| **Three branches stay, and the fourth leaves and has the head copied** | Each prompt depends on one rack either way. Its cost in hit rate has not been measured |
| Raise the head's count of copies in the log | It would be repaired like any other, but charges the tenant's quota for a copy that nobody asked for |
| **A copy in a second rack is never surplus** | It needs no mark, so it outlives a failover. So do the spares of that moment, until the policy evicts them |

## Witnesses

The racks take turns at the seats, and the panel shrinks until none holds half. Racks of 6, 1 and 1 hosts so get three seats and not seven, and ride out one host or one rack,
where seven would ride out three hosts and not the large rack. Two racks get equal shares, since half of the seats can witness a removal.

## A dead machine that looked departed

Two machines may share a host label and a path. The address can't tell them apart from a pod that was replaced, and nor can the order of their mounts, since the survivor may restart.
So the log notes disks that have been up together, and only for those must the address match too. A node's disk still departs after an hour, but a lost rack stays a problem while it hides objects.

## What failed

- **Any open rack will do.** In 6 of 600 simulated runs, a put just after the start had both copies in one rack, since the others were still opening. It now waits for half of its time.
- **A new prefix begins on the disk whose turn it is.** Beside an empty rack, 6 of 40 began in a full rack's headroom, which could not hold the rest.

## A prompt of several chains

vLLM's adapter saves a chain for each shard and each group of layers. Each picked its own rack, so with 8 chains in 8 racks a lost rack would cost 1 - (7/8)^8 = 66% of the prompts, and not 12.5%.

| Option | Verdict |
|---|---|
| Hash a hint to a rack | Not built. It ignores room and load |
| A hint, and a short-lived map from it to the rack | Not enough. A later turn's window follows no block, so if it comes first it picks a new rack |
| **Name the first chain's first new block and its parent, and keep that map too** | Chosen. A chain that begins or branches goes where that block is, or would go. Order does not matter |

A real vLLM with three groups, on four racks, kept each of 6 conversations of two turns in one rack, against three or four without the hint. The map was lost in a failover, until [it was logged](bugs/k32-a-failover-splits-a-prompt.md).
SGLang's ranks can't name each other's keys, so they name only a common one. Its prefix pools share a rack, but a later turn's window may not.
