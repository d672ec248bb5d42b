# A master panicked when one command dropped both copies that a disk had of an object

**Found by** the primary's fuzzer, with seed 458, during the fixes of the witnesses. It was not shown on real processes.

**Cause.** By reading: a record that a disk's file lacks may stay beside its repair. When one command dropped both, the ranking read the first one's heir, which had gone.

**Fix.** The ranking passes over an heir that has gone too. That costs one lookup for each dropped copy that has an heir.

**Test.** `primary`, in `crates/tools/fuzz/tests/seeded.rs`
