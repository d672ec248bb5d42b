# B287: a drain beside puts briefly passed the quota

**Found by** an independent test of the last fixes (model-run). It is what remained of [B254](b254-drain-passes-the-quota.md).

**How it showed.** A lender at its quota kept two copies of each object, and went on putting while a node was drained. `status` briefly showed 50.07 MB of a quota of 48.

**Cause.** Whether the new copy replaces the draining one was settled when it was ordered. If the lent copy was evicted while the new one was on its way,
that counted, though it was charged nothing and replaced nothing.

**Fix.** It is settled when the copy is proposed (`Admitted::replaces`), and evictions that are still in the log count as done.

**Test.** `a_drained_copy_goes_with_its_object_if_the_lent_one_is_evicted_on_its_way`.

**Cost.** Such an object ends the drain with one copy, as does one whose lent copy was evicted before it.

**Not tried.** By reading, an uncharged copy also comes to count if another copy's disk is forgotten while it is on its way. The draining copy is then kept on purpose, as the object's second.
