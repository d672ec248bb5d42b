# B163: putting back the newer folder can undo a put that the older one took

Open. **Found by** reading, in an independent test of the second fixes of the witnesses (model-run), and then shown on real processes, also on 45d4ed2.

**How it shows.** A sole master runs on an older folder while its witnesses are down, and a new node takes a put of a key that this folder lacks. The newer
folder is put back with that node down, and serves the key's earlier value.

**Cause.** A put needs witnesses only if the log knows that its key has had a value. The older log does not know. The tester suspected the idle lenders'
change of seats, but nodes show it with no change at all.

**What was weighed.** No fix was built. A doubt could count as having emptied every key, so that each put waits until half of the witnesses have a mark from
after it. That must hold for logs with no records too, and for tenants that the log does not know. It would stop all puts after a restart that most witnesses
miss, and for good where a tenant's lenders have left. A folder from before the first seat could not be covered.

**Script.** `newer_folder_put_back.py`
