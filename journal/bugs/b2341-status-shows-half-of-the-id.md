# B2341: `status` shows half of the cluster's id

**Found by** following docs/security.md, which gives `kvkeep credentials --cluster` "the id that `kvkeep status` shows" (model-run).

**How it shows.** `status` printed only the name, which is the first 16 digits. A worker with such a credential raised an error that asked for the whole id.
A cluster and its successor share a name, so `status` could not tell them apart either.

**Fix.** `status` prints the whole id.

**Tested by** `status_dump_and_check_agree`.
