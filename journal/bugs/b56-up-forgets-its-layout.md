# B56: one `up` without the masters' folders made them useless

**Found by** an independent test of operations (model-run).

**How it showed.** `up` failed, but had chosen new ports. With the folders back, it waited for ever.

**Cause.** Only a master's folder counted as data worth resuming.

**Fix.** A node's disk counts too.

**The second fix.** Such an `up` still started new masters, and removed their folders only if it failed. A tester once interrupted it, and they stayed where the old ones had to return. It now refuses before it starts anything.
A first start makes the masters' folders before any disk, so one that is cut short is not mistaken for this.

**Test.** `a_start_without_the_masters_folders_forgets_nothing`.
