# B100: evictions that fail stall the primary

Open. Found while timing the fixes of eviction against c63b927 (model-run).

**What happens.** In the ballast phases of the `bench fleet` command in [the figures](../../docs/figures.md#what-the-latest-fixes-cost), the
primary's core thread stood still for 5 to 60 s. It was replaced, and its successor stood still too. That was in 4 of 6 runs, at eba5bb9 and
72001e5, on an idle machine. No run of c63b927 showed it. Once, on a loaded machine, the benchmark also stood still in its audit.

**Where.** Backtraces of a master that did not answer `/healthz` were nearly all in `Evictions::evict_all_of`, under `Placement::place`.

**The likely cause, by reading.** Where its scope can't give up enough, `evict_all_of` takes every candidate and then restores them all.
`make_room` does that on up to eight disks, at two efforts, for each waiting put, and nothing remembers the failure. It checks first that the
disk holds enough bytes, but not that it holds enough extents, nor that the tenant of a `Scope::TenantOn` holds enough there.

**Guessed wrongly.** That the time went into `evict_windows`, or into `Unwitnessed::witnessed`.

**Not yet tried.** Check the scope's own usage before the search, and remember what a failed search found until the next commit.
