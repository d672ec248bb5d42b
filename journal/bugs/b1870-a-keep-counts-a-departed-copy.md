# B1870: a keep was confirmed with one live copy of two

**Found by** an independent test that recorded clients' requests (model-run).

**How it showed.** In a full cache, a prompt had its second copy with a lender that had left. Its keep was confirmed, and with one node down 0 of 16 blocks loaded.

**Cause.** The keep counted the hidden copy as present. And a stand-in for a copy that may return evicts nothing until puts have paid for it.

**Fix.** A keep counts no copy that is dormant or unreadable, and a repair that a keep waits for may evict.

**Test.** `a_keep_waits_for_a_stand_in_for_a_dormant_copy_on_full_disks_if_there_is_a_host_for_it`.

**Cost.** A keep that is asked for during a long reboot can evict its object's size.
