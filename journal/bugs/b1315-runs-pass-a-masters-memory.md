# B1315: a master passed its memory within its default record limit

**Found by** an independent test of earlier leads (model-run).

**How it showed.** With the limit that it chose for 2 GiB, a master that was filled with runs of 256 blocks took 2,113 MiB.

**Cause.** The default allowed 128 bytes a record.

**Fix.** That of [B823](b823-the-record-limit-overfilled-memory.md), which allows 256. The same load, with the new default for 2 GiB, peaked at 1,258 MiB in one run. Each further record took 189 bytes, which projects to 8.9 of the chart's 16 GiB.

**Test.** `the_record_limit_follows_the_memory_unless_it_is_given` checks only the arithmetic.

**Cost.** See [B1540](b1540-an-upgrade-evicts-down-to-the-new-default.md).

## Under an enforced cap

Three masters ran with the default limit for 2 GiB, which is 6,291,456 records, each under `prlimit --data=2147483648`. They took runs of 256 blocks for two fills, and then runs of 36, 111 million blocks in all.
The primary was then killed and restarted under the cap. No master failed, and the count of objects was unchanged. In that one run the largest peaked at 1,347 MiB resident, and 1,539 MiB as the cap counts.

That cap counts private writable mappings, touched or not. A container's also counts the page cache and the kernel's memory, and was not tried.
