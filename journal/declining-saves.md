# Which saves go first when the link is short?

**Chosen:** each grant carries the eviction policy's prediction as a priority. Nodes start writes in that order and refuse
what they have no time for, and the primary remembers the refused chains. It pays only when the link to the nodes is far
too short: nothing when 57% of the saves fit, and 11% more hits when a quarter do.

## The problem

Three quarters of the public trace's blocks are never read again. If only some saves fit through a link, they should be the
other quarter.

## Options

| Option | Verdict |
|---|---|
| Always decline the least likely | Not built. It loses hits while the link has room |
| A budget for each link, as `--write-budget` is for a disk | Not built. It needs the link's speed, and what else shares it |
| Order of arrival, head first | The node's scheduler with no priority. The baseline below |
| **Order of prediction** | One byte in a grant, and no setting. It changes nothing until a queue forms |

## What it gains

The public trace asks for 1.4 Gbit/s of saves here. The baseline is a build that gives every grant priority 0. At 045bfb6,
or 1d91521 for the first row:

```sh
kvkeep bench replay --trace TRACE --speed 15 --prefill 3000 --warmup 3s --duration 100s --block-size 256KiB \
    --disk-size 512MiB --local-cache-size 200MiB --link 10Gbit --uplink SPEED --dir /dev/shm
```

| Uplink | Runs | Hit rate, by arrival | By prediction | On-time share, by arrival | By prediction |
|---|---|---|---|---|---|
| 10 Gbit/s | 2 | 24.9 to 25.0% | 24.8 to 25.0% | 146 to 147% | 145 to 147% |
| 800 Mbit/s | 1 | 22.7% | 22.9% | 125% | 125% |
| 400 Mbit/s | 3 | 18.6 to 19.0% | 20.6 to 20.8% | 86 to 87% | 97 to 100% |
| 250 Mbit/s | 1 | 14.8% | 18.1% | 59% | 74% |

It adds nothing to the capacity behind a 10 Gbit/s link. There loads use twice the bytes of saves, so their direction fills
first, and no block was declined in any step of the search.

## Wrong guesses

- **That there was much to win.** With 57% of the saves taken by arrival, 91% of the hits remain. Arrival order already favours
  the heads of prompts, and a conversation that returns offers its blocks again.
- **That the priority was enough.** At first only a write budget's declines were remembered. A conversation that a node had
  refused came back as a stranger with a long prompt, ranked last, and was refused again.
- **That equal speeds each way would show it.** At 500 Mbit/s both ways the hit rate rose from 20.3 to 22.0%, but most loads were
  late either way, and the on-time share did not rise.

## What is short

A full uplink makes loads late though their own direction is idle: 9% of LRU's bytes at 800 Mbit/s and 23% at 400, in either
order. A quarter of all segments are resent, under BBR and with a queue of 1 MiB. The likely cause is that loads' requests and
acknowledgements are dropped with them.
