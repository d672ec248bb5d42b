# B1315: a master passed its memory within its default record limit

**Found by** an independent test of earlier leads (model-run).

**How it showed.** With the limit that it chose for 2 GiB, a master that was filled with runs of 256 blocks took 2,113 MiB.

**Cause.** The default allowed 128 bytes a record.

**Fix.** That of [B823](b823-the-record-limit-overfilled-memory.md), which allows 256. The same load, with the new default for 2 GiB, peaked at 1,258 MiB in one run. Each further record took 189 bytes, which projects to 8.9 of the chart's 16 GiB.

**Test.** `the_record_limit_follows_the_memory_unless_it_is_given` checks only the arithmetic.

**Cost.** See [B1540](b1540-an-upgrade-evicts-down-to-the-new-default.md).
