# B1611: a full master shuts a lender out

**Found by** an independent test of B1307's fix (model-run).

**How it showed.** At `--max-connections`, a restarted lender could not get back in. A returning node also took the place of a lender that had come last, whose objects were then `UNAVAILABLE`.

**Cause.** A lender has a tenant's credential, so the listener can't tell it from any other client.

**Fix.** **Open.** A master could spare connections that have mounted a disk. To admit one, the handshake would have to say that it lends.

**Test.** `tests/known_bugs/open.txt` has its script.

**Cost, and what is left.** B1307's fix stays, since a node that is shut out costs every tenant.
