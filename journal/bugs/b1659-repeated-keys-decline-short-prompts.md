# B1659: repeated keys got short prompts declined

**Found by** an independent test that recorded clients' requests (model-run).

**How it showed.** Under 1% of prompts of about 100 blocks were `DECLINED`, in a cache that held over 2,000.

**Cause.** A repeated key links its run into a ring. The walk that sizes a prompt went round that once for each block of its depth.

**Fix.** The walk stops at a run that it has seen.

**Test.** `a_prompt_that_repeats_a_key_counts_each_run_once`.

**Cost.** The walk keeps a set of up to 4,096 ids.
