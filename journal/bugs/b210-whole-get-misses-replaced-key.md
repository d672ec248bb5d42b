# B210: a get without a buffer missed a key that was never empty

**Found by** an independent test of the core (model-run).

**How it showed.** A key's node died during a read, and a put replaced the key. `kvkeep get` said that it was not cached, and `Client.get` gave `None` with no cause.

**Cause.** They are a `locate` and a `read_into`, which asks for one object and rightly misses. So the fix of B17 passed them by. `AsyncClient.get` gave `None` too, if the new value was larger.

**Fix.** The second half is `Operation::finish_get`, which is `UNAVAILABLE` for a replaced key. `AsyncClient.get` starts again within its deadline.

**Tests.** `a_get_in_two_halves_does_not_miss_a_replaced_key` and `test_an_awaited_get_follows_its_key_to_a_larger_object`. It cost nothing.
