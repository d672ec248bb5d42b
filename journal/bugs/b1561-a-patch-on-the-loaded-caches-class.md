# B1561: a patch on the class of `load`'s cache poisoned plain workers (transformers)

**Found by** an independent test of the adapters' fixes (model-run).

**How it showed.** After `type(past).update = ...`, or with a subclass, a plain process loaded 384 tokens and answered wrongly.

**Cause.** B1209's fix covered transformers' classes, and not the adapter's own subclass. Its tests had even been moved into that gap.

**Fix.** A cache of another class, or whose class has other methods than at its import, is not saved.

**Test.** `test_a_cache_with_a_patch_of_its_own_is_not_saved`.

**Cost.** None is known.
