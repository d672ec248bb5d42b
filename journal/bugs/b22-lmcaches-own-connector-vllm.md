# With LMCache's own connector, the base model loaded an adapter's state

**Found by** the project's own records, as a limit with no fix. An independent test of the connectors (model-run) showed it on
real servers.

**Cause.** LMCache's keys leave out the adapter, the embeddings and the weights, and the plug-in stored whatever it was given.

**Fix.** kvkeep's connector marks the model's name, which is part of each key. The plug-in neither serves nor saves a key without
the mark, and logs an error once. `any_connector` lets such keys in, for LMCache's own checks. The mark is not in the salt, as
was first proposed, because an engine's callers choose that.

**Test.** `test_keys_that_our_connector_did_not_make_are_neither_served_nor_saved` in `test_lmcache.py`. The tests there that make
their own keys now set `any_connector`.

**Cost.** An engine with LMCache's own connector gets nothing from kvkeep by default. LMCache's own memory still confuses its
adapters, with or without kvkeep.
