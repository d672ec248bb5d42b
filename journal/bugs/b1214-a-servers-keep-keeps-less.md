# B1214: a server's `keep` kept less than it said, or nothing

**Found by** an independent test of the engine adapters (model-run).

**How it showed.** vLLM left the answer out. A `keep` that equalled the `ttl` was declined. In SGLang, every keep behind a hot prefix that had left the cluster was declined.

**Cause.** Each adapter asked in its own way, some time after the save, and for the whole time. One earlier block that was missing, or had less time left, declined all that followed. SGLang offers a page only once.

**Fix.** `Store.save` asks for the server's keep after each save, with the earlier blocks if it can and else for the new ones alone. A keep within the `ttl` counts from the save. In SGLang, a save that finds a gap before it reports a failure. The ranks agree on failures already, so each then offers the whole prompt once more.

**Test.** `test_a_servers_keep_covers_the_answer_and_later_turns_though_it_equals_the_ttl`, `test_sglang_keeps.py`, and two in `test_transformers_keeps.py`.

**Cost.** With `keep`, each save stores one more byte as an object, and SGLang looks its prefix up first. A keep that equals the `ttl` is asked for up to 2 s less. Under SGLang's `write_back`, a lost prefix is saved again only as it leaves the device.

The fix first asked for each save's keep with a marker of its own. `test_all_groups_of_a_conversation_lie_in_one_rack_and_the_servers_keep_covers_them` then failed in 3 of 5 runs,
probably as a block with that many children passes for a shared one. With one marker for all keeps it passed 8 of 8.
