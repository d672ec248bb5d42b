# B1007: one `purge` ran twice

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** After a failover, it took objects that had been saved since it first took effect.

**Cause.** The command repeated its request, and each repeat logged a higher bound.

**Fix.** The command first takes a ticket through the log. A purge whose tenant has been purged since its ticket only waits. Sending it once was rejected, since a lost answer would then fail the command.

**Test.** `a_purge_that_is_repeated_takes_nothing_that_was_saved_since`.

**Cost, and what is left.** One more commit for each purge. A primary of 0.4.0 gives no ticket and takes none, so during an upgrade a handover can still repeat a purge, or make the command fail.
