# B1611: a full master shut a lender out

**Found by** an independent test of B1307's fix (model-run).

**How it showed.** At `--max-connections`, a restarted lender could not get back in. A returning node also took the place of a lender that had come last, whose objects were then `UNAVAILABLE`.

**Cause.** A lender has a tenant's credential, so the listener could not tell it from any other client.

**Fix.** The handshake says that a client lends. It then takes the place of its own tenant's latest other client, and gives way to a node only after all other clients.

**Test.** `a_lender_takes_the_place_only_of_its_own_tenants_client_and_goes_last`.

**Cost, and what is left.** Any tenant could claim to lend, so a lender displaces no other tenant. It still waits if those have every place, and so does one of 0.4.0.
