# B1945: a keep was confirmed a copy short just after a lender left

**Found by** an independent test of the fixes of shares and keeps (model-run).

**How it showed.** A keep of two copies was confirmed 2 s after its lender had closed, and had one copy 25 s later in a full cache. Spent write budgets did the same.

**Cause.** The fix of [B1870](b1870-a-keep-counts-a-departed-copy.md) counted a copy until its disk was dormant. The repair then waited for puts to pay for it. And a repair that was over budget, or whose node was restarting, counted as failed.

**Fix.**

- A keep waits while it needs a silent lender's copy, until that lender returns or its lease ends.
- It waits for its repair's write budget, and for up to a lease for a restarting node, as its moves did already.

**Tests.** The two marked B1945 in `stories/keeps/copies.rs`.

**Cost.** Such a keep can run out of time, where it was confirmed at once.

**What failed (B2075).** At first any kept object's repair could evict. An independent test (model-run) showed that a node's reboot then evicted with no put, which breaks a promise. That part was undone.

**What stays.** A copy on a silent node still counts until its lease ends, and is then made again in free room, as puts pay for it, or when the keep is extended. That is the same as a fault just after the keep. Waiting would decline the keeps of nearly all long prompts for a lease, at each node's fault.
