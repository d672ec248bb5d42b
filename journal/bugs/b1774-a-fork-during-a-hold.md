# B1774: a child that was forked during a hold could run no threads (transformers)

**Found by** an independent test of the fix of B76 (model-run). It was never released.

**How it showed.** In 3 of 10 children that a signal's handler forked, a new thread never ended.

**Cause.** The child inherited the hold without its holder.

**Fix.** [The hold was undone](b76-changes-inside-generate.md).

**Cost.** B76 is open again.
