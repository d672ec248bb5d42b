# B165: removing two masters locked new clients out

**Found by** an independent test of the masters' fixes (model-run).

**How it showed.** After two `masters remove`, a new client with the three addresses was `UNAVAILABLE`. This came with a fix, and was never released.

**Cause.** Two silent addresses that are no members are the very scene of [B1](b01-another-clusters-bytes.md).

**Fix.** The membership in the log keeps the last nine masters that were removed. Every master announces them, and they don't speak against its cluster.
The first fix covered only a recovered master, which also announces the addresses that it was started with.

**Tests.** `the_first_list_still_leads_to_the_last_master_once_the_others_are_removed`, `the_first_list_still_leads_to_a_recovered_master_once_the_others_are_removed` and
`masters_that_a_recovery_left_behind_do_not_speak_against_it`.

**Cost.** A field in `Announce`, and one in the membership. Masters that an earlier version removed are not on record. An address that has gone to another cluster still counts for the one that had it, while it is silent.
