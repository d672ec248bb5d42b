# B1731: a trial that another thread disturbed was remembered (transformers)

**Found by** an independent test of the transformers adapter (model-run), as a lead.

**How it showed.** Another thread switched adapters during a trial. That adapter was not cached again until a restart.

**Cause.** The trial's passes disagreed, and its verdict was kept.

**Fix.** If another thread ran, a trial that refuses the model is made once more.

**Test.** `test_a_trial_that_another_thread_disturbs_is_not_remembered`.

**Cost, and what is left.** Such a refusal takes two trials. If both are disturbed, it is still kept.
