# B371: a prefix load blamed a deadline that had not come

**Found by** an independent test (model-run), as a lead.

**How it showed.** A prefix load that met a disk which was not yet open returned its head after about 50 ms. Its cause said that no disk had been open "before the deadline", so a longer timeout seemed to be the cure.

**Cause.** Such a load [waits only while it can be on time](../../docs/under-load.md#a-block-that-is-not-ready), and shares its cause with the calls that wait until their deadline.

**Fix.** The cause now says "for as long as the call could wait". It cost nothing.

**Test.** `the_head_of_a_prefix_loads_while_its_tail_is_quarantined` checks the words.
