# B51: after links gained delay, a crowded cluster's clients saved next to nothing

**Found by** an independent test of the core (model-run).

**How it showed.** The links to the masters gained 50 ms each way. On an idle cluster, a running client then got 18 `SAVED` and 29 `UNAVAILABLE` in 20 s. A new client got 310 and no failure.

**Cause.** A client took the quickest answer of its whole life for the distance, and all later delay for a queue, and so rested 2 s after every reserve.

**Fix, in part.** A primary that gets under 1,000 lookups and other keys a second answers each client's report with `Calm`. The client then takes the delay that it sees as the distance.

**The second fix.** A busier cluster never heard `Calm`. Now a client accepts any delay that has lasted 4 s, and takes that back if the delay then grows by 40 ms: a path stays as it is when clients stop resting,
and a queue does not. With four busy clients beside it, a running client got 19 `SAVED` and 28 `UNAVAILABLE` in 20 s before, and 232 to 242 and 1 to 3 after (a release build, and a debug one).

Accepting alone is not enough. In the simulator, with the masters' links asked for four times what they carry, the share on time then fell from 0.80 of the best to 0.47 in 20 s. With the whole rule it stays at 0.80 to 0.85, and with neither at 0.83 to 0.85.

**Tests.** `a_path_that_has_grown_longer_brings_rests_only_until_the_primary_says_that_all_is_calm`, `a_crowded_primary_answers_a_report_only_while_it_has_little_to_do`,
`a_lasting_delay_ends_the_rests_however_busy_the_masters_are_unless_it_then_grows` and `goodput_holds_however_long_the_masters_links_are_full`.

**Cost.** One short reply to each report, while the cluster is crowded and calm. Saves can still fail in the first 4 s of a new delay. Where even the longest rests can't empty a link, the queue stands still and is accepted:
with 3,000 simulated clients on those links, at 1.5 times what they carry, 0.12 to 0.21 of the best was on time before, and nothing is now.
