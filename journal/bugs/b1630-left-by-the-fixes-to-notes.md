# B1630 to B1633: what the fixes to transformers' notes and patches left

**Found by** an independent test of those fixes (model-run). All are **open**, and no fix has been tried. `tests/known_bugs/open.txt` has their scripts.

| Bug | How it showed | Cause |
|---|---|---|
| B1630 | Among lenders alone, a running worker could no longer load the prompts that it had kept | A refresh puts back only the first of a model's notes |
| B1631 | After a purge and a pause of two nodes, no worker loaded a kept prompt | Putting a note back overwrites another that is only hidden |
| B1632 | A mixin in the cache's `__bases__` gave plain workers wrong tokens | The look for patches ignores base classes |
| B1633 | Two workers started before the first node, and neither loaded what the second kept | `save` picks its key space before the keep's refresh leaves it |
