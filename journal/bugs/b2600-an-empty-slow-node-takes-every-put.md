# B2600: an empty node with a slow link takes every put

**Open. Found by** [tracing a fault's losses](../tracing-a-faults-losses.md) (model-run).

**How it shows.** An empty node of 100 Mbit/s joined four full ones of 1 Gbit/s, under 30 loads and 10 saves a second, each of 4 MiB. Loads on time fell from 94 to 76%, and from 90 to 58%.

**Cause.** While a pool has room, nothing in it is evicted, unless its few roomy disks could not carry the traffic. That estimate takes a new disk to be as fast as the others, until its first backlog shows.
By then it has been granted more new objects than its link can serve, and new objects are the most read.

**Test.** `tests/known_bugs/room/slow_node_joins.py` is expected to fail. The slow node takes all of 48 MiB, and loading them takes 4.1 s. With a fast link that takes 0.4 s.
The simulator's `SlowNodeJoins` misses this, since its node reports a backlog before the first put.
