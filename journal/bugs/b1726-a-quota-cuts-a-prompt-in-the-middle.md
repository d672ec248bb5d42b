# B1726: a quota cut a long prompt in its middle

**Found by** the control of a script for B173 (model-run).

**How it showed.** Two prompts that each took 70% of a quota were saved in turn. The first had 279 blocks left, and 31 of them could be loaded.

**Cause.** A chain that is to go is listed tail first on each of its disks. A quota emptied one disk's list before it began the next.

**Fix.** From each victim, the search goes on to the last block of that chain on any of its disks.

**Test.** `a_quota_evicts_a_prompt_from_its_tail_though_it_lies_on_several_disks`.

**Cost.** Each victim takes up to a step for each disk of its stripe. A search of over 1,024 queues goes as before.
