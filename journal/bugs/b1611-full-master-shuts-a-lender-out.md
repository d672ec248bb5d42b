# B1611: a full master shut a lender out

**Found by** an independent test of B1307's fix (model-run).

**How it showed.** At `--max-connections`, a restarted lender could not get back in. A returning node also took the place of a lender that had come last, whose objects were then `UNAVAILABLE`.

**Cause.** A lender has a tenant's credential, so the listener could not tell it from any other client.

**Fix.** The handshake says that a client lends. It then takes the place of its own tenant's latest other client, and gives way to a node only after all other clients.

**Test.** `a_lender_takes_the_place_only_of_its_own_tenants_client_and_goes_last`.

**The rest.** It still waited if other tenants had every place. It now takes one from the tenant with the most, while its own has fewer
(`lenders_take_places_from_the_largest_tenant_until_their_own_has_as_many`).

**Cost.** Any client can claim to lend, so at a full master one tenant can take another's places, until both have as many. A lender of 0.4.0 does not say that it lends, and waits like any client.

**B1967.** An independent test of this fix (model-run) saw a lender take another tenant's only connection. That tenant must now be left as many as the lender's.
The test is `a_lender_does_not_take_another_tenants_only_place`.
