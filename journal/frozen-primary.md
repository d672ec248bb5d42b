# On time through a frozen primary

**Chosen:** every master keeps a lookup that meets only quarantine for up to 25 ms. It is a small gain, and the target has not been shown at full size.

## The problem

With 6,000 clients, 90 and 98% of keys were on time in the 15 s around a frozen primary, against a target of 99%. That allows 15% of one second.

On one busy machine, with 300 clients and three freezes, the second of the freeze had 81, 93 and 98% on time, and the quarantines took 135, 48 and 21 ms.
So the loss follows the quarantine, in which no master may name a copy, and not the 350 ms with no primary.

The simulator's test had missed this, since its lookups were of keys that no disk held. `Calls::Fleet` now looks up a stored prefix beside puts. With 600 clients,
eight nodes, and masters' links that are half full before the freeze, the quarantine took either about 20 ms or 70 to 100. Two masters then carry the load of three, the puts that piled up come at once, and
each lookup and reserve that is told "later" is sent again after 1, 2 and 4 ms. We take it that the nodes' answers to their fences wait behind all that, which
brings more retries. With links 35% full it took 15 to 26 ms.

## Options

Lookups on time in the second of the freeze, for three seeds:

| Option | On time, % | Outcome |
|---|---|---|
| No client says `Waiting` | 80, 98, 84 | |
| [`Waiting`](announcing-a-primary.md) after 40 ms of silence (5c577dfd) | 75, 74, 75 | Our own change had made it worse |
| After 250 ms | 80, 82, 99 | Kept |
| After 500 ms | 83, 98, 83 | Puts from 3,000 clients were then under 99% on time after the promotion |
| No `Waiting`, and masters keep such lookups for 25 ms | 83, 99, 87 | |
| **250 ms, and masters keep them** | 82, 82, 99 | Kept. Keeping them gained 0.3 to 3.6 points in nine pairs of nine. It holds up no hit in the same lookup, but a crowded cluster's client sends its next batch that much later |

Two more were built and taken out. They are in the commits just before "Take out direct puts beside a sole standby and the longer wait for a quarantine".

- **Half of the puts go straight to a primary that has one standby left,** since that standby relays them all. Calls on time, puts included, rose from 86 to 90% to over 98% in the third second.
  But in the first they fell from 61 to 81% to 43 to 55%, and the quarantine doubled. Beginning half a second later avoided that and gained nothing, and lookups were worse afterwards.
  So a sole standby is still the limit for puts.
- **A prefix whose first block is quarantined waits 90 ms and not 50.** No gain showed.

## What is left

Nodes share the primary's link with clients, and no master can reorder that link's queue. A new primary could keep clients away until its disks are open, or
hold reserves as it now holds lookups. Neither was built. In the simulator a freeze now costs 0.1 to 1.2% of 15 s in its first second. The run with 6,000 clients has not been repeated.
