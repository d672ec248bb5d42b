# B408: a pinned prompt that passed the bound by a little lost every pin

**Found by** an independent test of the fixes of pins (model-run). It was older than those.

**How it showed.** One prompt was pinned on 31% of the disks. After a flood it held 0 to 11%, where the same blocks as lone keys kept 22%.

**Cause.** The oldest pin is lifted first, which is the head's. That took up to 512 blocks behind it along, however small the excess.

**Fix.** Those are lifted tail first, and only until they cover the excess.

**Test.** `a_pinned_prompt_that_passes_the_bound_keeps_its_head`.

**Cost.** Each small lift walks up to 512 blocks. A chain that is longer than that is still cut in the middle.
