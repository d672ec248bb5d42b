# B2600: an empty node with a slow link takes every put

**Open. Found by** [tracing a fault's losses](../tracing-a-faults-losses.md) (model-run).

**How it shows.** An empty node of 100 Mbit/s joined four full ones of 1 Gbit/s, under 30 loads and 10 saves a second, each of 4 MiB. Loads on time fell from 94 to 76%, and from 90 to 58%.

**Cause.** While a pool has room, nothing in it is evicted, unless its few roomy disks could not carry the traffic. That estimate takes a new disk to be as fast as the others, until its first backlog shows.
By then it has been granted more new objects than its link can serve, and new objects are the most read.

**A wrong measurement.** That script shaped links by the nodes' listening ports. A node fetches copies over connections that it opens, so those passed its slow link at 100 MB/s.
Most of the 300 to 400 MiB that it took came that way. With those connections shaped too, it takes 30 to 50 MiB in five seconds, and the dip is smaller and does not always come.

**A rule that was tried (9163c70f), and is not in the product.** An empty disk that joins a full pool is on trial. It gets a quarter of an ordinary turn, and its room holds back no eviction.
The trial ends when it has sent at a quarter of the usual rate, has been written for five seconds, or the pool is not full without it. A cluster that is filling for the first time has no trials.

Loads on time in the 20 s after the join, in percent, with the worst five seconds in brackets. Old and new ran side by side, as debug builds on a very busy machine. Before the join they were 90 to 98%.

| Link of the new node | Without the rule | With it |
|---|---|---|
| Slow, but not for copies that it fetches | 89 (81), 92 (87), 87 (78), 90 (82), 93 (87) | 92 (84), 98 (97), 92 (81), 99 (98), 97 (94) |
| Slow for everything | 89 (82), 96 (93), 100 (99), 99 (98), 94 (90) | 97 (92), 97 (96), 95 (90), 98 (97), 100 (99) |
| Fast | 94 (89), 93 (78), 95 (90) | 99 (98), 99 (99), 100 (100) |

The cost is that a fast node of 500 MiB held 400 MiB after about 15 s, and not after 5 s, and that the others evict meanwhile.
A burst of 48 MiB just after the join put 4 or 5 MiB on the slow node and loaded in 0.5 s. Without the rule it put all there, and loaded in 4.1 s.

**Also tried,** once each, with a good rate of receiving as proof too. With a whole ordinary turn the first row had 87%, and with a quarter 90%, against 78% with no rule. The fetched copies ended those trials at once.

**Why it does not end the bug.** Light traffic shows no link's rate, so the trial must end by time, or a fast disk would fill slowly for good. A later burst then goes to the slow node as before: 48 of 48 MiB, loaded in 3.7 s.
The late dips in the first row probably came so. Measuring the link with traffic made for that purpose might end it, and was not built. Nor was a bound on the bytes that are granted and unwritten.

**Test.** `tests/known_bugs/room/slow_node_joins.py` is expected to fail. It sends the burst just after the join.
The simulator's `SlowNodeJoins` misses this, since its node reports a backlog before the first put.
