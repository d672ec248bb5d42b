# B2671: `kvkeep.qualify` could not try the offloading tier

**Found by** [following the manual](../testing-engines-0.6.0.md) to upgrade a server with `--kv-offloading-size` (model-run).

**Cause.** `--options` took only kvkeep's own options. vLLM's `block_size` and `canonical_layout` decide the tier's keys too, and the manual's command sets the first.
So no trial could print an `inherit` that fitted such a server, and its upgrade began with an empty cache. The check of the places that the adapter reaches into also left out the tier's folder.

**Fix.** Those options pass through to the servers, and the tier's places are checked when the command has that flag.

**Tests.** `test_qualify_tries_the_tier_with_the_options_that_decide_its_keys` and `test_a_place_that_has_gone_is_named`.

**Beside it.** The check took a named tuple's `_replace`, which the worker had just begun to call, for a private name that vLLM had lost. It would have refused every untested release.
The second test already covered that.
