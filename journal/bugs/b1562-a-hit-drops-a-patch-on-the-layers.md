# B1562: a hit dropped a patch on the cache's layers in silence (transformers)

**Found by** an independent test of the adapters' fixes (model-run).

**How it showed.** One call gave other tokens on a hit than on a miss.

**Cause.** Setting the prefix aside makes new layers.

**Fix.** Such a call raises `PrefixMismatch`.

**Test.** `test_a_hit_does_not_drop_a_patch_on_the_caches_layers`.

**Cost.** None is known.
