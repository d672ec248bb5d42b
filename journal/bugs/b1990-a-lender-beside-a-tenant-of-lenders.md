# B1990: a lender can take no place from a tenant that has only lenders

**Open. Found by** an independent test of the clients (model-run).

**How it shows.** One tenant's lenders hold all eight places at a full master. Another tenant's lender restarts, never gets in, and its objects stay `UNAVAILABLE`.

**Cause.** [B1611's fix](b1611-full-master-shuts-a-lender-out.md) takes only the places of clients that lend nothing.

**A fix that was undone.** The latest lender of the largest tenant gave way, if no other client could. But a lending worker needs two places, and each was taken alone.
An independent test of the fix (model-run) saw 16 to 18 workers work where there was room for 20, and as few as 5 of 10 after a master's restart (B2058). The others each held one useless place.
A right fix must take and give up a worker's two places together.

**Test.** `tests/known_bugs/crowds/lender_beside_a_tenant_of_lenders.py` is expected to fail.
