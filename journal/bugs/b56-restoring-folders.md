# B56, on masters: restoring folders met dead ends

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** `status` said to empty the one master whose current files had just been restored. With the masters' folders at new addresses, `recover` said that no master could be reached.

**Cause.** The advice knew one remedy. `recover` asked only the addresses in the log.

**Fix.** The advice names both remedies. `recover` asks the masters that have answered.

**The second fix.** Such a recovery emptied the cache, since a folder did not say whose it was, and three at new addresses could be copies of one. Each frame of the log now names the master
whose acknowledgements the folder last backed. A forced election counts the voters' folders, wherever they are, and takes in a listed master that has one.

**Tests.** `masters_that_moved_to_new_addresses_recover_with_every_object` and `copies_of_one_masters_folder_at_new_addresses_vouch_for_nothing`.

**Cost.** Up to 31 bytes in each sync of the log. A folder that this version has never served from names no master, and counts only at its old address.
