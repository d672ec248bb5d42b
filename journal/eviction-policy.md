# The eviction policy

**Chosen:** learn the chance of reuse by class and age, and evict by hits per unit of keeping time, looking ahead.
On the public conversation trace it reaches 2.01 times LRU's hit rate at 2% capacity and 1.21 times at 5%, as the mean
of eight seeds. The targets were 2 and 1.2, so **both are met, with almost no margin**: the worst seed gives 1.997, the
cold first half alone 1.88 and 1.19, 16 disks 1.97 and 1.20, and a real cluster, which keeps 4% free, 1.87 and 1.17.

## The problem

LRU hits 7.9% at 2% capacity, and half of that is one system prompt. A block lives there for about 50 s, but users take
minutes to reply. In the first half of the trace, the share of blocks read again within a given time was:

| Block | 30 s | 2 min | 8 min |
|---|---|---|---|
| Last of its request | 0% | 0% | 1% |
| First turn | 1% | 13% | 26% |
| Third or later turn that added 1 or 2 blocks | 7% | 31% | 60% |
| Third or later turn that added 15 to 30 blocks | 0% | 11% | 19% |

So the chance of reuse first rises with age, and depends on the turn and on how much the request added. The cache must
keep a few conversations for minutes, not all for seconds.

## What was tried

All tuning used the first 6,015 requests only, at the whole trace's 2%, 5% and 10% capacities. Figures are mean hit
rates in percent over 3 or 6 seeds; differences under 0.3 are noise. Commit `34efa0e` has the variants of this table
behind `TUNE_*` environment switches.

| Policy | 3,655 | 9,139 | 18,279 |
|---|---|---|---|
| LRU, tail first | 8.1 | 19.2 | 27.1 |
| Learned, by the present chance of reuse only (`TUNE_AHEAD=0`) | 10.3 | 15.5 | 22.3 |
| Learned, with almost no ghosts (`TUNE_GHOSTS=0`) | 12.5 | 20.2 | 28.0 |
| Learned, ignoring how much a request added (`TUNE_GB=5`) | 14.1 | 21.4 | 28.4 |
| **Learned, all of it** | **14.9** | **22.1** | **28.6** |
| With 256 samples, not 32 (`TUNE_N=256`) | 14.8 | 22.1 | 28.6 |
| With no runners-up kept between samples (`TUNE_POOL=0`) | 14.7 | 22.1 | 28.6 |
| With the youngest 5% protected (`TUNE_GRACE=0.05`) | 14.4 | 22.0 | 28.6 |
| Belady | 30.3 | 34.6 | 34.6 |

Looking ahead matters most. Without it the policy sees that young blocks are seldom read, evicts them, and loses to
LRU. Next came trusting the data less: the first version scored 13.4 and 21.3, because it took a chain's 100 blocks for
100 independent events. Priors 5 to 10 times heavier, with sparser ghosts and sparing shared blocks from
reclassification, gave 14.8 and 22.2.

These were tried in the working tree and dropped. None gained more than 0.2 at 2%:

| Idea | 3,655 | 9,139 |
|---|---|---|
| None | 14.6 | 21.9 to 22.0 |
| Count a quick reply twice | 14.7 | 22.1 |
| Do not count a slow reply | 14.1 | 21.8 |
| Interpolate between age bands | 14.7 | 22.2 |
| A class for blocks that a request branched from | 14.6 | 21.9 |
| Separate growth factors for first and later turns | 14.6 | 22.1 |
| The same, with priors read off the first half | 14.5 | 22.3, and up to 0.7 worse on generated traffic |

The last three rows were tried after the whole trace had first been scored (15.3 and 23.0), but
were judged on the first half. Belady's 30% is out of reach: whether a user will reply is mostly not in what a cache sees.

## The second round

That policy reached 1.92 and 1.17. Before adding signals, we bounded what they could give: on the first half, with
hindsight, give each class its best time to live within the same mean occupancy.

| Classes | How many | 3,655 | 9,139 |
|---|---|---|---|
| Turn and growth | 34 | 16.1 | 23.5 |
| And whether it branched off a shared document | 39 | 16.1 | 23.7 |
| And the previous turn's growth | 56 | 16.5 | 24.0 |
| And the gap before this turn | 82 | 16.7 | 24.2 |
| And the conversation's length | 81 | 16.7 | 24.2 |
| And a random number | 102 | 16.7 | 24.6 |

No new signal did better than a random split. So the gain had to come from estimating and evicting more exactly. The
figures below are first-half means of 16 seeds that also vary the keys; differences under 0.1 are noise. The variants
were tried outside the tree.

