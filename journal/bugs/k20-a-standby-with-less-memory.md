# K20: a standby with less memory than the primary could run out of it

**Found by** reading, in the work on [the masters' ceilings](../master-ceilings.md) (model-run). It was never shown on real processes.

**Cause.** Every master holds every record, and only the primary's limit counted.

**Fix.** Masters tell each other their default limits, and the least among the members counts. Learners count too, since one that ran out of memory is soon a learner.
A lower limit evicts nothing at once: the cache stops growing, and shrinks as puts arrive. An explicit `--max-records` is the operator's word, and is neither told nor overruled.

**Test.** `the_default_limit_is_that_of_the_master_with_the_least_memory`

**Cost.** One small master now limits the whole cache. Each master sends the others two more messages a second, which 0.4.0 ignores.
