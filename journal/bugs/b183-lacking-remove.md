# B183: a key that missed was `REMOVED`

**Found by** an independent test of moves within a disk (model-run).

**How it showed.** After a node's disk was restored, the keys that it lacked missed, and their removes said `REMOVED`.

**Cause.** Since B11's fix such a record is kept for the original's return, and a remove counted it.

**Fix.** The remove still takes the record, and answers by the rule that lookups use.

**Test.** `what_an_older_copy_lacks_returns_with_the_original_unless_it_was_removed_or_replaced`, which had asserted the wrong answer.

**Cost.** None.
