# A lent disk lifted pins on the nodes

**Found by.** An independent test of the fixes of eviction (model-run).

**How it showed.** A lender pinned a prompt that took a third of its disk. Another worker pinned four conversations that followed it, on nodes
where pins held under a tenth. After floods, none of their 40 blocks was left.

**Cause.** A block inherits the pin of one that follows it. So lifting a pin also lifted those of its descendants, on whichever disks they lay.

**Fix.** A lift reaches only the descendants under the same bound: that lent disk, the nodes, or that quota. Any other keeps its pin and is unlinked
from the block, which so inherits nothing.

**Test.** `a_lent_disk_lifts_no_pin_on_the_nodes`.

**Cost.** If the lifted block had only one copy, the pinned ones after it are out of a prefix's reach until it is saved again, or they lapse.
