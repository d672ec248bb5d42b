# B165: removing two lost masters locked new clients out

**Found by** an independent test of the masters' fixes (model-run).

**How it showed.** After `recover` and two `masters remove`, a new client with the three addresses was `UNAVAILABLE`. Its cause spoke of different clusters, which was false. This came with a fix, and was never released.

**Cause.** Two silent addresses that are no members are the very scene of B1.

**Fix.** A member of a cluster that has been recovered also announces the other addresses that it was started with, and those don't speak against it. The cause's words now cover both cases.

**Tests.** `masters_that_a_recovery_left_behind_do_not_speak_against_it` and `the_first_list_still_leads_to_a_recovered_master_once_the_others_are_removed`.

**Cost.** One more field in `Announce`. The old list stops working once that master is restarted with a new one. After an ordinary shrink from three to one it still does not work.
