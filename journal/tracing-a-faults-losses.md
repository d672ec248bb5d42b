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

On the public trace, with the third and fourth rules, extras kept 99.2, 99.7, **97.9**, 98.7, 99.5 and 99.5% of the hits at 5,000, 8,000, 10,000, 20,000, 50,000 and 150,000 blocks. The limit is 98%.
At 10,000 blocks it was 98.4% without the fourth rule. Extras end with 0.3% of that cache, so this may be chance in what the policy learns. That was a form of the rule which assumed no misses in the steps that are not yet known.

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

With blocks of 2, 8 and 40 MB at 25 requests a second, on the busy machine and before the last rule, a slow node left 97.7% and a killed rack 97.9%. The target is 97%. Extras had 5 to 6% of those three tenants' full cache.

## What stands in the way

- **A rack.** With a fifth of the space and copies that take no time, exposure is 8.7%, and most of that is blocks on their first load. A quarter of those are in the lost rack, for half of the run, which is 1.1 points.
  With the floor, 98.3 to 98.6% is the most to expect. Two runs had 99.0 and 97.7%.
- **Three faults at once.** The slow link of 12 MB/s must carry its blocks with one copy, and those whose other copy was on the dead node. By estimate, each is 5 to 8 MB/s. A copy must cross that link too, so it helps only a block that is read again.
  In the one run that was traced, 2.6 of the 3.2 points were reads that were slow or refused, and all but 0.04 of that at blocks with one copy.
- Extras still add about half of the puts' bytes to the nodes' links below capacity.

## Wrong guesses

- That clients were slow to leave a slow node. They had nowhere to go.
- That the gate for busy disks starved the extras. It did, but only since needless copies filled the links.
