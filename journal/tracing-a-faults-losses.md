# Tracing a fault's losses

Model-written. The code is `tools/replay/gaps.rs`, `core/health/disks.rs`, and the files that [extra copies](extra-copies.md) names.

## The problem

With extra copies and the health rules, the scale model still [missed every row](figures-of-0.6.0.md#a-lost-or-slow-node) for a lost or slow node, and took more CPU than 0.5.0.
The replay put nearly all of the loss down to loads that were cut short, and said no more.

It now says when each such load ended, what stopped it, and whether the block had a second copy or had been loaded before. Two temporary logs went with that: the copies that every lookup named,
and each second's decisions on the primary. From the first comes the **exposure**: the part of the found bytes that lie at or behind a block with one copy. It varies far less between runs than a score does.

Unless it says otherwise, each figure is one run of the whole model at 45 requests a second, in a debug build that had priority on a busy machine.

## What the trace showed

| Finding | Evidence |
|---|---|
| With no fault, the share of LRU's hits has a floor of 0.1 to 0.6 points | Those blocks are still being computed or saved when the next turn asks. LRU saves in no time |
| Extras cost no hits before a fault | A quarter of the model had 99.47% with them and 99.50% without. The 2 to 6 points of a smaller model were probably a starved machine: at a load average of 180, the whole model had 64% |
| **Healthy nodes were taken for ill** | Up to seven of 16 at a time, before any fault. Their links seemed to receive 21 to 83 MB/s, since each writer spreads its own link over several nodes |
| Each of those then had up to 1,024 unread saves copied | Copies rose from about 130 a second to over 400, and displaced useful extras. The busy links then made no new ones. Exposure rose from 10 to 36% within ten seconds |
| Extras went from the middle of prompts | In one run 7.7% of the found blocks had one copy, and 14.1% lay at or behind one |
| Extras went just as a cache first filled | The share of a full cache began at zero |
| On a slow node, the losses are blocks with one copy | 1.5 of 1.7 points. Blocks with two copies cost 0.15, so hedging was not the limit |

The needless copies also explain a part of the CPU. A copy decompresses nothing.

## The rules, and what each gains

| Rule | By itself |
|---|---|
| A link that sends well is slow only if it receives under an eighth of the usual rate | A killed rack went from 97.9 to 99.0% on one seed, with the gate for busy disks also back from 75 to 60% |
| A disk in trouble gives only the objects that promise three quarters of its hits, or half as many each as the least of those. Loads go first, unless the object is popular | A slow node went from 96.3 to 99.1%, with that gate at 75%. An announced roll of 16 nodes takes 100 s, where it took 260 |
| The extras behind a dropped one go with it | Exposure fell from 11.4 to 8.7%, and the loss with one disk from 1.4 to 1.1% |
| A cache that is read often keeps its extras as it first fills, until evicted blocks are missed | After the fill, exposure fell from 18.0 to 8.4%, for 0.02% of the hits |
| Lookups mark the copies on slow and stopping disks, and a link under a quarter of the usual rate counts from its first backlog | **No gain in the model: 97.8% before and 96.3% after**, while the false alarms lasted. In the simulator, a new worker no longer pays for a stall |
| An object whose other copy is on a silent disk gets one more, if its own disk is in trouble | Three faults at once had 96.4% before, and 96.9 and 96.7% after on other seeds. So no gain is shown but a story's |

The third and fourth rows are from the `extras` example with 38,000 blocks of mixed traffic. They leave out the first 4,200 to 4,400 requests. There, these were tried and not kept:

| Change | Exposure, from 8.7% |
|---|---|
| Cover a conversation's saves from its second turn | 8.1%, for 4% more copies |
| Cover every save | 32.8% in a full cache, from 10.7% |
| Choose among 32 extras to drop, and not 8 | 8.3% |
| Let reads pay for four times as many replacements | 8.7% |

At first the fourth rule assumed no misses in the steps that are not yet known. On the public trace, extras then kept only 97.9% of the hits at 10,000 blocks, where the limit is 98, and a cache with few reads evicted for them.
It now assumes one miss for each such step. They keep 99.4, 100.6, 99.2, 99.8, 99.6 and 99.1% at 5,000, 9,000, 10,000, 11,000, 20,000 and 50,000 blocks. Neighbouring sizes differ by a point, so some of that change is chance.

## Results

These are release builds on an idle machine of 32 threads, with one run each. No byte was wrong. A figure in bold misses its target.

| Fault | Seed | Of LRU's hits | Of the bytes found | Cut short | Target |
|---|---|---|---|---|---|
| A killed node | 9303 | 99.4 | 100.0 | 0.5 | 98.5 |
| A slow node | 9302 | 99.2 | 99.8 | 0.2 | 98.5 |
| A killed rack | 9302 | **97.7** | 100.0 | 1.8 | 98.5 |
| An announced roll, of 100 s | 9301 | 99.0 | 100.0 | 0.6 | 98.5 |
| Three faults at once | 9301, 9302 | **96.9**, **96.7** | 98.1, **97.5** | 2.4, 2.3 | 98 |

The killed node's run took 8.1 cores and the slow node's 9.0. The first leaves out the node that was killed.
At 90 requests a second through a killed primary, the lower share was 97.5% with extras and 97.4% without, on 20.8 and 21.0 cores. The median load took 280 and 291 ms.

The rest are single runs on the busy machine. The first three are from before the last rule.

| Run | Lower share | Target |
|---|---|---|
| A roll that is not announced, of 50 s | **96.5** | 98.5 |
| Blocks of 2, 8 and 40 MB at 25 a second: a slow node | 97.7 | 97 |
| The same with a killed rack | 97.9 | 97 |
| The same with a killed node | 98.7 | 97 |
| The same with three faults at once | **96.0** | 97 |

Extras had only 5 to 6% of those three tenants' full cache. A [drain](copies-yield.md) at full speed left 99.1% of 117 loads on time, from 100% before it.

## What stands in the way

- **A rack.** With a fifth of the space and copies that take no time, exposure is 8.7%, and most of that is blocks on their first load. A quarter of those are in the lost rack, for half of the run, which is 1.1 points.
  With the floor, 98.3 to 98.6% is the most to expect. Two runs had 99.0 and 97.7%.
- **Three faults at once.** The slow link of 12 MB/s must carry its blocks with one copy, and those whose other copy was on the dead node. By estimate, each is 5 to 8 MB/s. A copy must cross that link too, so it helps only a block that is read again.
  In the one run that was traced, 2.6 of the 3.2 points were reads that were slow or refused, and all but 0.04 of that at blocks with one copy.
- **A roll that is not announced.** Some node is nearly always away. Of the 3.5 points, 2.6 were blocks that had never been loaded, or first within about a second before the load or since the roll began.
- **An empty node with a slow link still makes a full cluster slower.** One of 100 Mbit/s joined four of 1 Gbit/s, under 30 loads and 10 saves a second, each of 4 MiB. In two runs, 300 to 400 MiB of it were taken or reserved within five seconds.
  Loads on time fell from 94 to 76%, and from 90 to 58%. By reading, its free room draws every put until its first backlog shows, and 120 to 140 MiB of new objects are more than its link can serve.
  Letting a new disk's share rise only with the rate that it has shown ends only part of that. See [B2600](bugs/b2600-an-empty-slow-node-takes-every-put.md).
- Extras still add about half of the puts' bytes to the nodes' links below capacity.

## Wrong guesses

- That clients were slow to leave a slow node. They had nowhere to go.
- That the gate for busy disks starved the extras. It did, but only since needless copies filled the links.
