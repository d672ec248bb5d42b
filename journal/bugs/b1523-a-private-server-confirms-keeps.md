# B1523: a server that shares nothing confirmed keeps, and lost them at a reset (vLLM)

**Found by** an independent test of the connectors (model-run).

**How it showed.** With a worker extension and no `model_id`, a reply had 512 kept tokens. After a reset the same server loaded none.

**Cause.** Such a server draws a new secret for its keys at each inspection, since the user's code may have changed anything.

**Fix.** A secret is now a type of its own. A server whose keys hold one reports 0 kept tokens, and so does one whose weights have changed since the request began.

**Test.** `test_a_server_whose_keys_hold_a_secret_promises_no_keep`.

**Cost.** Its own `keep` option still takes up the tenant's allowance.