| Policy | 3,655 | 9,139 |
|---|---|---|
| The first round's | 14.44 | 21.92 |
| With the first four changes below | 15.11 | 22.58 |
| … but counting each block as evidence, not each chain | 14.92 | 22.34 |
| … but with no slope within a band of ages | 15.01 | 22.34 |
| … but with the old, milder prior against large growth | 14.84 | 22.25 |
| … but with 32 samples, not 16 for each block doomed | 14.90 | 22.39 |
| … and a class for the previous gap | 15.06 | 22.62 |
| … and a class for branches | 15.11 | 22.50 |
| … and a smoothed curve by age for each feature | 15.05 | 22.51 |
| … and four times the ghosts | 15.01 | 22.57 |
| … and a clock of requests, not blocks | 15.03 | 22.53 |
| With less weight still on blocks that are no tip, and every branch linked | 15.11 | 22.72 |
| … and eight times the census, or ten times the memory | 15.09, 15.04 | 22.71, 22.70 |
| **… and worthless last blocks doomed as they are saved** | **15.33** | **22.77** |

Dooming last blocks was later removed, since it cut prompts that were [saved in steps](bugs/b470-stepped-save-loses-its-head.md).

A wall clock, separate priors for first turns, and some thirty changes of one constant gained nothing beyond noise. The
whole trace was scored twice for these changes: at 1.96 and 1.21 before branches were linked, and at the end. The choices
between were judged on the first half and on generated traffic.

## The structure

- **Sampling, not lists.** Worth is not monotonic in age, so no fixed order of a list is right. Sampling also makes a
  touch one write to one entry, and lets a snapshot load in any order.
- **Links.** Sampling alone would cut chains in the middle, and a chain lies on many disks. Two links a block let a
  victim doom its descendants everywhere. At first only the newest branch was linked, to save 4 bytes a record, and an
  independent check found 10.6% orphans in a cache of 500 blocks. Now a block with an older sibling keeps its third link
  in a side table, at 8 bytes a branch, and 40 such runs end with no orphan.
- **Pins by bytes.** Counting records let a few large pins take most of a disk. Six spare bits of each entry now hold its
  size, and each queue sums them.
- **A prompt larger than the cache** ended with only its tail stored, which nobody can reach. Dooming a block whose parent
  is missing would also hit blocks that merely commit out of order, so the primary declines by depth instead.
- **Ghosts for tips only.** Remembering every key for long enough takes about 8 entries a record. One key a request,
  plus one in 16, takes half an entry. In the first version, full memory of 16 entries a record gained 0.9 at 2% and
  nothing at 5%; with the heavier priors, doubling the ghosts gained nothing.
- **A census for exposure.** Counting only hits in the cache would teach that nothing older than the eviction age is
  read. Random looks at blocks and ghosts give the time at risk, whatever was evicted.
- **A clock of traffic.** Ages count blocks offered and chains read, so replays and simulations agree at any speed.
  The price: when load doubles, think times look twice as long until the model has relearned them.

## The write budget

A token bucket admits a save only while it is fuller than the share of saves that are likelier to be read. It settles
by itself at the right cut-off, with no controller to tune. It met its target at the first try: see
[figures](../docs/figures.md#eviction).

With the first round's policy, a real cluster of 9,356 blocks under a budget hit 22.3% with 50% of LRU's writes, as
predicted. At 3,740 blocks and no budget, killing the primary halfway cost 0.1 of 15.0.

## Wrong guesses

- We expected the previous gap between turns to help, as it separates blocks well in a table. It mostly repeats what
  the count of turns says.
- The benchmark first made room before a save, while the baselines evict after it. We expected equal rules to gain
  0.4. They gained nothing, but they are the default now, since they matter when one prompt exceeds the cache: at 10
  blocks, making room first scored 2.6% against LRU's 4.2%. A real master makes room first, as `--evict-ahead` does,
  and draws level now that it declines such a prompt's tail.
- Two minutes of burst looked harmless until a 60 s replay on a real cluster wrote 82% of LRU's bytes under a budget
  meant for under half. The burst is now at most a quarter of the disk.

## When traffic changes

A loop over four times the cache teaches the model that young blocks are never read. When the next traffic fits, it hit 1, 4, 10, 57
and 99% in successive turnovers, where LRU had 20 and then 100. It evicted the new blocks before it could see them being read.

The policy now simulates LRU on a sample of 4,096 to 8,192 keys, and takes LRU's order once that is ahead by a tenth of the cache.
It hits 0, 32 and then 100%. Uniform traffic over 1.3 times the cache went from 71% to 77%, as LRU has.

The price is false alarms in tiny caches. With the fallback switched off, generated agent and many-tenant traffic gain 1.2 to 1.8
points at 500 and 1,000 blocks, and 0.2 at 2,000. The public trace does not change.

One more wrong guess: that giving up a save's equal blocks together, which spares samples, costs no hits. On one disk it does not. On
16 disks of 228 blocks the trace fell from 14.8% to 13.0. The walk is now bounded by the disk's size.
