# The chaos tool asked for no keep, and two checks excused K8

**Found by** an independent review of the checks (model-run).

**How it showed.** The chaos tool passed on a release that lost keeps. It and the simulator judged a held location by when it was looked up, so neither could see one that gave a removed value.

**Fix.** Both now judge a held location at its read as well as at its lookup. With `--keeps`, the chaos tool's workers ask for keeps and save again what they could not load, and amid evictions a kept key may not miss.

**Tests.** `a_held_location_must_give_what_its_key_held_both_then_and_now` and `amid_evictions_a_key_may_not_miss_while_it_is_kept` put each bad history beside a good one.
A real history in which every put was marked as kept failed 8,359 times.

**What failed.** Four runs of that load against servers of 0.4.0, with nodes restarted, did not show B1101. In one that was counted, only 27 kept keys were saved again, and they were not evicted in time.
The simulator does catch it.
