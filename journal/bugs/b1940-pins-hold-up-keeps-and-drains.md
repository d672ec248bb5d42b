# B1940 and B1941: another tenant's pins held up keeps and drains

**Found by** an independent test of the fixes of shares and keeps (model-run).

**How it showed.** After a node was forgotten, all 76 extensions of a tenant's keeps were declined. A drain of 7 MB of keeps to a node of 24 MiB stuck.

**Cause.** A fix of [B1657](b1657-a-lenders-restart-ends-pins.md) let pins stay past the nodes' bounds by as much as other tenants kept. Keeps are neither extended nor copied while those are passed.

**Fix.** That fix was undone, and B1657 was fixed in another way.

**Test.** The finder's two scripts pass again. None was added to the repo.
