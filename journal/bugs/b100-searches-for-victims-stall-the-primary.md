# Searches for victims stalled the primary

**Found by.** Timing the fixes of eviction against c63b927 (model-run). It was new with them.

**How it showed.** In the ballast phases of the `bench fleet` command in the figures (`git show 6b3d1a5:docs/figures.md`), the
primary's core thread stood still for 5 to 60 s. It was replaced, and its successor stood still too. That was in 4 of 6 runs, at eba5bb9 and
72001e5, on an idle machine. Backtraces were nearly all in `Evictions::evict_all_of`, under `Placement::place`.

An independent test of the operator's tools (model-run) then showed it with 4,000 records: one client's long saves with two copies cost the primary up to 12.9 s of CPU each, and
elections. With the fix, a debug build spent at most 1.5 s, with no election.

**Cause.** A put that finds no room searches for victims on the primary's own thread. Each search passes over the chains that saves are adding to, up to
16,384 blocks, and then forgets them. In that benchmark single searches passed over thousands of blocks to find one victim, and took milliseconds. Nothing bounded
how many puts did so in a row, and each block that waits makes one more chain count as growing.

**Fix.** The policy counts the blocks that searches look at. Once that passes 32,768, further puts wait for its next turn, as they do while it is away.
A search that has begun runs to its end. Before, one that took back over 8,192 victims could take that for a lack of victims on the next disk.

**Test.** `a_burst_of_puts_on_a_full_disk_takes_little_of_any_one_flush`. One flush passed over 412,110 blocks without the fix, and 65,400 with it.

On a loaded machine the benchmark seldom showed it, so it says little: 45d4ed2 had a needless failover in 3 of 10 runs, and the fix in none of 5.

**Cost.** In a burst, a put may wait a few turns of the policy longer.

**Guessed wrongly.** That the time went into `evict_windows`, into `Unwitnessed::witnessed`, or into searches that fail. An instrumented run saw none fail.
The bound covers those too.
