# B105: a passing read error emptied the only voter's cache

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** As [B74](b74-unreadable-tail.md), with a learner listed that was not up. All 300 objects missed.

**Cause.** The start counted members, and took the unreadable tail for one that others hold. A sole voter commits without its learners.

**Fix.** It counts voters.

**Test.** `an_unreadable_tail_counts_as_torn_only_if_other_masters_have_it`. The tester's script and its control pass.

**Cost.** A master whose readable log ends where it was the only voter does not start until the fault has passed, or its folder is emptied.
