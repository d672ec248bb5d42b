# B401: pins that were in use lapsed on a busy cluster

**Found by** reading (model-run), and then shown on real processes whose clocks were put forward.

**How it showed.** 40 pinned blocks were read every 12 minutes, each time just behind 6,000 other keys. After a failover, a flood evicted them all. In a test of the master, behind 10,000 keys they lapsed on the primary too.

**Cause.** A read renews a pin, but reads are sampled. The log takes the first 2,500 keys of each 50 ms, and a master keeps the first 8,192 for its policy.

**Fix.** A pinned block's first read of each second is always logged. Past 8,192 keys, a master still keeps each pinned block's first read.

**Tests.** `a_pin_that_is_read_behind_a_crowd_does_not_lapse_on_a_standby`, `a_pin_that_is_read_only_at_the_end_of_a_burst_does_not_lapse`.

**Cost.** If over 50,000 different pinned blocks are read a second, the log grows by up to 40 bytes for each. The policy's thread looks at the reads that the log has no room for.

**Left.** Reads still go unheard past 32,768 keys between two turns of a master, and while the policy or the log is backed up. A pin lapses only if that befalls every read for half an hour.
