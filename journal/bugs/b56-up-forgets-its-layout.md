# B56: one `up` without the masters' folders made them useless

**Found by** an independent test of operations (model-run).

**How it showed.** `up` failed, but had chosen new ports. With the folders back, it waited for ever.

**Cause.** Only a master's folder counted as data worth resuming.

**Fix.** A node's disk counts too.

**Test.** `a_start_without_the_masters_folders_forgets_nothing`.
