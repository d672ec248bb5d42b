# Ranges of runs in the local cache

A load may want any range of a run. A prompt leaves it midway, and an engine that holds a prefix's head begins midway. Blocks of
112 KiB took 4.2 times as long as blocks of 8 MB from the local cache ([measurements](run-bodies.md#measurements)). Each entry
costs an append to the shared log, a replay by every sharer and a read of its table.

| Option | Outcome |
|---|---|
| An entry for each block | What there was. It keeps those costs, and a block of 6 KB takes a page of 32 KiB |
| An entry for each run, with a bitmap of its blocks | Not built. A claim would have to know and hold the whole run's room, or grow. It needs new events, and so a new log |
| An entry for each range that was fetched | Chosen. With it, and runs at the masters, the ratio is 1.3 to 1.5 |

A name is 14 bytes of the run's digest, and the places of its first and last block. An ordered set of names then lists a run's
entries, and a load is cut wherever the entry changes. The log, its events and its snapshots did not change. A first block alone
keeps its old name and layout, so old folders open whole.

- Two sharers can claim overlapping ranges at the same moment. That costs a second copy, and no wrong byte.
- A cache of 8 MiB would refuse every run of 16 MiB, and so never hit. A claim of several blocks is cut to an eighth of the room.
- At first each chunk was padded to 4 KiB, which costs blocks of 6,450 bytes 27%. Blocks under 64 KiB now lie end to end, and are
  written and read 256 KiB at a time. The time that this saves was not measured.
- A read of two blocks protects their whole entry, and a fetch that is cut short keeps nothing of its range.

A prefetch held too few blocks in three of eight runs of the benchmark, on a busy machine. Its pace counted only the ranges already
under way. With ranges of unequal sizes a long one could then fill the writer's backlog before a short one began, and the writer
skipped the short one. The pace now counts the new range too. Four later runs passed, which does not prove
that this was the cause.
