# B51: after links gained delay, a crowded cluster's clients saved next to nothing

**Found by** an independent test of the core (model-run).

**How it showed.** The links to the masters gained 50 ms each way. On an idle cluster, a running client then got 18 `SAVED` and 29 `UNAVAILABLE` in 20 s. A new client got 310 and no failure.

**Cause.** A client took the quickest answer of its whole life for the distance, and all later delay for a queue, and so rested 2 s after every reserve.

**Fix, in part.** A primary that gets under 1,000 lookups and other keys a second answers each client's report with `Calm`. The client then takes the delay that it sees as the distance.

**Not done.** Letting the quickest answer age is simpler. By reasoning, it would also take the standing queue of a long overload for distance, and that queue would then grow with each window.

**Tests.** `a_path_that_has_grown_longer_brings_rests_only_until_the_primary_says_that_all_is_calm`, and `a_crowded_primary_answers_a_report_only_while_it_has_little_to_do`.

**Cost.** One short reply to each report, while the cluster is crowded and calm.

**What is left.** A fleet so large that it passes that rate even while it rests never hears `Calm`. Its clients rest until they restart or the delay ends.
