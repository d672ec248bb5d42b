# B333: expiry on departed lenders stopped all of a tenant's puts after an upgrade

**Found by** an independent test of [B286](b286-one-lender-vouches-for-an-old-backup.md)'s fix (model-run), which caused it.

**How it showed.** With no node, lenders with 275,000 objects had left under 0.3.0. When those expired after the upgrade, every put and remove of the tenant was `UNAVAILABLE`.

**Cause.** The list of copies that had gone from unaware disks held 262,144. Past that it stood for every key.

**Fix.** It has no bound of its own, since each entry takes the place of a larger record. Test: `however_many_copies_go_from_an_unaware_disk_only_their_keys_wait`.

**Cost.** Each snapshot and increment holds the whole list, at 48 bytes a copy, until the disks return or are forgotten. That was not timed.
