# B1632: a mixin under the cache's class poisoned plain workers (transformers)

**Found by** an independent test of the adapters' fixes (model-run).

**How it showed.** After `type(past).__bases__ = (Coarse,)`, state was saved under the plain keys. A plain process loaded it and got 12 of 12 tokens wrong.

**Cause.** The check for patches read only the callable members of `TrackedCache` itself.

**Fix.** It compares all of the class's members and its bases. The same mistake was in three more places: the list of layers, a subclass of tensor within a layer,
and `crop` and its kin, which vouched for whatever they had left. Those now compare the values before and after.

**Test.** `test_a_cache_with_a_patch_of_its_own_is_not_saved` and `test_a_patch_that_changes_the_state_as_it_is_cropped`.

**Cost.** Each step of a beam search or of assisted decoding reads the prompt's state six times, where it read it twice. That was not timed.
